//! `PUT` and `POST /v1/cmaf/{stream}/{path}`.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{ConnectInfo, Request, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::StreamExt;
use livetier_cmaf::{CmafError, Fragment, InitSection, Item, Splitter};
use livetier_node::{InvalidToken, Permission, build_error_response};
use livetier_publisher::api::validate_name;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    definition::check_media,
    health::{Failure, FailureReason},
    paths,
    registry::Registry,
    spool::BufferPermit,
    stream::{PendingWrite, Stream},
};

const MAX_MANIFEST_BYTES: usize = 16 << 20;
const BUFFER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a segment waits for an initialization section that is on another connection.
const INIT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a request waits for the stream's definition. After that its media is spooled unchecked.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Stands for the stream in failures of requests that name no valid one.
const UNKNOWN_STREAM: &str = "(unknown)";

pub(crate) fn build_router(registry: Arc<Registry>) -> Router {
    Router::new().fallback(handle_request).with_state(registry)
}

/// Reads one request body.
struct MediaReader {
    stream: Arc<Stream>,
    path: String,
    /// The track's name and initialization section, once the first item has shown them.
    track: Option<(String, InitSection)>,
    has_accepted_fragment: bool,
    /// Covers the bytes in the splitter.
    permit: Option<OwnedSemaphorePermit>,
    writes: VecDeque<PendingWrite>,
    /// The first failure that did not end the request.
    failure: Option<Failure>,
}

async fn handle_request(
    State(registry): State<Arc<Registry>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
) -> Response {
    registry.services.health.requests.inc();
    // ffmpeg closes the connection without reading the reply, which cancels this handler.
    let task = registry
        .services
        .writes
        .spawn(serve_request(registry.clone(), peer, request));
    task.await
        .unwrap_or_else(|error| build_error_response(StatusCode::INTERNAL_SERVER_ERROR, error))
}

async fn serve_request(registry: Arc<Registry>, peer: SocketAddr, request: Request) -> Response {
    let full_path = request.uri().path().to_owned();
    let target = full_path
        .strip_prefix("/v1/cmaf/")
        .map(|rest| rest.split_once('/').unwrap_or((rest, "")));
    // With credentials in its URL, ffmpeg first sends each request without them.
    let headers = request.headers();
    let expects_challenge =
        headers.contains_key(header::EXPECT) && !headers.contains_key(header::AUTHORIZATION);
    let result = match target {
        Some((stream, path)) => receive_upload(&registry, stream, path, request).await,
        None => Err(FailureReason::UnknownPath
            .with_message("the path must have the form /v1/cmaf/STREAM/FILE")),
    };
    result.unwrap_or_else(|failure| {
        let is_unauthorized = failure.reason == FailureReason::InvalidToken;
        if !(is_unauthorized && expects_challenge) {
            let stream = target
                .map(|(stream, _)| stream)
                .filter(|name| validate_name("stream", name).is_ok());
            let located = failure
                .reason
                .with_message(format!("{failure} ({full_path} from {})", peer.ip()));
            registry
                .services
                .health
                .report_failure(stream.unwrap_or(UNKNOWN_STREAM), &located);
        }
        let response = build_error_response(failure.reason.to_status(), &failure);
        match failure.reason {
            FailureReason::InvalidToken => InvalidToken.into_response(),
            FailureReason::Overloaded => ([(header::RETRY_AFTER, "1")], response).into_response(),
            _ => response,
        }
    })
}

async fn receive_upload(
    registry: &Registry,
    stream: &str,
    path: &str,
    request: Request,
) -> Result<Response, Failure> {
    let config = registry.services.context.config();
    let authorization = config.authorize_request(request.headers(), Permission::Ingest { stream });
    authorization.map_err(|error| FailureReason::InvalidToken.with_message(error))?;
    validate_name("stream", stream)
        .map_err(|error| FailureReason::InvalidInput.with_message(error))?;
    match *request.method() {
        Method::PUT | Method::POST if paths::is_manifest(path) => {
            discard_manifest(request.into_body()).await?
        }
        Method::PUT | Method::POST => {
            let stream = registry.open_stream(stream)?;
            let reader = MediaReader {
                stream,
                path: path.into(),
                track: None,
                has_accepted_fragment: false,
                permit: None,
                writes: VecDeque::new(),
                failure: None,
            };
            reader.receive_body(request.into_body()).await?;
        }
        // The encoder deletes segments that leave its own window. Ours expire on the origins.
        Method::DELETE => {}
        _ => {
            let response = build_error_response(
                StatusCode::METHOD_NOT_ALLOWED,
                "the method must be PUT or POST",
            );
            return Ok(([(header::ALLOW, "PUT, POST, DELETE")], response).into_response());
        }
    }
    Ok(StatusCode::OK.into_response())
}

async fn discard_manifest(body: Body) -> Result<(), Failure> {
    let (mut chunks, mut total_bytes) = (body.into_data_stream(), 0);
    while let Some(Ok(chunk)) = chunks.next().await {
        total_bytes += chunk.len();
        if total_bytes > MAX_MANIFEST_BYTES {
            return Err(CmafError::TooLarge {
                object: "the manifest",
                limit_bytes: MAX_MANIFEST_BYTES,
            }
            .into());
        }
    }
    Ok(())
}

impl MediaReader {
    /// Succeeds once every part of the body is acknowledged by the origins or synced to the spool.
    async fn receive_body(mut self, body: Body) -> Result<(), Failure> {
        let result = self.read_items(body).await;
        if let Some((track, _)) = &self.track {
            self.writes.extend(self.stream.finish_request(track));
        }
        result?;
        self.collect_writes(|_| true).await;
        self.failure.map_or(Ok(()), Err)
    }

    async fn read_items(&mut self, body: Body) -> Result<(), Failure> {
        let (mut chunks, mut splitter) = (body.into_data_stream(), Splitter::default());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| {
                FailureReason::Interrupted
                    .with_message(format!("the upload was interrupted: {error}"))
            })?;
            self.reserve_buffer(chunk.len()).await?;
            splitter.push_bytes(&chunk);
            while let Some(item) = splitter.poll_item()? {
                let (Item::Init(bytes) | Item::Fragment(bytes)) = &item;
                let permit = self
                    .permit
                    .as_mut()
                    .and_then(|permit| permit.split(bytes.len()));
                match item {
                    Item::Init(bytes) => self.handle_init(&bytes).await?,
                    Item::Fragment(bytes) => {
                        self.handle_fragment(bytes, permit.map(Arc::new)).await?
                    }
                }
            }
            self.collect_writes(|write| write.is_finished()).await;
        }
        Ok(splitter.check_end()?)
    }

    async fn reserve_buffer(&mut self, byte_count: usize) -> Result<(), Failure> {
        let permits = self.stream.services.buffer_permits.clone();
        let Ok(Ok(mut permit)) = tokio::time::timeout(
            BUFFER_TIMEOUT,
            permits.acquire_many_owned(byte_count as u32),
        )
        .await
        else {
            return Err(FailureReason::Overloaded
                .with_message("the receive buffers have reached gateway.buffer_limit_mib"));
        };
        if let Some(previous) = self.permit.take() {
            permit.merge(previous);
        }
        self.permit = Some(permit);
        Ok(())
    }

    async fn handle_init(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        let (track, init) = (
            paths::derive_init_track(&self.path),
            InitSection::parse(bytes)?,
        );
        validate_name("track", &track)
            .map_err(|error| FailureReason::InvalidInput.with_message(error))?;
        self.writes
            .push_back(self.stream.accept_init(&track, init.clone())?);
        // A refused section is kept, so that the encoder succeeds once the stream is deleted.
        self.check_on_origins(&track, &init, 0).await?;
        self.track = Some((track, init));
        Ok(())
    }

    async fn handle_fragment(&mut self, bytes: Bytes, permit: BufferPermit) -> Result<(), Failure> {
        let is_first_item = self.track.is_none();
        let (track, mut init) = match self.track.take() {
            Some(track) => track,
            None => self.find_track().await?,
        };
        if is_first_item {
            let start_us = Fragment::parse(bytes.clone(), &init)?.start_us;
            self.stream.wait_for_predecessors(&track, start_us).await;
            init = self.stream.get_init(&track).unwrap_or(init);
        }
        let fragment = Fragment::parse(bytes, &init)?;
        let checked = self.check_fragment(&track, &init, &fragment).await;
        // A wrong setting shows in the first fragment. A later mismatch may be transient.
        if !std::mem::replace(&mut self.has_accepted_fragment, true) {
            checked.clone()?;
        }
        match checked.and_then(|()| self.stream.accept_fragment(&track, fragment, permit)) {
            Ok(writes) => self.writes.extend(writes),
            Err(failure) => self.defer_failure(failure),
        }
        self.track = Some((track, init));
        Ok(())
    }

    /// Asks the origins only after a mismatch with the cached status, which may be out of date.
    async fn check_fragment(
        &self,
        track: &str,
        init: &InitSection,
        fragment: &Fragment,
    ) -> Result<(), Failure> {
        let duration_us = fragment.duration_us();
        let is_compatible =
            |status: &_| check_media(status, track, Some(init), duration_us).is_ok();
        if self
            .stream
            .state
            .lock()
            .spool
            .get_status()
            .is_none_or(is_compatible)
        {
            return Ok(());
        }
        self.check_on_origins(track, init, duration_us).await
    }

    async fn check_on_origins(
        &self,
        track: &str,
        init: &InitSection,
        duration_us: i64,
    ) -> Result<(), Failure> {
        let request = self.stream.refresh_status();
        let Ok(Ok(Some(status))) = tokio::time::timeout(STATUS_TIMEOUT, request).await else {
            return Ok(());
        };
        check_media(&status, track, Some(init), duration_us)
            .map_err(|error| FailureReason::Incompatible.with_message(error))
    }

    /// Finds the track of a request that starts with a fragment.
    async fn find_track(&self) -> Result<(String, InitSection), Failure> {
        let names = [
            paths::derive_init_track(&self.path),
            paths::derive_segment_track(&self.path),
        ];
        let deadline = tokio::time::Instant::now() + INIT_TIMEOUT;
        loop {
            let changed = self.stream.changed.notified();
            if let Some(track) = names
                .iter()
                .find_map(|name| Some((name.clone(), self.stream.get_init(name)?)))
            {
                return Ok(track);
            }
            if tokio::time::Instant::now() >= deadline {
                let message = format!(
                    "track {:?} has no initialization section; restart the encoder so that it sends one",
                    names[1]
                );
                return Err(FailureReason::MissingInit.with_message(message));
            }
            tokio::time::timeout_at(deadline, changed).await.ok();
        }
    }

    /// Awaits the oldest writes for as long as `predicate` holds or too many are pending.
    async fn collect_writes(&mut self, predicate: impl Fn(&PendingWrite) -> bool) {
        const MAX_PENDING_WRITES: usize = 64;
        loop {
            let is_over_limit = self.writes.len() > MAX_PENDING_WRITES;
            let Some(write) = self
                .writes
                .pop_front_if(|write| is_over_limit || predicate(write))
            else {
                return;
            };
            if let Ok(Err(failure)) = write.await {
                self.defer_failure(failure);
            }
        }
    }

    /// Reports a transient failure now, but reads on: closing the request could end the encoder.
    fn defer_failure(&mut self, failure: Failure) {
        self.stream.report_failure(failure.reason, &failure);
        self.failure.get_or_insert(failure);
    }
}

impl From<CmafError> for Failure {
    fn from(error: CmafError) -> Self {
        match error {
            CmafError::TooLarge { .. } => FailureReason::TooLarge.with_message(error),
            _ => FailureReason::InvalidInput.with_message(error),
        }
    }
}
