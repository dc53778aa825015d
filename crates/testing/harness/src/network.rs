//! Puts a proxy on every directed link, by giving each node its own advertised addresses.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::LazyLock,
    time::Duration,
};

use anyhow::Result;
use livetier_checker::{
    run::Role,
    selector::{PUBLISHER, VIEWERS},
};
use livetier_cluster::LocalCluster;
use livetier_node::{Config, Listener};
use tokio::runtime::{Builder, Runtime};

use crate::{
    Recorder,
    link::{Keyring, Link, Tap},
    scenario::{FaultSpec, Scenario},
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

/// The proxies of a cluster.
pub struct Network {
    pub links: Vec<NamedLink>,
    /// The configuration with the addresses that the publisher and the players dial.
    pub client_config: Config,
}

/// A proxy with the names of its two ends.
pub struct NamedLink {
    pub client: String,
    pub server: String,
    pub link: Link,
}

impl Network {
    /// Starts the proxies, and writes a configuration for each node of `cluster`.
    pub fn start(
        scenario: &Scenario,
        cluster: &mut LocalCluster,
        recorder: &Recorder,
    ) -> Result<Self> {
        let (topology, mut links) = (&scenario.topology, Vec::new());
        let client_config = proxy_client_links(scenario, cluster.config().clone(), &mut links)?;
        let keyring = Keyring::load(&client_config, client_config.nodes.iter())?;
        let (nodes, direct_edges) = (topology.list_nodes(), topology.list_direct_edges());
        for client in &nodes {
            let mut config = client_config.clone();
            for (server, entry) in nodes.iter().zip(&mut config.nodes) {
                if server.name == client.name || direct_edges.contains(&client.name) {
                    continue;
                }
                let ends = [client.name.as_str(), &server.name];
                let delay_ms = topology.compute_delay_ms(client, server);
                if client.role == Role::Origin {
                    links.extend(proxy_listener(
                        ends,
                        &mut entry.replication,
                        delay_ms,
                        None,
                    )?);
                    continue;
                }
                // Edges get a tapped link to the origins too, which proves that they do not use it.
                let tap = Tap {
                    server: entry.identity(),
                    keyring: keyring.clone(),
                    recorder: recorder.clone(),
                };
                links.extend(proxy_listener(
                    ends,
                    &mut entry.internal,
                    delay_ms,
                    Some(tap),
                )?);
            }
            cluster.set_node_config(&client.name, &config)?;
        }
        Ok(Self {
            links,
            client_config,
        })
    }
}

/// Players connect directly unless a fault names them, because a proxy would limit their load.
fn proxy_client_links(
    scenario: &Scenario,
    mut config: Config,
    links: &mut Vec<NamedLink>,
) -> Result<Config> {
    let has_viewer_faults = scenario.faults.iter().any(FaultSpec::affects_viewer_links);
    for entry in &mut config.nodes {
        let client = match entry.role {
            livetier_node::Role::Origin => PUBLISHER,
            livetier_node::Role::Edge if has_viewer_faults => VIEWERS,
            _ => continue,
        };
        links.extend(proxy_listener(
            [client, &entry.name],
            &mut entry.https,
            0.0,
            None,
        )?);
    }
    Ok(config)
}

/// Starts a proxy in front of `listener`, if there is one, and advertises the proxy instead.
fn proxy_listener(
    [client, server]: [&str; 2],
    listener: &mut Option<Listener>,
    delay_ms: f64,
    tap: Option<Tap>,
) -> Result<Option<NamedLink>> {
    let Some(listener) = listener else {
        return Ok(None);
    };

    let _runtime = (tap.is_none() && client != VIEWERS).then(|| ORIGIN_RUNTIME.enter());
    let link = Link::start(
        ANY_LOOPBACK_PORT,
        listener.bind,
        Duration::from_secs_f64(delay_ms / 1e3),
        tap,
    )?;
    listener.advertise = Some(link.address().to_string());
    Ok(Some(NamedLink {
        client: client.to_owned(),
        server: server.to_owned(),
        link,
    }))
}
