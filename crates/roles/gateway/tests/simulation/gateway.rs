//! One gateway's disk, and the process that runs the core on it.

use std::{cell::RefCell, collections::BTreeMap, io};

use bytes::Bytes;
use livetier_gateway::core::{Disk, RequestId, Settings, Stream, Time};
use livetier_sequencer::sources::SourceSettings;

use crate::origins::STREAM_NAME;

/// The defaults of the configuration.
pub const REORDER_TIMEOUT_US: i64 = 300_000;
const TAKEOVER_DELAY_MS: u32 = 700;

#[derive(Default)]
pub struct Gateway {
    pub disk: MemoryDisk,
    /// Copies of the disk, by the index of the fault that restores each.
    pub backups: BTreeMap<usize, Files>,
    pub process: Option<Process>,
}

pub struct Process {
    pub id: u64,
    pub stream: Stream,
    /// The requests whose bodies are being read, by the index of their upload.
    pub open_requests: BTreeMap<usize, RequestId>,
    pub unanswered_uploads: BTreeMap<RequestId, usize>,
    pub paused_until_us: i64,
    /// The sum of all pauses.
    pub paused_us: i64,
    /// Each start has a monotonic clock of its own, as after a reboot.
    clock_offset_us: i64,
}

pub type Files = BTreeMap<String, Bytes>;

#[derive(Default)]
pub struct MemoryDisk {
    pub files: RefCell<Files>,
    pub fails_writes: bool,
    /// The files that were removed after the latest write, which a power cut can bring back.
    removed_files: RefCell<Files>,
}

impl Gateway {
    pub fn start_process(
        &mut self,
        index: usize,
        id: u64,
        window_s: u32,
        now_us: i64,
    ) -> io::Result<()> {
        let settings = Settings {
            gateway: format!("gateway-{index}"),
            process_id: id,
            boot_clock: None,
            source: SourceSettings {
                window_s,
                takeover_delay_ms: TAKEOVER_DELAY_MS,
            },
            fairplay_key_uri: None,
            reorder_timeout_us: REORDER_TIMEOUT_US,
            spool_limit_bytes: usize::MAX,
        };
        let start_us = (id % 100_000_000) as i64;
        let time = Time {
            monotonic_us: start_us,
            running_us: start_us,
            wall_us: now_us,
        };
        self.process = Some(Process {
            id,
            stream: Stream::load(STREAM_NAME, settings, &self.disk, time)?,
            open_requests: BTreeMap::new(),
            unanswered_uploads: BTreeMap::new(),
            paused_until_us: 0,
            paused_us: 0,
            clock_offset_us: start_us - now_us,
        });
        Ok(())
    }
}

impl Process {
    pub fn read_clocks(&self, now_us: i64) -> Time {
        Time {
            monotonic_us: now_us + self.clock_offset_us,
            running_us: now_us + self.clock_offset_us - self.paused_us,
            wall_us: now_us,
        }
    }
}

impl MemoryDisk {
    pub fn undo_removals(&self) {
        self.files.borrow_mut().extend(self.removed_files.take());
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.files.borrow().keys().rev().cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        (self.files.borrow().get(name).cloned()).ok_or(io::ErrorKind::NotFound.into())
    }

    fn write_file(&self, name: &str, chunks: &[Bytes]) -> io::Result<()> {
        if self.fails_writes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.removed_files.take();
        (self.files.borrow_mut()).insert(name.into(), chunks.concat().into());
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let removed = self.files.borrow_mut().remove_entry(name);
        self.removed_files.borrow_mut().extend(removed);
        Ok(())
    }
}
