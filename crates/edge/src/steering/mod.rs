//! Content steering. A viewer's state travels in its steering URL, and every choice is a hash of
//! that state, so any edge answers any viewer and all edges agree.

mod directory;
mod health;
mod reachability;

use livetier_manifest::{
    Delivery, Pathway, PathwayClone, Span, SteeringManifest, parse_identifier,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::directory::{Host, Provider, parse_hostname};
pub use self::{
    directory::{Directory, HealthReports},
    health::{Availability, Health},
    reachability::Reachability,
};
use crate::route::find_parameter;

const TTL_S: u32 = 1;
/// Players serialize the query again with `URLSearchParams`, which escapes all punctuation except
/// `*`, `-`, `.` and `_`.
const HOST_SEPARATOR: &str = "*";
/// The viewers per second that may move to a provider for each of its idle cores, while their
/// present edges still serve them. A move costs up to 1.3 ms. See `journal/edge-steering.md`.
const MOVE_RATE_PER_IDLE_CORE: f64 = 400.0;

/// The parts of a request from which pathway URLs are built.
#[derive(Clone, Copy, Debug)]
pub struct UrlContext<'a> {
    /// The absolute path of the stream's directory, with the token's prefix and a final slash.
    pub stream_path: &'a str,
    pub is_tls: bool,
    pub span: Span,
}

/// One viewer's pathways, one for each provider, best first.
#[derive(Debug)]
pub struct Assignment<'a> {
    viewer: u64,
    choices: Vec<Choice<'a>>,
    /// Gets the viewer's next poll instead of its standby.
    pub probed_host: Option<&'a Host>,
}

#[derive(Debug)]
struct Choice<'a> {
    provider: &'a Provider,
    /// The host in the viewer's multivariant playlist. Any other host needs a pathway clone.
    base_host_name: &'a str,
    host: &'a Host,
    /// The host from which the viewer plays now, if it belongs to `provider`.
    active_host: Option<&'a Host>,
}

impl<'a> Assignment<'a> {
    /// Assigns a new viewer, identified by the random number `viewer`.
    pub fn create(directory: &'a Directory, viewer: u64) -> Self {
        let choices = directory.providers.iter().map(|provider| {
            let host = select_host(provider, viewer);
            Choice {
                provider,
                base_host_name: &host.name,
                host,
                active_host: None,
            }
        });
        Self::from_choices(viewer, choices.collect())
    }

    /// Revises the assignment in the `query` of a steering request. `random_fraction`, from 0 to 1,
    /// decides whether a move that is due happens at this request or at a later one.
    pub fn revise(directory: &'a Directory, query: &'a str, random_fraction: f64) -> Option<Self> {
        let viewer = parse_identifier(find_parameter(query, "viewer")?.as_bytes())?;
        let active_id = ["_HLS_pathway", "_DASH_pathway", "active"]
            .iter()
            .find_map(|name| find_parameter(query, name))?;
        let active_id = active_id
            .trim_start_matches("%22")
            .trim_end_matches("%22")
            .trim_matches('"');
        let base_ids = find_parameter(query, "hosts")?.split(HOST_SEPARATOR);
        let choices = directory.providers.iter().filter_map(|provider| {
            let parse_host_name = |id: &'a str| id.strip_prefix(&provider.name)?.strip_prefix('.');
            let base_host_name = base_ids.clone().find_map(parse_host_name)?;
            let active_host_name = parse_host_name(active_id)
                .or((active_id == provider.name).then_some(base_host_name));
            Some(Choice::revise(
                provider,
                viewer,
                base_host_name,
                active_host_name,
            ))
        });
        let mut assignment = Self::from_choices(viewer, choices.collect());
        if random_fraction >= assignment.compute_move_probability()? {
            assignment.postpone_move();
        }
        Some(assignment)
    }

    /// Returns the pathways of a multivariant playlist or a DASH manifest.
    pub fn to_delivery(&self, context: UrlContext) -> Delivery {
        let pathways = self.choices.iter().map(|choice| Pathway {
            id: choice.provider.name.clone(),
            base_url: choice.format_base_url(context),
        });
        let query = self.format_query(context.span, |choice| &choice.host.name);
        Delivery::Steered {
            server_uri: self.format_server_uri(context, &query),
            pathways: pathways.collect(),
        }
    }

    pub fn to_manifest(&self, context: UrlContext) -> SteeringManifest {
        let clones = self
            .choices
            .iter()
            .filter(|choice| choice.is_clone())
            .map(|choice| PathwayClone {
                base_id: choice.provider.name.clone(),
                host: parse_hostname(choice.host.get_origin(context.is_tls)),
                pathway: Pathway {
                    id: choice.format_id(),
                    base_url: choice.format_base_url(context),
                },
            });
        SteeringManifest {
            ttl_s: TTL_S,
            reload_uri: self.format_server_uri(context, &self.to_query(context.span)),
            priority: self.choices.iter().map(Choice::format_id).collect(),
            clones: clones.collect(),
        }
    }

    /// Returns the query string from which [`Self::revise`] restores this assignment.
    pub fn to_query(&self, span: Span) -> String {
        self.format_query(span, |choice| choice.base_host_name)
    }

    fn from_choices(viewer: u64, mut choices: Vec<Choice<'a>>) -> Self {
        choices.sort_by_cached_key(|choice| choice.compute_rank(viewer));
        Self {
            viewer,
            choices,
            probed_host: None,
        }
    }

    /// Returns `None` if the viewer has no pathway.
    fn compute_move_probability(&self) -> Option<f64> {
        let target = self.choices.first()?;
        let source = self
            .choices
            .iter()
            .find_map(|choice| Some((choice.provider, choice.active_host?)));
        let candidate_count = match source {
            // A host that some viewers could not reach looked idle, and was assigned too many.
            Some((provider, host))
                if host.health.availability <= Availability::Full
                    && provider.share > 0
                    && target.provider.is_imbalanced_by(target.host) =>
            {
                return Some(0.0);
            }
            Some((provider, host)) if host.health.availability <= Availability::Full => {
                provider.health.viewer_count
            }
            Some((_, host)) if host.health.availability == Availability::Draining => {
                host.health.viewer_count
            }
            _ => 0,
        };
        let move_rate =
            MOVE_RATE_PER_IDLE_CORE * f64::from(target.provider.health.idle_percent.max(1)) / 100.0;
        Some(move_rate * f64::from(TTL_S) / f64::from(candidate_count))
    }

    fn postpone_move(&mut self) {
        self.choices
            .sort_by_key(|choice| choice.active_host.is_none());
        let first = &mut self.choices[0];
        first.host = first.active_host.unwrap_or(first.host);
    }

    fn format_query(&self, span: Span, get_host_name: impl Fn(&Choice<'a>) -> &'a str) -> String {
        let format_host = |choice| {
            format!(
                "{}.{}",
                (choice as &Choice).provider.name,
                get_host_name(choice)
            )
        };
        let hosts: Vec<_> = self.choices.iter().map(format_host).collect();
        let active_id = self
            .choices
            .first()
            .map(Choice::format_id)
            .unwrap_or_default();
        let span = if span == Span::Dvr { "&span=dvr" } else { "" };
        format!(
            "viewer={:016x}&hosts={}&active={active_id}{span}",
            self.viewer,
            hosts.join(HOST_SEPARATOR)
        )
    }

    /// The viewer polls its standby, which still answers when the active pathway is silent, and
    /// to which it then has an open connection. A provider without a share may be shut down next.
    fn format_server_uri(&self, context: UrlContext, query: &str) -> String {
        let is_usable = |choice: &&Choice| {
            choice.provider.share > 0 && choice.host.health.availability == Availability::Accepting
        };
        let server = self
            .choices
            .get(1)
            .filter(is_usable)
            .or(self.choices.first());
        let host = self.probed_host.or(server.map(|choice| choice.host));
        let origin = host.map_or("", |host| host.get_origin(context.is_tls));
        format!("{origin}{}steering.json?{query}", context.stream_path)
    }
}

impl<'a> Choice<'a> {
    /// Keeps the viewer on its active host while that host serves, and otherwise prefers the host
    /// that needs no clone.
    fn revise(
        provider: &'a Provider,
        viewer: u64,
        base_host_name: &'a str,
        active_host_name: Option<&str>,
    ) -> Self {
        let find_host = |name: &str| provider.hosts.iter().find(|host| host.name == name);
        let best = select_host(provider, viewer);
        let best_availability = best.health.availability;
        let active_host = active_host_name.and_then(find_host);
        let active = active_host
            .filter(|host| host.health.availability <= best_availability.max(Availability::Full));
        let base =
            find_host(base_host_name).filter(|host| host.health.availability <= best_availability);
        Self {
            provider,
            base_host_name,
            host: active.or(base).unwrap_or(best),
            active_host,
        }
    }

    /// The lowest rank is the best.
    fn compute_rank(&self, viewer: u64) -> impl Ord + use<> {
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
            // Not every player can follow a clone.
            self.is_clone() && !is_active,
            compute_score(
                &self.provider.name,
                self.provider.share.max(1).into(),
                viewer,
            ),
        )
    }

    fn is_clone(&self) -> bool {
        self.host.name != self.base_host_name
    }

    fn format_id(&self) -> String {
        match self.is_clone() {
            true => format!("{}.{}", self.provider.name, self.host.name),
            false => self.provider.name.clone(),
        }
    }

    fn format_base_url(&self, context: UrlContext) -> String {
        [self.host.get_origin(context.is_tls), context.stream_path].concat()
    }
}

/// Selects one of the most available hosts, with a preference for the least utilized.
fn select_host(provider: &Provider, viewer: u64) -> &Host {
    let compute_rank = |host: &&Host| {
        (
            host.health.availability,
            compute_score(&host.name, host.health.compute_weight(), viewer),
        )
    };
    provider
        .hosts
        .iter()
        .min_by_key(compute_rank)
        .expect("a provider has at least one host")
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

#[cfg(test)]
mod tests;
