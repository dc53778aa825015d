//! The error responses of the ingest API.

use std::io;

use axum::{
    Extension, Json,
    response::{IntoResponse, Response},
};
use http::{HeaderValue, StatusCode, header::RETRY_AFTER};
use livetier_node::InvalidToken;
use livetier_sequencer::Rejection;
use livetier_timeline::Checksum;
use serde_json::json;

use super::admission::CapacityError;
use crate::parts::is_disk_full;

#[derive(Debug, thiserror::Error)]
pub(super) enum IngestError {
    #[error(transparent)]
    InvalidToken(#[from] InvalidToken),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the body is larger than the limit of {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("the body did not arrive within {timeout_s} s")]
    BodyTimeout { timeout_s: u64 },
    #[error("the body paused for longer than {timeout_s} s")]
    BodyIdleTimeout { timeout_s: u64 },
    #[error(transparent)]
    OverCapacity(#[from] CapacityError),
    #[error("the memory for uploads is exhausted")]
    Overloaded,
    #[error("the origins are overloaded, and serve the streams that have run for longer first")]
    Shed,
    #[error("no quorum of origins answered in time, so the outcome is unknown")]
    NoQuorum,
    #[error("fewer than 2 origins stored the part: {0}")]
    NotStored(io::Error),
    #[error("the stream has not ended, because {0}")]
    Backlog(String),
    #[error(
        "it has no answer from {0}, which runs, and whose parts a recovery would discard: repair \
         what `livetier status` reports, or stop {0}"
    )]
    UnreachablePeer(String),
    #[error("no origin has part {0}")]
    LostPart(Checksum),
    #[error("only an origin that has not returned part {0} may have it: {1}")]
    UnreadablePart(Checksum, io::Error),
    #[error("{0}")]
    NotFound(String),
}

/// The extension through which an error response reaches the status report.
#[derive(Clone)]
pub(super) struct ErrorMessage(pub String);

impl IngestError {
    pub fn from_invalid_input(cause: impl ToString) -> Self {
        Rejection::Invalid(cause.to_string()).into()
    }

    fn get_status(&self) -> StatusCode {
        match self {
            Self::InvalidToken(_) => StatusCode::UNAUTHORIZED,
            Self::Rejected(Rejection::Invalid(_)) => StatusCode::BAD_REQUEST,
            Self::Rejected(
                Rejection::UnknownStream(_)
                | Rejection::UnknownTrack(_)
                | Rejection::DeletedStream(..),
            ) => StatusCode::NOT_FOUND,
            Self::Rejected(
                Rejection::DefinitionConflict(_)
                | Rejection::EventConflict(_)
                | Rejection::Conflict { .. }
                | Rejection::OtherEpoch(..),
            )
            | Self::UnreachablePeer(_) => StatusCode::CONFLICT,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::LostPart(_) => StatusCode::GONE,
            Self::Rejected(Rejection::PreconditionRequired(..)) => {
                StatusCode::PRECONDITION_REQUIRED
            }
            Self::OverCapacity(_) => StatusCode::FORBIDDEN,
            Self::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            Self::BodyTimeout { .. } | Self::BodyIdleTimeout { .. } => StatusCode::REQUEST_TIMEOUT,
            Self::NotStored(error) if is_disk_full(error) => StatusCode::INSUFFICIENT_STORAGE,
            Self::NotStored(_)
            | Self::UnreadablePart(..)
            | Self::Overloaded
            | Self::Shed
            | Self::NoQuorum
            | Self::Backlog(_)
            | Self::Rejected(Rejection::StaleRequest) => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for IngestError {
    fn into_response(self) -> Response {
        let message = Extension(ErrorMessage(self.to_string()));
        let mut body = json!({ "error": self.to_string() });
        match &self {
            Self::InvalidToken(error) => return (message, *error).into_response(),
            Self::Rejected(Rejection::DefinitionConflict(_)) => {
                body["reason"] = json!("other_definition")
            }
            Self::Rejected(Rejection::EventConflict(_)) => body["reason"] = json!("other_event"),
            Self::Rejected(Rejection::Conflict { conflict, next }) => {
                body["reason"] = json!(conflict);
                body["next_msn"] = json!(next.msn);
                body["next_part"] = json!(next.part);
            }
            Self::Rejected(Rejection::DeletedStream(_, tombstone)) => {
                let reason = if tombstone.is_expired {
                    "stream_expired"
                } else {
                    "stream_deleted"
                };
                body["reason"] = json!(reason);
                body["deleted_epoch"] = json!(tombstone.epoch.to_string());
            }
            Self::Rejected(Rejection::OtherEpoch(..)) => body["reason"] = json!("other_epoch"),
            Self::Rejected(Rejection::StaleRequest) => body["reason"] = json!("stale_request"),
            Self::Rejected(Rejection::PreconditionRequired(..)) => {
                body["reason"] = json!("precondition_required")
            }
            Self::OverCapacity(_) | Self::Shed => body["reason"] = json!("over_capacity"),
            _ => {}
        }
        let mut response = (self.get_status(), message, Json(body)).into_response();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            response
                .headers_mut()
                .insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
