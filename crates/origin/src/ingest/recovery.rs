//! The request behind `livetier recover`. It is on the ingest listener, which has TLS.

use axum::Json;
use livetier_node::Permission;
use serde_json::{Value, json};

use super::request::{IngestRequest, IngestResult};
use crate::status::WAITING_PHASES;

/// A POST to this path makes a waiting origin recover without both peers. The reply is
/// `{"forced": BOOLEAN}`, which is false if the origin was not waiting.
pub const FORCE_RECOVERY_PATH: &str = "/v1/force-recovery";

pub(super) async fn force_recovery(request: IngestRequest) -> IngestResult<Json<Value>> {
    request.check_permission(Permission::Admin)?;
    let is_waiting = WAITING_PHASES.contains(&request.origin.log.get_status().phase);
    if is_waiting {
        tracing::warn!("the operator forced recovery; acknowledged parts may be lost");
        request.origin.log.force_recovery().await;
    }
    Ok(Json(json!({ "forced": is_waiting })))
}
