//! The replicated state: the sequencer, behind a filter that applies each proposal at most once.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use livetier_consensus::{LogId, Snapshot};
use livetier_sequencer::{Command, Outcome, Rejection, Sequencer};
use livetier_timeline::Record;
use livetier_wire::ClusterId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The first byte of each entry's payload and of a snapshot's state.
const FORMAT_VERSION: u8 = 1;

/// For how long, by the replicated clock, a proposal can take effect. Its identifier is remembered
/// and the bytes that it names are protected from garbage collection for that long.
const PROPOSAL_LIFETIME_MS: u64 = 20_000;

/// Identifies a proposal, which its origin may send many times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    pub expires_at_ms: u64,
    nonce: u64,
}

/// The payload of a log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub id: ProposalId,
    pub operation: Operation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    Command(Command),
    /// Follows a forced recovery, so that shields and edges discard records that may be lost.
    RenewClusterId,
    /// Applies commands in order, up to the first rejection. The result is that of the last one.
    Batch(Vec<Command>),
}

/// Its serialized form is the snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicatedState {
    pub applied: LogId,
    /// The nonce of the first proposal, or of the latest [`Operation::RenewClusterId`].
    pub cluster: Option<ClusterId>,
    pub sequencer: Sequencer,
    /// The sum of all ticks.
    pub clock_ms: u64,
    unexpired_ids: BTreeSet<ProposalId>,
}

impl Proposal {
    pub fn encode(&self) -> Bytes {
        encode_with_version(self)
    }
}

impl ReplicatedState {
    pub fn from_snapshot(snapshot: &Snapshot) -> Result<Self> {
        decode_with_version(&snapshot.state).context("the snapshot has an unknown format")
    }

    pub fn to_snapshot(&self) -> Snapshot {
        Snapshot {
            last: self.applied,
            state: encode_with_version(self),
        }
    }

    /// Applies a committed entry. Returns the result of its proposal, if that took effect.
    pub fn apply_entry(
        &mut self,
        id: LogId,
        payload: &[u8],
        records: &mut Vec<Record>,
    ) -> Result<Option<(ProposalId, Result<Outcome, Rejection>)>> {
        self.applied = id;
        if payload.is_empty() {
            return Ok(None);
        }
        let proposal: Proposal = decode_with_version(payload)
            .with_context(|| format!("log entry {} has an unknown format", id.index))?;
        let result = self.apply_proposal(&proposal, records);
        Ok(result.map(|result| (proposal.id, result)))
    }

    pub fn create_proposal_id(&self, nonce: u64) -> ProposalId {
        ProposalId {
            expires_at_ms: self.clock_ms + PROPOSAL_LIFETIME_MS,
            nonce,
        }
    }

    /// Returns `None` if `proposal` is a repetition or has expired.
    fn apply_proposal(
        &mut self,
        proposal: &Proposal,
        records: &mut Vec<Record>,
    ) -> Option<Result<Outcome, Rejection>> {
        if proposal.id.expires_at_ms < self.clock_ms || !self.unexpired_ids.insert(proposal.id) {
            return None;
        }
        let cluster = ClusterId(proposal.id.nonce);
        self.cluster.get_or_insert(cluster);
        Some(match &proposal.operation {
            Operation::Command(command) => self.apply_command(command, records),
            Operation::Batch(commands) => {
                commands.iter().try_fold(Outcome::Unchanged, |_, command| {
                    self.apply_command(command, records)
                })
            }
            Operation::RenewClusterId => {
                self.cluster = Some(cluster);
                Ok(Outcome::Applied)
            }
        })
    }

    fn apply_command(
        &mut self,
        command: &Command,
        records: &mut Vec<Record>,
    ) -> Result<Outcome, Rejection> {
        if let Command::Tick { elapsed_ms } = *command {
            self.clock_ms += u64::from(elapsed_ms);
            let oldest = ProposalId {
                expires_at_ms: self.clock_ms,
                nonce: 0,
            };
            self.unexpired_ids = self.unexpired_ids.split_off(&oldest);
        }
        self.sequencer.apply_command(command, records)
    }
}

fn encode_with_version(value: &impl Serialize) -> Bytes {
    let encoded = postcard::to_vec(value).expect("the log's types can be serialized");
    [&[FORMAT_VERSION], &encoded[..]].concat().into()
}

fn decode_with_version<T: DeserializeOwned>(encoded: &[u8]) -> Result<T> {
    match encoded {
        [FORMAT_VERSION, body @ ..] => Ok(postcard::from_bytes(body)?),
        _ => bail!("its first byte is not the version {FORMAT_VERSION}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tick(state: &ReplicatedState) -> Proposal {
        let operation = Operation::Command(Command::Tick { elapsed_ms: 1000 });
        Proposal {
            id: state.create_proposal_id(rand::random()),
            operation,
        }
    }

    #[test]
    fn repetition_has_no_effect_before_or_after_its_identifier_is_forgotten() {
        let mut state = ReplicatedState::default();
        let first = create_tick(&state);
        assert!(state.apply_proposal(&first, &mut Vec::new()).is_some());
        for _ in 0..100 {
            state.apply_proposal(&create_tick(&state), &mut Vec::new());
            assert_eq!(state.apply_proposal(&first, &mut Vec::new()), None);
        }
        assert_eq!(state.clock_ms, 101_000);
        assert_eq!(state.unexpired_ids.len(), 20);
        assert_eq!(state.cluster, Some(ClusterId(first.id.nonce)));
    }
}
