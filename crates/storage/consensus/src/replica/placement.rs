//! Moves leadership to the replica with which uploads commit soonest.
//!
//! An upload is proposed once two replicas have its bytes. A follower sends the bytes and the proposal
//! to the leader together, so the leader commits after one and a half round trips. For its own uploads,
//! the leader needs one round trip for the bytes and a second for the entry. So the best leader is the
//! nearest *other* replica of the one that receives the uploads. See `journal/three-sites.md`.

use std::time::Duration;

use super::{HEARTBEAT_INTERVAL, Replica, Role};
use crate::{
    ReplicaId,
    links::MAX_LOCAL_ROUND_TRIP,
    message::{Message, PlacementReport},
};

/// The time constant with which the weight of an upload decays.
const UPLOAD_DECAY_TIME: Duration = Duration::from_secs(2);
const UPLOAD_WEIGHT: u32 = 1000;
/// A successor must be the best for this long. Each recent handover of this replica doubles it.
const MIN_HOLD_TIME: Duration = Duration::from_secs(2);
/// A handover stops being recent when this replica has made no other for this long.
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Placement {
    upload_weight: u32,
    /// The peer that would be a better leader, and since when it has been.
    successor: Option<(ReplicaId, Duration)>,
    recent_handover_count: u32,
    last_handover_at: Duration,
}

impl Replica {
    /// Counts an upload that this replica has received from a client, and for which viewers wait.
    pub fn record_upload(&mut self) {
        let weight = &mut self.placement.upload_weight;
        *weight = weight.saturating_add(UPLOAD_WEIGHT);
    }

    pub(super) fn create_placement_report(&self, recipient: ReplicaId) -> PlacementReport {
        PlacementReport {
            upload_weight: self.placement.upload_weight,
            can_lead: self.can_lead(),
            third_round_trip: self.get_median_round_trip(self.id.get_third(recipient)),
        }
    }

    /// Runs once in each heartbeat interval.
    pub(super) fn update_placement(&mut self) {
        let (now, successor) = (self.now, self.find_better_leader());
        let placement = &mut self.placement;
        let interval_count = UPLOAD_DECAY_TIME.div_duration_f64(HEARTBEAT_INTERVAL) as u32;
        placement.upload_weight -= placement.upload_weight.div_ceil(interval_count);
        if now > placement.last_handover_at + BACKOFF_RESET_TIME {
            placement.recent_handover_count = 0;
        }
        placement
            .successor
            .take_if(|(id, _)| Some(*id) != successor);
        let Some(successor) = successor else {
            return;
        };
        let (_, since) = *placement.successor.get_or_insert((successor, now));
        let hold_time = MIN_HOLD_TIME * 2u32.pow(placement.recent_handover_count);
        if now >= since + hold_time && self.has_sent_whole_log(successor) {
            self.placement.recent_handover_count += 1;
            self.placement.last_handover_at = now;
            self.send_message(successor, Message::Handover);
            (self.role, self.last_contact_at) = (Role::Idle, now);
        }
    }

    /// Returns the peer that would save a fifth of the uploads' latency, if this replica leads.
    fn find_better_leader(&self) -> Option<ReplicaId> {
        let own_latency = self.estimate_upload_latency(self.id)?;
        // The bytes and the entry each wait for the leader's disk.
        let own_sync_time = self.persistence.estimate_sync_time(self.now);
        let get_disk_penalty = |peer: ReplicaId| {
            2 * self.links[peer.index()]
                .sync_time
                .saturating_sub(own_sync_time)
        };
        let (latency, peer) = (self.id.peers().into_iter())
            .filter(|&peer| self.links[peer.index()].placement.can_lead && self.is_link_up(peer))
            .filter(|_| self.has_distant_peer())
            .filter_map(|peer| {
                Some((
                    self.estimate_upload_latency(peer)? + get_disk_penalty(peer),
                    peer,
                ))
            })
            .min_by_key(|&(latency, _)| latency)?;
        let is_better = latency + MAX_LOCAL_ROUND_TRIP.max(own_latency / 5) < own_latency;
        (is_better && self.has_committed_as_leader()).then_some(peer)
    }

    /// Returns the mean time from an upload to its commit by `leader`. `None` without uploads, or
    /// if a replica that has some cannot reach `leader`.
    fn estimate_upload_latency(&self, leader: ReplicaId) -> Option<Duration> {
        let (mut total_latency, mut total_weight) = (Duration::ZERO, 0.0);
        for id in ReplicaId::ALL {
            let weight = match id == self.id {
                true => self.placement.upload_weight,
                false if self.is_link_up(id) => self.links[id.index()].placement.upload_weight,
                false => 0,
            };
            if weight < UPLOAD_WEIGHT / 4 {
                continue;
            }
            let latency = if id == leader {
                let round_trips = id.peers().map(|peer| self.find_round_trip(id, peer));
                2 * round_trips.into_iter().flatten().min()?
            } else {
                self.find_round_trip(id, leader)? * 3 / 2
            };
            total_latency += latency * weight;
            total_weight += f64::from(weight);
        }
        (total_weight > 0.0).then(|| total_latency.div_f64(total_weight))
    }

    fn find_round_trip(&self, first: ReplicaId, second: ReplicaId) -> Option<Duration> {
        match (first == self.id, second == self.id) {
            (true, _) => self.get_median_round_trip(second),
            (_, true) => self.get_median_round_trip(first),
            _ => (self.links[first.index()].placement.third_round_trip)
                .filter(|_| self.is_link_up(first)),
        }
    }

    pub(super) fn get_median_round_trip(&self, peer: ReplicaId) -> Option<Duration> {
        (self.is_link_up(peer)).then_some(self.links[peer.index()].median_round_trip)
    }
}
