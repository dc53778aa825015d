//! Atomic writes of private files.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

/// Atomically and durably replaces the file at `path` with one of mode 0600, unless it already
/// has `contents`. Missing directories get mode 0700.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace_file(path, contents.as_ref(), File::sync_all)
}

/// The same as [`write_private_file`] without fsync, for a file that a later run can generate again.
pub(crate) fn write_derived_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    replace_file(path, contents.as_ref(), |_| Ok(()))
}

fn replace_file(
    path: &Path,
    contents: &[u8],
    sync_file: fn(&File) -> io::Result<()>,
) -> Result<()> {
    if fs::read(path).is_ok_and(|existing| existing == contents) {
        return Ok(());
    }
    let write_file = || {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let mut file = NamedTempFile::new_in(&directory)?;
        file.write_all(contents)?;
        sync_file(file.as_file())?;
        file.persist(path)?;
        sync_file(&File::open(directory)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
