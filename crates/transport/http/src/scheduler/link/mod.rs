//! Stops large writes while the link is busy, so that clients wait in the scheduler, where the order of
//! service applies, and not in a router's queue.
//!
//! A known rate needs only a token bucket. Otherwise writes stop while [`delay`] finds a shared queue.
//! At the processor's rate they overflow a short queue before that, so they are then also paced, at a
//! rate that falls with each overflow that [`loss`] finds. Behind a proxy, [`back_pressure`] measures the rate.

mod back_pressure;
mod delay;
mod loss;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use self::back_pressure::{BackPressureProbes, Finding};
use self::delay::DelayProbes;
use self::loss::LossProbes;
use super::SAMPLE_INTERVAL;
use crate::socket_progress::SocketProgress;

/// The link may be idle for this long without a loss of rate. A poll's timeout has a resolution of 1 ms.
const BURST_TIME: Duration = Duration::from_millis(2);
/// At most one write in this time is probed. Each probe costs about 2 µs.
const PROBE_INTERVAL: Duration = Duration::from_micros(400);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The factors of the estimated rate at each overflow, and at each sample in which it delayed a write.
const RATE_DECREASE: f64 = 0.8;
const RATE_INCREASE: f64 = 1.05;
/// For this time after the second of two overflows, the estimate rises slowly enough for a queue to show before the
/// next. A single one may have had another cause.
const SLOW_INCREASE_TIME: Duration = Duration::from_secs(30);
const SLOW_RATE_INCREASE: f64 = 1.005;
/// An overflow shows only well above the link's rate, and delays some writes by retransmission timeouts. So
/// beyond this share of the rate that caused the last, the estimate hardly rises for [`SLOW_INCREASE_TIME`].
const PLATEAU_SHARE: f64 = 0.86;
const PLATEAU_RATE_INCREASE: f64 = 1.0005;
/// Losses outlast an overflow by this time. They do not lower an estimate that is already below this
/// multiple of the recent mean rate.
const RECOVERY_TIME: Duration = Duration::from_millis(400);
const RECOVERY_RATE_GAIN: f64 = 1.2;
/// While a queue stops the writes for more than this share of a sample, the estimate is at most
/// [`MAX_RATE_GAIN`] times the rate that they achieve.
const MIN_CONGESTED_SHARE: f64 = 0.1;
const MAX_RATE_GAIN: f64 = 1.25;
/// The link has carried the recent mean rate, so a queue cannot overflow at this share of it, and the
/// estimate stays above. Losses that continue there for [`MAX_FUTILE_COUNT`] overflows, each within
/// [`FUTILE_SPACING`] of the last, have another cause, and are ignored for [`LOSS_HOLD_TIME`].
const MIN_RATE_SHARE: f64 = 0.7;
const MAX_FUTILE_COUNT: u32 = 5;
const FUTILE_SPACING: Duration = Duration::from_secs(7);
const LOSS_HOLD_TIME: Duration = Duration::from_secs(60);
/// A link that is nearly full overflows in every round. A series of overflows that is no longer than the largest
/// round may come from the clients' own queues, and leaves the estimate above this multiple of the mean rate.
const MAX_SERIES_SPACING: Duration = Duration::from_secs(1);
const LARGEST_ROUND_DURATION: Duration = Duration::from_millis(600);
const MIN_BURST_RATE_GAIN: f64 = 1.2;

/// When the link will have carried everything that was written. The threads of a server share it.
#[derive(Clone)]
pub struct LinkClock(Arc<Mutex<Instant>>);

/// What a thread has recently written, in bytes per second.
#[derive(Clone, Copy, Default)]
pub struct WriteRates {
    pub mean_rate: f64,
    /// Without the idle time. Waits for the link are not idle.
    pub busy_rate: f64,
}

/// One thread's view of the link.
pub struct LinkPacer {
    clock: LinkClock,
    configured_bytes_per_s: Option<f64>,
    /// This thread's share of a link whose rate is not configured.
    pub(super) estimated_bytes_per_s: Option<f64>,
    write_rates: WriteRates,
    /// When the link will have carried this thread's last write.
    free_time: Instant,
    back_pressure_probes: BackPressureProbes,
    delay_probes: DelayProbes,
    loss_probes: LossProbes,
    /// The consecutive overflows at the lowest estimate.
    futile_count: u32,
    ignores_loss_until: Instant,
    probe_time: Instant,
    poll_time: Instant,
    /// The times of the last two overflows, newest first.
    overflow_times: [Option<Instant>; 2],
    /// The first overflow after the last gap of [`MAX_SERIES_SPACING`].
    series_start_time: Instant,
    /// The rate at the last overflow.
    overflow_bytes_per_s: f64,
    /// The estimate has delayed a write in the current sample.
    has_paced: bool,
}

impl LinkClock {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(now)))
    }
}

impl LinkPacer {
    pub fn new(clock: LinkClock, now: Instant) -> Self {
        Self {
            clock,
            configured_bytes_per_s: None,
            estimated_bytes_per_s: None,
            write_rates: WriteRates::default(),
            free_time: now,
            back_pressure_probes: BackPressureProbes::default(),
            delay_probes: DelayProbes::default(),
            loss_probes: LossProbes::new(now),
            futile_count: 0,
            ignores_loss_until: now,
            probe_time: now,
            poll_time: now,
            overflow_times: [None; 2],
            series_start_time: now,
            overflow_bytes_per_s: f64::INFINITY,
            has_paced: false,
        }
    }

    pub fn set_rate(&mut self, bytes_per_s: Option<f64>) {
        self.configured_bytes_per_s = bytes_per_s;
    }

    /// Starts the probes of a large write that has just ended, if any are due.
    pub fn probe_write(
        &mut self,
        connection_id: u64,
        byte_count: u64,
        now: Instant,
        read_progress: impl FnOnce() -> Option<SocketProgress>,
    ) {
        if self.configured_bytes_per_s.is_some() {
            return;
        }
        self.back_pressure_probes.record_write(connection_id, now);
        if now >= self.probe_time + PROBE_INTERVAL
            && let Some(progress) = read_progress()
        {
            self.probe_time = now;
            (self.delay_probes).start_probe(connection_id, byte_count, progress, now);
            (self.loss_probes).start_probe(connection_id, byte_count, progress, now);
        }
    }

    /// `read_progress` takes a connection's identifier, and returns `None` if it has closed.
    pub fn poll_probes(
        &mut self,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) {
        if now < self.poll_time + POLL_INTERVAL {
            return;
        }
        self.poll_time = now;
        self.delay_probes.poll_probes(now, &read_progress);
        let min_rate = MIN_RATE_SHARE * self.write_rates.mean_rate;
        match (self.back_pressure_probes).poll_probes(min_rate, now, &read_progress) {
            Some(Finding::Full { bytes_per_s, pause }) => {
                tracing::debug!(bytes_per_s, ?pause, "sockets suggest a full link");
                (self.estimated_bytes_per_s, self.free_time) = (Some(bytes_per_s), now + pause);
            }
            Some(Finding::Refuted) => self.estimated_bytes_per_s = None,
            None => {}
        }
        let is_recovering = self.overflow_times[0].is_some_and(|time| now < time + RECOVERY_TIME)
            && self.limit_estimate(f64::INFINITY) < RECOVERY_RATE_GAIN * self.write_rates.mean_rate;
        if self.loss_probes.detect_overflow(now, &read_progress)
            && now >= self.ignores_loss_until
            && !is_recovering
        {
            let spacing = self.overflow_times[0].map_or(Duration::MAX, |time| now - time);
            self.overflow_times = [Some(now), self.overflow_times[0]];
            self.overflow_bytes_per_s =
                self.limit_estimate(MAX_RATE_GAIN * self.write_rates.busy_rate);
            if spacing > MAX_SERIES_SPACING {
                self.series_start_time = now;
            }
            let is_continuous = now > self.series_start_time + LARGEST_ROUND_DURATION;
            let min_rate = match is_continuous {
                true => min_rate,
                false => (MIN_BURST_RATE_GAIN * self.write_rates.mean_rate)
                    .min(self.overflow_bytes_per_s)
                    .max(min_rate),
            };
            let rate = RATE_DECREASE * self.overflow_bytes_per_s;
            self.futile_count = match spacing < FUTILE_SPACING && rate < min_rate {
                true => {
                    self.futile_count + u32::from(is_continuous || now == self.series_start_time)
                }
                false => 0,
            };
            self.estimated_bytes_per_s = Some(rate.max(min_rate)).filter(|&rate| rate > 0.0);
            if self.futile_count >= MAX_FUTILE_COUNT {
                (self.estimated_bytes_per_s, self.ignores_loss_until) =
                    (None, now + LOSS_HOLD_TIME);
            }
        }
    }

    pub(super) fn record_write(&mut self, byte_count: u64, now: Instant) {
        let reserve = |free_time: &mut Instant, bytes_per_s: f64| {
            *free_time = (*free_time).max(now - BURST_TIME)
                + Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
            *free_time
        };
        match (self.configured_bytes_per_s, self.estimated_bytes_per_s) {
            _ if byte_count == 0 => {}
            (Some(rate), _) => self.free_time = reserve(&mut self.clock.0.lock(), rate),
            (None, Some(rate)) => self.has_paced |= reserve(&mut self.free_time, rate) > now,
            (None, None) => {}
        }
    }

    pub(super) fn finish_sample(&mut self, write_rates: WriteRates, now: Instant) {
        self.write_rates = write_rates;
        let congested_time = std::mem::take(&mut self.delay_probes.congested_time);
        let has_paced = std::mem::take(&mut self.has_paced);
        if congested_time > SAMPLE_INTERVAL.mul_f64(MIN_CONGESTED_SHARE)
            && write_rates.busy_rate > 0.0
        {
            let rate = self.limit_estimate(MAX_RATE_GAIN * write_rates.busy_rate);
            self.estimated_bytes_per_s = Some(rate);
        } else if has_paced {
            let factor = match self.overflow_times {
                [Some(last), Some(previous)]
                    if now >= last + SLOW_INCREASE_TIME
                        || last >= previous + 2 * SLOW_INCREASE_TIME =>
                {
                    RATE_INCREASE
                }
                [_, None] => RATE_INCREASE,
                _ if self.estimated_bytes_per_s
                    < Some(PLATEAU_SHARE * self.overflow_bytes_per_s) =>
                {
                    SLOW_RATE_INCREASE
                }
                _ => PLATEAU_RATE_INCREASE,
            };
            let max_rate = self
                .back_pressure_probes
                .get_max_rate(now)
                .unwrap_or(f64::INFINITY);
            self.estimated_bytes_per_s = self
                .estimated_bytes_per_s
                .map(|rate| max_rate.min(factor * rate));
        }
    }

    /// Returns when [`Self::poll_probes`] must be called, even on an idle thread.
    pub(super) fn get_probe_time(&self) -> Option<Instant> {
        let time = self.back_pressure_probes.get_wake_time()?;
        Some(time.max(self.poll_time + POLL_INTERVAL))
    }

    /// Returns when to ask again, if large writes must wait at `now`.
    pub(super) fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        match self.delay_probes.congested_since.is_some() {
            true => Some(self.poll_time + POLL_INTERVAL),
            false => Some(self.free_time).filter(|&time| time > now),
        }
    }

    fn limit_estimate(&self, max_rate: f64) -> f64 {
        max_rate.min(self.estimated_bytes_per_s.unwrap_or(max_rate))
    }
}
