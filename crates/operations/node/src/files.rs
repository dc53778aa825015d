//! Atomic replacement of private files.

use std::{
    fs::{DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, fchown},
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

/// Atomically replaces the file at `path` with the concatenation of `chunks`. An existing file keeps
/// its owner and mode. A new one gets mode 0600, and missing directories 0700; see [`inherit_owner`].
/// A crash can leave a file with the extension `tmp`.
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
    let created_directories: Vec<_> = directory.ancestors().take(missing_count).collect();
    for created in created_directories.into_iter().rev() {
        inherit_owner(&File::open(created)?, &created.join(".."))?;
    }
    let mut file = NamedTempFile::with_suffix_in(".tmp", &directory)?;
    match path.metadata() {
        Ok(existing) => {
            // The owner need not be a member of a group that has no access.
            let group = (existing.mode() & 0o070 != 0).then_some(existing.gid());
            fchown(&file, None, group)?;
            // Only root can give a file away. One that others may read stays readable without that.
            fchown(&file, Some(existing.uid()), None)
                .or_else(|error| (existing.mode() & 0o044 != 0).then_some(()).ok_or(error))?;
            file.as_file().set_permissions(existing.permissions())?;
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            inherit_owner(file.as_file(), &directory)?
        }
        Err(error) => return Err(error),
    }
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

/// Gives a `file` that root has created to the owner of `directory`, as whom the nodes run.
pub fn inherit_owner(file: &File, directory: &Path) -> io::Result<()> {
    let owner = directory.metadata()?;
    if file.metadata()?.uid() == 0 && owner.uid() != 0 {
        fchown(file, Some(owner.uid()), Some(owner.gid()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        fs,
        os::unix::fs::{PermissionsExt, chown},
    };

    use super::*;

    #[test]
    fn files_that_root_writes_stay_readable_for_the_nodes() {
        let root = tempfile::tempdir().unwrap();
        if root.path().metadata().unwrap().uid() != 0 {
            return eprintln!("skipped: this test needs root");
        }
        chown(root.path(), Some(1000), Some(1001)).unwrap();
        let read_access = |name| {
            let metadata = root.path().join(name).metadata().unwrap();
            (metadata.uid(), metadata.gid(), metadata.mode() & 0o777)
        };
        let path = root.path().join("secrets/file");
        replace_file(&path, &[b"old"], Durability::Unsynced).unwrap();
        assert_eq!(read_access("secrets"), (1000, 1001, 0o700));
        assert_eq!(read_access("secrets/file"), (1000, 1001, 0o600));
        chown(&path, Some(1002), Some(1003)).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        replace_file(&path, &[b"new"], Durability::Unsynced).unwrap();
        assert_eq!(read_access("secrets/file"), (1002, 1003, 0o640));
    }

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
