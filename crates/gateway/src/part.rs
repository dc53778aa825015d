//! One spooled part, and the point at which its request may be answered.
//!
//! A part is uploaded from memory, and goes to disk only if it is still queued after
//! [`PERSIST_DELAY`]. So in normal running the disk adds no latency, and its failure stops nothing.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::{
    files,
    health::{Failure, FailureReason},
    segmenter::PartInfo,
};

const PERSIST_DELAY: Duration = Duration::from_millis(100);
/// A part counts as at least this many bytes, so that the byte limit also bounds the part count.
const MIN_ACCOUNTED_BYTES: usize = 16 << 10;

/// A period, and a segment number within it.
pub(crate) type SegmentKey = (u64, i64);

pub(crate) struct SpooledPart {
    pub header: PartHeader,
    pub path: PathBuf,
    /// An earlier process received the part, and may have published it.
    pub is_loaded: bool,
    payload: Mutex<Payload>,
    removed: CancellationToken,
    /// Shared by the parts of one track.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

/// A file of version 1 has none of the optional fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct PartHeader {
    pub info: PartInfo,
    pub length: usize,
    pub sequence: u64,
    /// The stream to which the part's encoder run was bound when the part arrived.
    pub epoch: Option<String>,
    /// In part 0, the number of parts in the preceding segment, if the track has one in this period.
    pub previous_part_count: Option<u32>,
    /// The arrival time minus the media time, from the period's part with the least delay so far.
    pub clock_offset_us: Option<i64>,
    /// Those that the origins can report for the part: without and with a copy of its section.
    #[serde(default)]
    pub checksums: Vec<String>,
}

pub(crate) enum Payload {
    Memory {
        bytes: Bytes,
        predecessor: Weak<SpooledPart>,
    },
    /// The track's earlier parts are on disk or removed too.
    Disk,
    /// The part has left its queue as covered. Holds its bytes, unless they are on disk.
    Retained(Option<Bytes>),
    /// Holds the result of the part's request.
    Removed(Result<(), Failure>),
}

impl SpooledPart {
    /// `previous` is any earlier part of the same track.
    pub fn new(
        header: PartHeader,
        path: PathBuf,
        payload: Payload,
        previous: Option<&Arc<Self>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            header,
            path,
            is_loaded: matches!(payload, Payload::Disk),
            payload: Mutex::new(payload),
            removed: CancellationToken::new(),
            write_lock: previous
                .map(|part| part.write_lock.clone())
                .unwrap_or_default(),
        })
    }

    pub fn info(&self) -> &PartInfo {
        &self.header.info
    }

    pub fn get_segment_key(&self) -> SegmentKey {
        (self.info().period, self.info().segment)
    }

    /// Succeeds once the part's media is on the origins, or is synced to disk with the earlier parts
    /// of its track. After a failed write it stays queued in memory, and another call writes it again.
    pub async fn make_durable(self: Arc<Self>) -> Result<(), Failure> {
        tokio::time::timeout(PERSIST_DELAY, self.removed.cancelled())
            .await
            .ok();
        // One write serves all earlier parts, so that a backlog costs each part a constant time.
        let guard = self
            .removed
            .run_until_cancelled(self.write_lock.clone().lock_owned())
            .await;
        if let Some(result) = self.get_result() {
            return result;
        }
        let part = self.clone();
        let write = files::run_blocking(move || {
            let _guard = guard;
            part.write_files()
        });
        let result = write.await.map_err(|error| {
            FailureReason::Storage.with_message(format!("cannot write to the spool: {error}"))
        });
        self.get_result().unwrap_or(result)
    }

    /// Returns the result of the part's request, or `None` while the part is only in memory.
    pub fn get_result(&self) -> Option<Result<(), Failure>> {
        match &*self.payload.lock() {
            Payload::Memory { .. } => None,
            Payload::Disk | Payload::Retained(_) => Some(Ok(())),
            Payload::Removed(result) => Some(result.clone()),
        }
    }

    pub fn get_buffered_bytes(&self) -> Option<Bytes> {
        match &*self.payload.lock() {
            Payload::Memory { bytes, .. } => Some(bytes.clone()),
            Payload::Retained(bytes) => bytes.clone(),
            _ => None,
        }
    }

    /// Blocks if the part is on disk.
    pub fn read_bytes(&self) -> io::Result<Bytes> {
        self.get_buffered_bytes()
            .map_or_else(|| files::read_payload(&self.path).map(Bytes::from), Ok)
    }

    /// Moves the track's parts up to this one from memory to disk, oldest first.
    pub fn write_files(self: &Arc<Self>) -> io::Result<()> {
        let (mut parts, mut next) = (Vec::new(), Some(self.clone()));
        while let Some(part) = next.take() {
            if let Payload::Memory { predecessor, .. } = &*part.payload.lock() {
                next = predecessor.upgrade();
                parts.push(part.clone());
            }
        }
        parts.iter().rev().try_for_each(|part| part.write_file())
    }

    fn write_file(&self) -> io::Result<()> {
        let Some(bytes) = self.get_buffered_bytes() else {
            return Ok(());
        };
        files::write_file(&self.path, &self.header, &bytes)?;
        let mut payload = self.payload.lock();
        if matches!(*payload, Payload::Removed(_) | Payload::Retained(Some(_))) {
            drop(payload);
            files::remove_file(&self.path);
        } else {
            *payload = Payload::Disk;
        }
        Ok(())
    }

    /// Confirms the part to its request, and keeps it readable until [`Self::mark_removed`].
    pub fn mark_retained(&self) {
        let mut payload = self.payload.lock();
        *payload = Payload::Retained(match &*payload {
            // The original holds buffer permits, which the encoder's next requests need.
            Payload::Memory { bytes, .. } => Some(Bytes::copy_from_slice(bytes)),
            _ => None,
        });
        self.removed.cancel();
    }

    /// Whether the origins report `checksum` for a part with these bytes.
    pub fn has_checksum(&self, checksum: Option<&String>) -> bool {
        checksum.is_some_and(|checksum| self.header.checksums.contains(checksum))
    }

    /// Frees the part's memory or file, and passes `result` to a request that waits for the part.
    pub fn mark_removed(&self, result: Result<(), Failure>) {
        let previous = std::mem::replace(&mut *self.payload.lock(), Payload::Removed(result));
        if matches!(previous, Payload::Disk | Payload::Retained(None)) {
            let path = self.path.clone();
            match tokio::runtime::Handle::try_current() {
                Ok(runtime) => drop(runtime.spawn_blocking(move || files::remove_file(&path))),
                Err(_) => files::remove_file(&path),
            }
        }
        self.removed.cancel();
    }

    pub fn count_accounted_bytes(&self) -> i64 {
        let init_bytes = self.info().init.as_ref().map_or(0, Bytes::len);
        (self.header.length + init_bytes).max(MIN_ACCOUNTED_BYTES) as i64
    }
}
