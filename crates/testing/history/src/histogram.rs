//! A sparse logarithmic histogram.
//!
//! A run holds one for every cohort and second, so its size has to follow the few buckets in use.

use serde::{Deserialize, Serialize};

use crate::Merge;

/// Counts of values, each rounded up by at most 1.6%.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Bucket numbers in ascending order, with their counts.
    buckets: Vec<(u16, u64)>,
}

/// Each power of two has `1 << PRECISION_BITS` buckets.
const PRECISION_BITS: u32 = 6;

impl Histogram {
    /// Counts `value`.
    pub fn record(&mut self, value: u64) {
        self.add_count(get_bucket(value), 1);
    }

    /// Counts `value`, rounded up by at most 12.5% and to at least 1,023, which uses fewer buckets.
    pub fn record_coarse(&mut self, value: u64) {
        self.add_count(get_bucket(value.max(1023)) | 7, 1);
    }

    /// Returns the number of values.
    pub fn get_count(&self) -> u64 {
        self.buckets.iter().map(|(_, count)| count).sum()
    }

    /// Returns the value at `quantile` (0 to 1), or 0 if the histogram is empty.
    pub fn get_quantile(&self, quantile: f64) -> u64 {
        let rank = (quantile.min(1.0) * self.get_count() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        for &(bucket, count) in &self.buckets {
            cumulative_count += count;
            if cumulative_count >= rank {
                return get_upper_bound(bucket);
            }
        }
        0
    }

    fn add_count(&mut self, bucket: u16, count: u64) {
        match self.buckets.binary_search_by_key(&bucket, |entry| entry.0) {
            Ok(index) => self.buckets[index].1 += count,
            Err(index) => self.buckets.insert(index, (bucket, count)),
        }
    }
}

impl Merge for Histogram {
    fn merge_from(&mut self, other: Self) {
        for (bucket, count) in other.buckets {
            self.add_count(bucket, count);
        }
    }
}

fn get_bucket(value: u64) -> u16 {
    let shift = value.max(1).ilog2().saturating_sub(PRECISION_BITS);
    ((shift << PRECISION_BITS) + (value >> shift) as u32) as u16
}

fn get_upper_bound(bucket: u16) -> u64 {
    let shift = (u32::from(bucket) >> PRECISION_BITS).saturating_sub(1);
    let mantissa = u64::from(u32::from(bucket) - (shift << PRECISION_BITS));
    (mantissa + 1).wrapping_shl(shift).wrapping_sub(1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn merged_median_is_at_most_one_bucket_above_the_exact_one(
            values in prop::collection::vec((any::<u64>(), 0..64u32), 1..200),
        ) {
            let mut values: Vec<u64> = values.iter().map(|(bits, shift)| bits >> shift).collect();
            let mut halves = [Histogram::default(), Histogram::default()];
            for (index, value) in values.iter().enumerate() {
                halves[index % 2].record(*value);
            }
            let [mut merged, other] = halves;
            merged.merge_from(other);
            values.sort_unstable();
            let expected = values[values.len().div_ceil(2) - 1];
            let median = merged.get_quantile(0.5);
            prop_assert!(median >= expected && median - expected <= expected / 64);
        }
    }
}
