//! Header compression (RFC 7541).
//!
//! The decoder stores names as a [`Name`], and only the values that the server uses. The state of
//! the encoder is in [`super::encoder`].

use std::collections::VecDeque;
use std::sync::LazyLock;

use http::StatusCode;

use super::fields::{Field, Name};
use super::huffman;
use crate::prefetch::prefetch_value;

/// The default SETTINGS_HEADER_TABLE_SIZE, which this server never changes.
pub const MAX_TABLE_SIZE: usize = 4096;
const STATUS_OK_INDEX: usize = 8;
const CONTENT_LENGTH_INDEX: usize = 28;
/// Enough for the fields that a player repeats in every request.
const PREFETCHED_ENTRY_COUNT: usize = 8;

/// A header block that cannot be decoded.
#[derive(Debug, PartialEq, Eq)]
pub struct CompressionError;

pub struct Decoder {
    /// The dynamic table, newest entry first.
    entries: VecDeque<Entry>,
    table_size: usize,
    max_table_size: usize,
}

/// A table entry. Its size is at most [`MAX_TABLE_SIZE`], so 16 bits hold its lengths.
struct Entry {
    value: Box<[u8]>,
    name: Name,
    is_valid: bool,
    name_length: u16,
    size: u16,
}

/// Appends a field without changing the dynamic table.
pub fn encode_field(name: &str, value: &[u8], output: &mut Vec<u8>) {
    if let Some(position) = STATIC_FIELDS
        .iter()
        .position(|field| field.0 == name && field.1.as_bytes() == value)
    {
        return encode_integer(0x80, 7, position + 1, output);
    }
    encode_literal(0, 4, name, value, output);
}

/// Appends a field that the decoder adds to its dynamic table.
pub fn encode_inserted_field(name: &str, value: &[u8], output: &mut Vec<u8>) {
    encode_literal(0x40, 6, name, value, output);
}

/// Appends a reference to the dynamic table, in which the newest entry has `position` 0.
#[inline]
pub fn encode_dynamic_index(position: usize, output: &mut Vec<u8>) {
    encode_integer(0x80, 7, STATIC_FIELDS.len() + 1 + position, output);
}

/// Appends a dynamic table size update.
pub fn encode_size_update(size: usize, output: &mut Vec<u8>) {
    encode_integer(0x20, 5, size, output);
}

/// Like [`encode_field`] for `:status`, without the search of the static table for 200.
pub fn encode_status(status: StatusCode, output: &mut Vec<u8>) {
    match status {
        StatusCode::OK => encode_integer(0x80, 7, STATUS_OK_INDEX, output),
        _ => encode_field(":status", status.as_str().as_bytes(), output),
    }
}

/// Like [`encode_field`] for `content-length`, without the search of the static table.
pub fn encode_content_length(length: u64, output: &mut Vec<u8>) {
    encode_integer(0, 4, CONTENT_LENGTH_INDEX, output);
    encode_string(itoa::Buffer::new().format(length).as_bytes(), output);
}

impl Default for Decoder {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
            table_size: 0,
            max_table_size: MAX_TABLE_SIZE,
        }
    }
}

impl Decoder {
    /// Passes each field of `block` to `handle_field`. `buffer` receives Huffman-coded strings.
    pub fn decode_block(
        &mut self,
        mut block: &[u8],
        buffer: &mut Vec<u8>,
        mut handle_field: impl FnMut(Field<'_>),
    ) -> Result<(), CompressionError> {
        while let [0x20..0x40, ..] = block {
            self.max_table_size = decode_integer(&mut block, 5)?;
            if self.max_table_size > MAX_TABLE_SIZE {
                return Err(CompressionError);
            }
            self.evict_entries(0);
        }
        while let Some(first_byte) = block.first() {
            match first_byte {
                0x80.. => handle_field(self.get_entry(decode_integer(&mut block, 7)?)?.to_field()),
                0x40.. => {
                    let (field, name_length) = self.decode_literal(&mut block, 6, buffer)?;
                    handle_field(field);
                    self.insert_entry(field, name_length);
                }
                // Section 4.2: size updates come before the first field.
                0x20.. => return Err(CompressionError),
                _ => handle_field(self.decode_literal(&mut block, 4, buffer)?.0),
            }
        }
        Ok(())
    }

    pub fn prefetch_entries(&self) {
        for entry in self.entries.iter().take(PREFETCHED_ENTRY_COUNT) {
            prefetch_value(entry);
        }
    }

    pub fn prefetch_values(&self) {
        for entry in self.entries.iter().take(PREFETCHED_ENTRY_COUNT) {
            prefetch_value(&*entry.value);
        }
    }

    /// Returns the field and the length of its name.
    fn decode_literal<'a, 'block: 'a>(
        &self,
        block: &mut &'block [u8],
        prefix_bits: u32,
        buffer: &'a mut Vec<u8>,
    ) -> Result<(Field<'a>, usize), CompressionError> {
        let (name, name_length) = match decode_integer(block, prefix_bits)? {
            0 => decode_string(block, buffer).map(|name| (Name::classify(name), name.len()))?,
            index => self
                .get_entry(index)
                .map(|entry| (entry.name, entry.name_length.into()))?,
        };
        Ok((
            Field::new(name, name_length, decode_string(block, buffer)?),
            name_length,
        ))
    }

    fn get_entry(&self, index: usize) -> Result<&Entry, CompressionError> {
        let position = index.checked_sub(1).ok_or(CompressionError)?;
        match position.checked_sub(STATIC_FIELDS.len()) {
            None => Ok(&STATIC_ENTRIES[position]),
            Some(dynamic_position) => self.entries.get(dynamic_position).ok_or(CompressionError),
        }
    }

    fn insert_entry(&mut self, field: Field<'_>, name_length: usize) {
        self.evict_entries(field.size);
        if field.size <= self.max_table_size {
            self.table_size += field.size;
            self.entries.push_front(Entry::new(field, name_length));
        }
    }

    fn evict_entries(&mut self, required_space: usize) {
        while self.table_size + required_space > self.max_table_size
            && let Some(entry) = self.entries.pop_back()
        {
            self.table_size -= usize::from(entry.size);
        }
    }
}

impl Entry {
    fn new(
        Field {
            name,
            value,
            is_valid,
            size,
        }: Field<'_>,
        name_length: usize,
    ) -> Self {
        Self {
            value: value.into(),
            name,
            is_valid,
            name_length: name_length as u16,
            size: size as u16,
        }
    }

    fn to_field(&self) -> Field<'_> {
        Field {
            name: self.name,
            value: &self.value,
            is_valid: self.is_valid,
            size: self.size.into(),
        }
    }
}

/// Section 5.1. Four continuation bytes cover every value within this server's limits.
fn decode_integer(input: &mut &[u8], prefix_bits: u32) -> Result<usize, CompressionError> {
    let mask = (1 << prefix_bits) - 1;
    let mut value = usize::from(*input.split_off_first().ok_or(CompressionError)?) & mask;
    if value < mask {
        return Ok(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first().ok_or(CompressionError)?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(CompressionError)
}

fn decode_string<'a, 'input: 'a>(
    input: &mut &'input [u8],
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8], CompressionError> {
    let is_huffman_coded = matches!(input, [0x80..=0xff, ..]);
    let length = decode_integer(input, 7)?;
    let bytes = input.split_off(..length).ok_or(CompressionError)?;
    if is_huffman_coded {
        huffman::decode(bytes, buffer)
    } else {
        Ok(bytes)
    }
}

#[inline]
fn encode_integer(first_byte: u8, prefix_bits: u32, value: usize, output: &mut Vec<u8>) {
    let mask = (1 << prefix_bits) - 1;
    output.push(first_byte | value.min(mask) as u8);
    if let Some(mut rest) = value.checked_sub(mask) {
        while rest >= 0x80 {
            output.push(0x80 | rest as u8);
            rest >>= 7;
        }
        output.push(rest as u8);
    }
}

fn encode_literal(
    first_byte: u8,
    prefix_bits: u32,
    name: &str,
    value: &[u8],
    output: &mut Vec<u8>,
) {
    match STATIC_FIELDS.iter().position(|field| field.0 == name) {
        Some(position) => encode_integer(first_byte, prefix_bits, position + 1, output),
        None => {
            output.push(first_byte);
            encode_string(name.as_bytes(), output);
        }
    }
    encode_string(value, output);
}

fn encode_string(bytes: &[u8], output: &mut Vec<u8>) {
    encode_integer(0, 7, bytes.len(), output);
    output.extend_from_slice(bytes);
}

static STATIC_ENTRIES: LazyLock<[Entry; 61]> = LazyLock::new(|| {
    STATIC_FIELDS.map(|(name, value)| {
        Entry::new(
            Field::new(
                Name::classify(name.as_bytes()),
                name.len(),
                value.as_bytes(),
            ),
            name.len(),
        )
    })
});

/// Appendix A.
#[rustfmt::skip]
const STATIC_FIELDS: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""),
    ("via", ""), ("www-authenticate", ""),
];
