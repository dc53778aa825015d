//! The result of a publisher run.

use std::fmt;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Totals over all streams of one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PublishReport {
    pub seed: u64,
    /// Acknowledged parts, history included.
    pub part_count: u64,
    pub byte_count: u64,
    /// Requests that carried parts: first attempts, hedges, retries and injected faults.
    pub attempt_count: u64,
    pub prefill_part_count: u64,
    /// The time that the slowest stream needed to write its history.
    pub prefill_duration_s: f64,
    /// From the first attempt of a live part to its acknowledgement.
    pub acknowledgement_ms: Percentiles,
    /// From the scheduled send of a live part to its acknowledgement, so including any backlog.
    pub scheduled_to_acknowledged_ms: Percentiles,
    /// Injected conflicting uploads that an origin accepted, and repeated ones that it refused.
    pub wrong_reply_count: u64,
}

/// A summary of a distribution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Converts a histogram of microseconds to milliseconds.
    pub(crate) fn from_histogram(histogram: &Histogram<u64>) -> Self {
        let [p50, p90, p99, max] = [0.5, 0.9, 0.99, 1.0]
            .map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1000.0);
        Self { p50, p90, p99, max }
    }
}

impl fmt::Display for PublishReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            part_count,
            attempt_count,
            prefill_part_count,
            prefill_duration_s,
            wrong_reply_count,
            ..
        } = *self;
        let megabytes = self.byte_count as f64 / 1e6;
        write!(
            formatter,
            "{part_count} parts ({megabytes:.1} MB) acknowledged in {attempt_count} requests"
        )?;
        if prefill_part_count > 0 {
            write!(
                formatter,
                "\nhistory: {prefill_part_count} parts in {prefill_duration_s:.1} s"
            )?;
        }
        if part_count > prefill_part_count {
            let Percentiles { p50, p90, p99, max } = self.acknowledgement_ms;
            write!(
                formatter,
                "\nacknowledgement: p50 {p50:.1} ms, p90 {p90:.1} ms, p99 {p99:.1} ms, max {max:.1} ms"
            )?;
        }
        if wrong_reply_count > 0 {
            write!(
                formatter,
                "\nP1c violated: {wrong_reply_count} wrong replies to repeated or conflicting uploads"
            )?;
        }
        Ok(())
    }
}
