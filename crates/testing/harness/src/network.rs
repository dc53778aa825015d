//! Puts a proxy or a packet link on every directed link, by giving each node its own advertised addresses.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::LazyLock,
    time::Duration,
};

use anyhow::Result;
use livetier_checker::{
    run::{Node, Role},
    selector::{PUBLISHER, VIEWERS},
};
use livetier_cluster::LocalCluster;
use livetier_node::{Config, Listener};
use tokio::runtime::{Builder, Runtime};

use crate::{
    Recorder,
    link::{Keyring, Link, Tap},
    packets::PacketNetwork,
    scenario::{FaultSpec, Scenario, Topology},
};

/// Binding this address lets the kernel choose the port.
pub const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Runs the proxies of ingest and replication, so that heartbeats never queue behind the links of
/// hundreds of edges.
static ORIGIN_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build();
    runtime.expect("the process can start two threads")
});

/// The links of a cluster.
pub struct Network {
    pub proxies: Vec<NamedLink<Link>>,
    /// With `topology.packets`, only viewers have proxies. The other links are indices in `packets`.
    pub packet_links: Vec<NamedLink<usize>>,
    pub packets: Option<PacketNetwork>,
    /// The configuration with the addresses that the players dial.
    pub viewer_config: Config,
    /// The same for the publisher, or for each gateway.
    pub ingest_configs: Vec<Config>,
}

/// A link with the names of its two ends.
pub struct NamedLink<L> {
    pub client: String,
    pub server: String,
    pub link: L,
}

impl Network {
    /// Starts the links, and writes a configuration for each node of `cluster`.
    pub fn start(
        scenario: &Scenario,
        cluster: &mut LocalCluster,
        recorder: &Recorder,
    ) -> Result<Self> {
        let topology = &scenario.topology;
        let mut network = Self {
            proxies: Vec::new(),
            packet_links: Vec::new(),
            packets: topology.packets.as_ref().map(|_| PacketNetwork::default()),
            viewer_config: cluster.config().clone(),
            ingest_configs: Vec::new(),
        };
        // Players connect directly unless a fault names them, because a proxy would limit their load.
        if scenario.faults.iter().any(FaultSpec::affects_viewer_links) {
            network.link_viewers()?;
        }
        let encoder_count = scenario.ingest.as_ref().map_or(1, |spec| spec.encoders);
        for index in 0..encoder_count {
            network.link_encoder(topology, index)?;
        }
        network.link_nodes(topology, cluster, recorder)?;
        if let Some((packets, spec)) = network.packets.as_mut().zip(topology.packets.as_ref()) {
            packets.start(spec, cluster.directory())?;
        }
        Ok(network)
    }

    /// Returns the ends of each packet link between tiers, by its index.
    pub fn list_tier_links(&self, origins: &[String]) -> BTreeMap<usize, [String; 2]> {
        let links = self.packet_links.iter();
        links
            .filter(|link| link.client != PUBLISHER && !origins.contains(&link.client))
            .map(|link| (link.link, [link.client.clone(), link.server.clone()]))
            .collect()
    }

    fn link_viewers(&mut self) -> Result<()> {
        let mut config = self.viewer_config.clone();
        for entry in &mut config.nodes {
            if entry.role == livetier_node::Role::Edge {
                self.link_listener([VIEWERS, &entry.name], &mut entry.https, 0.0, None)?;
            }
        }
        self.viewer_config = config;
        Ok(())
    }

    fn link_encoder(&mut self, topology: &Topology, index: usize) -> Result<()> {
        let mut config = self.viewer_config.clone();
        for (node, entry) in topology.list_nodes().iter().zip(&mut config.nodes) {
            if node.role == Role::Origin {
                let delay_ms = topology.compute_ingest_delay_ms(index, node);
                self.link_listener([PUBLISHER, &node.name], &mut entry.https, delay_ms, None)?;
            }
        }
        self.ingest_configs.push(config);
        Ok(())
    }

    fn link_nodes(
        &mut self,
        topology: &Topology,
        cluster: &mut LocalCluster,
        recorder: &Recorder,
    ) -> Result<()> {
        let keyring = Keyring::load(&self.viewer_config, self.viewer_config.nodes.iter())?;
        let (nodes, direct_edges) = (topology.list_nodes(), topology.list_direct_edges());
        for client in &nodes {
            let mut config = self.viewer_config.clone();
            let has_link =
                |server: &Node| server.name != client.name && !direct_edges.contains(&client.name);
            let servers = nodes.iter().zip(&mut config.nodes);
            for (server, entry) in servers.filter(|(server, _)| has_link(server)) {
                // Edges get a tapped link to the origins too, which proves that they do not use it.
                let tap = (client.role != Role::Origin).then(|| Tap {
                    server: entry.identity(),
                    keyring: keyring.clone(),
                    recorder: recorder.clone(),
                });
                let listener = match client.role {
                    Role::Origin => &mut entry.replication,
                    _ => &mut entry.internal,
                };
                let delay_ms = topology.compute_delay_ms(client, server);
                self.link_listener([&client.name, &server.name], listener, delay_ms, tap)?;
            }
            cluster.set_node_config(&client.name, &config)?;
        }
        Ok(())
    }

    /// Adds a link in front of `listener`, if there is one, and advertises the link instead.
    fn link_listener(
        &mut self,
        ends: [&str; 2],
        listener: &mut Option<Listener>,
        delay_ms: f64,
        tap: Option<Tap>,
    ) -> Result<()> {
        let Some(listener) = listener else {
            return Ok(());
        };
        let is_for_viewers = ends[0] == VIEWERS;
        let address = if let Some(packets) = self.packets.as_mut().filter(|_| !is_for_viewers) {
            let (index, address) = packets.add_link(listener.bind, delay_ms)?;
            self.packet_links.push(NamedLink::new(ends, index));
            address
        } else {
            let _runtime = (tap.is_none() && !is_for_viewers).then(|| ORIGIN_RUNTIME.enter());
            let delay = Duration::from_secs_f64(delay_ms / 1e3);
            let link = Link::start(ANY_LOOPBACK_PORT, listener.bind, delay, tap)?;
            let address = link.address();
            self.proxies.push(NamedLink::new(ends, link));
            address
        };
        listener.advertise = Some(address.to_string());
        Ok(())
    }
}

impl<L> NamedLink<L> {
    fn new([client, server]: [&str; 2], link: L) -> Self {
        Self {
            client: client.to_owned(),
            server: server.to_owned(),
            link,
        }
    }
}
