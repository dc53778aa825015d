//! The state of one node in a report.

use livetier_node::{NodeConfig, Role, status::NodeStatus};
use serde::{Deserialize, Serialize};

/// One node in a [`ClusterReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub role: Role,
    pub region: String,
    pub provider: Option<String>,
    pub url: Option<String>,
    pub http_url: Option<String>,
    pub admin_url: String,
    pub health: Health,
    /// Why the node is unreachable, or its warnings and encoder errors.
    pub problems: Vec<String>,
    /// Its access rules or its addresses of the origins are not the expected ones.
    #[serde(default)]
    pub has_other_configuration: bool,
    /// `None` if the node is unreachable.
    pub status: Option<NodeStatus>,
}

/// Whether a node is in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Health {
    Ready,
    /// The operator has drained this edge.
    Drained,
    /// The node answers, but it is starting, catching up, cut off or shutting down.
    Unready,
    Unreachable,
}

impl NodeReport {
    pub(crate) fn new(node: &NodeConfig, status: anyhow::Result<NodeStatus>) -> Self {
        let (health, problems) = match &status {
            Ok(status) if status.ready => (Health::Ready, list_problems(status)),
            Ok(status) => (Health::Unready, list_problems(status)),
            Err(error) => (
                Health::Unreachable,
                vec![format!("unreachable: {}", error.root_cause())],
            ),
        };
        Self {
            name: node.name.clone(),
            role: node.role,
            region: node.region.clone(),
            provider: node.provider.clone(),
            url: node.https_url(),
            http_url: node.http_url(),
            admin_url: node.admin_url(),
            has_other_configuration: false,
            health,
            problems,
            status: status.ok(),
        }
    }
}

fn list_problems(status: &NodeStatus) -> Vec<String> {
    let encoder_errors = status.encoders.iter().filter_map(|encoder| {
        Some(format!(
            "the ingest of stream {:?} has an error: {}",
            encoder.stream,
            encoder.last_error.as_ref()?
        ))
    });
    status
        .warnings
        .iter()
        .cloned()
        .chain(encoder_errors)
        .collect()
}
