//! The replicated state: the sequencer, behind a filter that applies each proposal at most once.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use livetier_consensus::{Branch, Entry, LogId, Snapshot};
use livetier_encoding::Blob;
use livetier_sequencer::{
    Command, Outcome, Precondition, Rejection, RuleVersion, Sequencer, derive_identifier,
    sources::{AppendRequest, SourceCommand},
};
use livetier_timeline::{Incarnation, Record};
use livetier_upgrade::OldState;
use livetier_wire::ClusterId;
use serde::{Deserialize, Serialize};

use super::checkpoints::{Checkpoints, LogPosition};

/// The first byte of each entry's payload, and of a snapshot's state with the rules of version 3.
const FORMAT_VERSION: u8 = 3;
/// The first byte of a snapshot's state with the rules of version 4, so that release 0.3.0 refuses it.
const UPGRADED_STATE_VERSION: u8 = 4;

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
    /// Applies commands in order, up to the first rejection. The result is that of the last one.
    Request {
        precondition: Precondition,
        commands: Vec<Command>,
    },
    /// See [`Sequencer::upgrade_to_version_4`]. Release 0.3.0 exits at this entry, and names it.
    UpgradeToVersion4 {
        wall_us: i64,
    },
}

/// Its serialized form is the snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicatedState {
    pub applied: LogId,
    /// The first value of `cluster`. It never changes.
    pub identity: Option<u64>,
    /// It changes whenever committed records may have been lost.
    pub cluster: Option<ClusterId>,
    pub sequencer: Sequencer,
    /// The sum of all ticks.
    pub clock_ms: u64,
    unexpired_ids: BTreeSet<ProposalId>,
    #[serde(default)]
    checkpoints: Checkpoints,
    /// The appends that have been applied, until the driver takes them.
    #[serde(skip)]
    pub(super) applied_appends: Vec<AppendRequest>,
    /// Those of the applied entries. A snapshot has them outside its state.
    #[serde(skip)]
    pub branches: Vec<Branch>,
    /// See [`super::upgrade`].
    #[serde(skip)]
    pub(super) old: Option<OldState>,
}

impl Proposal {
    pub fn encode(&self) -> Bytes {
        encode_with_version(FORMAT_VERSION, self)
    }
}

/// The state before the first entry of a log, which release 0.3.0 may have written.
impl Default for ReplicatedState {
    fn default() -> Self {
        Self {
            applied: LogId::default(),
            identity: None,
            cluster: None,
            sequencer: Sequencer::with_rule_version(RuleVersion::V3),
            clock_ms: 0,
            unexpired_ids: BTreeSet::new(),
            checkpoints: Checkpoints::default(),
            applied_appends: Vec::new(),
            branches: Vec::new(),
            old: None,
        }
    }
}

impl ReplicatedState {
    pub fn from_snapshot(snapshot: &Snapshot) -> Result<Self> {
        let state = match &snapshot.state[..] {
            [FORMAT_VERSION | UPGRADED_STATE_VERSION, encoded @ ..] => {
                Ok(livetier_encoding::decode(encoded)?)
            }
            _ => Self::from_old_snapshot(snapshot),
        };
        let mut state = Self {
            branches: snapshot.branches.clone(),
            ..state.context("the snapshot has an unknown format")?
        };
        let mut pages = snapshot.pages.iter().cloned();
        let is_complete =
            (state.sequencer.iter_packed_pages()).all(|queue| queue.attach_pages(&mut pages));
        ensure!(
            is_complete && pages.next().is_none(),
            "the snapshot's {} pages have an unknown format, or are not those of its state",
            snapshot.pages.len()
        );
        Ok(state)
    }

    /// Returns the packed pages, which a snapshot has outside its state.
    pub fn into_pages(mut self) -> Vec<Arc<Blob>> {
        self.detach_pages()
    }

    pub fn into_snapshot(mut self) -> Snapshot {
        let pages = self.detach_pages();
        let state = match (&self.old, self.sequencer.rule_version()) {
            (Some(old), _) => old.encode().into(),
            (None, RuleVersion::V3) => encode_with_version(FORMAT_VERSION, &self),
            (None, RuleVersion::V4) => encode_with_version(UPGRADED_STATE_VERSION, &self),
        };
        Snapshot {
            last: self.applied,
            state,
            pages,
            branches: self.branches,
        }
    }

    /// Applies a committed entry. Returns the result of its proposal, if that took effect.
    pub fn apply_entry(
        &mut self,
        id: LogId,
        entry: &Entry,
        records: &mut Vec<Record>,
    ) -> Result<Option<(ProposalId, Result<Outcome, Rejection>)>> {
        let describe_error = || format!("log entry {} has an unknown format", id.index);
        if self
            .replay_old_entry(id, entry)
            .with_context(describe_error)?
        {
            return Ok(None);
        }
        self.applied = id;
        if let Some(branch) = &entry.branch {
            self.begin_branch(**branch);
        }
        match &entry.payload[..] {
            [] => Ok(None),
            [FORMAT_VERSION, encoded @ ..] => {
                let proposal: Proposal =
                    livetier_encoding::decode(encoded).with_context(describe_error)?;
                let (position, record_count) = (self.get_position(), records.len());
                let result = self.apply_proposal(&proposal, records);
                let timeline = self.sequencer.timeline();
                (self.checkpoints).record_changes(position, &records[record_count..], timeline);
                Ok(result.map(|result| (proposal.id, result)))
            }
            _ => bail!(describe_error()),
        }
    }

    /// Whether the state has the rules of version 4. Until then, release 0.3.0 may need its snapshot.
    pub fn is_upgraded(&self) -> bool {
        self.sequencer.rule_version() >= RuleVersion::V4
    }

    pub fn create_proposal_id(&self, nonce: u64) -> ProposalId {
        ProposalId {
            expires_at_ms: self.clock_ms + PROPOSAL_LIFETIME_MS,
            nonce,
        }
    }

    fn detach_pages(&mut self) -> Vec<Arc<Blob>> {
        let mut pages = Vec::new();
        (self.sequencer.iter_packed_pages()).for_each(|queue| queue.detach_pages(&mut pages));
        pages
    }

    /// Makes shields and edges load a new tail, and gives all later media new URIs. The playlists
    /// get new URLs too if records are known to be lost, because they would repeat their numbers.
    fn begin_branch(&mut self, branch: Branch) {
        self.branches.push(branch);
        self.identity.get_or_insert(branch.id);
        (self.checkpoints).rename_unproven_files(&branch, &mut self.sequencer);
        match self.cluster.replace(ClusterId(branch.id)) {
            None => {}
            Some(_) if branch.cause.has_lost_entries => self.sequencer.renew_epochs(branch.id),
            Some(ClusterId(previous)) => {
                let is_forced = branch.cause.is_forced;
                (self.sequencer).begin_incarnation(Incarnation(branch.id), previous, is_forced)
            }
        }
        self.record_all_tracks();
    }

    fn renew_timeline(&mut self, seed: u64) {
        if let Some(ClusterId(previous)) = self.cluster {
            let cluster = derive_identifier(previous, seed);
            self.cluster = Some(ClusterId(cluster));
            self.sequencer.renew_epochs(cluster);
            self.record_all_tracks();
        }
    }

    /// An upgrade and new epochs add tracks without records.
    fn record_all_tracks(&mut self) {
        let position = self.get_position();
        for stream in self.sequencer.timeline().streams() {
            self.checkpoints.record_stream(position, stream);
        }
    }

    fn get_position(&self) -> LogPosition {
        LogPosition {
            index: self.applied.index,
            clock_ms: self.clock_ms,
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
        if let Operation::Command(Command::Tick { .. }) = proposal.operation {
            // The leader had applied the clock from which it computed the tick's expiry.
            let committed_ms = (proposal.id.expires_at_ms).saturating_sub(PROPOSAL_LIFETIME_MS);
            (self.checkpoints).expire_checkpoints(committed_ms, self.sequencer.timeline());
        }
        Some(match &proposal.operation {
            Operation::Command(command) => self.apply_command(command, records),
            Operation::Request {
                precondition,
                commands,
            } => self
                .sequencer
                .apply_request(*precondition, commands, records),
            Operation::RenewTimeline(cluster) if self.cluster == Some(*cluster) => {
                self.renew_timeline(proposal.id.nonce);
                Ok(Outcome::Applied)
            }
            Operation::RenewTimeline(_) => Ok(Outcome::Unchanged),
            Operation::UpgradeToVersion4 { wall_us } => {
                Ok(self.sequencer.upgrade_to_version_4(*wall_us))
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
        if let Command::Source(command) = command
            && let SourceCommand::Append { request, .. } = &**command
        {
            self.applied_appends.push(request.clone());
        }
        self.sequencer.apply_command(command, records)
    }
}

fn encode_with_version(version: u8, value: &impl Serialize) -> Bytes {
    let mut encoded = vec![version];
    livetier_encoding::encode_into(value, &mut encoded);
    encoded.into()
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
    }
}
