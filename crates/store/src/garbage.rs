//! Reclaims the space of parts to which no record refers.

use std::{collections::HashSet, io};

use livetier_timeline::{Checksum, Stream, Timeline};

use crate::{Store, format::FileId};

/// The size of one write during compaction.
const COMPACTION_BATCH_BYTES: usize = 4 << 20;

/// Returns the checksums of all loaded parts of `timeline`.
pub fn collect_checksums(timeline: &Timeline) -> HashSet<Checksum> {
    let parts = timeline.streams().flat_map(Stream::iter_parts);
    parts.map(|(_, part)| part.checksum).collect()
}

impl Store {
    /// Removes the parts that `list_live` does not return, and deletes the files that become empty.
    /// Files that stay mostly garbage, as when streams have different windows, are compacted.
    ///
    /// A part that was written since the previous call began is kept. Call this from one thread,
    /// every few seconds.
    pub fn collect_garbage(&self, list_live: impl FnOnce() -> HashSet<Checksum>) -> io::Result<()> {
        self.index.lock().begin_collection();
        let live = list_live();
        let files = self.index.lock().remove_garbage(&live);
        files
            .empty
            .into_iter()
            .try_for_each(|file| self.delete_file(file))?;
        self.live_writer.seal_sparse_file(self)?;
        self.bulk_writer.seal_sparse_file(self)?;
        files
            .sparse
            .into_iter()
            .try_for_each(|file| self.compact_file(file))
    }

    fn compact_file(&self, file: FileId) -> io::Result<()> {
        let index = self.index.lock();
        let entries: Vec<_> = index
            .iter_entries()
            .filter(|(_, location)| location.file == file)
            .collect();
        drop(index);
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for (checksum, location) in entries {
            batch.extend(self.get(checksum)?.map(|bytes| (checksum, bytes)));
            batch_bytes += location.length as usize;
            if batch_bytes >= COMPACTION_BATCH_BYTES {
                self.put_bulk(&batch)?;
                (batch, batch_bytes) = (Vec::new(), 0);
            }
        }
        self.put_bulk(&batch)?;
        self.delete_file(file)
    }
}
