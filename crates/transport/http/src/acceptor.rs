//! Accepts connections and gives each to the worker thread that has the fewest.
//!
//! SO_REUSEPORT would need no such thread, but it balances only on average, cannot skip a thread
//! that is refusing connections, and lets a second process bind the same port without an error.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use socket2::{Domain, Socket, Type};

use crate::server::{WAKER_TOKEN, WorkerStatus};
use crate::worker::Command;
use crate::{ConnectionInfo, Mailbox};

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
const MAX_ACCEPTS_PER_TURN: usize = 64;
/// Beyond this share of the connection limit, each new connection replaces one of a waiting crowd. Admitted
/// clients could otherwise open no further ones.
const EVICTION_THRESHOLD: f64 = 0.95;
/// Connections that arrive more often than this are accepted in batches, which saves two context
/// switches for each.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// The wait after an error such as EMFILE, which an immediate retry would only repeat.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// TCP_NOTSENT_LOWAT. Beyond this, a slow reader's data stays in the process as references, where
/// it costs no memory, can be cancelled, and can be overtaken by a playlist.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 * 1024;
/// With the default of 200 ms, three consecutive losses of a packet outlast a player's buffer. The kernel
/// adds the round trip, and uses the round trip's variation if that is more.
#[cfg(target_os = "linux")]
const MIN_RETRANSMISSION_TIMEOUT_US: libc::c_int = 50_000;

pub struct Acceptor<M> {
    pub poll: Poll,
    /// Each listener, and whether it uses TLS.
    pub listeners: Vec<(TcpListener, bool)>,
    pub workers: Vec<(Mailbox<M>, Arc<WorkerStatus>)>,
    pub max_connections: usize,
}

impl<M> Acceptor<M> {
    /// Binds a listener and returns its address. Accepted sockets inherit its options.
    pub fn bind(&mut self, address: SocketAddr, is_tls: bool) -> io::Result<SocketAddr> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        #[cfg(target_os = "linux")]
        if let Err(error) = lower_retransmission_timeout(&socket) {
            tracing::debug!(%error, "cannot set TCP_RTO_MIN_US");
        }
        // Behind a short queue, Reno's losses delay responses beyond their limits: see `journal/seniority.md`.
        #[cfg(target_os = "linux")]
        if let Err(error) = socket.set_tcp_congestion(b"bbr") {
            tracing::debug!(%error, "cannot set TCP_CONGESTION to bbr");
        }
        socket.bind(&address.into()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot bind {address}: {error}"))
        })?;
        socket.listen(LISTEN_BACKLOG)?;
        let mut listener = TcpListener::from_std(socket.into());
        self.poll.registry().register(
            &mut listener,
            Token(self.listeners.len()),
            Interest::READABLE,
        )?;
        let bound_address = listener.local_addr()?;
        self.listeners.push((listener, is_tls));
        Ok(bound_address)
    }

    /// Accepts connections until the waker is used. Then closes the listeners and starts the
    /// workers' drain, which therefore covers every accepted connection.
    pub fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(4);
        let (mut timeout, mut accept_time) = (None, Instant::now());
        while !events.iter().any(|event| event.token() == WAKER_TOKEN) {
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                other => other?,
            }
            timeout = self
                .listeners
                .iter()
                .filter_map(|(listener, is_tls)| self.accept_connections(listener, *is_tls))
                .min();
            if timeout.is_none() && accept_time.elapsed() < BATCH_INTERVAL {
                std::thread::sleep(BATCH_INTERVAL);
            }
            accept_time = Instant::now();
        }
        self.listeners.clear();
        for (mailbox, _) in &self.workers {
            mailbox.send_command(Command::Drain);
        }
        Ok(())
    }

    /// Returns the time after which to try again, or `None` if the listener's queue is empty.
    fn accept_connections(&self, listener: &TcpListener, is_tls: bool) -> Option<Duration> {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            match listener.accept() {
                Ok((socket, peer_address)) => self.assign_connection(
                    socket,
                    ConnectionInfo {
                        peer_address,
                        is_tls,
                        // Known once the first request arrives.
                        is_http1: false,
                    },
                ),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return Some(RETRY_INTERVAL);
                }
            }
        }
        Some(Duration::ZERO)
    }

    fn assign_connection(&self, socket: TcpStream, info: ConnectionInfo) {
        let count_connections =
            |status: &WorkerStatus| status.connection_count.load(Ordering::Relaxed);
        let total_count: usize = self
            .workers
            .iter()
            .map(|(_, status)| count_connections(status))
            .sum();
        // Ties are broken at random. In strict rotation, the video connections of HTTP/1.1 players,
        // which open theirs in a fixed order, could all reach the same thread.
        let first_index =
            RandomState::new().hash_one(info.peer_address) as usize % self.workers.len();
        let candidates = self
            .workers
            .iter()
            .cycle()
            .skip(first_index)
            .take(self.workers.len());
        let selected = candidates
            .filter(|(_, status)| !status.is_refusing.load(Ordering::Relaxed) && !status.is_hung())
            .min_by_key(|(_, status)| count_connections(status));
        if let Some((mailbox, status)) = selected
            && total_count < self.max_connections
        {
            if total_count as f64 >= EVICTION_THRESHOLD * self.max_connections as f64 {
                mailbox.send_command(Command::EvictConnection);
            }
            status.connection_count.fetch_add(1, Ordering::Relaxed);
            mailbox.send_command(Command::AddConnection(socket, info));
        } else {
            self.workers[first_index]
                .1
                .refused_connections
                .fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Fails before Linux 6.15.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn lower_retransmission_timeout(socket: &Socket) -> io::Result<()> {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let (descriptor, value) = (
        std::os::fd::AsRawFd::as_raw_fd(socket),
        MIN_RETRANSMISSION_TIMEOUT_US,
    );
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as _);
    // SAFETY: the kernel reads `length` bytes at `pointer`, which are those of `value`.
    match unsafe {
        libc::setsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            TCP_RTO_MIN_US,
            pointer,
            length,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
