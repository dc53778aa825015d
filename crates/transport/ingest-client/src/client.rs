//! The ingest API over three origins, any of which may fail.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use http_body_util::BodyExt;
use livetier_node::{Config, Role};
use livetier_sequencer::{
    sources::{AppendRequest, EventUpload, SourceStatus},
    text::{TextSection, TextUpload},
};
use parking_lot::Mutex;
use reqwest::{Method, StatusCode, header};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    api::{
        ConflictReason, GENERATION_REVISIONS, PartUpload, StreamDefinition, StreamStatus,
        TrackDefinition,
    },
    exchange::{Attempt, Reply, Request, get_unix_time_us},
    generation::GenerationFence,
    hedging::{HedgeSchedule, OriginHistory, PROBE_INTERVAL},
    transport::{HttpClient, build_http_client},
};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const HISTORY_HEDGE_DELAY: Duration = Duration::from_secs(2);
const EPOCH_HEADER: &str = "livetier-epoch";
const LEADER_HEADER: &str = "livetier-leader";
const REVISION_HEADER: &str = "livetier-revision";

/// A client of the ingest API. Clones share their connections.
///
/// A request goes to the origin that has been the fastest. If that is slow or fails, the same request goes
/// to the others too, and the first final reply wins. This is safe because every request is
/// idempotent. Names must have passed [`validate_name`](crate::api::validate_name).
#[derive(Clone)]
pub struct IngestClient {
    shared: Arc<SharedState>,
    epoch: Option<Arc<str>>,
}

/// The reason for which a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IngestError {
    /// Attempts have failed for 5 s or more. The request may have taken effect, and may be repeated.
    #[error("no origin acknowledged the request: {0}")]
    Unavailable(String),
    #[error("the origin answered 409: {message}")]
    Conflict {
        reason: ConflictReason,
        message: String,
    },
    #[error("the origin answered {status}: {message}")]
    Rejected { status: u16, message: String },
}

/// The base URLs of the origins, and the HTTP client that trusts them.
struct Endpoints {
    http: HttpClient,
    origins: Vec<String>,
    /// The index in `origins` of each origin that the configuration has with that URL.
    indices_by_name: BTreeMap<String, usize>,
    generation: Mutex<GenerationFence>,
}

struct SharedState {
    endpoints: Mutex<Arc<Endpoints>>,
    /// The highest revision in any reply. The origins use it to recognize a delayed request.
    revision: AtomicU64,
    token: Mutex<String>,
    history: Mutex<OriginHistory>,
    cancellation: CancellationToken,
    attempts: TaskTracker,
}

/// Counts a request's body as one that needs the link, until it is dropped.
struct PendingBody<'a> {
    shared: &'a SharedState,
    byte_count: u64,
}

impl<'a> PendingBody<'a> {
    fn new(shared: &'a SharedState, byte_count: u64) -> Self {
        shared.history.lock().transfers.pending_bytes += byte_count;
        Self { shared, byte_count }
    }
}

impl Drop for PendingBody<'_> {
    fn drop(&mut self) {
        self.shared.history.lock().transfers.pending_bytes -= self.byte_count;
    }
}

impl Endpoints {
    fn new(config: &Config, origins: &[String]) -> anyhow::Result<Self> {
        anyhow::ensure!(!origins.is_empty(), "no origin has an ingest listener");
        let http = build_http_client(config)?;
        let origins = origins.iter().map(|url| url.trim_end_matches('/').into());
        let origins: Vec<String> = origins.collect();
        let indices_by_name = config.nodes_with_role(Role::Origin).filter_map(|node| {
            let url = node.https_url()?;
            Some((
                node.name.clone(),
                origins.iter().position(|origin| *origin == url)?,
            ))
        });
        Ok(Self {
            http,
            indices_by_name: indices_by_name.collect(),
            origins,
            generation: Mutex::default(),
        })
    }
}

impl IngestClient {
    /// Creates a client for the origins at the base URLs `origins`. `config` supplies their trust
    /// anchors.
    pub fn new(config: &Config, origins: &[String], token: String) -> anyhow::Result<Self> {
        let shared = Arc::new(SharedState {
            endpoints: Mutex::new(Endpoints::new(config, origins)?.into()),
            revision: AtomicU64::new(0),
            token: Mutex::new(token),
            history: Mutex::new(OriginHistory::new()),
            cancellation: Default::default(),
            attempts: Default::default(),
        });
        Ok(Self {
            shared,
            epoch: None,
        })
    }

    /// Returns a client whose requests affect only the stream that has or had `epoch`, and never a
    /// later one of the same name.
    pub fn bind_epoch(&self, epoch: &str) -> Self {
        Self {
            shared: self.shared.clone(),
            epoch: Some(epoch.into()),
        }
    }

    /// Replaces the trust anchors and the base URLs for the later requests of all clones.
    pub fn reconfigure(&self, config: &Config, origins: &[String]) -> anyhow::Result<()> {
        *self.shared.endpoints.lock() = Endpoints::new(config, origins)?.into();
        Ok(())
    }

    /// Replaces the ingest token for later attempts.
    pub fn set_token(&self, token: String) {
        *self.shared.token.lock() = token;
    }

    /// Creates the stream, unless it exists with the same definition.
    pub async fn create_stream(
        &self,
        stream: &str,
        definition: &StreamDefinition,
    ) -> Result<(), IngestError> {
        let body = serde_json::to_vec(definition).expect("a definition has only string keys");
        self.send_request(Request::new(Method::PUT, stream.into(), body.into()))
            .await
            .map(drop)
    }

    /// Adds a track or replaces its description. Segments before `from_msn` keep the previous one.
    pub async fn put_track(
        &self,
        stream: &str,
        track: &TrackDefinition,
        from_msn: Option<u64>,
        writer: &str,
    ) -> Result<(), IngestError> {
        let body = serde_json::to_vec(track).expect("a description has only string keys");
        let request = Request::new(
            Method::PUT,
            format!("{stream}/tracks/{}", track.name),
            body.into(),
        )
        .add_parameter("from_msn", from_msn)
        .add_parameter("writer", Some(writer));
        self.send_request(request).await.map(drop)
    }

    /// Returns `None` if the stream does not exist.
    pub async fn get_stream(&self, stream: &str) -> Result<Option<StreamStatus>, IngestError> {
        let reply = self
            .fetch_reply(Request::new(Method::GET, stream.into(), Bytes::new()))
            .await?;
        if reply.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        reply.check_status()?.parse_json().map(Some)
    }

    /// Sets the initialization section from the next segment of `writer` on.
    pub async fn put_init(
        &self,
        stream: &str,
        track: &str,
        writer: Option<&str>,
        bytes: Bytes,
    ) -> Result<(), IngestError> {
        let target = format!("{stream}/tracks/{track}/init");
        let request = Request::new(Method::PUT, target, bytes).add_parameter("writer", writer);
        self.send_request(request).await.map(drop)
    }

    /// Uploads a part, and returns its playback path.
    pub async fn put_part(&self, upload: &PartUpload) -> Result<String, IngestError> {
        let reply = self.send_request(Request::from_upload(upload)).await?;
        Ok(reply.location.unwrap_or_default())
    }

    /// Uploads one or more consecutive live parts of one track with one commit.
    pub async fn put_parts(&self, uploads: &[PartUpload]) -> Result<(), IngestError> {
        let request = Request {
            is_history: false,
            ..Request::from_uploads(&Vec::from_iter(uploads))
        };
        self.send_request(request).await.map(drop)
    }

    /// Returns the number of the segment at which all tracks continue. Of the requests with one
    /// `request_id`, only the first takes effect. A `writer` excludes all others from then on.
    pub async fn insert_discontinuity(
        &self,
        stream: &str,
        request_id: u64,
        writer: Option<&str>,
    ) -> Result<u64, IngestError> {
        #[derive(Deserialize)]
        struct Discontinuity {
            next_msn: u64,
        }
        let request = Request::new(
            Method::POST,
            format!("{stream}/discontinuity"),
            Bytes::new(),
        )
        .add_parameter("request_id", Some(request_id))
        .add_parameter("writer", writer);
        Ok(self
            .send_request(request)
            .await?
            .parse_json::<Discontinuity>()?
            .next_msn)
    }

    /// Appends to a source, and returns its state. `parts` has the bytes of each part of `request`,
    /// in order. A failed compare-and-swap is no error.
    pub async fn append_source(
        &self,
        request: &AppendRequest,
        parts: &[Bytes],
    ) -> Result<SourceStatus, IngestError> {
        let mut body = serde_json::to_vec(request).expect("an append has only string keys");
        body.push(b'\n');
        parts.iter().for_each(|bytes| body.extend_from_slice(bytes));
        let target = format!("{}/sources", request.stream);
        let request = Request::new(Method::POST, target, body.into());
        self.send_request(request).await?.parse_json()
    }

    /// Returns an origin's reading of the cluster clock.
    pub async fn get_cluster_time_us(&self, stream: &str) -> Result<i64, IngestError> {
        let request = Request::new(Method::GET, format!("{stream}/sources/clock"), Bytes::new());
        self.send_request(request).await?.parse_json()
    }

    /// Sends a gateway's subtitles.
    pub async fn put_text(&self, upload: &TextUpload) -> Result<(), IngestError> {
        let body = serde_json::to_vec(upload).expect("an upload has only string keys");
        let target = format!("{}/sources/text", upload.stream);
        let request = Request::new(Method::POST, target, body.into());
        self.send_request(request).await.map(drop)
    }

    /// Returns the sections of the text and event tracks of a named run.
    pub async fn get_run_sections(
        &self,
        stream: &str,
        run: &str,
    ) -> Result<Vec<TextSection>, IngestError> {
        let target = format!("{stream}/sources/text?run={run}");
        let request = Request::new(Method::GET, target, Bytes::new());
        self.send_request(request).await?.parse_json()
    }

    /// Sends the events of a gateway's event track.
    pub async fn put_events(&self, upload: &EventUpload) -> Result<(), IngestError> {
        let body = serde_json::to_vec(upload).expect("an upload has only string keys");
        let target = format!("{}/sources/events", upload.stream);
        let request = Request::new(Method::POST, target, body.into());
        self.send_request(request).await.map(drop)
    }

    /// Ends the stream.
    pub async fn end_stream(&self, stream: &str) -> Result<(), IngestError> {
        self.send_request(Request::new(
            Method::POST,
            format!("{stream}/end"),
            Bytes::new(),
        ))
        .await
        .map(drop)
    }

    /// Gives the attempts that lost a hedge `timeout` to finish, then cancels them.
    pub async fn finish_attempts(&self, timeout: Duration) {
        self.shared.attempts.close();
        if tokio::time::timeout(timeout, self.shared.attempts.wait())
            .await
            .is_err()
        {
            self.shared.cancellation.cancel();
            self.shared.attempts.wait().await;
        }
    }

    /// Sends `request` once, to the preferred origin, and ignores the result.
    pub async fn send_once(&self, request: Request) {
        let (endpoints, mut schedule) = self.create_schedule();
        let origin = schedule.start_attempt(Instant::now());
        let _ = self
            .run_attempt(&endpoints, origin, request, self.get_revision())
            .await;
    }

    pub async fn send_request(&self, request: Request) -> Result<Reply, IngestError> {
        self.fetch_reply(request).await?.check_status()
    }

    /// Returns the first final reply, whatever its status.
    async fn fetch_reply(&self, request: Request) -> Result<Reply, IngestError> {
        let start_time = Instant::now();
        let (endpoints, mut schedule) = self.create_schedule();
        if request.is_history {
            schedule.hedge_delay = HISTORY_HEDGE_DELAY;
        }
        self.start_probe(&endpoints, &request);
        let body = PendingBody::new(&self.shared, request.body.len() as u64);
        let cancellation = self.shared.cancellation.child_token();
        let spawn_attempt = |origin| {
            self.spawn_attempt(
                endpoints.clone(),
                origin,
                request.clone(),
                cancellation.clone(),
            )
        };
        let mut first_origin = None;
        let (mut attempts, mut unauthorized_count) = (FuturesUnordered::new(), 0);
        loop {
            let (origin, latency, result) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = wait_until(schedule.next_attempt_time()) => {
                    let due = self.shared.history.lock().start_due_attempt(&mut schedule, body.byte_count, Instant::now());
                    first_origin = first_origin.or(due);
                    attempts.extend(due.map(spawn_attempt));
                    continue;
                }
            };
            let timeout = if attempts.is_empty() {
                REQUEST_TIMEOUT
            } else {
                ATTEMPT_TIMEOUT
            };
            match result {
                Ok(reply) if reply.is_stale() => {
                    attempts.push(spawn_attempt(origin));
                }
                Ok(reply) if reply.is_shed() && start_time.elapsed() >= timeout => {
                    let (origin, cause) = (&endpoints.origins[origin], reply.parse_error().error);
                    return Err(IngestError::Unavailable(format!(
                        "{origin}: {}: {cause}",
                        reply.status
                    )));
                }
                Ok(reply) if reply.is_shed() => schedule.handle_overload(origin, Instant::now()),
                // An origin may have missed a change of tokens, so only a majority's 401 is final.
                Ok(reply)
                    if reply.status == StatusCode::UNAUTHORIZED
                        && unauthorized_count < endpoints.origins.len() / 2 =>
                {
                    unauthorized_count += 1;
                    schedule.skip_hedge_delay(Instant::now());
                }
                Ok(reply) => {
                    let history = &mut self.shared.history.lock();
                    history.record_reply(origin, Instant::now());
                    let origins = (first_origin.unwrap_or(origin), origin);
                    history.update_preferred_origin(origins, reply.near_leader, Instant::now());
                    if !request.is_history {
                        history.record_latency(latency);
                    }
                    if history.record_delivery(&schedule, (origin, latency), body.byte_count) {
                        cancellation.cancel();
                    }
                    return Ok(reply);
                }
                Err(cause) if start_time.elapsed() >= timeout => {
                    return Err(IngestError::Unavailable(format!(
                        "{}: {cause:#}",
                        endpoints.origins[origin]
                    )));
                }
                Err(_) => schedule.handle_failure(origin, Instant::now()),
            }
        }
    }

    /// Compares the origins if that is due. A read of the stream takes the same path as an upload: to
    /// the origin, and from there to the leader and back.
    fn start_probe(&self, endpoints: &Arc<Endpoints>, request: &Request) {
        if !self.shared.history.lock().start_probe(Instant::now()) {
            return;
        }
        let stream = request.target.split(['/', '?']).next().unwrap_or_default();
        let read = Request::new(Method::GET, stream.into(), Bytes::new());
        let probes = join_all((0..endpoints.origins.len()).map(|origin| {
            let cancellation = self.shared.cancellation.clone();
            let attempt = self.spawn_attempt(endpoints.clone(), origin, read.clone(), cancellation);
            async {
                let (_, latency, result) = timeout(PROBE_INTERVAL, attempt).await.ok()?;
                result.ok()?.status.is_success().then_some(latency)
            }
        }));
        let shared = self.shared.clone();
        tokio::spawn(async move {
            let latencies = probes.await;
            shared
                .history
                .lock()
                .record_probes(latencies, Instant::now());
        });
    }

    fn create_schedule(&self) -> (Arc<Endpoints>, HedgeSchedule) {
        let endpoints = self.shared.endpoints.lock().clone();
        let history = self.shared.history.lock();
        let schedule = history.create_schedule(endpoints.origins.len(), Instant::now());
        (endpoints, schedule)
    }

    fn get_revision(&self) -> u64 {
        self.shared.revision.load(Ordering::Relaxed)
    }

    /// An attempt outlives its request unless `cancellation` ends it: many resets make a paused origin
    /// close the connection on resuming, and a reset leaves the outcome out of the record.
    fn spawn_attempt(
        &self,
        endpoints: Arc<Endpoints>,
        origin: usize,
        request: Request,
        cancellation: CancellationToken,
    ) -> impl Future<Output = (usize, Duration, anyhow::Result<Reply>)> + use<> {
        let (client, start_time) = (self.clone(), Instant::now());
        // The task may first run after the request has ended and later ones have been answered.
        let revision = self.get_revision();

        self.shared.history.lock().record_attempt_start(origin);
        let task = self.shared.attempts.spawn(async move {
            let attempt = client.run_attempt(&endpoints, origin, request, revision);
            let result = cancellation.run_until_cancelled(attempt).await;
            client.shared.history.lock().record_attempt_end(origin);
            result
        });
        async move {
            let result = task
                .await
                .ok()
                .flatten()
                .unwrap_or_else(|| Err(anyhow::anyhow!("cancelled")));
            (origin, start_time.elapsed(), result)
        }
    }

    /// Returns an error unless the reply is final.
    async fn run_attempt(
        &self,
        endpoints: &Endpoints,
        origin: usize,
        request: Request,
        revision: u64,
    ) -> anyhow::Result<Reply> {
        let mut attempt = Attempt {
            origin: endpoints.origins[origin].clone(),
            first_byte_us: get_unix_time_us(),
            last_byte_us: Arc::default(),
            reply_us: None,
            status: None,
            locations: Vec::new(),
            observer: request.observer.clone(),
        };
        let url = format!("{}/v1/streams/{}", attempt.origin, request.target);
        let authorization = format!("Bearer {}", self.shared.token.lock());
        let mut authorization = header::HeaderValue::try_from(authorization)?;
        authorization.set_sensitive(true);
        let mut builder = hyper::Request::builder()
            .method(request.method.clone())
            .uri(reqwest::Url::parse(&url)?.as_str())
            .header(header::AUTHORIZATION, authorization)
            .header(REVISION_HEADER, revision);
        if let Some(epoch) = &self.epoch {
            builder = builder.header(EPOCH_HEADER, &**epoch);
        }
        let mut body = reqwest::Body::default();
        if !request.body.is_empty() {
            body = request.create_body(attempt.last_byte_us.clone());
            builder = builder.header(header::CONTENT_LENGTH, request.body.len());
        }
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let response = endpoints.http.request(builder.body(body)?);
        let response = timeout_at(deadline, response).await??;
        let status = response.status();
        let revision = parse_header(response.headers(), REVISION_HEADER);
        if let Some(revision) = revision {
            self.shared.revision.fetch_max(revision, Ordering::Relaxed);
            // Other replies need no quorum, so they can come from an origin that lags.
            if status.is_success() || matches!(status.as_u16(), 404 | 409) {
                self.check_generation(endpoints, origin, revision)?;
            }
        }
        let location = response.headers().get(header::LOCATION);
        let location = location.and_then(|value| Some(value.to_str().ok()?.into()));
        let near_leader = parse_header::<String>(response.headers(), LEADER_HEADER)
            .and_then(|name| endpoints.indices_by_name.get(&name).copied());
        attempt.reply_us = Some(get_unix_time_us());
        attempt.status = Some(status.as_u16());
        let reply = Reply {
            status,
            location,
            near_leader,
            body: (timeout_at(deadline, response.into_body().collect()).await??).to_bytes(),
        };
        attempt.locations = reply.list_locations();
        if let Some(revision) = revision.filter(|_| reply.is_stale()) {
            self.check_generation(endpoints, origin, revision)?;
        }
        let is_final = !status.is_server_error() && !matches!(status.as_u16(), 408 | 429);
        anyhow::ensure!(
            is_final || reply.is_stale() || reply.is_shed(),
            "{status}: {}",
            reply.parse_error().error
        );
        Ok(reply)
    }

    /// Fails if a recovery has replaced `origin`. After a restore of an earlier generation, it forgets
    /// the revisions of later ones, which the origins refuse.
    fn check_generation(
        &self,
        endpoints: &Endpoints,
        origin: usize,
        revision: u64,
    ) -> anyhow::Result<()> {
        let mut fence = endpoints.generation.lock();
        fence.check_revision(origin, revision)?;
        if revision / GENERATION_REVISIONS < self.get_revision() / GENERATION_REVISIONS {
            self.shared.revision.store(revision, Ordering::Relaxed);
        }
        Ok(())
    }
}

fn parse_header<T: std::str::FromStr>(headers: &header::HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

/// Unlike `sleep_until`, does not wait for the timer's next 1 ms tick if `time` has passed.
async fn wait_until(time: Option<Instant>) {
    match time {
        Some(time) if time <= Instant::now() => {}
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
