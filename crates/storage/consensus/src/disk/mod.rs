//! The files of one replica.

mod log_file;
mod parity;
mod retained_logs;
mod retention;
mod scrub;

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use livetier_encoding::{decode_frame, encode_frame};
use livetier_upgrade::files::convert_file;
use parking_lot::Mutex;
use retention::RetainedSnapshots;
pub use scrub::StoredFile;
use serde::Serialize;

use crate::{
    LogId, LogWrite, Snapshot,
    page_files::{FileNumber, PageCatalog, PageManifest},
};

/// The format versions that can be read, newest first. A file's version is in its name, where no
/// corrupt block can change it. An older file is converted when it is read, and deleted once the
/// current one exists, so opening a directory needs no free space.
const VERSIONS: [u8; 3] = [3, 2, 1];
const LOG: &str = "log";
const SNAPSHOT: &str = "snapshot";
const PAGES_PREFIX: &str = "pages-";
const COMMIT: &str = "commit";
const EXCLUSIONS: &str = "exclusions";

/// The directory of one replica. Its reads and writes block on the disk.
#[derive(Debug)]
pub struct Disk {
    path: PathBuf,
    /// Holds the lock that keeps a second process out.
    directory: File,
    /// What this process last wrote, without the padding. `None` if it is unknown.
    log_stamp: Mutex<Option<FileStamp>>,
    /// The bytes that end at the length of `log_stamp`.
    log_suffix: Mutex<Vec<u8>>,
    /// What this process last read or wrote. `None` if it is unknown, or there is no such file.
    snapshot_stamp: Mutex<Option<FileStamp>>,
    /// Those of the snapshot's page files. Each write of the log checks the first, and moves it back.
    page_stamps: Mutex<VecDeque<(FileNumber, FileStamp)>>,
    /// Locked while a snapshot is read or written.
    pages: Mutex<StoredPages>,
    is_snapshot_lost: AtomicBool,
}

#[derive(Debug, Default)]
struct StoredPages {
    catalog: PageCatalog,
    stamps: BTreeMap<FileNumber, FileStamp>,
    retained: RetainedSnapshots,
}

/// Changes when another program replaces or truncates a file.
#[derive(Clone, Copy, Debug, PartialEq)]
struct FileStamp {
    inode: u64,
    length: u64,
}

impl Disk {
    /// Opens or creates the directory at `path`, and locks it.
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let directory = File::open(path)?;
        directory.try_lock().map_err(|error| {
            io::Error::other(format!("another process uses the directory: {error}"))
        })?;
        for entry in fs::read_dir(path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let version = name
                .strip_prefix("log.v")
                .or(name.strip_prefix("snapshot.v"))
                .and_then(|version| version.parse::<u64>().ok());
            if version.is_some_and(|version| !VERSIONS.map(u64::from).contains(&version)) {
                let message = format!("file {name} does not have format version 1, 2 or 3");
                return Err(io::Error::new(ErrorKind::Unsupported, message));
            }
            if name.starts_with("new-") {
                fs::remove_file(path.join(name))?;
            }
        }
        let disk = Self {
            path: path.into(),
            directory,
            log_stamp: Mutex::default(),
            log_suffix: Mutex::default(),
            snapshot_stamp: Mutex::default(),
            page_stamps: Mutex::default(),
            pages: Mutex::default(),
            is_snapshot_lost: AtomicBool::new(false),
        };
        *disk.snapshot_stamp.lock() = disk.read_stamp(SNAPSHOT)?;
        Ok(disk)
    }

    /// Returns the contents of the log file, which are empty if it does not exist.
    pub fn read_log(&self) -> io::Result<Vec<u8>> {
        Ok(self.read_converted(LOG)?.unwrap_or_default())
    }

    /// Returns the snapshot, or an earlier one if it is absent, corrupt or incomplete.
    pub fn read_snapshot(&self) -> io::Result<Option<Snapshot>> {
        if let Some(encoded) = self.read_converted(SNAPSHOT)? {
            match self.decode_snapshot(encoded)? {
                None => tracing::warn!("the snapshot is corrupt, or lacks a page file"),
                snapshot => return Ok(snapshot),
            }
        }
        let snapshot = self.read_retained_snapshot()?;
        if let Some(Snapshot { last, .. }) = snapshot {
            tracing::warn!(last.index, "an earlier snapshot replaces the latest");
            self.is_snapshot_lost.store(true, Ordering::Relaxed);
        }
        Ok(snapshot)
    }

    /// Returns the entry that [`Self::write_commit`] stored, unless its file is absent or corrupt.
    pub fn read_commit(&self) -> io::Result<Option<LogId>> {
        let encoded = self.read_converted(COMMIT)?.unwrap_or_default();
        Ok(decode_frame(&mut &encoded[..]))
    }

    /// Stores an applied entry for [`crate::Replica::restore_commit`]. Losing it is safe.
    pub fn write_commit(&self, applied: LogId, should_sync: bool) -> io::Result<()> {
        self.overwrite_frame(COMMIT, &applied, should_sync)?;
        self.remove_old_versions(COMMIT)
    }

    /// Returns what [`Self::write_exclusions`] stored. An absent or corrupt file excludes no peer.
    pub fn read_exclusions(&self) -> io::Result<[bool; 3]> {
        let encoded = self.read_converted(EXCLUSIONS)?.unwrap_or_default();
        Ok(decode_frame(&mut &encoded[..]).unwrap_or_default())
    }

    /// Stores [`crate::ReplicaStatus::is_excluded`] for [`crate::Replica::restore_exclusions`].
    pub fn write_exclusions(&self, is_excluded: [bool; 3]) -> io::Result<()> {
        self.overwrite_frame(EXCLUSIONS, &is_excluded, true)?;
        self.directory.sync_all()?;
        self.remove_old_versions(EXCLUSIONS)
    }

    /// Makes `write` durable. Fails if another program has deleted, replaced or truncated the log,
    /// or the snapshot that its entries follow.
    pub fn write_log(&self, write: &LogWrite) -> io::Result<()> {
        match write {
            LogWrite::Append(bytes) => self.append_to_log(bytes)?,
            LogWrite::Replace(bytes) => self.replace_log(bytes)?,
        }
        let expected = self.snapshot_stamp.lock();
        if expected.is_some() && self.read_stamp(SNAPSHOT)? != *expected {
            self.is_snapshot_lost.store(true, Ordering::Relaxed);
            return Err(create_modification_error(SNAPSHOT));
        }
        let mut stamps = self.page_stamps.lock();
        if let Some(&(number, stamp)) = stamps.front() {
            if self.read_stamp(&format_page_stem(number))? != Some(stamp) {
                self.is_snapshot_lost.store(true, Ordering::Relaxed);
                return Err(create_modification_error(&format_page_stem(number)));
            }
            stamps.rotate_left(1);
        }
        Ok(())
    }

    /// Replaces the snapshot atomically and durably. It writes only the pages that are not stored.
    pub fn write_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        let StoredPages {
            catalog,
            stamps,
            retained,
        } = &mut *self.pages.lock();
        let files = catalog.plan_files(&snapshot.pages, |number| {
            let stamp = self.read_stamp(&format_page_stem(number));
            stamp.is_ok_and(|stamp| stamp.is_some() && stamp.as_ref() == stamps.get(&number))
        });
        let mut encoded = snapshot.encode_without_pages();
        let page_bytes: usize = files.iter().map(|file| file.count_bytes()).sum();
        let required_bytes = parity::compute_stored_bytes(encoded.len() + page_bytes);
        if !self.has_free_bytes(required_bytes)? && retained.keep_newest(1) {
            self.remove_unused_files(retained)?;
        }
        // An attempt would take the last free blocks, and make writes of the log fail meanwhile.
        if !self.has_free_bytes(required_bytes)? {
            return Err(ErrorKind::StorageFull.into());
        }
        for file in files {
            let (number, stamp) = (file.compute_number(), Mutex::default());
            let stored = parity::append_parity(file.encode());
            self.replace_file(&format_page_stem(number), &stamp, &stored)?;
            stamps.extend(stamp.into_inner().map(|stamp| (number, stamp)));
            catalog.add_file(&file);
        }
        let manifest = catalog.create_manifest(&snapshot.pages);
        if !snapshot.pages.is_empty() {
            encode_frame(&manifest, &mut encoded);
        }
        let stored = parity::append_parity(encoded);
        self.replace_file(SNAPSHOT, &self.snapshot_stamp, &stored)?;
        stamps.retain(|number, _| manifest.files.binary_search(number).is_ok());
        *self.page_stamps.lock() = stamps.clone().into_iter().collect();
        self.is_snapshot_lost.store(false, Ordering::Relaxed);
        retained.add_snapshot(snapshot, manifest.files);
        if let Err(error) = self.link_snapshot(snapshot.last.index) {
            tracing::warn!(%error, "cannot link the snapshot, so a copy of the running origin can be incomplete");
        }
        if let Err(error) = self.remove_unused_files(retained) {
            tracing::warn!(%error, "cannot remove the files of an earlier snapshot");
        }
        Ok(())
    }

    /// Returns the size of the files of `snapshot`, if it shares no page with another.
    pub fn compute_snapshot_bytes(snapshot: &Snapshot) -> u64 {
        let page_bytes: usize = snapshot.pages.iter().map(|page| page.bytes.len()).sum();
        parity::compute_stored_bytes(snapshot.state.len() + page_bytes) as u64
    }

    /// The size of the snapshot's files. The next one is written beside them, and can need as much space.
    pub fn get_snapshot_bytes(&self) -> u64 {
        let page_bytes: u64 = self
            .page_stamps
            .lock()
            .iter()
            .map(|(_, stamp)| stamp.length)
            .sum();
        page_bytes + self.snapshot_stamp.lock().map_or(0, |stamp| stamp.length)
    }

    /// Whether the snapshot must be written again. [`Self::write_log`] can fail until then.
    pub fn is_snapshot_lost(&self) -> bool {
        self.is_snapshot_lost.load(Ordering::Relaxed)
    }

    fn decode_snapshot(&self, stored: Vec<u8>) -> io::Result<Option<Snapshot>> {
        let mut encoded = &parity::restore_frames(stored)[..];
        let (snapshot, manifest) = match Snapshot::decode_without_pages(&mut encoded) {
            Some((snapshot, 1..)) => (snapshot, decode_frame(&mut encoded)),
            decoded => return Ok(decoded.map(|(snapshot, _)| snapshot)),
        };
        let Some(manifest): Option<PageManifest> = manifest else {
            return Ok(None);
        };
        let mut stored = StoredPages::default();
        let pages = stored.catalog.load_pages(&manifest, |number| {
            let stem = format_page_stem(number);
            stored
                .stamps
                .extend(self.read_stamp(&stem)?.map(|stamp| (number, stamp)));
            Ok(ignore_absence(fs::read(self.get_path(&stem)))?.map(parity::restore_frames))
        })?;
        Ok(pages.map(|pages| {
            *self.page_stamps.lock() = stored.stamps.clone().into_iter().collect();
            *self.pages.lock() = stored;
            Snapshot { pages, ..snapshot }
        }))
    }

    fn has_free_bytes(&self, byte_count: usize) -> io::Result<bool> {
        let space = rustix::fs::fstatvfs(&self.directory)?;
        Ok(space.f_bavail * space.f_frsize >= byte_count as u64)
    }

    fn overwrite_frame(
        &self,
        stem: &str,
        value: &impl Serialize,
        should_sync: bool,
    ) -> io::Result<()> {
        let mut encoded = Vec::new();
        encode_frame(value, &mut encoded);
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.get_path(stem))?;
        match should_sync {
            true => write_synced(&file, &encoded),
            false => file.write_all(&encoded),
        }
    }

    fn get_path(&self, stem: &str) -> PathBuf {
        self.path.join(format_name(stem, VERSIONS[0]))
    }

    fn read_converted(&self, stem: &str) -> io::Result<Option<Vec<u8>>> {
        for version in VERSIONS {
            match ignore_absence(fs::read(self.path.join(format_name(stem, version))))? {
                Some(encoded) if version == VERSIONS[0] => return Ok(Some(encoded)),
                Some(encoded) => return Ok(Some(convert_file(stem, version, &encoded))),
                None => {}
            }
        }
        Ok(None)
    }

    fn remove_old_versions(&self, stem: &str) -> io::Result<()> {
        VERSIONS[1..].iter().try_for_each(|&version| {
            ignore_absence(fs::remove_file(self.path.join(format_name(stem, version)))).map(drop)
        })
    }

    fn read_stamp(&self, stem: &str) -> io::Result<Option<FileStamp>> {
        for name in VERSIONS.map(|version| format_name(stem, version)) {
            if let Some(metadata) = ignore_absence(fs::metadata(self.path.join(name)))? {
                return Ok(Some(metadata.into()));
            }
        }
        Ok(None)
    }

    fn replace_file(
        &self,
        stem: &str,
        stamp: &Mutex<Option<FileStamp>>,
        bytes: &[u8],
    ) -> io::Result<()> {
        let name = format_name(stem, VERSIONS[0]);
        let temporary_path = self.path.join(format!("new-{name}"));
        let write_and_rename = || -> io::Result<()> {
            let file = File::create(&temporary_path)?;
            write_synced(&file, bytes)?;
            let (metadata, mut stamp) = (file.metadata()?, stamp.lock());
            fs::rename(&temporary_path, self.get_path(stem))?;
            *stamp = Some(metadata.into());
            Ok(())
        };
        // A partial file would keep the last free blocks of a full disk.
        write_and_rename().inspect_err(|_| _ = fs::remove_file(&temporary_path))?;
        self.sync_directory()?;
        self.remove_old_versions(stem)
    }

    fn sync_directory(&self) -> io::Result<()> {
        if fs::metadata(&self.path)?.ino() != self.directory.metadata()?.ino() {
            let message = "another program has replaced the log's directory; restart the origin";
            return Err(io::Error::other(message));
        }
        self.directory.sync_all()
    }
}

impl From<Metadata> for FileStamp {
    fn from(metadata: Metadata) -> Self {
        Self {
            inode: metadata.ino(),
            length: metadata.len(),
        }
    }
}

fn format_page_stem(number: FileNumber) -> String {
    format_numbered_stem(PAGES_PREFIX, number)
}

fn format_numbered_stem(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:020}")
}

fn parse_numbered_name(prefix: &str, name: &str) -> Option<u64> {
    let number = name.strip_prefix(prefix)?.split('.').next()?.parse().ok()?;
    (name == format_name(&format_numbered_stem(prefix, number), VERSIONS[0])).then_some(number)
}

fn format_name(stem: &str, version: u8) -> String {
    format!("{stem}.v{version}")
}

fn create_modification_error(stem: &str) -> io::Error {
    let name = format_name(stem, VERSIONS[0]);
    io::Error::other(format!(
        "another program has deleted, replaced or truncated {name}"
    ))
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
    )
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn write_synced(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use livetier_encoding::append_frame;

    use super::*;
    use crate::{
        Entry,
        format::{LogRecord, decode_log},
    };

    fn list_names(directory: &Path) -> Vec<String> {
        let entries = fs::read_dir(directory).unwrap();
        let mut names: Vec<_> = entries
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .collect();
        names.sort();
        names
    }

    #[test]
    fn directory_in_use_or_of_another_version_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        let error = Disk::open(directory.path()).unwrap_err();
        assert!(error.to_string().contains("another process"));

        drop(disk);
        fs::write(directory.path().join("log.v4"), b"").unwrap();
        assert_eq!(
            Disk::open(directory.path()).unwrap_err().kind(),
            ErrorKind::Unsupported
        );
    }

    #[test]
    fn copies_with_a_suffix_are_ignored_and_kept() {
        let (directory, names) = (tempfile::tempdir().unwrap(), ["log.v1.bak", "snapshot.v3~"]);
        for name in names {
            fs::write(directory.path().join(name), "copy").unwrap();
        }
        Disk::open(directory.path()).unwrap();
        assert_eq!(list_names(directory.path()), names);
    }

    #[test]
    fn files_of_version_1_are_converted_and_kept_until_they_are_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let create_snapshot = |state: &'static str| Snapshot {
            last: LogId::default(),
            state: state.into(),
            pages: Vec::new(),
            branches: Vec::new(),
        };
        let create_entry = |payload: &'static str| Entry {
            term: 1,
            payload: payload.into(),
            branch: None,
        };
        let (mut log, mut snapshot) = (Vec::new(), Vec::new());
        for body in [&b"\x02\x01\x01\x00"[..], b"\x02\x02\x01\x05entry"] {
            append_frame(body, &mut log);
        }
        append_frame(b"\x00\x00\x05state", &mut snapshot);
        fs::write(directory.path().join("log.v1"), log).unwrap();
        fs::write(directory.path().join("snapshot.v1"), snapshot).unwrap();
        fs::write(directory.path().join("new-snapshot.v1"), "partial").unwrap();

        for expected_names in [
            &["log.v1", "snapshot.v1"][..],
            &["log.v3", "snapshot.v1"],
            &["log.v3", "snapshot-00000000000000000000.v3", "snapshot.v3"],
        ] {
            let disk = Disk::open(directory.path()).unwrap();
            assert_eq!(list_names(directory.path()), expected_names);
            let (log, snapshot) = (disk.read_log().unwrap(), disk.read_snapshot().unwrap());
            let entries = decode_log(&log).1.copy_entries_after(0, u64::MAX);
            assert_eq!(entries, ["", "\x01entry"].map(create_entry));
            assert_eq!(snapshot, Some(create_snapshot("\x01state")));
            match expected_names[0] {
                "log.v1" => disk.write_log(&LogWrite::Replace(log)).unwrap(),
                _ => disk.write_snapshot(&snapshot.unwrap()).unwrap(),
            }
        }
    }

    #[test]
    fn append_fails_after_another_program_has_changed_a_file() {
        let changes: [fn(&Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, "").unwrap(),
            |path| {
                let copy = path.with_file_name("copy");
                fs::copy(path, &copy).unwrap();
                fs::rename(copy, path).unwrap();
            },
        ];
        let directory = tempfile::tempdir().unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        let append = LogWrite::Append(b"entry".into());
        for name in ["log.v3", "snapshot.v3"] {
            for change_file in changes {
                disk.write_snapshot(&Snapshot::default()).unwrap();
                disk.write_log(&LogWrite::Replace(b"base".into())).unwrap();
                disk.write_log(&append).unwrap();
                change_file(&directory.path().join(name));
                disk.write_log(&append).unwrap_err();
                assert_eq!(disk.is_snapshot_lost(), name == "snapshot.v3");
            }
        }
    }

    fn create_paged_snapshot(seeds: impl IntoIterator<Item = u8>) -> Snapshot {
        let create_page = |seed| {
            let (id, bytes) = ([seed; 16], vec![seed; 1000].into());
            std::sync::Arc::new(livetier_encoding::Blob { id, bytes })
        };
        Snapshot {
            pages: seeds.into_iter().map(create_page).collect(),
            ..Snapshot::default()
        }
    }

    /// Returns the path and the inode of each page file, and how many pages it has, fewest first.
    fn list_page_files(directory: &Path) -> Vec<(u64, PathBuf, u64)> {
        let names = list_names(directory).into_iter();
        let paths =
            (names.filter(|name| name.starts_with(PAGES_PREFIX))).map(|name| directory.join(name));
        let mut files = Vec::from_iter(paths.map(|path| {
            let metadata = fs::metadata(&path).unwrap();
            (
                parity::restore_frames(fs::read(&path).unwrap()).len() as u64 / 1000,
                path,
                metadata.ino(),
            )
        }));
        files.sort();
        files
    }

    #[test]
    fn page_is_written_once_and_moves_only_from_a_sparse_file() {
        let (directory, mut previous_files) = (tempfile::tempdir().unwrap(), Vec::new());
        for (seeds, page_counts, kept_count) in [
            (0..10, &[10][..], 0),
            (5..12, &[2, 10], 1),
            (6..13, &[2, 5], 1),
            (0..0, &[], 0),
        ] {
            let snapshot = create_paged_snapshot(seeds.clone().chain(seeds));
            let disk = Disk::open(directory.path()).unwrap();
            disk.read_snapshot().unwrap();
            disk.write_snapshot(&snapshot).unwrap();
            assert_eq!(disk.read_snapshot().unwrap(), Some(snapshot));
            let files = list_page_files(directory.path());
            assert!(files.iter().map(|(count, ..)| count).eq(page_counts));
            let kept_files = files.iter().filter(|file| previous_files.contains(*file));
            assert_eq!(kept_files.count(), kept_count);
            previous_files = files;
        }
    }

    #[test]
    fn changed_page_file_invalidates_the_snapshot_until_it_is_written_again() {
        let changes: [fn(&Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, "").unwrap(),
            |path| fs::write(path, &fs::read(path).unwrap()[..1032]).unwrap(),
        ];
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_paged_snapshot(0..3));
        let disk = Disk::open(directory.path()).unwrap();
        for change_file in changes {
            disk.write_snapshot(&snapshot).unwrap();
            disk.write_log(&LogWrite::Replace(b"base".into())).unwrap();
            assert_eq!(disk.read_snapshot().unwrap().as_ref(), Some(&snapshot));
            change_file(&list_page_files(directory.path())[0].1);
            disk.write_log(&LogWrite::Append(b"entry".into()))
                .unwrap_err();
            assert!(disk.is_snapshot_lost());
            assert_eq!(disk.read_snapshot().unwrap(), None);
        }
    }

    /// Each snapshot has other pages than its predecessor.
    fn write_numbered_snapshot(disk: &Disk, index: u8) -> Snapshot {
        let mut snapshot = create_paged_snapshot([index]);
        snapshot.last.index = index.into();
        disk.write_snapshot(&snapshot).unwrap();
        snapshot
    }

    #[test]
    fn copy_of_the_listed_files_has_a_snapshot_although_later_ones_were_written() {
        let (directory, backup) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let disk = Disk::open(directory.path()).unwrap();
        for index in 1..40 {
            write_numbered_snapshot(&disk, index);
        }
        let expected = write_numbered_snapshot(&disk, 40);
        let names = list_names(directory.path());
        assert_eq!(names.len(), 2 * 16 + 1);
        for index in 41..56 {
            write_numbered_snapshot(&disk, index);
        }
        for name in names
            .iter()
            .filter(|name| directory.path().join(name).exists())
        {
            fs::copy(directory.path().join(name), backup.path().join(name)).unwrap();
        }
        let restored = Disk::open(backup.path()).unwrap();
        assert_eq!(restored.read_snapshot().unwrap(), Some(expected));
        assert!(restored.is_snapshot_lost());
    }

    #[test]
    fn corrupt_file_is_found_and_written_again() {
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_paged_snapshot(0..3));
        let (disk, mut log) = (Disk::open(directory.path()).unwrap(), Vec::new());
        append_frame(b"entry", &mut log);
        disk.write_snapshot(&snapshot).unwrap();
        disk.write_log(&LogWrite::Replace(log.clone())).unwrap();
        let page_path = list_page_files(directory.path()).remove(0).1;
        for path in [page_path, disk.get_path(SNAPSHOT), disk.get_path(LOG)] {
            let verify_files = || {
                disk.list_files()
                    .into_iter()
                    .for_each(|file| _ = disk.verify_file(file))
            };
            verify_files();
            assert!(!disk.is_snapshot_lost());
            disk.write_log(&LogWrite::Append(log.clone())).unwrap();
            let mut bytes = fs::read(&path).unwrap();
            bytes[17] ^= 1;
            fs::write(&path, bytes).unwrap();
            verify_files();
            if path == disk.get_path(LOG) {
                disk.write_log(&LogWrite::Append(log.clone())).unwrap_err();
            } else {
                assert!(disk.is_snapshot_lost());
                disk.write_snapshot(&snapshot).unwrap();
                assert_eq!(disk.read_snapshot().unwrap().as_ref(), Some(&snapshot));
            }
        }
    }

    #[test]
    fn snapshot_with_a_bad_sector_in_each_file_is_read_and_then_written_again() {
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_paged_snapshot(0..200));
        let disk = Disk::open(directory.path()).unwrap();
        disk.write_snapshot(&snapshot).unwrap();
        let page_path = list_page_files(directory.path()).remove(0).1;
        let paths = [page_path, disk.get_path(SNAPSHOT)];
        let expected = paths.each_ref().map(|path| fs::read(path).unwrap());
        drop(disk);
        for (path, mut bytes) in paths.iter().zip(expected.clone()) {
            bytes[..4096].fill(0);
            fs::write(path, bytes).unwrap();
        }
        let disk = Disk::open(directory.path()).unwrap();
        assert_eq!(disk.read_snapshot().unwrap().as_ref(), Some(&snapshot));
        (disk.list_files().into_iter()).for_each(|file| _ = disk.verify_file(file));
        assert!(disk.is_snapshot_lost());
        disk.write_snapshot(&snapshot).unwrap();
        assert!(paths.map(|path| fs::read(path).unwrap()) == expected);
    }

    #[test]
    fn log_has_blocks_for_further_entries() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        disk.write_log(&LogWrite::Replace(b"base".into())).unwrap();
        disk.write_log(&LogWrite::Append(b"entry".into())).unwrap();
        let metadata = fs::metadata(directory.path().join("log.v3")).unwrap();
        assert!(metadata.blocks() * 512 > log_file::MIN_PREALLOCATED_BYTES);
        assert_eq!(disk.read_log().unwrap(), b"baseentry\0\0");
    }

    #[test]
    fn full_disk_keeps_a_log_only_if_it_equals_its_replacement() {
        let encode_log = |term, base_index, last_index| {
            let mut encoded = Vec::new();
            encode_frame(
                &LogRecord::Base(LogId {
                    term: 1,
                    index: base_index,
                }),
                &mut encoded,
            );
            encode_frame(&LogRecord::Term(term), &mut encoded);
            for index in base_index + 1..=last_index {
                let entry = Entry {
                    term: 1,
                    payload: "entry".into(),
                    branch: None,
                };
                encode_frame(&LogRecord::Entry { index, entry }, &mut encoded);
            }
            encoded
        };
        let entry_after_gap = encode_log(2, 8, 9).split_off(encode_log(2, 8, 8).len());
        for (stored, is_kept) in [
            (encode_log(2, 2, 5), true),
            (encode_log(2, 1, 5), true),
            ([encode_log(2, 2, 5), vec![0; 100]].concat(), true),
            ([encode_log(2, 2, 5), vec![0; 100], vec![1]].concat(), false),
            (encode_log(2, 3, 5), false),
            (encode_log(1, 2, 5), false),
            (encode_log(2, 2, 4), false),
            (encode_log(2, 2, 6), false),
            ([encode_log(2, 2, 5), b"torn".into()].concat(), false),
            ([encode_log(2, 2, 5), entry_after_gap].concat(), false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            fs::write(directory.path().join("log.v3"), &stored).unwrap();
            let disk = Disk::open(directory.path()).unwrap();
            std::os::unix::fs::symlink("/dev/full", directory.path().join("new-log.v3")).unwrap();
            let result = disk.write_log(&LogWrite::Replace(encode_log(2, 2, 5)));
            assert_eq!(result.is_ok(), is_kept, "{result:?}");
            if is_kept {
                disk.write_log(&LogWrite::Append(b"next".into())).unwrap();
                let log = disk.read_log().unwrap();
                let frames = stored.strip_suffix(&[0; 100]).unwrap_or(&stored);
                let padding = log.strip_prefix(&[frames, b"next"].concat()[..]).unwrap();
                assert!(padding.iter().all(|&byte| byte == 0));
            }
        }
    }

    #[test]
    fn failed_replacement_leaves_no_temporary_file() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        fs::create_dir(directory.path().join("snapshot.v3")).unwrap();
        disk.write_snapshot(&Snapshot::default()).unwrap_err();
        assert_eq!(list_names(directory.path()), ["snapshot.v3"]);
    }
}
