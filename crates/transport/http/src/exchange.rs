//! The state of one response, common to both HTTP versions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use http::{HeaderValue, StatusCode, header};

use crate::batch::{Batch, ChunkQueue};
use crate::scheduler::TurnKind;
use crate::{Chunk, HeadRewrite, Method, Rejection, ResponseHead, SendState};

/// A streamed response reports [`SendState::Full`] at this many queued bytes.
const HIGH_WATER_BYTES: usize = 256 * 1024;
/// A full response becomes writable again at this many queued bytes.
const LOW_WATER_BYTES: usize = 64 * 1024;
/// A client must read this much to count as making progress, so that it cannot hold a body in
/// memory by reading one byte at a time.
pub const MIN_PROGRESS_BYTES: usize = 16 * 1024;
/// The start of a bulk body, which leaves with its head. A segment of audio fits.
const BULK_PREFIX_BYTES: usize = 64 * 1024;
/// A bulk body that gets no idle time is sent in this many turns. With three, a client that needs one
/// every 2 s would fall behind.
const DUE_BULK_TURN_COUNT: usize = 2;
/// What a minimal turn writes of a large body.
const MINIMAL_TURN_BYTES: usize = 4 * 1024;
/// A body up to this size costs little more than its turn.
const MAX_SMALL_BODY_BYTES: usize = 8 * 1024;

/// Holds what the handler has produced until the protocol can send it.
pub struct Exchange {
    phase: Phase,
    unsent_head: Option<ResponseHead>,
    pub rewrite: Option<HeadRewrite>,
    /// See [`crate::Responder::count_earlier_responses`].
    pub byte_counter: Option<Arc<AtomicU64>>,
    body: ChunkQueue,
    /// The part of the declared length that the handler has yet to supply.
    missing_bytes: Option<u64>,
    is_head_request: bool,
    is_full: bool,
    progress_bytes: usize,
    stall_time: Duration,
    written_bytes: usize,
    /// The value of `written_bytes` beyond which a bulk body waits for a bulk turn.
    bulk_offset: usize,
    /// The value of `written_bytes` at which the current turn ends.
    turn_offset: usize,
}

/// How far the handler has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Held,
    Streaming,
    /// The body is complete. Only this phase may end a response cleanly.
    Finished,
    Reset,
}

impl Exchange {
    pub fn new(method: Method) -> Self {
        Self {
            phase: Phase::Held,
            unsent_head: None,
            rewrite: None,
            byte_counter: None,
            body: ChunkQueue::default(),
            missing_bytes: None,
            is_head_request: method == Method::Head,
            is_full: false,
            progress_bytes: 0,
            stall_time: Duration::ZERO,
            written_bytes: 0,
            bulk_offset: usize::MAX,
            turn_offset: usize::MAX,
        }
    }

    /// The finished response to a request that the server answers without the handler.
    pub fn from_rejection(rejection: Rejection, is_head_request: bool) -> Self {
        let (status, message) = rejection.describe();
        let retry_after = (status == StatusCode::SERVICE_UNAVAILABLE)
            .then_some((header::RETRY_AFTER, HeaderValue::from_static("1")));
        let headers = [
            (
                header::ACCESS_CONTROL_ALLOW_ORIGIN,
                HeaderValue::from_static("*"),
            ),
            (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
            (header::CONTENT_TYPE, HeaderValue::from_static("text/plain")),
        ];
        let mut exchange = Self {
            is_head_request,
            ..Self::new(Method::Get)
        };
        exchange.start(&ResponseHead::new(
            status,
            headers.into_iter().chain(retry_after),
            Some(message.len() as u64),
        ));
        exchange.push_chunk(&bytes::Bytes::from(message).into());
        exchange.finish();
        exchange
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Held | Phase::Streaming)
    }

    pub fn start(&mut self, head: &ResponseHead) -> bool {
        if self.phase != Phase::Held {
            return false;
        }
        let has_body = !self.is_head_request && head.allows_body();
        self.phase = if has_body {
            Phase::Streaming
        } else {
            Phase::Finished
        };
        self.missing_bytes = head.content_length();
        self.unsent_head = Some(head.clone());
        true
    }

    pub fn push_chunk(&mut self, chunk: &Chunk) -> SendState {
        let length = chunk.len() as u64;
        if self.phase == Phase::Held || self.missing_bytes.is_some_and(|missing| length > missing) {
            self.reset();
        }
        if self.phase != Phase::Streaming {
            return SendState::Closed;
        }
        self.missing_bytes = self.missing_bytes.map(|missing| missing - length);
        self.body.push_back(chunk.clone());
        self.is_full |= self.body.len() >= HIGH_WATER_BYTES;
        if self.is_full {
            SendState::Full
        } else {
            SendState::Ready
        }
    }

    pub fn finish(&mut self) {
        if self.phase == Phase::Streaming && self.missing_bytes.unwrap_or(0) == 0 {
            self.phase = Phase::Finished;
        } else {
            self.reset();
        }
    }

    /// Resets the response unless the handler has finished it.
    pub fn reset(&mut self) {
        if self.is_open() {
            self.phase = Phase::Reset;
            self.body = ChunkQueue::default();
        }
    }

    /// Resets the response, even a finished one, if it holds a revoked chunk. Returns whether it did.
    pub fn reset_if_revoked(&mut self) -> bool {
        let is_revoked = self.body.has_revoked_chunk();
        if is_revoked {
            (self.phase, self.body) = (Phase::Reset, ChunkQueue::default());
        }
        is_revoked
    }

    /// Whether it is a complete document of which nothing has been sent.
    pub fn is_unsent_document(&self) -> bool {
        self.phase == Phase::Finished && self.unsent_head.is_some() && self.body.is_document()
    }

    pub fn has_unsent_head(&self) -> bool {
        self.unsent_head.is_some()
    }

    /// Whether the head is yet to be sent and declares no length.
    pub fn has_unsent_head_without_length(&self) -> bool {
        self.unsent_head
            .as_ref()
            .is_some_and(|head| head.allows_body() && head.content_length().is_none())
    }

    /// Takes the head if it can be sent. A head that declares an empty body would complete the
    /// response by itself, so it waits until the handler finishes.
    pub fn take_head(&mut self) -> Option<ResponseHead> {
        let head = (self.unsent_head)
            .take_if(|head| self.phase == Phase::Finished || head.content_length() != Some(0))?;
        Some(match &self.rewrite {
            Some(rewrite) => rewrite.apply(&head),
            None => head,
        })
    }

    /// See [`crate::Responder::withdraw_document`].
    pub fn withdraw_document(&mut self) -> bool {
        let is_withdrawn = self.is_unsent_document() && !self.is_head_request;
        if is_withdrawn {
            self.replace_response(Self::new(Method::Get));
        }
        is_withdrawn
    }

    /// Replaces the response, of which nothing has been sent, with `other`.
    pub fn replace_response(&mut self, other: Self) {
        let (rewrite, byte_counter) = (self.rewrite.take(), self.byte_counter.take());
        *self = Self {
            rewrite,
            byte_counter,
            ..other
        };
    }

    /// The body bytes that can be sent. The last byte of a declared length waits until the handler
    /// finishes, because an HTTP/1.1 client could not see a reset after it.
    pub fn count_sendable_bytes(&self) -> usize {
        let withholds_last_byte = self.phase == Phase::Streaming && self.missing_bytes == Some(0);
        self.body
            .len()
            .saturating_sub(usize::from(withholds_last_byte))
    }

    /// The sendable bytes that may be written in this turn.
    pub fn count_writable_bytes(&self) -> usize {
        let allowed_bytes = self.turn_offset.saturating_sub(self.written_bytes);
        self.count_sendable_bytes().min(allowed_bytes)
    }

    /// Makes the body wait for bulk turns after its start.
    pub fn defer_body(&mut self) {
        (self.bulk_offset, self.turn_offset) = (BULK_PREFIX_BYTES, BULK_PREFIX_BYTES);
    }

    /// Sets how much of the body the writes may take until the next call.
    pub fn start_turn(&mut self, kind: TurnKind) {
        let is_exempt = || self.body.len() <= MAX_SMALL_BODY_BYTES || self.body.is_document();
        self.turn_offset = match kind {
            TurnKind::Minimal if !is_exempt() => self.written_bytes + MINIMAL_TURN_BYTES,
            TurnKind::Minimal | TurnKind::Bulk => usize::MAX,
            TurnKind::Normal => self.bulk_offset,
            TurnKind::DueBulk => {
                let share = (self.written_bytes + self.body.len()).div_ceil(DUE_BULK_TURN_COUNT);
                let offset = self.written_bytes + share.max(BULK_PREFIX_BYTES);
                self.bulk_offset = self.bulk_offset.max(offset);
                self.bulk_offset
            }
        };
    }

    /// Whether the turn's limit holds back bytes that a normal turn would write.
    pub fn is_limited(&self) -> bool {
        self.is_turn_exhausted() && self.written_bytes < self.bulk_offset
    }

    /// Whether the turn's limit holds back bytes that wait for a bulk turn.
    pub fn has_bulk_output(&self) -> bool {
        self.is_turn_exhausted() && self.written_bytes >= self.bulk_offset
    }

    fn is_turn_exhausted(&self) -> bool {
        self.written_bytes >= self.turn_offset && self.count_sendable_bytes() > 0
    }

    /// Whether sending `count` more bytes completes the body.
    pub fn ends_after(&self, count: usize) -> bool {
        self.phase == Phase::Finished && self.body.len() == count
    }

    pub fn write_body(&mut self, count: usize, batch: &mut Batch) {
        batch.push_from_queue(&mut self.body, count);
        self.progress_bytes += count;
        self.written_bytes += count;
        if let Some(counter) = &self.byte_counter {
            counter.fetch_add(count as u64, Ordering::Relaxed);
        }
    }

    /// Returns true once after a full response has drained.
    pub fn poll_writable(&mut self) -> bool {
        self.body.len() <= LOW_WATER_BYTES && self.clear_full()
    }

    /// Returns whether the handler is waiting for this response to drain.
    pub fn clear_full(&mut self) -> bool {
        std::mem::take(&mut self.is_full) && self.is_open()
    }

    pub fn count_document_bytes(&self) -> usize {
        self.body.count_document_bytes()
    }

    /// Records that the client is reading output that precedes the remainder of this response.
    pub fn record_progress(&mut self) {
        self.progress_bytes = MIN_PROGRESS_BYTES;
    }

    /// Adds `elapsed` to the time for which the client has made no progress, and returns the sum.
    pub fn update_stall_time(&mut self, elapsed: Duration) -> Duration {
        if self.count_sendable_bytes() == 0 || self.progress_bytes >= MIN_PROGRESS_BYTES {
            self.progress_bytes = 0;
            self.stall_time = Duration::ZERO;
        } else {
            self.stall_time += elapsed;
        }
        self.stall_time
    }
}
