//! The experience of the audience: D3, D4 and D5.

use std::collections::{BTreeMap, BTreeSet};

use livetier_history::{Cohort, Predicate};

use super::{Context, Findings};
use crate::{
    gates::Metric,
    measurements::{find_worst_window, measure_cohort},
    run::FaultKind,
    time::{IntervalSet, SECOND},
};

const MIN_TIMELY_PERCENT: f64 = 99.9;

pub fn check_audience(context: &Context, findings: &mut Findings) {
    let groups = context.merge_groups();
    check_timeliness(context, &groups, findings);
    check_smoothness(context, &groups, findings);
    check_provider_independence(context, findings);
}

fn check_timeliness(context: &Context, groups: &BTreeMap<&str, Cohort>, findings: &mut Findings) {
    let tracks = &context.evidence.publication.tracks;
    if tracks.is_empty() {
        return;
    }
    let mut seconds: BTreeMap<u64, (u64, u64)> = BTreeMap::new();
    for cohort in groups.values() {
        for (&second, counts) in &cohort.seconds {
            let (due, timely) = seconds.entry(second).or_default();
            (*due, *timely) = (*due + counts.due_parts, *timely + counts.on_time_parts);
            findings.count_checks(Predicate::D3, counts.due_parts);
        }
        // Players count from the scheduled send, and D3 from the acknowledgement.
        for (id, late_parts) in &cohort.late_parts {
            for (position, late) in late_parts {
                let part = tracks.get(id).and_then(|track| track.find_part(*position));
                let Some(ack_us) = part.and_then(|part| part.ack_us) else {
                    continue;
                };
                let timely = late
                    .ends_us
                    .range(..=ack_us + SECOND + context.clock_error_us);
                seconds.entry(late.scheduled_us / SECOND).or_default().1 +=
                    timely.map(|(_, count)| count).sum::<u64>();
            }
        }
    }
    // Players that never skip stay late after a total outage. It can delay the parts of the second before it.
    if let Some(outage_us) = context
        .find_total_outage_us()
        .filter(|_| context.is_waived(Predicate::D3))
    {
        seconds.retain(|second, _| (second + 2) * SECOND <= outage_us);
    }
    if let Some((percent, start)) = find_worst_window(&seconds)
        && percent < MIN_TIMELY_PERCENT
    {
        let message = format!(
            "in the worst 10 s, {percent:.3}% of the due parts arrived within 1 s of their acknowledgement"
        );
        findings.add_timing_violation(Predicate::D3, start * SECOND, message);
    }
}

/// Holds every group to the stall and join limits by itself, so that no large group hides a small one.
fn check_smoothness(context: &Context, groups: &BTreeMap<&str, Cohort>, findings: &mut Findings) {
    let events = context.availability.collect_intervals(|fault| {
        matches!(
            fault.fault.kind,
            FaultKind::Evict | FaultKind::Steer | FaultKind::Drain
        )
    });
    let has_edge_outage = context
        .list_edges()
        .any(|edge| context.find_edge_outages(&edge.name).overlaps(context.span));
    if !events.overlaps(context.span) && !has_edge_outage {
        return;
    }
    for (name, cohort) in groups {
        let values = measure_cohort(context, cohort);
        for metric in [
            Metric::StallFreePercent,
            Metric::JoinP50Ms,
            Metric::JoinP99Ms,
        ] {
            let limit = context.evidence.run.gates.get_limit(metric);
            let limit = limit.filter(|_| !context.is_waived(metric));
            let Some((&value, limit)) = values.get(&metric).zip(limit) else {
                continue;
            };
            findings.count_checks(Predicate::D4, cohort.joined_viewers);
            if !metric.meets_limit(value, limit) {
                let message =
                    format!("group {name:?} has {metric} = {value:.2}; the limit is {limit}");
                findings.add_timing_violation(Predicate::D4, context.span.end_us, message);
            }
        }
    }
}

fn check_provider_independence(context: &Context, findings: &mut Findings) {
    let providers: BTreeSet<_> = context.list_edges().map(|edge| &edge.provider).collect();
    for &provider in providers.iter().filter(|_| providers.len() > 1) {
        let reachable: IntervalSet = context
            .list_edges()
            .filter(|edge| edge.provider == *provider)
            .flat_map(|edge| {
                context
                    .find_unreachable_times(&edge.name)
                    .find_gaps(context.span)
            })
            .chain(
                context
                    .availability
                    .collect_intervals(|fault| fault.fault.kind == FaultKind::HostStall)
                    .iter(),
            )
            .collect();
        for outage in reachable.find_gaps(context.span) {
            let seconds = outage.start_us / SECOND..=outage.end_us / SECOND;
            let traffic = context
                .evidence
                .history
                .edges
                .values()
                .flat_map(|edge| edge.range(seconds.clone()));
            findings.count_checks(
                Predicate::D5,
                traffic.map(|(_, second)| second.responses).sum(),
            );
            let proofs = findings
                .violations
                .proofs
                .values()
                .chain(findings.timing_violations.proofs.values());
            let broken = proofs.flatten().find(|proof| {
                (outage.start_us..=outage.end_us).contains(&proof.time_us)
                    && (proof.predicate == Predicate::D3 || !context.is_waived(proof.predicate))
            });
            if let Some(proof) = broken {
                let message = format!(
                    "{} was broken while provider {provider} was down",
                    proof.predicate
                );
                findings.add_timing_violation(Predicate::D5, proof.time_us, message);
            }
        }
    }
}
