//! The steps that ingest handlers share: authorize, parse, and reach the quorum.

use std::{convert::Infallible, sync::Arc};

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use bytes::Bytes;
use livetier_node::{InvalidToken, Permission, extract_token};
use livetier_sequencer::{Command, Outcome};
use serde::{Deserialize, de::DeserializeOwned};

use super::{IngestState, body::UploadBody, error::IngestError};
use crate::{Origin, log::Operation};

const MAX_JSON_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) type IngestResult<T = axum::response::Response> = Result<T, IngestError>;

/// A request of which nothing is checked yet, so that a handler can check the token first.
pub(super) struct IngestRequest {
    pub origin: Arc<Origin>,
    head: http::request::Parts,
    body: UploadBody,
}

impl FromRequest<IngestState> for IngestRequest {
    type Rejection = Infallible;

    async fn from_request(request: Request, state: &IngestState) -> Result<Self, Infallible> {
        let (head, body) = request.into_parts();
        let length = head.headers.get(http::header::CONTENT_LENGTH);
        let declared_bytes = length.and_then(|value| value.to_str().ok()?.parse().ok());
        Ok(Self {
            origin: state.origin.clone(),
            head,
            body: UploadBody::new(body, declared_bytes.unwrap_or(0), state.budget.clone()),
        })
    }
}

impl IngestRequest {
    pub fn check_permission(&self, permission: Permission) -> Result<(), InvalidToken> {
        self.origin
            .context
            .config()
            .authorize_request(&self.head.headers, permission)
    }

    /// A stream can be read by its publishers and by the operator.
    pub fn check_read_permission(&self, stream: &str) -> Result<(), InvalidToken> {
        self.check_permission(Permission::Ingest { stream })
            .or_else(|_| self.check_permission(Permission::Admin))
    }

    /// Checks that the request has a valid token of any scope.
    pub fn check_token(&self) -> Result<(), InvalidToken> {
        let token = extract_token(&self.head.headers).ok_or(InvalidToken)?;
        let is_valid = self
            .origin
            .context
            .config()
            .tokens
            .iter()
            .any(|entry| entry.matches_token(&token));
        is_valid.then_some(()).ok_or(InvalidToken)
    }

    pub async fn parse_stream_name(&mut self) -> IngestResult<String> {
        #[derive(Deserialize)]
        struct StreamPath {
            stream: String,
        }
        Ok(self.parse_path::<StreamPath>().await?.stream)
    }

    /// Returns the name of the stream in the path, if the token may publish it.
    pub async fn authorize_publisher(&mut self) -> IngestResult<String> {
        let stream = self.parse_stream_name().await?;
        self.check_permission(Permission::Ingest { stream: &stream })?;
        Ok(stream)
    }

    pub async fn parse_path<T: DeserializeOwned + Send>(&mut self) -> IngestResult<T> {
        let path = Path::from_request_parts(&mut self.head, &()).await;
        Ok(path
            .map_err(|error| IngestError::from_invalid_input(error.body_text()))?
            .0)
    }

    pub fn parse_query<T: DeserializeOwned>(&self) -> IngestResult<T> {
        let query = Query::try_from_uri(&self.head.uri);
        Ok(query
            .map_err(|error| IngestError::from_invalid_input(error.body_text()))?
            .0)
    }

    pub async fn read_body(&mut self, max_bytes: usize) -> IngestResult<Bytes> {
        let result = self.body.read_bytes(max_bytes).await;
        if matches!(result, Err(IngestError::Overloaded)) {
            self.origin.metrics.shed_uploads.inc();
        }
        result
    }

    pub async fn read_json<T: DeserializeOwned>(&mut self) -> IngestResult<T> {
        let bytes = self.read_body(MAX_JSON_BYTES).await?;
        let json = axum::Json::from_bytes(bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes));
        Ok(json
            .map_err(|error| IngestError::from_invalid_input(error.body_text()))?
            .0)
    }

    pub async fn commit_command(self, command: Command) -> IngestResult<Outcome> {
        self.origin.commit_command(command).await
    }
}

impl Origin {
    pub(super) async fn commit_command(&self, command: Command) -> IngestResult<Outcome> {
        let commit = self.log.commit_operation(Operation::Command(command));
        Ok(self.require_quorum(commit).await??)
    }

    pub(super) async fn require_quorum<T>(&self, work: impl Future<Output = T>) -> IngestResult<T> {
        self.log
            .run_with_quorum_timeout(work)
            .await
            .ok_or(IngestError::NoQuorum)
    }

    /// Makes the following read of the state linearizable.
    pub(super) async fn require_current_state(&self) -> IngestResult<()> {
        self.require_quorum(self.log.wait_until_current()).await
    }
}
