//! The gateway's streams, and the services that they share.

use std::{
    collections::BTreeMap,
    fs::File,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use anyhow::Context;
use livetier_node::{ClusterAccess, Config, NodeContext, TokenScope, status::NodeStatus};
use livetier_publisher::{IngestClient, IngestError, api::validate_name};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::{
    health::{Failure, FailureReason, Health},
    peers::Peers,
    stream::Stream,
    uploader::forward_stream,
};

const MAX_STREAMS: usize = 256;
const RECONFIGURE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Owns each stream and its forwarder task.
pub(crate) struct Registry {
    pub services: Arc<Services>,
    directory: PathBuf,
    _directory_lock: File,
    streams: Mutex<BTreeMap<String, StreamEntry>>,
}

pub(crate) struct Services {
    pub context: NodeContext,
    pub client: IngestClient,
    pub health: Health,
    pub peers: Peers,
    /// One permit per byte of `buffer_limit_mib`.
    pub buffer_permits: Arc<Semaphore>,
    /// The tasks that make received media durable.
    pub writes: TaskTracker,
    /// The number of streams that have spooled parts or recent input.
    pub stream_count: AtomicUsize,
}

struct StreamEntry {
    stream: Arc<Stream>,
    _forwarder: AbortOnDropHandle<()>,
}

impl Registry {
    /// Loads the streams in the data directory, and resumes their uploads.
    pub fn open(context: &NodeContext) -> anyhow::Result<Arc<Self>> {
        let config = context.config();
        let client = IngestClient::new(
            config.create_client_builder()?,
            &list_origin_urls(&config),
            config.read_token(TokenScope::Ingest)?,
        )?;
        let directory = context.node().data_dir.join("streams");
        let registry = Arc::new(Self {
            services: Arc::new(Services {
                context: context.clone(),
                client,
                health: Health::register(context),
                peers: Peers::default(),
                buffer_permits: Arc::new(Semaphore::new(
                    (config.gateway.buffer_limit_mib as usize) << 20,
                )),
                writes: TaskTracker::new(),
                stream_count: AtomicUsize::new(0),
            }),
            _directory_lock: lock_directory(&directory)?,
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

    /// Returns the stream called `name`, which must be a valid name. Creates it if needed.
    pub fn open_stream(&self, name: &str) -> Result<Arc<Stream>, Failure> {
        let mut streams = self.streams.lock();
        if let Some(entry) = streams.get(name) {
            return Ok(entry.stream.clone());
        }
        if streams.len() >= MAX_STREAMS {
            let Some((name, _)) = streams
                .extract_if(.., |_, entry| entry.stream.is_abandoned())
                .next()
            else {
                return Err(FailureReason::Overloaded.with_message(format!(
                    "the gateway has reached its limit of {MAX_STREAMS} streams"
                )));
            };
            std::fs::remove_dir_all(self.directory.join(name)).ok();
        }
        let stream = Stream::open(name, self.directory.join(name), self.services.clone());
        let stream =
            stream.map_err(|error| FailureReason::Storage.with_message(format!("{error:#}")))?;
        let forwarder = AbortOnDropHandle::new(tokio::spawn(forward_stream(stream.clone())));
        streams.insert(
            name.into(),
            StreamEntry {
                stream: stream.clone(),
                _forwarder: forwarder,
            },
        );
        Ok(stream)
    }

    fn load_streams(&self) -> anyhow::Result<()> {
        for entry in std::fs::read_dir(&self.directory)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if validate_name("stream", &name).is_ok() {
                self.open_stream(&name)?;
            }
        }
        Ok(())
    }

    fn fill_status(&self, status: &mut NodeStatus) {
        let mut encoders = self.services.health.list_failures();
        for (name, entry) in self
            .streams
            .lock()
            .iter()
            .filter(|(_, entry)| !entry.stream.is_abandoned())
        {
            entry
                .stream
                .fill_status(encoders.entry(name.clone()).or_default());
        }
        status.encoders = encoders.into_values().collect();
        status.requests = self.services.health.requests.get();
    }
}

impl Services {
    /// Reports a failed request to the origins. After a 401, reads the token again, since it may
    /// have been rotated.
    pub fn report_origin_error(&self, stream: &str, error: &IngestError) {
        let reason = match error {
            IngestError::Unavailable(_) => FailureReason::OriginUnavailable,
            IngestError::Rejected { status: 401, .. } => {
                if let Ok(token) = self.context.config().read_token(TokenScope::Ingest) {
                    self.client.set_token(token);
                }
                FailureReason::InvalidToken
            }
            _ => FailureReason::Incompatible,
        };
        self.health
            .report_failure(stream, &reason.with_message(error));
    }

    /// Keeps the client's origins, authorities and token up to date with the configuration.
    pub async fn follow_config(&self, mut configs: watch::Receiver<Arc<Config>>) {
        while configs.changed().await.is_ok() {
            let config = configs.borrow_and_update().clone();
            if let Err(error) = self.reconfigure_client(&config) {
                tracing::error!("cannot apply the configuration to the origins' client: {error:#}");
                tokio::time::sleep(RECONFIGURE_RETRY_INTERVAL).await;
                configs.mark_changed();
            }
        }
    }

    fn reconfigure_client(&self, config: &Config) -> anyhow::Result<()> {
        self.client
            .reconfigure(config.create_client_builder()?, &list_origin_urls(config))?;
        self.client
            .set_token(config.read_token(TokenScope::Ingest)?);
        Ok(())
    }

    pub async fn finish_writes(&self) {
        self.writes.close();
        self.writes.wait().await;
    }
}

fn list_origin_urls(config: &Config) -> Vec<String> {
    ClusterAccess {
        config: config.clone(),
    }
    .origin_urls()
}

/// Creates `directory`, and excludes other processes from it until the result is dropped.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = std::fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot open {}", directory.display()))?;
    file.try_lock().with_context(|| {
        format!(
            "cannot lock {}; each gateway needs its own data_dir",
            directory.display()
        )
    })?;
    Ok(file)
}
