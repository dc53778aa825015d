//! This origin's reading of the cluster clock, which orders arrivals and deletions.

use jiff::Timestamp;
use livetier_sequencer::sources::ClusterClock;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Origin;

pub(crate) struct OriginClock {
    started_at: Instant,
    clock: Mutex<ClusterClock>,
}

impl OriginClock {
    /// Starts at the wall clock, so that the cluster clock includes a downtime of all origins.
    pub fn start() -> Self {
        let mut clock = ClusterClock::default();
        clock.raise(0, Timestamp::now().as_microsecond());
        Self {
            started_at: Instant::now(),
            clock: Mutex::new(clock),
        }
    }
}

impl Origin {
    /// Returns the cluster time, which is no earlier than any in the applied log. It locks the state.
    pub(crate) fn read_cluster_time_us(&self) -> i64 {
        let log_time_us = self.log.read_state().sequencer.get_cluster_time_us();
        let mut clock = self.clock.clock.lock();
        let monotonic_us = self.clock.started_at.elapsed().as_micros() as i64;
        clock.raise(monotonic_us, log_time_us);
        clock.get_time_us(monotonic_us).unwrap_or(log_time_us)
    }
}
