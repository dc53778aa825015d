//! Keeps the latest snapshots under names that are never replaced, together with their page files.
//!
//! A program that copies the directory of a running replica lists it first, and can then find a
//! `snapshot.v3` whose page files it has not listed. The snapshot that was current at the listing is
//! still complete in that copy.

use std::{
    collections::{BTreeSet, VecDeque},
    fs, io,
};

use super::{
    Disk, PAGES_PREFIX, SNAPSHOT, format_numbered_stem, ignore_absence, parse_numbered_name,
};
use crate::{Snapshot, page_files::FileNumber};

const RETAINED_PREFIX: &str = "snapshot-";
/// A copy of the directory can take as long as this many snapshots.
pub(super) const MAX_RETAINED_COUNT: usize = 16;
/// A larger state without pages has the rules of version 3, and can take hundreds of MB.
const MAX_UNPAGED_BYTES: usize = 4 << 20;

/// The snapshots that this process has written, oldest first.
#[derive(Debug, Default)]
pub(super) struct RetainedSnapshots(VecDeque<RetainedSnapshot>);

#[derive(Debug)]
struct RetainedSnapshot {
    /// That of its last entry.
    index: u64,
    branch_id: Option<u64>,
    page_files: Vec<FileNumber>,
}

impl RetainedSnapshots {
    /// A large snapshot without pages is one file, and keeps no predecessor. One of another branch may
    /// be of an abandoned history.
    pub fn add_snapshot(&mut self, snapshot: &Snapshot, page_files: Vec<FileNumber>) {
        let added = RetainedSnapshot {
            index: snapshot.last.index,
            branch_id: snapshot.branches.last().map(|branch| branch.id),
            page_files,
        };
        self.0.retain(|earlier| {
            (!snapshot.pages.is_empty() || snapshot.state.len() <= MAX_UNPAGED_BYTES)
                && earlier.branch_id == added.branch_id
                && earlier.index < added.index
        });
        self.0.push_back(added);
        self.keep_newest(MAX_RETAINED_COUNT);
    }

    /// Returns whether a snapshot was dropped.
    pub fn keep_newest(&mut self, count: usize) -> bool {
        self.0.drain(..self.0.len().saturating_sub(count)).count() > 0
    }
}

impl Disk {
    /// Returns the newest retained snapshot that is complete.
    pub(super) fn read_retained_snapshot(&self) -> io::Result<Option<Snapshot>> {
        let mut indices = BTreeSet::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            indices.extend(parse_numbered_name(
                RETAINED_PREFIX,
                &name.to_string_lossy(),
            ));
        }
        for index in indices.into_iter().rev() {
            let path = self.get_path(&format_numbered_stem(RETAINED_PREFIX, index));
            if let Some(snapshot) = self.decode_snapshot(fs::read(path)?)? {
                return Ok(Some(snapshot));
            }
        }
        Ok(None)
    }

    /// Gives the current snapshot, whose last entry has `index`, its second name.
    pub(super) fn link_snapshot(&self, index: u64) -> io::Result<()> {
        let path = self.get_path(&format_numbered_stem(RETAINED_PREFIX, index));
        ignore_absence(fs::remove_file(&path))?;
        fs::hard_link(self.get_path(SNAPSHOT), path)
    }

    /// Removes the files that none of `retained` uses. It must include the current snapshot.
    pub(super) fn remove_unused_files(&self, retained: &RetainedSnapshots) -> io::Result<()> {
        let page_files = BTreeSet::from_iter(retained.0.iter().flat_map(|kept| &kept.page_files));
        let is_retained = |index| retained.0.iter().any(|kept| kept.index == index);
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if parse_numbered_name(PAGES_PREFIX, &name)
                .is_some_and(|number| !page_files.contains(&number))
                || parse_numbered_name(RETAINED_PREFIX, &name)
                    .is_some_and(|index| !is_retained(index))
            {
                fs::remove_file(self.path.join(name))?;
            }
        }
        Ok(())
    }
}
