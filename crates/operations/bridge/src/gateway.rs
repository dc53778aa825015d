//! Sends requests to the cluster's gateways.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use livetier_node::{ClusterAccess, Role, TokenScope};
use reqwest::{Client, Method, StatusCode};

use crate::BridgeOptions;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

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
            client: builder
                .connect_timeout(CONNECT_TIMEOUT)
                .timeout(REQUEST_TIMEOUT)
                .build()?,
            token: access.read_token(TokenScope::Ingest)?,
            urls,
            failure_count: 0,
        })
    }

    /// Fails if the gateway refuses the token. A gateway authenticates and then ignores a playlist.
    pub async fn check_token(&self) -> Result<()> {
        match self.send_request("index.m3u8", Bytes::new()).await {
            Ok((StatusCode::UNAUTHORIZED, reply)) => {
                bail!("the gateway refuses the ingest token: {reply}")
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("the gateway does not answer yet: {error:#}"),
        }
        Ok(())
    }

    /// Repeats the request until a gateway has stored or refused `body`. Fails if it refuses the run.
    pub async fn upload_body(&mut self, path: &str, body: Bytes) -> Result<()> {
        for attempt in 0_u64.. {
            let cause = match self.send_request(path, body.clone()).await {
                Ok((status, _)) if status.is_success() => break,
                Ok((StatusCode::CONFLICT, reply)) => bail!("the gateway refuses it: {reply}"),
                Ok((StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE, reply)) => {
                    tracing::error!("the gateway refuses a fragment of {path}: {reply}");
                    break;
                }
                Ok((status, reply)) => format!("{status}: {reply}"),
                Err(error) => format!("{error:#}"),
            };
            if attempt % 25 == 0 {
                tracing::warn!("the upload of {path} will be repeated: {cause}");
            }
            // The gateways, the token or the certificate authority may have been replaced.
            let failure_count = self.failure_count + 1;
            if let Ok(latest) = Self::load(&self.options) {
                *self = latest;
            }
            self.failure_count = failure_count;
            if attempt + 1 >= self.urls.len() as u64 {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }

    async fn send_request(&self, path: &str, body: Bytes) -> Result<(StatusCode, String)> {
        let url = format!("{}/{path}", self.urls[self.failure_count % self.urls.len()]);
        let request = self
            .client
            .request(Method::POST, url)
            .bearer_auth(&self.token);
        let response = request.body(body).send().await?;
        Ok((response.status(), response.text().await?))
    }
}
