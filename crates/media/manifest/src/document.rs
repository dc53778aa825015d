//! Text that is compressed in fragments, so that an unchanged fragment is never compressed again.

use std::{
    cell::RefCell,
    sync::{Arc, OnceLock},
};

use brotli::enc::BrotliEncoderParams;
use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use parking_lot::Mutex;

/// RFC 1952: DEFLATE, no flags, no modification time, unknown operating system.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// RFC 1951: an empty final block with fixed codes.
const FINAL_BLOCK: [u8; 2] = [0x03, 0x00];
/// RFC 7932: a window of 2^16 bytes, and an empty metadata block that ends on a byte boundary.
const BROTLI_HEADER: &[u8] = &[0x0c];
const BROTLI_WINDOW_BITS: i32 = 16;
/// RFC 7932: an empty last meta-block.
const BROTLI_TRAILER: &[u8] = &[0x03];
/// One for each start of a 2-hour window, and as many for the latest versions.
const RECENT_FRAGMENT_COUNT: usize = 40;

/// An HTTP content coding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Encoding {
    Identity,
    Gzip,
    Brotli,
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
    meta_blocks: OnceLock<Bytes>,
}

/// The fragments that were last used, oldest first. Playlists with the same text share its compression.
#[derive(Debug, Default)]
pub(crate) struct RecentFragments(Mutex<Vec<Arc<Fragment>>>);

#[derive(Debug)]
struct CompressedText {
    blocks: Bytes,
    checksum: crc32fast::Hasher,
}

impl Encoding {
    /// Returns the value of `Content-Encoding`.
    pub fn get_name(self) -> Option<&'static str> {
        match self {
            Self::Identity => None,
            Self::Gzip => Some("gzip"),
            Self::Brotli => Some("br"),
        }
    }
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
            Encoding::Brotli => {
                let chunks = self.fragments.iter().map(|fragment| {
                    (fragment
                        .meta_blocks
                        .get_or_init(|| compress_brotli(&fragment.text)))
                    .clone()
                });
                let header = std::iter::once(BROTLI_HEADER.into());
                header
                    .chain(chunks)
                    .chain([BROTLI_TRAILER.into()])
                    .collect()
            }
        }
    }

    /// Like `Document::from(text)`, but shares the compression with this thread's recent equal texts.
    pub fn from_repeated_text(text: String) -> Self {
        thread_local! {
            static FRAGMENTS: RecentFragments = RecentFragments::default();
        }
        Self::from_fragments(vec![
            FRAGMENTS.with(|fragments| fragments.get_or_insert(text)),
        ])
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
            meta_blocks: OnceLock::new(),
        })
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.text).expect("a fragment is created from a string")
    }

    pub fn len(&self) -> usize {
        self.text.len()
    }

    /// Creates a fragment for a single response. It is stored without compression (RFC 1951, section
    /// 3.2.4, and RFC 7932, section 9.2), because compressing a short text costs more than sending it.
    pub fn new_stored(text: String) -> Arc<Self> {
        let mut blocks = Vec::with_capacity(text.len() + 5);
        let mut meta_blocks = Vec::with_capacity(text.len() + 3);
        for block in text.as_bytes().chunks(u16::MAX.into()) {
            let length = block.len() as u16;
            blocks.push(0);
            blocks.extend([length, !length].map(u16::to_le_bytes).as_flattened());
            blocks.extend(block);
            // ISLAST is 0, MLEN has 4 nibbles, and ISUNCOMPRESSED is 1.
            meta_blocks.extend(&(u32::from(length - 1) << 3 | 1 << 19).to_le_bytes()[..3]);
            meta_blocks.extend(block);
        }
        let compressed = CompressedText::new(blocks, text.as_bytes()).into();
        Arc::new(Self {
            text: text.into(),
            compressed,
            meta_blocks: Bytes::from(meta_blocks).into(),
        })
    }
}

impl RecentFragments {
    pub fn get_or_insert(&self, text: String) -> Arc<Fragment> {
        let mut fragments = self.0.lock();
        let fragment = match fragments.iter().rposition(|fragment| fragment.text == text) {
            Some(index) => fragments.remove(index),
            None => Fragment::new(text),
        };
        if fragments.len() == RECENT_FRAGMENT_COUNT {
            fragments.remove(0);
        }
        fragments.push(fragment.clone());
        fragment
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

/// Returns Brotli meta-blocks that refer to nothing outside `text` and end on a byte boundary.
fn compress_brotli(mut text: &[u8]) -> Bytes {
    let mut parameters = BrotliEncoderParams {
        quality: 5,
        lgwin: BROTLI_WINDOW_BITS,
        catable: true,
        bare_stream: true,
        ..Default::default()
    };
    // With this window the library keeps its default table of 32 MiB, whose page faults take 10 times as
    // long as the compression. This one has 64 KiB. See `journal/match-capacity.md`.
    (parameters.hasher.bucket_bits, parameters.hasher.block_bits) = (11, 3);
    let mut meta_blocks = Vec::new();
    brotli::BrotliCompress(&mut text, &mut meta_blocks, &parameters)
        .expect("neither a slice nor a vector fails");
    meta_blocks.shrink_to_fit();
    meta_blocks.into()
}
