//! Detects the overflow of a shared queue, which makes most writes lose packets at the same time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::socket_progress::SocketProgress;

const PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// A write is judged after three round trips and this time, in which TCP begins to retransmit.
const RECOVERY_TIME: Duration = Duration::from_millis(25);
/// A lossy write retransmits this share of its length, which is more than ordinary paths lose.
const MIN_LOSSY_SHARE: f64 = 0.04;
/// An overflow is this many lossy writes among the last 16. A third of the clients may have lossy paths
/// of their own, and reach that count in one of eight judgements.
const MIN_LOSSY_COUNT: u32 = 8;

pub struct LossProbes {
    /// Oldest first.
    probes: VecDeque<Probe>,
    probe_time: Instant,
    /// One bit for each recent write, which is set if it was lossy.
    results: u16,
}

struct Probe {
    connection_id: u64,
    /// The connection's total of retransmitted bytes at which the write is lossy.
    lossy_bytes: u64,
    end_time: Instant,
}

impl LossProbes {
    pub fn new(now: Instant) -> Self {
        Self {
            probes: VecDeque::new(),
            probe_time: now,
            results: 0,
        }
    }

    /// `progress` was read just after a write of `byte_count` bytes.
    pub fn start_probe(
        &mut self,
        connection_id: u64,
        byte_count: u64,
        progress: SocketProgress,
        now: Instant,
    ) {
        if now >= self.probe_time + PROBE_INTERVAL {
            self.probe_time = now;
            // A late acknowledgement alone makes TCP repeat one segment.
            let min_bytes = (MIN_LOSSY_SHARE * byte_count as f64) as u64;
            self.probes.push_back(Probe {
                connection_id,
                lossy_bytes: progress.retransmitted_bytes
                    + min_bytes.max(progress.max_segment_bytes),
                end_time: now + 3 * progress.min_round_trip + RECOVERY_TIME,
            });
        }
    }

    /// Returns true once for each overflow. Only later writes count towards the next.
    pub fn detect_overflow(
        &mut self,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) -> bool {
        while let Some(probe) = self.probes.pop_front_if(|probe| now >= probe.end_time) {
            let progress = read_progress(probe.connection_id);
            let is_lossy =
                progress.is_some_and(|progress| progress.retransmitted_bytes > probe.lossy_bytes);
            self.results = self.results << 1 | u16::from(is_lossy);
            if self.results.count_ones() >= MIN_LOSSY_COUNT {
                self.probes.clear();
                self.results = 0;
                return true;
            }
        }
        false
    }
}
