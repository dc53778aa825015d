//! The limits that protect the server from its clients.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};

/// File descriptors left for upstream connections, the admin listener and certificate reloads.
const RESERVED_FILE_COUNT: u64 = 256;

/// Timeouts and size limits. docs/http-server.md also lists the fixed ones.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections of all threads together. Further ones are closed at once. The default is just
    /// below the process's open-file limit.
    pub max_connections: usize,
    /// The time to complete a TLS handshake, or a request's head once it has begun.
    pub request_timeout: Duration,
    /// The time for which a connection may have no request in progress.
    pub idle_timeout: Duration,
    /// The time in which a client must read 16 KiB while a response has data ready.
    pub send_timeout: Duration,
    /// The bytes that a connection's responses may reference while they make no progress.
    pub max_stalled_bytes: usize,
    /// The unsent documents of one thread. Beyond it, the connections that hold the most are closed.
    pub max_document_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_connections = file_limit - RESERVED_FILE_COUNT.min(file_limit / 2);
        Self {
            max_connections: max_connections.try_into().unwrap_or(usize::MAX),
            request_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(75),
            send_timeout: Duration::from_secs(30),
            max_stalled_bytes: 64 * 1024 * 1024,
            max_document_bytes: 64 * 1024 * 1024,
        }
    }
}

impl Limits {
    /// How often a thread checks its connections' timeouts.
    pub(crate) fn get_check_interval(&self) -> Duration {
        let shortest_timeout = self
            .request_timeout
            .min(self.idle_timeout)
            .min(self.send_timeout);
        (shortest_timeout / 2).clamp(Duration::from_millis(100), Duration::from_secs(1))
    }
}
