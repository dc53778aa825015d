//! The proposals that this origin has not seen applied, and when each is sent again.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use livetier_sequencer::{Outcome, Rejection};
use tokio::{sync::oneshot, time::Instant};

use super::ProposalId;

const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BACKOFF_FACTOR: u32 = 8;
/// No proposal counts as lost before all pending ones can have been sent at this rate.
const MIN_BYTES_PER_S: f64 = 2e6;

pub(super) type Reply = oneshot::Sender<Result<Outcome, Rejection>>;

#[derive(Default)]
pub(super) struct PendingProposals(BTreeMap<ProposalId, PendingProposal>);

struct PendingProposal {
    payload: Bytes,
    reply: Reply,
    /// `None` while the proposal is held, because its bytes may not be on two origins yet.
    sent_at: Option<Instant>,
    /// Doubles with each retransmission to one leader.
    backoff_factor: u32,
}

impl PendingProposals {
    pub fn insert_proposal(
        &mut self,
        id: ProposalId,
        payload: Bytes,
        reply: Reply,
        sent_at: Option<Instant>,
    ) {
        let proposal = PendingProposal {
            payload,
            reply,
            sent_at,
            backoff_factor: 1,
        };
        self.0.insert(id, proposal);
    }

    /// Starts the timer of a held proposal, and returns its payload unless it has been applied.
    pub fn release_proposal(&mut self, id: ProposalId, now: Instant) -> Option<Bytes> {
        let proposal = self.0.get_mut(&id)?;
        proposal.sent_at = Some(now);
        Some(proposal.payload.clone())
    }

    pub fn complete_proposal(&mut self, id: ProposalId, result: Result<Outcome, Rejection>) {
        if let Some(proposal) = self.0.remove(&id) {
            let _ = proposal.reply.send(result);
        }
    }

    /// Returns the payloads to send again. `timeout` is the commit time of a small proposal.
    pub fn take_overdue(&mut self, timeout: Duration, now: Instant) -> Vec<Bytes> {
        self.0.retain(|_, proposal| !proposal.reply.is_closed());
        let total_bytes: usize = self.0.values().map(|proposal| proposal.payload.len()).sum();
        let transfer_time = Duration::from_secs_f64(total_bytes as f64 / MIN_BYTES_PER_S);
        let mut payloads = Vec::new();
        for proposal in self.0.values_mut() {
            let factor = proposal.backoff_factor;
            let interval =
                MAX_RETRANSMISSION_INTERVAL.min(timeout * factor) + transfer_time * factor;
            if proposal
                .sent_at
                .is_some_and(|sent_at| now - sent_at >= interval)
            {
                (proposal.sent_at, proposal.backoff_factor) =
                    (Some(now), MAX_BACKOFF_FACTOR.min(2 * factor));
                payloads.push(proposal.payload.clone());
            }
        }
        payloads
    }

    /// Returns the payloads that are not held, for a new leader.
    pub fn restart_timers(&mut self, now: Instant) -> Vec<Bytes> {
        let restart_timer = |proposal: &mut PendingProposal| {
            (proposal.sent_at, proposal.backoff_factor) = (Some(now), 1);
            proposal.payload.clone()
        };
        let released = self
            .0
            .values_mut()
            .filter(|proposal| proposal.sent_at.is_some());
        released.map(restart_timer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::ReplicatedState;

    /// Returns the times in ms of the retransmissions within the first second.
    fn list_retransmissions(proposal_count: u64, payload_bytes: usize) -> Vec<u64> {
        let (mut proposals, start) = (PendingProposals::default(), Instant::now());
        let mut receivers = Vec::new();
        for nonce in 0..proposal_count {
            let (reply, receiver) = oneshot::channel();
            let id = ReplicatedState::default().create_proposal_id(nonce);
            proposals.insert_proposal(id, vec![1; payload_bytes].into(), reply, Some(start));
            receivers.push(receiver);
        }
        let is_retransmitted = |&time_ms: &u64| {
            let now = start + Duration::from_millis(time_ms);
            !proposals
                .take_overdue(Duration::from_millis(49), now)
                .is_empty()
        };
        (0..1000).filter(is_retransmitted).collect()
    }

    #[test]
    fn small_proposal_is_repeated_at_growing_intervals() {
        assert_eq!(list_retransmissions(1, 100), [50, 149, 346, 739]);
    }

    #[test]
    fn large_proposals_are_not_repeated_while_they_can_be_in_transit() {
        assert_eq!(list_retransmissions(12, 256 << 10), [0u64; 0]);
    }
}
