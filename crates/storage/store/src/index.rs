//! The in-memory map from checksums to locations.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io::ErrorKind,
    ops::Bound,
};

use livetier_timeline::Checksum;
use parking_lot::MutexGuard;

use crate::{
    Store, Usage,
    files::FileTable,
    format::{Entry, FileId, HEADER_BYTES, Location, is_corruption},
};

/// A pass over the index releases its lock after this many entries, because writes need it.
const SCAN_BATCH_ENTRIES: usize = 1024;

#[derive(Default)]
pub(crate) struct Index {
    /// A B-tree grows without the pause in which a hash table would move all its entries.
    entries: BTreeMap<Checksum, IndexedPart>,
    pub files: FileTable,
    dropped_count: u64,
    /// The number of garbage collections that have begun.
    generation: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct IndexedPart {
    location: Location,
    /// The generation of the latest write.
    generation: u64,
    /// The latest read failed with an I/O error, which may be transient.
    is_unreadable: bool,
}

impl Index {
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
        if error.is_some_and(is_corruption) {
            self.entries.remove(&checksum);
            self.files.invalidate_index(location.file);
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

    pub fn get_usage(&self) -> Usage {
        Usage {
            part_count: self.entries.len(),
            file_count: self.files.count_files(),
            disk_bytes: self.files.get_disk_bytes(),
            dropped_count: self.dropped_count,
        }
    }

    pub fn begin_collection(&mut self) {
        self.generation += 1;
    }
}

impl Store {
    /// Returns all checksums in the order of their bytes on the disk. It performs no I/O.
    pub fn list_checksums(&self) -> Vec<Checksum> {
        let mut entries = Vec::new();
        self.retain_entries(|checksum, part| {
            entries.push((part.location.file, part.location.offset, checksum));
            true
        });
        entries.sort_unstable();
        entries
            .into_iter()
            .map(|(_, _, checksum)| checksum)
            .collect()
    }

    /// Returns the entries of each of `files`, ordered by offset.
    pub(crate) fn list_entries(&self, files: &BTreeSet<FileId>) -> BTreeMap<FileId, Vec<Entry>> {
        let mut lists: BTreeMap<_, _> = files.iter().map(|&file| (file, Vec::new())).collect();
        if !files.is_empty() {
            self.retain_entries(|checksum, part| {
                let list = lists.entry(part.location.file);
                list.and_modify(|entries| entries.push((checksum, part.location)));
                true
            });
        }
        for entries in lists.values_mut() {
            entries.sort_unstable_by_key(|(_, location)| location.offset);
        }
        lists
    }

    /// Removes the entries whose bytes are gone, and counts them as dropped.
    pub(crate) fn drop_entries(&self, is_gone: impl Fn(Location) -> bool) {
        let removed_count = self.retain_entries(|_, part| !is_gone(part.location));
        self.index.lock().dropped_count += removed_count;
    }

    /// Removes the entries that are not in `live` and were written before the previous collection.
    /// Returns the size of the remaining entries of each file.
    pub(crate) fn remove_garbage(&self, live: &HashSet<Checksum>) -> BTreeMap<FileId, u64> {
        let generation = self.index.lock().generation;
        let mut live_bytes = BTreeMap::new();
        self.retain_entries(|checksum, part| {
            let is_live = part.generation + 1 >= generation || live.contains(&checksum);
            if is_live {
                *live_bytes.entry(part.location.file).or_default() +=
                    u64::from(part.location.length) + HEADER_BYTES as u64;
            }
            is_live
        });
        live_bytes
    }

    /// Returns the number of removed entries. Entries that are added meanwhile may not be visited.
    fn retain_entries(&self, mut is_kept: impl FnMut(Checksum, IndexedPart) -> bool) -> u64 {
        let (mut start, mut removed_count) = (Bound::Unbounded, 0);
        loop {
            let index = self.index.lock();
            let entries = index.entries.range((start, Bound::Unbounded));
            let entries = entries.map(|(&checksum, &part)| (checksum, part));
            let mut batch: Vec<_> = entries.take(SCAN_BATCH_ENTRIES).collect();
            MutexGuard::unlock_fair(index);
            let Some(&(last_checksum, _)) = batch.last() else {
                return removed_count;
            };
            start = Bound::Excluded(last_checksum);
            batch.retain(|&(checksum, part)| !is_kept(checksum, part));
            let mut index = self.index.lock();
            for (checksum, visited_part) in batch {
                // An entry that has changed since the visit is judged again.
                if let Some(&part) = index.entries.get(&checksum)
                    && (part == visited_part || !is_kept(checksum, part))
                {
                    index.entries.remove(&checksum);
                    removed_count += 1;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;

    #[test]
    fn pass_over_the_index_admits_a_write_and_keeps_its_entry() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), Options::default()).unwrap();
        let checksum = Checksum::compute(b"part");
        store.put(checksum, b"part").unwrap();
        store.index.lock().begin_collection();
        store.retain_entries(|_, part| {
            if part.generation == 0 {
                assert!(!store.index.is_locked());
                store.put(checksum, b"part").unwrap();
            }
            part.generation == 1
        });
        assert!(store.contains(checksum));
    }
}
