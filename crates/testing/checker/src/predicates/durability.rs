//! P4: acknowledged parts stay fetchable, and only a quorum acknowledges.

use livetier_history::Predicate;

use super::{Context, Findings};
use crate::time::{Interval, MILLISECOND, SECOND};

/// How long an upload may go unacknowledged while a quorum is reachable: P4a's time for retries.
const INGEST_LIMIT_US: u64 = 3 * SECOND;
/// A fault takes effect shortly after its recorded start, and ends shortly before its recorded end.
const INJECTION_MARGIN_US: u64 = 100 * MILLISECOND;

pub fn check_durability(context: &Context, findings: &mut Findings) {
    for audit in &context.evidence.audits {
        findings.count_checks(Predicate::P4a, audit.audited_parts + audit.audited_segments);
        for failure in &audit.failures {
            let add = if failure.is_timeout {
                Findings::add_timing_violation
            } else {
                Findings::add_violation
            };
            add(
                findings,
                failure.predicate,
                failure.time_us,
                failure.message.clone(),
            );
        }
    }
    if !context.evidence.run.nodes.is_empty() {
        check_ingest_continues(context, findings);
        check_quorum(context, findings);
    }
}

/// A frozen stream would meet P3b trivially, so ingest must go on while a quorum exists.
fn check_ingest_continues(context: &Context, findings: &mut Findings) {
    let outages = context.widen_intervals(context.availability.no_ingest.iter(), 0);
    for (track, part) in context.evidence.publication.list_live_parts() {
        let pending = Interval::new(
            part.first_sent_us,
            part.ack_us.unwrap_or(context.span.end_us),
        );
        let waits = outages.find_gaps(pending);
        if let Some(wait) = waits.iter().find(|wait| wait.length_us() > INGEST_LIMIT_US) {
            let message = format!(
                "{} part {} went unacknowledged for {} ms although a quorum was reachable",
                track.name,
                part.position,
                wait.length_us() / MILLISECOND
            );
            findings.add_timing_violation(Predicate::P4a, wait.start_us, message);
        }
    }
}

fn check_quorum(context: &Context, findings: &mut Findings) {
    let margin_us = INJECTION_MARGIN_US + context.clock_error_us;
    for outage in context.availability.no_quorum.iter() {
        let certain = outage.start_us + margin_us..outage.end_us.saturating_sub(margin_us);
        for (track, part) in context.evidence.publication.list_live_parts() {
            if !certain.contains(&part.first_sent_us) {
                continue;
            }
            findings.count_checks(Predicate::P4b, 1);
            if let Some(ack_us) = part.ack_us.filter(|ack_us| certain.contains(ack_us)) {
                let message = format!(
                    "{} part {} was sent and acknowledged while no two origins were connected",
                    track.name, part.position
                );
                findings.add_violation(Predicate::P4b, ack_us, message);
            }
        }
    }
}
