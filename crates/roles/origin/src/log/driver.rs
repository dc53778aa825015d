//! Connects the sans-I/O replica to the clock, the disk, the peers and the state.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{FutureExt, future::Fuse};
use livetier_consensus::{
    Disk, Envelope, HEARTBEAT_INTERVAL, LogId, Phase, Replica, ReplicaId, ReplicaStatus,
};
use livetier_sequencer::Command;
use livetier_timeline::Record;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::{
    INPUT_QUEUE_LENGTH, Operation, PositionFile, Proposal, ProposalId,
    proposals::{PendingProposals, Reply},
    snapshots::{LogLimits, StoredSnapshot, store_snapshot},
};
use crate::{Origin, parts::PartReference, peers::is_upgrade_due, phases::trace_phase};

const TICK_INTERVAL: Duration = Duration::from_millis(500);
const BARRIER_INTERVAL: Duration = Duration::from_millis(100);
/// An origin that has found no leader for this long serves what it has committed.
const LEADER_TIMEOUT: Duration = Duration::from_millis(500);
const COMMIT_SYNC_INTERVAL: Duration = Duration::from_millis(500);

pub(super) enum Input {
    Message(Box<Envelope>),
    Propose(ProposalId, Bytes, Reply),
    HoldProposal(
        ProposalId,
        Bytes,
        Reply,
        ReplicaId,
        oneshot::Sender<Envelope>,
    ),
    ReleaseProposal(ProposalId, Option<ReplicaId>),
    RecordUpload,
    Read(oneshot::Sender<()>),
    ForceRecovery(Vec<ReplicaId>),
    DiscardHistory(ReplicaId, oneshot::Sender<bool>),
    BeginShutdown,
}

/// The task that owns the replica. It never waits for the disk or for a peer.
pub(crate) struct Driver {
    replica: Replica,
    disk: Arc<Disk>,
    position_file: Option<PositionFile>,
    inputs: mpsc::Receiver<Input>,
    /// The size of the applied entries at which a snapshot replaces them.
    max_log_bytes: u64,
    limits: LogLimits,
    proposals: PendingProposals,
    reads: VecDeque<(u64, oneshot::Sender<()>)>,
    /// The identifier and the start of the latest periodic read.
    barrier: (u64, Instant),
    /// The result of the write in progress. A task between it and the driver would add two thread switches.
    write_result: Fuse<oneshot::Receiver<io::Result<()>>>,
    /// Holds at most one task, as does the next.
    snapshot_task: JoinSet<Option<StoredSnapshot>>,
    commit_task: JoinSet<io::Result<()>>,
    /// The entry in the commit file, and when that file was last synced.
    stored_commit: (LogId, Instant),
    /// The content of the exclusions file. `None` after a failed write.
    stored_exclusions: Option<[bool; 3]>,
    leader_seen_at: Instant,
    synchronized_at: Option<Instant>,
    /// The term and the time of this replica's latest tick.
    last_tick: (u64, Instant),
    upgrade_proposed_at: Option<Instant>,
    now: Instant,
}

impl Driver {
    pub(super) fn new(
        mut replica: Replica,
        disk: Arc<Disk>,
        position_file: Option<PositionFile>,
        inputs: mpsc::Receiver<Input>,
        limits: LogLimits,
        log_scale: u64,
    ) -> Self {
        let now = Instant::now();
        Self {
            barrier: (replica.request_read(), now),
            stored_commit: (replica.get_status().applied, now),
            stored_exclusions: Some(replica.get_status().is_excluded),
            replica,
            disk,
            position_file,
            inputs,
            max_log_bytes: limits.compute_limit(log_scale),
            limits,
            proposals: PendingProposals::default(),
            reads: VecDeque::new(),
            write_result: Fuse::terminated(),
            snapshot_task: JoinSet::new(),
            commit_task: JoinSet::new(),
            leader_seen_at: now,
            synchronized_at: None,
            last_tick: (0, now),
            upgrade_proposed_at: None,
            now,
        }
    }

    /// See [`Disk::get_snapshot_bytes`].
    pub fn get_snapshot_bytes(&self) -> u64 {
        self.disk.get_snapshot_bytes()
    }

    /// See [`Replica::mark_used_disk`].
    pub fn mark_used_disk(&mut self) {
        self.replica.mark_used_disk();
    }

    /// See [`Replica::mark_copied_disk`].
    pub fn mark_copied_disk(&mut self) -> bool {
        let is_copy = self.replica.mark_copied_disk();
        if is_copy {
            tracing::warn!(
                "data_dir is a copy; if that of a peer is a copy or empty too, each live stream gets a new epoch"
            );
        }
        is_copy
    }

    /// Returns only if a committed entry cannot be decoded, or the position file cannot be written.
    pub async fn run(mut self, origin: &Arc<Origin>) -> Result<()> {
        self.replica.set_start_time(origin.host.get_unix_time_s());
        let mut timer = interval(HEARTBEAT_INTERVAL / 4);
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut inputs = Vec::new();
        loop {
            tokio::select! {
                biased;
                Ok(result) = &mut self.write_result => self.finish_write(result),
                Some(stored) = self.snapshot_task.join_next() => self.adopt_snapshot(origin, stored?),
                _ = timer.tick() => self.handle_timer(origin),
                _ = self.inputs.recv_many(&mut inputs, INPUT_QUEUE_LENGTH) => {}
            }
            let previous = std::mem::replace(&mut self.now, Instant::now());
            self.replica.advance_time(self.now - previous);
            for input in inputs.drain(..) {
                self.handle_input(input);
            }
            self.apply_entries(origin)?;
            let status = self.publish_status(origin);
            self.complete_reads(origin, &status);
            self.propose_upgrade(origin, &status);
            self.propose_tick(origin, &status);
            self.start_output(origin, status)?;
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Message(envelope) => self.replica.handle_message(*envelope),
            Input::Propose(id, payload, reply) => {
                self.replica.propose_entry(payload.clone());
                self.proposals
                    .insert_proposal(id, payload, reply, Some(self.now));
            }
            Input::HoldProposal(id, payload, reply, leader, message) => {
                _ = message.send(
                    self.replica
                        .create_proposal_message(leader, payload.clone()),
                );
                self.proposals.insert_proposal(id, payload, reply, None);
            }
            Input::ReleaseProposal(id, proposer) => {
                if let Some(payload) = self.proposals.release_proposal(id, self.now)
                    && proposer.is_none_or(|id| self.replica.get_status().leader != Some(id))
                {
                    self.replica.repeat_proposals(vec![payload]);
                }
            }
            Input::RecordUpload => self.replica.record_upload(),
            Input::Read(reply) => self.reads.push_back((self.replica.request_read(), reply)),
            Input::ForceRecovery(required) => self.replica.force_recovery(&required),
            Input::DiscardHistory(kept, reply) => {
                _ = reply.send(self.replica.discard_history(kept))
            }
            Input::BeginShutdown => self.replica.begin_shutdown(),
        }
    }

    fn handle_timer(&mut self, origin: &Arc<Origin>) {
        self.reads.retain(|(_, reply)| !reply.is_closed());
        let status = self.replica.get_status();
        self.store_commit(origin, &status);
        let overdue = self
            .proposals
            .take_overdue(status.proposal_timeout, self.now);
        if !overdue.is_empty() {
            self.replica.repeat_proposals(overdue);
        }
    }

    /// Stores the applied entry, and the excluded peers if they have changed. The commit file only
    /// shortens what a waiting origin cannot serve, so a failed write of it is ignored.
    fn store_commit(&mut self, origin: &Arc<Origin>, status: &ReplicaStatus) {
        if let Some(Ok(Err(_))) = self.commit_task.try_join_next() {
            self.stored_exclusions = None;
        }
        let (applied, is_excluded) = (status.applied, status.is_excluded);
        let (stored, synced_at) = self.stored_commit;
        if applied == stored || !self.commit_task.is_empty() {
            return;
        }
        let should_sync = self.now - synced_at >= COMMIT_SYNC_INTERVAL;
        self.stored_commit = (applied, if should_sync { self.now } else { synced_at });
        let has_changed_exclusions =
            self.stored_exclusions.replace(is_excluded) != Some(is_excluded);
        let (origin, disk) = (origin.clone(), self.disk.clone());
        let write = move |_: &Origin| {
            let _ = disk.write_commit(applied, should_sync);
            match has_changed_exclusions {
                true => disk.write_exclusions(is_excluded),
                false => Ok(()),
            }
        };
        self.commit_task
            .spawn(async move { origin.run_blocking(write).await });
    }

    fn finish_write(&mut self, result: io::Result<()>) {
        if let Err(error) = &result {
            tracing::error!(%error, "cannot write the replicated log");
        }
        self.replica.finish_write(result.is_ok());
    }

    fn adopt_snapshot(&mut self, origin: &Origin, stored: Option<StoredSnapshot>) {
        let Some(stored) = stored else {
            return;
        };
        self.max_log_bytes = self.limits.compute_limit(stored.log_scale);
        if stored.ends_fencing {
            tracing::warn!(
                "a recovery has abandoned this origin's history, so it has discarded its log"
            );
            self.replica.replace_state(stored.last, &stored.branches);
        } else if !self.replica.adopt_snapshot(
            stored.last,
            &stored.branches,
            self.max_log_bytes / 8,
        ) {
            return;
        }
        let state = stored
            .fetched_state
            .expect("a local snapshot is never ahead of the state");
        let sequence = state.sequencer.timeline().sequence();
        tracing::info!(sequence, "installed a peer's snapshot");
        self.replica.set_cluster(state.identity);
        // Under the lock, so that no feed combines the new state with the old records.
        let mut guard = origin.log.state.write();
        *guard = state;
        origin.log.backlog.reset_to(sequence);
        origin.repairs.request_scan();
    }

    fn apply_entries(&mut self, origin: &Origin) -> Result<()> {
        let (mut records, mut is_new_cluster) = (Vec::new(), false);
        // One lock covers all entries, so that no reader sees the names that a later branch cancels.
        let mut guard = None;
        while let Some((id, entry)) = self.replica.take_committed() {
            let state = guard.get_or_insert_with(|| origin.log.state.write());
            let cluster = state.cluster;
            if let Some((proposal_id, result)) = state.apply_entry(id, &entry, &mut records)? {
                self.proposals.complete_proposal(proposal_id, result);
            }
            for append in state.applied_appends.drain(..) {
                if origin.log.is_synchronized() {
                    (origin.repairs).add_committed(PartReference::list_appended(&append));
                    origin.planner.add_stream(&append.stream);
                }
            }
            is_new_cluster |= state.cluster != cluster;
            self.replica.set_cluster(state.identity);
        }
        drop(guard);
        let log = &origin.log;
        if is_new_cluster {
            origin.repairs.request_scan();
            log.backlog.reset_to(log.get_sequence());
        } else if !records.is_empty() && log.is_readable() {
            log.backlog.append_records(log.get_sequence(), &records);
        }
        if !records.is_empty() && log.is_synchronized() {
            origin.encoders.observe_records(&records);
            origin.repairs.add_committed(
                records
                    .iter()
                    .filter_map(Record::as_part)
                    .map(PartReference::from_published),
            );
        }
        Ok(())
    }

    fn publish_status(&mut self, origin: &Origin) -> ReplicaStatus {
        let status = self.replica.get_status();
        let previous = origin.log.status.send_replace(status);
        if status.leader.is_some()
            && (status.term, status.leader) != (previous.term, previous.leader)
        {
            origin.metrics.leader_changes.inc();
            self.replica
                .repeat_proposals(self.proposals.restart_timers(self.now));
        }
        if (status.phase, status.leader) != (previous.phase, previous.leader) {
            let leader = status.leader.map(|id| origin.peers.get_name(id));
            tracing::info!(phase = ?status.phase, term = status.term, leader, "replication state changed");
        }
        if status.are_all_disks_old && !previous.are_all_disks_old {
            tracing::warn!(
                "all origins have old disks; they continue without the parts that were acknowledged since"
            );
        }
        if status.are_all_disks_old {
            self.replica.force_recovery(&ReplicaId::ALL);
        }
        status
    }

    fn complete_reads(&mut self, origin: &Origin, status: &ReplicaStatus) {
        let (log, completed_id) = (&origin.log, self.replica.poll_completed_read());
        if completed_id > 0
            && status.phase != Phase::CatchingUp
            && !log.is_synchronized()
            && log.read_state().cluster.is_some()
            && !is_upgrade_due(origin, status)
        {
            let _ = log.synchronized.set(());
            self.synchronized_at = Some(self.now);
        }
        if self
            .synchronized_at
            .is_some_and(|time| self.now >= time + log.write_delay)
        {
            let _ = log.writable.set(());
        }
        self.update_readability(origin, status);
        while let Some((_, reply)) = self.reads.pop_front_if(|(id, _)| *id <= completed_id) {
            let _ = reply.send(());
        }
        let (barrier_id, started_at) = self.barrier;
        if completed_id >= barrier_id {
            if log.get_barrier_time() != Some(started_at) && !log.has_quorum() {
                *log.quorum_return_time.lock() = Some(self.now);
            }
            *log.barrier_time.lock() = Some(started_at);
            if self.now - started_at >= BARRIER_INTERVAL {
                self.barrier = (self.replica.request_read(), self.now);
            }
        }
    }

    fn update_readability(&mut self, origin: &Origin, status: &ReplicaStatus) {
        if status.leader.is_some() {
            self.leader_seen_at = self.now;
        }
        let log = &origin.log;
        let has_waited = log.is_readable() || self.now - self.leader_seen_at > LEADER_TIMEOUT;
        let is_readable = log.is_synchronized()
            || (has_waited && !status.has_diverged() && !status.may_be_outdated);
        if log.is_readable.swap(is_readable, Ordering::AcqRel) != is_readable {
            log.backlog.reset_to(log.get_sequence());
        }
    }

    /// Any origin proposes the upgrade, because the leader may not have heard from the third.
    fn propose_upgrade(&mut self, origin: &Origin, status: &ReplicaStatus) {
        let is_current = status.leader.is_some() && status.applied.term == status.term;
        let is_pending = (self.upgrade_proposed_at)
            .is_some_and(|time| self.now - time < status.proposal_timeout);
        if is_current && !is_pending && is_upgrade_due(origin, status) {
            self.upgrade_proposed_at = Some(self.now);
            let id = origin.log.generate_proposal_id();
            let operation = Operation::UpgradeToVersion4 {
                wall_us: origin.host.get_unix_time_us(),
            };
            self.replica
                .propose_entry(Proposal { id, operation }.encode());
        }
    }

    /// A term's first tick has no duration, so the intervals of two leaders never overlap.
    fn propose_tick(&mut self, origin: &Origin, status: &ReplicaStatus) {
        let (term, time) = self.last_tick;
        let elapsed = (term == status.term).then(|| self.now - time);
        if status.phase != Phase::Leader || elapsed.is_some_and(|elapsed| elapsed < TICK_INTERVAL) {
            return;
        }
        self.last_tick = (status.term, self.now);
        let elapsed_ms = elapsed
            .unwrap_or_default()
            .min(2 * TICK_INTERVAL)
            .as_millis() as u32;
        let id = origin.log.generate_proposal_id();
        let operation = Operation::Command(Command::Tick { elapsed_ms });
        self.replica
            .propose_entry(Proposal { id, operation }.encode());
    }

    fn start_output(&mut self, origin: &Arc<Origin>, status: ReplicaStatus) -> Result<()> {
        let messages = self.replica.take_messages();
        if let Some(file) = &mut self.position_file {
            file.set_position(self.replica.get_disk_position())
                .context("cannot write the position file")?;
        }
        for (next_hop, envelope) in messages {
            origin.peers.get_peer(next_hop).send_message(&envelope);
        }
        if let Some(write) = self.replica.take_write() {
            let (disk, start) = (self.disk.clone(), Instant::now());
            let write_log = move |_: &Origin| {
                (disk.write_log(&write)).inspect(|()| trace_phase("sync the log", 0, start))
            };
            self.write_result = origin.spawn_blocking(write_log).fuse();
        }
        let is_snapshot_due = status.snapshot_source.is_some()
            || status.uncompacted_bytes > self.max_log_bytes
            || self.disk.is_snapshot_lost();
        if is_snapshot_due && self.snapshot_task.is_empty() {
            self.snapshot_task
                .spawn(store_snapshot(origin.clone(), self.disk.clone(), status));
        }
        Ok(())
    }
}
