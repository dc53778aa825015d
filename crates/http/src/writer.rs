//! Writes batches to a non-blocking socket, and keeps what the socket does not take.

use std::io::{self, IoSlice, Write};

use crate::batch::{Batch, ChunkQueue};
use crate::connection::CloseReason;
use crate::tls::RecordLayer;

/// The most plaintext in one write. Its ciphertext stays in the core's L2 cache until the kernel
/// has copied it.
const MAX_WRITE_BYTES: usize = 256 * 1024;
const MIN_WRITE_BYTES: usize = 32 * 1024;

/// The output state of one connection. It allocates only while the socket is full.
pub struct Writer {
    /// Bytes in their final form that precede all other output: the rest of a partly written
    /// record, or TLS handshake and control records.
    pub encoded: Vec<u8>,
    /// The plaintext of records that the socket did not take, still as references.
    backlog: ChunkQueue,
    /// Follows what the socket accepts, so that little is encrypted twice for a slow reader.
    target_length: usize,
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
            target_length: MAX_WRITE_BYTES,
            is_blocked: false,
        }
    }
}

impl Writer {
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty() && self.backlog.is_empty()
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
    pub fn start_batch(&mut self, batch: &mut Batch) -> usize {
        batch.clear();
        if !self.backlog.is_empty() {
            batch.push_from_queue(&mut self.backlog, self.target_length);
            if self.backlog.is_empty() {
                self.backlog = ChunkQueue::default();
            }
        }
        self.target_length
    }

    /// Encrypts `buffers.batch` if there is a `record_layer`, and writes it with one system call.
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
        if batch.len() >= self.target_length {
            self.target_length = (2 * self.target_length).min(MAX_WRITE_BYTES);
        }
        if let Some(record_layer) = record_layer {
            ciphertext.clear();
            record_layer.seal_batch(batch, scratch, ciphertext)?;
            let count = count_written(socket.write(ciphertext), sent_bytes)?;
            if count < ciphertext.len() {
                let (record_count, end) =
                    find_record_boundary(batch, record_layer.get_record_overhead(), count);
                self.encoded = ciphertext[count..end].to_vec();
                record_layer.discard_unsent_records(batch.iter_records().len() - record_count);
                self.handle_short_write(batch, record_count, count);
            }
        } else {
            let slices: Vec<_> = batch
                .iter_records()
                .flatten()
                .filter(|slice| !slice.is_empty())
                .map(IoSlice::new)
                .collect();
            let count = count_written(socket.write_vectored(&slices), sent_bytes)?;
            if count < batch.len() {
                let (record_count, end) = find_record_boundary(batch, 0, count);
                let record = batch
                    .iter_records()
                    .take(record_count)
                    .last()
                    .unwrap_or_default()
                    .concat();
                self.encoded = record[record.len() - (end - count)..].to_vec();
                self.handle_short_write(batch, record_count, count);
            }
        }
        batch.clear();
        Ok(())
    }

    fn handle_short_write(
        &mut self,
        batch: &mut Batch,
        started_records: usize,
        written_bytes: usize,
    ) {
        batch.requeue_records(started_records, &mut self.backlog);
        self.target_length = written_bytes.clamp(MIN_WRITE_BYTES, MAX_WRITE_BYTES);
        self.is_blocked = true;
    }
}

/// Returns the number of records that start within the first `written_bytes` on the wire, and the
/// offset at which the last of them ends.
fn find_record_boundary(
    batch: &Batch,
    record_overhead: usize,
    written_bytes: usize,
) -> (usize, usize) {
    let (mut record_count, mut end) = (0, 0);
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
