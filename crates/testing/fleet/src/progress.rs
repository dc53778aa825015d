//! The line that a running fleet prints every second.

use std::fmt;

use livetier_history::{CohortSecond, EdgeSecond, Merge};

/// The state of a running fleet. Displays as one line.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The time since the start of the run.
    pub elapsed_s: u64,
    /// The latest complete second, over all edges.
    pub traffic: EdgeSecond,
    /// The parts scheduled in the second before that.
    pub parts: CohortSecond,
    /// Judged viewers that have stalled so far.
    pub stalled_viewers: u64,
    /// Violations so far.
    pub violations: u64,
}

impl Merge for Progress {
    fn merge_from(&mut self, other: Self) {
        self.traffic.merge_from(other.traffic);
        self.parts.merge_from(other.parts);
        self.stalled_viewers += other.stalled_viewers;
        self.violations += other.violations;
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            elapsed_s,
            traffic,
            parts,
            stalled_viewers,
            violations,
        } = self;
        let EdgeSecond {
            viewers,
            responses,
            refusals,
            errors,
            ..
        } = traffic;
        let gbit_s = traffic.bytes as f64 * 8e-9;
        let [median_ms, p99_ms] =
            [0.5, 0.99].map(|quantile| parts.lag_us.get_quantile(quantile) / 1000);
        write!(
            formatter,
            "{elapsed_s:4} s: {viewers} viewers, {gbit_s:.2} Gbit/s, {responses} responses/s, {refusals} refusals/s, \
             {errors} errors/s, lag p50 {median_ms} ms p99 {p99_ms} ms, {stalled_viewers} stalled, {violations} violations"
        )
    }
}
