//! The hosts to which this edge can send viewers.

use std::{collections::BTreeMap, net::IpAddr};

use http::Uri;
use livetier_node::{Config, NodeConfig, Role};
use livetier_timeline::SteeringPolicy;
use livetier_wire::LoadEntry;

use super::{Availability, Health};

/// An edge reports with every probe, so one that was silent for this long has failed.
const MAX_REPORT_AGE_MS: u16 = 800;

/// All providers, ordered by name.
#[derive(Clone, Debug, Default)]
pub struct Directory {
    pub providers: Vec<Provider>,
}

#[derive(Clone, Debug)]
pub struct Provider {
    pub name: String,
    /// The provider's relative share of the viewers.
    pub share: u32,
    /// The combined health of `hosts`.
    pub health: Health,
    /// Never empty.
    pub hosts: Vec<Host>,
}

/// One edge, or the public address of a whole provider.
#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    pub https_origin: String,
    pub http_origin: Option<String>,
    pub health: Health,
}

/// What the edge `local` knows about the health of edges.
pub struct HealthReports<'a> {
    pub local: &'a NodeConfig,
    pub local_health: Health,
    /// The reports of the region, if a shield has supplied them recently.
    pub table: Option<&'a [LoadEntry]>,
}

impl Directory {
    pub fn build(config: &Config, policy: &SteeringPolicy, reports: &HealthReports) -> Self {
        let mut edges_by_provider: BTreeMap<&str, Vec<&NodeConfig>> = BTreeMap::new();
        for edge in config.nodes_with_role(Role::Edge) {
            edges_by_provider
                .entry(edge.provider.as_deref().unwrap_or_default())
                .or_default()
                .push(edge);
        }
        let providers = edges_by_provider.into_iter().map(|(name, mut edges)| {
            let is_local = |edge: &&NodeConfig| edge.region == reports.local.region;
            let mut share = policy
                .shares
                .get(name)
                .copied()
                .unwrap_or(policy.shares.is_empty().into());
            if edges.iter().any(is_local) {
                edges.retain(is_local);
            } else {
                // A provider without an edge in this region is only a standby.
                share = 0;
            }
            let hosts: Vec<_> = edges
                .iter()
                .map(|edge| create_host(edge, policy, reports))
                .collect();
            let health = Health::merge(hosts.iter().map(|host| host.health));
            let hosts = match config.edge.provider_urls.get(name) {
                Some(url) => vec![Host {
                    name: name.to_owned(),
                    https_origin: url.trim_end_matches('/').to_owned(),
                    http_origin: None,
                    health,
                }],
                None => hosts,
            };
            Provider {
                name: name.to_owned(),
                share,
                health,
                hosts,
            }
        });
        Self {
            providers: providers.collect(),
        }
    }
}

impl Host {
    /// Returns `SCHEME://HOST:PORT`. A viewer that uses TLS is never sent to a cleartext listener.
    pub fn get_origin(&self, is_tls: bool) -> &str {
        self.http_origin
            .as_deref()
            .filter(|_| !is_tls)
            .unwrap_or(&self.https_origin)
    }
}

impl HealthReports<'_> {
    fn find_health(&self, edge: &NodeConfig) -> Health {
        match self.table.filter(|_| edge.region == self.local.region) {
            _ if edge.name == self.local.name => self.local_health,
            None => Health::UNKNOWN,
            Some(table) => table
                .iter()
                .find(|entry| *entry.edge == edge.name && entry.age_ms <= MAX_REPORT_AGE_MS)
                .map_or(Health::SILENT, |entry| {
                    Health::decode(&entry.payload).unwrap_or(Health::UNKNOWN)
                }),
        }
    }
}

/// Returns the hostname in `origin`.
pub fn parse_hostname(origin: &str) -> String {
    origin
        .parse::<Uri>()
        .ok()
        .and_then(|uri| uri.host().map(str::to_owned))
        .unwrap_or_default()
}

fn create_host(edge: &NodeConfig, policy: &SteeringPolicy, reports: &HealthReports) -> Host {
    let mut health = reports.find_health(edge);
    if policy.drained.contains(&edge.name) {
        health.availability = health.availability.max(Availability::Draining);
    }
    // Shaka bans a failed pathway by hostname, so edges on one machine need distinct names.
    let replace_loopback = |origin: String| {
        let hostname = parse_hostname(&origin);
        if hostname == "localhost" || hostname.parse() == Ok(IpAddr::from([127, 0, 0, 1])) {
            return origin.replacen(&hostname, &format!("{}.localhost", edge.name), 1);
        }
        origin
    };
    Host {
        name: edge.name.clone(),
        https_origin: edge.https_url().map(replace_loopback).unwrap_or_default(),
        http_origin: edge.http_url().map(replace_loopback),
        health,
    }
}
