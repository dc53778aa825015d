//! Keeps the dates of HLS playlists true when an encoder's clock drifts, or stops for a while.

use super::{Decision, Planner};
use crate::sources::{Action, Recording, Source, publication::Grid};

/// Dates are corrected, at a discontinuity, once they are off by this much.
const MAX_DATE_ERROR_US: i64 = 1_000_000;
/// An error that changes by less than this is steady.
const MAX_ERROR_CHANGE_US: i64 = MAX_DATE_ERROR_US / 4;
/// Media that is late for less than this may be a backlog that the encoder is about to send.
const LATE_DURATION_US: i64 = 10_000_000;
/// Early media must have come in real time for this long, so that a file's upload is left alone.
const EARLY_DURATION_US: i64 = 60_000_000;
/// The newest arrivals within this duration give the size of the correction.
const RECENT_DURATION_US: i64 = 3_000_000;

impl Planner<'_> {
    pub(super) fn plan_dates(&self, grid: Grid, source: &Source) -> Option<Decision> {
        let expected_us = grid.publication.arrival_offset_us?;
        let (_, recording) = source.find_leading_track()?;
        let end_us = recording.parts.back()?.end_us;
        let measure_error_us = |from_us: i64, to_us: i64| {
            (from_us >= grid.publication.start_us)
                .then(|| Some(measure_arrival_offset(recording, from_us, to_us)? - expected_us))?
        };
        let error_us = measure_error_us(end_us - RECENT_DURATION_US, end_us)?;
        let is_lasting = if error_us > MAX_DATE_ERROR_US {
            // The error falls while a backlog drains. Each range must include the end of an upload.
            let range_us = RECENT_DURATION_US.max(self.inputs.get_track_interval_us(recording));
            let start_us = end_us - LATE_DURATION_US.max(2 * range_us);
            measure_error_us(start_us, end_us)? > MAX_DATE_ERROR_US
                && measure_error_us(start_us, start_us + range_us)? - error_us < MAX_ERROR_CHANGE_US
        } else if error_us < -MAX_DATE_ERROR_US {
            let start_us = end_us - EARLY_DURATION_US;
            measure_error_us(start_us, start_us + RECENT_DURATION_US)?.abs_diff(error_us)
                < MAX_ERROR_CHANGE_US as u64
        } else {
            false
        };
        let is_published = recording.published_until_us >= Some(end_us - RECENT_DURATION_US);
        (is_lasting && is_published).then(|| {
            Action::ShiftDates {
                offset_us: error_us,
            }
            .into()
        })
    }
}

/// Returns the least difference between arrival and decode time among the parts that cover a range.
fn measure_arrival_offset(recording: &Recording, from_us: i64, to_us: i64) -> Option<i64> {
    let first_index = recording.find_index_after(from_us).checked_sub(1)?;
    let parts = recording
        .parts
        .range(first_index..recording.find_index_after(to_us));
    parts.map(|part| part.arrived_at_us - part.end_us).min()
}
