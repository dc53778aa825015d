//! The size and the state of each data file.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use livetier_timeline::Checksum;

use crate::format::FileId;

/// A sparse file is compacted when it has not shrunk in this many collections. A file that still
/// shrinks is expiring, and will soon be deleted without a copy.
const COMPACTION_DELAY_COLLECTIONS: u32 = 3;
/// A file is sparse when a compaction copies at most this many bytes for each byte that it frees.
const MAX_WRITE_AMPLIFICATION: u64 = 15;

/// Keeps a file from being deleted while a write to it may be in progress.
pub(crate) type WriteLease = Arc<()>;

#[derive(Default)]
pub(crate) struct FileTable {
    files: BTreeMap<FileId, FileState>,
    /// The files that have not been read to their end.
    unloaded_files: BTreeSet<FileId>,
    /// The live parts that only `unloaded_files` can hold, once a collection has listed them.
    pub unlocated_parts: Option<Vec<Checksum>>,
    /// The files whose index file lists a corrupt copy.
    stale_indexes: BTreeSet<FileId>,
    next_file: FileId,
    disk_bytes: u64,
}

/// A file whose space a collection can reclaim.
pub(crate) struct ReclaimableFile {
    pub file: FileId,
    pub live_bytes: u64,
}

#[derive(Default)]
struct FileState {
    disk_bytes: u64,
    /// As of the latest collection.
    live_bytes: u64,
    unchanged_collections: u32,
    has_corrupt_header: bool,
    lease: Weak<()>,
}

impl FileTable {
    pub fn allocate_file(&mut self) -> (FileId, WriteLease) {
        let (file, lease) = (self.next_file, WriteLease::default());
        self.next_file = FileId(file.0 + 1);
        self.files.entry(file).or_default().lease = Arc::downgrade(&lease);
        (file, lease)
    }

    /// Returns whether this is the first attempt to load `file`.
    pub fn begin_loading(&mut self, file: FileId) -> bool {
        self.next_file = self.next_file.max(FileId(file.0 + 1));
        self.files.entry(file).or_default();
        let is_first_attempt = self.unloaded_files.insert(file);
        if is_first_attempt {
            self.unlocated_parts = None;
        }
        is_first_attempt
    }

    pub fn finish_loading(&mut self, file: FileId) {
        self.unloaded_files.remove(&file);
    }

    /// Makes garbage of everything that is not indexed in the unloaded files.
    pub fn abandon_loading(&mut self) {
        self.unloaded_files.clear();
    }

    pub fn is_loaded(&self, file: FileId) -> bool {
        self.files.contains_key(&file) && !self.unloaded_files.contains(&file)
    }

    /// A file loses its lease when it is found removed.
    pub fn is_leased_by(&self, file: FileId, lease: &WriteLease) -> bool {
        let state = self.files.get(&file);
        state.is_some_and(|state| state.lease.as_ptr() == Arc::as_ptr(lease))
    }

    pub fn has_unloaded_files(&self) -> bool {
        !self.unloaded_files.is_empty()
    }

    pub fn resize_file(&mut self, file: FileId, disk_bytes: u64) {
        let state = self.files.entry(file).or_default();
        self.disk_bytes = self.disk_bytes - state.disk_bytes + disk_bytes;
        state.disk_bytes = disk_bytes;
    }

    /// Notes that `file` has been replaced by `disk_bytes` of intact entries.
    pub fn record_rewrite(&mut self, file: FileId, disk_bytes: u64) {
        self.resize_file(file, disk_bytes);
        let state = self.files.entry(file).or_default();
        (state.live_bytes, state.has_corrupt_header) = (disk_bytes, false);
    }

    pub fn remove_file(&mut self, file: FileId) {
        self.disk_bytes -= self.files.remove(&file).map_or(0, |state| state.disk_bytes);
        self.unloaded_files.remove(&file);
        self.stale_indexes.remove(&file);
    }

    pub fn require_compaction(&mut self, file: FileId) {
        self.files
            .entry(file)
            .and_modify(|state| state.has_corrupt_header = true);
    }

    pub fn invalidate_index(&mut self, file: FileId) {
        self.stale_indexes.insert(file);
    }

    /// Returns the closed files whose index file must be written again.
    pub fn take_stale_indexes(&mut self) -> BTreeSet<FileId> {
        let stale_files = self.stale_indexes.iter().copied();
        let (closed_files, open_files) = stale_files.partition(|&file| self.is_closed(file));
        self.stale_indexes = open_files;
        closed_files
    }

    /// Returns all files but those that a writer may not have created yet.
    pub fn list_written_files(&self) -> BTreeSet<FileId> {
        let files = self.files.iter();
        let written = files.filter(|(_, state)| state.disk_bytes > 0 || !state.is_leased());
        written.map(|(&file, _)| file).collect()
    }

    /// Returns the files that can get no further entries.
    pub fn list_closed_files(&self) -> BTreeSet<FileId> {
        let files = self.files.keys().copied();
        files.filter(|&file| self.is_closed(file)).collect()
    }

    pub fn count_files(&self) -> usize {
        self.files.len()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    /// Records the result of a collection, and returns the files that are worth reclaiming.
    pub fn select_reclaimable_files(
        &mut self,
        live_bytes: &BTreeMap<FileId, u64>,
        is_full: bool,
    ) -> Vec<ReclaimableFile> {
        let mut reclaimable = Vec::new();
        for (&file, state) in &mut self.files {
            let live_bytes = live_bytes.get(&file).copied().unwrap_or(0);
            state.update_live_bytes(live_bytes);
            let is_due = is_full || state.unchanged_collections >= COMPACTION_DELAY_COLLECTIONS;
            if live_bytes == 0 || state.has_corrupt_header || is_due && state.is_sparse(is_full) {
                reclaimable.push(ReclaimableFile { file, live_bytes });
            }
        }
        reclaimable
    }

    /// In a store that `is_full`, any garbage makes a file sparse.
    pub fn is_file_sparse(&self, file: FileId, is_full: bool) -> bool {
        let state = self.files.get(&file);
        state.is_some_and(|state| state.is_sparse(is_full))
    }

    fn is_closed(&self, file: FileId) -> bool {
        self.is_loaded(file) && !self.files[&file].is_leased()
    }
}

impl FileState {
    fn update_live_bytes(&mut self, live_bytes: u64) {
        self.unchanged_collections = if live_bytes == self.live_bytes {
            self.unchanged_collections.saturating_add(1)
        } else {
            0
        };
        self.live_bytes = live_bytes;
    }

    fn is_leased(&self) -> bool {
        self.lease.strong_count() > 0
    }

    fn is_sparse(&self, is_full: bool) -> bool {
        let garbage_bytes = self.disk_bytes.saturating_sub(self.live_bytes);
        garbage_bytes > 0 && (is_full || garbage_bytes * MAX_WRITE_AMPLIFICATION >= self.live_bytes)
    }
}
