//! The file format: a version line, then a gzip-compressed postcard encoding of [`History`].

use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rayon::prelude::*;

use crate::{History, Merge};

/// The extension of history files.
pub const FILE_EXTENSION: &str = "history";

const VERSION_LINE: &[u8] = b"livetier history 2\n";

/// A history file or directory that cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("history {}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: io::Error,
}

impl History {
    /// Writes `fleet-SHARD.history` in `directory`, atomically, and returns its path.
    pub fn write_to_directory(&self, directory: &Path) -> Result<PathBuf, FileError> {
        let shard_index = self.workers.first().map_or(0, |worker| worker.shard_index);
        let path = directory.join(format!("fleet-{shard_index}.{FILE_EXTENSION}"));
        let temporary_path = path.with_extension("partial");
        fs::create_dir_all(directory)
            .and_then(|()| fs::write(&temporary_path, self.to_bytes()?))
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
        let mut encoder = GzEncoder::new(VERSION_LINE.to_vec(), Compression::default());
        encoder.write_all(&postcard::to_vec(self).map_err(io::Error::other)?)?;
        encoder.finish()
    }

    /// Decodes the contents of a history file.
    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        let compressed = bytes
            .strip_prefix(VERSION_LINE)
            .ok_or_else(|| io::Error::other("not a history file of version 2"))?;
        let mut encoded = Vec::new();
        GzDecoder::new(compressed).read_to_end(&mut encoded)?;
        postcard::from_bytes(&encoded).map_err(io::Error::other)
    }
}

fn add_path(path: &Path) -> impl FnOnce(io::Error) -> FileError {
    move |cause| FileError {
        path: path.to_owned(),
        cause,
    }
}
