//! The report for a terminal, and the wording that it shares with the page.

use std::fmt::{self, Display, Formatter};

use super::{GateResult, Report, Status};
use crate::gates::Metric;

const MAX_PRINTED_PROOFS: usize = 3;

/// Precedes the void findings.
pub const VOID_EXPLANATION: &str = "These results are void, and do not fail the run. The test machine fell behind, so a missed limit proves nothing:";

/// The measurements that head the report, with their labels.
pub const HEADLINE_METRICS: [(Metric, &str); 8] = [
    (Metric::MeanViewers, "viewers"),
    (
        Metric::AllStallFreePercent,
        "% of all viewers never stalled",
    ),
    (Metric::EdgeGbitPerS, "Gbit/s"),
    (Metric::EdgeRequestsPerS, "requests/s"),
    (Metric::LagP50Ms, "ms lag p50"),
    (Metric::LagP99Ms, "ms lag p99"),
    (Metric::EdgeCpuUsPerViewerSecond, "µs CPU per viewer-second"),
    (Metric::EdgeMemoryKibPerViewer, "KiB per viewer"),
];

/// Formats `value` with about four significant digits, and never rounds a miss up to 100.
pub fn format_number(value: f64) -> String {
    let decimals = match value.abs() {
        1000.0.. => 0,
        100.0.. => 1,
        99.4.. => 4,
        1.0.. => 2,
        _ => 3,
    };
    let mut text = format!("{value:.decimals$}");
    if decimals > 0 {
        return text.trim_end_matches('0').trim_end_matches('.').to_owned();
    }
    let first_digit = usize::from(value < 0.0);
    for index in (first_digit + 1..text.len().saturating_sub(2))
        .rev()
        .step_by(3)
    {
        text.insert(index, ',');
    }
    text
}

impl GateResult {
    /// Returns the metric's name, followed by the group if there is one.
    pub(super) fn format_name(&self) -> String {
        let group = self.group.as_ref().map(|group| format!(" ({group})"));
        format!("{}{}", self.metric, group.unwrap_or_default())
    }
}

impl Report {
    /// Returns the status of `gate` as it counts towards the verdict.
    pub(super) fn get_gate_status(&self, gate: &GateResult) -> Status {
        match gate.status {
            Status::Failed if gate.required && self.is_machine_behind => Status::Void,
            status => status,
        }
    }
}

impl Status {
    /// Returns the word for this status, given whether it counts towards the verdict.
    pub(super) fn to_label(self, is_required: bool) -> &'static str {
        match self {
            Self::Passed => "passed",
            Self::Failed if is_required => "FAILED",
            Self::Failed => "waived",
            Self::Void => "void",
            Self::NotChecked => "not checked",
        }
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        // The verdict heads the text for a reader of a file, and ends it for one at a terminal.
        let verdict = format!("{}: {}", self.name, self.verdict.to_label(true));
        writeln!(formatter, "{verdict}")?;
        for reason in &self.reasons {
            writeln!(formatter, "{reason}")?;
        }
        if !self.void_findings.is_empty() {
            writeln!(formatter, "{VOID_EXPLANATION}")?;
        }
        for finding in &self.void_findings {
            writeln!(formatter, "    {finding}")?;
        }
        for promise in &self.promises {
            let (id, label) = (
                promise.id.to_string(),
                promise.status.to_label(promise.required),
            );
            writeln!(
                formatter,
                "{label:<12}{id:<4}{:<40}{} violations in {} checks",
                promise.title, promise.violation_count, promise.check_count
            )?;
            for proof in promise.proofs.iter().take(MAX_PRINTED_PROOFS) {
                writeln!(
                    formatter,
                    "    at {:.2} s, {}",
                    proof.time_s,
                    proof.text.replace('\n', "\n    ")
                )?;
            }
        }
        for gate in &self.gates {
            let (label, name) = (
                self.get_gate_status(gate).to_label(gate.required),
                gate.format_name(),
            );
            let value = gate.value.map_or("-".into(), format_number);
            writeln!(
                formatter,
                "{label:<12}{name:<44}{value} (limit {} {})",
                gate.bound, gate.limit
            )?;
        }
        let headlines = HEADLINE_METRICS.iter().filter_map(|(metric, label)| {
            Some(format!(
                "{} {label}",
                format_number(*self.measurements.get(metric)?)
            ))
        });
        writeln!(formatter, "{}", headlines.collect::<Vec<_>>().join(", "))?;
        for line in self.notes.iter().chain(&self.exclusions) {
            writeln!(formatter, "{line}")?;
        }
        write!(formatter, "{verdict}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_the_digits_that_decide_a_gate() {
        let values = [0.0, 0.5, 99.9996, 100.0, 1000.0, -123456.0, 3e6];
        let expected = [
            "0",
            "0.5",
            "99.9996",
            "100",
            "1,000",
            "-123,456",
            "3,000,000",
        ];
        assert_eq!(values.map(format_number), expected);
    }
}
