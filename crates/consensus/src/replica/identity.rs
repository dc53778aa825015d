//! Drops the messages of another cluster, and of a process that is no longer the peer.
//!
//! Any process with a peer's certificate can send messages, as one on a replaced machine does. But
//! only the one at the peer's configured address receives any. So a process counts as the peer once
//! it has answered a request.

use std::time::Duration;

use super::{HEARTBEAT_INTERVAL, Replica};
use crate::{Envelope, ReplicaId, generation::get_generation, message::Message};

/// A conflict is reported until this long after the latest message that showed it.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(1);

/// The reason for which messages in a peer's name are being dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerConflict {
    /// The peer's log belongs to another cluster than this replica's log, or than the third's.
    OtherCluster,
    /// A second process sends messages in the peer's name.
    DuplicateProcess,
}

#[derive(Debug, Default)]
pub(super) struct PeerIdentity {
    pub incarnation: Option<u64>,
    cluster: Option<u64>,
    /// A forced recovery has begun a generation without this peer, which has been silent since.
    pub is_excluded: bool,
    /// The generation of the peer's latest message.
    generation: u32,
    last_message_at: Duration,
    next_request_at: Duration,
    /// The latest other process that has sent a message, and the time of its first one.
    unverified: Option<(u64, Duration)>,
    conflict: Option<(PeerConflict, Duration)>,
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
        self.verify_process(envelope) && self.verify_cluster(envelope)
    }

    /// Notes the peers that have not been seen in the generation of `term`, if that is a new one.
    pub(super) fn exclude_absent_peers(&mut self, term: u64) {
        if get_generation(term) > get_generation(self.term) {
            for peer in &mut self.identities {
                peer.is_excluded = peer.generation < get_generation(term);
            }
        }
    }

    fn verify_process(&mut self, envelope: &Envelope) -> bool {
        let (from, incarnation, now) = (envelope.from, envelope.incarnation, self.now);
        if matches!(envelope.message, Message::IdentityRequest) {
            self.send_message(from, Message::IdentityResponse { incarnation });
        }
        let is_link_up = self.is_link_up(from);
        let peer = &mut self.identities[from.index()];
        if peer.incarnation == Some(incarnation) {
            return true;
        }
        if let Message::IdentityResponse { incarnation: asker } = envelope.message
            && asker == self.incarnation
        {
            *peer = PeerIdentity {
                incarnation: Some(incarnation),
                ..PeerIdentity::default()
            };
            self.peer_start_count += 1;
            return true;
        }
        peer.unverified.take_if(|(other, _)| *other != incarnation);
        let (_, first_seen_at) = *peer.unverified.get_or_insert((incarnation, now));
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
        (peer.generation, peer.is_excluded) = (get_generation(envelope.term), false);
        let is_foreign = expected
            .zip(envelope.cluster)
            .is_some_and(|(expected, actual)| expected != actual);
        if is_foreign {
            peer.conflict = Some((PeerConflict::OtherCluster, self.now));
        }
        !is_foreign
    }

    fn get_peer_cluster(&self, id: ReplicaId) -> Option<u64> {
        let peer = &self.identities[id.index()];
        peer.cluster
            .filter(|_| self.now < peer.last_message_at + CONFLICT_TIMEOUT)
    }
}
