//! Validates a request's fields (RFC 9113, sections 8.2 and 8.3) and keeps the few that matter.

use super::hpack::{CompressionError, Decoder};
use crate::request::{RawRequest, UserAgent, accepts_coding, all_bytes, append_to_list};
use crate::session::MAX_HEAD_BYTES;
use crate::{ExtraHeader, Method};

/// Buffers that all HTTP/2 sessions of a thread share.
#[derive(Default)]
pub struct FieldBuffers {
    pub(super) response_block: Vec<u8>,
    string_buffer: Vec<u8>,
    fields: RequestFields,
}

/// What a header block holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockKind {
    Request,
    Trailers,
    Malformed,
    TooLarge,
}

/// A field name, classified once when it enters the dynamic table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Name {
    Method,
    Scheme,
    Path,
    Authority,
    Host,
    Range,
    AcceptEncoding,
    UserAgent,
    ContentLength,
    Te,
    Cmcd,
    Origin,
    ForwardedFor,
    CacheToken,
    /// A valid name whose value the server does not use.
    Ignored,
    /// A name that makes a request malformed.
    Forbidden,
}

/// A decoded field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    pub name: Name,
    /// Empty if the server does not use values of `name`.
    pub value: &'a [u8],
    pub is_valid: bool,
    /// The size of RFC 7541, section 4.1.
    pub size: usize,
}

#[derive(Default)]
struct RequestFields {
    summary: Summary,
    target: Vec<u8>,
    authority: Vec<u8>,
    range: Vec<u8>,
    cmcd_headers: Vec<u8>,
    extra_headers: Vec<u8>,
}

#[derive(Default)]
struct Summary {
    /// One bit for each [`Name`] seen.
    seen_names: u16,
    list_size: usize,
    method: Option<Method>,
    accepts_gzip: bool,
    accepts_brotli: bool,
    user_agent: UserAgent,
    content_length: Option<u64>,
    is_malformed: bool,
}

const REQUIRED_NAMES: u16 = Name::Method.to_bit() | Name::Scheme.to_bit() | Name::Path.to_bit();
const PSEUDO_NAMES: u16 = REQUIRED_NAMES | Name::Authority.to_bit();

impl FieldBuffers {
    pub fn decode_block(
        &mut self,
        decoder: &mut Decoder,
        block: &[u8],
        ends_stream: bool,
    ) -> Result<BlockKind, CompressionError> {
        self.fields.summary = Summary::default();
        self.fields.authority.clear();
        self.fields.cmcd_headers.clear();
        self.fields.extra_headers.clear();
        decoder.decode_block(block, &mut self.string_buffer, |field| {
            self.fields.add_field(field)
        })?;
        let summary = &self.fields.summary;
        Ok(if summary.list_size > MAX_HEAD_BYTES {
            BlockKind::TooLarge
        } else if summary.is_malformed || (summary.content_length > Some(0) && ends_stream) {
            BlockKind::Malformed
        } else if summary.seen_names & REQUIRED_NAMES == REQUIRED_NAMES {
            BlockKind::Request
        } else if summary.seen_names & PSEUDO_NAMES == 0 {
            BlockKind::Trailers
        } else {
            BlockKind::Malformed
        })
    }

    /// The `content-length` of the last decoded block.
    pub fn content_length(&self) -> Option<u64> {
        self.fields.summary.content_length
    }

    /// The last decoded block, which must have been a [`BlockKind::Request`].
    pub fn to_request(&self, stream: u32) -> RawRequest<'_> {
        let RequestFields {
            summary,
            target,
            authority,
            range,
            cmcd_headers,
            extra_headers,
        } = &self.fields;
        RawRequest {
            stream,
            method: summary.method.unwrap_or(Method::Other),
            target,
            authority,
            range: (summary.seen_names & Name::Range.to_bit() != 0).then_some(range),
            cmcd_headers,
            extra_headers,
            accepts_gzip: summary.accepts_gzip,
            accepts_brotli: summary.accepts_brotli,
            user_agent: summary.user_agent,
        }
    }
}

impl RequestFields {
    fn add_field(
        &mut self,
        Field {
            name,
            value,
            is_valid,
            size,
        }: Field<'_>,
    ) {
        let summary = &mut self.summary;
        summary.list_size += size;
        // One byte can refer to a 4 KiB entry, so the work must stop at the limit.
        if summary.list_size > MAX_HEAD_BYTES {
            return;
        }
        let is_pseudo = name.to_bit() & PSEUDO_NAMES != 0;
        let is_repeated_or_late = summary.seen_names & (name.to_bit() | !PSEUDO_NAMES) != 0;
        summary.is_malformed |= !is_valid || (is_pseudo && is_repeated_or_late);
        summary.seen_names |= name.to_bit();
        match name {
            Name::Method => summary.method = Some(Method::from_bytes(value)),
            Name::Path => value.clone_into(&mut self.target),
            Name::Authority | Name::Host if self.authority.is_empty() => {
                value.clone_into(&mut self.authority)
            }
            Name::Cmcd => append_to_list(&mut self.cmcd_headers, value),
            Name::Origin => ExtraHeader::Origin.append_to(&mut self.extra_headers, value),
            Name::ForwardedFor => {
                ExtraHeader::ForwardedFor.append_to(&mut self.extra_headers, value)
            }
            Name::CacheToken => ExtraHeader::CacheToken.append_to(&mut self.extra_headers, value),
            Name::Range => value.clone_into(&mut self.range),
            Name::AcceptEncoding => {
                summary.accepts_gzip |= accepts_coding(value, b"gzip");
                summary.accepts_brotli |= accepts_coding(value, b"br");
            }
            Name::UserAgent => summary.user_agent = UserAgent::parse(value),
            Name::ContentLength => {
                let digits = str::from_utf8(value)
                    .ok()
                    .filter(|text| !text.starts_with('+'));
                let length = digits.and_then(|digits| digits.parse().ok());
                summary.is_malformed |=
                    length.is_none() || summary.content_length.or(length) != length;
                summary.content_length = length;
            }
            _ => {}
        }
    }
}

impl Name {
    pub fn classify(name: &[u8]) -> Self {
        match name {
            b":method" => Self::Method,
            b":scheme" => Self::Scheme,
            b":path" => Self::Path,
            b":authority" => Self::Authority,
            b"host" => Self::Host,
            b"range" => Self::Range,
            b"accept-encoding" => Self::AcceptEncoding,
            b"user-agent" => Self::UserAgent,
            b"content-length" => Self::ContentLength,
            b"te" => Self::Te,
            b"cmcd-object" | b"cmcd-request" | b"cmcd-session" | b"cmcd-status" => Self::Cmcd,
            b"" | b"connection" | b"proxy-connection" | b"keep-alive" | b"transfer-encoding"
            | b"upgrade" => Self::Forbidden,
            _ if all_bytes(name, |byte| {
                byte.is_ascii_graphic() && !byte.is_ascii_uppercase() && byte != b':'
            }) =>
            {
                match ExtraHeader::from_name(name) {
                    Some(ExtraHeader::Origin) => Self::Origin,
                    Some(ExtraHeader::ForwardedFor) => Self::ForwardedFor,
                    Some(ExtraHeader::CacheToken) => Self::CacheToken,
                    None => Self::Ignored,
                }
            }
            _ => Self::Forbidden,
        }
    }

    const fn to_bit(self) -> u16 {
        1 << self as u16
    }
}

impl<'a> Field<'a> {
    /// Validates `value`, and keeps it if the server uses it.
    pub fn new(name: Name, name_length: usize, value: &'a [u8]) -> Self {
        let is_allowed = match name {
            Name::Forbidden => false,
            Name::Te => value.eq_ignore_ascii_case(b"trailers"),
            Name::Method | Name::Scheme | Name::Path => !value.is_empty(),
            _ => true,
        };
        let is_valid = is_allowed
            && !matches!(value, [b' ' | b'\t', ..] | [.., b' ' | b'\t'])
            && all_bytes(value, |byte| {
                (byte != 0) & (byte != b'\r') & (byte != b'\n')
            });
        let size = name_length + value.len() + 32;
        let is_used = !matches!(name, Name::Ignored | Name::Forbidden);
        Self {
            name,
            value: if is_used { value } else { &[] },
            is_valid,
            size,
        }
    }
}
