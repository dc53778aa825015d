//! A sans-I/O HTTP/1.1 client for GET requests, one at a time.

use std::io::{self, Write};
use std::mem;

use super::message::{Ending, ExchangeHandler, ExchangeId, HeaderName, ResponseHead, USER_AGENT};
use crate::site::Site;

const MAX_HEAD_BYTES: usize = 65_536;
const MAX_HEADER_COUNT: usize = 100;

/// The client side of one connection.
#[derive(Default)]
pub struct Http1Client {
    /// Bytes to send.
    pub output: Vec<u8>,
    exchange: Option<ExchangeId>,
    state: State,
    /// The head or framing line so far.
    text: Vec<u8>,
    is_reused: bool,
    is_closing: bool,
}

/// What the next bytes from the server are.
#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Head,
    Body {
        remaining: u64,
        is_chunk: bool,
    },
    BodyUntilClose,
    ChunkSize,
    ChunkEnd,
    Trailers,
}

impl Http1Client {
    /// Whether the connection can take a request now.
    pub fn has_capacity(&self) -> bool {
        self.exchange.is_none() && !self.is_closing
    }

    /// Whether the connection is idle and cannot be used again.
    pub fn is_finished(&self) -> bool {
        self.exchange.is_none() && self.is_closing
    }

    /// Queues a request.
    pub fn send_request(
        &mut self,
        site: &Site,
        exchange: ExchangeId,
        handler: &mut impl ExchangeHandler,
    ) {
        self.exchange = Some(exchange);
        let request = handler.start_request(exchange);
        for text in [
            "GET ",
            request.target,
            " HTTP/1.1\r\nHost: ",
            &site.authority,
            "\r\nUser-Agent: ",
            USER_AGENT,
        ] {
            self.output.extend_from_slice(text.as_bytes());
        }
        if request.accepts_compression {
            self.output
                .extend_from_slice(b"\r\nAccept-Encoding: gzip, br");
        }
        if let Some(range) = request.range {
            write!(self.output, "\r\nRange: {range}").expect("writing to a vector cannot fail");
        }
        self.output.extend_from_slice(b"\r\n\r\n");
    }

    /// Abandons the request, and with it the connection.
    pub fn cancel_request(&mut self) {
        (self.exchange, self.is_closing) = (None, true);
    }

    /// Ends the exchange in flight. `is_clean` is false if the connection ended with an error.
    pub fn handle_close(&mut self, is_clean: bool, handler: &mut impl ExchangeHandler) {
        let ending = match self.state {
            State::BodyUntilClose if is_clean => Ending::Complete,
            // The server may close an idle connection while a request is on its way.
            State::Head if self.is_reused && self.text.is_empty() => Ending::Unprocessed,
            _ => Ending::ConnectionLost,
        };
        self.end_exchange(ending, handler);
    }

    /// Consumes bytes from the server. After an error the connection must be closed.
    pub fn handle_input(
        &mut self,
        mut input: &[u8],
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<()> {
        while !input.is_empty() {
            let exchange = self.exchange.ok_or_else(create_response_error)?;
            let length = match self.state {
                State::BodyUntilClose => input.len(),
                State::Body { remaining, .. } => remaining.min(input.len() as u64) as usize,
                _ => input
                    .iter()
                    .position(|byte| *byte == b'\n')
                    .map_or(input.len(), |index| index + 1),
            };
            let (bytes, rest) = input.split_at(length);
            input = rest;
            match &mut self.state {
                State::BodyUntilClose => handler.handle_data(exchange, bytes),
                State::Body {
                    remaining,
                    is_chunk,
                } => {
                    handler.handle_data(exchange, bytes);
                    *remaining -= length as u64;
                    match (*remaining, *is_chunk) {
                        (0, true) => self.state = State::ChunkEnd,
                        (0, false) => self.end_exchange(Ending::Complete, handler),
                        _ => {}
                    }
                }
                _ => self.handle_text(exchange, bytes, handler)?,
            }
        }
        Ok(())
    }

    /// `bytes` ends at or before the end of a line.
    fn handle_text(
        &mut self,
        exchange: ExchangeId,
        bytes: &[u8],
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<()> {
        self.text.extend_from_slice(bytes);
        let is_head = self.state == State::Head;
        if self.text.len() > MAX_HEAD_BYTES || (is_head && self.text[0] != b'H') {
            return Err(create_response_error());
        }
        let ends_head = self.text.ends_with(b"\n\r\n") || self.text.ends_with(b"\n\n");
        if !self.text.ends_with(b"\n") || (is_head && !ends_head) {
            return Ok(());
        }
        let text = mem::take(&mut self.text);
        match (self.state, text.trim_ascii().is_empty()) {
            (State::Head, _) => self.handle_head(exchange, &text, handler)?,
            (State::ChunkSize, false) => {
                self.state = match httparse::parse_chunk_size(&text) {
                    Ok(httparse::Status::Complete((_, 0))) => State::Trailers,
                    Ok(httparse::Status::Complete((_, remaining))) => State::Body {
                        remaining,
                        is_chunk: true,
                    },
                    _ => return Err(create_response_error()),
                }
            }
            (State::ChunkEnd, true) => self.state = State::ChunkSize,
            (State::Trailers, true) => self.end_exchange(Ending::Complete, handler),
            (State::Trailers, false) => {}
            _ => return Err(create_response_error()),
        }
        Ok(())
    }

    fn handle_head(
        &mut self,
        exchange: ExchangeId,
        text: &[u8],
        handler: &mut impl ExchangeHandler,
    ) -> io::Result<()> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut response = httparse::Response::new(&mut headers);
        response.parse(text).map_err(|_| create_response_error())?;
        let status = response.code.ok_or_else(create_response_error)?;
        if status < 200 {
            return Ok(());
        }
        let has_token = |name: &str, token: &[u8]| {
            let named = response
                .headers
                .iter()
                .filter(|header| header.name.eq_ignore_ascii_case(name));
            let mut tokens = named.flat_map(|header| header.value.split(|byte| *byte == b','));
            tokens.any(|value| value.trim_ascii().eq_ignore_ascii_case(token))
        };
        let mut head = ResponseHead {
            status,
            ..ResponseHead::default()
        };
        for header in response.headers.iter() {
            if let Some(name) = HeaderName::from_bytes(header.name.as_bytes()) {
                head.set_header(name, header.value);
            }
        }
        self.is_closing = response.version == Some(0) || has_token("connection", b"close");
        self.state = match head.content_length {
            _ if has_token("transfer-encoding", b"chunked") => State::ChunkSize,
            Some(remaining) => State::Body {
                remaining,
                is_chunk: false,
            },
            None => State::BodyUntilClose,
        };
        handler.handle_head(exchange, head);
        if matches!(status, 204 | 304) || matches!(self.state, State::Body { remaining: 0, .. }) {
            self.end_exchange(Ending::Complete, handler);
        }
        Ok(())
    }

    fn end_exchange(&mut self, ending: Ending, handler: &mut impl ExchangeHandler) {
        (self.state, self.is_reused) = (State::Head, true);
        if let Some(exchange) = self.exchange.take() {
            handler.handle_end(exchange, ending);
        }
    }
}

fn create_response_error() -> io::Error {
    io::Error::other("the server sent a malformed HTTP/1.1 response")
}
