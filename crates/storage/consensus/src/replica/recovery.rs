//! Recovery after a start, with a disk that may have lost votes and entries.
//!
//! A disk cannot prove itself current, so a start without a proof from elsewhere (see `lineage`) is
//! treated as a loss. If the loss is real, both peers have their state (losses come one at a time).
//! Each term in which this replica voted is then known to its candidate, and each entry that it
//! helped to commit is in the log of the other replica of that quorum. So it is enough to adopt the
//! highest term that the peers report, and to vote only for logs that are as up to date as theirs.
//!
//! If fewer than two replicas can prove their disks, nothing shows that the losses came one at a time.
//! The recovery then begins a generation, and with it a [`crate::Branch`].

use std::time::Duration;

use super::{Phase, Replica, Role, lineage::DiskProof};
use crate::{
    LogId, RecoveryCause, ReplicaId,
    generation::{begin_generation, get_generation},
    history::History,
    message::{LogSummary, Message, ProofState},
};

/// A forced recovery that has found no peer by then is cancelled, because the operator has accepted
/// only the loss of the replicas that were missing at the time.
const FORCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A position that waits for a slower write does not delay the peers' recovery any longer.
const MAX_PROOF_WRITE_AGE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// The report of each peer. They are renewed until recovery ends, because a crash of the
    /// peer can drop uncommitted entries that this replica would otherwise wait for.
    reports: [Option<LogSummary>; 3],
    /// When the permission to force this recovery expires.
    forced_until: Duration,
    /// The replicas that this permission does not allow to be left out.
    required_replicas: Vec<ReplicaId>,
    is_validated: bool,
    has_begun_generation: bool,
    is_copy: bool,
    /// See [`Replica::mark_used_disk`].
    is_unreadable: bool,
    pub proof: DiskProof,
}

impl Recovery {
    /// Returns the recovery of a replica that has taken over the state of a peer.
    pub fn for_copy() -> Self {
        Self {
            is_copy: true,
            ..Self::default()
        }
    }
}

impl Replica {
    /// Lets this replica recover with one peer's report, or although two replicas have lost entries.
    /// Entries that only the missing replica and a lost disk held are lost. The missing replica is
    /// never one of `required_replicas`.
    pub fn force_recovery(&mut self, required_replicas: &[ReplicaId]) {
        let expires_at = self.now + FORCE_TIMEOUT + self.get_election_timeout();
        if let Some(recovery) = &mut self.recovery {
            recovery.forced_until = expires_at;
            recovery.required_replicas = required_replicas.into();
        }
    }

    /// Reports that another program has written the disk's files. Two such disks are evidence of lost
    /// entries. Call it after [`Self::prove_disk`]. Returns false, and has no effect, if a position
    /// shows that the disk is current, or which entries it lacks.
    pub fn mark_copied_disk(&mut self) -> bool {
        let is_copy = !self.is_disk_proven()
            && (self.recovery.as_ref()).is_some_and(|recovery| recovery.proof.lost_entry.is_none());
        if is_copy {
            self.mark_restored_disk();
        }
        is_copy
    }

    /// Like [`Self::mark_copied_disk`], whatever the position shows.
    pub fn mark_restored_disk(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            recovery.is_copy = true;
        }
    }

    /// Reports that the disk has data of an earlier process. If the log is empty nonetheless, the replica
    /// changes no file and joins no new cluster, but waits for a peer with entries.
    pub fn mark_used_disk(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            recovery.is_unreadable = self.log.last().index == 0;
        }
    }

    pub(super) fn is_log_unreadable(&self) -> bool {
        (self.recovery.as_ref())
            .is_some_and(|recovery| recovery.is_unreadable && !recovery.is_validated)
    }

    /// Whether this replica may vote and accept entries.
    pub(super) fn is_validated(&self) -> bool {
        self.recovery
            .as_ref()
            .is_none_or(|recovery| recovery.is_validated)
    }

    /// Returns an upper bound of the entries that this replica confirmed and may no longer have.
    pub(super) fn get_recovery_target(&self) -> LogId {
        self.iter_reports()
            .map(|report| report.last)
            .max()
            .unwrap_or_default()
    }

    pub(super) fn get_recovery_phase(&self) -> Option<Phase> {
        Some(match self.recovery.as_ref()?.is_validated {
            true => Phase::CatchingUp,
            false if self.is_majority_lost() => Phase::MajorityLost,
            false => Phase::AwaitingPeers,
        })
    }

    pub(super) fn may_be_outdated(&self) -> bool {
        let Some(recovery) = &self.recovery else {
            return false;
        };
        let newest_commit = self
            .iter_reported_histories()
            .map(|peer| peer.committed)
            .max();
        // An empty peer shows nothing.
        let is_confirmed = newest_commit
            .is_some_and(|commit| commit.index > 0 && commit <= self.get_committed_id());
        recovery.proof.lost_entry.is_some() || !(self.is_disk_proven() || is_confirmed)
    }

    /// Commits the entries that `peer` knows to be committed. The stored commit lags after a power cut.
    pub(super) fn adopt_peer_commit(&mut self, peer: ReplicaId) {
        if let Some(history) = &self.identities[peer.index()].history
            && self.has_peer_entry(history, history.committed)
        {
            self.commit_index = self.commit_index.max(history.committed.index);
        }
    }

    /// Whether this log has the entry that `id` names in the log of `peer`.
    pub(super) fn has_peer_entry(&self, peer: &History, id: LogId) -> bool {
        let branch = (peer.branches.iter()).rfind(|branch| branch.first_index() <= id.index);
        branch == self.log.find_branch(id.index) && self.log.get_id(id.index) == Some(id)
    }

    pub(super) fn are_all_disks_old(&self) -> bool {
        let is_old = |log: &LogSummary| log.term > 0 && self.has_lost_entries(log);
        self.iter_logs().filter(is_old).count() == 3
    }

    pub(super) fn summarize_log(&self) -> LogSummary {
        let recovery = self.recovery.as_ref();
        LogSummary {
            term: self.term,
            last: self.log.last(),
            lost: recovery.and_then(|recovery| recovery.proof.lost_entry),
            lost_commit: recovery.and_then(|recovery| recovery.proof.lost_commit),
            is_copy: recovery.is_some_and(|recovery| recovery.is_copy && !recovery.is_validated),
            is_unreadable: self.is_log_unreadable(),
            proof: self.get_proof_state(),
        }
    }

    pub(super) fn has_report(&self, peer: ReplicaId) -> bool {
        (self.recovery.as_ref()).is_some_and(|recovery| recovery.reports[peer.index()].is_some())
    }

    /// A validated replica keeps the report, which bounds the entries that it may have confirmed.
    pub(super) fn discard_report(&mut self, peer: ReplicaId) {
        if let Some(recovery) = (self.recovery.as_mut()).filter(|recovery| !recovery.is_validated) {
            recovery.reports[peer.index()] = None;
        }
    }

    pub(super) fn request_reports(&mut self) {
        if self.recovery.is_some() {
            self.broadcast_message(&Message::RecoveryRequest);
        }
    }

    pub(super) fn handle_report(&mut self, from: ReplicaId, mut report: LogSummary) {
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        // Every report since the start covers the entries that this replica confirmed before it.
        // Under continuous writes, a slow disk would never reach a target that kept rising.
        if let Some(previous) = recovery.reports[from.index()].filter(|_| recovery.is_validated) {
            report.last = report.last.min(previous.last);
        }
        recovery.reports[from.index()] = Some(report);
        let may_force = self.now < recovery.forced_until
            && (recovery.required_replicas.iter())
                .all(|&id| id == self.id || recovery.reports[id.index()].is_some());
        let has_begun_generation = recovery.has_begun_generation;
        let is_complete = self.iter_reports().count() == 2 && !self.is_majority_lost();
        // A second disk was lost before this replica had copied its entries.
        if self.is_validated() && !has_begun_generation && self.is_majority_lost() {
            self.recovery.get_or_insert_default().is_validated = false;
            self.role = Role::Idle;
        }
        if !self.is_validated() {
            // Even by force, two empty replicas must not form a new cluster without the third.
            let may_proceed = is_complete || (may_force && self.get_newest_entry().index > 0);
            if !may_proceed || self.kept_peer.is_some() || !self.announce_lineage() {
                return;
            }
            if !is_complete {
                return self.validate_in_new_generation(true);
            }
        }
        let count_logs = |state| self.iter_logs().filter(|log| log.proof == state).count();
        let proven_count = count_logs(ProofState::Proven);
        // A validated replica checks this too: a peer can lose the entries that it has yet to copy.
        if proven_count >= 2 || has_begun_generation {
            self.recovery.get_or_insert_default().is_validated = true;
            self.adopt_term(self.get_highest_term());
        } else if is_complete && proven_count + count_logs(ProofState::Pending) < 2 {
            self.validate_in_new_generation(false);
        }
    }

    pub(super) fn finish_recovery(&mut self) {
        let durable = self.persistence.durable();
        let durable_last = self.log.get_id(durable.index);
        let is_covered = |report: LogSummary| {
            durable.term >= report.term.max(1) && durable_last >= Some(report.last)
        };
        if self.is_validated()
            && get_generation(durable.term) == get_generation(self.term)
            && self.iter_reports().all(is_covered)
        {
            self.recovery = None;
        }
    }

    fn validate_in_new_generation(&mut self, is_forced: bool) {
        let cause = RecoveryCause {
            has_lost_entries: self.has_evidence_of_loss(),
            is_forced,
            excluded: (self.id.peers().into_iter()).find(|&peer| !self.has_report(peer)),
        };
        // A peer that is still waiting takes only a later generation for an acceptance of its loss.
        let lost_entry = self.iter_logs().filter_map(|log| log.lost).max();
        let lost_term = lost_entry.unwrap_or_default().term;
        let term = begin_generation(
            self.get_newest_entry().term,
            lost_term,
            self.get_highest_term(),
            cause,
        );
        let recovery = self.recovery.get_or_insert_default();
        (recovery.is_validated, recovery.has_begun_generation) = (true, true);
        self.adopt_term(term);
    }

    fn get_proof_state(&self) -> ProofState {
        // Until its generation has a committed branch, this disk may be as old as any backup.
        if self.recovery.is_none() && self.is_in_current_generation(self.get_committed_id()) {
            ProofState::Proven
        } else if self.is_disk_proven()
            && !self.persistence.has_failed()
            && self.persistence.get_write_age(self.now) < MAX_PROOF_WRITE_AGE
        {
            ProofState::Pending
        } else {
            ProofState::Unproven
        }
    }

    fn is_majority_lost(&self) -> bool {
        let lost_logs = self.iter_logs().filter(|log| self.has_lost_entries(log));
        lost_logs.count() >= 2
            || (self.get_newest_entry().index == 0 && self.iter_logs().any(|log| log.is_unreadable))
    }

    /// Whether a position names a committed entry that no known log has, or the disks of a quorum
    /// are replaced and one of them is a copy.
    fn has_evidence_of_loss(&self) -> bool {
        // The reports of a validated replica are older than the peers' latest messages.
        let newest = (self.iter_reported_histories())
            .fold(self.get_newest_entry(), |newest, peer| {
                newest.max(peer.last)
            });
        let is_replaced = |log: &LogSummary| log.is_copy || self.has_lost_entries(log);
        self.iter_logs().any(|log| log.lost_commit > Some(newest))
            || (self.iter_logs().any(|log| log.is_copy)
                && self.iter_logs().filter(is_replaced).count() >= 2)
    }

    /// Whether the replica of `log` may have confirmed entries that no known log has, and whose loss
    /// no forced recovery has accepted.
    fn has_lost_entries(&self, log: &LogSummary) -> bool {
        let (newest, generation) = (
            self.get_newest_entry(),
            get_generation(self.get_highest_term()),
        );
        let is_missing = |lost: LogId| lost > newest && get_generation(lost.term) >= generation;
        newest.index > 0 && (log.term == 0 || log.lost.is_some_and(is_missing))
    }

    fn get_newest_entry(&self) -> LogId {
        self.get_recovery_target().max(self.log.last())
    }

    fn get_highest_term(&self) -> u64 {
        self.iter_logs().map(|log| log.term).fold(1, u64::max)
    }

    /// Iterates over the peers' reports and this replica's own log.
    fn iter_logs(&self) -> impl Iterator<Item = LogSummary> {
        self.iter_reports().chain([self.summarize_log()])
    }

    /// Iterates over the latest histories of the peers that have reported.
    fn iter_reported_histories(&self) -> impl Iterator<Item = &History> {
        let histories = self.identities.iter().flat_map(|peer| &peer.history);
        histories.filter(|peer| self.has_report(peer.replica))
    }

    fn iter_reports(&self) -> impl Iterator<Item = LogSummary> {
        self.recovery
            .iter()
            .flat_map(|recovery| recovery.reports)
            .flatten()
    }
}
