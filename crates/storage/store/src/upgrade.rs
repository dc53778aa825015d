//! Converts a directory of format version 1, whose files differ only in their names.
//!
//! The new names keep an older release from starting, even beside a copy of its own log, with which
//! it would give new parts the URIs of those that were stored since.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

pub(crate) fn convert_directory(directory: &Path) -> io::Result<()> {
    let mut has_changed = false;
    for entry in Vec::from_iter(fs::read_dir(directory)?) {
        let entry = entry?;
        match entry.file_name().to_string_lossy().split_once(".v1.") {
            Some((number, extension @ ("parts" | "index"))) => fs::rename(
                entry.path(),
                directory.join(format!("{number}.v3.{extension}")),
            )?,
            // An empty file, with which release 0.2.0 kept 0.1.0 from starting.
            _ if entry.file_name() == "upgraded-to-0.2.0.parts" => fs::remove_file(entry.path())?,
            _ => continue,
        }
        has_changed = true;
    }
    match has_changed {
        true => File::open(directory)?.sync_all(),
        false => Ok(()),
    }
}
