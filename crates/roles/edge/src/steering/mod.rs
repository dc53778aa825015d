//! Content steering. A viewer's state travels in its steering URL, and every choice is a hash of
//! that state, so any edge answers any viewer and all edges agree.

mod choice;
mod directory;
mod health;
mod reachability;
mod roster;

use std::borrow::Cow;

use livetier_manifest::{
    Clip, Delivery, Pathway, PathwayClone, Span, SteeringManifest, parse_decimal, parse_identifier,
};

use self::{
    choice::Choice,
    directory::{Host, parse_hostname},
};
pub use self::{
    directory::Directory,
    health::{Availability, Health},
    reachability::Reachability,
    roster::Roster,
};
use crate::route::find_parameter;

const TTL_S: u32 = 1;
/// Players serialize the query again with `URLSearchParams`, which escapes all punctuation except
/// `*`, `-`, `.` and `_`.
const HOST_SEPARATOR: &str = "*";
/// Marks the `RELOAD-URI` of a steering manifest.
const RELOAD_PARAMETER: &str = "reload";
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
    pub has_ended: bool,
    pub is_dash_reload: bool,
}

impl UrlContext<'_> {
    fn format_base_url(self, host: &Host) -> String {
        [host.get_origin(self.is_tls), self.stream_path].concat()
    }
}

/// One viewer's pathways, one for each provider, best first.
#[derive(Debug)]
pub struct Assignment<'a> {
    viewer: u64,
    choices: Vec<Choice<'a>>,
    /// The hosts in the viewer's multivariant playlist, as `PROVIDER.HOST` with [`HOST_SEPARATOR`].
    listed_ids: Cow<'a, str>,
    /// dash.js replaces both the hostname and the port by a clone's `HOST`. Shaka replaces only the
    /// hostname, and unlike dash.js does not quote `_DASH_pathway`.
    is_dash_js: bool,
    /// Shaka tries only the first two pathways for a part. It is the player whose first steering
    /// request reports no pathway.
    has_two_attempts: bool,
}

impl<'a> Assignment<'a> {
    /// Assigns a new viewer, identified by the random number `viewer`.
    pub fn create(directory: &'a Directory, viewer: u64) -> Self {
        let choices = directory
            .providers
            .iter()
            .map(|provider| Choice::create(provider, viewer));
        let mut assignment = Self::from_choices(viewer, choices.collect());
        assignment.listed_ids = assignment.format_delivered_ids().into();
        assignment
    }

    /// Revises the assignment in the `query` of a steering request. `random_fraction`, from 0 to 1,
    /// decides whether a move that is due happens at this request or at a later one.
    pub fn revise(directory: &'a Directory, query: &'a str, random_fraction: f64) -> Option<Self> {
        let viewer = parse_identifier(find_parameter(query, "viewer")?.as_bytes())?;
        let (listed_ids, active_id) = (find_parameter(query, "hosts")?, parse_active_id(query)?);
        let choices = directory.providers.iter().map(|provider| {
            Choice::revise(
                provider,
                viewer,
                listed_ids.split(HOST_SEPARATOR),
                active_id,
            )
        });
        let mut assignment = Self {
            listed_ids: listed_ids.into(),
            is_dash_js: find_parameter(query, "_DASH_pathway")
                .is_some_and(|ids| ids.starts_with(['"', '%'])),
            has_two_attempts: find_parameter(query, "attempts") == Some("2")
                || (find_reported_ids(query).is_none()
                    && find_parameter(query, RELOAD_PARAMETER).is_none()),
            ..Self::from_choices(viewer, choices.collect())
        };
        if random_fraction >= assignment.compute_move_probability()? {
            assignment.postpone_move();
        }
        Some(assignment)
    }

    /// Returns the pathways of a multivariant playlist or a DASH manifest.
    pub fn to_delivery(&self, context: UrlContext) -> Delivery {
        let pathways = self
            .choices
            .iter()
            .map(|choice| (choice.provider.name.clone(), choice.host));
        let spare_pathways = self
            .iter_spare_hosts()
            .map(|(choice, host)| (choice.format_id(host), host));
        let pathways = pathways.chain(spare_pathways).map(|(id, host)| Pathway {
            id,
            base_url: context.format_base_url(host),
        });
        let query = self.format_query(context.span, &self.format_delivered_ids());
        Delivery::Steered {
            server_uri: format_server_uri(self.select_server(context), context, &query),
            pathways: pathways.collect(),
        }
    }

    pub fn to_manifest(&self, context: UrlContext) -> SteeringManifest {
        let clones = self.choices.iter().filter(|choice| choice.is_clone());
        let hosts = self.choices.iter().map(|choice| (choice, choice.host));
        let priority = hosts
            .chain(self.iter_fallback_hosts())
            .map(|(choice, host)| choice.format_id(host));
        let query = format!("{}&{RELOAD_PARAMETER}=true", self.to_query(context.span));
        // dash.js resolves a relative URI against the steering URL of its newest DASH manifest. So it can leave
        // a failed steering host for as long as it reloads that manifest.
        let server = self
            .select_server(context)
            .filter(|_| !self.is_dash_js || context.has_ended);
        SteeringManifest {
            ttl_s: TTL_S,
            reload_uri: format_server_uri(server, context, &query),
            priority: priority.collect(),
            clones: clones
                .map(|choice| self.create_clone(choice, context))
                .collect(),
        }
    }

    /// Returns the query string from which [`Self::revise`] restores this assignment.
    pub fn to_query(&self, span: Span) -> String {
        self.format_query(span, &self.listed_ids)
    }

    fn from_choices(viewer: u64, mut choices: Vec<Choice<'a>>) -> Self {
        choices.sort_by_cached_key(|choice| choice.compute_rank(viewer));
        Self {
            viewer,
            choices,
            listed_ids: Cow::default(),
            is_dash_js: false,
            has_two_attempts: false,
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

    fn iter_spare_hosts(&self) -> impl Iterator<Item = (&Choice<'a>, &'a Host)> {
        self.choices.iter().filter_map(|choice| {
            Some((choice, choice.provider.find_host(choice.spare_host_name?)?))
        })
    }

    /// Iterates over the hosts of the viewer's playlist that accept viewers, but are not chosen.
    fn iter_fallback_hosts(&self) -> impl Iterator<Item = (&Choice<'a>, &'a Host)> {
        let hosts = self
            .choices
            .iter()
            .flat_map(|choice| choice.iter_listed_hosts().map(move |host| (choice, host)));
        hosts.filter(|(choice, host)| {
            host.name != choice.host.name && host.health.availability == Availability::Accepting
        })
    }

    /// Returns the value of `listed_ids` for the pathways of [`Self::to_delivery`].
    fn format_delivered_ids(&self) -> String {
        let hosts = self.choices.iter().map(|choice| (choice, choice.host));
        let ids = hosts
            .chain(self.iter_spare_hosts())
            .map(|(choice, host)| format!("{}.{}", choice.provider.name, host.name));
        Vec::from_iter(ids).join(HOST_SEPARATOR)
    }

    fn format_query(&self, span: Span, listed_ids: &str) -> String {
        let active_id = self
            .choices
            .first()
            .map(|choice| choice.format_id(choice.host))
            .unwrap_or_default();
        let span = match span {
            Span::From(msn) => msn.to_string(),
            Span::Dvr => "dvr".into(),
            Span::Clip(clip) => clip.to_string(),
        };
        let attempts = if self.has_two_attempts {
            "&attempts=2"
        } else {
            ""
        };
        format!(
            "viewer={:016x}&hosts={listed_ids}&active={active_id}&span={span}{attempts}",
            self.viewer
        )
    }

    /// A provider that the viewer's playlist lacks is cloned from the playlist's first pathway.
    fn create_clone(&self, choice: &Choice, context: UrlContext) -> PathwayClone {
        let base = [choice]
            .into_iter()
            .chain(&self.choices)
            .find(|choice| choice.base_host_name.is_some());
        let first_id = self.listed_ids.split('.').next().unwrap_or_default();
        let origin = choice.host.get_origin(context.is_tls);
        PathwayClone {
            base_id: base.map_or(first_id, |base| &base.provider.name).to_owned(),
            host: match origin.split('/').nth(2) {
                Some(authority) if self.is_dash_js => authority.to_owned(),
                _ => parse_hostname(origin),
            },
            pathway: Pathway {
                id: choice.format_id(choice.host),
                base_url: context.format_base_url(choice.host),
            },
        }
    }

    /// The viewer polls its standby, which still answers when the active pathway is silent, and
    /// to which it then has an open connection. A provider without a share may be shut down next.
    ///
    /// The failure of the polled host freezes a stock player's priority. So a player with two
    /// attempts polls a third host, if one is independent of the active provider.
    /// dash.js leaves a failed host at its next reload, but moves its reloads only when it is steered.
    /// So any other host that answers is better for it than the active one.
    fn select_server(&self, context: UrlContext) -> Option<&'a Host> {
        let (active, others) = self.choices.split_first()?;
        let third_hosts = self.iter_fallback_hosts().filter(|(choice, _)| {
            self.has_two_attempts && choice.provider.name != active.provider.name
        });
        let mut hosts = third_hosts
            .chain(others.iter().map(|choice| (choice, choice.host)))
            .chain(self.iter_fallback_hosts());
        let standby = hosts.find(|(choice, host)| {
            choice.provider.share > 0 && host.health.availability == Availability::Accepting
        });
        let last_resort = others.iter().map(|choice| choice.host).find(|host| {
            context.is_dash_reload
                && !context.has_ended
                && host.health.availability < Availability::Down
        });
        Some(standby.map_or(last_resort.unwrap_or(active.host), |(_, host)| host))
    }
}

/// Returns the URL to which the steering request with `query` is redirected, if it becomes a probe.
///
/// After a failure, stock players repeat the URL that they requested, and never another. So a probed
/// host must not become their `RELOAD-URI`. Their first request is no probe, because they repeat it
/// only after 300 s.
pub fn select_probe_url(
    directory: &Directory,
    query: &str,
    context: UrlContext,
    random_fraction: f64,
) -> Option<String> {
    find_parameter(query, RELOAD_PARAMETER)?;
    let host = directory.select_probed_host(random_fraction)?;
    let parameters = query
        .split('&')
        .filter(|parameter| !parameter.starts_with(RELOAD_PARAMETER));
    Some(format_server_uri(
        Some(host),
        context,
        &Vec::from_iter(parameters).join("&"),
    ))
}

/// Whether the steering request with `query` names a host whose health this edge has yet to learn. An
/// answer would move the viewer off that host.
pub fn awaits_host(directory: &Directory, query: &str) -> bool {
    let listed_ids = find_parameter(query, "hosts").into_iter();
    let listed_ids = listed_ids.flat_map(|ids| ids.split(HOST_SEPARATOR));
    directory.awaits_host(listed_ids.chain(parse_active_id(query)))
}

/// Returns the span of the viewer's media playlists, from the `query` of its steering request.
pub fn parse_span(query: &str) -> Span {
    match find_parameter(query, "span").unwrap_or_default() {
        "dvr" => Span::Dvr,
        text if let Some(clip) = Clip::parse(text.as_bytes()) => Span::Clip(clip),
        digits => Span::From(parse_decimal(digits.as_bytes()).unwrap_or(0)),
    }
}

fn format_server_uri(host: Option<&Host>, context: UrlContext, query: &str) -> String {
    let base_url = host.map(|host| context.format_base_url(host));
    format!("{}steering.json?{query}", base_url.unwrap_or_default())
}

fn find_reported_ids(query: &str) -> Option<&str> {
    find_parameter(query, "_HLS_pathway").or_else(|| find_parameter(query, "_DASH_pathway"))
}

/// Returns the pathway from which the viewer plays. dash.js reports all that it has used since its
/// last request, and then the one that it was assigned counts.
fn parse_active_id(query: &str) -> Option<&str> {
    let assigned_id = find_parameter(query, "active");
    let reported_ids = find_reported_ids(query).or(assigned_id)?;
    let unquoted = reported_ids
        .trim_start_matches("%22")
        .trim_end_matches("%22")
        .trim_matches('"');
    let ids = unquoted.split("%2C").flat_map(|ids| ids.split(','));
    ids.min_by_key(|&id| Some(id) != assigned_id)
}

#[cfg(test)]
mod tests;
