//! Decides whether a connection for live parts keeps up with real time.
//!
//! The time that a part needs says nothing about its upstream, because parts may be large and this
//! node's link may be slow. A hedge on that link adds duplicate or cancelled bytes, which make the
//! next parts slower still. So a fetch is left alone while its connection carries its tracks' bitrate.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use livetier_timeline::Track;
use livetier_wire::Priority;

use super::{
    Environment, UpstreamId,
    estimator::MARGIN,
    job::{Attempt, Checkpoint, Job},
    job_table::JobTable,
    select_live_connection,
    upstreams::Upstreams,
};

/// A connection has stalled once it has been idle for this long, or for half of its transfer.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(340);
/// On a full link, a connection is expected to get at least the total divided by this.
const MAX_SHARE_DIVISOR: u64 = 4;
/// At an edge, rewinds count in that total only until the connection's oldest part has taken this long, or one and a
/// half part targets. Their pause has then freed the edge's link, so the shield's may be the bottleneck. A shield
/// keeps counting them, because a wrong guess would repeat origin fetches.
const MIN_SHARING_DURATION: Duration = Duration::from_millis(500);

/// The connections that owe bytes of committed live parts.
pub(super) struct Flows(BTreeMap<UpstreamId, Flow>);

struct Flow {
    /// Of its oldest transfer.
    start: Checkpoint,
    /// The sum over its tracks.
    media_bytes_per_s: f64,
    /// See [`MIN_SHARING_DURATION`].
    sharing_duration: Duration,
}

impl Flows {
    pub(super) fn collect_from(jobs: &JobTable, environment: &Environment) -> Self {
        let (mut flows, mut tracks) = (BTreeMap::new(), BTreeSet::new());
        for job in jobs.iter_due_jobs() {
            let attempts = job.attempts.iter();
            for attempt in attempts.filter(|attempt| attempt.priority == Priority::Live) {
                let flow = flows.entry(attempt.upstream).or_insert(Flow {
                    start: attempt.transfer_start,
                    media_bytes_per_s: 0.0,
                    sharing_duration: match environment.policy.has_followers() {
                        true => Duration::MAX,
                        false => MIN_SHARING_DURATION,
                    },
                });
                if attempt.transfer_start.instant < flow.start.instant {
                    flow.start = attempt.transfer_start;
                }
                let key = job.fill.key();
                tracks.insert((attempt.upstream, key.epoch, key.track));
            }
        }
        environment.shared.read_timeline(|_, timeline| {
            for (id, epoch, track) in tracks {
                if let Some((flow, track)) =
                    flows.get_mut(&id).zip(timeline.get_track(epoch, track))
                    && let Some(stream) = timeline.get_stream(epoch)
                {
                    let part_target = Duration::from_micros(stream.definition.part_target_us());
                    flow.sharing_duration = flow.sharing_duration.max(part_target * 3 / 2);
                    flow.media_bytes_per_s += compute_byte_rate(track);
                }
            }
        });
        Self(flows)
    }

    /// Whether some live attempt of `job` is being served by a connection that keeps up.
    pub(super) fn is_keeping_up(&self, job: &Job, upstreams: &Upstreams, now: Instant) -> bool {
        job.attempts.iter().any(|attempt| {
            attempt.priority == Priority::Live
                && (self.0.get(&attempt.upstream))
                    .is_some_and(|flow| flow.is_serving(job, attempt, upstreams, now))
        })
    }

    /// Whether the origin of `job` sends as much as it would over a full link of this shield.
    pub(super) fn has_origin_share(&self, job: &Job, upstreams: &Upstreams, now: Instant) -> bool {
        (job.find_origin_attempt(upstreams)).is_some_and(|(attempt, origin)| {
            self.0.get(&attempt.upstream).is_some_and(|flow| {
                let own_bytes = origin.read_byte_count - flow.start.read_byte_count;
                let elapsed = now - flow.start.instant;
                (own_bytes * MAX_SHARE_DIVISOR) as f64
                    >= flow.media_bytes_per_s * elapsed.as_secs_f64()
            })
        })
    }
}

impl Flow {
    fn is_serving(
        &self,
        job: &Job,
        attempt: &Attempt,
        upstreams: &Upstreams,
        now: Instant,
    ) -> bool {
        let Some(upstream) = upstreams.get(attempt.upstream) else {
            return false;
        };
        // A hedge has overtaken it, so the bottleneck is not this node's link. Only a fetch from an
        // origin shows that, because any other is cancelled by its hedge.
        if upstream.is_slow
            && upstream.is_origin
            && upstreams
                .iter_ranked()
                .any(|(_, other)| !other.is_impaired())
        {
            return false;
        }
        // Responses take turns, so the upstream lacks a part that later ones have passed.
        let index = select_live_connection(job.fill.key().track);
        if upstream.newest_served_starts[index] > attempt.last_activity_at + 2 * MARGIN {
            return false;
        }
        let elapsed = now - self.start.instant;
        let own_bytes = upstream.read_byte_count - self.start.read_byte_count;
        if own_bytes == 0 || now - upstream.last_read_at > MAX_IDLE_DURATION.min(elapsed / 2) {
            return false;
        }
        let round_trip = upstream.min_round_trip.unwrap_or_default();
        let mut total_bytes = upstreams.read_byte_count - self.start.total_read_byte_count;
        if elapsed.saturating_sub(2 * round_trip) < self.sharing_duration {
            total_bytes += upstreams.bulk_byte_count - self.start.bulk_byte_count;
        }
        let byte_count = total_bytes.clamp(own_bytes, own_bytes * MAX_SHARE_DIVISOR);
        // This allows for jitter, and for the bytes of an incomplete TLS record.
        let latency = MARGIN / 2 + round_trip;
        byte_count as f64 >= self.media_bytes_per_s * elapsed.saturating_sub(latency).as_secs_f64()
    }
}

/// Returns the bytes per second of the newest closed segments, or else of the open one.
fn compute_byte_rate(track: &Track) -> f64 {
    let segments = track.segments();
    let recent = segments.iter().rev();
    let parts = recent
        .filter(|segment| segment.closed || segments.len() == 1)
        .take(2)
        .flat_map(|segment| &segment.parts);
    let (byte_count, duration_us) = parts.fold((0.0, 0.0), |(byte_count, duration_us), part| {
        (
            byte_count + f64::from(part.length),
            duration_us + f64::from(part.duration_us),
        )
    });
    byte_count * 1e6 / f64::max(duration_us, 1.0)
}
