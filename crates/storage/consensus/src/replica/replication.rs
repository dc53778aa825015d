//! Copies the leader's log to the followers, and commits entries.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use livetier_encoding::protocol::VERSION_4;

use super::{Replica, Role};
use crate::{
    Entry, LogId, MAX_PAYLOAD_BYTES, ReplicaId,
    message::{Acceptance, Append, Message},
};

const MAX_APPEND_BYTES: u64 = 128 << 10;
const MAX_APPENDS_IN_FLIGHT: usize = 32;
/// Beyond this, the leader drops proposals.
const MAX_UNCOMMITTED_BYTES: u64 = 16 << 20;
/// A leader keeps the entries that a follower lacks until it has been silent for this long.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(1);

/// The state of a leader.
#[derive(Debug)]
pub(super) struct Leadership {
    /// The index of the term's first entry.
    first_index: u64,
    /// See [`Append::synced_index`].
    synced_index: u64,
    followers: Box<[Progress; 3]>,
}

/// What a leader knows about one follower.
#[derive(Debug, Default)]
struct Progress {
    sent_index: u64,
    durable_index: u64,
    quorum_index: u64,
    attempt: u64,
    /// The last index of each message that the follower has not received yet.
    in_flight: VecDeque<u64>,
    is_heartbeat_due: bool,
    last_contact_at: Duration,
}

/// The state of a follower that knows its leader.
#[derive(Debug)]
pub(super) struct Following {
    pub leader: ReplicaId,
    pub leader_base: LogId,
    acceptance: Acceptance,
    is_response_due: bool,
}

impl Leadership {
    pub fn schedule_heartbeats(&mut self) {
        for progress in self.followers.iter_mut() {
            progress.is_heartbeat_due = true;
        }
    }

    pub fn get_durable_index(&self, follower: ReplicaId) -> u64 {
        self.followers[follower.index()].durable_index
    }
}

/// The leader's side.
impl Replica {
    pub(super) fn begin_leadership(&mut self) {
        let sent_index = self.log.last().index;
        let create_progress = |_| Progress {
            sent_index,
            ..Progress::default()
        };
        self.role = Role::Leader(Leadership {
            first_index: sent_index + 1,
            synced_index: 0,
            followers: Box::new(ReplicaId::ALL.map(create_progress)),
        });
        self.last_contact_at = self.now;
        let branch = self.create_branch().map(Box::new);
        self.log.push_entry(Entry {
            term: self.term,
            payload: Bytes::new(),
            branch,
        });
    }

    /// Only then does a leader's commit index cover all earlier terms.
    pub(super) fn has_committed_as_leader(&self) -> bool {
        matches!(&self.role, Role::Leader(leadership) if self.commit_index >= leadership.first_index)
    }

    /// Returns the index after which a follower that answers this leader still needs entries.
    pub(super) fn get_slowest_follower_index(&self) -> u64 {
        let Role::Leader(leadership) = &self.role else {
            return u64::MAX;
        };
        let timeout = RETENTION_TIMEOUT + self.get_election_timeout();
        let followers = self.id.peers().map(|id| &leadership.followers[id.index()]);
        followers
            .iter()
            .filter(|progress| self.now < progress.last_contact_at + timeout)
            .map(|progress| progress.durable_index)
            .fold(u64::MAX, u64::min)
    }

    /// Whether `follower` has all entries when it receives the next message, unless one is lost.
    pub(super) fn has_sent_whole_log(&self, follower: ReplicaId) -> bool {
        matches!(&self.role, Role::Leader(leadership)
            if leadership.followers[follower.index()].sent_index == self.log.last().index)
    }

    /// Submits `payloads` again, except those that the current leader has appended already.
    pub fn repeat_proposals(&mut self, mut payloads: Vec<Bytes>) {
        let appended: BTreeSet<_> = self
            .iter_unapplied()
            .filter(|entry| entry.term == self.term)
            .map(|entry| &entry.payload[..])
            .collect();
        payloads.retain(|payload| !appended.contains(&payload[..]));
        for payload in payloads {
            self.propose_entry(payload);
        }
    }

    pub(super) fn append_proposal(&mut self, payload: Bytes) {
        let has_capacity = self.log.count_bytes_after(self.commit_index) < MAX_UNCOMMITTED_BYTES
            && payload.len() <= MAX_PAYLOAD_BYTES;
        if matches!(self.role, Role::Leader(_)) && has_capacity && self.is_last_branch_committed() {
            self.log.push_entry(Entry {
                term: self.term,
                payload,
                branch: None,
            });
        }
    }

    pub(super) fn send_appends(&mut self) {
        for follower in self.id.peers() {
            while let Some(append) = self.create_append(follower) {
                self.send_message(follower, Message::Append(append));
            }
        }
    }

    pub(super) fn handle_acceptance(&mut self, from: ReplicaId, acceptance: Acceptance) {
        let Some(progress) = self.record_contact(from) else {
            return;
        };
        progress
            .in_flight
            .retain(|&index| index > acceptance.received_index);
        progress.durable_index = acceptance.durable_index;
        progress.quorum_index = acceptance.quorum_index;
        self.advance_commit_index();
        if self.has_committed_as_leader() {
            let commit_index = self.commit_index;
            self.reads.record_answer(acceptance.read_id, commit_index);
        }
    }

    pub(super) fn handle_rejection(&mut self, from: ReplicaId, attempt: u64, next_index: u64) {
        if let Some(progress) = self.record_contact(from)
            && progress.attempt == attempt
        {
            *progress = Progress {
                sent_index: next_index.saturating_sub(1),
                attempt: attempt + 1,
                last_contact_at: progress.last_contact_at,
                ..Progress::default()
            };
        }
    }

    /// The quorum always includes the leader. Otherwise an entry could commit on an acceptance from
    /// a disk that has since been lost, without being in a log that was reported to its replica.
    ///
    /// The first round stores an entry on two disks. The second stores that fact on two disks. A follower
    /// never commits on its own disk alone, whose loss would rename the entry's files.
    pub(super) fn advance_commit_index(&mut self) {
        let Role::Leader(leadership) = &mut self.role else {
            return;
        };
        let durable = self.persistence.durable();
        let [first, second] = self.id.peers().map(|id| &leadership.followers[id.index()]);
        let quorum_index = (durable.index).min(first.durable_index.max(second.durable_index));
        let commit_index = (durable.quorum_index).min(first.quorum_index.max(second.quorum_index));
        if quorum_index >= leadership.first_index {
            self.log.raise_quorum_index(quorum_index);
        }
        if commit_index >= leadership.first_index && commit_index > self.commit_index {
            self.commit_index = commit_index;
            leadership.schedule_heartbeats();
        }
        if durable.index >= leadership.first_index && durable.index > leadership.synced_index {
            leadership.synced_index = durable.index;
            leadership.schedule_heartbeats();
        }
    }

    fn record_contact(&mut self, follower: ReplicaId) -> Option<&mut Progress> {
        let Role::Leader(leadership) = &mut self.role else {
            return None;
        };
        self.last_contact_at = self.now;
        let progress = &mut leadership.followers[follower.index()];
        progress.last_contact_at = self.now;
        Some(progress)
    }

    fn create_append(&mut self, follower: ReplicaId) -> Option<Append> {
        let Role::Leader(leadership) = &mut self.role else {
            return None;
        };
        let progress = &mut leadership.followers[follower.index()];
        let base = self.log.base();
        let previous = self.log.get_id(progress.sent_index).unwrap_or(base);
        let has_capacity = progress.in_flight.len() < MAX_APPENDS_IN_FLIGHT;
        let max_bytes = if has_capacity { MAX_APPEND_BYTES } else { 0 };
        let entries = self.log.copy_entries_after(previous.index, max_bytes);
        if !entries.is_empty() {
            progress.sent_index = previous.index + entries.len() as u64;
            progress.in_flight.push_back(progress.sent_index);
        }
        let is_due = mem::take(&mut progress.is_heartbeat_due) || !entries.is_empty();
        is_due.then_some(Append {
            attempt: progress.attempt,
            base,
            last_index: self.log.last().index,
            previous,
            entries,
            commit_index: self.commit_index,
            synced_index: leadership.synced_index,
            early_commit_index: 0,
            read_id: self.reads.requested_id,
        })
    }
}

/// The follower's side.
impl Replica {
    /// The proposals between two calls of [`Self::take_messages`] share messages.
    pub(super) fn forward_proposal(&mut self, leader: ReplicaId, payload: Bytes) {
        let is_combinable = self.find_detour(leader).is_none()
            && self.identities[leader.index()].version >= Some(VERSION_4);
        if !is_combinable {
            return self.send_message(leader, Message::Proposal(payload));
        }
        if let Some((_, envelope)) = self.outbox.last_mut()
            && (envelope.to, envelope.term) == (leader, self.term)
            && let Message::Proposals(payloads) = &mut envelope.message
            && payloads.iter().map(Bytes::len).sum::<usize>() < MAX_APPEND_BYTES as usize
        {
            return payloads.push(payload);
        }
        self.send_message(leader, Message::Proposals(vec![payload]));
    }

    pub(super) fn handle_append(&mut self, leader: ReplicaId, append: Append) {
        self.last_contact_at = self.now;
        self.truncate_foreign_branches(leader);
        let mut acceptance = match &self.role {
            Role::Follower(following) => following.acceptance,
            _ => Acceptance::default(),
        };
        if append.read_id > acceptance.read_id {
            (acceptance.read_id, acceptance.read_index) =
                (append.read_id, append.early_commit_index);
        }
        let is_inconclusive = self.check_committed_prefix(&append, acceptance.received_index);
        if self.is_fenced {
            acceptance.received_index = 0;
        } else if is_inconclusive {
            self.reject_append(leader, &append);
        } else if self.log.contains(append.previous) {
            let last_index = append.previous.index + append.entries.len() as u64;
            self.merge_entries(append.previous.index + 1, append.entries);
            acceptance.received_index = acceptance.received_index.max(last_index);
            // The file stores this index after the entry. An entry of an earlier term is safe only
            // with one of the leader's.
            let quorum_index = append.synced_index.min(acceptance.received_index);
            if self.is_entry_of_current_term(quorum_index) {
                self.log.raise_quorum_index(quorum_index);
            }
            let commit_index = append.commit_index.min(acceptance.received_index);
            self.commit_index =
                (self.commit_index).max(self.exclude_unproven_tail(leader, commit_index));
        } else if self.log.contains(append.base) {
            self.reject_append(leader, &append);
        }
        self.role = Role::Follower(Following {
            leader,
            leader_base: append.base,
            acceptance,
            is_response_due: true,
        });
    }

    pub(super) fn send_acceptance(&mut self) {
        let Role::Follower(following) = &mut self.role else {
            return;
        };
        let (previous, durable) = (following.acceptance, self.persistence.durable());
        following.acceptance = Acceptance {
            durable_index: previous.received_index.min(durable.index),
            quorum_index: previous.received_index.min(durable.quorum_index),
            ..previous
        };
        if mem::take(&mut following.is_response_due) || following.acceptance != previous {
            let message = Message::AppendAccepted(following.acceptance);
            let leader = following.leader;
            self.send_message(leader, message);
        }
    }

    fn is_entry_of_current_term(&self, index: u64) -> bool {
        (self.log.get_id(index)).is_some_and(|id| id.term == self.term)
    }

    fn merge_entries(&mut self, first_index: u64, entries: Vec<Entry>) {
        for (index, entry) in (first_index..).zip(entries) {
            if self.log.contains(LogId {
                term: entry.term,
                index,
            }) {
                continue;
            }
            assert!(
                index > self.commit_index,
                "the leader's entry {index} differs from a committed entry: this replica's data \
                 is from another cluster, or two disks were old"
            );
            self.log.truncate_after(index - 1);
            self.persistence.invalidate_after(index - 1);
            self.log.push_entry(entry);
        }
    }

    fn reject_append(&mut self, leader: ReplicaId, append: &Append) {
        let last_index = self.log.last().index;
        let is_conflict = append.previous.index <= last_index;
        let next_index = 1 + if is_conflict {
            self.commit_index
        } else {
            last_index
        };
        self.send_message(
            leader,
            Message::AppendRejected {
                attempt: append.attempt,
                next_index,
            },
        );
    }
}
