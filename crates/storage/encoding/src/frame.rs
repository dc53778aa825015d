//! The frames of files: a length and an XXH3-64 checksum, 8 bytes each, and then the body.

use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// Appends a frame whose body is the encoding of `value`.
pub fn encode_frame(value: &impl Serialize, output: &mut Vec<u8>) {
    append_frame(&crate::encode(value), output);
}

/// Decodes the next frame. Returns `None` if it is truncated, corrupt or no `T`.
pub fn decode_frame<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    crate::decode(take_frame(input)?).ok()
}

/// Appends a frame with `body`.
pub fn append_frame(body: &[u8], output: &mut Vec<u8>) {
    output.extend((body.len() as u64).to_le_bytes());
    output.extend(xxh3_64(body).to_le_bytes());
    output.extend(body);
}

/// Returns the body of the next frame and advances `input`, unless it is truncated or corrupt.
pub fn take_frame<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, remainder) = input.split_first_chunk()?;
    let (checksum, remainder) = remainder.split_first_chunk()?;
    let (body, remainder) =
        remainder.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    if xxh3_64(body) != u64::from_le_bytes(*checksum) {
        return None;
    }
    *input = remainder;
    Some(body)
}
