//! The verdict on a run, as `report.json`, `report.html` and text.

mod charts;
mod html;
mod plot;
mod proofs;
mod remarks;
mod text;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context as _, Result};
use livetier_history::{Merge, Predicate, Violations};
use serde::Serialize;

pub use self::charts::{Chart, Series};
use self::remarks::{list_exclusions, list_failures, list_notes, list_reasons};
pub use crate::measurements::ProcessUsage;
use crate::{
    Evidence,
    gates::{Bound, Metric, MetricValues},
    measurements::{measure_group, measure_run, measure_usage},
    predicates::{Context, Findings, check_predicates},
    run::{Fault, FaultKind, Role, Run},
    time::convert_to_seconds,
};

/// The files that [`Report::write_files`] may write.
pub const FILE_NAMES: [&str; 3] = ["report.json", "report.html", proofs::FILE_NAME];
const REPORT_VERSION: u32 = 1;
/// The proofs of each predicate in `report.json` and `report.html`.
const MAX_PROOFS: usize = 10;

const PREDICATE_TITLES: [(Predicate, &str); 18] = [
    (Predicate::P1a, "Every body is the published one"),
    (Predicate::P1b, "No truncated body is marked complete"),
    (Predicate::P1c, "One value per part, everywhere"),
    (Predicate::P2a, "No gap or repeat"),
    (Predicate::P2b, "One timeline"),
    (Predicate::P2c, "No playlist steps back"),
    (Predicate::P2d, "Refuse, do not skip"),
    (Predicate::P3a, "Named means fetchable"),
    (Predicate::P3b, "Playlists trail by at most 3 parts"),
    (Predicate::P4a, "Acknowledged parts last for the window"),
    (Predicate::P4b, "No acknowledgement without a quorum"),
    (Predicate::P5a, "One origin fetch per part and shield"),
    (Predicate::P5b, "Shields start or shed within 1.5 s"),
    (Predicate::D1, "Edges collapse requests"),
    (Predicate::D2, "Parts stream through each tier"),
    (Predicate::D3, "Parts arrive within 1 s"),
    (Predicate::D4, "Every group of viewers plays smoothly"),
    (Predicate::D5, "Providers are independent"),
];

/// The result of checking one run.
#[derive(Debug, Serialize)]
pub struct Report {
    pub version: u32,
    pub name: String,
    pub description: String,
    pub seed: Option<u64>,
    /// `Passed`, `Failed` or `Void`.
    pub verdict: Status,
    /// In Unix seconds. The times of proofs and charts count from here.
    pub start: f64,
    pub duration_s: f64,
    pub clock_error_ms: f64,
    pub node_counts: BTreeMap<Role, usize>,
    /// Events that fail the run by themselves.
    pub failures: Vec<String>,
    /// Why the run failed. Each of them would fail it alone.
    pub reasons: Vec<String>,
    /// The limits that were missed while the test machine fell behind. They fail no run.
    pub void_findings: Vec<String>,
    /// The fleet or the harness fell behind, so no gate counts.
    pub is_machine_behind: bool,
    /// The viewers whom the gates leave out.
    pub exclusions: Vec<String>,
    /// Limits of what the run proves.
    pub notes: Vec<String>,
    pub promises: Vec<PromiseResult>,
    pub gates: Vec<GateResult>,
    pub measurements: MetricValues,
    /// The measurements of each audience group.
    pub groups: BTreeMap<String, MetricValues>,
    pub processes: Vec<ProcessUsage>,
    pub faults: Vec<Fault>,
    pub charts: Vec<Chart>,
    /// Every proof.
    #[serde(skip)]
    pub violations: Violations,
}

/// The outcome of a promise, a gate or a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Passed,
    Failed,
    /// The fleet or the harness fell behind, so times prove nothing.
    Void,
    /// The run holds no evidence either way.
    NotChecked,
}

/// The verdict on one predicate.
#[derive(Debug, Serialize)]
pub struct PromiseResult {
    pub id: Predicate,
    pub title: &'static str,
    pub status: Status,
    /// Whether a failure fails the run.
    pub required: bool,
    /// The pieces of evidence on which the predicate was evaluated.
    pub check_count: u64,
    pub violation_count: u64,
    /// The earliest violations.
    pub proofs: Vec<Proof>,
}

/// One violation, with the requests that show it.
#[derive(Debug, Serialize)]
pub struct Proof {
    pub time_s: f64,
    pub text: String,
}

/// The verdict on one gate.
#[derive(Debug, Serialize)]
pub struct GateResult {
    pub metric: Metric,
    /// The audience group, or `None` for the whole run.
    pub group: Option<String>,
    pub status: Status,
    /// Whether anything but a pass fails the run.
    pub required: bool,
    pub value: Option<f64>,
    pub bound: Bound,
    pub limit: f64,
}

impl Report {
    /// Evaluates every promise and gate.
    pub fn from_evidence(evidence: &Evidence) -> Self {
        let (run, context) = (&evidence.run, Context::new(evidence));
        let findings = check_predicates(&context);
        // A stall of the machine removes no violation. It only decides between failed and void.
        let has_stalls = run
            .faults
            .iter()
            .any(|fault| fault.kind == FaultKind::HostStall);
        let unexplained =
            has_stalls.then(|| check_predicates(&Context::with_host_stalls(evidence)));
        let unexplained = unexplained.as_ref().unwrap_or(&findings);
        let processes = measure_usage(&context);
        let measurements = measure_run(&context, &processes);
        let groups = measure_groups(&context);
        let mut node_counts = BTreeMap::new();
        run.nodes
            .iter()
            .for_each(|node| *node_counts.entry(node.role).or_default() += 1);
        let judge = |&(id, title): &(_, &'static str)| {
            evaluate_promise(&context, &findings, unexplained, id, title)
        };
        let mut report = Self {
            version: REPORT_VERSION,
            name: if run.name.is_empty() {
                "run".into()
            } else {
                run.name.clone()
            },
            description: run.description.clone(),
            seed: run.seed,
            verdict: Status::Passed,
            start: convert_to_seconds(context.span.start_us),
            duration_s: convert_to_seconds(context.span.length_us()),
            clock_error_ms: run.clock_error_ms,
            node_counts,
            failures: list_failures(&context, &measurements),
            reasons: Vec::new(),
            void_findings: Vec::new(),
            is_machine_behind: evidence.is_void(),
            exclusions: list_exclusions(&context),
            notes: list_notes(&context),
            promises: PREDICATE_TITLES.iter().map(judge).collect(),
            gates: evaluate_gates(run, &measurements, &groups),
            measurements,
            groups,
            processes,
            faults: run.faults.clone(),
            charts: charts::build_charts(&context),
            violations: findings.violations,
        };
        report.violations.merge_from(findings.timing_violations);
        (report.reasons, report.void_findings) = list_reasons(&report);
        report.verdict = report.decide_verdict();
        report
    }

    /// Writes `report.json`, `report.html` and, if there are any, all proofs in `directory`.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        let json = serde_json::to_string(self)?;
        let [json_name, html_name, proofs_name] = FILE_NAMES;
        for (name, contents) in [(json_name, json), (html_name, html::render_page(self))] {
            let path = directory.join(name);
            fs::create_dir_all(directory)
                .and_then(|()| fs::write(&path, contents))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let path = directory.join(proofs_name);
        proofs::write_file(&self.violations, &path)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn decide_verdict(&self) -> Status {
        if !self.reasons.is_empty() {
            Status::Failed
        } else if self.is_machine_behind || !self.void_findings.is_empty() {
            Status::Void
        } else {
            Status::Passed
        }
    }
}

/// `unexplained` has the findings that remain if each stall of the machine counts as a pause of every node.
fn evaluate_promise(
    context: &Context,
    findings: &Findings,
    unexplained: &Findings,
    id: Predicate,
    title: &'static str,
) -> PromiseResult {
    let sources = [&findings.violations, &findings.timing_violations];
    let [certain_count, timing_count] =
        sources.map(|source| source.counts.get(&id).copied().unwrap_or(0));
    let check_count = findings.check_counts.get(&id).copied().unwrap_or(0);
    let status = match (certain_count, timing_count, check_count) {
        (0, 0, 0) => Status::NotChecked,
        (0, 0, _) => Status::Passed,
        _ if unexplained.violations.counts.contains_key(&id) => Status::Failed,
        _ if context.evidence.is_void() => Status::Void,
        _ if unexplained.timing_violations.counts.contains_key(&id) => Status::Failed,
        _ => Status::Void,
    };
    let violations = sources
        .iter()
        .filter_map(|source| source.proofs.get(&id))
        .flatten();
    let proofs = violations.take(MAX_PROOFS).map(|violation| Proof {
        time_s: convert_to_seconds(violation.time_us) - convert_to_seconds(context.span.start_us),
        text: violation.to_string(),
    });
    let run = &context.evidence.run;
    // The waiver of D3 covers only the time from the outage on, which has produced no violation.
    let is_waived = id != Predicate::D3 && context.is_waived(id);
    PromiseResult {
        id,
        title,
        status,
        required: id < Predicate::D1 || !(run.promises_only || is_waived),
        check_count,
        violation_count: certain_count + timing_count,
        proofs: proofs.collect(),
    }
}

fn evaluate_gates(
    run: &Run,
    measurements: &MetricValues,
    groups: &BTreeMap<String, MetricValues>,
) -> Vec<GateResult> {
    let judge = |metric: Metric, group: Option<&String>, limit, is_explicit: bool| {
        let values = group.map_or(Some(measurements), |group| groups.get(group));
        let value = values.and_then(|values| values.get(&metric)).copied();
        let status = match value {
            None => Status::NotChecked,
            Some(value) if metric.meets_limit(value, limit) => Status::Passed,
            Some(_) => Status::Failed,
        };
        // A limit that the author set must be measured. A default applies where it has evidence.
        let applies = is_explicit || (value.is_some() && !run.gates.is_waived(metric));
        let (group, required) = (group.cloned(), applies && !run.promises_only);
        GateResult {
            metric,
            group,
            status,
            required,
            value,
            bound: metric.bound(),
            limit,
        }
    };
    let has_overload = run
        .faults
        .iter()
        .any(|fault| fault.kind == FaultKind::Overload);
    let mut results = Vec::new();
    for &metric in Metric::ALL {
        let explicit = run.gates.limits.get(&metric).copied();
        // Otherwise an edge could hold any load by refusing most of it.
        let no_refusals = (metric == Metric::RefusedViewers && !has_overload).then_some(0.0);
        let limit = explicit.or(metric.default_limit()).or(no_refusals);
        results.extend(limit.map(|limit| judge(metric, None, limit, explicit.is_some())));
    }
    for (group, limits) in &run.gates.group {
        results.extend(
            limits
                .iter()
                .map(|(&metric, &limit)| judge(metric, Some(group), limit, true)),
        );
    }
    results
}

fn measure_groups(context: &Context) -> BTreeMap<String, MetricValues> {
    let history = &context.evidence.history;
    let (mut cohorts, _) = context.split_cohorts();
    for key in history.cohorts.keys().filter(|key| !key.judged) {
        let merge_group = || history.merge_cohorts(|other| other.group == key.group);
        cohorts.entry(&key.group).or_insert_with(merge_group);
    }
    cohorts
        .iter()
        .map(|(&name, cohort)| (name.to_owned(), measure_group(context, name, cohort)))
        .collect()
}
