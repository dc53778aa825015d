//! This origin's reading of the cluster clock, which orders arrivals and deletions.

use std::{sync::Arc, time::Duration};

use livetier_consensus::Phase;
use livetier_sequencer::{
    Command,
    sources::{LocalTime, OriginClock},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Origin, log::Operation};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct SharedClock {
    started_at: Instant,
    clock: Mutex<OriginClock>,
}

impl SharedClock {
    pub fn start() -> Self {
        Self {
            started_at: Instant::now(),
            clock: Mutex::default(),
        }
    }
}

impl Origin {
    fn read_local_time(&self) -> LocalTime {
        LocalTime {
            monotonic_us: self.clock.started_at.elapsed().as_micros() as i64,
            wall_us: self.host.get_unix_time_us(),
        }
    }

    /// Returns the cluster time, or `None` until it is known after a start. It locks the state.
    pub(crate) fn read_cluster_time_us(&self) -> Option<i64> {
        let sequencer = &self.log.read_state().sequencer;
        let mut clock = self.clock.clock.lock();
        clock.read_time_us(sequencer, self.read_local_time())
    }

    /// Returns the cluster time, or the log's while that is unknown. It locks the state.
    pub(crate) fn read_minimum_time_us(&self) -> i64 {
        (self.read_cluster_time_us())
            .unwrap_or_else(|| self.log.read_state().sequencer.get_cluster_time_us())
    }

    /// Returns the cluster time once it is known. That needs a quorum.
    pub(crate) async fn wait_for_cluster_time_us(&self) -> i64 {
        loop {
            match self.read_cluster_time_us() {
                Some(time_us) => return time_us,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }
}

/// Keeps the log's time current, so that an origin that starts can take its clock from there.
pub(crate) async fn share_cluster_time(origin: Arc<Origin>) {
    loop {
        sleep(POLL_INTERVAL).await;
        let is_writable = origin.log.is_writable();
        let is_leader = is_writable && origin.log.get_status().phase == Phase::Leader;
        let command = {
            let sequencer = &origin.log.read_state().sequencer;
            let mut clock = origin.clock.clock.lock();
            clock.poll_command(sequencer, origin.read_local_time(), is_leader)
        };
        if let Some(command) = command.filter(|_| is_writable) {
            let operation = Operation::Command(Command::Source(Box::new(command)));
            let commit = origin.log.commit_operation(operation);
            origin.log.run_with_quorum_timeout(commit).await;
        }
    }
}
