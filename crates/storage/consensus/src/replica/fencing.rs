//! Handles a replica that a forced recovery has left out.
//!
//! Its terms are below the new generation's, so it cannot win a vote of a replica that has an entry
//! of that generation. But it may have committed entries that the new leader lacks. So a follower
//! whose committed entries end in an earlier generation accepts nothing until the leader has shown that it has
//! the follower's last committed entry. If it has not, the follower's whole state is replaced.

use super::{Replica, Role, recovery::Recovery};
use crate::{
    Branch, LogId, generation::get_generation, history::History, log::Log, message::Append,
};

impl Replica {
    /// Reports that a peer's snapshot up to `last` has replaced the stored one, after
    /// [`super::ReplicaStatus::is_fenced`]. The driver must replace its state machine too.
    pub fn replace_state(&mut self, last: LogId, branches: &[Branch]) {
        // A recovery leaves the replica's terms behind. Those of another history may be any.
        if self
            .get_history()
            .diverges_from(&self.describe_snapshot(last, branches))
        {
            self.term = last.term;
            self.recovery = Some(Recovery::for_copy());
        }
        self.adopt_term(last.term);
        self.role = Role::Idle;
        self.reads.discard_answers();
        (self.is_fenced, self.kept_peer) = (false, None);
        self.log = Log::from_snapshot(last, branches);
        self.persistence.invalidate_after(0);
        self.persistence.request_replacement();
        (self.snapshot_index, self.commit_index, self.applied) = (last.index, last.index, last);
    }

    /// Returns whether `append` says too little about this replica's committed entries to be merged.
    /// The logs are known to be equal up to `received_index`.
    pub(super) fn check_committed_prefix(&mut self, append: &Append, received_index: u64) -> bool {
        if self.is_in_current_generation(self.get_committed_id())
            || received_index >= self.commit_index
        {
            return false;
        }
        let contradicts_commit = |id: LogId| {
            id.index <= self.commit_index && self.log.get_id(id.index).is_some_and(|own| own != id)
        };
        self.is_fenced |= append.last_index < self.commit_index
            || contradicts_commit(append.base)
            || contradicts_commit(append.previous);
        append.previous.index < self.commit_index
    }

    fn describe_snapshot(&self, last: LogId, branches: &[Branch]) -> History {
        History {
            replica: self.kept_peer.unwrap_or(self.id.peers()[0]),
            branches: branches.into(),
            committed: last,
            on_quorum: last,
            last,
        }
    }

    pub(super) fn is_in_current_generation(&self, id: LogId) -> bool {
        get_generation(id.term) == get_generation(self.term)
    }
}
