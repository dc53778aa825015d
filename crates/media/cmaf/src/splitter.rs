//! Finds the boundaries of initialization sections and fragments in a byte stream.

use bytes::{Bytes, BytesMut};

use crate::{
    CmafError, Result,
    boxes::{BoxHeader, parse_header},
};

/// The size limit of an initialization section.
pub const MAX_INIT_BYTES: usize = 256 << 10;
/// The size limit of a fragment.
pub const MAX_FRAGMENT_BYTES: usize = 16 << 20;

/// A unit of a CMAF track, with its bytes unchanged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// All boxes up to and including `moov`.
    Init(Bytes),
    /// One `moof` and `mdat`, after any boxes that precede them, such as `styp` and `emsg`.
    Fragment(Bytes),
}

/// An incremental parser. It refuses an oversized box at its header, before buffering it.
#[derive(Debug, Default)]
pub struct Splitter {
    buffer: BytesMut,
    /// The size of the complete boxes at the start of `buffer`.
    scanned_bytes: usize,
    has_moof: bool,
}

impl Splitter {
    /// Splits a complete input.
    pub fn split_bytes(bytes: &[u8]) -> Result<Vec<Item>> {
        let (mut splitter, mut items) = (Self::default(), Vec::new());
        splitter.push_bytes(bytes);
        while let Some(item) = splitter.poll_item()? {
            items.push(item);
        }
        splitter.check_end()?;
        Ok(items)
    }

    /// Appends input. Call [`Self::poll_item`] until it returns `None` before appending more.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Returns the next complete item, or `None` if it needs more input.
    pub fn poll_item(&mut self) -> Result<Option<Item>> {
        while let Some(header) = parse_header(&self.buffer[self.scanned_bytes..])? {
            let end = self.scanned_bytes.saturating_add(header.total_bytes);
            self.check_box(&header, end)?;
            if self.buffer.len() < end {
                break;
            }
            self.scanned_bytes = end;
            match &header.kind {
                b"moov" => return Ok(Some(Item::Init(self.take_scanned_bytes()))),
                b"mdat" => return Ok(Some(Item::Fragment(self.take_scanned_bytes()))),
                b"moof" => self.has_moof = true,
                // The index at the end of a file holds offsets that mean nothing in a segment.
                b"mfra" => drop(self.take_scanned_bytes()),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Fails if the input ended inside a box, or between a `moof` and its `mdat`.
    pub fn check_end(&self) -> Result<()> {
        if self.has_moof || self.buffer.len() > self.scanned_bytes {
            return Err(CmafError::Truncated);
        }
        Ok(())
    }

    fn check_box(&self, header: &BoxHeader, end: usize) -> Result<()> {
        if !header.kind.iter().all(u8::is_ascii_alphanumeric) {
            return Err(CmafError::InvalidBoxHeader);
        }
        if matches!(
            (&header.kind, self.has_moof),
            (b"mdat", false) | (b"moov" | b"moof" | b"mfra", true)
        ) {
            return Err(CmafError::UnexpectedBox(
                header.kind.escape_ascii().to_string(),
            ));
        }
        let (object, limit_bytes) = match &header.kind {
            b"ftyp" | b"moov" => ("the initialization section", MAX_INIT_BYTES),
            b"moof" | b"mdat" => ("a fragment", MAX_FRAGMENT_BYTES),
            _ if end > MAX_FRAGMENT_BYTES => return Err(CmafError::InvalidBoxHeader),
            _ => return Ok(()),
        };
        if end > limit_bytes {
            return Err(CmafError::TooLarge {
                object,
                limit_bytes,
            });
        }
        Ok(())
    }

    fn take_scanned_bytes(&mut self) -> Bytes {
        self.has_moof = false;
        self.buffer
            .split_to(std::mem::take(&mut self.scanned_bytes))
            .freeze()
    }
}
