//! The hedging rule: a fetch that does not progress waits for as long as the alternative takes at least.
//!
//! A fetch from an upstream that is known to be impaired does not wait. Every other hedge is charged to a budget.

use std::time::{Duration, Instant};

use livetier_wire::Priority;

use super::{
    Environment, UpstreamId,
    estimator::{CHECK_INTERVAL, Estimator, MARGIN},
    job::Job,
    retry_budget::RetryBudget,
    upstream::Upstream,
    upstreams::Upstreams,
};

/// General slowness raises the wait of a live fetch up to this.
const MAX_USUAL_WAIT: Duration = Duration::from_millis(400);
/// The wait below live priority. A shorter one would cancel bytes that a shield has already queued,
/// and a longer one would leave the alternative too little of a viewer's 1 s.
const BULK_WAIT: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct Hedger {
    /// Over all upstreams, because it mostly depends on this node's link and on the parts' sizes.
    live_fetch_duration: Estimator,
    live_budget: RetryBudget,
    /// Also pays for retries. It is separate so that a rewind surge cannot prevent a live hedge.
    pub(super) bulk_budget: RetryBudget,
    /// Shared by all overdue jobs, because a check of a live one visits the others.
    next_check_at: Option<Instant>,
}

impl Hedger {
    /// Returns `None` while the job only waits for its part to be committed.
    pub(super) fn get_check_time(
        &mut self,
        job: &Job,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<Instant> {
        if job.attempts.is_empty() && !job.is_reading_disk {
            return Some(now + 2 * CHECK_INTERVAL);
        }
        let start = get_response_time(job, upstreams)?;
        let (earliest, is_urgent) = match (job.priority, is_stalled(job, upstreams)) {
            (_, true) => (start + CHECK_INTERVAL, true),
            // A hedge must not delay the check at which a second origin becomes due.
            (Priority::Live, false) if job.hedge_count > 0 => (now, true),
            (Priority::Live, false) => (start + MARGIN, true),
            (_, false) => (start.max(job.last_progress_at) + BULK_WAIT, false),
        };
        self.next_check_at.take_if(|instant| *instant <= now);
        Some(match is_urgent {
            _ if earliest > now => earliest,
            true => *self.next_check_at.get_or_insert(now + CHECK_INTERVAL),
            false => now + BULK_WAIT,
        })
    }

    /// Starts a further fetch for `job`, which does not progress, if the rule and the budget allow it.
    pub(super) fn start_hedge_if_due(
        &mut self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        let policy = environment.policy;
        let Some(target) = policy.choose_upstream(job, upstreams, environment) else {
            return;
        };
        let hedge_time = self.get_hedge_time(job, target, upstreams, environment);
        if hedge_time.is_none_or(|instant| environment.now < instant) {
            return;
        }
        if job.is_impaired(upstreams) || self.select_budget(job).try_acquire_retry() {
            let replaced_index = policy.choose_replaced_attempt(job, upstreams);
            job.start_hedge(target, replaced_index, upstreams, environment);
        }
    }

    /// Learns from the attempt at `index`, which has completed `job`. If it was quick, each upstream
    /// that it overtook is charged with the time that it had, and with that of the replacement.
    pub(super) fn record_success(
        &mut self,
        job: &Job,
        index: usize,
        upstreams: &mut Upstreams,
        now: Instant,
    ) {
        self.live_budget.record_completed_fill();
        self.bulk_budget.record_completed_fill();
        let attempt = &job.attempts[index];
        let Some(due_at) = job.due_at.filter(|_| attempt.priority == Priority::Live) else {
            return;
        };
        let duration = now.saturating_duration_since(attempt.get_response_time(due_at, upstreams));
        let winner = upstreams.get(attempt.upstream);
        let round_trip = winner.and_then(|winner| winner.min_round_trip);
        let expected = MARGIN + 2 * round_trip.unwrap_or_default();
        if duration < expected {
            for &(id, wait) in &job.slow_upstreams {
                if let Some(upstream) = upstreams.get_mut(id).filter(|_| id != attempt.upstream) {
                    // The loss against a near upstream does not show that a distant one is faster.
                    let delay = wait + (now - attempt.transfer_start.instant);
                    upstream.record_slow_fetch(delay.min(2 * expected), now);
                }
            }
        }
        (self.live_fetch_duration).add_sample(duration.min(MAX_USUAL_WAIT));
    }

    /// Lets hedges and retries resume while no fill completes.
    pub(super) fn refill_budgets(&mut self) {
        self.live_budget.refill_one_retry();
        self.bulk_budget.refill_one_retry();
    }

    /// Returns when `job` is to be hedged to `target`, or `None` while the policy forbids that.
    fn get_hedge_time(
        &self,
        job: &Job,
        target: UpstreamId,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<Instant> {
        let (target, now) = (upstreams.get(target)?, environment.now);
        let min_wait = (environment.policy).get_min_hedge_wait(job, target, upstreams, now)?;
        let start = get_response_time(job, upstreams)?;
        let idle_since = start.max(job.last_progress_at);
        if is_stalled(job, upstreams) && is_better(target, job, upstreams) {
            return Some(idle_since + CHECK_INTERVAL);
        }
        // The policy has already waited for a slow origin, however many peers were asked meanwhile.
        if job.priority == Priority::Live
            && target.is_origin
            && (job.find_origin_attempt(upstreams))
                .is_some_and(|(_, origin)| !origin.is_answer_late)
        {
            return Some(now);
        }
        let backoff = job.hedge_count.saturating_sub(1).clamp(1, 4);
        Some(match job.priority {
            Priority::Live => (start + self.get_usual_wait() * backoff)
                .max(job.due_at? + MARGIN + min_wait.max(target.estimate_min_fetch_duration())),
            Priority::Join | Priority::Rewind => idle_since + BULK_WAIT * backoff,
        })
    }

    fn get_usual_wait(&self) -> Duration {
        let estimator = &self.live_fetch_duration;
        let wait = estimator.mean().map(|mean| mean + estimator.get_margin());
        wait.unwrap_or(MAX_USUAL_WAIT).min(MAX_USUAL_WAIT)
    }

    fn select_budget(&mut self, job: &Job) -> &mut RetryBudget {
        match job.priority {
            Priority::Live => &mut self.live_budget,
            Priority::Join | Priority::Rewind => &mut self.bulk_budget,
        }
    }
}

/// Returns when the first byte of the newest attempt can arrive, or `None` if the part is not due.
fn get_response_time(job: &Job, upstreams: &Upstreams) -> Option<Instant> {
    let due_at = job.due_at?;
    let attempt = job.get_newest_attempt();
    Some(attempt.map_or(due_at, |attempt| {
        attempt.get_response_time(due_at, upstreams)
    }))
}

/// Whether there is evidence against every upstream of `job`. Below live priority, a late probe
/// answer is enough: its viewer's 1 s may have to cover two failures on a long path.
pub(super) fn is_stalled(job: &Job, upstreams: &Upstreams) -> bool {
    job.is_impaired(upstreams)
        || (job.priority != Priority::Live
            && !job.is_reading_disk
            && (job.iter_attempts(upstreams)).all(|(_, upstream)| upstream.is_answer_late))
}

/// Without a quorum every upstream is impaired, but one that answers still has the window.
fn is_better(target: &Upstream, job: &Job, upstreams: &Upstreams) -> bool {
    !(target.is_impaired() || target.is_answer_late)
        || (job.iter_attempts(upstreams)).all(|(_, used)| used.health > target.health)
}
