//! The state of all parts and files in memory, and the passes over it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
};

use livetier_timeline::Checksum;
use parking_lot::RwLockWriteGuard;

use crate::{
    Store, Usage,
    bulk::{
        choose_thread_count, have_same_shard, map_in_parallel, visit_in_batches, visit_in_groups,
    },
    files::FileTable,
    format::{Entry, FileId, HEADER_BYTES, Location, is_corruption},
    table::{GENERATION_COUNT, IndexedPart, PartTable, SHARD_COUNT},
};

/// A pass over the index releases its lock after this many entries, because writes need it.
const SCAN_BATCH_ENTRIES: usize = 4096;

#[derive(Default)]
pub(crate) struct Index {
    pub entries: PartTable,
    pub files: FileTable,
    dropped_count: u64,
    /// The number of garbage collections that have begun, modulo [`GENERATION_COUNT`]. Each removes
    /// or renews all older entries, so none is more than two generations old.
    generation: u8,
}

/// The position of a pass over all parts, from the newest to the oldest.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanCursor(Option<Location>);

impl Index {
    pub fn insert_entries(&mut self, entries: &[Entry]) {
        for &(checksum, location) in entries {
            (self.entries).insert_part(checksum, IndexedPart::new(location, self.generation));
        }
    }

    /// Protects an entry from collection like a new one. Returns whether it exists.
    pub fn renew_entry(&mut self, checksum: Checksum) -> bool {
        (self.entries).update_part(checksum, |part| part.generation = self.generation)
    }

    /// Protects an entry from the current collection. Returns whether it exists and is readable.
    fn mark_entry(&mut self, checksum: Checksum) -> bool {
        let mut is_readable = false;
        self.entries.update_part(checksum, |part| {
            if part.generation != self.generation {
                part.generation = get_previous_generation(self.generation);
            }
            is_readable = !part.is_unreadable;
        });
        is_readable
    }

    /// Records the result of reading the entry at `location`. Returns whether it is still there.
    pub fn record_read(&mut self, (checksum, location): Entry, error: Option<ErrorKind>) -> bool {
        let part = self.entries.find_part(checksum);
        let Some(part) = part.filter(|part| part.location == location) else {
            return false;
        };
        self.dropped_count += u64::from(error.is_some() && !part.is_unreadable);
        (self.entries).update_part(checksum, |part| part.is_unreadable = error.is_some());
        if error.is_some_and(is_corruption) {
            self.entries.remove_part(checksum);
            self.files.invalidate_index(location.file);
        }
        true
    }

    pub fn find_readable_location(&self, checksum: Checksum) -> Option<Location> {
        let part = self.entries.find_part(checksum)?;
        (!part.is_unreadable).then_some(part.location)
    }

    pub fn find_location(&self, checksum: Checksum) -> Option<Location> {
        Some(self.entries.find_part(checksum)?.location)
    }

    pub fn get_usage(&self) -> Usage {
        Usage {
            part_count: self.entries.count_entries(),
            file_count: self.files.count_files(),
            disk_bytes: self.files.get_disk_bytes(),
            dropped_count: self.dropped_count,
        }
    }

    pub fn begin_collection(&mut self) {
        self.generation = (self.generation + 1) % GENERATION_COUNT;
    }
}

impl Store {
    /// Returns all checksums in the order of their bytes on the disk. It performs no I/O.
    pub fn list_checksums(&self) -> Vec<Checksum> {
        let newest_first = self.list_older_parts(&mut ScanCursor::default(), usize::MAX);
        Vec::from_iter(newest_first.into_iter().rev().map(|(checksum, _)| checksum))
    }

    /// Returns the checksums and the lengths of the last `max_count` parts before `cursor`, last
    /// first, and moves `cursor` to the oldest of them. Each call is a pass over the whole index.
    pub fn list_older_parts(
        &self,
        cursor: &mut ScanCursor,
        max_count: usize,
    ) -> Vec<(Checksum, u32)> {
        let (mut entries, mut first_excluded) = (Vec::<Entry>::new(), None);
        let keep_newest = |entries: &mut Vec<Entry>| {
            let order = |first: &Entry, second: &Entry| second.1.cmp(&first.1);
            let (_, &mut (_, first_excluded), _) = entries.select_nth_unstable_by(max_count, order);
            entries.truncate(max_count);
            first_excluded
        };
        self.retain_entries(|checksum, IndexedPart { location, .. }| {
            if Some(location) > first_excluded && cursor.0.is_none_or(|end| location < end) {
                entries.push((checksum, location));
                if entries.len() > max_count.saturating_mul(2) {
                    first_excluded = Some(keep_newest(&mut entries));
                }
            }
            true
        });
        entries.sort_unstable_by_key(|&(_, location)| std::cmp::Reverse(location));
        entries.truncate(max_count);
        cursor.0 = entries.last().map(|&(_, location)| location).or(cursor.0);
        let describe_part = |(checksum, location): Entry| (checksum, location.length);
        entries.into_iter().map(describe_part).collect()
    }

    /// Returns the indices in `checksums`, ascending, for which [`Self::contains`] is false. In a large
    /// store it is many times faster than that, and uses several cores.
    pub fn find_missing_parts(&self, checksums: impl IntoIterator<Item = Checksum>) -> Vec<u32> {
        let part_count = self.get_usage().part_count;
        let (thread_count, mut missing) = (choose_thread_count(part_count), Vec::new());
        visit_in_groups(checksums, part_count, |partitions| {
            let lists = map_in_parallel(partitions, thread_count, |partitions| {
                let mut missing = Vec::new();
                visit_in_batches(partitions, |batch| {
                    let index = self.index.read();
                    for run in batch.chunk_by(have_same_shard) {
                        index.entries.prefetch_shard(run[0].0, run.len());
                        let absent = run.iter().filter(|(checksum, _)| {
                            index.find_readable_location(*checksum).is_none()
                        });
                        missing.extend(absent.map(|&(_, position)| position));
                    }
                });
                missing
            });
            missing.extend(lists.into_iter().flatten());
        });
        missing.sort_unstable();
        missing
    }

    /// Protects the entries of `live` from the current collection. Calls `report_missing` with each
    /// checksum that has no readable copy.
    pub(crate) fn mark_entries(
        &self,
        live: impl IntoIterator<Item = Checksum>,
        mut report_missing: impl FnMut(Checksum),
    ) {
        visit_in_groups(live, self.get_usage().part_count, |partitions| {
            visit_in_batches(partitions, |batch| {
                let mut index = self.index.write();
                for run in batch.chunk_by(have_same_shard) {
                    index.entries.prefetch_shard(run[0].0, run.len());
                    let absent = run
                        .iter()
                        .filter(|(checksum, _)| !index.mark_entry(*checksum));
                    absent.for_each(|&(checksum, _)| report_missing(checksum));
                }
                RwLockWriteGuard::unlock_fair(index);
            });
        });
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

    /// Gives new offsets to those of `entries` that a write has not moved to another file.
    pub(crate) fn relocate_entries(&self, entries: &[Entry]) {
        for batch in entries.chunks(SCAN_BATCH_ENTRIES) {
            let mut index = self.index.write();
            for &(checksum, location) in batch {
                index.entries.update_part(checksum, |part| {
                    if part.location.file == location.file {
                        part.location = location;
                    }
                });
            }
            RwLockWriteGuard::unlock_fair(index);
        }
    }

    /// Removes the entries whose bytes are gone, and counts them as dropped.
    pub(crate) fn drop_entries(&self, is_gone: impl Fn(Location) -> bool) {
        let mut removed_count = 0;
        self.retain_entries(|_, part| {
            removed_count += u64::from(is_gone(part.location));
            !is_gone(part.location)
        });
        self.index.write().dropped_count += removed_count;
    }

    /// Removes the entries that the current collection has not marked, and that were written before
    /// the previous one. Returns the size of the remaining entries of each file.
    pub(crate) fn remove_garbage(&self) -> BTreeMap<FileId, u64> {
        let generation = self.index.read().generation;
        let live_generations = [generation, get_previous_generation(generation)];
        let mut live_bytes = BTreeMap::new();
        self.retain_entries(|_, part| {
            let is_live = live_generations.contains(&part.generation);
            if is_live {
                *live_bytes.entry(part.location.file).or_default() +=
                    u64::from(part.location.length) + HEADER_BYTES as u64;
            }
            is_live
        });
        live_bytes
    }

    /// `is_kept` runs under the lock. Entries that are added meanwhile may not be visited.
    fn retain_entries(&self, mut is_kept: impl FnMut(Checksum, IndexedPart) -> bool) {
        let mut first_shard = 0;
        while first_shard < SHARD_COUNT {
            let mut index = self.index.write();
            let entries = &mut index.entries;
            first_shard = (entries.retain_parts(first_shard, SCAN_BATCH_ENTRIES, &mut is_kept)).end;
            RwLockWriteGuard::unlock_fair(index);
        }
    }
}

fn get_previous_generation(generation: u8) -> u8 {
    (generation + GENERATION_COUNT - 1) % GENERATION_COUNT
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering},
        thread,
    };

    use super::*;
    use crate::Options;

    #[test]
    fn passes_over_the_index_keep_the_entries_of_concurrent_writes() {
        let directory = tempfile::tempdir().unwrap();
        let options = Options {
            sync: false,
            ..Options::default()
        };
        let store = Store::open(directory.path(), options).unwrap();
        let parts = Vec::from_iter((0..4 * SCAN_BATCH_ENTRIES).map(|index| {
            let bytes = index.to_le_bytes();
            (Checksum::compute(&bytes), bytes)
        }));
        store.put_all(&parts).unwrap();
        (0..2).for_each(|_| store.index.write().begin_collection());
        let is_written = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                (parts.chunks(64).step_by(2)).for_each(|chunk| store.put_all(chunk).unwrap());
                is_written.store(true, Ordering::Release);
            });
            while !is_written.load(Ordering::Acquire) {
                store.remove_garbage();
            }
        });
        store.remove_garbage();
        for (index, (checksum, _)) in parts.iter().enumerate() {
            assert_eq!(store.contains(*checksum), index / 64 % 2 == 0);
        }
    }
}
