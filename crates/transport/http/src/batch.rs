//! The plaintext of one write, as references to shared bodies and a few copied bytes.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::Chunk;

/// The largest plaintext of a TLS record.
pub const MAX_RECORD_BYTES: usize = 16_384;

/// Copying a shorter chunk costs less than the separate TLS record that a reference needs.
const MIN_SHARED_BYTES: usize = 4096;

/// A byte stream divided into records. Each record is a slice of a shared body followed by copied
/// bytes, because the cipher takes two inputs. The header of an HTTP/2 DATA frame therefore ends
/// the record before its payload, and the payload is never copied.
#[derive(Default)]
pub struct Batch {
    records: Vec<Record>,
    copied: Vec<u8>,
    length: usize,
}

/// A byte queue made of shared chunks. It allocates nothing while it holds a single chunk.
#[derive(Default)]
pub struct ChunkQueue {
    first: Option<Chunk>,
    rest: VecDeque<Chunk>,
    length: usize,
}

struct Record {
    shared: Option<Chunk>,
    copied: Range<usize>,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.copied.clear();
        self.length = 0;
    }

    /// Appends a copy of `bytes`.
    pub fn push_bytes(&mut self, mut bytes: &[u8]) {
        self.length += bytes.len();
        while !bytes.is_empty() {
            let Some(record) = self
                .records
                .last_mut()
                .filter(|record| record.len() < MAX_RECORD_BYTES)
            else {
                self.start_record(None);
                continue;
            };
            let count = bytes.len().min(MAX_RECORD_BYTES - record.len());
            self.copied.extend_from_slice(&bytes[..count]);
            record.copied.end += count;
            bytes = &bytes[count..];
        }
    }

    /// Moves the first `count` bytes of `queue`, or all of them if it has fewer, to this batch.
    pub fn push_from_queue(&mut self, queue: &mut ChunkQueue, mut count: usize) {
        while let Some(chunk) = queue.pop_front(count.min(MAX_RECORD_BYTES)) {
            count -= chunk.len();
            if chunk.len() < MIN_SHARED_BYTES {
                self.push_bytes(&chunk);
            } else {
                self.length += chunk.len();
                self.start_record(Some(chunk));
            }
        }
    }

    /// The two slices of each record, of which either may be empty.
    pub fn iter_records(&self) -> impl ExactSizeIterator<Item = [&[u8]; 2]> {
        self.records.iter().map(|record| {
            [
                record.shared.as_deref().unwrap_or_default(),
                &self.copied[record.copied.clone()],
            ]
        })
    }

    /// Puts the records from `first_index` on at the front of `queue`, and clears the batch.
    pub fn requeue_records(&mut self, first_index: usize, queue: &mut ChunkQueue) {
        for record in self.records.drain(first_index..).rev() {
            queue.push_front(Bytes::copy_from_slice(&self.copied[record.copied]).into());
            if let Some(chunk) = record.shared {
                queue.push_front(chunk);
            }
        }
        self.clear();
    }

    fn start_record(&mut self, shared: Option<Chunk>) {
        let offset = self.copied.len();
        self.records.push(Record {
            shared,
            copied: offset..offset,
        });
    }
}

impl Record {
    fn len(&self) -> usize {
        self.shared.as_ref().map_or(0, |chunk| chunk.len()) + self.copied.len()
    }
}

impl ChunkQueue {
    pub fn is_document(&self) -> bool {
        self.first.as_ref().is_some_and(Chunk::is_document)
    }

    pub fn count_document_bytes(&self) -> usize {
        self.first
            .iter()
            .chain(&self.rest)
            .map(Chunk::count_document_bytes)
            .sum()
    }

    pub fn has_revoked_chunk(&self) -> bool {
        self.first.iter().chain(&self.rest).any(Chunk::is_revoked)
    }

    /// The number of queued bytes.
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn push_back(&mut self, chunk: Chunk) {
        self.length += chunk.len();
        match self.first {
            _ if chunk.is_empty() => {}
            None => self.first = Some(chunk),
            Some(_) => self.rest.push_back(chunk),
        }
    }

    fn push_front(&mut self, chunk: Chunk) {
        self.length += chunk.len();
        if !chunk.is_empty()
            && let Some(second) = self.first.replace(chunk)
        {
            self.rest.push_front(second);
        }
    }

    /// Removes between 1 and `max_length` contiguous bytes.
    fn pop_front(&mut self, max_length: usize) -> Option<Chunk> {
        let first = self.first.as_mut().filter(|_| max_length > 0)?;
        let chunk = if first.len() > max_length {
            first.split_to(max_length)
        } else {
            std::mem::replace(&mut self.first, self.rest.pop_front())?
        };
        self.length -= chunk.len();
        Some(chunk)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn flatten_records(batch: &Batch, record_count: usize) -> Vec<u8> {
        batch
            .iter_records()
            .take(record_count)
            .flat_map(|record| record.concat())
            .collect()
    }

    proptest! {
        #![proptest_config(crate::testing::build_proptest_config())]

        #[test]
        fn requeued_records_continue_the_byte_stream(
            lengths in prop::collection::vec(prop_oneof![0..20usize, 4000..40_000usize], 1..12),
            write_size in 1..100_000usize,
            accepted_records in 1..4usize,
        ) {
            let (mut queue, mut expected) = (ChunkQueue::default(), Vec::new());
            for length in lengths {
                let bytes: Bytes = (expected.len()..).take(length).map(|offset| (offset % 251) as u8).collect();
                expected.extend_from_slice(&bytes);
                queue.push_back(bytes.into());
            }
            let (mut batch, mut actual) = (Batch::default(), Vec::new());
            while !queue.is_empty() {
                batch.push_from_queue(&mut queue, write_size);
                prop_assert!(batch.records.iter().all(|record| (1..=MAX_RECORD_BYTES).contains(&record.len())));
                let count = accepted_records.min(batch.records.len());
                actual.extend(flatten_records(&batch, count));
                batch.requeue_records(count, &mut queue);
            }
            prop_assert!(actual == expected);
        }
    }
}
