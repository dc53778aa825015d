//! The handler's view of a request.

use std::ops::Range;

use crate::{ExtraHeaders, Rejection};

/// Identifies a request within its worker thread. A value is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    /// Identifies the connection within its worker thread.
    pub connection: u64,
    /// Identifies the request within its connection.
    pub stream: u32,
}

/// A request method.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Get,
    Head,
    Options,
    /// Any other method. The server discards request bodies.
    Other,
}

/// A request, borrowed from the thread's receive buffer.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub id: RequestId,
    pub method: Method,
    /// The path, in visible ASCII and not percent-decoded.
    pub path: &'a str,
    /// The text after `?`, not percent-decoded. Empty if there is none.
    pub query: &'a str,
    /// `:authority` or `Host`, limited to the characters of a URI's host and port. May be empty.
    pub authority: &'a str,
    /// The value of `Range`.
    pub range: Option<&'a str>,
    /// Whether `Accept-Encoding` allows gzip.
    pub accepts_gzip: bool,
    /// `Accept-Encoding` allows Brotli.
    pub accepts_brotli: bool,
    pub user_agent: UserAgent,
    /// The values of the `CMCD-*` headers (CTA-5004), joined by commas. Empty if there are none, or
    /// if they are not printable ASCII.
    pub cmcd_headers: &'a str,
    pub extra_headers: ExtraHeaders<'a>,
}

impl Method {
    /// Classifies a method name. Method names are case-sensitive.
    pub fn from_bytes(name: &[u8]) -> Self {
        match name {
            b"GET" => Self::Get,
            b"HEAD" => Self::Head,
            b"OPTIONS" => Self::Options,
            _ => Self::Other,
        }
    }
}

/// A request as either HTTP version parses it, before validation.
pub struct RawRequest<'a> {
    pub stream: u32,
    pub method: Method,
    /// The path and the query.
    pub target: &'a [u8],
    pub authority: &'a [u8],
    pub range: Option<&'a [u8]>,
    pub cmcd_headers: &'a [u8],
    pub extra_headers: &'a [u8],
    pub accepts_gzip: bool,
    pub accepts_brotli: bool,
    pub user_agent: UserAgent,
}

/// The requests of one read. They are stored apart from their connection, so that the handler can
/// borrow them while it modifies any connection.
#[derive(Default)]
pub struct RequestQueue {
    requests: Vec<QueuedRequest>,
    text: String,
    extra_headers: Vec<u8>,
}

/// The ranges refer to [`RequestQueue::text`].
struct QueuedRequest {
    stream: u32,
    method: Method,
    target: Range<usize>,
    authority: Range<usize>,
    range: Option<Range<usize>>,
    cmcd_headers: Range<usize>,
    /// Refers to [`RequestQueue::extra_headers`].
    extra_headers: Range<usize>,
    accepts_gzip: bool,
    accepts_brotli: bool,
    user_agent: UserAgent,
}

impl RequestQueue {
    /// Queues `request`, or returns why it is rejected.
    pub fn push(&mut self, request: &RawRequest<'_>) -> Result<(), Rejection> {
        let RawRequest {
            stream,
            method,
            target,
            authority,
            range,
            cmcd_headers,
            extra_headers,
            accepts_gzip,
            accepts_brotli,
            user_agent,
        } = *request;
        if !(target.starts_with(b"/") || (target == b"*" && method == Method::Options)) {
            return Err(Rejection::MalformedRequest);
        }
        let is_printable = |byte| matches!(byte, b' '..=b'~' | b'\t');
        let extra_start = self.extra_headers.len();
        let request = QueuedRequest {
            stream,
            method,
            target: self.push_text(target, |byte| byte.is_ascii_graphic())?,
            authority: self.push_text(authority, is_authority_byte)?,
            range: range
                .map(|range| self.push_text(range, is_printable))
                .transpose()?,
            cmcd_headers: self
                .push_text(cmcd_headers, is_printable)
                .unwrap_or_default(),
            extra_headers: extra_start..extra_start + extra_headers.len(),
            accepts_gzip,
            accepts_brotli,
            user_agent,
        };
        if !extra_headers.is_empty() {
            self.extra_headers.extend_from_slice(extra_headers);
        }
        self.requests.push(request);
        Ok(())
    }

    /// The queued requests, which arrived on `connection`.
    pub fn iter(&self, connection: u64) -> impl Iterator<Item = Request<'_>> {
        self.requests.iter().map(move |request| {
            let target = &self.text[request.target.clone()];
            let (path, query) = match memchr::memchr(b'?', target.as_bytes()) {
                Some(index) => (&target[..index], &target[index + 1..]),
                None => (target, ""),
            };
            Request {
                id: RequestId {
                    connection,
                    stream: request.stream,
                },
                method: request.method,
                path,
                query,
                authority: &self.text[request.authority.clone()],
                range: request.range.clone().map(|range| &self.text[range]),
                accepts_gzip: request.accepts_gzip,
                accepts_brotli: request.accepts_brotli,
                user_agent: request.user_agent,
                cmcd_headers: &self.text[request.cmcd_headers.clone()],
                extra_headers: ExtraHeaders(&self.extra_headers[request.extra_headers.clone()]),
            }
        })
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn clear(&mut self) {
        self.requests.clear();
        self.text.clear();
        self.extra_headers.clear();
    }

    fn push_text(
        &mut self,
        bytes: &[u8],
        is_allowed: impl Fn(u8) -> bool,
    ) -> Result<Range<usize>, Rejection> {
        let text = str::from_utf8(bytes)
            .ok()
            .filter(|_| all_bytes(bytes, is_allowed));
        let start = self.text.len();
        self.text.push_str(text.ok_or(Rejection::MalformedRequest)?);
        Ok(start..self.text.len())
    }
}

/// Appends `value` to the comma-separated `list`.
pub fn append_to_list(list: &mut Vec<u8>, value: &[u8]) {
    if !list.is_empty() {
        list.push(b',');
    }
    list.extend_from_slice(value);
}

/// Like [`Iterator::all`] without the early exit, so that the compiler can vectorize it.
pub fn all_bytes(bytes: &[u8], predicate: impl Fn(u8) -> bool) -> bool {
    bytes
        .iter()
        .fold(true, |result, &byte| result & predicate(byte))
}

/// The clients that get responses of their own, by their `User-Agent`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UserAgent {
    #[default]
    Other,
    GStreamer,
    Ffmpeg,
}

impl UserAgent {
    pub(crate) fn parse(value: &[u8]) -> Self {
        match value {
            _ if value.starts_with(b"GStreamer") => Self::GStreamer,
            _ if value.starts_with(b"Lavf/") => Self::Ffmpeg,
            _ => Self::Other,
        }
    }
}

/// Whether an `Accept-Encoding` value lists the coding `name` with a weight above zero.
pub fn accepts_coding(value: &[u8], name: &[u8]) -> bool {
    value.split(|&byte| byte == b',').any(|element| {
        let mut fields = element.split(|&byte| byte == b';').map(<[u8]>::trim_ascii);
        let is_named = fields
            .next()
            .is_some_and(|coding| coding.eq_ignore_ascii_case(name));
        is_named && !fields.any(is_zero_weight)
    })
}

fn is_zero_weight(parameter: &[u8]) -> bool {
    matches!(parameter, [b'q' | b'Q', b'=', weight @ ..] if weight.iter().all(|byte| b"0.".contains(byte)))
}

fn is_authority_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric()
        || matches!(byte, b'-' | b'.' | b'_' | b'~' | b'%' | b':' | b'[' | b']')
}
