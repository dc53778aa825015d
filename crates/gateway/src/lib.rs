//! The gateway role: takes CMAF from a stock encoder and publishes it through the ingest API.
//!
//! A request body (`reader`) is split into fragments, which each stream (`stream`) numbers
//! (`segmenter`) and queues (`spool`). The stream's `forwarder` waits for any other writer
//! (`standby`), acquires the stream for each period of continuous media (`acquisition`), and
//! publishes its parts (`period`). It performs no I/O: the `uploader` task sends its requests.

mod acquisition;
mod batch;
mod buffer;
mod checkpoint;
mod clock;
mod completion;
mod declarations;
mod definition;
mod description;
mod discard;
mod files;
mod forwarder;
mod handover;
mod health;
mod input;
mod metadata;
mod monitor;
mod pacing;
mod part;
mod paths;
mod peers;
mod period;
mod reader;
mod receipt;
mod registry;
mod retention;
mod routes;
mod segmenter;
#[cfg(test)]
mod simulation;
mod spool;
mod standby;
mod stream;
mod track_updates;
mod uploader;

use std::time::Duration;

use livetier_node::{HttpServer, NodeContext, ServerLimits};
use tokio_util::task::AbortOnDropHandle;

use crate::registry::Registry;

/// Runs the gateway until the node shuts down.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let limits = ServerLimits {
        // A closed connection ends an encoder that sends one request per track.
        body_idle_timeout: Duration::from_secs(60),
        ..ServerLimits::default()
    };
    let mut servers = Vec::new();
    if let Some(listener) = &context.node().https {
        let tls = Some(context.tls().build_public_config()?.into());
        servers.push(HttpServer {
            listener: listener.bind_socket()?,
            tls,
            limits,
        });
    }
    if let Some(listener) = &context.node().http {
        servers.push(HttpServer {
            listener: listener.bind_socket()?,
            tls: None,
            limits,
        });
    }
    let configs = context.watch_config();
    let _clock_task = AbortOnDropHandle::new(tokio::spawn(clock::count_running_time()));
    let registry = Registry::open(&context)?;
    let services = registry.services.clone();
    let _config_task = AbortOnDropHandle::new(tokio::spawn(async move {
        services.follow_config(configs).await
    }));
    let services = registry.services.clone();
    let _peer_task = AbortOnDropHandle::new(tokio::spawn(async move {
        services.peers.poll_gateways(&services.context).await
    }));
    let router = routes::build_router(registry.clone());
    context.set_ready(true);
    let serve = |server: HttpServer| server.serve(router.clone(), context.shutdown_token().clone());
    futures::future::join_all(servers.into_iter().map(serve)).await;
    registry.services.finish_writes().await;
    Ok(())
}
