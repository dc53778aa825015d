//! What an origin needs from its machine, apart from files and timers.

use livetier_node::NodeContext;
use tokio::task::spawn_blocking;

use crate::peers::{Connection, TlsConnection};

/// The threads, connections and randomness of one process. The simulation supplies its own.
pub(crate) trait Host: Send + Sync {
    /// Runs `job` outside the threads that carry heartbeats.
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>);

    fn open_connection(&self, peer_name: &str) -> Box<dyn Connection>;

    fn generate_seed(&self) -> u64;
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
}
