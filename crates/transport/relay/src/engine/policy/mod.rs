//! What an edge and a shield decide differently.

mod edge;
mod shield;

use std::time::{Duration, Instant};

use super::{
    Environment, RelayRole, UpstreamId, UpstreamSpec,
    job::Job,
    upstream::{Health, Upstream},
    upstreams::Upstreams,
};

/// This many open rewinds are a burst, which several upstreams share. The TCP window of one carries
/// only about 200 Mbit/s over a round trip of 160 ms.
pub(super) const REWIND_BATCH_SIZE: usize = 32;

pub(super) trait Policy: Sync {
    /// Whether other relays follow this one. It then keeps a backlog of records for them, prefetches
    /// every published stream, and writes each part to its disk.
    fn has_followers(&self) -> bool;

    fn is_origin(&self, spec: &UpstreamSpec) -> bool;

    /// Returns the upstreams beyond the best two that are followed although nothing has failed.
    fn list_further_feeds(&self, upstreams: &Upstreams) -> [Option<UpstreamId>; 2];

    /// Returns the ticks between two probes of `upstream`, which is one of the regularly followed
    /// ones if `is_primary`.
    fn get_probe_period(&self, upstream: &Upstream, is_primary: bool) -> u64;

    /// Chooses the upstream of a further attempt.
    fn choose_upstream(
        &self,
        job: &Job,
        upstreams: &Upstreams,
        environment: &Environment,
    ) -> Option<UpstreamId>;

    /// Returns for how long after its commit a live part may be missing at no fault of its upstream,
    /// or `None` if `job` must not be hedged to `target` now.
    fn get_min_hedge_wait(
        &self,
        job: &Job,
        target: &Upstream,
        upstreams: &Upstreams,
        now: Instant,
    ) -> Option<Duration>;

    /// Returns the index of the attempt that a hedge replaces, if any.
    fn choose_replaced_attempt(&self, job: &Job, upstreams: &Upstreams) -> Option<usize>;

    /// Returns the upstream of a redundant attempt that must accompany the one that `job` has just
    /// started at `target`.
    fn choose_companion(
        &self,
        _job: &Job,
        _target: UpstreamId,
        _: &Upstreams,
        _now: Instant,
    ) -> Option<UpstreamId> {
        None
    }

    /// Whether the attempt at `index`, which a hedge to `target` replaces, continues as its companion.
    fn may_become_companion(
        &self,
        _job: &Job,
        _index: usize,
        _target: UpstreamId,
        _: &Upstreams,
    ) -> bool {
        false
    }

    /// Holds a prefetch at further upstreams, where a hedge would come too late.
    fn start_parallel_attempts(
        &self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    );

    /// Closes those attempts of a held prefetch that have become unnecessary.
    fn close_parallel_attempts(
        &self,
        job: &mut Job,
        upstreams: &Upstreams,
        environment: &mut Environment,
    );

    /// Whether the held attempts of `job` may be replaced by one at a better upstream.
    fn may_move_held_job(&self, job: &Job, upstreams: &Upstreams) -> bool;
}

pub(super) fn select_policy(role: RelayRole) -> &'static dyn Policy {
    match role {
        RelayRole::Edge => &edge::EdgePolicy,
        RelayRole::Shield => &shield::ShieldPolicy,
    }
}

/// Returns the best allowed upstream at which `job` has no attempt. Those that have not failed it
/// come first, then those with the lowest `get_cost`, and then the ranking decides.
fn choose_candidate<Cost: Ord>(
    job: &Job,
    upstreams: &Upstreams,
    is_allowed: impl Fn(&Upstream) -> bool,
    get_cost: impl Fn(&Upstream) -> Cost,
) -> Option<UpstreamId> {
    let candidates = upstreams.iter_ranked().filter(|(id, upstream)| {
        upstream.is_connected()
            && (job.attempts.is_empty() || upstream.health <= Health::Leaderless)
            && job.attempts.iter().all(|attempt| attempt.upstream != *id)
            && is_allowed(upstream)
    });
    let best = candidates.min_by_key(|(id, upstream)| {
        let tried_index = job.tried_upstreams.iter().position(|tried| tried == id);
        (
            tried_index.is_some() || upstream.health >= Health::Failing,
            tried_index,
            get_cost(upstream),
        )
    });
    best.map(|(id, _)| id)
}
