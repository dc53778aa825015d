//! A smoothed duration and its deviation, as in RFC 6298.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Estimator {
    mean: Option<Duration>,
    deviation: Duration,
}

impl Estimator {
    pub(super) fn add_sample(&mut self, sample: Duration) {
        let mean = self.mean.unwrap_or(sample);
        self.deviation = (self.deviation * 7 + mean.abs_diff(sample)) / 8;
        self.mean = Some((mean * 7 + sample) / 8);
    }

    pub(super) fn mean(&self) -> Option<Duration> {
        self.mean
    }

    /// The mean plus four deviations, or plus `min_margin` if that is more.
    pub(super) fn get_upper_bound(&self, min_margin: Duration) -> Option<Duration> {
        Some(self.mean? + min_margin.max(self.deviation * 4))
    }
}
