//! The log file and the snapshot file of one replica.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use crate::{LogWrite, Snapshot};

/// The format version is in the file names, where no corrupt block can change it.
const LOG_NAME: &str = "log.v1";
const SNAPSHOT_NAME: &str = "snapshot.v1";

/// The directory of one replica. All methods block on the disk.
#[derive(Debug)]
pub struct Disk {
    path: PathBuf,
    /// Holds the lock that keeps a second process out.
    directory: File,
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
                .or(name.strip_prefix("snapshot.v"));
            if version.is_some_and(|version| version != "1") {
                let message = format!("file {name} does not have format version 1");
                return Err(io::Error::new(ErrorKind::Unsupported, message));
            }
        }
        Ok(Self {
            path: path.into(),
            directory,
        })
    }

    /// Returns the contents of the log file, which are empty if it does not exist.
    pub fn read_log(&self) -> io::Result<Vec<u8>> {
        Ok(self.read_file(LOG_NAME)?.unwrap_or_default())
    }

    /// Returns the snapshot, unless it is absent or corrupt.
    pub fn read_snapshot(&self) -> io::Result<Option<Snapshot>> {
        let Some(encoded) = self.read_file(SNAPSHOT_NAME)? else {
            return Ok(None);
        };
        let snapshot = Snapshot::decode(&encoded);
        if snapshot.is_none() {
            tracing::warn!("the snapshot is corrupt, and will be replaced from a peer");
        }
        Ok(snapshot)
    }

    /// Makes `write` durable.
    pub fn write_log(&self, write: &LogWrite) -> io::Result<()> {
        match write {
            LogWrite::Append(bytes) => write_synced(
                File::options()
                    .append(true)
                    .open(self.path.join(LOG_NAME))?,
                bytes,
            ),
            LogWrite::Replace(bytes) => self.replace_file(LOG_NAME, bytes),
        }
    }

    /// Replaces the snapshot atomically and durably.
    pub fn write_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        self.replace_file(SNAPSHOT_NAME, &snapshot.encode())
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_path = self.path.join(format!("new-{name}"));
        write_synced(File::create(&temporary_path)?, bytes)?;
        fs::rename(temporary_path, self.path.join(name))?;
        self.directory.sync_all()
    }
}

fn write_synced(mut file: File, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_in_use_or_of_another_version_is_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Disk::open(directory.path()).unwrap();
        let error = Disk::open(directory.path()).unwrap_err();
        assert!(error.to_string().contains("another process"));

        drop(disk);
        fs::write(directory.path().join("log.v2"), b"").unwrap();
        assert_eq!(
            Disk::open(directory.path()).unwrap_err().kind(),
            ErrorKind::Unsupported
        );
    }
}
