//! Tracks the peers that a forced recovery has left out, and rejects a log that it has abandoned.
//!
//! Generations come from clocks, so the abandoned log of an earlier recovery can have the higher one.
//! Adopting its term would replace everything that has been committed since. But a later recovery
//! needs two replicas, so the third replica shows which of the two logs is current.

use super::{PeerConflict, Replica, Role};
use crate::{Envelope, ReplicaId, generation::get_generation, message::History};

/// What a replica knows about one peer's generation. It outlives the peer's process.
#[derive(Debug, Default)]
pub(super) struct PeerGeneration {
    /// A generation has begun without this peer, and no message of it has been accepted since.
    pub is_excluded: bool,
    /// The third replica's latest message states the same, and no message has been accepted since.
    is_excluded_by_third: bool,
    /// The generations of the term and of the log in the peer's latest message.
    term_generation: u32,
    log_generation: u32,
}

impl Replica {
    /// Restores [`super::ReplicaStatus::is_excluded`] of the previous process.
    pub fn restore_exclusions(&mut self, is_excluded: [bool; 3]) {
        for (peer, is_excluded) in self.generations.iter_mut().zip(is_excluded) {
            peer.is_excluded = is_excluded;
        }
    }

    pub(super) fn summarize_history(&self) -> History {
        History {
            log_generation: get_generation(self.log.last().term),
            is_recovering: !self.is_validated(),
            is_excluded: self.generations.each_ref().map(|peer| peer.is_excluded),
        }
    }

    /// Notes the peers that have not been seen in the generation of `term`, if that is a new one.
    pub(super) fn exclude_absent_peers(&mut self, term: u64) {
        if get_generation(term) > get_generation(self.term) {
            for peer in &mut self.generations {
                peer.is_excluded = peer.term_generation != get_generation(term);
            }
        }
    }

    /// Returns false if the sender's log may be one that a forced recovery has abandoned.
    pub(super) fn verify_generation(&mut self, envelope: &Envelope) -> bool {
        let (from, history) = (envelope.from, envelope.history);
        let (third, term_generation) = (self.id.get_third(from), get_generation(envelope.term));
        let peer = &mut self.generations[from.index()];
        (peer.term_generation, peer.log_generation) = (term_generation, history.log_generation);
        // A backup of an abandoned log can also appear after its replica has rejoined.
        let has_leader = matches!(self.role, Role::Leader(_) | Role::Follower(_));
        if history.is_recovering
            && has_leader
            && self.is_link_up(third)
            && get_generation(self.term) > 0
            && self.has_unconfirmed_generation(from)
        {
            self.generations[from.index()].is_excluded = true;
        }
        let is_rejected = self.may_be_abandoned(from);
        let is_rejected_by_peer = history.is_excluded[self.id.index()]
            && get_generation(self.log.last().term) > term_generation;
        if is_rejected || is_rejected_by_peer {
            self.identities[from.index()].record_conflict(PeerConflict::OtherRecovery, self.now);
        }
        if is_rejected {
            return false;
        }
        let peer = &mut self.generations[from.index()];
        (peer.is_excluded, peer.is_excluded_by_third) = (false, false);
        self.generations[third.index()].is_excluded_by_third = history.is_excluded[third.index()];
        if self.may_be_abandoned(third) {
            self.discard_report(third);
        }
        true
    }

    /// A recovering replica may have lost its own record of the exclusion.
    fn may_be_abandoned(&self, id: ReplicaId) -> bool {
        let peer = &self.generations[id.index()];
        (peer.is_excluded || (peer.is_excluded_by_third && !self.is_validated()))
            && self.has_unconfirmed_generation(id)
    }

    /// Whether the log of `id` has a generation that neither of the other replicas has reached.
    fn has_unconfirmed_generation(&self, id: ReplicaId) -> bool {
        let third = &self.generations[self.id.get_third(id).index()];
        self.generations[id.index()].log_generation
            > get_generation(self.term).max(third.term_generation)
    }
}
