//! Copies committed parts that this origin lacks from its peers, newest first.

use std::{
    cmp::Reverse,
    io::ErrorKind,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::future::join_all;
use livetier_timeline::{Epoch, Part, PartKey, PartLookup};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Origin, peers::Urgency};

/// A part is checked this long after its commit, when the third copy has normally arrived.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Parts may be missing for this long, while their copies are in transit.
const MAX_INCOMPLETE_TIME: Duration = Duration::from_secs(2);
/// A batch is written with one fsync, behind which a live fsync may have to wait.
const BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_PARTS: usize = 256;
const CONCURRENT_BATCHES: usize = 4;

/// The input and the progress of [`repair_parts`].
#[derive(Default)]
pub(crate) struct RepairQueue {
    committed: Mutex<Vec<PartKey>>,
    is_scan_requested: AtomicBool,
    /// This origin holds every part that was committed before this time, and of which a copy exists.
    complete_at: Mutex<Option<Instant>>,
}

impl RepairQueue {
    pub fn add_committed(&self, keys: impl Iterator<Item = PartKey>) {
        self.committed.lock().extend(keys);
    }

    /// Has the whole timeline compared with the store.
    pub fn request_scan(&self) {
        self.is_scan_requested.store(true, Ordering::Relaxed);
    }

    /// Whether this origin has recently held every committed part of which a copy exists.
    pub fn is_complete(&self) -> bool {
        self.complete_at
            .lock()
            .is_some_and(|time| time.elapsed() < MAX_INCOMPLETE_TIME)
    }
}

pub(crate) async fn repair_parts(origin: Arc<Origin>) {
    origin.log.wait_until_synchronized().await;
    origin.repairs.request_scan();
    let now = Instant::now();
    let mut repairer = Repairer {
        origin,
        missing: Vec::new(),
        failed: Vec::new(),
        unchecked: Vec::new(),
        unchecked_barrier: None,
        checked_barrier: None,
        dropped_count: 0,
        next_check_at: now,
        next_retry_at: now,
    };
    loop {
        repairer.update_queue().await;
        repairer.publish_progress();
        if repairer.missing.is_empty() {
            sleep(CHECK_INTERVAL).await;
        } else {
            repairer.repair_newest().await;
        }
    }
}

struct Repairer {
    origin: Arc<Origin>,
    /// Newest last.
    missing: Vec<PartKey>,
    failed: Vec<(PartKey, Failure)>,
    /// The parts that were committed before the previous check.
    unchecked: Vec<PartKey>,
    /// Every part that was committed before this time has been checked, or is in `unchecked`.
    unchecked_barrier: Option<Instant>,
    /// Every part that was committed before this time is stored, or is in `missing` or `failed`.
    checked_barrier: Option<Instant>,
    /// [`livetier_store::Usage::dropped_count`] at the latest scan.
    dropped_count: u64,
    next_check_at: Instant,
    next_retry_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Failure {
    NoCopy,
    Fetch,
    Write,
}

impl Repairer {
    async fn update_queue(&mut self) {
        let (origin, now) = (&self.origin, Instant::now());
        // Read first: the driver queues its parts, or requests a scan, before a barrier completes.
        let barrier = origin.log.get_barrier_time();
        if now >= self.next_retry_at || origin.repairs.is_scan_requested.load(Ordering::Relaxed) {
            self.next_retry_at = now + RETRY_INTERVAL;
            let dropped_count = origin.parts.store.get_usage().dropped_count;
            if mem::replace(&mut self.dropped_count, dropped_count) != dropped_count {
                origin.repairs.request_scan();
            }
            if origin
                .repairs
                .is_scan_requested
                .swap(false, Ordering::Relaxed)
            {
                self.missing = origin.run_blocking(list_missing_parts).await;
                self.failed.clear();
            } else if self.missing.is_empty() {
                self.publish_progress();
                self.missing = self.failed.drain(..).rev().map(|(key, _)| key).collect();
            }
        }
        if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            self.checked_barrier = mem::replace(&mut self.unchecked_barrier, barrier);
            let committed = mem::take(&mut *origin.repairs.committed.lock());
            let keys = mem::replace(&mut self.unchecked, committed).into_iter();
            self.missing
                .extend(keys.filter(|&key| find_missing_part(origin, key).is_some()));
        }
    }

    fn publish_progress(&self) {
        let missing_count = self.missing.len() + self.failed.len();
        let lost_count = self
            .failed
            .iter()
            .filter(|(_, failure)| *failure == Failure::NoCopy)
            .count();
        self.origin.metrics.missing_parts.set(missing_count as i64);
        if self.missing.is_empty() {
            self.origin.metrics.lost_parts.set(lost_count as i64);
        }
        // The retry of lost parts can take long, and does not make this origin incomplete.
        if missing_count <= self.origin.metrics.lost_parts.get() as usize {
            *self.origin.repairs.complete_at.lock() = self.checked_barrier;
        }
    }

    async fn repair_newest(&mut self) {
        let start = Instant::now();
        let batches: Vec<_> = (0..CONCURRENT_BATCHES).map(|_| self.take_batch()).collect();
        let total_bytes: f64 = batches
            .iter()
            .flatten()
            .map(|(_, part)| f64::from(part.length))
            .sum();
        let failures = join_all(
            batches
                .iter()
                .map(|batch| repair_batch(&self.origin, batch)),
        )
        .await
        .concat();
        let duration = if failures
            .iter()
            .any(|(_, failure)| *failure == Failure::Write)
        {
            RETRY_INTERVAL
        } else {
            Duration::from_secs_f64(
                total_bytes / self.origin.context.config().origin.repair_bytes_per_s as f64,
            )
        };
        self.failed.extend(failures);
        sleep_until(start + duration).await;
    }

    fn take_batch(&mut self) -> Vec<(PartKey, Part)> {
        let (mut batch, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < BATCH_BYTES
            && batch.len() < MAX_BATCH_PARTS
            && let Some(key) = self.missing.pop()
        {
            if let Some(part) = find_missing_part(&self.origin, key) {
                total_bytes += u64::from(part.length);
                batch.push((key, part));
            }
        }
        batch
    }
}

/// Returns the parts of `batch` that are still missing.
async fn repair_batch(origin: &Arc<Origin>, batch: &[(PartKey, Part)]) -> Vec<(PartKey, Failure)> {
    let fetches = batch
        .iter()
        .map(|(_, part)| origin.fetch_from_peers(part.checksum, Urgency::Bulk));
    let (mut failures, mut fetched_keys, mut fetched) = (Vec::new(), Vec::new(), Vec::new());
    for (&(key, part), result) in batch.iter().zip(join_all(fetches).await) {
        match result {
            Ok(bytes) => {
                fetched_keys.push(key);
                fetched.push((part.checksum, bytes));
            }
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && !origin.parts.store.may_contain(part.checksum) =>
            {
                failures.push((key, Failure::NoCopy))
            }
            Err(_) => failures.push((key, Failure::Fetch)),
        }
    }
    let write = move |origin: &Origin| {
        fetched.is_empty()
            || origin
                .record_write(origin.parts.store.put_bulk(&fetched))
                .is_ok()
    };
    if origin.run_blocking(write).await {
        origin
            .metrics
            .repaired_parts
            .inc_by(fetched_keys.len() as u64);
    } else {
        failures.extend(fetched_keys.into_iter().map(|key| (key, Failure::Write)));
    }
    failures
}

/// Returns the record of `key` if it is in the window and its bytes are not stored.
fn find_missing_part(origin: &Origin, key: PartKey) -> Option<Part> {
    let part = match origin
        .log
        .read_state()
        .sequencer
        .timeline()
        .find_part(key)?
    {
        PartLookup::Found { part, .. } => *part,
        _ => return None,
    };
    (!origin.parts.store.contains(part.checksum)).then_some(part)
}

/// Returns all missing parts, ordered so that those nearest to their live edge come last.
fn list_missing_parts(origin: &Origin) -> Vec<PartKey> {
    let mut missing = Vec::new();
    origin.visit_streams(|parts| {
        if parts
            .first()
            .is_some_and(|(key, _)| is_superseded(origin, key.epoch))
        {
            return;
        }
        for track in parts.chunk_by(|(left, _), (right, _)| left.track == right.track) {
            let newest_first = track.iter().rev().enumerate();
            let absent =
                newest_first.filter(|(_, (_, checksum))| !origin.parts.store.contains(*checksum));
            missing.extend(absent.map(|(distance, &(key, _))| (Reverse(distance), key)));
        }
    });
    missing.sort_unstable();
    missing.into_iter().map(|(_, key)| key).collect()
}

/// Whether the stream's parts are also those of a later epoch, and so would be counted twice.
fn is_superseded(origin: &Origin, epoch: Epoch) -> bool {
    let state = origin.log.read_state();
    let timeline = state.sequencer.timeline();
    timeline
        .get_stream(epoch)
        .is_some_and(|stream| timeline.is_superseded(stream))
}
