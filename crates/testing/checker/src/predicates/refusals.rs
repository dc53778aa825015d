//! P3a and P3b: an edge with a path refuses no hint or join, and a moved viewer only briefly.

use std::collections::{BTreeMap, HashMap};

use livetier_history::{FailureKey, FailureKind, Failures, Predicate, RequestClass};

use super::{Context, DELAY_ALLOWANCE_US, Findings, GRACE_US, create_violation};
use crate::{
    run::Role,
    time::{Interval, IntervalSet, SECOND},
};

/// P4a allows retries for this long, for media that the edge itself has not named.
const RETRY_PERIOD_US: u64 = 3 * SECOND;
/// Players replace a cancelled hint within this time after the origins have returned.
const CANCELLATION_US: u64 = 5 * SECOND;

pub fn check_refusals(context: &Context, findings: &mut Findings) {
    if context.evidence.run.nodes.is_empty() {
        return;
    }
    let acknowledgements = index_acknowledgements(context);
    let mut exemptions_by_edge = BTreeMap::new();
    let mut refusals = BTreeMap::<_, BTreeMap<u64, &Failures>>::new();
    for (key, failures) in &context.evidence.history.failures {
        if key.kind != FailureKind::Refused || !key.is_unnamed_request() {
            continue;
        }
        let exemptions = exemptions_by_edge
            .entry(&key.edge)
            .or_insert_with(|| find_exempt_times(context, &key.edge));
        let request = Interval::new(failures.example.sent_us, failures.example.end_us);
        let ack_us = acknowledgements.get(failures.example.url.as_str()).copied();
        let is_unanswerable =
            key.class == RequestClass::Hint && lacks_hinted_part(context, key, request, ack_us);
        if !is_unanswerable && !exemptions.overlaps(request) {
            let seconds = refusals.entry((&key.edge, key.class)).or_default();
            seconds.insert(key.second, failures);
        }
    }
    for ((edge, class), seconds) in refusals {
        let (predicate, subject, allowed_us) = match class {
            RequestClass::Multivariant => (Predicate::P3b, "multivariant playlists", None),
            RequestClass::Hint => (Predicate::P3a, "hints", None),
            _ => (
                Predicate::P3a,
                "media that another edge had named",
                Some(RETRY_PERIOD_US),
            ),
        };
        let seconds = Vec::from_iter(seconds);
        for period in seconds.chunk_by(|earlier, later| earlier.0 + 1 == later.0) {
            let (first, last) = (period[0].1, period[period.len() - 1].1);
            let duration_us = last.last_sent_us.saturating_sub(first.first_end_us);
            if Some(duration_us) <= allowed_us {
                continue;
            }
            let count: u64 = period.iter().map(|(_, failures)| failures.count).sum();
            let message = format!(
                "{edge} refused {subject} {count} times in {} s, with a path and no scheduled overload",
                period.len()
            );
            let example = &first.example;
            let violation = create_violation(predicate, example.end_us, message, Some(example));
            findings.timing_violations.record(violation);
        }
    }
}

/// Returns when each part was acknowledged, by its playback path.
fn index_acknowledgements<'a>(context: &Context<'a>) -> HashMap<&'a str, u64> {
    let parts = context.parts.values();
    parts
        .flat_map(|published| {
            let paths = published.part.locations.iter();
            paths.map(|path| (path.as_str(), published.ack_us))
        })
        .collect()
}

/// Whether the edge held the hint of an idle track in vain, or a reboot or a lost disk of origins had cancelled its name.
fn lacks_hinted_part(
    context: &Context,
    key: &FailureKey,
    request: Interval,
    ack_us: Option<u64>,
) -> bool {
    let delay_us =
        context.get_origin_delay_us(&key.edge) + DELAY_ALLOWANCE_US + context.clock_error_us;
    let was_held = request.length_us() > FailureKey::START_LIMIT_US;
    let follows_restart = || {
        context.availability.list_faults().any(|fault| {
            let end_us = fault.refill_end_us().max(fault.interval.end_us);
            (fault.fault.reboot || fault.fault.kind.destroys_data())
                && (fault.interval.start_us..end_us.saturating_add(CANCELLATION_US))
                    .contains(&request.end_us)
                && (fault.targets.iter()).any(|name| context.has_role(name, Role::Origin))
        })
    };
    match ack_us {
        Some(ack_us) => was_held && request.end_us < ack_us + delay_us,
        None => was_held || follows_restart(),
    }
}

fn find_exempt_times(context: &Context, edge: &str) -> IntervalSet {
    let outages = context.widen_intervals(context.find_edge_outages(edge).iter(), GRACE_US);
    let overloads = context.widen_intervals(context.find_overload_times(edge).iter(), 0);
    outages.iter().chain(overloads.iter()).collect()
}
