//! The gateway's streams.

use std::{collections::BTreeMap, fs::File, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use livetier_node::{NodeContext, status::NodeStatus};
use parking_lot::Mutex;
use tokio::{sync::OwnedSemaphorePermit, time::MissedTickBehavior};
use tokio_util::task::TaskTracker;

use super::{
    clock::TICK_INTERVAL,
    directory::{list_stream_names, lock_directory},
    driver::Driver,
    services::Services,
    text::TextRegistry,
};
use crate::core::{Failure, FailureReason, StreamStatus};

const MAX_STREAMS: usize = 256;
/// A stream without input for this long may be forgotten to make room for another.
const ABANDONED_US: i64 = 600_000_000;
/// How long a shutdown waits for a disk that fails or hangs.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Registry {
    pub services: Arc<Services>,
    /// The tasks that read the encoders' requests.
    pub requests: TaskTracker,
    pub text: TextRegistry,
    directory: PathBuf,
    _directory_lock: File,
    streams: Mutex<BTreeMap<String, Arc<Driver>>>,
}

impl Registry {
    /// Loads the streams in the data directory, and resumes their uploads.
    pub fn open(context: &NodeContext) -> anyhow::Result<Arc<Self>> {
        let directory = context.node().data_dir.join("streams");
        let services = Arc::new(Services::new(context)?);
        let registry = Arc::new(Self {
            requests: TaskTracker::new(),
            _directory_lock: lock_directory(&directory)?,
            text: TextRegistry::open(services.clone())
                .context("cannot load the spooled subtitles")?,
            services,
            directory,
            streams: Mutex::default(),
        });
        registry.load_streams().with_context(|| {
            format!("cannot load the spool in {}", registry.directory.display())
        })?;
        let source = registry.clone();
        context.add_status_source(move |status| source.fill_status(status));
        Ok(registry)
    }

    /// Returns the stream called `name`, which must be a valid name, and the permit for one request.
    /// Creates the stream if needed. It is not removed while the permit exists.
    pub fn open_stream(&self, name: &str) -> Result<(Arc<Driver>, OwnedSemaphorePermit), Failure> {
        let mut streams = self.streams.lock();
        if let Some(driver) = streams.get(name) {
            return Ok((driver.clone(), driver.acquire_permit()?));
        }
        if streams.len() >= MAX_STREAMS {
            // After a restart, a running encoder's stream is abandoned too until its next request.
            let unused = streams.iter().filter(|(_, driver)| {
                !driver.has_acquired_permit() && is_abandoned(&driver.get_status())
            });
            let Some((name, driver)) = unused.min_by_key(|(_, driver)| driver.find_latest_use_us())
            else {
                return Err(FailureReason::Overloaded.with_message(format!(
                    "the gateway has reached its limit of {MAX_STREAMS} streams"
                )));
            };
            driver.remove_stream();
            let name = name.clone();
            streams.remove(&name);
        }
        let driver = Driver::load(name, self.directory.join(name), self.services.clone());
        let driver = driver
            .map_err(|error| FailureReason::Storage.with_message(format!("{name}: {error}")))?;
        streams.insert(name.into(), driver.clone());
        let permit = driver.acquire_permit()?;
        Ok((driver, permit))
    }

    /// Advances the running time.
    pub async fn run_timer(self: Arc<Self>) {
        let mut interval = tokio::time::interval(TICK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            self.services.clock.record_tick();
        }
    }

    /// Returns once all received media is on disk or on the origins.
    pub async fn wait_until_durable(&self) {
        self.requests.close();
        let wait = async {
            self.requests.wait().await;
            while !self.list_drivers().iter().all(|driver| driver.is_durable()) {
                tokio::time::sleep(TICK_INTERVAL).await;
            }
        };
        tokio::time::timeout(SHUTDOWN_TIMEOUT, wait).await.ok();
    }

    fn list_drivers(&self) -> Vec<Arc<Driver>> {
        self.streams.lock().values().cloned().collect()
    }

    fn load_streams(&self) -> anyhow::Result<()> {
        for name in list_stream_names(&self.directory)? {
            drop(self.open_stream(&name)?);
        }
        Ok(())
    }

    fn fill_status(&self, node: &mut NodeStatus) {
        let streams = self.streams.lock();
        let statuses = streams
            .iter()
            .map(|(name, driver)| (name.clone(), driver.get_status()));
        let statuses = BTreeMap::from_iter(statuses.filter(|(_, status)| !is_abandoned(status)));
        let has_backlog =
            |name: &str| (statuses.get(name)).is_some_and(|status| status.pending_fragments > 0);
        let mut encoders = self.services.health.list_failures(has_backlog);
        let convert_to_ms = |time_us: i64| time_us.max(0) as u64 / 1000;
        for (name, status) in &statuses {
            let encoder = encoders.entry(name.clone()).or_default();
            encoder.stream.clone_from(name);
            encoder.idle_ms = status.idle_us.map(convert_to_ms);
            encoder.is_degraded = status.is_degraded;
            encoder.is_standby = status.is_standby;
            encoder.pending_parts = status.pending_fragments as u64;
            encoder.pending_age_ms = status.pending_age_us.map(convert_to_ms);
        }
        for (name, encoder) in &mut encoders {
            encoder.has_stopped = statuses.get(name).is_none_or(|status| !status.is_active);
        }
        node.encoders = encoders.into_values().collect();
        node.requests = self.services.health.requests.get();
    }
}

/// Whether the stream has no fragments, no open request and no recent input.
fn is_abandoned(status: &StreamStatus) -> bool {
    status.pending_fragments == 0
        && !status.has_requests
        && status.idle_us.is_none_or(|idle_us| idle_us > ABANDONED_US)
}
