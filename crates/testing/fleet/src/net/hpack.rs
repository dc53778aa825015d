//! HPACK (RFC 7541) for a client that reads six headers.
//!
//! The values of all other headers are skipped without Huffman decoding.

use std::collections::VecDeque;
use std::sync::LazyLock;

use httlib_huffman::DecoderSpeed;
use httlib_huffman::encoder::table::ENCODE_TABLE;

use super::message::{HeaderName, RequestHead, ResponseHead, USER_AGENT};
use crate::site::Site;

/// The default size of a dynamic table, in bytes.
const TABLE_BYTES: usize = 4096;
/// Each entry counts at least 32 bytes.
const MAX_TABLE_ENTRIES: usize = TABLE_BYTES / 32;
const FIRST_DYNAMIC_INDEX: usize = 62;
const INDEXED: u8 = 0x80;
const INCREMENTAL: u8 = 0x40;
const ENCODINGS: &str = "gzip, br";

/// Encodes requests as a browser does: constant headers are indexed, and strings Huffman-coded.
#[derive(Default)]
pub struct Encoder {
    table: TableState,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum TableState {
    #[default]
    Empty,
    /// Holds `:authority`, `user-agent`, and perhaps `accept-encoding` after them.
    Filled {
        has_encoding: bool,
    },
    /// The server shrank the table, and the next block must set its size to 0.
    Disabling,
    Disabled,
}

impl Encoder {
    /// Applies the server's SETTINGS_HEADER_TABLE_SIZE.
    pub fn set_table_size(&mut self, size: u32) {
        if (size as usize) < TABLE_BYTES {
            self.table = TableState::Disabling;
        }
    }

    /// Appends the header block of `request` to `output`.
    pub fn encode_request(&mut self, site: &Site, request: &RequestHead, output: &mut Vec<u8>) {
        // Indexes of the static table (RFC 7541, appendix A).
        const AUTHORITY: u8 = 1;
        const METHOD_GET: u8 = 2;
        const PATH: u8 = 4;
        const SCHEME_HTTP: u8 = 6;
        const ACCEPT_ENCODING: u8 = 16;
        const RANGE: u8 = 50;
        const AGENT: u8 = 58;

        if self.table == TableState::Disabling {
            output.push(0x20);
            self.table = TableState::Disabled;
        }
        output.extend([
            INDEXED | METHOD_GET,
            INDEXED | (SCHEME_HTTP + u8::from(site.is_tls)),
        ]);
        encode_literal(PATH, 0, request.target, output);
        let newest = INDEXED | FIRST_DYNAMIC_INDEX as u8;
        if let TableState::Filled { has_encoding } = self.table {
            let agent = newest + u8::from(has_encoding);
            output.extend([agent + 1, agent]);
        } else {
            let mut flag = 0;
            if self.table == TableState::Empty {
                (self.table, flag) = (
                    TableState::Filled {
                        has_encoding: false,
                    },
                    INCREMENTAL,
                );
            }
            encode_literal(AUTHORITY, flag, &site.authority, output);
            encode_literal(AGENT, flag, USER_AGENT, output);
        }
        match &mut self.table {
            _ if !request.accepts_compression => {}
            TableState::Filled { has_encoding: true } => output.push(newest),
            TableState::Filled { has_encoding } => {
                *has_encoding = true;
                encode_literal(ACCEPT_ENCODING, INCREMENTAL, ENCODINGS, output);
            }
            _ => encode_literal(ACCEPT_ENCODING, 0, ENCODINGS, output),
        }
        if let Some(range) = request.range {
            encode_literal(RANGE, 0, &range.to_string(), output);
        }
    }
}

/// Decodes response header blocks.
#[derive(Default)]
pub struct Decoder {
    /// The entries whose headers are read, each with the `insertion_count` after it, newest first.
    /// Indexes count from the newest entry, so keeping evicted entries is harmless, and their decoded
    /// sizes are never needed.
    table: VecDeque<(usize, HeaderName, Box<[u8]>)>,
    insertion_count: usize,
    value: Vec<u8>,
}

impl Decoder {
    /// Decodes one complete header block, or returns `None` if it is malformed.
    pub fn decode_response(&mut self, mut block: &[u8]) -> Option<ResponseHead> {
        let mut head = ResponseHead::default();
        while let Some(&first) = block.first() {
            match first {
                0x80.. => self.apply_indexed(decode_integer(&mut block, 0x7f)?, &mut head)?,
                0x40.. => {
                    let name = self.apply_literal(&mut block, 0x3f, &mut head)?;
                    self.insertion_count += 1;
                    if let Some(name) = name {
                        self.table
                            .retain(|entry| self.insertion_count - entry.0 < MAX_TABLE_ENTRIES);
                        self.table
                            .push_front((self.insertion_count, name, self.value[..].into()));
                    }
                }
                0x20.. => _ = decode_integer(&mut block, 0x1f)?,
                _ => _ = self.apply_literal(&mut block, 0x0f, &mut head)?,
            }
        }
        Some(head)
    }

    fn apply_indexed(&self, index: usize, head: &mut ResponseHead) -> Option<()> {
        match index {
            0 => return None,
            8..=14 => head.status = [200, 204, 206, 304, 400, 404, 500][index - 8],
            FIRST_DYNAMIC_INDEX.. => {
                if let Some((name, value)) = self.find_entry(index)? {
                    head.set_header(name, value);
                }
            }
            _ => {}
        }
        Some(())
    }

    /// Returns `None` if `index` is invalid, and `Some(None)` if its header is not read.
    fn find_entry(&self, index: usize) -> Option<Option<(HeaderName, &[u8])>> {
        let position = index - FIRST_DYNAMIC_INDEX;
        (position < self.insertion_count.min(MAX_TABLE_ENTRIES)).then(|| {
            let number = self.insertion_count - position;
            let (_, name, value) = self.table.iter().find(|entry| entry.0 == number)?;
            Some((*name, &value[..]))
        })
    }

    /// Returns the header's name if `head` holds it, and then leaves its value in `self.value`.
    fn apply_literal(
        &mut self,
        block: &mut &[u8],
        mask: u8,
        head: &mut ResponseHead,
    ) -> Option<Option<HeaderName>> {
        let name = match decode_integer(block, mask)? {
            0 => match split_string(block)? {
                (bytes, true) => find_huffman_name(bytes),
                (bytes, false) => HeaderName::from_bytes(bytes),
            },
            8..=14 => Some(HeaderName::Status),
            26 => Some(HeaderName::ContentEncoding),
            28 => Some(HeaderName::ContentLength),
            30 => Some(HeaderName::ContentRange),
            46 => Some(HeaderName::Location),
            53 => Some(HeaderName::RetryAfter),
            index @ FIRST_DYNAMIC_INDEX.. => self.find_entry(index)?.map(|entry| entry.0),
            _ => None,
        };
        let (bytes, is_huffman) = split_string(block)?;
        if let Some(name) = name {
            self.value.clear();
            if is_huffman {
                httlib_huffman::decode(bytes, &mut self.value, DecoderSpeed::FourBits).ok()?;
            } else {
                self.value.extend_from_slice(bytes);
            }
            head.set_header(name, &self.value);
        }
        Some(name)
    }
}

fn find_huffman_name(bytes: &[u8]) -> Option<HeaderName> {
    static NAMES: LazyLock<[(HeaderName, Vec<u8>); 6]> = LazyLock::new(|| {
        HeaderName::ALL.map(|(header, name)| {
            let mut encoded = Vec::new();
            encode_huffman(name, &mut encoded);
            (header, encoded)
        })
    });
    NAMES
        .iter()
        .find(|(_, encoded)| encoded == bytes)
        .map(|(header, _)| *header)
}

fn decode_integer(block: &mut &[u8], mask: u8) -> Option<usize> {
    let mut value = usize::from(block.split_off_first()? & mask);
    if value < usize::from(mask) {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    None
}

/// Returns a string's bytes and whether they are Huffman-coded.
fn split_string<'a>(block: &mut &'a [u8]) -> Option<(&'a [u8], bool)> {
    let is_huffman = block.first()? & 0x80 != 0;
    let length = decode_integer(block, 0x7f)?;
    Some((block.split_off(..length)?, is_huffman))
}

/// `flag` is [`INCREMENTAL`] to add the header to the dynamic table, or else 0.
fn encode_literal(name_index: u8, flag: u8, value: &str, output: &mut Vec<u8>) {
    let mask = if flag == INCREMENTAL { 0x3f } else { 0x0f };
    encode_integer(name_index.into(), flag, mask, output);
    let bit_count: usize = value
        .bytes()
        .map(|byte| usize::from(ENCODE_TABLE[usize::from(byte)].0))
        .sum();
    encode_integer(bit_count.div_ceil(8), 0x80, 0x7f, output);
    encode_huffman(value, output);
}

fn encode_integer(value: usize, flag: u8, mask: u8, output: &mut Vec<u8>) {
    let Some(mut rest) = value.checked_sub(mask.into()) else {
        return output.push(flag | value as u8);
    };
    output.push(flag | mask);
    while rest >= 0x80 {
        output.push(0x80 | rest as u8);
        rest >>= 7;
    }
    output.push(rest as u8);
}

/// Emits four bytes at a time. The library's bytewise encoder took 8% of a thin player's CPU time.
fn encode_huffman(text: &str, output: &mut Vec<u8>) {
    let (mut bits, mut bit_count) = (0u64, 0);
    for byte in text.bytes() {
        let (length, code) = ENCODE_TABLE[usize::from(byte)];
        bits = bits << length | u64::from(code);
        bit_count += usize::from(length);
        if bit_count >= 32 {
            bit_count -= 32;
            output.extend_from_slice(&((bits >> bit_count) as u32).to_be_bytes());
        }
    }
    // The last byte is padded with ones.
    let padded = !(!bits << (32 - bit_count)) as u32;
    output.extend_from_slice(&padded.to_be_bytes()[..bit_count.div_ceil(8)]);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_hex(decoder: &mut Decoder, hex: &str) -> ResponseHead {
        let bytes = (0..hex.len())
            .step_by(2)
            .map(|index| u8::from_str_radix(&hex[index..index + 2], 16).unwrap());
        decoder.decode_response(&bytes.collect::<Vec<_>>()).unwrap()
    }

    proptest::proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn huffman_code_equals_that_of_the_library(text: String) {
            let (mut encoded, mut expected) = (Vec::new(), Vec::new());
            encode_huffman(&text, &mut encoded);
            httlib_huffman::encode(text.as_bytes(), &mut expected).unwrap();
            proptest::prop_assert_eq!(encoded, expected);
        }
    }

    /// RFC 7541, appendix C.6: Huffman coding, with evictions from the dynamic table.
    #[test]
    fn responses_of_the_specification_decode() {
        let mut decoder = Decoder::default();
        let heads = [
            "488264025885aec3771a4b6196d07abe941054d444a8200595040b8166e082a62d1bff6e919d29ad171863c78f0b97c8e9ae82ae43d3",
            "4883640effc1c0bf",
            "88c16196d07abe941054d444a8200595040b8166e084a62d1bffc05a839bd9ab",
        ]
        .map(|hex| decode_hex(&mut decoder, hex));
        assert_eq!(
            heads.each_ref().map(|head| (head.status, head.is_gzip)),
            [(302, false), (307, false), (200, true)]
        );
        assert!(
            heads
                .iter()
                .all(|head| head.location.as_deref() == Some("https://www.example.com"))
        );
    }
}
