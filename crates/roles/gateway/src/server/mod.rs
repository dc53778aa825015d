//! Runs the core of each stream on real sockets, files and clocks.

mod backlog_order;
mod body;
mod clock;
mod cluster_time;
mod directory;
mod driver;
mod health;
mod registry;
mod routes;
mod services;
mod text;

use std::time::Duration;

use livetier_node::{HttpServer, NodeContext, ServerLimits};
use tokio_util::task::AbortOnDropHandle;

use self::registry::Registry;

/// Runs the gateway until the node shuts down.
pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    let limits = ServerLimits {
        // A closed connection ends an encoder that sends one request per track.
        body_idle_timeout: Duration::from_secs(60),
        ..ServerLimits::default()
    };
    let mut servers = Vec::new();
    if let Some(listener) = &context.node().https {
        let mut config = context.tls().build_public_config()?;
        // ffmpeg closes a connection without reading. A ticket that arrives then makes its kernel reset
        // the connection, and discard the part of the segment that it has not sent yet.
        config.send_tls13_tickets = 0;
        let tls = Some(config.into());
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
    let registry = Registry::open(&context)?;
    let services = registry.services.clone();
    let _config_task = AbortOnDropHandle::new(tokio::spawn(async move {
        services.follow_config(configs).await
    }));
    let _timer_task = AbortOnDropHandle::new(tokio::spawn(registry.clone().run_timer()));
    let router = routes::build_router(registry.clone());
    context.set_ready(true);
    let serve = |server: HttpServer| server.serve(router.clone(), context.shutdown_token().clone());
    futures::future::join_all(servers.into_iter().map(serve)).await;
    registry.wait_until_durable().await;
    Ok(())
}
