//! Response heads and bodies that many responses of one thread share.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::{Deref, Range};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use http::{HeaderName, HeaderValue, StatusCode};

use crate::http2::encoder::FieldId;

/// A status and headers, prepared once for both HTTP versions. Cloning is free of allocation and
/// of atomic operations, so build one per thread and object, not one per request.
#[derive(Clone, Debug)]
pub struct ResponseHead {
    fields: Rc<Fields>,
    content_length: Option<u64>,
}

/// Changes the headers of responses, given their status. It runs once for each [`ResponseHead`] and
/// its clones, so build one per thread and kind of change.
#[derive(Clone)]
pub struct HeadRewrite(Rc<Box<RewriteFunction>>);

type RewriteFunction = dyn Fn(StatusCode, &mut Vec<(HeaderName, HeaderValue)>);
type RewrittenFields = (Weak<Box<RewriteFunction>>, Rc<Fields>);

/// A piece of a body. Cloning and slicing are free of allocation and of atomic operations, so
/// build one per thread and object, not one per request.
#[derive(Clone, Debug)]
pub struct Chunk {
    buffer: Rc<Buffer>,
    range: Range<usize>,
}

#[derive(Debug)]
struct Buffer {
    bytes: Bytes,
    /// What it counts towards [`crate::Limits::max_document_bytes`].
    document_bytes: usize,
    is_revoked: Option<Arc<AtomicBool>>,
}

/// The memory of a document's head, which may also be built for one request.
const DOCUMENT_OVERHEAD_BYTES: usize = 1024;
/// A shorter piece of a document counts for each response, which is cheaper than finding its copies.
const MIN_SHARED_DOCUMENT_BYTES: usize = 2048;

thread_local! {
    /// The size of the documents that this thread has created since it last checked their limit.
    pub(crate) static NEW_DOCUMENT_BYTES: Cell<usize> = const { Cell::new(0) };
    /// The buffers of documents by their addresses, so that bytes which many documents share count once.
    static SHARED_DOCUMENTS: RefCell<HashMap<Range<*const u8>, Weak<Buffer>>> = RefCell::default();
}

#[derive(Debug)]
struct Fields {
    status: StatusCode,
    headers: Vec<(HeaderName, HeaderValue)>,
    /// One for each of `headers`.
    ids: Vec<Option<FieldId>>,
    /// The status line and header lines.
    http1: Vec<u8>,
    /// The result of each [`HeadRewrite`] that has been applied.
    rewritten: RefCell<Vec<RewrittenFields>>,
}

impl HeadRewrite {
    pub fn new(
        function: impl Fn(StatusCode, &mut Vec<(HeaderName, HeaderValue)>) + 'static,
    ) -> Self {
        // The box makes the pointer in each exchange a thin one.
        Self(Rc::new(Box::new(function)))
    }

    /// Returns `head` with the changed headers.
    pub fn apply(&self, head: &ResponseHead) -> ResponseHead {
        let mut rewritten = head.fields.rewritten.borrow_mut();
        let is_own = |(rewrite, _): &RewrittenFields| rewrite.as_ptr() == Rc::as_ptr(&self.0);
        let index = rewritten.iter().position(is_own).unwrap_or_else(|| {
            let mut headers = head.headers().to_vec();
            (self.0)(head.status(), &mut headers);
            let fields = ResponseHead::new(head.status(), headers, None).fields;
            rewritten.retain(|(rewrite, _)| rewrite.strong_count() > 0);
            rewritten.push((Rc::downgrade(&self.0), fields));
            rewritten.len() - 1
        });
        ResponseHead {
            fields: rewritten[index].1.clone(),
            content_length: head.content_length,
        }
    }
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
        for (name, value) in &headers {
            let value = value.as_bytes().trim_ascii();
            for piece in [name.as_ref(), b": ".as_slice(), value, b"\r\n"] {
                http1.extend_from_slice(piece);
            }
        }
        let ids = headers
            .iter()
            .map(|(name, value)| FieldId::assign(name, value))
            .collect();
        let fields = Rc::new(Fields {
            status,
            headers,
            ids,
            http1,
            rewritten: RefCell::default(),
        });
        Self {
            fields,
            content_length,
        }
    }

    /// Returns the same head for a body of another length, at the cost of a clone.
    pub fn with_content_length(&self, content_length: Option<u64>) -> Self {
        Self {
            fields: self.fields.clone(),
            content_length,
        }
    }

    /// The status code.
    pub fn status(&self) -> StatusCode {
        self.fields.status
    }

    /// The headers given to [`ResponseHead::new`].
    pub fn headers(&self) -> &[(HeaderName, HeaderValue)] {
        &self.fields.headers
    }

    /// The declared length of the body.
    pub fn content_length(&self) -> Option<u64> {
        self.content_length
    }

    pub(crate) fn allows_body(&self) -> bool {
        !matches!(
            self.fields.status,
            StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED
        )
    }

    pub(crate) fn as_http1(&self) -> &[u8] {
        &self.fields.http1
    }

    pub(crate) fn field_ids(&self) -> &[Option<FieldId>] {
        &self.fields.ids
    }

    /// Returns the value of the `Content-Length` header, if the response has one.
    pub(crate) fn get_length_header(&self) -> Option<u64> {
        self.content_length
            .filter(|_| self.status() != StatusCode::NO_CONTENT)
    }
}

impl Chunk {
    /// Wraps bytes whose memory no cache limits, so [`crate::Limits::max_document_bytes`] does.
    /// Chunks of the same `bytes` count once.
    pub fn from_document(bytes: Bytes) -> Self {
        let create_buffer = |bytes: Bytes| {
            let document_bytes = bytes.len() + DOCUMENT_OVERHEAD_BYTES;
            NEW_DOCUMENT_BYTES.set(NEW_DOCUMENT_BYTES.get() + document_bytes);
            Rc::new(Buffer {
                bytes,
                document_bytes,
                is_revoked: None,
            })
        };
        if bytes.len() < MIN_SHARED_DOCUMENT_BYTES {
            return Self::new(create_buffer(bytes));
        }
        Self::new(SHARED_DOCUMENTS.with_borrow_mut(|buffers| {
            if buffers.len() == buffers.capacity() {
                buffers.retain(|_, buffer| buffer.strong_count() > 0);
                buffers.reserve(buffers.len());
            }
            let shared = buffers.entry(bytes.as_ptr_range()).or_default();
            let buffer = shared.upgrade().unwrap_or_else(|| create_buffer(bytes));
            *shared = Rc::downgrade(&buffer);
            buffer
        }))
    }

    /// Wraps bytes whose owner can take them back. See [`crate::Responder::reset_revoked_responses`].
    pub fn from_revocable(bytes: Bytes, is_revoked: Arc<AtomicBool>) -> Self {
        Self::new(Rc::new(Buffer {
            bytes,
            document_bytes: 0,
            is_revoked: Some(is_revoked),
        }))
    }

    /// Whether the flag of [`Chunk::from_revocable`] is set.
    pub fn is_revoked(&self) -> bool {
        (self.buffer.is_revoked.as_ref()).is_some_and(|flag| flag.load(Ordering::Relaxed))
    }

    fn new(buffer: Rc<Buffer>) -> Self {
        Self {
            range: 0..buffer.bytes.len(),
            buffer,
        }
    }

    pub(crate) fn is_document(&self) -> bool {
        self.buffer.document_bytes > 0
    }

    /// Returns this reference's share of a document's memory.
    pub(crate) fn count_document_bytes(&self) -> usize {
        self.buffer.document_bytes / Rc::strong_count(&self.buffer)
    }

    /// A view of `range` within this chunk.
    ///
    /// # Panics
    /// If `range` is out of bounds.
    pub fn slice(&self, range: Range<usize>) -> Self {
        let length = self[range.clone()].len();
        let start = self.range.start + range.start;
        Self {
            buffer: self.buffer.clone(),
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
        Self::new(Rc::new(Buffer {
            bytes,
            document_bytes: 0,
            is_revoked: None,
        }))
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer.bytes[self.range.clone()]
    }
}

impl From<&Chunk> for Bytes {
    fn from(chunk: &Chunk) -> Self {
        chunk.buffer.bytes.slice(chunk.range.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_documents_share_count_once() {
        let periods = Bytes::from(vec![0; 150_000]);
        let responses = Vec::from_iter((0..600).map(|_| Chunk::from_document(periods.clone())));
        let total_bytes: usize = responses.iter().map(Chunk::count_document_bytes).sum();
        assert!((150_000..152_000).contains(&total_bytes), "{total_bytes}");
    }
}
