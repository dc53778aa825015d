//! An LL-HLS server, on hyper, whose replies a test can alter.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flate2::write::GzEncoder;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody, combinators::BoxBody};
use hyper::body::{Frame, Incoming};
use hyper::service::service_fn;
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use livetier_fleet::Endpoint;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;

use crate::stream::{FIRST_MSN, PART_BYTES, PARTS_PER_SEGMENT, Stream};

/// A running server. Dropping it closes every connection.
pub struct Server {
    pub endpoint: Endpoint,
    state: Arc<State>,
    _runtime: Runtime,
}

/// A request, as the server understood it.
#[derive(Clone, Debug)]
pub struct Call {
    pub kind: Kind,
    pub track: u8,
    pub query: String,
    pub version: Version,
    pub client_port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Multivariant,
    Steering,
    /// With the index of the part that a blocking reload waits for.
    Playlist(Option<u64>),
    Init,
    Part(u64),
    Segment(u64),
}

/// The correct reply, which the test's hook may alter.
pub struct Reply {
    pub status: u16,
    pub headers: Vec<(&'static str, String)>,
    pub body: Vec<u8>,
    pub delay: Duration,
    /// Whether the stream or connection is reset after the body.
    pub is_aborted: bool,
    /// The time between the body and that reset.
    pub abort_delay: Duration,
    /// Whether the stream or connection is closed after `delay`, without a response.
    pub is_dropped: bool,
}

struct State {
    stream: Stream,
    alter_reply: Box<dyn AlterReply>,
    calls: Mutex<Vec<Call>>,
}

pub trait AlterReply: Fn(&Call, &mut Reply) + Send + Sync + 'static {}
impl<F: Fn(&Call, &mut Reply) + Send + Sync + 'static> AlterReply for F {}

impl Server {
    /// Starts a cleartext server for HTTP/1.1 and HTTP/2.
    pub fn start(name: &str, stream: Stream, alter_reply: impl AlterReply) -> Self {
        Self::start_with_tls(name, stream, None, alter_reply)
    }

    pub fn start_with_tls(
        name: &str,
        stream: Stream,
        tls: Option<TlsAcceptor>,
        alter_reply: impl AlterReply,
    ) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (scheme, port) = (
            if tls.is_some() { "https" } else { "http" },
            listener.local_addr().unwrap().port(),
        );
        let url = format!("{scheme}://{name}.localhost:{port}/live/test/master.m3u8");
        let state = Arc::new(State {
            stream,
            alter_reply: Box::new(alter_reply),
            calls: Mutex::default(),
        });
        runtime.spawn(accept_connections(listener, tls, state.clone()));
        Self {
            endpoint: Endpoint {
                url,
                name: name.into(),
                ..Endpoint::default()
            },
            state,
            _runtime: runtime,
        }
    }

    /// Returns the requests answered so far.
    pub fn get_calls(&self) -> Vec<Call> {
        self.state.calls.lock().clone()
    }

    pub fn count_calls(&self, filter: impl Fn(&Call) -> bool) -> usize {
        self.state
            .calls
            .lock()
            .iter()
            .filter(|call| filter(call))
            .count()
    }

    pub fn count_parts(&self) -> usize {
        self.count_calls(Call::is_part)
    }
}

impl Call {
    pub fn is_part(&self) -> bool {
        matches!(self.kind, Kind::Part(_))
    }

    pub fn is_segment(&self) -> bool {
        matches!(self.kind, Kind::Segment(_))
    }
}

impl Reply {
    /// Makes the reply a 503 with Retry-After.
    pub fn set_refusal(&mut self, retry_after_s: u32) {
        (self.status, self.headers) = (503, vec![("retry-after", retry_after_s.to_string())]);
    }

    pub fn replace_text(&mut self, from: &str, to: &str) {
        if let Ok(text) = str::from_utf8(&self.body) {
            self.body = text.replace(from, to).into();
        }
    }
}

async fn accept_connections(listener: TcpListener, tls: Option<TlsAcceptor>, state: Arc<State>) {
    while let Ok((socket, client)) = listener.accept().await {
        let (tls, state) = (tls.clone(), state.clone());
        tokio::spawn(async move {
            socket.set_nodelay(true)?;
            match tls {
                Some(tls) => {
                    serve_connection(tls.accept(socket).await?, client.port(), state).await
                }
                None => serve_connection(socket, client.port(), state).await,
            }
        });
    }
}

async fn serve_connection(
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    client_port: u16,
    state: Arc<State>,
) -> io::Result<()> {
    let service = service_fn(move |request| answer_request(request, client_port, state.clone()));
    let builder = auto::Builder::new(TokioExecutor::new());
    builder
        .serve_connection(TokioIo::new(socket), service)
        .await
        .map_err(io::Error::other)
}

async fn answer_request(
    request: Request<Incoming>,
    client_port: u16,
    state: Arc<State>,
) -> io::Result<Response<BoxBody<Bytes, io::Error>>> {
    let (call, stream) = (parse_call(&request, client_port), &state.stream);
    if let Kind::Playlist(Some(index)) | Kind::Part(index) = call.kind {
        while stream.count_parts() <= index.min(stream.final_part_count - 1) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    let mut reply = build_reply(&call, stream);
    (state.alter_reply)(&call, &mut reply);
    if matches!(call.kind, Kind::Playlist(_)) && request.headers().contains_key("accept-encoding") {
        let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(&reply.body)?;
        reply.body = encoder.finish()?;
        reply.headers.push(("content-encoding", "gzip".into()));
    }
    // Segments use chunked encoding.
    if !call.is_segment() && !reply.is_aborted {
        reply
            .headers
            .push(("content-length", reply.body.len().to_string()));
    }
    state.calls.lock().push(call);
    tokio::time::sleep(reply.delay).await;
    if reply.is_dropped {
        return Err(io::Error::other("dropped"));
    }
    let abort = stream::iter(reply.is_aborted.then_some(())).then(move |()| async move {
        tokio::time::sleep(reply.abort_delay).await;
        Err(io::Error::other("aborted"))
    });
    let body =
        StreamBody::new(stream::iter([Ok(Frame::data(Bytes::from(reply.body)))]).chain(abort));
    let response = reply
        .headers
        .into_iter()
        .fold(Response::builder(), |response, (name, value)| {
            response.header(name, value)
        });
    Ok(response
        .status(reply.status)
        .body(BodyExt::boxed(body))
        .unwrap())
}

fn parse_call(request: &Request<Incoming>, client_port: u16) -> Call {
    let query = request.uri().query().unwrap_or_default().to_owned();
    let get_number = |name: &str| {
        query
            .split('&')
            .find_map(|pair| pair.strip_prefix(name)?.parse::<u64>().ok())
    };
    let mut components = request.uri().path().rsplit('/');
    let (stem, extension) = components.next().unwrap().split_once('.').unwrap();
    let range = request
        .headers()
        .get("range")
        .map(|range| range.to_str().unwrap());
    let offset = range.map(|range| {
        range
            .split(['=', '-'])
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
    });
    let kind =
        match (stem, extension.parse::<u64>(), offset) {
            ("media", ..) => Kind::Playlist(get_number("_HLS_msn=").map(|msn| {
                (msn - FIRST_MSN) * PARTS_PER_SEGMENT + get_number("_HLS_part=").unwrap()
            })),
            ("steering", ..) => Kind::Steering,
            ("init", ..) => Kind::Init,
            ("part", Ok(index), _) => Kind::Part(index),
            ("segment", Ok(index), Some(offset)) => {
                Kind::Part(index * PARTS_PER_SEGMENT + offset / PART_BYTES as u64)
            }
            ("segment", Ok(index), None) => Kind::Segment(index),
            _ => Kind::Multivariant,
        };
    Call {
        kind,
        track: components.next().unwrap().parse().unwrap_or(0),
        query,
        version: request.version(),
        client_port,
    }
}

fn build_reply(call: &Call, stream: &Stream) -> Reply {
    let generate_part = |index| stream.generate_bytes(stream.create_header(call.track, index));
    let (mut status, mut headers) = (200, Vec::new());
    let body = match call.kind {
        Kind::Multivariant => format!("#EXTM3U\n{}", Stream::render_variants("", "a")).into(),
        Kind::Steering => Vec::new(),
        Kind::Playlist(_) => stream
            .render_playlist(
                call.track,
                stream.count_parts(),
                call.query.contains("_HLS_skip=YES"),
            )
            .into(),
        Kind::Init => stream.generate_bytes(livetier_synthetic::PayloadHeader {
            track: call.track,
            init: true,
            ..Default::default()
        }),
        Kind::Part(index) => {
            if index >= stream.final_part_count {
                status = 404;
            } else if stream.has_byte_ranges {
                let offset = (index % PARTS_PER_SEGMENT) as usize * PART_BYTES;
                (status, headers) = (
                    206,
                    vec![(
                        "content-range",
                        format!("bytes {offset}-{}/*", offset + PART_BYTES - 1),
                    )],
                );
            }
            generate_part(index)
        }
        Kind::Segment(index) => (0..PARTS_PER_SEGMENT)
            .map(|part| generate_part(index * PARTS_PER_SEGMENT + part))
            .collect::<Vec<_>>()
            .concat(),
    };
    Reply {
        status,
        headers,
        body,
        delay: Duration::ZERO,
        is_aborted: false,
        abort_delay: Duration::from_millis(50),
        is_dropped: false,
    }
}
