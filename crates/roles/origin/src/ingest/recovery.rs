//! The request behind `livetier recover`. It is on the ingest listener, which has TLS.

use axum::Json;
use livetier_node::Permission;
use serde::Deserialize;
use serde_json::{Value, json};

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
    let is_waiting = WAITING_PHASES.contains(&request.origin.log.get_status().phase);
    if is_waiting {
        tracing::warn!("the operator forced recovery; acknowledged parts may be lost");
        request.origin.log.force_recovery().await;
    }
    Ok(Json(json!({ "forced": is_waiting })))
}

async fn discard_history(origin: &Origin, kept_name: &str) -> IngestResult<Json<Value>> {
    let kept = (origin.peers.local_id.peers().into_iter())
        .find(|&id| origin.peers.get_name(id) == kept_name)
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
