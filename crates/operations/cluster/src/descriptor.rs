//! `cluster.json`, from which other programs learn the addresses and tokens of a local cluster.

use std::path::PathBuf;

use anyhow::Result;
use livetier_node::{NodeConfig, Role, TokenScope};
use serde::{Deserialize, Serialize};

use crate::LocalCluster;

/// The name of the descriptor in a state directory.
pub const DESCRIPTOR_FILE_NAME: &str = "cluster.json";

/// The content of `cluster.json`. All paths are absolute.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterDescriptor {
    pub ca_certificate: PathBuf,
    pub ingest_token: String,
    pub admin_token: String,
    pub nodes: Vec<NodeDescriptor>,
}

/// One node in `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub name: String,
    pub role: Role,
    pub provider: Option<String>,
    pub region: String,
    pub pid: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http_url: Option<String>,
    pub admin_url: String,
    pub data_dir: PathBuf,
    /// The command line that restarts the node.
    pub command: Vec<String>,
}

impl LocalCluster {
    /// Describes the cluster. Every node must have been started.
    pub fn build_descriptor(&self) -> Result<ClusterDescriptor> {
        let config = self.config();
        Ok(ClusterDescriptor {
            ca_certificate: config.ca_certificate.clone(),
            ingest_token: config.read_token(TokenScope::Ingest)?,
            admin_token: config.read_token(TokenScope::Admin)?,
            nodes: config
                .nodes
                .iter()
                .map(|node| self.describe_node(node))
                .collect::<Result<_>>()?,
        })
    }

    fn describe_node(&self, node: &NodeConfig) -> Result<NodeDescriptor> {
        Ok(NodeDescriptor {
            name: node.name.clone(),
            role: node.role,
            provider: node.provider.clone(),
            region: node.region.clone(),
            pid: self.process(&node.name)?.pid(),
            url: node.https_url(),
            http_url: node.http_url(),
            admin_url: node.admin_url(),
            data_dir: node.data_dir.clone(),
            command: self.spec(&node.name)?.command_line(),
        })
    }
}
