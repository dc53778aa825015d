//! The protocol state of one replica, and its interface to the code that drives it.

mod branches;
mod election;
mod fencing;
mod identity;
mod lineage;
mod placement;
mod reads;
mod recovery;
mod replication;
mod tail;
#[cfg(test)]
mod tests;

use std::{mem, time::Duration};

use bytes::Bytes;
pub use identity::PeerConflict;
use identity::PeerIdentity;
use livetier_encoding::protocol::VERSION_4;
use placement::Placement;
use reads::Reads;
use recovery::Recovery;
use replication::{Following, Leadership};

use crate::{
    Branch, Entry, Envelope, LogId, LogWrite, ReplicaId,
    format::decode_log,
    generation::get_generation,
    links::Link,
    log::Log,
    message::{Message, Pong},
    persistence::Persistence,
    position::Lineage,
};

/// The interval of heartbeats, pings and retransmissions.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);

/// Limits the entries that stay in memory although a snapshot covers them.
const MAX_RETAINED_BYTES: u64 = 128 << 20;

/// One replica of the log.
///
/// The driver calls [`Self::advance_time`] at least twice per [`HEARTBEAT_INTERVAL`], and before
/// each batch of inputs. After each batch it calls [`Self::take_messages`], [`Self::take_write`]
/// and [`Self::take_committed`].
#[derive(Debug)]
pub struct Replica {
    id: ReplicaId,
    cluster: Option<u64>,
    process_id: u64,
    term: u64,
    role: Role,
    log: Log,
    commit_index: u64,
    applied: LogId,
    /// When `applied` last advanced.
    applied_at: Duration,
    snapshot_index: u64,
    persistence: Persistence,
    /// `None` once this replica holds everything that it may have confirmed before its start.
    recovery: Option<Recovery>,
    lineages: [Lineage; 3],
    start_time_s: u32,
    is_fenced: bool,
    /// The peer whose state is to replace this replica's: see [`Self::discard_history`].
    kept_peer: Option<ReplicaId>,
    reads: Reads,
    links: [Link; 3],
    placement: Placement,
    identities: [PeerIdentity; 3],
    peer_start_count: u64,
    is_stopping: bool,
    /// The time for which this replica has been running. It stands still during a pause.
    now: Duration,
    next_heartbeat_at: Duration,
    /// When a follower last heard from its leader or candidate, or they from another replica.
    last_contact_at: Duration,
    outbox: Vec<(ReplicaId, Envelope)>,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// It waits for its peers' reports, and takes no part in the protocol.
    #[default]
    AwaitingPeers,
    /// It and a peer have empty or old disks, so committed entries may be lost.
    MajorityLost,
    /// It reaches no peer but those with [`PeerConflict::Diverged`].
    Diverged,
    /// It copies the entries that it may have confirmed before its start.
    CatchingUp,
    Follower,
    Candidate,
    Leader,
}

/// A summary of a replica's state.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReplicaStatus {
    pub phase: Phase,
    pub term: u64,
    pub leader: Option<ReplicaId>,
    /// The last entry that [`Replica::take_committed`] or a snapshot has supplied.
    pub applied: LogId,
    /// For how long [`Replica::take_committed`] has supplied no entry.
    pub commit_age: Duration,
    /// The size of the applied entries that no snapshot covers.
    pub uncompacted_bytes: u64,
    /// The peer from which the driver must fetch a snapshot for [`Replica::adopt_snapshot`].
    pub snapshot_source: Option<ReplicaId>,
    /// A forced recovery has dropped entries that this replica has committed. The driver must pass
    /// the snapshot of `snapshot_source` to [`Replica::replace_state`].
    pub is_fenced: bool,
    /// The same because of [`Replica::discard_history`]. `is_fenced` is then set too.
    pub is_discarding_history: bool,
    /// All three disks are old, as after a restore from backups. No newer one is left to wait for,
    /// so the driver calls [`Replica::force_recovery`].
    pub are_all_disks_old: bool,
    /// The replica has not caught up since its start, and its disk may be a backup: it lacks a
    /// confirmed entry, or neither a position nor a peer shows that it has the committed ones.
    pub may_be_outdated: bool,
    /// See [`Replica::mark_used_disk`].
    pub is_log_unreadable: bool,
    pub election_timeout: Duration,
    /// How long a proposal can take to commit when no message is lost.
    pub proposal_timeout: Duration,
    /// The shortest recent round trip to the farthest peer, plus the latest fsync time.
    pub sync_round_trip: Duration,
    pub has_disk_failed: bool,
    /// For how long the current write to the log file has been in progress.
    pub write_age: Duration,
    /// Whether each peer has reported its log to the recovery in progress.
    pub has_report: [bool; 3],
    /// Whether each replica answers pings, by [`ReplicaId::index`].
    pub is_reachable: [bool; 3],
    /// Whether the round trip to each replica is long enough to be worth saving.
    pub is_distant: [bool; 3],
    /// Whether a forced recovery has left each peer out, and it has been silent since.
    pub is_excluded: [bool; 3],
    /// By [`ReplicaId::index`].
    pub conflicts: [Option<PeerConflict>; 3],
    /// The highest protocol version of each peer's latest process. `None` until it has sent a message.
    pub peer_versions: [Option<u16>; 3],
    /// Increases for each new process of a peer, before that process can finish its recovery.
    pub peer_start_count: u64,
}

impl ReplicaStatus {
    /// Whether a peer's snapshot up to `last` may be stored. A fenced replica needs one that has
    /// each of its entries that a recovery has kept, as one of any later generation does.
    pub fn accepts_snapshot(&self, last: LogId) -> bool {
        let is_later_generation = get_generation(last.term) > get_generation(self.applied.term);
        self.is_discarding_history
            || (last > self.applied && (is_later_generation || !self.is_fenced))
    }

    /// Whether neither peer answers.
    pub fn is_alone(&self) -> bool {
        self.is_reachable.iter().filter(|&&is_up| is_up).count() == 1
    }

    /// Whether the applied entries are not those of the peers: they are from before a forced
    /// recovery, or every peer that runs belongs to another history or another cluster.
    pub fn has_diverged(&self) -> bool {
        self.is_fenced
            || self.phase == Phase::Diverged
            || (self.is_alone() && self.conflicts.contains(&Some(PeerConflict::OtherCluster)))
    }
}

#[derive(Debug)]
enum Role {
    /// Knows no leader of the current term.
    Idle,
    Follower(Following),
    /// Has voted for `candidate`, and tells it so once the term is durable.
    Voter {
        candidate: ReplicaId,
        process_id: u64,
    },
    PreCandidate,
    Candidate {
        has_quorum: bool,
    },
    Leader(Leadership),
}

impl Replica {
    /// Starts a replica from the contents of its log file and the last entry and the branches of its
    /// snapshot. Either file may be empty, old or corrupt. `process_id` must be random.
    pub fn new(
        id: ReplicaId,
        process_id: u64,
        log_file: &[u8],
        snapshot: LogId,
        branches: &[Branch],
    ) -> Self {
        let (mut term, mut log) = decode_log(log_file);
        let is_snapshot_lost = snapshot.index < log.base().index;
        if is_snapshot_lost {
            term = 0;
        }
        log.prepend_branches(branches);
        if is_snapshot_lost || !log.contains_snapshot(snapshot, branches) {
            log = Log::from_snapshot(snapshot, branches);
        }
        let term = term.max(log.last().term);
        let mut replica = Self {
            id,
            cluster: None,
            process_id,
            term,
            role: Role::Idle,
            commit_index: snapshot.index.max(log.find_used_branch_index()),
            log,
            applied: snapshot,
            applied_at: Duration::ZERO,
            snapshot_index: snapshot.index,
            persistence: Persistence::default(),
            recovery: Some(Recovery::default()),
            lineages: Default::default(),
            start_time_s: 0,
            is_fenced: false,
            kept_peer: None,
            reads: Reads::default(),
            links: Default::default(),
            placement: Placement::default(),
            identities: Default::default(),
            peer_start_count: 0,
            is_stopping: false,
            now: Duration::ZERO,
            next_heartbeat_at: Duration::ZERO,
            last_contact_at: Duration::ZERO,
            outbox: Vec::new(),
        };
        if is_snapshot_lost {
            replica.mark_used_disk();
        }
        replica
    }

    /// Reports that an earlier process had applied `applied`. If the log has that entry,
    /// [`Self::take_committed`] supplies all entries up to it without a leader.
    pub fn restore_commit(&mut self, applied: LogId) {
        if self.log.get_id(applied.index) == Some(applied) {
            self.commit_index = self.commit_index.max(applied.index);
        }
    }

    /// Runs the timers. A long `elapsed` means that this process was paused or starved of CPU, and
    /// says nothing about its peers, so it counts as one heartbeat interval.
    pub fn advance_time(&mut self, elapsed: Duration) {
        self.now += elapsed.min(HEARTBEAT_INTERVAL);
        self.check_timeouts();
        self.kept_peer = self.kept_peer.filter(|&peer| self.diverges_from_peer(peer));
        if self.now < self.next_heartbeat_at {
            return;
        }
        self.next_heartbeat_at = self.now + HEARTBEAT_INTERVAL;
        self.links.iter_mut().for_each(Link::finish_interval);
        self.broadcast_message(&Message::Ping { sent_at: self.now });
        self.update_placement();
        self.request_reports();
        self.request_votes();
        self.reads.schedule_retransmission();
        if let Role::Leader(leadership) = &mut self.role {
            leadership.schedule_heartbeats();
        }
    }

    /// Processes a message from a peer.
    pub fn handle_message(&mut self, envelope: Envelope) {
        if envelope.to != self.id {
            if self.is_link_up(envelope.to) {
                self.outbox.push((envelope.to, envelope));
            }
            return;
        }
        if !self.verify_sender(&envelope) {
            return;
        }
        let Envelope {
            from,
            process_id,
            lineage,
            term,
            version,
            message,
            ..
        } = envelope;
        let peer = &mut self.identities[from.index()];
        peer.version = peer.version.max(Some(version));
        self.record_lineage(from, lineage);
        // Otherwise another process has recovered in the sender's place, and the sender has no vote.
        let is_latest = lineage == self.lineages[from.index()];
        if is_latest && self.is_validated() {
            self.adopt_term(term);
        }
        match message {
            Message::Ping { sent_at } => {
                let pong = Pong {
                    process_id,
                    sent_at,
                    lineage: self.lineages[from.index()],
                    sync_time: self.persistence.estimate_sync_time(self.now),
                    alternative_round_trip: self.get_alternative_round_trip(from),
                    placement: self.create_placement_report(from),
                };
                self.send_message(from, Message::Pong(pong));
            }
            Message::Pong(pong) if pong.process_id == self.process_id => {
                self.check_lineage(pong.lineage);
                self.links[from.index()].record_pong(pong, self.now);
            }
            Message::RecoveryRequest => {
                let response = Message::RecoveryResponse {
                    process_id,
                    lineages: self.get_announced_lineages(),
                    is_complete: self.is_validated() || self.is_disk_proven(),
                    log: self.summarize_log(),
                };
                self.send_message(from, response);
            }
            Message::RecoveryResponse {
                process_id,
                lineages,
                is_complete,
                log,
            } if process_id == self.process_id => {
                self.merge_lineages(from, lineages, is_complete);
                self.adopt_peer_commit(from);
                self.handle_report(from, log);
            }
            _ if !is_latest => {}
            Message::Proposal(payload) => self.append_proposal(payload),
            Message::Proposals(payloads) => {
                (payloads.into_iter()).for_each(|payload| self.append_proposal(payload))
            }
            message if self.is_validated() && term == self.term => {
                self.handle_term_message(from, message)
            }
            _ => {}
        }
    }

    /// Submits a non-empty `payload` to the leader. It may be lost, and may commit more than once.
    /// The leader drops one that exceeds [`crate::MAX_PAYLOAD_BYTES`].
    pub fn propose_entry(&mut self, payload: Bytes) {
        match &self.role {
            Role::Follower(following) => self.forward_proposal(following.leader, payload),
            _ => self.append_proposal(payload),
        }
    }

    /// Returns the message that submits `payload` to `leader`, for the driver to deliver later.
    pub fn create_proposal_message(&self, leader: ReplicaId, payload: Bytes) -> Envelope {
        self.create_envelope(leader, Message::Proposal(payload))
    }

    /// Returns the messages to send, each with its next hop.
    pub fn take_messages(&mut self) -> Vec<(ReplicaId, Envelope)> {
        self.finish_recovery();
        self.send_read_request();
        self.send_appends();
        self.send_acceptance();
        mem::take(&mut self.outbox)
    }

    /// Returns the next write to the log file. None follows until [`Self::finish_write`].
    pub fn take_write(&mut self) -> Option<LogWrite> {
        if self.is_log_unreadable() {
            return None;
        }
        self.persistence
            .begin_write(self.term, &self.log, self.snapshot_index, self.now)
    }

    /// Reports whether the latest write and its fsync succeeded.
    pub fn finish_write(&mut self, is_durable: bool) {
        self.persistence.finish_write(is_durable, self.now);
        if !is_durable {
            self.step_down();
        }
        self.resume_election();
        self.advance_commit_index();
    }

    /// Returns the next committed entry.
    pub fn take_committed(&mut self) -> Option<(LogId, Entry)> {
        let index = self.applied.index + 1;
        let entry = self
            .log
            .get_entry(index)
            .filter(|_| index <= self.commit_index)?;
        self.applied = LogId {
            term: entry.term,
            index,
        };
        self.applied_at = self.now;
        Some((self.applied, entry.clone()))
    }

    /// Iterates over the entries that [`Self::take_committed`] has not supplied, committed or not.
    pub fn iter_unapplied(&self) -> impl Iterator<Item = &Entry> {
        (self.applied.index + 1..).map_while(|index| self.log.get_entry(index))
    }

    /// Reports that a snapshot up to `last`, made here or by a peer, is on stable storage. Up to
    /// `retained_bytes` of entries stay in the log for followers that lag. A leader keeps more for a
    /// follower that answers, which may be fetching an earlier snapshot.
    ///
    /// Returns true if the snapshot is ahead of the applied entries. The driver must then replace
    /// its state machine with it before the next [`Self::take_committed`].
    pub fn adopt_snapshot(
        &mut self,
        last: LogId,
        branches: &[Branch],
        retained_bytes: u64,
    ) -> bool {
        self.adopt_term(last.term);
        if self.log.contains_snapshot(last, branches) {
            self.log.compact_entries(last.index, MAX_RETAINED_BYTES);
            let index = last.index.min(self.get_slowest_follower_index());
            self.log.compact_entries(index, retained_bytes);
        } else {
            self.log = Log::from_snapshot(last, branches);
            self.persistence.invalidate_after(0);
        }
        self.persistence.request_replacement();
        self.snapshot_index = last.index;
        self.commit_index = self.commit_index.max(last.index);
        let is_ahead = last.index > self.applied.index;
        self.applied = self.applied.max(last);
        is_ahead
    }

    /// Hands leadership over, and never campaigns again. The replica still votes and follows.
    pub fn begin_shutdown(&mut self) {
        self.is_stopping = true;
        self.step_down();
    }

    /// Returns a summary of the current state.
    pub fn get_status(&self) -> ReplicaStatus {
        let is_reachable = ReplicaId::ALL.map(|id| id == self.id || self.is_link_up(id));
        let reachable_links = self.links.iter().filter(|link| link.is_up(self.now));
        let sync_time = reachable_links
            .map(|link| link.sync_time)
            .fold(self.persistence.estimate_sync_time(self.now), Duration::max);
        let (phase, leader, snapshot_source) = match &self.role {
            Role::Idle | Role::Voter { .. } => (Phase::Follower, None, None),
            Role::Follower(Following {
                leader,
                leader_base,
                ..
            }) => {
                let needs_snapshot = self.is_fenced || !self.log.contains(*leader_base);
                let source = self.find_detour(*leader).unwrap_or(*leader);
                (
                    Phase::Follower,
                    Some(*leader),
                    needs_snapshot.then_some(source),
                )
            }
            Role::PreCandidate | Role::Candidate { .. } => (Phase::Candidate, None, None),
            Role::Leader(_) => (Phase::Leader, Some(self.id), None),
        };
        let conflicts = (self.identities.each_ref()).map(|peer| peer.get_conflict(self.now));
        let has_diverged = conflicts.contains(&Some(PeerConflict::Diverged))
            && !self.id.peers().iter().any(|&peer| self.is_link_up(peer));
        ReplicaStatus {
            phase: match has_diverged {
                true => Phase::Diverged,
                false => self.get_recovery_phase().unwrap_or(phase),
            },
            term: self.term,
            leader,
            applied: self.applied,
            commit_age: self.now - self.applied_at,
            uncompacted_bytes: self.log.count_bytes_after(self.snapshot_index)
                - self.log.count_bytes_after(self.applied.index),
            snapshot_source: self.kept_peer.or(snapshot_source),
            is_fenced: self.is_fenced || self.kept_peer.is_some(),
            is_discarding_history: self.kept_peer.is_some(),
            may_be_outdated: self.may_be_outdated(),
            is_log_unreadable: self.is_log_unreadable(),
            are_all_disks_old: self.are_all_disks_old(),
            election_timeout: self.get_election_timeout(),
            proposal_timeout: 2 * (HEARTBEAT_INTERVAL + self.get_round_trip() + sync_time),
            sync_round_trip: (self.links.iter().map(|link| link.min_round_trip).max())
                .unwrap_or_default()
                + sync_time,
            has_disk_failed: self.persistence.has_failed(),
            write_age: self.persistence.get_write_age(self.now),
            has_report: ReplicaId::ALL.map(|id| self.has_report(id)),
            is_reachable,
            is_distant: self.links.each_ref().map(Link::is_distant),
            is_excluded: self.identities.each_ref().map(|peer| peer.is_excluded),
            conflicts,
            peer_versions: self.identities.each_ref().map(|peer| peer.version),
            peer_start_count: self.peer_start_count,
        }
    }

    /// Processes a message that counts only in the term in which it was sent.
    fn handle_term_message(&mut self, from: ReplicaId, message: Message) {
        match message {
            Message::PreVoteRequest { .. } | Message::VoteRequest { .. } | Message::Append(_)
                if self.is_slow_peer(from) => {}
            Message::PreVoteRequest { last } => self.handle_pre_vote_request(from, last),
            Message::PreVoteGranted => self.handle_pre_vote(),
            Message::VoteRequest { process_id, last } => {
                self.handle_vote_request(from, process_id, last)
            }
            Message::VoteResponse {
                process_id,
                is_granted,
            } if process_id == self.process_id => {
                self.handle_vote(is_granted);
            }
            Message::Resignation => self.handle_resignation(),
            Message::Handover => self.handle_handover(),
            Message::Append(append) => self.handle_append(from, append),
            Message::AppendAccepted(acceptance) => self.handle_acceptance(from, acceptance),
            Message::AppendRejected {
                attempt,
                next_index,
            } => self.handle_rejection(from, attempt, next_index),
            Message::ReadRequest {
                process_id,
                read_id,
            } => self.handle_read_request(from, process_id, read_id),
            Message::ReadResponse {
                process_id,
                read_id,
                commit_index,
            } if process_id == self.process_id => {
                self.reads.record_answer(read_id, commit_index);
            }
            _ => {}
        }
    }

    fn create_envelope(&self, to: ReplicaId, message: Message) -> Envelope {
        Envelope {
            from: self.id,
            to,
            cluster: self.cluster,
            process_id: self.process_id,
            lineage: self.get_announced_lineages()[self.id.index()],
            history: (self.get_history())
                .summarize_for(self.identities[to.index()].history.as_ref()),
            term: self.term,
            version: VERSION_4,
            message,
        }
    }

    fn send_message(&mut self, to: ReplicaId, message: Message) {
        let measures_link = matches!(message, Message::Ping { .. } | Message::Pong(_));
        let envelope = self.create_envelope(to, message);
        if !measures_link && let Some(third) = self.find_detour(to) {
            self.outbox.push((third, envelope.clone()));
        }
        self.outbox.push((to, envelope));
    }

    fn broadcast_message(&mut self, message: &Message) {
        for peer in self.id.peers() {
            self.send_message(peer, message.clone());
        }
    }

    /// Returns the third replica, if its link is up while that to `peer` is down.
    fn find_detour(&self, peer: ReplicaId) -> Option<ReplicaId> {
        let third = self.id.get_third(peer);
        (!self.is_link_up(peer) && self.is_link_up(third)).then_some(third)
    }

    fn is_link_up(&self, peer: ReplicaId) -> bool {
        self.links[peer.index()].is_up(self.now)
    }

    fn has_distant_peer(&self) -> bool {
        self.links.iter().any(Link::is_distant)
    }

    fn get_round_trip(&self) -> Duration {
        self.links
            .iter()
            .map(|link| link.round_trip)
            .fold(Duration::ZERO, Duration::max)
    }
}
