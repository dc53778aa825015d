//! Limits what a delta update skips, so that it merges with any playlist that its viewer can hold.
//!
//! A request does not say what that playlist listed: after a change of rendition, even `_HLS_msn`
//! comes from another one. A backlog can move the skip boundary past its end at once. So a delta
//! skips only segments that have been complete for longer than such a playlist can be old.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::rules::StreamLimits;

/// When this thread saw the recent segments of one track become complete.
#[derive(Default)]
pub struct CompletionLog {
    /// Each time with the first incomplete segment from then on. Both increase.
    entries: VecDeque<(Instant, u64)>,
}

impl CompletionLog {
    /// Records that the segments before `incomplete_msn` are complete at `now`.
    pub fn record_progress(&mut self, incomplete_msn: u64, limits: &StreamLimits, now: Instant) {
        // A restore can take segments back.
        while (self.entries.pop_back_if(|entry| entry.1 > incomplete_msn)).is_some() {}
        if (self.entries.back()).is_none_or(|entry| entry.1 < incomplete_msn) {
            self.entries.push_back((now, incomplete_msn));
        }
        let old_count = self.count_entries(limits.max_delta_base_age, now);
        self.entries.drain(..old_count.saturating_sub(1));
    }

    /// Returns the first segment that the delta for a request from `arrived_at` must list.
    #[inline]
    pub fn find_skip_end(&self, limits: &StreamLimits, arrived_at: Instant) -> u64 {
        let count = self.count_entries(limits.max_delta_base_age, arrived_at);
        count.checked_sub(1).map_or(0, |last| self.entries[last].1)
    }

    /// Counts the entries that were at least `min_age` old at `time`.
    fn count_entries(&self, min_age: Duration, time: Instant) -> usize {
        time.checked_sub(min_age).map_or(0, |cutoff| {
            self.entries.partition_point(|entry| entry.0 <= cutoff)
        })
    }
}
