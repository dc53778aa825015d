//! What the HTTP clients exchange with their caller.

use std::rc::Rc;

use crate::site::ByteRange;

/// Identifies a request and its response. Unique among those in flight.
pub type ExchangeId = usize;

/// Supplies requests and receives responses.
///
/// Each request gets exactly one `handle_end`, unless the caller cancels it.
pub trait ExchangeHandler {
    /// Returns the request, at the moment a connection takes it.
    fn start_request(&mut self, id: ExchangeId) -> RequestHead<'_>;
    /// Announces that a response is about to be handled, so that its state can be prefetched.
    fn prefetch_exchange(&self, _id: ExchangeId) {}
    /// Receives the final response headers.
    fn handle_head(&mut self, id: ExchangeId, head: ResponseHead);
    /// Receives the next bytes of the body.
    fn handle_data(&mut self, id: ExchangeId, bytes: &[u8]);
    /// Receives the end of the exchange.
    fn handle_end(&mut self, id: ExchangeId, ending: Ending);
}

/// A GET request.
pub struct RequestHead<'a> {
    /// The path and query.
    pub target: &'a str,
    pub range: Option<ByteRange>,
    /// The response may have gzip or Brotli.
    pub accepts_compression: bool,
}

/// The response headers that a player reads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResponseHead {
    pub status: u16,
    pub content_length: Option<u64>,
    /// The first byte position of Content-Range.
    pub range_start: Option<u64>,
    pub retry_after_s: Option<u32>,
    pub is_gzip: bool,
    pub is_brotli: bool,
    pub location: Option<Rc<str>>,
}

/// How an exchange ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// HTTP framing marked the response as complete.
    Complete,
    /// The server reset the stream.
    Reset,
    /// The connection could not be opened, or ended.
    ConnectionLost,
    /// The server did not process the request, so it can be sent again.
    Unprocessed,
    /// The player no longer needs the response.
    Cancelled,
    /// The player gave up after a silence.
    TimedOut,
}

/// A header that [`ResponseHead`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeaderName {
    Status,
    ContentEncoding,
    ContentLength,
    ContentRange,
    Location,
    RetryAfter,
}

impl HeaderName {
    /// Every header, with its name in lower case.
    pub const ALL: [(Self, &str); 6] = [
        (Self::Status, ":status"),
        (Self::ContentEncoding, "content-encoding"),
        (Self::ContentLength, "content-length"),
        (Self::ContentRange, "content-range"),
        (Self::Location, "location"),
        (Self::RetryAfter, "retry-after"),
    ];

    /// Finds a header by its name, in any letter case.
    pub fn from_bytes(name: &[u8]) -> Option<Self> {
        let mut all = Self::ALL.into_iter();
        all.find(|(_, known)| name.eq_ignore_ascii_case(known.as_bytes()))
            .map(|(header, _)| header)
    }
}

impl ResponseHead {
    /// Stores one header. A value that does not parse counts as absent.
    pub fn set_header(&mut self, name: HeaderName, value: &[u8]) {
        let value = str::from_utf8(value.trim_ascii()).unwrap_or_default();
        match name {
            HeaderName::Status => self.status = value.parse().unwrap_or(0),
            HeaderName::ContentEncoding => {
                self.is_gzip = value.eq_ignore_ascii_case("gzip");
                self.is_brotli = value.eq_ignore_ascii_case("br");
            }
            HeaderName::ContentLength => self.content_length = value.parse().ok(),
            HeaderName::ContentRange => {
                self.range_start = value
                    .split([' ', '-'])
                    .nth(1)
                    .and_then(|start| start.parse().ok());
            }
            HeaderName::Location => self.location = Some(value.into()),
            // An HTTP date is valid too. The server's clock is unknown, so it counts as 1 s.
            HeaderName::RetryAfter if value.ends_with(" GMT") => self.retry_after_s = Some(1),
            HeaderName::RetryAfter => self.retry_after_s = value.parse().ok(),
        }
    }
}

/// The User-Agent of every request.
pub const USER_AGENT: &str = concat!("livetier-fleet/", env!("CARGO_PKG_VERSION"));
