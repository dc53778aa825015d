//! Starts, drains and stops the worker threads.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use socket2::{Domain, Socket, Type};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::worker::{self, WorkerSetup};
use crate::{Handler, Load, TlsConfig};

/// Listeners and limits of a [`Server`].
#[derive(Clone)]
pub struct ServerConfig {
    /// The number of worker threads.
    pub thread_count: usize,
    /// HTTP/2 and HTTP/1.1 over TLS.
    pub tls: Option<TlsConfig>,
    /// HTTP/1.1 and prior-knowledge HTTP/2 without TLS. Port 0 selects a free port.
    pub cleartext_address: Option<SocketAddr>,
}

/// A running server whose handlers take messages of type `M`. Dropping it closes every
/// connection and joins the threads.
pub struct Server<M> {
    mailboxes: Vec<Mailbox<M>>,
    tls_address: Option<SocketAddr>,
    cleartext_address: Option<SocketAddr>,
    statistics: Vec<Arc<Mutex<Statistics>>>,
    draining: CancellationToken,
    stopping: CancellationToken,
    threads: Vec<JoinHandle<()>>,
}

/// Sends messages to the [`Handler`] of one worker thread, from any thread.
pub struct Mailbox<M>(mpsc::UnboundedSender<M>);

/// Counters of one worker thread since it started, and its load.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub load: Load,
    pub accepted_connections: u64,
    /// Connections closed at once, by [`Responder::set_accepting`](crate::Responder::set_accepting)
    /// or at the open-file limit.
    pub refused_connections: u64,
    pub full_handshakes: u64,
    pub resumed_handshakes: u64,
    /// Connections closed for a TLS or HTTP error, or for a flood.
    pub protocol_errors: u64,
    /// Connections closed because the client read too slowly.
    pub slow_reader_disconnects: u64,
    pub requests: u64,
    /// Bytes written to sockets.
    pub sent_bytes: u64,
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self {
            thread_count: 1,
            tls: None,
            cleartext_address: None,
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
        let tls_config = config.tls.as_ref().map(TlsConfig::build_server_config);
        let tls_config = tls_config
            .transpose()
            .map_err(io::Error::other)?
            .map(Arc::new);
        let create_handler = Arc::new(create_handler);
        let mut server = Self {
            mailboxes: Vec::new(),
            tls_address: config.tls.map(|tls| tls.address),
            cleartext_address: config.cleartext_address,
            statistics: Vec::new(),
            draining: CancellationToken::new(),
            stopping: CancellationToken::new(),
            threads: Vec::new(),
        };
        for index in 0..config.thread_count {
            let (sender, messages) = mpsc::unbounded_channel();
            let setup = WorkerSetup {
                tls_listener: server.tls_address.as_mut().map(bind_listener).transpose()?,
                cleartext_listener: server
                    .cleartext_address
                    .as_mut()
                    .map(bind_listener)
                    .transpose()?,
                tls_config: tls_config.clone(),
                messages,
                statistics: Arc::default(),
                draining: server.draining.clone(),
                stopping: server.stopping.clone(),
            };
            server.statistics.push(setup.statistics.clone());
            server.mailboxes.push(Mailbox(sender.clone()));
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            let create_handler = create_handler.clone();
            let thread = std::thread::Builder::new()
                .name(format!("http-{index}"))
                .spawn(move || {
                    let handler = create_handler(index, Mailbox(sender));
                    tokio::task::LocalSet::new().block_on(&runtime, worker::run(setup, handler));
                })?;
            server.threads.push(thread);
        }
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
        self.statistics
            .iter()
            .filter_map(|shared| shared.lock().ok().map(|value| *value))
            .collect()
    }

    /// Whether a worker thread has ended, which happens only if it panicked.
    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }

    /// Closes the listeners, and closes each connection once its current requests are answered.
    /// Returns at once. The drain is complete when every `load.connection_count` is zero.
    pub fn start_drain(&self) {
        self.draining.cancel();
    }
}

impl<M> Drop for Server<M> {
    fn drop(&mut self) {
        self.stopping.cancel();
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a thread that panicked.
            let _ = thread.join();
        }
    }
}

impl<M> Mailbox<M> {
    /// Queues `message` and wakes the thread. Never blocks. Returns false if the thread has ended.
    pub fn send(&self, message: M) -> bool {
        self.0.send(message).is_ok()
    }
}

impl<M> Clone for Mailbox<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// Binds one thread's listener, and stores the bound port in `address` for the next thread.
fn bind_listener(address: &mut SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(*address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.bind(&(*address).into())?;
    socket.listen(4096)?;
    let listener = TcpListener::from(socket);
    *address = listener.local_addr()?;
    Ok(listener)
}
