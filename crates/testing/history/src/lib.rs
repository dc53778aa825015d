//! What a fleet of players observed, in a compact form that merges across threads and machines.
//!
//! Players judge every response online and record [`Violations`]. For predicates that also need
//! the publisher's record or the fault schedule, they record evidence whose size depends on the
//! number of parts, edges and seconds, not on the number of players.
//!
//! Every time is in microseconds since the Unix epoch, and every `second` is a Unix time.

mod cohort;
mod columns;
mod compaction;
mod evidence;
mod file;
mod fingerprint;
mod histogram;
mod intervals;
mod request;
mod version2;
mod violation;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use cohort::{Cohort, CohortKey, CohortSecond, EdgeSecond, LatePart};
pub use evidence::{
    Delivery, EdgeFreshness, FailureKey, FailureKind, Failures, Listing, ObjectEvidence,
    TrackEvidence,
};
pub use file::{FILE_EXTENSION, FileError, measure_columns};
pub use fingerprint::Fingerprint;
pub use histogram::Histogram;
pub use intervals::{Interval, IntervalSet};
pub use request::{MediaKind, ObjectKey, Position, RequestClass, RequestRecord, TrackId};
pub use violation::{Predicate, Violation, Violations};

/// P3b: a playlist may trail the live edge by this many parts.
pub const MAX_TRAIL_PARTS: usize = 3;

/// Combines the records of two disjoint sets of players.
pub trait Merge {
    /// Adds `other` to `self`.
    fn merge_from(&mut self, other: Self);
}

/// The result of one thread, one worker process, or a whole merged fleet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The threads that contributed. One void thread voids the run.
    pub workers: Vec<Worker>,
    /// The shards that were stopped before the scheduled end of their run.
    pub interrupted_shards: BTreeSet<u32>,
    /// Playback quality.
    pub cohorts: BTreeMap<CohortKey, Cohort>,
    /// Traffic by edge name and second.
    pub edges: BTreeMap<String, BTreeMap<u64, EdgeSecond>>,
    /// What was listed and delivered.
    pub tracks: BTreeMap<TrackId, TrackEvidence>,
    /// Every request that failed or was slow, except those that a player's own behaviour spoiled.
    pub failures: BTreeMap<FailureKey, Failures>,
    /// The failures on which no predicate depends, once [`Self::compact_evidence`] has moved them
    /// here. Each `second` is the start of a period of 10 s.
    pub unjudged_failures: BTreeMap<FailureKey, Failures>,
    /// Violations that no fault can excuse.
    pub violations: Violations,
    /// Every request of a sample of viewers, by viewer.
    pub samples: BTreeMap<u64, Vec<RequestRecord>>,
}

/// One thread of one worker process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Worker {
    /// The process's shard, from 0.
    pub shard_index: u32,
    /// The number of shards in the run.
    pub shard_count: u32,
    /// The thread within the process, from 0.
    pub thread_index: u32,
    /// The scheduled start of the run.
    pub start_us: u64,
    /// The end of the warm-up. Rates and [`Cohort::lag_us`] cover the time after it.
    pub measure_from_us: u64,
    /// The end of the run.
    pub end_us: u64,
    /// How late the thread served its timers and sockets.
    pub scheduling_lag_us: Histogram,
    /// The thread's CPU time after the warm-up, kernel time included.
    pub cpu_us: u64,
    /// Connections that failed because this machine ran out of file descriptors or ports.
    pub local_error_count: u64,
}

impl Worker {
    /// The 99th percentile of scheduling lag above which a run is void.
    pub const MAX_SCHEDULING_LAG_US: u64 = 20_000;

    /// Whether the thread failed to offer its load on time, so that its timings prove nothing.
    pub fn is_void(&self) -> bool {
        self.local_error_count > 0
            || self.scheduling_lag_us.get_quantile(0.99) > Self::MAX_SCHEDULING_LAG_US
    }
}

impl History {
    /// Whether any thread fell behind.
    pub fn is_void(&self) -> bool {
        self.workers.iter().any(Worker::is_void)
    }

    /// Merges the cohorts whose key passes `filter`.
    pub fn merge_cohorts(&self, filter: impl Fn(&CohortKey) -> bool) -> Cohort {
        let mut total = Cohort::default();
        for (_, cohort) in self.cohorts.iter().filter(|(key, _)| filter(key)) {
            total.merge_from(cohort.clone());
        }
        total
    }
}

impl Merge for History {
    fn merge_from(&mut self, other: Self) {
        self.workers.extend(other.workers);
        self.interrupted_shards.extend(other.interrupted_shards);
        self.cohorts.merge_from(other.cohorts);
        self.edges.merge_from(other.edges);
        self.tracks.merge_from(other.tracks);
        self.failures.merge_from(other.failures);
        self.unjudged_failures.merge_from(other.unjudged_failures);
        self.violations.merge_from(other.violations);
        self.samples.extend(other.samples);
    }
}

impl Merge for u64 {
    fn merge_from(&mut self, other: Self) {
        *self += other;
    }
}

impl<K: Ord, V: Merge> Merge for BTreeMap<K, V> {
    fn merge_from(&mut self, other: Self) {
        for (key, value) in other {
            match self.entry(key) {
                Entry::Occupied(entry) => entry.into_mut().merge_from(value),
                Entry::Vacant(entry) => {
                    entry.insert(value);
                }
            }
        }
    }
}

#[cfg(test)]
fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    }
}
