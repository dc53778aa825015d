//! One worker thread on tokio, hyper and tokio-rustls, with their default settings.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header;
use hyper::body::{Body, Frame, Incoming};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_local;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::request::accepts_gzip;
use crate::{
    Chunk, ConnectionInfo, Handler, Load, Method, Request, RequestId, Responder, ResponseHead,
    SendState, Statistics,
};

const HIGH_WATER_BYTES: usize = 256 * 1024;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct WorkerSetup<M> {
    pub tls_listener: Option<std::net::TcpListener>,
    pub cleartext_listener: Option<std::net::TcpListener>,
    pub tls_config: Option<Arc<rustls::ServerConfig>>,
    pub messages: mpsc::UnboundedReceiver<M>,
    pub statistics: Arc<Mutex<Statistics>>,
    pub draining: CancellationToken,
    pub stopping: CancellationToken,
}

pub(crate) async fn run<H: Handler>(mut setup: WorkerSetup<H::Message>, handler: H) {
    let timer_changed = Rc::new(Notify::new());
    let exchanges = Exchanges {
        by_id: HashMap::new(),
        deadline: Some(Instant::now()),
        timer_changed: timer_changed.clone(),
        is_accepting: true,
        connection_drains: HashMap::new(),
        statistics: Statistics::default(),
    };
    let worker = Rc::new(Worker {
        state: RefCell::new((handler, exchanges)),
        draining: setup.draining,
    });
    worker.fire_timer();
    if let Some(listener) = setup.tls_listener {
        spawn_local(
            worker
                .clone()
                .accept_connections(listener, setup.tls_config.map(TlsAcceptor::from)),
        );
    }
    if let Some(listener) = setup.cleartext_listener {
        spawn_local(worker.clone().accept_connections(listener, None));
    }
    spawn_local(worker.clone().publish_statistics(setup.statistics));
    loop {
        let deadline = worker.with_state(|_, exchanges| exchanges.deadline);
        let timer = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now).into());
        tokio::select! {
            () = setup.stopping.cancelled() => return,
            () = timer_changed.notified() => {}
            () = timer, if deadline.is_some() => worker.fire_timer(),
            Some(message) = setup.messages.recv() => {
                worker.with_state(|handler, exchanges| handler.handle_message(message, exchanges));
            }
        }
    }
}

struct Worker<H> {
    state: RefCell<(H, Exchanges)>,
    draining: CancellationToken,
}

struct Exchanges {
    by_id: HashMap<RequestId, Exchange>,
    deadline: Option<Instant>,
    timer_changed: Rc<Notify>,
    is_accepting: bool,
    connection_drains: HashMap<u64, CancellationToken>,
    statistics: Statistics,
}

#[derive(Default)]
struct Exchange {
    head: Option<ResponseHead>,
    chunks: VecDeque<Bytes>,
    queued_bytes: usize,
    body_bytes: u64,
    is_full: bool,
    is_head: bool,
    is_finished: bool,
    is_reset: bool,
    waker: Option<Waker>,
}

/// Owns an [`Exchange`] from the request until the end of the body.
struct ResponseBody<H: Handler> {
    worker: Rc<Worker<H>>,
    id: RequestId,
}

#[derive(Clone)]
struct LocalExecutor;

impl<F: Future + 'static> hyper::rt::Executor<F> for LocalExecutor {
    fn execute(&self, future: F) {
        spawn_local(future);
    }
}

impl<H: Handler> Worker<H> {
    fn with_state<T>(&self, action: impl FnOnce(&mut H, &mut Exchanges) -> T) -> T {
        let (handler, exchanges) = &mut *self.state.borrow_mut();
        action(handler, exchanges)
    }

    fn fire_timer(&self) {
        self.with_state(|handler, exchanges| {
            exchanges.deadline = None;
            handler.handle_timer(exchanges);
        });
    }

    async fn publish_statistics(self: Rc<Self>, shared: Arc<Mutex<Statistics>>) {
        let metrics = tokio::runtime::Handle::current().metrics();
        loop {
            let (start, busy_before) = (Instant::now(), metrics.worker_total_busy_duration(0));
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let sample = (metrics.worker_total_busy_duration(0) - busy_before)
                .div_duration_f64(start.elapsed());
            self.with_state(|_, exchanges| {
                let load = &mut exchanges.statistics.load;
                load.utilization += 0.1 * (sample.min(1.0) - load.utilization);
                if let Ok(mut shared) = shared.lock() {
                    *shared = exchanges.statistics;
                }
            });
        }
    }

    async fn accept_connections(
        self: Rc<Self>,
        listener: std::net::TcpListener,
        tls: Option<TlsAcceptor>,
    ) -> io::Result<()> {
        let listener = TcpListener::from_std(listener)?;
        while let Some(accepted) = self.draining.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((socket, peer_address))
                    if self.with_state(|_, exchanges| exchanges.is_accepting) =>
                {
                    let info = ConnectionInfo {
                        peer_address,
                        is_tls: tls.is_some(),
                    };
                    spawn_local(self.clone().serve_socket(socket, info, tls.clone()));
                }
                Ok(_) => {
                    self.with_state(|_, exchanges| exchanges.statistics.refused_connections += 1)
                }
                Err(error) => {
                    tracing::warn!(%error, "accept failed");
                    tokio::time::sleep(SAMPLE_INTERVAL).await;
                }
            }
        }
        Ok(())
    }

    async fn serve_socket(
        self: Rc<Self>,
        socket: TcpStream,
        info: ConnectionInfo,
        tls: Option<TlsAcceptor>,
    ) {
        let connection_id = self.with_state(|_, exchanges| {
            exchanges.statistics.load.connection_count += 1;
            exchanges.statistics.accepted_connections += 1;
            exchanges.statistics.accepted_connections
        });
        match tls {
            None => self.serve_http(socket, info, connection_id).await,
            Some(tls) => {
                if let Ok(Ok(stream)) =
                    tokio::time::timeout(Duration::from_secs(10), tls.accept(socket)).await
                {
                    self.with_state(|_, exchanges| exchanges.statistics.full_handshakes += 1);
                    self.serve_http(stream, info, connection_id).await;
                }
            }
        }
        self.with_state(|_, exchanges| exchanges.statistics.load.connection_count -= 1);
    }

    async fn serve_http(
        self: &Rc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
        info: ConnectionInfo,
        connection_id: u64,
    ) {
        let draining = self.draining.child_token();
        let state = RefCell::new(self.with_state(|handler, exchanges| {
            exchanges
                .connection_drains
                .insert(connection_id, draining.clone());
            (handler.open_connection(&info), 0)
        }));
        {
            let service = hyper::service::service_fn(|request| {
                let (connection, request_count) = &mut *state.borrow_mut();
                *request_count += 1;
                let id = RequestId {
                    connection: connection_id,
                    stream: *request_count,
                };
                self.dispatch_request(connection, id, &request);
                ResponseBody {
                    worker: self.clone(),
                    id,
                }
                .wait_for_head()
            });
            let builder = hyper_util::server::conn::auto::Builder::new(LocalExecutor);
            let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
            if draining
                .run_until_cancelled(connection.as_mut())
                .await
                .is_none()
            {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
            }
        }
        self.with_state(|handler, exchanges| {
            exchanges.connection_drains.remove(&connection_id);
            handler.close_connection(state.into_inner().0);
        });
    }

    fn dispatch_request(
        &self,
        connection: &mut H::Connection,
        id: RequestId,
        request: &http::Request<Incoming>,
    ) {
        let get_header = |name| {
            request
                .headers()
                .get(name)
                .and_then(|value| value.to_str().ok())
        };
        let uri = request.uri();
        let host =
            get_header(header::HOST).and_then(|host| host.parse::<http::uri::Authority>().ok());
        let view = Request {
            id,
            method: Method::from_bytes(request.method().as_str().as_bytes()),
            path: uri.path(),
            query: uri.query().unwrap_or_default(),
            authority: uri
                .authority()
                .or(host.as_ref())
                .map_or("", |authority| authority.as_str()),
            range: get_header(header::RANGE),
            accepts_gzip: get_header(header::ACCEPT_ENCODING)
                .is_some_and(|value| accepts_gzip(value.as_bytes())),
        };
        self.with_state(|handler, exchanges| {
            exchanges.statistics.requests += 1;
            exchanges.by_id.insert(
                id,
                Exchange {
                    is_head: view.method == Method::Head,
                    ..Exchange::default()
                },
            );
            handler.handle_request(connection, &view, exchanges);
        });
    }
}

impl Exchanges {
    /// Returns the exchange if the handler may still act on it, and wakes its task.
    fn wake_exchange(&mut self, id: RequestId) -> Option<&mut Exchange> {
        let exchange = self
            .by_id
            .get_mut(&id)
            .filter(|exchange| exchange.is_open())?;
        if let Some(waker) = exchange.waker.take() {
            waker.wake();
        }
        Some(exchange)
    }
}

impl Exchange {
    fn is_open(&self) -> bool {
        !self.is_finished && !self.is_reset
    }
}

impl Responder for Exchanges {
    fn start_response(&mut self, id: RequestId, head: &ResponseHead) -> bool {
        let exchange = self
            .wake_exchange(id)
            .filter(|exchange| exchange.head.is_none());
        let Some(exchange) = exchange else {
            return false;
        };
        exchange.head = Some(head.clone());
        exchange.is_finished = exchange.is_head;
        true
    }

    fn send_chunk(&mut self, id: RequestId, chunk: &Chunk) -> SendState {
        let Some(exchange) = self.wake_exchange(id) else {
            return SendState::Closed;
        };
        exchange.chunks.push_back(chunk.into());
        exchange.queued_bytes += chunk.len();
        exchange.body_bytes += chunk.len() as u64;
        exchange.is_full |= exchange.queued_bytes >= HIGH_WATER_BYTES;
        if exchange.is_full {
            SendState::Full
        } else {
            SendState::Ready
        }
    }

    fn finish_response(&mut self, id: RequestId) {
        if let Some(exchange) = self.wake_exchange(id) {
            exchange.is_finished = exchange.head.as_ref().is_some_and(|head| {
                head.content_length()
                    .is_none_or(|length| length == exchange.body_bytes)
            });
            exchange.is_reset = !exchange.is_finished;
        }
    }

    fn reset_response(&mut self, id: RequestId) {
        if let Some(exchange) = self.wake_exchange(id) {
            exchange.is_reset = true;
        }
    }

    fn is_open(&self, id: RequestId) -> bool {
        self.by_id.get(&id).is_some_and(Exchange::is_open)
    }

    fn drain_connection(&mut self, id: RequestId) {
        if let Some(draining) = self.connection_drains.get(&id.connection) {
            draining.cancel();
        }
    }

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn set_timer(&mut self, deadline: Instant) {
        if self.deadline.is_none_or(|pending| deadline < pending) {
            self.deadline = Some(deadline);
            self.timer_changed.notify_one();
        }
    }

    fn get_load(&self) -> Load {
        self.statistics.load
    }

    fn set_accepting(&mut self, is_accepting: bool) {
        self.is_accepting = is_accepting;
    }
}

impl<H: Handler> ResponseBody<H> {
    async fn wait_for_head(self) -> io::Result<http::Response<Self>> {
        let head = poll_fn(|context| {
            self.worker.with_state(|_, exchanges| {
                let exchange = exchanges.by_id.entry(self.id).or_default();
                match &exchange.head {
                    Some(head) => Poll::Ready(Ok(head.clone())),
                    None if exchange.is_reset => Poll::Ready(Err(io::ErrorKind::ConnectionAborted)),
                    None => {
                        exchange.waker = Some(context.waker().clone());
                        Poll::Pending
                    }
                }
            })
        })
        .await?;
        let mut response = http::Response::new(self);
        *response.status_mut() = head.status();
        response
            .headers_mut()
            .extend(head.headers().iter().cloned());
        if let Some(length) = head.content_length() {
            response
                .headers_mut()
                .insert(header::CONTENT_LENGTH, length.into());
        }
        Ok(response)
    }
}

impl<H: Handler> Body for ResponseBody<H> {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        self.worker.with_state(|handler, exchanges| {
            let exchange = exchanges.by_id.entry(self.id).or_default();
            if exchange.is_reset {
                return Poll::Ready(Some(Err(io::ErrorKind::ConnectionAborted.into())));
            }
            let Some(bytes) = exchange.chunks.pop_front() else {
                exchange.waker = Some(context.waker().clone());
                return if exchange.is_finished {
                    Poll::Ready(None)
                } else {
                    Poll::Pending
                };
            };
            exchange.queued_bytes -= bytes.len();
            if exchange.is_full && exchange.is_open() && exchange.chunks.is_empty() {
                exchange.is_full = false;
                handler.handle_writable(self.id, exchanges);
            }
            Poll::Ready(Some(Ok(Frame::data(bytes))))
        })
    }

    fn is_end_stream(&self) -> bool {
        self.worker.with_state(|_, exchanges| {
            exchanges
                .by_id
                .get(&self.id)
                .is_some_and(|exchange| exchange.is_finished && exchange.chunks.is_empty())
        })
    }
}

impl<H: Handler> Drop for ResponseBody<H> {
    fn drop(&mut self) {
        self.worker.with_state(|handler, exchanges| {
            if exchanges
                .by_id
                .remove(&self.id)
                .is_some_and(|exchange| exchange.is_open())
            {
                handler.handle_cancel(self.id, exchanges);
            }
        });
    }
}
