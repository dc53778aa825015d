//! Classifies the *tail* that a new branch commits: the entries that no replica knew to be committed.
//!
//! Two replicas that have since lost their disks may have committed other entries at the tail's
//! indices, so its effects should not be published under names that clients know. But after the loss
//! of one disk, the tail may be the only copy of acknowledged entries, whose names must stay.
//! See `journal/unproven-tail.md`.

use super::Replica;
use crate::{Branch, LogId, RecoveryCause, ReplicaId};

impl Replica {
    /// Returns the index after which the tail begins. An earlier branch has classified its own tail.
    pub(super) fn find_proven_index(&self) -> u64 {
        let branch_index = self.log.branches().last().map_or(0, Branch::first_index);
        let peer_commits = self.id.peers().map(|peer| self.find_peer_commit(peer));
        (peer_commits.into_iter().flatten()).fold(self.commit_index.max(branch_index), u64::max)
    }

    /// Returns the last index that a client can have seen, if at most one disk is lost. Otherwise it
    /// returns `proven_index`.
    pub(super) fn find_published_index(&self, proven_index: u64, cause: RecoveryCause) -> u64 {
        let last_index = self.log.last().index;
        let is_replicated =
            |id| (self.id.peers().iter()).any(|&peer| self.may_hold_entry(peer, id));
        match cause.lost_disk_count {
            0 => (proven_index..=last_index)
                .rfind(|&index| self.log.get_id(index).is_some_and(is_replicated))
                .unwrap_or(proven_index),
            1 => last_index,
            _ => proven_index,
        }
    }

    /// Lowers `commit_index` if it includes unpublished entries of `leader` without their branch.
    pub(super) fn exclude_unpublished_tail(&self, leader: ReplicaId, commit_index: u64) -> u64 {
        let history = self.identities[leader.index()].history.iter();
        (history.flat_map(|history| history.branches.iter()))
            .filter(|branch| commit_index < branch.first_index())
            .map(|branch| branch.fork.index.saturating_sub(branch.unpublished_count))
            .fold(commit_index, u64::min)
    }

    fn may_hold_entry(&self, peer: ReplicaId, id: LogId) -> bool {
        (self.identities[peer.index()].history.as_ref())
            .is_none_or(|history| id.index <= history.last.index && id.term <= history.last.term)
    }
}
