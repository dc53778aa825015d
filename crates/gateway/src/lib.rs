//! The gateway role: takes CMAF from a stock encoder and publishes it through the ingest API.
//!
//! A request body (`routes`) is split into fragments, which each stream (`stream`) numbers
//! (`segmenter`) and queues (`spool`). The stream's `forwarder` task acquires the stream on the
//! origins for each period of continuous media (`acquisition`), and uploads the period's parts.

mod acquisition;
mod clock;
mod definition;
mod files;
mod forwarder;
mod health;
mod pacing;
mod paths;
mod registry;
mod routes;
mod segmenter;
mod spool;
mod stream;

use std::time::Duration;

use livetier_node::{HttpServer, NodeContext, ServerLimits};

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
    let registry = Registry::open(&context)?;
    let router = routes::build_router(registry.clone());
    context.set_ready(true);
    let serve = |server: HttpServer| server.serve(router.clone(), context.shutdown_token().clone());
    futures::future::join_all(servers.into_iter().map(serve)).await;
    registry.services.finish_writes().await;
    Ok(())
}
