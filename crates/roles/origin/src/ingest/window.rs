//! Lengthens a stream's rewind window, and reports the disk space for it.

use axum::Json;
use livetier_node::Permission;
use livetier_sequencer::Command;
use serde::Deserialize;
use serde_json::{Value, json};

use super::request::{IngestRequest, IngestResult};

pub(super) async fn put_window(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct WindowQuery {
        window_s: u32,
    }
    request.check_permission(Permission::Admin)?;
    let stream = request.parse_stream_name().await?;
    let WindowQuery { window_s } = request.parse_query()?;
    let command = Command::ExtendWindow { stream, window_s };
    request.commit_command(command).await?;
    Ok(Json(json!({})))
}

/// Describes this origin's own disk. A disk that cannot be read has no free bytes.
pub(super) async fn get_storage(mut request: IngestRequest) -> IngestResult<Json<Value>> {
    request.check_permission(Permission::Admin)?;
    request.discard_body();
    let store = &request.origin.parts.store;
    Ok(Json(json!({
        "stored_bytes": store.get_usage().disk_bytes,
        "free_bytes": store.get_free_bytes().unwrap_or(0),
    })))
}
