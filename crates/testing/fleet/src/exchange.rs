//! Requests in flight, and their responses as they arrive.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt::Write;
use std::rc::Rc;
use std::sync::LazyLock;

use livetier_history::{Fingerprint, Position, RequestClass};
use livetier_http::prefetch::prefetch_value;
use livetier_synthetic::{PayloadError, PayloadHeader, Verifier, is_synthetic};
use slab::Slab;

use crate::audience::Viewer;
use crate::net::{Ending, ExchangeHandler, ExchangeId, PoolId, RequestHead, ResponseHead};
use crate::site::{EdgeId, Resource, Site, TOKEN_PLACEHOLDER};
use crate::validator::Source;

/// The size limit of a playlist or steering manifest, compressed or not.
pub const MAX_DOCUMENT_BYTES: usize = 64 << 20;

/// About the responses of one read.
const MAX_SPARE_RESPONSES: usize = 1024;
const MAX_SPARE_DOCUMENT_BYTES: usize = 2048;

thread_local! {
    /// A read allocates hundreds of responses before any is freed, which glibc's thread cache cannot serve.
    #[expect(clippy::vec_box, reason = "the allocations are what is reused")]
    static SPARE_RESPONSES: RefCell<Vec<Box<Response>>> = const { RefCell::new(Vec::new()) };
}

/// What a player asks for.
pub struct Request {
    pub viewer: Rc<Viewer>,
    pub class: RequestClass,
    pub site: Rc<Site>,
    pub resource: Resource,
    /// The media playlist that the request is for or comes from.
    pub source: Option<Rc<Source>>,
    /// The part that a blocking reload waits for, or the expected position of media.
    pub position: Option<Position>,
    /// Whether a reload asks for a delta.
    pub is_delta: bool,
    /// For a reload, the newest playlist of this track that the viewer had received.
    pub previous: Option<PlaylistReceipt>,
    /// The distinct earlier responses for the same media that were cut short.
    pub truncated: Vec<Exchange>,
    /// The playout buffer, for CMCD.
    pub buffer_ms: u32,
}

/// The facts about one playlist response that later reloads are judged against.
#[derive(Clone, Copy)]
pub struct PlaylistReceipt {
    pub track: usize,
    pub last: Position,
    pub edge: EdgeId,
    pub class: RequestClass,
    pub sent_us: u64,
    pub end_us: u64,
    pub body: Fingerprint,
}

/// A request and as much of its response as has arrived.
pub struct Exchange {
    pub request: Request,
    /// The player's index in its thread, or `None` once the player has abandoned the exchange.
    pub owner: Option<usize>,
    pub pool: Option<PoolId>,
    /// Whether the request is still crossing the simulated link.
    pub is_delayed: bool,
    pub attempt_count: u8,
    /// When the player asked.
    pub issued_us: u64,
    /// When a connection first took the request.
    pub sent_us: Option<u64>,
    pub first_byte_us: Option<u64>,
    /// When the latest bytes arrived, or 0.
    pub progress_us: u64,
    pub end_us: u64,
    pub ending: Option<Ending>,
    /// Most exchanges are held by the server, so this is allocated only when the response begins.
    response: Option<Box<Response>>,
}

#[derive(Default)]
struct Response {
    head: ResponseHead,
    /// The body of a playlist or steering manifest.
    document: Vec<u8>,
    media: MediaBody,
}

/// Checks a media body as it arrives, without keeping it.
#[derive(Default)]
pub struct MediaBody {
    pub fingerprint: Fingerprint,
    /// For each of [`Request::truncated`], the fingerprint of as many bytes as it had.
    pub prefixes: Vec<Fingerprint>,
    /// The complete synthetic payloads so far.
    pub payloads: Option<PayloadRun>,
    /// The headers before the last of `payloads`, which only a segment has.
    pub earlier_headers: Vec<PayloadHeader>,
    /// Why the bytes are not synthetic payloads.
    error: Option<PayloadError>,
    verifier: Verifier,
}

/// The synthetic payloads of one body.
#[derive(Clone, Copy)]
pub struct PayloadRun {
    pub last: PayloadHeader,
    pub count: u32,
    pub duration_us: u64,
    /// Whether each is the next part of the same segment, track and encoder run.
    pub is_contiguous: bool,
}

/// The exchanges of one thread.
#[derive(Default)]
pub struct Exchanges {
    /// The time of the event being handled.
    pub now_us: u64,
    pub table: Slab<Box<Exchange>>,
    /// Exchanges that the network has ended, oldest first.
    pub ended: VecDeque<ExchangeId>,
    target: String,
}

impl Request {
    /// Whether the response is media rather than a document.
    pub fn is_media(&self) -> bool {
        use RequestClass::{Hint, Named, NamedElsewhere, Rewind};
        matches!(self.class, Hint | Named | NamedElsewhere | Rewind)
    }

    /// Appends the HLS delivery directives to `target`.
    pub fn append_directives(&self, target: &mut String) {
        if let (RequestClass::BlockingReload, Some(position)) = (self.class, self.position) {
            append_parameter(
                target,
                "_HLS_msn=",
                itoa::Buffer::new().format(position.msn),
            );
            target.push_str("&_HLS_part=");
            target.push_str(itoa::Buffer::new().format(position.part));
        }
        if self.is_delta {
            append_parameter(target, "_HLS_skip=", "YES");
        }
    }

    fn write_target(&self, target: &mut String) {
        let token = self.viewer.token.as_deref();
        match (
            token,
            token.and_then(|_| self.resource.target.split_once(TOKEN_PLACEHOLDER)),
        ) {
            (Some(token), Some((before, after))) => target.extend([before, token, after]),
            (token, _) => {
                target.push_str(&self.resource.target);
                token.inspect(|token| append_parameter(target, "token=", token));
            }
        }
        self.append_directives(target);
        if self.viewer.plan.config.cmcd {
            let kbit_s = self
                .source
                .as_ref()
                .map_or(0, |source| source.bandwidth / 1000);
            let object_type = if self.is_media() { "av" } else { "m" };
            append_parameter(
                target,
                "CMCD=bl%3D",
                itoa::Buffer::new().format(self.buffer_ms / 100 * 100),
            );
            let session = self.viewer.seed;
            write!(
                target,
                "%2Cbr%3D{kbit_s}%2Cot%3D{object_type}%2Csf%3Dh%2Csid%3D%22{session:x}%22%2Cst%3Dl"
            )
            .expect("writing to a string cannot fail");
        }
    }
}

/// Appends `name`, which ends in `=`, and the already escaped `value` to the query of `target`.
pub fn append_parameter(target: &mut String, name: &str, value: &str) {
    target.push(if target.contains('?') { '&' } else { '?' });
    target.push_str(name);
    target.push_str(value);
}

impl Exchange {
    /// Returns the response headers, once they have arrived.
    pub fn get_head(&self) -> Option<&ResponseHead> {
        self.response.as_ref().map(|response| &response.head)
    }

    /// Returns the body so far of a playlist or steering manifest.
    pub fn get_document(&self) -> &[u8] {
        self.response
            .as_ref()
            .map_or(&[], |response| &response.document)
    }

    /// Returns what is known of the body so far of media.
    pub fn get_media(&self) -> &MediaBody {
        static EMPTY: LazyLock<MediaBody> = LazyLock::new(MediaBody::default);
        self.response
            .as_ref()
            .map_or_else(|| &*EMPTY, |response| &response.media)
    }

    /// Returns the response's status, once it has begun.
    pub fn get_status(&self) -> Option<u16> {
        self.get_head().map(|head| head.status)
    }

    /// Whether a 2xx response has begun.
    pub fn is_successful(&self) -> bool {
        matches!(self.get_status(), Some(200..300))
    }

    /// Returns when the request was sent or, if it never was, issued.
    pub fn get_start_us(&self) -> u64 {
        self.sent_us.unwrap_or(self.issued_us)
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        if let Some(response) = self.response.take()
            && response.document.capacity() <= MAX_SPARE_DOCUMENT_BYTES
        {
            SPARE_RESPONSES.with_borrow_mut(|spares| {
                if spares.len() < MAX_SPARE_RESPONSES {
                    spares.push(response);
                }
            });
        }
    }
}

impl MediaBody {
    /// Returns what is wrong with a synthetic body. `is_complete` makes a partial payload wrong too.
    pub fn find_error(&self, is_complete: bool) -> Option<PayloadError> {
        match self.error {
            Some(PayloadError::NotSynthetic) if self.payloads.is_none() => None,
            Some(error) => Some(error),
            // Fewer than 4 bytes have no magic number.
            None => self
                .verifier
                .verify_end()
                .err()
                .filter(|_| is_complete && self.fingerprint.length >= 4),
        }
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        if self.fingerprint.length == 0 && bytes.len() >= 4 && !is_synthetic(bytes) {
            self.error = Some(PayloadError::NotSynthetic);
        }
        self.fingerprint.append_bytes(bytes);
        if self.error.is_none() {
            let add_payload = |header: &PayloadHeader| {
                self.earlier_headers
                    .extend(self.payloads.map(|run| run.last));
                self.payloads = Some(PayloadRun::append_payload(self.payloads, *header))
            };
            self.error = self.verifier.verify_chunk(bytes, add_payload).err();
        }
    }
}

impl PayloadRun {
    fn append_payload(run: Option<Self>, last: PayloadHeader) -> Self {
        let follows = |run: Self| {
            run.is_contiguous
                && !run.last.init
                && (run.last.seed, run.last.track) == (last.seed, last.track)
                && (run.last.msn, run.last.part.wrapping_add(1)) == (last.msn, last.part)
        };
        Self {
            last,
            count: run.map_or(0, |run| run.count) + 1,
            duration_us: run.map_or(0, |run| run.duration_us) + u64::from(last.duration_us),
            is_contiguous: run.is_none_or(follows),
        }
    }
}

impl Exchanges {
    /// Dates the ended exchanges at `now_us`, after their sockets were read. The thread may have been
    /// preempted before a read, and an earlier time could then precede the response itself.
    pub fn finish_read(&mut self, now_us: u64) {
        self.now_us = now_us;
        for &id in &self.ended {
            self.table[id].end_us = now_us;
        }
    }

    /// Adds an exchange that has not been sent.
    pub fn create_exchange(&mut self, owner: usize, request: Request) -> ExchangeId {
        self.table.insert(Box::new(Exchange {
            request,
            owner: Some(owner),
            pool: None,
            is_delayed: false,
            attempt_count: 0,
            issued_us: self.now_us,
            sent_us: None,
            first_byte_us: None,
            progress_us: 0,
            end_us: 0,
            ending: None,
            response: None,
        }))
    }
}

impl ExchangeHandler for Exchanges {
    fn start_request(&mut self, id: ExchangeId) -> RequestHead<'_> {
        let exchange = &mut self.table[id];
        exchange.sent_us.get_or_insert(self.now_us);
        exchange.attempt_count += 1;
        self.target.clear();
        exchange.request.write_target(&mut self.target);
        RequestHead {
            target: &self.target,
            range: exchange.request.resource.range,
            accepts_compression: !exchange.request.is_media()
                && exchange.request.viewer.plan.config.gzip,
        }
    }

    fn prefetch_exchange(&self, id: ExchangeId) {
        prefetch_value::<Exchange>(&self.table[id]);
    }

    fn handle_head(&mut self, id: ExchangeId, head: ResponseHead) {
        let exchange = &mut self.table[id];
        exchange.progress_us = self.now_us;
        let spare = SPARE_RESPONSES.with_borrow_mut(Vec::pop);
        let response = exchange.response.insert(spare.unwrap_or_default());
        (response.head, response.media) = (head, MediaBody::default());
        response.document.clear();
    }

    fn handle_data(&mut self, id: ExchangeId, bytes: &[u8]) {
        let exchange = &mut self.table[id];
        exchange.progress_us = self.now_us;
        exchange.first_byte_us.get_or_insert(self.now_us);
        let Some(response) = &mut exchange.response else {
            return;
        };
        if exchange.request.is_media() {
            let (attempts, prefixes) = (&exchange.request.truncated, &mut response.media.prefixes);
            prefixes.resize(attempts.len(), Fingerprint::default());
            for (truncated, prefix) in attempts.iter().zip(prefixes) {
                let missing = truncated.get_media().fingerprint.length - prefix.length;
                prefix.append_bytes(&bytes[..bytes.len().min(missing as usize)]);
            }
            response.media.append_bytes(bytes);
        } else if response.document.len() <= MAX_DOCUMENT_BYTES {
            response.document.extend_from_slice(bytes);
        }
    }

    fn handle_end(&mut self, id: ExchangeId, ending: Ending) {
        let exchange = &mut self.table[id];
        (exchange.ending, exchange.end_us) = (Some(ending), self.now_us);
        self.ended.push_back(id);
    }
}
