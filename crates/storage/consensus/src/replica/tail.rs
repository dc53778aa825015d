//! Finds the *tail* that a new branch commits: the entries that no disk shows to have reached a quorum.
//!
//! Two replicas that have since lost their disks may have committed other entries at the tail's
//! indices, and a restored snapshot of a volume hides such a loss. So the tail's effects are never
//! published under names that clients know. That cancels no acknowledged name after the loss of one
//! disk, because the leader commits an entry only once two disks store a quorum index that covers it.
//! See `journal/unproven-tail.md`.

use super::Replica;
use crate::{Branch, ReplicaId};

impl Replica {
    /// Returns the index after which the tail begins. An earlier branch has classified its own tail.
    pub(super) fn find_proven_index(&self) -> u64 {
        let branch_index = self.log.branches().last().map_or(0, Branch::first_index);
        let own_index = (self.commit_index.max(self.log.quorum_index())).max(branch_index);
        (self.identities.iter().flat_map(|peer| &peer.history))
            .flat_map(|peer| [(peer, peer.committed), (peer, peer.on_quorum)])
            .filter(|&(peer, id)| self.has_peer_entry(peer, id))
            .fold(own_index, |index, (_, id)| index.max(id.index))
    }

    /// Lowers `commit_index` if it includes a tail of `leader` without its branch.
    pub(super) fn exclude_unproven_tail(&self, leader: ReplicaId, commit_index: u64) -> u64 {
        let history = self.identities[leader.index()].history.iter();
        (history.flat_map(|history| history.branches.iter()))
            .filter(|branch| commit_index < branch.first_index())
            .map(|branch| branch.fork.index.saturating_sub(branch.unproven_count))
            .fold(commit_index, u64::min)
    }
}
