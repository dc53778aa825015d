//! Times AES-128-GCM from a shared source into a write buffer, in three libraries.
//! `OPENSSL_ia32cap=:~0x10000` hides AVX-512 from aws-lc-rs, as on an AMD Zen 3.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::time::Instant;

const RECORD_BYTES: usize = 16_368;
const WRITE_BYTES: usize = 10 * RECORD_BYTES;
const WRITE_COUNT: usize = 200;

type Seal<'a> = &'a dyn Fn(&[u8], &mut Vec<u8>);

fn main() {
    use aws_lc_rs::aead as aws;
    use ring::aead;
    let aws_key = aws::LessSafeKey::new(aws::UnboundKey::new(&aws::AES_128_GCM, &[1; 16]).unwrap());
    let ring_key =
        aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_128_GCM, &[1; 16]).unwrap());
    let graviola_key = graviola::aead::AesGcm::new(&[1; 16]);
    let libraries: [(&str, Seal); 3] = [
        ("aws-lc-rs", &|record, output| {
            let nonce = aws::Nonce::assume_unique_for_key([0; 12]);
            aws_key
                .seal_out_of_place_append(nonce, aws::Aad::from([0; 5]), record, &[0; 10], output)
                .unwrap();
        }),
        ("ring", &|record, output| {
            let nonce = aead::Nonce::assume_unique_for_key([0; 12]);
            let tag = ring_key.seal_in_place_separate_tag(
                nonce,
                aead::Aad::from([0; 5]),
                append_record(record, output),
            );
            output.extend_from_slice(tag.unwrap().as_ref());
        }),
        ("graviola", &|record, output| {
            let mut tag = [0; 16];
            graviola_key.encrypt(&[0; 12], &[0; 5], append_record(record, output), &mut tag);
            output.extend_from_slice(&tag);
        }),
    ];
    for source_bytes in [1 << 20, 512 << 20] {
        let source = vec![1; source_bytes];
        for (name, seal) in libraries {
            for prefetched_lines in [0, 1, 8, 64] {
                let time_us = measure_write(&source, prefetched_lines, seal);
                println!(
                    "{name}, {source_bytes} B, {prefetched_lines} lines per page: {time_us:.1} µs"
                );
            }
        }
    }
}

fn append_record<'a>(record: &[u8], output: &'a mut Vec<u8>) -> &'a mut [u8] {
    let start = output.len();
    output.extend_from_slice(record);
    output.extend_from_slice(&[0; 10]);
    &mut output[start..]
}

/// Returns the median time of one write, if each record prefetches the start of the next one's pages.
fn measure_write(source: &[u8], prefetched_lines: usize, seal: Seal) -> f64 {
    let mut output = Vec::new();
    let mut writes = source.chunks_exact(WRITE_BYTES).cycle();
    let mut times: [_; 31] = std::array::from_fn(|_| {
        let start = Instant::now();
        for write in writes.by_ref().take(WRITE_COUNT) {
            output.clear();
            let mut records = write.chunks(RECORD_BYTES).peekable();
            while let Some(record) = records.next() {
                let pages = records
                    .peek()
                    .into_iter()
                    .flat_map(|next| next.chunks(4096));
                for line in pages.flat_map(|page| page.chunks(64).take(prefetched_lines)) {
                    // SAFETY: a prefetch accepts any address.
                    unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) };
                }
                output.extend_from_slice(&[0; 5]);
                seal(record, &mut output);
            }
        }
        start.elapsed()
    });
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e6 / WRITE_COUNT as f64
}
