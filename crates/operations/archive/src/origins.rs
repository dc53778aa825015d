//! Reads a stream's timeline and segments from any origin.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use livetier_node::{ClusterAccess, TokenScope};
use livetier_timeline::{Checksum, Excerpt, Segment};
use reqwest::{Client, StatusCode};
use tokio::time::{Instant, sleep};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// The limit until an origin has answered once, so that a wrong address gets a quick error.
const FIRST_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive that follows a stream outlasts a power cut of the origins.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1800);

/// Stays with one origin until that fails.
pub(crate) struct OriginClient {
    client: Client,
    token: String,
    /// The URL of the stream at each origin.
    urls: Vec<String>,
    origin_index: AtomicUsize,
    reply_count: AtomicUsize,
}

impl OriginClient {
    pub fn new(access: &ClusterAccess, stream: &str) -> Result<Self> {
        let builder = access.config.create_client_builder()?;
        let urls = access.origin_urls().into_iter();
        Ok(Self {
            client: builder
                .connect_timeout(CONNECT_TIMEOUT)
                .read_timeout(READ_TIMEOUT)
                .build()?,
            token: access.read_token(TokenScope::Admin)?,
            urls: urls
                .map(|url| format!("{url}/v1/streams/{stream}"))
                .collect(),
            origin_index: AtomicUsize::new(0),
            reply_count: AtomicUsize::new(0),
        })
    }

    /// Without `first_msn`, the excerpt begins with the rewind window.
    pub async fn fetch_excerpt(&self, first_msn: Option<u64>) -> Result<Excerpt> {
        let query = first_msn.map(|msn| format!("?first_msn={msn}"));
        let path = format!("excerpt{}", query.unwrap_or_default());
        self.fetch_and_parse(&path, |body| Ok(livetier_encoding::decode(&body)?))
            .await
    }

    /// Returns the bytes of `segment`, each part of which has its checksum.
    pub async fn fetch_segment(&self, track_name: &str, segment: &Segment) -> Result<Bytes> {
        let path = format!("tracks/{track_name}/segments/{}", segment.header.msn);
        self.fetch_and_parse(&path, |body| verify_segment(segment, &body).map(|()| body))
            .await
    }

    /// Tries the next origin after a failed transfer, a server error or an error of `parse`.
    async fn fetch_and_parse<T>(
        &self,
        path: &str,
        parse: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let (started_at, mut parse_error_count) = (Instant::now(), 0);
        for attempt in 0_u64.. {
            let index = self.origin_index.load(Ordering::Relaxed);
            let url = format!("{}/{path}", self.urls[index]);
            let error = match self.fetch_reply(&url).await {
                Ok((StatusCode::OK, body)) => match parse(body) {
                    Ok(value) => return Ok(value),
                    Err(error) if parse_error_count == self.urls.len() => {
                        return Err(error.context(url));
                    }
                    Err(error) => {
                        parse_error_count += 1;
                        error
                    }
                },
                Ok((status, body)) => {
                    let reply: serde_json::Value =
                        serde_json::from_slice(&body).unwrap_or_default();
                    let error = anyhow!(
                        "{status}: {}",
                        reply["error"].as_str().unwrap_or("no cause given")
                    );
                    ensure!(!status.is_client_error(), "{url} answered {error}");
                    error
                }
                Err(error) => error,
            };
            let has_answered = self.reply_count.load(Ordering::Relaxed) > 0;
            let timeout = if has_answered {
                RETRY_TIMEOUT
            } else {
                FIRST_RETRY_TIMEOUT
            };
            if started_at.elapsed() > timeout {
                bail!("no origin has answered for {timeout:?}: {url}: {error:#}");
            }
            if attempt % 100 == 0 {
                tracing::warn!("trying the next origin: {url}: {error:#}");
            }
            self.origin_index
                .store((index + 1) % self.urls.len(), Ordering::Relaxed);
            sleep(RETRY_DELAY).await;
        }
        unreachable!("the attempts have no limit")
    }

    async fn fetch_reply(&self, url: &str) -> Result<(StatusCode, Bytes)> {
        let response = self.client.get(url).bearer_auth(&self.token).send().await?;
        self.reply_count.fetch_add(1, Ordering::Relaxed);
        Ok((response.status(), response.bytes().await?))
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
