//! One viewer's hosts at one provider.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Availability,
    directory::{Host, Provider},
};

#[derive(Debug)]
pub struct Choice<'a> {
    pub provider: &'a Provider,
    /// The host of the pathway that is named after `provider` in the viewer's multivariant
    /// playlist. `None` if the provider was added later.
    pub base_host_name: Option<&'a str>,
    /// A second host in that playlist, which a player can reach after an error even if its steering
    /// server has failed. Any other host needs a pathway clone.
    pub spare_host_name: Option<&'a str>,
    pub host: &'a Host,
    /// The host from which the viewer plays now, if it belongs to `provider`.
    pub active_host: Option<&'a Host>,
}

impl<'a> Choice<'a> {
    pub fn create(provider: &'a Provider, viewer: u64) -> Self {
        let host =
            select_host(provider, provider.hosts.iter(), viewer).expect("a provider has a host");
        let other_hosts = provider.hosts.iter().filter(|other| {
            other.name != host.name && other.health.availability < Availability::Down
        });
        Self {
            provider,
            base_host_name: Some(&host.name),
            spare_host_name: select_host(provider, other_hosts, viewer).map(|host| &*host.name),
            host,
            active_host: None,
        }
    }

    /// Keeps the viewer on its active host while that host serves, and otherwise prefers a host
    /// that needs no clone. `listed_ids` names those as `PROVIDER.HOST`, spare hosts last.
    pub fn revise(
        provider: &'a Provider,
        viewer: u64,
        listed_ids: impl Iterator<Item = &'a str>,
        active_id: &'a str,
    ) -> Self {
        let parse_host_name = |id: &'a str| id.strip_prefix(&provider.name)?.strip_prefix('.');
        let mut listed_names = listed_ids.filter_map(parse_host_name);
        let (base_host_name, spare_host_name) = (listed_names.next(), listed_names.next());
        let active_host_name =
            parse_host_name(active_id).or(base_host_name.filter(|_| active_id == provider.name));
        let best_availability = provider.health.availability;
        let active_host = active_host_name.and_then(|name| provider.find_host(name));
        let active = active_host
            .filter(|host| host.health.availability <= best_availability.max(Availability::Full));
        let mut listed_hosts = [base_host_name, spare_host_name]
            .into_iter()
            .filter_map(|name| provider.find_host(name?));
        // Only the last alternative takes time in proportion to the provider's hosts.
        let host = active
            .or_else(|| listed_hosts.find(|host| host.health.availability <= best_availability))
            .or_else(|| select_host(provider, provider.hosts.iter(), viewer));
        Self {
            provider,
            base_host_name,
            spare_host_name,
            host: host.expect("a provider has a host"),
            active_host,
        }
    }

    /// The lowest rank is the best.
    pub fn compute_rank(&self, viewer: u64) -> impl Ord + use<> {
        let is_active = self
            .active_host
            .is_some_and(|host| host.name == self.host.name);
        let availability = match self.host.health.availability {
            Availability::Full if is_active => Availability::Accepting,
            other => other,
        };

        (
            availability,
            self.provider.share == 0,
            // The viewer is connected to its standby, and not every player can follow a clone.
            Some(&*self.host.name) != self.base_host_name && !is_active,
            compute_score(
                &self.provider.name,
                self.provider.share.max(1).into(),
                viewer,
            ),
        )
    }

    /// Iterates over the provider's hosts in the viewer's multivariant playlist.
    pub fn iter_listed_hosts(&self) -> impl Iterator<Item = &'a Host> + use<'a> {
        let (provider, names) = (self.provider, [self.base_host_name, self.spare_host_name]);
        names
            .into_iter()
            .filter_map(|name| provider.find_host(name?))
    }

    pub fn is_clone(&self) -> bool {
        ![self.base_host_name, self.spare_host_name].contains(&Some(&self.host.name))
    }

    /// Returns the identifier of the viewer's pathway to `host`, which belongs to the provider.
    pub fn format_id(&self, host: &Host) -> String {
        match Some(&*host.name) == self.base_host_name {
            true => self.provider.name.clone(),
            false => format!("{}.{}", self.provider.name, host.name),
        }
    }
}

/// Selects one of the most available hosts, with a preference for the least utilized.
fn select_host<'a>(
    provider: &Provider,
    hosts: impl Iterator<Item = &'a Host>,
    viewer: u64,
) -> Option<&'a Host> {
    hosts.min_by_key(|host| {
        (
            host.health.availability,
            compute_score(&host.name, provider.compute_weight(host), viewer),
        )
    })
}

/// Weighted rendezvous hashing: a candidate has the lowest score for a fraction of the viewers
/// that is proportional to `weight`, and a change of weight moves no more viewers than it must.
fn compute_score(name: &str, weight: f64, viewer: u64) -> u64 {
    // The bits of positive floating-point numbers sort like the numbers.
    (hash_to_fraction(name, viewer).ln().abs() / weight).to_bits()
}

fn hash_to_fraction(name: &str, viewer: u64) -> f64 {
    let hash = xxh3_64_with_seed(&viewer.to_le_bytes(), xxh3_64_with_seed(name.as_bytes(), 0));
    hash as f64 / u64::MAX as f64
}
