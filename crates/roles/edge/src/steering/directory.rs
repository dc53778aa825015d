//! The hosts to which this edge can send viewers.

use std::{collections::BTreeMap, sync::Arc};

use http::Uri;
use livetier_node::NodeConfig;
use livetier_timeline::SteeringPolicy;
use xxhash_rust::xxh3::xxh3_64;

use super::{Availability, Health, Roster, roster::RosterEntry};

/// The steering polls per second that the region directs to each silent host.
const MAX_PROBE_RATE: f64 = 5.0;
/// A probe takes a viewer's connection to its standby, so few polls may be probes.
const MAX_PROBE_FRACTION: f64 = 0.05;
/// With fewer steering requests per second in the region, no host is probed.
const MIN_PROBING_STEERING_RATE: f64 = 20.0;
/// The multiple of its provider's mean viewers per thread beyond which a host gets no optional move.
const MAX_IMBALANCE: f64 = 1.25;
/// Smaller audiences differ by [`MAX_IMBALANCE`] by chance.
const MIN_IMBALANCED_VIEWER_COUNT: f64 = 200.0;
/// At a low load, idle time hardly differs between edges. So the weight of one with less than its share of
/// the viewers is multiplied by this power of the ratio. See `journal/bugs/ev2-late-edges-stay-empty.md`.
const DEFICIT_EXPONENT: i32 = 6;
/// The limit of that factor. An edge may lack viewers because some cannot reach it.
const MAX_DEFICIT_FACTOR: f64 = 4.0;

/// All providers, ordered by name.
#[derive(Clone, Debug, Default)]
pub struct Directory {
    pub providers: Vec<Provider>,
    /// A provider has no edge in this region, so the reports of other regions are needed.
    pub has_remote_provider: bool,
    /// See [`Roster::awaits_members`].
    awaits_members: bool,
    /// The silent hosts to which viewers would be sent. See [`super::Reachability`].
    probed_hosts: Vec<Host>,
    /// The steering requests per second of the whole region.
    steering_rate: f64,
}

#[derive(Clone, Debug)]
pub struct Provider {
    pub name: String,
    /// The provider's relative share of the viewers.
    pub share: u32,
    /// The combined health of `hosts`.
    pub health: Health,
    /// The viewers of those that accept further ones.
    accepted_count: u32,
    /// Ordered by name, and never empty.
    pub hosts: Vec<Host>,
}

/// One edge, or the public address of a whole provider.
#[derive(Clone, Debug)]
pub struct Host {
    pub name: Arc<str>,
    pub is_provider_address: bool,
    pub https_origin: Arc<str>,
    pub http_origin: Option<Arc<str>>,
    pub health: Health,
}

impl Directory {
    pub fn build(roster: &Roster, policy: &SteeringPolicy) -> Self {
        let mut edges_by_provider: BTreeMap<&str, Vec<&RosterEntry>> = BTreeMap::new();
        for edge in roster.iter_edges() {
            edges_by_provider
                .entry(&edge.provider)
                .or_default()
                .push(edge);
        }
        let is_local = |edge: &&RosterEntry| edge.is_in_local_region;
        let get_share = |name: &str| {
            policy
                .shares
                .get(name)
                .copied()
                .unwrap_or(policy.shares.is_empty().into())
        };
        let has_local_share = edges_by_provider
            .iter()
            .any(|(name, edges)| get_share(name) > 0 && edges.iter().any(is_local));
        let providers = edges_by_provider.into_iter().map(|(name, mut edges)| {
            let mut share = get_share(name);
            if edges.iter().any(is_local) {
                edges.retain(is_local);
            } else if has_local_share {
                // A provider without an edge in this region is only a standby.
                share = 0;
            }
            let hosts: Vec<_> = edges.iter().map(|edge| create_host(edge, policy)).collect();
            let health = Health::merge(hosts.iter().map(|host| host.health));
            let accepted_count = (hosts.iter())
                .filter(|host| host.health.availability == Availability::Accepting)
                .fold(0, |count, host| {
                    host.health.viewer_count.saturating_add(count)
                });
            let hosts = match roster.config.edge.provider_urls.get(name) {
                Some(url) => vec![Host {
                    // Another address has another name, so that present viewers get a clone.
                    name: format!("{name}-{:08x}", xxh3_64(url.as_bytes()) as u32).into(),
                    is_provider_address: true,
                    https_origin: url.trim_end_matches('/').into(),
                    http_origin: None,
                    health,
                }],
                None => hosts,
            };
            Provider {
                name: name.to_owned(),
                share,
                health,
                accepted_count,
                hosts,
            }
        });
        Self::from_providers(providers.collect(), roster)
    }

    /// Whether one of `ids`, as `PROVIDER.HOST` or `PROVIDER`, may be a pool's member that is not known yet.
    pub fn awaits_host<'a>(&self, mut ids: impl Iterator<Item = &'a str>) -> bool {
        let is_known = |id: &str| {
            self.providers.iter().any(|provider| {
                let suffix = id.strip_prefix(&provider.name);
                let name = suffix.and_then(|suffix| suffix.strip_prefix('.'));
                suffix == Some("") || name.is_some_and(|name| provider.find_host(name).is_some())
            })
        };
        self.awaits_members && !ids.all(is_known)
    }

    /// Whether a host other than `edge` accepts viewers.
    pub fn has_spare_host(&self, edge: &NodeConfig) -> bool {
        let mut hosts = self.providers.iter().flat_map(|provider| &provider.hosts);
        hosts.any(|host| {
            *host.name != edge.name && host.health.availability == Availability::Accepting
        })
    }

    /// Returns the polls per second that the region directs to `edge` or to its provider's address.
    pub fn get_probe_rate(&self, edge: &NodeConfig) -> f64 {
        let provider = self
            .providers
            .iter()
            .find(|provider| Some(&provider.name) == edge.provider.as_ref());
        let address = provider.and_then(|provider| provider.hosts.first());
        let address = address.filter(|host| host.is_provider_address);
        let name = address.map_or(&*edge.name, |host| &host.name);
        match self.probed_hosts.iter().any(|host| *host.name == *name) {
            true => self.compute_probe_rate(),
            false => 0.0,
        }
    }

    /// Returns the host that a viewer's next poll probes, if any. `random_fraction` is from 0 to 1.
    pub fn select_probed_host(&self, random_fraction: f64) -> Option<&Host> {
        let index = random_fraction * self.steering_rate / self.compute_probe_rate();
        self.probed_hosts.get(index as usize)
    }

    fn from_providers(providers: Vec<Provider>, roster: &Roster) -> Self {
        let steering_rate = providers
            .iter()
            .map(|provider| f64::from(provider.health.steering_rate))
            .sum();
        let needs_probes = |host: &&Host| {
            host.health.is_silent
                && matches!(
                    host.health.availability,
                    Availability::Accepting | Availability::Unreachable
                )
        };
        let probed_hosts = providers
            .iter()
            .filter(|provider| provider.share > 0 && steering_rate >= MIN_PROBING_STEERING_RATE)
            .flat_map(|provider| &provider.hosts)
            .filter(needs_probes);
        Self {
            probed_hosts: probed_hosts.cloned().collect(),
            providers,
            has_remote_provider: roster.has_remote_provider(),
            awaits_members: roster.awaits_members,
            steering_rate,
        }
    }

    fn compute_probe_rate(&self) -> f64 {
        MAX_PROBE_RATE.min(MAX_PROBE_FRACTION * self.steering_rate / self.probed_hosts.len() as f64)
    }
}

impl Provider {
    pub fn find_host(&self, name: &str) -> Option<&Host> {
        let index = self.hosts.binary_search_by_key(&name, |host| &host.name);
        Some(&self.hosts[index.ok()?])
    }

    /// Returns the relative share of new viewers for `host`.
    pub fn compute_weight(&self, host: &Host) -> f64 {
        let expected_count = self.compute_capacity_share(host) * f64::from(self.accepted_count);
        let ratio = match expected_count >= MIN_IMBALANCED_VIEWER_COUNT {
            true => expected_count / f64::from(host.health.viewer_count.max(1)),
            false => 1.0,
        };
        // Whole steps keep small changes of the audience from reassigning standby pathways.
        let factor = (ratio.powi(DEFICIT_EXPONENT).round()).clamp(1.0, MAX_DEFICIT_FACTOR);
        factor * host.health.compute_weight()
    }

    fn compute_capacity_share(&self, host: &Host) -> f64 {
        f64::from(host.health.capacity_percent) / f64::from(self.health.capacity_percent.max(1))
    }

    /// Whether `host` has clearly more viewers and less idle time per thread than the other hosts.
    pub fn is_imbalanced_by(&self, host: &Host) -> bool {
        let (share, host, total) = (self.compute_capacity_share(host), host.health, self.health);
        let expected_count = share * f64::from(total.viewer_count);
        f64::from(host.viewer_count)
            > (MAX_IMBALANCE * expected_count).max(MIN_IMBALANCED_VIEWER_COUNT)
            && f64::from(host.idle_percent) <= share * f64::from(total.idle_percent)
    }
}

impl Host {
    /// Returns `SCHEME://HOST:PORT`, with the path prefix of a provider's address. A viewer that uses TLS is never sent to a cleartext listener.
    pub fn get_origin(&self, is_tls: bool) -> &str {
        self.http_origin
            .as_deref()
            .filter(|_| !is_tls)
            .unwrap_or(&self.https_origin)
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

fn create_host(edge: &RosterEntry, policy: &SteeringPolicy) -> Host {
    let mut host = edge.host.clone();
    if policy.drained.contains(&*host.name) {
        host.health.availability = host.health.availability.max(Availability::Draining);
    }
    host
}
