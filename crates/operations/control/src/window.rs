//! Lengthens a stream's rewind window, if the origins' disks can hold it.

use anyhow::{Context, Result, ensure};
use livetier_node::Role;
use reqwest::Method;
use serde::Deserialize;

use crate::{
    ControlClient, StreamSummary,
    replies::{REQUEST_TIMEOUT, read_json, require_success},
};

/// The reply to `GET /v1/storage`.
#[derive(Deserialize)]
struct Storage {
    stored_bytes: u64,
    free_bytes: u64,
}

impl ControlClient {
    /// Sets the window of the stream `name`, and returns its earlier state. `should_force` skips the
    /// check of the disks.
    pub async fn extend_window(
        &self,
        name: &str,
        window_s: u32,
        should_force: bool,
        admin_token: &str,
    ) -> Result<StreamSummary> {
        if !should_force {
            let streams = self.list_streams(admin_token).await?;
            let is_longer =
                |stream: &StreamSummary| stream.name == name && stream.window_s < window_s;
            if streams.iter().any(is_longer) {
                let result = self
                    .check_disks(estimate_stored_bytes(&streams, name, window_s), admin_token)
                    .await;
                result.context("the disks may not hold that window; --force sets it regardless")?;
            }
        }
        let request = (
            Method::PUT,
            &*format!("/window?window_s={window_s}"),
            REQUEST_TIMEOUT,
        );
        let (stream, reply) = self.change_stream(name, request, admin_token).await?;
        require_success(reply).await.and(Ok(stream))
    }

    async fn check_disks(&self, required_bytes: u64, admin_token: &str) -> Result<()> {
        for origin in self.config.nodes_with_role(Role::Origin) {
            let url = origin.https_url().unwrap_or_default() + "/v1/storage";
            let request = self
                .http
                .get(url)
                .bearer_auth(admin_token)
                .timeout(REQUEST_TIMEOUT);
            let reply = request
                .send()
                .await
                .with_context(|| format!("{} does not answer", origin.name))?;
            let storage: Storage = read_json(require_success(reply).await?).await?;
            let capacity_bytes = storage.stored_bytes.saturating_add(storage.free_bytes);
            ensure!(
                required_bytes <= capacity_bytes,
                "the full windows of all streams need {} MB, and {} has room for {} MB",
                required_bytes / 1_000_000,
                origin.name,
                capacity_bytes / 1_000_000
            );
        }
        Ok(())
    }
}

/// Returns the size of all full windows at the declared bit rates, with `window_s` for the stream `name`.
fn estimate_stored_bytes(streams: &[StreamSummary], name: &str, window_s: u32) -> u64 {
    let estimate_bytes = |stream: &StreamSummary| {
        let rates = stream
            .tracks
            .iter()
            .filter_map(|track| track["bandwidth"].as_u64());
        let window_s = if stream.name == name {
            window_s
        } else {
            stream.window_s
        };
        (rates.sum::<u64>() / 8).saturating_mul(window_s.into())
    };
    streams
        .iter()
        .map(estimate_bytes)
        .fold(0, u64::saturating_add)
}
