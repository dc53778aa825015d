//! The origin role: one of three replicas that take uploads and are the source of the timeline.
//!
//! Bytes and order travel apart. The origin that receives a part first syncs its bytes on two
//! origins (`parts`), and then commits the small command that names them (`log`).

mod encoders;
mod ingest;
mod log;
mod metrics;
mod parts;
mod peers;
mod source;
mod status;

use std::{fs::File, sync::Arc};

use anyhow::{Context, Result};
use encoders::EncoderMonitor;
pub use ingest::FORCE_RECOVERY_PATH;
use livetier_consensus::Disk;
use livetier_node::{HttpServer, Listener, NodeContext, ServerLimits};
use livetier_store::{Options, Store};
use log::{Driver, ReplicatedLog};
use metrics::Metrics;
use parts::{LocalParts, RepairQueue};
use peers::Peers;
pub use status::needs_forced_recovery;
use tokio::{net::TcpListener, task::JoinSet};

/// Runs an origin until shutdown.
pub async fn run(context: NodeContext) -> Result<()> {
    #[cfg(target_env = "gnu")]
    configure_allocator();
    let data_dir = context.node().data_dir.clone();
    let (origin, driver) = tokio::task::spawn_blocking(|| Origin::open(context))
        .await?
        .with_context(|| format!("cannot open data_dir {}", data_dir.display()))?;
    status::register_reports(&origin);

    let mut tasks = JoinSet::new();
    let replication = bind_listener(origin.context.node().replication.as_ref())?;
    tasks.spawn(peers::serve_peers(origin.clone(), replication));
    tasks.spawn(peers::maintain_connections(origin.clone()));
    tasks.spawn(parts::repair_parts(origin.clone()));
    tasks.spawn(parts::scrub_parts(origin.clone()));
    tasks.spawn(parts::collect_garbage(origin.clone()));
    tasks.spawn(status::update_readiness(origin.clone()));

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
    log: ReplicatedLog,
    parts: LocalParts,
    repairs: RepairQueue,
    peers: Peers,
    metrics: Metrics,
    encoders: EncoderMonitor,
}

impl Origin {
    fn open(context: NodeContext) -> Result<(Arc<Self>, Driver)> {
        let data_dir = &context.node().data_dir;
        let settings = context.config().origin.clone();
        let peers = Peers::new(&context)?;
        let disk = Disk::open(&data_dir.join("log"))?;
        let options = Options {
            max_bytes: settings.max_disk_bytes,
            ..Options::default()
        };
        let store = Store::open(&data_dir.join("parts"), options)?;
        File::open(data_dir)?.sync_all()?;
        let (log, driver) = ReplicatedLog::open(peers.local_id, disk, settings.snapshot_log_bytes)?;
        let origin = Self {
            log,
            parts: LocalParts::new(store),
            repairs: RepairQueue::default(),
            peers,
            metrics: Metrics::register(&context),
            encoders: EncoderMonitor::default(),
            context,
        };
        Ok((Arc::new(origin), driver))
    }

    /// Runs disk or CPU work outside the threads that carry heartbeats.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let origin = self.clone();
        match tokio::task::spawn_blocking(move || work(&origin)).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and will drop this future.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Starts the listeners for publishers and shields. Each ends when it has drained after shutdown.
fn start_servers(origin: &Arc<Origin>) -> Result<JoinSet<()>> {
    let (context, mut servers) = (&origin.context, JoinSet::new());
    let (node, shutdown) = (context.node(), context.shutdown_token());
    let source = Arc::new(source::OriginSource(origin.clone()));
    let internal = bind_listener(node.internal.as_ref())?;
    servers.spawn(
        livetier_wire::Server::new(source, shutdown.clone())
            .serve_listener(internal, context.tls().clone()),
    );

    let router = ingest::build_router(origin.clone());
    let public_tls = Arc::new(context.tls().build_public_config()?);
    for (listener, tls) in [(&node.https, Some(public_tls)), (&node.http, None)] {
        if let Some(listener) = listener {
            let server = HttpServer {
                listener: listener.bind_socket()?,
                tls,
                limits: ServerLimits::default(),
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

/// Has blocks of 1 MiB or more returned to the kernel when they are freed. By default glibc keeps
/// them in each thread's arena, which nearly doubles the peak memory under large uploads.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn configure_allocator() {
    // SAFETY: mallopt takes two integers, and changes the setting under the allocator's lock.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20) };
}
