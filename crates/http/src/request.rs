//! The handler's view of a request.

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

/// Whether an `Accept-Encoding` value lists gzip with a weight above zero.
pub fn accepts_gzip(value: &[u8]) -> bool {
    value.split(|&byte| byte == b',').any(|element| {
        let mut fields = element.split(|&byte| byte == b';').map(<[u8]>::trim_ascii);
        let is_gzip = fields
            .next()
            .is_some_and(|coding| coding.eq_ignore_ascii_case(b"gzip"));
        is_gzip && !fields.any(is_zero_weight)
    })
}

fn is_zero_weight(parameter: &[u8]) -> bool {
    matches!(parameter, [b'q' | b'Q', b'=', weight @ ..] if weight.iter().all(|byte| b"0.".contains(byte)))
}
