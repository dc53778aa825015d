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
/// The limit is the highest of those from these windows and one between them, so it rises quickly and ignores
/// a short burst, such as that after a slowdown. All are multiples of the usual 2 s between the largest rounds.
pub const SHORT_SAMPLE_COUNT: usize = 20;
pub const LONG_SAMPLE_COUNT: usize = 60;
/// Below this, too much of the utilization is independent of the audience for a prediction.
pub const MIN_UTILIZATION: f64 = 0.1;
/// The first connections of a crowd are still costly when they become established.
const MIN_ESTABLISHED_SHARE: f64 = 0.4;
/// A startup costs at most as much as this many seconds of an established connection.
const MAX_STARTUP_COST_S: f64 = 5.0;
/// If too few of many connections are established for an estimate, a thread that is this busy counts them all.
const SATURATED_SHARE: f64 = 0.95;
const STEADY_ESTABLISHED_SHARE: f64 = 0.8;
/// The mean cost of fewer connections says little about the next one, so a lower limit applies only to a
/// thread that they already fill.
pub const MIN_LIMIT: usize = 32;
/// A smaller difference between the new and the resuming clients of a second is no crowd.
const MIN_MAJORITY: isize = 32;
/// Refusals lower the limit by at most this share of the thread, so that they cannot keep it closed.
const MAX_REFUSAL_SHARE: f64 = 0.3;

/// What a turn's time counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// An admitted connection that costs what it will cost from now on.
    Established,
    /// Turns of connections that are not admitted, for which admitted ones had to wait.
    Refusal,
    /// Handshakes, and admitted connections that are starting or catching up.
    Startup,
    /// Work that only fills spare time.
    Background,
}

/// The totals of a period.
#[derive(Clone, Copy, Default)]
struct Sample {
    /// By [`Activity`].
    turn_times: [Duration; 4],
    /// Busy time outside any turn.
    loop_time: Duration,
    idle_time: Duration,
    /// The time in which work waited for the link.
    link_time: Duration,
    /// By [`Activity`].
    sent_bytes: [u64; 4],
    arrival_count: usize,
    /// The weights of the admitted connections that closed.
    departure_count: usize,
    /// The first applications of new clients, less those of resuming ones.
    new_majority: isize,
    /// The numbers of established and of admitted connections, integrated over the period.
    established_seconds: f64,
    admitted_seconds: f64,
    max_wait: Duration,
}

/// What attributes the time of a period to its turns.
#[derive(Clone, Copy)]
pub struct SampleTimes {
    pub elapsed_s: f64,
    pub busy_s: f64,
    pub link_s_per_byte: f64,
    /// The factor that adds their part of the time outside any turn to the times of turns.
    pub turn_scale: f64,
}

#[derive(Default)]
pub struct LoadMeter {
    current: Sample,
    /// Newest first.
    samples: VecDeque<Sample>,
    /// The number of `samples` since the last shedding. Earlier ones overstate the capacity.
    valid_count: usize,
    pub estimate: Option<Estimate>,
    /// From the short window alone.
    recent_estimate: Option<Estimate>,
    report: Sample,
}

/// The shares of the thread that a window measured.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    established_share: f64,
    refusal_share: f64,
    established_count: f64,
    admitted_count: f64,
}

impl LoadMeter {
    pub fn record_turn(&mut self, activity: Activity, duration: Duration, sent_bytes: u64) {
        self.current.turn_times[activity as usize] += duration;
        self.current.sent_bytes[activity as usize] += sent_bytes;
    }

    pub fn record_link_wait(&mut self, duration: Duration) {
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

    pub fn record_arrival(&mut self) {
        self.current.arrival_count += 1;
    }

    pub fn record_applicant(&mut self, is_new: bool, weight: usize) {
        self.current.new_majority += weight as isize * if is_new { 1 } else { -1 };
    }

    pub fn record_departure(&mut self, weight: usize) {
        self.current.departure_count += weight;
    }

    /// Returns the connections that were opened in the last second, if most of them were new clients'.
    pub fn count_new_arrivals(&self) -> Option<usize> {
        (self.report.new_majority + self.current.new_majority > MIN_MAJORITY)
            .then_some(self.report.arrival_count + self.current.arrival_count)
    }

    /// Whether few of the recently admitted connections were starting.
    pub fn has_steady_audience(&self) -> bool {
        self.recent_estimate.is_some_and(|estimate| {
            estimate.established_count >= STEADY_ESTABLISHED_SHARE * estimate.admitted_count
        })
    }

    /// Whether most clients of the last second came from another server.
    pub fn are_arrivals_resuming(&self) -> bool {
        self.report.new_majority + self.current.new_majority < -MIN_MAJORITY
    }

    pub fn record_shedding(&mut self) {
        self.valid_count = 0;
    }

    pub fn finish_sample(
        &mut self,
        established_count: usize,
        admitted_count: usize,
    ) -> SampleTimes {
        let mut sample = std::mem::take(&mut self.current);
        sample.established_seconds = established_count as f64 * sample.get_elapsed_s();
        sample.admitted_seconds = admitted_count as f64 * sample.get_elapsed_s();
        self.samples.truncate(LONG_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        self.valid_count = LONG_SAMPLE_COUNT.min(self.valid_count + 1);
        self.report = self.sum_samples(REPORT_SAMPLE_COUNT);
        let max_count = SHORT_SAMPLE_COUNT.max(self.valid_count);
        let estimates = [
            SHORT_SAMPLE_COUNT,
            2 * SHORT_SAMPLE_COUNT,
            LONG_SAMPLE_COUNT,
        ]
        .map(|count| self.sum_samples(count.min(max_count)).to_estimate());
        self.recent_estimate = estimates[0];
        let highest = (estimates.into_iter().flatten()).max_by(|first, second| {
            first
                .compute_limit(1.0)
                .total_cmp(&second.compute_limit(1.0))
        });
        self.estimate = self.recent_estimate.and(highest);
        sample.get_times()
    }

    /// Returns the number of connections that, with the refusals, would take `utilization`. It is `None`
    /// on a nearly idle thread.
    pub fn compute_limit(&self, utilization: f64) -> Option<usize> {
        let estimate = self.estimate?;
        let limit = estimate.compute_limit(utilization) as usize;
        Some(
            match self.get_committed_share() < utilization.max(SATURATED_SHARE) {
                true => limit.max(MIN_LIMIT),
                false => limit,
            },
        )
    }

    /// Returns the share of the thread that established connections and refusals take.
    pub fn get_committed_share(&self) -> f64 {
        self.estimate.map_or(0.0, |estimate| {
            estimate.established_share + estimate.refusal_share
        })
    }

    pub fn get_refusal_share(&self) -> f64 {
        self.estimate.map_or(0.0, |estimate| estimate.refusal_share)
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
        let sent_bytes = self.report.sum_sent_bytes();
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

    /// The time outside any turn is divided in proportion to the turns, and the waits for the link in
    /// proportion to the bytes.
    fn get_times(&self) -> SampleTimes {
        SampleTimes {
            elapsed_s: self.get_elapsed_s(),
            busy_s: self.get_busy_s(),
            link_s_per_byte: self.link_time.as_secs_f64() / self.sum_sent_bytes().max(1.0),
            turn_scale: 1.0 + self.loop_time.as_secs_f64() / self.get_turn_s().max(f64::EPSILON),
        }
    }

    fn sum_sent_bytes(&self) -> f64 {
        self.sent_bytes.iter().sum::<u64>() as f64
    }

    fn get_busy_s(&self) -> f64 {
        self.get_turn_s() + (self.loop_time + self.link_time).as_secs_f64()
    }

    fn get_elapsed_s(&self) -> f64 {
        (self.get_busy_s() + self.idle_time.as_secs_f64()).max(f64::EPSILON)
    }

    fn to_estimate(self) -> Option<Estimate> {
        let times = self.get_times();
        let [established_share, refusal_share, startup_share] = std::array::from_fn(|index| {
            let turn_s = times.turn_scale * self.turn_times[index].as_secs_f64();
            (turn_s + times.link_s_per_byte * self.sent_bytes[index] as f64) / times.elapsed_s
        });
        // The startups of clients that replace others never end. Downloads count as startups too, but take
        // any time that is left.
        let replacing_share =
            (MAX_STARTUP_COST_S * self.departure_count as f64 * established_share
                / self.established_seconds.max(f64::EPSILON))
            .min(startup_share);
        let estimate = Estimate {
            established_share: established_share + replacing_share,
            refusal_share: refusal_share.min(MAX_REFUSAL_SHARE),
            established_count: self.established_seconds / times.elapsed_s,
            admitted_count: self.admitted_seconds / times.elapsed_s,
        };
        if self.established_seconds >= MIN_ESTABLISHED_SHARE * self.admitted_seconds {
            return (established_share >= MIN_UTILIZATION).then_some(estimate);
        }
        let is_saturated = established_share + refusal_share + startup_share >= SATURATED_SHARE;
        (is_saturated && estimate.admitted_count >= MIN_LIMIT as f64).then_some(Estimate {
            established_share: established_share + startup_share,
            established_count: estimate.admitted_count,
            ..estimate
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
        for (count, other_count) in self.sent_bytes.iter_mut().zip(other.sent_bytes) {
            *count += other_count;
        }
        self.arrival_count += other.arrival_count;
        self.departure_count += other.departure_count;
        self.new_majority += other.new_majority;
        self.established_seconds += other.established_seconds;
        self.admitted_seconds += other.admitted_seconds;
        self.max_wait = self.max_wait.max(other.max_wait);
    }
}

impl Estimate {
    fn compute_limit(self, utilization: f64) -> f64 {
        self.established_count * (utilization - self.refusal_share) / self.established_share
    }
}
