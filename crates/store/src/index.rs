//! The in-memory map from checksums to locations, and the size of each file.

use std::{
    collections::{BTreeMap, HashSet},
    io::ErrorKind,
    sync::{Arc, Weak},
};

use livetier_timeline::Checksum;

use crate::{
    Usage,
    format::{Entry, FileId, HEADER_BYTES, Location},
};

/// A file is compacted when it is less than half live, and has not shrunk in this many collections.
/// A file that still shrinks is expiring, and will soon be deleted without a copy.
const COMPACTION_DELAY_COLLECTIONS: u32 = 3;

#[derive(Default)]
pub(crate) struct Index {
    /// A B-tree grows without the pause in which a hash table would move all its entries.
    entries: BTreeMap<Checksum, IndexedPart>,
    files: BTreeMap<FileId, FileState>,
    next_file: FileId,
    disk_bytes: u64,
    dropped_count: u64,
    /// The number of garbage collections that have begun.
    generation: u64,
}

/// Keeps a file from being deleted while a write to it may be in progress.
pub(crate) type WriteLease = Arc<()>;

/// The files whose space a collection can reclaim.
#[derive(Default)]
pub(crate) struct ReclaimableFiles {
    pub empty: Vec<FileId>,
    pub sparse: Vec<FileId>,
}

struct IndexedPart {
    location: Location,
    /// The generation of the latest write.
    generation: u64,
    /// The latest read failed with an I/O error, which may be transient.
    is_unreadable: bool,
}

#[derive(Default)]
struct FileState {
    disk_bytes: u64,
    live_bytes: u64,
    unchanged_collections: u32,
    lease: Weak<()>,
}

impl Index {
    /// Makes new files take identifiers after `file`.
    pub fn skip_file_ids(&mut self, file: FileId) {
        self.next_file = self.next_file.max(FileId(file.0 + 1));
    }

    pub fn allocate_file(&mut self) -> (FileId, WriteLease) {
        let (file, lease) = (self.next_file, WriteLease::default());
        self.skip_file_ids(file);
        self.files.entry(file).or_default().lease = Arc::downgrade(&lease);
        (file, lease)
    }

    pub fn grow_file(&mut self, file: FileId, added_bytes: u64) {
        self.files.entry(file).or_default().disk_bytes += added_bytes;
        self.disk_bytes += added_bytes;
    }

    pub fn remove_file(&mut self, file: FileId) {
        self.disk_bytes -= self.files.remove(&file).map_or(0, |state| state.disk_bytes);
    }

    pub fn insert_entries(&mut self, entries: &[Entry]) {
        let generation = self.generation;
        for &(checksum, location) in entries {
            self.entries.insert(
                checksum,
                IndexedPart {
                    location,
                    generation,
                    is_unreadable: false,
                },
            );
        }
    }

    /// Protects an entry from collection like a new one. Returns whether it exists.
    pub fn renew_entry(&mut self, checksum: Checksum) -> bool {
        let part = self.entries.get_mut(&checksum);
        part.map(|part| part.generation = self.generation).is_some()
    }

    /// Records the result of reading the entry at `location`. Returns whether it is still there.
    pub fn record_read(&mut self, (checksum, location): Entry, error: Option<ErrorKind>) -> bool {
        let part = self.entries.get_mut(&checksum);
        let Some(part) = part.filter(|part| part.location == location) else {
            return false;
        };
        self.dropped_count += u64::from(error.is_some() && !part.is_unreadable);
        part.is_unreadable = error.is_some();
        if matches!(
            error,
            Some(ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound)
        ) {
            self.entries.remove(&checksum);
        }
        true
    }

    pub fn find_readable_location(&self, checksum: Checksum) -> Option<Location> {
        let part = self.entries.get(&checksum)?;
        (!part.is_unreadable).then_some(part.location)
    }

    pub fn find_location(&self, checksum: Checksum) -> Option<Location> {
        Some(self.entries.get(&checksum)?.location)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        self.entries
            .iter()
            .map(|(&checksum, part)| (checksum, part.location))
    }

    pub fn get_usage(&self) -> Usage {
        Usage {
            part_count: self.entries.len(),
            file_count: self.files.len(),
            disk_bytes: self.disk_bytes,
            dropped_count: self.dropped_count,
        }
    }

    pub fn begin_collection(&mut self) {
        self.generation += 1;
    }

    /// Removes the entries that are not in `live` and were written before the previous collection.
    pub fn remove_garbage(&mut self, live: &HashSet<Checksum>) -> ReclaimableFiles {
        let mut live_bytes = BTreeMap::<FileId, u64>::new();
        self.entries.retain(|checksum, part| {
            let is_live = part.generation + 1 >= self.generation || live.contains(checksum);
            if is_live {
                *live_bytes.entry(part.location.file).or_default() +=
                    u64::from(part.location.length) + HEADER_BYTES as u64;
            }
            is_live
        });
        let mut reclaimable = ReclaimableFiles::default();
        for (&file, state) in &mut self.files {
            state.update_live_bytes(live_bytes.get(&file).copied().unwrap_or(0));
            if state.lease.strong_count() > 0 {
                continue;
            }
            if state.live_bytes == 0 {
                reclaimable.empty.push(file);
            } else if state.is_sparse()
                && state.unchanged_collections >= COMPACTION_DELAY_COLLECTIONS
            {
                reclaimable.sparse.push(file);
            }
        }
        reclaimable
    }

    /// Whether less than half of `file` was live at the latest collection.
    pub fn is_file_sparse(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(FileState::is_sparse)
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

    fn is_sparse(&self) -> bool {
        self.live_bytes < self.disk_bytes / 2
    }
}
