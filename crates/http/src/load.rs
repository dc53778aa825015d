//! Measures a thread's load over a sliding window.

use std::mem::take;
use std::time::{Duration, Instant};

use crate::Load;

/// The window has this many samples, including the one in progress.
const SAMPLE_COUNT: usize = 10;
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const AVERAGED_HANDSHAKE_COUNT: u32 = 128;
/// Only a bulk body's wait beyond this counts as queue delay, because its client has media in reserve.
const BULK_DELAY_ALLOWANCE: Duration = Duration::from_secs(1);
/// A longer handshake was preempted.
const MAX_HANDSHAKE_COST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct LoadMeter {
    /// Newest first.
    samples: [Sample; SAMPLE_COUNT],
    idle_time: Duration,
    /// The time spent on connections in this sample, and the part of it spent on joins.
    service_time: Duration,
    join_time: Duration,
    handshake_cost: Duration,
    /// When the current pass of the fan-out scan should have begun.
    pass_due_time: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    utilization: f64,
    established_utilization: f64,
    live_delay: Duration,
    bulk_delay: Duration,
    min_scan_delay: Option<Duration>,
}

impl LoadMeter {
    pub fn record_idle_time(&mut self, duration: Duration) {
        self.idle_time += duration;
    }

    pub fn record_service(&mut self, duration: Duration, is_established: bool) {
        self.service_time += duration;
        if !is_established {
            self.join_time += duration;
        }
    }

    pub fn record_live_delay(&mut self, delay: Duration) {
        self.samples[0].live_delay = self.samples[0].live_delay.max(delay);
    }

    pub fn record_bulk_delay(&mut self, delay: Duration) {
        self.samples[0].bulk_delay = self.samples[0].bulk_delay.max(delay);
    }

    /// Returns the moving average of `cost`.
    pub fn record_handshake(&mut self, cost: Duration) -> Duration {
        self.handshake_cost = (self.handshake_cost * (AVERAGED_HANDSHAKE_COUNT - 1)
            + cost.min(MAX_HANDSHAKE_COST))
            / AVERAGED_HANDSHAKE_COUNT;
        self.handshake_cost
    }

    /// See [`Load::queue_delay`].
    pub fn get_queue_delay(&self) -> Duration {
        let bulk_delay = self.find_max_delay(|sample| sample.bulk_delay);
        self.find_max_delay(|sample| sample.live_delay)
            .max(bulk_delay.saturating_sub(BULK_DELAY_ALLOWANCE))
    }

    fn find_max_delay(&self, select: fn(&Sample) -> Duration) -> Duration {
        self.samples.iter().map(select).max().unwrap_or_default()
    }

    /// Records that the fan-out scan has finished passes that deliver `delivered_media` to each client.
    pub fn record_scan(&mut self, is_scanning: bool, delivered_media: Duration, now: Instant) {
        let due_time = self.pass_due_time.filter(|_| is_scanning).unwrap_or(now);
        let delay = (now - due_time).saturating_sub(delivered_media);
        self.pass_due_time = is_scanning.then(|| now - delay);
        let min_delay = self.samples[0].min_scan_delay.get_or_insert(delay);
        *min_delay = delay.min(*min_delay);
    }

    /// The shortest time by which the scan trailed within the window.
    fn get_scan_delay(&self) -> Duration {
        let delays = self
            .samples
            .iter()
            .filter_map(|sample| sample.min_scan_delay);
        delays.min().unwrap_or_default()
    }

    /// Ends a sample that lasted for `elapsed`, and updates the fields of `load` that cover the window.
    pub fn finish_sample(&mut self, elapsed: Duration, load: &mut Load) {
        let utilization = elapsed
            .saturating_sub(take(&mut self.idle_time))
            .div_duration_f64(elapsed);
        // The work outside any connection is divided in the same proportion.
        let service_time = take(&mut self.service_time).max(Duration::from_nanos(1));
        let join_share = take(&mut self.join_time).div_duration_f64(service_time);
        self.samples[0].utilization = utilization;
        self.samples[0].established_utilization = utilization * (1.0 - join_share);
        let compute_mean = |select: fn(&Sample) -> f64| {
            self.samples.iter().map(select).sum::<f64>() / SAMPLE_COUNT as f64
        };
        load.utilization = compute_mean(|sample| sample.utilization);
        load.established_utilization = compute_mean(|sample| sample.established_utilization);
        load.queue_delay = self.get_queue_delay();
        load.live_delay = self.find_max_delay(|sample| sample.live_delay);
        // A client that has fallen behind is answered on arrival, and so never enters the scan.
        let lasting_delay = self.samples.iter().map(|sample| sample.live_delay).min();
        self.samples.rotate_right(1);
        self.samples[0] = Sample::default();
        load.standing_delay = self.get_scan_delay().max(lasting_delay.unwrap_or_default());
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
                meter.finish_sample(SAMPLE_INTERVAL, &mut Load::default());
                meter.record_scan(true, Duration::ZERO, now);
            }
            meter.record_scan(true, Duration::from_millis(300), now);
        }
        let delay = meter.get_scan_delay();
        meter.record_scan(false, Duration::ZERO, now);
        assert_eq!(meter.get_scan_delay(), Duration::ZERO);
        delay.as_millis()
    }

    #[test]
    fn standing_delay_accumulates_over_long_passes_but_ignores_one_key_frame() {
        assert_eq!(measure_standing_delay_ms(&[400; 10]), 800);
        assert_eq!(measure_standing_delay_ms(&[200, 200, 700]), 0);
        assert_eq!(measure_standing_delay_ms(&[600, 200, 200]), 100);
    }

    #[test]
    fn wait_outside_the_scan_is_a_standing_delay_once_it_has_lasted_for_the_window() {
        let (mut meter, mut load) = (LoadMeter::default(), Load::default());
        for delay_ms in (400..410).rev() {
            assert_eq!(load.standing_delay, Duration::ZERO);
            meter.record_live_delay(Duration::from_millis(delay_ms));
            meter.finish_sample(SAMPLE_INTERVAL, &mut load);
        }
        assert_eq!(load.standing_delay, Duration::from_millis(400));
    }

    #[test]
    fn busy_sample_leaves_the_window_after_one_second() {
        let mut meter = LoadMeter::default();
        let delay = Duration::from_millis(80);
        meter.record_live_delay(delay);
        meter.record_service(Duration::from_millis(30), true);
        meter.record_service(Duration::from_millis(30), false);
        let mut load = Load::default();
        for _ in 0..SAMPLE_COUNT {
            meter.finish_sample(SAMPLE_INTERVAL, &mut load);
            assert_eq!(
                (
                    load.utilization,
                    load.established_utilization,
                    load.queue_delay
                ),
                (0.1, 0.05, delay)
            );
            meter.record_idle_time(SAMPLE_INTERVAL);
        }
        meter.finish_sample(SAMPLE_INTERVAL, &mut load);
        assert_eq!(load, Load::default());
    }
}
