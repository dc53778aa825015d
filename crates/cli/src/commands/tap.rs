//! `livetier tap`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use livetier_harness::{
    Recorder,
    link::{Keyring, Link, Tap},
};
use livetier_node::{NodeConfig, Role};
use tokio_util::sync::CancellationToken;

use super::Outcome;
use crate::location::ClusterLocation;

/// Record the fetches that reach an origin or a shield, for `livetier check`
///
/// The node's `internal` listener must advertise the tap's address. The tap terminates TLS, so it
/// needs the keys of the node and of the nodes that fetch from it.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    location: ClusterLocation,
    /// The origin or shield on this machine
    #[arg(long)]
    name: String,
    /// The address on which the tap listens
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// Receives the observations
    #[arg(long, value_name = "DIRECTORY")]
    output_dir: PathBuf,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let config = arguments.location.load_access()?.config;
    let server = config.find_node(&arguments.name)?;
    let listener = server.internal.as_ref();
    let listener =
        listener.with_context(|| format!("{} is neither an origin nor a shield", server.name))?;
    let is_involved = |node: &&NodeConfig| {
        node.name == server.name
            || matches!(
                (node.role, server.role),
                (Role::Shield, _) | (Role::Edge, Role::Shield)
            )
    };
    let keyring = Keyring::load(&config, config.nodes.iter().filter(is_involved))?;
    let recorder = Recorder::create(&arguments.output_dir, &format!("tap-{}", server.name))?;
    let tap = Tap {
        server: server.identity(),
        keyring,
        recorder: recorder.clone(),
    };
    let stop = CancellationToken::new();
    livetier_node::watch_termination_signals(stop.clone())?;
    let link = Link::start(arguments.listen, listener.bind, Duration::ZERO, Some(tap))?;
    tracing::info!("forwarding {} to {}", link.address(), listener.bind);
    stop.run_until_cancelled(recorder.flush_periodically())
        .await
        .transpose()?;
    link.stop().await;
    recorder.finish_file().await?;
    Ok(Outcome::Success)
}
