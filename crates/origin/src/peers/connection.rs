//! One connection to a peer, opened again whenever it fails.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::{Method, Request, Response, StatusCode};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use livetier_node::NodeContext;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, VERSION_ERROR, VERSION_PATH,
    limit_unsent_bytes,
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
}

/// HTTP/2 over mutual TLS.
pub(crate) struct TlsConnection {
    sender: SenderSlot,
    _task: AbortOnDropHandle<()>,
}

/// `None` while the connection is closed.
type SenderSlot = watch::Sender<Option<SendRequest<Body>>>;

impl dyn Connection {
    /// Returns the body of a 200 response.
    pub async fn send_request(&self, method: Method, path: &str, body: Body) -> io::Result<Bytes> {
        let request = Request::builder()
            .method(method)
            .uri(format!("https://origin{path}"));
        let request = request.body(body).map_err(io::Error::other)?;
        let (head, body) = self.exchange_request(request).await?.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX)
            .await
            .map_err(io::Error::other)?;
        let kind = match head.status {
            StatusCode::OK => return Ok(body),
            StatusCode::NOT_FOUND => ErrorKind::NotFound,
            StatusCode::INSUFFICIENT_STORAGE => ErrorKind::StorageFull,
            _ => ErrorKind::Other,
        };
        Err(io::Error::new(kind, String::from_utf8_lossy(&body)))
    }
}

impl TlsConnection {
    /// Keeps connecting to the origin `name` at its latest configured address.
    pub fn start(context: NodeContext, name: String) -> Self {
        let sender = SenderSlot::default();
        let task = tokio::spawn(maintain_connection(context, name, sender.clone()));
        Self {
            sender,
            _task: AbortOnDropHandle::new(task),
        }
    }
}

impl Connection for TlsConnection {
    fn wait_until_open(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = self.sender.subscribe().wait_for(Option::is_some).await })
    }

    fn exchange_request(
        &self,
        request: Request<Body>,
    ) -> BoxFuture<'_, io::Result<Response<Body>>> {
        let sender = self.sender.borrow().clone();
        Box::pin(async {
            let response = sender
                .ok_or(ErrorKind::NotConnected)?
                .send_request(request)
                .await;
            Ok(response.map_err(io::Error::other)?.map(Body::new))
        })
    }
}

async fn maintain_connection(context: NodeContext, name: String, slot: SenderSlot) {
    let mut previous_error = String::new();
    loop {
        let result = run_connection(&context, &name, &slot).await;
        slot.send_replace(None);
        if let Err(error) = result.map_err(|error| format!("{error:#}"))
            && error != previous_error
        {
            tracing::info!(peer = name, error, "no connection to a peer");
            previous_error = error;
        }
        sleep(RECONNECT_DELAY).await;
    }
}

async fn run_connection(context: &NodeContext, name: &str, slot: &SenderSlot) -> Result<()> {
    let node = context.config().find_node(name)?.clone();
    let listener = node
        .replication
        .as_ref()
        .context("the peer has no replication listener")?;
    let connect = async {
        let socket = TcpStream::connect(listener.advertised_address()).await?;
        limit_unsent_bytes(&socket)?;
        context.tls().connect_peer(socket, &node.identity()).await
    };
    let (mut sender, connection) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .keep_alive_while_idle(true)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .handshake(TokioIo::new(timeout(CONNECT_TIMEOUT, connect).await??))
        .await?;
    let connection = AbortOnDropHandle::new(tokio::spawn(connection));
    let request = Request::get(format!("https://origin{VERSION_PATH}")).body(Body::empty())?;
    let response = sender.send_request(request).await?;
    ensure!(response.status() == StatusCode::OK, VERSION_ERROR);
    slot.send_replace(Some(sender));
    Ok(connection.await??)
}
