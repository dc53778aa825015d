//! Estimates how many of the most senior connections the thread can sustain at its present speed.
//!
//! These are protected: their work precedes that of all others. A slowdown that the clients' reserves can
//! absorb leaves all connections protected.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::TurnReport;
use super::meter::{LONG_SAMPLE_COUNT, MIN_UTILIZATION, SHORT_SAMPLE_COUNT, SampleTimes};
use super::turns::{BEHIND_SERVED_SHARE, TURN_COST_BYTES};

/// Protected connections and late turns may take this share of the thread.
const PROTECTED_UTILIZATION: f64 = 0.98;
/// They also leave the share that would clear the backlog in this time.
const BACKLOG_CLEARING_S: f64 = 10.0;
/// The speed is the lowest of all windows from this many samples to [`SHORT_SAMPLE_COUNT`].
const MIN_SAMPLE_COUNT: usize = 3;
/// A window of no length may contain this much lost time, such as one period of a CPU quota. The tolerance
/// falls to zero at [`SHORT_SAMPLE_COUNT`].
const MAX_TOLERATED_DELAY_S: f64 = 0.04;
/// All connections are protected until serving all of them would have left a growing backlog of this size. The
/// first applies if it grows so fast that the shortest window shows a shortage.
const MAX_FAST_BACKLOG_S: f64 = 0.15;
const MAX_SLOW_BACKLOG_S: f64 = 0.3;
/// Either, while clients that were being served find no room. The refusals of new ones leave a margin.
const MAX_OVERLOAD_BACKLOG_S: f64 = 0.015;
/// The estimate can be some percent too high. So the protected connections are reduced by this share at each
/// sample in which one was served this many intervals after its key, without and with an overload.
const CORRECTION_STEP: f64 = 0.02;
const MAX_DELAY_COUNTS: [f64; 2] = [1.7, 1.1];
/// The limits of that share. Every large round exceeds the second delay, so it alone says little.
const MAX_CORRECTIONS: [f64; 2] = [0.5, 0.15];
/// At any other sample the correction falls by this much, and by the second share of what exceeds the lower limit.
const CORRECTION_DECAY: f64 = 0.001;
const EXCESS_CORRECTION_DECAY: f64 = 0.03;
/// The connections that are not protected lose any further backlog, so it does not prolong the shortage.
const MAX_BACKLOG_S: f64 = 0.4;
/// The late turns of a connection cost this share of serving it. They start only after its deadline, so
/// they have to be predicted.
const LATE_COST_SHARE: f64 = 0.1;
/// A resuming crowd may delay the protected connections by this many intervals.
const MAX_CROWD_DELAY_COUNT: f64 = 1.5;
/// The backlog of a long delay lasts for about this many samples.
const DELAY_SAMPLE_COUNT: usize = 10;
/// A shortage is lasting once the shortest window has shown it this many times in a row. A window of one more
/// sample then measures it.
const LASTING_SAMPLE_COUNT: usize = 4;
/// A slow moment of the processor is expected to recur for this many samples.
const SPEED_HISTORY_COUNT: usize = 300;
/// No margin would cover a speed below this share of the present one. It was a fault, whose windows are left out.
const FAULT_SPEED_SHARE: f64 = 0.6;

#[derive(Default)]
pub struct Protection {
    current: Sample,
    /// Newest first.
    samples: VecDeque<Sample>,
    /// The work per second of the last short windows, newest first.
    speeds: VecDeque<f64>,
    /// The lowest of `speeds`, as a share of the present speed.
    pub slowest_share: Option<f64>,
    /// The work per second that each protected connection needs.
    demand: f64,
    /// The number of connections that can be protected. It is unknown until some are established.
    pub limit: Option<f64>,
    first_unprotected_rank: Option<Instant>,
    /// The work that would be waiting if all connections were served, apart from that of a large round.
    backlog_s: f64,
    /// The share by which fewer connections are protected than the estimate allows.
    correction: f64,
    /// The consecutive samples at which the shortest window could not sustain the admitted connections.
    shortage_count: usize,
    is_bound_by_requests: bool,
}

/// An admitted connection.
#[derive(Clone, Copy)]
pub struct Member {
    pub rank: Instant,
    pub weight: usize,
    pub is_established: bool,
}

/// The totals of a period. Work is measured like [`super::Client::usage`].
#[derive(Clone, Copy, Default)]
struct Sample {
    /// The work of protected, established connections outside late turns, and the time that it took.
    work: f64,
    work_s: f64,
    turn_count: f64,
    sent_bytes: f64,
    /// The number of those connections, integrated over the period.
    protected_seconds: f64,
    late_s: f64,
    /// The longest delay of a protected connection, in intervals.
    max_delay_count: f64,
    elapsed_s: f64,
    busy_s: f64,
}

impl Sample {
    /// Includes the cost of the turns themselves, of which a busy thread needs fewer for the same `work`.
    fn compute_total_work(&self) -> f64 {
        self.work + self.turn_count * TURN_COST_BYTES as f64
    }
}

impl Protection {
    pub fn is_protected(&self, rank: Instant) -> bool {
        self.first_unprotected_rank.is_none_or(|first| rank < first)
    }

    /// Leaves the connections from `rank` on unprotected until the next sample.
    pub fn exclude_from(&mut self, rank: Instant) {
        let first_rank = self.first_unprotected_rank.get_or_insert(rank);
        *first_rank = rank.min(*first_rank);
    }

    /// Whether some admitted connections are not protected.
    pub fn has_shortage(&self) -> bool {
        self.first_unprotected_rank.is_some()
    }

    /// Whether a protected connection has recently been served over [`MAX_CROWD_DELAY_COUNT`] intervals late.
    pub fn has_long_delay(&self) -> bool {
        let mut samples = self.samples.iter().take(DELAY_SAMPLE_COUNT);
        samples.any(|sample| sample.max_delay_count > MAX_CROWD_DELAY_COUNT)
    }

    /// Whether requests cause more of the protected connections' work than bytes do. A minimal turn then
    /// costs nearly as much as a normal one.
    pub fn is_bound_by_requests(&self) -> bool {
        self.is_bound_by_requests
    }

    /// Returns the number of connections that would fill the thread, if the admitted ones have exceeded it
    /// for longer than the usual delays of a host, and by more than their reserves can absorb.
    pub fn find_lasting_capacity(&self) -> Option<usize> {
        let capacity = self.compute_capacity(LASTING_SAMPLE_COUNT + 1)?;
        (self.shortage_count >= LASTING_SAMPLE_COUNT && self.backlog_s >= MAX_SLOW_BACKLOG_S)
            .then_some(capacity as usize)
    }

    /// Returns the number of connections that would fill the thread at the mean speed of the short window.
    pub fn compute_mean_capacity(&self) -> Option<f64> {
        self.compute_capacity(SHORT_SAMPLE_COUNT)
    }

    /// Records a late turn for which admitted connections may have waited.
    pub fn record_late_turn(&mut self, duration: Duration) {
        self.current.late_s += duration.as_secs_f64();
    }

    /// Records that a protected connection was served `interval_count` intervals after its key.
    pub fn record_delay(&mut self, interval_count: f64) {
        self.current.max_delay_count = self.current.max_delay_count.max(interval_count);
    }

    /// Records that no admitted connection is waiting.
    pub fn clear_backlog(&mut self) {
        self.backlog_s = 0.0;
    }

    /// Records any other turn of `member`.
    pub fn record_turn(&mut self, member: Member, report: TurnReport, duration: Duration) {
        if self.is_measured(member) {
            self.current.work += report.compute_work() as f64;
            self.current.turn_count += 1.0;
            self.current.work_s += duration.as_secs_f64();
            self.current.sent_bytes += report.sent_bytes as f64;
        }
    }

    /// `is_overloaded` is true while clients are being shed, or are refused when they resume.
    pub fn finish_sample(
        &mut self,
        times: SampleTimes,
        members: &mut [Member],
        is_overloaded: bool,
    ) {
        let measured_count = sum_weights(members, |member| self.is_measured(member));
        let sample = std::mem::take(&mut self.current);
        self.samples.truncate(LONG_SAMPLE_COUNT - 1);
        self.samples.push_front(Sample {
            work_s: times.turn_scale * sample.work_s + times.link_s_per_byte * sample.sent_bytes,
            late_s: times.turn_scale * sample.late_s,
            elapsed_s: times.elapsed_s,
            busy_s: times.busy_s,
            protected_seconds: measured_count as f64 * times.elapsed_s,
            ..sample
        });

        self.update_speeds();
        self.update_demand();
        self.is_bound_by_requests = self.sum_samples(LONG_SAMPLE_COUNT, |sample| {
            sample.compute_total_work() - 4.0 * sample.sent_bytes
        }) > 0.0;
        let member_count = sum_weights(members, |_| true) as f64;
        let is_short = (self.compute_capacity(MIN_SAMPLE_COUNT))
            .is_some_and(|capacity| capacity < member_count);
        self.shortage_count = usize::from(is_short) * (self.shortage_count + 1);
        let capacity = (MIN_SAMPLE_COUNT..=SHORT_SAMPLE_COUNT)
            .filter_map(|sample_count| self.compute_capacity(sample_count))
            .min_by(f64::total_cmp);
        let measured_share = self.sum_samples(SHORT_SAMPLE_COUNT, |sample| sample.late_s)
            / self.sum_samples(SHORT_SAMPLE_COUNT, |sample| sample.elapsed_s);
        let is_absorbed = self.update_backlog(member_count, is_overloaded);
        let utilization = PROTECTED_UTILIZATION - self.backlog_s / BACKLOG_CLEARING_S;
        self.limit = capacity.map(|capacity| {
            let late_share = measured_share.max(LATE_COST_SHARE * (member_count / capacity - 1.0));
            capacity * (utilization - late_share.min(BEHIND_SERVED_SHARE))
        });
        self.update_correction(sample.max_delay_count, is_overloaded);
        let count = (self.limit.filter(|_| !is_absorbed))
            .map_or(member_count, |limit| limit.min(member_count));
        self.first_unprotected_rank =
            find_rank(members, (count * (1.0 - self.correction)) as usize);
    }

    /// Adds the newest sample to `backlog_s`, and returns whether the clients' reserves can absorb that.
    fn update_backlog(&mut self, member_count: f64, is_overloaded: bool) -> bool {
        let Some(capacity) = self.compute_tolerant_capacity(MIN_SAMPLE_COUNT, 0.0) else {
            return true;
        };
        let Sample {
            elapsed_s, late_s, ..
        } = self.samples[0];
        let growth_s = (member_count / capacity - 1.0) * elapsed_s + late_s;
        self.backlog_s = (self.backlog_s + growth_s).clamp(0.0, MAX_BACKLOG_S);
        match self.shortage_count {
            _ if is_overloaded => self.backlog_s < MAX_OVERLOAD_BACKLOG_S,
            0 => growth_s < 0.0 || self.backlog_s < MAX_SLOW_BACKLOG_S,
            _ => self.backlog_s < MAX_FAST_BACKLOG_S,
        }
    }

    fn update_correction(&mut self, delay_count: f64, is_overloaded: bool) {
        let level =
            (0..=usize::from(is_overloaded)).find(|&level| delay_count > MAX_DELAY_COUNTS[level]);
        let excess = (self.correction - MAX_CORRECTIONS[1]).max(0.0);
        self.correction = match level {
            Some(level) => {
                (self.correction + CORRECTION_STEP).min(MAX_CORRECTIONS[level].max(self.correction))
            }
            None => {
                (self.correction - CORRECTION_DECAY - EXCESS_CORRECTION_DECAY * excess).max(0.0)
            }
        };
    }

    fn is_measured(&self, member: Member) -> bool {
        member.is_established && self.is_protected(member.rank)
    }

    /// Returns the number of connections that would fill the thread at the speed of the last `sample_count`
    /// samples, if those contain enough work.
    fn compute_capacity(&self, sample_count: usize) -> Option<f64> {
        let tolerance_s =
            MAX_TOLERATED_DELAY_S * (1.0 - sample_count as f64 / SHORT_SAMPLE_COUNT as f64);
        self.compute_tolerant_capacity(sample_count, tolerance_s)
    }

    /// The same, without `tolerance_s` of the busy time, which all turns share.
    fn compute_tolerant_capacity(&self, sample_count: usize, tolerance_s: f64) -> Option<f64> {
        let time_share = 1.0 - tolerance_s / self.sum_samples(sample_count, |sample| sample.busy_s);
        let speed = self.sum_samples(sample_count, |sample| sample.work)
            / (time_share * self.sum_samples(sample_count, |sample| sample.work_s));
        Some(speed / self.demand).filter(|capacity| capacity.is_finite() && *capacity > 0.0)
    }

    /// Connections that are served late do less work than they need. That must not protect even more of them.
    fn update_demand(&mut self) {
        let demand = self.sum_samples(LONG_SAMPLE_COUNT, |sample| sample.work)
            / self.sum_samples(LONG_SAMPLE_COUNT, |sample| sample.protected_seconds);
        let is_delayed = |sample: &Sample| sample.max_delay_count > MAX_DELAY_COUNTS[0];
        self.demand = match self.samples.iter().any(is_delayed) {
            true => demand.max(self.demand),
            false => demand,
        };
    }

    /// Adds the speed of the short window to `speeds`, and updates `slowest_share`.
    fn update_speeds(&mut self) {
        let [short_speed, long_speed] = [SHORT_SAMPLE_COUNT, LONG_SAMPLE_COUNT].map(|count| {
            let work_s = self.sum_samples(count, |sample| sample.work_s);
            let is_busy =
                work_s > MIN_UTILIZATION * self.sum_samples(count, |sample| sample.elapsed_s);
            is_busy.then(|| self.sum_samples(count, Sample::compute_total_work) / work_s)
        });
        self.speeds.truncate(SPEED_HISTORY_COUNT - 1);
        self.speeds.push_front(short_speed.unwrap_or(f64::INFINITY));
        let speed = short_speed.unwrap_or(0.0).max(long_speed.unwrap_or(0.0));
        let fault_position = self
            .speeds
            .iter()
            .position(|&other| other < FAULT_SPEED_SHARE * speed);
        let count = fault_position.map_or(SPEED_HISTORY_COUNT, |position| {
            position.saturating_sub(SHORT_SAMPLE_COUNT)
        });
        let lowest_speed = self
            .speeds
            .iter()
            .take(count)
            .copied()
            .fold(speed, f64::min);
        self.slowest_share = (speed > 0.0).then(|| lowest_speed / speed);
    }

    fn sum_samples(&self, sample_count: usize, get_field: fn(&Sample) -> f64) -> f64 {
        self.samples.iter().take(sample_count).map(get_field).sum()
    }
}

/// Returns the total weight of those `members` that satisfy `predicate`.
pub fn sum_weights(members: &[Member], predicate: impl Fn(Member) -> bool) -> usize {
    let members = members.iter().filter(|&&member| predicate(member));
    members.map(|member| member.weight).sum()
}

/// Returns the rank of the first of `members` that exceeds a weight of `senior_count` together with its seniors.
pub fn find_rank(members: &mut [Member], senior_count: usize) -> Option<Instant> {
    if sum_weights(members, |_| true) <= senior_count {
        return None;
    }
    members.sort_unstable_by_key(|member| member.rank);
    let mut total_weight = 0;
    let junior = members.iter().find(|member| {
        total_weight += member.weight;
        total_weight > senior_count
    });
    junior.map(|member| member.rank)
}
