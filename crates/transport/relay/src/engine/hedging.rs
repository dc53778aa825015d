//! Decides when a fill is next checked for a hedge, from the measured duration of live fetches.

use std::time::{Duration, Instant};

use livetier_wire::Priority;

use super::{
    estimator::Estimator,
    job::{Attempt, IMPAIRED_IDLE_TIMEOUT, Job},
    upstreams::Upstreams,
};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(120);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Longer than a shield queues a rewind, or a hedge would cancel bytes that are already in transit.
/// It leaves a second upstream time to start within the 1 s that a viewer is promised.
const REWIND_HEDGE_DELAY: Duration = Duration::from_millis(600);
const JOIN_HEDGE_DELAY: Duration = Duration::from_millis(750);
/// The pause after every upstream has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct HedgePolicy {
    live_fetch_duration: Estimator,
}

impl HedgePolicy {
    /// Returns `None` while the job only waits for its part to be committed.
    pub(super) fn get_check_delay(
        &self,
        job: &Job,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<Duration> {
        let has_alternative = upstreams.iter_ranked().next().is_some_and(|(_, best)| {
            // Without a quorum every upstream is impaired, but one that answers still has the window.
            let is_worse = |attempt: &Attempt| {
                upstreams
                    .get(attempt.upstream)
                    .is_none_or(|used| used.health > best.health)
            };
            !best.is_impaired() || job.attempts.iter().all(is_worse)
        });
        match job.get_newest_attempt() {
            None if job.is_reading_disk && job.priority == Priority::Live => Some(MIN_HEDGE_DELAY),
            None if job.is_reading_disk => Some(REWIND_HEDGE_DELAY),
            None => Some(RETRY_DELAY),
            Some(_) if job.due_at.is_none() => None,
            Some(attempt) if has_alternative && job.is_impaired(upstreams) => {
                let elapsed = now - job.due_at?.max(attempt.started_at);
                Some(
                    IMPAIRED_IDLE_TIMEOUT
                        + get_request_delay(job, attempt, upstreams).saturating_sub(elapsed),
                )
            }
            Some(attempt) => Some(self.get_hedge_delay(job, attempt, upstreams)),
        }
    }

    /// Learns from the attempt that completed `job`, and penalizes the upstreams that it overtook.
    pub(super) fn record_success(
        &mut self,
        job: &Job,
        index: usize,
        upstreams: &mut Upstreams,
        now: Instant,
    ) {
        let attempt = &job.attempts[index];
        let Some(due_at) = job.due_at.filter(|_| attempt.priority == Priority::Live) else {
            return;
        };
        let duration = now - due_at.max(attempt.started_at);
        let hedge_delay = self.get_hedge_delay(job, attempt, upstreams);
        if duration < hedge_delay {
            for &id in job
                .slow_upstreams
                .iter()
                .filter(|id| **id != attempt.upstream)
            {
                upstreams
                    .get_mut(id)
                    .into_iter()
                    .for_each(|upstream| upstream.record_slow_fetch(now));
            }
        }
        self.live_fetch_duration.add_sample(
            duration
                .saturating_sub(get_request_delay(job, attempt, upstreams))
                .min(MAX_HEDGE_DELAY),
        );
    }

    /// The time after which `attempt` is judged by its progress.
    fn get_hedge_delay(&self, job: &Job, attempt: &Attempt, upstreams: &Upstreams) -> Duration {
        let delay = match attempt.priority {
            // The origin's failure has raised the measured durations, and the peer may have failed with it.
            Priority::Live if job.is_peer_replacing_origin(attempt, upstreams) => MIN_HEDGE_DELAY,
            Priority::Live => self
                .live_fetch_duration
                .get_upper_bound(MIN_HEDGE_DELAY)
                .unwrap_or(MAX_HEDGE_DELAY)
                .min(MAX_HEDGE_DELAY),
            Priority::Join => JOIN_HEDGE_DELAY,
            Priority::Rewind => REWIND_HEDGE_DELAY,
        };
        delay * job.hedge_count.saturating_sub(1).clamp(1, 4)
            + get_request_delay(job, attempt, upstreams)
    }
}

/// The round trip that a fetch needs before its first byte, unless it was held upstream already.
fn get_request_delay(job: &Job, attempt: &Attempt, upstreams: &Upstreams) -> Duration {
    let round_trip = upstreams
        .get(attempt.upstream)
        .map(|upstream| upstream.get_link_round_trip());
    let held = job
        .due_at
        .map(|due_at| due_at.saturating_duration_since(attempt.started_at));
    round_trip
        .unwrap_or_default()
        .saturating_sub(held.unwrap_or_default())
}
