//! A union of time intervals.

use serde::{Deserialize, Serialize};

use crate::Merge;

/// Disjoint closed intervals, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalSet {
    /// Start and length, which serializes shorter than start and end.
    intervals: Vec<(u64, u64)>,
}

impl IntervalSet {
    /// Adds `start_us..=end_us`, and joins it with intervals at most `max_gap_us` away.
    pub fn insert(&mut self, mut start_us: u64, mut end_us: u64, max_gap_us: u64) {
        end_us = end_us.max(start_us);
        let intervals = &mut self.intervals;
        let first =
            intervals.partition_point(|(start, length)| start + length + max_gap_us < start_us);
        let after = intervals.partition_point(|(start, _)| *start <= end_us + max_gap_us);
        if first == after {
            intervals.reserve_exact(1);
            intervals.insert(first, (start_us, end_us - start_us));
            return;
        }
        start_us = start_us.min(intervals[first].0);
        end_us = end_us.max(intervals[after - 1].0 + intervals[after - 1].1);
        intervals[first] = (start_us, end_us - start_us);
        intervals.drain(first + 1..after);
    }

    /// Keeps the intervals for which `should_keep(start_us, end_us)` is true.
    pub fn retain(&mut self, mut should_keep: impl FnMut(u64, u64) -> bool) {
        self.intervals
            .retain(|&(start, length)| should_keep(start, start + length));
    }

    /// Whether the set has no interval.
    pub fn is_empty(&self) -> bool {
        self.intervals.is_empty()
    }

    /// Whether the set contains all of `start_us..=end_us`.
    pub fn covers(&self, start_us: u64, end_us: u64) -> bool {
        let count = self
            .intervals
            .partition_point(|(start, _)| *start <= start_us);
        self.intervals[..count]
            .last()
            .is_some_and(|(start, length)| end_us <= start + length)
    }

    /// Iterates over `(start_us, end_us)`.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> + '_ {
        self.intervals
            .iter()
            .map(|&(start, length)| (start, start + length))
    }
}

impl Merge for IntervalSet {
    fn merge_from(&mut self, other: Self) {
        for (start_us, end_us) in other.iter() {
            self.insert(start_us, end_us, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn set_is_the_exact_union(intervals in prop::collection::vec((0..100u64, 0..10u64), 0..20)) {
            let mut set = IntervalSet::default();
            for (start, length) in &intervals {
                set.insert(*start, start + length, 0);
            }
            for time in 0..120 {
                let expected = intervals.iter().any(|&(start, length)| (start..=start + length).contains(&time));
                let count = set.iter().filter(|&(start, end)| (start..=end).contains(&time)).count();
                prop_assert_eq!(count, usize::from(expected));
            }
        }
    }
}
