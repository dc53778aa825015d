//! Measures a thread's load over a sliding window.

use std::time::Duration;

/// The window has this many samples, including the one in progress.
const SAMPLE_COUNT: usize = 10;
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LoadMeter {
    /// Newest first.
    samples: [Sample; SAMPLE_COUNT],
    idle_time: Duration,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    utilization: f64,
    queue_delay: Duration,
}

impl LoadMeter {
    pub fn record_idle_time(&mut self, duration: Duration) {
        self.idle_time += duration;
    }

    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.samples[0].queue_delay = self.samples[0].queue_delay.max(delay);
    }

    /// The maximum over the window.
    pub fn get_queue_delay(&self) -> Duration {
        self.samples
            .iter()
            .map(|sample| sample.queue_delay)
            .max()
            .unwrap_or_default()
    }

    /// Ends a sample that lasted for `elapsed`. Returns the window's mean utilization and its
    /// maximum queue delay.
    pub fn finish_sample(&mut self, elapsed: Duration) -> (f64, Duration) {
        let busy_time = elapsed.saturating_sub(std::mem::take(&mut self.idle_time));
        self.samples[0].utilization = busy_time.div_duration_f64(elapsed);
        let utilization = self
            .samples
            .iter()
            .map(|sample| sample.utilization)
            .sum::<f64>()
            / SAMPLE_COUNT as f64;
        let queue_delay = self.get_queue_delay();
        self.samples.rotate_right(1);
        self.samples[0] = Sample::default();
        (utilization, queue_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_sample_leaves_the_window_after_one_second() {
        let mut meter = LoadMeter::default();
        let delay = Duration::from_millis(80);
        meter.record_queue_delay(delay);
        for _ in 0..SAMPLE_COUNT {
            assert_eq!(meter.finish_sample(SAMPLE_INTERVAL), (0.1, delay));
            meter.record_idle_time(SAMPLE_INTERVAL);
        }
        assert_eq!(meter.finish_sample(SAMPLE_INTERVAL), (0.0, Duration::ZERO));
    }
}
