//! The headers of every response.

use std::{cell::RefCell, ops::Range};

use bytes::Bytes;
use livetier_http::{
    Chunk, HeaderName, HeaderValue, RequestId, Responder, ResponseHead, StatusCode, header,
};
use livetier_manifest::{Document, Encoding};
use livetier_timeline::TrackKind;

use crate::refusal::Refusal;

/// The media type of HLS playlists.
pub const PLAYLIST_TYPE: &str = "application/vnd.apple.mpegurl";
const ALLOWED_METHODS: &str = "GET, HEAD, OPTIONS";

/// The time for which a cache may rely on its check of a playback token: that of [`Caching::Access`].
pub const ACCESS_LIFETIME_S: u64 = 30;

pub type Headers = Vec<(HeaderName, HeaderValue)>;

/// A complete response that one thread can send any number of times.
#[derive(Clone, Debug)]
pub struct Response {
    pub head: ResponseHead,
    pub body: Vec<Chunk>,
}

/// What a cache in front of the edge may do with a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caching {
    /// The answer changes with time or with the viewer.
    Never,
    /// A blocking reload. Its URL names its minimum content, so a cache can collapse the requests.
    Briefly,
    /// Media.
    Immutable,
    /// Media of a protected stream, which a shared cache would serve without checking the token.
    Private,
    /// The answer to a cache that checks a playback token.
    Access,
}

/// The headers that all responses for one media file share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MediaHeaders {
    pub kind: TrackKind,
    pub is_webvtt: bool,
    pub caching: Caching,
}

/// Identifies the heads of 200 responses that differ only in their length.
#[derive(PartialEq)]
enum HeadKey {
    Document(&'static str, Encoding, Caching),
    Media(MediaHeaders),
}

impl Caching {
    /// Returns the value of `Cache-Control`.
    pub fn to_header_value(self) -> HeaderValue {
        HeaderValue::from_static(match self {
            Self::Never => "no-store",
            // Without the second directive, Varnish serves the expired copy for 10 s more.
            Self::Briefly => "max-age=1, stale-while-revalidate=0",
            Self::Immutable => "max-age=86400, immutable",
            Self::Private => "private, max-age=86400, immutable",
            Self::Access => "max-age=30, stale-while-revalidate=0",
        })
    }
}

impl Response {
    /// Creates a 200 response with `document` as its body.
    pub fn from_document(
        document: &Document,
        content_type: &'static str,
        encoding: Encoding,
        caching: Caching,
    ) -> Self {
        let head = get_or_create_head(HeadKey::Document(content_type, encoding, caching), || {
            let mut headers = create_headers(content_type, caching);
            if caching != Caching::Never {
                headers.push((header::VARY, HeaderValue::from_static("accept-encoding")));
            }
            if let Some(name) = encoding.get_name() {
                headers.push((header::CONTENT_ENCODING, HeaderValue::from_static(name)));
            }
            ResponseHead::new(StatusCode::OK, headers, None)
        });
        Self::new(&head, document.to_chunks(encoding))
    }

    pub fn from_refusal(refusal: Refusal) -> Self {
        let (status, message) = refusal.describe();
        Self::from_message(status, message)
    }

    /// Creates an uncacheable response with the plain text `message`.
    pub fn from_message(status: StatusCode, message: &'static str) -> Self {
        let mut headers = create_headers("text/plain", Caching::Never);
        if status == StatusCode::SERVICE_UNAVAILABLE {
            headers.push((header::RETRY_AFTER, HeaderValue::from_static("1")));
            headers.push((
                header::ACCESS_CONTROL_EXPOSE_HEADERS,
                HeaderValue::from_static("retry-after, date"),
            ));
        } else if status == StatusCode::METHOD_NOT_ALLOWED {
            headers.push((header::ALLOW, HeaderValue::from_static(ALLOWED_METHODS)));
        }
        Self::new(
            &ResponseHead::new(status, headers, None),
            vec![message.into()],
        )
    }

    /// Creates the 416 response for a file of `length` bytes.
    pub fn create_unsatisfiable(length: u64) -> Self {
        let (status, message) = Refusal::RangeNotSatisfiable.describe();
        let mut headers = create_headers("text/plain", Caching::Never);
        push_range_headers(&mut headers, Some(format!("bytes */{length}")));
        Self::new(
            &ResponseHead::new(status, headers, None),
            vec![message.into()],
        )
    }

    /// Creates the answer that allows a cache to serve a token's holder.
    pub fn create_access(caching: Caching, depends_on_address: bool) -> Self {
        let mut headers = create_headers("text/plain", caching);
        if depends_on_address {
            headers.push((header::VARY, HeaderValue::from_static("x-forwarded-for")));
        }
        Self::new(
            &ResponseHead::new(StatusCode::OK, headers, None),
            Vec::new(),
        )
    }

    pub fn create_redirect(location: HeaderValue) -> Self {
        let mut headers = create_headers("text/plain", Caching::Never);
        headers.push((header::LOCATION, location));
        Self::new(
            &ResponseHead::new(StatusCode::TEMPORARY_REDIRECT, headers, None),
            Vec::new(),
        )
    }

    /// Creates the answer to OPTIONS, which allows `Range` and the CMCD headers. The wildcard covers
    /// neither `Authorization` nor a request with credentials.
    pub fn create_preflight() -> Self {
        let headers = [
            (header::ALLOW, ALLOWED_METHODS),
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
            (header::ACCESS_CONTROL_ALLOW_METHODS, ALLOWED_METHODS),
            (
                header::ACCESS_CONTROL_ALLOW_HEADERS,
                "range, authorization, cmcd-object, cmcd-request, cmcd-session, cmcd-status, *",
            ),
            (header::ACCESS_CONTROL_MAX_AGE, "86400"),
        ];
        let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
        Self::new(
            &ResponseHead::new(StatusCode::OK, headers, None),
            Vec::new(),
        )
    }

    pub fn send(&self, id: RequestId, responder: &mut dyn Responder) -> bool {
        responder.respond(id, &self.head, &self.body)
    }

    fn new(head: &ResponseHead, body: Vec<Bytes>) -> Self {
        let length = body.iter().map(|chunk| chunk.len() as u64).sum();
        Self {
            head: head.with_content_length(Some(length)),
            body: body.into_iter().map(Chunk::from_document).collect(),
        }
    }
}

impl MediaHeaders {
    /// Creates the head of a 200 response. A growing segment has no `length`.
    pub fn create_full_head(self, length: Option<u64>) -> ResponseHead {
        get_or_create_head(HeadKey::Media(self), || {
            self.create_head(StatusCode::OK, None, None)
        })
        .with_content_length(length)
    }

    /// Creates the head of a 206 response for `range` of an object of `length` bytes.
    pub fn create_partial_head(self, range: &Range<u64>, length: Option<u64>) -> ResponseHead {
        let total = length.map_or_else(|| "*".into(), |length| length.to_string());
        let content_range = format!("bytes {}-{}/{total}", range.start, range.end - 1);
        self.create_head(
            StatusCode::PARTIAL_CONTENT,
            Some(content_range),
            Some(range.end - range.start),
        )
    }

    /// Creates the head of a 206 response that ends with the growing segment (RFC 8673).
    pub fn create_open_ended_head(self, first: u64, last: u64) -> ResponseHead {
        self.create_head(
            StatusCode::PARTIAL_CONTENT,
            Some(format!("bytes {first}-{last}/*")),
            None,
        )
    }

    fn create_head(
        self,
        status: StatusCode,
        content_range: Option<String>,
        length: Option<u64>,
    ) -> ResponseHead {
        let content_type = match self.kind {
            TrackKind::Video => "video/mp4",
            TrackKind::Audio => "audio/mp4",
            TrackKind::Text if self.is_webvtt => "text/vtt; charset=utf-8",
            TrackKind::Text => "application/mp4",
        };
        let mut headers = create_headers(content_type, self.caching);
        push_range_headers(&mut headers, content_range);
        ResponseHead::new(status, headers, length)
    }
}

/// Encodes each kind of head once per thread, instead of once for each part and playlist.
fn get_or_create_head(key: HeadKey, create_head: impl FnOnce() -> ResponseHead) -> ResponseHead {
    thread_local! {
        static HEADS: RefCell<Vec<(HeadKey, ResponseHead)>> = RefCell::default();
    }
    HEADS.with_borrow_mut(|heads| {
        let index = heads
            .iter()
            .position(|entry| entry.0 == key)
            .unwrap_or_else(|| {
                heads.push((key, create_head()));
                heads.len() - 1
            });
        heads[index].1.clone()
    })
}

fn create_headers(content_type: &'static str, caching: Caching) -> Headers {
    vec![
        (header::CONTENT_TYPE, HeaderValue::from_static(content_type)),
        (header::CACHE_CONTROL, caching.to_header_value()),
        (
            header::ACCESS_CONTROL_ALLOW_ORIGIN,
            HeaderValue::from_static("*"),
        ),
    ]
}

fn push_range_headers(headers: &mut Headers, content_range: Option<String>) {
    headers.push((header::ACCEPT_RANGES, HeaderValue::from_static("bytes")));
    if let Some(value) = content_range.and_then(|text| text.try_into().ok()) {
        headers.push((header::CONTENT_RANGE, value));
        headers.push((
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            HeaderValue::from_static("content-range"),
        ));
    }
}
