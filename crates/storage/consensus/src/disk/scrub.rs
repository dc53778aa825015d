//! Finds corrupt files while their contents are still in memory, and has them written again.

use std::{fs, path::Path, sync::atomic::Ordering};

use livetier_encoding::take_frame;

use super::{Disk, FileStamp, LOG, SNAPSHOT, format_page_stem};
use crate::page_files::FileNumber;

/// A file that [`Disk::verify_file`] can check.
#[derive(Clone, Copy, Debug)]
pub struct StoredFile(FileKind);

#[derive(Clone, Copy, Debug)]
enum FileKind {
    Log,
    Snapshot,
    Pages(FileNumber),
}

impl Disk {
    /// Returns the files from which a restart would load the state.
    pub fn list_files(&self) -> Vec<StoredFile> {
        let stamps = self.page_stamps.lock();
        let pages = stamps.iter().map(|&(number, _)| FileKind::Pages(number));
        let kinds = [FileKind::Log, FileKind::Snapshot].into_iter().chain(pages);
        kinds.map(StoredFile).collect()
    }

    /// Reads `file`, and returns its length. If it is corrupt or unreadable, the next write of the log
    /// fails and is repeated as a replacement, or [`Self::is_snapshot_lost`] becomes true.
    pub fn verify_file(&self, file: StoredFile) -> u64 {
        let stamp = match file.0 {
            FileKind::Log => {
                let stamp = *self.log_stamp.lock();
                // The first attempt delays no write, and fails if one has replaced the file.
                if !self.is_intact(LOG, stamp) {
                    let mut stamp = self.log_stamp.lock();
                    if !self.is_intact(LOG, *stamp) {
                        report_corruption(&self.get_path(LOG));
                        *stamp = None;
                    }
                }
                stamp
            }
            FileKind::Snapshot => {
                let _guard = self.pages.lock();
                let stamp = *self.snapshot_stamp.lock();
                if !self.is_intact(SNAPSHOT, stamp) {
                    report_corruption(&self.get_path(SNAPSHOT));
                    self.is_snapshot_lost.store(true, Ordering::Relaxed);
                }
                stamp
            }
            FileKind::Pages(number) => {
                let (mut pages, stem) = (self.pages.lock(), format_page_stem(number));
                let stamp = pages.stamps.get(&number).copied();
                if !self.is_intact(&stem, stamp) {
                    report_corruption(&self.get_path(&stem));
                    pages.stamps.remove(&number);
                    self.is_snapshot_lost.store(true, Ordering::Relaxed);
                }
                stamp
            }
        };
        stamp.map_or(0, |stamp| stamp.length)
    }

    /// Whether the file has valid frames up to the length of `stamp`. An absent file is of an older
    /// format, or is noticed by [`Self::write_log`].
    fn is_intact(&self, stem: &str, stamp: Option<FileStamp>) -> bool {
        let Some(stamp) = stamp else {
            return true;
        };
        match super::ignore_absence(fs::read(self.get_path(stem))) {
            Ok(Some(encoded)) => encoded
                .get(..stamp.length as usize)
                .is_some_and(has_valid_frames),
            result => result.is_ok(),
        }
    }
}

pub(super) fn has_valid_frames(mut encoded: &[u8]) -> bool {
    while !encoded.is_empty() {
        if take_frame(&mut encoded).is_none() {
            return false;
        }
    }
    true
}

fn report_corruption(path: &Path) {
    tracing::warn!(
        ?path,
        "a file of the log is corrupt, and is written again from memory"
    );
}
