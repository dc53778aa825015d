//! Starts, drains and stops the worker threads.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;

use crate::acceptor::Acceptor;
use crate::scheduler::LinkClock;
use crate::table::MAX_SLOT_COUNT;
use crate::tls::HandshakeConfigs;
use crate::worker::{self, Command, WorkerSetup};
use crate::{Handler, Limits, Load, Rejection, TlsConfig};

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);
/// A worker thread whose event loop has not advanced for this long is hung.
const HANG_TIMEOUT: Duration = Duration::from_secs(3);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Listeners and limits of a [`Server`].
#[derive(Clone)]
pub struct ServerConfig {
    /// The number of worker threads.
    pub thread_count: usize,
    /// HTTP/2 and HTTP/1.1 over TLS.
    pub tls: Option<TlsConfig>,
    /// HTTP/1.1 and prior-knowledge HTTP/2 without TLS. Port 0 selects a free port.
    pub cleartext_address: Option<SocketAddr>,
    /// Timeouts and size limits.
    pub limits: Limits,
}

/// A running server whose handlers take messages of type `M`. Dropping it closes every
/// connection and joins the threads that are not hung.
pub struct Server<M> {
    mailboxes: Vec<Mailbox<M>>,
    tls_address: Option<SocketAddr>,
    cleartext_address: Option<SocketAddr>,
    statuses: Vec<Arc<WorkerStatus>>,
    acceptor_waker: Waker,
    is_draining: AtomicBool,
    /// The worker threads, and then the acceptor thread.
    threads: Vec<JoinHandle<()>>,
}

/// Sends messages to the [`Handler`] of one worker thread, from any thread.
pub struct Mailbox<M> {
    sender: mpsc::Sender<Command<M>>,
    waker: Arc<Waker>,
}

/// Counters of one worker thread since it started, and its load.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub load: Load,
    pub accepted_connections: u64,
    /// Connections closed before any TLS work: by
    /// [`Responder::set_accepting`](crate::Responder::set_accepting), at
    /// [`Limits::max_connections`], or after too long in the handshake queue.
    pub refused_connections: u64,
    /// Connections that lost their admission.
    pub shed_connections: u64,
    pub full_handshakes: u64,
    pub resumed_handshakes: u64,
    /// Connections closed for a TLS or HTTP error, or for a flood.
    pub protocol_errors: u64,
    /// Connections closed and responses reset because the client read too slowly.
    pub slow_reader_disconnects: u64,
    pub requests: u64,
    /// The error responses that the handler did not produce, by [`Rejection`].
    pub rejections: [u64; Rejection::ALL.len()],
    /// Bytes written to sockets.
    pub sent_bytes: u64,
    /// See [`Server::advance_watchdog`]. The other fields are then out of date.
    pub is_hung: bool,
}

/// What a worker thread shares with the acceptor and the [`Server`].
#[derive(Default)]
pub(crate) struct WorkerStatus {
    pub statistics: Mutex<Statistics>,
    /// Includes connections that are still in the worker's mailbox.
    pub connection_count: AtomicUsize,
    pub refused_connections: AtomicU64,
    pub is_refusing: AtomicBool,
    /// The time that the watchdog has counted since the worker last published its statistics.
    pub silence_ms: AtomicU64,
}

impl WorkerStatus {
    fn add_silence(&self, elapsed: Duration) {
        self.silence_ms
            .fetch_add(elapsed.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn is_hung(&self) -> bool {
        Duration::from_millis(self.silence_ms.load(Ordering::Relaxed)) >= HANG_TIMEOUT
    }
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self {
            thread_count: 1,
            tls: None,
            cleartext_address: None,
            limits: Limits::default(),
        }
    }
}

impl<M: Send + 'static> Server<M> {
    /// Binds the listeners and starts the threads. Each thread calls `create_handler` once, with
    /// its index and its own mailbox.
    pub fn start<H: Handler<Message = M>>(
        config: ServerConfig,
        create_handler: impl Fn(usize, Mailbox<M>) -> H + Send + Sync + 'static,
    ) -> io::Result<Self> {
        if config.thread_count == 0 {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "thread_count must be at least 1",
            ));
        }
        let handshake_configs = config
            .tls
            .as_ref()
            .map(HandshakeConfigs::new)
            .transpose()
            .map_err(io::Error::other)?;
        let mut acceptor = Acceptor {
            poll: Poll::new()?,
            listeners: Vec::new(),
            workers: Vec::new(),
            max_connections: config.limits.max_connections.min(MAX_SLOT_COUNT),
        };
        let mut server = Self {
            mailboxes: Vec::new(),
            tls_address: config
                .tls
                .map(|tls| acceptor.bind(tls.address, true))
                .transpose()?,
            cleartext_address: config
                .cleartext_address
                .map(|address| acceptor.bind(address, false))
                .transpose()?,
            statuses: Vec::new(),
            acceptor_waker: Waker::new(acceptor.poll.registry(), WAKER_TOKEN)?,
            is_draining: AtomicBool::new(false),
            threads: Vec::new(),
        };
        let create_handler = Arc::new(create_handler);
        let link_clock = LinkClock::new(Instant::now());
        for index in 0..config.thread_count {
            let (sender, commands) = mpsc::channel();
            let setup = WorkerSetup {
                poll: Poll::new()?,
                commands,
                status: Arc::default(),
                handshake_configs: handshake_configs.clone(),
                limits: config.limits,
                link_clock: link_clock.clone(),
            };
            let mailbox = Mailbox {
                sender,
                waker: Arc::new(Waker::new(setup.poll.registry(), WAKER_TOKEN)?),
            };
            acceptor
                .workers
                .push((mailbox.clone(), setup.status.clone()));
            server.mailboxes.push(mailbox.clone());
            server.statuses.push(setup.status.clone());
            let create_handler = create_handler.clone();
            server.spawn_thread(format!("http-{index}"), move || {
                worker::run(setup, create_handler(index, mailbox))
            })?;
        }
        server.spawn_thread("http-accept".to_owned(), || acceptor.run())?;
        Ok(server)
    }

    /// One mailbox per worker thread, in the order of their indexes.
    pub fn mailboxes(&self) -> &[Mailbox<M>] {
        &self.mailboxes
    }

    /// The bound address of the TLS listener.
    pub fn tls_address(&self) -> Option<SocketAddr> {
        self.tls_address
    }

    /// The bound address of the cleartext listener.
    pub fn cleartext_address(&self) -> Option<SocketAddr> {
        self.cleartext_address
    }

    /// The statistics of each worker thread, at most about 100 ms old.
    pub fn get_statistics(&self) -> Vec<Statistics> {
        self.statuses
            .iter()
            .map(|status| Statistics {
                is_hung: status.is_hung(),
                ..*status.statistics.lock()
            })
            .collect()
    }

    /// Whether a thread has ended through a panic or a failure of its event queue.
    pub fn has_failed(&self) -> bool {
        let first_finished = self.threads.iter().position(JoinHandle::is_finished);
        first_finished.is_some_and(|index| {
            index < self.mailboxes.len() || !self.is_draining.load(Ordering::SeqCst)
        })
    }

    /// Closes the listeners, and closes each connection once its current requests are answered.
    /// Returns at once. The drain is complete when every `load.connection_count` is zero.
    pub fn start_drain(&self) {
        self.is_draining.store(true, Ordering::SeqCst);
        wake_thread(&self.acceptor_waker);
    }

    fn spawn_thread(
        &mut self,
        name: String,
        run: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let thread = std::thread::Builder::new().name(name).spawn(|| {
            if let Err(error) = run() {
                tracing::error!(%error, "an HTTP server thread cannot poll its sockets");
            }
        })?;
        self.threads.push(thread);
        Ok(())
    }
}

impl<M> Server<M> {
    /// Adds `elapsed` to the time for which each worker thread has not run. After 3 s, a thread is
    /// hung, and gets no new connections until it runs again. The caller passes its own polling
    /// interval, so that a pause of the whole process does not count.
    pub fn advance_watchdog(&self, elapsed: Duration) {
        for (index, status) in self.statuses.iter().enumerate() {
            let was_hung = status.is_hung();
            status.add_silence(elapsed);
            if status.is_hung() && !was_hung {
                tracing::error!("the worker thread http-{index} has not run for {HANG_TIMEOUT:?}");
            }
        }
    }
}

impl<M> Drop for Server<M> {
    fn drop(&mut self) {
        wake_thread(&self.acceptor_waker);
        for mailbox in &self.mailboxes {
            mailbox.send_command(Command::Stop);
        }
        for (index, thread) in std::mem::take(&mut self.threads).into_iter().enumerate() {
            let is_hung = || {
                self.statuses
                    .get(index)
                    .is_some_and(|status| status.is_hung())
            };
            while index < self.statuses.len() && !thread.is_finished() && !is_hung() {
                std::thread::sleep(EXIT_POLL_INTERVAL);
                self.statuses[index].add_silence(EXIT_POLL_INTERVAL);
            }
            if !is_hung() {
                // The panic hook has already reported a thread that panicked.
                let _ = thread.join();
            }
        }
    }
}

impl<M> Mailbox<M> {
    /// Creates a mailbox without a thread, for a [`Handler`] that the caller drives. The returned
    /// function takes the next message.
    pub fn create_detached() -> io::Result<(Self, impl FnMut() -> Option<M>)> {
        let (sender, receiver) = mpsc::channel();
        let waker = Arc::new(Waker::new(mio::Poll::new()?.registry(), mio::Token(0))?);
        let receive_message = move || match receiver.try_recv() {
            Ok(Command::Message(message)) => Some(message),
            _ => None,
        };
        Ok((Self { sender, waker }, receive_message))
    }

    /// Queues `message` and wakes the thread. Never blocks. Returns false if the thread has ended.
    pub fn send(&self, message: M) -> bool {
        self.send_command(Command::Message(message))
    }

    pub(crate) fn send_command(&self, command: Command<M>) -> bool {
        self.sender
            .send(command)
            .inspect(|()| wake_thread(&self.waker))
            .is_ok()
    }
}

impl<M> Clone for Mailbox<M> {
    fn clone(&self) -> Self {
        Self {
            sender: self.sender.clone(),
            waker: self.waker.clone(),
        }
    }
}

fn wake_thread(waker: &Waker) {
    if let Err(error) = waker.wake() {
        tracing::debug!(%error, "cannot wake an HTTP server thread");
    }
}
