//! Sends requests to the cluster's gateways.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use livetier_node::{ClusterAccess, Role, TokenScope};
use reqwest::{Client, Method, StatusCode};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use crate::BridgeOptions;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(80);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The gateways of a cluster, of which one is selected.
pub(crate) trait Gateways {
    /// Returns the status and the body of the reply.
    async fn send_request(&self, path: &str, body: Bytes) -> Result<(StatusCode, String)>;

    /// Returns the number of gateways.
    fn select_next(&mut self) -> usize;
}

/// A gateway's reply to a request that would fail again.
#[derive(Deserialize)]
pub(crate) struct Refusal {
    pub reason: String,
    pub error: String,
}

/// Repeats the requests of one track.
pub(crate) struct Uploader<G> {
    gateways: G,
    /// Follows the speed of the link, so that a body that needs longer is not repeated for ever.
    request_timeout: Duration,
}

/// Stays with one gateway until that fails.
pub(crate) struct GatewayClient {
    options: BridgeOptions,
    client: Client,
    token: String,
    /// The URL of the stream at each gateway.
    urls: Vec<String>,
    failure_count: usize,
}

impl GatewayClient {
    pub fn load(options: &BridgeOptions) -> Result<Self> {
        let access = ClusterAccess::load(&options.config_path)?;
        let mut gateways = Vec::from_iter(access.config.nodes_with_role(Role::Gateway));
        if let Some(name) = &options.gateway {
            let index = gateways.iter().position(|node| node.name == *name);
            gateways.rotate_left(
                index
                    .with_context(|| format!("--gateway {name:?} is no gateway of the cluster"))?,
            );
        }
        let urls = gateways.iter().filter_map(|node| node.https_url());
        let urls = Vec::from_iter(urls.map(|url| format!("{url}/v1/cmaf/{}", options.stream)));
        ensure!(
            !urls.is_empty(),
            "{} has no gateway",
            options.config_path.display()
        );
        let builder = access.config.create_client_builder()?;
        Ok(Self {
            options: options.clone(),
            client: builder.connect_timeout(CONNECT_TIMEOUT).build()?,
            token: access.read_token(TokenScope::Ingest)?,
            urls,
            failure_count: 0,
        })
    }

    /// Fails if the gateway refuses the token. A gateway authenticates and then ignores a playlist.
    pub async fn check_token(&self) -> Result<()> {
        let request = self.send_request("index.m3u8", Bytes::new());
        let reply = timeout(MIN_REQUEST_TIMEOUT, request).await;
        match reply.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok((StatusCode::UNAUTHORIZED, reply)) => {
                bail!("the gateway refuses the ingest token: {reply}")
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("the gateway does not answer yet: {error:#}"),
        }
        Ok(())
    }
}

impl Gateways for GatewayClient {
    async fn send_request(&self, path: &str, body: Bytes) -> Result<(StatusCode, String)> {
        let url = format!("{}/{path}", self.urls[self.failure_count % self.urls.len()]);
        let request = self
            .client
            .request(Method::POST, url)
            .bearer_auth(&self.token);
        let response = request.body(body).send().await?;
        Ok((response.status(), response.text().await?))
    }

    fn select_next(&mut self) -> usize {
        // The gateways, the token or the certificate authority may have been replaced.
        let failure_count = self.failure_count + 1;
        if let Ok(latest) = Self::load(&self.options) {
            *self = latest;
        }
        self.failure_count = failure_count;
        self.urls.len()
    }
}

impl Refusal {
    /// The stream cannot take the track.
    pub const INCOMPATIBLE: &str = "incompatible";
    /// The media is recorded, but came too late to be published.
    pub const TIME_PASSED: &str = "time_passed";

    pub fn ends_run(&self) -> bool {
        ["stream_ended", "stream_deleted", "run_reused"].contains(&&*self.reason)
    }
}

impl<G: Gateways> Uploader<G> {
    pub fn new(gateways: G) -> Self {
        Self {
            gateways,
            request_timeout: MIN_REQUEST_TIMEOUT,
        }
    }

    /// Repeats the request until a gateway has stored or refused `body`.
    pub async fn upload_body(&mut self, path: &str, body: &Bytes) -> Option<Refusal> {
        let mut attempt_count = 0;
        loop {
            let (started_at, request_timeout) = (Instant::now(), self.request_timeout);
            let request = self.gateways.send_request(path, body.clone());
            let cause = match timeout(request_timeout, request).await {
                Ok(Ok((status, _))) if status.is_success() => {
                    self.adapt_timeout(started_at.elapsed());
                    return None;
                }
                Ok(Ok((
                    status @ (StatusCode::BAD_REQUEST
                    | StatusCode::CONFLICT
                    | StatusCode::PAYLOAD_TOO_LARGE),
                    reply,
                ))) => {
                    return Some(serde_json::from_str(&reply).unwrap_or(Refusal {
                        reason: status.to_string(),
                        error: reply,
                    }));
                }
                Ok(Ok((status, reply))) => format!("{status}: {reply}"),
                Ok(Err(error)) => format!("{error:#}"),
                Err(_) => {
                    self.adapt_timeout(request_timeout);
                    format!("no reply within {request_timeout:?}")
                }
            };
            if attempt_count % 25 == 0 {
                tracing::warn!("the upload of {path} will be repeated: {cause}");
            }
            attempt_count += 1;
            if attempt_count >= self.gateways.select_next() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn adapt_timeout(&mut self, request_duration: Duration) {
        self.request_timeout =
            (2 * request_duration).clamp(MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes 1 s for each byte.
    struct SlowGateway;

    impl Gateways for SlowGateway {
        async fn send_request(&self, _: &str, body: Bytes) -> Result<(StatusCode, String)> {
            sleep(Duration::from_secs(body.len() as u64)).await;
            Ok((StatusCode::OK, String::new()))
        }

        fn select_next(&mut self) -> usize {
            2
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_request_is_repeated_once_and_later_ones_get_their_time() {
        let (mut uploader, body) = (Uploader::new(SlowGateway), Bytes::from(vec![0; 7]));
        for expected_duration_s in [5 + 7, 7] {
            let started_at = Instant::now();
            let upload = timeout(Duration::from_secs(600), uploader.upload_body("", &body));
            assert!(upload.await.unwrap().is_none());
            assert_eq!(started_at.elapsed().as_secs(), expected_duration_s);
        }
        uploader.upload_body("", &Bytes::new()).await;
        assert_eq!(uploader.request_timeout, MIN_REQUEST_TIMEOUT);
    }
}
