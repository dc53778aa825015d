//! Appends parts to a file. Concurrent writes share one fsync.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    sync::Arc,
};

use livetier_timeline::{Checksum, MAX_PART_BYTES};
use parking_lot::Mutex;

use crate::{
    Store,
    files::WriteLease,
    format::{self, Entry, FileId, HEADER_BYTES, Location},
    space::Reservation,
};

/// Copying a part of this size takes about as long as a system call of its own.
const MAX_COPIED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Writer {
    current: Mutex<Option<Arc<OpenFile>>>,
}

struct OpenFile {
    id: FileId,
    file: File,
    written: Mutex<Written>,
    /// The number of durable entries. It is `None` after a failed fsync: the kernel has then dropped
    /// the dirty pages, and a later fsync would succeed without writing them.
    synced_count: Mutex<Option<usize>>,
    lease: WriteLease,
}

#[derive(Default)]
struct Written {
    entries: Vec<Entry>,
    length: u64,
}

impl Writer {
    /// Writes `parts`, and indexes them once they are durable.
    pub fn append_parts(
        &self,
        store: &Store,
        parts: &[(Checksum, impl AsRef<[u8]>)],
        reservation: Option<Reservation>,
    ) -> io::Result<()> {
        if parts.is_empty() {
            return Ok(());
        }
        let mut current = self.current.lock();
        let file = match current.take() {
            Some(file) if file.verify_path(store)? => file,
            _ => OpenFile::create(store)?,
        };
        let length = file.written.lock().length + format::compute_stored_bytes(parts);
        store.index.write().files.resize_file(file.id, length);
        drop(reservation);
        let entries = file.write_parts(parts)?;
        let is_full = length >= store.options.file_bytes;
        *current = (!is_full).then(|| file.clone());
        drop(current);

        let result = if is_full {
            file.seal(store)
        } else {
            file.sync_entries(store)
        };
        let result = result.and_then(|()| {
            let message = || {
                format!(
                    "part file {} was removed or truncated during a write",
                    file.id
                )
            };
            file.verify_path(store)?
                .then_some(())
                .ok_or_else(|| io::Error::other(message()))
        });
        match result {
            Ok(()) => store.index.write().insert_entries(&entries),
            Err(_) => drop(self.current.lock().take_if(|current| current.id == file.id)),
        }
        result
    }

    /// Seals the current file if it `is_selected`, so that it can be compacted.
    pub fn seal_file_if(
        &self,
        store: &Store,
        is_selected: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        let file = self.current.lock().take_if(|file| is_selected(file.id));
        file.map_or(Ok(()), |file| file.seal(store))
    }
}

impl OpenFile {
    fn create(store: &Store) -> io::Result<Arc<Self>> {
        let (id, lease) = store.index.write().files.allocate_file();
        let file = File::create_new(id.to_data_path(&store.directory))?;
        // An index file that outlived an earlier data file of this number must not seal this one.
        File::create(id.to_index_path(&store.directory))?;
        if store.options.sync {
            File::open(&store.directory)?.sync_all()?;
        }
        Ok(Arc::new(Self {
            id,
            file,
            written: Mutex::default(),
            synced_count: Mutex::new(Some(0)),
            lease,
        }))
    }

    /// Returns whether a restart would find all that was written. Otherwise it drops the entries
    /// that are gone: writes to a removed or truncated file succeed, but cannot be read again.
    fn verify_path(&self, store: &Store) -> io::Result<bool> {
        let expected_length = self.written.lock().length;
        let (length, is_same_file) = match fs::metadata(self.id.to_data_path(&store.directory)) {
            Ok(metadata) => (
                metadata.len(),
                metadata.ino() == self.file.metadata()?.ino(),
            ),
            Err(error) if error.kind() == ErrorKind::NotFound => (0, false),
            Err(error) => return Err(error),
        };
        if length < expected_length {
            store.drop_entries(|location| {
                location.file == self.id && location.get_end_offset() > length
            });
            // The file may return, as when it was only renamed.
            store.index.write().files.begin_loading(self.id);
            return Ok(false);
        }
        Ok(is_same_file && store.index.read().files.is_leased_by(self.id, &self.lease))
    }

    fn write_parts(&self, parts: &[(Checksum, impl AsRef<[u8]>)]) -> io::Result<Vec<Entry>> {
        let mut written = self.written.lock();
        let (mut entries, mut end_offset) = (Vec::with_capacity(parts.len()), written.length);
        // The headers and small parts that end at `end_offset`, and have not been written yet.
        let mut buffer = Vec::new();
        let write_before = |bytes: &[u8], end_offset| {
            (self.file).write_all_at(bytes, end_offset - bytes.len() as u64)
        };
        for (checksum, bytes) in parts {
            let (bytes, offset) = (bytes.as_ref(), end_offset + HEADER_BYTES as u64);
            if bytes.len() > MAX_PART_BYTES as usize {
                let message = format!("a part of {} bytes exceeds {MAX_PART_BYTES}", bytes.len());
                return Err(io::Error::other(message));
            }
            let location = Location {
                file: self.id,
                offset: offset.try_into().map_err(io::Error::other)?,
                length: bytes.len() as u32,
            };
            end_offset = location.get_end_offset();
            buffer.extend(format::encode_header(*checksum, location.length));
            if bytes.len() <= MAX_COPIED_BYTES {
                buffer.extend_from_slice(bytes);
            } else {
                write_before(&buffer, offset)?;
                buffer.clear();
                write_before(bytes, end_offset)?;
            }
            entries.push((*checksum, location));
        }
        write_before(&buffer, end_offset)?;
        written.length = end_offset;
        written.entries.extend_from_slice(&entries);
        Ok(entries)
    }

    /// Makes all entries that were written before this call durable.
    fn sync_entries(&self, store: &Store) -> io::Result<()> {
        if !store.options.sync {
            return Ok(());
        }
        let required_count = self.written.lock().entries.len();
        let mut synced_count = self.synced_count.lock();
        let create_error = || io::Error::other(format!("an fsync of part file {} failed", self.id));
        if synced_count.ok_or_else(create_error)? < required_count {
            let written_count = self.written.lock().entries.len();
            *synced_count = None;
            self.file.sync_data()?;
            *synced_count = Some(written_count);
        }
        Ok(())
    }

    fn seal(&self, store: &Store) -> io::Result<()> {
        self.sync_entries(store)?;
        format::write_index(&store.directory, self.id, &self.written.lock().entries);
        Ok(())
    }
}
