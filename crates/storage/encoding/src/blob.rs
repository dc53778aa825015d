//! Immutable bytes that are stored and sent apart from the value that contains them.

use bytes::Bytes;

use crate::{append_frame, take_frame};

/// A cryptographic hash of a blob's bytes.
pub type BlobId = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blob {
    pub id: BlobId,
    pub bytes: Bytes,
}

impl Blob {
    /// Appends a frame with the identifier and the bytes.
    pub fn append_frame(&self, output: &mut Vec<u8>) {
        append_frame(&[&self.id[..], &self.bytes].concat(), output);
    }

    /// Decodes the next frame and advances `input`, unless it is truncated or corrupt.
    pub fn take_frame(input: &mut &[u8]) -> Option<Self> {
        let (&id, bytes) = take_frame(input)?.split_first_chunk()?;
        let bytes = Bytes::copy_from_slice(bytes);
        Some(Self { id, bytes })
    }
}
