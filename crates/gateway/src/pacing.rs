//! Limits the speed at which the backlog of an outage is published. No I/O.
//!
//! A live playlist spans 30 s. A burst of that length would move it past the stalled viewers before
//! they have retried. The limit is on arrival times, so input faster than real time is not slowed.

use crate::segmenter::PartInfo;

/// This much of a backlog is published at once.
const BURST_US: i64 = 4_000_000;
/// The remainder is published this many times faster than it arrived.
const SPEED_FACTOR: i64 = 4;
/// Beyond this, the time before a part's arrival was without input, and is not paced.
const MAX_JITTER_US: i64 = 500_000;

/// A token bucket, which each acknowledged part charges with the time since the previous arrival.
#[derive(Default)]
pub(crate) struct Pacer {
    newest_arrival_us: i64,
    next_upload_at_us: i64,
}

/// Sizes one track's batches.
#[derive(Default)]
pub(crate) struct BatchSizer {
    /// The last two, because the upload that ends an outage has lasted as long as the outage.
    upload_durations_us: [i64; 2],
}

impl Pacer {
    pub fn record_acknowledgement(&mut self, part: &PartInfo, now_us: i64) {
        let interval_us = (part.received_at_us - self.newest_arrival_us).max(0);
        self.newest_arrival_us += interval_us;
        self.next_upload_at_us = self.next_upload_at_us.max(now_us - BURST_US / SPEED_FACTOR)
            + interval_us.min(part.duration_us + MAX_JITTER_US) / SPEED_FACTOR;
    }

    pub fn is_due(&self, part: &PartInfo, now_us: i64) -> bool {
        now_us >= self.next_upload_at_us || part.received_at_us <= self.newest_arrival_us
    }
}

impl BatchSizer {
    pub fn record_upload(&mut self, duration_us: i64) {
        self.upload_durations_us = [self.upload_durations_us[1], duration_us];
    }

    /// Returns how much media one upload must carry to publish a backlog at full speed. More would
    /// only delay its acknowledgement.
    pub fn get_batch_duration_us(&self) -> i64 {
        let [earlier_us, later_us] = self.upload_durations_us;
        earlier_us.min(later_us) * SPEED_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: i64 = 1_000_000;

    /// Returns the seconds that parts of 1 s take to be published, from the last of `arrivals_s` on.
    fn measure_backlog_s(arrivals_s: &[i64]) -> i64 {
        let start_us = arrivals_s.last().unwrap() * SECOND_US;
        let (mut pacer, mut now_us) = (Pacer::default(), start_us);
        for arrival_s in arrivals_s {
            let part = PartInfo {
                received_at_us: arrival_s * SECOND_US,
                duration_us: SECOND_US,
                ..PartInfo::default()
            };
            while !pacer.is_due(&part, now_us) {
                now_us += 10_000;
            }
            pacer.record_acknowledgement(&part, now_us);
        }
        (now_us - start_us) / SECOND_US
    }

    #[test]
    fn backlog_is_published_at_four_times_its_arrival_rate() {
        assert_eq!(measure_backlog_s(&Vec::from_iter(1..=30)), 6);
    }

    #[test]
    fn batches_grow_on_slow_origins_but_not_after_an_outage() {
        let mut sizer = BatchSizer::default();
        for (upload_ms, expected_ms) in [(20, 0), (30_000, 80), (600, 2400), (600, 2400), (20, 80)]
        {
            sizer.record_upload(upload_ms * 1000);
            assert_eq!(sizer.get_batch_duration_us(), expected_ms * 1000);
        }
    }

    #[test]
    fn fast_input_and_time_without_input_cause_no_delay() {
        assert_eq!(measure_backlog_s(&[10; 1000]), 0);
        assert_eq!(measure_backlog_s(&[1, 3600, 3601]), 0);
    }
}
