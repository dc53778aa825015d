//! Chooses a viewer's edge: content steering, redundant pathways, or the configured endpoints.

use std::rc::Rc;

use livetier_history::{Fingerprint, RequestClass};
use url::form_urlencoded::byte_serialize;

use super::Context;
use super::session::Session;
use crate::audience::{Viewer, hash_pair};
use crate::clock::SECOND_US;
use crate::exchange::append_parameter;
use crate::net::{Ending, ExchangeId};
use crate::playlist::{Route, SteeringManifest};
use crate::site::{EdgeId, Resource, Site};
use crate::validator::Presentation;

/// For this long after an edge fails a viewer, every other edge is preferred to it.
const PENALTY_US: u64 = 30 * SECOND_US;
/// Players that share a connection poll on one grid, so that their polls share packets. Its period is the
/// TTL, up to this.
const MAX_POLL_PERIOD_US: u64 = SECOND_US;
const STEERING_TIMEOUT_US: u64 = 2 * SECOND_US;

/// One viewer's routes.
pub struct Router {
    pub current: Route,
    pub steering: Option<SteeringPoller>,
    /// The routes that the server offers, best first. If empty, the endpoints are the routes.
    pathways: Vec<Route>,
    penalties: Vec<Penalty>,
    shares_connections: bool,
}

/// The polling of a steering manifest.
pub struct SteeringPoller {
    pub site: Rc<Site>,
    /// When to poll, or to give up the poll in flight.
    pub deadline_us: u64,
    pub exchange: Option<ExchangeId>,
    resource: Resource,
    ttl_us: u64,
    is_redirected: bool,
    /// The latest manifest, if it names its own URI for the next poll. A repeat changes nothing.
    stable_document: Option<Fingerprint>,
}

/// How a poll of the steering manifest ended.
pub enum PollResult {
    Changed(SteeringManifest, Fingerprint),
    Unchanged,
    Redirected(Rc<Site>, Resource),
    Failed,
}

struct Penalty {
    edge: EdgeId,
    failed_us: u64,
    /// The viewer does not return to the edge before this time.
    retry_at_us: u64,
}

impl Router {
    pub fn new(site: Rc<Site>, viewer: &Viewer) -> Self {
        Self {
            current: Route {
                id: Rc::default(),
                site,
                pathway: 0,
            },
            steering: None,
            pathways: Vec::new(),
            penalties: Vec::new(),
            shares_connections: viewer.plan.config.players_per_connection > 1,
        }
    }

    /// Adopts the pathways and steering of `presentation`.
    pub fn set_presentation(&mut self, presentation: &Presentation) {
        if presentation.routes.len() > 1
            || presentation.steering.is_some()
            || presentation.routes[0].site != self.current.site
        {
            self.pathways.clone_from(&presentation.routes);
        }
        self.steering = presentation
            .steering
            .clone()
            .map(|(site, resource)| SteeringPoller {
                site,
                deadline_us: 0,
                exchange: None,
                resource,
                ttl_us: SECOND_US,
                is_redirected: false,
                stable_document: None,
            });
    }

    /// Returns the first pathway that has not failed the viewer lately.
    pub fn find_preferred_route(&self, now_us: u64) -> Option<Route> {
        self.pathways
            .iter()
            .find(|route| self.find_penalty(&route.site, now_us).is_none())
            .cloned()
    }

    /// Whether the viewer knows of another edge.
    pub fn has_alternative(&self, viewer: &Viewer) -> bool {
        self.iter_alternatives(viewer, 0).next().is_some()
    }

    /// Chooses the best other edge that the viewer may use now. `salt` breaks ties.
    pub fn choose_alternative(&self, viewer: &Viewer, salt: u64, now_us: u64) -> Option<Route> {
        let candidates =
            self.iter_alternatives(viewer, salt)
                .filter_map(
                    |(route, rank)| match self.find_penalty(&route.site, now_us) {
                        Some(penalty) if penalty.retry_at_us > now_us => None,
                        penalty => Some((route, (penalty.map(|penalty| penalty.failed_us), rank))),
                    },
                );
        candidates
            .min_by_key(|(_, rank)| *rank)
            .map(|(route, _)| route)
    }

    /// Avoids the current edge, and forbids a return to it before `retry_at_us`.
    pub fn penalize_current(&mut self, now_us: u64, retry_at_us: u64) {
        let edge = self.current.site.edge;
        self.penalties
            .retain(|penalty| penalty.edge != edge && penalty.is_active(now_us));
        self.penalties.push(Penalty {
            edge,
            failed_us: now_us,
            retry_at_us,
        });
    }

    /// Polls the steering manifest if that is due. A poll that takes too long counts as failed.
    pub fn poll_steering(&mut self, session: &Session, context: &mut Context) {
        let Some(poller) = self
            .steering
            .as_mut()
            .filter(|poller| poller.deadline_us <= context.now_us)
        else {
            return;
        };
        if poller.exchange.is_some() {
            context.abandon_request(&mut poller.exchange, Ending::TimedOut);
            if poller.site != self.current.site {
                context.disconnect_site(poller.site.clone(), true);
            }
            return self.handle_steering(PollResult::Failed, context.now_us);
        }
        let mut target = String::with_capacity(poller.resource.target.len() + 128);
        target.push_str(&poller.resource.target);
        append_parameter(&mut target, "_HLS_pathway=", "");
        target.extend(byte_serialize(self.current.id.as_bytes()));
        append_parameter(
            &mut target,
            "_HLS_throughput=",
            itoa::Buffer::new().format(session.ceiling_bandwidth),
        );
        let resource = Resource {
            site: Some(poller.site.clone()),
            target: target.into(),
            range: None,
        };
        poller.exchange =
            Some(context.send_request(session.build_request(RequestClass::Steering, &resource)));
        poller.deadline_us =
            context.now_us + STEERING_TIMEOUT_US + 3 * session.viewer.get_link_delay_us();
    }

    /// Applies the result of a poll. After a failure, the next goes to another pathway's host.
    pub fn handle_steering(&mut self, result: PollResult, now_us: u64) {
        let Some(poller) = &mut self.steering else {
            return;
        };
        let was_redirected = std::mem::take(&mut poller.is_redirected);
        match result {
            PollResult::Redirected(site, resource) => {
                (poller.site, poller.resource, poller.stable_document) = (site, resource, None);
                poller.is_redirected = true;
                // Further redirects wait for the TTL, which bounds the rate of a loop.
                if !was_redirected {
                    return (poller.exchange, poller.deadline_us) = (None, now_us);
                }
            }
            PollResult::Unchanged => {}
            PollResult::Changed(manifest, document) => {
                (poller.ttl_us, poller.stable_document) = (manifest.ttl_us, Some(document));
                if let Some((site, resource)) = manifest.reload
                    && (&site, &resource.target) != (&poller.site, &poller.resource.target)
                {
                    (poller.site, poller.resource, poller.stable_document) = (site, resource, None);
                }
                if !manifest.routes.is_empty() {
                    self.pathways = manifest.routes;
                }
            }
            PollResult::Failed => {
                poller.stable_document = None;
                let mut routes = [&self.current].into_iter().chain(&self.pathways);
                if let Some(route) = routes.find(|route| route.site != poller.site) {
                    poller.site = route.site.clone();
                }
            }
        }
        (poller.exchange, poller.deadline_us) = (None, now_us + poller.ttl_us);
        if self.shares_connections {
            let period_us = poller.ttl_us.min(MAX_POLL_PERIOD_US);
            let phase_us = poller.site.seed % period_us;
            let earliest_us = poller.deadline_us - period_us / 2;
            poller.deadline_us = (earliest_us - phase_us).next_multiple_of(period_us) + phase_us;
        }
    }

    /// Whether the steering manifest `document` has already been applied.
    pub fn has_applied(&self, document: Fingerprint) -> bool {
        self.steering
            .as_ref()
            .is_some_and(|poller| poller.stable_document == Some(document))
    }

    /// Whether the viewer plays from `site` or polls it.
    pub fn uses_site(&self, site: &Rc<Site>) -> bool {
        self.current.site == *site
            || self
                .steering
                .as_ref()
                .is_some_and(|poller| poller.site == *site)
    }

    /// Iterates over the routes to other edges, each with a rank of which the lowest is best.
    fn iter_alternatives(
        &self,
        viewer: &Viewer,
        salt: u64,
    ) -> impl Iterator<Item = (Route, (bool, bool, u64))> {
        let home = &viewer.plan.entries[viewer.home_entry];
        let entries = if self.pathways.is_empty() {
            &viewer.plan.entries[..]
        } else {
            &[]
        };
        let current = entries
            .iter()
            .find(|entry| entry.site == self.current.site)
            .unwrap_or(home);
        let mirrors = entries
            .iter()
            .filter(|entry| entry.live.target == home.live.target);
        let mirrors = mirrors.map(move |entry| {
            let is_remote = entry.endpoint.region != home.endpoint.region;
            let is_same_provider = entry.endpoint.provider == current.endpoint.provider;
            let route = Route {
                site: entry.site.clone(),
                ..self.current.clone()
            };
            (
                route,
                (
                    is_remote,
                    is_same_provider,
                    hash_pair(salt, entry.site.edge as u64),
                ),
            )
        });
        let pathways = self
            .pathways
            .iter()
            .map(|route| (route.clone(), Default::default()));
        pathways
            .chain(mirrors)
            .filter(|(route, _)| route.site.edge != self.current.site.edge)
    }

    fn find_penalty(&self, site: &Site, now_us: u64) -> Option<&Penalty> {
        self.penalties
            .iter()
            .find(|penalty| penalty.edge == site.edge && penalty.is_active(now_us))
    }
}

impl Penalty {
    fn is_active(&self, now_us: u64) -> bool {
        now_us < self.retry_at_us.max(self.failed_us + PENALTY_US)
    }
}
