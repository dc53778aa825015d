//! Append-only files of parts, addressed by checksum.
//!
//! A checksum names one byte string, so racing uploads cannot replace each other, and every read is
//! verified. All methods that take or return bytes block on the disk. The file formats are
//! described in `docs/origin.md`.

mod bulk;
mod compaction;
mod directory;
mod files;
mod format;
mod garbage;
mod index;
mod space;
mod table;
mod upgrade;
mod writer;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::atomic::AtomicU64,
};

use bytes::Bytes;
use format::{FileId, Location};
use index::Index;
pub use index::ScanCursor;
use livetier_timeline::Checksum;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use writer::Writer;

/// The settings of a [`Store`].
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whether a write returns only when its bytes are on stable storage.
    pub sync: bool,
    /// A write that would take the files past this size fails with [`io::ErrorKind::StorageFull`].
    pub max_bytes: Option<u64>,
    /// The size at which a file is sealed. Space is reclaimed in whole files.
    pub file_bytes: u64,
    /// Whether a compaction leaves parts under the name of their file where it can, so that a copy of
    /// the directory has them all. Otherwise it merges sparse files.
    pub keeps_file_names: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            sync: true,
            max_bytes: None,
            file_bytes: 64 << 20,
            keeps_file_names: false,
        }
    }
}

/// The size of a [`Store`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub part_count: usize,
    pub file_count: usize,
    /// The size of all data files, garbage included.
    pub disk_bytes: u64,
    /// The corrupt or unreadable copies that reads, writes and compactions have found since opening.
    pub dropped_count: u64,
}

/// A directory of parts. Only one `Store` may use a directory at a time.
pub struct Store {
    directory: PathBuf,
    options: Options,
    index: RwLock<Index>,
    /// Held while files are loaded, compacted or deleted.
    maintenance: Mutex<()>,
    /// Keeps a read from pairing a location with another version of its file.
    file_replacement: RwLock<()>,
    /// The size of the files after the latest collection. `None` if that has left work undone.
    collected_disk_bytes: Mutex<Option<u64>>,
    /// The size of the latest write that was refused for lack of space.
    refused_bytes: AtomicU64,
    reserved_bytes: AtomicU64,
    log_reserve_bytes: AtomicU64,
    scan_corruption_count: Mutex<u64>,
    live_writer: Writer,
    /// Has its own file, so that the fsync of a live part never includes bulk data.
    bulk_writer: Writer,
}

/// The address of one copy, which can be read without any lock of its [`Store`].
pub struct StoredCopy {
    path: PathBuf,
    checksum: Checksum,
    location: Location,
}

impl StoredCopy {
    /// Returns the verified bytes. After an error, [`Store::get`] finds a copy that has moved, and
    /// drops one that is corrupt.
    pub fn read_bytes(&self) -> io::Result<Bytes> {
        format::read_part(&File::open(&self.path)?, self.checksum, self.location)
    }
}

impl Store {
    /// Opens or creates `directory`. Torn and corrupt entries of unsealed files are dropped. A file
    /// with an I/O error is kept for [`Self::reconcile_files`].
    pub fn open(directory: &Path, options: Options) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        upgrade::convert_directory(directory)?;
        let store = Self {
            directory: directory.into(),
            options,
            index: RwLock::default(),
            maintenance: Mutex::default(),
            file_replacement: RwLock::default(),
            collected_disk_bytes: Mutex::default(),
            refused_bytes: AtomicU64::default(),
            reserved_bytes: AtomicU64::default(),
            log_reserve_bytes: AtomicU64::default(),
            scan_corruption_count: Mutex::default(),
            live_writer: Writer::default(),
            bulk_writer: Writer::default(),
        };
        // The next compaction replaces a file that cannot be removed.
        _ = store.remove_temporary_file();
        store.load_directory()?;
        Ok(store)
    }

    /// Stores `bytes`, whose checksum must be `checksum`, unless an intact copy is stored already.
    pub fn put(&self, checksum: Checksum, bytes: &[u8]) -> io::Result<()> {
        self.put_all(&[(checksum, bytes)])
    }

    /// Does the same as [`Self::put`] for each of `parts`, with one fsync.
    pub fn put_all(&self, parts: &[(Checksum, impl AsRef<[u8]>)]) -> io::Result<()> {
        // A pass over the index can take its lock between any two uses.
        let mut index = self.index.write();
        let is_indexed = Vec::from_iter(
            parts
                .iter()
                .map(|(checksum, _)| index.renew_entry(*checksum)),
        );
        drop(index);
        let absent = (parts.iter().zip(is_indexed)).filter(|((checksum, _), is_indexed)| {
            !(*is_indexed && self.has_intact_copy(*checksum))
        });
        let absent: Vec<_> = absent
            .map(|((checksum, bytes), _)| (*checksum, bytes))
            .collect();
        self.live_writer
            .append_parts(self, &absent, self.reserve_space(&absent)?)
    }

    /// Stores `parts` with one fsync, apart from the writes of [`Self::put`].
    pub fn put_bulk(&self, parts: &[(Checksum, Bytes)]) -> io::Result<()> {
        self.bulk_writer
            .append_parts(self, parts, self.reserve_space(parts)?)
    }

    /// Returns the verified bytes with `checksum`, or `None` if they are not stored.
    ///
    /// A corrupt copy returns an error once, and counts as not stored from then on. An unreadable
    /// copy may be the last one, so it is read again by each call until a write replaces it.
    pub fn get(&self, checksum: Checksum) -> io::Result<Option<Bytes>> {
        loop {
            let guard = self.file_replacement.read();
            let Some(location) = self.index.read().find_location(checksum) else {
                return Ok(None);
            };
            let file = File::open(location.file.to_data_path(&self.directory));
            drop(guard);
            let result = match file {
                Err(error) if is_resource_exhaustion(&error) => return Err(error),
                file => file.and_then(|file| {
                    if !format::is_header_intact(&file, checksum, location) {
                        self.retire_file(location.file);
                    }
                    format::read_part(&file, checksum, location)
                }),
            };
            let error = result.as_ref().err().map(io::Error::kind);
            // If the entry has changed, garbage collection moved or deleted it during the read.
            if self.index.write().record_read((checksum, location), error) || result.is_ok() {
                return result.map(Some);
            }
        }
    }

    /// Whether a copy is indexed, and not known to be unreadable. It performs no I/O.
    pub fn contains(&self, checksum: Checksum) -> bool {
        self.index.read().find_readable_location(checksum).is_some()
    }

    /// Removes the `parts` for which [`Self::contains`] holds, with one use of the lock.
    pub fn retain_missing<T>(&self, parts: &mut Vec<T>, get_checksum: impl Fn(&T) -> Checksum) {
        let index = self.index.read();
        parts.retain(|part| index.find_readable_location(get_checksum(part)).is_none());
    }

    /// Whether the files can hold a copy, also one that cannot be read now. It performs no I/O.
    pub fn may_contain(&self, checksum: Checksum) -> bool {
        let index = self.index.read();
        index.find_location(checksum).is_some() || index.files.has_unloaded_files()
    }

    /// Returns the copy that [`Self::contains`] reports. It performs no I/O.
    pub fn find_copy(&self, checksum: Checksum) -> Option<StoredCopy> {
        let location = self.index.read().find_readable_location(checksum)?;
        let path = location.file.to_data_path(&self.directory);
        Some(StoredCopy {
            path,
            checksum,
            location,
        })
    }

    /// Returns the current size. It performs no I/O.
    pub fn get_usage(&self) -> Usage {
        self.index.read().get_usage()
    }

    /// Seals a file that cannot be scanned, and has the next collection move its parts.
    fn retire_file(&self, file: FileId) {
        self.index.write().files.require_compaction(file);
        if let Err(error) = self.seal_files(|id| id == file) {
            tracing::warn!(%file, %error, "cannot seal a part file with a corrupt header");
        }
    }

    fn seal_files(&self, is_selected: impl Fn(FileId) -> bool) -> io::Result<()> {
        let result = self.live_writer.seal_file_if(self, &is_selected);
        result.and(self.bulk_writer.seal_file_if(self, &is_selected))
    }

    fn has_intact_copy(&self, checksum: Checksum) -> bool {
        matches!(self.get(checksum), Ok(Some(_)))
    }
}

/// Whether `error` describes the process, and not the file.
fn is_resource_exhaustion(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)
    )
}
