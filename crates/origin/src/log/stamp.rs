//! Tells a restored `data_dir` from one that has only lost power, after a reboot has erased the position.
//!
//! The stamp file contains its own change time and creation time. No program can set them, so a copy of
//! the file contradicts its content. A snapshot of the whole volume keeps them, and shows only by its age.

use std::{
    fs::{File, Metadata},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use livetier_consensus::BackupEvidence;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Origin;

const STAMP_PATH: &str = "log/stamp.v2";
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the two changes of the file in [`write_stamp`].
const MAX_WRITE_TIME_MS: i64 = 250;
/// Longer than a reboot. After such an outage, players have stopped retrying their playlists.
const MAX_DOWNTIME_S: u32 = 300;

#[derive(Serialize, Deserialize)]
struct Stamp {
    /// By the file system's clock.
    changed_at_ms: i64,
    unix_time_s: u32,
    /// Shows a copy that was made within [`MAX_WRITE_TIME_MS`]. See [`get_file_identity`].
    file_identity: u64,
}

/// Returns the reason for which `data_dir` may be a backup. Without a stamp there is none.
pub(crate) fn detect_restore(
    data_dir: &Path,
    unix_time_s: u32,
) -> io::Result<Option<BackupEvidence>> {
    let mut file = match File::open(data_dir.join(STAMP_PATH)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut encoded = Vec::new();
    file.read_to_end(&mut encoded)?;
    let stamp: Stamp = postcard::from_bytes(&encoded).map_err(io::Error::other)?;
    let metadata = file.metadata()?;
    // After a power cut the change time can be the earlier one, because only the content is synced.
    if get_change_time_ms(&metadata) > stamp.changed_at_ms.saturating_add(MAX_WRITE_TIME_MS)
        || get_file_identity(&metadata) != stamp.file_identity
    {
        return Ok(Some(BackupEvidence::CopiedFiles));
    }
    let downtime_s = unix_time_s.saturating_sub(stamp.unix_time_s);
    Ok((downtime_s > MAX_DOWNTIME_S).then_some(BackupEvidence::LongDowntime))
}

/// Keeps the stamp current. It begins once the log is, so that a restart cannot hide a restore.
pub(crate) async fn update_stamp(origin: Arc<Origin>) {
    origin.log.wait_until_synchronized().await;
    let mut has_failed = false;
    loop {
        let write = |origin: &Origin| {
            write_stamp(
                &origin.context.node().data_dir,
                origin.host.get_unix_time_s(),
            )
        };
        // An outdated stamp can only cause needless new epochs.
        let result = origin.run_blocking(write).await;
        if let Err(error) = &result
            && !has_failed
        {
            tracing::warn!(%error, "cannot write {STAMP_PATH}");
        }
        has_failed = result.is_err();
        sleep(WRITE_INTERVAL).await;
    }
}

fn write_stamp(data_dir: &Path, unix_time_s: u32) -> io::Result<()> {
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(data_dir.join(STAMP_PATH))?;
    file.set_modified(SystemTime::now())?;
    let metadata = file.metadata()?;
    let stamp = Stamp {
        changed_at_ms: get_change_time_ms(&metadata),
        unix_time_s,
        file_identity: get_file_identity(&metadata),
    };
    file.write_all_at(&postcard::to_vec(&stamp).map_err(io::Error::other)?, 0)?;
    file.sync_data()
}

fn get_change_time_ms(metadata: &Metadata) -> i64 {
    metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000
}

/// Returns the creation time in nanoseconds, or the inode number on a file system without one. The
/// latter can repeat on another file system, and some file systems change it at each mount.
fn get_file_identity(metadata: &Metadata) -> u64 {
    let created_at = metadata.created().ok();
    created_at
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok())
        .map_or(metadata.ino(), |time| time.as_nanos() as u64)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Returns a `data_dir` whose stamp states a change time `offset_ms` from the present.
    fn create_directory(offset_ms: i64) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("log")).unwrap();
        assert_eq!(detect_restore(directory.path(), 1000).unwrap(), None);
        write_stamp(directory.path(), 1000).unwrap();
        let path = directory.path().join(STAMP_PATH);
        let mut stamp: Stamp = postcard::from_bytes(&fs::read(&path).unwrap()).unwrap();
        stamp.changed_at_ms += offset_ms;
        fs::write(path, postcard::to_vec(&stamp).unwrap()).unwrap();
        directory
    }

    #[test]
    fn file_that_changed_after_its_stamp_is_a_copy() {
        let reason = detect_restore(create_directory(-1000).path(), 1000).unwrap();
        assert_eq!(reason, Some(BackupEvidence::CopiedFiles));
    }

    #[test]
    fn other_file_is_a_copy_whatever_its_change_time() {
        let directory = create_directory(600_000);
        let (path, copy_path) = (
            directory.path().join(STAMP_PATH),
            directory.path().join("copy"),
        );
        // Longer than a tick of the clock that the kernel uses for creation times.
        std::thread::sleep(Duration::from_millis(50));
        fs::copy(&path, &copy_path).unwrap();
        fs::rename(copy_path, path).unwrap();
        let reason = detect_restore(directory.path(), 1000).unwrap();
        assert_eq!(reason, Some(BackupEvidence::CopiedFiles));
    }

    #[test]
    fn original_file_may_be_a_backup_only_after_a_long_downtime() {
        let directory = create_directory(600_000);
        for (unix_time_s, expected) in [(0, false), (1300, false), (1301, true)] {
            let reason = detect_restore(directory.path(), unix_time_s).unwrap();
            assert_eq!(reason.is_some(), expected, "unix_time_s={unix_time_s}");
        }
    }
}
