//! Builds, fetches and stores snapshots, outside the driver's task.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use livetier_consensus::{Branch, Disk, LogId, ReplicaId, ReplicaStatus, Snapshot};

use super::{ReplicatedLog, ReplicatedState};
use crate::Origin;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A larger snapshot is written less often, so the cost for each entry stays the same.
const UNSCALED_SNAPSHOT_BYTES: usize = 2 << 20;
/// What a snapshot stores for a page that is stored already.
const PAGE_REFERENCE_BYTES: usize = 8;
const PACKING_INTERVAL: Duration = Duration::from_secs(2);
/// Packing this many pages locks the state for about a millisecond.
const PACKING_BATCH_PAGES: usize = 64;
const PACKING_PAUSE: Duration = Duration::from_millis(5);

/// The size of the applied entries at which a snapshot replaces them.
#[derive(Clone, Copy)]
pub(crate) struct LogLimits {
    /// For a small snapshot.
    pub configured_bytes: u64,
    /// For any snapshot.
    pub max_bytes: u64,
}

impl LogLimits {
    /// `log_scale` is the result of [`compute_log_scale`].
    pub(super) fn compute_limit(self, log_scale: u64) -> u64 {
        (self.configured_bytes.saturating_mul(log_scale)).min(self.max_bytes)
    }
}

/// A snapshot that is on stable storage.
pub(super) struct StoredSnapshot {
    pub last: LogId,
    pub branches: Vec<Branch>,
    /// See [`compute_log_scale`].
    pub log_scale: u64,
    /// Its contents, if it came from a peer.
    pub fetched_state: Option<ReplicatedState>,
    /// It was fetched because of [`ReplicaStatus::is_fenced`].
    pub ends_fencing: bool,
}

impl ReplicatedLog {
    /// Blocks while it serializes a copy of the state.
    pub fn build_snapshot(&self) -> Snapshot {
        let state = self.read_state().clone();
        state.into_snapshot()
    }
}

/// Packs the pages that have filled, and those that reads have unpacked.
pub(crate) async fn pack_pages(origin: Arc<Origin>) {
    loop {
        let mut remaining_count = PACKING_BATCH_PAGES;
        // Release 0.3.0 cannot read a snapshot with packed pages.
        if let state = &mut *origin.log.state.write()
            && state.is_upgraded()
        {
            for queue in state.sequencer.iter_packed_pages() {
                remaining_count -= queue.pack_pages(remaining_count);
            }
        }
        let is_finished = remaining_count > 0;
        tokio::time::sleep(if is_finished {
            PACKING_INTERVAL
        } else {
            PACKING_PAUSE
        })
        .await;
    }
}

/// Returns the factor by which the log may exceed its configured size before the next snapshot.
pub(super) fn compute_log_scale(snapshot: &Snapshot) -> u64 {
    let written_bytes = snapshot.state.len() + PAGE_REFERENCE_BYTES * snapshot.pages.len();
    ((written_bytes / UNSCALED_SNAPSHOT_BYTES) as u64).max(1)
}

/// Stores a snapshot of the peer that `status` names, or else of this origin. A failure returns
/// after a delay.
pub(super) async fn store_snapshot(
    origin: Arc<Origin>,
    disk: Arc<Disk>,
    status: ReplicaStatus,
) -> Option<StoredSnapshot> {
    let result = match status.snapshot_source {
        Some(source) => store_peer_snapshot(&origin, disk, source, status).await,
        None => {
            origin
                .run_blocking(move |origin| store_local_snapshot(origin, &disk))
                .await
        }
    };
    if let Err(error) = &result {
        tracing::warn!("cannot store a snapshot: {error:#}");
        tokio::time::sleep(RETRY_DELAY).await;
    }
    result.ok()
}

fn store_local_snapshot(origin: &Origin, disk: &Disk) -> Result<StoredSnapshot> {
    let snapshot = origin.log.build_snapshot();
    write_snapshot(origin, disk, &snapshot)?;
    Ok(StoredSnapshot {
        last: snapshot.last,
        log_scale: compute_log_scale(&snapshot),
        branches: snapshot.branches,
        fetched_state: None,
        ends_fencing: false,
    })
}

async fn store_peer_snapshot(
    origin: &Arc<Origin>,
    disk: Arc<Disk>,
    source: ReplicaId,
    status: ReplicaStatus,
) -> Result<StoredSnapshot> {
    let copy_pages = |origin: &Origin| {
        let state = origin.log.read_state().clone();
        state.into_pages()
    };
    let known_pages = origin.run_blocking(copy_pages).await;
    let encoded = (origin.peers.get_peer(source).fetch_snapshot(&known_pages)).await?;
    let store = move |origin: &Origin| {
        let snapshot = Snapshot::decode_with_pages(&encoded, &known_pages);
        drop(encoded);
        let snapshot = snapshot.context("the peer's snapshot is corrupt")?;
        let state = ReplicatedState::from_snapshot(&snapshot)?;
        let applied = origin.log.read_state().applied;
        ensure!(
            ReplicaStatus { applied, ..status }.accepts_snapshot(snapshot.last),
            "the peer's snapshot is not ahead of the local state"
        );
        write_snapshot(origin, &disk, &snapshot)?;
        Ok(StoredSnapshot {
            last: snapshot.last,
            log_scale: compute_log_scale(&snapshot),
            branches: snapshot.branches,
            fetched_state: Some(state),
            ends_fencing: status.is_fenced,
        })
    };
    origin.run_blocking(store).await
}

fn write_snapshot(origin: &Origin, disk: &Disk, snapshot: &Snapshot) -> Result<()> {
    // Before the write, so that parts leave room for the next attempt if this one fails.
    let store = &origin.parts.store;
    store.set_log_reserve(Disk::compute_snapshot_bytes(snapshot));
    Ok(disk.write_snapshot(snapshot)?)
}
