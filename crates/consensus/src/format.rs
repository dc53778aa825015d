//! The encoding of the log file and of snapshots. Both consist of checksummed frames.
//!
//! The first byte of a payload, and of a snapshot's state, is the version in which the state machine
//! encoded it. Files of version 1 lack that byte, and are otherwise the same.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Branch, Entry, LogId, log::Log};

/// The state machine after all entries up to `last`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub last: LogId,
    pub state: Bytes,
    /// Those of all entries up to `last`.
    #[serde(default)]
    pub branches: Vec<Branch>,
}

impl Snapshot {
    /// Returns the form in which snapshots are stored and sent.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        encode_frame(self, &mut encoded);
        encoded
    }

    /// Returns `None` if `encoded` is truncated or corrupt.
    pub fn decode(mut encoded: &[u8]) -> Option<Self> {
        decode_frame(&mut encoded)
    }
}

/// One frame of the log file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    /// The first record of the file: the entry that precedes its entries.
    Base(LogId),
    Term(u64),
    /// Replaces the entries from `index` on.
    Entry {
        index: u64,
        entry: Entry,
    },
}

pub(crate) fn encode_frame(value: &impl Serialize, output: &mut Vec<u8>) {
    let body = postcard::to_vec(value).expect("the types of this module can be serialized");
    output.extend((body.len() as u64).to_le_bytes());
    output.extend(xxh3_64(&body).to_le_bytes());
    output.extend(body);
}

/// Returns the term and the log as of the first torn or corrupt record.
///
/// Dropping records that were synced is safe: the result is an old disk, which recovery handles.
pub(crate) fn decode_log(mut encoded: &[u8]) -> (u64, Log) {
    let decoded = decode_records(&mut encoded);
    if !encoded.is_empty() {
        tracing::warn!(
            dropped_bytes = encoded.len(),
            "the log has a torn or corrupt record"
        );
    }
    decoded
}

/// Whether `stored` has the term and all entries of `replacement`, and nothing after them.
pub(crate) fn is_log_equivalent(mut stored: &[u8], replacement: &[u8]) -> bool {
    let (term, log) = decode_records(&mut stored);
    let (expected_term, expected_log) = decode_log(replacement);
    stored.is_empty()
        && (term, log.last()) == (expected_term, expected_log.last())
        && log.base() <= expected_log.base()
}

/// Advances `input` past the records that it accepts.
fn decode_records(input: &mut &[u8]) -> (u64, Log) {
    let (mut term, mut log, mut encoded) = (0, Log::default(), *input);
    while let Some(record) = decode_frame(&mut encoded) {
        match record {
            LogRecord::Base(base) => log = Log::new(base),
            LogRecord::Term(stored_term) => term = stored_term,
            LogRecord::Entry { index, entry } => {
                if index <= log.base().index || index > log.last().index + 1 {
                    break;
                }
                log.truncate_after(index - 1);
                log.push_entry(entry);
            }
        }
        *input = encoded;
    }
    (term, log)
}

/// Converts a log file of version 1, up to its first torn or corrupt record.
pub(crate) fn upgrade_log(mut encoded: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    while let Some(mut record) = decode_frame(&mut encoded) {
        if let LogRecord::Entry { entry, .. } = &mut record
            && !entry.payload.is_empty()
        {
            entry.payload = mark_as_version_1(&entry.payload);
        }
        encode_frame(&record, &mut output);
    }
    output
}

/// Converts a snapshot of version 1.
pub(crate) fn upgrade_snapshot(snapshot: Snapshot) -> Snapshot {
    Snapshot {
        state: mark_as_version_1(&snapshot.state),
        ..snapshot
    }
}

fn mark_as_version_1(encoded: &[u8]) -> Bytes {
    [&[1], encoded].concat().into()
}

pub(crate) fn decode_frame<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (length, remainder) = input.split_first_chunk()?;
    let (checksum, remainder) = remainder.split_first_chunk()?;
    let (body, remainder) =
        remainder.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    if xxh3_64(body) != u64::from_le_bytes(*checksum) {
        return None;
    }
    *input = remainder;
    postcard::from_bytes(body).ok()
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn corrupt_log_decodes_to_a_proper_prefix(
            payloads in prop::collection::vec(any::<Vec<u8>>(), 1..20),
            offset: Index,
            mask in 1..=u8::MAX,
        ) {
            let entries: Vec<_> = payloads
                .into_iter()
                .map(|payload| Entry { term: 1, payload: payload.into(), branch: None })
                .collect();
            let mut encoded = Vec::new();
            for (index, entry) in (1..).zip(entries.clone()) {
                encode_frame(&LogRecord::Entry { index, entry }, &mut encoded);
            }
            prop_assert_eq!(&decode_log(&encoded).1.copy_entries_after(0, u64::MAX), &entries);

            *offset.get_mut(&mut encoded) ^= mask;
            let decoded = decode_log(&encoded).1.copy_entries_after(0, u64::MAX);
            prop_assert!(decoded.len() < entries.len() && entries.starts_with(&decoded));
        }

        #[test]
        fn corrupt_snapshot_is_rejected(state: Vec<u8>, offset: Index, mask in 1..=u8::MAX) {
            let snapshot = Snapshot { last: LogId { term: 2, index: 9 }, state: state.into(), branches: Vec::new() };
            let mut encoded = snapshot.encode();
            prop_assert_eq!(Snapshot::decode(&encoded), Some(snapshot));
            *offset.get_mut(&mut encoded) ^= mask;
            prop_assert_eq!(Snapshot::decode(&encoded), None);
        }
    }
}
