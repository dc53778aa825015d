//! Evicts, steers and drains through the public admin API, as an operator does.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use livetier_control::ControlClient;
use livetier_node::{Config, TokenScope};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::Injection;
use crate::testbed::Hold;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Other faults can take the quorum or the target away for a while.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Injection<'_> {
    /// Empties the memory caches of all running targets at once.
    pub(super) async fn evict_caches(&self) -> Result<()> {
        self.record_start();
        let cluster = &self.testbed.cluster;
        let evict_cache = async |name: &str| {
            if self.testbed.has_hold(name, &[Hold::Stopped, Hold::Paused]) {
                return Ok(());
            }
            let url = cluster.config().find_node(name)?.admin_url() + "/v1/cache/evict";
            self.send_request(cluster.client().post(url)).await
        };
        try_join_all(
            self.targets
                .iter()
                .map(|name| retry_request(|| evict_cache(name))),
        )
        .await
        .map(drop)
    }

    /// Sets the weights. `duration_s` is the time over which the shares move.
    pub(super) async fn steer_viewers(&self) -> Result<()> {
        let fault_id = self.record_start();
        let duration_s = self.spec.duration_s.unwrap_or(0.0).round() as u32;
        self.update_steering(json!({"weights": self.spec.weights, "duration_s": duration_s}))
            .await?;
        self.wait_for_end().await;
        self.record_end(fault_id);
        Ok(())
    }

    pub(super) async fn drain_targets(&self) -> Result<()> {
        let fault_id = self.record_start();
        self.update_steering(json!({"drain": self.targets})).await?;
        self.wait_for_end().await;
        self.update_steering(json!({"undrain": self.targets}))
            .await?;
        self.record_end(fault_id);
        Ok(())
    }

    async fn update_steering(&self, update: Value) -> Result<()> {
        let config = self.testbed.cluster.config();
        let client = ControlClient::new(Arc::new(Config::clone(config)))?;
        let token = config.read_token(TokenScope::Admin)?;
        let update = serde_json::from_value(update)?;
        retry_request(|| client.update_steering(&update, &token)).await
    }

    async fn send_request(&self, request: RequestBuilder) -> Result<()> {
        let token = self
            .testbed
            .cluster
            .config()
            .read_token(TokenScope::Admin)?;
        request
            .bearer_auth(token)
            .timeout(REQUEST_TIMEOUT)
            .send()
            .await?
            .error_for_status()?;
        Ok(())
    }
}

async fn retry_request<F: Future<Output = Result<()>>>(mut send: impl FnMut() -> F) -> Result<()> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let result = send().await;
        if result.is_ok() || Instant::now() > deadline {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
}
