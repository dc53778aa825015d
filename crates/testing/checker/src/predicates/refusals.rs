//! P3a and P3b: an edge with a path does not keep refusing hints, moved viewers or joins.

use std::collections::BTreeMap;

use livetier_history::{FailureKey, FailureKind, Failures, Predicate, RequestClass};

use super::{Context, Findings, GRACE_US, create_violation};
use crate::time::{Interval, IntervalSet};

/// Refusals in this many consecutive seconds last longer than the 3 s that P4a allows for retries.
const LASTING_SECOND_COUNT: usize = 5;

pub fn check_lasting_refusals(context: &Context, findings: &mut Findings) {
    if context.evidence.run.nodes.is_empty() {
        return;
    }
    let mut excuses_by_edge = BTreeMap::new();
    let mut refusals = BTreeMap::<_, BTreeMap<u64, &Failures>>::new();
    for (key, failures) in &context.evidence.history.failures {
        if key.kind != FailureKind::Refused || !key.may_be_refused_briefly() {
            continue;
        }
        let excuses = excuses_by_edge
            .entry(&key.edge)
            .or_insert_with(|| find_excused_times(context, &key.edge));
        let request = Interval::new(failures.example.sent_us, failures.example.end_us);
        // The hint of an idle track is held, and then refused.
        let was_held =
            key.class == RequestClass::Hint && request.length_us() > FailureKey::START_LIMIT_US;
        if !was_held && !excuses.overlaps(request) {
            let seconds = refusals.entry((&key.edge, key.class)).or_default();
            seconds.insert(key.second, failures);
        }
    }
    for ((edge, class), seconds) in refusals {
        let (predicate, subject) = match class {
            RequestClass::Multivariant => (Predicate::P3b, "multivariant playlists"),
            RequestClass::Hint => (Predicate::P3a, "hints"),
            _ => (Predicate::P3a, "media that another edge had named"),
        };
        let seconds = Vec::from_iter(seconds);
        let periods = seconds.chunk_by(|earlier, later| earlier.0 + 1 == later.0);
        for period in periods.filter(|period| period.len() >= LASTING_SECOND_COUNT) {
            let message = format!(
                "{edge} refused {subject} in {} consecutive seconds, with a path and no scheduled overload",
                period.len()
            );
            let example = &period[0].1.example;
            let violation = create_violation(predicate, example.end_us, message, Some(example));
            findings.timing_violations.record(violation);
        }
    }
}

fn find_excused_times(context: &Context, edge: &str) -> IntervalSet {
    let outages = context.widen_intervals(context.find_edge_outages(edge).iter(), GRACE_US);
    let overloads = context.widen_intervals(context.find_overload_times(edge).iter(), 0);
    outages.iter().chain(overloads.iter()).collect()
}
