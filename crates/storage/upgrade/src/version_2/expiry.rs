//! The rules by which segments and streams expired.

use super::stream::StreamReplay;

const MIN_UNLISTED_MS: u64 = 2000;

impl StreamReplay<'_> {
    pub fn has_expired(&self) -> bool {
        self.stream.ended
            && self.clock_ms - self.state.updated_at_ms > self.get_window_with_margin_ms()
            && self
                .stream
                .tracks
                .iter()
                .all(|track| track.segments.is_empty())
    }

    pub fn expire_segments(&mut self, is_disk_full: bool) {
        let (definition, ended, clock_ms) =
            (&self.stream.definition, self.stream.ended, self.clock_ms);
        let (target_ms, window_ms) = (definition.target_us() / 1000, definition.window_us() / 1000);
        let live_window_ms = (7 * target_ms).max(30_000).min(window_ms);
        let unlisted_ms = match is_disk_full || ended {
            true => MIN_UNLISTED_MS,
            false => live_window_ms + 3 * target_ms,
        };
        let margin_ms = self.get_window_with_margin_ms();
        let retention_ms = margin_ms.max(2 * live_window_ms + 3 * target_ms);
        let is_idle = clock_ms - self.state.updated_at_ms > margin_ms - MIN_UNLISTED_MS;
        for (track, state) in self.stream.tracks.iter_mut().zip(&mut self.state.tracks) {
            let Some(first_msn) = track.first_msn else {
                continue;
            };
            let count_older = |age_ms| {
                (state.segment_times_ms).partition_point(|time_ms| clock_ms - time_ms > age_ms)
            };
            let closed_count =
                track.segments.len() - usize::from(track.get_open_segment().is_some());
            let mut unlisted_count = 0;
            if is_idle {
                *self.sequence += u64::from(!ended && track.close_segment());
                unlisted_count = track.segments.len();
            } else if is_disk_full && !ended {
                unlisted_count = count_older(window_ms + target_ms).min(closed_count);
            }
            if first_msn + unlisted_count as u64 > first_msn.max(track.unlisted_end_msn) {
                track.unlisted_end_msn = first_msn + unlisted_count as u64;
                state
                    .unlistings
                    .push_back((track.unlisted_end_msn, clock_ms));
                *self.sequence += 1;
            }
            let start_us = track.end_us.saturating_sub(retention_ms * 1000);
            let old_count = (track.segments)
                .partition_point(|segment| {
                    segment.start_us + u64::from(segment.duration_us) <= start_us
                })
                .min(count_older(retention_ms));
            let due =
                (state.unlistings.iter()).rfind(|(_, time_ms)| clock_ms - time_ms >= unlisted_ms);
            let count = old_count.max(due.map_or(0, |(end_msn, _)| (end_msn - first_msn) as usize));
            if let Some(last) = track.expire_segments(count) {
                state.segment_times_ms.drain(..count);
                state
                    .unlistings
                    .retain(|&(msn, _)| msn > last.header.msn + 1);
                state.last_expired = Some(last);
                *self.sequence += 1;
            }
        }
    }

    fn get_window_with_margin_ms(&self) -> u64 {
        (self.stream.definition.window_us() + 5 * self.stream.definition.target_us()) / 1000
    }
}
