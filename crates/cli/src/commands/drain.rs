//! `livetier drain`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use livetier_control::ControlClient;
use livetier_node::{NodeConfig, Role, TokenScope};
use livetier_timeline::SteeringUpdate;
use serde_json::json;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Move the viewers of an edge to other edges
#[derive(clap::Args)]
pub struct Arguments {
    /// The edge's name
    name: String,
    /// Return the edge to service
    #[arg(long)]
    undo: bool,
    /// Wait until the edge has no viewers, and exit with status 1 if some remain after this time
    #[arg(long, value_name = "SECONDS", conflicts_with = "undo")]
    wait: Option<u32>,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let access = arguments.location.load_access()?;
    let token = access.read_token(TokenScope::Admin)?;
    let client = ControlClient::new(access.config.clone().into())?;
    let name = &arguments.name.to_lowercase();
    match access.config.resolve_node(name, 0) {
        Ok(NodeConfig { role, .. }) => ensure!(
            role == Role::Edge,
            "{name} has role {role}, and only an edge can be drained"
        ),
        // A removed edge stays in the policy.
        Err(_) if arguments.undo && is_drained(&client, name).await => {}
        Err(error) => return Err(error),
    }
    let mut update = SteeringUpdate::default();
    let names = if arguments.undo {
        &mut update.undrain
    } else {
        &mut update.drain
    };
    names.insert(name.clone());
    client.update_steering(&update, &token).await?;

    let viewer_count = match arguments.wait {
        Some(seconds) => Some(
            wait_until_empty(
                &client,
                &client.find_running_node(name).await?,
                Duration::from_secs(seconds.into()),
            )
            .await?,
        ),
        None => None,
    };
    match viewer_count {
        _ if arguments.json => print_json(
            &json!({ "name": name, "drained": !arguments.undo, "viewers": viewer_count }),
        ),
        _ if arguments.undo => print_line(format_args!("{name} is back in service")),
        None => print_line(format_args!(
            "{name} is draining; `livetier drain {name} --undo` returns it to service"
        )),
        Some(count) => print_line(format_args!(
            "{name} is drained; viewers remaining: {count}"
        )),
    }?;
    Ok(Outcome::from_success(viewer_count.unwrap_or(0) == 0))
}

async fn is_drained(client: &ControlClient, name: &str) -> bool {
    let policy = client.collect_report().await.steering;
    policy.is_some_and(|policy| policy.drained.contains(name))
}

/// Returns the number of viewers that remain.
async fn wait_until_empty(
    client: &ControlClient,
    edge: &NodeConfig,
    timeout: Duration,
) -> Result<u64> {
    let start = Instant::now();
    loop {
        let viewer_count = client
            .fetch_status(edge)
            .await
            .map(|status| status.viewers.unwrap_or(0));
        if matches!(viewer_count, Ok(0)) || start.elapsed() >= timeout {
            return viewer_count
                .with_context(|| format!("{} is drained but unreachable", edge.name));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
