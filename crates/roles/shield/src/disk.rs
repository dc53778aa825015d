//! The shield's copy of the window on disk, which saves a second origin fetch after an eviction.
//!
//! Nothing is synced, and no request waits for a write. While the disk is full, failed or too slow,
//! parts are dropped and the shield serves from memory and from its peers.

use std::{
    collections::{HashMap, HashSet},
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use livetier_node::NodeContext;
use livetier_relay::{PartDisk, Priority, Relay};
use livetier_store::{Options, Store};
use livetier_timeline::Checksum;
use livetier_wire::PartHeader;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{JoinHandle, spawn_blocking},
    time::{sleep, timeout},
};

const MAX_UNWRITTEN_BYTES: usize = 256 << 20;
const MAX_PARTS_PER_WRITE: usize = 32;
pub(crate) const MAX_CONCURRENT_READS: usize = 16;
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A slower read, without its wait in the queue, leaves too little of a viewer's 1 s.
const MAX_READ_LATENCY: Duration = Duration::from_millis(300);
/// The time for a part's bytes at this rate is added to [`MAX_READ_LATENCY`].
const MIN_READ_BYTES_PER_S: f64 = 1e6;
/// A slower read misses an edge's timeout, whatever the part's length.
const MAX_READ_DURATION: Duration = Duration::from_millis(800);
const GARBAGE_INTERVAL: Duration = Duration::from_secs(15);

/// A [`Store`] behind a bounded write queue.
pub struct DiskCache {
    directory: PathBuf,
    options: Options,
    /// Opened in the background, so that a slow or failed disk does not delay the start.
    store: OnceLock<Store>,
    /// Queued parts, which reads must already find.
    unwritten_parts: Mutex<HashMap<Checksum, (Bytes, OwnedSemaphorePermit)>>,
    /// One entry for each of `unwritten_parts`.
    write_queue: mpsc::UnboundedSender<Checksum>,
    write_capacity: Arc<Semaphore>,
    read_capacity: Arc<Semaphore>,
    /// Separate, so that a live read never waits behind rewinds.
    live_read_capacity: Arc<Semaphore>,
    last_write_error: Mutex<Option<String>>,
    last_read_at: Mutex<Option<Instant>>,
    /// The start and the end of the first of the latest consecutive slow reads.
    first_slow_read: Mutex<Option<Range<Instant>>>,
    /// Cleared when a read succeeds in time.
    last_read_error: Mutex<Option<(io::ErrorKind, String)>>,
    reads: Counter,
    errors: Counter,
    stored_bytes: Gauge,
}

impl DiskCache {
    /// Starts a cache in `directory`, whose files may grow to `max_bytes`.
    pub fn start(directory: PathBuf, max_bytes: Option<u64>) -> Arc<Self> {
        let (write_queue, queued_checksums) = mpsc::unbounded_channel();
        let cache = Arc::new(Self {
            directory,
            options: Options {
                sync: false,
                max_bytes,
                ..Options::default()
            },
            store: OnceLock::new(),
            unwritten_parts: Mutex::default(),
            write_queue,
            write_capacity: Arc::new(Semaphore::new(MAX_UNWRITTEN_BYTES)),
            read_capacity: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            live_read_capacity: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            last_write_error: Mutex::default(),
            last_read_at: Mutex::default(),
            first_slow_read: Mutex::default(),
            last_read_error: Mutex::default(),
            reads: Counter::default(),
            errors: Counter::default(),
            stored_bytes: Gauge::default(),
        });
        let weak_cache = Arc::downgrade(&cache);
        std::thread::spawn(move || run_writer(&weak_cache, queued_checksums));
        cache
    }

    /// Whether the part is in the store's index. It performs no I/O.
    pub fn contains(&self, checksum: Checksum) -> bool {
        self.store
            .get()
            .is_some_and(|store| store.contains(checksum))
    }

    /// The cause of the newest write's failure, if it failed.
    pub fn get_write_error(&self) -> Option<String> {
        self.last_write_error.lock().clone()
    }

    /// The cause of the newest read's failure, if it failed.
    pub fn get_read_error(&self) -> Option<String> {
        self.last_read_error.lock().clone().map(|(_, cause)| cause)
    }

    /// Whether a read has timed out and none has ended since, or all reads are slow.
    fn is_hung(&self) -> bool {
        matches!(
            *self.last_read_error.lock(),
            Some((io::ErrorKind::TimedOut, _))
        )
    }

    fn is_reading(&self) -> bool {
        self.read_capacity.available_permits() + self.live_read_capacity.available_permits()
            < 2 * MAX_CONCURRENT_READS
    }

    pub(crate) fn attach_to_node(self: &Arc<Self>, context: &NodeContext) {
        context.register_metric(
            "shield_disk_reads",
            "Parts read from disk",
            self.reads.clone(),
        );
        context.register_metric(
            "shield_disk_errors",
            "Failed disk reads, and parts that could not be written",
            self.errors.clone(),
        );
        context.register_metric(
            "shield_disk_bytes",
            "The size of the part files",
            self.stored_bytes.clone(),
        );
        let cache = self.clone();
        context.add_status_source(move |status| {
            status.warnings.extend(
                cache
                    .get_write_error()
                    .map(|error| format!("Parts are not written to disk: {error}.")),
            );
            status.warnings.extend(
                cache
                    .get_read_error()
                    .map(|error| format!("Parts cannot be read from disk: {error}.")),
            );
        });
    }

    pub(crate) async fn collect_garbage_periodically(self: Arc<Self>, relay: Relay) {
        loop {
            sleep(GARBAGE_INTERVAL).await;
            let (cache, relay) = (self.clone(), relay.clone());
            if let Ok(Err(error)) = spawn_blocking(move || cache.collect_garbage(&relay)).await {
                tracing::warn!(%error, "cannot delete expired part files");
            }
        }
    }

    fn collect_garbage(&self, relay: &Relay) -> io::Result<()> {
        let Some(store) = self.store.get() else {
            return Ok(());
        };
        store.collect_garbage(|| {
            list_window_checksums(relay)
                .unwrap_or_else(|| store.list_checksums().into_iter().collect())
        })?;
        self.stored_bytes.set(store.get_usage().disk_bytes as i64);
        Ok(())
    }

    /// Only the writer thread calls this.
    fn open_store(&self) -> io::Result<&Store> {
        match self.store.get() {
            Some(store) => Ok(store),
            None => Store::open(&self.directory, self.options)
                .map(|store| self.store.get_or_init(|| store)),
        }
    }

    fn write_queued_parts(&self, checksums: &[Checksum]) {
        let find_part = |&checksum| Some((checksum, self.get_unwritten_part(checksum)?));
        let parts: Vec<_> = checksums.iter().filter_map(find_part).collect();
        let result = self
            .open_store()
            .and_then(|store| store.put_all(&parts).map(|()| store.get_usage()));
        for checksum in checksums {
            self.unwritten_parts.lock().remove(checksum);
        }
        match result {
            Ok(usage) => {
                self.stored_bytes.set(usage.disk_bytes as i64);
                *self.last_write_error.lock() = None;
            }
            Err(error) => self.record_write_error(error.to_string(), parts.len()),
        }
    }

    fn get_unwritten_part(&self, checksum: Checksum) -> Option<Bytes> {
        Some(self.unwritten_parts.lock().get(&checksum)?.0.clone())
    }

    fn record_write_error(&self, error: String, part_count: usize) {
        self.errors.inc_by(part_count as u64);
        if self
            .last_write_error
            .lock()
            .replace(error.clone())
            .is_none()
        {
            tracing::warn!(directory = %self.directory.display(), error, "cannot write parts");
        }
    }

    async fn read_stored_part(
        self: Arc<Self>,
        header: PartHeader,
        priority: Priority,
    ) -> io::Result<Option<Bytes>> {
        let capacity = if priority == Priority::Live {
            &self.live_read_capacity
        } else {
            &self.read_capacity
        };
        let permit = capacity.clone().acquire_owned().await;
        match permit {
            Ok(permit) if !self.is_hung() => self.spawn_read(header, permit).await?,
            _ => Ok(None),
        }
    }

    fn spawn_read(
        self: Arc<Self>,
        header: PartHeader,
        permit: OwnedSemaphorePermit,
    ) -> JoinHandle<io::Result<Option<Bytes>>> {
        spawn_blocking(move || {
            let _permit = permit;
            self.reads.inc();
            let start = Instant::now();
            let result = self
                .store
                .get()
                .map_or(Ok(None), |store| store.get(header.checksum));
            self.record_read(start..Instant::now(), header.length);
            result
        })
    }

    /// A disk on which every read has been slow for [`READ_TIMEOUT`] counts as hung. The reads that
    /// one pause delays together do not show that.
    fn record_read(&self, read: Range<Instant>, length: u32) {
        *self.last_read_at.lock() = Some(read.end);
        let duration = read.end - read.start;
        let transfer_duration = Duration::from_secs_f64(f64::from(length) / MIN_READ_BYTES_PER_S);
        let is_slow = duration > MAX_READ_DURATION.min(MAX_READ_LATENCY + transfer_duration);
        let mut first = self.first_slow_read.lock();
        *first = is_slow.then(|| first.take().unwrap_or(read.clone()));
        let is_lasting = first
            .as_ref()
            .is_some_and(|first| read.start >= first.end && read.end >= first.start + READ_TIMEOUT);
        *self.last_read_error.lock() = is_lasting.then(|| {
            let cause = format!("a read of {length} bytes took {} ms", duration.as_millis());
            (io::ErrorKind::TimedOut, cause)
        });
    }
}

impl PartDisk for DiskCache {
    fn read_part(
        self: Arc<Self>,
        header @ PartHeader { checksum, .. }: PartHeader,
        priority: Priority,
    ) -> BoxFuture<'static, Option<Bytes>> {
        Box::pin(async move {
            let unwritten_part = self.get_unwritten_part(checksum);
            if unwritten_part.is_some() || !self.contains(checksum) {
                return unwritten_part;
            }
            if self.is_hung() {
                // No request waits for the read that detects a recovery.
                if !self.is_reading()
                    && let Ok(permit) = self.read_capacity.clone().try_acquire_owned()
                {
                    self.spawn_read(header, permit);
                }
                return None;
            }
            let result = timeout(
                READ_TIMEOUT,
                self.clone().read_stored_part(header, priority),
            )
            .await;
            if result.is_err()
                && self
                    .last_read_at
                    .lock()
                    .is_some_and(|instant| instant.elapsed() < READ_TIMEOUT)
            {
                // The disk is busy, not failed. A miss would cause a second origin fetch.
                return std::future::pending().await;
            }
            result
                .map_err(io::Error::from)
                .flatten()
                .unwrap_or_else(|error| {
                    self.errors.inc();
                    tracing::warn!(%checksum, %error, "cannot read a part");
                    *self.last_read_error.lock() = Some((error.kind(), error.to_string()));
                    None
                })
        })
    }

    fn write_part(&self, header: PartHeader, bytes: Bytes) {
        match self
            .write_capacity
            .clone()
            .try_acquire_many_owned(header.length)
        {
            Ok(permit) => {
                let mut parts = self.unwritten_parts.lock();
                if parts.insert(header.checksum, (bytes, permit)).is_none() {
                    let _ = self.write_queue.send(header.checksum);
                }
            }
            Err(_) => self
                .record_write_error(format!("the disk is {MAX_UNWRITTEN_BYTES} bytes behind"), 1),
        }
    }
}

fn run_writer(cache: &Weak<DiskCache>, mut queued_checksums: mpsc::UnboundedReceiver<Checksum>) {
    if let Some(cache) = cache.upgrade()
        && let Err(error) = cache.open_store()
    {
        cache.record_write_error(error.to_string(), 1);
    }
    let mut batch = Vec::new();
    while queued_checksums.blocking_recv_many(&mut batch, MAX_PARTS_PER_WRITE) > 0
        && let Some(cache) = cache.upgrade()
    {
        cache.write_queued_parts(&batch);
        batch.clear();
    }
}

/// Returns `None` while history is missing. The timeline is locked for one stream at a time,
/// because its lock delays new records.
fn list_window_checksums(relay: &Relay) -> Option<HashSet<Checksum>> {
    let epochs: Vec<_> = relay
        .read_timeline(|_, timeline| timeline.streams().map(|stream| stream.epoch).collect())?;
    let mut checksums = HashSet::new();
    for epoch in epochs {
        checksums.extend(relay.read_timeline(|_, timeline| {
            let stream = timeline.get_stream(epoch)?;
            let is_loaded = stream
                .tracks
                .iter()
                .all(|track| track.get_missing_history().is_none());
            is_loaded.then(|| {
                stream
                    .iter_parts()
                    .map(|(_, part)| part.checksum)
                    .collect::<Vec<_>>()
            })
        })??);
    }
    Some(checksums)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_is_bypassed_only_while_every_read_has_been_slow() {
        let directory = tempfile::tempdir().unwrap();
        let (disk, start) = (
            DiskCache::start(directory.path().into(), None),
            Instant::now(),
        );
        let to_instant = |time_ms| start + Duration::from_millis(time_ms);
        for (start_ms, end_ms, length, is_bypassed) in [
            (0, 5000, 1000, false),
            (10, 5010, 1000, false),
            (5010, 5020, 1000, false),
            (6000, 7000, 1000, false),
            (7000, 8000, 1000, true),
            (8000, 8500, 1000, true),
            (9000, 9900, 700_000, true),
            (10_000, 10_700, 2_000_000, false),
        ] {
            disk.record_read(to_instant(start_ms)..to_instant(end_ms), length);
            assert_eq!(disk.is_hung(), is_bypassed, "start_ms={start_ms}");
            assert_eq!(disk.get_read_error().is_some(), is_bypassed);
        }
    }
}
