//! Chooses the upstream of a fill's next fetch, and decides whether that fetch is worth starting.

use std::time::{Duration, Instant};

use livetier_wire::Priority;

use super::{
    Environment, UpstreamId,
    job::{Attempt, Job},
    upstream::{Health, MIN_SILENCE_MARGIN, Upstream},
    upstreams::Upstreams,
};

/// The time before a shield asks a second origin while the first answers its probes.
/// It is doubled below live priority.
const SLOW_ORIGIN_DELAY: Duration = Duration::from_secs(1);
/// The same for a live part that no peer is asked for. The part then still arrives within 1 s.
const PEERLESS_ORIGIN_DELAY: Duration = Duration::from_millis(550);
/// An origin that has been silent for less than this may only be busy.
const MIN_ORIGIN_SILENCE: Duration = Duration::from_millis(320);
/// An origin that has been silent for this long has failed, whatever the jitter of the others' answers
/// and the load of this machine.
const CONCLUSIVE_SILENCE: Duration = Duration::from_millis(500);
/// An edge leaves a slow local shield for a distant one this long after the shield's round trip to the origins.
const REMOTE_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// An upstream gets this many rewinds more than the other followed one. A burst thus uses two TCP
/// windows, of which one carries only about 200 Mbit/s over a round trip of 160 ms.
const REWIND_BATCH_SIZE: usize = 32;
/// An edge hedges to an overloaded shield only after this long without a byte. On a saturated link, a
/// part can wait for most of that behind the previous key frames.
const OVERLOAD_IDLE_TIMEOUT: Duration = Duration::from_millis(500);

impl Job {
    /// While a shield sheds load, an edge spreads its rewinds over the region's shields, also those
    /// whose live parts are slow. It does not hedge them, which would only move them between queues.
    fn is_rewind_in_overload(&self, upstreams: &Upstreams, environment: &Environment) -> bool {
        self.priority == Priority::Rewind
            && !environment.is_shield()
            && upstreams
                .iter_ranked()
                .any(|(_, upstream)| environment.now < upstream.overloaded_until)
    }

    /// A live part that still progresses would be no faster on the link of an overloaded shield.
    pub(super) fn is_hedge_futile(
        &self,
        target: UpstreamId,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> bool {
        let now = environment.now;
        let is_target_no_faster = !environment.is_shield()
            && now < self.last_progress_at + OVERLOAD_IDLE_TIMEOUT
            && upstreams
                .get(target)
                .is_some_and(|upstream| now < upstream.overloaded_until);
        (is_target_no_faster || self.is_rewind_in_overload(upstreams, environment))
            && self.has_answering_upstream(upstreams)
    }

    fn has_answering_upstream(&self, upstreams: &Upstreams) -> bool {
        let mut used = self
            .attempts
            .iter()
            .filter_map(|attempt| upstreams.get(attempt.upstream));
        used.any(|upstream| upstream.health <= Health::Leaderless)
    }

    /// Chooses the upstream of a further attempt.
    pub(super) fn choose_upstream(
        &self,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<UpstreamId> {
        let now = environment.now;
        let origin_attempt = self.find_origin_attempt(upstreams, environment);
        let may_use_parent = |parent| {
            origin_attempt.is_none_or(|first| {
                self.may_repeat_origin_fetch(first, parent, upstreams, environment)
            })
        };
        let has_peer_timed_out = self.has_peer_timed_out(upstreams, now);
        let prefers_peers = self.has_used_origin || origin_attempt.is_some();
        // A region's overload must not spread to the others. Without one, a shield that refuses may have
        // no origin, and its peers fetch a part a second time only for an edge.
        let is_spread = self.is_rewind_in_overload(upstreams, environment);
        let has_refused = |id| {
            !environment.is_shield()
                && !is_spread
                && self.attempts.is_empty()
                && self.tried_upstreams.contains(&id)
        };
        let may_use_remote = self.priority != Priority::Rewind
            || self.has_used_origin
            || (origin_attempt.is_some() && self.is_impaired(upstreams))
            || upstreams.iter_ranked().all(|(id, upstream)| {
                upstream.spec.is_remote || upstream.is_impaired() || has_refused(id)
            });
        let candidates = upstreams.iter_ranked().filter(|(id, upstream)| {
            let is_allowed = match upstream.spec.is_peer {
                true => self.may_use_peers,
                // A peer that needs a second origin fetch must make its own.
                false => may_use_parent(upstream) && (self.may_use_peers || !prefers_peers),
            };
            let is_usable = upstream.is_connected()
                && (self.attempts.is_empty() || upstream.health <= Health::Leaderless);
            is_allowed
                && is_usable
                && (may_use_remote || !upstream.spec.is_remote)
                && self.attempts.iter().all(|attempt| attempt.upstream != *id)
        });
        let best = candidates.min_by_key(|(id, upstream)| {
            (
                self.tried_upstreams.contains(id) || upstream.health >= Health::Failing,
                self.tried_upstreams.iter().position(|tried| tried == id),
                prefers_peers && !has_peer_timed_out && !upstream.spec.is_peer,
                is_spread.then(|| upstream.count_rewinds()),
                (self.priority != Priority::Live && !environment.is_shield())
                    .then(|| upstream.refuses_until.max(now)),
                (self.priority == Priority::Rewind)
                    .then(|| count_rewind_batches(upstream, environment)),
            )
        });
        best.map(|(id, _)| id)
    }

    /// Whether a live fetch from a local shield that is still sending will probably end before one
    /// from `target`, if that is distant and therefore in TCP slow start.
    pub(super) fn is_faster_than(
        &self,
        target: UpstreamId,
        upstreams: &Upstreams,
        now: Instant,
    ) -> bool {
        let is_sending = |attempt: &Attempt| {
            upstreams
                .get(attempt.upstream)
                .zip(self.due_at)
                .is_some_and(|(upstream, due_at)| {
                    !upstream.spec.is_remote
                        && !upstream.is_impaired()
                        && upstream.live_byte_count > attempt.checkpoint.link_byte_count
                        && now < due_at + upstream.get_origin_round_trip() + REMOTE_HEDGE_DELAY
                })
        };
        self.priority == Priority::Live
            && upstreams
                .get(target)
                .is_some_and(|target| target.spec.is_remote && target.is_distant())
            && self.attempts.iter().any(is_sending)
    }

    /// Returns when the silence of the origin with the open fetch will permit a second one.
    pub(super) fn get_origin_silence_deadline(
        &self,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<Instant> {
        let (_, origin) = self.find_origin_attempt(upstreams, environment)?;
        let deadline = origin.get_silence_start()? + MIN_ORIGIN_SILENCE;
        (origin.health == Health::Failing && environment.now < deadline).then_some(deadline)
    }

    /// Returns until when a live fetch that is open at a failed, near origin is left to peers. They may
    /// all wait for the same origin, so a second origin then comes before any further peer.
    pub(super) fn get_peer_deadline(&self, upstreams: &Upstreams) -> Option<Instant> {
        let mut used = (self.attempts.iter())
            .filter(|attempt| !attempt.is_redundant && self.priority == Priority::Live)
            .filter_map(|attempt| Some((attempt, upstreams.get(attempt.upstream)?)));
        let (peer_attempt, _) = used.clone().find(|(_, upstream)| upstream.spec.is_peer)?;
        let (_, origin) = (used.rfind(|(_, upstream)| !upstream.spec.is_peer))
            .filter(|(_, origin)| origin.health == Health::Failing)
            .filter(|(_, origin)| origin.min_round_trip.is_some() && !origin.is_distant())?;
        let asked_at = peer_attempt.started_at.max(self.due_at?);
        Some((origin.get_silence_start()? + CONCLUSIVE_SILENCE).max(asked_at + MIN_SILENCE_MARGIN))
    }

    fn has_peer_timed_out(&self, upstreams: &Upstreams, now: Instant) -> bool {
        (self.get_peer_deadline(upstreams)).is_some_and(|deadline| now >= deadline)
    }

    /// A second origin fetch needs evidence that the first origin is at fault, and not this shield
    /// or its network: `other` must have answered probes throughout the wait.
    fn may_repeat_origin_fetch(
        &self,
        (attempt, origin): (&Attempt, &Upstream),
        other: &Upstream,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> bool {
        let Some((due_at, answering_since)) = self.due_at.zip(other.answering_since) else {
            return false;
        };
        let last_byte_at = match attempt.priority {
            Priority::Live => origin.last_live_byte_at,
            Priority::Join | Priority::Rewind => origin.last_bulk_byte_at,
        };
        let is_only_late = origin.is_answer_late(environment.now)
            && (!origin.is_silent_for(MIN_ORIGIN_SILENCE, environment.now)
                || environment.now < last_byte_at + MIN_ORIGIN_SILENCE);
        let has_origin_failed = origin.health > other.health.max(Health::Unknown) && !is_only_late;
        // A slow election restarts `answering_since` and widens the margins below, just when parts are late.
        if has_origin_failed
            && !origin.is_distant()
            && origin.is_silent_for(CONCLUSIVE_SILENCE, environment.now)
        {
            // A peer's connection that carries other parts also moves `last_progress_at`.
            let start = match self.has_peer_timed_out(upstreams, environment.now) {
                true => attempt.started_at,
                false => attempt.started_at.max(self.last_progress_at),
            };
            let start = start.max(answering_since);
            return environment.now >= start + MIN_SILENCE_MARGIN;
        }
        let used_upstreams = self
            .attempts
            .iter()
            .filter_map(|attempt| upstreams.get(attempt.upstream));
        let peer_round_trip = used_upstreams
            .filter(|upstream| upstream.spec.is_peer && upstream.health == Health::Healthy)
            .filter(|peer| !(has_origin_failed && peer.is_answer_late(environment.now)))
            .map(Upstream::get_link_round_trip)
            .min();
        let (start, delay) = match attempt.priority {
            _ if has_origin_failed => (self.last_progress_at, other.get_silence_margin()),
            _ if self.was_progressing => return false,
            Priority::Live if peer_round_trip.is_none() => (
                due_at,
                SLOW_ORIGIN_DELAY.min(PEERLESS_ORIGIN_DELAY + other.get_link_round_trip()),
            ),
            Priority::Live => (due_at, SLOW_ORIGIN_DELAY),
            _ => (self.last_progress_at, 2 * SLOW_ORIGIN_DELAY),
        };
        // On a machine that is short of CPU, or in TCP slow start, silence is weak evidence.
        let factor = if environment.now < environment.starved_until
            || origin.is_in_slow_start(attempt.started_at)
        {
            4
        } else {
            1
        };
        let delay = peer_round_trip.map_or(delay, |round_trip| 2 * delay + round_trip);
        environment.now >= start.max(attempt.started_at) + delay * factor
            && environment.now >= answering_since + other.get_silence_margin() * factor
    }
}

/// Returns `usize::MAX` for an upstream that is to get rewinds only by its rank.
fn count_rewind_batches(upstream: &Upstream, environment: &Environment) -> usize {
    let is_parent = !upstream.spec.is_peer && (environment.is_shield() || !upstream.spec.is_remote);
    match is_parent
        && upstream.is_followed
        && upstream.health == Health::Healthy
        && !upstream.is_penalized
    {
        true => upstream.count_rewinds() / REWIND_BATCH_SIZE,
        false => usize::MAX,
    }
}
