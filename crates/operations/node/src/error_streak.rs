//! Tells a stream whose requests keep failing from one that has had a few errors.

use std::time::{Duration, Instant};

/// A streak counts once it has lasted this long, and ends after this long without an error.
const STREAK_DURATION: Duration = Duration::from_secs(10);

/// The times of the first and the latest error of a series.
#[derive(Clone, Copy, Debug, Default)]
pub struct ErrorStreak(Option<(Instant, Instant)>);

impl ErrorStreak {
    pub fn record_error(&mut self, now: Instant) {
        let first_at = self.find_current(now).map_or(now, |(first_at, _)| first_at);
        self.0 = Some((first_at, now));
    }

    /// The value of [`crate::status::EncoderStatus::has_lasting_errors`].
    pub fn is_lasting(&self, now: Instant) -> bool {
        self.find_current(now)
            .is_some_and(|(first_at, latest_at)| latest_at - first_at >= STREAK_DURATION)
    }

    fn find_current(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.0
            .filter(|&(_, latest_at)| now - latest_at < STREAK_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streak_lasts_only_while_errors_continue() {
        let start = Instant::now();
        let get_time = |offset_s| start + Duration::from_secs(offset_s);
        for (error_times_s, now_s, expected) in [
            (&[0, 5][..], 12, false),
            (&[0, 5, 10], 12, true),
            (&[0, 5, 10], 20, false),
            (&[0, 5, 10, 20, 25], 25, false),
        ] {
            let mut streak = ErrorStreak::default();
            for &time_s in error_times_s {
                streak.record_error(get_time(time_s));
            }
            let is_lasting = streak.is_lasting(get_time(now_s));
            assert_eq!(is_lasting, expected, "{error_times_s:?} at {now_s} s");
        }
    }
}
