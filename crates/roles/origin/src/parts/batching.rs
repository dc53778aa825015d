//! Combines the small parts of concurrent uploads, so that they share one request to each peer and
//! one write to each disk. See `journal/many-channels.md`.

use std::{io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_timeline::Checksum;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    task::yield_now,
    time::timeout,
};

use super::StagedParts;
use crate::Origin;

/// The bytes of a larger upload cost more than its requests, so it is written by itself.
const MAX_UPLOAD_BYTES: usize = 64 << 10;
/// A batch takes no further upload once it has this size.
const MAX_BATCH_BYTES: usize = 512 << 10;
const MAX_BATCH_PARTS: usize = 512;
/// A batch waits for more uploads only while this many are being written.
const CONCURRENT_BATCHES: usize = 4;
/// Keeps a distant peer or a slow disk from limiting the number of batches per second.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(2);

pub(crate) struct WriteBatcher {
    /// The batches that can take uploads, by [`StagedParts::is_repeated`].
    open_batches: Mutex<[Option<SharedBatch>; 2]>,
    writes: Semaphore,
}

type SharedBatch = Arc<Mutex<Batch>>;

#[derive(Default)]
struct Batch {
    parts: Vec<(Checksum, Bytes)>,
    total_bytes: usize,
    pinned_until_ms: u64,
    /// One for each upload.
    replies: Vec<oneshot::Sender<io::Result<()>>>,
}

impl Default for WriteBatcher {
    fn default() -> Self {
        Self {
            open_batches: Mutex::default(),
            writes: Semaphore::new(CONCURRENT_BATCHES),
        }
    }
}

impl Origin {
    /// Sends `staged` to all three disks, and returns when two have synced it.
    pub async fn write_to_quorum(self: &Arc<Self>, staged: &StagedParts) -> io::Result<()> {
        if staged.count_bytes() > MAX_UPLOAD_BYTES {
            return Box::pin(self.write_copies(staged, |_, _| {})).await;
        }
        let result = self.join_batch(staged).await;
        result.unwrap_or_else(|_| Err(io::Error::other("the origin is stopping")))
    }

    fn join_batch(self: &Arc<Self>, staged: &StagedParts) -> oneshot::Receiver<io::Result<()>> {
        let (reply, receiver) = oneshot::channel();
        let mut open_batches = self.batcher.open_batches.lock();
        let slot = &mut open_batches[usize::from(staged.is_repeated)];
        let is_new = slot.is_none();
        let shared = slot.get_or_insert_default().clone();
        let mut batch = shared.lock();
        batch.parts.extend_from_slice(&staged.parts);
        batch.total_bytes += staged.count_bytes();
        batch.pinned_until_ms = batch.pinned_until_ms.max(staged.pinned_until_ms);
        batch.replies.push(reply);
        if batch.total_bytes >= MAX_BATCH_BYTES || batch.parts.len() >= MAX_BATCH_PARTS {
            *slot = None;
        }
        drop((batch, open_batches));
        if is_new {
            tokio::spawn(self.clone().write_batch(shared, staged.is_repeated));
        }
        receiver
    }

    /// Stops when all its uploads have been cancelled, as the write of a single one does.
    async fn write_batch(self: Arc<Self>, shared: SharedBatch, is_repeated: bool) {
        // The uploads that are ready to run join first.
        yield_now().await;
        let _permit = timeout(MAX_BATCH_DELAY, self.batcher.writes.acquire()).await;
        self.batcher.open_batches.lock()[usize::from(is_repeated)]
            .take_if(|open| Arc::ptr_eq(open, &shared));
        let mut batch = mem::take(&mut *shared.lock());
        let staged = StagedParts {
            parts: batch.parts.into(),
            pinned_until_ms: batch.pinned_until_ms,
            is_repeated,
        };
        let cancellation = async {
            for reply in &mut batch.replies {
                reply.closed().await;
            }
        };
        let result = tokio::select! {
            biased;
            () = cancellation => return,
            result = self.write_copies(&staged, |_, _| {}) => result,
        };
        let copy_error = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
        for reply in batch.replies {
            _ = reply.send(result.as_ref().copied().map_err(copy_error));
        }
    }
}
