//! A directory of real files, with a record of what fsync has made durable in it.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rand::{RngExt, rngs::StdRng};
use tokio_util::sync::CancellationToken;

use super::{error_injector::ErrorInjector, system_calls::Call};

const SUBDIRECTORIES: [&str; 2] = ["log", "parts"];

/// The content of each file.
pub type Image = BTreeMap<PathBuf, Vec<u8>>;

/// The inode of each file in one directory.
type Listing = BTreeMap<PathBuf, u64>;

#[derive(Default)]
pub struct Disk {
    root: PathBuf,
    inodes: HashMap<u64, Inode>,
    synced_listings: HashMap<PathBuf, Listing>,
    pub errors: ErrorInjector,
    pub is_sync_failing: bool,
    pub ignores_part_syncs: bool,
    /// The next fsync does not complete, and cancels this token instead.
    pub power_cut: Option<CancellationToken>,
}

struct Inode {
    /// Keeps the content of an unlinked file readable, and its number from being reused.
    file: File,
    synced_bytes: Vec<u8>,
}

pub fn is_part_file(path: &Path) -> bool {
    path.extension()
        .is_some_and(|extension| extension == "parts")
}

impl Disk {
    pub fn new(root: PathBuf) -> Self {
        Self {
            errors: ErrorInjector::new(root.clone()),
            root,
            ..Self::default()
        }
    }

    /// Whether a part file would have `bytes` after any power loss.
    pub fn has_synced_copy(&self, bytes: &[u8]) -> bool {
        self.has_copy_in(bytes, |_| true)
    }

    /// Whether a file without a lasting read error has a synced copy of `bytes`.
    pub fn has_readable_copy(&self, bytes: &[u8]) -> bool {
        self.has_copy_in(bytes, |path| self.errors.is_readable(path))
    }

    /// Changes the file at `path` in place, as a fault of the medium does.
    pub fn overwrite_file(&mut self, path: &Path, bytes: Vec<u8>) {
        let (_, inode) = self.open_inode(path);
        inode.file.write_all_at(&bytes, 0).unwrap();
        inode.synced_bytes = bytes;
    }

    fn has_copy_in(&self, bytes: &[u8], is_selected: impl Fn(&Path) -> bool) -> bool {
        let mut files = self.synced_listings.values().flatten();
        files.any(|(path, inode)| {
            is_part_file(path)
                && is_selected(path)
                && memchr::memmem::find(&self.inodes[inode].synced_bytes, bytes).is_some()
                && path.exists()
        })
    }

    /// Returns the files as a power loss could leave them now.
    pub fn create_crash_image(&mut self, random: &mut StdRng) -> Image {
        let mut image = Image::new();
        for directory in SUBDIRECTORIES.map(|name| self.root.join(name)) {
            let listing = if random.random() {
                self.list_directory(&directory)
            } else {
                self.synced_listings
                    .get(&directory)
                    .cloned()
                    .unwrap_or_default()
            };
            for (path, inode) in listing {
                image.insert(path, self.inodes[&inode].tear_unsynced_bytes(random));
            }
        }
        image
    }

    /// Replaces all files with `image`, durably.
    pub fn restore_image(&mut self, image: &Image) {
        let directories = SUBDIRECTORIES.map(|name| self.root.join(name));
        fs::remove_dir_all(&self.root).unwrap();
        directories.iter().try_for_each(fs::create_dir_all).unwrap();
        self.inodes.clear();
        for (path, bytes) in image {
            fs::write(path, bytes).unwrap();
            self.open_inode(path).1.synced_bytes.clone_from(bytes);
        }
        for directory in directories {
            let listing = self.list_directory(&directory);
            self.synced_listings.insert(directory, listing);
        }
    }

    /// Returns whether the fsync of the file or directory behind `link` succeeds.
    pub fn sync_path(&mut self, link: &Path) -> bool {
        if let Some(token) = &self.power_cut {
            token.cancel();
            return false;
        }
        let path = fs::read_link(link).unwrap();
        let is_failing =
            self.errors.should_fail(Call::Sync, || Some(path.clone())) || self.is_sync_failing;
        if link.is_dir() {
            if !is_failing {
                self.sync_directory(path);
            }
        } else if !(self.ignores_part_syncs && is_part_file(&path)) {
            self.open_inode(link).1.sync_bytes(is_failing);
        }
        !is_failing
    }

    fn sync_directory(&mut self, path: PathBuf) {
        let listing = self.list_directory(&path);
        let previous = self.synced_listings.insert(path, listing.clone());
        for (_, inode) in previous.into_iter().flatten() {
            if !listing.values().any(|&listed| listed == inode) {
                self.inodes.remove(&inode);
            }
        }
    }

    fn list_directory(&mut self, directory: &Path) -> Listing {
        let entries = fs::read_dir(directory).into_iter().flatten();
        let paths = entries.map(|entry| entry.unwrap().path());
        paths
            .filter(|path| path.is_file())
            .map(|path| (path.clone(), self.open_inode(&path).0))
            .collect()
    }

    fn open_inode(&mut self, path: &Path) -> (u64, &mut Inode) {
        let number = fs::metadata(path).unwrap().ino();
        let inode = self.inodes.entry(number).or_insert_with(|| Inode {
            file: File::options().read(true).write(true).open(path).unwrap(),
            synced_bytes: Vec::new(),
        });
        (number, inode)
    }
}

impl Inode {
    fn read_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.file.metadata().unwrap().len() as usize];
        self.file.read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }

    /// Returns where the unsynced part of `bytes` begins, unless it overwrites more than a padding of zeros.
    fn find_appended_offset(&self, bytes: &[u8]) -> Option<usize> {
        if bytes.starts_with(&self.synced_bytes) {
            return Some(self.synced_bytes.len());
        }
        let offset = (bytes.iter().zip(&self.synced_bytes)).position(|(new, old)| new != old)?;
        (self.synced_bytes[offset..].iter().all(|&byte| byte == 0)).then_some(offset)
    }

    /// As on Linux, a failed fsync discards the unsynced bytes, and the next one succeeds.
    fn sync_bytes(&mut self, is_failing: bool) {
        let bytes = self.read_bytes();
        if is_failing {
            let offset = (self.find_appended_offset(&bytes)).unwrap_or(self.synced_bytes.len());
            let zeros = vec![0; bytes.len().saturating_sub(offset)];
            self.file.write_all_at(&zeros, offset as u64).unwrap();
        } else {
            self.synced_bytes = bytes;
        }
    }

    /// Keeps a prefix of the unsynced bytes, sometimes with a hole at its start.
    fn tear_unsynced_bytes(&self, random: &mut StdRng) -> Vec<u8> {
        let mut bytes = self.read_bytes();
        let start = self.find_appended_offset(&bytes).unwrap_or(0);
        // A tear in the padding of zeros after the last changed byte would leave every frame intact.
        let is_changed =
            |&index: &usize| bytes[index] != *self.synced_bytes.get(index).unwrap_or(&0);
        let end = (start..bytes.len())
            .rfind(is_changed)
            .map_or(start, |index| index + 1);
        let offset = random.random_range(start..=end);
        match random.random_range(0..4) {
            0 => bytes.truncate(start),
            1 => bytes.truncate(offset),
            2 => bytes[start..offset].fill(0),
            _ => {}
        }
        bytes
    }
}
