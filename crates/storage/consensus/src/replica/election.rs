//! Failure detection and leader election.
//!
//! Term `t` belongs to the replica with index `t % 3`. A term has one candidate, so a vote needs no
//! record beyond the term, and a candidate can wait for a slow disk without starting a new term.

use std::time::Duration;

use super::{HEARTBEAT_INTERVAL, Replica, Role};
use crate::{LogId, ReplicaId, generation::get_generation, message::Message};

/// Five heartbeats. With an election and a commit after it, a failover fits into 250 ms.
const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(100);

impl Replica {
    pub(super) fn get_election_timeout(&self) -> Duration {
        let silences = (self.id.peers().into_iter())
            .filter(|&peer| !self.is_slow_peer(peer))
            .map(|peer| self.links[peer.index()].estimate_max_silence());
        MIN_ELECTION_TIMEOUT + silences.max().unwrap_or_default()
    }

    pub(super) fn adopt_term(&mut self, term: u64) {
        if term > self.term {
            if get_generation(term) > get_generation(self.term) {
                self.exclude_absent_peer(term);
            }
            self.reads.discard_answers();
            self.term = term;
            self.role = Role::Idle;
        }
    }

    pub(super) fn check_timeouts(&mut self) {
        let silence = self.now - self.last_contact_at;
        let timeout = self.get_election_timeout();
        match self.role {
            Role::Leader(_) | Role::Candidate { has_quorum: false } => {
                if silence > timeout || self.is_disk_bottleneck() || self.is_link_bottleneck() {
                    self.step_down();
                }
            }
            Role::Idle | Role::Follower(_) | Role::Voter { .. } => {
                // The owner of the next term goes first, so that elections rarely overlap.
                let rank = (self.get_next_term() - self.term - 1) as u32;
                if silence > timeout + rank * HEARTBEAT_INTERVAL + self.get_sync_allowance() {
                    self.begin_pre_vote();
                }
            }
            Role::PreCandidate | Role::Candidate { has_quorum: true } => {}
        }
    }

    /// Ends this replica's leadership or campaign, if it has one.
    pub(super) fn step_down(&mut self) {
        if matches!(self.role, Role::Leader(_)) {
            self.broadcast_message(&Message::Resignation);
        }
        if matches!(
            self.role,
            Role::Leader(_) | Role::Candidate { .. } | Role::PreCandidate
        ) {
            self.role = Role::Idle;
            self.last_contact_at = self.now;
        }
    }

    pub(super) fn handle_resignation(&mut self) {
        if matches!(self.role, Role::Follower(_)) {
            self.begin_pre_vote();
        }
    }

    pub(super) fn request_votes(&mut self) {
        let (process_id, last) = (self.process_id, self.log.last());
        match self.role {
            Role::PreCandidate => self.broadcast_message(&Message::PreVoteRequest { last }),
            // A candidate that waits only for its own disk is silent, so a voter can replace it.
            Role::Candidate { has_quorum: false } => {
                self.broadcast_message(&Message::VoteRequest { process_id, last });
            }
            _ => {}
        }
    }

    pub(super) fn handle_pre_vote_request(&mut self, from: ReplicaId, last: LogId) {
        let has_leader = match self.role {
            Role::Leader(_) => true,
            Role::Follower(_) | Role::Voter { .. } => {
                self.now - self.last_contact_at < self.get_election_timeout() * 3 / 4
            }
            _ => false,
        };
        if !has_leader && self.is_electable(last) {
            self.send_message(from, Message::PreVoteGranted);
        }
    }

    pub(super) fn handle_pre_vote(&mut self) {
        if matches!(self.role, Role::PreCandidate) {
            self.begin_campaign();
        }
    }

    pub(super) fn handle_handover(&mut self) {
        if matches!(self.role, Role::Follower(_)) && self.can_lead() {
            self.begin_campaign();
        }
    }

    fn begin_campaign(&mut self) {
        self.adopt_term(self.get_next_term());
        self.role = Role::Candidate { has_quorum: false };
        self.last_contact_at = self.now;
        self.request_votes();
    }

    pub(super) fn handle_vote_request(
        &mut self,
        candidate: ReplicaId,
        process_id: u64,
        last: LogId,
    ) {
        if !matches!(self.role, Role::Follower(_)) && self.is_electable(last) {
            self.role = Role::Voter {
                candidate,
                process_id,
            };
            self.last_contact_at = self.now;
            self.resume_election();
        }
    }

    pub(super) fn handle_vote(&mut self, is_granted: bool) {
        if let Role::Candidate { has_quorum } = &mut self.role {
            *has_quorum |= is_granted;
            self.last_contact_at = self.now;
            self.resume_election();
        }
    }

    /// Takes the step of an election that requires the term to be durable. Until it is, a voter's
    /// responses only keep the candidate waiting.
    pub(super) fn resume_election(&mut self) {
        let is_durable = self.persistence.durable().term == self.term;
        match self.role {
            Role::Voter {
                candidate,
                process_id,
            } => {
                self.send_message(
                    candidate,
                    Message::VoteResponse {
                        process_id,
                        is_granted: is_durable,
                    },
                );
            }
            Role::Candidate { has_quorum: true } if is_durable => self.begin_leadership(),
            _ => {}
        }
    }

    /// A candidate may be waiting for its disk. Only a replica with a faster disk should replace
    /// it: two slow ones would take turns for ever.
    fn get_sync_allowance(&self) -> Duration {
        match self.role {
            Role::Follower(_) => Duration::ZERO,
            _ => 2 * self.persistence.estimate_sync_time(self.now),
        }
    }

    /// Returns what this replica offers `peer` as its successor.
    pub(super) fn get_alternative_round_trip(&self, peer: ReplicaId) -> Option<Duration> {
        let link = &self.links[self.id.get_third(peer).index()];
        (self.can_lead() && link.is_up(self.now)).then_some(link.round_trip)
    }

    pub(super) fn can_lead(&self) -> bool {
        self.recovery.is_none()
            && !self.is_fenced
            && !self.is_stopping
            && !self.persistence.has_failed()
    }

    fn begin_pre_vote(&mut self) {
        self.role = if self.can_lead() {
            Role::PreCandidate
        } else {
            Role::Idle
        };
        self.request_votes();
    }

    /// Whether a log that ends with `last` has every entry that this replica may have confirmed.
    fn is_electable(&self, last: LogId) -> bool {
        last >= self.log.last().max(self.get_recovery_target())
    }

    /// Returns the lowest term above the current one that belongs to this replica.
    fn get_next_term(&self) -> u64 {
        self.term + 1 + (self.id.index() as u64 + 2 - self.term % 3) % 3
    }

    /// The election timeout grows with the round trip, so it never replaces a leader whose links
    /// become slow gradually. Whether the followers would be a much faster quorum.
    fn is_link_bottleneck(&self) -> bool {
        let links = self.id.peers().map(|peer| &self.links[peer.index()]);
        let margin = MIN_ELECTION_TIMEOUT + links[0].sync_time.max(links[1].sync_time);
        self.has_committed_as_leader()
            && links.iter().all(|link| link.has_faster_alternative(margin))
    }

    /// [`Self::is_link_bottleneck`] as the other two replicas see it, since the resignation of `peer`
    /// waits behind all that it has sent. They elect one of themselves, and do not wait for `peer`.
    pub(super) fn is_slow_peer(&self, peer: ReplicaId) -> bool {
        let third = &self.links[self.id.get_third(peer).index()];
        if !(self.can_lead() && third.placement.can_lead && third.is_up(self.now)) {
            return false;
        }
        let sync_time = (self.persistence.estimate_sync_time(self.now)).max(third.sync_time);
        let limit = MIN_ELECTION_TIMEOUT + sync_time + 4 * third.round_trip;
        let round_trips = [
            self.get_median_round_trip(peer),
            third.placement.third_round_trip,
        ];
        (round_trips.into_iter().flatten().min()).is_some_and(|round_trip| round_trip > limit)
    }

    /// A commit needs the leader's disk. Whether both followers are waiting for it, and are faster.
    fn is_disk_bottleneck(&self) -> bool {
        let Role::Leader(leadership) = &self.role else {
            return false;
        };
        self.id.peers().into_iter().all(|peer| {
            let limit = self.get_election_timeout() + 4 * self.links[peer.index()].sync_time;
            self.persistence.get_write_age(self.now) > limit
                && leadership.get_durable_index(peer) > self.persistence.durable().index
        })
    }
}
