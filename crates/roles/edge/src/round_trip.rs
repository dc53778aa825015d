//! Measures the part of a probe's delay that belongs to the path, and not to a fault.

use std::time::{Duration, Instant};

/// A delay counts once every probe has had it for this long.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// After a longer time without an answer, the next ones were held by a fault.
const MAX_ANSWER_GAP: Duration = Duration::from_millis(500);

/// The minimum round trip of the probes in the last complete interval, or since.
#[derive(Default)]
pub struct RoundTripEstimator {
    estimate: Duration,
    interval: Option<Interval>,
}

struct Interval {
    started_at: Instant,
    answered_at: Instant,
    minimum: Duration,
}

impl RoundTripEstimator {
    /// Records the answer at `now` to the probe from `sent_at`, and returns the estimate.
    pub fn record_answer(&mut self, sent_at: Instant, now: Instant) -> Duration {
        let sample = now - sent_at;
        self.interval
            .take_if(|interval| now > interval.answered_at + MAX_ANSWER_GAP);
        let interval = self.interval.get_or_insert(Interval {
            started_at: now,
            answered_at: now,
            minimum: sample,
        });
        (interval.answered_at, interval.minimum) = (now, interval.minimum.min(sample));
        let complete = self
            .interval
            .take_if(|interval| now >= interval.started_at + MEASUREMENT_INTERVAL);
        self.estimate = complete.map_or(self.estimate.min(sample), |interval| interval.minimum);
        self.estimate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_delay_counts_and_an_outage_does_not() {
        let (mut estimator, start) = (RoundTripEstimator::default(), Instant::now());
        let mut record_answer = |sent_ms, answered_ms| {
            let [sent_at, now] =
                [sent_ms, answered_ms].map(|time_ms| start + Duration::from_millis(time_ms));
            estimator.record_answer(sent_at, now).as_millis()
        };
        assert_eq!(record_answer(0, 10), 0);
        assert_eq!(record_answer(50, 3000), 0);
        let estimates = Vec::from_iter(
            (3000..6000)
                .step_by(50)
                .map(|sent_ms| record_answer(sent_ms, sent_ms + 800)),
        );
        assert_eq!((estimates[10], estimates[59]), (0, 800));
        assert_eq!(record_answer(6790, 6800), 10);
    }
}
