//! Measures how a thread divides its time, and derives the number of connections that it can admit.
//!
//! The limit protects no admitted connection, since the order of service does that. It keeps a client
//! from starting only to be shed, so an error in it costs the newest clients and nobody else.

use std::collections::VecDeque;
use std::ops::AddAssign;
use std::time::Duration;

use super::link::WriteRates;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The window of the reported utilization, in samples.
const REPORT_SAMPLE_COUNT: usize = 10;
/// The limit is the higher of those from two windows, so it rises quickly and ignores a short burst.
/// Both are multiples of the usual 2 s between the largest rounds.
const SHORT_SAMPLE_COUNT: usize = 20;
const LONG_SAMPLE_COUNT: usize = 60;
/// Below this, too much of the utilization is independent of the audience for a prediction.
const MIN_UTILIZATION: f64 = 0.1;
/// The mean cost of fewer connections says little about the next one, so the limit is then at least
/// [`MIN_LIMIT`].
const MIN_CONNECTION_COUNT: f64 = 8.0;
pub const MIN_LIMIT: usize = 32;
/// Refusals lower the limit by at most this share of the thread, so that they cannot keep it closed.
const MAX_REFUSAL_SHARE: f64 = 0.3;

/// What a turn's time counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// An admitted connection that costs what it will cost from now on.
    Established,
    /// Answers to clients that are not admitted, which continue for as long as the thread is full.
    Refusal,
    /// Work that ends by itself or that only fills idle time: handshakes, joins and catching up.
    Transient,
}

/// The totals of a period.
#[derive(Clone, Copy, Default)]
struct Sample {
    /// By [`Activity`].
    turn_times: [Duration; 3],
    /// Busy time outside any turn.
    loop_time: Duration,
    idle_time: Duration,
    /// The part of `turn_times` in which the thread waited for the link.
    link_time: Duration,
    sent_bytes: u64,
    /// The number of established connections, integrated over the period.
    connection_seconds: f64,
    max_wait: Duration,
}

#[derive(Default)]
pub struct LoadMeter {
    current: Sample,
    /// Newest first.
    samples: VecDeque<Sample>,
    /// The number of `samples` since the last shedding. Earlier ones overstate the capacity.
    valid_count: usize,
    pub estimate: Option<Estimate>,
    report: Sample,
}

/// The shares of the thread that a window measured.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    established_share: f64,
    refusal_share: f64,
    connection_count: f64,
}

impl LoadMeter {
    pub fn record_turn(&mut self, activity: Activity, duration: Duration, sent_bytes: u64) {
        self.current.turn_times[activity as usize] += duration;
        self.current.sent_bytes += sent_bytes;
    }

    pub fn record_link_wait(&mut self, activity: Activity, duration: Duration) {
        self.record_turn(activity, duration, 0);
        self.current.link_time += duration;
    }

    pub fn record_loop_time(&mut self, duration: Duration) {
        self.current.loop_time += duration;
    }

    pub fn record_idle_time(&mut self, duration: Duration) {
        self.current.idle_time += duration;
    }

    /// Records how long an admitted connection waited for its turn.
    pub fn record_wait(&mut self, wait: Duration) {
        self.current.max_wait = self.current.max_wait.max(wait);
    }

    pub fn record_shedding(&mut self) {
        self.valid_count = 0;
    }

    pub fn finish_sample(&mut self, established_count: usize) {
        let mut sample = std::mem::take(&mut self.current);
        sample.connection_seconds = established_count as f64 * sample.get_elapsed_s();
        self.samples.truncate(LONG_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        self.valid_count = LONG_SAMPLE_COUNT.min(self.valid_count + 1);
        self.report = self.sum_samples(REPORT_SAMPLE_COUNT);
        let [short, long] = [SHORT_SAMPLE_COUNT, SHORT_SAMPLE_COUNT.max(self.valid_count)]
            .map(|count| self.sum_samples(count).to_estimate());
        self.estimate = short.map(|short| {
            long.filter(|long| long.compute_limit(1.0) > short.compute_limit(1.0))
                .unwrap_or(short)
        });
    }

    /// Returns the number of connections that, with the refusals, would take `utilization`. It is `None`
    /// on a nearly idle thread.
    pub fn compute_limit(&self, utilization: f64) -> Option<usize> {
        let estimate = self.estimate?;
        let limit = estimate.compute_limit(utilization) as usize;
        Some(match estimate.connection_count < MIN_CONNECTION_COUNT {
            true => limit.max(MIN_LIMIT),
            false => limit,
        })
    }

    /// Returns the share of the thread that established connections and refusals take.
    pub fn get_committed_share(&self) -> f64 {
        self.estimate.map_or(0.0, |estimate| {
            estimate.established_share + estimate.refusal_share
        })
    }

    pub fn get_utilization(&self) -> f64 {
        self.report.get_busy_s() / self.report.get_elapsed_s()
    }

    pub fn get_link_utilization(&self) -> f64 {
        self.report.link_time.as_secs_f64() / self.report.get_elapsed_s()
    }

    pub fn get_max_wait(&self) -> Duration {
        self.report.max_wait
    }

    pub fn get_write_rates(&self) -> WriteRates {
        let sent_bytes = self.report.sent_bytes as f64;
        WriteRates {
            mean_rate: sent_bytes / self.report.get_elapsed_s(),
            busy_rate: sent_bytes / self.report.get_busy_s().max(f64::EPSILON),
        }
    }

    fn sum_samples(&self, count: usize) -> Sample {
        let mut total = Sample::default();
        (self.samples.iter().take(count)).for_each(|&sample| total += sample);
        total
    }
}

impl Sample {
    fn get_turn_s(&self) -> f64 {
        self.turn_times.iter().sum::<Duration>().as_secs_f64()
    }

    fn get_busy_s(&self) -> f64 {
        self.get_turn_s() + self.loop_time.as_secs_f64()
    }

    fn get_elapsed_s(&self) -> f64 {
        (self.get_busy_s() + self.idle_time.as_secs_f64()).max(f64::EPSILON)
    }

    /// The time outside any turn is divided in the same proportion as the rest.
    fn to_estimate(self) -> Option<Estimate> {
        let scale = self.get_busy_s() / self.get_turn_s().max(f64::EPSILON) / self.get_elapsed_s();
        let [established_share, refusal_share, _] =
            self.turn_times.map(|time| scale * time.as_secs_f64());
        (established_share >= MIN_UTILIZATION).then(|| Estimate {
            established_share,
            refusal_share: refusal_share.min(MAX_REFUSAL_SHARE),
            connection_count: self.connection_seconds / self.get_elapsed_s(),
        })
    }
}

impl AddAssign for Sample {
    fn add_assign(&mut self, other: Self) {
        for (time, other_time) in self.turn_times.iter_mut().zip(other.turn_times) {
            *time += other_time;
        }
        self.loop_time += other.loop_time;
        self.idle_time += other.idle_time;
        self.link_time += other.link_time;
        self.sent_bytes += other.sent_bytes;
        self.connection_seconds += other.connection_seconds;
        self.max_wait = self.max_wait.max(other.max_wait);
    }
}

impl Estimate {
    fn compute_limit(self, utilization: f64) -> f64 {
        self.connection_count * (utilization - self.refusal_share) / self.established_share
    }
}
