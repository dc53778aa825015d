//! This origin's copies: the store, behind bounded queues and a cache of the newest parts.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use livetier_store::Store;
use livetier_timeline::Checksum;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use crate::{Origin, peers::Urgency, phases::trace_phase};

const CACHE_BYTES: usize = 32 << 20;
const MAX_CACHED_PARTS: usize = 16_384;
/// The parts that may be on their way to one disk.
const WRITE_BUDGET_BYTES: usize = 32 << 20;
/// Smaller writes count as this size, which limits the number of blocked threads.
const MIN_WRITE_BYTES: usize = 128 << 10;
const MAX_ANNOUNCEMENTS: usize = 512;
const MAX_LIVE_READS: usize = 32;
/// Few, so that repair and rewind never fill the disk's queue ahead of a live fsync.
const MAX_BULK_READS: usize = 4;
/// Hashing this much takes about as long as a switch to another thread.
const INLINE_HASH_BYTES: usize = 64 << 10;

/// The parts of one upload, whose proposal is not committed yet.
#[derive(Clone)]
pub(crate) struct StagedParts {
    pub parts: Arc<[(Checksum, Bytes)]>,
    /// When the proposal expires, by the replicated clock.
    pub pinned_until_ms: u64,
    /// This origin had all the bytes already, or a peer has begun to send them. So a peer probably
    /// has them too.
    pub is_repeated: bool,
}

/// Protects a part from garbage collection. Times are those of [`StagedParts::pinned_until_ms`].
#[derive(Default)]
struct Pin {
    until_ms: u64,
    /// The latest of the writes that have succeeded.
    synced_until_ms: u64,
}

/// Bounds the memory that a slow disk or a silent peer can hold.
pub(crate) struct WriteBudget(Arc<Semaphore>);

pub(crate) type WritePermit = OwnedSemaphorePermit;

pub(crate) struct LocalParts {
    pub store: Store,
    pub write_budget: WriteBudget,
    /// The error of the latest write, if it failed.
    pub write_error: Mutex<Option<String>>,
    /// How long the latest write took, with its wait for the previous fsync.
    pub write_time: Mutex<Duration>,
    cache: Mutex<Cache>,
    /// Parts that a proposal can still commit.
    pins: Mutex<HashMap<Checksum, Pin>>,
    write_finished: Notify,
    /// The first checksum of each recent transfer from a peer, oldest first.
    announcements: Mutex<VecDeque<Checksum>>,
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
    /// Computes the checksums of `bodies`, and caches them for the fetches after their commit.
    pub async fn stage_parts(
        self: &Arc<Self>,
        bodies: Vec<Bytes>,
        pinned_until_ms: u64,
    ) -> StagedParts {
        let (byte_count, start) = (bodies.iter().map(Bytes::len).sum(), Instant::now());
        let parts = bodies
            .into_iter()
            .map(|bytes| (Checksum::compute(&bytes), bytes));
        let parts: Arc<[_]> = if byte_count <= INLINE_HASH_BYTES {
            parts.collect()
        } else {
            self.run_blocking(|_| parts.collect()).await
        };
        trace_phase("hash", byte_count, start);
        let mut is_repeated = true;
        for (checksum, bytes) in parts.iter() {
            is_repeated &= !self.parts.cache.lock().insert_part(*checksum, bytes);
        }
        is_repeated |=
            (parts.first()).is_some_and(|(checksum, _)| self.parts.is_announced(*checksum));
        StagedParts {
            parts,
            pinned_until_ms,
            is_repeated,
        }
    }

    /// Returns `None` unless the cache has the bytes of all `checksums`.
    pub fn stage_cached_parts(
        &self,
        checksums: &[Checksum],
        pinned_until_ms: u64,
    ) -> Option<StagedParts> {
        let cache = self.parts.cache.lock();
        let find_part = |checksum: &Checksum| Some((*checksum, cache.parts.get(checksum)?.clone()));
        Some(StagedParts {
            parts: checksums.iter().map(find_part).collect::<Option<_>>()?,
            pinned_until_ms,
            is_repeated: true,
        })
    }

    /// Returns when `staged` is synced on this origin.
    pub async fn write_local_parts(
        self: &Arc<Self>,
        staged: StagedParts,
        permit: WritePermit,
    ) -> io::Result<()> {
        let start = Instant::now();
        self.run_blocking(move |origin| {
            let _permit = permit;
            origin.parts.pin_parts(&staged);
            let write_start = Instant::now();
            origin.record_write(origin.parts.store.put_all(&staged.parts))?;
            *origin.parts.write_time.lock() = write_start.elapsed();
            origin.parts.mark_synced(&staged);
            trace_phase("sync one copy", staged.count_bytes(), start);
            Ok(())
        })
        .await
    }

    /// Returns this origin's verified copy, if it has one.
    pub async fn read_local_part(
        self: &Arc<Self>,
        checksum: Checksum,
        urgency: Urgency,
    ) -> io::Result<Option<Bytes>> {
        if let Some(bytes) = self.parts.cache.lock().parts.get(&checksum) {
            return Ok(Some(bytes.clone()));
        }
        let reads = match urgency {
            Urgency::Live => &self.parts.live_reads,
            Urgency::Rewind | Urgency::Bulk => &self.parts.bulk_reads,
        };
        let permit = reads.clone().acquire_owned().await;
        self.run_blocking(move |origin| {
            let _permit = permit;
            let has_unloaded_files = origin.parts.store.has_unloaded_files();
            match origin.read_stored_part(checksum)? {
                None if has_unloaded_files => Err(io::Error::other("a part file cannot be read")),
                bytes => Ok(bytes),
            }
        })
        .await
    }

    /// Blocks on the disk. The store drops a bad copy, which causes a repair.
    pub(super) fn read_stored_part(&self, checksum: Checksum) -> io::Result<Option<Bytes>> {
        self.parts.store.get(checksum).inspect_err(|error| {
            tracing::warn!(%checksum, %error, "a stored part is corrupt or unreadable");
            self.metrics.corrupt_parts.inc();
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

impl StagedParts {
    pub fn count_bytes(&self) -> usize {
        self.parts.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    pub fn list_checksums(&self) -> Vec<Checksum> {
        self.parts.iter().map(|(checksum, _)| *checksum).collect()
    }
}

impl Default for WriteBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(WRITE_BUDGET_BYTES)))
    }
}

impl WriteBudget {
    pub async fn reserve_write(&self, staged: &StagedParts) -> WritePermit {
        let size = staged
            .count_bytes()
            .clamp(MIN_WRITE_BYTES, WRITE_BUDGET_BYTES);
        let permit = self.0.clone().acquire_many_owned(size as u32).await;
        permit.expect("the semaphore is never closed")
    }
}

impl LocalParts {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            write_budget: WriteBudget::default(),
            write_time: Mutex::default(),
            write_error: Mutex::default(),
            cache: Mutex::default(),
            pins: Mutex::default(),
            write_finished: Notify::new(),
            announcements: Mutex::default(),
            live_reads: Arc::new(Semaphore::new(MAX_LIVE_READS)),
            bulk_reads: Arc::new(Semaphore::new(MAX_BULK_READS)),
        }
    }

    /// Notes that a peer has begun to send the parts of which the first has `checksum`.
    pub fn record_announcement(&self, checksum: Checksum) {
        let mut announcements = self.announcements.lock();
        if announcements.len() == MAX_ANNOUNCEMENTS {
            announcements.pop_front();
        }
        announcements.push_back(checksum);
    }

    pub fn is_announced(&self, checksum: Checksum) -> bool {
        self.announcements.lock().contains(&checksum)
    }

    /// Returns when this process has synced all of `checksums`, and pinned them until `until_ms`.
    pub async fn wait_until_synced(&self, checksums: &[Checksum], until_ms: u64) {
        let is_synced = |checksum| {
            (self.pins.lock().get(checksum)).is_some_and(|pin| pin.synced_until_ms >= until_ms)
        };
        loop {
            let next_write = self.write_finished.notified();
            if checksums.iter().all(is_synced) {
                return;
            }
            next_write.await;
        }
    }

    /// Removes the pins that have expired at `clock_ms`.
    pub(super) fn expire_pins(&self, clock_ms: u64) {
        let mut pins = self.pins.lock();
        pins.retain(|_, pin| pin.until_ms >= clock_ms);
        let capacity = 4 * pins.len();
        pins.shrink_to(capacity);
    }

    pub(super) fn shorten_pins(&self, max_until_ms: u64) {
        for pin in self.pins.lock().values_mut() {
            pin.until_ms = pin.until_ms.min(max_until_ms);
            pin.synced_until_ms = pin.synced_until_ms.min(max_until_ms);
        }
    }

    pub(super) fn list_pinned_parts(&self) -> Vec<Checksum> {
        self.pins.lock().keys().copied().collect()
    }

    fn pin_parts(&self, staged: &StagedParts) {
        let mut pins = self.pins.lock();
        for (checksum, _) in staged.parts.iter() {
            let pin = pins.entry(*checksum).or_default();
            pin.until_ms = staged.pinned_until_ms.max(pin.until_ms);
        }
    }

    fn mark_synced(&self, staged: &StagedParts) {
        for (checksum, _) in staged.parts.iter() {
            if let Some(pin) = self.pins.lock().get_mut(checksum) {
                pin.synced_until_ms = staged.pinned_until_ms.max(pin.synced_until_ms);
            }
        }
        self.write_finished.notify_waiters();
    }
}

impl Cache {
    /// Returns whether the part is new.
    fn insert_part(&mut self, checksum: Checksum, bytes: &Bytes) -> bool {
        let is_new = self.parts.insert(checksum, bytes.clone()).is_none();
        if is_new {
            self.order.push_back(checksum);
            self.total_bytes += bytes.len();
        }
        while (self.total_bytes > CACHE_BYTES || self.order.len() > MAX_CACHED_PARTS)
            && let Some(oldest) = self.order.pop_front()
        {
            self.total_bytes -= self.parts.remove(&oldest).map_or(0, |bytes| bytes.len());
        }
        is_new
    }
}
