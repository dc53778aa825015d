//! A seekable pseudorandom byte sequence that can be compared at memory speed.
//!
//! Each block is one fixed random table, XORed with a 64-bit mask derived from the key and the block
//! number. The table stays in the L1 cache, so a comparison costs two loads and two XORs per vector.
//! General-purpose compressors find no redundancy in it. It is not cryptographic.

const BLOCK_BYTES: usize = 2048;
static TABLE: [u8; BLOCK_BYTES] = create_table();

/// Writes the sequence of `key` from `offset` on into `output`.
pub(crate) fn fill_bytes(key: u64, mut offset: usize, mut output: &mut [u8]) {
    while !output.is_empty() {
        let (table, mask) = locate_block(key, offset, output.len());
        let (block, rest) = output.split_at_mut(table.len());
        let (words, tail) = block.as_chunks_mut::<8>();
        let (table_words, table_tail) = table.as_chunks::<8>();
        for (word, table_word) in words.iter_mut().zip(table_words) {
            *word = (u64::from_le_bytes(*table_word) ^ mask).to_le_bytes();
        }
        for (byte, expected) in tail.iter_mut().zip(mask_tail(table_tail, mask)) {
            *byte = expected;
        }
        offset += table.len();
        output = rest;
    }
}

/// Whether `input` equals the sequence of `key` from `offset` on.
pub(crate) fn matches_bytes(key: u64, mut offset: usize, mut input: &[u8]) -> bool {
    let mut difference = 0;
    while !input.is_empty() {
        let (table, mask) = locate_block(key, offset, input.len());
        let (block, rest) = input.split_at(table.len());
        let (words, tail) = block.as_chunks::<8>();
        let (table_words, table_tail) = table.as_chunks::<8>();
        for (word, table_word) in words.iter().zip(table_words) {
            difference |= u64::from_le_bytes(*word) ^ u64::from_le_bytes(*table_word) ^ mask;
        }
        for (byte, expected) in tail.iter().zip(mask_tail(table_tail, mask)) {
            difference |= u64::from(byte ^ expected);
        }
        offset += table.len();
        input = rest;
    }
    difference == 0
}

/// Returns at most `length` table bytes from `offset` on, and their mask aligned to `offset`.
fn locate_block(key: u64, offset: usize, length: usize) -> (&'static [u8], u64) {
    let table = &TABLE[offset % BLOCK_BYTES..];
    let mask = mix_bits(key.wrapping_add((offset / BLOCK_BYTES) as u64));
    (
        &table[..length.min(table.len())],
        mask.rotate_right(8 * (offset % 8) as u32),
    )
}

fn mask_tail(table: &[u8], mask: u64) -> impl Iterator<Item = u8> {
    let pairs = table.iter().zip(mask.to_le_bytes());
    pairs.map(|(byte, mask_byte)| byte ^ mask_byte)
}

/// The output function of SplitMix64.
const fn mix_bits(counter: u64) -> u64 {
    let value = counter.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

const fn create_table() -> [u8; BLOCK_BYTES] {
    let mut table = [0; BLOCK_BYTES];
    let mut index = 0;
    while index < BLOCK_BYTES {
        table[index] = mix_bits(index as u64 + 1) as u8;
        index += 1;
    }
    table
}
