//! A worker thread on tokio, tokio-rustls and the `h2` crate, tuned for fan-out.
//!
//! It replaces crates/transport/http/src/worker.rs. Compared with the `baseline` tag it has no task per
//! request, and a coalescing writer on each side of TLS. It serves only HTTP/2 over TLS, and has no
//! timeouts, backpressure or drain: every omission favours it in a comparison.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::server::SendResponse;
use http::header;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd};

use crate::request::accepts_gzip;
use crate::server::WorkerStatus;
use crate::tls::HandshakeConfigs;
use crate::{
    Chunk, ConnectionInfo, Handler, Limits, Load, Method, Request, RequestId, Responder,
    ResponseHead, SendState,
};

pub enum Command<M> {
    Message(M),
    AddConnection(mio::net::TcpStream, ConnectionInfo),
    Drain,
    Stop,
}

pub struct WorkerSetup<M> {
    pub poll: mio::Poll,
    pub commands: mpsc::Receiver<Command<M>>,
    pub status: Arc<WorkerStatus>,
    pub handshake_configs: Option<HandshakeConfigs>,
    pub limits: Limits,
}

pub fn run<H: Handler>(mut setup: WorkerSetup<H::Message>, mut handler: H) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let mut streams = Streams::default();
    handler.handle_timer(&mut streams);
    let state = Rc::new(RefCell::new((handler, streams)));
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let mailbox_events = AsyncFd::with_interest(setup.poll.as_raw_fd(), Interest::READABLE)?;
        loop {
            let deadline = state
                .borrow()
                .1
                .deadline
                .unwrap_or_else(|| Instant::now() + Duration::from_millis(20));
            if let Ok(guard) =
                tokio::time::timeout_at(deadline.into(), mailbox_events.readable()).await
            {
                guard?.clear_ready();
                setup
                    .poll
                    .poll(&mut mio::Events::with_capacity(1), Some(Duration::ZERO))?;
            }
            let (handler, streams) = &mut *state.borrow_mut();
            if streams
                .deadline
                .take_if(|deadline| *deadline <= Instant::now())
                .is_some()
            {
                handler.handle_timer(streams);
            }
            for command in setup.commands.try_iter() {
                match (command, &setup.handshake_configs) {
                    (Command::Message(message), _) => handler.handle_message(message, streams),
                    (Command::AddConnection(socket, info), Some(configs)) => {
                        let serving = serve_connection(
                            state.clone(),
                            socket.into(),
                            info,
                            configs.prefer_aes.clone(),
                        );
                        let status = setup.status.clone();
                        tokio::task::spawn_local(async move {
                            let _ = serving.await;
                            status.connection_count.fetch_sub(1, Ordering::Relaxed);
                        });
                    }
                    (Command::Stop, _) => return Ok(()),
                    _ => {}
                }
            }
        }
    })
}

async fn serve_connection<H: Handler>(
    state: Rc<RefCell<(H, Streams)>>,
    socket: std::net::TcpStream,
    info: ConnectionInfo,
    config: Arc<rustls::ServerConfig>,
) -> io::Result<()> {
    let socket = CoalescingWriter::new(
        tokio::net::TcpStream::from_std(socket)?,
        256 * 1024,
        usize::MAX,
    );
    let mut tls = tokio_rustls::TlsAcceptor::from(config)
        .accept(socket)
        .await?;
    tls.get_mut().1.set_buffer_limit(None);
    let tls = CoalescingWriter::new(tls, 16 * 1024, 8 * 1024);
    let mut connection = h2::server::Builder::new()
        .max_concurrent_streams(512)
        .handshake(tls)
        .await
        .map_err(io::Error::other)?;
    let mut handler_state = state.borrow_mut().0.open_connection(&info);
    let connection_id = state.borrow_mut().1.add_connection();
    while let Some(Ok((request, respond))) =
        poll_fn(|context| connection.poll_accept(context)).await
    {
        let (handler, streams) = &mut *state.borrow_mut();
        let id = RequestId {
            connection: connection_id,
            stream: respond.stream_id().into(),
        };
        streams.connections[connection_id as u32 as usize].push((id, Stream::Held(respond)));
        let (uri, headers) = (request.uri(), request.headers());
        let view = Request {
            id,
            method: Method::from_bytes(request.method().as_str().as_bytes()),
            path: uri.path(),
            query: uri.query().unwrap_or_default(),
            authority: uri.authority().map_or("", |authority| authority.as_str()),
            range: headers
                .get(header::RANGE)
                .and_then(|value| value.to_str().ok()),
            accepts_gzip: headers
                .get(header::ACCEPT_ENCODING)
                .is_some_and(|value| accepts_gzip(value.as_bytes())),
            cmcd_headers: "",
        };
        handler.handle_request(&mut handler_state, &view, streams);
    }
    let (handler, streams) = &mut *state.borrow_mut();
    streams.connections.remove(connection_id as u32 as usize);
    handler.close_connection(handler_state);
    Ok(())
}

#[derive(Default)]
struct Streams {
    connections: Slab<Vec<(RequestId, Stream)>>,
    generation: u64,
    deadline: Option<Instant>,
}

enum Stream {
    Held(SendResponse<Bytes>),
    Started(h2::SendStream<Bytes>),
}

impl Streams {
    fn add_connection(&mut self) -> u64 {
        self.generation += 1;
        self.generation << 32 | self.connections.insert(Vec::new()) as u64
    }

    fn take_stream(&mut self, id: RequestId) -> Option<Stream> {
        let streams = self.connections.get_mut(id.connection as u32 as usize)?;
        let position = streams.iter().position(|stream| stream.0 == id)?;
        Some(streams.swap_remove(position).1)
    }

    fn store_stream(&mut self, id: RequestId, stream: h2::SendStream<Bytes>) {
        self.connections[id.connection as u32 as usize].push((id, Stream::Started(stream)));
    }

    fn send_head(
        &mut self,
        id: RequestId,
        head: &ResponseHead,
        ends_stream: bool,
    ) -> Option<h2::SendStream<Bytes>> {
        let Stream::Held(mut respond) = self.take_stream(id)? else {
            return None;
        };
        let mut response = http::Response::new(());
        *response.status_mut() = head.status();
        response
            .headers_mut()
            .extend(head.headers().iter().cloned());
        response.headers_mut().extend(
            head.content_length()
                .map(|length| (header::CONTENT_LENGTH, length.into())),
        );
        respond.send_response(response, ends_stream).ok()
    }
}

impl Responder for Streams {
    fn respond(&mut self, id: RequestId, head: &ResponseHead, body: &[Chunk]) -> bool {
        let Some(mut stream) = self.send_head(id, head, body.is_empty()) else {
            return false;
        };
        body.iter().enumerate().all(|(index, chunk)| {
            stream
                .send_data(chunk.into(), index + 1 == body.len())
                .is_ok()
        })
    }

    fn start_response(&mut self, id: RequestId, head: &ResponseHead) -> bool {
        self.send_head(id, head, false)
            .map(|stream| self.store_stream(id, stream))
            .is_some()
    }

    fn send_chunk(&mut self, id: RequestId, chunk: &Chunk) -> SendState {
        if let Some(Stream::Started(mut stream)) = self.take_stream(id)
            && stream.send_data(chunk.into(), false).is_ok()
        {
            self.store_stream(id, stream);
            return SendState::Ready;
        }
        SendState::Closed
    }

    fn finish_response(&mut self, id: RequestId) {
        if let Some(Stream::Started(mut stream)) = self.take_stream(id) {
            let _ = stream.send_data(Bytes::new(), true);
        }
    }

    /// `h2` resets a stream whose handle is dropped.
    fn reset_response(&mut self, id: RequestId) {
        self.take_stream(id);
    }

    fn is_open(&self, id: RequestId) -> bool {
        self.connections
            .get(id.connection as u32 as usize)
            .is_some_and(|streams| streams.iter().any(|stream| stream.0 == id))
    }

    fn drain_connection(&mut self, _: RequestId) {}

    fn now(&self) -> Instant {
        Instant::now()
    }

    fn set_timer(&mut self, deadline: Instant) {
        self.deadline = Some(
            self.deadline
                .map_or(deadline, |pending| pending.min(deadline)),
        );
    }

    fn get_load(&self) -> Load {
        Load::default()
    }

    fn set_accepting(&mut self, _: bool) {}
}

thread_local! {
    static BUFFER_POOL: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Collects writes until a flush, in a pooled buffer that stays in cache. Above TLS it saves
/// records, and below TLS it saves system calls.
struct CoalescingWriter<T> {
    inner: T,
    buffer: Vec<u8>,
    flush_threshold: usize,
    /// A write of this length is passed on without a copy.
    bypass_threshold: usize,
}

impl<T: AsyncWrite + Unpin> CoalescingWriter<T> {
    fn new(inner: T, flush_threshold: usize, bypass_threshold: usize) -> Self {
        Self {
            inner,
            buffer: Vec::new(),
            flush_threshold,
            bypass_threshold,
        }
    }

    fn poll_drain(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.buffer.is_empty() {
            let count = ready!(Pin::new(&mut self.inner).poll_write(context, &self.buffer))?;
            self.buffer.drain(..count);
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for CoalescingWriter<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        if self.buffer.len() >= self.flush_threshold || length >= self.bypass_threshold {
            ready!(self.poll_drain(context))?;
        }
        if length >= self.bypass_threshold {
            return Pin::new(&mut self.inner).poll_write_vectored(context, slices);
        }
        if self.buffer.capacity() == 0 {
            self.buffer = BUFFER_POOL.with_borrow_mut(Vec::pop).unwrap_or_default();
        }
        slices
            .iter()
            .for_each(|slice| self.buffer.extend_from_slice(slice));
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(context))?;
        if self.buffer.capacity() > 0 {
            BUFFER_POOL.with_borrow_mut(|pool| pool.push(std::mem::take(&mut self.buffer)));
        }
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(context))?;
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for CoalescingWriter<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}
