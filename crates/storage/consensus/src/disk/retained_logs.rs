//! Keeps the latest log files under names that only a log with the same base replaces.
//!
//! A copy of a running replica's directory can have a `log.v3` that begins after all its snapshots. The
//! log that was current when the directory was listed is still in that copy. The earlier logs also
//! supply the entries of a snapshot that is corrupt.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use super::{
    Disk, LOG, format_numbered_stem, ignore_absence, parse_numbered_name,
    retention::MAX_RETAINED_COUNT,
};
use crate::format::{find_base, find_intact_records};

const PREFIX: &str = "log-";
/// The earlier logs take at most the size of the file system divided by this.
const SPACE_DIVISOR: u64 = 100;

impl Disk {
    /// Returns the contents of the log file. If that begins after the entry `snapshot_index`, they are
    /// those of the retained logs from that entry on.
    pub fn read_log_after(&self, snapshot_index: u64) -> io::Result<Vec<u8>> {
        let current = self.read_log()?;
        let base_index = find_base(&current).map_or(0, |base| base.index);
        if base_index <= snapshot_index {
            return Ok(current);
        }
        let paths = self.list_retained_logs()?;
        let Some((&first_index, _)) = paths.range(..=snapshot_index).next_back() else {
            return Ok(current);
        };
        tracing::warn!(
            snapshot_index,
            base_index,
            "the log begins after the snapshot, so earlier logs supply the entries"
        );
        let mut joined = Vec::new();
        for (_, path) in paths.range(first_index..base_index) {
            joined.extend_from_slice(find_intact_records(&fs::read(path)?));
        }
        Ok([joined, current].concat())
    }

    /// Gives the log file, which begins with `frames`, its second name. Removes the logs that are too
    /// old, and those that begin after it.
    pub(super) fn retain_log(&self, frames: &[u8]) -> io::Result<()> {
        let Some(base) = find_base(frames) else {
            return Ok(());
        };
        let temporary_path = self.path.join("new-log-link");
        ignore_absence(fs::remove_file(&temporary_path))?;
        fs::hard_link(self.get_path(LOG), &temporary_path)?;
        let stem = format_numbered_stem(PREFIX, base.index);
        fs::rename(temporary_path, self.get_path(&stem))?;

        let space = rustix::fs::fstatvfs(&self.directory)?;
        let max_bytes = space.f_blocks.saturating_mul(space.f_frsize) / SPACE_DIVISOR;
        let (mut count, mut total_bytes) = (0, 0);
        for (index, path) in self.list_retained_logs()?.into_iter().rev() {
            if index < base.index {
                (count, total_bytes) = (count + 1, total_bytes + fs::metadata(&path)?.len());
            }
            if index > base.index || count >= MAX_RETAINED_COUNT || total_bytes > max_bytes {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Returns the paths by the index of each log's base.
    fn list_retained_logs(&self) -> io::Result<BTreeMap<u64, PathBuf>> {
        let mut paths = BTreeMap::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let index = parse_numbered_name(PREFIX, &entry.file_name().to_string_lossy());
            paths.extend(index.map(|index| (index, entry.path())));
        }
        Ok(paths)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use livetier_encoding::encode_frame;

    use super::*;
    use crate::{
        Entry, LogId, LogWrite, Snapshot,
        format::{LogRecord, decode_log},
    };

    /// Appends the entries up to `10 * number + 5`, and then replaces those up to `10 * number` by a
    /// snapshot.
    fn write_generation(disk: &Disk, number: u64) {
        let encode_entries = |first_index| {
            let mut encoded = Vec::new();
            for index in first_index..=10 * number + 5 {
                let entry = Entry {
                    term: 1,
                    payload: index.to_string().into(),
                    branch: None,
                };
                encode_frame(&LogRecord::Entry { index, entry }, &mut encoded);
            }
            encoded
        };
        let (index, mut replacement) = (10 * number, Vec::new());
        let last = LogId {
            term: index.min(1),
            index,
        };
        if number > 0 {
            (disk.write_log(&LogWrite::Append(encode_entries(index - 4)))).unwrap();
            let snapshot = Snapshot {
                last,
                ..Snapshot::default()
            };
            disk.write_snapshot(&snapshot).unwrap();
        }
        encode_frame(&LogRecord::Base(last), &mut replacement);
        replacement.extend(encode_entries(index + 1));
        disk.write_log(&LogWrite::Replace(replacement)).unwrap();
    }

    /// Returns the index of the last entry that a start finds in `directory`.
    fn read_last_index(directory: &Path) -> u64 {
        let disk = Disk::open(directory).unwrap();
        let last = disk.read_snapshot().unwrap().unwrap_or_default().last;
        let (_, log) = decode_log(&disk.read_log_after(last.index).unwrap());
        assert!(log.base().index <= last.index);
        log.last().index.max(last.index)
    }

    fn list_paths(directory: &Path) -> Vec<PathBuf> {
        let entries = fs::read_dir(directory).unwrap();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.sort();
        paths
    }

    #[test]
    fn copy_in_any_order_has_the_entries_from_before_its_listing() {
        for (initial_count, later_count) in [(1, 1), (1, 15), (2, 1), (2, 2), (20, 15)] {
            for (copied_count, is_reversed) in
                (0..4).flat_map(|count| [(count, false), (count, true)])
            {
                let [directory, backup] =
                    [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
                let disk = Disk::open(directory.path()).unwrap();
                (0..initial_count).for_each(|number| write_generation(&disk, number));
                let mut paths = list_paths(directory.path());
                assert!(paths.len() <= 2 * (MAX_RETAINED_COUNT + 1));
                if is_reversed {
                    paths.reverse();
                }
                for (index, path) in paths.iter().enumerate() {
                    if index == copied_count {
                        (0..later_count)
                            .for_each(|offset| write_generation(&disk, initial_count + offset));
                    }
                    let target = backup.path().join(path.file_name().unwrap());
                    ignore_absence(fs::copy(path, target)).unwrap();
                }
                assert!(read_last_index(backup.path()) >= 10 * initial_count - 5);
            }
        }
    }

    #[test]
    fn earlier_logs_supply_the_entries_of_erased_snapshots_up_to_a_gap() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        (0..5).for_each(|number| write_generation(&disk, number));
        let get_path = |prefix, index| disk.get_path(&format_numbered_stem(prefix, index));
        let snapshot_paths = [20, 30, 40].map(|index| get_path("snapshot-", index));
        let log_path = get_path(PREFIX, 20);
        drop(disk);
        (snapshot_paths.iter()).for_each(|path| fs::write(path, "").unwrap());
        assert_eq!(read_last_index(directory.path()), 45);
        fs::remove_file(log_path).unwrap();
        assert_eq!(read_last_index(directory.path()), 25);
    }
}
