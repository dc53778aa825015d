//! Requests to the admin listeners and to the origins' steering API.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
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
    /// See [`Self::expect_own_files`].
    expected: Option<NodeStatus>,
}

impl ControlClient {
    /// Creates a client of the cluster in `config`.
    pub fn new(config: Arc<Config>) -> Result<Self> {
        let http = config
            .create_client_builder()?
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        Ok(Self {
            config,
            http,
            expected: None,
        })
    }

    /// Makes the reports compare each node with this client's configuration, instead of with most
    /// nodes. The same holds for the playback keys, if `playback_keys_checksum` is given.
    pub fn expect_own_files(&mut self, playback_keys_checksum: Option<String>) {
        self.expected = Some(NodeStatus {
            access_checksum: self.config.compute_access_checksum(),
            origin_addresses: Some(self.config.format_origin_addresses()),
            playback_keys_checksum,
            ..NodeStatus::default()
        });
    }

    /// Asks all nodes for their status, concurrently, and then the members of pools that the shields name.
    pub async fn collect_report(&self) -> ClusterReport {
        let mut reports = self.fetch_reports(&self.config.nodes).await;
        reports.extend(self.fetch_reports(&self.list_members(&reports)).await);
        ClusterReport::new(reports, self.expected.as_ref())
    }

    /// Returns the entry of the node `name`, or of the running member of a pool with that name.
    pub async fn find_running_node(&self, name: &str) -> Result<NodeConfig> {
        if self.config.find_pool(name).is_none() {
            return self.config.find_node(name).cloned();
        }
        let reports = (self.fetch_reports(self.config.nodes_with_role(Role::Shield))).await;
        let mut members = self.list_members(&reports).into_iter();
        (members.find(|member| member.name == name))
            .with_context(|| format!("{name} reports to no shield"))
    }

    async fn fetch_reports(&self, nodes: impl IntoIterator<Item = &NodeConfig>) -> Vec<NodeReport> {
        let mut reports = Vec::new();
        for node in nodes {
            reports.push(async move { NodeReport::new(node, self.fetch_status(node).await) });
        }
        join_all(reports).await
    }

    fn list_members(&self, reports: &[NodeReport]) -> Vec<NodeConfig> {
        let shields = reports.iter().filter(|report| report.role == Role::Shield);
        let statuses = shields.flat_map(|report| &report.status);
        let port_offsets = BTreeMap::from_iter(statuses.flat_map(|status| &status.pool_members));
        (port_offsets.into_iter())
            .filter(|(name, _)| self.config.find_pool(name).is_some())
            .filter_map(|(name, &port_offset)| self.config.resolve_node(name, port_offset).ok())
            .collect()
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
                self.config.iter_providers().any(|name| name == provider),
                "the configuration has no edge of provider {provider:?}"
            );
        }
        for name in &update.drain {
            ensure!(
                edges.clone().any(|edge| edge.name == *name)
                    || self.config.find_pool(name).is_some(),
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
