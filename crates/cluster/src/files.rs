//! Writes of a cluster's generated files. A file that already has the contents is left untouched.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use livetier_node::{Durability, replace_file};

/// Atomically and durably replaces the file at `path` with one of mode 0600.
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
