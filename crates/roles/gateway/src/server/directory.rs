//! The spool's directories on the file system.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader},
    path::{Path, PathBuf},
};

use anyhow::Context;
use bytes::Bytes;
use livetier_node::{Durability, replace_file};

use crate::core::Disk;

/// One stream's directory, which its first write creates.
pub(crate) struct Directory(pub PathBuf);

impl Disk for Directory {
    fn list_files(&self) -> io::Result<Vec<String>> {
        if !self.0.exists() {
            return Ok(Vec::new());
        }
        (fs::read_dir(&self.0)?)
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        Ok(fs::read(self.0.join(name))?.into())
    }

    fn read_first_line(&self, name: &str) -> io::Result<Bytes> {
        let mut line = Vec::new();
        BufReader::new(File::open(self.0.join(name))?).read_until(b'\n', &mut line)?;
        Ok(line.into())
    }

    fn write_file(&self, name: &str, chunks: &[Bytes]) -> io::Result<()> {
        let chunks = Vec::from_iter(chunks.iter().map(|chunk| &chunk[..]));
        replace_file(&self.0.join(name), &chunks, Durability::Synced)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }
}

/// Creates `directory`, and excludes other processes from it until the result is dropped.
pub(crate) fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot open {}", directory.display()))?;
    file.try_lock().with_context(|| {
        format!(
            "cannot lock {}; each gateway needs its own data_dir",
            directory.display()
        )
    })?;
    Ok(file)
}
