//! The file format: a version line, the columns of a [`History`], and their CRC-64.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::{Fingerprint, History, Merge, columns, version2};

/// The extension of history files.
pub const FILE_EXTENSION: &str = "history";

const VERSION_LINE: &[u8] = b"livetier history 3\n";
const VERSION_2_LINE: &[u8] = b"livetier history 2\n";

/// A history file or directory that cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("history {}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: io::Error,
}

impl History {
    /// Writes `fleet-SHARD.history` in `directory`, or `fleet-SHARD-NUMBER.history` if that exists,
    /// and returns its path.
    pub fn write_to_directory(&self, directory: &Path) -> Result<PathBuf, FileError> {
        let shard_index = self.workers.first().map_or(0, |worker| worker.shard_index);
        let path = reserve_path(directory, shard_index).map_err(add_path(directory))?;
        let temporary_path = path.with_extension("partial");
        self.to_bytes()
            .and_then(|bytes| fs::write(&temporary_path, bytes))
            .and_then(|()| fs::rename(&temporary_path, &path))
            .map_err(add_path(&path))?;
        Ok(path)
    }

    /// Merges every history file in `directory` and its subdirectories.
    pub fn read_directory(directory: &Path) -> Result<Self, FileError> {
        let mut paths: Vec<PathBuf> = fs::read_dir(directory)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
            .map_err(add_path(directory))?;
        paths.sort();
        let read_entry = |path: &PathBuf| {
            if path.is_dir() {
                Self::read_directory(path)
            } else if path.extension() == Some(FILE_EXTENSION.as_ref()) {
                fs::read(path)
                    .and_then(|bytes| Self::from_bytes(&bytes))
                    .map_err(add_path(path))
            } else {
                Ok(Self::default())
            }
        };
        paths
            .par_iter()
            .map(read_entry)
            .try_reduce_with(|mut merged, history| {
                merged.merge_from(history);
                Ok(merged)
            })
            .unwrap_or_else(|| Ok(Self::default()))
    }

    /// Encodes the contents of a history file.
    pub fn to_bytes(&self) -> io::Result<Vec<u8>> {
        let table = columns::encode_value(self)?;
        Ok([VERSION_LINE, &table, &compute_checksum(&table)].concat())
    }

    /// Decodes the contents of a history file.
    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        match bytes.strip_prefix(VERSION_2_LINE) {
            Some(compressed) => version2::decode_history(compressed),
            None => columns::decode_value(extract_table(bytes)?),
        }
    }
}

/// Returns the path and the size in bytes of each field in the contents of a history file.
pub fn measure_columns(bytes: &[u8]) -> io::Result<Vec<(String, usize)>> {
    columns::measure_columns(extract_table(bytes)?)
}

/// Creates an empty file under the first unused name for `shard_index`.
fn reserve_path(directory: &Path, shard_index: u32) -> io::Result<PathBuf> {
    fs::create_dir_all(directory)?;
    let (mut suffix, mut number) = (String::new(), 1);
    loop {
        let path = directory.join(format!("fleet-{shard_index}{suffix}.{FILE_EXTENSION}"));
        match fs::File::create_new(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return result.map(|_| path),
        }
        suffix = format!("-{number}");
    }
}

fn extract_table(bytes: &[u8]) -> io::Result<&[u8]> {
    let contents = bytes
        .strip_prefix(VERSION_LINE)
        .ok_or_else(|| io::Error::other("not a history file of version 2 or 3"))?;
    match contents.split_last_chunk() {
        Some((table, checksum)) if *checksum == compute_checksum(table) => Ok(table),
        _ => Err(io::Error::other("the file is truncated or corrupt")),
    }
}

fn compute_checksum(table: &[u8]) -> [u8; 8] {
    Fingerprint::from_bytes(table).checksum.to_le_bytes()
}

fn add_path(path: &Path) -> impl FnOnce(io::Error) -> FileError {
    move |cause| FileError {
        path: path.to_owned(),
        cause,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_or_altered_file_is_rejected() {
        let mut bytes = History::default().to_bytes().unwrap();
        assert_eq!(History::from_bytes(&bytes).unwrap(), History::default());
        for index in 0..bytes.len() {
            assert!(History::from_bytes(&bytes[..index]).is_err());
            bytes[index] ^= 1;
            assert!(History::from_bytes(&bytes).is_err());
            bytes[index] ^= 1;
        }
    }
}
