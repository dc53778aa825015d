//! Detects a queue that all clients share.
//!
//! The first byte of a write to an empty socket waits only in such a queue, while a client's own slow
//! link delays the later bytes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::socket_progress::SocketProgress;

/// A probe is late after its connection's least round trip, an allowance for the jitter of its own path,
/// and this time, which a short queue must exceed.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(3);
/// The link is congested while this many consecutive probes are late. Half of the probes may then be late
/// for reasons of their own, and stop the writes for under 2% of the time.
const MIN_LATE_PROBE_COUNT: usize = 6;
/// A probe is discarded when it is this late. If that ends a congestion, its client has vanished, as
/// many do together when a network fails. No probe then starts for [`SUSPENSION_TIME`].
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
const SUSPENSION_TIME: Duration = Duration::from_secs(1);
/// A socket with less unacknowledged output counts as empty, because the acknowledgement of a small
/// response may be delayed.
const MAX_EMPTY_SOCKET_BYTES: u64 = 8192;

#[derive(Default)]
pub struct DelayProbes {
    /// Oldest first.
    probes: VecDeque<Probe>,
    pub congested_since: Option<Instant>,
    /// The total length of the congestions that an acknowledgement has ended.
    pub congested_time: Duration,
    suspended_until: Option<Instant>,
}

struct Probe {
    connection_id: u64,
    /// The position of the probed byte in the connection's output.
    offset: u64,
    late_time: Instant,
}

impl DelayProbes {
    /// `progress` was read just after a write of `byte_count` bytes.
    pub fn start_probe(
        &mut self,
        connection_id: u64,
        byte_count: u64,
        progress: SocketProgress,
        now: Instant,
    ) {
        let offset = progress.written_bytes.saturating_sub(byte_count);
        // A receiver may delay its acknowledgement of less than two segments.
        if progress.acknowledged_bytes + MAX_EMPTY_SOCKET_BYTES >= offset
            && Some(now) >= self.suspended_until
            && byte_count >= 2 * progress.max_segment_bytes
        {
            let allowance = (progress.min_round_trip / 2).max(2 * progress.jitter);
            self.probes.push_back(Probe {
                connection_id,
                offset,
                late_time: now + progress.min_round_trip + allowance + MAX_QUEUE_DELAY,
            });
        }
    }

    pub fn poll_probes(
        &mut self,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) {
        let is_alive = |probe: &Probe| now < probe.late_time + PROBE_TIMEOUT;
        if self.congested_since.is_some() && !self.probes.iter().any(is_alive) {
            (self.congested_since, self.suspended_until) = (None, Some(now + SUSPENSION_TIME));
        }
        if self.congested_since.is_none() {
            self.probes.retain(is_alive);
        }
        if self.detect_congestion(now, read_progress) {
            self.congested_since.get_or_insert(now);
        } else if let Some(start_time) = self.congested_since.take() {
            self.congested_time += now - start_time;
        }
    }

    fn detect_congestion(
        &mut self,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) -> bool {
        let mut late_count = 0;
        for index in (0..self.probes.len()).rev() {
            let probe = &self.probes[index];
            if now < probe.late_time {
                continue;
            }
            let progress = read_progress(probe.connection_id);
            if progress.is_none_or(|progress| progress.acknowledged_bytes > probe.offset) {
                // The shared queue holds nothing that is older.
                self.probes.drain(..=index);
                return false;
            }
            late_count += 1;
            if late_count == MIN_LATE_PROBE_COUNT {
                return true;
            }
        }
        false
    }
}
