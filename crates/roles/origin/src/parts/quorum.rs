//! Writes parts to two of the three origins, and reads one from whichever peer has it.

use std::{
    io::{self, ErrorKind},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use livetier_consensus::ReplicaId;
use livetier_timeline::Checksum;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{StagedParts, is_disk_full};
use crate::{Origin, log::MAX_QUORUM_TIMEOUT, peers::Urgency};

const QUORUM_SIZE: usize = 2;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const BULK_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// After this time, a read from the local disk is also sent to the peers.
const READ_HEDGE_DELAY: Duration = Duration::from_millis(500);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

impl Origin {
    /// Like [`Self::write_to_quorum`] without a batch. It calls `observe` with the result of each attempt.
    pub(super) async fn write_copies(
        self: &Arc<Self>,
        staged: &StagedParts,
        mut observe: impl FnMut(ReplicaId, &io::Result<()>),
    ) -> io::Result<()> {
        let lacking_peers = &watch::Sender::new([false; 3]);
        let write_after = async |id, delay: Duration| {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            (
                id,
                delay,
                self.write_current_copy(id, staged, lacking_peers).await,
            )
        };
        let mut copies =
            FuturesUnordered::from_iter(ReplicaId::ALL.map(|id| write_after(id, Duration::ZERO)));
        let (mut synced_count, mut errors) = (0, ReplicaId::ALL.map(|_| None));
        let collect_results = async {
            let create_timer = || {
                self.log
                    .run_with_quorum_timeout(std::future::pending::<()>())
            };
            let mut timer = pin!(create_timer());
            while synced_count < QUORUM_SIZE && errors.iter().flatten().count() < QUORUM_SIZE {
                tokio::select! {
                    biased;
                    Some((id, delay, result)) = copies.next() => {
                        observe(id, &result);
                        if result.as_ref().is_err_and(|error| !is_disk_full(error)) {
                            copies.push(write_after(id, MIN_RETRY_DELAY.max(2 * delay)));
                        }
                        synced_count += usize::from(result.is_ok());
                        errors[id.index()] = result.err();
                    }
                    _ = &mut timer => {
                        if !self.can_complete_quorum(&errors) {
                            break;
                        }
                        // A large part on a slow link or disk can take much longer than a log entry.
                        timer.set(create_timer());
                    }
                }
            }
        };
        let _ = timeout(MAX_QUORUM_TIMEOUT, collect_results).await;
        if synced_count >= QUORUM_SIZE {
            return Ok(());
        }
        let cause = errors.into_iter().flatten().max_by_key(is_disk_full);
        Err(cause.unwrap_or_else(|| io::Error::new(ErrorKind::TimedOut, "no quorum is reachable")))
    }

    /// Returns a verified copy from this origin or from a peer, if one can be read in time.
    pub async fn read_any_copy(
        self: &Arc<Self>,
        checksum: Checksum,
        urgency: Urgency,
    ) -> Option<Bytes> {
        let mut local = pin!(self.read_local_part(checksum, urgency));
        let early_result = timeout(READ_HEDGE_DELAY, &mut local).await;
        if let Ok(Ok(Some(bytes))) = early_result {
            return Some(bytes);
        }
        tokio::select! {
            Ok(Ok(Some(bytes))) = timeout(READ_TIMEOUT, local), if early_result.is_err() => Some(bytes),
            Ok(bytes) = self.fetch_from_peers(checksum, urgency) => Some(bytes),
            else => None,
        }
    }

    /// Returns a peer's verified copy. [`ErrorKind::NotFound`] means that neither peer has one.
    pub async fn fetch_from_peers(
        self: &Arc<Self>,
        checksum: Checksum,
        urgency: Urgency,
    ) -> io::Result<Bytes> {
        let mut peers = self.peers.local_id.peers();
        peers.rotate_left(usize::from(checksum.0[0] % 2));
        let is_reachable = self.log.get_status().is_reachable;
        peers.sort_by_key(|&id| (!is_reachable[id.index()], self.peers.get_peer(id).is_slow()));
        let [first, second] = peers.map(|id| {
            self.fetch_copy(id, checksum, urgency)
                .map(move |result| (id, result))
        });

        let mut fetches = FuturesUnordered::from_iter([first]);
        let early_result = match urgency {
            Urgency::Live => None,
            Urgency::Rewind | Urgency::Bulk => timeout(BULK_HEDGE_DELAY, fetches.next())
                .await
                .ok()
                .flatten(),
        };
        fetches.push(second);
        let mut is_first_overdue = urgency != Urgency::Live && early_result.is_none();
        let mut results = futures::stream::iter(early_result).chain(fetches);
        let mut cause = io::Error::new(ErrorKind::NotFound, "neither peer has the part");
        while let Some((id, result)) = results.next().await {
            is_first_overdue &= id != peers[0];
            if is_first_overdue && result.is_ok() {
                self.peers.get_peer(peers[0]).mark_slow();
            }
            match result {
                Ok(bytes) => return Ok(bytes),
                Err(error) if error.kind() != ErrorKind::NotFound => cause = error,
                Err(_) => {}
            }
        }
        Err(cause)
    }

    /// Whether there is a leader, and each copy that a failed one makes necessary can be reached.
    fn can_complete_quorum(&self, errors: &[Option<io::Error>; 3]) -> bool {
        let status = self.log.get_status();
        let mut copies = errors.iter().zip(status.is_reachable);
        status.leader.is_some()
            && (errors.iter().all(Option::is_none)
                || copies.all(|(error, is_reachable)| error.is_some() || is_reachable))
    }

    /// A confirmation that arrives after a peer's restart may describe a disk that is lost.
    async fn write_current_copy(
        self: &Arc<Self>,
        id: ReplicaId,
        staged: &StagedParts,
        lacking_peers: &watch::Sender<[bool; 3]>,
    ) -> io::Result<()> {
        loop {
            let peer_start_count = self.log.get_status().peer_start_count;
            if !self.write_without_transfer(id, staged, lacking_peers).await {
                self.write_copy(id, staged.clone()).await?;
            }
            if self.log.get_status().peer_start_count == peer_start_count {
                return Ok(());
            }
        }
    }

    /// Returns whether the peer `id` has synced a repeated upload from its memory. One that lacks the
    /// bytes is probably receiving them from the other, whose copy completes the quorum. So `false`
    /// waits until the other lacks them too, or is overdue.
    async fn write_without_transfer(
        &self,
        id: ReplicaId,
        staged: &StagedParts,
        lacking_peers: &watch::Sender<[bool; 3]>,
    ) -> bool {
        if !staged.is_repeated || id == self.peers.local_id {
            return false;
        }
        if (self.peers.get_peer(id).write_cached_parts(staged).await).is_ok() {
            return true;
        }
        lacking_peers.send_modify(|is_lacking| is_lacking[id.index()] = true);
        let (status, peers) = (self.log.get_status(), self.peers.local_id.peers());
        let is_hopeless = |is_lacking: &[bool; 3]| {
            (peers.iter())
                .all(|peer| is_lacking[peer.index()] || !status.is_reachable[peer.index()])
        };
        let mut receiver = lacking_peers.subscribe();
        _ = timeout(status.proposal_timeout, receiver.wait_for(is_hopeless)).await;
        false
    }

    /// A copy that has begun outlives the request. One that has not is left to repair.
    async fn write_copy(self: &Arc<Self>, id: ReplicaId, staged: StagedParts) -> io::Result<()> {
        let origin = self.clone();
        let task = if id == self.peers.local_id {
            let permit = self.parts.write_budget.reserve_write(&staged).await;
            tokio::spawn(async move { origin.write_local_parts(staged, permit).await })
        } else {
            let permit = self.peers.get_peer(id).reserve_write(&staged).await;
            let is_distant = self.log.get_status().is_distant[id.index()];
            tokio::spawn(async move {
                origin
                    .peers
                    .get_peer(id)
                    .write_parts(staged, permit, is_distant)
                    .await
            })
        };
        task.await?.map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("{}: {error}", self.peers.get_name(id)),
            )
        })
    }

    async fn fetch_copy(
        self: &Arc<Self>,
        id: ReplicaId,
        checksum: Checksum,
        urgency: Urgency,
    ) -> io::Result<Bytes> {
        // The operator has accepted the loss of that disk.
        if self.log.get_status().is_excluded[id.index()] {
            return Err(ErrorKind::NotFound.into());
        }
        let bytes = self
            .peers
            .get_peer(id)
            .fetch_part(checksum, urgency)
            .await?;
        let verified =
            self.run_blocking(move |_| (Checksum::compute(&bytes) == checksum).then_some(bytes));
        verified.await.ok_or_else(|| {
            io::Error::other(format!("a peer's copy does not match checksum {checksum}"))
        })
    }
}
