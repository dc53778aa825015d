//! The encoding of the log file and of snapshots. Both consist of checksummed frames.

use bytes::Bytes;
use livetier_encoding::{append_frame, decode_frame, encode_frame, take_frame};
use serde::{Deserialize, Serialize};

use crate::{Branch, Entry, LogId, log::Log};

/// The state machine after all entries up to `last`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub last: LogId,
    /// Has a frame of its own, because an encoded byte string ends at 4 GiB.
    #[serde(skip)]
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
        append_frame(&self.state, &mut encoded);
        encoded
    }

    /// Returns `None` if `encoded` is truncated or corrupt.
    pub fn decode(mut encoded: &[u8]) -> Option<Self> {
        let mut snapshot: Self = decode_frame(&mut encoded)?;
        snapshot.state = Bytes::copy_from_slice(take_frame(&mut encoded)?);
        Some(snapshot)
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
    /// Raises [`Log::quorum_index`].
    QuorumIndex(u64),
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

/// Whether `stored` has the term, the quorum index and all entries of `replacement`, and nothing after them.
pub(crate) fn is_log_equivalent(mut stored: &[u8], replacement: &[u8]) -> bool {
    let (term, log) = decode_records(&mut stored);
    let (expected_term, expected_log) = decode_log(replacement);
    stored.is_empty()
        && (term, log.last()) == (expected_term, expected_log.last())
        && log.base() <= expected_log.base()
        && log.quorum_index() >= expected_log.quorum_index()
}

/// Advances `input` past the records that it accepts.
fn decode_records(input: &mut &[u8]) -> (u64, Log) {
    let (mut term, mut log, mut encoded) = (0, Log::default(), *input);
    while let Some(record) = decode_frame(&mut encoded) {
        match record {
            LogRecord::Base(base) => log = Log::new(base),
            LogRecord::Term(stored_term) => term = stored_term,
            LogRecord::QuorumIndex(index) => log.raise_quorum_index(index),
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
