//! Times AES-128-GCM of one write by the alignment of its source and destination, and by its record layout.
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::{mem::ManuallyDrop, time::Instant};

fn main() {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    let (source, mut output) = (vec![1u8; 4 << 20], vec![1u8; 2 << 20]);
    let source = &source[source.as_ptr().align_offset(4096)..];
    let output = output
        .as_mut_ptr()
        .wrapping_add(output.as_ptr().align_offset(4096));
    // Source offset, output offset, output stride, record length, length of the second slice, write count per cycle.
    let variants = [
        (16, 5, 16406, 16375, 10, 5),
        (16, 5, 16406, 16375, 10, 1),
        (16, 5, 16406, 16375, 10, 20),
        (16, 5, 16399, 16368, 10, 5),
        (16, 0, 16448, 16368, 10, 5),
        (0, 5, 16399, 16320, 10, 5),
        (0, 0, 16448, 16320, 10, 5),
        (0, 0, 16448, 16128, 10, 5),
        (0, 0, 16448, 16384, 0, 5),
        (0, 0, 0, 16384, 0, 5),
    ];
    let mut times = vec![Vec::new(); variants.len()];
    for _ in 0..101 {
        for (&(source_offset, offset, stride, length, extra, cycle), times) in
            variants.iter().zip(&mut times)
        {
            let start = Instant::now();
            for write in 0..200 {
                for record in 0..10 {
                    let input =
                        &source[source_offset + (write % cycle * 10 + record) * length..][..length];
                    // SAFETY: the buffer has 20,000 bytes at each offset, and is never freed through `sink`.
                    let mut sink = ManuallyDrop::new(unsafe {
                        Vec::from_raw_parts(output.add(offset + record * stride), 0, 20_000)
                    });
                    let nonce = Nonce::assume_unique_for_key([0; 12]);
                    key.seal_out_of_place_append(
                        nonce,
                        Aad::from([0; 5]),
                        input,
                        &[0; 10][..extra],
                        &mut sink,
                    )
                    .unwrap();
                }
            }
            times.push(start.elapsed().as_secs_f64() * 1e6 / 200.0 * 16_000.0 / length as f64);
        }
    }
    for (variant, mut times) in variants.into_iter().zip(times) {
        times.sort_by(f64::total_cmp);
        println!(
            "{variant:?}: least {:.1}, median {:.1} µs per 160 kB",
            times[0], times[50]
        );
    }
}
