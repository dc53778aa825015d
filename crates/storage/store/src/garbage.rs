//! Reclaims the space of parts to which no record refers.

use std::{
    collections::HashSet,
    io::{self, ErrorKind},
    time::Duration,
};

use livetier_timeline::Checksum;

use crate::{Store, format};

/// Limits the compactions of one collection, which delay the next collection.
const MAX_COMPACTED_BYTES: u64 = 1 << 30;

/// Collections are this far apart for each stored part. One takes about 150 ns for each, so they use
/// about 1% of a core whatever the store holds.
const INTERVAL_PER_PART: Duration = Duration::from_micros(16);

impl Store {
    /// Whether [`Self::collect_garbage`] is worth its time, `elapsed` after the previous call. It
    /// always is if the space would not last for as many writes again.
    pub fn is_collection_due(&self, elapsed: Duration) -> bool {
        let (usage, collected_bytes) = (self.get_usage(), *self.collected_disk_bytes.lock());
        let Some(collected_bytes) = collected_bytes else {
            return true;
        };
        let added_bytes = usage.disk_bytes.saturating_sub(collected_bytes);
        elapsed >= INTERVAL_PER_PART.mul_f64(usage.part_count as f64)
            || self.is_full()
            || !(self.get_free_bytes()).is_ok_and(|free_bytes| free_bytes > added_bytes)
    }

    /// Removes the parts that `list_live` does not return, and deletes the files that become empty.
    /// Files that stay partly garbage, as when streams have different windows, are compacted.
    ///
    /// A part that was written since the previous call began is kept. Call this from one thread,
    /// every few seconds. An error in one file does not keep the others from being reclaimed.
    pub fn collect_garbage<I: IntoIterator<Item = Checksum>>(
        &self,
        list_live: impl FnOnce() -> I,
    ) -> io::Result<()> {
        let mut result = self.reconcile_files();
        let _guard = self.maintenance.lock();
        self.index.write().begin_collection();
        self.mark_live_parts(list_live());

        // The pass over the index can miss new entries of any other file.
        let closed_files = self.index.read().files.list_closed_files();
        let live_bytes = self.remove_garbage();
        let is_full = self.is_full();
        let mut files = self
            .index
            .write()
            .files
            .select_reclaimable_files(&live_bytes, is_full);
        result = result
            .and(self.seal_files(|file| self.index.read().files.is_file_sparse(file, is_full)));

        files.retain(|file| closed_files.contains(&file.file));
        files.sort_by_key(|file| file.live_bytes);
        let mut compacted_bytes = 0;
        files.retain(|file| {
            compacted_bytes += file.live_bytes;
            compacted_bytes <= MAX_COMPACTED_BYTES
        });

        let sparse_files = files.iter().filter(|file| file.live_bytes > 0);
        let mut entries = self.list_entries(&sparse_files.map(|file| file.file).collect());
        for file in files.into_iter().map(|file| file.file) {
            let entries = entries.remove(&file).unwrap_or_default();
            let reclaimed = self.reclaim_file(file, &entries);
            // The next collection then has the blocks for its first batch.
            if reclaimed.as_ref().is_err_and(is_out_of_blocks) {
                result = result.and(format::deallocate_garbage(&self.directory, file, &entries));
            }
            result = result.and(reclaimed);
        }
        let is_finished = result.is_ok() && compacted_bytes <= MAX_COMPACTED_BYTES;
        *self.collected_disk_bytes.lock() = is_finished.then(|| self.get_usage().disk_bytes);
        result
    }

    fn mark_live_parts(&self, live: impl IntoIterator<Item = Checksum>) {
        let dropped_count = self.get_usage().dropped_count;
        let mut missing = self.has_unloaded_files().then(HashSet::new);
        self.mark_entries(live, |checksum| {
            if let Some(missing) = &mut missing {
                missing.insert(checksum);
            }
        });
        // An entry that was dropped after its lookup may be in an unloaded file too.
        if let Some(missing) = missing.filter(|_| self.get_usage().dropped_count == dropped_count) {
            self.abandon_redundant_files(&missing);
        }
    }

    /// The unread remainder of a file is kept until no live part can depend on it.
    fn abandon_redundant_files(&self, missing: &HashSet<Checksum>) {
        let parts = self.index.write().files.unlocated_parts.take();
        let mut parts = parts.unwrap_or_else(|| missing.iter().copied().collect());
        parts.retain(|checksum| missing.contains(checksum));
        let files = &mut self.index.write().files;
        if parts.is_empty() {
            files.abandon_loading();
        } else {
            files.unlocated_parts = Some(parts);
        }
    }
}

fn is_out_of_blocks(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
    )
}
