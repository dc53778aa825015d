//! Removes segments that have left the rewind window.

use livetier_timeline::{TrackChange, TrackId};

use crate::editor::StreamEditor;

impl StreamEditor<'_> {
    /// Starts the retention time of the track's newest segment, which has just changed.
    pub fn record_segment_time(&mut self, track: TrackId) {
        let (clock_ms, segment_count) = (self.clock_ms, self.get_track(track).segments().len());
        let times_ms = &mut self.get_state_mut(track).segment_times_ms;
        times_ms.truncate(segment_count - 1);
        times_ms.push_back(clock_ms);
    }

    /// Whether the window has passed by the clock since the stream's last part or its end.
    pub fn is_abandoned(&self) -> bool {
        self.has_retention_passed(self.state.updated_at_ms)
    }

    /// Expires the segments that have left the window both by media time and by the clock. An
    /// abandoned stream loses all its segments, but keeps its definition and position.
    pub fn expire_segments(&mut self) {
        for id in self.stream().definition.track_ids() {
            let track = self.get_track(id);
            let listed_count = if self.is_abandoned() {
                0
            } else {
                track.get_window(self.get_retention_us()).len()
            };
            let old_count = self
                .get_state(id)
                .segment_times_ms
                .partition_point(|&time_ms| self.has_retention_passed(time_ms));
            let count = old_count.min(track.segments().len() - listed_count);
            let Some(last) = track.segments().range(..count).next_back() else {
                continue;
            };
            let change = TrackChange::Expired {
                first_msn: last.header.msn + 1,
                first_part_index: last.part_indices().end,
            };
            self.emit_change(id, change);
            self.get_state_mut(id).segment_times_ms.drain(..count);
        }
    }

    fn has_retention_passed(&self, time_ms: u64) -> bool {
        self.clock_ms - time_ms > self.get_retention_us() / 1000
    }

    /// The margin covers the resolution of the clock, and players that hold an older playlist.
    fn get_retention_us(&self) -> u64 {
        let definition = &self.stream().definition;
        definition.window_us() + 5 * definition.target_duration_us()
    }
}
