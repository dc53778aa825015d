//! The encoding of the log file and of snapshots. Both consist of checksummed frames.

use std::{
    collections::{HashMap, HashSet},
    iter,
    sync::Arc,
};

use bytes::Bytes;
use livetier_encoding::{
    Blob, BlobId, append_frame, decode_frame, encode_frame, is_default, take_frame,
};
use serde::{Deserialize, Serialize};

use crate::{Branch, Entry, LogId, log::Log};

/// The pages that [`Snapshot::encode_chunks`] puts in one chunk.
const CHUNK_PAGES: usize = 32;

/// The state machine after all entries up to `last`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Snapshot {
    pub last: LogId,
    pub state: Bytes,
    /// The parts of the state that later snapshots are likely to share.
    pub pages: Vec<Arc<Blob>>,
    /// Those of all entries up to `last`.
    pub branches: Vec<Branch>,
}

/// The first frame of a snapshot. The state has its own, because an encoded byte string ends at 4 GiB.
#[derive(Serialize, Deserialize)]
struct SnapshotHeader {
    last: LogId,
    #[serde(default)]
    branches: Vec<Branch>,
    #[serde(default, skip_serializing_if = "is_default")]
    page_count: usize,
}

impl Snapshot {
    /// Returns the whole snapshot as one byte string.
    pub fn encode(&self) -> Vec<u8> {
        Vec::from_iter(self.encode_chunks(HashSet::new())).concat()
    }

    /// Like [`Self::encode`], but has only the identifiers of the pages in `omitted_ids`.
    pub fn encode_chunks(
        &self,
        omitted_ids: HashSet<BlobId>,
    ) -> impl Iterator<Item = Vec<u8>> + use<> {
        let chunks = Vec::from_iter(self.pages.chunks(CHUNK_PAGES).map(<[_]>::to_vec));
        let encode_pages = move |pages: Vec<Arc<Blob>>| {
            let mut encoded = Vec::new();
            for page in pages {
                match omitted_ids.contains(&page.id) {
                    true => append_frame(&page.id, &mut encoded),
                    false => page.append_frame(&mut encoded),
                }
            }
            encoded
        };
        iter::once(self.encode_without_pages()).chain(chunks.into_iter().map(encode_pages))
    }

    /// Returns `None` if `encoded` is truncated or corrupt.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        Self::decode_with_pages(encoded, &[])
    }

    /// Like [`Self::decode`], and takes the omitted pages from `known_pages`.
    pub fn decode_with_pages(mut encoded: &[u8], known_pages: &[Arc<Blob>]) -> Option<Self> {
        let known_pages =
            HashMap::<_, _>::from_iter(known_pages.iter().map(|page| (page.id, page)));
        let (mut snapshot, page_count) = Self::decode_without_pages(&mut encoded)?;
        for _ in 0..page_count {
            let page = Blob::take_frame(&mut encoded)?;
            snapshot.pages.push(match page.bytes.is_empty() {
                true => Arc::clone(known_pages.get(&page.id)?),
                false => Arc::new(page),
            });
        }
        Some(snapshot)
    }

    pub(crate) fn encode_without_pages(&self) -> Vec<u8> {
        let header = SnapshotHeader {
            last: self.last,
            branches: self.branches.clone(),
            page_count: self.pages.len(),
        };
        let mut encoded = Vec::new();
        encode_frame(&header, &mut encoded);
        append_frame(&self.state, &mut encoded);
        encoded
    }

    /// Advances `input`. Also returns the number of pages.
    pub(crate) fn decode_without_pages(input: &mut &[u8]) -> Option<(Self, usize)> {
        let header: SnapshotHeader = decode_frame(input)?;
        let snapshot = Self {
            last: header.last,
            state: Bytes::copy_from_slice(take_frame(input)?),
            pages: Vec::new(),
            branches: header.branches,
        };
        Some((snapshot, header.page_count))
    }
}

/// One frame of the log file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    /// The first record of a file: the entry that precedes its entries. Where files are joined, it
    /// replaces the entries after that one.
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
    if !is_padding(encoded) {
        tracing::warn!(
            dropped_bytes = encoded.len(),
            "the log has a torn or corrupt record"
        );
    }
    decoded
}

/// Returns `stored` without its padding, if it has the term, the quorum index and all entries of
/// `replacement`, and nothing after them.
pub(crate) fn find_equivalent_frames<'a>(stored: &'a [u8], replacement: &[u8]) -> Option<&'a [u8]> {
    let mut remainder = stored;
    let (term, log) = decode_records(&mut remainder);
    let (expected_term, expected_log) = decode_log(replacement);
    let is_equivalent = is_padding(remainder)
        && (term, log.last()) == (expected_term, expected_log.last())
        && log.base() <= expected_log.base()
        && log.quorum_index() >= expected_log.quorum_index();
    is_equivalent.then_some(&stored[..stored.len() - remainder.len()])
}

/// Returns the entry that precedes those of a log file.
pub(crate) fn find_base(mut encoded: &[u8]) -> Option<LogId> {
    match decode_frame(&mut encoded)? {
        LogRecord::Base(base) => Some(base),
        _ => None,
    }
}

/// Returns the prefix of a log file that [`decode_log`] accepts.
pub(crate) fn find_intact_records(stored: &[u8]) -> &[u8] {
    let mut remainder = stored;
    decode_records(&mut remainder);
    &stored[..stored.len() - remainder.len()]
}

fn is_padding(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// Advances `input` past the records that it accepts.
fn decode_records(input: &mut &[u8]) -> (u64, Log) {
    let (mut term, mut log, mut encoded) = (0, Log::default(), *input);
    let total_bytes = input.len();
    while let Some(record) = decode_frame(&mut encoded) {
        match record {
            LogRecord::Base(base) if input.len() == total_bytes => log = Log::new(base),
            LogRecord::Base(base) if log.get_id(base.index) == Some(base) => {
                log.truncate_after(base.index);
            }
            LogRecord::Base(_) => break,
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
            let pages = Vec::from([1, 2].map(|seed| Arc::new(Blob { id: [seed; 16], bytes: vec![seed; 9].into() })));
            let snapshot = Snapshot { last: LogId { term: 2, index: 9 }, state: state.into(), pages, branches: Vec::new() };
            let partial = Vec::from_iter(snapshot.encode_chunks([[1; 16]].into())).concat();
            prop_assert_eq!(Snapshot::decode(&partial), None);
            prop_assert_eq!(Snapshot::decode_with_pages(&partial, &snapshot.pages[..1]), Some(snapshot.clone()));
            let mut encoded = snapshot.encode();
            prop_assert_eq!(Snapshot::decode(&encoded), Some(snapshot));
            *offset.get_mut(&mut encoded) ^= mask;
            prop_assert_eq!(Snapshot::decode(&encoded), None);
        }
    }
}
