//! Three machines, and the checks on the parts that they have acknowledged.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use axum::body::to_bytes;
use http::{StatusCode, header::AUTHORIZATION};
use livetier_cluster::{Topology, provision_directory};
use livetier_node::{CONFIG_FILE_NAME, NodeContext, TokenEntry, TokenScope};
use livetier_store::Options;
use livetier_timeline::Checksum;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use tower::ServiceExt;

use super::{
    Random,
    disk::{Disk, Image},
    network::{Network, Server},
    process::{Process, SimulatedHost},
    publisher::{AcknowledgedPart, Publisher, STREAMS, list_setup_commands},
    system_calls::run_on_disk,
};
use crate::{Origin, ingest, log::Operation, peers};

pub const NAMES: [&str; 3] = ["origin-1", "origin-2", "origin-3"];
pub const FAST_DELAY: Duration = Duration::from_millis(3);
/// May publish only the stream `other`.
pub const LIMITED_TOKEN: &str = "limited";
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub struct Cluster {
    pub machines: [Machine; 3],
    pub network: Arc<Network>,
    pub random: Random,
    pub acknowledged: Vec<AcknowledgedPart>,
    /// The disk that is lost, until the documented condition for the next loss holds.
    pub loss: Option<Loss>,
    pub publishers: Process,
    pub ingest_token: String,
    pub admin_token: String,
    /// The directory of the configuration.
    pub directory: PathBuf,
    acknowledgements: mpsc::UnboundedReceiver<AcknowledgedPart>,
    store_options: Options,
    started_at: Instant,
}

#[derive(Clone, Copy)]
pub enum Loss {
    /// An empty or old disk counts as lost until its origin is ready.
    Replaced { index: usize },
    /// Readiness does not wait for the scrub. So corruption counts as a loss until all three
    /// origins are ready at a time after this one.
    Corrupted { scrubbed_at: Option<Instant> },
}

pub struct Machine {
    pub process: Process,
    pub disk: Arc<Mutex<Disk>>,
    pub max_job_delay: Arc<Mutex<Duration>>,
    pub backups: Vec<Image>,
    pub clock_error_s: u32,
    /// The stamp shows at the next start that the files were copied.
    pub is_copy: bool,
    pub runtime_directory: PathBuf,
    context: NodeContext,
    pub origin: Option<Arc<Origin>>,
}

impl Cluster {
    /// Starts the origins with their files in `directory`, and a publisher for each stream.
    /// Without `options`, `seed` chooses the size of the part files.
    pub async fn start(seed: u64, directory: &Path, options: Option<Options>) -> Result<Self> {
        let mut random = StdRng::seed_from_u64(seed);
        let mut ports = 1..;
        let mut config =
            Topology::new(1, 0).build_local_config(|| ports.next().context("no port"))?;
        config.origin.snapshot_log_bytes = *[1 << 10, 8 << 10].choose(&mut random).unwrap();
        let file_bytes = *[1 << 10, 8 << 10, 64 << 20].choose(&mut random).unwrap();
        let store_options = options.unwrap_or(Options {
            file_bytes,
            keeps_file_names: seed % 4 != 3,
            ..Options::default()
        });
        config.origin.max_disk_bytes = store_options.max_bytes;
        config.tokens.push(TokenEntry {
            streams: Some(vec!["other".into()]),
            ..TokenEntry::new(TokenScope::Ingest, LIMITED_TOKEN)
        });
        let config = provision_directory(directory, config)?;
        let random = Random::new(Mutex::new(random));
        let (sender, acknowledgements) = mpsc::unbounded_channel();
        let mut cluster = Self {
            machines: NAMES.map(|name| Machine::new(directory, name)),
            network: Arc::new(Network::new(random.clone())),
            random,
            acknowledged: Vec::new(),
            loss: None,
            publishers: Process::default(),
            ingest_token: config.read_token(TokenScope::Ingest)?,
            admin_token: config.read_token(TokenScope::Admin)?,
            directory: directory.into(),
            acknowledgements,
            started_at: Instant::now(),
            store_options,
        };
        cluster.heal_faults().await?;
        let log = &cluster.machines[0].origin.as_ref().unwrap().log;
        log.commit_operation(Operation::Request {
            precondition: Default::default(),
            commands: list_setup_commands(),
        })
        .await?;
        let publisher = Publisher {
            network: cluster.network.clone(),
            random: cluster.random.clone(),
            token: cluster.ingest_token.clone(),
            acknowledgements: sender,
        };
        for stream in STREAMS {
            cluster
                .publishers
                .spawn_task(publisher.clone().publish_stream(stream));
        }
        Ok(cluster)
    }

    /// Ends every fault but a pause, and starts the origins that are down.
    pub async fn heal_faults(&mut self) -> Result<()> {
        self.network.cuts.lock().clear();
        *self.network.max_delay.lock() = FAST_DELAY;
        for index in 0..NAMES.len() {
            *self.machines[index].max_job_delay.lock() = FAST_DELAY;
            self.machines[index].disk.lock().is_sync_failing = false;
            self.machines[index].disk.lock().errors.clear_errors();
            self.start_origin(index).await?;
        }
        Ok(())
    }

    /// Kills the origin `index`. If a power cut is due on its machine, unsynced writes are lost.
    pub async fn kill_origin(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.process.killed.cancel();
        machine.context.set_ready(false);
        // Virtual time advances only after the tasks have ended, and released the directory's lock.
        tokio::time::sleep(Duration::from_millis(1)).await;
        let mut disk = machine.disk.lock();
        if disk.power_cut.take().is_some() {
            let image = disk.create_crash_image(&mut self.random.lock());
            disk.restore_image(&image);
            machine.clear_memory();
        }
    }

    /// Starts the origin `index` if it is down. It stays down if an injected error ends its start.
    pub async fn start_origin(&mut self, index: usize) -> Result<()> {
        if self.network.find_server(index).is_some() {
            return Ok(());
        }
        self.kill_origin(index).await;
        let (machine, process) = (&mut self.machines[index], Process::default());
        machine.disk.lock().is_sync_failing = false;
        let host = Arc::new(SimulatedHost {
            index,
            process: process.clone(),
            disk: machine.disk.clone(),
            max_job_delay: machine.max_job_delay.clone(),
            network: self.network.clone(),
            random: self.random.clone(),
            runtime_directory: machine.runtime_directory.clone(),
            epoch: self.started_at,
            clock_error_s: machine.clock_error_s,
        });
        let open_origin = || Origin::open(machine.context.clone(), host, self.store_options);
        let error_count = machine.disk.lock().errors.error_count;
        let (origin, mut driver) = match run_on_disk(&machine.disk, open_origin) {
            Err(_) if machine.disk.lock().errors.error_count > error_count => return Ok(()),
            result => result?,
        };
        if std::mem::take(&mut machine.is_copy) {
            driver.mark_copied_disk();
        }
        for task in origin.create_background_tasks() {
            process.spawn_task(task);
        }
        self.network.servers.lock()[index] = Some(Server {
            process: process.clone(),
            replication: peers::server::build_router(origin.clone()),
            ingest: ingest::build_router(origin.clone()),
        });
        machine.origin = Some(origin.clone());
        process.spawn_task(async move { driver.run(&origin).await.unwrap() });
        machine.process = process;
        Ok(())
    }

    /// Runs until `condition` holds, which is the result, or for `duration`. Checks the copies of a
    /// part at the instant of its acknowledgement, and those of all parts when a loss ends.
    pub async fn run_until(
        &mut self,
        duration: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            let check_at = deadline.min(Instant::now() + CHECK_INTERVAL);
            if let Ok(Some(part)) = timeout_at(check_at, self.receive_acknowledgement()).await {
                self.check_copies(&part).context("at the acknowledgement")?;
                self.acknowledged.push(part);
            }
            if self.update_loss() {
                self.check_all_copies().context("after the refill")?;
            }
            if condition(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sends `request` with `token` to the origin `index`, and returns the status and the body.
    pub async fn send_request(
        &self,
        index: usize,
        token: &str,
        request: http::request::Builder,
        body: String,
    ) -> Result<(StatusCode, String)> {
        let server = self.network.find_server(index).context("down")?;
        let request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        let response = server.ingest.oneshot(request.body(body)?).await?;
        let status = response.status();
        let body = to_bytes(response.into_body(), usize::MAX).await?;
        Ok((status, String::from_utf8(body.into())?))
    }

    pub fn find_leader(&self) -> Option<usize> {
        Some(
            self.machines[0]
                .origin
                .as_ref()?
                .log
                .get_status()
                .leader?
                .index(),
        )
    }

    pub fn has_lost_parts(&self) -> bool {
        let mut origins = self.machines.iter().flat_map(|machine| &machine.origin);
        origins.any(|origin| origin.metrics.lost_parts.get() > 0)
    }

    pub fn list_unexpired_parts(&self) -> impl Iterator<Item = &AcknowledgedPart> {
        (self.acknowledged.iter()).filter(|part| part.expires_at > Instant::now())
    }

    pub fn check_all_copies(&self) -> Result<()> {
        self.acknowledged
            .iter()
            .try_for_each(|part| self.check_copies(part))
    }

    /// Checks that each origin has the record and the bytes of the first `part_count` parts.
    pub fn audit_parts(&self, part_count: usize) -> Result<()> {
        let parts = self.acknowledged.iter().take(part_count);
        for AcknowledgedPart {
            stream, msn, bytes, ..
        } in parts.filter(|part| part.expires_at > Instant::now())
        {
            for (machine, name) in self.machines.iter().zip(NAMES) {
                let origin = machine.origin.as_ref().unwrap();
                let checksum = find_checksum(origin, stream, *msn);
                let stored = checksum
                    .and_then(|checksum| origin.parts.store.find_copy(checksum)?.read_bytes().ok());
                ensure!(
                    stored.as_ref() == Some(bytes),
                    "{name} has record {checksum:?} and bytes {stored:?} for part {stream}/{msn}"
                );
            }
        }
        Ok(())
    }

    /// Waits for ever once the publishers have stopped.
    async fn receive_acknowledgement(&mut self) -> Option<AcknowledgedPart> {
        match self.acknowledgements.recv().await {
            None => std::future::pending().await,
            part => part,
        }
    }

    /// Returns whether the loss has just ended.
    fn update_loss(&mut self) -> bool {
        const SCRUB_DURATION: Duration = Duration::from_secs(3);
        let is_ready = self.machines.each_ref().map(Machine::is_ready);
        let has_ended = |loss: &mut Loss| match loss {
            Loss::Replaced { index } => is_ready[*index],
            Loss::Corrupted { scrubbed_at } => {
                let deadline = scrubbed_at.unwrap_or(Instant::now() + SCRUB_DURATION);
                *scrubbed_at = (is_ready == [true; 3]).then_some(deadline);
                scrubbed_at.is_some_and(|time| time <= Instant::now())
            }
        };
        self.loss.take_if(has_ended).is_some()
    }

    /// A part must survive a power cut of all machines, and the loss of one more disk if none is lost.
    fn check_copies(&self, part: &AcknowledgedPart) -> Result<()> {
        let has_copy = |machine: &&Machine| machine.disk.lock().has_synced_copy(&part.bytes);
        let required_count = if self.loss.is_some() { 1 } else { 2 };
        let copies = self.machines.iter().filter(has_copy).take(required_count);
        ensure!(
            part.expires_at <= Instant::now() || copies.count() == required_count,
            "part {}/{} has fewer than {required_count} synced copies",
            part.stream,
            part.msn
        );
        Ok(())
    }
}

/// The routers hold the origins, which hold the network.
impl Drop for Cluster {
    fn drop(&mut self) {
        *self.network.servers.lock() = Default::default();
    }
}

impl Machine {
    fn new(directory: &Path, name: &str) -> Self {
        let context = NodeContext::load(&directory.join(CONFIG_FILE_NAME), name).unwrap();
        Self {
            process: Process::default(),
            disk: Arc::new(Mutex::new(Disk::new(context.node().data_dir.clone()))),
            max_job_delay: Arc::default(),
            backups: vec![Image::new()],
            clock_error_s: 0,
            is_copy: false,
            runtime_directory: directory.join("memory").join(name),
            context,
            origin: None,
        }
    }

    /// Has the next start load its configuration from `directory`.
    pub fn load_config(&mut self, directory: &Path) -> Result<()> {
        let name = &self.context.node().name;
        self.context = NodeContext::load(&directory.join(CONFIG_FILE_NAME), name)?;
        Ok(())
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.context.node().data_dir.clone()
    }

    /// Deletes the files that do not outlive a power cut.
    pub fn clear_memory(&self) {
        let _ = std::fs::remove_dir_all(&self.runtime_directory);
    }

    /// Whether `/readyz` would answer 200.
    pub fn is_ready(&self) -> bool {
        self.process.is_running() && self.context.is_ready()
    }
}

fn find_checksum(origin: &Origin, stream: &str, msn: u64) -> Option<Checksum> {
    let state = origin.log.read_state();
    let stream = state.sequencer.timeline().find_stream(stream)?;
    Some(stream.tracks[0].get_segment(msn)?.parts.first()?.checksum)
}
