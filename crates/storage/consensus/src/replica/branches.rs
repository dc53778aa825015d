//! Begins branches, and drops the messages of a peer whose history has diverged from this replica's.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::{PeerConflict, Replica, Role, recovery::Recovery};
use crate::{
    Branch, Envelope, LogId, RecoveryCause, ReplicaId, generation::get_generation, history::History,
};

impl Replica {
    /// Has this replica replace its state with that of `kept`, if their histories have diverged.
    /// Returns whether they have. The request is cancelled if `kept` falls silent.
    pub fn discard_history(&mut self, kept: ReplicaId) -> bool {
        let has_diverged = self.diverges_from_peer(kept);
        if has_diverged {
            self.step_down();
            self.role = Role::Idle;
            self.recovery = Some(Recovery::default());
            self.kept_peer = Some(kept);
        }
        has_diverged
    }

    pub(super) fn get_history(&self) -> History {
        History {
            replica: self.id,
            branches: self.log.branches().clone(),
            committed: self.get_committed_id(),
            on_quorum: (self.log.get_id(self.log.quorum_index())).unwrap_or_default(),
            last: self.log.last(),
        }
    }

    pub(super) fn get_committed_id(&self) -> LogId {
        self.log
            .get_id(self.commit_index)
            .unwrap_or(self.log.base())
    }

    /// Returns the branch that this replica's first entry as a leader must begin, if any.
    pub(super) fn create_branch(&self) -> Option<Branch> {
        let fork = self.log.last();
        (get_generation(fork.term) != get_generation(self.term)).then(|| {
            // The process identifier is random, and a process leads a term at most once.
            let mut hasher = DefaultHasher::new();
            (self.process_id, self.term).hash(&mut hasher);
            Branch {
                id: hasher.finish(),
                fork,
                cause: RecoveryCause::from_term(self.term),
                unproven_count: fork.index - self.find_proven_index(),
            }
        })
    }

    pub(super) fn is_last_branch_committed(&self) -> bool {
        let last = self.log.branches().last();
        last.is_none_or(|branch| branch.first_index() <= self.commit_index)
    }

    /// Returns whether the terms of the sender of `envelope` are comparable with this replica's.
    pub(super) fn verify_history(&mut self, envelope: &Envelope) -> bool {
        let (from, own) = (envelope.from, self.get_history());
        let Some(history) = own.expand_summary(from, &envelope.history) else {
            return false;
        };
        // An empty or old disk fits both of two diverged peers, and must not choose between them.
        let third = self.id.get_third(from);
        let separates_peers = self.recovery.is_some()
            && (self.is_peer_active(third) || self.has_report(third))
            && (self.identities[third.index()].history.as_ref())
                .is_some_and(|other| other.diverges_from(&history) && !other.diverges_from(&own));
        let has_diverged = own.diverges_from(&history);
        if separates_peers && !has_diverged {
            self.discard_report(third);
        }
        let peer = &mut self.identities[from.index()];
        peer.history = Some(history);
        if has_diverged || separates_peers {
            peer.conflict = Some((PeerConflict::Diverged, self.now));
            self.discard_report(from);
            return false;
        }
        peer.is_excluded = false;
        true
    }

    /// Removes the uncommitted branches that `leader` lacks. Another recovery may have used the same
    /// terms, so their entries could match the leader's by identifier.
    pub(super) fn truncate_foreign_branches(&mut self, leader: ReplicaId) {
        let Some(history) = &self.identities[leader.index()].history else {
            return;
        };
        let common_count = self.get_history().count_common_branches(history);
        if let Some(&branch) = self.log.branches().get(common_count)
            && branch.first_index() > self.commit_index
        {
            self.log.truncate_after(branch.fork.index);
            self.persistence.invalidate_after(branch.fork.index);
            self.persistence.request_replacement();
            self.role = Role::Idle;
        }
    }

    pub(super) fn diverges_from_peer(&self, peer: ReplicaId) -> bool {
        let identity = &self.identities[peer.index()];
        identity.get_conflict(self.now) == Some(PeerConflict::Diverged)
            && (identity.history.as_ref())
                .is_some_and(|peer| peer.diverges_from(&self.get_history()))
    }
}
