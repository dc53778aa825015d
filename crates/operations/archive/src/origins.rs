//! Reads a stream's timeline and segments from any origin.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use livetier_node::{ClusterAccess, TokenScope};
use livetier_timeline::{Checksum, Excerpt, Segment};
use parking_lot::Mutex;
use reqwest::{Client, StatusCode};
use tokio::time::{Instant, sleep};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// The limit until an origin has answered once, so that a wrong address gets a quick error.
const FIRST_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive that follows a stream outlasts a power cut of the origins, or an outage of its output.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(1800);

/// Stays with one origin until that fails.
pub(crate) struct OriginClient {
    config_path: PathBuf,
    stream: String,
    access: Mutex<Arc<OriginAccess>>,
    origin_index: AtomicUsize,
    has_succeeded: AtomicBool,
    /// The token of the latest success. The origins may not have a newer one yet.
    accepted_token: Mutex<Option<String>>,
}

/// An origin has asked the others, and none has the bytes.
#[derive(Debug)]
struct LostData;

impl std::fmt::Display for LostData {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("it is lost")
    }
}

/// What the configuration and the files that it names provide.
struct OriginAccess {
    client: Client,
    token: String,
    /// The URL of the stream at each origin.
    urls: Vec<String>,
}

/// Why an origin has not supplied a resource.
enum Failure {
    /// The origin may supply it later.
    Unavailable(anyhow::Error),
    /// This origin has answered with other bytes, and another may have the right ones.
    Unusable(anyhow::Error),
    /// This origin has found no copy at any origin.
    Lost(anyhow::Error),
    /// This origin has refused the token.
    Unauthorized(anyhow::Error),
    /// Every origin would answer the same.
    Refused(anyhow::Error),
}

impl OriginClient {
    pub fn load(config_path: &Path, stream: &str) -> Result<Self> {
        Ok(Self {
            config_path: config_path.into(),
            stream: stream.into(),
            access: Mutex::new(OriginAccess::load(config_path, stream)?.into()),
            origin_index: AtomicUsize::new(0),
            has_succeeded: AtomicBool::new(false),
            accepted_token: Mutex::default(),
        })
    }

    /// Without `first_msn`, the excerpt begins with the rewind window.
    pub async fn fetch_excerpt(&self, first_msn: Option<u64>) -> Result<Excerpt> {
        let query = first_msn.map(|msn| format!("?first_msn={msn}"));
        let path = format!("excerpt{}", query.unwrap_or_default());
        self.fetch_and_parse(&path, |body| Ok(livetier_encoding::decode(&body)?))
            .await
    }

    /// Returns the bytes of `segment`, each part of which has its checksum, or `None` if no origin has them.
    pub async fn fetch_segment(
        &self,
        track_name: &str,
        segment: &Segment,
    ) -> Result<Option<Bytes>> {
        let path = format_segment_path(track_name, segment);
        let parse = |body: Bytes| verify_segment(segment, &body).map(|()| body);
        match self.fetch_and_parse(&path, parse).await {
            Err(error) if error.is::<LostData>() => {
                tracing::error!("the archive gets a gap: {error:#}");
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Like [`Self::fetch_segment`], but asks each origin only once.
    pub async fn refetch_segment(&self, track_name: &str, segment: &Segment) -> Option<Bytes> {
        let access = self.access.lock().clone();
        let first_index = self.origin_index.load(Ordering::Relaxed);
        let path = format_segment_path(track_name, segment);
        for index in first_index..first_index + access.urls.len() {
            let url = format!("{}/{path}", access.urls[index % access.urls.len()]);
            let body = match self.fetch_body(&access, &url).await {
                Ok(body) => Some(body).filter(|body| verify_segment(segment, body).is_ok()),
                Err(Failure::Lost(_) | Failure::Refused(_)) => None,
                Err(_) => continue,
            };
            self.origin_index.store(index, Ordering::Relaxed);
            return body;
        }
        None
    }

    /// Tries the latest token, and then the one that has worked.
    async fn fetch_body(&self, access: &OriginAccess, url: &str) -> Result<Bytes, Failure> {
        let accepted_token = self.accepted_token.lock().clone();
        match (access.fetch_body(url, &access.token).await, accepted_token) {
            (Err(Failure::Unauthorized(_)), Some(token)) if token != access.token => {
                access.fetch_body(url, &token).await
            }
            (result, _) => {
                result.inspect(|_| *self.accepted_token.lock() = Some(access.token.clone()))
            }
        }
    }

    /// Tries the origins in turn. Fails at the second report of a loss, or when all have given an
    /// unusable answer, twice in a row.
    async fn fetch_and_parse<T>(
        &self,
        path: &str,
        parse: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let (started_at, mut unusable_count, mut lost_count) = (Instant::now(), 0, 0);
        let first_index = self.origin_index.load(Ordering::Relaxed);
        for index in first_index.. {
            let access = self.access.lock().clone();
            let url = format!("{}/{path}", access.urls[index % access.urls.len()]);
            let body = self.fetch_body(&access, &url).await;
            let result = body.and_then(|body| parse(body).map_err(Failure::Unusable));
            let error = match result {
                Ok(value) => {
                    self.origin_index.store(index, Ordering::Relaxed);
                    self.has_succeeded.store(true, Ordering::Relaxed);
                    return Ok(value);
                }
                Err(Failure::Refused(error)) => bail!("{url} answered {error}"),
                // The first report may be of a segment that has just expired, which then gets 404.
                Err(Failure::Lost(error)) => {
                    lost_count += 1;
                    if lost_count >= 2 {
                        return Err(anyhow!("{url} answered {error}").context(LostData));
                    }
                    error
                }
                Err(Failure::Unusable(error) | Failure::Unauthorized(error)) => {
                    unusable_count += 1;
                    if unusable_count >= 2 * access.urls.len() {
                        bail!("no origin supplies {path}: {url}: {error:#}");
                    }
                    error
                }
                Err(Failure::Unavailable(error)) => {
                    unusable_count = 0;
                    error
                }
            };
            let timeout = match self.has_succeeded.load(Ordering::Relaxed) {
                true => RETRY_TIMEOUT,
                false => FIRST_RETRY_TIMEOUT,
            };
            if started_at.elapsed() > timeout {
                bail!("no origin has answered for {timeout:?}: {url}: {error:#}");
            }
            if (index - first_index).is_multiple_of(100) {
                tracing::warn!("trying the next origin: {url}: {error:#}");
            }
            sleep(RETRY_DELAY).await;
            // The operator may have changed the authority, the token or an origin's address.
            match OriginAccess::load(&self.config_path, &self.stream) {
                Ok(access) => *self.access.lock() = access.into(),
                Err(error) => tracing::warn!("keeping the previous configuration: {error:#}"),
            }
        }
        unreachable!("the attempts have no limit")
    }
}

impl OriginAccess {
    fn load(config_path: &Path, stream: &str) -> Result<Self> {
        let access = ClusterAccess::load(config_path)?;
        let urls = access.origin_urls().into_iter();
        let urls = Vec::from_iter(urls.map(|url| format!("{url}/v1/streams/{stream}")));
        ensure!(!urls.is_empty(), "{} has no origin", config_path.display());
        Ok(Self {
            client: (access.config.create_client_builder()?)
                .connect_timeout(CONNECT_TIMEOUT)
                .read_timeout(READ_TIMEOUT)
                .build()?,
            token: access.read_token(TokenScope::Admin)?,
            urls,
        })
    }

    async fn fetch_body(&self, url: &str, token: &str) -> Result<Bytes, Failure> {
        let response = self.client.get(url).bearer_auth(token).send().await;
        let response = response.map_err(|error| Failure::Unavailable(error.into()))?;
        let (status, body) = (response.status(), response.bytes().await);
        if status == StatusCode::OK {
            return body.map_err(|error| Failure::Unavailable(error.into()));
        }
        let reply: serde_json::Value =
            serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
        let cause = reply["error"].as_str().unwrap_or("no cause given");
        let error = anyhow!("{status}: {cause}");
        Err(match status {
            StatusCode::UNAUTHORIZED => Failure::Unauthorized(error),
            StatusCode::GONE => Failure::Lost(error),
            _ if status.is_client_error() => Failure::Refused(error),
            _ => Failure::Unavailable(error),
        })
    }
}

fn format_segment_path(track_name: &str, segment: &Segment) -> String {
    format!("tracks/{track_name}/segments/{}", segment.header.msn)
}

fn verify_segment(segment: &Segment, mut body: &[u8]) -> Result<()> {
    for (index, part) in segment.parts.iter().enumerate() {
        let bytes = body
            .split_off(..part.length as usize)
            .context("the segment is too short")?;
        ensure!(
            Checksum::compute(bytes) == part.checksum,
            "part {index} has a wrong checksum"
        );
    }
    ensure!(body.is_empty(), "the segment is too long");
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use axum::{Router, body::Body, http::HeaderMap, response::IntoResponse};
    use futures::{StreamExt, stream};

    use super::*;

    #[derive(Clone, Copy)]
    pub enum Reply {
        Body(&'static str),
        CutBody,
        Status(u16),
    }

    /// Returns a client of three origins that send `replies` in turn. None has the newest token.
    pub async fn start_origins(replies: Vec<Reply>) -> OriginClient {
        let request_count = Arc::new(AtomicUsize::new(0));
        let send_reply = async move |headers: HeaderMap| {
            if headers["authorization"] != "Bearer old" {
                return StatusCode::UNAUTHORIZED.into_response();
            }
            match replies[request_count.fetch_add(1, Ordering::Relaxed) % replies.len()] {
                Reply::Body(body) => body.into_response(),
                Reply::Status(status) => StatusCode::from_u16(status).unwrap().into_response(),
                Reply::CutBody => {
                    // The server sends the head while the body is pending.
                    let chunks = stream::iter([Ok("who"), Err("reset")]).then(async |chunk| {
                        tokio::task::yield_now().await;
                        chunk
                    });
                    Body::from_stream(chunks).into_response()
                }
            }
        };
        serve_origins(Router::new().fallback(send_reply)).await
    }

    /// Returns a client of three origins, whose paths in `router` begin with their indices.
    pub async fn serve_origins(router: Router) -> OriginClient {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
        let access = OriginAccess {
            client: Client::builder().no_proxy().build().unwrap(),
            token: "new".into(),
            urls: Vec::from_iter((0..3).map(|index| format!("http://{address}/{index}"))),
        };
        OriginClient {
            config_path: PathBuf::new(),
            stream: String::new(),
            access: Mutex::new(access.into()),
            origin_index: AtomicUsize::new(0),
            has_succeeded: AtomicBool::new(true),
            accepted_token: Mutex::new(Some("old".into())),
        }
    }

    async fn fetch_from_origins(replies: &[Reply]) -> Result<Bytes> {
        let parse = |body: Bytes| (body == "whole").then_some(body).context("it is too short");
        let origins = start_origins(replies.into()).await;
        origins.fetch_and_parse("segment", parse).await
    }

    #[tokio::test]
    async fn request_fails_only_if_no_origin_has_a_usable_answer() {
        let replies = [Reply::Status(401), Reply::Body("who"), Reply::Body("whole")];
        assert_eq!(fetch_from_origins(&replies).await.unwrap(), "whole");
        for replies in [&replies[..2], &replies[1..2]] {
            let error = fetch_from_origins(replies).await.unwrap_err();
            assert!(format!("{error:#}").contains("no origin supplies"));
            assert!(!error.is::<LostData>());
        }
    }

    #[tokio::test]
    async fn cut_bodies_are_no_loss() {
        let replies = [&[Reply::CutBody; 7][..], &[Reply::Body("whole")]].concat();
        assert_eq!(fetch_from_origins(&replies).await.unwrap(), "whole");
    }

    #[tokio::test]
    async fn reported_loss_needs_no_answer_from_the_other_origins() {
        let replies = [410, 503, 503].map(Reply::Status);
        let error = fetch_from_origins(&replies).await.unwrap_err();
        assert!(error.is::<LostData>());
    }
}
