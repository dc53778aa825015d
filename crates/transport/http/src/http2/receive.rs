//! Handles the client's frames. Section numbers refer to RFC 9113.

use std::time::Duration;

use super::fields::BlockKind;
use super::frame::{self, ErrorCode, Header, flag, kind, setting};
use super::{
    DRAIN_PING_PAYLOAD, ExpectedInput, Lifecycle, MAX_CONCURRENT_STREAMS, MAX_CONTROL_BYTES,
    PREFACE, RESET_COST, Session, Stream,
};
use crate::exchange::Exchange;
use crate::session::{MAX_HEAD_BYTES, SessionContext};
use crate::{Method, Rejection};

/// A header block that continues in CONTINUATION frames.
pub struct PartialHeaders {
    start: HeadersStart,
    block: Vec<u8>,
}

/// The rest of a request body of declared length. The response waits for it, because a request
/// whose body has another length is malformed (section 8.1.1).
pub struct RequestBody {
    missing_bytes: u64,
    elapsed: Duration,
}

impl RequestBody {
    /// Adds `elapsed` to the time spent waiting for the body, and returns the sum.
    pub fn add_time(&mut self, elapsed: Duration) -> Duration {
        self.elapsed += elapsed;
        self.elapsed
    }
}

/// The fields of a HEADERS frame other than its header block.
#[derive(Clone, Copy)]
struct HeadersStart {
    stream: u32,
    ends_stream: bool,
    depends_on_itself: bool,
}

/// An error ends the connection. Stream errors are handled where they occur.
type FrameResult = Result<(), ErrorCode>;

impl Session {
    /// Handles the complete frames at the start of `input`, and returns their length.
    pub fn receive(&mut self, input: &[u8], context: &mut SessionContext) -> usize {
        if matches!(self.expected_input, ExpectedInput::Nothing) {
            return input.len();
        }
        match self.handle_frames(input, context) {
            Ok(rest) => input.len() - rest.len(),
            Err(code) => {
                context.protocol_error_count += 1;
                self.expected_input = ExpectedInput::Nothing;
                self.cancel_streams(context);
                self.stop_accepting(code);
                input.len()
            }
        }
    }

    fn handle_frames<'a>(
        &mut self,
        mut input: &'a [u8],
        context: &mut SessionContext,
    ) -> Result<&'a [u8], ErrorCode> {
        if matches!(self.expected_input, ExpectedInput::Preface) {
            input = match input.strip_prefix(PREFACE) {
                Some(rest) => rest,
                None if PREFACE.starts_with(input) => return Ok(input),
                None => return Err(ErrorCode::Protocol),
            };
            self.expected_input = ExpectedInput::Settings;
        }
        while let Some((header, rest)) = input.split_first_chunk() {
            let header = Header::decode(header);
            require(
                header.length <= frame::MAX_PAYLOAD_BYTES,
                ErrorCode::FrameSize,
            )?;
            let Some((payload, rest)) = rest.split_at_checked(header.length) else {
                break;
            };
            self.handle_frame(header, payload, context)?;
            require(
                self.control_frames.len() <= MAX_CONTROL_BYTES,
                ErrorCode::EnhanceYourCalm,
            )?;
            input = rest;
        }
        Ok(input)
    }

    fn handle_frame(
        &mut self,
        header: Header,
        payload: &[u8],
        context: &mut SessionContext,
    ) -> FrameResult {
        self.spend_credit(1)?;
        match std::mem::replace(&mut self.expected_input, ExpectedInput::AnyFrame) {
            ExpectedInput::Continuation(partial) => {
                return self.handle_continuation(partial, header, payload, context);
            }
            ExpectedInput::Settings => require(
                header.kind == kind::SETTINGS && !header.has_flag(flag::ACK),
                ErrorCode::Protocol,
            )?,
            _ => {}
        }
        match (header.kind, header.stream) {
            (kind::HEADERS, 1..) => self.handle_headers(header, payload, context),
            (kind::WINDOW_UPDATE, _) => self.handle_window_update(header.stream, payload, context),
            (kind::DATA, 1..) => self.handle_data(header, payload, context),
            (kind::PRIORITY, 1..) => handle_priority(header.stream, payload),
            (kind::RST_STREAM, 1..) => self.handle_reset(header, context),
            (kind::SETTINGS, 0) => self.handle_settings(header, payload),
            (kind::PING, 0) => self.handle_ping(header, payload),
            (kind::GOAWAY, 0) => require(payload.len() >= 8, ErrorCode::FrameSize),
            (kind::PUSH_PROMISE, _) => Err(ErrorCode::Protocol),
            // A known frame type on the wrong kind of stream, or an unexpected CONTINUATION.
            (..=kind::CONTINUATION, _) => Err(ErrorCode::Protocol),
            // Section 5.5: unknown frame types are ignored.
            _ => Ok(()),
        }
    }

    fn handle_headers(
        &mut self,
        header: Header,
        payload: &[u8],
        context: &mut SessionContext,
    ) -> FrameResult {
        require(header.stream % 2 == 1, ErrorCode::Protocol)?;
        let mut block = header.strip_padding(payload)?;
        let mut start = HeadersStart {
            stream: header.stream,
            ends_stream: header.has_flag(flag::END_STREAM),
            depends_on_itself: false,
        };
        if header.has_flag(flag::PRIORITY) {
            let (&[dependency @ .., _weight], rest) =
                block.split_first_chunk::<5>().ok_or(ErrorCode::FrameSize)?;
            start.depends_on_itself = frame::decode_u31(dependency) == header.stream;
            block = rest;
        }
        if header.has_flag(flag::END_HEADERS) {
            return self.handle_header_block(start, block, context);
        }
        self.expected_input = ExpectedInput::Continuation(Box::new(PartialHeaders {
            start,
            block: block.to_vec(),
        }));
        Ok(())
    }

    fn handle_continuation(
        &mut self,
        mut partial: Box<PartialHeaders>,
        header: Header,
        payload: &[u8],
        context: &mut SessionContext,
    ) -> FrameResult {
        require(
            header.kind == kind::CONTINUATION && header.stream == partial.start.stream,
            ErrorCode::Protocol,
        )?;
        // The factor lets a head that is moderately over the limit get a 431 response.
        require(
            partial.block.len() + payload.len() <= 2 * MAX_HEAD_BYTES,
            ErrorCode::EnhanceYourCalm,
        )?;
        partial.block.extend_from_slice(payload);
        if header.has_flag(flag::END_HEADERS) {
            return self.handle_header_block(partial.start, &partial.block, context);
        }
        self.expected_input = ExpectedInput::Continuation(partial);
        Ok(())
    }

    fn handle_header_block(
        &mut self,
        start: HeadersStart,
        block: &[u8],
        context: &mut SessionContext,
    ) -> FrameResult {
        let id = start.stream;
        // Section 4.3: every block is decoded, to keep the dynamic table synchronized.
        let block_kind = context
            .field_buffers
            .decode_block(&mut self.decoder, block, start.ends_stream)
            .map_err(|_| ErrorCode::Compression)?;
        if id <= self.last_stream_id {
            return self.handle_trailers(start, block_kind, context);
        }
        self.last_stream_id = id;
        let mut request_body = None;
        if !start.ends_stream {
            self.last_unfinished_request_id = id;
            // A body beyond the stream's window never arrives, so its response does not wait.
            request_body = (context.field_buffers.content_length())
                .filter(|&length| length <= frame::DEFAULT_WINDOW as u64)
                .map(|missing_bytes| {
                    Box::new(RequestBody {
                        missing_bytes,
                        elapsed: Duration::ZERO,
                    })
                });
        }
        if self.is_closing() || self.streams.len() >= MAX_CONCURRENT_STREAMS {
            return self.fail_stream(id, ErrorCode::RefusedStream, context);
        }
        let exchange = match block_kind {
            BlockKind::Request if !start.depends_on_itself => {
                let request = context.field_buffers.to_request(id);
                let method = request.method;
                match context.requests.push(&request) {
                    Ok(()) => Exchange::new(method),
                    Err(rejection) => context.reject_request(rejection, method == Method::Head),
                }
            }
            BlockKind::TooLarge => {
                let method = context.field_buffers.to_request(id).method;
                context.reject_request(Rejection::HeadTooLarge, method == Method::Head)
            }
            _ => return self.fail_stream(id, ErrorCode::Protocol, context),
        };
        self.add_credit(1);
        self.streams.push(Stream {
            id,
            send_window: self.initial_stream_window,
            is_request_complete: start.ends_stream,
            request_body,
            is_response_sent: false,
            exchange,
        });
        Ok(())
    }

    fn handle_trailers(
        &mut self,
        start: HeadersStart,
        block_kind: BlockKind,
        context: &mut SessionContext,
    ) -> FrameResult {
        let is_valid = block_kind == BlockKind::Trailers && start.ends_stream;
        match self
            .find_stream(start.stream)
            .map(|index| &mut self.streams[index])
        {
            // Trailers may cross our reset, but a request must use a new identifier (5.1.1).
            None => require(is_valid, ErrorCode::Protocol),
            Some(stream) if stream.is_request_complete => {
                self.fail_stream(start.stream, ErrorCode::StreamClosed, context)
            }
            Some(_) if !is_valid => self.fail_stream(start.stream, ErrorCode::Protocol, context),
            Some(_) => self.count_body_bytes(start.stream, 0, true, context),
        }
    }

    /// Discards a request body. Only the connection's window is replenished, which limits each
    /// body to the initial stream window.
    fn handle_data(
        &mut self,
        header: Header,
        payload: &[u8],
        context: &mut SessionContext,
    ) -> FrameResult {
        self.require_opened(header.stream)?;
        let length = header.strip_padding(payload)?.len() as u64;
        if !payload.is_empty() {
            self.queue_frame(
                kind::WINDOW_UPDATE,
                0,
                0,
                &(payload.len() as u32).to_be_bytes(),
            );
        }
        self.count_body_bytes(
            header.stream,
            length,
            header.has_flag(flag::END_STREAM),
            context,
        )
    }

    fn count_body_bytes(
        &mut self,
        id: u32,
        length: u64,
        ends_stream: bool,
        context: &mut SessionContext,
    ) -> FrameResult {
        match self.find_stream(id).map(|index| &mut self.streams[index]) {
            // Section 5.1: the frame may have crossed our reset.
            None if id <= self.last_unfinished_request_id => {}
            Some(stream) if !stream.is_request_complete => {
                stream.is_request_complete = ends_stream;
                if let Some(body) = &mut stream.request_body {
                    match body.missing_bytes.checked_sub(length) {
                        Some(0) if ends_stream => stream.request_body = None,
                        Some(missing_bytes) if !ends_stream => body.missing_bytes = missing_bytes,
                        _ => self.fail_stream(id, ErrorCode::Protocol, context)?,
                    }
                }
            }
            _ => return self.fail_stream(id, ErrorCode::StreamClosed, context),
        }
        if ends_stream {
            self.record_request_end(id);
        }
        Ok(())
    }

    fn record_request_end(&mut self, id: u32) {
        if id == self.last_unfinished_request_id {
            self.last_unfinished_request_id -= 1;
        }
    }

    fn handle_reset(&mut self, header: Header, context: &mut SessionContext) -> FrameResult {
        require(header.length == 4, ErrorCode::FrameSize)?;
        self.require_opened(header.stream)?;
        self.remove_stream(header.stream, context);
        self.record_request_end(header.stream);
        self.spend_credit(RESET_COST)
    }

    fn handle_window_update(
        &mut self,
        id: u32,
        payload: &[u8],
        context: &mut SessionContext,
    ) -> FrameResult {
        let increment = frame::decode_u31(payload.try_into().map_err(|_| ErrorCode::FrameSize)?);
        if id == 0 {
            return increase_window(&mut self.send_window, increment);
        }
        self.require_opened(id)?;
        let Some(index) = self.find_stream(id) else {
            return Ok(());
        };
        increase_window(&mut self.streams[index].send_window, increment)
            .or_else(|code| self.fail_stream(id, code, context))
    }

    fn handle_settings(&mut self, header: Header, payload: &[u8]) -> FrameResult {
        if header.has_flag(flag::ACK) {
            return require(payload.is_empty(), ErrorCode::FrameSize);
        }
        let (settings, remainder) = payload.as_chunks::<6>();
        require(remainder.is_empty(), ErrorCode::FrameSize)?;
        self.spend_credit(settings.len() as u32)?;
        for &[high, low, value @ ..] in settings {
            self.apply_setting(u16::from_be_bytes([high, low]), u32::from_be_bytes(value))?;
        }
        self.queue_frame(kind::SETTINGS, flag::ACK, 0, &[]);
        Ok(())
    }

    fn apply_setting(&mut self, identifier: u16, value: u32) -> FrameResult {
        match identifier {
            setting::HEADER_TABLE_SIZE => self.encoder.limit_table_size(value),
            setting::ENABLE_PUSH => require(value <= 1, ErrorCode::Protocol)?,
            setting::MAX_FRAME_SIZE => {
                require((1 << 14..1 << 24).contains(&value), ErrorCode::Protocol)?
            }
            setting::INITIAL_WINDOW_SIZE => {
                let window = i32::try_from(value).map_err(|_| ErrorCode::FlowControl)?;
                let change = window - std::mem::replace(&mut self.initial_stream_window, window);
                for stream in &mut self.streams {
                    stream.send_window = stream
                        .send_window
                        .checked_add(change)
                        .ok_or(ErrorCode::FlowControl)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_ping(&mut self, header: Header, payload: &[u8]) -> FrameResult {
        require(payload.len() == 8, ErrorCode::FrameSize)?;
        if !header.has_flag(flag::ACK) {
            self.queue_frame(kind::PING, flag::ACK, 0, payload);
        } else if payload == DRAIN_PING_PAYLOAD
            && matches!(self.lifecycle, Lifecycle::DrainAnnounced { .. })
        {
            self.stop_accepting(ErrorCode::NoError);
        }
        Ok(())
    }

    /// Section 5.1: only HEADERS and PRIORITY may name an idle stream.
    fn require_opened(&self, id: u32) -> FrameResult {
        require(
            id % 2 == 1 && id <= self.last_stream_id,
            ErrorCode::Protocol,
        )
    }

    /// Handles a stream error that the client caused (section 5.4.2).
    fn fail_stream(
        &mut self,
        id: u32,
        code: ErrorCode,
        context: &mut SessionContext,
    ) -> FrameResult {
        self.reset_stream(id, code, context);
        self.spend_credit(RESET_COST)
    }
}

/// Validates and ignores a PRIORITY frame. Its stream may be idle and so cannot be reset, which
/// makes any error a connection error.
fn handle_priority(stream: u32, payload: &[u8]) -> FrameResult {
    let [dependency @ .., _weight]: [u8; 5] =
        payload.try_into().map_err(|_| ErrorCode::FrameSize)?;
    require(frame::decode_u31(dependency) != stream, ErrorCode::Protocol)
}

fn increase_window(window: &mut i32, increment: u32) -> FrameResult {
    require(increment > 0, ErrorCode::Protocol)?;
    *window = window
        .checked_add_unsigned(increment)
        .ok_or(ErrorCode::FlowControl)?;
    Ok(())
}

fn require(condition: bool, code: ErrorCode) -> FrameResult {
    if condition { Ok(()) } else { Err(code) }
}
