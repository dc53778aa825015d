//! Estimates how long the link to the origins needs for request bodies. No I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const SAMPLE_COUNT: usize = 64;
/// Leaves a later attempt the time to finish before the first one times out.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub(crate) struct TransferHistory {
    /// The size of the bodies of all requests that await a reply.
    pub pending_bytes: u64,
    /// The total size of the bodies that each origin has answered.
    delivered_bytes: BTreeMap<usize, u64>,
    /// The body size of each recent attempt, and the seconds that the link took for a byte meanwhile.
    samples: VecDeque<(u64, f64)>,
}

impl TransferHistory {
    pub fn count_delivered_bytes(&self, origin: usize) -> u64 {
        self.delivered_bytes.get(&origin).copied().unwrap_or(0)
    }

    /// Records that `origin` has answered a body of `body_bytes` after `duration`. `initial_bytes` is
    /// the result of [`Self::count_delivered_bytes`] at the start of that attempt.
    pub fn record_delivery(
        &mut self,
        origin: usize,
        (body_bytes, initial_bytes): (u64, u64),
        duration: Duration,
    ) {
        if body_bytes == 0 {
            return;
        }
        let total_bytes = self.delivered_bytes.entry(origin).or_default();
        *total_bytes += body_bytes;
        let byte_time_s = duration.as_secs_f64() / (*total_bytes - initial_bytes) as f64;
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front((body_bytes, byte_time_s));
    }

    /// Returns the time for `byte_count` at the median rate. Each sample counts by its size, because a
    /// heartbeat says nothing about the link's rate.
    pub fn estimate_duration(&self, byte_count: u64) -> Duration {
        let mut samples = Vec::from_iter(self.samples.iter().copied());
        samples.sort_by(|(_, left_s), (_, right_s)| left_s.total_cmp(right_s));
        let total_bytes: u64 = samples.iter().map(|(bytes, _)| bytes).sum();
        let mut faster_bytes = 0;
        let median = samples.into_iter().find(|(bytes, _)| {
            faster_bytes += bytes;
            2 * faster_bytes >= total_bytes
        });
        let duration_s = median.map_or(0.0, |(_, byte_time_s)| byte_time_s * byte_count as f64);
        Duration::from_secs_f64(duration_s.min(MAX_TRANSFER_TIME.as_secs_f64()))
    }
}
