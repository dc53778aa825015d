//! Recovery after a start, with a disk that may have lost votes and entries.
//!
//! A replica cannot tell an old disk from a current one, so every start is treated as a loss. If the
//! loss is real, both peers have their state (losses come one at a time). Each term in which this
//! replica voted is then known to its candidate, and each entry that it helped to commit is in the
//! log of the other replica of that quorum. So it is enough to adopt the highest term that the peers
//! report, and to vote only for logs that are as up to date as both of theirs.

use super::{Phase, Replica};
use crate::{LogId, ReplicaId, message::Message};

#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// The report of each peer. They are renewed until recovery ends, because a crash of the
    /// peer can drop uncommitted entries that this replica would otherwise wait for.
    reports: [Option<Report>; 3],
    is_forced: bool,
    is_validated: bool,
}

#[derive(Clone, Copy, Debug)]
struct Report {
    /// 0 only on a replica that has no state at all.
    term: u64,
    last: LogId,
}

impl Replica {
    /// Lets this replica recover with one peer's report, or although two replicas are empty.
    /// Entries that only the missing replica and a lost disk held are lost.
    pub fn force_recovery(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            recovery.is_forced = true;
        }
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

    pub(super) fn request_reports(&mut self) {
        if self.recovery.is_some() {
            self.broadcast_message(&Message::RecoveryRequest {
                incarnation: self.incarnation,
            });
        }
    }

    pub(super) fn handle_report(&mut self, from: ReplicaId, term: u64, last: LogId) {
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        // Every report since the start covers the entries that this replica confirmed before it.
        // Under continuous writes, a slow disk would never reach a target that kept rising.
        let report = &mut recovery.reports[from.index()];
        let last = match report {
            Some(previous) if recovery.is_validated => last.min(previous.last),
            _ => last,
        };
        *report = Some(Report { term, last });
        // Even by force, two empty replicas must not form a new cluster without the third.
        let is_forced =
            recovery.is_forced && self.get_recovery_target().max(self.log.last()).index > 0;
        let is_complete = self.iter_reports().count() == 2 && !self.is_majority_lost();
        let highest_term = self
            .iter_reports()
            .map(|report| report.term)
            .fold(1, u64::max);
        if let Some(recovery) = &mut self.recovery
            && (is_complete || is_forced)
        {
            recovery.is_validated = true;
            self.adopt_term(highest_term);
        }
    }

    pub(super) fn finish_recovery(&mut self) {
        let durable = self.persistence.durable();
        let durable_last = self.log.get_id(durable.index);
        let is_covered = |report: &Report| {
            durable.term >= report.term.max(1) && durable_last >= Some(report.last)
        };
        if self.is_validated() && self.iter_reports().all(is_covered) {
            self.recovery = None;
        }
    }

    fn is_majority_lost(&self) -> bool {
        self.term == 0
            && self.iter_reports().any(|report| report.term == 0)
            && self.get_recovery_target().index > 0
    }

    fn iter_reports(&self) -> impl Iterator<Item = &Report> {
        self.recovery
            .iter()
            .flat_map(|recovery| &recovery.reports)
            .flatten()
    }
}
