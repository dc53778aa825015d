//! A shield gets each part from an origin once. It hedges to its peers, and never cancels a fetch
//! from an origin, whose bytes may already be on their way.

use std::time::{Duration, Instant};

use livetier_wire::Priority;

use super::{Policy, REWIND_BATCH_SIZE, choose_candidate};
use crate::engine::{
    Environment, TICKS_PER_SWEEP, UpstreamId, UpstreamSpec,
    estimator::MARGIN,
    job::{Attempt, Job, MAX_ATTEMPTS},
    upstream::{Health, ORIGIN_GRACE, Upstream},
    upstreams::Upstreams,
};

const TICKS_PER_IDLE_PROBE: u64 = 20;
/// An origin whose answer is this late has failed, whatever the load of this machine.
const MAX_ORIGIN_SILENCE: Duration = Duration::from_millis(500);
/// The wait for a live part from an origin that answers. The part then still arrives within 1 s.
const SLOW_ORIGIN_WAIT: Duration = Duration::from_millis(550);
/// Below this round trip, neither a retransmission nor TCP slow start delays a part noticeably.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(30);

pub(super) struct ShieldPolicy;

impl Policy for ShieldPolicy {
    fn has_followers(&self) -> bool {
        true
    }

    fn is_origin(&self, spec: &UpstreamSpec) -> bool {
        !spec.is_peer
    }

    fn list_further_feeds(&self, upstreams: &Upstreams) -> [Option<UpstreamId>; 2] {
        select_redundant_peers(upstreams)
    }

    /// The edges' probes wait for the next probe of a primary upstream.
    fn get_probe_period(&self, upstream: &Upstream, is_primary: bool) -> u64 {
        match is_primary {
            true => 1,
            false if upstream.is_followed => TICKS_PER_SWEEP,
            false => TICKS_PER_IDLE_PROBE,
        }
    }

    /// One peer is asked before a second origin, and the others after it: they may all be waiting
    /// for the same origin.
    fn choose_upstream(
        &self,
        job: &Job,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<UpstreamId> {
        let origin_attempt = job.find_origin_attempt(upstreams);
        let is_repetition = job.has_used_origin || origin_attempt.is_some();
        let has_asked_peer = origin_attempt.is_some()
            && (job.iter_attempts(upstreams)).any(|(_, upstream)| upstream.spec.is_peer);
        let awaits_second_origin = has_asked_peer
            && origin_attempt.is_some_and(|(_, origin)| origin.is_answer_late)
            && (upstreams.iter_ranked()).any(|(_, other)| other.is_origin && is_answering(other));
        // A peer that needs a second origin fetch must make its own.
        let may_use_origins =
            !is_repetition || (job.may_use_peers && !(job.is_reading_disk && job.has_used_origin));
        let may_use_remote = job.priority != Priority::Rewind
            || job.has_used_origin
            || (origin_attempt.is_some() && job.is_impaired(upstreams))
            || (upstreams.iter_ranked())
                .all(|(_, upstream)| upstream.spec.is_remote || upstream.is_impaired());
        let is_allowed = |upstream: &Upstream| match upstream.spec.is_peer {
            true => {
                job.may_use_peers
                    && (may_use_remote || !upstream.spec.is_remote)
                    && !awaits_second_origin
                    && !(upstream.is_answer_late && origin_attempt.is_some())
            }
            false => {
                may_use_origins
                    && origin_attempt.is_none_or(|first| {
                        may_repeat_origin_fetch(job, first, upstream, upstreams, environment)
                    })
            }
        };
        choose_candidate(job, upstreams, is_allowed, |upstream| {
            (
                is_repetition && !has_asked_peer && upstream.is_origin,
                (job.priority == Priority::Rewind).then(|| count_rewind_batches(upstream)),
            )
        })
    }

    fn get_min_hedge_wait(
        &self,
        _: &Job,
        _: &Upstream,
        _: &Upstreams,
        _: Instant,
    ) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    fn choose_replaced_attempt(&self, job: &Job, upstreams: &Upstreams) -> Option<usize> {
        let attempts = job.attempts.iter();
        let attempt_count = attempts.filter(|attempt| !attempt.is_redundant).count();
        let index = job.attempts.iter().position(|attempt| {
            (upstreams.get(attempt.upstream))
                .is_none_or(|upstream| upstream.spec.is_peer && !attempt.is_redundant)
        });
        index.filter(|_| attempt_count >= MAX_ATTEMPTS)
    }

    fn start_parallel_attempts(
        &self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        for peer in select_redundant_peers(upstreams).into_iter().flatten() {
            if job.attempts.iter().all(|attempt| attempt.upstream != peer) {
                job.add_attempt(peer, true, upstreams, environment);
            }
        }
    }

    fn close_parallel_attempts(&self, _: &mut Job, _: &Upstreams, _: &mut Environment) {}

    fn may_move_held_job(&self, job: &Job, upstreams: &Upstreams) -> bool {
        job.find_origin_attempt(upstreams).is_none()
    }
}

/// Returns a local and a remote peer that also supply every live part, if the origin is distant.
/// There, detecting a fault and then fetching through TCP slow start takes longer than players can
/// wait. The remote peer is outside the origin's region if possible.
fn select_redundant_peers(upstreams: &Upstreams) -> [Option<UpstreamId>; 2] {
    let Some((_, origin)) = upstreams
        .iter_ranked()
        .find(|(_, upstream)| upstream.is_origin && upstream.min_round_trip.is_some())
        .filter(|(_, origin)| origin.min_round_trip >= Some(MIN_DISTANT_ROUND_TRIP))
    else {
        return [None; 2];
    };
    [false, true].map(|is_remote| {
        let peers = upstreams.iter_ranked().skip(1).filter(|(_, upstream)| {
            upstream.spec.is_peer && upstream.spec.is_remote == is_remote && !upstream.is_impaired()
        });
        let best = peers.min_by_key(|(_, peer)| peer.spec.region == origin.spec.region);
        best.map(|(id, _)| id)
    })
}

/// A second origin fetch needs evidence that the first origin is at fault, and not this shield or
/// its network: `other` must have answered probes meanwhile.
fn may_repeat_origin_fetch(
    job: &Job,
    (attempt, origin): (&Attempt, &Upstream),
    other: &Upstream,
    upstreams: &Upstreams,
    environment: &Environment,
) -> bool {
    let now = environment.now;
    let Some((due_at, answering_since)) = job.due_at.zip(other.answering_since) else {
        return false;
    };
    let is_starved = now < environment.starved_until;
    // After an outage of this shield, its long connections resume at different times.
    let is_distant = origin.min_round_trip >= Some(MIN_DISTANT_ROUND_TRIP);
    let answering_wait = extend_wait(MARGIN, [is_starved && is_distant]);
    if now < (answering_since + answering_wait).max(attempt.started_at + MARGIN)
        || other.is_answer_late
    {
        return false;
    }
    let has_peer = job.attempts.iter().any(|attempt| {
        upstreams
            .get(attempt.upstream)
            .is_some_and(|peer| peer.spec.is_peer && is_answering(peer))
    });
    // A fetch that a new connection has held meets slow start later, which only a long path notices.
    let is_in_slow_start = origin.is_in_slow_start(match is_distant {
        true => attempt.started_at,
        false => attempt.transfer_start.instant,
    });
    let is_live = attempt.priority == Priority::Live;
    let has_failed = match origin.is_answer_late {
        false => origin.health > other.health.max(Health::Unknown),
        true => {
            let min_silence = match has_peer || is_starved {
                true => MAX_ORIGIN_SILENCE + origin.get_link_round_trip(),
                false => ORIGIN_GRACE,
            };
            let last_byte_at = match is_live {
                true => origin.last_live_byte_at,
                false => origin.last_bulk_byte_at,
            };
            origin.get_silence_duration(now) >= extend_wait(min_silence, [is_in_slow_start])
                && now >= last_byte_at + ORIGIN_GRACE
        }
    };
    if has_failed {
        return now >= due_at + MARGIN;
    }
    let start = if is_live {
        due_at
    } else {
        job.last_progress_at
    };
    // A peer that has not supplied a live part by then is probably waiting for the same origin, unless
    // this shield's own link delays both.
    let awaits_peer = has_peer && (!is_live || job.has_origin_share);
    let reasons = [awaits_peer, !is_live, is_starved || is_in_slow_start];
    let wait = extend_wait(SLOW_ORIGIN_WAIT, reasons) + origin.get_link_round_trip();
    !job.is_progressing && now >= start.max(attempt.started_at) + wait
}

fn is_answering(upstream: &Upstream) -> bool {
    upstream.health == Health::Healthy && !upstream.is_answer_late
}

/// Each reason that holds makes the delay weaker evidence or less costly, and quadruples `wait`.
fn extend_wait<const COUNT: usize>(wait: Duration, reasons: [bool; COUNT]) -> Duration {
    wait * 4u32.pow(reasons.into_iter().map(u32::from).sum())
}

/// Returns `usize::MAX` for an upstream that is to get rewinds only by its rank.
fn count_rewind_batches(upstream: &Upstream) -> usize {
    let is_local_parent = !upstream.spec.is_peer && !upstream.spec.is_remote;
    let is_sound = upstream.health == Health::Healthy && !upstream.is_slow;
    match is_local_parent && upstream.is_followed && is_sound {
        true => upstream.count_rewinds() / REWIND_BATCH_SIZE,
        false => usize::MAX,
    }
}
