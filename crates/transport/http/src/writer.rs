//! Writes batches to a non-blocking socket, and keeps what the socket does not take.

use std::io::{self, IoSlice, Write};
use std::iter;

use crate::batch::{Batch, ChunkQueue};
use crate::connection::CloseReason;
use crate::tls::RecordLayer;

/// The most plaintext in one write. Its ciphertext stays in the core's L2 cache until the kernel
/// has copied it.
const MAX_WRITE_BYTES: usize = 704 * 1024;
const INITIAL_WRITE_BYTES: usize = 128 * 1024;
const MIN_WRITE_BYTES: usize = 32 * 1024;

/// The output state of one connection. It allocates only while the socket is full.
pub struct Writer {
    /// Bytes in their final form that precede all other output: the rest of a partly written
    /// record, or TLS handshake and control records.
    pub encoded: Vec<u8>,
    /// The plaintext of records that the socket did not take, still as references.
    backlog: ChunkQueue,
    /// How much the socket is expected to accept at once. Records beyond what it does accept have
    /// to be encrypted again.
    capacity_estimate: usize,
    /// The socket was full at the last write, and has not reported space since.
    pub is_blocked: bool,
}

/// Buffers that all connections of a thread share.
#[derive(Default)]
pub struct WriteBuffers {
    pub batch: Batch,
    /// The total that all sockets have accepted.
    pub sent_bytes: u64,
    ciphertext: Vec<u8>,
    scratch: Vec<u8>,
}

impl Default for Writer {
    fn default() -> Self {
        Self {
            encoded: Vec::new(),
            backlog: ChunkQueue::default(),
            capacity_estimate: INITIAL_WRITE_BYTES,
            is_blocked: false,
        }
    }
}

impl Writer {
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty() && self.backlog.is_empty()
    }

    pub fn count_document_bytes(&self) -> usize {
        self.backlog.count_document_bytes()
    }

    pub fn has_revoked_chunk(&self) -> bool {
        self.backlog.has_revoked_chunk()
    }

    /// Writes [`Writer::encoded`]. Afterwards it is empty or the writer is blocked.
    pub fn write_encoded(
        &mut self,
        socket: &mut impl Write,
        buffers: &mut WriteBuffers,
    ) -> io::Result<()> {
        if !self.encoded.is_empty() {
            let count = count_written(socket.write(&self.encoded), &mut buffers.sent_bytes)?;
            self.encoded = self.encoded[count..].to_vec();
            self.is_blocked = !self.encoded.is_empty();
        }
        Ok(())
    }

    /// Starts `batch` with the backlog, and returns the length to which it should be filled. If
    /// `batch` is shorter than that, it holds the whole backlog, and new output may follow.
    /// `burst_bytes` is what the writes just before this one have sent.
    pub fn start_batch(&mut self, batch: &mut Batch, burst_bytes: usize) -> usize {
        let expected_space = self.capacity_estimate.saturating_sub(burst_bytes);
        let target_length = expected_space
            .max(burst_bytes / 2)
            .clamp(MIN_WRITE_BYTES, MAX_WRITE_BYTES);
        batch.clear();
        if !self.backlog.is_empty() {
            batch.push_from_queue(&mut self.backlog, target_length);
            if self.backlog.is_empty() {
                self.backlog = ChunkQueue::default();
            }
        }
        target_length
    }

    /// Learns from consecutive writes that sent `burst_bytes` in total.
    pub fn record_burst(&mut self, burst_bytes: usize) {
        // The margin keeps a slightly larger part in one write.
        self.capacity_estimate = if self.is_blocked {
            burst_bytes
        } else {
            self.capacity_estimate.max(burst_bytes + burst_bytes / 4)
        };
    }

    /// Encrypts `buffers.batch` if there is a `record_layer`, and writes it after
    /// [`Writer::encoded`], with one system call.
    pub fn write_batch(
        &mut self,
        socket: &mut impl Write,
        record_layer: Option<&mut RecordLayer>,
        buffers: &mut WriteBuffers,
    ) -> Result<(), CloseReason> {
        let WriteBuffers {
            batch,
            sent_bytes,
            ciphertext,
            scratch,
        } = buffers;
        let prefix = std::mem::take(&mut self.encoded);
        if let Some(record_layer) = record_layer {
            prefix.clone_into(ciphertext);
            record_layer.seal_batch(batch, scratch, ciphertext)?;
            let count = count_written(socket.write(ciphertext), sent_bytes)?;
            if count < ciphertext.len() {
                let overhead = record_layer.get_record_overhead();
                let (record_count, end) =
                    find_record_boundary(batch, prefix.len(), overhead, count);
                self.encoded = ciphertext[count..end].to_vec();
                record_layer.discard_unsent_records(batch.iter_records().len() - record_count);
                self.handle_short_write(batch, record_count);
            }
        } else {
            let slices: Vec<_> = iter::once(prefix.as_slice())
                .chain(batch.iter_records().flatten())
                .filter(|slice| !slice.is_empty())
                .map(IoSlice::new)
                .collect();
            let count = count_written(socket.write_vectored(&slices), sent_bytes)?;
            if count < prefix.len() + batch.len() {
                let (record_count, end) = find_record_boundary(batch, prefix.len(), 0, count);
                let last_record = batch.iter_records().take(record_count).last();
                let record = last_record.map_or(prefix, |slices| slices.concat());
                self.encoded = record[record.len() - (end - count)..].to_vec();
                self.handle_short_write(batch, record_count);
            }
        }
        batch.clear();
        Ok(())
    }

    fn handle_short_write(&mut self, batch: &mut Batch, started_records: usize) {
        batch.requeue_records(started_records, &mut self.backlog);
        self.is_blocked = true;
    }
}

/// Returns the number of records that start within the first `written_bytes` on the wire, and the
/// offset at which the last of them ends. The first record starts at `start_offset`.
fn find_record_boundary(
    batch: &Batch,
    start_offset: usize,
    record_overhead: usize,
    written_bytes: usize,
) -> (usize, usize) {
    let (mut record_count, mut end) = (0, start_offset);
    for [first, second] in batch.iter_records() {
        if end >= written_bytes {
            break;
        }
        record_count += 1;
        end += first.len() + second.len() + record_overhead;
    }
    (record_count, end)
}

/// Returns the byte count of a write, which is 0 for a full socket, and adds it to `total`.
fn count_written(result: io::Result<usize>, total: &mut u64) -> io::Result<usize> {
    let count = match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
        other => other?,
    };
    *total += count as u64;
    Ok(count)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::testing::build_proptest_config())]

        #[test]
        fn short_writes_preserve_the_byte_stream(
            prefix_length in 0..600usize,
            socket_capacities in prop::collection::vec(prop_oneof![0..700usize, 0..40_000usize], 0..12),
        ) {
            let expected: Bytes = (0..100_000).map(|offset| (offset % 251) as u8).collect();
            let (mut writer, mut buffers) = (Writer::default(), WriteBuffers::default());
            writer.encoded = expected[..prefix_length].to_vec();
            writer.backlog.push_back(expected.slice(prefix_length..).into());
            let mut actual = Vec::new();
            let mut socket_capacities = socket_capacities.into_iter();
            while !writer.is_empty() {
                let space = vec![0; socket_capacities.next().unwrap_or(50_000)];
                let mut socket = io::Cursor::new(space.into_boxed_slice());
                writer.start_batch(&mut buffers.batch, 0);
                writer.write_batch(&mut socket, None, &mut buffers).unwrap();
                actual.extend_from_slice(&socket.get_ref()[..socket.position() as usize]);
            }
            prop_assert!(actual == expected);
        }
    }
}
