//! The snapshot, the log entries and the rules of format version 2.

mod dates;
pub(crate) mod definition;
mod expiry;
mod gaps;
mod requests;
pub(crate) mod sequencer;
pub(crate) mod steering;
pub(crate) mod stream;
pub(crate) mod timeline;
mod tracks;

use std::{collections::BTreeSet, mem};

use requests::Precondition;
use sequencer::{Command, Sequencer};
use serde::{Deserialize, Serialize};

use crate::{compute_identifier, files::LogId, version_1};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ProposalId {
    expires_at_ms: u64,
    nonce: u64,
}

#[derive(Deserialize)]
enum Operation {
    Command(Command),
    RenewTimeline(u64),
    Batch(Precondition, Vec<Command>),
    /// With whether the client stated the revision.
    Request(Precondition, bool, Vec<Command>),
}

/// An origin's replicated state before the first log entry of format version 3.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OldState {
    applied: LogId,
    identity: Option<u64>,
    cluster: Option<u64>,
    sequencer: Sequencer,
    clock_ms: u64,
    unexpired_ids: BTreeSet<ProposalId>,
    /// Holds the whole state until the first entry of version 2.
    version_1: Option<version_1::State>,
}

impl OldState {
    /// Whether `encoded`, the payload of an entry or the state of a snapshot, has an old version.
    pub fn has_old_version(encoded: &[u8]) -> bool {
        matches!(encoded, [1 | 2, ..])
    }

    /// Decodes the state of a snapshot.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        if let [1, encoded @ ..] = encoded {
            let stored: version_1::State = postcard::from_bytes(encoded).ok()?;
            return Some(Self {
                applied: stored.applied,
                version_1: Some(stored),
                ..Self::default()
            });
        }
        let (mut state, remainder) =
            postcard::take_from_bytes::<Self>(encoded.strip_prefix(&[2])?).ok()?;
        if !remainder.is_empty() {
            state.sequencer.deletion_times = postcard::from_bytes(remainder).ok()?;
        }
        Some(state)
    }

    /// Returns the state after entries that have no payload, the last of which is given.
    pub fn create_empty(term: u64, index: u64) -> Self {
        Self {
            applied: LogId { term, index },
            ..Self::default()
        }
    }

    /// Returns the state of a snapshot of version 2, from which a peer can continue the replay.
    pub fn encode(&self) -> Vec<u8> {
        let mut state = self.clone();
        let deletion_times = mem::take(&mut state.sequencer.deletion_times);
        encode_positional(&(2u8, state, deletion_times))
    }

    /// Returns the state in the encoding of version 3, without a version byte.
    pub fn convert(mut self) -> Vec<u8> {
        self.convert_version_1();
        self.sequencer.names.invalidate_revisions();
        livetier_encoding::encode(&self)
    }

    /// The identity of the cluster. Version 1 has none.
    pub fn identity(&self) -> Option<u64> {
        self.identity
    }

    /// The sum of all ticks.
    pub fn clock_ms(&self) -> u64 {
        (self.version_1.as_ref()).map_or(self.clock_ms, |stored| stored.clock_ms)
    }

    /// Returns the identity of the cluster, or the one that it will have after `payloads`.
    pub fn predict_identity<'a>(&self, payloads: impl Iterator<Item = &'a [u8]>) -> Option<u64> {
        let mut stored = self.version_1.clone().unwrap_or_default();
        let payloads = payloads.filter_map(|payload| payload.strip_prefix(&[1]));
        for proposal in payloads.flat_map(postcard::from_bytes) {
            stored.replay_proposal(proposal);
        }
        self.identity.or(stored.cluster)
    }

    /// Applies a committed entry. Returns `None` if `payload` is neither empty nor of an old version.
    pub fn replay_entry(&mut self, term: u64, index: u64, payload: &[u8]) -> Option<()> {
        if self.applied.term >> 32 != term >> 32 {
            self.convert_version_1();
            self.renew_timeline(term);
        }
        self.applied = LogId { term, index };
        match payload {
            [] => {}
            [1, encoded @ ..] if self.cluster.is_none() => {
                let proposal = postcard::from_bytes(encoded).ok()?;
                self.version_1
                    .get_or_insert_default()
                    .replay_proposal(proposal);
            }
            [2, encoded @ ..] => {
                let (id, operation) = postcard::from_bytes(encoded).ok()?;
                self.convert_version_1();
                self.replay_proposal(id, operation);
            }
            _ => return None,
        }
        Some(())
    }

    fn replay_proposal(&mut self, id: ProposalId, operation: Operation) -> Option<()> {
        crate::require(id.expires_at_ms >= self.clock_ms && self.unexpired_ids.insert(id))?;
        self.identity.get_or_insert(id.nonce);
        self.cluster.get_or_insert(id.nonce);
        match operation {
            Operation::Command(command) => {
                if let Command::Tick(elapsed_ms) = command {
                    self.clock_ms += u64::from(elapsed_ms);
                    let oldest = ProposalId {
                        expires_at_ms: self.clock_ms,
                        nonce: 0,
                    };
                    self.unexpired_ids = self.unexpired_ids.split_off(&oldest);
                }
                self.sequencer.replay_command(&command)
            }
            Operation::RenewTimeline(cluster) => {
                (self.cluster == Some(cluster)).then(|| self.renew_timeline(id.nonce))
            }
            Operation::Batch(precondition, commands) => {
                self.sequencer.replay_request(precondition, &commands)
            }
            Operation::Request(precondition, is_stated, mut commands) => {
                self.sequencer
                    .confine_to_period(precondition, is_stated, &mut commands)?;
                self.sequencer.replay_request(precondition, &commands)
            }
        }
    }

    fn convert_version_1(&mut self) {
        if let Some(stored) = self.version_1.take() {
            (self.identity, self.cluster) = (stored.cluster, stored.cluster);
            (self.sequencer, self.clock_ms) = (stored.sequencer.into(), stored.clock_ms);
        }
    }

    fn renew_timeline(&mut self, seed: u64) {
        if let Some(cluster) = &mut self.cluster {
            *cluster = derive_identifier(*cluster, seed);
            self.sequencer.renew_epochs(*cluster);
        }
    }
}

fn derive_identifier(value: u64, seed: u64) -> u64 {
    compute_identifier([value.to_le_bytes(), seed.to_le_bytes()].as_flattened())
}

fn encode_positional(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("a derived serializer does not fail")
}
