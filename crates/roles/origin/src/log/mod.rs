//! The replicated log as the other modules see it: commit a command, and read the state.

mod checkpoints;
mod driver;
mod position;
mod proposals;
mod scrub;
mod snapshots;
mod stamp;
mod state;
mod upgrade;

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
pub(crate) use driver::Driver;
use driver::Input;
use livetier_consensus::{
    Disk, DiskPosition, Envelope, MAX_PAYLOAD_BYTES, Phase, Replica, ReplicaId, ReplicaStatus,
};
use livetier_sequencer::{Outcome, Rejection};
use livetier_wire::Backlog;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
pub(crate) use position::{PositionFile, get_position_path};
use rand::{RngExt, SeedableRng, rngs::StdRng};
pub(crate) use scrub::scrub_log_files;
pub(crate) use snapshots::{LogLimits, pack_pages};
pub(crate) use stamp::{
    has_restore_marker, is_copied_directory, update_stamp, watch_restore_marker,
};
pub(crate) use state::{Operation, Proposal, ProposalId, ReplicatedState};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SetOnce, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};

const INPUT_QUEUE_LENGTH: usize = 256;
/// Each later entry waits for the transfer of a larger one, so an origin proposes those one at a time.
const MAX_SMALL_PAYLOAD_BYTES: usize = 128 << 10;
const MIN_QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
/// Below the lifetime of a proposal.
pub(crate) const MAX_QUORUM_TIMEOUT: Duration = Duration::from_secs(15);
/// An election is shorter than this, so it does not change readiness.
const MAX_BARRIER_AGE: Duration = Duration::from_secs(1);
/// After a reboot, only the caches can show that all disks were restored from backups. They get this
/// long to reconnect before an upload can take the number of a lost part in a playlist.
const REBOOT_WRITE_DELAY: Duration = Duration::from_secs(2);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// The handle of the [`Driver`]. Its futures wait for as long as there is no quorum.
pub(crate) struct ReplicatedLog {
    pub backlog: Backlog,
    /// The driver owns the directory and its lock.
    disk: Weak<Disk>,
    state: RwLock<ReplicatedState>,
    status: watch::Sender<ReplicaStatus>,
    /// Set once recovery has ended and the state has been current.
    synchronized: SetOnce<()>,
    /// Set `write_delay` after `synchronized`.
    writable: SetOnce<()>,
    write_delay: Duration,
    /// The operator had reported a restore before the start, so the recovery has accounted for it.
    is_restored: bool,
    is_readable: AtomicBool,
    barrier_time: Mutex<Option<Instant>>,
    /// When [`Self::has_quorum`] last became true.
    quorum_return_time: Mutex<Option<Instant>>,
    inputs: mpsc::Sender<Input>,
    large_proposals: Arc<Semaphore>,
    random: Mutex<StdRng>,
}

/// A proposal that the driver tracks.
pub(crate) struct PendingCommit {
    result: oneshot::Receiver<Result<Outcome, Rejection>>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl PendingCommit {
    pub async fn wait_for_result(self) -> Result<Outcome, Rejection> {
        wait_for_reply(self.result).await
    }
}

impl ReplicatedLog {
    pub fn open(
        id: ReplicaId,
        seed: u64,
        disk: Disk,
        position_file: Option<PositionFile>,
        is_restored: bool,
        limits: LogLimits,
    ) -> Result<(Self, Driver)> {
        let snapshot = disk.read_snapshot()?;
        let mut state = snapshot
            .as_ref()
            .map(ReplicatedState::from_snapshot)
            .transpose()?
            .unwrap_or_default();
        let log_scale = snapshot.as_ref().map_or(1, snapshots::compute_log_scale);
        drop(snapshot);
        let mut random = StdRng::seed_from_u64(seed);
        let mut replica = Replica::new(
            id,
            random.random(),
            &disk.read_log_after(state.applied.index)?,
            state.applied,
            &state.branches,
        );
        replica.restore_exclusions(disk.read_exclusions()?);
        replica.restore_commit(disk.read_commit()?.unwrap_or_default());
        while let Some((id, entry)) = replica.take_committed() {
            state.apply_entry(id, &entry, &mut Vec::new())?;
        }
        replica.set_cluster(state.predict_identity(replica.iter_unapplied()));
        let mut position = position_file.as_ref().and_then(PositionFile::get_position);
        if is_restored {
            position = position.map(DiskPosition::without_proof);
            replica.mark_restored_disk();
        }
        let is_continued = position_file.as_ref().is_some_and(|file| file.is_continued);
        let has_rebooted = !is_continued && replica.get_status().term > 0;
        if let Some(position) = position
            && !replica.prove_disk(position)
        {
            tracing::warn!(
                "the log lacks entries that this origin has confirmed, so it waits for both peers"
            );
        }
        let (inputs, receiver) = mpsc::channel(INPUT_QUEUE_LENGTH);
        let disk = Arc::new(disk);
        let log = Self {
            backlog: Backlog::default(),
            disk: Arc::downgrade(&disk),
            state: RwLock::new(state),
            status: watch::Sender::new(replica.get_status()),
            synchronized: SetOnce::new(),
            writable: SetOnce::new(),
            write_delay: REBOOT_WRITE_DELAY * u32::from(has_rebooted),
            is_restored,
            is_readable: AtomicBool::new(false),
            barrier_time: Mutex::default(),
            quorum_return_time: Mutex::default(),
            inputs,
            large_proposals: Arc::new(Semaphore::new(1)),
            random: Mutex::new(random),
        };
        Ok((
            log,
            Driver::new(replica, disk, position_file, receiver, limits, log_scale),
        ))
    }

    /// Locks the applied state, which may be stale. No entry is applied while the lock is held.
    pub fn read_state(&self) -> RwLockReadGuard<'_, ReplicatedState> {
        self.state.read()
    }

    pub fn get_status(&self) -> ReplicaStatus {
        *self.status.borrow()
    }

    /// Whether this origin has caught up since its start.
    pub fn is_synchronized(&self) -> bool {
        self.synchronized.initialized()
    }

    /// Whether [`Self::create_proposal_id`] returns at once.
    pub fn is_writable(&self) -> bool {
        self.writable.initialized()
    }

    /// Whether shields may read the state. Without a quorum, they get its committed prefix.
    pub fn is_readable(&self) -> bool {
        self.is_readable.load(Ordering::Acquire)
    }

    /// When the latest completed read barrier began. Every earlier commit is applied.
    pub fn get_barrier_time(&self) -> Option<Instant> {
        *self.barrier_time.lock()
    }

    /// Whether a read barrier has completed recently. Heartbeats do not show that: a follower that
    /// hears its leader may be unable to reach it, or to catch up with it.
    pub fn has_quorum(&self) -> bool {
        let max_age = MAX_BARRIER_AGE + self.get_status().election_timeout;
        self.get_barrier_time()
            .is_some_and(|time| time.elapsed() < max_age)
    }

    pub fn has_kept_quorum(&self, since: Instant) -> bool {
        self.has_quorum() && *self.quorum_return_time.lock() < Some(since)
    }

    pub async fn wait_until_synchronized(&self) {
        self.synchronized.wait().await;
    }

    /// Waits until the state includes everything that was committed before this call.
    pub async fn wait_until_current(&self) {
        self.wait_until_synchronized().await;
        self.call_driver(Input::Read).await;
    }

    pub async fn create_proposal_id(&self) -> ProposalId {
        self.writable.wait().await;
        self.generate_proposal_id()
    }

    /// Sends `proposal` until it is applied here. It may still commit after the future is dropped.
    pub async fn commit_proposal(&self, proposal: Proposal) -> Result<Outcome, Rejection> {
        self.submit_proposal(proposal).await.wait_for_result().await
    }

    /// Sends `proposal` until it is applied here, or the result is dropped.
    pub async fn submit_proposal(&self, proposal: Proposal) -> PendingCommit {
        let ((reply, result), mut _permit) = (oneshot::channel(), None);
        match encode_within_limit(&proposal) {
            Ok(payload) => {
                if payload.len() > MAX_SMALL_PAYLOAD_BYTES {
                    _permit = self.large_proposals.clone().acquire_owned().await.ok();
                }
                (self.send_input(Input::Propose(proposal.id, payload, reply))).await
            }
            Err(rejection) => _ = reply.send(Err(rejection)),
        }
        PendingCommit { result, _permit }
    }

    /// Like [`Self::submit_proposal`], but sends nothing before [`Self::release_proposal`]. Also returns
    /// a message with which `leader` can propose it meanwhile, unless it is too large.
    pub async fn hold_proposal(
        &self,
        proposal: Proposal,
        leader: ReplicaId,
    ) -> (Option<Envelope>, PendingCommit) {
        let Ok(payload) = encode_within_limit(&proposal) else {
            return (None, self.submit_proposal(proposal).await);
        };
        let (reply, result) = oneshot::channel();
        let create_input =
            |message| Input::HoldProposal(proposal.id, payload, reply, leader, message);
        let message = self.call_driver(create_input).await;
        (
            Some(message),
            PendingCommit {
                result,
                _permit: None,
            },
        )
    }

    /// Sends a held proposal: at once, or after a timeout if `proposer` has it and still leads.
    pub async fn release_proposal(&self, id: ProposalId, proposer: Option<ReplicaId>) {
        self.send_input(Input::ReleaseProposal(id, proposer)).await;
    }

    /// See [`Replica::record_upload`]. The count is an estimate, so a full queue drops the input.
    pub fn record_upload(&self) {
        _ = self.inputs.try_send(Input::RecordUpload);
    }

    /// Commits an operation of the origin itself, even before it is writable for clients.
    pub async fn commit_operation(&self, operation: Operation) -> Result<Outcome, Rejection> {
        self.wait_until_synchronized().await;
        let id = self.generate_proposal_id();
        self.commit_proposal(Proposal { id, operation }).await
    }

    /// Runs `work` until a timeout that grows with the measured round trip and fsync times.
    pub async fn run_with_quorum_timeout<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let start = Instant::now();
        let get_timeout =
            || MAX_QUORUM_TIMEOUT.min(MIN_QUORUM_TIMEOUT + 5 * self.get_status().proposal_timeout);
        let expiry = async {
            while let Some(remaining) = get_timeout().checked_sub(start.elapsed())
                && !remaining.is_zero()
            {
                sleep(remaining).await;
            }
        };
        tokio::select! {
            biased;
            value = work => Some(value),
            () = expiry => None,
        }
    }

    pub async fn deliver_message(&self, envelope: Envelope) {
        self.send_input(Input::Message(envelope.into())).await;
    }

    /// See [`Replica::force_recovery`].
    pub async fn force_recovery(&self, required_replicas: Vec<ReplicaId>) {
        self.send_input(Input::ForceRecovery(required_replicas))
            .await;
    }

    /// See [`Replica::discard_history`].
    pub async fn discard_history(&self, kept: ReplicaId) -> bool {
        self.call_driver(|reply| Input::DiscardHistory(kept, reply))
            .await
    }

    /// Resigns, and keeps voting until another origin leads.
    pub async fn transfer_leadership(&self) {
        self.send_input(Input::BeginShutdown).await;
        if self.get_status().phase == Phase::Leader {
            let mut status = self.status.subscribe();
            let has_successor =
                |status: &ReplicaStatus| status.phase == Phase::Follower && status.leader.is_some();
            let _ = timeout(
                HANDOVER_TIMEOUT,
                status.wait_for(|status| has_successor(status) || status.is_alone()),
            )
            .await;
        }
    }

    fn get_sequence(&self) -> u64 {
        self.read_state().sequencer.timeline().sequence()
    }

    pub fn generate_proposal_id(&self) -> ProposalId {
        let nonce = self.random.lock().random();
        self.read_state().create_proposal_id(nonce)
    }

    async fn send_input(&self, input: Input) {
        // The driver stops only when the origin does.
        let _ = self.inputs.send(input).await;
    }

    async fn call_driver<T>(&self, create_input: impl FnOnce(oneshot::Sender<T>) -> Input) -> T {
        let (sender, receiver) = oneshot::channel();
        self.send_input(create_input(sender)).await;
        wait_for_reply(receiver).await
    }
}

fn encode_within_limit(proposal: &Proposal) -> Result<Bytes, Rejection> {
    let payload = proposal.encode();
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(Rejection::Invalid(format!(
            "the request takes {} bytes in the origins' log, but can take at most {MAX_PAYLOAD_BYTES}",
            payload.len()
        )));
    }
    Ok(payload)
}

/// The driver drops a reply only when the origin stops.
async fn wait_for_reply<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
