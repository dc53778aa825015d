//! The format of every file in the data directory: one line of JSON, then an optional payload.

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

const FORMAT_VERSION: u32 = 1;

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
    let header = serde_json::to_vec(&header)?;
    replace_file(path, &[&header, b"\n", payload], Durability::Synced)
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
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
                ) =>
            {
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

fn read_header<T: DeserializeOwned>(path: &Path) -> io::Result<(FileHeader<T>, BufReader<File>)> {
    let (mut reader, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    reader.read_until(b'\n', &mut line)?;
    let FileHeader::<Option<IgnoredAny>> { version, .. } = serde_json::from_slice(&line)?;
    if version != FORMAT_VERSION {
        let message = format!(
            "the file has format version {version}, but this program reads version {FORMAT_VERSION}"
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

        fs::write(&intact, "{\"version\":2}\n").unwrap();
        let error = load_files(directory.path(), "part", read_payload).unwrap_err();
        assert!(format!("{error:#}").contains("format version 2"));
        assert!(intact.exists());
    }
}
