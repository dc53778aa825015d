//! Builds, fetches and stores snapshots, outside the driver's task.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use livetier_consensus::{Branch, Disk, LogId, ReplicaId, ReplicaStatus, Snapshot};

use super::{ReplicatedLog, ReplicatedState};
use crate::Origin;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A snapshot that is on stable storage.
pub(super) struct StoredSnapshot {
    pub last: LogId,
    pub branches: Vec<Branch>,
    /// Its contents, if it came from a peer.
    pub fetched_state: Option<ReplicatedState>,
    /// It was fetched because of [`ReplicaStatus::is_fenced`].
    pub ends_fencing: bool,
}

impl ReplicatedLog {
    /// Blocks while it serializes a copy of the state.
    pub fn build_snapshot(&self) -> Snapshot {
        let state = self.read_state().clone();
        state.to_snapshot()
    }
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
    let encoded = origin.peers.get_peer(source).fetch_snapshot().await?;
    let store = move |origin: &Origin| {
        let snapshot = Snapshot::decode(&encoded).context("the peer's snapshot is corrupt")?;
        let state = ReplicatedState::from_snapshot(&snapshot)?;
        let applied = origin.log.read_state().applied;
        ensure!(
            ReplicaStatus { applied, ..status }.accepts_snapshot(snapshot.last),
            "the peer's snapshot is not ahead of the local state"
        );
        write_snapshot(origin, &disk, &snapshot)?;
        Ok(StoredSnapshot {
            last: snapshot.last,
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
    store.set_log_reserve(snapshot.state.len() as u64);
    Ok(disk.write_snapshot(snapshot)?)
}
