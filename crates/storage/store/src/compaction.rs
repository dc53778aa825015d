//! Removes the garbage from a file that still has live parts.
//!
//! A program that copies the directory lists it first. So with `keeps_file_names` a part stays under
//! the name of its file, unless the disk has no room for a second copy of that file's live parts.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use crate::{
    Store,
    format::{self, Entry, FileId, HEADER_BYTES, Location},
};

/// The replacement of a data file, until it is complete.
const TEMPORARY_NAME: &str = "compaction.tmp";

impl Store {
    /// Leaves only `entries` of `file`, which must be closed. They are ordered by offset.
    pub(crate) fn reclaim_file(&self, file: FileId, entries: &[Entry]) -> io::Result<()> {
        let live_bytes: u64 = entries.iter().map(count_entry_bytes).sum();
        if !self.options.keeps_file_names
            || entries.is_empty()
            || self.get_free_bytes()? < live_bytes
        {
            return self.move_entries(file, entries);
        }
        self.rewrite_file(file, entries)
            .inspect_err(|_| _ = self.remove_temporary_file())
    }

    pub(crate) fn remove_temporary_file(&self) -> io::Result<()> {
        remove_existing_file(&self.directory.join(TEMPORARY_NAME))
    }

    /// Replaces `file` atomically. Both versions have all live parts, so the directory needs no fsync.
    fn rewrite_file(&self, file: FileId, entries: &[Entry]) -> io::Result<()> {
        let temporary_path = self.directory.join(TEMPORARY_NAME);
        let mut output = File::create(&temporary_path)?;
        let (mut rewritten, mut batch, mut end_offset) = (Vec::new(), Vec::new(), 0);
        for (index, &(checksum, location)) in entries.iter().enumerate() {
            if let Some(bytes) = self.get(checksum)? {
                let offset = (end_offset + HEADER_BYTES as u64) as u32;
                let location = Location { offset, ..location };
                batch.extend(format::encode_header(checksum, location.length));
                batch.extend_from_slice(&bytes);
                end_offset = location.get_end_offset();
                rewritten.push((checksum, location));
            }
            // The fsync of a live part can wait for that of one batch.
            if batch.len() as u64 >= self.get_compaction_batch_bytes() || index + 1 == entries.len()
            {
                output.write_all(&batch)?;
                batch.clear();
                if self.options.sync {
                    output.sync_data()?;
                }
            }
        }
        let path = file.to_data_path(&self.directory);
        // Its blocks are then freed after the lock has been released.
        let _previous_version = File::open(&path)?;
        remove_existing_file(&file.to_index_path(&self.directory))?;
        let guard = self.file_replacement.write();
        fs::rename(temporary_path, path)?;
        self.relocate_entries(&rewritten);
        drop(guard);
        self.index.write().files.record_rewrite(file, end_offset);
        format::write_index(&self.directory, file, &rewritten);
        Ok(())
    }

    /// Moves `entries` out of `file` and deletes it. The file is truncated after each batch, from
    /// its end, so that a full disk needs space for only one batch.
    fn move_entries(&self, file: FileId, entries: &[Entry]) -> io::Result<()> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for entry @ &(checksum, location) in entries.iter().rev() {
            if batch_bytes + count_entry_bytes(entry) > self.get_compaction_batch_bytes() {
                self.bulk_writer.append_parts(self, &batch, None)?;
                (batch, batch_bytes) = (Vec::new(), 0);
                self.truncate_file(file, location.get_end_offset())?;
            }
            batch.extend(self.get(checksum)?.map(|bytes| (checksum, bytes)));
            batch_bytes += count_entry_bytes(entry);
        }
        self.bulk_writer.append_parts(self, &batch, None)?;
        self.delete_file(file)
    }

    fn truncate_file(&self, file: FileId, length: u64) -> io::Result<()> {
        let path = file.to_data_path(&self.directory);
        File::options().write(true).open(path)?.set_len(length)?;
        self.index.write().files.resize_file(file, length);
        Ok(())
    }

    fn delete_file(&self, file: FileId) -> io::Result<()> {
        remove_existing_file(&file.to_index_path(&self.directory))?;
        remove_existing_file(&file.to_data_path(&self.directory))?;
        self.index.write().files.remove_file(file);
        Ok(())
    }
}

fn count_entry_bytes((_, location): &Entry) -> u64 {
    u64::from(location.length) + HEADER_BYTES as u64
}

fn remove_existing_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
