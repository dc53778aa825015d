//! Recovery after a start, with a disk that may have lost votes and entries.
//!
//! A disk cannot prove itself current, so a start without a proof from elsewhere (see `lineage`) is
//! treated as a loss. If the loss is real, both peers have their state (losses come one at a time).
//! Each term in which this replica voted is then known to its candidate, and each entry that it
//! helped to commit is in the log of the other replica of that quorum. So it is enough to adopt the
//! highest term that the peers report, and to vote only for logs that are as up to date as theirs.

use std::time::Duration;

use super::{Phase, Replica, lineage::DiskProof};
use crate::{
    BackupEvidence, LogId, ReplicaId,
    generation::{begin_generation, get_generation},
    message::{LogSummary, Message},
};

/// A forced recovery that has found no peer by then is cancelled, because the operator has accepted
/// only the loss of the replicas that were missing at the time.
const FORCE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// The report of each peer. They are renewed until recovery ends, because a crash of the
    /// peer can drop uncommitted entries that this replica would otherwise wait for.
    reports: [Option<LogSummary>; 3],
    /// The lowest generation that a forced recovery may begin, and when that permission expires.
    forced_generation: Option<(u32, Duration)>,
    is_validated: bool,
    backup_evidence: Option<BackupEvidence>,
    may_lag: bool,
    pub proof: DiskProof,
}

impl Replica {
    /// Lets this replica recover with one peer's report, or although two replicas have lost entries.
    /// Entries that only the missing replica and a lost disk held are lost.
    ///
    /// `min_generation` must grow from one call to the next on any replica, as the Unix time does.
    /// It orders two recoveries that know nothing of each other.
    pub fn force_recovery(&mut self, min_generation: u32) {
        let expires_at = self.now + FORCE_TIMEOUT + self.get_election_timeout();
        if let Some(recovery) = &mut self.recovery {
            recovery.forced_generation = Some((min_generation, expires_at));
        }
    }

    /// Reports that the disk may be a backup. If a quorum's may be old, entries may be lost without
    /// a trace, so the recovery begins a generation. Call it after [`Self::prove_disk`]. Returns
    /// false if a position shows what the disk must have. The disk then only counts as lagging.
    pub fn mark_possible_backup(&mut self, evidence: BackupEvidence) -> bool {
        let may_be_backup = self.get_disk_position().is_none();
        if let Some(recovery) = &mut self.recovery {
            recovery.backup_evidence = may_be_backup.then_some(evidence);
            recovery.may_lag = !may_be_backup;
        }
        may_be_backup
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
            backup_evidence: recovery
                .filter(|recovery| !recovery.is_validated)
                .and_then(|recovery| recovery.backup_evidence),
            may_lag: recovery.is_some_and(|recovery| recovery.may_lag && !recovery.is_validated),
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
        let forced_generation = recovery.forced_generation;
        let is_complete = self.iter_reports().count() == 2 && !self.is_majority_lost();
        let highest_term = self.get_highest_term();
        let term = match forced_generation {
            _ if self.is_validated() => highest_term,
            _ if is_complete && self.may_majority_be_old() => {
                begin_generation(highest_term, self.start_time_s)
            }
            _ if is_complete => highest_term,
            // Even by force, two empty replicas must not form a new cluster without the third.
            Some((minimum, expires_at))
                if self.now < expires_at && self.get_newest_entry().index > 0 =>
            {
                begin_generation(highest_term, minimum)
            }
            _ => return,
        };
        if self.is_validated() || self.announce_lineage() {
            self.recovery.get_or_insert_default().is_validated = true;
            self.adopt_term(term);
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

    fn is_majority_lost(&self) -> bool {
        self.has_lost_entries(&self.summarize_log())
            && self.iter_reports().any(|log| self.has_lost_entries(&log))
    }

    /// Whether the disks of a quorum may all lack an entry, although no position proves it. A long
    /// downtime counts only if no disk is known to be current.
    fn may_majority_be_old(&self) -> bool {
        let is_replaced = |log: &LogSummary| {
            log.backup_evidence == Some(BackupEvidence::CopiedFiles) || self.has_lost_entries(log)
        };
        let may_be_old = |log: &LogSummary| log.backup_evidence.is_some() || is_replaced(log);
        self.iter_logs().any(|log| log.backup_evidence.is_some())
            && self.iter_logs().filter(may_be_old).count() >= 2
            && (self.iter_logs().filter(is_replaced).count() >= 2
                || self.iter_logs().all(|log| may_be_old(&log) || log.may_lag))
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

    fn iter_reports(&self) -> impl Iterator<Item = LogSummary> {
        self.recovery
            .iter()
            .flat_map(|recovery| recovery.reports)
            .flatten()
    }
}
