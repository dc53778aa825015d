//! The shield role: a relay with a disk cache and admission control, served to edges and peers.

pub mod admission;
mod connection;
mod disk;
mod gate;
mod lateness;
mod misses;
mod schedule;
mod source;

use std::thread::available_parallelism;

use anyhow::Context;
pub use disk::DiskCache;
use livetier_node::NodeContext;
use livetier_relay::{Relay, RelayOptions};
use livetier_wire::Server;
pub use source::Shield;
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

/// A large machine keeps these free of rewinds, for live parts and the relay.
const LIVE_CPU_COUNT: usize = 2;
const MAX_REWIND_THREADS: usize = 16;

/// Runs a shield until shutdown.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let (node, settings) = (context.node(), context.config().shield.clone());
    let listener = node
        .internal
        .as_ref()
        .context("a shield needs an internal listener")?
        .bind_socket()?;
    let max_disk_bytes = settings.disk_mib.map(|mib| u64::from(mib) << 20);
    let disk = DiskCache::start(node.data_dir.join("parts"), max_disk_bytes);
    let options = RelayOptions {
        disk: Some(disk.clone()),
        ..RelayOptions::from_context(&context, u64::from(settings.cache_mib) << 20)
    };
    let (relay, _) = Relay::start_on_node(&context, options);
    let shield = Shield::new(
        relay.clone(),
        Some(disk.clone()),
        Some(start_rewind_runtime()?),
    );
    shield.attach_to_node(&context);
    disk.attach_to_node(&context);
    let _tasks = [
        tokio::spawn(disk.collect_garbage_periodically(relay.clone())),
        tokio::spawn(report_readiness(relay, context.clone())),
    ]
    .map(AbortOnDropHandle::new);
    let server = Server::new(shield, context.shutdown_token().clone());
    let status_server = server.clone();
    context
        .add_status_source(move |status| status.pool_members = status_server.list_pool_members());
    server.serve_listener(listener, context.tls().clone()).await;
    Ok(())
}

/// The threads last until the process exits. They lock the cache, so their priority is not lowered.
fn start_rewind_runtime() -> std::io::Result<Handle> {
    let spare_cpu_count = available_parallelism()?
        .get()
        .saturating_sub(LIVE_CPU_COUNT);
    let min_thread_count = Handle::current().metrics().num_workers();
    let runtime = Builder::new_multi_thread()
        .worker_threads(
            spare_cpu_count
                .min(MAX_REWIND_THREADS)
                .max(min_thread_count),
        )
        .thread_name("rewind")
        .enable_time()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// A shield is ready once it holds the live tail, and while its timeline keeps being confirmed and
/// it can fetch media.
async fn report_readiness(relay: Relay, context: NodeContext) {
    let mut states = relay.watch_state();
    let _ = states.wait_for(|state| state.is_warm).await;
    loop {
        let state = *states.borrow();
        let confirmation = state
            .freshness
            .confirmation
            .filter(|_| !state.is_media_silent);
        context
            .set_ready(confirmation.is_some_and(|confirmation| {
                confirmation.sent_at.elapsed() < source::START_TIMEOUT
            }));
        tokio::time::sleep(source::START_TIMEOUT / 5).await;
    }
}
