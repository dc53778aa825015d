//! The spool's directory, and the format of its files: one line of JSON, then a payload.
//!
//! The line's last field is the hash of the bytes before it, which include the payload's hash.

use std::io;

use bytes::Bytes;
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};

const FORMAT_VERSION: u32 = 3;
/// This version has no `header_hash`.
const UNHASHED_VERSION: u32 = 1;
const HEADER_HASH_KEY: &str = r#","header_hash":""#;

/// One stream's directory. Every method may block.
pub trait Disk {
    /// Returns the names of all files, in any order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn read_file(&self, name: &str) -> io::Result<Bytes>;
    /// Returns at least the file's bytes up to and including its first newline.
    fn read_first_line(&self, name: &str) -> io::Result<Bytes> {
        self.read_file(name)
    }
    /// Replaces the file with the concatenation of `chunks`, atomically and durably.
    fn write_file(&self, name: &str, chunks: &[Bytes]) -> io::Result<()>;
    /// A crash may undo the removal.
    fn remove_file(&self, name: &str) -> io::Result<()>;
}

/// An operation on one file. A file has at most one at a time.
#[derive(Clone, Debug)]
pub struct DiskRequest {
    pub name: String,
    pub operation: DiskOperation,
}

#[derive(Clone, Debug)]
pub enum DiskOperation {
    Read,
    Write(Vec<Bytes>),
    Remove,
}

/// The result of a [`DiskRequest`]: the whole file for a read, and otherwise no bytes.
#[derive(Debug)]
pub struct DiskReply {
    pub name: String,
    pub result: io::Result<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct FileHeader<T> {
    version: u32,
    #[serde(default)]
    payload_hash: u64,
    value: T,
}

impl DiskRequest {
    /// Performs the operation. Blocks.
    pub fn execute(self, disk: &dyn Disk) -> DiskReply {
        let Self { name, operation } = self;
        let result = match operation {
            DiskOperation::Read => disk.read_file(&name),
            DiskOperation::Write(chunks) => disk.write_file(&name, &chunks).map(|()| Bytes::new()),
            DiskOperation::Remove => disk.remove_file(&name).map(|()| Bytes::new()),
        };
        DiskReply { name, result }
    }
}

/// Returns the chunks of a file that has `value` and the concatenation of `payload`.
pub(crate) fn encode_file(value: &impl Serialize, payload: Vec<Bytes>) -> Vec<Bytes> {
    let header = FileHeader {
        version: FORMAT_VERSION,
        payload_hash: compute_hash(payload.iter().map(|chunk| &chunk[..])),
        value,
    };
    let mut line = serde_json::to_vec(&header).expect("spooled values have only string keys");
    // The trailer replaces the closing brace.
    line.pop();
    line.extend(format_trailer(&line).into_bytes());
    [line.into()].into_iter().chain(payload).collect()
}

/// Returns the value of the file `name`, without reading its payload.
pub(crate) fn read_value<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<T> {
    decode_value(&disk.read_first_line(name)?)
}

/// Returns the value in the first line of `bytes`.
pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    Ok(decode_header(bytes)?.0.value)
}

/// Returns the payload of the file `name`, after checking its hash.
pub(crate) fn read_payload(disk: &dyn Disk, name: &str) -> io::Result<Bytes> {
    decode_payload(&disk.read_file(name)?)
}

/// Returns where the payload of the file `bytes` starts, if its header is intact.
pub(crate) fn find_payload_offset(bytes: &[u8]) -> io::Result<usize> {
    Ok(decode_header::<IgnoredAny>(bytes)?.1)
}

/// Returns the payload of the file `bytes`, after checking its hash.
pub(crate) fn decode_payload(bytes: &Bytes) -> io::Result<Bytes> {
    let (header, line_length) = decode_header::<IgnoredAny>(bytes)?;
    let payload = bytes.slice(line_length..);
    if compute_hash([&payload[..]]) != header.payload_hash {
        return Err(create_corruption_error("checksum mismatch"));
    }
    Ok(payload)
}

/// The files that [`load_files`] has read, in the order of their names.
pub(crate) struct LoadedFiles<T> {
    pub values: Vec<(String, T)>,
    pub corrupt_count: usize,
}

/// Applies `load` to each file with `extension`. A corrupt file is logged and removed. Any other
/// error, such as an unknown version, is returned.
pub(crate) fn load_files<T>(
    disk: &dyn Disk,
    extension: &str,
    load: impl Fn(&str) -> io::Result<T>,
) -> io::Result<LoadedFiles<T>> {
    let mut names = disk.list_files()?;
    names.retain(|name| {
        name.rsplit_once('.')
            .is_some_and(|(_, found)| found == extension)
    });
    names.sort();
    let (mut values, mut corrupt_count) = (Vec::new(), 0);
    for name in names {
        match load(&name) {
            Ok(value) => values.push((name, value)),
            Err(error) if is_corruption(&error) => {
                tracing::error!(name, %error, "removing a corrupt spool file");
                corrupt_count += 1;
                disk.remove_file(&name).ok();
            }
            Err(error) => return Err(io::Error::new(error.kind(), format!("{name}: {error}"))),
        }
    }
    Ok(LoadedFiles {
        values,
        corrupt_count,
    })
}

/// Whether `error` means that the file's content is wrong, so that another read cannot succeed.
pub(crate) fn is_corruption(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
    )
}

pub(crate) fn create_corruption_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

/// Returns the CRC-64/NVME of the concatenation of `chunks`.
pub(crate) fn compute_hash<'a>(chunks: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    chunks.into_iter().for_each(|chunk| digest.update(chunk));
    digest.finalize()
}

fn format_trailer(fields: &[u8]) -> String {
    format!("{HEADER_HASH_KEY}{:016x}\"}}\n", compute_hash([fields]))
}

/// Returns the header at the start of `bytes`, and its length.
fn decode_header<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<(FileHeader<T>, usize)> {
    let line = (bytes.split_inclusive(|&byte| byte == b'\n').next()).unwrap_or_default();
    let FileHeader::<Option<IgnoredAny>> { version, .. } = serde_json::from_slice(line)?;
    let (fields, trailer) = line.split_at(line.len().saturating_sub(format_trailer(&[]).len()));
    // The hash is checked first, so that a corrupt `version` is not taken for a later format.
    let has_hash = (UNHASHED_VERSION + 1..=FORMAT_VERSION).contains(&version)
        || trailer.starts_with(HEADER_HASH_KEY.as_bytes());
    if has_hash && trailer != format_trailer(fields).as_bytes() {
        return Err(create_corruption_error("header checksum mismatch"));
    }
    if !(UNHASHED_VERSION..=FORMAT_VERSION).contains(&version) {
        let message = format!(
            "the file has format version {version}, but this program reads versions {UNHASHED_VERSION} to {FORMAT_VERSION}"
        );
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok((serde_json::from_slice(line)?, line.len()))
}

#[cfg(test)]
pub(crate) mod tests {
    use std::{cell::RefCell, collections::BTreeMap};

    use super::*;

    #[derive(Clone, Default)]
    pub struct MemoryDisk(pub RefCell<BTreeMap<String, Bytes>>);

    impl Disk for MemoryDisk {
        fn list_files(&self) -> io::Result<Vec<String>> {
            Ok(self.0.borrow().keys().cloned().collect())
        }

        fn read_file(&self, name: &str) -> io::Result<Bytes> {
            (self.0.borrow().get(name).cloned()).ok_or(io::ErrorKind::NotFound.into())
        }

        fn write_file(&self, name: &str, chunks: &[Bytes]) -> io::Result<()> {
            (self.0.borrow_mut()).insert(name.into(), chunks.concat().into());
            Ok(())
        }

        fn remove_file(&self, name: &str) -> io::Result<()> {
            self.0.borrow_mut().remove(name);
            Ok(())
        }
    }

    fn encode_example() -> Vec<u8> {
        encode_file(&[4, 5], vec!["pay".into(), "load".into()]).concat()
    }

    #[test]
    fn corrupt_files_are_skipped_and_an_unknown_version_is_an_error() {
        let (disk, intact) = (MemoryDisk::default(), encode_example());
        let write = |name, bytes: &[u8]| disk.write_file(name, &[bytes.to_vec().into()]).unwrap();
        write("a.media", &intact);
        write("b.media", intact.split_last().unwrap().1);
        write("c.media", b"");
        let load = || load_files(&disk, "media", |name| read_payload(&disk, name));
        let files = load().unwrap();
        assert_eq!(files.values, [("a.media".into(), "payload".into())]);
        assert_eq!(files.corrupt_count, 2);

        write("a.media", b"{\"version\":4}\n");
        let error = load().err().unwrap();
        assert!(error.to_string().contains("format version 4"));
        assert_eq!(disk.list_files().unwrap(), ["a.media"]);
    }

    #[test]
    fn every_flipped_bit_is_reported_as_corruption() {
        let (disk, content) = (MemoryDisk::default(), encode_example());
        for bit_index in 0..8 * content.len() {
            let mut flipped = content.clone();
            flipped[bit_index / 8] ^= 1 << (bit_index % 8);
            disk.write_file("a.media", &[flipped.into()]).unwrap();
            let result = read_payload(&disk, "a.media");
            assert!(
                result.as_ref().is_err_and(is_corruption),
                "bit {bit_index}: {result:?}"
            );
        }
    }
}
