//! Estimates how many of the most senior connections the thread can sustain at its present speed.
//!
//! These are protected: a round waits longer for their work than for that of the others. The estimate only
//! refines the order of service. With an error in it, seniority and the deadlines still apply.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::TurnReport;
use super::meter::{LONG_SAMPLE_COUNT, MAX_REFUSAL_SHARE, SHORT_SAMPLE_COUNT, SampleTimes};

/// Protected connections and late turns may take this share of the thread.
const PROTECTED_UTILIZATION: f64 = 0.98;
/// The speed is the lowest of all windows from this many samples to [`SHORT_SAMPLE_COUNT`].
const MIN_SAMPLE_COUNT: usize = 3;
/// A window of no length may contain this much lost time, such as one period of a CPU quota. The tolerance
/// falls to zero at [`SHORT_SAMPLE_COUNT`].
const MAX_TOLERATED_DELAY_S: f64 = 0.04;
/// The late turns of a connection cost this share of serving it. They start only after its deadline, so
/// they have to be predicted.
const LATE_COST_SHARE: f64 = 0.1;
/// A shortage is lasting once the shortest window has shown it this many times in a row. A window of one more
/// sample then measures it.
const LASTING_SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub struct Protection {
    current: Sample,
    /// Newest first.
    samples: VecDeque<Sample>,
    /// The number of connections that can be protected. It is unknown until some are established.
    pub limit: Option<f64>,
    first_unprotected_rank: Option<Instant>,
    /// The consecutive samples at which the shortest window could not sustain the admitted connections.
    shortage_count: usize,
}

/// An admitted connection.
#[derive(Clone, Copy)]
pub struct Member {
    pub rank: Instant,
    pub is_established: bool,
}

/// The totals of a period. Work is measured like [`super::Client::usage`].
#[derive(Clone, Copy, Default)]
struct Sample {
    /// The work of protected, established connections outside late turns, and the time that it took.
    work: f64,
    work_s: f64,
    sent_bytes: f64,
    /// The number of those connections, integrated over the period.
    protected_seconds: f64,
    late_s: f64,
    elapsed_s: f64,
}

impl Protection {
    pub fn is_protected(&self, rank: Instant) -> bool {
        self.first_unprotected_rank.is_none_or(|first| rank < first)
    }

    /// Whether some admitted connections are not protected.
    pub fn has_shortage(&self) -> bool {
        self.first_unprotected_rank.is_some()
    }

    /// Returns the number of connections that would fill the thread, if the admitted ones have exceeded it
    /// for longer than the usual delays of a host.
    pub fn find_lasting_capacity(&self) -> Option<usize> {
        let capacity = self.compute_capacity(LASTING_SAMPLE_COUNT + 1)?;
        (self.shortage_count >= LASTING_SAMPLE_COUNT).then_some(capacity as usize)
    }

    /// Returns the number of connections that would fill the thread at the mean speed of the short window.
    pub fn compute_mean_capacity(&self) -> Option<f64> {
        self.compute_capacity(SHORT_SAMPLE_COUNT)
    }

    /// Records a late turn for which admitted connections may have waited.
    pub fn record_late_turn(&mut self, duration: Duration) {
        self.current.late_s += duration.as_secs_f64();
    }

    /// Records any other turn of `member`.
    pub fn record_turn(&mut self, member: Member, report: TurnReport, duration: Duration) {
        if self.is_measured(member) {
            self.current.work += report.compute_work() as f64;
            self.current.work_s += duration.as_secs_f64();
            self.current.sent_bytes += report.sent_bytes as f64;
        }
    }

    pub fn finish_sample(&mut self, times: SampleTimes, members: &mut [Member]) {
        let measured_count = members
            .iter()
            .filter(|&&member| self.is_measured(member))
            .count();
        let sample = std::mem::take(&mut self.current);
        self.samples.truncate(LONG_SAMPLE_COUNT - 1);
        self.samples.push_front(Sample {
            work_s: times.turn_scale * sample.work_s + times.link_s_per_byte * sample.sent_bytes,
            late_s: times.turn_scale * sample.late_s,
            elapsed_s: times.elapsed_s,
            protected_seconds: measured_count as f64 * times.elapsed_s,
            ..sample
        });

        let member_count = members.len() as f64;
        let is_short = (self.compute_capacity(MIN_SAMPLE_COUNT))
            .is_some_and(|capacity| capacity < member_count);
        self.shortage_count = usize::from(is_short) * (self.shortage_count + 1);
        let capacity = (MIN_SAMPLE_COUNT..=SHORT_SAMPLE_COUNT)
            .filter_map(|sample_count| self.compute_capacity(sample_count))
            .min_by(f64::total_cmp);
        let measured_share = self.sum_samples(SHORT_SAMPLE_COUNT, |sample| sample.late_s)
            / self.sum_samples(SHORT_SAMPLE_COUNT, |sample| sample.elapsed_s);
        self.limit = capacity.map(|capacity| {
            let late_share = measured_share.max(LATE_COST_SHARE * (member_count / capacity - 1.0));
            capacity * (PROTECTED_UTILIZATION - late_share.min(MAX_REFUSAL_SHARE))
        });
        self.first_unprotected_rank = self
            .limit
            .and_then(|limit| find_rank(members, limit as usize));
    }

    fn is_measured(&self, member: Member) -> bool {
        member.is_established && self.is_protected(member.rank)
    }

    /// Returns the number of connections that would fill the thread at the speed of the last `sample_count`
    /// samples, if those contain enough work.
    fn compute_capacity(&self, sample_count: usize) -> Option<f64> {
        let demand = self.sum_samples(LONG_SAMPLE_COUNT, |sample| sample.work)
            / self.sum_samples(LONG_SAMPLE_COUNT, |sample| sample.protected_seconds);
        let tolerance_s =
            MAX_TOLERATED_DELAY_S * (1.0 - sample_count as f64 / SHORT_SAMPLE_COUNT as f64);
        let speed = self.sum_samples(sample_count, |sample| sample.work)
            / (self.sum_samples(sample_count, |sample| sample.work_s) - tolerance_s);
        Some(speed / demand).filter(|capacity| capacity.is_finite() && *capacity > 0.0)
    }

    fn sum_samples(&self, sample_count: usize, get_field: fn(&Sample) -> f64) -> f64 {
        self.samples.iter().take(sample_count).map(get_field).sum()
    }
}

/// Returns the rank that `senior_count` of `members` precede, if there are more.
pub fn find_rank(members: &mut [Member], senior_count: usize) -> Option<Instant> {
    (senior_count < members.len())
        .then(|| members.select_nth_unstable_by_key(senior_count, |member| member.rank))
        .map(|(_, member, _)| member.rank)
}
