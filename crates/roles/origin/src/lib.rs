//! The origin role: one of three replicas that take uploads and are the source of the timeline.
//!
//! Bytes and order travel apart. The origin that receives a part first syncs its bytes on two
//! origins (`parts`), and the small command that names them is then committed (`log`).

mod allocator;
mod clock;
mod confirmation;
mod encoders;
mod host;
mod ingest;
mod log;
mod metrics;
mod parts;
mod peers;
mod phases;
mod planner;
mod rewind;
mod rewind_budget;
#[cfg(all(test, target_os = "linux"))]
mod simulation;
mod source;
mod status;

use std::{fs::File, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use clock::SharedClock;
use confirmation::RefusedProbes;
use encoders::EncoderMonitor;
use futures::{FutureExt, future::BoxFuture};
use host::Host;
pub use ingest::{FORCE_RECOVERY_PATH, RUNNING_ORIGINS_HEADER};
use ingest::{StreamAdmission, StreamRanks};
use livetier_consensus::Disk;
use livetier_node::{HttpServer, Listener, NodeContext, ServerLimits};
use livetier_store::{Options, Store};
use log::{Driver, LogLimits, PositionFile, ReplicatedLog};
use metrics::Metrics;
use parts::{LocalParts, RepairQueue, WriteBatcher};
use peers::Peers;
use planner::PlannerQueue;
pub use status::{has_diverged, is_awaiting_peers, needs_forced_recovery};
use tokio::{net::TcpListener, sync::oneshot, task::JoinSet};

/// Also the read buffer of each HTTP/1.1 connection, which is outside the budget for bodies.
const MAX_HEADER_BYTES: u32 = 16 << 10;

/// Runs an origin until shutdown.
pub async fn run(context: NodeContext) -> Result<()> {
    allocator::keep_freed_memory();
    let data_dir = context.node().data_dir.clone();
    let host = Arc::new(context.clone());
    let store_options = Options {
        keeps_file_names: true,
        ..Options::default()
    };
    let (origin, mut driver) =
        tokio::task::spawn_blocking(move || Origin::open(context, host, store_options))
            .await?
            .with_context(|| format!("cannot open data_dir {}", data_dir.display()))?;
    allocator::return_freed_memory();
    let is_copy = log::is_copied_directory(&data_dir)
        .inspect_err(|error| tracing::warn!(%error, "cannot read the stamp of data_dir"));
    if is_copy.unwrap_or(true) {
        driver.mark_copied_disk();
    }
    status::register_reports(&origin);

    let mut tasks = JoinSet::new();
    let replication = bind_listener(origin.context.node().replication.as_ref())?;
    tasks.spawn(peers::serve_peers(origin.clone(), replication));
    tasks.spawn(log::update_stamp(origin.clone()));
    for task in origin.create_background_tasks() {
        tasks.spawn(task);
    }

    let servers = start_servers(&origin)?;
    let shutdown = async {
        origin.context.shutdown_token().cancelled().await;
        tokio::join!(origin.log.transfer_leadership(), servers.join_all());
    };
    tokio::select! {
        result = driver.run(&origin) => result,
        () = shutdown => Ok(()),
    }
}

/// The state that all tasks of an origin share.
struct Origin {
    context: NodeContext,
    host: Arc<dyn Host>,
    log: ReplicatedLog,
    parts: LocalParts,
    admission: StreamAdmission,
    ranks: StreamRanks,
    batcher: WriteBatcher,
    repairs: RepairQueue,
    peers: Peers,
    metrics: Metrics,
    encoders: EncoderMonitor,
    clock: SharedClock,
    planner: PlannerQueue,
    refused_probes: RefusedProbes,
}

impl Origin {
    fn open(
        context: NodeContext,
        host: Arc<dyn Host>,
        store_options: Options,
    ) -> Result<(Arc<Self>, Driver)> {
        let data_dir = &context.node().data_dir;
        let settings = context.config().origin.clone();
        let peers = Peers::new(&context, &*host)?;
        let disk = Disk::open(&data_dir.join("log"))?;
        let options = Options {
            max_bytes: settings.max_disk_bytes,
            ..store_options
        };
        let store = Store::open(&data_dir.join("parts"), options)?;
        File::open(data_dir)?.sync_all()?;
        let directory = host.get_runtime_directory();
        let position_file = PositionFile::open(&directory, context.node(), host.generate_seed())
            .inspect_err(|error| {
                tracing::warn!(%error, ?directory, "cannot store the log's position, so a restart will wait for both peers");
            })
            .ok();
        // The reserve must hold the log, its replacement, and what its entries add to a snapshot.
        let limits = LogLimits {
            configured_bytes: settings.snapshot_log_bytes,
            max_bytes: store.get_base_reserve()? / 4,
        };
        let (log, mut driver) = ReplicatedLog::open(
            peers.local_id,
            host.generate_seed(),
            disk,
            position_file,
            log::has_restore_marker(data_dir),
            limits,
        )?;
        if store.get_usage().disk_bytes > 0 || driver.get_snapshot_bytes() > 0 {
            driver.mark_used_disk();
        }
        store.set_log_reserve(driver.get_snapshot_bytes());
        let origin = Self {
            log,
            parts: LocalParts::new(store),
            admission: StreamAdmission::default(),
            ranks: StreamRanks::default(),
            batcher: WriteBatcher::default(),
            repairs: RepairQueue::default(),
            peers,
            metrics: Metrics::register(&context),
            encoders: EncoderMonitor::default(),
            clock: SharedClock::start(),
            planner: PlannerQueue::default(),
            refused_probes: RefusedProbes::default(),
            context,
            host,
        };
        Ok((Arc::new(origin), driver))
    }

    /// Runs disk or CPU work outside the threads that carry heartbeats.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        match self.spawn_blocking(work).await {
            Ok(value) => value,
            // The runtime is shutting down, and will drop this future.
            Err(_) => std::future::pending().await,
        }
    }

    /// Like [`Self::run_blocking`], but starts `work` at once.
    fn spawn_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (origin, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.host
            .spawn_job(Box::new(move || _ = sender.send(work(&origin))));
        receiver
    }

    fn create_background_tasks(self: &Arc<Self>) -> [BoxFuture<'static, ()>; 11] {
        [
            peers::stream_messages(self.clone()).boxed(),
            log::pack_pages(self.clone()).boxed(),
            log::watch_restore_marker(self.clone()).boxed(),
            log::scrub_log_files(self.clone()).boxed(),
            parts::repair_parts(self.clone()).boxed(),
            parts::scrub_parts(self.clone()).boxed(),
            parts::collect_garbage(self.clone()).boxed(),
            clock::share_cluster_time(self.clone()).boxed(),
            ingest::rank_streams(self.clone()).boxed(),
            planner::run_planner(self.clone()).boxed(),
            status::update_readiness(self.clone()).boxed(),
        ]
    }
}

/// Returns the file in which the origin of `context` keeps its log's position until the next reboot.
pub fn find_position_file(context: &NodeContext) -> PathBuf {
    log::get_position_path(&context.get_runtime_directory(), context.node())
}

/// Starts the listeners for publishers and shields. Each ends when it has drained after shutdown.
fn start_servers(origin: &Arc<Origin>) -> Result<JoinSet<()>> {
    let (context, mut servers) = (&origin.context, JoinSet::new());
    let (node, shutdown) = (context.node(), context.shutdown_token());
    let source = Arc::new(source::OriginSource::start(origin.clone())?);
    let internal = bind_listener(node.internal.as_ref())?;
    servers.spawn(
        livetier_wire::Server::new(source, shutdown.child_token())
            .serve_listener(internal, context.tls().clone()),
    );

    let router = ingest::build_router(origin.clone());
    let public_tls = Arc::new(context.tls().build_public_config()?);
    for (listener, tls) in [(&node.https, Some(public_tls)), (&node.http, None)] {
        if let Some(listener) = listener {
            let server = HttpServer {
                listener: listener.bind_socket()?,
                tls,
                limits: ServerLimits {
                    max_header_bytes: MAX_HEADER_BYTES,
                    ..ServerLimits::default()
                },
            };
            servers.spawn(server.serve(router.clone(), shutdown.clone()));
        }
    }
    Ok(servers)
}

fn bind_listener(listener: Option<&Listener>) -> Result<TcpListener> {
    listener
        .context("an origin needs the listeners internal and replication")?
        .bind_socket()
}
