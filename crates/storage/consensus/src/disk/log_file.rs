//! Writes the log file. Its frames are followed by zeros, which later frames overwrite.
//!
//! An fsync after a change of the file's length also commits the file system's journal, and waits for
//! the commit of any part file. That takes nearly three times as long, and an acknowledgement has two
//! such writes in sequence. See `journal/acknowledgement-latency.md`.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
};

use rustix::fs::FallocateFlags;

use super::{
    Disk, FileStamp, LOG, create_modification_error, ignore_absence, is_out_of_space, write_synced,
};
use crate::format::find_equivalent_frames;

/// When another program fills the disk, the log still has room for this much: about 20 minutes of
/// ticks, and the deletion that frees space.
pub(super) const MIN_PREALLOCATED_BYTES: u64 = 128 << 10;
/// Below this limit, the padding is a quarter of the frames.
const MAX_PADDING_BYTES: u64 = 64 << 10;
const MAX_SUFFIX_BYTES: usize = 4 << 10;

impl Disk {
    pub(super) fn replace_log(&self, bytes: &[u8]) -> io::Result<()> {
        match self.replace_file(LOG, &self.log_stamp, bytes) {
            Err(error) if is_out_of_space(&error) && self.reuse_log(bytes)? => return Ok(()),
            result => result?,
        }
        self.set_log_suffix(bytes);
        if let Err(error) = self.retain_log(bytes) {
            tracing::warn!(%error, "cannot link the log, so a copy of the running origin can be incomplete");
        }
        Ok(())
    }

    pub(super) fn append_to_log(&self, bytes: &[u8]) -> io::Result<()> {
        let mut expected = self.log_stamp.lock();
        let stamp = (expected.as_mut()).ok_or_else(|| create_modification_error(LOG))?;
        let file = self.open_unmodified_log(*stamp)?;
        let offset = stamp.length;
        let end_offset = offset + bytes.len() as u64;
        // The log works without these blocks, on a file system that is full or cannot allocate.
        let _ = preallocate_blocks(&file, end_offset);
        let is_extended = end_offset > file.metadata()?.len();
        file.write_all_at(bytes, offset)?;
        stamp.length = end_offset;
        self.set_log_suffix(bytes);
        if is_extended {
            let padding = vec![0; MAX_PADDING_BYTES.min(end_offset / 4) as usize];
            match file.write_all_at(&padding, end_offset) {
                Err(error) if is_out_of_space(&error) => {}
                result => result?,
            }
        }
        file.sync_data()?;
        self.open_unmodified_log(*stamp).map(drop)
    }

    /// Fails unless the file's frames end as this process wrote them. An earlier copy that is restored
    /// in place can have the same inode and the same length.
    fn open_unmodified_log(&self, stamp: FileStamp) -> io::Result<File> {
        let file = (File::options().read(true).write(true)).open(self.get_path(LOG))?;
        let expected = self.log_suffix.lock();
        let mut suffix = vec![0; expected.len()];
        let offset = stamp.length.saturating_sub(suffix.len() as u64);
        match file.read_exact_at(&mut suffix, offset) {
            Ok(()) if suffix == *expected && file.metadata()?.ino() == stamp.inode => Ok(file),
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
            _ => Err(create_modification_error(LOG)),
        }
    }

    fn set_log_suffix(&self, written: &[u8]) {
        *self.log_suffix.lock() = written[written.len().saturating_sub(MAX_SUFFIX_BYTES)..].into();
    }

    /// Makes the present file durable without new blocks, if it is equivalent to `replacement`, as it
    /// is after a restart. It is written again, because a failed fsync leaves its pages marked clean.
    fn reuse_log(&self, replacement: &[u8]) -> io::Result<bool> {
        let Some(stored) = ignore_absence(fs::read(self.get_path(LOG)))? else {
            return Ok(false);
        };
        let Some(frames) = find_equivalent_frames(&stored, replacement) else {
            return Ok(false);
        };
        let file = File::options().write(true).open(self.get_path(LOG))?;
        write_synced(&file, &stored)?;
        self.sync_directory()?;
        *self.log_stamp.lock() = Some(FileStamp {
            inode: file.metadata()?.ino(),
            length: frames.len() as u64,
        });
        self.set_log_suffix(frames);
        Ok(true)
    }
}

/// Keeps between one and two times [`MIN_PREALLOCATED_BYTES`] allocated after `length`.
fn preallocate_blocks(file: &File, length: u64) -> io::Result<()> {
    if file.metadata()?.blocks() * 512 < length + MIN_PREALLOCATED_BYTES {
        rustix::fs::fallocate(
            file,
            FallocateFlags::KEEP_SIZE,
            length,
            2 * MIN_PREALLOCATED_BYTES,
        )?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::LogWrite;

    const BASE: [u8; 4000] = [1; 4000];

    fn create_padded_log(directory: &Path) -> Disk {
        let disk = Disk::open(directory).unwrap();
        disk.write_log(&LogWrite::Replace(BASE.into())).unwrap();
        disk.write_log(&LogWrite::Append(b"first".into())).unwrap();
        disk
    }

    #[test]
    fn append_overwrites_the_padding_and_keeps_the_length() {
        let directory = tempfile::tempdir().unwrap();
        let disk = create_padded_log(directory.path());
        let length = disk.read_log().unwrap().len();
        disk.write_log(&LogWrite::Append(b"second".into())).unwrap();
        let mut expected = [&BASE[..], b"firstsecond"].concat();
        expected.resize(length, 0);
        assert_eq!(disk.read_log().unwrap(), expected);
    }

    #[test]
    fn append_fails_after_another_program_has_changed_the_frames() {
        let modifications: [fn(&Path, Vec<u8>); 4] = [
            |path, earlier_copy| fs::write(path, earlier_copy).unwrap(),
            |path, _| fs::write(path, &fs::read(path).unwrap()[..BASE.len() + 8]).unwrap(),
            |path, _| fs::remove_file(path).unwrap(),
            |path, _| {
                fs::copy(path, path.with_extension("copy")).unwrap();
                fs::rename(path.with_extension("copy"), path).unwrap();
            },
        ];
        for modify_file in modifications {
            let directory = tempfile::tempdir().unwrap();
            let disk = create_padded_log(directory.path());
            let earlier_copy = disk.read_log().unwrap();
            disk.write_log(&LogWrite::Append(b"second".into())).unwrap();
            modify_file(&disk.get_path(LOG), earlier_copy);
            (disk.write_log(&LogWrite::Append(b"third".into()))).unwrap_err();
        }
    }
}
