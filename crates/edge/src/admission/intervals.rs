//! Summarizes how often the players of one thread need new media.

use std::{iter::Sum, time::Duration};

/// The intervals of a number of media requests. Without any, both results are [`Duration::MAX`].
#[derive(Clone, Copy, Default)]
pub struct MediaIntervals {
    request_count: f64,
    total_frequency: f64,
    max_frequency: f64,
}

impl MediaIntervals {
    #[inline]
    pub fn record_request(&mut self, interval: Duration) {
        let frequency = interval.as_secs_f64().recip();
        self.request_count += 1.0;
        self.total_frequency += frequency;
        self.max_frequency = self.max_frequency.max(frequency);
    }

    pub fn get_shortest(self) -> Duration {
        convert_to_duration(self.max_frequency.recip())
    }

    /// Returns the harmonic mean, which neither a few short intervals nor a few long ones move far.
    pub fn get_mean(self) -> Duration {
        convert_to_duration(self.request_count / self.total_frequency)
    }
}

impl Sum for MediaIntervals {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            request_count: total.request_count + item.request_count,
            total_frequency: total.total_frequency + item.total_frequency,
            max_frequency: total.max_frequency.max(item.max_frequency),
        })
    }
}

fn convert_to_duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
}
