//! Connects the sans-I/O replica to the clock, the disk, the peers and the state.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use livetier_consensus::{Disk, Envelope, HEARTBEAT_INTERVAL, Phase, Replica, ReplicaStatus};
use livetier_sequencer::{Command, Outcome, Rejection};
use livetier_timeline::Record;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::{
    INPUT_QUEUE_LENGTH, Operation, Proposal, ProposalId,
    snapshots::{StoredSnapshot, store_snapshot},
};
use crate::Origin;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);

type Reply = oneshot::Sender<Result<Outcome, Rejection>>;

pub(super) enum Input {
    Message(Envelope),
    Propose(ProposalId, Bytes, Reply),
    Read(oneshot::Sender<()>),
    ForceRecovery,
    BeginShutdown,
}

/// The task that owns the replica. It never waits for the disk or for a peer.
pub(crate) struct Driver {
    replica: Replica,
    disk: Arc<Disk>,
    inputs: mpsc::Receiver<Input>,
    snapshot_log_bytes: u64,
    proposals: BTreeMap<ProposalId, PendingProposal>,
    reads: VecDeque<(u64, oneshot::Sender<()>)>,
    /// Holds at most one task, as does `snapshot_task`.
    write_task: JoinSet<io::Result<()>>,
    snapshot_task: JoinSet<Option<StoredSnapshot>>,
    /// The term and the time of this replica's latest tick.
    last_tick: (u64, Instant),
    now: Instant,
}

struct PendingProposal {
    payload: Bytes,
    reply: Reply,
    sent_at: Instant,
}

impl Driver {
    pub(super) fn new(
        mut replica: Replica,
        disk: Disk,
        inputs: mpsc::Receiver<Input>,
        snapshot_log_bytes: u64,
    ) -> Self {
        // This read completes when the origin has caught up.
        replica.request_read();
        Self {
            replica,
            disk: Arc::new(disk),
            inputs,
            snapshot_log_bytes,
            proposals: BTreeMap::new(),
            reads: VecDeque::new(),
            write_task: JoinSet::new(),
            snapshot_task: JoinSet::new(),
            last_tick: (0, Instant::now()),
            now: Instant::now(),
        }
    }

    /// Returns only if a committed entry cannot be decoded.
    pub async fn run(mut self, origin: &Arc<Origin>) -> Result<()> {
        let mut timer = interval(HEARTBEAT_INTERVAL / 4);
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut inputs = Vec::new();
        loop {
            tokio::select! {
                biased;
                Some(result) = self.write_task.join_next() => self.finish_write(result?),
                Some(stored) = self.snapshot_task.join_next() => self.adopt_snapshot(origin, stored?),
                _ = timer.tick() => self.handle_timer(),
                _ = self.inputs.recv_many(&mut inputs, INPUT_QUEUE_LENGTH) => {}
            }
            let previous = std::mem::replace(&mut self.now, Instant::now());
            self.replica.advance_time(self.now - previous);
            inputs.drain(..).for_each(|input| self.handle_input(input));
            self.apply_entries(origin)?;
            let status = self.publish_status(origin);
            self.complete_reads(origin, &status);
            self.propose_tick(origin, &status);
            self.start_output(origin, &status);
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Message(envelope) => self.replica.handle_message(envelope),
            Input::Propose(id, payload, reply) => {
                self.replica.propose_entry(payload.clone());
                self.proposals.insert(
                    id,
                    PendingProposal {
                        payload,
                        reply,
                        sent_at: self.now,
                    },
                );
            }
            Input::Read(reply) => self.reads.push_back((self.replica.request_read(), reply)),
            Input::ForceRecovery => self.replica.force_recovery(),
            Input::BeginShutdown => self.replica.begin_shutdown(),
        }
    }

    fn handle_timer(&mut self) {
        self.reads.retain(|(_, reply)| !reply.is_closed());
        self.proposals
            .retain(|_, proposal| !proposal.reply.is_closed());
        let timeout = self.replica.get_status().proposal_timeout;
        self.retransmit_proposals(timeout.min(MAX_RETRANSMISSION_INTERVAL));
    }

    fn retransmit_proposals(&mut self, min_age: Duration) {
        for proposal in self.proposals.values_mut() {
            if self.now - proposal.sent_at >= min_age {
                proposal.sent_at = self.now;
                self.replica.propose_entry(proposal.payload.clone());
            }
        }
    }

    fn finish_write(&mut self, result: io::Result<()>) {
        if let Err(error) = &result {
            tracing::error!(%error, "cannot write the replicated log");
        }
        self.replica.finish_write(result.is_ok());
    }

    fn adopt_snapshot(&mut self, origin: &Origin, stored: Option<StoredSnapshot>) {
        if let Some(stored) = stored
            && self
                .replica
                .adopt_snapshot(stored.last, self.snapshot_log_bytes / 8)
        {
            let state = stored
                .fetched_state
                .expect("a local snapshot is never ahead of the state");
            let sequence = state.sequencer.timeline().sequence();
            tracing::info!(sequence, "installed a peer's snapshot");
            *origin.log.state.write() = state;
            origin.log.backlog.reset_to(sequence);
            origin.repairs.request_scan();
        }
    }

    fn apply_entries(&mut self, origin: &Origin) -> Result<()> {
        let mut records = Vec::new();
        while let Some((id, payload)) = self.replica.take_committed() {
            let mut state = origin.log.state.write();
            if let Some((proposal_id, result)) = state.apply_entry(id, &payload, &mut records)?
                && let Some(pending) = self.proposals.remove(&proposal_id)
            {
                let _ = pending.reply.send(result);
            }
        }
        if !records.is_empty() && origin.log.is_synchronized() {
            let sequence = origin.log.read_state().sequencer.timeline().sequence();
            origin.log.backlog.append_records(sequence, &records);
            origin.encoders.observe_records(&records);
            origin.repairs.add_committed(
                records
                    .iter()
                    .filter_map(Record::as_part)
                    .map(|(key, _)| key),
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
            self.retransmit_proposals(Duration::ZERO);
        }
        if (status.phase, status.leader) != (previous.phase, previous.leader) {
            let leader = status.leader.map(|id| origin.peers.get_name(id));
            tracing::info!(phase = ?status.phase, term = status.term, leader, "replication state changed");
        }
        status
    }

    fn complete_reads(&mut self, origin: &Origin, status: &ReplicaStatus) {
        let completed_id = self.replica.poll_completed_read();
        while let Some((_, reply)) = self.reads.pop_front_if(|(id, _)| *id <= completed_id) {
            let _ = reply.send(());
        }
        if completed_id > 0 && status.phase != Phase::CatchingUp && !origin.log.is_synchronized() {
            let state = origin.log.read_state();
            if state.cluster.is_some() && origin.log.synchronized.set(()).is_ok() {
                origin
                    .log
                    .backlog
                    .reset_to(state.sequencer.timeline().sequence());
            }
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

    fn start_output(&mut self, origin: &Arc<Origin>, status: &ReplicaStatus) {
        for (next_hop, envelope) in self.replica.take_messages() {
            origin.peers.get_peer(next_hop).send_message(&envelope);
        }
        if let Some(write) = self.replica.take_write() {
            let (origin, disk) = (origin.clone(), self.disk.clone());
            self.write_task
                .spawn(async move { origin.run_blocking(move |_| disk.write_log(&write)).await });
        }
        let is_snapshot_due =
            status.snapshot_source.is_some() || status.uncompacted_bytes > self.snapshot_log_bytes;
        if is_snapshot_due && self.snapshot_task.is_empty() {
            self.snapshot_task.spawn(store_snapshot(
                origin.clone(),
                self.disk.clone(),
                status.snapshot_source,
            ));
        }
    }
}
