//! Decides which of the players' failed or slow requests a fault excuses: P2d, P3a and P3b.

use std::collections::{BTreeMap, HashMap};

use livetier_history::{FailureKey, FailureKind, Failures, Predicate, RequestClass, RequestRecord};

use super::{
    Context, Findings, GRACE_US,
    cached_parts::CachedParts,
    content::{count_deliveries, find_parts},
    create_violation,
    shedding::find_shedding_times,
};
use crate::{
    publication::{Part, Track},
    run::{FaultKind, Role},
    time::{Interval, IntervalSet, SECOND},
};

/// The parts of each listed object, by its path.
type ObjectIndex<'a> = HashMap<&'a str, (&'a Track, &'a [Part])>;

/// When the failures of one edge are excused.
struct Exemptions<'a> {
    halted: IntervalSet,
    /// Also the second after that.
    halted_or_starting: IntervalSet,
    /// Also while the link to its viewers was cut.
    unreachable: IntervalSet,
    no_path: IntervalSet,
    /// `None` if the edge never lost its path.
    cached_parts: Option<CachedParts<'a>>,
    shield_overload: IntervalSet,
    /// When a shield was shedding its rewinds, and when its other requests. `None` without a tap.
    shedding: Option<[IntervalSet; 2]>,
}

/// The verdict on the failures of one [`FailureKey`].
enum Verdict {
    Exempt,
    /// Only a tap could tell whether a shield shed them.
    Unknown,
    Violation(Predicate, &'static str),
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
    let mut is_p3a_checked =
        are_faults_known || !history.failures.keys().any(FailureKey::is_named_media);
    let objects = index_objects(context);
    let mut exemptions_by_edge = BTreeMap::new();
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
        if let Some(problem) =
            track.and_then(|track| evaluate_status(context, track, key, failures))
        {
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
        let exemptions = exemptions_by_edge
            .entry(&key.edge)
            .or_insert_with(|| Exemptions::new(context, &key.edge));
        match evaluate_failure(key, failures, exemptions, &objects) {
            Verdict::Exempt => {}
            Verdict::Unknown => is_p3a_checked = false,
            Verdict::Violation(predicate, problem) => {
                // No delay makes a reset the right answer.
                let violations = match key.kind {
                    FailureKind::ResetBeforeHeaders => &mut findings.violations,
                    _ => &mut findings.timing_violations,
                };
                violations.record(to_violation((predicate, problem)));
            }
        }
    }
    if is_p3a_checked {
        let objects = history
            .tracks
            .values()
            .flat_map(|track| track.objects.values());
        findings.count_checks(Predicate::P3a, objects.map(count_deliveries).sum());
    } else {
        findings.check_counts.remove(&Predicate::P3a);
    }
}

impl<'a> Exemptions<'a> {
    fn new(context: &Context<'a>, edge: &str) -> Self {
        let edge = context.resolve_name(edge);
        let no_path = context.availability.get_paths(edge).no_media_path;
        let halted = context.find_halted_times(edge);
        let halted_or_starting = context.widen_intervals(halted.iter(), GRACE_US);
        let viewer_cuts = context.find_viewer_cut_times(edge);
        let shield_overload = context.availability.collect_intervals(|fault| {
            let is_upstream = |name: &String| !context.has_role(name, Role::Edge);
            fault.fault.kind == FaultKind::Overload && fault.targets.iter().any(is_upstream)
        });
        Self {
            halted: context.widen_intervals(halted.iter(), 0),
            unreachable: halted_or_starting
                .iter()
                .chain(viewer_cuts.iter())
                .collect(),
            halted_or_starting,
            cached_parts: (!no_path.is_empty()).then(|| CachedParts::new(context, edge)),
            no_path: context.widen_intervals(no_path, GRACE_US),
            shield_overload: context.widen_intervals(shield_overload.iter(), 0),
            shedding: find_shedding_times(context, edge),
        }
    }

    /// Whether the edge certainly held every part of the object of `request`.
    fn holds_object(&self, objects: &ObjectIndex, request: &RequestRecord) -> bool {
        let interval = Interval::new(request.sent_us, request.end_us);
        let object = objects.get(request.url.as_str());
        let Some((cached_parts, (track, parts))) = self.cached_parts.as_ref().zip(object) else {
            return false;
        };
        let mut ids = parts.iter().map(|part| part.to_part_id(track));
        !parts.is_empty()
            && ids.all(|id| id.is_some_and(|id| cached_parts.holds_part(&id, interval)))
    }
}

fn index_objects<'a>(context: &Context<'a>) -> ObjectIndex<'a> {
    let mut index = HashMap::new();
    for (id, track) in &context.evidence.publication.tracks {
        let evidence = context.evidence.history.tracks.get(id);
        for (&key, object) in evidence.iter().flat_map(|evidence| &evidence.objects) {
            let paths = object.listings.iter().map(|listing| listing.path.as_str());
            index.extend(paths.map(|path| (path, (track, find_parts(track, key)))));
        }
    }
    index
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
fn evaluate_status(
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

fn evaluate_failure(
    key: &FailureKey,
    failures: &Failures,
    exemptions: &Exemptions,
    objects: &ObjectIndex,
) -> Verdict {
    let example = Interval::new(failures.example.sent_us, failures.example.end_us);
    let latest = Interval::new(failures.last_sent_us, (key.second + 1) * SECOND);
    let is_exempted_by = |times: &IntervalSet| match key.track {
        Some(_) => times.overlaps(example) && times.overlaps(latest),
        // The example of merged tracks ended first, so such an interval overlaps every request.
        None => times
            .iter()
            .any(|time| time.overlaps(example) && time.overlaps(latest)),
    };
    // A cut link can delay or lose a response, but a 503 or a stream's reset is the edge's own answer.
    let outages = match key.kind {
        FailureKind::ResetBeforeHeaders => &exemptions.halted,
        FailureKind::Refused => &exemptions.halted_or_starting,
        _ => &exemptions.unreachable,
    };
    if !key.is_judged(&failures.example) || is_exempted_by(outages) {
        return Verdict::Exempt;
    }

    // A reset is the only way to shed a segment whose first parts were already sent.
    let is_refusal = matches!(
        key.kind,
        FailureKind::Refused | FailureKind::ResetAfterHeaders
    );
    let is_shed = exemptions.shedding.as_ref().map(|[rewinds, others]| {
        let times = if key.class == RequestClass::Rewind {
            rewinds
        } else {
            others
        };
        times.overlaps(example) && times.overlaps(latest)
    });
    let problem = match key.kind {
        FailureKind::HeldTooLong => {
            return Verdict::Violation(
                Predicate::P3b,
                "held a request past three target durations",
            );
        }
        FailureKind::ResetBeforeHeaders => {
            return Verdict::Violation(Predicate::P2d, "reset a request instead of answering 503");
        }
        FailureKind::Status(_) | FailureKind::ForbiddenStatus(_) => return Verdict::Exempt,
        _ if !key.is_named_media() => return Verdict::Exempt,
        _ if is_exempted_by(&exemptions.no_path) => {
            if !exemptions.holds_object(objects, &failures.example) {
                return Verdict::Exempt;
            }
            "did not serve media that it had named and held, after losing its path"
        }
        _ if is_refusal && is_shed == Some(true) => return Verdict::Exempt,
        _ if is_refusal && is_exempted_by(&exemptions.shield_overload) => {
            match (is_shed, key.class) {
                (None, _) => return Verdict::Unknown,
                (_, RequestClass::Rewind) => {
                    "refused a rewind that its overloaded shields had not shed"
                }
                _ => "refused live media that its overloaded shields had not shed",
            }
        }
        FailureKind::Refused => {
            "refused media that it had named, with a path and no scheduled overload of a shield"
        }
        FailureKind::ResetAfterHeaders | FailureKind::Connection => {
            "did not deliver media that it had named, although it had a path"
        }
        FailureKind::StalledBody => "stalled in the body of media that it had named",
        FailureKind::SlowStart | FailureKind::Timeout => {
            "took over 1 s to start media that it had named"
        }
    };
    Verdict::Violation(Predicate::P3a, problem)
}
