//! The entries that have not been compacted, in memory.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Branch;

/// What an entry counts for in size limits, in addition to its payload.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// Identifies an entry and, with it, all entries before it. A log with a greater last identifier is
/// more up to date. The default precedes the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    /// Empty in the entry with which a leader begins its term.
    pub payload: Bytes,
    /// Present in the first entry of a generation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub branch: Option<Box<Branch>>,
}

#[derive(Debug, Default)]
pub(crate) struct Log {
    base: LogId,
    base_offset: u64,
    /// Each entry with the total size of all entries up to it.
    entries: VecDeque<(Entry, u64)>,
    /// Those of the compacted entries too, once [`Self::prepend_branches`] has supplied them.
    branches: Arc<[Branch]>,
    /// See [`Self::quorum_index`].
    quorum_index: u64,
}

impl Log {
    /// Creates a log whose first entry will follow `base`.
    pub fn new(base: LogId) -> Self {
        Self {
            base,
            ..Self::default()
        }
    }

    /// Creates the log that follows a snapshot.
    pub fn from_snapshot(last: LogId, branches: &[Branch]) -> Self {
        Self {
            branches: branches.into(),
            ..Self::new(last)
        }
    }

    /// Whether the entries of a snapshot are a prefix of this log.
    pub fn contains_snapshot(&self, last: LogId, branches: &[Branch]) -> bool {
        self.contains(last) && self.find_branch(last.index) == branches.last()
    }

    /// Adds those of a snapshot's `branches` that begin with a compacted entry.
    pub fn prepend_branches(&mut self, branches: &[Branch]) {
        let compacted = (branches.iter()).filter(|branch| branch.first_index() <= self.base.index);
        self.branches = compacted.chain(&*self.branches).copied().collect();
    }

    /// All branches, oldest first.
    pub fn branches(&self) -> &Arc<[Branch]> {
        &self.branches
    }

    /// Returns the last branch that begins at or before `index`.
    pub fn find_branch(&self, index: u64) -> Option<&Branch> {
        (self.branches.iter()).rfind(|branch| branch.first_index() <= index)
    }

    /// Returns the index of the first entry of the last branch that has a payload, or 0. That entry
    /// is committed.
    pub fn find_used_branch_index(&self) -> u64 {
        let offset = (self.entries.iter()).rposition(|(entry, _)| !entry.payload.is_empty());
        let index = self.base.index + offset.map_or(0, |offset| offset as u64 + 1);
        self.find_branch(index).map_or(0, Branch::first_index)
    }

    /// The index of the last entry that a quorum is known to have synced, so that no leader can
    /// replace it. The log file stores it: see `replica::tail`.
    pub fn quorum_index(&self) -> u64 {
        self.quorum_index
    }

    pub fn raise_quorum_index(&mut self, index: u64) {
        self.quorum_index = self.quorum_index.max(index.min(self.last().index));
    }

    /// The last compacted entry.
    pub fn base(&self) -> LogId {
        self.base
    }

    pub fn last(&self) -> LogId {
        let term = self
            .entries
            .back()
            .map_or(self.base.term, |(entry, _)| entry.term);
        LogId {
            term,
            index: self.base.index + self.entries.len() as u64,
        }
    }

    pub fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.get_slot(index).map(|(entry, _)| entry)
    }

    /// Returns the identifier of the entry at `index`, which may be the base.
    pub fn get_id(&self, index: u64) -> Option<LogId> {
        let id = self.get_entry(index).map(|entry| LogId {
            term: entry.term,
            index,
        });
        id.or((index == self.base.index).then_some(self.base))
    }

    /// Compacted entries are committed, so they equal those of every leader.
    pub fn contains(&self, id: LogId) -> bool {
        id.index < self.base.index || self.get_id(id.index) == Some(id)
    }

    /// Returns the size of the entries after `index`.
    pub fn count_bytes_after(&self, index: u64) -> u64 {
        let get_offset = |index| {
            self.get_slot(index)
                .map_or(self.base_offset, |&(_, offset)| offset)
        };
        let last_index = self.last().index;
        get_offset(last_index) - get_offset(index.min(last_index))
    }

    /// Copies the entries after `index`, until their size reaches `max_bytes`.
    pub fn copy_entries_after(&self, index: u64, max_bytes: u64) -> Vec<Entry> {
        let total_bytes = self.count_bytes_after(index);
        (index..)
            .take_while(|&copied| total_bytes - self.count_bytes_after(copied) < max_bytes)
            .map_while(|copied| self.get_entry(copied + 1).cloned())
            .collect()
    }

    pub fn push_entry(&mut self, entry: Entry) {
        let offset = self
            .entries
            .back()
            .map_or(self.base_offset, |&(_, offset)| offset);
        let size = entry.payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
        if let Some(branch) = entry.branch.as_deref() {
            self.branches = self.branches.iter().chain([branch]).copied().collect();
        }
        self.entries.push_back((entry, offset + size));
    }

    /// Removes the entries after `index`, which must not precede the base.
    pub fn truncate_after(&mut self, index: u64) {
        self.entries.truncate((index - self.base.index) as usize);
        self.quorum_index = self.quorum_index.min(index);
        let count = (self.branches).partition_point(|branch| branch.first_index() <= index);
        if count < self.branches.len() {
            self.branches = self.branches[..count].into();
        }
    }

    /// Removes entries up to `index` while more than `retained_bytes` remain.
    pub fn compact_entries(&mut self, index: u64, retained_bytes: u64) {
        while self.base.index < index
            && self.count_bytes_after(self.base.index) > retained_bytes
            && let Some((entry, offset)) = self.entries.pop_front()
        {
            self.base = LogId {
                term: entry.term,
                index: self.base.index + 1,
            };
            self.base_offset = offset;
        }
    }

    fn get_slot(&self, index: u64) -> Option<&(Entry, u64)> {
        self.entries
            .get(index.checked_sub(self.base.index + 1)? as usize)
    }
}
