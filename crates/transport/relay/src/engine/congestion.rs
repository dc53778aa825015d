//! Pauses this node's rewinds, at all of its upstreams, while its live parts arrive slowly.
//!
//! The bottleneck may be this node's link or CPU, or an upstream's. Rewinds compete for each of them.

use std::time::Duration;

use livetier_wire::Priority;

use super::{Environment, job_table::JobTable, upstreams::Upstreams};

/// A live part is late this long after its record, plus a round trip to the origins. An upstream that
/// has sent no live byte for this long has failed, which a pause would not help.
const MAX_LIVE_DELAY: Duration = Duration::from_millis(100);

/// Tells the upstreams of each change. Their periodic probes renew a pause.
pub(super) fn update_rewind_pause(
    jobs: &JobTable,
    upstreams: &mut Upstreams,
    environment: &mut Environment,
) {
    let now = environment.now;
    // A job that was raised to live priority keeps its earlier fetch, which a pause would delay further.
    let oldest_job = (jobs.iter_due_jobs())
        .find(|job| (job.attempts.iter()).all(|attempt| attempt.priority == Priority::Live));
    let is_congested = oldest_job.and_then(|job| job.due_at).is_some_and(|due_at| {
        upstreams.iter_ranked().any(|(_, upstream)| {
            let round_trip =
                upstream.min_round_trip.unwrap_or_default() + upstream.get_origin_round_trip();
            now >= due_at + MAX_LIVE_DELAY + round_trip
                && now < upstream.last_live_byte_at + MAX_LIVE_DELAY
        })
    });
    if std::mem::replace(&mut environment.pauses_rewinds, is_congested) != is_congested {
        upstreams.probe_rewind_upstreams(environment);
    }
}
