//! The parts of one stream that the origins have not acknowledged yet.
//!
//! A part is uploaded from memory, and goes to disk only if it is still queued after
//! [`PERSIST_DELAY`]. So in normal running the disk adds no latency, and its failure stops nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use livetier_publisher::api::StreamStatus;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use crate::{
    files,
    health::{Failure, FailureReason},
    segmenter::PartInfo,
};

const PERSIST_DELAY: Duration = Duration::from_millis(100);
/// A part counts as at least this many bytes, so that the byte limit also bounds the part count.
const MIN_ACCOUNTED_BYTES: usize = 16 << 10;

/// One queue per track.
pub(crate) struct Spool {
    directory: PathBuf,
    queues: BTreeMap<String, VecDeque<Arc<SpooledPart>>>,
    next_sequence: u64,
    /// Shared by all streams.
    used_bytes: Gauge,
    own_bytes: i64,
    status: Option<StreamStatus>,
}

pub(crate) struct SpooledPart {
    pub header: PartHeader,
    path: PathBuf,
    payload: Mutex<Payload>,
    removed: CancellationToken,
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PartHeader {
    pub info: PartInfo,
    pub length: usize,
    sequence: u64,
}

/// A share of the gateway's buffer limit.
pub(crate) type BufferPermit = Option<Arc<OwnedSemaphorePermit>>;

enum Payload {
    Memory {
        bytes: Bytes,
        predecessor: Weak<SpooledPart>,
        _permit: BufferPermit,
    },
    /// The track's earlier parts are on disk or removed too.
    Disk,
    Removed,
}

impl Spool {
    /// Loads the parts in `directory`.
    pub fn open(directory: &Path, used_bytes: Gauge) -> anyhow::Result<Self> {
        let mut spool = Self {
            directory: directory.into(),
            queues: BTreeMap::new(),
            next_sequence: 0,
            used_bytes,
            own_bytes: 0,
            status: None,
        };
        files::load_files(directory, "tmp", |path| std::fs::remove_file(path))?;
        for (path, header) in files::load_files(directory, "part", files::read_value)? {
            spool.insert_part(header, path, Payload::Disk);
        }
        Ok(spool)
    }

    /// Queues a part in memory. The caller must run [`SpooledPart::make_durable`] on the result.
    pub fn push_part(
        &mut self,
        info: PartInfo,
        bytes: Bytes,
        permit: BufferPermit,
    ) -> Arc<SpooledPart> {
        let predecessor = self
            .queues
            .get(&info.track)
            .and_then(VecDeque::back)
            .map_or(Weak::new(), Arc::downgrade);
        let header = PartHeader {
            info,
            length: bytes.len(),
            sequence: self.next_sequence,
        };
        let path = self.directory.join(format!("{:020}.part", header.sequence));
        self.insert_part(
            header,
            path,
            Payload::Memory {
                bytes,
                predecessor,
                _permit: permit,
            },
        )
    }

    /// The stream's status on the origins when it was last fetched.
    pub fn get_status(&self) -> Option<&StreamStatus> {
        self.status.as_ref()
    }

    pub fn set_status(&mut self, status: Option<StreamStatus>) {
        self.status = status;
    }

    /// Whether this stream may add a part, if `stream_count` streams share `limit_bytes`. It may
    /// exceed an equal share only while it leaves as much free as it holds. A single stream leaves
    /// an eighth for those that start later.
    pub fn has_capacity(&self, limit_bytes: i64, stream_count: usize) -> bool {
        let free_bytes = limit_bytes - self.used_bytes.get();
        let share_bytes = (limit_bytes / stream_count.max(1) as i64).min(limit_bytes / 8 * 7);
        free_bytes > 0 && self.own_bytes < share_bytes.max(free_bytes)
    }

    /// Yields the queue of each track that has parts.
    pub fn list_queues(&self) -> impl Iterator<Item = &VecDeque<Arc<SpooledPart>>> + Clone {
        self.queues.values()
    }

    /// Yields the oldest part of each track.
    pub fn list_heads(&self) -> impl Iterator<Item = &Arc<SpooledPart>> + Clone {
        self.list_queues().filter_map(VecDeque::front)
    }

    pub fn count_parts(&self) -> usize {
        self.list_queues().map(VecDeque::len).sum()
    }

    /// Removes the oldest part of each track for as long as `predicate` holds. Returns their number.
    pub fn remove_while(&mut self, mut predicate: impl FnMut(&PartInfo) -> bool) -> u64 {
        let mut removed_count = 0;
        self.queues.retain(|_, queue| {
            while let Some(part) = queue.pop_front_if(|part| predicate(part.info())) {
                self.own_bytes -= part.count_accounted_bytes();
                part.mark_removed(&self.used_bytes);
                removed_count += 1;
            }
            !queue.is_empty()
        });
        removed_count
    }

    /// Removes the parts of `track` from `first_period` on. Returns their number.
    pub fn remove_periods(&mut self, track: &str, first_period: u64) -> u64 {
        let mut queue = self.queues.remove(track).unwrap_or_default();
        let removed =
            queue.split_off(queue.partition_point(|part| part.info().period < first_period));
        for part in &removed {
            self.own_bytes -= part.count_accounted_bytes();
            part.mark_removed(&self.used_bytes);
        }
        if !queue.is_empty() {
            self.queues.insert(track.into(), queue);
        }
        removed.len() as u64
    }

    fn insert_part(
        &mut self,
        header: PartHeader,
        path: PathBuf,
        payload: Payload,
    ) -> Arc<SpooledPart> {
        self.next_sequence = header.sequence.saturating_add(1);
        let part = Arc::new(SpooledPart {
            header,
            path,
            payload: Mutex::new(payload),
            removed: CancellationToken::new(),
            write_lock: Arc::default(),
        });
        self.own_bytes += part.count_accounted_bytes();
        self.used_bytes.inc_by(part.count_accounted_bytes());
        self.queues
            .entry(part.info().track.clone())
            .or_default()
            .push_back(part.clone());
        part
    }
}

impl SpooledPart {
    pub fn info(&self) -> &PartInfo {
        &self.header.info
    }

    /// Returns once the part has left its queue, or is synced to disk with the earlier parts of its
    /// track. After a failed write it stays queued in memory, and another call writes it again.
    pub async fn make_durable(self: Arc<Self>) -> Result<(), Failure> {
        tokio::time::timeout(PERSIST_DELAY, self.removed.cancelled())
            .await
            .ok();
        for part in self.list_unwritten_parts() {
            let guard = part.write_lock.clone().lock_owned().await;
            let write = files::run_blocking(move || {
                let _guard = guard;
                part.write_file()
            });
            write.await.map_err(|error| {
                FailureReason::Storage.with_message(format!("cannot write to the spool: {error}"))
            })?;
        }
        Ok(())
    }

    pub async fn read_bytes(&self) -> io::Result<Bytes> {
        if let Payload::Memory { bytes, .. } = &*self.payload.lock() {
            return Ok(bytes.clone());
        }
        let path = self.path.clone();
        files::run_blocking(move || files::read_payload(&path).map(Bytes::from)).await
    }

    /// Returns the track's parts up to this one that are only in memory, oldest first.
    fn list_unwritten_parts(self: &Arc<Self>) -> Vec<Arc<Self>> {
        let (mut parts, mut next) = (Vec::new(), Some(self.clone()));
        while let Some(part) = next.take() {
            if let Payload::Memory { predecessor, .. } = &*part.payload.lock() {
                next = predecessor.upgrade();
                parts.push(part.clone());
            }
        }
        parts.reverse();
        parts
    }

    fn write_file(&self) -> io::Result<()> {
        let bytes = match &*self.payload.lock() {
            Payload::Memory { bytes, .. } => bytes.clone(),
            _ => return Ok(()),
        };
        files::write_file(&self.path, &self.header, &bytes)?;
        let mut payload = self.payload.lock();
        if matches!(*payload, Payload::Removed) {
            drop(payload);
            files::remove_file(&self.path);
        } else {
            *payload = Payload::Disk;
        }
        Ok(())
    }

    fn mark_removed(&self, used_bytes: &Gauge) {
        used_bytes.dec_by(self.count_accounted_bytes());
        if let Payload::Disk = std::mem::replace(&mut *self.payload.lock(), Payload::Removed) {
            let path = self.path.clone();
            tokio::task::spawn_blocking(move || files::remove_file(&path));
        }
        self.removed.cancel();
    }

    fn count_accounted_bytes(&self) -> i64 {
        let init_bytes = self.info().init.as_ref().map_or(0, Bytes::len);
        (self.header.length + init_bytes).max(MIN_ACCOUNTED_BYTES) as i64
    }
}
