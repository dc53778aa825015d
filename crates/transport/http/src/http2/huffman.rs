//! Decodes the Huffman code of RFC 7541, appendix B.
//!
//! Tokens and CMCD make every request's path a few hundred unique bytes, so this is the largest
//! cost of parsing a request. One table lookup yields up to two symbols.

use std::sync::LazyLock;

use super::hpack::CompressionError;

/// Most lowercase letters and digits have codes of 5 or 6 bits, so this width covers their pairs. A
/// wider table is slower in a running server: see `journal/edge-playlists.md`.
const LOOKUP_BITS: u32 = 12;
const MAX_CODE_BITS: u32 = 30;
const MIN_CODE_BITS: usize = 5;

/// Decodes `input` into `buffer`, and returns the decoded part of it.
pub fn decode<'a>(input: &[u8], buffer: &'a mut Vec<u8>) -> Result<&'a [u8], CompressionError> {
    let tables = &*TABLES;
    let total_bits = input.len() * 8;
    // A lookup always writes two bytes, even if it yields one symbol.
    buffer.resize(buffer.len().max(total_bits / MIN_CODE_BITS + 2), 0);
    let output = buffer.as_mut_slice();
    let (mut position, mut length) = (0, 0);
    while position < total_bits {
        let mut window = load_window(input, position);
        let start_position = position;
        // A window has at least 57 bits, which is enough for four lookups.
        for _ in 0..4 {
            let pair = tables.pairs[(window >> (64 - LOOKUP_BITS)) as usize];
            if position + usize::from(pair.bit_count) > total_bits {
                break;
            }
            output[length..length + 2].copy_from_slice(&pair.symbols);
            length += usize::from(pair.symbol_count);
            position += usize::from(pair.bit_count);
            window <<= pair.bit_count;
        }
        if position > start_position {
            continue;
        }
        // Section 5.2: padding is at most 7 bits, all ones.
        if window >> 56 == 0xff && total_bits - position < 8 {
            break;
        }
        let code = find_code(&tables.codes, (window >> (64 - MAX_CODE_BITS)) as u32);
        position += usize::from(code.bit_count);
        // Symbol 256 is EOS, which must not appear.
        output[length] = u8::try_from(code.symbol)
            .ok()
            .filter(|_| position <= total_bits)
            .ok_or(CompressionError)?;
        length += 1;
    }
    Ok(&output[..length])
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
struct Pair {
    symbols: [u8; 2],
    symbol_count: u8,
    bit_count: u8,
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

/// Returns the bits of `input` from bit `position` on, left-aligned, with ones after its end.
fn load_window(input: &[u8], position: usize) -> u64 {
    let rest = &input[position / 8..];
    let bytes = rest
        .first_chunk()
        .copied()
        .unwrap_or_else(|| std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0xff)));
    u64::from_be_bytes(bytes) << (position % 8)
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
