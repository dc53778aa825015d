//! Requests to the admin listeners and to the origins' steering API.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use http_body_util::{BodyExt, Limited};
use livetier_node::{Config, NodeConfig, Role, status::NodeStatus};
use livetier_timeline::SteeringUpdate;
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::{ClusterReport, NodeReport};

pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const STEERING_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a steering update is retried, which covers an election.
const STEERING_TIMEOUT: Duration = Duration::from_secs(10);
const STEERING_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Edges run at outside providers, so the size of their replies is not trusted.
const MAX_REPLY_BYTES: usize = 1 << 20;
const REVISION_HEADER: &str = "livetier-revision";

/// A client of one cluster.
#[derive(Clone)]
pub struct ControlClient {
    pub(crate) config: Arc<Config>,
    http: reqwest::Client,
}

impl ControlClient {
    /// Creates a client of the cluster in `config`.
    pub fn new(config: Arc<Config>) -> Result<Self> {
        let http = config
            .create_client_builder()?
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        Ok(Self { config, http })
    }

    /// Asks all nodes for their status, concurrently.
    pub async fn collect_report(&self) -> ClusterReport {
        let reports = self
            .config
            .nodes
            .iter()
            .map(|node| async move { NodeReport::new(node, self.fetch_status(node).await) });
        ClusterReport::new(join_all(reports).await)
    }

    /// Commits `update` through any origin, after checking its names against the configuration.
    pub async fn update_steering(&self, update: &SteeringUpdate, admin_token: &str) -> Result<()> {
        self.validate_update(update)?;
        let deadline = Instant::now() + STEERING_TIMEOUT;
        loop {
            // An update states the revision of a read, so that a delayed copy of it cannot be
            // applied after a later update.
            let mut reads: FuturesUnordered<_> = self
                .config
                .nodes_with_role(Role::Origin)
                .filter_map(NodeConfig::https_url)
                .map(|url| send_steering_request(self.http.get(url + "/v1/steering"), admin_token))
                .collect();
            let (mut errors, mut has_answer) = (Vec::new(), false);
            // An origin may have missed a change of tokens, so only a majority's 401 is final.
            let mut tolerated_refusals = reads.len() / 2;
            while let Some(mut result) = reads.next().await {
                if let Ok(read) = &result {
                    has_answer = true;
                    let mut request = self.http.put(read.url().clone()).json(update);
                    if let Some(revision) = read.headers().get(REVISION_HEADER) {
                        request = request.header(REVISION_HEADER, revision);
                    }
                    result = send_steering_request(request, admin_token).await;
                }
                match result {
                    Ok(reply) if reply.status().is_success() => return Ok(()),
                    Ok(reply)
                        if reply.status() == StatusCode::UNAUTHORIZED && tolerated_refusals > 0 =>
                    {
                        tolerated_refusals -= 1;
                        errors.push(describe_refusal(reply).await);
                    }
                    Ok(reply) if reply.status().is_client_error() => {
                        bail!(describe_refusal(reply).await)
                    }
                    Ok(reply) => errors.push(describe_refusal(reply).await),
                    Err(error) => errors.push(anyhow!(error).root_cause().to_string()),
                }
            }
            ensure!(
                has_answer && Instant::now() < deadline,
                "no origin confirmed the update: {}",
                errors.join("; ")
            );
            sleep(STEERING_RETRY_DELAY).await;
        }
    }

    fn validate_update(&self, update: &SteeringUpdate) -> Result<()> {
        let edges = self.config.nodes_with_role(Role::Edge);
        for provider in update.weights.iter().flat_map(|weights| weights.keys()) {
            ensure!(
                edges
                    .clone()
                    .any(|edge| edge.provider.as_ref() == Some(provider)),
                "the configuration has no edge of provider {provider:?}"
            );
        }
        for name in &update.drain {
            ensure!(
                edges.clone().any(|edge| edge.name == *name),
                "the configuration has no edge named {name:?}"
            );
        }
        Ok(())
    }

    /// Asks `node` for its status.
    pub async fn fetch_status(&self, node: &NodeConfig) -> Result<NodeStatus> {
        let request = self
            .http
            .get(node.admin_url() + "/v1/status")
            .timeout(STATUS_TIMEOUT);
        let status: NodeStatus = read_json(request.send().await?.error_for_status()?).await?;
        ensure!(
            status.name == node.name,
            "{} answers as {:?}",
            node.admin_url(),
            status.name
        );
        Ok(status)
    }
}

async fn send_steering_request(
    request: RequestBuilder,
    admin_token: &str,
) -> reqwest::Result<Response> {
    request
        .bearer_auth(admin_token)
        .timeout(STEERING_REQUEST_TIMEOUT)
        .send()
        .await
}

async fn describe_refusal(reply: Response) -> String {
    let prefix = format!("{} answered {}", reply.url(), reply.status());
    let body: serde_json::Value = read_json(reply).await.unwrap_or_default();
    format!(
        "{prefix}: {}",
        body["error"].as_str().unwrap_or("no cause given")
    )
}

async fn read_json<T: DeserializeOwned>(reply: Response) -> Result<T> {
    let body = Limited::new(reqwest::Body::from(reply), MAX_REPLY_BYTES)
        .collect()
        .await;
    serde_json::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes())
        .context("invalid reply")
}
