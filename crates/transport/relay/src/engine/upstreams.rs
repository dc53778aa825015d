//! Upstream selection: the ranking, the followed upstreams and the schedule of probes.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use livetier_wire::{Cursor, FeedRequest, LoadReport, Probe, ProbeAnswer, ProbeError};

use super::{
    Action, Environment, MAX_CONFIRMATION_AGE, UpstreamId, UpstreamSpec,
    estimator::MARGIN,
    follower::{AnswerOutcome, Follower},
    subscriber::Subscriber,
    upstream::{Health, Upstream},
};
use crate::{Confirmation, PathState};

pub(super) const FOLLOWED_COUNT: usize = 2;
const MIN_URGENT_INTERVAL: Duration = Duration::from_millis(5);
const REPORT_INTERVAL: Duration = Duration::from_millis(190);
/// A shield withholds the load table for up to 3 s after its start or a pause.
const MAX_TABLE_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Upstreams {
    upstreams: BTreeMap<UpstreamId, Upstream>,
    /// Best first.
    ranking: Vec<UpstreamId>,
    is_ranking_stale: bool,
    next_upstream_id: u32,
    probe_count: u64,
    is_urgent_probe_requested: bool,
    next_urgent_probe_at: Instant,
    follows_all_until: Instant,
    /// See [`super::policy::Policy::list_further_feeds`].
    further_feeds: [Option<UpstreamId>; 2],
    load_report: Option<LoadReport>,
    /// From then on, the second upstream is asked for the load table too.
    table_due_at: Instant,
    /// The sum of [`Upstream::read_byte_count`].
    pub(super) read_byte_count: u64,
    /// The bytes of the parts below live priority, which share the link.
    pub(super) bulk_byte_count: u64,
}

impl Upstreams {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            upstreams: BTreeMap::new(),
            ranking: Vec::new(),
            is_ranking_stale: false,
            next_upstream_id: 0,
            probe_count: 0,
            is_urgent_probe_requested: false,
            next_urgent_probe_at: now,
            follows_all_until: now,
            further_feeds: [None; 2],
            load_report: None,
            table_due_at: now + MAX_TABLE_DELAY,
            read_byte_count: 0,
            bulk_byte_count: 0,
        }
    }

    pub(super) fn get(&self, id: UpstreamId) -> Option<&Upstream> {
        self.upstreams.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: UpstreamId) -> Option<&mut Upstream> {
        self.upstreams.get_mut(&id)
    }

    pub(super) fn is_impaired(&self, id: UpstreamId) -> bool {
        self.get(id).is_none_or(Upstream::is_impaired)
    }

    pub(super) fn iter_ranked(&self) -> impl Iterator<Item = (UpstreamId, &Upstream)> + Clone {
        self.ranking
            .iter()
            .filter_map(|&id| Some((id, self.get(id)?)))
    }

    /// Whether the upstream at `rank` is followed and probed at the full rate while nothing fails.
    fn is_primary(&self, rank: usize) -> bool {
        rank < FOLLOWED_COUNT || self.further_feeds.contains(&Some(self.ranking[rank]))
    }

    /// Returns the round trip to the best upstream. Within an edge's region it is the lowest
    /// measurement, because a higher one there means a queue.
    pub(super) fn estimate_round_trip(&self) -> Duration {
        match self.iter_ranked().next() {
            Some((_, best)) if best.spec.is_remote || best.is_origin => best.get_link_round_trip(),
            Some((_, best)) => best.min_round_trip.unwrap_or_default(),
            None => Duration::ZERO,
        }
    }

    pub(super) fn replace_specs(
        &mut self,
        specs: Vec<UpstreamSpec>,
        environment: &mut Environment,
    ) {
        for (id, _) in self
            .upstreams
            .extract_if(.., |_, upstream| !specs.contains(&upstream.spec))
        {
            environment.push_action(Action::RemoveUpstream(id));
        }
        for (preference, spec) in specs.into_iter().enumerate() {
            if let Some(upstream) = self
                .upstreams
                .values_mut()
                .find(|upstream| upstream.spec == spec)
            {
                upstream.preference = preference;
                continue;
            }
            let id = UpstreamId(self.next_upstream_id);
            self.next_upstream_id += 1;
            // Spreads the handshakes of nodes that start together, after the preferred upstreams.
            let delay = MARGIN * (preference + 1).saturating_sub(FOLLOWED_COUNT) as u32;
            environment.push_action(Action::AddUpstream(id, spec.name.clone(), delay));
            let is_origin = environment.policy.is_origin(&spec);
            let upstream = Upstream::new(spec, is_origin, preference, environment.now);
            self.upstreams.insert(id, upstream);
        }
        self.ranking = self.upstreams.keys().copied().collect();
        self.is_ranking_stale = true;
    }

    pub(super) fn set_connected(&mut self, id: UpstreamId, is_connected: bool, now: Instant) {
        if let Some(upstream) = self.get_mut(id) {
            upstream.set_connected(is_connected, now);
        }
    }

    pub(super) fn record_read_bytes(&mut self, id: UpstreamId, byte_count: u64, now: Instant) {
        self.read_byte_count += byte_count;
        if let Some(upstream) = self.get_mut(id) {
            upstream.read_byte_count += byte_count;
            upstream.last_read_at = now;
        }
    }

    pub(super) fn request_urgent_probe(&mut self) {
        self.is_urgent_probe_requested = true;
    }

    pub(super) fn set_load_report(&mut self, report: LoadReport) {
        self.load_report = Some(report);
    }

    /// Makes the next [`Self::update_feeds`] open the feed of `target`, or all feeds, again.
    pub(super) fn reopen_feeds(
        &mut self,
        target: Option<UpstreamId>,
        environment: &mut Environment,
    ) {
        for (&id, upstream) in &mut self.upstreams {
            if target.is_none_or(|target| target == id) && std::mem::take(&mut upstream.is_followed)
            {
                environment.push_action(Action::CloseFeed(id));
            }
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        id: UpstreamId,
        answer: ProbeAnswer,
        follower: &mut Follower,
        environment: &mut Environment,
    ) {
        let (now, held) = (
            environment.now,
            Duration::from_micros(answer.held_us.into()),
        );
        if answer.load_update.is_some() && self.ranking.first() == Some(&id) {
            self.table_due_at = now + MAX_TABLE_DELAY;
        }
        let Some(upstream) = self.get_mut(id) else {
            return;
        };
        let Some(sent_at) = upstream.complete_probe(answer.id, held, answer.commit.is_ok(), now)
        else {
            return;
        };
        let is_direct = !upstream.spec.is_peer;
        let outcome = answer
            .commit
            .map(|cursor| follower.handle_answer(Confirmation { sent_at, cursor }, is_direct));
        let health = match outcome {
            Ok(AnswerOutcome::Accepted | AnswerOutcome::ClusterChanged) => Health::Healthy,
            Err(ProbeError::NoLeader | ProbeError::NoLeaderAtMajority) => Health::Leaderless,
            Ok(AnswerOutcome::OtherCluster) | Err(ProbeError::NoPath | ProbeError::LostRecords) => {
                Health::Failing
            }
        };
        upstream.set_answered_health(answer.id, health, outcome.err(), now);
        if outcome == Ok(AnswerOutcome::ClusterChanged) {
            self.reopen_feeds(None, environment);
        }
    }

    /// Judges every upstream again. Returns whether any judgement changed.
    pub(super) fn update_ranking(&mut self, environment: &mut Environment) -> bool {
        let had_healthy_top_rank = self.has_healthy_top_rank();
        self.update_health(environment);
        if !self.is_ranking_stale {
            return false;
        }
        if had_healthy_top_rank && !self.has_healthy_top_rank() {
            self.upstreams
                .values_mut()
                .for_each(|upstream| upstream.require_new_answer(environment.now));
            self.update_health(environment);
        }
        self.is_ranking_stale = false;
        let upstreams = &self.upstreams;
        self.ranking.sort_by_key(|id| {
            let upstream = &upstreams[id];
            let spec = &upstream.spec;
            let usability = upstream.health.max(Health::Unknown);
            // Without a quorum, only an upstream that has had a timeline can serve the window.
            let may_lack_timeline =
                usability > Health::Unknown && upstream.min_round_trip.is_none();
            (
                may_lack_timeline,
                usability,
                upstream.is_media_silent,
                spec.is_peer,
                upstream.estimate_class,
                upstream.is_slow,
                spec.is_remote,
                upstream.health,
                upstream.preference,
            )
        });
        let healthy_count = upstreams
            .values()
            .filter(|upstream| upstream.health == Health::Healthy)
            .count();
        environment
            .shared
            .metrics
            .healthy_upstreams
            .set(healthy_count as i64);
        true
    }

    /// Follows the primary upstreams, or all if a warm node is stale or neither of the best two works.
    pub(super) fn update_feeds(
        &mut self,
        is_warm: bool,
        is_fresh: bool,
        cursor: Option<Cursor>,
        subscriber: &Subscriber,
        environment: &mut Environment,
    ) {
        if is_warm && !(is_fresh && self.has_healthy_top_rank()) {
            self.follows_all_until = environment.now + MAX_CONFIRMATION_AGE;
        }
        let follows_all = environment.now < self.follows_all_until;
        self.further_feeds = environment.policy.list_further_feeds(self);
        for rank in 0..self.ranking.len() {
            let (id, is_primary) = (self.ranking[rank], self.is_primary(rank));
            let Some(upstream) = self.get_mut(id) else {
                continue;
            };
            // A large tail delays the probe answers behind it, and would never arrive if that closed its feed.
            let may_send_tail =
                (cursor.is_none() || subscriber.is_loading()) && upstream.is_followed;
            let is_followed =
                upstream.is_connected() && (follows_all || is_primary || may_send_tail);
            match (
                std::mem::replace(&mut upstream.is_followed, is_followed),
                is_followed,
            ) {
                (false, true) => {
                    let subscription = (!environment.policy.has_followers())
                        .then(|| subscriber.subscription().clone());
                    environment.push_action(Action::OpenFeed(
                        id,
                        FeedRequest {
                            cursor,
                            subscription,
                        },
                    ))
                }
                (true, false) => {
                    environment.push_action(Action::CloseFeed(id));
                    continue;
                }
                _ if upstream.needs_first_probe() => {}
                _ => continue,
            }
            self.send_probe(rank, is_followed, environment);
        }
    }

    pub(super) fn send_periodic_probes(&mut self, tick_count: u64, environment: &mut Environment) {
        for rank in 0..self.ranking.len() {
            let upstream = &self.upstreams[&self.ranking[rank]];
            let is_primary = upstream.is_followed && self.is_primary(rank);
            let period = environment.policy.get_probe_period(upstream, is_primary);
            if (tick_count + rank as u64).is_multiple_of(period) {
                self.send_probe(rank, false, environment);
            }
        }
    }

    /// Probes the upstreams that have open rewinds.
    pub(super) fn probe_rewind_upstreams(&mut self, environment: &mut Environment) {
        for rank in 0..self.ranking.len() {
            if self.upstreams[&self.ranking[rank]].count_rewinds() > 0 {
                self.send_probe(rank, false, environment);
            }
        }
    }

    pub(super) fn send_urgent_probes(&mut self, environment: &mut Environment) {
        if !self.is_urgent_probe_requested || environment.now < self.next_urgent_probe_at {
            return;
        }
        self.is_urgent_probe_requested = false;
        self.next_urgent_probe_at = environment.now + MIN_URGENT_INTERVAL;
        for rank in 0..self.ranking.len() {
            // Redundant peers follow each other, and would pass an urgent probe around for ever.
            if self.is_primary(rank) {
                self.send_probe(rank, rank < FOLLOWED_COUNT, environment);
            }
        }
    }

    pub(super) fn get_path_state(&self, includes_peers: bool) -> PathState {
        let upstreams = self
            .upstreams
            .values()
            .filter(|upstream| includes_peers || !upstream.spec.is_peer);
        let state = upstreams.clone().map(Upstream::get_path_state).min();
        if state == Some(PathState::Available) {
            return PathState::Available;
        }
        let origins = upstreams.clone().filter(|upstream| upstream.is_origin);
        let leaderless_origins =
            (origins.clone()).filter(|origin| origin.answered_error == Some(ProbeError::NoLeader));
        let is_majority_leaderless = 2 * leaderless_origins.count() > origins.count()
            || (upstreams.clone())
                .any(|upstream| upstream.answered_error == Some(ProbeError::NoLeaderAtMajority));
        match state.unwrap_or_default() {
            PathState::NoLeader | PathState::NoPath if is_majority_leaderless => {
                PathState::NoLeaderAtMajority
            }
            state => state,
        }
    }

    /// Whether this node has origins among its upstreams, and reaches none.
    pub(super) fn lacks_origin(&self) -> bool {
        self.upstreams.values().any(|upstream| upstream.is_origin)
            && self.get_path_state(false) == PathState::NoPath
    }

    pub(super) fn is_media_silent(&self) -> bool {
        let connected = self
            .upstreams
            .values()
            .filter(|upstream| upstream.is_connected());
        connected.map(|upstream| upstream.is_media_silent).min() == Some(true)
    }

    pub(super) fn get_next_deadline(&self, now: Instant) -> Option<Instant> {
        let silences = self
            .upstreams
            .values()
            .flat_map(Upstream::list_deadlines)
            .flatten();
        let urgent_probe = self
            .is_urgent_probe_requested
            .then_some(self.next_urgent_probe_at);
        silences
            .filter(|deadline| *deadline > now)
            .chain(urgent_probe)
            .min()
    }

    fn has_healthy_top_rank(&self) -> bool {
        self.iter_ranked()
            .take(FOLLOWED_COUNT)
            .any(|(_, upstream)| upstream.health == Health::Healthy)
    }

    fn update_health(&mut self, environment: &mut Environment) {
        let mut has_origin_failed = false;
        for (&id, upstream) in &mut self.upstreams {
            if upstream.update_health(environment.now) {
                self.is_ranking_stale = true;
                has_origin_failed |= upstream.is_origin && upstream.health == Health::Failing;
                tracing::debug!(name = &*upstream.spec.name, health = ?upstream.health, upstream.is_answer_late, upstream.is_slow, "upstream changed");
            }
            if upstream.needs_reconnect(environment.now) != upstream.is_reconnecting {
                upstream.is_reconnecting = !upstream.is_reconnecting;
                environment.push_action(Action::SetReconnecting(id, upstream.is_reconnecting));
            }
        }
        if has_origin_failed {
            self.probe_peers(environment);
        }
    }

    /// The fetches at a failed origin go to a peer next, which may have failed since its last idle probe.
    fn probe_peers(&mut self, environment: &mut Environment) {
        for rank in 0..self.ranking.len() {
            if self.upstreams[&self.ranking[rank]].spec.is_peer {
                self.send_probe(rank, true, environment);
            }
        }
    }

    fn send_probe(&mut self, rank: usize, urgent: bool, environment: &mut Environment) {
        let (id, now) = (self.ranking[rank], environment.now);
        let Some(upstream) = self.upstreams.get_mut(&id) else {
            return;
        };
        self.probe_count += 1;
        if !upstream.register_probe(self.probe_count, now) {
            return;
        }
        let load = self
            .load_report
            .as_ref()
            .filter(|_| now >= upstream.next_report_at)
            .map(|report| {
                upstream.next_report_at = now + REPORT_INTERVAL;
                LoadReport {
                    requests_table: rank == 0
                        || (rank < FOLLOWED_COUNT && now >= self.table_due_at),
                    ..report.clone()
                }
            });
        environment.push_action(Action::SendProbe(
            id,
            Probe {
                id: self.probe_count,
                urgent,
                pauses_rewinds: environment.pauses_rewinds,
                applied: environment.shared.get_applied_prefix(),
                load,
            },
        ));
    }
}
