//! Linearizable reads. They use no clock, and wait for no disk.
//!
//! The leader and any one follower are a quorum. If both are in the leader's term at some time after
//! a read began, no later leader existed when it began. So a read costs one round trip on any replica.

use std::collections::VecDeque;

use super::{Replica, Role};
use crate::{ReplicaId, message::Message};

/// Reads are numbered from 1. An answer to one read also answers all earlier ones.
#[derive(Debug, Default)]
pub(super) struct Reads {
    pub requested_id: u64,
    sent_id: u64,
    answered_id: u64,
    completed_id: u64,
    /// Answered reads, each with the index that must be applied for it to complete.
    unapplied: VecDeque<(u64, u64)>,
}

impl Reads {
    pub fn record_answer(&mut self, read_id: u64, commit_index: u64) {
        if read_id > self.answered_id {
            self.answered_id = read_id;
            self.unapplied.push_back((read_id, commit_index));
        }
    }

    /// Has the incomplete reads answered again. Their indices may be of entries that are now lost.
    pub fn discard_answers(&mut self) {
        self.unapplied.clear();
        (self.sent_id, self.answered_id) = (self.completed_id, self.completed_id);
    }

    pub fn schedule_retransmission(&mut self) {
        self.sent_id = self.answered_id;
    }
}

impl Replica {
    /// Begins a read, and returns its identifier. It is retried until it completes.
    pub fn request_read(&mut self) -> u64 {
        self.reads.requested_id += 1;
        self.reads.requested_id
    }

    /// Returns the highest identifier of a completed read. For it and all earlier reads, the applied
    /// entries include every entry that any replica had applied when the read began.
    pub fn poll_completed_read(&mut self) -> u64 {
        // In an earlier generation, the same index can name another entry.
        let is_comparable = self.is_in_current_generation(self.applied);
        let is_applied =
            |&mut (_, index): &mut (u64, u64)| is_comparable && index <= self.applied.index;
        while let Some((read_id, _)) = self.reads.unapplied.pop_front_if(is_applied) {
            self.reads.completed_id = read_id;
        }
        self.reads.completed_id
    }

    pub(super) fn send_read_request(&mut self) {
        let (process_id, read_id) = (self.process_id, self.reads.requested_id);
        if self.reads.sent_id == read_id {
            return;
        }
        match &mut self.role {
            Role::Leader(leadership) => leadership.schedule_heartbeats(),
            Role::Follower(following) => {
                let leader = following.leader;
                self.send_message(
                    leader,
                    Message::ReadRequest {
                        process_id,
                        read_id,
                    },
                );
            }
            _ => return,
        }
        self.reads.sent_id = read_id;
    }

    pub(super) fn handle_read_request(&mut self, from: ReplicaId, process_id: u64, read_id: u64) {
        if self.has_committed_as_leader() {
            let commit_index = self.commit_index;
            self.send_message(
                from,
                Message::ReadResponse {
                    process_id,
                    read_id,
                    commit_index,
                },
            );
        }
    }
}
