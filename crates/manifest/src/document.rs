//! Text that is compressed in fragments, so that an unchanged fragment is never compressed again.

use std::{
    cell::RefCell,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};

/// RFC 1952: DEFLATE, no flags, no modification time, unknown operating system.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// RFC 1951: an empty final block with fixed codes.
const FINAL_BLOCK: [u8; 2] = [0x03, 0x00];

/// An HTTP content coding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Encoding {
    Identity,
    Gzip,
}

/// A rendered document. Its gzip form is one member, built on first use.
#[derive(Debug)]
pub struct Document {
    fragments: Vec<Arc<Fragment>>,
    gzip_chunks: OnceLock<Vec<Bytes>>,
}

/// A run of text whose compressed form refers to nothing outside it and ends on a byte boundary.
#[derive(Debug)]
pub(crate) struct Fragment {
    text: Bytes,
    compressed: OnceLock<CompressedText>,
}

#[derive(Debug)]
struct CompressedText {
    blocks: Bytes,
    checksum: crc32fast::Hasher,
}

impl Document {
    /// Returns the chunks that, joined in order, are the response body.
    pub fn to_chunks(&self, encoding: Encoding) -> Vec<Bytes> {
        match encoding {
            Encoding::Identity => self
                .fragments
                .iter()
                .map(|fragment| fragment.text.clone())
                .collect(),
            Encoding::Gzip => self.gzip_chunks.get_or_init(|| self.encode_gzip()).clone(),
        }
    }

    pub(crate) fn from_fragments(fragments: Vec<Arc<Fragment>>) -> Self {
        Self {
            fragments,
            gzip_chunks: OnceLock::new(),
        }
    }

    fn encode_gzip(&self) -> Vec<Bytes> {
        let (mut chunks, checksum) = collect_blocks(&self.fragments);
        let length: usize = self
            .fragments
            .iter()
            .map(|fragment| fragment.text.len())
            .sum();
        if let Some(first) = chunks.first_mut() {
            *first = [&GZIP_HEADER, &first[..]].concat().into();
        }
        if let Some(last) = chunks.last_mut() {
            let trailer = [checksum.finalize(), length as u32].map(u32::to_le_bytes);
            *last = [&last[..], &FINAL_BLOCK, trailer.as_flattened()]
                .concat()
                .into();
        }
        chunks
    }
}

impl From<String> for Document {
    fn from(text: String) -> Self {
        Self::from_fragments(vec![Fragment::new(text)])
    }
}

impl Fragment {
    pub fn new(text: String) -> Arc<Self> {
        Arc::new(Self {
            text: text.into(),
            compressed: OnceLock::new(),
        })
    }

    /// Creates a fragment for a single response. Its gzip form has stored blocks (RFC 1951, section
    /// 3.2.4), because compressing a short text costs more than sending it.
    pub fn new_stored(text: String) -> Arc<Self> {
        let mut blocks = Vec::with_capacity(text.len() + 5);
        for block in text.as_bytes().chunks(u16::MAX.into()) {
            let length = block.len() as u16;
            blocks.push(0);
            blocks.extend([length, !length].map(u16::to_le_bytes).as_flattened());
            blocks.extend(block);
        }
        let compressed = CompressedText::new(blocks, text.as_bytes()).into();
        Arc::new(Self {
            text: text.into(),
            compressed,
        })
    }

    /// Concatenates `fragments`, and reuses their compressed forms.
    pub fn join(fragments: &[Arc<Self>]) -> Arc<Self> {
        let texts: Vec<&[u8]> = fragments
            .iter()
            .map(|fragment| &fragment.text[..])
            .collect();
        let (blocks, checksum) = collect_blocks(fragments);
        let compressed = CompressedText {
            blocks: blocks.concat().into(),
            checksum,
        };
        Arc::new(Self {
            text: texts.concat().into(),
            compressed: compressed.into(),
        })
    }
}

impl CompressedText {
    fn new(blocks: Vec<u8>, text: &[u8]) -> Self {
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(text);
        Self {
            blocks: blocks.into(),
            checksum,
        }
    }
}

fn collect_blocks(fragments: &[Arc<Fragment>]) -> (Vec<Bytes>, crc32fast::Hasher) {
    let mut checksum = crc32fast::Hasher::new();
    let blocks = fragments.iter().map(|fragment| {
        let compressed = fragment
            .compressed
            .get_or_init(|| compress_text(&fragment.text));
        checksum.combine(&compressed.checksum);
        compressed.blocks.clone()
    });
    (blocks.collect(), checksum)
}

fn compress_text(text: &[u8]) -> CompressedText {
    thread_local! {
        // Allocating a compressor costs more than compressing a playlist.
        static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(6), false));
    }
    // The capacity exceeds the worst expansion of DEFLATE, so one call consumes all of `text`.
    let mut blocks = Vec::with_capacity(text.len() + text.len() / 4 + 128);
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.reset();
        compressor
            .compress_vec(text, &mut blocks, FlushCompress::Sync)
            .expect("a compressor that was just reset accepts any input");
    });
    blocks.shrink_to_fit();
    CompressedText::new(blocks, text)
}
