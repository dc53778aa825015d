//! `livetier recover`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all};
use livetier_control::ControlClient;
use livetier_node::{ClusterAccess, NodeConfig, Role, TokenScope, status::ReplicationStatus};
use livetier_origin::{
    FORCE_RECOVERY_PATH, RUNNING_ORIGINS_HEADER, has_diverged, is_awaiting_peers,
    needs_forced_recovery,
};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// An origin that has only just started needs this long to reach its peers.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

const RISKS: &str = "\
The cluster continues from the origins that answer now. The risks:
- Parts that were acknowledged while only the lost disks held them are lost.
- So are such deletions, ends, longer windows, `steer` and `drain` commands. Repeat them afterwards,
  but do not delete a live stream whose name an encoder has reused: it has that encoder's media too.
- If parts are known to be lost, each live stream gets new URLs, and its players must load it again.
- An origin that does not answer now discards the lost records when it returns.
- With --keep, each origin whose history has diverged from the kept one discards its own.";

/// Resume after the loss of two origins, or after a reboot of one while another is lost, or choose
/// between diverged histories
#[derive(clap::Args)]
#[command(after_help = RISKS)]
pub struct Arguments {
    /// Confirm that acknowledged parts may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// Continue with the history of this origin, after `livetier status` has reported diverged ones
    #[arg(long, value_name = "ORIGIN")]
    keep: Option<String>,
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
    let mut names = Vec::new();
    if let Some(kept) = &arguments.keep {
        ensure!(
            arguments.accept_data_loss,
            "--keep needs --accept-data-loss.\n{RISKS}"
        );
        names = discard_other_histories(&access, &client, kept).await?;
    }
    let mut origins = list_running_origins(&access, &client).await;
    if let Some((node, _)) = origins.iter().find(|(_, status)| has_diverged(status)) {
        bail!(
            "the history of {} has diverged from that of another origin: choose one with --keep ORIGIN",
            node.name
        );
    }
    if origins.len() < 2
        || origins
            .iter()
            .any(|(_, status)| needs_forced_recovery(status))
    {
        check_other_origins(&access, &client, &origins).await?;
    }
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
    let running_names =
        Vec::from_iter(origins.iter().map(|(node, _)| node.name.as_str())).join(",");
    origins.retain(|(_, status)| needs_forced_recovery(status));
    names.extend(origins.iter().map(|(node, _)| node.name.as_str()));
    names.sort_unstable();
    names.dedup();
    ensure!(
        names.is_empty() || arguments.accept_data_loss,
        "{} cannot recover without --accept-data-loss.\n{RISKS}",
        names.join(" and ")
    );
    for (node, _) in &origins {
        let request = build_request(&access, node, Method::POST, FORCE_RECOVERY_PATH)?;
        (send_request(request.header(RUNNING_ORIGINS_HEADER, &running_names)).await)
            .with_context(|| format!("{} has not recovered", node.name))?;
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

/// Returns the names of the origins that have replaced their histories with that of `kept`.
async fn discard_other_histories<'a>(
    access: &'a ClusterAccess,
    client: &ControlClient,
    kept: &str,
) -> Result<Vec<&'a str>> {
    let origins = list_running_origins(access, client).await;
    ensure!(
        origins.iter().any(|(node, _)| node.name == kept),
        "--keep must name an origin that answers, and {kept} is none"
    );
    let (path, mut names) = (format!("{FORCE_RECOVERY_PATH}?keep={kept}"), Vec::new());
    for (node, _) in origins.iter().filter(|(node, _)| node.name != kept) {
        if send_request(build_request(access, node, Method::POST, &path)?).await?["forced"] == true
        {
            names.push(node.name.as_str());
        }
    }
    ensure!(
        !names.is_empty(),
        "no origin that answers has a history that has diverged from that of {kept}"
    );
    let wait_for_agreement = async {
        loop {
            sleep(SETTLING_TIME).await;
            let origins = list_running_origins(access, client).await;
            if !origins.iter().any(|(_, status)| has_diverged(status)) {
                return sleep(SETTLING_TIME).await;
            }
        }
    };
    timeout(RECOVERY_TIMEOUT, wait_for_agreement)
        .await
        .with_context(|| {
            format!("an origin has not yet copied the state of {kept}; see `livetier status`")
        })?;
    Ok(names)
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

/// Fails if an origin runs although it has reported no state, and so is not one of `reported`.
async fn check_other_origins(
    access: &ClusterAccess,
    client: &ControlClient,
    reported: &[(&NodeConfig, ReplicationStatus)],
) -> Result<()> {
    for node in access.config.nodes_with_role(Role::Origin) {
        if reported.iter().any(|(other, _)| other.name == node.name) {
            continue;
        }
        let probe = build_request(access, node, Method::GET, "/v1/storage")?.timeout(PROBE_TIMEOUT);
        let (status, response) = tokio::join!(client.fetch_status(node), probe.send());
        ensure!(
            status.is_err() && response.is_err(),
            "{0} runs, but has not reported its state, and a recovery would discard its parts: wait \
             until it has started and `livetier status` shows it, or stop {0}",
            node.name
        );
    }
    Ok(())
}

fn build_request(
    access: &ClusterAccess,
    node: &NodeConfig,
    method: Method,
    path: &str,
) -> Result<RequestBuilder> {
    let client = access
        .config
        .create_client_builder()?
        .timeout(RECOVERY_TIMEOUT)
        .build()?;
    let url = node
        .https_url()
        .context("the origin has no https listener")?;
    let request = client.request(method, url + path);
    Ok(request.bearer_auth(access.read_token(TokenScope::Admin)?))
}

async fn send_request(request: RequestBuilder) -> Result<Value> {
    let response = request.send().await?;
    let (status, body) = (response.status(), response.json::<Value>().await?);
    let message = body["error"].as_str().unwrap_or_default();
    ensure!(status.is_success(), "{status}: {message}");
    Ok(body)
}

/// A read succeeds only once two origins have synced an entry of the recovery's branch.
async fn wait_for_quorum(access: &ClusterAccess) {
    let read_steering =
        async |node| send_request(build_request(access, node, Method::GET, "/v1/steering")?).await;
    let wait_for_read = async |node| {
        while read_steering(node).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let origins = access.config.nodes_with_role(Role::Origin);
    select_all(origins.map(wait_for_read).map(Box::pin)).await;
}
