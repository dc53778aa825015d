//! The format of one synthetic payload.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::keystream;

/// The size of an encoded header, and so of the smallest payload.
pub const HEADER_BYTES: usize = 52;

/// The last byte is the format version.
const MAGIC: [u8; 4] = *b"LTS\x01";
const CHECKED_BYTES: usize = HEADER_BYTES - 4;

/// Describes a payload and determines all its bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PayloadHeader {
    /// Differs between streams and between runs of the publisher.
    pub seed: u64,
    /// The track's index in the stream's definition.
    pub track: u8,
    pub msn: u64,
    pub part: u16,
    /// The part's position in the encoder's order for its track.
    pub index: u64,
    /// The size of the whole payload in bytes, at least [`HEADER_BYTES`].
    pub length: u32,
    pub duration_us: u32,
    /// The scheduled send time, in microseconds since the Unix epoch.
    pub scheduled_us: u64,
    pub independent: bool,
    /// The part is the last one of its segment.
    pub last: bool,
    /// The part is pre-loaded history: `scheduled_us` is when it would have been sent live.
    pub prefill: bool,
    /// The payload is an initialization section, not a part.
    pub init: bool,
}

/// The reason for which bytes are not a sequence of payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error("a payload does not start with the synthetic magic number")]
    NotSynthetic,
    #[error("a payload header is corrupt")]
    CorruptHeader,
    #[error("part {msn}.{part} has wrong bytes at or after offset {offset}")]
    CorruptBody { msn: u64, part: u16, offset: usize },
    #[error("the last payload is truncated after {received_bytes} bytes")]
    Truncated { received_bytes: usize },
}

/// Whether `bytes` starts with the 4-byte magic number of a payload.
pub fn is_synthetic(bytes: &[u8]) -> bool {
    bytes.starts_with(&MAGIC)
}

impl PayloadHeader {
    /// Returns the payload. A `length` below [`HEADER_BYTES`] is raised to it.
    pub fn generate_payload(mut self) -> Vec<u8> {
        self.length = self.length.max(HEADER_BYTES as u32);
        let mut payload = Vec::with_capacity(self.length as usize);
        let key = self.encode_header(&mut payload);
        payload.resize(self.length as usize, 0);
        keystream::fill_bytes(key, HEADER_BYTES, &mut payload[HEADER_BYTES..]);
        payload
    }

    /// Reads the header at the start of `bytes`, without checking the bytes after it.
    pub fn parse(bytes: &[u8]) -> Result<Self, PayloadError> {
        let received_bytes = bytes.len();
        let encoded = bytes.first_chunk();
        Ok(Self::decode_header(encoded.ok_or(PayloadError::Truncated { received_bytes })?)?.0)
    }

    /// Returns the header and the key of its body.
    pub(crate) fn decode_header(bytes: &[u8; HEADER_BYTES]) -> Result<(Self, u64), PayloadError> {
        if !is_synthetic(bytes) {
            return Err(PayloadError::NotSynthetic);
        }
        let mut fields = bytes[MAGIC.len()..].iter();
        let mut read_field = |size| {
            let field = fields.by_ref().take(size);
            field.fold(0, |value, &byte| value << 8 | u64::from(byte))
        };
        let flags = read_field(1);
        let header = Self {
            track: read_field(1) as u8,
            part: read_field(2) as u16,
            length: read_field(4) as u32,
            duration_us: read_field(4) as u32,
            seed: read_field(8),
            msn: read_field(8),
            index: read_field(8),
            scheduled_us: read_field(8),
            independent: flags & 1 != 0,
            last: flags & 2 != 0,
            prefill: flags & 4 != 0,
            init: flags & 8 != 0,
        };
        let key = xxh3_64(&bytes[..CHECKED_BYTES]);
        if read_field(4) != key >> 32 || (header.length as usize) < HEADER_BYTES {
            return Err(PayloadError::CorruptHeader);
        }
        Ok((header, key))
    }

    /// Writes the header into the empty `output`, and returns the key of its body.
    fn encode_header(&self, output: &mut Vec<u8>) -> u64 {
        let flags = [self.init, self.prefill, self.last, self.independent];
        output.extend(MAGIC);
        output.push(
            flags
                .iter()
                .fold(0, |bits, &flag| bits << 1 | u8::from(flag)),
        );
        output.push(self.track);
        output.extend(self.part.to_be_bytes());
        output.extend(self.length.to_be_bytes());
        output.extend(self.duration_us.to_be_bytes());
        for field in [self.seed, self.msn, self.index, self.scheduled_us] {
            output.extend(field.to_be_bytes());
        }
        let key = xxh3_64(output);
        output.extend(((key >> 32) as u32).to_be_bytes());
        key
    }
}
