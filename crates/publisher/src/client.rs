//! The ingest API over three origins, any of which may fail.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use livetier_synthetic::get_unix_time_us;
use parking_lot::Mutex;
use reqwest::{Method, header};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    api::{ConflictReason, PartUpload, StreamDefinition, StreamStatus},
    exchange::{Attempt, Reply, Request},
    hedging::{HedgeSchedule, OriginHistory},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const HISTORY_HEDGE_DELAY: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(5);

/// A client of the ingest API. Clones share their connections.
///
/// A request goes to the origin that replied last. If that is slow or fails, the same request goes
/// to the others too, and the first final reply wins. This is safe because every request is
/// idempotent. Names must have passed [`validate_name`](crate::api::validate_name).
#[derive(Clone)]
pub struct IngestClient(Arc<SharedState>);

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

struct SharedState {
    http: reqwest::Client,
    origins: Vec<String>,
    token: Mutex<String>,
    history: Mutex<OriginHistory>,
    cancellation: CancellationToken,
    attempts: TaskTracker,
}

impl IngestClient {
    /// Creates a client for the origins at the base URLs `origins`. `builder` supplies their trust
    /// anchors.
    pub fn new(
        builder: reqwest::ClientBuilder,
        origins: &[String],
        token: String,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(!origins.is_empty(), "no origin has an ingest listener");
        let http = builder
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(None)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_TIMEOUT)
            .http2_keep_alive_while_idle(true)
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        Ok(Self(Arc::new(SharedState {
            http,
            origins: origins
                .iter()
                .map(|url| url.trim_end_matches('/').into())
                .collect(),
            token: Mutex::new(token),
            history: Mutex::new(OriginHistory::new()),
            cancellation: Default::default(),
            attempts: Default::default(),
        })))
    }

    /// Replaces the ingest token for later attempts.
    pub fn set_token(&self, token: String) {
        *self.0.token.lock() = token;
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

    /// Returns `None` if the stream does not exist.
    pub async fn get_stream(&self, stream: &str) -> Result<Option<StreamStatus>, IngestError> {
        match self
            .send_request(Request::new(Method::GET, stream.into(), Bytes::new()))
            .await
        {
            Err(IngestError::Rejected { status: 404, .. }) => Ok(None),
            result => result?.parse_json(),
        }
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
    pub(crate) async fn finish_attempts(&self, timeout: Duration) {
        self.0.attempts.close();
        if tokio::time::timeout(timeout, self.0.attempts.wait())
            .await
            .is_err()
        {
            self.0.cancellation.cancel();
            self.0.attempts.wait().await;
        }
    }

    /// Sends `request` once, to the preferred origin, and ignores the result.
    pub(crate) async fn send_once(&self, request: Request) {
        let origin = self.create_schedule().start_attempt(Instant::now());
        let _ = self.run_attempt(origin, request).await;
    }

    pub(crate) async fn send_request(&self, request: Request) -> Result<Reply, IngestError> {
        let start_time = Instant::now();
        let mut schedule = self.create_schedule();
        if request.is_history {
            schedule.hedge_delay = HISTORY_HEDGE_DELAY;
        }
        let mut attempts = FuturesUnordered::new();
        loop {
            let (origin, latency, result) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = wait_until(schedule.next_attempt_time()) => {
                    let origin = schedule.start_attempt(Instant::now());
                    attempts.push(self.spawn_attempt(origin, request.clone()));
                    continue;
                }
            };
            let timeout = if attempts.is_empty() {
                REQUEST_TIMEOUT
            } else {
                ATTEMPT_TIMEOUT
            };
            match result {
                Ok(reply) => {
                    self.0
                        .history
                        .lock()
                        .record_reply(origin, (!request.is_history).then_some(latency));
                    return Reply::check_status(reply);
                }
                Err(cause) if start_time.elapsed() >= timeout => {
                    return Err(IngestError::Unavailable(format!(
                        "{}: {cause:#}",
                        self.0.origins[origin]
                    )));
                }
                Err(_) => schedule.handle_failure(origin, Instant::now()),
            }
        }
    }

    fn create_schedule(&self) -> HedgeSchedule {
        self.0
            .history
            .lock()
            .create_schedule(self.0.origins.len(), Instant::now())
    }

    /// An attempt runs to its end even if another wins: resetting it could make a paused origin
    /// close the connection on resuming, and would leave its outcome out of the record.
    fn spawn_attempt(
        &self,
        origin: usize,
        request: Request,
    ) -> impl Future<Output = (usize, Duration, anyhow::Result<Reply>)> + use<> {
        let (client, start_time) = (self.clone(), Instant::now());
        let task = self.0.attempts.spawn(async move {
            client
                .0
                .cancellation
                .run_until_cancelled(client.run_attempt(origin, request))
                .await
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
    async fn run_attempt(&self, origin: usize, request: Request) -> anyhow::Result<Reply> {
        let mut attempt = Attempt {
            origin: self.0.origins[origin].clone(),
            first_byte_us: get_unix_time_us(),
            last_byte_us: Arc::default(),
            reply_us: None,
            status: None,
            locations: Vec::new(),
            observer: request.observer.clone(),
        };
        let url = format!("{}/v1/streams/{}", attempt.origin, request.target);
        let mut builder = self
            .0
            .http
            .request(request.method.clone(), url)
            .bearer_auth(self.0.token.lock());
        if !request.body.is_empty() {
            let body = request.create_body(attempt.last_byte_us.clone());
            builder = builder
                .header(header::CONTENT_LENGTH, request.body.len())
                .body(body);
        }
        let response = builder
            .timeout(ATTEMPT_TIMEOUT)
            .send()
            .await
            .map_err(reqwest::Error::without_url)?;
        let status = response.status();
        let location = response.headers().get(header::LOCATION);
        let location = location.and_then(|value| Some(value.to_str().ok()?.into()));
        attempt.reply_us = Some(get_unix_time_us());
        attempt.status = Some(status.as_u16());
        let reply = Reply {
            status,
            location,
            body: response.bytes().await?,
        };
        attempt.locations = reply.list_locations();
        let is_final = !status.is_server_error() && !matches!(status.as_u16(), 408 | 429);
        anyhow::ensure!(is_final, "{status}: {}", reply.parse_error().error);
        Ok(reply)
    }
}

/// Unlike `sleep_until`, does not wait for the timer's next 1 ms tick if `time` has passed.
async fn wait_until(time: Option<Instant>) {
    match time {
        Some(time) if time <= Instant::now() => {}
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
