//! What an origin needs from its machine, apart from files and timers.

use std::path::PathBuf;

use livetier_node::NodeContext;
use tokio::task::spawn_blocking;

use crate::peers::{Connection, TlsConnection};

/// The threads, connections and randomness of one process. The simulation supplies its own.
pub(crate) trait Host: Send + Sync {
    /// Runs `job` outside the threads that carry heartbeats.
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>);

    fn open_connection(&self, peer_name: &str) -> Box<dyn Connection>;

    fn generate_seed(&self) -> u64;

    fn get_unix_time_us(&self) -> i64;

    fn get_unix_time_s(&self) -> u32 {
        (self.get_unix_time_us() / 1_000_000) as u32
    }

    /// A directory in memory, which outlives the process but not the machine.
    fn get_runtime_directory(&self) -> PathBuf;
}

impl Host for NodeContext {
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>) {
        spawn_blocking(job);
    }

    fn open_connection(&self, peer_name: &str) -> Box<dyn Connection> {
        Box::new(TlsConnection::start(self.clone(), peer_name.into()))
    }

    fn generate_seed(&self) -> u64 {
        rand::random()
    }

    fn get_unix_time_us(&self) -> i64 {
        jiff::Timestamp::now().as_microsecond()
    }

    fn get_runtime_directory(&self) -> PathBuf {
        format!("/dev/shm/livetier-{}", rustix::process::geteuid().as_raw()).into()
    }
}
