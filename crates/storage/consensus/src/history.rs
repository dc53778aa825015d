//! Tells whether two logs belong to one history, without a clock.
//!
//! After a restore, terms and indices repeat, so they order two logs only within one history. The
//! first entry of each generation therefore has a random identifier, and replicas compare the lists
//! of those before they compare terms. See `journal/incarnations-and-branches.md`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{LogId, RecoveryCause, ReplicaId};

/// The entries of one generation.
///
/// No entry with a payload follows the branch's first entry until that is committed. So every log that
/// holds an acknowledged payload of the branch shows that the branch is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Random, so that no other recovery has it, whatever disks were restored.
    pub id: u64,
    /// The entry before the branch's first. With the earlier branches, it identifies the whole prefix.
    pub fork: LogId,
    pub cause: RecoveryCause,
    /// The number of entries up to `fork` that no disk shows to have reached a quorum. A history that
    /// is lost may have committed other entries at their indices. No replica applies them without the
    /// branch's first entry.
    #[serde(default)]
    pub unproven_count: u64,
}

/// What a peer needs in order to compare its log with this replica's.
#[derive(Clone, Debug)]
pub(crate) struct History {
    pub replica: ReplicaId,
    /// Oldest first.
    pub branches: Arc<[Branch]>,
    /// The last entry that the replica knows to be committed.
    pub committed: LogId,
    /// The entry at the replica's [`crate::log::Log::quorum_index`].
    pub on_quorum: LogId,
    pub last: LogId,
}

/// A [`History`] in a message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HistorySummary {
    pub last_branch_id: Option<u64>,
    /// Omitted if the recipient has reported the same last branch.
    pub branches: Option<Arc<[Branch]>>,
    pub committed: LogId,
    pub on_quorum: LogId,
    pub last: LogId,
}

impl Branch {
    /// The index of the branch's first entry.
    pub(crate) fn first_index(&self) -> u64 {
        self.fork.index + 1
    }
}

impl History {
    /// Whether comparing terms could make either replica discard committed entries whose loss no
    /// operator has accepted.
    pub fn diverges_from(&self, other: &Self) -> bool {
        self.endangers(other) || other.endangers(self)
    }

    /// The number of branches that both lists begin with.
    pub fn count_common_branches(&self, other: &Self) -> usize {
        let pairs = self.branches.iter().zip(&*other.branches);
        pairs.take_while(|(own, other)| own.id == other.id).count()
    }

    pub fn summarize_for(&self, recipient: Option<&Self>) -> HistorySummary {
        let last_branch_id = self.get_last_branch_id();
        let is_known = recipient.is_some_and(|peer| peer.get_last_branch_id() == last_branch_id);
        HistorySummary {
            last_branch_id,
            branches: (!is_known).then(|| self.branches.clone()),
            committed: self.committed,
            on_quorum: self.on_quorum,
            last: self.last,
        }
    }

    /// Returns the history of `replica`, unless `summary` omits branches that this history lacks.
    pub fn expand_summary(&self, replica: ReplicaId, summary: &HistorySummary) -> Option<Self> {
        let branches = match (&summary.branches, summary.last_branch_id) {
            (Some(branches), _) => branches.clone(),
            (None, id) if id == self.get_last_branch_id() => self.branches.clone(),
            (None, None) => Arc::default(),
            (None, Some(id)) => {
                let index = self.branches.iter().position(|branch| branch.id == id)?;
                self.branches[..=index].into()
            }
        };
        Some(Self {
            replica,
            branches,
            committed: summary.committed,
            on_quorum: summary.on_quorum,
            last: summary.last,
        })
    }

    fn get_last_branch_id(&self) -> Option<u64> {
        self.branches.last().map(|branch| branch.id)
    }

    /// Whether a branch of this log forked before a committed entry of `other`, and may replace it.
    fn endangers(&self, other: &Self) -> bool {
        let common_count = self.count_common_branches(other);
        let own_branches = &self.branches[common_count..];
        let Some(first) = own_branches.first() else {
            return false;
        };
        if other.committed <= first.fork && !other.has_committed_branch(common_count) {
            return false;
        }
        // A leader that failed before it committed its branch leaves such a log, which wins no election.
        let is_outdated =
            !self.has_committed_branch(common_count) && self.last.term < other.last.term;
        // The operator accepted the loss of that replica's entries, but not of a later recovery's.
        let is_excluded = !other.has_committed_branch(common_count)
            && (own_branches.iter()).any(|branch| branch.cause.excluded == Some(other.replica));
        !is_outdated && !is_excluded
    }

    fn has_committed_branch(&self, index: usize) -> bool {
        (self.branches.get(index))
            .is_some_and(|branch| branch.first_index() <= self.committed.index)
    }
}
