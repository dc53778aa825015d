//! Estimates of durations, and the two time scales on which the engine acts on them.

use std::time::{Duration, Instant};

/// An answer or a part is overdue this long after its expected time.
pub(super) const MARGIN: Duration = Duration::from_millis(120);
/// The period of the checks of an overdue fetch. No shorter delay is acted on.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const DELAY_HALF_LIFE: Duration = Duration::from_secs(4);

/// A smoothed duration and its deviation, as in RFC 6298.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Estimator {
    mean: Option<Duration>,
    deviation: Duration,
}

/// The time that an upstream's slow fetches have lost. It decays, because a slow upstream gets no
/// fetches that could show its recovery.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DecayingDelay(Option<(Duration, Instant)>);

impl Estimator {
    pub(super) fn add_sample(&mut self, sample: Duration) {
        let mean = self.mean.unwrap_or(sample);
        self.deviation = (self.deviation * 7 + mean.abs_diff(sample)) / 8;
        self.mean = Some((mean * 7 + sample) / 8);
    }

    pub(super) fn mean(&self) -> Option<Duration> {
        self.mean
    }

    /// Four deviations, or [`MARGIN`] if that is more.
    pub(super) fn get_margin(&self) -> Duration {
        MARGIN.max(self.deviation * 4)
    }
}

impl DecayingDelay {
    /// One stall delays all fetches of a connection, so samples within [`MARGIN`] count once.
    pub(super) fn add_sample(&mut self, sample: Duration, now: Instant) {
        if self.0.is_none_or(|(_, instant)| now >= instant + MARGIN) {
            self.0 = Some(((self.get_value(now) + sample) / 2, now));
        }
    }

    pub(super) fn get_value(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(value, instant)| {
            value.mul_f64((-(now - instant).div_duration_f64(DELAY_HALF_LIFE)).exp2())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_counts_one_stall_once_grows_with_the_next_and_then_decays() {
        let (start, sample) = (Instant::now(), Duration::from_millis(400));
        let mut delay = DecayingDelay::default();
        (0..7).for_each(|_| delay.add_sample(sample, start));
        assert_eq!(delay.get_value(start), sample / 2);
        let later = start + DELAY_HALF_LIFE;
        assert_eq!(delay.get_value(later), sample / 4);
        delay.add_sample(sample, later);
        assert_eq!(delay.get_value(later), sample * 5 / 8);
    }
}
