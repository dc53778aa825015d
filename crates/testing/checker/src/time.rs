//! Instants and intervals in Unix microseconds.

/// Microseconds in a millisecond.
pub const MILLISECOND: u64 = 1_000;
/// Microseconds in a second.
pub const SECOND: u64 = 1_000_000;

/// A closed interval of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

/// A union of intervals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IntervalSet {
    /// Sorted and disjoint.
    intervals: Vec<Interval>,
}

/// Converts seconds to microseconds, saturating far enough below the maximum to be added to.
pub fn convert_to_microseconds(seconds: f64) -> u64 {
    ((seconds * 1e6).round() as u64).min(1 << 56)
}

/// Converts microseconds to seconds.
pub fn convert_to_seconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1e6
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

impl IntervalSet {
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
    pub fn iter(&self) -> impl Iterator<Item = Interval> {
        self.intervals.iter().copied()
    }

    fn find_overlapping(&self, interval: Interval) -> impl Iterator<Item = &Interval> {
        let first = self
            .intervals
            .partition_point(|member| member.end_us < interval.start_us);
        self.intervals[first..]
            .iter()
            .take_while(move |member| member.overlaps(interval))
    }
}

impl FromIterator<Interval> for IntervalSet {
    fn from_iter<T: IntoIterator<Item = Interval>>(intervals: T) -> Self {
        let mut intervals: Vec<_> = intervals.into_iter().collect();
        intervals.sort_unstable();
        intervals.dedup_by(|next, merged| {
            let is_adjacent = next.start_us <= merged.end_us.saturating_add(1);
            if is_adjacent {
                merged.end_us = merged.end_us.max(next.end_us);
            }
            is_adjacent
        });
        Self { intervals }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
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
