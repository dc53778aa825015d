//! Measures a thread's load over a sliding window.

use std::time::{Duration, Instant};

/// The window has this many samples, including the one in progress.
const SAMPLE_COUNT: usize = 10;
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const AVERAGED_HANDSHAKE_COUNT: u32 = 128;
/// A longer handshake was preempted.
const MAX_HANDSHAKE_COST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct LoadMeter {
    /// Newest first.
    samples: [Sample; SAMPLE_COUNT],
    idle_time: Duration,
    handshake_cost: Duration,
    /// When the current pass of the fan-out scan should have begun.
    pass_due_time: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    utilization: f64,
    queue_delay: Duration,
    min_scan_delay: Option<Duration>,
}

impl LoadMeter {
    pub fn record_idle_time(&mut self, duration: Duration) {
        self.idle_time += duration;
    }

    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.samples[0].queue_delay = self.samples[0].queue_delay.max(delay);
    }

    /// Returns the moving average of `cost`.
    pub fn record_handshake(&mut self, cost: Duration) -> Duration {
        self.handshake_cost = (self.handshake_cost * (AVERAGED_HANDSHAKE_COUNT - 1)
            + cost.min(MAX_HANDSHAKE_COST))
            / AVERAGED_HANDSHAKE_COUNT;
        self.handshake_cost
    }

    /// The maximum over the window.
    pub fn get_queue_delay(&self) -> Duration {
        self.samples
            .iter()
            .map(|sample| sample.queue_delay)
            .max()
            .unwrap_or_default()
    }

    /// Records that the fan-out scan has finished passes that deliver `delivered_media` to each client.
    pub fn record_scan(&mut self, is_scanning: bool, delivered_media: Duration, now: Instant) {
        let due_time = self.pass_due_time.filter(|_| is_scanning).unwrap_or(now);
        let delay = (now - due_time).saturating_sub(delivered_media);
        self.pass_due_time = is_scanning.then(|| now - delay);
        let min_delay = self.samples[0].min_scan_delay.get_or_insert(delay);
        *min_delay = delay.min(*min_delay);
    }

    /// See [`crate::Load::standing_delay`].
    pub fn get_standing_delay(&self) -> Duration {
        let delays = self
            .samples
            .iter()
            .filter_map(|sample| sample.min_scan_delay);
        delays.min().unwrap_or_default()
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

    /// Runs scan passes without a pause, each of which delivers 300 ms of media.
    fn measure_standing_delay_ms(pass_durations_ms: &[u32]) -> u128 {
        let (mut meter, mut now) = (LoadMeter::default(), Instant::now());
        meter.record_scan(true, Duration::ZERO, now);
        for duration_ms in pass_durations_ms {
            for _ in 0..duration_ms / 100 {
                now += SAMPLE_INTERVAL;
                meter.finish_sample(SAMPLE_INTERVAL);
                meter.record_scan(true, Duration::ZERO, now);
            }
            meter.record_scan(true, Duration::from_millis(300), now);
        }
        let delay = meter.get_standing_delay();
        meter.record_scan(false, Duration::ZERO, now);
        assert_eq!(meter.get_standing_delay(), Duration::ZERO);
        delay.as_millis()
    }

    #[test]
    fn standing_delay_accumulates_over_long_passes_but_ignores_one_key_frame() {
        assert_eq!(measure_standing_delay_ms(&[400; 10]), 800);
        assert_eq!(measure_standing_delay_ms(&[200, 200, 700]), 0);
        assert_eq!(measure_standing_delay_ms(&[600, 200, 200]), 100);
    }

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
