//! The sentences at the top of a report: why it did not pass, and what it does not cover.

use std::collections::BTreeSet;

use super::{Report, Status, text::format_number};
use crate::{
    Evidence,
    gates::{Metric, MetricValues},
    measurements::{find_measured_period, find_peak_steal},
    predicates::Context,
    time::SECOND,
};

const MAX_UNREPORTED_STEAL_PERCENT: f64 = 10.0;

/// Returns the findings that fail the run of `report`, and those that prove nothing because the test
/// machine fell behind.
pub fn list_reasons(report: &Report) -> (Vec<String>, Vec<String>) {
    let describe_promises = |status, problem: &'static str| {
        let promises = report
            .promises
            .iter()
            .filter(move |promise| promise.required && promise.status == status);
        promises.map(move |promise| {
            let first_s = promise.proofs.first().map_or(0.0, |proof| proof.time_s);
            format!(
                "{} ({}) {problem}. Violations: {}, from {first_s:.1} s.",
                promise.id, promise.title, promise.violation_count
            )
        })
    };
    let missed_gates = report
        .gates
        .iter()
        .filter(|gate| gate.required && gate.status != Status::Passed);
    let mut reasons = report.failures.clone();
    reasons.extend(describe_promises(Status::Failed, "was broken"));
    let mut void_findings = Vec::new();
    let gate_findings = match report.is_machine_behind {
        true => &mut void_findings,
        false => &mut reasons,
    };
    gate_findings.extend(missed_gates.map(|gate| {
        let value = gate.value.map_or("not measured".into(), format_number);
        format!(
            "{} was {value}, but must be {} {}.",
            gate.format_name(),
            gate.bound,
            gate.limit
        )
    }));
    void_findings.extend(describe_promises(Status::Void, "missed its time limit"));
    (reasons, void_findings)
}

/// Names the viewers whom a gate leaves out, with what happened to them.
pub fn list_exclusions(context: &Context) -> Vec<String> {
    let history = &context.evidence.history;
    let unjudged_keys = history.cohorts.keys().filter(|key| !key.judged);
    let unjudged_groups: BTreeSet<_> = unjudged_keys.map(|key| &key.group).collect();
    let describe_group = |name: &String| {
        let cohort = history.merge_cohorts(|key| key.group == *name && !key.judged);
        // A viewer counts once in each cohort in which it stalled.
        let stalled_count = cohort.stalled_viewers.min(cohort.joined_viewers);
        format!(
            "The run's gates leave out the {} unjudged viewers of the group {name:?}: up to {stalled_count} of them stalled, and {} never played.",
            cohort.arrived_viewers,
            cohort.refused_viewers + cohort.unjoined_viewers
        )
    };
    let judged = history.merge_cohorts(|key| key.judged);
    let (_, displaced) = context.split_cohorts();
    let late_parts = displaced
        .seconds
        .values()
        .map(|second| second.due_parts.saturating_sub(second.on_time_parts));
    let counts = [
        (
            "stall_free_percent leaves out the viewers who stalled while their own edge was faulty",
            displaced.stalled_viewers,
        ),
        (
            "on_time_percent leaves out the parts that were late while the viewer's own edge was faulty",
            late_parts.sum(),
        ),
        (
            "stall_free_percent and the join times leave out the viewers who were refused and never played",
            judged.refused_viewers,
        ),
        (
            "The join times leave out the viewers who played after a refusal",
            judged.refused_join_us.get_count(),
        ),
    ];
    let counts = counts.into_iter().filter(|(_, count)| *count > 0);
    unjudged_groups
        .into_iter()
        .map(describe_group)
        .chain(counts.map(|(text, count)| format!("{text}: {}.", format_number(count as f64))))
        .collect()
}

pub fn list_failures(context: &Context, measurements: &MetricValues) -> Vec<String> {
    let mut failures = context.evidence.run.failures.clone();
    let missing_shards = context.evidence.find_missing_shards();
    if !missing_shards.is_empty() {
        failures.push(format!(
            "The histories of these fleet shards are missing: {missing_shards:?}."
        ));
    }
    let Evidence {
        history,
        publication,
        ..
    } = context.evidence;
    let is_sharded = history.workers.iter().any(|worker| worker.shard_count > 1);
    if is_sharded && !history.interrupted_shards.is_empty() {
        failures.push(format!(
            "These fleet shards stopped before the end of the run: {:?}.",
            Vec::from_iter(&history.interrupted_shards)
        ));
    }
    if !publication.tracks.is_empty() {
        let unmatched = history
            .tracks
            .keys()
            .filter(|id| !publication.tracks.contains_key(id));
        failures.extend(
            unmatched
                .map(|id| format!("Players loaded {id}, which is not in the publisher's record.")),
        );
    } else if !context.evidence.run.nodes.is_empty() {
        failures.push(
            "The run file lists nodes, but there is no publisher's record (uploads-*.jsonl.gz)."
                .into(),
        );
    }
    if history.edges.is_empty() {
        failures.push("There is no history of any player.".into());
    } else if measurements.get(&Metric::JoinedViewers) == Some(&0.0) {
        failures.push("No viewer started playing.".into());
    }
    failures
}

pub fn list_notes(context: &Context) -> Vec<String> {
    let Evidence {
        run,
        history,
        publication,
        ..
    } = context.evidence;
    let is_short = find_measured_period(context).length_us() < 60 * SECOND;
    let has_unlisted_edge = history
        .edges
        .keys()
        .any(|edge| context.find_node(edge).is_none());
    let notes = [
        (
            has_unlisted_edge && !run.nodes.is_empty(),
            "Players used an edge whose name or address is not in the run file, so no fault excuses it.",
        ),
        (
            history.is_void(),
            "The fleet fell behind its own schedule or ran out of sockets, so missed time limits prove nothing.",
        ),
        (
            run.promises_only,
            "Only P1a to P5b decide the verdict. The other results are for information.",
        ),
        (
            run.nodes.is_empty(),
            "No run file lists the nodes and faults, so refused and slow requests were not judged.",
        ),
        (
            publication.tracks.is_empty(),
            "There is no publisher's record, so bodies were compared only with each other, and freshness was not checked.",
        ),
        (
            is_short && !run.promises_only,
            "Under 60 s were measured, which is too short for a capacity figure.",
        ),
    ];
    let steal_note = find_peak_steal(context)
        .filter(|(percent, _)| *percent > MAX_UNREPORTED_STEAL_PERCENT)
        .map(|(percent, name)| {
            format!(
                "The hypervisor withheld up to {percent:.0}% of the CPU time of {name}. That can cause a missed time limit, but the verdict does not excuse it."
            )
        });
    notes
        .into_iter()
        .filter(|(applies, _)| *applies)
        .map(|(_, note)| note.to_owned())
        .chain(run.void_reasons.clone())
        .chain(steal_note)
        .collect()
}
