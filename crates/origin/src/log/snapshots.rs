//! Builds, fetches and stores snapshots, outside the driver's task.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use livetier_consensus::{Disk, LogId, ReplicaId, Snapshot};

use super::{ReplicatedLog, ReplicatedState};
use crate::Origin;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A snapshot that is on stable storage.
pub(super) struct StoredSnapshot {
    pub last: LogId,
    /// Its contents, if it came from a peer.
    pub fetched_state: Option<ReplicatedState>,
}

impl ReplicatedLog {
    /// Blocks while it serializes a copy of the state.
    pub fn build_snapshot(&self) -> Snapshot {
        let state = self.read_state().clone();
        state.to_snapshot()
    }
}

/// Stores a snapshot of the peer `source`, or else of this origin. A failure returns after a delay.
pub(super) async fn store_snapshot(
    origin: Arc<Origin>,
    disk: Arc<Disk>,
    source: Option<ReplicaId>,
) -> Option<StoredSnapshot> {
    let result = match source {
        Some(source) => store_peer_snapshot(&origin, disk, source).await,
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
    disk.write_snapshot(&snapshot)?;
    Ok(StoredSnapshot {
        last: snapshot.last,
        fetched_state: None,
    })
}

async fn store_peer_snapshot(
    origin: &Arc<Origin>,
    disk: Arc<Disk>,
    source: ReplicaId,
) -> Result<StoredSnapshot> {
    let encoded = origin.peers.get_peer(source).fetch_snapshot().await?;
    let store = move |origin: &Origin| {
        let snapshot = Snapshot::decode(&encoded).context("the peer's snapshot is corrupt")?;
        let state = ReplicatedState::from_snapshot(&snapshot)?;
        ensure!(
            snapshot.last > origin.log.read_state().applied,
            "the peer's snapshot is not ahead of the local state"
        );
        disk.write_snapshot(&snapshot)?;
        Ok(StoredSnapshot {
            last: snapshot.last,
            fetched_state: Some(state),
        })
    };
    origin.run_blocking(store).await
}
