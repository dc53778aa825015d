//! The listener of an origin or a shield.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    io::{self, ErrorKind},
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::FutureExt;
use livetier_node::{
    Role,
    tls::{Identity, NodeTls},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, timeout},
};
use tokio_util::{
    sync::CancellationToken,
    task::{AbortOnDropHandle, TaskTracker},
};

use crate::{
    Caller, CallerRole, FetchRequest, Priority, Source, Tier, WireError,
    callers::{CallerRegistry, MAX_REQUESTS},
    congestion::RestartingTransport,
    load::LoadRegistry,
    padding::PaddedTransport,
    precedence::PausedTransport,
    quic::QuicListener,
    session::Session,
    tails::TailQueue,
};

/// Allows about 4,000 unread probes. The default closes the connection at about 130.
const SMALL_FRAME_BUDGET_BYTES: usize = 1 << 20;
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// Keeps the queue of a slow link in this process, where a request can still be refused.
pub(crate) const UNSENT_SOCKET_BYTES: u32 = 128 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves one [`Source`] to the next tier.
pub struct Server<S> {
    pub(crate) source: Arc<S>,
    pub(crate) loads: Mutex<LoadRegistry>,
    pub(crate) tails: TailQueue,
    pub(crate) shutdown: CancellationToken,
    /// Locks the timeline for connections that have moved to [`Source::get_rewind_runtime`].
    pub(crate) main_runtime: tokio::runtime::Handle,
    callers: Mutex<CallerRegistry>,
    next_warning_at: Mutex<Instant>,
}

impl<S: Source> Server<S> {
    /// Once `shutdown` is cancelled, feeds and probes end and waiting fetches get 503, so that
    /// callers move at once. Transfers in progress continue.
    pub fn new(source: Arc<S>, shutdown: CancellationToken) -> Arc<Self> {
        Arc::new(Self {
            source,
            loads: Mutex::default(),
            tails: TailQueue::new(),
            shutdown,
            main_runtime: tokio::runtime::Handle::current(),
            callers: Mutex::default(),
            next_warning_at: Mutex::new(Instant::now()),
        })
    }

    /// Returns the members of pools that report to this server, each with its port offset.
    pub fn list_pool_members(&self) -> BTreeMap<String, u16> {
        self.loads.lock().list_pool_members(Instant::now().into())
    }

    /// Serves `listener`, and QUIC at the same address, with mutual TLS until shutdown. Then it gives
    /// transfers 2 s to finish.
    pub async fn serve_listener(self: Arc<Self>, listener: TcpListener, tls: NodeTls) {
        let connections = TaskTracker::new();
        let quic_listener =
            (listener.local_addr()).and_then(|address| QuicListener::bind(address, &tls));
        let has_quic = quic_listener.is_ok();
        match quic_listener {
            Ok(quic_listener) => {
                let accept =
                    self.clone()
                        .accept_quic(quic_listener, tls.clone(), connections.clone());
                tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(accept));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot bind the UDP port of the internal listener")
            }
        }
        while let Some(accepted) = self.shutdown.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((socket, address)) => {
                    let serve = self.clone().serve_socket(socket, tls.clone(), has_quic);
                    connections.spawn(serve.map(move |result| log_end(address, result)));
                }
                Err(error) => {
                    tracing::warn!(%error, "accept failed on the internal listener");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        drop(listener);
        connections.close();
        let _ = timeout(DRAIN_TIMEOUT, connections.wait()).await;
    }

    /// Serves one connection on which `caller` is already authenticated.
    pub async fn serve_connection(
        self: Arc<Self>,
        transport: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        caller: Caller,
    ) -> Result<(), WireError> {
        let runtime = self.source.get_rewind_runtime().cloned();
        let first_rewind = runtime.as_ref().map(|_| CancellationToken::new());
        let mut requests = Box::pin(self.serve_requests(first_rewind.clone(), transport, caller));
        let Some((runtime, first_rewind)) = runtime.zip(first_rewind) else {
            return requests.await;
        };
        if let Some(result) = first_rewind.run_until_cancelled(&mut requests).await {
            return result;
        }
        let task = AbortOnDropHandle::new(runtime.spawn(requests));
        task.await.unwrap_or(Err(WireError::Closed))
    }

    /// Cancels `first_rewind` when a fetch has [`Priority::Rewind`].
    async fn serve_requests(
        self: Arc<Self>,
        mut first_rewind: Option<CancellationToken>,
        transport: impl AsyncRead + AsyncWrite + Unpin,
        mut caller: Caller,
    ) -> Result<(), WireError> {
        let closed = CancellationToken::new();
        let _close_guard = closed.drop_guard_ref();
        let request_permits;
        (request_permits, caller.rewind_pause) =
            (self.callers.lock()).register_connection(&caller.name, closed.clone());
        let has_rewinds = Arc::<AtomicBool>::default();
        let is_padded = Arc::<AtomicBool>::default();
        let transport = PaddedTransport::new(transport, is_padded.clone());
        let transport =
            PausedTransport::new(transport, caller.rewind_pause.clone(), has_rewinds.clone());
        let mut connection = h2::server::Builder::new()
            .max_concurrent_streams(MAX_REQUESTS as u32)
            // After a pause, the socket holds many requests that were cancelled meanwhile.
            .max_pending_accept_reset_streams(MAX_REQUESTS)
            .data_frame_budget(SMALL_FRAME_BUDGET_BYTES)
            .max_header_list_size(4 << 10)
            .max_send_buffer_size(SEND_BUFFER_BYTES)
            .handshake(transport)
            .await?;
        let ping_pong = connection.ping_pong().ok_or(WireError::Closed)?;
        let session = Arc::new(Session {
            server: self,
            caller,
            request_permits,
            answered_cursor: Default::default(),
        });
        let requests = async {
            let mut shutdown = pin!(session.server.shutdown.cancelled().fuse());
            let mut is_draining = false;
            while let Some(accepted) = poll_fn(|context| {
                is_draining |= shutdown.as_mut().poll(context).is_ready();
                let accepted = connection.poll_accept(context);
                // Without GOAWAY, an idle connection would last until the drain timeout.
                if is_draining && !connection.has_streams() {
                    is_draining = false;
                    connection.graceful_shutdown();
                    context.waker().wake_by_ref();
                }
                accepted
            })
            .await
            {
                let (request, responder) = accepted?;
                let fetch = FetchRequest::parse_uri(request.uri());
                let needs_padding = fetch.is_some() || request.uri().path() == "/v1/feed";
                is_padded.fetch_or(needs_padding, Ordering::Relaxed);
                if let Some(FetchRequest { priority, .. }) = fetch {
                    if priority != Priority::Live {
                        has_rewinds.store(!S::PAUSES_REWINDS, Ordering::Relaxed);
                    }
                    if let Some(token) = first_rewind.take_if(|_| priority == Priority::Rewind) {
                        token.cancel();
                    }
                }
                let session = session.clone();
                // The runtime would copy the large future several times.
                tokio::spawn(Box::pin(async move {
                    session.handle_request(request, fetch, responder).await
                }));
            }
            Ok(())
        };
        tokio::select! {
            result = requests => result,
            () = closed.cancelled() => Err(WireError::Closed),
            () = session.caller.receipts.send_pings(ping_pong) => Err(WireError::Closed),
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        tls: NodeTls,
        has_quic: bool,
    ) -> Result<(), WireError> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_SOCKET_BYTES)?;
        let accepted = tls.accept_peer(socket, S::TIER.get_caller_roles()).await;
        let (transport, identity) =
            accepted.inspect_err(|error| self.log_failed_handshake(error))?;
        let caller = create_caller(&identity);
        let is_lossy = has_quic.then(|| caller.reports_loss.clone());
        let transport = RestartingTransport::new(transport, is_lossy.unwrap_or_default());
        tokio::select! {
            result = self.serve_connection(transport, caller) => result,
            () = tls.wait_until_removed(&identity) => Ok(()),
        }
    }

    async fn accept_quic(
        self: Arc<Self>,
        listener: QuicListener,
        tls: NodeTls,
        connections: TaskTracker,
    ) {
        while let Some(incoming) = listener.wait_for_client().await {
            let address = incoming.remote_address();
            let serve = self
                .clone()
                .serve_quic(listener.clone(), incoming, tls.clone());
            connections.spawn(serve.map(move |result| log_end(address, result)));
        }
    }

    async fn serve_quic(
        self: Arc<Self>,
        listener: QuicListener,
        incoming: quinn::Incoming,
        tls: NodeTls,
    ) -> Result<(), WireError> {
        let accepted = listener
            .accept_peer(incoming, &tls, S::TIER.get_caller_roles())
            .await;
        let (transport, identity) =
            accepted.inspect_err(|error| self.log_failed_handshake(error))?;
        let connection = transport.clone_connection();
        tokio::select! {
            result = self.serve_connection(transport, create_caller(&identity)) => result?,
            () = tls.wait_until_removed(&identity) => return Ok(()),
        }
        let _ = timeout(DRAIN_TIMEOUT, connection.closed()).await;
        Ok(())
    }

    fn log_failed_handshake(&self, error: &io::Error) {
        if matches!(
            error.kind(),
            ErrorKind::PermissionDenied | ErrorKind::InvalidData
        ) {
            self.log_refusal(&error.to_string())
        }
    }

    pub(crate) fn log_refusal(&self, cause: &str) {
        let mut next_warning_at = self.next_warning_at.lock();
        if Instant::now() >= *next_warning_at {
            *next_warning_at = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(cause, "refused a caller on the internal listener");
        }
    }
}

impl Tier {
    fn get_caller_roles(self) -> &'static [Role] {
        match self {
            Self::Origin => &[Role::Shield],
            Self::Shield => &[Role::Shield, Role::Edge],
        }
    }
}

fn create_caller(identity: &Identity) -> Caller {
    let role = match identity.role {
        Role::Shield => CallerRole::Shield,
        _ => CallerRole::Edge,
    };
    Caller::new(identity.name.as_str(), role)
}

fn log_end(address: SocketAddr, result: Result<(), WireError>) {
    if let Err(error) = result {
        tracing::debug!(%address, %error, "downstream connection ended");
    }
}
