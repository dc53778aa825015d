//! The nodes of a cluster, before they have addresses.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use anyhow::Result;
use livetier_node::{CONFIG_VERSION, Config, Listener, NodeConfig, Role};

const PROVIDERS: [&str; 2] = ["a", "b"];

/// A list of nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    pub nodes: Vec<NodeSpec>,
}

/// One node of a [`Topology`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeSpec {
    pub name: String,
    pub role: Role,
    pub region: String,
    /// Required for an edge, and `None` for other roles.
    pub provider: Option<String>,
}

impl Topology {
    /// Creates the topology of [`Topology::with_regions`] in the single region `local`.
    pub fn new(shield_count: usize, edge_count: usize) -> Self {
        Self::with_regions(shield_count, edge_count, &["local"])
    }

    /// Creates `origin-1` to `origin-3` and `gateway-1` in the first of `regions`, and `shield-N`
    /// and `edge-N` across all of them. Edges alternate between the providers `a` and `b`.
    ///
    /// # Panics
    /// If `regions` is empty.
    pub fn with_regions(
        shield_count: usize,
        edge_count: usize,
        regions: &[impl AsRef<str>],
    ) -> Self {
        let create_node = |role, index: usize| {
            let region_index = match role {
                Role::Origin | Role::Gateway => 0,
                Role::Shield => index,
                Role::Edge => index / PROVIDERS.len(),
            };
            NodeSpec {
                name: format!("{role}-{}", index + 1),
                role,
                region: regions[region_index % regions.len()].as_ref().to_owned(),
                provider: (role == Role::Edge)
                    .then(|| PROVIDERS[index % PROVIDERS.len()].to_owned()),
            }
        };
        let counts = [
            (Role::Origin, 3),
            (Role::Gateway, 1),
            (Role::Shield, shield_count),
            (Role::Edge, edge_count),
        ];
        let nodes = counts
            .into_iter()
            .flat_map(|(role, count)| (0..count).map(move |index| create_node(role, index)));
        Self {
            nodes: nodes.collect(),
        }
    }

    /// Builds a configuration with every listener on 127.0.0.1, at a port from `allocate_port`.
    pub fn build_local_config(
        &self,
        mut allocate_port: impl FnMut() -> Result<u16>,
    ) -> Result<Config> {
        let mut create_listener =
            |_: &str| Ok(SocketAddr::from((Ipv4Addr::LOCALHOST, allocate_port()?)).into());
        let nodes = self
            .nodes
            .iter()
            .map(|node| node.build_entry(&mut create_listener));
        Ok(build_config(nodes.collect::<Result<_>>()?))
    }
}

impl NodeSpec {
    /// Builds the node's entry. `create_listener` gets the key of each listener of the role.
    pub fn build_entry(
        &self,
        mut create_listener: impl FnMut(&str) -> Result<Listener>,
    ) -> Result<NodeConfig> {
        let role = self.role;
        let mut create_if =
            |is_needed: bool, key| is_needed.then(|| create_listener(key)).transpose();
        Ok(NodeConfig {
            name: self.name.clone(),
            role,
            region: self.region.clone(),
            provider: self.provider.clone(),
            shield_index: None,
            data_dir: Path::new("data").join(&self.name),
            https_certificate: None,
            https_private_key: None,
            https: create_if(role != Role::Shield, "https")?,
            http: create_if(role != Role::Shield, "http")?,
            internal: create_if(matches!(role, Role::Origin | Role::Shield), "internal")?,
            replication: create_if(role == Role::Origin, "replication")?,
            admin: create_listener("admin")?,
        })
    }
}

/// Builds a configuration of `nodes` with default settings, relative paths and no tokens.
pub fn build_config(nodes: Vec<NodeConfig>) -> Config {
    Config {
        version: CONFIG_VERSION,
        ca_certificate: "ca.pem".into(),
        secrets_dir: "secrets".into(),
        nodes,
        ..Config::default()
    }
}
