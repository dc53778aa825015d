//! The format of every file in the data directory: one line of JSON, then an optional payload.
//!
//! The line's last field is the hash of the bytes before it, which include the payload's hash.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use anyhow::Context;
use livetier_node::{Durability, replace_file};
use livetier_synthetic::compute_hash;
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};

const FORMAT_VERSION: u32 = 2;
/// This version has no `header_hash`.
const UNHASHED_VERSION: u32 = 1;
const HEADER_HASH_KEY: &str = r#","header_hash":""#;

#[derive(Serialize, Deserialize)]
struct FileHeader<T> {
    version: u32,
    #[serde(default)]
    payload_hash: u64,
    value: T,
}

/// Atomically replaces the file at `path`, and syncs it and its directory.
pub(crate) fn write_file(path: &Path, value: &impl Serialize, payload: &[u8]) -> io::Result<()> {
    let header = FileHeader {
        version: FORMAT_VERSION,
        payload_hash: compute_hash(payload),
        value,
    };
    let mut fields = serde_json::to_vec(&header)?;
    // The trailer replaces the closing brace.
    fields.pop();
    let trailer = format_trailer(&fields);
    replace_file(
        path,
        &[&fields, trailer.as_bytes(), payload],
        Durability::Synced,
    )
}

/// Whether `error` means that the file's content is wrong, so that another read cannot succeed.
pub(crate) fn is_corruption(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
    )
}

/// Returns the payload of the file at `path`, after checking its hash.
pub(crate) fn read_payload(path: &Path) -> io::Result<Vec<u8>> {
    let (header, mut reader) = read_header::<IgnoredAny>(path)?;
    let mut payload = Vec::new();
    reader.read_to_end(&mut payload)?;
    if compute_hash(&payload) != header.payload_hash {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "checksum mismatch",
        ));
    }
    Ok(payload)
}

/// Returns the value of the file at `path`, without reading its payload.
pub(crate) fn read_value<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    Ok(read_header(path)?.0.value)
}

/// Applies `load` to each file with `extension` in `directory`, in the order of their names. A
/// corrupt file is logged and removed. Any other error, such as an unknown version, is returned.
pub(crate) fn load_files<T>(
    directory: &Path,
    extension: &str,
    load: impl Fn(&Path) -> io::Result<T>,
) -> anyhow::Result<Vec<(PathBuf, T)>> {
    let mut files = Vec::new();
    if !directory.exists() {
        return Ok(files);
    }
    for entry in fs::read_dir(directory).with_context(|| directory.display().to_string())? {
        let path = entry?.path();
        if path.extension().is_none_or(|found| found != extension) {
            continue;
        }
        match load(&path) {
            Ok(value) => files.push((path, value)),
            Err(error) if is_corruption(&error) => {
                tracing::error!(path = %path.display(), %error, "removing a corrupt spool file");
                remove_file(&path);
            }
            Err(error) => return Err(error).context(path.display().to_string()),
        }
    }
    files.sort_by(|first, second| first.0.cmp(&second.0));
    Ok(files)
}

pub(crate) fn remove_file(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(path = %path.display(), %error, "cannot remove a spool file");
    }
}

/// Runs file I/O off the async threads.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(operation).await?
}

fn format_trailer(fields: &[u8]) -> String {
    format!("{HEADER_HASH_KEY}{:016x}\"}}\n", compute_hash(fields))
}

fn read_header<T: DeserializeOwned>(path: &Path) -> io::Result<(FileHeader<T>, BufReader<File>)> {
    let (mut reader, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    reader.read_until(b'\n', &mut line)?;
    let FileHeader::<Option<IgnoredAny>> { version, .. } = serde_json::from_slice(&line)?;
    let (fields, trailer) = line.split_at(line.len().saturating_sub(format_trailer(&[]).len()));
    // The hash is checked first, so that a corrupt `version` is not taken for a later format.
    let has_hash = version == FORMAT_VERSION || trailer.starts_with(HEADER_HASH_KEY.as_bytes());
    if has_hash && trailer != format_trailer(fields).as_bytes() {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "header checksum mismatch",
        ));
    }
    if !(UNHASHED_VERSION..=FORMAT_VERSION).contains(&version) {
        let message = format!(
            "the file has format version {version}, but this program reads versions {UNHASHED_VERSION} to {FORMAT_VERSION}"
        );
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok((serde_json::from_slice(&line)?, reader))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_files_are_skipped_and_an_unknown_version_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let [intact, truncated, empty] =
            ["a.part", "b.part", "c.part"].map(|name| directory.path().join(name));
        write_file(&intact, &7, b"payload").unwrap();
        fs::write(
            &truncated,
            fs::read(&intact).unwrap().split_last().unwrap().1,
        )
        .unwrap();
        fs::write(&empty, "").unwrap();
        let files = load_files(directory.path(), "part", read_payload).unwrap();
        assert_eq!(files, [(intact.clone(), b"payload".to_vec())]);

        fs::write(&intact, "{\"version\":3}\n").unwrap();
        let error = load_files(directory.path(), "part", read_payload).unwrap_err();
        assert!(format!("{error:#}").contains("format version 3"));
        assert!(intact.exists());
    }

    #[test]
    fn every_flipped_bit_is_reported_as_corruption() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.part");
        write_file(&path, &[4, 5], b"payload").unwrap();
        let content = fs::read(&path).unwrap();
        for bit_index in 0..8 * content.len() {
            let mut flipped = content.clone();
            flipped[bit_index / 8] ^= 1 << (bit_index % 8);
            fs::write(&path, flipped).unwrap();
            let result = read_payload(&path);
            assert!(
                result.as_ref().is_err_and(is_corruption),
                "bit {bit_index}: {result:?}"
            );
        }
    }

    #[test]
    fn version_1_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.part");
        let hash = compute_hash(b"payload");
        let content = format!("{{\"version\":1,\"payload_hash\":{hash},\"value\":7}}\npayload");
        fs::write(&path, content).unwrap();
        assert_eq!(read_value::<u32>(&path).unwrap(), 7);
        assert_eq!(read_payload(&path).unwrap(), b"payload");
    }
}
