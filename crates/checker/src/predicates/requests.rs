//! Decides which of the players' failed or slow requests a fault excuses: P2d, P3a and P3b.

use std::collections::BTreeMap;

use livetier_history::{FailureKey, FailureKind, Failures, Predicate, RequestClass};

use super::{Context, Findings, GRACE_US, content::count_deliveries, create_violation};
use crate::{
    publication::Track,
    time::{Interval, IntervalSet, SECOND},
};

/// When the failures of one edge are excused.
struct Excuses {
    unreachable: IntervalSet,
    no_path: IntervalSet,
    overload: IntervalSet,
}

pub fn check_requests(context: &Context, findings: &mut Findings) {
    let history = &context.evidence.history;
    for second in history.edges.values().flat_map(BTreeMap::values) {
        findings.count_checks(Predicate::P2c, second.responses);
        findings.count_checks(
            Predicate::P2d,
            second.responses + second.refusals + second.errors,
        );
    }
    let needs_record = |key: &FailureKey| {
        matches!(key.kind, FailureKind::Status(_))
            && key.track.is_some()
            && key.class != RequestClass::Hint
    };
    if context.evidence.publication.tracks.is_empty() && history.failures.keys().any(needs_record) {
        findings.check_counts.remove(&Predicate::P2d);
    }
    // Without the list of nodes the faults are unknown, so most failures prove nothing either way.
    let are_faults_known = !context.evidence.run.nodes.is_empty();
    if are_faults_known || !history.failures.keys().any(FailureKey::is_named_media) {
        let objects = history
            .tracks
            .values()
            .flat_map(|track| track.objects.values());
        findings.count_checks(Predicate::P3a, objects.map(count_deliveries).sum());
    }
    let mut excuses_by_edge = BTreeMap::new();
    for (key, failures) in &history.failures {
        let to_violation = |(predicate, problem): (Predicate, &str)| {
            let message = format!(
                "{} {problem}, {} times in one second",
                key.edge, failures.count
            );
            create_violation(
                predicate,
                failures.first_end_us,
                message,
                Some(&failures.example),
            )
        };
        let track = key
            .track
            .as_ref()
            .and_then(|id| context.evidence.publication.tracks.get(id));
        if let Some(problem) = track.and_then(|track| judge_status(context, track, key, failures)) {
            findings
                .violations
                .record(to_violation((Predicate::P2d, problem)));
        }
        if denies_published_stream(context, key, failures) {
            let problem = "answered 404 for the multivariant playlist of a published stream";
            findings
                .violations
                .record(to_violation((Predicate::P2d, problem)));
        }
        if !are_faults_known {
            continue;
        }
        let excuses = excuses_by_edge
            .entry(&key.edge)
            .or_insert_with(|| Excuses::new(context, &key.edge));
        if let Some(verdict) = judge_failure(key, failures, excuses) {
            // No delay makes a reset the right answer.
            let violations = match key.kind {
                FailureKind::ResetBeforeHeaders => &mut findings.violations,
                _ => &mut findings.timing_violations,
            };
            violations.record(to_violation(verdict));
        }
    }
}

impl Excuses {
    fn new(context: &Context, edge: &str) -> Self {
        let paths = context.availability.get_paths(context.resolve_name(edge));
        Self {
            unreachable: context
                .widen_intervals(context.find_unreachable_times(edge).iter(), GRACE_US),
            no_path: context.widen_intervals(paths.no_media_path, GRACE_US),
            overload: context.widen_intervals(
                context.find_overload_times(edge).iter(),
                super::shedding::RECOVERY_US,
            ),
        }
    }
}

fn denies_published_stream(context: &Context, key: &FailureKey, failures: &Failures) -> bool {
    let (stream, _) = failures.example.url.rsplit_once('/').unwrap_or_default();
    let sent_us = failures
        .example
        .sent_us
        .saturating_sub(context.clock_error_us);
    let mut tracks = context.evidence.publication.tracks.iter();
    (key.class, key.kind) == (RequestClass::Multivariant, FailureKind::Status(404))
        && tracks
            .any(|(id, track)| id.stream == stream && track.count_acknowledged_parts(sent_us) > 0)
}

/// Judges the statuses that are right or wrong depending on what was published.
fn judge_status(
    context: &Context,
    track: &Track,
    key: &FailureKey,
    failures: &Failures,
) -> Option<&'static str> {
    let part = failures
        .lowest_position
        .and_then(|position| track.find_part(position));
    match (key.class, key.kind) {
        (RequestClass::Hint, FailureKind::Status(404)) => {
            let answer_us = failures.first_end_us + context.clock_error_us;
            let has_ended = track.end_sent_us.is_some_and(|end_us| end_us <= answer_us);
            let is_cancelled = has_ended && part.is_none_or(|part| part.ack_us.is_none());
            (!is_cancelled)
                .then_some("answered 404 to a hint that the stream's end had not cancelled")
        }
        (RequestClass::BlockingReload, FailureKind::Status(400)) => {
            let position = failures.lowest_position?;
            let sent_us = failures
                .example
                .sent_us
                .saturating_sub(context.clock_error_us);
            let live_count = track.count_acknowledged_parts(sent_us);
            let live_msn = track.parts[..live_count].last()?.position.msn;
            let advance_limit = (3.0 / track.part_target_s.min(1.0)) as usize;
            let requested_count = track.count_parts_up_to(position);
            let is_valid = position <= track.parts.last()?.position
                && position.msn <= live_msn.saturating_add(1)
                && requested_count < live_count.saturating_add(advance_limit);
            is_valid
                .then_some("answered 400 to a reload that was not too far ahead of the live edge")
        }
        (_, FailureKind::Status(404 | 410)) => {
            let index = track
                .count_parts_up_to(failures.lowest_position?)
                .checked_sub(1)?;
            let answer_us = failures.example.end_us + context.clock_error_us;
            (answer_us < track.parts[index].expiry_us)
                .then_some("denied media that was inside the window")
        }
        _ => None,
    }
}

fn judge_failure(
    key: &FailureKey,
    failures: &Failures,
    excuses: &Excuses,
) -> Option<(Predicate, &'static str)> {
    let example = Interval::new(failures.example.sent_us, failures.example.end_us);
    let latest = Interval::new(failures.last_sent_us, (key.second + 1) * SECOND);
    let is_excused_by = |times: &IntervalSet| match key.track {
        Some(_) => times.overlaps(example) && times.overlaps(latest),
        // The example of merged tracks ended first, so such an interval overlaps every request.
        None => times
            .iter()
            .any(|time| time.overlaps(example) && time.overlaps(latest)),
    };
    if !key.is_judged(&failures.example) || is_excused_by(&excuses.unreachable) {
        return None;
    }

    let problem = match key.kind {
        FailureKind::HeldTooLong => {
            return Some((Predicate::P3b, "held a request past three target durations"));
        }
        FailureKind::ResetBeforeHeaders => {
            return Some((Predicate::P2d, "reset a request instead of answering 503"));
        }
        _ if !key.is_named_media() || is_excused_by(&excuses.no_path) => return None,
        // A reset is the only way to shed a segment whose first parts were already sent.
        FailureKind::Refused | FailureKind::ResetAfterHeaders
            if is_excused_by(&excuses.overload) =>
        {
            return None;
        }
        FailureKind::Refused => {
            "refused media that it had named, with a path and no scheduled overload"
        }
        FailureKind::ResetAfterHeaders | FailureKind::Connection => {
            "did not deliver media that it had named, although it had a path"
        }
        FailureKind::SlowStart | FailureKind::Timeout => {
            "took over 1 s to start media that it had named"
        }
        FailureKind::Status(_) | FailureKind::ForbiddenStatus(_) => {
            return None;
        }
    };
    Some((Predicate::P3a, problem))
}
