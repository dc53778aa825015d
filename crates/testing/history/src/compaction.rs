//! Removes from a shard's history what cannot change a verdict. During a fault, the evidence would
//! otherwise grow with shards times edges times tracks times seconds.

use std::collections::BTreeMap;
use std::mem;

use crate::{
    FailureKey, FailureKind, History, IntervalSet, Merge, Position, RequestClass, RequestRecord,
};

/// The resolution of [`History::unjudged_failures`].
const UNJUDGED_PERIOD_S: u64 = 10;
/// The precision of the bytes of one edge and second.
const SIGNIFICANT_BITS: u32 = 6;

impl History {
    /// Shrinks the history. Every predicate that failed on it still fails, with fewer violations.
    pub fn compact_evidence(&mut self) {
        for seconds in self.edges.values_mut() {
            round_series(seconds.values_mut().map(|second| &mut second.bytes));
        }
        let tracks = self.tracks.values_mut();
        for edge in tracks.flat_map(|track| track.freshness.values_mut()) {
            remove_dominated_intervals(&mut edge.sent);
            remove_dominated_intervals(&mut edge.waiting);
            remove_dominated_intervals(&mut edge.refused);
        }
        for (mut key, mut failures) in mem::take(&mut self.failures) {
            // Only these statuses are judged against what was published.
            if !matches!(key.kind, FailureKind::Status(_)) {
                (key.track, failures.lowest_position) = (None, None);
            }
            let map = if key.is_judged(&failures.example) {
                &mut self.failures
            } else {
                key.second -= key.second % UNJUDGED_PERIOD_S;
                &mut self.unjudged_failures
            };
            map.merge_from(BTreeMap::from([(key, failures)]));
        }
    }
}

impl FailureKey {
    /// Named media must start within this time.
    pub const START_LIMIT_US: u64 = 1_000_000;

    /// Whether the requests were for media that the same edge had named.
    pub fn is_named_media(&self) -> bool {
        matches!(self.class, RequestClass::Named | RequestClass::Rewind)
    }

    /// Whether the requests were for a hint, a multivariant playlist, or media that another edge had named.
    pub fn is_unnamed_request(&self) -> bool {
        use RequestClass::{Hint, Multivariant, NamedElsewhere};
        matches!(self.class, Hint | NamedElsewhere | Multivariant)
    }

    /// Whether such requests can break a predicate that players cannot judge.
    pub fn is_judged(&self, example: &RequestRecord) -> bool {
        match self.kind {
            FailureKind::Status(_) | FailureKind::HeldTooLong | FailureKind::ResetBeforeHeaders => {
                true
            }
            FailureKind::ForbiddenStatus(_) => false,
            FailureKind::Timeout => {
                self.is_named_media()
                    && example.first_byte_us.is_none()
                    && example.end_us > example.sent_us + Self::START_LIMIT_US
            }
            FailureKind::Refused => self.is_named_media() || self.is_unnamed_request(),
            FailureKind::StalledBody
            | FailureKind::ResetAfterHeaders
            | FailureKind::Connection
            | FailureKind::SlowStart => self.is_named_media(),
        }
    }
}

/// Rounds each value down and carries the remainder to the next, so that the total stays exact.
fn round_series<'a>(mut values: impl DoubleEndedIterator<Item = &'a mut u64>) {
    let (last, mut remainder) = (values.next_back(), 0);
    for value in values {
        let exact = *value + remainder;
        remainder = exact % (1 << (exact.max(1).ilog2() + 1).saturating_sub(SIGNIFICANT_BITS));
        *value = exact - remainder;
    }
    if let Some(last) = last {
        *last += remainder;
    }
}

/// Removes each interval throughout which the edge also left a viewer at an older position. If it
/// shows a violation of P3b at some instant, so does the older one.
fn remove_dominated_intervals(states: &mut BTreeMap<Position, IntervalSet>) {
    let mut older = IntervalSet::default();
    states.retain(|_, intervals| {
        intervals.retain(|start_us, end_us| !older.covers(start_us, end_us));
        older.merge_from(intervals.clone());
        !intervals.is_empty()
    });
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn rounding_preserves_the_total(mut values in prop::collection::vec(0..1u64 << 40, 0..30)) {
            let expected: u64 = values.iter().sum();
            round_series(values.iter_mut());
            prop_assert_eq!(values.iter().sum::<u64>(), expected);
        }

        #[test]
        fn oldest_position_of_every_instant_is_preserved(
            entries in prop::collection::vec((0..5u64, 0..100u64, 0..30u64), 0..30),
        ) {
            let mut states = BTreeMap::<Position, IntervalSet>::new();
            for (msn, start, length) in entries {
                states.entry(Position::new(msn, 0)).or_default().insert(start, start + length, 0);
            }
            let mut compacted = states.clone();
            remove_dominated_intervals(&mut compacted);
            for time in 0..130 {
                let [expected, actual] = [&states, &compacted].map(|states| {
                    states.keys().find(|position| states[position].contains(time))
                });
                prop_assert_eq!(actual, expected);
            }
        }
    }
}
