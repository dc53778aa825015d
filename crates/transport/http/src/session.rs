//! The HTTP state of one connection, without I/O: bytes in, requests out, responses in, bytes out.

use std::time::{Duration, SystemTime};

use crate::batch::Batch;
use crate::exchange::Exchange;
use crate::request::RequestQueue;
use crate::{Limits, Rejection, http1, http2};

/// The limit on a request's head, as sent and after decompression.
pub const MAX_HEAD_BYTES: usize = 32 * 1024;

pub enum Session {
    /// The first bytes will show whether the client speaks HTTP/2.
    Undetected,
    Http1(http1::Session),
    Http2(http2::Session),
    Closed,
}

/// What a session tells its worker, and the buffers that all sessions of a thread share.
#[derive(Default)]
pub struct SessionContext {
    pub requests: RequestQueue,
    /// Streams that ended while the handler had them open.
    pub cancelled_streams: Vec<u32>,
    /// Streams whose full response has drained.
    pub writable_streams: Vec<u32>,
    pub protocol_error_count: u64,
    pub rejection_counts: [u64; Rejection::ALL.len()],
    pub date: Date,
    pub field_buffers: http2::FieldBuffers,
    /// Those of the HTTP/1.1 request that is being parsed.
    pub extra_headers: Vec<u8>,
}

/// The value of the `Date` header.
#[derive(Default)]
pub struct Date {
    pub text: String,
    /// Since the Unix epoch.
    pub second: u64,
}

/// The client has not read its responses within the [`Limits`].
#[derive(Debug, PartialEq, Eq)]
pub struct SlowReader;

impl SessionContext {
    /// Counts `rejection`, and returns its response.
    pub fn reject_request(&mut self, rejection: Rejection, is_head_request: bool) -> Exchange {
        self.rejection_counts[rejection as usize] += 1;
        Exchange::from_rejection(rejection, is_head_request)
    }

    pub fn set_date(&mut self, now: SystemTime) {
        let elapsed = now
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        self.date = Date {
            text: httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + elapsed),
            second: elapsed.as_secs(),
        };
    }
}

impl Session {
    /// Parses a prefix of `input` and returns its length. The caller passes the rest again.
    pub fn receive(&mut self, input: &[u8], context: &mut SessionContext) -> usize {
        if matches!(self, Self::Undetected) {
            if input.starts_with(http2::PREFACE) {
                *self = Self::Http2(http2::Session::default());
            } else if !http2::PREFACE.starts_with(input) {
                *self = Self::Http1(http1::Session::default());
            }
        }
        match self {
            Self::Undetected => 0,
            Self::Http1(session) => session.receive(input, context),
            Self::Http2(session) => session.receive(input, context),
            Self::Closed => input.len(),
        }
    }

    /// Appends output to `batch` until it holds at least `target_length` bytes or nothing is ready.
    pub fn write_output(
        &mut self,
        batch: &mut Batch,
        target_length: usize,
        context: &mut SessionContext,
    ) {
        let is_finished = match self {
            Self::Undetected | Self::Closed => false,
            Self::Http1(session) => {
                session.write_output(batch, target_length, context);
                session.is_finished()
            }
            Self::Http2(session) => {
                session.write_output(batch, target_length, context);
                session.is_finished()
            }
        };
        if is_finished {
            *self = Self::Closed;
        }
    }

    pub fn get_exchange(&self, stream: u32) -> Option<&Exchange> {
        match self {
            Self::Undetected | Self::Closed => None,
            Self::Http1(session) => session.get_exchange(stream),
            Self::Http2(session) => session.get_exchange(stream),
        }
    }

    pub fn get_exchange_mut(&mut self, stream: u32) -> Option<&mut Exchange> {
        match self {
            Self::Undetected | Self::Closed => None,
            Self::Http1(session) => session.get_exchange_mut(stream),
            Self::Http2(session) => session.get_exchange_mut(stream),
        }
    }

    /// Whether no request is in progress.
    pub fn is_idle(&self) -> bool {
        match self {
            Self::Undetected | Self::Closed => true,
            Self::Http1(session) => session.is_idle(),
            Self::Http2(session) => session.is_idle(),
        }
    }

    pub fn has_unsent_body(&self) -> bool {
        match self {
            Self::Undetected | Self::Closed => false,
            Self::Http1(session) => session.has_unsent_body(),
            Self::Http2(session) => session.has_unsent_body(),
        }
    }

    pub fn visit_exchanges(&mut self, visit: impl FnMut(&mut Exchange)) {
        match self {
            Self::Undetected | Self::Closed => {}
            Self::Http1(session) => session.visit_exchanges(visit),
            Self::Http2(session) => session.visit_exchanges(visit),
        }
    }

    pub fn count_document_bytes(&self) -> usize {
        match self {
            Self::Undetected | Self::Closed => 0,
            Self::Http1(session) => session.count_document_bytes(),
            Self::Http2(session) => session.count_document_bytes(),
        }
    }

    /// Records that the client is reading what the socket has already taken.
    pub fn record_progress(&mut self) {
        match self {
            Self::Undetected | Self::Closed => {}
            Self::Http1(session) => session.record_progress(),
            Self::Http2(session) => session.record_progress(),
        }
    }

    /// Whether the session has consumed the start of a request's head, but not its end.
    pub fn has_partial_head(&self) -> bool {
        matches!(self, Self::Http2(session) if session.has_partial_head())
    }

    /// Ends the session once its current requests are answered.
    pub fn start_drain(&mut self) {
        match self {
            Self::Undetected | Self::Closed => *self = Self::Closed,
            Self::Http1(session) => session.start_drain(),
            Self::Http2(session) => session.start_drain(),
        }
    }

    /// Advances the session's timeouts and rate limits by `elapsed`.
    pub fn advance_time(
        &mut self,
        elapsed: Duration,
        limits: &Limits,
        context: &mut SessionContext,
    ) -> Result<(), SlowReader> {
        match self {
            Self::Undetected | Self::Closed => Ok(()),
            Self::Http1(session) => session.advance_time(elapsed, limits),
            Self::Http2(session) => session.advance_time(elapsed, limits, context),
        }
    }

    /// Whether the session has output that no request or response caused.
    pub fn has_control_output(&self) -> bool {
        matches!(self, Self::Http2(session) if session.has_control_output())
    }

    /// Ends the session at once, and reports its open requests as cancelled.
    pub fn abort(&mut self, context: &mut SessionContext) {
        match std::mem::replace(self, Self::Closed) {
            Self::Undetected | Self::Closed => {}
            Self::Http1(session) => context.cancelled_streams.extend(session.get_open_stream()),
            Self::Http2(mut session) => session.cancel_streams(context),
        }
    }
}
