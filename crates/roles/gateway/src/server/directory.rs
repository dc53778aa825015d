//! The spool's directories on the file system.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader},
    path::{Path, PathBuf},
};

use anyhow::Context;
use bytes::Bytes;
use livetier_node::{Durability, replace_file};
use livetier_timeline::validate_name;

use crate::core::Disk;

/// One stream's directory, which its first write creates.
pub(crate) struct Directory(pub PathBuf);

impl Disk for Directory {
    fn list_files(&self) -> io::Result<Vec<String>> {
        if !self.0.exists() {
            return Ok(Vec::new());
        }
        let mut names = (fs::read_dir(&self.0)?)
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        // macOS copies the attributes of a file to `._NAME`, which would count as a corrupt spool file.
        names.retain(|name| !name.starts_with("._"));
        Ok(names)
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

/// Returns the names of the streams that have a subdirectory in `directory`.
pub(crate) fn list_stream_names(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = Directory(directory.into()).list_files()?;
    names.retain(|name| validate_name("stream", name).is_ok() && !directory.join(name).is_file());
    Ok(names)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_editors_and_file_managers_are_not_listed() {
        let root = tempfile::tempdir().unwrap();
        let spool = Directory(root.path().join("final"));
        for name in ["1.media", "._1.media"] {
            spool.write_file(name, &[]).unwrap();
        }
        for name in ["README", "Thumbs.db", ".DS_Store"] {
            fs::write(root.path().join(name), "").unwrap();
        }
        assert_eq!(list_stream_names(root.path()).unwrap(), ["final"]);
        assert_eq!(spool.list_files().unwrap(), ["1.media"]);
    }
}
