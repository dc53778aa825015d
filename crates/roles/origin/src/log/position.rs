//! Keeps the log's [`DiskPosition`] outside `data_dir`, in memory that lasts until the machine stops.
//!
//! A backup of `data_dir` does not include it. So a disk that reaches the stored position is current,
//! and its origin needs only one peer after a restart of the process.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::Path,
    time::Duration,
};

use livetier_consensus::DiskPosition;

/// After this time, the file of an origin that does not run is deleted.
const MAX_UNUSED_AGE: Duration = Duration::from_secs(7 * 86_400);

pub(crate) struct PositionFile {
    file: File,
    position: Option<DiskPosition>,
}

impl PositionFile {
    /// `path` must be the same for each process of one origin, and differ between origins.
    pub fn open(path: &Path) -> io::Result<Self> {
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)?;
        let metadata = fs::symlink_metadata(directory)?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
            return Err(io::Error::other("another user can write to the directory"));
        }
        remove_unused_files(directory)?;
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        file.lock_shared()?;
        let position = DiskPosition::decode(&fs::read(path)?);
        write_position(&file, position)?;
        Ok(Self { file, position })
    }

    pub fn get_position(&self) -> Option<DiskPosition> {
        self.position
    }

    pub fn set_position(&mut self, position: Option<DiskPosition>) -> io::Result<()> {
        if position != self.position {
            write_position(&self.file, position)?;
            self.position = position;
        }
        Ok(())
    }
}

/// The length is constant, so only the first write has to allocate.
fn write_position(file: &File, position: Option<DiskPosition>) -> io::Result<()> {
    let encoded = match position {
        Some(position) => position.encode(),
        None => vec![0; DiskPosition::ENCODED_BYTES],
    };
    file.write_all_at(&encoded, 0)
}

fn remove_unused_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        // Another origin of this machine may be removing the same files.
        let modified_at = fs::metadata(&path).and_then(|metadata| metadata.modified());
        if modified_at.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MAX_UNUSED_AGE))
            && File::open(&path).is_ok_and(|file| file.try_lock().is_ok())
        {
            let _ = fs::remove_file(path);
        }
    }
    Ok(())
}
