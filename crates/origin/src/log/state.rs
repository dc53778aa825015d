//! The replicated state: the sequencer, behind a filter that applies each proposal at most once.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use livetier_consensus::{Entry, LogId, Snapshot, follows_data_loss};
use livetier_sequencer::{
    Command, Outcome, Precondition, Rejection, Sequencer, derive_identifier,
    sources::{AppendRequest, SourceCommand},
};
use livetier_timeline::Record;
use livetier_wire::ClusterId;
use serde::{Deserialize, Serialize};

use super::version_1;

/// The first byte of each entry's payload and of a snapshot's state.
const FORMAT_VERSION: u8 = 2;

/// For how long, by the replicated clock, a proposal can take effect. Its identifier is remembered
/// and the bytes that it names are protected from garbage collection for that long.
const PROPOSAL_LIFETIME_MS: u64 = 20_000;

/// Identifies a proposal, which its origin may send many times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    pub expires_at_ms: u64,
    pub nonce: u64,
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
    /// Unless the cluster already has another identifier, makes shields and edges discard their
    /// records, and gives each live stream new URIs.
    RenewTimeline(ClusterId),
    /// Only in stored logs: a [`Self::Request`] that is not confined to the current period.
    Batch(Precondition, Vec<Command>),
    /// Applies commands in order, up to the first rejection. The result is that of the last one.
    Request {
        precondition: Precondition,
        is_revision_stated: bool,
        commands: Vec<Command>,
    },
}

/// Its serialized form is the snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicatedState {
    pub applied: LogId,
    /// The first value of `cluster` in this format version. It never changes.
    pub identity: Option<u64>,
    /// The nonce of the first proposal. It changes whenever committed records may have been lost.
    pub cluster: Option<ClusterId>,
    pub sequencer: Sequencer,
    /// The sum of all ticks.
    pub clock_ms: u64,
    unexpired_ids: BTreeSet<ProposalId>,
    /// Holds the whole state until the first entry of this format version. Until then `cluster` is
    /// `None` and `sequencer` is empty.
    version_1: Option<version_1::State>,
    /// The appends that have been applied, until the driver takes them.
    #[serde(skip)]
    pub(super) applied_appends: Vec<AppendRequest>,
}

impl Proposal {
    pub fn encode(&self) -> Bytes {
        encode_with_version(self)
    }
}

impl ReplicatedState {
    pub fn from_snapshot(snapshot: &Snapshot) -> Result<Self> {
        let state = match &snapshot.state[..] {
            [FORMAT_VERSION, encoded @ ..] => {
                postcard::take_from_bytes::<Self>(encoded).and_then(|(mut state, remainder)| {
                    if !remainder.is_empty() {
                        state.sequencer.deletion_times = postcard::from_bytes(remainder)?;
                    }
                    Ok(state)
                })
            }
            [1, encoded @ ..] => postcard::from_bytes(encoded).map(|state| Self {
                applied: snapshot.last,
                version_1: Some(state),
                ..Self::default()
            }),
            _ => bail!("the snapshot has an unknown format version"),
        };
        state.context("the snapshot has an unknown format")
    }

    pub fn to_snapshot(&self) -> Snapshot {
        Snapshot {
            last: self.applied,
            state: encode_with_version(&(self, &self.sequencer.deletion_times)),
        }
    }

    /// Applies a committed entry. Returns the result of its proposal, if that took effect.
    pub fn apply_entry(
        &mut self,
        id: LogId,
        payload: &[u8],
        records: &mut Vec<Record>,
    ) -> Result<Option<(ProposalId, Result<Outcome, Rejection>)>> {
        if follows_data_loss(self.applied.term, id.term) {
            self.finish_upgrade();
            self.renew_timeline(id.term);
        }
        self.applied = id;
        let describe_error = || format!("log entry {} has an unknown format", id.index);
        match payload {
            [] => Ok(None),
            [FORMAT_VERSION, encoded @ ..] => {
                let proposal: Proposal =
                    postcard::from_bytes(encoded).with_context(describe_error)?;
                self.finish_upgrade();
                let result = self.apply_proposal(&proposal, records);
                Ok(result.map(|result| (proposal.id, result)))
            }
            [1, encoded @ ..] if self.cluster.is_none() => {
                let proposal = postcard::from_bytes(encoded).with_context(describe_error)?;
                self.version_1
                    .get_or_insert_default()
                    .replay_proposal(proposal);
                Ok(None)
            }
            _ => bail!(describe_error()),
        }
    }

    pub fn create_proposal_id(&self, nonce: u64) -> ProposalId {
        let clock_ms = (self.version_1.as_ref()).map_or(self.clock_ms, |stored| stored.clock_ms);
        ProposalId {
            expires_at_ms: clock_ms + PROPOSAL_LIFETIME_MS,
            nonce,
        }
    }

    /// Returns `identity`, or the one that an upgrade after the `unapplied` entries will set.
    pub fn predict_identity<'a>(&self, unapplied: impl Iterator<Item = &'a Entry>) -> Option<u64> {
        let mut stored = self.version_1.clone().unwrap_or_default();
        let payloads = unapplied.filter_map(|entry| entry.payload.strip_prefix(&[1]));
        for proposal in payloads.flat_map(postcard::from_bytes) {
            stored.replay_proposal(proposal);
        }
        self.identity.or(stored.cluster)
    }

    fn finish_upgrade(&mut self) {
        if let Some(stored) = self.version_1.take() {
            self.identity = stored.cluster;
            self.cluster = stored.cluster.map(ClusterId);
            self.sequencer = stored.sequencer.into();
            self.clock_ms = stored.clock_ms;
        }
    }

    fn renew_timeline(&mut self, seed: u64) {
        if let Some(ClusterId(cluster)) = &mut self.cluster {
            *cluster = derive_identifier(*cluster, seed);
            self.sequencer.renew_epochs(*cluster);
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
        self.identity.get_or_insert(proposal.id.nonce);
        self.cluster.get_or_insert(ClusterId(proposal.id.nonce));
        Some(match &proposal.operation {
            Operation::Command(command) => self.apply_command(command, records),
            Operation::Batch(precondition, commands) => {
                self.sequencer
                    .apply_request(*precondition, commands, records)
            }
            Operation::Request {
                precondition,
                is_revision_stated,
                commands,
            } => self.sequencer.apply_request_in_period(
                *precondition,
                *is_revision_stated,
                commands.clone(),
                records,
            ),
            Operation::RenewTimeline(cluster) if self.cluster == Some(*cluster) => {
                self.renew_timeline(proposal.id.nonce);
                Ok(Outcome::Applied)
            }
            Operation::RenewTimeline(_) => Ok(Outcome::Unchanged),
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
        if let Command::Source(command) = command
            && let SourceCommand::Append { request, .. } = &**command
        {
            self.applied_appends.push(request.clone());
        }
        self.sequencer.apply_command(command, records)
    }
}

fn encode_with_version(value: &impl Serialize) -> Bytes {
    let encoded = postcard::to_vec(value).expect("the log's types can be serialized");
    [&[FORMAT_VERSION], &encoded[..]].concat().into()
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
    fn snapshot_opens_with_and_without_deletion_times() {
        let definition = serde_json::json!({
            "target_duration_s": 2, "part_target_s": 0.5, "window_s": 60,
            "tracks": [{ "name": "audio", "kind": "audio", "bandwidth": 1000, "codecs": "mp4a.40.2" }],
        });
        let mut state = ReplicatedState::default();
        for command in [
            Command::CreateStream {
                stream: "final".into(),
                definition: serde_json::from_value(definition).unwrap(),
                epoch: livetier_timeline::Epoch(1),
            },
            Command::RecordDeletionTime {
                stream: "final".into(),
                time_us: 7,
            },
            Command::DeleteStream {
                stream: "final".into(),
            },
        ] {
            state
                .sequencer
                .apply_command(&command, &mut Vec::new())
                .unwrap();
        }
        let without_times = Snapshot {
            state: encode_with_version(&state),
            ..state.to_snapshot()
        };
        for (snapshot, expected) in [(state.to_snapshot(), Some(7)), (without_times, None)] {
            let sequencer = ReplicatedState::from_snapshot(&snapshot).unwrap().sequencer;
            assert_eq!(sequencer.get_deletion_time_us("final"), expected);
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
