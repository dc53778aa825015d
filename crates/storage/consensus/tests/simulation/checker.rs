//! Judges what the replicas apply and read. It knows nothing of the protocol.

use std::{
    collections::{HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use livetier_consensus::{Branch, Entry, LogId, ReplicaId, ReplicaStatus};

#[derive(Debug, PartialEq)]
pub enum Violation {
    /// Two replicas, or two lifetimes of one, applied different entries.
    Divergence {
        index: u64,
    },
    StaleRead {
        applied_index: u64,
        required_index: u64,
    },
    TwoLeaders {
        term: u64,
    },
    /// A branch reports lost entries, although no disk was restored.
    FalseLoss,
    /// No disk has an acknowledged entry any more, although no fault and no operator removed it.
    OverwrittenEntry {
        index: u64,
    },
    NoProgress(&'static str, Vec<ReplicaStatus>),
    Panic,
}

#[derive(Default)]
pub struct Checker {
    /// Several disks are restored at once, so there is a tree of histories instead of one.
    pub allows_histories: bool,
    /// By branch and index. An origin builds its URIs from these two.
    states_by_position: HashMap<(u64, u64), u64>,
    /// The index and the previous state of each applied state.
    parents: HashMap<u64, (u64, u64)>,
    /// The states after acknowledged payloads that some disk must keep.
    pub protected_states: HashSet<u64>,
    /// The state after each entry that any replica has applied.
    states: Vec<u64>,
    /// The states that only a fenced replica may pass through.
    lost_states: Vec<u64>,
    leaders: HashMap<u64, (ReplicaId, u64)>,
}

/// The simulated state machine: a hash of all entries so far.
pub fn apply_entry(state: u64, id: LogId, entry: &Entry) -> u64 {
    let mut hasher = DefaultHasher::new();
    let branch_id = entry.branch.as_ref().map(|branch| branch.id);
    (state, id.term, id.index, &entry.payload, branch_id).hash(&mut hasher);
    hasher.finish()
}

impl Checker {
    /// The highest index that any replica has applied, and so may have acknowledged.
    pub fn get_acknowledged_index(&self) -> u64 {
        self.states.len() as u64
    }

    /// Accepts the loss of the entries after `index`, as the operator of a forced recovery does.
    pub fn forget_entries_after(&mut self, index: u64) {
        self.lost_states
            .extend(self.states.drain(self.states.len().min(index as usize)..));
    }

    /// Notes that a replica has applied `entry` at `index` to `previous`, which gave `state`.
    pub fn record_entry(&mut self, index: u64, entry: &Entry, previous: u64, state: u64) {
        if self.parents.insert(state, (index, previous)).is_none() && !entry.payload.is_empty() {
            self.protected_states.insert(state);
        }
    }

    /// Iterates over an applied `state` and all states before it.
    pub fn iter_ancestors(&self, state: u64) -> impl Iterator<Item = u64> {
        std::iter::successors(Some(state), |state| Some(self.parents.get(state)?.1))
    }

    pub fn check_protected_states(&self, stored: &HashSet<u64>) -> Result<(), Violation> {
        let missing = self.protected_states.difference(stored);
        match missing.map(|state| self.parents[state].0).min() {
            Some(index) => Err(Violation::OverwrittenEntry { index }),
            None => Ok(()),
        }
    }

    /// Checks an entry that a leader of its own branch has committed. A later branch also commits
    /// what a backup held uncommitted, which the lost history may have replaced.
    pub fn check_position(
        &mut self,
        branch: &Branch,
        index: u64,
        state: u64,
    ) -> Result<(), Violation> {
        let expected = self.states_by_position.entry((branch.id, index));
        let is_equal = *expected.or_insert(state) == state;
        is_equal
            .then_some(())
            .ok_or(Violation::Divergence { index })
    }

    pub fn check_state(&mut self, index: u64, state: u64) -> Result<(), Violation> {
        if self.allows_histories || self.is_lost(state) {
            return Ok(());
        }
        if index == self.get_acknowledged_index() + 1 {
            self.states.push(state);
        }
        let is_equal = self.states.get(index as usize - 1) == Some(&state);
        is_equal
            .then_some(())
            .ok_or(Violation::Divergence { index })
    }

    pub fn is_lost(&self, state: u64) -> bool {
        self.lost_states.contains(&state)
    }

    pub fn check_leader(
        &mut self,
        term: u64,
        id: ReplicaId,
        process_id: u64,
    ) -> Result<(), Violation> {
        let is_only = *self.leaders.entry(term).or_insert((id, process_id)) == (id, process_id);
        (is_only || self.allows_histories)
            .then_some(())
            .ok_or(Violation::TwoLeaders { term })
    }
}
