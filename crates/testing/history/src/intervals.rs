//! A union of time intervals.

use serde::{Deserialize, Serialize};

use crate::Merge;

/// A closed interval of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

impl Interval {
    /// Returns the interval from `start_us` to `end_us`, or the instant `start_us` if that is later.
    pub fn new(start_us: u64, end_us: u64) -> Self {
        Self {
            start_us,
            end_us: end_us.max(start_us),
        }
    }

    /// Whether the two intervals share an instant.
    pub fn overlaps(self, other: Self) -> bool {
        self.start_us <= other.end_us && other.start_us <= self.end_us
    }

    /// Moves the start `before_us` earlier and the end `after_us` later.
    pub fn widen(self, before_us: u64, after_us: u64) -> Self {
        Self::new(
            self.start_us.saturating_sub(before_us),
            self.end_us.saturating_add(after_us),
        )
    }

    /// Returns the length in microseconds.
    pub fn length_us(self) -> u64 {
        self.end_us - self.start_us
    }
}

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
        let first = intervals.partition_point(|(start, length)| {
            start + length < start_us.saturating_sub(max_gap_us)
        });
        let after =
            intervals.partition_point(|(start, _)| *start <= end_us.saturating_add(max_gap_us));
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

    /// Whether the set holds the instant `time_us`.
    pub fn contains(&self, time_us: u64) -> bool {
        self.overlaps(Interval::new(time_us, time_us))
    }

    /// Whether the set holds any instant of `interval`.
    pub fn overlaps(&self, interval: Interval) -> bool {
        self.find_overlapping(interval).next().is_some()
    }

    /// Returns the pieces of `interval` that are outside the set.
    pub fn find_gaps(&self, interval: Interval) -> Vec<Interval> {
        let (mut gaps, mut start_us) = (Vec::new(), interval.start_us);
        for member in self.find_overlapping(interval) {
            if member.start_us > start_us {
                gaps.push(Interval::new(start_us, member.start_us - 1));
            }
            if member.end_us >= interval.end_us {
                return gaps;
            }
            start_us = member.end_us + 1;
        }
        gaps.push(Interval::new(start_us, interval.end_us));
        gaps
    }

    /// Returns the intervals in order.
    pub fn iter(&self) -> impl Iterator<Item = Interval> + '_ {
        self.list_from(0)
    }

    fn list_from(&self, index: usize) -> impl Iterator<Item = Interval> + '_ {
        let intervals = self.intervals[index..].iter();
        intervals.map(|&(start, length)| Interval::new(start, start + length))
    }

    fn find_overlapping(&self, interval: Interval) -> impl Iterator<Item = Interval> + '_ {
        let first =
            (self.intervals).partition_point(|(start, length)| start + length < interval.start_us);
        self.list_from(first)
            .take_while(move |member| member.overlaps(interval))
    }
}

/// Joins intervals that leave no instant between them.
impl FromIterator<Interval> for IntervalSet {
    fn from_iter<T: IntoIterator<Item = Interval>>(intervals: T) -> Self {
        let mut intervals: Vec<_> = intervals.into_iter().collect();
        intervals.sort_unstable();
        let mut set = Self::default();
        set.intervals.reserve(intervals.len());
        for interval in intervals {
            set.insert(interval.start_us, interval.end_us, 1);
        }
        set
    }
}

impl Merge for IntervalSet {
    fn merge_from(&mut self, other: Self) {
        for Interval { start_us, end_us } in other.iter() {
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
                let count = set.iter().filter(|member| (member.start_us..=member.end_us).contains(&time)).count();
                prop_assert_eq!(count, usize::from(expected));
            }
        }

        #[test]
        fn every_instant_is_in_the_set_or_in_a_gap(
            bounds in prop::collection::vec((0..60u64, 0..10u64), 0..8),
        ) {
            let members = bounds.iter().map(|&(start, length)| Interval::new(start, start + length));
            let set: IntervalSet = members.clone().collect();
            let gaps: IntervalSet = set.find_gaps(Interval::new(5, 65)).into_iter().collect();
            for time in 5..=65 {
                let expected = members.clone().any(|member| member.overlaps(Interval::new(time, time)));
                prop_assert_eq!(set.contains(time), expected);
                prop_assert_eq!(gaps.contains(time), !expected);
            }
        }
    }
}
