//! `livetier recover`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all};
use livetier_control::ControlClient;
use livetier_node::{ClusterAccess, NodeConfig, Role, TokenScope, status::ReplicationStatus};
use livetier_origin::{FORCE_RECOVERY_PATH, is_awaiting_peers, needs_forced_recovery};
use reqwest::Method;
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
- So are such deletions, ends, `steer` and `drain` commands. Repeat them afterwards.
- Each live stream continues under new URIs, and its players must load it again.
- An origin that does not answer now discards the lost records when it returns.";

/// Resume after the loss of two origins, or after a reboot of one while another is lost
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
    if let [_, _, _] = origins[..]
        && let Some((node, _)) = origins.iter().find(|(_, status)| is_awaiting_peers(status))
    {
        bail!(
            "all 3 origins answer, but {} has no answer from a peer, whose parts a recovery would \
             discard: repair what `livetier status` reports, or stop that peer",
            node.name
        );
    }
    origins.retain(|(_, status)| needs_forced_recovery(status));
    let names: Vec<_> = origins.iter().map(|(node, _)| node.name.as_str()).collect();
    ensure!(
        names.is_empty() || arguments.accept_data_loss,
        "{} cannot recover without --accept-data-loss.\n{RISKS}",
        names.join(" and ")
    );
    for (node, _) in &origins {
        send_request(&access, node, Method::POST, FORCE_RECOVERY_PATH).await?;
    }
    let has_quorum = timeout(RECOVERY_TIMEOUT, wait_for_quorum(&access))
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

async fn send_request(
    access: &ClusterAccess,
    node: &NodeConfig,
    method: Method,
    path: &str,
) -> Result<()> {
    let client = access
        .config
        .create_client_builder()?
        .timeout(RECOVERY_TIMEOUT)
        .build()?;
    let url = node
        .https_url()
        .context("the origin has no https listener")?;
    let request = client.request(method, url + path);
    request
        .bearer_auth(access.read_token(TokenScope::Admin)?)
        .send()
        .await?
        .error_for_status()?;
    Ok(())
}

/// A read succeeds only once two origins have synced an entry of the recovery's generation.
async fn wait_for_quorum(access: &ClusterAccess) {
    let wait_for_read = async |node| {
        while send_request(access, node, Method::GET, "/v1/steering")
            .await
            .is_err()
        {
            sleep(POLL_INTERVAL).await;
        }
    };
    let origins = access.config.nodes_with_role(Role::Origin);
    select_all(origins.map(wait_for_read).map(Box::pin)).await;
}
