//! Response heads and bodies that many responses of one thread share.

use std::ops::{Deref, Range};
use std::rc::Rc;

use bytes::Bytes;
use http::{HeaderName, HeaderValue, StatusCode};

use crate::http2::hpack;

/// A status and headers, encoded once for both HTTP versions. Cloning is free of allocation and
/// of atomic operations, so build one per thread and object, not one per request.
#[derive(Clone, Debug)]
pub struct ResponseHead(Rc<EncodedHead>);

/// A piece of a body. Cloning and slicing are free of allocation and of atomic operations, so
/// build one per thread and object, not one per request.
#[derive(Clone, Debug)]
pub struct Chunk {
    bytes: Rc<Bytes>,
    range: Range<usize>,
}

#[derive(Debug)]
struct EncodedHead {
    status: StatusCode,
    headers: Vec<(HeaderName, HeaderValue)>,
    content_length: Option<u64>,
    /// The status line and header lines.
    http1: Vec<u8>,
    /// A header block that does not depend on the connection.
    http2: Vec<u8>,
}

impl ResponseHead {
    /// The server adds `Date`, `Content-Length` and the connection's framing headers, so leave
    /// them out of `headers`. Without a `content_length`, HTTP/1.1 uses chunked coding.
    pub fn new(
        status: StatusCode,
        headers: impl IntoIterator<Item = (HeaderName, HeaderValue)>,
        content_length: Option<u64>,
    ) -> Self {
        let headers: Vec<_> = headers.into_iter().collect();
        let reason = status.canonical_reason().unwrap_or_default();
        let mut http1 = format!("HTTP/1.1 {} {reason}\r\n", status.as_str()).into_bytes();
        let mut http2 = Vec::new();
        hpack::encode_field(":status", status.as_str().as_bytes(), &mut http2);
        let length_header = content_length
            .filter(|_| status != StatusCode::NO_CONTENT)
            .map(|length| (http::header::CONTENT_LENGTH, length.into()));
        for (name, value) in headers.iter().chain(&length_header) {
            let value = value.as_bytes().trim_ascii();
            for piece in [name.as_ref(), b": ".as_slice(), value, b"\r\n"] {
                http1.extend_from_slice(piece);
            }
            hpack::encode_field(name.as_str(), value, &mut http2);
        }
        Self(Rc::new(EncodedHead {
            status,
            headers,
            content_length,
            http1,
            http2,
        }))
    }

    /// The status code.
    pub fn status(&self) -> StatusCode {
        self.0.status
    }

    /// The headers given to [`ResponseHead::new`].
    pub fn headers(&self) -> &[(HeaderName, HeaderValue)] {
        &self.0.headers
    }

    /// The declared length of the body.
    pub fn content_length(&self) -> Option<u64> {
        self.0.content_length
    }

    pub(crate) fn allows_body(&self) -> bool {
        !matches!(
            self.0.status,
            StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED
        )
    }

    pub(crate) fn as_http1(&self) -> &[u8] {
        &self.0.http1
    }

    pub(crate) fn as_http2(&self) -> &[u8] {
        &self.0.http2
    }
}

impl Chunk {
    /// A view of `range` within this chunk.
    ///
    /// # Panics
    /// If `range` is out of bounds.
    pub fn slice(&self, range: Range<usize>) -> Self {
        let length = self[range.clone()].len();
        let start = self.range.start + range.start;
        Self {
            bytes: self.bytes.clone(),
            range: start..start + length,
        }
    }

    /// Removes and returns the first `length` bytes, which must be in bounds.
    pub(crate) fn split_to(&mut self, length: usize) -> Self {
        let prefix = self.slice(0..length);
        self.range.start += length;
        prefix
    }
}

impl From<Bytes> for Chunk {
    fn from(bytes: Bytes) -> Self {
        Self {
            range: 0..bytes.len(),
            bytes: Rc::new(bytes),
        }
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.range.clone()]
    }
}

impl From<&Chunk> for Bytes {
    fn from(chunk: &Chunk) -> Self {
        chunk.bytes.slice(chunk.range.clone())
    }
}
