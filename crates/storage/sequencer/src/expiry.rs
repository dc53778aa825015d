//! Removes segments that have left the rewind window. A segment always leaves the playlists first.

use livetier_timeline::{TrackChange, TrackId};

use crate::{RuleVersion, editor::StreamEditor};

/// A segment outlives its last playlist entry by at least this time, even on full disks.
const MIN_UNLISTED_MS: u64 = 2000;

impl StreamEditor<'_> {
    /// Starts the retention time of the track's newest segment, which has just changed.
    pub fn record_segment_time(&mut self, track: TrackId) {
        let (clock_ms, segment_count) = (self.clock_ms, self.get_track(track).segments().len());
        let times_ms = &mut self.get_state_mut(track).segment_times_ms;
        if times_ms.len() < segment_count {
            times_ms.push_back(clock_ms);
        } else if let Some(time_ms) = times_ms.back_mut() {
            *time_ms = clock_ms;
        }
    }

    /// Whether the stream has ended, and its window and all its segments have expired.
    pub fn has_expired(&self) -> bool {
        let mut tracks = self.stream().tracks.iter();
        self.stream().ended
            && self.clock_ms - self.state.updated_at_ms > self.get_window_with_margin_ms()
            && tracks.all(|track| track.segments().is_empty())
    }

    /// Expires the segments that have left the window both by media time and by the clock.
    ///
    /// Media time stands still in an idle stream and while full disks refuse uploads, so then the
    /// clock alone decides. An idle stream keeps its definition and position.
    pub fn expire_segments(&mut self, is_disk_full: bool) {
        let definition = self.stream().definition.clone();
        let target_ms = definition.target_duration_us() / 1000;
        let live_window_ms = definition.live_window_us() / 1000;
        // RFC 8216, section 6.2.2: a removed segment stays for its own and its playlist's duration.
        let unlisted_ms = match is_disk_full || self.stream().ended {
            true => MIN_UNLISTED_MS,
            false => live_window_ms + 3 * target_ms,
        };
        let window_ms = self.get_window_with_margin_ms();
        let retention_ms = window_ms.max(2 * live_window_ms + 3 * target_ms);
        let is_idle = self.clock_ms - self.state.updated_at_ms > window_ms - MIN_UNLISTED_MS;
        for id in definition.track_ids() {
            let segment_count = self.get_track(id).segments().len();
            let is_open = self.get_track(id).get_open_segment().is_some();
            if is_idle {
                if is_open && !self.stream().ended {
                    self.emit_change(id, TrackChange::SegmentClosed);
                }
                self.unlist_segments(id, segment_count);
            } else if is_disk_full && !self.stream().ended {
                let count =
                    self.count_segments_older_than(id, definition.window_us() / 1000 + target_ms);
                self.unlist_segments(id, count.min(segment_count - usize::from(is_open)));
            }
            let recent_count = self.get_track(id).get_window(retention_ms * 1000).len();
            let old_count = self
                .count_segments_older_than(id, retention_ms)
                .min(segment_count - recent_count);
            let unlisted_count = self.count_unlisted_segments(id, unlisted_ms);
            let inherited_count = self.count_expired_in_successor(id).unwrap_or(0);
            self.remove_segments(id, old_count.max(unlisted_count).max(inherited_count));
        }
    }

    /// Removes the oldest `count` retained segments of track `id` from the playlists.
    fn unlist_segments(&mut self, id: TrackId, count: usize) {
        let (track, clock_ms) = (self.get_track(id), self.clock_ms);
        if let Some(first_msn) = track.first_msn().map(|msn| msn + count as u64)
            && Some(first_msn) > track.first_listed_msn()
        {
            self.emit_change(id, TrackChange::Unlisted { first_msn });
            self.get_state_mut(id)
                .unlistings
                .push_back((first_msn, clock_ms));
        }
    }

    fn remove_segments(&mut self, id: TrackId, count: usize) {
        let Some(last) = self.get_track(id).segments().range(..count).next_back() else {
            return;
        };
        let (first_msn, first_part_index) = (last.header.msn + 1, last.part_indices().end);
        let last = last.clone();
        self.emit_change(
            id,
            TrackChange::Expired {
                first_msn,
                first_part_index,
            },
        );
        let state = self.get_state_mut(id);
        state.segment_times_ms.remove_front(count);
        state.unlistings.retain(|&(msn, _)| msn > first_msn);
        state.last_expired = Some(last);
    }

    /// Counts the segments of a superseded epoch that have expired in the name's current epoch. The
    /// two share those bytes, so keeping them longer would double the disk space of a window.
    fn count_expired_in_successor(&self, id: TrackId) -> Option<usize> {
        let successor = (self.recorder.timeline.find_stream(&self.stream().name))
            .filter(|stream| stream.epoch != self.epoch && self.rule_version >= RuleVersion::V4)?;
        let track = successor.tracks.get(usize::from(id))?;
        let first_msn = track.first_msn().or(track.next_segment_msn())?;
        let segments = self.get_track(id).segments();
        Some(segments.partition_point(|segment| segment.header.msn < first_msn))
    }

    fn count_segments_older_than(&self, id: TrackId, age_ms: u64) -> usize {
        let times_ms = &self.get_state(id).segment_times_ms;
        times_ms.partition_point(|time_ms| self.clock_ms - time_ms > age_ms)
    }

    /// Counts the retained segments that have been unlisted for at least `age_ms`.
    fn count_unlisted_segments(&self, id: TrackId, age_ms: u64) -> usize {
        let mut unlistings = self.get_state(id).unlistings.iter();
        let due = unlistings.rfind(|(_, time_ms)| self.clock_ms - time_ms >= age_ms);
        let msns = due.zip(self.get_track(id).first_msn());
        msns.map_or(0, |((end_msn, _), first_msn)| {
            (end_msn - first_msn) as usize
        })
    }

    /// The margin covers the resolution of the clock, and players that hold an older playlist.
    fn get_window_with_margin_ms(&self) -> u64 {
        let definition = &self.stream().definition;
        (definition.window_us() + 5 * definition.target_duration_us()) / 1000
    }
}
