//! Copies committed parts that this origin lacks from its peers, newest first.

use std::{
    cmp::Reverse,
    collections::HashMap,
    io::ErrorKind,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::future::join_all;
use livetier_timeline::Checksum;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::references::PartReference;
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
    committed: Mutex<Vec<PartReference>>,
    is_scan_requested: AtomicBool,
    /// This origin holds every part that was committed before this time, and of which a copy exists.
    complete_at: Mutex<Option<Instant>>,
}

impl RepairQueue {
    pub fn add_committed(&self, parts: impl Iterator<Item = PartReference>) {
        self.committed.lock().extend(parts);
    }

    /// Has the whole timeline and all recordings compared with the store.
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
    missing: Vec<MissingPart>,
    failed: Vec<(MissingPart, Failure)>,
    /// The parts that were committed before the previous check.
    unchecked: Vec<PartReference>,
    /// Every part that was committed before this time has been checked, or is in `unchecked`.
    unchecked_barrier: Option<Instant>,
    /// Every part that was committed before this time is stored, or is in `missing` or `failed`.
    checked_barrier: Option<Instant>,
    /// [`livetier_store::Usage::dropped_count`] at the latest scan.
    dropped_count: u64,
    next_check_at: Instant,
    next_retry_at: Instant,
}

/// Bytes that this origin lacks, with everything that refers to them.
#[derive(Clone)]
struct MissingPart {
    checksum: Checksum,
    length: u32,
    references: Vec<PartReference>,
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
                self.missing = self.failed.drain(..).rev().map(|(part, _)| part).collect();
            }
        }
        if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            self.checked_barrier = mem::replace(&mut self.unchecked_barrier, barrier);
            let committed = mem::take(&mut *origin.repairs.committed.lock());
            let mut parts = mem::replace(&mut self.unchecked, committed);
            (origin.parts.store).retain_missing(&mut parts, |part| part.checksum);
            parts.retain(|part| is_missing(origin, part));
            self.missing.extend(group_references(parts));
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
            .map(|part| f64::from(part.length))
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

    fn take_batch(&mut self) -> Vec<MissingPart> {
        let (mut batch, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < BATCH_BYTES
            && batch.len() < MAX_BATCH_PARTS
            && let Some(part) = self.missing.pop()
        {
            if (part.references.iter()).any(|reference| is_missing(&self.origin, reference)) {
                total_bytes += u64::from(part.length);
                batch.push(part);
            }
        }
        batch
    }
}

/// Returns the parts of `batch` that are still missing.
async fn repair_batch(origin: &Arc<Origin>, batch: &[MissingPart]) -> Vec<(MissingPart, Failure)> {
    let fetches = batch
        .iter()
        .map(|part| origin.fetch_from_peers(part.checksum, Urgency::Bulk));
    let (mut failures, mut fetched_parts, mut fetched) = (Vec::new(), Vec::new(), Vec::new());
    for (part, result) in batch.iter().cloned().zip(join_all(fetches).await) {
        match result {
            Ok(bytes) => {
                fetched.push((part.checksum, bytes));
                fetched_parts.push(part);
            }
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && !origin.parts.store.may_contain(part.checksum) =>
            {
                failures.push((part, Failure::NoCopy))
            }
            Err(_) => failures.push((part, Failure::Fetch)),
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
            .inc_by(fetched_parts.len() as u64);
    } else {
        failures.extend(fetched_parts.into_iter().map(|part| (part, Failure::Write)));
    }
    failures
}

/// Whether `part` is in the window and its bytes are not stored.
fn is_missing(origin: &Origin, part: &PartReference) -> bool {
    !origin.parts.store.contains(part.checksum) && part.exists(&origin.log.read_state().sequencer)
}

/// Returns all missing parts, ordered so that those nearest to their live edge come last.
fn list_missing_parts(origin: &Origin) -> Vec<MissingPart> {
    let (mut tracks, mut total_count) = (Vec::new(), 0);
    let checksums = origin.iter_tracks().flat_map(|track| {
        let (checksums, start) = (track.list_checksums(), total_count);
        total_count += checksums.len();
        tracks.push((track, start..total_count));
        checksums
    });
    let positions = origin.parts.store.find_missing_parts(checksums);
    let mut positions = positions
        .into_iter()
        .map(|position| position as usize)
        .peekable();
    let mut missing = Vec::new();
    for (track, range) in tracks {
        while let Some(position) = positions.next_if(|position| range.contains(position)) {
            missing.push((
                range.end - position,
                track.get_reference(position - range.start),
            ));
        }
    }
    missing.sort_by_key(|(distance, _)| Reverse(*distance));
    group_references(missing.into_iter().map(|(_, part)| part).collect())
}

/// Merges the references to equal bytes, at the position of the last.
fn group_references(references: Vec<PartReference>) -> Vec<MissingPart> {
    let (mut parts, mut indices) = (Vec::new(), HashMap::new());
    for reference in references.into_iter().rev() {
        let index = *indices.entry(reference.checksum).or_insert_with(|| {
            parts.push(MissingPart {
                checksum: reference.checksum,
                length: reference.length,
                references: Vec::with_capacity(1),
            });
            parts.len() - 1
        });
        parts[index].references.push(reference);
    }
    parts.reverse();
    parts
}
