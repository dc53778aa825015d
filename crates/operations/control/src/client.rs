//! Requests to the admin listeners and to the origins' steering API.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use livetier_node::{Config, NodeConfig, Role, status::NodeStatus};
use livetier_timeline::SteeringUpdate;
use reqwest::Response;

use crate::{
    ClusterReport, NodeReport,
    replies::{REQUEST_TIMEOUT, copy_revision, read_json, require_success},
};

pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// A client of one cluster.
#[derive(Clone)]
pub struct ControlClient {
    pub(crate) config: Arc<Config>,
    pub(crate) http: reqwest::Client,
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
        let send_update = async |read: Response| {
            copy_revision(&read, self.http.put(read.url().clone()).json(update))
                .bearer_auth(admin_token)
                .timeout(REQUEST_TIMEOUT)
                .send()
                .await
        };
        let reply = self
            .call_any_origin("/v1/steering", admin_token, send_update)
            .await?;
        require_success(reply).await.map(drop)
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
