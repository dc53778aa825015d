//! Decides when the replicated state moves from the rules of version 3 to those of version 4.
//!
//! An origin that knows both peers to have version 4 proposes that entry, and serves only after it. A new
//! cluster forms only when all three origins have heard from each other, so its first command follows it.

use livetier_consensus::{ReplicaId, ReplicaStatus};
use livetier_encoding::protocol::VERSION_4;

use crate::Origin;

/// Whether the state has the rules of version 3, although all three origins have version 4.
pub(crate) fn is_upgrade_due(origin: &Origin, status: &ReplicaStatus) -> bool {
    !origin.log.read_state().is_upgraded() && iter_older_peers(origin, status).next().is_none()
}

/// Names the peers for which the upgrade of the state waits, if it does.
pub(crate) fn describe_upgrade(origin: &Origin, status: &ReplicaStatus) -> Option<String> {
    if !origin.log.is_synchronized() || origin.log.read_state().is_upgraded() {
        return None;
    }
    let describe_peer = |id: ReplicaId| {
        let name = origin.peers.get_name(id);
        match status.peer_versions[id.index()] {
            Some(version) => format!("{name} has version {version}"),
            None => format!("{name} has not stated its version"),
        }
    };
    let causes = Vec::from_iter(iter_older_peers(origin, status).map(describe_peer));
    (!causes.is_empty()).then(|| {
        format!(
            "The upgrade to protocol version {VERSION_4} is unfinished, so the rules of version 3 apply: {}.",
            causes.join(", and ")
        )
    })
}

/// Iterates over the peers that are not known to have version 4.
fn iter_older_peers(origin: &Origin, status: &ReplicaStatus) -> impl Iterator<Item = ReplicaId> {
    let peers = origin.peers.local_id.peers().into_iter();
    peers.filter(|id| status.peer_versions[id.index()] < Some(VERSION_4))
}
