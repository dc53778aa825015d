//! The replicated log as the other modules see it: commit a command, and read the state.

mod driver;
mod snapshots;
mod state;
mod version_1;

use std::time::Duration;

use anyhow::Result;
pub(crate) use driver::Driver;
use driver::Input;
use livetier_consensus::{Disk, Envelope, Phase, Replica, ReplicaId, ReplicaStatus};
use livetier_sequencer::{Outcome, Rejection};
use livetier_wire::Backlog;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rand::{RngExt, SeedableRng, rngs::StdRng};
pub(crate) use state::{Operation, Proposal, ProposalId, ReplicatedState};
use tokio::{
    sync::{SetOnce, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};

const INPUT_QUEUE_LENGTH: usize = 256;
const MIN_QUORUM_TIMEOUT: Duration = Duration::from_millis(1500);
/// Below the lifetime of a proposal.
pub(crate) const MAX_QUORUM_TIMEOUT: Duration = Duration::from_secs(15);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// The handle of the [`Driver`]. Its futures wait for as long as there is no quorum.
pub(crate) struct ReplicatedLog {
    pub backlog: Backlog,
    state: RwLock<ReplicatedState>,
    status: watch::Sender<ReplicaStatus>,
    /// Set once recovery has ended and the state has been current.
    synchronized: SetOnce<()>,
    inputs: mpsc::Sender<Input>,
    random: Mutex<StdRng>,
}

impl ReplicatedLog {
    pub fn open(
        id: ReplicaId,
        seed: u64,
        disk: Disk,
        snapshot_log_bytes: u64,
    ) -> Result<(Self, Driver)> {
        let snapshot = disk.read_snapshot()?;
        let state = snapshot
            .as_ref()
            .map(ReplicatedState::from_snapshot)
            .transpose()?
            .unwrap_or_default();
        let mut random = StdRng::seed_from_u64(seed);
        let replica = Replica::new(id, random.random(), &disk.read_log()?, state.applied);
        let (inputs, receiver) = mpsc::channel(INPUT_QUEUE_LENGTH);
        let log = Self {
            backlog: Backlog::default(),
            state: RwLock::new(state),
            status: watch::Sender::new(replica.get_status()),
            synchronized: SetOnce::new(),
            inputs,
            random: Mutex::new(random),
        };
        Ok((
            log,
            Driver::new(replica, disk, receiver, snapshot_log_bytes),
        ))
    }

    /// Locks the applied state, which may be stale. No entry is applied while the lock is held.
    pub fn read_state(&self) -> RwLockReadGuard<'_, ReplicatedState> {
        self.state.read()
    }

    pub fn get_status(&self) -> ReplicaStatus {
        *self.status.borrow()
    }

    /// Whether this origin has caught up since its start. Until then it answers nothing.
    pub fn is_synchronized(&self) -> bool {
        self.synchronized.initialized()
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
        self.wait_until_synchronized().await;
        self.generate_proposal_id()
    }

    /// Sends `proposal` until it is applied here. It may still commit after the future is dropped.
    pub async fn commit_proposal(&self, proposal: Proposal) -> Result<Outcome, Rejection> {
        self.call_driver(|reply| Input::Propose(proposal.id, proposal.encode(), reply))
            .await
    }

    pub async fn commit_operation(&self, operation: Operation) -> Result<Outcome, Rejection> {
        let id = self.create_proposal_id().await;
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
        self.send_input(Input::Message(envelope)).await;
    }

    /// See [`Replica::force_recovery`].
    pub async fn force_recovery(&self) {
        self.send_input(Input::ForceRecovery).await;
    }

    /// Resigns, and keeps voting until another origin leads.
    pub async fn transfer_leadership(&self) {
        self.send_input(Input::BeginShutdown).await;
        if self.get_status().phase == Phase::Leader {
            let mut status = self.status.subscribe();
            let has_successor =
                |status: &ReplicaStatus| status.phase == Phase::Follower && status.leader.is_some();
            let is_alone = |status: &ReplicaStatus| {
                status.is_reachable.iter().filter(|&&is_up| is_up).count() == 1
            };
            let _ = timeout(
                HANDOVER_TIMEOUT,
                status.wait_for(|status| has_successor(status) || is_alone(status)),
            )
            .await;
        }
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
        match receiver.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}
