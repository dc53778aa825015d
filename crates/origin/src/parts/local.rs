//! This origin's copies: the store, behind bounded queues and a cache of the newest parts.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, ErrorKind},
    sync::Arc,
};

use bytes::Bytes;
use livetier_store::Store;
use livetier_timeline::Checksum;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Origin, peers::Urgency};

const CACHE_BYTES: usize = 32 << 20;
const MAX_CACHED_PARTS: usize = 4096;
/// The parts that may be on their way to one disk.
const WRITE_BUDGET_BYTES: usize = 32 << 20;
/// Smaller parts count as this size, which limits the number of writes and so of blocked threads.
const MIN_WRITE_BYTES: usize = 128 << 10;
const MAX_LIVE_READS: usize = 32;
/// Few, so that repair and rewind never fill the disk's queue ahead of a live fsync.
const MAX_BULK_READS: usize = 4;
/// Hashing this much takes about as long as a switch to another thread.
const INLINE_HASH_BYTES: usize = 64 << 10;

/// The bytes of an upload whose command is not committed yet.
#[derive(Clone)]
pub(crate) struct StagedPart {
    pub checksum: Checksum,
    pub bytes: Bytes,
    /// When the command's proposal expires, by the replicated clock.
    pub pinned_until_ms: u64,
}

/// Bounds the memory that a slow disk or a silent peer can hold.
pub(crate) struct WriteBudget(Arc<Semaphore>);

pub(crate) type WritePermit = OwnedSemaphorePermit;

pub(crate) struct LocalParts {
    pub store: Store,
    pub write_budget: WriteBudget,
    /// The error of the latest write, if it failed.
    pub write_error: Mutex<Option<String>>,
    cache: Mutex<Cache>,
    /// Parts that a proposal can still commit, each with [`StagedPart::pinned_until_ms`].
    pins: Mutex<HashMap<Checksum, u64>>,
    live_reads: Arc<Semaphore>,
    bulk_reads: Arc<Semaphore>,
}

#[derive(Default)]
struct Cache {
    parts: HashMap<Checksum, Bytes>,
    order: VecDeque<Checksum>,
    total_bytes: usize,
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge
    )
}

impl Origin {
    /// Computes the checksum of `bytes`, and caches them for the fetches that follow their commit.
    pub async fn stage_part(self: &Arc<Self>, bytes: Bytes, pinned_until_ms: u64) -> StagedPart {
        let (checksum, bytes) = if bytes.len() <= INLINE_HASH_BYTES {
            // A slice of a connection's read buffer would keep that whole buffer in the cache.
            (Checksum::compute(&bytes), Bytes::copy_from_slice(&bytes))
        } else {
            self.run_blocking(|_| (Checksum::compute(&bytes), bytes))
                .await
        };
        self.parts.cache.lock().insert_part(checksum, &bytes);
        StagedPart {
            checksum,
            bytes,
            pinned_until_ms,
        }
    }

    /// Returns when `part` is synced on this origin.
    pub async fn write_local_part(
        self: &Arc<Self>,
        part: StagedPart,
        permit: WritePermit,
    ) -> io::Result<()> {
        self.run_blocking(move |origin| {
            let _permit = permit;
            origin.parts.pin_part(&part);
            origin.record_write(origin.parts.store.put(part.checksum, &part.bytes))
        })
        .await
    }

    /// Returns this origin's verified copy, if it has one.
    pub async fn read_local_part(
        self: &Arc<Self>,
        checksum: Checksum,
        urgency: Urgency,
    ) -> Option<Bytes> {
        if let Some(bytes) = self.parts.cache.lock().parts.get(&checksum) {
            return Some(bytes.clone());
        }
        let reads = match urgency {
            Urgency::Live => &self.parts.live_reads,
            Urgency::Bulk => &self.parts.bulk_reads,
        };
        let permit = reads.clone().acquire_owned().await;
        self.run_blocking(move |origin| {
            let _permit = permit;
            origin.read_stored_part(checksum).ok()?
        })
        .await
    }

    /// Blocks on the disk. A bad copy is queued for repair.
    pub(super) fn read_stored_part(&self, checksum: Checksum) -> io::Result<Option<Bytes>> {
        self.parts.store.get(checksum).inspect_err(|error| {
            tracing::warn!(%checksum, %error, "a stored part is corrupt or unreadable");
            self.metrics.corrupt_parts.inc();
            self.repairs.request_scan();
        })
    }

    pub(super) fn record_write(&self, result: io::Result<()>) -> io::Result<()> {
        let error = result.as_ref().err().map(io::Error::to_string);
        let previous_error = std::mem::replace(&mut *self.parts.write_error.lock(), error);
        result.inspect_err(|error| {
            self.metrics.write_errors.inc();
            if previous_error.is_none() {
                tracing::error!(%error, "cannot write parts");
            }
        })
    }
}

impl Default for WriteBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(WRITE_BUDGET_BYTES)))
    }
}

impl WriteBudget {
    pub async fn reserve_write(&self, part: &StagedPart) -> WritePermit {
        let size = part.bytes.len().clamp(MIN_WRITE_BYTES, WRITE_BUDGET_BYTES);
        let permit = self.0.clone().acquire_many_owned(size as u32).await;
        permit.expect("the semaphore is never closed")
    }
}

impl LocalParts {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            write_budget: WriteBudget::default(),
            write_error: Mutex::default(),
            cache: Mutex::default(),
            pins: Mutex::default(),
            live_reads: Arc::new(Semaphore::new(MAX_LIVE_READS)),
            bulk_reads: Arc::new(Semaphore::new(MAX_BULK_READS)),
        }
    }

    /// Removes the pins that have expired at `clock_ms`, and returns the others.
    pub(super) fn expire_pins(&self, clock_ms: u64) -> Vec<Checksum> {
        let mut pins = self.pins.lock();
        pins.retain(|_, until_ms| *until_ms >= clock_ms);
        pins.keys().copied().collect()
    }

    fn pin_part(&self, part: &StagedPart) {
        let mut pins = self.pins.lock();
        let until_ms = pins.entry(part.checksum).or_default();
        *until_ms = part.pinned_until_ms.max(*until_ms);
    }
}

impl Cache {
    fn insert_part(&mut self, checksum: Checksum, bytes: &Bytes) {
        if self.parts.insert(checksum, bytes.clone()).is_none() {
            self.order.push_back(checksum);
            self.total_bytes += bytes.len();
        }
        while (self.total_bytes > CACHE_BYTES || self.order.len() > MAX_CACHED_PARTS)
            && let Some(oldest) = self.order.pop_front()
        {
            self.total_bytes -= self.parts.remove(&oldest).map_or(0, |bytes| bytes.len());
        }
    }
}
