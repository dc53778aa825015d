//! A server whose handler produces each kind of response.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use livetier_http::{
    Applicant, Chunk, ConnectionInfo, Handler, HeaderValue, Request, RequestId, Responder,
    ResponseHead, SendState, Server, ServerConfig, Statistics, StatusCode, TlsConfig, header,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Every body is a prefix of these bytes.
pub static PATTERN: LazyLock<Bytes> =
    LazyLock::new(|| Vec::from_iter(0..251).repeat(128 * 1024).into());

pub static IDENTITY: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> =
    LazyLock::new(|| rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap());

pub struct TestServer {
    pub server: Server<ReleaseHeld>,
    pub counters: Arc<Counters>,
    /// Whether new clients close with a TCP reset.
    pub has_resetting_clients: bool,
}

/// Answers every held request with a body of this length.
pub struct ReleaseHeld(pub usize);

#[derive(Default)]
pub struct Counters {
    pub held_requests: AtomicUsize,
    pub cancelled_requests: AtomicUsize,
    pub open_connections: AtomicUsize,
    pub streamed_bytes: AtomicUsize,
}

impl TestServer {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(edit_config: impl FnOnce(&mut ServerConfig)) -> Self {
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let private_key = IDENTITY.signing_key.serialize_der().try_into().unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let key = CertifiedKey::from_der(vec![IDENTITY.cert.der().clone()], private_key, &provider)
            .unwrap();
        let tls = TlsConfig::new(address, Arc::new(SingleCertAndKey::from(key)));
        let mut config = ServerConfig {
            thread_count: 2,
            tls: Some(tls),
            cleartext_address: Some(address),
            ..ServerConfig::default()
        };
        edit_config(&mut config);
        let counters = Arc::<Counters>::default();
        let handler_counters = counters.clone();
        let create_handler = move |_, _| TestHandler {
            pattern: PATTERN.clone().into(),
            held_requests: Vec::new(),
            unsent_ranges: HashMap::new(),
            counters: handler_counters.clone(),
            is_revoked: Arc::default(),
            turn_waiter: None,
        };
        Self {
            has_resetting_clients: false,
            server: Server::start(config, create_handler).unwrap(),
            counters,
        }
    }

    pub fn get_address(&self, is_tls: bool) -> SocketAddr {
        if is_tls {
            self.server.tls_address()
        } else {
            self.server.cleartext_address()
        }
        .unwrap()
    }

    pub fn release_held(&self, body_length: usize) {
        assert!(
            self.server
                .mailboxes()
                .iter()
                .all(|mailbox| mailbox.send(ReleaseHeld(body_length)))
        );
    }

    /// Waits until the sum of a statistic over all threads is `expected`.
    pub async fn wait_for_statistic(&self, select: impl Fn(&Statistics) -> u64, expected: u64) {
        wait_for_value(
            || self.server.get_statistics().iter().map(&select).sum(),
            expected,
        )
        .await;
    }

    pub async fn wait_for_connection_count(&self, expected: u64) {
        self.wait_for_statistic(
            |statistics| statistics.load.connection_count as u64,
            expected,
        )
        .await;
    }
}

pub async fn wait_for_counter(counter: &AtomicUsize, expected: u64) {
    wait_for_value(|| counter.load(Ordering::SeqCst) as u64, expected).await;
}

async fn wait_for_value(get_value: impl Fn() -> u64, expected: u64) {
    let deadline = Instant::now() + TIMEOUT;
    while get_value() != expected {
        assert!(
            Instant::now() < deadline,
            "the value is {}, expected {expected}",
            get_value()
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

struct TestHandler {
    pattern: Chunk,
    held_requests: Vec<RequestId>,
    unsent_ranges: HashMap<RequestId, Range<usize>>,
    counters: Arc<Counters>,
    is_revoked: Arc<AtomicBool>,
    /// With the number of turns that it still needs.
    turn_waiter: Option<(RequestId, usize)>,
}

impl Handler for TestHandler {
    type Message = ReleaseHeld;
    type Connection = ();

    fn open_connection(&mut self, _: &ConnectionInfo) {
        self.counters
            .open_connections
            .fetch_add(1, Ordering::SeqCst);
    }

    fn close_connection(&mut self, (): ()) {
        self.counters
            .open_connections
            .fetch_sub(1, Ordering::SeqCst);
    }

    /// The query is the length of the body.
    fn handle_request(
        &mut self,
        (): &mut (),
        request: &Request<'_>,
        responder: &mut dyn Responder,
    ) {
        let (id, length) = (request.id, request.query.parse().unwrap_or(0));
        let body = [
            self.pattern.slice(0..length / 3),
            self.pattern.slice(length / 3..length),
        ];
        match request.path {
            "/whole" => _ = responder.respond(id, &build_head(Some(length)), &body),
            "/document" => {
                let document = Chunk::from_document(PATTERN[..length].to_vec().into());
                responder.respond(id, &build_head(Some(length)), &[document]);
            }
            "/revocable" => {
                let chunk = Chunk::from_revocable(PATTERN.slice(..length), self.is_revoked.clone());
                responder.respond(id, &build_head(Some(length)), &[chunk]);
            }
            "/revoke" => {
                self.is_revoked.store(true, Ordering::Relaxed);
                responder.set_timer(responder.now());
                self.held_requests.push(id);
            }
            "/after-two-turns" => {
                self.turn_waiter = Some((id, 2));
                responder.request_turn(id.connection);
            }
            "/reset" => {
                responder.start_response(id, &build_head(None));
                responder.reset_response(id);
            }
            "/deferred" => {
                responder.defer_body(id);
                responder.respond(id, &build_head(Some(length)), &body);
            }
            "/too-short" => _ = responder.respond(id, &build_head(Some(length + 1)), &body),
            "/too-long" => _ = responder.respond(id, &build_head(Some(length - 1)), &body),
            "/streamed" | "/chunked" => {
                responder.start_response(
                    id,
                    &build_head((request.path == "/streamed").then_some(length)),
                );
                self.unsent_ranges.insert(id, 0..length);
                self.handle_writable(id, responder);
            }
            "/held" | "/unfinished" | "/unfinished-chunked" => {
                if request.path != "/held" {
                    responder.start_response(
                        id,
                        &build_head((request.path == "/unfinished").then_some(length)),
                    );
                    responder.send_chunk(id, &self.pattern.slice(0..length));
                }
                self.held_requests.push(id);
                self.counters.held_requests.fetch_add(1, Ordering::SeqCst);
            }
            "/admitted" => {
                responder.admit_connection(id, Applicant::Resuming).unwrap();
                responder.respond(id, &build_head(Some(length)), &body);
            }
            "/block-until-counter-reset" => {
                self.counters.held_requests.fetch_add(1, Ordering::SeqCst);
                while self.counters.held_requests.load(Ordering::SeqCst) > 0 {
                    std::thread::sleep(Duration::from_millis(5));
                }
            }
            "/block-ms" => std::thread::sleep(Duration::from_millis(length as u64)),
            "/last" => {
                responder.drain_connection(id);
                responder.respond(id, &build_head(Some(length)), &body);
            }
            "/page" => send_text(id, include_str!("page.html").to_owned(), responder),
            path => {
                let Request {
                    method,
                    query,
                    authority,
                    range,
                    accepts_gzip,
                    cmcd_headers,
                    ..
                } = request;
                send_text(
                    id,
                    format!(
                        "{method:?} {authority} {path} {query} {range:?} {accepts_gzip} {cmcd_headers};"
                    ),
                    responder,
                );
            }
        }
    }

    /// Answers the held requests, and resets the unfinished ones.
    fn handle_message(&mut self, ReleaseHeld(length): ReleaseHeld, responder: &mut dyn Responder) {
        let head = build_head(Some(length));
        for id in self.held_requests.drain(..) {
            if !responder.respond(id, &head, &[self.pattern.slice(0..length)]) {
                responder.reset_response(id);
            }
        }
    }

    fn handle_turn(&mut self, connection: u64, responder: &mut dyn Responder) {
        match self.turn_waiter.take().unwrap() {
            (id, 1) => send_text(id, "rendered".into(), responder),
            (id, turn_count) => {
                self.turn_waiter = Some((id, turn_count - 1));
                responder.request_turn(connection);
            }
        }
    }

    fn handle_timer(&mut self, responder: &mut dyn Responder) {
        responder.reset_revoked_responses();
        self.handle_message(ReleaseHeld(0), responder);
    }

    fn handle_cancel(&mut self, _: RequestId, _: &mut dyn Responder) {
        self.counters
            .cancelled_requests
            .fetch_add(1, Ordering::SeqCst);
    }

    fn handle_writable(&mut self, id: RequestId, responder: &mut dyn Responder) {
        let Range { mut start, end } = self.unsent_ranges.remove(&id).unwrap();
        while start < end {
            let chunk = self.pattern.slice(start..end.min(start + 50_001));
            start += chunk.len();
            self.counters
                .streamed_bytes
                .fetch_add(chunk.len(), Ordering::SeqCst);
            if responder.send_chunk(id, &chunk) != SendState::Ready {
                self.unsent_ranges.insert(id, start..end);
                return;
            }
        }
        responder.finish_response(id);
    }
}

fn send_text(id: RequestId, text: String, responder: &mut dyn Responder) {
    responder.respond(
        id,
        &build_head(Some(text.len())),
        &[Bytes::from(text).into()],
    );
}

fn build_head(content_length: Option<usize>) -> ResponseHead {
    let headers = [(header::CONTENT_TYPE, HeaderValue::from_static("text/html"))];
    ResponseHead::new(
        StatusCode::OK,
        headers,
        content_length.map(|length| length as u64),
    )
}
