//! The `[topology]` table.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
};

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
    pub regions: Vec<Region>,
    /// The region of each origin. The default is the first region.
    pub origin_regions: Option<[String; ORIGIN_COUNT]>,
    /// The region of the publisher, or of each encoder and its gateway. The default is the first region.
    pub ingest_regions: Vec<String>,
    /// The round-trip time between two origins of one region.
    pub origin_round_trip_ms: f64,
    /// The playback threads of each edge.
    pub edge_threads: NonZeroUsize,
    /// Whether players use the edges' `https` listener. The `http` listener has no link faults.
    pub edge_tls: bool,
    /// How many edges, spread evenly, have proxies on their links. Each proxied link costs seven
    /// file descriptors. The other edges have no delay, tap or link fault.
    pub proxied_edges: usize,
    /// Replaces the proxies between nodes with links that delay and lose single packets.
    pub packets: Option<PacketSpec>,
}

/// The `[topology.packets]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacketSpec {
    /// Each packet is delayed by a random further time of up to this, on every link and each way.
    pub jitter_ms: f64,
    /// Settings of the scenario's network namespace, such as `net.ipv4.tcp_congestion_control`.
    pub sysctls: BTreeMap<String, String>,
    /// The kernel refuses `TCP_RTO_MIN_US`, as it does before Linux 6.15.
    pub old_kernel: bool,
}

/// Shields and edges with no delay between them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    /// The round-trip time to the origins of the first region. Between two regions it is the larger of theirs.
    #[serde(default)]
    pub round_trip_ms: f64,
    pub shields: usize,
    pub edges: usize,
}

impl Topology {
    /// Returns the nodes, numbered by role in the order of the regions. Edges alternate between
    /// the providers `a` and `b`.
    pub fn list_nodes(&self) -> Vec<Node> {
        let origin_regions = match &self.origin_regions {
            Some(names) => names.iter().collect(),
            None => vec![&self.regions[0].name; ORIGIN_COUNT],
        };
        let list_regions = |get_count: fn(&Region) -> usize| -> Vec<_> {
            let regions = self.regions.iter();
            regions
                .flat_map(|region| std::iter::repeat_n(&region.name, get_count(region)))
                .collect()
        };
        let mut nodes = Vec::new();
        for (role, regions) in [
            (Role::Origin, origin_regions),
            (Role::Shield, list_regions(|region| region.shields)),
            (Role::Edge, list_regions(|region| region.edges)),
        ] {
            for (index, region) in regions.into_iter().enumerate() {
                let provider = (role == Role::Edge).then_some(PROVIDERS[index % PROVIDERS.len()]);
                let mut node = Node {
                    name: format!("{}-{}", role.as_str(), index + 1),
                    role,
                    region: region.clone(),
                    provider: provider.unwrap_or_default().into(),
                    addresses: Vec::new(),
                    origin_delay_ms: 0.0,
                };
                if role != Role::Origin {
                    let origins = nodes[..ORIGIN_COUNT].iter();
                    let delays = origins.map(|origin| self.compute_delay_ms(origin, &node));
                    node.origin_delay_ms = delays.fold(0.0, f64::max);
                }
                nodes.push(node);
            }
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
        let is_in_first_region = left.region == self.regions[0].name;
        match [left.role, right.role].map(|role| role == Role::Origin) {
            _ if left.region != right.region => {
                self.compute_region_delay_ms(&left.region, &right.region)
            }
            [true, true] => self.origin_round_trip_ms / 2.0,
            [true, false] | [false, true] if is_in_first_region => {
                self.regions[0].round_trip_ms / 2.0
            }
            _ => 0.0,
        }
    }

    /// Returns the one-way delay between the publisher, or the encoder `index`, and `origin`.
    pub(crate) fn compute_ingest_delay_ms(&self, index: usize, origin: &Node) -> f64 {
        self.compute_region_delay_ms(self.get_ingest_region(index), &origin.region)
    }

    fn compute_region_delay_ms(&self, left: &str, right: &str) -> f64 {
        let regions = self.regions.iter();
        let ends = regions.filter(|region| left != right && [left, right].contains(&&*region.name));
        ends.map(|region| region.round_trip_ms / 2.0)
            .fold(0.0, f64::max)
    }

    fn get_ingest_region(&self, index: usize) -> &str {
        self.ingest_regions
            .get(index)
            .unwrap_or(&self.regions[0].name)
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
        let gateways = gateways.enumerate().map(|(index, name)| NodeSpec {
            name,
            role: livetier_node::Role::Gateway,
            region: self.get_ingest_region(index).to_owned(),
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
        let origin_regions = self
            .origin_regions
            .iter()
            .flatten()
            .map(|name| ("origin_regions", name));
        let ingest_regions = self
            .ingest_regions
            .iter()
            .map(|name| ("ingest_regions", name));
        for (key, name) in origin_regions.chain(ingest_regions) {
            let message = format!("{name:?} is not the name of a region");
            require(names.contains(name), format!("topology.{key}"), message)?;
        }
        self.packets.iter().try_for_each(PacketSpec::validate)?;
        let has_shield = self.regions.iter().any(|region| region.shields > 0);
        let has_edge = self.regions.iter().any(|region| region.edges > 0);
        require(
            has_shield && has_edge,
            "topology.regions",
            "at least one shield and one edge are required",
        )
    }
}

impl PacketSpec {
    fn validate(&self) -> Result<(), KeyError> {
        require_range("topology.packets.jitter_ms", self.jitter_ms, 0.0..=1000.0)?;
        self.sysctls.iter().try_for_each(|(name, value)| {
            let has_control_character = name.chars().chain(value.chars()).any(char::is_control);
            require(
                name.starts_with("net.ipv4.tcp_") && !name.contains('/') && !has_control_character,
                "topology.packets.sysctls",
                format!("{name:?} must start with net.ipv4.tcp_, and have a value of one line"),
            )
        })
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
            origin_regions: None,
            ingest_regions: Vec::new(),
            origin_round_trip_ms: 0.0,
            edge_threads: NonZeroUsize::MIN,
            edge_tls: true,
            proxied_edges: 128,
            packets: None,
        }
    }
}
