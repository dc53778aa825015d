//! Separates the viewers whose own edge was faulty, whom the gates judge by how fast they resume.

use std::collections::{BTreeMap, BTreeSet};

use livetier_history::{Cohort, Merge};

use super::Context;
use crate::time::{IntervalSet, SECOND};

/// Parts count in the second of their scheduled send, which can precede the fault that delays them.
const BEFORE_FAULT_US: u64 = 2 * SECOND;
/// A player stays in the cohort of its failed edge until 3 s after it resumes, which may take 2 s.
const AFTER_FAULT_US: u64 = 5 * SECOND;

impl<'a> Context<'a> {
    /// Returns all judged viewers by group.
    pub fn merge_groups(&self) -> BTreeMap<&'a str, Cohort> {
        let mut groups = BTreeMap::<_, Cohort>::new();
        let scheduled_seconds = self.evidence.publication.list_scheduled_seconds();
        let cohorts = self.evidence.history.cohorts.iter();
        for (key, cohort) in cohorts.filter(|(key, _)| key.judged) {
            let group = groups.entry(key.group.as_str()).or_default();
            group.merge_from(cohort.clone());
        }
        for group in groups.values_mut() {
            remove_unproduced_parts(group, &scheduled_seconds);
        }
        groups
    }

    /// Returns the judged viewers by group, and apart from them those whose own edge was faulty.
    pub fn split_cohorts(&self) -> (BTreeMap<&'a str, Cohort>, Cohort) {
        let (mut groups, mut displaced) = (BTreeMap::<_, Cohort>::new(), Cohort::default());
        let scheduled_seconds = self.evidence.publication.list_scheduled_seconds();
        for (key, cohort) in self
            .evidence
            .history
            .cohorts
            .iter()
            .filter(|(key, _)| key.judged)
        {
            let (group, mut cohort) = (
                groups.entry(key.group.as_str()).or_default(),
                cohort.clone(),
            );
            remove_unproduced_parts(&mut cohort, &scheduled_seconds);
            let fault_times = key
                .failed_edge
                .as_deref()
                .map(|edge| self.find_edge_fault_times(edge));
            match fault_times.filter(|times| times.overlaps(self.span)) {
                Some(times) => {
                    group.merge_from(extract_unexplained(&mut cohort, &times));
                    displaced.merge_from(cohort);
                }
                None => group.merge_from(cohort),
            }
        }
        (groups, displaced)
    }

    fn find_edge_fault_times(&self, edge: &str) -> IntervalSet {
        let outages = self.find_edge_outages(edge);
        let outages = outages
            .iter()
            .map(|outage| outage.widen(BEFORE_FAULT_US, 0));
        self.widen_intervals(outages, AFTER_FAULT_US)
    }
}

/// A player that gives up infers its missing parts from the clock, also while the encoder produces none.
fn remove_unproduced_parts(cohort: &mut Cohort, scheduled_seconds: &BTreeSet<u64>) {
    let Some((&first, &last)) = scheduled_seconds.first().zip(scheduled_seconds.last()) else {
        return;
    };
    for (second, counts) in cohort.seconds.range_mut(first..=last) {
        if !scheduled_seconds.contains(second) {
            counts.due_parts = counts.due_parts.saturating_sub(counts.missing_parts);
        }
    }
}

/// Removes from `cohort` the parts and stalls outside `fault_times`, and returns them.
fn extract_unexplained(cohort: &mut Cohort, fault_times: &IntervalSet) -> Cohort {
    let is_unexplained = |second: u64| !fault_times.contains(second * SECOND);
    let seconds: BTreeMap<_, _> = cohort
        .seconds
        .extract_if(.., |&second, _| is_unexplained(second))
        .collect();
    let stall_count: u64 = seconds.values().map(|counts| counts.stalls).sum();
    let late_parts = cohort.late_parts.iter_mut().map(|(track, parts)| {
        let parts = parts.extract_if(.., |_, part| is_unexplained(part.scheduled_us / SECOND));
        (track.clone(), parts.collect())
    });
    Cohort {
        late_parts: late_parts.collect(),
        stalled_viewers: stall_count.min(cohort.stalled_viewers),
        seconds,
        ..Cohort::default()
    }
}
