//! The steps that ingest handlers share: authorize, parse, and reach the quorum.

use std::{convert::Infallible, str::FromStr, sync::Arc};

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use bytes::Bytes;
use http::HeaderName;
use livetier_node::{InvalidToken, Permission, TokenScope, extract_token};
use livetier_sequencer::{Command, Outcome, Precondition};
use livetier_timeline::Epoch;
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    IngestState,
    body::{REQUEST_BYTES, UploadBody},
    error::IngestError,
    scheduler::{Priority, UploadScheduler, UploadSlot},
};
use crate::{
    Origin,
    log::{Operation, Proposal, ProposalId},
};

pub(super) const REVISION_HEADER: HeaderName = HeaderName::from_static("livetier-revision");
const EPOCH_HEADER: HeaderName = HeaderName::from_static("livetier-epoch");
const MAX_JSON_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) type IngestResult<T = axum::response::Response> = Result<T, IngestError>;

/// A request of which nothing is checked yet, so that a handler can check the token first.
pub(super) struct IngestRequest {
    pub origin: Arc<Origin>,
    head: http::request::Parts,
    body: UploadBody,
    scheduler: Arc<UploadScheduler>,
    slot: Option<UploadSlot>,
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
            scheduler: state.scheduler.clone(),
            slot: None,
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

    /// Whether the request has an ingest token that is not limited to some streams.
    pub fn can_publish_all_streams(&self) -> bool {
        let (token, config) = (
            extract_token(&self.head.headers),
            self.origin.context.config(),
        );
        (config.tokens.iter())
            .filter(|entry| entry.scope == TokenScope::Ingest && entry.streams.is_none())
            .any(|entry| {
                token
                    .as_ref()
                    .is_some_and(|token| entry.matches_token(token))
            })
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

    /// For a request that changes something and has no parameters.
    pub fn reject_query(&self) -> IngestResult<()> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct EmptyQuery {}
        self.parse_query().map(|EmptyQuery {}| ())
    }

    /// Returns the body once it is the request's turn. Checks the token again afterwards, because it
    /// may have been revoked meanwhile.
    pub async fn read_body(&mut self, max_bytes: usize) -> IngestResult<Bytes> {
        self.read_parsed_body(max_bytes, |bytes| Ok((bytes, false)))
            .await
    }

    /// Like [`Self::read_body`]. `parse_body` also returns whether the body is part of a backlog.
    pub async fn read_parsed_body<T>(
        &mut self,
        max_bytes: usize,
        parse_body: impl FnOnce(Bytes) -> IngestResult<(T, bool)>,
    ) -> IngestResult<T> {
        let stream = self.parse_stream_name().await.ok();
        let priority = (stream.as_ref()).map_or(Priority::default(), |name| {
            self.origin.ranks.get_priority(name)
        });
        let result = self.read_in_turn(priority, max_bytes, parse_body).await;
        if matches!(result, Err(IngestError::Overloaded | IngestError::Shed)) {
            self.origin.metrics.shed_uploads.inc();
        }
        let body = result?;
        match &stream {
            Some(stream) => self.check_permission(Permission::Ingest { stream })?,
            None => self.check_permission(Permission::Admin)?,
        }
        Ok(body)
    }

    async fn read_in_turn<T>(
        &mut self,
        mut priority: Priority,
        max_bytes: usize,
        parse_body: impl FnOnce(Bytes) -> IngestResult<(T, bool)>,
    ) -> IngestResult<T> {
        if self.scheduler.should_refuse(priority) && self.origin.log.has_quorum() {
            return Err(IngestError::Shed);
        }
        (self.body).set_older_share(self.origin.ranks.compute_older_share(priority.rank));
        if priority.is_backlog {
            self.body.mark_as_backlog()?;
        }
        let bytes = self.body.read_bytes(max_bytes).await?;
        let byte_count = REQUEST_BYTES + bytes.len();
        let (body, is_backlog) = parse_body(bytes)?;
        if is_backlog && !priority.is_backlog {
            priority.is_backlog = true;
            self.body.mark_as_backlog()?;
        }
        (self.scheduler).record_round_trip(self.origin.log.get_status().sync_round_trip);
        let slot = self.scheduler.enqueue_upload(priority, byte_count);
        let (slot, log) = (self.slot.insert(slot), &self.origin.log);
        match log.run_with_quorum_timeout(slot.wait_for_start()).await {
            Some(true) => Ok(body),
            _ if !log.has_quorum() => Err(IngestError::NoQuorum),
            _ => {
                slot.record_timeout();
                Err(IngestError::Shed)
            }
        }
    }

    /// A handler must read or discard the body before it waits. Otherwise the connection buffers a
    /// whole receive window, outside the memory budget.
    pub fn discard_body(&mut self) {
        self.body.discard_chunks();
    }

    pub async fn read_json<T: DeserializeOwned>(&mut self) -> IngestResult<T> {
        let bytes = self.read_body(MAX_JSON_BYTES).await?;
        parse_json(bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes))
            .map_err(|cause| IngestError::from_invalid_input(format!("invalid JSON body: {cause}")))
    }

    /// Returns the only incarnation of the stream that the request may read or change.
    pub fn parse_epoch(&self) -> IngestResult<Option<Epoch>> {
        self.parse_header(EPOCH_HEADER, "the epoch of a stream")
    }

    pub fn parse_header<T: FromStr>(
        &self,
        name: HeaderName,
        description: &str,
    ) -> IngestResult<Option<T>> {
        let Some(value) = self.head.headers.get(&name) else {
            return Ok(None);
        };
        let parsed = value.to_str().ok().and_then(|text| text.parse().ok());
        parsed.map(Some).ok_or_else(|| {
            IngestError::from_invalid_input(format!(
                "header {name} is {value:?}, but must be {description}"
            ))
        })
    }

    pub fn create_proposer(&self) -> IngestResult<Proposer> {
        let precondition = Precondition {
            revision: self.parse_header(REVISION_HEADER, "its value in an earlier reply, or 0")?,
            epoch: self.parse_epoch()?,
        };
        Ok(Proposer {
            origin: self.origin.clone(),
            precondition,
        })
    }

    pub async fn commit_command(self, command: Command) -> IngestResult<Outcome> {
        self.commit_request(vec![command]).await
    }

    /// Applies `commands` in order, up to the first rejection.
    pub async fn commit_request(mut self, commands: Vec<Command>) -> IngestResult<Outcome> {
        self.discard_body();
        self.create_proposer()?.commit_request(commands).await
    }
}

/// The types ignore unknown fields, as the stored format must. In a request, a misspelt field would
/// be committed for good, so it is an error.
fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    let (mut parser, mut unknown_field) = (serde_json::Deserializer::from_slice(bytes), None);
    let mut record_field =
        |path: serde_ignored::Path| _ = unknown_field.get_or_insert(path.to_string());
    let result = serde_path_to_error::deserialize(serde_ignored::Deserializer::new(
        &mut parser,
        &mut record_field,
    ));
    if let Some(path) = unknown_field {
        anyhow::bail!("unknown field `{path}`");
    }
    let value = result?;
    parser.end()?;
    Ok(value)
}

/// Commits commands under the precondition of one request.
pub(super) struct Proposer {
    pub origin: Arc<Origin>,
    pub precondition: Precondition,
}

impl Proposer {
    pub async fn commit_request(&self, commands: Vec<Command>) -> IngestResult<Outcome> {
        let id = self
            .origin
            .require_quorum(self.origin.log.create_proposal_id())
            .await?;
        let commit = self
            .origin
            .log
            .commit_proposal(self.create_proposal(id, commands));
        Ok(self.origin.require_quorum(commit).await??)
    }

    pub fn create_proposal(&self, id: ProposalId, commands: Vec<Command>) -> Proposal {
        let operation = Operation::Request {
            precondition: self.precondition,
            commands,
        };
        Proposal { id, operation }
    }
}

impl Origin {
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
