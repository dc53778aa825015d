//! Drops the messages of another cluster, and of a process that is no longer the peer.
//!
//! Any process with a peer's certificate can send messages, as one on a replaced machine does. But
//! only the one at the peer's configured address receives any. So a process counts as the peer once
//! it has answered a request.

use std::time::Duration;

use super::{HEARTBEAT_INTERVAL, Replica};
use crate::{
    Envelope, RecoveryCause, ReplicaId, generation::get_generation, history::History,
    message::Message,
};

/// A conflict is reported until this long after the latest message that showed it.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(1);

/// The reason for which messages in a peer's name are being dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerConflict {
    /// The peer's log belongs to another cluster than this replica's log, or than the third's.
    OtherCluster,
    /// The peer and this replica, or the two peers, have committed different entries after a recovery.
    Diverged,
    /// A second process sends messages in the peer's name.
    DuplicateProcess,
}

#[derive(Debug, Default)]
pub(super) struct PeerIdentity {
    pub process_id: Option<u64>,
    /// See [`super::ReplicaStatus::peer_versions`].
    pub version: Option<u16>,
    cluster: Option<u64>,
    /// A forced recovery has begun a generation without this peer, which has been silent since.
    pub is_excluded: bool,
    /// The generation of the peer's latest message.
    generation: u32,
    last_message_at: Duration,
    next_request_at: Duration,
    /// The latest other process that has sent a message, and the time of its first one.
    unverified: Option<(u64, Duration)>,
    pub conflict: Option<(PeerConflict, Duration)>,
    /// As of the peer's latest message.
    pub history: Option<History>,
}

impl PeerIdentity {
    pub fn get_conflict(&self, now: Duration) -> Option<PeerConflict> {
        let (conflict, seen_at) = self.conflict?;
        (now < seen_at + CONFLICT_TIMEOUT).then_some(conflict)
    }
}

impl Replica {
    /// Reports the identity of the cluster, if the log states it.
    pub fn set_cluster(&mut self, cluster: Option<u64>) {
        self.cluster = cluster.or(self.cluster);
    }

    /// Restores [`super::ReplicaStatus::is_excluded`] of the previous process.
    pub fn restore_exclusions(&mut self, is_excluded: [bool; 3]) {
        for (peer, is_excluded) in self.identities.iter_mut().zip(is_excluded) {
            peer.is_excluded = is_excluded;
        }
    }

    /// Returns whether `envelope` comes from the process that is the peer in this cluster.
    pub(super) fn verify_sender(&mut self, envelope: &Envelope) -> bool {
        self.verify_process(envelope)
            && self.verify_cluster(envelope)
            && self.verify_history(envelope)
    }

    /// Notes the peer that the generation of `term` leaves out, unless it has been seen in that generation.
    pub(super) fn exclude_absent_peer(&mut self, term: u64) {
        if let Some(id) = RecoveryCause::from_term(term)
            .excluded
            .filter(|&id| id != self.id)
        {
            let peer = &mut self.identities[id.index()];
            peer.is_excluded = peer.generation < get_generation(term);
        }
    }

    /// Whether the process of the peer `id` has sent a message recently, even one that was dropped.
    pub(super) fn is_peer_active(&self, id: ReplicaId) -> bool {
        self.now < self.identities[id.index()].last_message_at + CONFLICT_TIMEOUT
    }

    fn verify_process(&mut self, envelope: &Envelope) -> bool {
        let (from, process_id, now) = (envelope.from, envelope.process_id, self.now);
        if matches!(envelope.message, Message::IdentityRequest) {
            self.send_message(from, Message::IdentityResponse { process_id });
        }
        let is_link_up = self.is_link_up(from);
        let peer = &mut self.identities[from.index()];
        if peer.process_id == Some(process_id) {
            return true;
        }
        if let Message::IdentityResponse { process_id: asker } = envelope.message
            && asker == self.process_id
        {
            *peer = PeerIdentity {
                process_id: Some(process_id),
                is_excluded: peer.is_excluded,
                ..PeerIdentity::default()
            };
            self.peer_start_count += 1;
            return true;
        }
        peer.unverified.take_if(|(other, _)| *other != process_id);
        let (_, first_seen_at) = *peer.unverified.get_or_insert((process_id, now));
        if is_link_up && now > first_seen_at + CONFLICT_TIMEOUT {
            peer.conflict = Some((PeerConflict::DuplicateProcess, now));
        }
        if now >= peer.next_request_at {
            peer.next_request_at = now + HEARTBEAT_INTERVAL;
            self.send_message(from, Message::IdentityRequest);
        }
        false
    }

    /// A replica without an identity must not join two clusters to one quorum.
    fn verify_cluster(&mut self, envelope: &Envelope) -> bool {
        let expected = self
            .cluster
            .or(self.get_peer_cluster(self.id.get_third(envelope.from)));
        let peer = &mut self.identities[envelope.from.index()];
        (peer.cluster, peer.last_message_at) = (envelope.cluster, self.now);
        peer.generation = get_generation(envelope.term);
        let is_foreign = expected
            .zip(envelope.cluster)
            .is_some_and(|(expected, actual)| expected != actual);
        if is_foreign {
            peer.conflict = Some((PeerConflict::OtherCluster, self.now));
        }
        !is_foreign
    }

    fn get_peer_cluster(&self, id: ReplicaId) -> Option<u64> {
        (self.identities[id.index()].cluster).filter(|_| self.is_peer_active(id))
    }
}
