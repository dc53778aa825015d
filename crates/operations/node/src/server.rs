//! The bounded HTTP server of the admin, ingest and gateway listeners.

use std::{
    collections::HashMap, fmt::Display, net::SocketAddr, pin::pin, sync::Arc, time::Duration,
};

use axum::{
    BoxError, Json, Router,
    body::Body,
    extract::ConnectInfo,
    response::{IntoResponse, Response},
};
use http::{Request, StatusCode};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{either::Either, sync::CancellationToken};
use tower::ServiceExt;
use tower_http::timeout::TimeoutBody;

use crate::{progress_body::ProgressBody, socket::DrainingSocket, tls::HANDSHAKE_TIMEOUT};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The time that requests in progress have to finish once their connection starts to close.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

/// An HTTP/1.1 and HTTP/2 server. Handlers can extract `ConnectInfo<SocketAddr>`.
pub struct HttpServer {
    pub listener: TcpListener,
    /// `None` serves cleartext.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    pub limits: ServerLimits,
}

/// The limits of one listener. Handlers limit the size of request bodies.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// A connection beyond this count evicts the one that has been idle for longest. Those that
    /// have had no successful response go first, so a flood cannot lock clients out.
    pub max_connections: usize,
    /// Concurrent HTTP/2 streams per connection.
    pub max_streams: u32,
    pub max_header_bytes: u32,
    /// How long a connection may stay open without a complete request head.
    pub first_request_timeout: Duration,
    /// How long it may stay open without a running handler or any progress of a response.
    pub idle_timeout: Duration,
    /// The longest pause within a request body.
    pub body_idle_timeout: Duration,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            max_connections: 2048,
            max_streams: 1024,
            max_header_bytes: 64 << 10,
            first_request_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(120),
            body_idle_timeout: Duration::from_secs(15),
        }
    }
}

/// Builds a response with the JSON body `{"error": message}`.
pub fn build_error_response(status: StatusCode, message: impl Display) -> Response {
    (
        status,
        Json(serde_json::json!({ "error": message.to_string() })),
    )
        .into_response()
}

impl HttpServer {
    /// Serves `router` until `shutdown` is cancelled, then gives open requests 3 s to finish.
    pub async fn serve(self, router: Router, shutdown: CancellationToken) {
        let mut tasks = JoinSet::new();
        let mut connections = HashMap::new();
        loop {
            let accepted = tokio::select! {
                () = shutdown.cancelled() => break,
                Some(finished) = tasks.join_next_with_id() => {
                    connections.remove(&finished.map_or_else(|error| error.id(), |(id, _)| id));
                    continue;
                }
                accepted = self.listener.accept() => accepted,
            };
            let Ok((stream, peer)) =
                accepted.inspect_err(|error| tracing::warn!(%error, "accept failed"))
            else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            if connections.len() >= self.limits.max_connections {
                evict_connection(&mut connections);
            }
            let connection = Connection::new(peer, router.clone(), self.limits);
            let activity = connection.activity.clone();
            let task = tasks.spawn(connection.serve(stream, self.tls.clone(), shutdown.clone()));
            connections.insert(task.id(), (task, activity));
        }
        drop(self.listener);
        while tasks.join_next().await.is_some() {}
    }
}

#[derive(Clone, Copy)]
struct Activity {
    has_succeeded: bool,
    /// The time of the accept, or of the latest progress of a response.
    idle_since: Instant,
    idle_timeout: Duration,
    /// Requests whose handler is running.
    request_count: usize,
}

struct Connection {
    peer: SocketAddr,
    router: Router,
    limits: ServerLimits,
    activity: watch::Sender<Activity>,
}

/// Counts a request until its handler returns or is cancelled.
struct RequestGuard(watch::Sender<Activity>);

impl Connection {
    fn new(peer: SocketAddr, router: Router, limits: ServerLimits) -> Self {
        Self {
            peer,
            router,
            limits,
            activity: watch::Sender::new(Activity {
                has_succeeded: false,
                idle_timeout: limits.first_request_timeout,
                idle_since: Instant::now(),
                request_count: 0,
            }),
        }
    }

    async fn serve(
        self,
        stream: TcpStream,
        tls: Option<Arc<rustls::ServerConfig>>,
        shutdown: CancellationToken,
    ) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        let stream = DrainingSocket::new(stream);
        let stream = match tls {
            Some(tls) => Either::Left(
                timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(tls).accept(stream)).await??,
            ),
            None => Either::Right(stream),
        };
        self.serve_requests(stream, shutdown).await
    }

    async fn serve_requests(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        shutdown: CancellationToken,
    ) -> Result<(), BoxError> {
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http1()
            .max_buf_size(self.limits.max_header_bytes as usize);
        builder
            .http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(self.limits.max_streams)
            // A client that cancels its requests to a busy server would otherwise lose the connection.
            .max_pending_accept_reset_streams(self.limits.max_streams as usize)
            .max_header_list_size(self.limits.max_header_bytes)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let service = service_fn(|request| self.handle_request(request));
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            result = connection.as_mut() => return result,
            () = self.wait_until_idle() => {}
            () = shutdown.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        timeout(CLOSE_TIMEOUT, connection).await?
    }

    fn handle_request(
        &self,
        mut request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response, BoxError>> + use<> {
        request.extensions_mut().insert(ConnectInfo(self.peer));
        let request = request.map(|body| TimeoutBody::new(self.limits.body_idle_timeout, body));
        let response = self.router.clone().oneshot(request);
        let (activity, idle_timeout) = (self.activity.clone(), self.limits.idle_timeout);
        async move {
            // hyper does not poll a pipelined request while earlier responses are unread. The
            // connection must count as idle until then.
            activity.send_modify(|activity| {
                activity.request_count += 1;
                activity.idle_timeout = idle_timeout;
            });
            let guard = RequestGuard(activity);
            let response = response.await?;
            if response.status().is_success() {
                guard
                    .0
                    .send_modify(|activity| activity.has_succeeded = true);
            }
            let activity = guard.0.clone();
            let record_progress =
                move || activity.send_modify(|activity| activity.idle_since = Instant::now());
            Ok(response.map(|body| Body::new(ProgressBody::new(body, record_progress))))
        }
    }

    async fn wait_until_idle(&self) {
        let mut changes = self.activity.subscribe();
        loop {
            let activity = *changes.borrow_and_update();
            let deadline = activity.idle_since + activity.idle_timeout;
            tokio::select! {
                _ = changes.changed() => {}
                () = tokio::time::sleep_until(deadline), if activity.request_count == 0 => return,
            }
        }
    }
}

impl Activity {
    /// A running handler counts as a success, because a refused request returns at once and an
    /// encoder's first upload can last for a whole segment.
    fn eviction_order(&self) -> (bool, bool, Instant) {
        (
            self.has_succeeded || self.request_count > 0,
            self.request_count > 0,
            self.idle_since,
        )
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.send_modify(|activity| {
            activity.request_count -= 1;
            activity.idle_since = Instant::now();
        });
    }
}

fn evict_connection(
    connections: &mut HashMap<tokio::task::Id, (tokio::task::AbortHandle, watch::Sender<Activity>)>,
) {
    let oldest = connections
        .iter()
        .min_by_key(|(_, (_, activity))| activity.borrow().eviction_order());
    if let Some((task, _)) = oldest
        .map(|(&id, _)| id)
        .and_then(|id| connections.remove(&id))
    {
        task.abort();
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn download_is_closed_only_if_its_client_stops_reading() {
        const BODY_BYTES: usize = 8 << 20;
        for (pause_s, is_complete) in [(5, true), (130, false)] {
            let router = Router::new().fallback(async || vec![0u8; BODY_BYTES]);
            let connection =
                Connection::new(([127, 0, 0, 1], 1).into(), router, ServerLimits::default());
            let (mut client, server) = tokio::io::duplex(64 << 10);
            tokio::spawn(connection.serve_requests(server, CancellationToken::new()));
            client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            let (mut buffer, mut total_bytes) = (vec![0; 64 << 10], 0);
            while let length @ 1.. = client.read(&mut buffer).await.unwrap() {
                total_bytes += length;
                sleep(Duration::from_secs(pause_s)).await;
            }
            assert_eq!(total_bytes > BODY_BYTES, is_complete, "{total_bytes}");
        }
    }
}
