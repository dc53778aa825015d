//! The server side of HTTP/2 (RFC 9113), for requests whose bodies are discarded.

pub mod encoder;
pub mod fields;
pub mod frame;
pub mod hpack;
mod huffman;
mod receive;
mod send;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

pub use fields::FieldBuffers;
use frame::{ErrorCode, kind, setting};

use crate::Limits;
use crate::exchange::{Exchange, MIN_PROGRESS_BYTES};
use crate::prefetch::prefetch_value;
use crate::session::{MAX_HEAD_BYTES, SessionContext, SlowReader};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// A player holds 4 requests, so a proxy can carry 128 players on one connection.
const MAX_CONCURRENT_STREAMS: usize = 512;
const PREFETCHED_STREAM_COUNT: usize = 4;

/// Every frame other than an accepted request costs credit, and a connection without credit is
/// closed. Time and responses earn credit, so a client that reads what it asks for has enough.
const MAX_CREDIT: u32 = 10_000;
const CREDIT_PER_SECOND: f64 = 1000.0;
const CREDIT_PER_RESPONSE: u32 = 4;
const SENT_BYTES_PER_CREDIT: usize = 64;
/// The extra cost of a stream that is cancelled, refused or malformed.
const RESET_COST: u32 = 3;

/// The limit on acknowledgements and resets that wait for the client to read.
const MAX_CONTROL_BYTES: usize = 32 * 1024;
/// A response counts towards [`Limits::max_stalled_bytes`] after this time without progress.
const STALL_THRESHOLD: Duration = Duration::from_secs(3);
/// How long a drain waits for the acknowledgement of its PING.
const DRAIN_PING_TIMEOUT: Duration = Duration::from_secs(2);
const DRAIN_PING_PAYLOAD: &[u8] = b"draining";

pub struct Session {
    /// Sorted by identifier.
    streams: Vec<Stream>,
    last_stream_id: u32,
    /// The client has ended its side of every later stream.
    last_unfinished_request_id: u32,
    expected_input: ExpectedInput,
    lifecycle: Lifecycle,
    decoder: hpack::Decoder,
    /// Encoded frames that precede all responses.
    control_frames: Vec<u8>,
    send_window: i32,
    initial_stream_window: i32,
    encoder: encoder::Encoder,
    credit: u32,
    /// The body bytes of all streams since the latest [`Session::record_progress`].
    progress_bytes: usize,
}

struct Stream {
    id: u32,
    send_window: i32,
    is_request_complete: bool,
    request_body: Option<Box<receive::RequestBody>>,
    is_response_sent: bool,
    exchange: Exchange,
}

enum ExpectedInput {
    Preface,
    Settings,
    AnyFrame,
    Continuation(Box<receive::PartialHeaders>),
    /// After a connection error.
    Nothing,
}

/// The two-step shutdown of section 6.8, which loses no request in flight.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lifecycle {
    Open,
    DrainAnnounced {
        elapsed: Duration,
    },
    /// No stream after `last_accepted_id` is accepted.
    Closing {
        last_accepted_id: u32,
    },
}

impl Default for Session {
    fn default() -> Self {
        let mut session = Self {
            streams: Vec::new(),
            last_stream_id: 0,
            last_unfinished_request_id: 0,
            expected_input: ExpectedInput::Preface,
            lifecycle: Lifecycle::Open,
            decoder: hpack::Decoder::default(),
            control_frames: Vec::new(),
            send_window: frame::DEFAULT_WINDOW,
            initial_stream_window: frame::DEFAULT_WINDOW,
            encoder: encoder::Encoder::default(),
            credit: MAX_CREDIT,
            progress_bytes: 0,
        };
        let settings = [
            frame::encode_setting(
                setting::MAX_CONCURRENT_STREAMS,
                MAX_CONCURRENT_STREAMS as u32,
            ),
            frame::encode_setting(setting::MAX_HEADER_LIST_SIZE, MAX_HEAD_BYTES as u32),
        ];
        session.queue_frame(kind::SETTINGS, 0, 0, settings.as_flattened());
        session
    }
}

impl Session {
    pub fn get_exchange(&self, id: u32) -> Option<&Exchange> {
        self.find_stream(id)
            .map(|index| &self.streams[index].exchange)
    }

    pub fn get_exchange_mut(&mut self, id: u32) -> Option<&mut Exchange> {
        self.find_stream(id)
            .map(|index| &mut self.streams[index].exchange)
    }

    /// Prefetches one player's streams, whether they are open or about to be.
    pub fn prefetch_state(&mut self, has_input: bool) {
        let open_count = self.streams.len().min(PREFETCHED_STREAM_COUNT);
        prefetch_value(&self.streams[..open_count]);
        if has_input {
            let spare = self.streams.spare_capacity_mut();
            prefetch_value(&spare[..spare.len().min(PREFETCHED_STREAM_COUNT)]);
            self.decoder.prefetch_entries();
        }
    }

    /// Prefetches what decoding a request needs. It reads the result of [`Session::prefetch_state`],
    /// and its own cache misses overlap the socket read that follows.
    pub fn prefetch_decoder(&self) {
        self.decoder.prefetch_values();
        huffman::prefetch_table();
    }

    pub fn is_idle(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn has_unsent_body(&self) -> bool {
        self.streams
            .iter()
            .any(|stream| stream.exchange.count_sendable_bytes() > 0)
    }

    pub fn visit_exchanges(&mut self, visit: impl FnMut(&mut Exchange)) {
        let streams = self.streams.iter_mut();
        streams.map(|stream| &mut stream.exchange).for_each(visit);
    }

    pub fn is_finished(&self) -> bool {
        self.is_closing() && self.is_idle() && !self.has_control_output()
    }

    pub fn has_control_output(&self) -> bool {
        !self.control_frames.is_empty()
    }

    pub fn start_drain(&mut self) {
        if self.lifecycle == Lifecycle::Open {
            self.lifecycle = Lifecycle::DrainAnnounced {
                elapsed: Duration::ZERO,
            };
            self.queue_goaway(frame::MAX_STREAM_ID, ErrorCode::NoError);
            self.queue_frame(kind::PING, 0, 0, DRAIN_PING_PAYLOAD);
        }
    }

    pub fn has_partial_head(&self) -> bool {
        matches!(self.expected_input, ExpectedInput::Continuation(_))
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.streams
            .iter()
            .map(|stream| stream.exchange.count_sendable_bytes())
            .sum()
    }

    pub fn count_other_responses(&mut self, stream_id: u32, counter: &Arc<AtomicU64>) {
        for stream in self
            .streams
            .iter_mut()
            .filter(|stream| stream.id != stream_id)
        {
            (stream.exchange.byte_counter).get_or_insert_with(|| counter.clone());
        }
    }

    pub fn count_document_bytes(&self) -> usize {
        self.streams
            .iter()
            .map(|stream| stream.exchange.count_document_bytes())
            .sum()
    }

    /// A stream with an open window waits only for other output, so it is not stalled.
    pub fn record_progress(&mut self) {
        self.progress_bytes = 0;
        for stream in self
            .streams
            .iter_mut()
            .filter(|stream| stream.send_window > 0)
        {
            stream.exchange.record_progress();
        }
    }

    pub fn advance_time(
        &mut self,
        elapsed: Duration,
        limits: &Limits,
        context: &mut SessionContext,
    ) -> Result<(), SlowReader> {
        self.add_credit((elapsed.as_secs_f64() * CREDIT_PER_SECOND) as u32);
        if let Lifecycle::DrainAnnounced { elapsed: total } = &mut self.lifecycle {
            *total += elapsed;
            if *total >= DRAIN_PING_TIMEOUT {
                self.stop_accepting(ErrorCode::NoError);
            }
        }
        if self.progress_bytes >= MIN_PROGRESS_BYTES {
            self.record_progress();
        }
        let mut stalled_bytes = 0;
        for index in (0..self.streams.len()).rev() {
            let Stream {
                id,
                ref mut exchange,
                ref mut request_body,
                ..
            } = self.streams[index];
            let stall_time = exchange.update_stall_time(elapsed);
            let request_time = request_body.as_mut().map(|body| body.add_time(elapsed));
            if stall_time > limits.send_timeout || request_time > Some(limits.request_timeout) {
                self.reset_stream(id, ErrorCode::Cancel, context);
            } else if stall_time >= STALL_THRESHOLD {
                stalled_bytes += exchange.count_sendable_bytes();
            }
        }
        if self.streams.capacity() > 4 * self.streams.len().max(4) {
            self.streams.shrink_to(2 * self.streams.len().max(4));
        }
        if stalled_bytes > limits.max_stalled_bytes {
            Err(SlowReader)
        } else {
            Ok(())
        }
    }

    pub fn cancel_streams(&mut self, context: &mut SessionContext) {
        let open_streams = self
            .streams
            .drain(..)
            .filter(|stream| stream.exchange.is_open());
        context
            .cancelled_streams
            .extend(open_streams.map(|stream| stream.id));
    }

    fn is_closing(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Closing { .. })
    }

    fn find_stream(&self, id: u32) -> Option<usize> {
        self.streams
            .binary_search_by_key(&id, |stream| stream.id)
            .ok()
    }

    fn remove_stream(&mut self, id: u32, context: &mut SessionContext) {
        if let Some(index) = self.find_stream(id)
            && self.streams.remove(index).exchange.is_open()
        {
            context.cancelled_streams.push(id);
        }
    }

    fn reset_stream(&mut self, id: u32, code: ErrorCode, context: &mut SessionContext) {
        self.remove_stream(id, context);
        self.queue_frame(kind::RST_STREAM, 0, id, &(code as u32).to_be_bytes());
    }

    fn stop_accepting(&mut self, code: ErrorCode) {
        let last_accepted_id = match self.lifecycle {
            Lifecycle::Closing { last_accepted_id } => last_accepted_id,
            _ => self.last_stream_id,
        };
        self.lifecycle = Lifecycle::Closing { last_accepted_id };
        self.queue_goaway(last_accepted_id, code);
    }

    fn queue_goaway(&mut self, last_stream_id: u32, code: ErrorCode) {
        let payload = [last_stream_id, code as u32].map(u32::to_be_bytes);
        self.queue_frame(kind::GOAWAY, 0, 0, payload.as_flattened());
    }

    fn queue_frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        frame::encode_frame(kind, flags, stream, payload, &mut self.control_frames);
    }

    fn add_credit(&mut self, amount: u32) {
        self.credit = self.credit.saturating_add(amount).min(MAX_CREDIT);
    }

    fn spend_credit(&mut self, amount: u32) -> Result<(), ErrorCode> {
        self.credit = self
            .credit
            .checked_sub(amount)
            .ok_or(ErrorCode::EnhanceYourCalm)?;
        Ok(())
    }
}
