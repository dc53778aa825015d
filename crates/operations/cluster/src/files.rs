//! Writes of a cluster's generated files. A file that already has the contents is left untouched.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::{Context, Result};
use livetier_node::{Durability, inherit_owner, replace_file};

/// Waits for the lock that a command holds from reading `config_path` or a secret until its last
/// write. Without it, a concurrent command could restore a revoked token.
pub fn lock_configuration(config_path: &Path) -> Result<File> {
    let path = std::path::absolute(config_path)?.with_extension("lock");
    let acquire_lock = || -> io::Result<File> {
        let file = match File::create_new(&path) {
            Ok(file) => inherit_owner(&file, &path.with_file_name("")).map(|()| file),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => File::open(&path),
            Err(error) => Err(error),
        }?;
        file.lock()?;
        Ok(file)
    };
    acquire_lock().with_context(|| format!("cannot lock {}", path.display()))
}

/// Atomically and durably replaces the file at `path`. A new file gets mode 0600.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    update_file(path, contents.as_ref(), Durability::Synced)
}

/// The same as [`write_private_file`] without fsync, for a file that a later run can generate again.
pub(crate) fn write_derived_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    update_file(path, contents.as_ref(), Durability::Unsynced)
}

fn update_file(path: &Path, contents: &[u8], durability: Durability) -> Result<()> {
    if fs::read(path).is_ok_and(|existing| existing == contents) {
        return Ok(());
    }
    replace_file(path, &[contents], durability)
        .with_context(|| format!("cannot write {}", path.display()))
}
