//! The request behind `livetier recover`. It is on the ingest listener, which has TLS.

use std::time::Duration;

use axum::Json;
use http::HeaderName;
use livetier_consensus::ReplicaId;
use livetier_node::Permission;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    error::IngestError,
    request::{IngestRequest, IngestResult},
};
use crate::{Origin, status::WAITING_PHASES};

/// A POST to this path makes a waiting origin recover without both peers. The reply is
/// `{"forced": BOOLEAN}`, which is false if the origin was not waiting.
///
/// With `?keep=ORIGIN`, the origin instead replaces its history with that of `ORIGIN`. The reply is
/// then false if the two have not diverged.
pub const FORCE_RECOVERY_PATH: &str = "/v1/force-recovery";
/// The names of the origins that the recovery must not leave out, separated by commas. It is no query
/// parameter, because release 0.3.0 would refuse that.
pub const RUNNING_ORIGINS_HEADER: HeaderName = HeaderName::from_static("livetier-running-origins");

/// An origin that has only just started needs this long to reach its peers.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RecoveryQuery {
    keep: Option<String>,
}

pub(super) async fn force_recovery(request: IngestRequest) -> IngestResult<Json<Value>> {
    request.check_permission(Permission::Admin)?;
    if let RecoveryQuery { keep: Some(name) } = request.parse_query()? {
        return discard_history(&request.origin, &name).await;
    }
    let origin = &request.origin;
    let names: Option<String> =
        request.parse_header(RUNNING_ORIGINS_HEADER, "a list of origins")?;
    let find_running_origin = |name: &str| {
        find_origin(origin, name.trim()).ok_or_else(|| {
            let message =
                format!("header {RUNNING_ORIGINS_HEADER} has {name:?}, which is no origin");
            IngestError::from_invalid_input(message)
        })
    };
    let names = names.iter().flat_map(|names| names.split(','));
    let running: Vec<_> = names.map(find_running_origin).collect::<Result<_, _>>()?;
    let is_waiting = wait_for_reports(origin, &running).await?;
    if is_waiting {
        tracing::warn!("the operator forced recovery; acknowledged parts may be lost");
        origin.log.force_recovery(running).await;
    }
    Ok(Json(json!({ "forced": is_waiting })))
}

/// Waits until all of `running` have reported their logs. Returns whether `origin` still needs a
/// forced recovery.
async fn wait_for_reports(origin: &Origin, running: &[ReplicaId]) -> IngestResult<bool> {
    let deadline = Instant::now() + REPORT_TIMEOUT;
    loop {
        let status = origin.log.get_status();
        let is_waiting = WAITING_PHASES.contains(&status.phase);
        let is_silent = |id: &&ReplicaId| {
            is_waiting && **id != origin.peers.local_id && !status.has_report[id.index()]
        };
        match running.iter().find(is_silent) {
            None => return Ok(is_waiting),
            Some(&id) if Instant::now() >= deadline => {
                return Err(IngestError::UnreachablePeer(
                    origin.peers.get_name(id).into(),
                ));
            }
            Some(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

fn find_origin(origin: &Origin, name: &str) -> Option<ReplicaId> {
    (ReplicaId::ALL.into_iter()).find(|&id| origin.peers.get_name(id) == name)
}

async fn discard_history(origin: &Origin, kept_name: &str) -> IngestResult<Json<Value>> {
    let kept = find_origin(origin, kept_name)
        .filter(|&id| id != origin.peers.local_id)
        .ok_or_else(|| IngestError::from_invalid_input("keep must name another origin"))?;
    let has_diverged = origin.log.discard_history(kept).await;
    if has_diverged {
        tracing::warn!(
            kept_name,
            "the operator has chosen the history of another origin"
        );
    }
    Ok(Json(json!({ "forced": has_diverged })))
}
