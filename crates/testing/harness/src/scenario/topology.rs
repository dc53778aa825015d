//! The `[topology]` table.

use std::{collections::BTreeSet, num::NonZeroUsize};

use anyhow::Result;
use livetier_checker::{
    document::{KeyError, require, require_range},
    run::{Node, Role},
};
use livetier_cluster::NodeSpec;
use livetier_node::Config;
use serde::Deserialize;

const ORIGIN_COUNT: usize = 3;
const PROVIDERS: [&str; 2] = ["a", "b"];

/// The nodes of a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    /// The origins are in the first.
    pub regions: Vec<Region>,
    /// The round-trip time between two origins.
    pub origin_round_trip_ms: f64,
    /// The playback threads of each edge.
    pub edge_threads: NonZeroUsize,
    /// Whether players use the edges' `https` listener. The `http` listener has no link faults.
    pub edge_tls: bool,
    /// How many edges, spread evenly, have proxies on their links. Each proxied link costs seven
    /// file descriptors. The other edges have no delay, tap or link fault.
    pub proxied_edges: usize,
}

/// Shields and edges with no delay between them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    /// The round-trip time to the origins. Between two regions it is the larger of theirs.
    #[serde(default)]
    pub round_trip_ms: f64,
    pub shields: usize,
    pub edges: usize,
}

impl Topology {
    /// Returns the nodes, numbered by role in the order of the regions. Edges alternate between
    /// the providers `a` and `b`.
    pub fn list_nodes(&self) -> Vec<Node> {
        let mut nodes = Vec::new();
        for role in [Role::Origin, Role::Shield, Role::Edge] {
            let regions = self.regions.iter().enumerate().flat_map(|(index, region)| {
                let count = match role {
                    Role::Origin => ORIGIN_COUNT * usize::from(index == 0),
                    Role::Shield => region.shields,
                    Role::Edge => region.edges,
                };
                std::iter::repeat_n(region, count)
            });
            nodes.extend(regions.enumerate().map(|(index, region)| {
                Node {
                    name: format!("{}-{}", role.as_str(), index + 1),
                    role,
                    region: region.name.clone(),
                    provider: if role == Role::Edge {
                        PROVIDERS[index % PROVIDERS.len()]
                    } else {
                        ""
                    }
                    .into(),
                    addresses: Vec::new(),
                    origin_delay_ms: if role == Role::Origin {
                        0.0
                    } else {
                        region.round_trip_ms / 2.0
                    },
                }
            }));
        }
        nodes
    }

    /// Returns the edges whose links have no proxy.
    pub(crate) fn list_direct_edges(&self) -> BTreeSet<String> {
        let mut edges = self.list_nodes();
        edges.retain(|node| node.role == Role::Edge);
        let (edge_count, proxied_count) = (edges.len(), self.proxied_edges.min(edges.len()));
        let edges = edges.into_iter().enumerate();
        let direct = edges.filter(|(index, _)| index * proxied_count % edge_count >= proxied_count);
        direct.map(|(_, edge)| edge.name).collect()
    }

    /// Returns the one-way delay between two nodes.
    pub(crate) fn compute_delay_ms(&self, left: &Node, right: &Node) -> f64 {
        match [left.role, right.role].map(|role| role == Role::Origin) {
            [true, true] => self.origin_round_trip_ms / 2.0,
            [false, false] if left.region == right.region => 0.0,
            _ => left.origin_delay_ms.max(right.origin_delay_ms),
        }
    }

    /// Builds the cluster's configuration, on loopback ports from `allocate_port`.
    pub(crate) fn build_config(
        &self,
        ingest: Option<&super::IngestSpec>,
        allocate_port: impl FnMut() -> Result<u16>,
    ) -> Result<Config> {
        let to_spec = |node: Node| NodeSpec {
            provider: (node.role == Role::Edge).then_some(node.provider),
            role: match node.role {
                Role::Origin => livetier_node::Role::Origin,
                Role::Shield => livetier_node::Role::Shield,
                Role::Edge => livetier_node::Role::Edge,
            },
            name: node.name,
            region: node.region,
        };
        let gateways = ingest.into_iter().flat_map(|ingest| ingest.list_gateways());
        let gateways = gateways.map(|name| NodeSpec {
            name,
            role: livetier_node::Role::Gateway,
            region: self.regions[0].name.clone(),
            provider: None,
        });
        let nodes = self.list_nodes().into_iter().map(to_spec);
        let nodes = nodes.chain(gateways).collect();
        let mut config = livetier_cluster::Topology { nodes }.build_local_config(allocate_port)?;
        config.edge.threads = Some(self.edge_threads);
        Ok(config)
    }

    pub(super) fn validate(&self) -> Result<(), KeyError> {
        require_range(
            "topology.origin_round_trip_ms",
            self.origin_round_trip_ms,
            0.0..=10_000.0,
        )?;
        require(
            self.regions.len() <= 16,
            "topology.regions",
            "at most 16 regions are supported",
        )?;
        let mut names = BTreeSet::new();
        for (index, region) in self.regions.iter().enumerate() {
            let key = |name: &str| format!("topology.regions[{index}].{name}");
            let is_label = region
                .name
                .bytes()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
            let message = "must be a unique name of lowercase letters, digits and hyphens";
            require(
                is_label && !region.name.is_empty() && names.insert(&region.name),
                key("name"),
                message,
            )?;
            require_range(key("round_trip_ms"), region.round_trip_ms, 0.0..=10_000.0)?;
            require_range(key("shields"), region.shields as f64, 0.0..=32.0)?;
            require_range(key("edges"), region.edges as f64, 0.0..=1000.0)?;
        }
        let has_shield = self.regions.iter().any(|region| region.shields > 0);
        let has_edge = self.regions.iter().any(|region| region.edges > 0);
        require(
            has_shield && has_edge,
            "topology.regions",
            "at least one shield and one edge are required",
        )
    }
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            regions: vec![Region {
                name: "local".into(),
                round_trip_ms: 0.0,
                shields: 2,
                edges: 2,
            }],
            origin_round_trip_ms: 0.0,
            edge_threads: NonZeroUsize::MIN,
            edge_tls: true,
            proxied_edges: 128,
        }
    }
}
