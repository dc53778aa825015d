//! An edge keeps one fetch for each part. Its shields are near, so moving a fetch costs little.

use std::time::{Duration, Instant};

use livetier_wire::Priority;

use super::{Policy, REWIND_BATCH_SIZE, choose_candidate};
use crate::engine::{
    Environment, MAX_CONFIRMATION_AGE, TICKS_PER_SWEEP, UpstreamId, UpstreamSpec,
    job::{Job, MAX_ATTEMPTS},
    upstream::{Health, Upstream},
    upstreams::{FOLLOWED_COUNT, Upstreams},
};

/// Probes carry the edge's load report. Any shield may supply the region's table, and viewers are
/// steered off an edge whose report there is 800 ms old.
const TICKS_PER_REMOTE_PROBE: u64 = 9;

pub(super) struct EdgePolicy;

/// Divides a burst of rewinds among the region's shields by rendezvous hashing. All edges then ask the
/// same shield for a segment, so a region fetches it from the origins or reads it from disk only once.
struct RewindBurst {
    /// A shield with more open rewinds is slower than the others, and passes its share on.
    max_rewind_count: usize,
}

impl RewindBurst {
    fn detect(job: &Job, upstreams: &Upstreams) -> Option<Self> {
        let shields = upstreams.iter_ranked().map(|(_, upstream)| upstream);
        let counts = (shields.filter(|upstream| is_usable(upstream))).map(Upstream::count_rewinds);
        let is_burst =
            job.priority == Priority::Rewind && counts.clone().sum::<usize>() >= REWIND_BATCH_SIZE;
        let min_count = is_burst.then(|| counts.min())??;
        Some(Self {
            max_rewind_count: 2 * min_count + REWIND_BATCH_SIZE,
        })
    }

    fn is_excluded(&self, upstream: &Upstream) -> bool {
        !is_usable(upstream) || upstream.count_rewinds() > self.max_rewind_count
    }
}

impl Policy for EdgePolicy {
    fn has_followers(&self) -> bool {
        false
    }

    fn is_origin(&self, _: &UpstreamSpec) -> bool {
        false
    }

    fn list_further_feeds(&self, _: &Upstreams) -> [Option<UpstreamId>; 2] {
        [None; 2]
    }

    fn get_probe_period(&self, upstream: &Upstream, is_primary: bool) -> u64 {
        match is_primary {
            true => FOLLOWED_COUNT as u64,
            false if upstream.spec.is_remote && !upstream.is_followed => TICKS_PER_REMOTE_PROBE,
            false => TICKS_PER_SWEEP,
        }
    }

    fn choose_upstream(
        &self,
        job: &Job,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<UpstreamId> {
        let (now, key) = (environment.now, job.fill.key());
        let length = job.header.map(|header| header.length);
        if job.priority == Priority::Rewind
            && job.attempts.is_empty()
            && job.tried_upstreams.is_empty()
            && let Some(id) = (environment.throttle).select_shield(key, length, upstreams, now)
        {
            return Some(id);
        }
        // A region's overload must not spread to the others. Without one, a shield that refuses may
        // have no origin, and its peers fetch a part a second time only for an edge.
        let is_spread = is_rewind_in_overload(job, upstreams, now);
        let has_refused =
            |id| !is_spread && job.attempts.is_empty() && job.tried_upstreams.contains(&id);
        let may_use_remote = job.priority != Priority::Rewind
            || upstreams.iter_ranked().all(|(id, upstream)| {
                upstream.spec.is_remote || upstream.is_impaired() || has_refused(id)
            });
        let burst = RewindBurst::detect(job, upstreams);
        choose_candidate(
            job,
            upstreams,
            |upstream| may_use_remote || !upstream.spec.is_remote,
            |upstream| {
                let is_excluded = (burst.as_ref()).is_none_or(|burst| burst.is_excluded(upstream));
                (
                    is_spread && now < upstream.overloaded_until,
                    is_excluded,
                    (job.priority != Priority::Live).then(|| upstream.refuses_until.max(now)),
                    (!is_excluded).then(|| upstream.hash_part(key)),
                )
            },
        )
    }

    /// A record outruns its part by a round trip to the origins if one packet is lost, and the
    /// region's other shields may then lack the part too.
    ///
    /// All edges of a region leave it together, so they give its shields two round trips to the other
    /// region to repair a delay with their own hedges.
    ///
    /// In an overload, a hedge would only move a rewind between queues, and a live part can wait
    /// behind the previous key frames on the link of any overloaded shield.
    fn get_min_hedge_wait(
        &self,
        job: &Job,
        target: &Upstream,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<Duration> {
        let answering = (job.iter_attempts(upstreams))
            .filter(|(_, upstream)| upstream.health <= Health::Leaderless)
            .map(|(_, upstream)| upstream.get_origin_round_trip());
        let Some(origin_round_trip) = answering.max() else {
            return Some(Duration::ZERO);
        };
        let is_target_no_faster =
            now < target.overloaded_until && now < job.last_progress_at + MAX_CONFIRMATION_AGE;
        let leaves_region = target.spec.is_remote
            && (job.iter_attempts(upstreams)).all(|(_, upstream)| !upstream.spec.is_remote);
        let remote_wait = target.min_round_trip.unwrap_or_default() * 2 * u32::from(leaves_region);
        (!is_target_no_faster && !is_rewind_in_overload(job, upstreams, now))
            .then_some(origin_round_trip.max(remote_wait))
    }

    /// A hedge resumes from the offset of the fetch that it replaces, so a mistaken one transfers
    /// nothing twice. Hedges after the first run beside fetches from failing shields.
    fn choose_replaced_attempt(&self, job: &Job, upstreams: &Upstreams) -> Option<usize> {
        let attempts = job.attempts.iter().enumerate();
        let attempts = attempts.filter(|(_, attempt)| !attempt.is_redundant);
        let oldest = attempts.clone().next();
        let answering = attempts.clone().rfind(|(_, attempt)| {
            (upstreams.get(attempt.upstream)).is_some_and(|used| used.health <= Health::Unknown)
        });
        let replaced = match job.hedge_count {
            0 => oldest,
            _ => answering.or(oldest.filter(|_| attempts.count() >= MAX_ATTEMPTS)),
        };
        replaced.map(|(index, _)| index)
    }

    /// A few retransmissions on the path to the origins make all of the region's shields seem slow or
    /// silent. They then still deliver sooner than an idle connection to another region.
    fn choose_companion(
        &self,
        job: &Job,
        target: UpstreamId,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<UpstreamId> {
        let is_remote = |id| upstreams.get(id).is_some_and(|used| used.spec.is_remote);
        let is_needed = job.priority == Priority::Live
            && is_remote(target)
            && (job.attempts.iter()).all(|attempt| is_remote(attempt.upstream));
        let mut candidates = upstreams.iter_ranked().filter(|_| is_needed);
        let companion = candidates.find(|(_, upstream)| {
            let has_confirmed = upstream.min_round_trip.is_some();
            !upstream.spec.is_remote
                && has_confirmed
                && !upstream.is_down(now)
                && now >= upstream.suspect_until
        });
        companion.map(|(id, _)| id)
    }

    /// A new fetch from the region would wait behind the cancelled bytes of this one.
    fn may_become_companion(
        &self,
        job: &Job,
        index: usize,
        target: UpstreamId,
        upstreams: &Upstreams,
    ) -> bool {
        let attempt = &job.attempts[index];
        attempt.priority == Priority::Live
            && job.attempts.len() == 1
            && (upstreams.get(target)).is_some_and(|target| target.spec.is_remote)
            && (upstreams.get(attempt.upstream))
                .is_some_and(|used| !used.spec.is_remote && !used.is_impaired())
    }

    fn start_parallel_attempts(
        &self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if let Some(standby) = find_standby(upstreams, environment.now) {
            job.start_attempt(standby, upstreams, environment);
        }
    }

    fn close_parallel_attempts(
        &self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        if let Some(index) = job.attempts.iter().position(|attempt| attempt.is_redundant) {
            let best = upstreams.iter_ranked().next();
            let companion = upstreams.get(job.attempts[index].upstream);
            if best.zip(companion).is_some_and(|((_, best), companion)| {
                !best.spec.is_remote && companion.health <= Health::Unknown
            }) {
                let mut companion = job.attempts.remove(index);
                companion.is_redundant = false;
                job.close_attempts(environment);
                job.attempts.push(companion);
            }
        } else if job.attempts.len() > 1 && find_standby(upstreams, environment.now).is_none() {
            let index = usize::from(!upstreams.is_impaired(job.attempts[0].upstream));
            job.close_attempt(index, environment);
        }
    }

    /// The limit keeps general slowness from multiplying the requests.
    fn may_move_held_job(&self, job: &Job, _: &Upstreams) -> bool {
        job.move_count + 1 < MAX_ATTEMPTS
    }
}

fn is_usable(upstream: &Upstream) -> bool {
    !upstream.spec.is_remote && upstream.health == Health::Healthy && !upstream.is_slow
}

fn is_rewind_in_overload(job: &Job, upstreams: &Upstreams, now: Instant) -> bool {
    job.priority == Priority::Rewind
        && (upstreams.iter_ranked()).any(|(_, upstream)| now < upstream.overloaded_until)
}

/// When failures have left the region with one shield, returns the remote shield from which to fetch
/// live parts as well. An idle long path would need about 1 s of TCP slow start.
fn find_standby(upstreams: &Upstreams, now: Instant) -> Option<UpstreamId> {
    let mut ranked = upstreams.iter_ranked();
    let ((_, best), (id, second)) = (ranked.next()?, ranked.next()?);
    let has_local_failure =
        ranked.any(|(_, upstream)| !upstream.spec.is_remote && upstream.is_down(now));
    // Shields that return together become healthy at slightly different times.
    let is_needed = has_local_failure && best.is_stable(now) && !best.spec.is_remote;
    (is_needed && second.spec.is_remote && !second.is_impaired()).then_some(id)
}
