//! Converts the files of a replica. The payloads of entries and the state of a snapshot keep their
//! version, as their first byte, for [`crate::OldState`]. Version 1 stored them without that byte.

use bytes::Bytes;
use livetier_encoding::{append_frame, encode_frame, take_frame};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Serialize, Deserialize)]
enum LogRecord {
    Base(LogId),
    Term(u64),
    Entry {
        index: u64,
        entry: Entry,
    },
    /// Only version 3 has it.
    #[serde(skip_deserializing)]
    QuorumIndex(u64),
}

#[derive(Serialize, Deserialize)]
struct Entry {
    term: u64,
    payload: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    last: LogId,
    #[serde(skip_serializing)]
    state: Bytes,
}

#[derive(Serialize, Deserialize)]
struct DiskPosition {
    cluster: Option<u64>,
    term: u64,
    last: LogId,
    lineages: [Lineage; 3],
}

#[derive(Serialize, Deserialize)]
struct Lineage {
    number: u64,
    process_id: u64,
}

/// Returns the file `STEM.v3` that corresponds to `encoded`, the file `STEM.vVERSION`, up to its
/// first torn or corrupt frame.
pub fn convert_file(stem: &str, version: u8, encoded: &[u8]) -> Vec<u8> {
    let add_version = |bytes: &Bytes| match version {
        1 if !bytes.is_empty() => [&[1], &bytes[..]].concat().into(),
        _ => bytes.clone(),
    };
    match stem {
        "log" => convert_frames(encoded, |mut record: LogRecord, output| {
            if let LogRecord::Entry { entry, .. } = &mut record {
                entry.payload = add_version(&entry.payload);
            }
            encode_frame(&record, output);
            // Any entry of an old log may have been acknowledged, so its files keep their names.
            if let LogRecord::Entry { index, .. } = record {
                encode_frame(&LogRecord::QuorumIndex(index), output);
            }
        }),
        "snapshot" => convert_frames(encoded, |snapshot: Snapshot, output| {
            encode_frame(&snapshot, output);
            append_frame(&add_version(&snapshot.state), output);
        }),
        "commit" => convert_frames::<LogId>(encoded, |id, output| encode_frame(&id, output)),
        "exclusions" => {
            convert_frames::<[bool; 3]>(encoded, |flags, output| encode_frame(&flags, output))
        }
        _ => Vec::new(),
    }
}

/// Converts a position file, whose name has no version.
pub fn convert_position(encoded: &[u8]) -> Vec<u8> {
    convert_frames::<DiskPosition>(encoded, |position, output| encode_frame(&position, output))
}

fn convert_frames<T: DeserializeOwned>(
    mut encoded: &[u8],
    convert: impl Fn(T, &mut Vec<u8>),
) -> Vec<u8> {
    let mut output = Vec::new();
    while let Some(Ok(value)) = take_frame(&mut encoded).map(postcard::from_bytes) {
        convert(value, &mut output);
    }
    output
}
