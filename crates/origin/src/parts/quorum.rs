//! Writes parts to two of the three origins, and reads one from whichever peer has it.

use std::{
    io::{self, ErrorKind},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use livetier_consensus::ReplicaId;
use livetier_timeline::Checksum;
use tokio::time::timeout;

use super::{StagedParts, is_disk_full};
use crate::{Origin, log::MAX_QUORUM_TIMEOUT, peers::Urgency};

const QUORUM_SIZE: usize = 2;
const BULK_HEDGE_DELAY: Duration = Duration::from_secs(1);

impl Origin {
    /// Sends `staged` to all three disks, and returns when two have synced it.
    pub async fn write_to_quorum(self: &Arc<Self>, staged: &StagedParts) -> io::Result<()> {
        let mut copies: FuturesUnordered<_> = ReplicaId::ALL
            .into_iter()
            .map(|id| self.write_copy(id, staged.clone()))
            .collect();
        let (mut synced_count, mut errors) = (0, Vec::new());
        let collect_results = async {
            while synced_count < QUORUM_SIZE
                && errors.len() < QUORUM_SIZE
                && let Some(result) = copies.next().await
            {
                match result {
                    Ok(()) => synced_count += 1,
                    Err(error) => errors.push(error),
                }
            }
        };
        self.wait_for_copies(collect_results).await;
        if synced_count >= QUORUM_SIZE {
            return Ok(());
        }
        let cause = errors.into_iter().max_by_key(is_disk_full);
        Err(cause.unwrap_or_else(|| io::Error::new(ErrorKind::TimedOut, "no quorum is reachable")))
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
        peers.sort_by_key(|peer| !is_reachable[peer.index()]);
        let [first, second] = peers.map(|peer| self.fetch_copy(peer, checksum, urgency));

        let mut fetches = FuturesUnordered::from_iter([first]);
        let early_result = match urgency {
            Urgency::Live => None,
            Urgency::Bulk => timeout(BULK_HEDGE_DELAY, fetches.next())
                .await
                .ok()
                .flatten(),
        };
        fetches.push(second);
        let mut results = futures::stream::iter(early_result).chain(fetches);
        let mut cause = io::Error::new(ErrorKind::NotFound, "neither peer has the part");
        while let Some(result) = results.next().await {
            match result {
                Ok(bytes) => return Ok(bytes),
                Err(error) if error.kind() != ErrorKind::NotFound => cause = error,
                Err(_) => {}
            }
        }
        Err(cause)
    }

    /// A large part on a slow link or disk can take much longer than a log entry. So the quorum
    /// timeout is extended while there is a leader.
    async fn wait_for_copies(&self, copies: impl Future<Output = ()>) {
        let mut copies = pin!(timeout(MAX_QUORUM_TIMEOUT, copies));
        while self
            .log
            .run_with_quorum_timeout(&mut copies)
            .await
            .is_none()
            && self.log.get_status().leader.is_some()
        {}
    }

    /// A copy that has begun outlives the request. One that has not is left to repair.
    async fn write_copy(self: &Arc<Self>, id: ReplicaId, staged: StagedParts) -> io::Result<()> {
        let origin = self.clone();
        let task = if id == self.peers.local_id {
            let permit = self.parts.write_budget.reserve_write(&staged).await;
            tokio::spawn(async move { origin.write_local_parts(staged, permit).await })
        } else {
            let permit = self.peers.get_peer(id).reserve_write(&staged).await;
            tokio::spawn(async move { origin.peers.get_peer(id).write_parts(staged, permit).await })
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
