//! The parts of one stream that the origins have not acknowledged yet.
//!
//! A part is uploaded from memory, and goes to disk only if it is still queued after
//! [`PERSIST_DELAY`]. So in normal running the disk adds no latency, and its failure stops nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use crate::{files, segmenter::PartInfo};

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
}

pub(crate) struct SpooledPart {
    pub header: PartHeader,
    path: PathBuf,
    payload: Mutex<Payload>,
    removed: CancellationToken,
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
    Memory { bytes: Bytes, _permit: BufferPermit },
    Disk,
}

impl Spool {
    /// Loads the parts in `directory`.
    pub fn open(directory: &Path, used_bytes: Gauge) -> anyhow::Result<Self> {
        let mut spool = Self {
            directory: directory.into(),
            queues: BTreeMap::new(),
            next_sequence: 0,
            used_bytes,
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
                _permit: permit,
            },
        )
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
        });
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

    /// Returns once the part has left its queue or is synced to disk. After an error it stays
    /// queued in memory.
    pub async fn make_durable(self: Arc<Self>) -> io::Result<()> {
        if tokio::time::timeout(PERSIST_DELAY, self.removed.cancelled())
            .await
            .is_ok()
        {
            return Ok(());
        }
        let bytes = self.read_bytes().await?;
        files::run_blocking(move || {
            files::write_file(&self.path, &self.header, &bytes)?;
            *self.payload.lock() = Payload::Disk;
            Ok(())
        })
        .await
    }

    pub async fn read_bytes(&self) -> io::Result<Bytes> {
        if let Payload::Memory { bytes, .. } = &*self.payload.lock() {
            return Ok(bytes.clone());
        }
        let path = self.path.clone();
        files::run_blocking(move || files::read_payload(&path).map(Bytes::from)).await
    }

    fn mark_removed(&self, used_bytes: &Gauge) {
        used_bytes.dec_by(self.count_accounted_bytes());
        self.removed.cancel();
    }

    fn count_accounted_bytes(&self) -> i64 {
        let init_bytes = self.info().init.as_ref().map_or(0, Bytes::len);
        (self.header.length + init_bytes).max(MIN_ACCOUNTED_BYTES) as i64
    }
}

/// The last reference deletes the file, so that a removal cannot race with the write.
impl Drop for SpooledPart {
    fn drop(&mut self) {
        if self.removed.is_cancelled() && matches!(self.payload.get_mut(), Payload::Disk) {
            let path = std::mem::take(&mut self.path);
            tokio::task::spawn_blocking(move || files::remove_file(&path));
        }
    }
}
