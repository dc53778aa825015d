//! Keeps the log's [`DiskPosition`] outside `data_dir`, in memory that lasts until the machine stops.
//!
//! A backup of `data_dir` does not include it. So a disk that reaches the stored position is current,
//! and its origin needs only one peer after a restart of the process.
//!
//! That holds only if every process on the disk has advanced the same position. So `data_dir` has a
//! [`PositionLink`], by which the position follows it to another path, and by which a position that
//! was left behind is recognized.

use std::{
    cmp::Reverse,
    fs::{self, DirBuilder, File},
    io::{self, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use livetier_consensus::DiskPosition;
use livetier_encoding::{decode_frame, encode_frame};
use livetier_node::NodeConfig;
use livetier_timeline::Checksum;
use serde::{Deserialize, Serialize};

const LINK_PATH: &str = "log/position-link.v4";
/// Beyond this, the oldest files of origins that do not run are deleted. A limit on their age would
/// depend on the time of day.
const MAX_FILE_COUNT: usize = 4096;

pub(crate) struct PositionFile {
    file: File,
    position: Option<DiskPosition>,
    /// There is a position, and the disk does not show that it has run without it since.
    pub is_continued: bool,
}

/// Names the position file of the latest process on a disk.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct PositionLink {
    path_checksum: Checksum,
    /// Random. The position file has it after the position.
    file_id: [u8; 8],
}

/// The content of a position file.
struct StoredPosition {
    position: DiskPosition,
    /// `None` in a file of release 0.3.0 or earlier.
    file_id: Option<[u8; 8]>,
}

impl PositionFile {
    /// Opens the file of `node` in `directory`. `new_id` must be random.
    pub fn open(directory: &Path, node: &NodeConfig, new_id: u64) -> io::Result<Self> {
        let previous_link = read_link(&node.data_dir);
        let mut link = PositionLink {
            path_checksum: hash_canonical_path(&node.data_dir),
            file_id: new_id.to_le_bytes(),
        };
        let result = Self::continue_position(directory, node, previous_link, &mut link);
        // Also without a position file, so that an earlier one no longer proves this disk.
        if Some(link) != previous_link
            && let Err(error) = write_link(&node.data_dir, link)
        {
            tracing::warn!(%error, "cannot write {LINK_PATH}");
            // An outdated link would make the next restart wait for both peers.
            let _ = fs::remove_file(node.data_dir.join(LINK_PATH));
        }
        result
    }

    pub fn get_position(&self) -> Option<DiskPosition> {
        self.position
    }

    pub fn set_position(&mut self, position: Option<DiskPosition>) -> io::Result<()> {
        if position != self.position {
            self.file.write_all_at(&encode_position(position), 0)?;
            self.position = position;
        }
        Ok(())
    }

    /// Moves the newest position of `node` to the file that `link` names. `link` keeps the `file_id`
    /// of `previous_link` if the position has it.
    fn continue_position(
        directory: &Path,
        node: &NodeConfig,
        previous_link: Option<PositionLink>,
        link: &mut PositionLink,
    ) -> io::Result<Self> {
        create_private_directory(directory)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(build_path(directory, node, link.path_checksum))?;
        file.lock_shared()?;
        // Release 0.3.0 hashed the path as it was spelled.
        let spelled_checksum = hash_path(&std::path::absolute(&node.data_dir)?);
        let earlier_files = Vec::from_iter(
            (previous_link.map(|link| link.path_checksum).into_iter())
                .chain([spelled_checksum])
                .filter_map(|checksum| lock_unused_file(build_path(directory, node, checksum))),
        );
        let stored = (earlier_files.iter().map(|(_, file)| file))
            .chain([&file])
            .filter_map(read_position)
            .max_by_key(|stored| stored.position.get_progress());
        let previous_id = previous_link.map(|link| link.file_id);
        let is_continued = (stored.as_ref())
            .is_some_and(|stored| previous_id.is_none_or(|id| stored.file_id == Some(id)));
        let position = stored.map(|stored| match is_continued {
            true => stored.position,
            false => stored.position.without_proof(),
        });
        let file_id = previous_id.filter(|_| is_continued).unwrap_or(link.file_id);
        file.write_all_at(&[&encode_position(position), &file_id[..]].concat(), 0)?;
        link.file_id = file_id;
        for (path, _) in earlier_files {
            let _ = fs::remove_file(path);
        }
        remove_oldest_files(directory);
        Ok(Self {
            file,
            position,
            is_continued,
        })
    }
}

/// Returns the path of the position file of `node` in `directory`.
pub(crate) fn get_position_path(directory: &Path, node: &NodeConfig) -> PathBuf {
    build_path(directory, node, hash_canonical_path(&node.data_dir))
}

fn build_path(directory: &Path, node: &NodeConfig, path_checksum: Checksum) -> PathBuf {
    directory.join(format!("{}-{path_checksum}.v2", node.name))
}

fn hash_canonical_path(data_dir: &Path) -> Checksum {
    hash_path(&fs::canonicalize(data_dir).unwrap_or(data_dir.into()))
}

fn hash_path(path: &Path) -> Checksum {
    Checksum::compute(path.as_os_str().as_encoded_bytes())
}

fn create_private_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    let metadata = fs::symlink_metadata(directory)?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user can write to the directory"));
    }
    Ok(())
}

/// Returns `None` if the file does not exist, or a running origin has it open.
fn lock_unused_file(path: PathBuf) -> Option<(PathBuf, File)> {
    let file = File::open(&path).ok()?;
    file.try_lock().ok().map(|()| (path, file))
}

fn read_position(mut file: &File) -> Option<StoredPosition> {
    let mut encoded = Vec::new();
    file.read_to_end(&mut encoded).ok()?;
    let file_id = encoded.get(DiskPosition::ENCODED_BYTES..);
    Some(StoredPosition {
        position: DiskPosition::decode(&encoded)?,
        file_id: file_id.and_then(|bytes| bytes.try_into().ok()),
    })
}

/// The length is constant, so only the first write has to allocate.
fn encode_position(position: Option<DiskPosition>) -> Vec<u8> {
    match position {
        Some(position) => position.encode(),
        None => vec![0; DiskPosition::ENCODED_BYTES],
    }
}

fn read_link(data_dir: &Path) -> Option<PositionLink> {
    decode_frame(&mut &fs::read(data_dir.join(LINK_PATH)).ok()?[..])
}

/// Overwrites the file in place, which a full disk allows.
fn write_link(data_dir: &Path, link: PositionLink) -> io::Result<()> {
    let mut encoded = Vec::new();
    encode_frame(&link, &mut encoded);
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(data_dir.join(LINK_PATH))?;
    file.write_all_at(&encoded, 0)?;
    file.sync_data()
}

/// Another origin of this machine may be removing the same files, so errors are ignored.
fn remove_oldest_files(directory: &Path) {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(
        entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()))),
    );
    files.sort_by_key(|(modified_at, _)| Reverse(*modified_at));
    let oldest_paths = files.into_iter().skip(MAX_FILE_COUNT).map(|(_, path)| path);
    for (path, _lock) in oldest_paths.filter_map(lock_unused_file) {
        let _ = fs::remove_file(path);
    }
}
