//! `livetier recover`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use livetier_control::ControlClient;
use livetier_node::{ClusterAccess, NodeConfig, Role, TokenScope, status::ReplicationStatus};
use livetier_origin::{FORCE_RECOVERY_PATH, needs_forced_recovery};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// An origin that has only just started needs this long to reach its peers.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

const RISKS: &str = "\
The cluster continues from the origins that answer now. The risks:
- Parts that were acknowledged while only the lost disks held them are lost.
- The positions and URIs of lost parts are used again, so a cache or a player may hold other bytes
  under them. To exclude that, delete each live stream afterwards and create it again.
- An origin that does not answer now must never start again with its old data_dir.";

/// Resume after the loss of two origins, or after a restart of one while another is lost
#[derive(clap::Args)]
#[command(after_help = RISKS)]
pub struct Arguments {
    /// Confirm that acknowledged parts may be lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let access = arguments.location.load_access()?;
    let client = ControlClient::new(access.config.clone().into())?;
    sleep(SETTLING_TIME).await;
    let mut origins = list_running_origins(&access, &client).await;
    ensure!(
        origins.len() >= 2,
        "{} of 3 origins answer, and recovery needs 2: start a lost one with an empty data_dir",
        origins.len()
    );
    origins.retain(|(_, status)| needs_forced_recovery(status));
    let names: Vec<_> = origins.iter().map(|(node, _)| node.name.as_str()).collect();
    ensure!(
        names.is_empty() || arguments.accept_data_loss,
        "{} cannot recover without --accept-data-loss.\n{RISKS}",
        names.join(" and ")
    );
    for (node, _) in &origins {
        force_recovery(&access, node).await?;
    }
    let has_quorum = timeout(RECOVERY_TIMEOUT, wait_for_quorum(&access, &client))
        .await
        .is_ok();
    match (has_quorum, names.is_empty()) {
        _ if arguments.json => print_json(&json!({ "forced": names, "has_quorum": has_quorum })),
        (true, true) => print_line("No origin needs a forced recovery."),
        (true, false) => {
            print_line("The origins have a quorum. `livetier status` shows the repair.")
        }
        (false, _) => {
            print_line("The origins have no quorum: no origin with data reaches another.")
        }
    }?;
    Ok(Outcome::from_success(has_quorum))
}

async fn list_running_origins<'a>(
    access: &'a ClusterAccess,
    client: &ControlClient,
) -> Vec<(&'a NodeConfig, ReplicationStatus)> {
    let fetch_status =
        async |node| Some((node, client.fetch_status(node).await.ok()?.replication?));
    let statuses = join_all(
        access
            .config
            .nodes_with_role(Role::Origin)
            .map(fetch_status),
    )
    .await;
    statuses.into_iter().flatten().collect()
}

async fn force_recovery(access: &ClusterAccess, node: &NodeConfig) -> Result<()> {
    let client = access
        .config
        .create_client_builder()?
        .timeout(RECOVERY_TIMEOUT)
        .build()?;
    let url = node
        .https_url()
        .context("the origin has no https listener")?;
    let request = client.post(url + FORCE_RECOVERY_PATH);
    request
        .bearer_auth(access.read_token(TokenScope::Admin)?)
        .send()
        .await?
        .error_for_status()?;
    Ok(())
}

async fn wait_for_quorum(access: &ClusterAccess, client: &ControlClient) {
    let has_leader = |(_, status): &(_, ReplicationStatus)| status.leader.is_some();
    while !list_running_origins(access, client)
        .await
        .iter()
        .any(has_leader)
    {
        sleep(POLL_INTERVAL).await;
    }
}
