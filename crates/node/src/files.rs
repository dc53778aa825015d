//! Atomic replacement of private files.

use std::{
    fs::{DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use tempfile::NamedTempFile;

/// Whether a written file must survive a power loss.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// The file, its directory and each directory that was created for it are synced.
    Synced,
    /// Nothing is synced. For a file that a later run can generate again.
    Unsynced,
}

/// Atomically replaces the file at `path` with the concatenation of `chunks`, in mode 0600.
/// Missing directories get mode 0700. A crash can leave a file with the extension `tmp`.
pub fn replace_file(path: &Path, chunks: &[&[u8]], durability: Durability) -> io::Result<()> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    let missing_count = directory
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&directory)?;
    let mut file = NamedTempFile::with_suffix_in(".tmp", &directory)?;
    for chunk in chunks {
        file.write_all(chunk)?;
    }
    let is_synced = durability == Durability::Synced;
    if is_synced {
        file.as_file().sync_data()?;
    }
    file.persist(path)?;
    if is_synced {
        for modified_directory in directory.ancestors().take(missing_count + 1) {
            File::open(modified_directory)?.sync_all()?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::MetadataExt};

    use super::*;

    #[test]
    fn a_replaced_file_is_private_and_leaves_no_temporary_file() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("first/second");
        let path = directory.join("file");
        replace_file(&path, &[b"old contents"], Durability::Synced).unwrap();
        replace_file(&path, &[b"ne", b"w"], Durability::Unsynced).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
        assert_eq!(directory.metadata().unwrap().mode() & 0o777, 0o700);
        assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
    }
}
