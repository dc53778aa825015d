//! The edges of the cluster, with their addresses and their newest reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use http::Uri;
use livetier_node::{Config, NodeConfig, Role};
use livetier_wire::LoadEntry;

use super::{
    Availability, Health,
    directory::{Host, parse_hostname},
    health::Ports,
};

/// An edge's URLs are formatted only when the configuration or its ports change.
pub struct Roster {
    pub config: Arc<Config>,
    /// The cluster has pools, whose members only a table names, and no table has arrived yet.
    pub awaits_members: bool,
    local: NodeConfig,
    edges: BTreeMap<Arc<str>, RosterEntry>,
}

pub struct RosterEntry {
    pub provider: Arc<str>,
    pub is_in_local_region: bool,
    pub host: Host,
    is_member: bool,
    /// Those in the URLs of `host`.
    ports: Ports,
}

impl Roster {
    /// Creates the roster of the edge `local`, which assumes that every edge accepts viewers.
    pub fn new(config: Arc<Config>, local: NodeConfig) -> Self {
        let create_entry = |edge| RosterEntry::new(&config, edge, &local, Ports::UNKNOWN);
        let entries = config.nodes_with_role(Role::Edge).map(create_entry);
        Self {
            edges: entries
                .map(|entry| (entry.host.name.clone(), entry))
                .collect(),
            awaits_members: !config.pools.is_empty(),
            config,
            local,
        }
    }

    /// Whether some provider has no edge in this region now, but may have one in another.
    pub fn has_remote_provider(&self) -> bool {
        let mut local_providers = BTreeSet::new();
        for edge in self.iter_edges().filter(|edge| edge.is_in_local_region) {
            local_providers.insert(&*edge.provider);
        }
        let mut remote_entries =
            (self.config.iter_entries()).filter(|entry| entry.region != self.local.region);
        remote_entries.any(|entry| {
            (entry.provider.as_deref()).is_some_and(|name| !local_providers.contains(name))
        })
    }

    /// Iterates over the edges in the order of their names.
    pub fn iter_edges(&self) -> impl Iterator<Item = &RosterEntry> {
        self.edges.values()
    }

    /// Replaces the health of every edge. A configured edge that does not report is down, and a pool's
    /// member is removed.
    pub fn apply_table(&mut self, table: &[LoadEntry]) {
        self.awaits_members = false;
        for entry in self.edges.values_mut() {
            entry.host.health = Health::MISSING;
        }
        for entry in table {
            if let Some(status) = &entry.status {
                let health = Health::decode(status, &entry.load).unwrap_or(Health::UNKNOWN);
                self.set_health(&entry.edge, health);
            }
        }
        (self.edges).retain(|_, entry| !entry.is_member || entry.host.health != Health::MISSING);
    }

    /// Handles the loss of all shields. Their last table may have been that of a partition, so any
    /// edge may work, but those that did are preferred.
    pub fn expire_table(&mut self) {
        for entry in self.edges.values_mut() {
            entry.host.health = Health {
                availability: match entry.host.health.availability {
                    Availability::Accepting | Availability::Full => Availability::Accepting,
                    _ => Availability::Draining,
                },
                ..Health::UNKNOWN
            };
        }
    }

    /// Call it after each other change, because this edge knows its own health best.
    pub fn set_local_health(&mut self, health: Health) {
        self.set_health(&self.local.name.clone(), health);
    }

    fn set_health(&mut self, name: &str, health: Health) {
        if let Some(entry) = self.edges.get_mut(name)
            && entry.ports == health.ports
        {
            entry.host.health = health;
        } else if let Ok(edge) = self.config.resolve_node(name, 0)
            && edge.role == Role::Edge
        {
            let mut entry = RosterEntry::new(&self.config, &edge, &self.local, health.ports);
            entry.host.health = health;
            self.edges.insert(entry.host.name.clone(), entry);
        }
    }
}

impl RosterEntry {
    /// `ports` replace those of `edge`.
    fn new(config: &Config, edge: &NodeConfig, local: &NodeConfig, ports: Ports) -> Self {
        let format_origin = |url: Option<String>, port: Option<u16>| {
            let uri: Uri = url?.parse().ok()?;
            let hostname = match uri.host()? {
                // Shaka bans a failed pathway by hostname, so edges on one machine need distinct names.
                "localhost" | "127.0.0.1" => &format!("{}.localhost", edge.name),
                hostname => hostname,
            };
            let port = port.or(uri.port_u16()).map(|port| format!(":{port}"));
            Some(format!(
                "{}://{hostname}{}",
                uri.scheme()?,
                port.unwrap_or_default()
            ))
        };
        // A request on the cleartext listener may then come from a cache whose viewer uses TLS.
        let requires_tls =
            (config.edge.provider_urls.values()).any(|url| url.starts_with("https:"));
        let https_origin = format_origin(edge.https_url(), ports.https).unwrap_or_default();
        // Only a proxy on the edge's machine reaches a loopback listener beside a public one.
        let http_origin = format_origin(edge.http_url(), ports.http)
            .filter(|origin| !requires_tls && (!is_loopback(origin) || is_loopback(&https_origin)));
        Self {
            provider: edge.provider.as_deref().unwrap_or_default().into(),
            is_in_local_region: edge.region == local.region,
            is_member: config.find_pool(&edge.name).is_some(),
            host: Host {
                name: edge.name.as_str().into(),
                is_provider_address: false,
                https_origin: https_origin.into(),
                http_origin: http_origin.map(Into::into),
                health: Health::UNKNOWN,
            },
            ports: match ports {
                Ports::UNKNOWN => edge.into(),
                _ => ports,
            },
        }
    }
}

fn is_loopback(origin: &str) -> bool {
    let hostname = parse_hostname(origin);
    hostname.ends_with(".localhost")
        || hostname
            .trim_matches(['[', ']'])
            .parse()
            .is_ok_and(|address: IpAddr| address.is_loopback())
}
