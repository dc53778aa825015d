//! Reclaims the space of parts to which no record refers.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind},
};

use livetier_timeline::{Checksum, Stream, Timeline};

use crate::{
    Store,
    format::{Entry, FileId, HEADER_BYTES},
};

/// Limits the compactions of one collection, which delay the next collection.
const MAX_COMPACTED_BYTES: u64 = 1 << 30;

/// Returns the checksums of all loaded parts of `timeline`.
pub fn collect_checksums(timeline: &Timeline) -> HashSet<Checksum> {
    let parts = timeline.streams().flat_map(Stream::iter_parts);
    parts.map(|(_, part)| part.checksum).collect()
}

impl Store {
    /// Removes the parts that `list_live` does not return, and deletes the files that become empty.
    /// Files that stay partly garbage, as when streams have different windows, are compacted.
    ///
    /// A part that was written since the previous call began is kept. Call this from one thread,
    /// every few seconds. An error in one file does not keep the others from being reclaimed.
    pub fn collect_garbage(&self, list_live: impl FnOnce() -> HashSet<Checksum>) -> io::Result<()> {
        let mut result = self.reconcile_files();
        let _guard = self.maintenance.lock();
        self.index.lock().begin_collection();
        let live = list_live();
        self.abandon_redundant_files(&live);

        // The pass over the index can miss new entries of any other file.
        let closed_files = self.index.lock().files.list_closed_files();
        let live_bytes = self.remove_garbage(&live);
        let is_full = self.is_full();
        let mut files = self
            .index
            .lock()
            .files
            .select_reclaimable_files(&live_bytes, is_full);
        result = result
            .and(self.seal_files(|file| self.index.lock().files.is_file_sparse(file, is_full)));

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
            result = result.and(self.reclaim_file(file, entries.remove(&file).unwrap_or_default()));
        }
        result
    }

    /// The unread remainder of a file is kept until no live part can depend on it.
    fn abandon_redundant_files(&self, live: &HashSet<Checksum>) {
        if !self.has_unloaded_files() {
            return;
        }
        let parts = self.index.lock().files.unlocated_parts.take();
        let mut parts = parts.unwrap_or_else(|| live.iter().copied().collect());
        parts.retain(|&checksum| live.contains(&checksum) && !self.contains(checksum));
        let files = &mut self.index.lock().files;
        if parts.is_empty() {
            files.abandon_loading();
        } else {
            files.unlocated_parts = Some(parts);
        }
    }

    /// Moves `entries` out of `file` and deletes it. The file is truncated after each batch, from
    /// its end, so that a full disk needs space for only one batch.
    fn reclaim_file(&self, file: FileId, mut entries: Vec<Entry>) -> io::Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some((checksum, location)) = entries.pop() {
            let entry_bytes = u64::from(location.length) + HEADER_BYTES as u64;
            if batch_bytes + entry_bytes > self.get_compaction_batch_bytes() {
                self.bulk_writer.append_parts(self, &batch, None)?;
                (batch, batch_bytes) = (Vec::new(), 0);
                self.truncate_file(file, location.get_end_offset())?;
            }
            batch.extend(self.get(checksum)?.map(|bytes| (checksum, bytes)));
            batch_bytes += entry_bytes;
        }
        self.bulk_writer.append_parts(self, &batch, None)?;
        self.delete_file(file)
    }

    fn truncate_file(&self, file: FileId, length: u64) -> io::Result<()> {
        let path = file.to_data_path(&self.directory);
        File::options().write(true).open(path)?.set_len(length)?;
        self.index.lock().files.resize_file(file, length);
        Ok(())
    }

    fn delete_file(&self, file: FileId) -> io::Result<()> {
        let directory = &self.directory;
        for path in [file.to_index_path(directory), file.to_data_path(directory)] {
            match fs::remove_file(path) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.index.lock().files.remove_file(file);
        Ok(())
    }
}
