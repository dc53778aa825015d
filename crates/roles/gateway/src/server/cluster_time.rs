//! The cluster clock for subtitles and events, whose arrivals the origins compare with those of the media.

use livetier_sequencer::sources::ClusterClock;

/// The clock drifts while no reply raises it, so it is read anew after this time.
const EXPIRY_US: i64 = 10_000_000;
/// The time in a slower reply may be that much too early.
const MAX_ROUND_TRIP_US: i64 = 400_000;

/// All arguments but `time_us` are readings of the monotonic clock.
#[derive(Default)]
pub(crate) struct ClusterTime {
    clock: ClusterClock,
    replied_at_us: Option<i64>,
    is_synchronized: bool,
}

impl ClusterTime {
    pub fn get_time_us(&self, now_us: i64) -> Option<i64> {
        (self.clock.get_time_us(now_us)).filter(|_| self.is_synchronized && self.is_recent(now_us))
    }

    /// Applies the `time_us` of an origin's reply. A slow reply counts only with a second one.
    pub fn record_reply(&mut self, called_at_us: i64, now_us: i64, time_us: i64) {
        let is_second = self.is_recent(now_us);
        if !is_second {
            self.clock = ClusterClock::default();
        }
        self.clock.raise(now_us, time_us);
        self.is_synchronized = is_second || now_us - called_at_us <= MAX_ROUND_TRIP_US;
        self.replied_at_us = Some(now_us);
    }

    fn is_recent(&self, now_us: i64) -> bool {
        (self.replied_at_us).is_some_and(|replied_at_us| now_us - replied_at_us <= EXPIRY_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_or_expired_reply_gives_no_time() {
        let mut time = ClusterTime::default();
        time.record_reply(0, 3_000_000, 100_000_000);
        assert_eq!(time.get_time_us(3_000_000), None);
        time.record_reply(3_000_000, 3_500_000, 103_000_000);
        assert_eq!(time.get_time_us(4_000_000), Some(103_500_000));
        assert_eq!(time.get_time_us(14_000_000), None);
        time.record_reply(14_000_000, 14_001_000, 113_000_000);
        assert_eq!(time.get_time_us(14_001_000), Some(113_000_000));
    }
}
