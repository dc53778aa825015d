//! Tells a restored `data_dir` from one that has only lost power, after a reboot has erased the position.
//!
//! The stamp file contains its own creation time. No program can set that, so a copy of the file contradicts
//! its content. Each stamp is a new file, so a copy that overwrites a later one does too. A snapshot of
//! the whole volume keeps the time, so the operator creates a marker file to report one.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Operation;
use crate::Origin;

const STAMP_PATH: &str = "log/stamp.v2";
const NEXT_STAMP_PATH: &str = "log/stamp-next.v4";
const MARKER_PATH: &str = "restored";
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the two changes with which releases up to 0.3.0 wrote a stamp.
const MAX_WRITE_TIME_MS: i64 = 250;

#[derive(Serialize, Deserialize)]
struct FileTimes {
    /// Releases up to 0.3.0 overwrote the file, and stored its change time. A new owner or mode
    /// changes that too, so it is now `i64::MAX`.
    changed_at_ms: i64,
    /// Release 0.2.0 stored the Unix time here, and the encoding is positional.
    reserved: u32,
    /// See [`get_file_identity`].
    file_identity: u64,
}

/// Whether the operator has reported that `data_dir` is a restored snapshot.
pub(crate) fn has_restore_marker(data_dir: &Path) -> bool {
    data_dir.join(MARKER_PATH).exists()
}

/// Whether another program has written the files of `data_dir`. Without a stamp, nothing shows that.
pub(crate) fn is_copied_directory(data_dir: &Path) -> io::Result<bool> {
    let mut file = match File::open(data_dir.join(STAMP_PATH)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        result => result?,
    };
    let mut encoded = Vec::new();
    file.read_to_end(&mut encoded)?;
    let stamp: FileTimes = postcard::from_bytes(&encoded).map_err(io::Error::other)?;
    let metadata = file.metadata()?;
    // After a power cut the change time can be the earlier one, because only the content is synced.
    let latest_change_ms = stamp.changed_at_ms.saturating_add(MAX_WRITE_TIME_MS);
    Ok(get_change_time_ms(&metadata) > latest_change_ms
        || get_file_identity(&metadata) != stamp.file_identity)
}

/// Keeps the stamp current. It begins once the log is, so that a restart cannot hide a restore.
pub(crate) async fn update_stamp(origin: Arc<Origin>) {
    origin.log.wait_until_synchronized().await;
    let mut has_failed = false;
    loop {
        let write = |origin: &Origin| write_stamp(&origin.context.node().data_dir);
        // If an outdated stamp hides a restore, the caches must still confirm the incarnation.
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

/// Removes the marker once the log is current. One that is created after the start renews the epochs.
pub(crate) async fn watch_restore_marker(origin: Arc<Origin>) {
    origin.log.wait_until_synchronized().await;
    let mut is_handled = origin.log.is_restored;
    loop {
        is_handled = handle_marker(&origin, is_handled).await;
        sleep(WRITE_INTERVAL).await;
    }
}

/// Removes the marker, and first renews the epochs unless it `is_handled`. Returns whether it remains.
async fn handle_marker(origin: &Arc<Origin>, is_handled: bool) -> bool {
    let get_path = |origin: &Origin| origin.context.node().data_dir.join(MARKER_PATH);
    let has_marker = |origin: &Origin| has_restore_marker(&origin.context.node().data_dir);
    if !origin.run_blocking(has_marker).await {
        return false;
    }
    let cluster = origin.log.read_state().cluster;
    if let Some(cluster) = cluster.filter(|_| !is_handled) {
        tracing::warn!("data_dir has the file {MARKER_PATH}, so each live stream gets a new epoch");
        let renewal = origin
            .log
            .commit_operation(Operation::RenewTimeline(cluster));
        if origin.log.run_with_quorum_timeout(renewal).await.is_none() {
            return false;
        }
    }
    let removal = origin.run_blocking(move |origin| fs::remove_file(get_path(origin)));
    let result = removal.await;
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot remove {MARKER_PATH}"))
        .is_err()
}

fn write_stamp(data_dir: &Path) -> io::Result<()> {
    let next_path = data_dir.join(NEXT_STAMP_PATH);
    let file = File::create(&next_path)?;
    let stamp = FileTimes {
        changed_at_ms: i64::MAX,
        reserved: 0,
        file_identity: get_file_identity(&file.metadata()?),
    };
    file.write_all_at(&postcard::to_vec(&stamp).map_err(io::Error::other)?, 0)?;
    file.sync_data()?;
    fs::rename(&next_path, data_dir.join(STAMP_PATH))?;
    // A backup program fails on a file that it has listed and that is then missing.
    File::create(next_path).map(drop)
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
    use std::{fs::Permissions, os::unix::fs::PermissionsExt, thread};

    use super::*;

    /// Returns a `data_dir` whose stamp states a change time `offset_ms` from the present.
    fn create_directory(offset_ms: i64) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("log")).unwrap();
        assert!(!is_copied_directory(directory.path()).unwrap());
        write_stamp(directory.path()).unwrap();
        let path = directory.path().join(STAMP_PATH);
        let mut stamp: FileTimes = postcard::from_bytes(&fs::read(&path).unwrap()).unwrap();
        stamp.changed_at_ms = get_change_time_ms(&fs::metadata(&path).unwrap()) + offset_ms;
        fs::write(path, postcard::to_vec(&stamp).unwrap()).unwrap();
        directory
    }

    #[test]
    fn file_that_changed_after_its_stamp_is_a_copy() {
        assert!(is_copied_directory(create_directory(-1000).path()).unwrap());
    }

    #[test]
    fn other_file_is_a_copy_whatever_its_change_time() {
        let directory = create_directory(600_000);
        let (path, copy_path) = (
            directory.path().join(STAMP_PATH),
            directory.path().join("copy"),
        );
        // Longer than a tick of the clock that the kernel uses for creation times.
        thread::sleep(Duration::from_millis(50));
        fs::copy(&path, &copy_path).unwrap();
        fs::rename(copy_path, path).unwrap();
        assert!(is_copied_directory(directory.path()).unwrap());
    }

    #[test]
    fn new_mode_is_no_copy_but_an_earlier_stamp_that_overwrites_the_file_is() {
        let directory = create_directory(0);
        let (data_dir, path) = (directory.path(), directory.path().join(STAMP_PATH));
        let wait_for_clock = || thread::sleep(Duration::from_millis(2 * MAX_WRITE_TIME_MS as u64));
        wait_for_clock();
        write_stamp(data_dir).unwrap();
        let backup = fs::read(&path).unwrap();
        write_stamp(data_dir).unwrap();
        wait_for_clock();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        assert!(!is_copied_directory(data_dir).unwrap());
        fs::write(&path, backup).unwrap();
        assert!(is_copied_directory(data_dir).unwrap());
    }

    #[test]
    fn original_file_is_no_copy() {
        assert!(!is_copied_directory(create_directory(600_000).path()).unwrap());
    }
}
