//! Response heads and bodies that many responses of one thread share.

use std::ops::{Deref, Range};
use std::rc::Rc;

use bytes::Bytes;
use http::{HeaderName, HeaderValue, StatusCode};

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
}

impl ResponseHead {
    /// The server adds `Date`, `Content-Length` and the connection's framing headers, so leave
    /// them out of `headers`. Without a `content_length`, HTTP/1.1 uses chunked coding.
    pub fn new(
        status: StatusCode,
        headers: impl IntoIterator<Item = (HeaderName, HeaderValue)>,
        content_length: Option<u64>,
    ) -> Self {
        let headers = headers.into_iter().collect();
        Self(Rc::new(EncodedHead {
            status,
            headers,
            content_length,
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
