//! One HTTP/2 connection to a peer, opened again whenever it fails.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use anyhow::{Context, Result};
use axum::body::Body;
use bytes::Bytes;
use http::{Method, Request, StatusCode};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use livetier_node::NodeContext;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};

use super::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES, limit_unsent_bytes};

const RECONNECT_DELAY: Duration = Duration::from_millis(25);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// After a longer cut, a new connection works sooner than TCP's next retransmission.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Connection {
    sender: watch::Sender<Option<SendRequest<Body>>>,
}

impl Connection {
    /// Connects to the origin `name` at its latest configured address. It never returns.
    pub async fn maintain(&self, context: &NodeContext, name: &str) {
        let mut previous_error = String::new();
        loop {
            let result = self.run_connection(context, name).await;
            self.sender.send_replace(None);
            if let Err(error) = result.map_err(|error| format!("{error:#}"))
                && error != previous_error
            {
                tracing::info!(peer = name, error, "no connection to a peer");
                previous_error = error;
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    pub async fn wait_until_open(&self) {
        let _ = self.sender.subscribe().wait_for(Option::is_some).await;
    }

    /// Returns the body of a 200 response. It fails at once while the connection is closed.
    pub async fn send_request(&self, method: Method, path: &str, body: Body) -> io::Result<Bytes> {
        let mut sender = self
            .sender
            .borrow()
            .clone()
            .ok_or(ErrorKind::NotConnected)?;
        let request = Request::builder()
            .method(method)
            .uri(format!("https://origin{path}"));
        let request = request.body(body).map_err(io::Error::other)?;
        let (head, body) = sender
            .send_request(request)
            .await
            .map_err(io::Error::other)?
            .into_parts();
        let body = axum::body::to_bytes(Body::new(body), usize::MAX)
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

    async fn run_connection(&self, context: &NodeContext, name: &str) -> Result<()> {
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
        let (sender, connection) = Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .handshake(TokioIo::new(timeout(CONNECT_TIMEOUT, connect).await??))
            .await?;
        self.sender.send_replace(Some(sender));
        Ok(connection.await?)
    }
}
