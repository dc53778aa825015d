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

/// Every origin has answered, and none with the right bytes.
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
    /// This origin has answered without it, and another may have it.
    Unusable(anyhow::Error),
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
        let path = format!("tracks/{track_name}/segments/{}", segment.header.msn);
        let parse = |body: Bytes| verify_segment(segment, &body).map(|()| body);
        match self.fetch_and_parse(&path, parse).await {
            Err(error) if error.is::<LostData>() => {
                tracing::error!("the archive gets a gap: {error:#}");
                Ok(None)
            }
            result => result.map(Some),
        }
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

    /// Tries the origins in turn. Fails when all have given an unusable answer, twice in a row.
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
            lost_count = match result {
                Err(Failure::Unusable(_)) => lost_count + 1,
                _ => 0,
            };
            let error = match result {
                Ok(value) => {
                    self.origin_index.store(index, Ordering::Relaxed);
                    self.has_succeeded.store(true, Ordering::Relaxed);
                    return Ok(value);
                }
                Err(Failure::Refused(error)) => bail!("{url} answered {error}"),
                Err(Failure::Unusable(error) | Failure::Unauthorized(error)) => {
                    unusable_count += 1;
                    if unusable_count >= 2 * access.urls.len() {
                        let error = anyhow!("no origin supplies {path}: {url}: {error:#}");
                        return Err(match lost_count == unusable_count {
                            true => error.context(LostData),
                            false => error,
                        });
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
            // An origin cuts the body at a part of which no origin has the bytes.
            return body.map_err(|error| match error.is_timeout() {
                true => Failure::Unavailable(error.into()),
                false => Failure::Unusable(anyhow!(error).context("a part may be lost")),
            });
        }
        let reply: serde_json::Value =
            serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
        let cause = reply["error"].as_str().unwrap_or("no cause given");
        let error = anyhow!("{status}: {cause}");
        Err(match status {
            StatusCode::UNAUTHORIZED => Failure::Unauthorized(error),
            _ if status.is_client_error() => Failure::Refused(error),
            _ => Failure::Unavailable(error),
        })
    }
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
mod tests {
    use axum::{Router, http::HeaderMap, routing::get};

    use super::*;

    /// Fetches from three origins, of which each replies with the body of the same index, or with 401.
    /// None has the newest token.
    async fn fetch_from_origins(bodies: [Option<&'static str>; 3]) -> Result<Bytes> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut router = Router::new();
        for (index, body) in bodies.into_iter().enumerate() {
            let send_reply = async move |headers: HeaderMap| {
                (body.filter(|_| headers["authorization"] == "Bearer old"))
                    .ok_or(StatusCode::UNAUTHORIZED)
            };
            router = router.route(&format!("/{index}/segment"), get(send_reply));
        }
        tokio::spawn(axum::serve(listener, router).into_future());
        let access = OriginAccess {
            client: Client::builder().no_proxy().build().unwrap(),
            token: "new".into(),
            urls: Vec::from_iter((0..3).map(|index| format!("http://{address}/{index}"))),
        };
        let origins = OriginClient {
            config_path: PathBuf::new(),
            stream: String::new(),
            access: Mutex::new(access.into()),
            origin_index: AtomicUsize::new(0),
            has_succeeded: AtomicBool::new(true),
            accepted_token: Mutex::new(Some("old".into())),
        };
        let parse = |body: Bytes| (body == "whole").then_some(body).context("it is too short");
        origins.fetch_and_parse("segment", parse).await
    }

    #[tokio::test]
    async fn request_fails_only_if_no_origin_has_a_usable_answer() {
        let result = fetch_from_origins([None, Some("who"), Some("whole")]).await;
        assert_eq!(result.unwrap(), "whole");
        for (last_body, is_lost) in [(None, false), (Some(""), true)] {
            let result = fetch_from_origins([Some("w"), Some("who"), last_body]).await;
            let error = result.unwrap_err();
            assert!(format!("{error:#}").contains("no origin supplies"));
            assert_eq!(error.is::<LostData>(), is_lost);
        }
    }
}
