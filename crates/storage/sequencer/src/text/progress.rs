//! Notices that a sender's timestamps have gone back. Text that is sent ahead does so before its video.

use serde::{Deserialize, Serialize};

use super::{CueClock, MAX_DELAY_US, TextExtent, TextUpload, schedule::Slot};

/// How far the segments of one sender have got. Times are on its clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    time_us: i64,
    clock: CueClock,
    segment_number: Option<u64>,
    #[serde(default)]
    arrived_at_us: i64,
    /// The time before a step back that the video has not made yet, and the arrival of that step.
    step: Option<(i64, i64)>,
}

impl Progress {
    /// Returns the progress after `upload`, which follows `previous`.
    pub fn advance(
        previous: Option<Self>,
        upload: &TextUpload,
        arrived_at_us: i64,
    ) -> Option<Self> {
        let (time_us, end_us, segment_number) = match upload.extent {
            TextExtent::Until(time_us) => (time_us, time_us, None),
            TextExtent::Segment(number) => {
                let starts_us = upload.cues.iter().map(|cue| cue.start_us);
                let ends_us = upload.cues.iter().map(|cue| cue.end_us);
                let Some((start_us, end_us)) = starts_us.max().zip(ends_us.max()) else {
                    return previous;
                };
                (start_us, end_us, Some(number))
            }
            TextExtent::Unknown | TextExtent::Announced => return previous,
        };
        let step = match previous {
            Some(old)
                if segment_number.is_some()
                    && segment_number <= old.segment_number
                    && end_us < old.time_us =>
            {
                return previous;
            }
            // Another upload, or another gateway's, has overtaken this one.
            Some(old)
                if arrived_at_us < old.arrived_at_us && segment_number <= old.segment_number =>
            {
                let is_before_step = old.time_us < time_us
                    && (old.step).is_none_or(|(before_us, _)| before_us <= time_us);
                let step = is_before_step.then_some((time_us, arrived_at_us + 1));
                return Some(Self {
                    step: step.or(old.step),
                    ..old
                });
            }
            // A fragment that is only repeated looks like a step, until the next one follows.
            Some(old) => (old.step.or(Some((old.time_us, arrived_at_us))))
                .filter(|(before_us, _)| end_us < *before_us),
            None => None,
        };
        Some(Self {
            time_us,
            clock: upload.clock,
            segment_number,
            arrived_at_us,
            step,
        })
    }

    pub fn has_stepped_back(&self) -> bool {
        self.step.is_some()
    }

    /// Returns the first arrival of the cues that are for a later timeline than that of `slot`.
    pub fn find_later_arrival_us(&mut self, slot: &Slot) -> Option<i64> {
        let compute_distance_us = |time_us: i64| {
            slot.range_us.start - time_us - self.clock.compute_offset_us(time_us, slot.segment)
        };
        self.step = self.step.filter(|&(before_us, _)| {
            let distance_us = compute_distance_us(before_us);
            distance_us <= MAX_DELAY_US
                && distance_us.abs() < compute_distance_us(self.time_us).abs()
        });
        Some(self.step?.1)
    }
}
