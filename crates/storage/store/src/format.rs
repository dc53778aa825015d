//! The formats of data files and of the index files that seal them.

use std::{
    fmt,
    fs::{self, File},
    io::{self, ErrorKind},
    iter,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use livetier_timeline::{Checksum, MAX_PART_BYTES};
use rustix::fs::{FallocateFlags, fallocate};

/// The size of the checksum and the length that precede each part.
pub(crate) const HEADER_BYTES: usize = 20;

/// The format version is in the file name, where no corrupt block can change it.
const DATA_SUFFIX: &str = ".v3.parts";
const INDEX_SUFFIX: &str = ".v3.index";
const INDEX_ENTRY_BYTES: usize = HEADER_BYTES + 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FileId(pub u32);

/// Where a part's bytes are, after their header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub file: FileId,
    pub offset: u32,
    pub length: u32,
}

pub(crate) type Entry = (Checksum, Location);

impl Location {
    pub fn get_header_offset(self) -> u64 {
        u64::from(self.offset).saturating_sub(HEADER_BYTES as u64)
    }

    pub fn get_end_offset(self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }
}

impl FileId {
    pub fn to_data_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}{DATA_SUFFIX}"))
    }

    pub fn to_index_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}{INDEX_SUFFIX}"))
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:012}", self.0)
    }
}

/// Returns the data files of `directory`, oldest first.
pub(crate) fn list_files(directory: &Path) -> io::Result<Vec<FileId>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if let Some(number) = name.strip_suffix(DATA_SUFFIX) {
            files.extend(number.parse().map(FileId));
        } else if name.ends_with(".parts") {
            let message = format!("part file {name} does not have format version 1 or 3");
            return Err(io::Error::new(ErrorKind::Unsupported, message));
        }
    }
    files.sort_unstable();
    Ok(files)
}

/// Returns the size of `parts` with their headers.
pub(crate) fn compute_stored_bytes(parts: &[(Checksum, impl AsRef<[u8]>)]) -> u64 {
    let lengths = parts
        .iter()
        .map(|(_, bytes)| HEADER_BYTES + bytes.as_ref().len());
    lengths.sum::<usize>() as u64
}

pub(crate) fn encode_header(checksum: Checksum, length: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..16].copy_from_slice(&checksum.0);
    header[16..].copy_from_slice(&length.to_le_bytes());
    header
}

pub(crate) fn read_part(file: &File, checksum: Checksum, location: Location) -> io::Result<Bytes> {
    let mut bytes = vec![0; location.length as usize];
    file.read_exact_at(&mut bytes, location.offset.into())?;
    if Checksum::compute(&bytes) != checksum {
        let Location { file, offset, .. } = location;
        let message = format!("part file {file} does not match {checksum} at offset {offset}");
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(bytes.into())
}

/// Whether a scan of `file` can continue beyond this entry.
pub(crate) fn is_header_intact(file: &File, checksum: Checksum, location: Location) -> bool {
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, location.get_header_offset())
        .is_ok()
        && header == encode_header(checksum, location.length)
}

/// Fills `entries` from the index file of `file`. Without a current one, it scans and seals the data
/// file. After an I/O error, `entries` has those that could be read, and the file is not sealed.
///
/// Returns the number of corrupt ranges that a scan found before an intact entry. One at the end of
/// the file does not count, because a crash leaves such a range.
pub(crate) fn load_entries(
    directory: &Path,
    file: FileId,
    entries: &mut Vec<Entry>,
) -> io::Result<u64> {
    let data = File::open(file.to_data_path(directory))?;
    let data_bytes = data.metadata()?.len();
    let encoded = match fs::read(file.to_index_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    };
    let indexed = (encoded.as_ref().ok()).and_then(|bytes| decode_index(bytes, file));
    // A backup can have the index file of another version of the data file.
    let is_current = |indexed: &[Entry]| {
        indexed.last().is_some_and(|&(checksum, location)| {
            location.get_end_offset() == data_bytes && is_header_intact(&data, checksum, location)
        })
    };
    let mut indexed = indexed.unwrap_or_default();
    if is_current(&indexed) {
        *entries = indexed;
        return Ok(0);
    }
    // After a process crash, bytes that are readable may still be only in the page cache.
    data.sync_data()?;
    // After a failed fsync, the page cache has bytes that no later fsync writes.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&data, 0, None, rustix::fs::Advice::DontNeed)?;
    let scanned_bytes = scan_entries(&data, file, entries);
    let was_sealed = !indexed.is_empty();
    // The index file may list parts behind a corrupt or unreadable header.
    let end_offset = entries.last().map_or(0, |entry| entry.1.get_end_offset());
    indexed.retain(|&(checksum, location)| {
        location.get_header_offset() >= end_offset
            && !read_part(&data, checksum, location).is_err_and(|error| is_corruption(error.kind()))
    });
    entries.append(&mut indexed);
    if scanned_bytes? != data_bytes {
        encoded?;
    }
    write_index(directory, file, entries);
    if was_sealed {
        return Ok(0);
    }
    let (mut end_offset, mut corruption_count) = (0, 0);
    for (_, location) in entries {
        corruption_count += u64::from(location.get_header_offset() != end_offset);
        end_offset = location.get_end_offset();
    }
    Ok(corruption_count)
}

/// Returns the number of entries in the index file of `file`, or 0 if that is unknown.
pub(crate) fn estimate_entry_count(directory: &Path, file: FileId) -> usize {
    let metadata = fs::metadata(file.to_index_path(directory));
    metadata.map_or(0, |metadata| metadata.len() as usize / INDEX_ENTRY_BYTES)
}

/// An index file only saves a scan, so it is not synced and a failure is not an error.
pub(crate) fn write_index(directory: &Path, file: FileId, entries: &[Entry]) {
    let mut encoded = Vec::new();
    for &(checksum, location) in entries {
        encoded.extend(encode_header(checksum, location.length));
        encoded.extend(u64::from(location.offset).to_le_bytes());
    }
    encoded.extend(Checksum::compute(&encoded).0);
    if let Err(error) = fs::write(file.to_index_path(directory), encoded) {
        tracing::warn!(%file, %error, "cannot write the index of a part file");
    }
}

/// Frees the blocks of the parts of `file` that are not among `live`, which is ordered by offset. That
/// needs no free block. Their headers stay, so that a scan still reaches the parts after them.
pub(crate) fn deallocate_garbage(directory: &Path, file: FileId, live: &[Entry]) -> io::Result<()> {
    let path = file.to_data_path(directory);
    let data = File::options().read(true).write(true).open(path)?;
    let data_bytes = data.metadata()?.len();
    let starts = live.iter().map(|(_, location)| location.get_end_offset());
    let ends = live
        .iter()
        .map(|(_, location)| location.get_header_offset());
    for (mut offset, end_offset) in iter::once(0).chain(starts).zip(ends.chain([data_bytes])) {
        let mut header = [0; HEADER_BYTES];
        while offset + HEADER_BYTES as u64 <= end_offset.min(data_bytes) {
            data.read_exact_at(&mut header, offset)?;
            let entry = decode_header(&header, file, offset + HEADER_BYTES as u64);
            let Some((_, location)) = entry.filter(|entry| entry.1.get_end_offset() <= end_offset)
            else {
                break;
            };
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&data, flags, location.offset.into(), location.length.into())?;
            offset = location.get_end_offset();
        }
    }
    Ok(())
}

fn decode_header(header: &[u8], file: FileId, offset: u64) -> Option<Entry> {
    let (checksum, remainder) = header.split_first_chunk()?;
    let length = u32::from_le_bytes(*remainder.first_chunk()?);
    let location = Location {
        file,
        offset: offset.try_into().ok()?,
        length,
    };
    (1..=MAX_PART_BYTES)
        .contains(&length)
        .then_some((Checksum(*checksum), location))
}

fn decode_index(encoded: &[u8], file: FileId) -> Option<Vec<Entry>> {
    let (entries, checksum) = encoded.split_last_chunk()?;
    if Checksum::compute(entries).0 != *checksum {
        return None;
    }
    let mut decoded = Vec::with_capacity(entries.len() / INDEX_ENTRY_BYTES);
    for entry in entries.chunks(INDEX_ENTRY_BYTES) {
        decoded.push(decode_header(
            entry,
            file,
            u64::from_le_bytes(*entry.last_chunk()?),
        )?);
    }
    Some(decoded)
}

/// Adds the intact entries before the first invalid header, and returns that header's offset.
fn scan_entries(data: &File, file: FileId, entries: &mut Vec<Entry>) -> io::Result<u64> {
    let (mut header, mut offset, mut read_error) = ([0; HEADER_BYTES], 0, None);
    loop {
        match data.read_exact_at(&mut header, offset) {
            Err(error) if is_corruption(error.kind()) => break,
            result => result?,
        }
        let Some((checksum, location)) = decode_header(&header, file, offset + HEADER_BYTES as u64)
        else {
            break;
        };
        match read_part(data, checksum, location) {
            Ok(_) => entries.push((checksum, location)),
            Err(error) if is_corruption(error.kind()) => {}
            Err(error) => read_error = Some(error),
        }
        offset = location.get_end_offset();
    }
    read_error.map_or(Ok(offset), Err)
}

/// Whether a read found wrong or missing bytes. Any other error says nothing about the bytes.
pub(crate) fn is_corruption(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}
