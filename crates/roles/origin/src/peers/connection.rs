//! One connection to a peer, opened again whenever it fails.

use std::{
    io::{self, ErrorKind},
    net::Shutdown,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use axum::body::Body;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::{Method, Request, Response, StatusCode};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use livetier_encoding::protocol::{PROTOCOL_HEADER, SUPPORTED_VERSIONS, VERSION_3, VERSION_4};
use livetier_node::{Config, NodeContext};
use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, VERSION_PATH, limit_unsent_bytes,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(25);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// After a longer cut, a new connection works sooner than TCP's next retransmission.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(3);

/// Carries requests to one peer.
pub(crate) trait Connection: Send + Sync {
    fn wait_until_open(&self) -> BoxFuture<'_, ()>;

    /// Fails at once while the connection is closed.
    fn exchange_request(&self, request: Request<Body>)
    -> BoxFuture<'_, io::Result<Response<Body>>>;

    /// The protocol version that the peer has selected. Any value is valid while the connection is closed.
    fn get_version(&self) -> u16 {
        VERSION_4
    }

    /// Why the connection is closed, if that is known.
    fn get_error(&self) -> Option<String> {
        None
    }

    /// Makes BBR discard its estimates of the bandwidth and the round trip, and keep its window.
    fn restart_congestion_control(&self) {}
}

/// HTTP/2 over mutual TLS.
pub(crate) struct TlsConnection {
    sender: SenderSlot,
    socket: SocketSlot,
    _task: AbortOnDropHandle<()>,
}

/// Holds the sender and the selected protocol version, or the latest error while the connection is closed.
type SenderSlot = watch::Sender<Result<(SendRequest<Body>, u16), String>>;
/// Refers to the socket while the connection is open.
type SocketSlot = Arc<Mutex<Weak<Socket>>>;

impl dyn Connection {
    /// Returns the body of a 200 response.
    pub async fn send_request(&self, method: Method, path: &str, body: Body) -> io::Result<Bytes> {
        read_body(self.open_response(method, path, body).await?).await
    }

    /// Returns when the head of a 200 response has arrived.
    pub async fn open_response(&self, method: Method, path: &str, body: Body) -> io::Result<Body> {
        let request = Request::builder()
            .method(method)
            .uri(format!("https://origin{path}"));
        let request = request.body(body).map_err(io::Error::other)?;
        let (head, body) = self.exchange_request(request).await?.into_parts();
        let kind = match head.status {
            StatusCode::OK => return Ok(body),
            StatusCode::NOT_FOUND => ErrorKind::NotFound,
            StatusCode::INSUFFICIENT_STORAGE => ErrorKind::StorageFull,
            _ => ErrorKind::Other,
        };
        Err(io::Error::new(
            kind,
            String::from_utf8_lossy(&read_body(body).await?),
        ))
    }
}

async fn read_body(body: Body) -> io::Result<Bytes> {
    axum::body::to_bytes(body, usize::MAX)
        .await
        .map_err(io::Error::other)
}

impl TlsConnection {
    /// Keeps connecting to the origin `name` at its latest configured address.
    pub fn start(context: NodeContext, name: String) -> Self {
        let sender = SenderSlot::new(Err("no connection yet".into()));
        let socket = SocketSlot::default();
        let task = tokio::spawn(maintain_connection(
            context,
            name,
            sender.clone(),
            socket.clone(),
        ));
        Self {
            sender,
            socket,
            _task: AbortOnDropHandle::new(task),
        }
    }
}

impl Connection for TlsConnection {
    fn wait_until_open(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = self.sender.subscribe().wait_for(Result::is_ok).await })
    }

    fn exchange_request(
        &self,
        request: Request<Body>,
    ) -> BoxFuture<'_, io::Result<Response<Body>>> {
        let sender = self.sender.borrow().clone();
        Box::pin(async {
            let (mut sender, _) = sender.map_err(|_| ErrorKind::NotConnected)?;
            let response = sender.send_request(request).await;
            Ok(response.map_err(io::Error::other)?.map(Body::new))
        })
    }

    fn get_version(&self) -> u16 {
        (self.sender.borrow().as_ref()).map_or(VERSION_3, |&(_, version)| version)
    }

    fn get_error(&self) -> Option<String> {
        self.sender.borrow().as_ref().err().cloned()
    }

    #[cfg(target_os = "linux")]
    fn restart_congestion_control(&self) {
        // Setting the same algorithm has no effect. The kernel keeps the window across a change.
        if let Some(socket) = self.socket.lock().upgrade()
            && socket.set_tcp_congestion(b"bbr").is_ok()
        {
            _ = socket.set_tcp_congestion(b"reno");
            _ = socket.set_tcp_congestion(b"bbr");
        }
    }
}

async fn maintain_connection(
    context: NodeContext,
    name: String,
    slot: SenderSlot,
    socket_slot: SocketSlot,
) {
    let mut previous_error = String::new();
    loop {
        let error = match run_connection(&context, &name, &slot, &socket_slot).await {
            Ok(()) => "the peer closed the connection".into(),
            Err(error) => format!("{error:#}"),
        };
        _ = slot.send_replace(Err(error.clone()));
        if error != previous_error {
            tracing::info!(peer = name, error, "no connection to a peer");
            previous_error = error;
        }
        sleep(RECONNECT_DELAY).await;
    }
}

async fn run_connection(
    context: &NodeContext,
    name: &str,
    slot: &SenderSlot,
    socket_slot: &SocketSlot,
) -> Result<()> {
    let node = context.config().find_node(name)?.clone();
    let listener = node
        .replication
        .as_ref()
        .context("the peer has no replication listener")?;
    let connect = async {
        let socket = TcpStream::connect(listener.advertised_address()).await?;
        limit_unsent_bytes(&socket)?;
        let duplicate = Arc::new(SockRef::from(&socket).try_clone()?);
        let stream = context.tls().connect_peer(socket, &node.identity()).await?;
        anyhow::Ok((stream, duplicate))
    };
    let (stream, socket) = timeout(CONNECT_TIMEOUT, connect).await??;
    let (mut sender, connection) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .keep_alive_while_idle(true)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .handshake(TokioIo::new(stream))
        .await?;
    let connection = AbortOnDropHandle::new(tokio::spawn(connection));
    let request = Request::get(format!("https://origin{VERSION_PATH}"))
        .header(PROTOCOL_HEADER, SUPPORTED_VERSIONS.to_string())
        .body(Body::empty())?;
    let response = sender.send_request(request).await?;
    let version = SUPPORTED_VERSIONS.select_version(response.headers().get(PROTOCOL_HEADER))?;
    *socket_slot.lock() = Arc::downgrade(&socket);
    _ = slot.send_replace(Ok((sender, version)));
    let has_moved = |config: &Arc<Config>| {
        let current = config.find_node(name);
        !current.is_ok_and(|current| current.replication == node.replication)
    };
    let mut configs = context.watch_config();
    tokio::select! {
        result = connection => Ok(result??),
        _ = configs.wait_for(has_moved) => {
            // A task of hyper would keep the socket open for the endless request of messages.
            socket.shutdown(Shutdown::Both)?;
            bail!("the peer has a new address")
        }
    }
}
