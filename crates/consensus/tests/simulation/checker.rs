//! Judges what the replicas apply and read. It knows nothing of the protocol.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use livetier_consensus::{LogId, ReplicaId, ReplicaStatus};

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
    NoProgress(&'static str, Vec<ReplicaStatus>),
    Panic,
}

#[derive(Default)]
pub struct Checker {
    /// The state after each entry that any replica has applied.
    states: Vec<u64>,
    /// The states that only a fenced replica may pass through.
    lost_states: Vec<u64>,
    leaders: HashMap<u64, (ReplicaId, u64)>,
}

/// The simulated state machine: a hash of all entries so far.
pub fn apply_entry(state: u64, id: LogId, payload: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    (state, id.term, id.index, payload).hash(&mut hasher);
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

    pub fn check_state(&mut self, index: u64, state: u64) -> Result<(), Violation> {
        if self.is_lost(state) {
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
        incarnation: u64,
    ) -> Result<(), Violation> {
        let is_only = *self.leaders.entry(term).or_insert((id, incarnation)) == (id, incarnation);
        is_only.then_some(()).ok_or(Violation::TwoLeaders { term })
    }
}
