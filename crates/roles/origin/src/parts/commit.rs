//! Commits the proposal that names parts, once two origins have synced their bytes.
//!
//! Writing first and proposing afterwards takes two round trips. So an origin whose leader is distant
//! *delegates*: when its own copy is synced, it sends the proposal after the bytes, and the leader
//! proposes it when its copy is synced too. The log never waits for bytes.

use std::{io, sync::Arc};

use livetier_consensus::{Envelope, ReplicaId};
use livetier_sequencer::{Outcome, Rejection};
use livetier_timeline::Checksum;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::{StagedParts, is_disk_full};
use crate::{
    Origin,
    log::{MAX_QUORUM_TIMEOUT, PendingCommit, Proposal},
    phases::trace_phase,
};

/// A proposal whose sender has synced the parts that it names.
#[derive(Serialize, Deserialize)]
pub(crate) struct DelegatedProposal {
    checksums: Vec<Checksum>,
    pinned_until_ms: u64,
    /// The log drops it if the sender's process has been replaced, and its disk perhaps lost.
    message: Envelope,
}

pub(crate) enum CommitError {
    /// Fewer than two origins have confirmed the bytes, and nothing was proposed.
    NotStored(io::Error),
    /// The outcome is unknown.
    NoQuorum,
}

impl Origin {
    /// Syncs `staged` on a quorum, and commits `proposal`.
    pub async fn commit_with_parts(
        self: &Arc<Self>,
        staged: &StagedParts,
        proposal: Proposal,
    ) -> Result<Result<Outcome, Rejection>, CommitError> {
        let (status, start) = (self.log.get_status(), Instant::now());
        let commit = match status.leader.filter(|id| status.is_distant[id.index()]) {
            Some(leader) => Box::pin(self.write_and_delegate(staged, proposal, leader)).await?,
            None => {
                let write = self.write_to_quorum(staged);
                write.await.map_err(CommitError::NotStored)?;
                self.log.submit_proposal(proposal).await
            }
        };
        trace_phase("store two copies", staged.count_bytes(), start);
        let start = Instant::now();
        let result = self.log.run_with_quorum_timeout(commit.wait_for_result());
        let result = result.await.ok_or(CommitError::NoQuorum)?;
        trace_phase("commit after two copies", staged.count_bytes(), start);
        // A peer may have lost the copy that it confirmed, and refilled its disk before this commit.
        if result.is_ok() && self.log.get_status().peer_start_count != status.peer_start_count {
            let write = self.write_to_quorum(staged);
            write.await.map_err(|_| CommitError::NoQuorum)?;
        }
        Ok(result)
    }

    /// The leader's side of a delegation.
    pub async fn propose_when_synced(&self, proposal: DelegatedProposal) {
        let sync = (self.parts).wait_until_synced(&proposal.checksums, proposal.pinned_until_ms);
        if timeout(MAX_QUORUM_TIMEOUT, sync).await.is_ok() {
            self.log.deliver_message(proposal.message).await;
        }
    }

    /// Returns when any two origins have synced `staged`. If `leader` is not one of them, this origin
    /// proposes, so a slow transfer to the leader delays nothing.
    async fn write_and_delegate(
        self: &Arc<Self>,
        staged: &StagedParts,
        proposal: Proposal,
        leader: ReplicaId,
    ) -> Result<PendingCommit, CommitError> {
        let id = proposal.id;
        let (message, commit) = self.log.hold_proposal(proposal, leader).await;
        let mut unsent = message.map(|message| DelegatedProposal {
            checksums: staged.list_checksums(),
            pinned_until_ms: staged.pinned_until_ms,
            message,
        });
        let (mut has_leader_copy, mut is_leader_full) = (false, false);
        let write = self.write_copies(staged, |holder, result| {
            let has_local_copy = holder == self.peers.local_id && result.is_ok();
            if let Some(delegated) = unsent.take_if(|_| has_local_copy) {
                let origin = self.clone();
                // The released proposal is repeated if this request fails.
                tokio::spawn(async move {
                    origin
                        .peers
                        .get_peer(leader)
                        .delegate_proposal(&delegated)
                        .await
                });
            } else if holder == leader {
                has_leader_copy = result.is_ok();
                is_leader_full = result.as_ref().is_err_and(is_disk_full);
            }
        });
        if let Err(error) = write.await {
            let may_be_proposed = unsent.is_none() && !is_leader_full;
            return Err(match may_be_proposed {
                true => CommitError::NoQuorum,
                false => CommitError::NotStored(error),
            });
        }
        let proposer = (has_leader_copy && unsent.is_none()).then_some(leader);
        self.log.release_proposal(id, proposer).await;
        Ok(commit)
    }
}
