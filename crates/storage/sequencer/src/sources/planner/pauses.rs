//! Aligns two runs whose uploads have paused together, as while their gateway was down.
//!
//! The arrivals of the backlogs say nothing about their capture, but those before the pause do.

use std::ops::Range;

use super::Planner;
use crate::sources::{Recording, Source};

/// Encoders retry their uploads within this time.
const MAX_RETRY_DELAY_US: i64 = 3_000_000;
const MAX_SEARCHED_PARTS: usize = 1024;

/// A time without arrivals in one track.
struct Pause {
    arrivals_us: Range<i64>,
    /// Added to a decode time, it gives the capture time, by the arrivals before the pause.
    offset_us: i64,
}

impl Planner<'_> {
    /// If the published media of `previous` ends inside the backlog of a pause that `recording` has had
    /// too, returns the decode time of `recording` that was captured at that end.
    pub(super) fn find_end_in_backlog_us(
        &self,
        previous: &Source,
        recording: &Recording,
    ) -> Option<i64> {
        let max_segment_us = self.inputs.max_segment_us;
        let ends = previous.tracks.values().filter_map(|track| {
            let count = track.find_index_after(track.published_until_us?);
            let pause = find_pause(track, count, max_segment_us)?;
            Some((
                track.get_predecessor(count)?.end_us + pause.offset_us,
                pause,
            ))
        });
        let (captured_at_us, pause) = ends.max_by_key(|(captured_at_us, _)| *captured_at_us)?;
        let resumed_at_us = pause.arrivals_us.end;
        let count = (recording.parts)
            .partition_point(|part| part.arrived_at_us <= resumed_at_us + MAX_RETRY_DELAY_US);
        let own = find_pause(recording, count, max_segment_us)?;
        let is_common = (own.arrivals_us.start - pause.arrivals_us.start).abs() <= max_segment_us
            && (own.arrivals_us.end - resumed_at_us).abs() <= MAX_RETRY_DELAY_US;
        let is_in_backlog = captured_at_us < resumed_at_us
            && previous.get_last_arrival_us() < Some(resumed_at_us + MAX_RETRY_DELAY_US);
        (is_common && is_in_backlog).then_some(captured_at_us - own.offset_us)
    }
}

/// Returns the latest pause of over `min_duration_us` among the first `count` parts of `recording`.
fn find_pause(recording: &Recording, count: usize, min_duration_us: i64) -> Option<Pause> {
    let mut indices = (1..count).rev().take(MAX_SEARCHED_PARTS);
    indices.find_map(|index| {
        let (before, after) = (recording.parts[index - 1], recording.parts[index]);
        let delay_us =
            (after.arrived_at_us - before.arrived_at_us) - (after.end_us - before.end_us);
        (delay_us > min_duration_us).then(|| {
            Some(Pause {
                arrivals_us: before.arrived_at_us..after.arrived_at_us,
                offset_us: recording.estimate_end_capture(index)? - before.end_us,
            })
        })?
    })
}
