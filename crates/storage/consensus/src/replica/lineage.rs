//! Lets a restarted process prove its disk current, so that one peer is enough to end its recovery.
//!
//! The proof is a [`DiskPosition`], which no backup of the disk includes. A position can be outdated
//! too: the replica may have run on another machine since. So each full recovery begins a
//! [`Lineage`], which both peers record, and a position counts only once a peer has confirmed that
//! its lineage is the latest.

use std::mem;

use super::{Replica, Role, recovery::Recovery};
use crate::{DiskPosition, LogId, ReplicaId, generation::get_generation, position::Lineage};

/// The part of a recovery that concerns positions and lineages.
#[derive(Debug, Default)]
pub(super) struct DiskProof {
    /// The last position of an earlier process.
    position: Option<DiskPosition>,
    /// The last entry of `position`, if the disk lacked it at the start.
    pub lost_entry: Option<LogId>,
    /// The last committed entry of `position`, under the same condition.
    pub lost_commit: Option<LogId>,
    /// The disk reaches `position`, and no new lineage has been announced.
    is_valid: bool,
    /// The latest lineage of this replica that each peer has reported.
    reported_lineages: [Option<Lineage>; 3],
    /// Whether the latest report of each peer has confirmed the lineage of `position`.
    is_confirmed: [bool; 3],
    has_new_lineage: bool,
}

impl Replica {
    /// Numbers a new lineage from `unix_time_s` on. It then follows the lineages that the peers have
    /// forgotten in a reboot, which would otherwise cause a needless recovery when one reappears.
    /// A wrong clock causes no more than that.
    pub fn set_start_time(&mut self, unix_time_s: u32) {
        self.start_time_s = unix_time_s;
    }

    /// Returns whether the disk reaches `position`. Call it after [`Self::set_cluster`] and before
    /// any input, with the last result of [`Self::get_disk_position`] in an earlier process.
    pub fn prove_disk(&mut self, position: DiskPosition) -> bool {
        let clusters = self.cluster.zip(position.cluster);
        let is_foreign = clusters.is_some_and(|(own, stored)| own != stored);
        let Some(recovery) = self.recovery.as_mut().filter(|_| !is_foreign) else {
            return false;
        };
        let (last, proof) = (position.last, &mut recovery.proof);
        // In another branch, the same term and index name another entry.
        let has_branch = (self.log.branches().iter()).any(|own| Some(own.id) == position.branch_id);
        let has_entry = (has_branch || position.branch_id.is_none())
            && (last <= self.log.base() || self.log.get_id(last.index) == Some(last));
        let is_reached = has_entry && position.term <= self.term;
        proof.position = Some(position);
        proof.lost_entry = (!has_entry).then_some(last);
        proof.lost_commit = (!has_entry).then_some(position.committed);
        // Before that, the replica had not accounted for what its disk may have lost.
        let is_branch_committed =
            has_branch && get_generation(position.committed.term) == get_generation(position.term);
        proof.is_valid = is_reached
            && is_branch_committed
            && position.lineages[self.id.index()] != Lineage::default();
        if proof.is_valid {
            self.lineages = position.lineages;
        }
        is_reached
    }

    /// Returns what a later process must find on the disk. The driver stores each result outside
    /// that disk, after [`Self::take_messages`] and before it sends them or begins a write.
    pub fn get_disk_position(&self) -> Option<DiskPosition> {
        let Some(recovery) = &self.recovery else {
            let durable = self.persistence.durable();
            let last = self.log.get_id(durable.index).unwrap_or(self.log.base());
            return Some(DiskPosition {
                cluster: self.cluster,
                term: durable.term,
                last,
                branch_id: self.log.find_branch(last.index).map(|branch| branch.id),
                committed: self.get_committed_id(),
                lineages: self.lineages,
            });
        };
        let lineages = Some(self.lineages).filter(|_| recovery.proof.is_valid);
        Some(DiskPosition {
            lineages: lineages.unwrap_or_default(),
            ..recovery.proof.position?
        })
    }

    /// Whether this replica is recovering with a disk that reaches its position.
    pub(super) fn is_disk_proven(&self) -> bool {
        self.recovery
            .as_ref()
            .is_some_and(|recovery| recovery.proof.is_valid)
    }

    /// This replica's own lineage is left out while it may be outdated.
    pub(super) fn get_announced_lineages(&self) -> [Lineage; 3] {
        let mut lineages = self.lineages;
        if self.is_disk_proven() {
            lineages[self.id.index()] = Lineage::default();
        }
        lineages
    }

    pub(super) fn record_lineage(&mut self, peer: ReplicaId, lineage: Lineage) {
        self.lineages[peer.index()] = self.lineages[peer.index()].max(lineage);
    }

    /// Begins a full recovery if a peer knows a later lineage, whose process may have voted. Only
    /// the process that both peers address can complete it.
    pub(super) fn check_lineage(&mut self, reported: Lineage) {
        if self.is_validated() && reported > self.lineages[self.id.index()] {
            self.role = Role::Idle;
            self.recovery = Some(Recovery::default());
        }
    }

    /// Ends recovery if a peer's lineages have confirmed the position, and the log has been synced.
    pub(super) fn merge_lineages(
        &mut self,
        from: ReplicaId,
        lineages: [Lineage; 3],
        is_complete: bool,
    ) {
        for peer in self.id.peers() {
            self.record_lineage(peer, lineages[peer.index()]);
        }
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        let (reported, proof) = (lineages[self.id.index()], &mut recovery.proof);
        let latest = &mut proof.reported_lineages[from.index()];
        *latest = Some(reported).max(*latest);
        proof.is_confirmed[from.index()] =
            is_complete && reported.process_id == self.lineages[self.id.index()].process_id;
        if proof.is_confirmed.contains(&true)
            && proof.is_valid
            && self.persistence.durable().term > 0
        {
            self.recovery = None;
        }
    }

    /// Returns whether every peer that has reported knows the lineage that this recovery begins.
    pub(super) fn announce_lineage(&mut self) -> bool {
        let Some(recovery) = &mut self.recovery else {
            return true;
        };
        let (own, proof) = (self.lineages[self.id.index()], &mut recovery.proof);
        let mut reported = proof.reported_lineages.into_iter().flatten();
        let latest = reported.clone().fold(own, Lineage::max);
        // The first write decides whether the position makes a new lineage unnecessary.
        if proof.is_valid && self.persistence.durable().term == 0 && !self.persistence.has_failed()
        {
            return false;
        }
        if mem::replace(&mut proof.has_new_lineage, true) && latest == own {
            return reported.all(|lineage| lineage == own);
        }
        proof.is_valid = false;
        self.lineages[self.id.index()] = Lineage {
            number: u64::from(self.start_time_s).max(latest.number + 1),
            process_id: self.process_id,
        };
        self.request_reports();
        false
    }
}
