//! Tracks which part of the term and the log is on stable storage.

use std::time::Duration;

use livetier_encoding::encode_frame;

use crate::{format::LogRecord, log::Log};

const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A change to the log file, to be made durable.
#[derive(Clone, Debug)]
pub enum LogWrite {
    /// Append these bytes.
    Append(Vec<u8>),
    /// Replace the file atomically with these bytes.
    Replace(Vec<u8>),
}

/// A term, a prefix of the log in memory, and the part of it that a quorum has synced.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Watermark {
    pub term: u64,
    pub index: u64,
    pub quorum_index: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Persistence {
    durable: Watermark,
    /// Equals `durable` unless a write is in progress.
    submitted: Watermark,
    write_started_at: Option<Duration>,
    last_sync_time: Duration,
    /// False at the start too: the file may have a torn end, or bytes that were never synced.
    is_appendable: bool,
    failed_at: Option<Duration>,
}

impl Persistence {
    pub fn durable(&self) -> Watermark {
        self.durable
    }

    /// Whether the latest finished write failed.
    pub fn has_failed(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Returns for how long the current write has been in progress.
    pub fn get_write_age(&self, now: Duration) -> Duration {
        now - self.write_started_at.unwrap_or(now)
    }

    pub fn estimate_sync_time(&self, now: Duration) -> Duration {
        self.last_sync_time.max(self.get_write_age(now))
    }

    /// Notes that the entries after `index` have been replaced in memory.
    pub fn invalidate_after(&mut self, index: u64) {
        for watermark in [&mut self.durable, &mut self.submitted] {
            watermark.index = watermark.index.min(index);
            watermark.quorum_index = watermark.quorum_index.min(index);
        }
    }

    /// Notes that the base of the log has changed.
    pub fn request_replacement(&mut self) {
        self.is_appendable = false;
    }

    /// A new file omits the entries up to `snapshot_index`, which stay in memory for lagging peers.
    pub fn begin_write(
        &mut self,
        term: u64,
        log: &Log,
        snapshot_index: u64,
        now: Duration,
    ) -> Option<LogWrite> {
        let target = Watermark {
            term,
            index: log.last().index,
            quorum_index: log.quorum_index(),
        };
        let is_backing_off = self
            .failed_at
            .is_some_and(|time| now < time + WRITE_RETRY_INTERVAL);
        let is_current = self.is_appendable && self.submitted == target;
        if self.write_started_at.is_some() || is_backing_off || is_current {
            return None;
        }
        let mut encoded = Vec::new();
        let write = if self.is_appendable {
            encode_changes(self.submitted, term, log, &mut encoded);
            LogWrite::Append(encoded)
        } else {
            let base = log.get_id(snapshot_index).unwrap_or(log.base());
            encode_frame(&LogRecord::Base(base), &mut encoded);
            encode_changes(
                Watermark {
                    index: base.index,
                    ..Watermark::default()
                },
                term,
                log,
                &mut encoded,
            );
            LogWrite::Replace(encoded)
        };
        self.submitted = target;
        self.write_started_at = Some(now);
        self.is_appendable = true;
        Some(write)
    }

    /// After a failed fsync the file's contents are unknown, so the next write replaces it.
    pub fn finish_write(&mut self, is_durable: bool, now: Duration) {
        self.last_sync_time = self.get_write_age(now);
        self.write_started_at = None;
        self.failed_at = (!is_durable).then_some(now);
        if is_durable {
            self.durable = self.submitted;
        } else {
            self.request_replacement();
        }
    }
}

fn encode_changes(stored: Watermark, term: u64, log: &Log, output: &mut Vec<u8>) {
    if term != stored.term {
        encode_frame(&LogRecord::Term(term), output);
    }
    for (index, entry) in (stored.index + 1..).zip(log.copy_entries_after(stored.index, u64::MAX)) {
        encode_frame(&LogRecord::Entry { index, entry }, output);
    }
    if log.quorum_index() > stored.quorum_index {
        encode_frame(&LogRecord::QuorumIndex(log.quorum_index()), output);
    }
}
