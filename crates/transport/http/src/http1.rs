//! HTTP/1.1 and HTTP/1.0 (RFC 9112), one request at a time.

use std::io::Write;
use std::mem::MaybeUninit;
use std::time::Duration;

use crate::batch::Batch;
use crate::exchange::{Exchange, Phase};
use crate::request::{RawRequest, UserAgent, accepts_coding, append_to_list};
use crate::session::{MAX_HEAD_BYTES, SessionContext, SlowReader};
use crate::{ExtraHeader, Limits, Method, Rejection};

const MAX_HEADER_COUNT: usize = 100;

#[derive(Default)]
pub struct Session {
    exchange: Option<Exchange>,
    /// The number of the current request on this connection.
    stream: u32,
    is_http10: bool,
    is_head_request: bool,
    is_head_sent: bool,
    is_chunked: bool,
    is_last_request: bool,
}

impl Session {
    pub fn receive(&mut self, input: &[u8], context: &mut SessionContext) -> usize {
        if self.is_last_request {
            return input.len();
        }
        if self.exchange.is_some() || input.is_empty() {
            return 0;
        }
        self.parse_request(input, context)
            .unwrap_or_else(|rejection| {
                context.protocol_error_count += 1;
                self.exchange =
                    Some(context.reject_request(rejection, input.starts_with(b"HEAD ")));
                self.is_last_request = true;
                input.len()
            })
    }

    pub fn write_output(
        &mut self,
        batch: &mut Batch,
        target_length: usize,
        context: &mut SessionContext,
    ) {
        if !self.is_head_sent {
            self.write_head(batch, context);
        }
        let Some(exchange) = &mut self.exchange else {
            return;
        };
        if exchange.phase() == Phase::Reset {
            self.exchange = None;
            self.is_last_request = true;
            return;
        }
        if !self.is_head_sent {
            return;
        }
        let count = exchange
            .count_writable_bytes()
            .min(target_length.saturating_sub(batch.len()));
        if self.is_chunked && count > 0 {
            push_formatted(batch, format_args!("{count:x}\r\n"));
            exchange.write_body(count, batch);
            batch.push_bytes(b"\r\n");
        } else {
            exchange.write_body(count, batch);
        }
        if exchange.poll_writable() {
            context.writable_streams.push(self.stream);
        }
        if exchange.ends_after(0) {
            if self.is_chunked {
                batch.push_bytes(b"0\r\n\r\n");
            }
            self.exchange = None;
            self.is_head_sent = false;
        }
    }

    pub fn get_exchange(&self, stream: u32) -> Option<&Exchange> {
        self.exchange.as_ref().filter(|_| stream == self.stream)
    }

    pub fn get_exchange_mut(&mut self, stream: u32) -> Option<&mut Exchange> {
        self.exchange.as_mut().filter(|_| stream == self.stream)
    }

    pub fn count_document_bytes(&self) -> usize {
        self.exchange
            .as_ref()
            .map_or(0, Exchange::count_document_bytes)
    }

    pub fn record_progress(&mut self) {
        self.exchange.iter_mut().for_each(Exchange::record_progress);
    }

    pub fn get_open_stream(&self) -> Option<u32> {
        self.exchange
            .as_ref()
            .is_some_and(Exchange::is_open)
            .then_some(self.stream)
    }

    /// See [`crate::Responder::is_head_withheld`].
    pub fn is_head_withheld(&self) -> bool {
        self.is_http10 && (self.exchange.iter()).any(Exchange::has_unsent_head_without_length)
    }

    pub fn is_idle(&self) -> bool {
        self.exchange.is_none()
    }

    pub fn has_unsent_body(&self) -> bool {
        self.exchange
            .as_ref()
            .is_some_and(|exchange| exchange.count_sendable_bytes() > 0)
    }

    pub fn visit_exchanges(&mut self, visit: impl FnMut(&mut Exchange)) {
        self.exchange.iter_mut().for_each(visit);
    }

    pub fn is_finished(&self) -> bool {
        self.is_last_request && self.is_idle()
    }

    pub fn start_drain(&mut self) {
        self.is_last_request = true;
    }

    pub fn advance_time(&mut self, elapsed: Duration, limits: &Limits) -> Result<(), SlowReader> {
        match self
            .exchange
            .as_mut()
            .map(|exchange| exchange.update_stall_time(elapsed))
        {
            Some(stall_time) if stall_time > limits.send_timeout => Err(SlowReader),
            _ => Ok(()),
        }
    }

    /// Returns the length of the request's head, or 0 if it is incomplete.
    fn parse_request(
        &mut self,
        input: &[u8],
        context: &mut SessionContext,
    ) -> Result<usize, Rejection> {
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
        let mut parsed = httparse::Request::new(&mut []);
        let head = &input[..input.len().min(MAX_HEAD_BYTES)];
        let length = match parsed.parse_with_uninit_headers(head, &mut headers) {
            Ok(httparse::Status::Complete(length)) => length,
            Ok(httparse::Status::Partial) if head.len() < MAX_HEAD_BYTES => return Ok(0),
            Ok(httparse::Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                return Err(Rejection::HeadTooLarge);
            }
            Err(_) => return Err(Rejection::MalformedRequest),
        };
        self.is_http10 = parsed.version == Some(0);
        let fields = Fields::parse(parsed.headers, &mut context.extra_headers)?;
        let host = fields
            .host
            .or(self.is_http10.then_some(b""))
            .ok_or(Rejection::MalformedRequest)?;
        let (authority, target) = split_absolute_target(parsed.path.unwrap_or_default());
        let method = Method::from_bytes(parsed.method.unwrap_or_default().as_bytes());
        self.stream += 1;
        context.requests.push(&RawRequest {
            stream: self.stream,
            method,
            target: target.as_bytes(),
            authority: authority.map_or(host, str::as_bytes),
            range: fields.range,
            cmcd_headers: &fields.cmcd_headers,
            extra_headers: &context.extra_headers,
            accepts_gzip: fields.accepts_gzip,
            accepts_brotli: fields.accepts_brotli,
            user_agent: fields.user_agent,
        })?;
        // A request body is never parsed, so closing is what prevents request smuggling.
        self.is_last_request = fields.has_body
            || fields.requests_close
            || (self.is_http10 && !fields.requests_keep_alive)
            || self.stream == u32::MAX;
        self.is_head_request = method == Method::Head;
        self.exchange = Some(Exchange::new(method));
        Ok(length)
    }

    fn write_head(&mut self, batch: &mut Batch, context: &mut SessionContext) {
        let Some(exchange) = &mut self.exchange else {
            return;
        };
        let needs_framing = exchange.has_unsent_head_without_length() && !self.is_head_request;
        if needs_framing && self.is_http10 && exchange.phase() == Phase::Reset {
            exchange
                .replace_response(context.reject_request(Rejection::InterruptedResponse, false));
        }
        // HTTP/1.0 has no chunked coding, and a body that ends with the connection would look
        // complete when truncated. So the response waits until its length is known.
        if needs_framing && self.is_http10 && exchange.phase() != Phase::Finished {
            if exchange.clear_full() {
                context.writable_streams.push(self.stream);
            }
            return;
        }
        let Some(head) = exchange.take_head() else {
            return;
        };
        self.is_head_sent = true;
        self.is_chunked = needs_framing && !self.is_http10;
        let length = match needs_framing {
            true => Some(exchange.count_sendable_bytes() as u64),
            false => head.get_length_header(),
        };
        batch.push_bytes(head.as_http1());
        if self.is_chunked {
            batch.push_bytes(b"transfer-encoding: chunked\r\n");
        } else if let Some(length) = length {
            batch.push_bytes(b"content-length: ");
            batch.push_bytes(itoa::Buffer::new().format(length).as_bytes());
            batch.push_bytes(b"\r\n");
        }
        if self.is_last_request {
            batch.push_bytes(b"connection: close\r\n");
        } else if self.is_http10 {
            batch.push_bytes(b"connection: keep-alive\r\n");
        }
        batch.push_bytes(b"date: ");
        batch.push_bytes(context.date.text.as_bytes());
        batch.push_bytes(b"\r\n\r\n");
    }
}

/// The request headers that affect the response.
#[derive(Default)]
struct Fields<'a> {
    host: Option<&'a [u8]>,
    range: Option<&'a [u8]>,
    accepts_gzip: bool,
    accepts_brotli: bool,
    user_agent: UserAgent,
    cmcd_headers: Vec<u8>,
    has_body: bool,
    requests_close: bool,
    requests_keep_alive: bool,
}

impl<'a> Fields<'a> {
    fn parse(
        headers: &[httparse::Header<'a>],
        extra_headers: &mut Vec<u8>,
    ) -> Result<Self, Rejection> {
        extra_headers.clear();
        let mut fields = Self::default();
        for &httparse::Header { name, value } in headers {
            if name.eq_ignore_ascii_case("host") {
                if fields.host.replace(value).is_some() {
                    return Err(Rejection::MalformedRequest);
                }
            } else if name.eq_ignore_ascii_case("range") {
                fields.range = Some(value);
            } else if name.eq_ignore_ascii_case("accept-encoding") {
                fields.accepts_gzip |= accepts_coding(value, b"gzip");
                fields.accepts_brotli |= accepts_coding(value, b"br");
            } else if name.eq_ignore_ascii_case("user-agent") {
                fields.user_agent = UserAgent::parse(value);
            } else if name.eq_ignore_ascii_case("content-length") {
                fields.has_body |= value != b"0";
            } else if name.eq_ignore_ascii_case("transfer-encoding") {
                fields.has_body = true;
            } else if name
                .get(..5)
                .is_some_and(|prefix| prefix.eq_ignore_ascii_case("cmcd-"))
            {
                append_to_list(&mut fields.cmcd_headers, value);
            } else if name.eq_ignore_ascii_case("connection") {
                for option in value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii) {
                    fields.requests_close |= option.eq_ignore_ascii_case(b"close");
                    fields.requests_keep_alive |= option.eq_ignore_ascii_case(b"keep-alive");
                }
            } else if let Some(header) = ExtraHeader::from_name(name.as_bytes()) {
                header.append_to(extra_headers, value);
            }
        }
        Ok(fields)
    }
}

/// Splits a target in absolute form (RFC 9112, section 3.2.2) into its authority and the rest.
fn split_absolute_target(target: &str) -> (Option<&str>, &str) {
    let Some(rest) = target
        .strip_prefix("http://")
        .or_else(|| target.strip_prefix("https://"))
    else {
        return (None, target);
    };
    match rest.find('/') {
        Some(index) => (Some(&rest[..index]), &rest[index..]),
        None => (Some(rest), "/"),
    }
}

/// Appends a line that holds one integer, without allocating.
fn push_formatted(batch: &mut Batch, line: std::fmt::Arguments<'_>) {
    let mut cursor = std::io::Cursor::new([0; 48]);
    cursor
        .write_fmt(line)
        .expect("a header name and an integer fit in 48 bytes");
    batch.push_bytes(&cursor.get_ref()[..cursor.position() as usize]);
}
