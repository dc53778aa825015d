//! Broken promises and the requests that prove them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Merge, RequestRecord};

/// A predicate of docs/promises.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Predicate {
    /// Identity.
    P1a,
    /// No false completion.
    P1b,
    /// One value.
    P1c,
    /// No gap or repeat.
    P2a,
    /// One timeline.
    P2b,
    /// No step back.
    P2c,
    /// Refuse, do not skip.
    P2d,
    /// Named means fetchable.
    P3a,
    /// Fresh.
    P3b,
    /// Window.
    P4a,
    /// Quorum.
    P4b,
    /// One fetch.
    P5a,
    /// Shed in time.
    P5b,
    /// Collapsing at each tier.
    D1,
    /// Streaming.
    D2,
    /// Timeliness.
    D3,
    /// Smoothness.
    D4,
    /// Independent providers.
    D5,
}

/// One counter-example. Those of one predicate are ordered by time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// The predicate that it breaks.
    pub predicate: Predicate,
    /// When it was observed.
    pub time_us: u64,
    /// What was expected and what was observed.
    pub message: String,
    /// The requests that prove it, oldest first.
    pub requests: Vec<RequestRecord>,
}

/// Exact counts of violations, with their proofs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    /// The number of violations by predicate.
    pub counts: BTreeMap<Predicate, u64>,
    /// Up to [`Violations::MAX_PROOFS`] proofs by predicate, oldest first.
    pub proofs: BTreeMap<Predicate, BTreeSet<Violation>>,
}

impl Violations {
    /// The number of proofs kept for each predicate. It bounds the memory of a wholly broken run.
    pub const MAX_PROOFS: usize = 100_000;

    /// Counts `violation`, and keeps it if it is among the earliest of its predicate.
    pub fn record(&mut self, violation: Violation) {
        *self.counts.entry(violation.predicate).or_default() += 1;
        self.insert_proof(violation);
    }

    /// Returns the number of violations of all predicates.
    pub fn get_total(&self) -> u64 {
        self.counts.values().sum()
    }

    fn insert_proof(&mut self, violation: Violation) {
        let proofs = self.proofs.entry(violation.predicate).or_default();
        proofs.insert(violation);
        if proofs.len() > Self::MAX_PROOFS {
            proofs.pop_last();
        }
    }
}

impl Merge for Violations {
    fn merge_from(&mut self, other: Self) {
        self.counts.merge_from(other.counts);
        for violation in other.proofs.into_values().flatten() {
            self.insert_proof(violation);
        }
    }
}

impl fmt::Display for Predicate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.predicate, self.message)?;
        self.requests
            .iter()
            .try_for_each(|request| write!(formatter, "\n  {request}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_the_limit_the_earliest_proofs_and_the_exact_count_remain() {
        let mut violations = Violations::default();
        let count = Violations::MAX_PROOFS as u64 + 5;
        for time_us in (0..count).rev() {
            violations.record(Violation {
                predicate: Predicate::P1a,
                time_us,
                message: String::new(),
                requests: Vec::new(),
            });
        }
        let times_us = violations.proofs[&Predicate::P1a]
            .iter()
            .map(|proof| proof.time_us);
        assert!(times_us.eq(0..count - 5));
        assert_eq!(violations.get_total(), count);
    }
}
