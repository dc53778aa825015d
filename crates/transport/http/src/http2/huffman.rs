//! Decodes the Huffman code of RFC 7541, appendix B.
//!
//! Tokens and CMCD make every request's path a few hundred unique bytes, so this is the largest
//! cost of parsing a request. One table lookup yields up to two symbols.

use std::sync::LazyLock;

use super::hpack::CompressionError;
use crate::prefetch::prefetch_value;

/// Most lowercase letters and digits have codes of 5 or 6 bits, so this width covers their pairs. A
/// wider table is slower in a running server: see `journal/edge-playlists.md`.
const LOOKUP_BITS: u32 = 12;
const MAX_CODE_BITS: u32 = 30;
const MIN_CODE_BITS: usize = 5;
/// The most symbols from the four lookups that one refill allows.
const GROUP_BYTES: usize = 8;

/// Decodes `input` into `buffer`, and returns the decoded part of it.
pub fn decode<'a>(input: &[u8], buffer: &'a mut Vec<u8>) -> Result<&'a [u8], CompressionError> {
    let tables = &*TABLES;
    let total_bits = input.len() * 8;
    // One symbol may end after the input, and a lookup always writes two bytes.
    let max_length = total_bits / MIN_CODE_BITS + 1 + 2 * GROUP_BYTES;
    buffer.resize(buffer.len().max(max_length), 0);
    let output = buffer.as_mut_slice();
    let (mut reader, mut length) = (BitReader::default(), 0);
    loop {
        reader.refill_window(input);
        let group = &mut output[length..length + 2 * GROUP_BYTES];
        let mut group_length = 0;
        // At a longer code, and at the ones after the input, a lookup consumes nothing.
        for _ in 0..GROUP_BYTES / 2 {
            let pair = tables.pairs[(reader.window >> (64 - LOOKUP_BITS)) as usize];
            group[group_length % GROUP_BYTES..][..2].copy_from_slice(&pair.symbols);
            group_length += usize::from(pair.symbol_count);
            reader.consume_bits(pair.bit_count);
        }
        length += group_length;
        if group_length > 0 {
            continue;
        }
        let remaining_bits =
            (total_bits.checked_sub(reader.get_position())).ok_or(CompressionError)?;
        // Section 5.2: padding is at most 7 bits, all ones.
        if reader.window >> 56 == 0xff && remaining_bits < 8 {
            return Ok(&output[..length]);
        }
        let code = find_code(
            &tables.codes,
            (reader.window >> (64 - MAX_CODE_BITS)) as u32,
        );
        reader.consume_bits(code.bit_count);
        // Symbol 256 is EOS, which must not appear.
        output[length] = u8::try_from(code.symbol).map_err(|_| CompressionError)?;
        length += 1;
    }
}

/// Each lookup depends on the previous one, and a large write evicts the table from the cache.
pub fn prefetch_table() {
    prefetch_value(&TABLES.pairs);
}

/// Reads the bits of an input, followed by ones. The address of a refill does not depend on the lookups
/// just before it, so the processor overlaps them.
#[derive(Default)]
struct BitReader {
    /// The next bits, left-aligned.
    window: u64,
    bit_count: usize,
    /// The index of the first byte that `bit_count` does not include.
    byte_index: usize,
}

impl BitReader {
    /// Raises `bit_count` to at least 56.
    fn refill_window(&mut self, input: &[u8]) {
        let rest = input.get(self.byte_index..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&bytes) => u64::from_be_bytes(bytes),
            None => {
                (rest.iter().rev()).fold(u64::MAX, |word, &byte| word >> 8 | u64::from(byte) << 56)
            }
        };
        self.window |= word >> self.bit_count;
        self.byte_index += (63 - self.bit_count) / 8;
        self.bit_count |= 56;
    }

    fn consume_bits(&mut self, count: u8) {
        self.window <<= count;
        self.bit_count -= usize::from(count);
    }

    fn get_position(&self) -> usize {
        8 * self.byte_index - self.bit_count
    }
}

struct Tables {
    /// Sorted by `bits`.
    codes: Vec<Code>,
    pairs: [Pair; 1 << LOOKUP_BITS],
}

#[derive(Clone, Copy)]
struct Code {
    /// Left-aligned in [`MAX_CODE_BITS`] bits.
    bits: u32,
    bit_count: u8,
    symbol: u16,
}

/// The symbols, two at most, whose codes fit entirely in [`LOOKUP_BITS`] bits.
#[derive(Clone, Copy, Default)]
#[repr(C, align(4))]
struct Pair {
    /// It is first, so that the shift for the next lookup need not extract it.
    bit_count: u8,
    symbol_count: u8,
    symbols: [u8; 2],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let codes = build_codes();
    Tables {
        pairs: std::array::from_fn(|prefix| build_pair(&codes, prefix as u32)),
        codes,
    }
});

/// The code is canonical: codes count up in the order of their lengths and then their symbols.
fn build_codes() -> Vec<Code> {
    let mut codes: Vec<_> = (0..)
        .zip(CODE_LENGTHS)
        .map(|(symbol, bit_count)| Code {
            bits: 0,
            bit_count,
            symbol,
        })
        .collect();
    codes.sort_by_key(|code| code.bit_count);
    let mut next_bits = 0;
    for code in &mut codes {
        code.bits = next_bits;
        next_bits += 1 << (MAX_CODE_BITS - u32::from(code.bit_count));
    }
    codes
}

fn build_pair(codes: &[Code], prefix: u32) -> Pair {
    let mut pair = Pair::default();
    for symbol in &mut pair.symbols {
        let rest = (prefix << pair.bit_count) % (1 << LOOKUP_BITS);
        let code = find_code(codes, rest << (MAX_CODE_BITS - LOOKUP_BITS));
        if u32::from(pair.bit_count + code.bit_count) > LOOKUP_BITS {
            break;
        }
        *symbol = code.symbol as u8;
        pair.symbol_count += 1;
        pair.bit_count += code.bit_count;
    }
    pair
}

/// Returns the code that is a prefix of `bits`. The first code is all zeros, so there is one.
fn find_code(codes: &[Code], bits: u32) -> Code {
    codes[codes.partition_point(|code| code.bits <= bits) - 1]
}

/// The length of each symbol's code, in bits.
const CODE_LENGTHS: [u8; 257] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5,
    5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6,
    6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22,
    23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22,
    21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20,
    22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19,
    21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22,
    22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26, 30,
];
