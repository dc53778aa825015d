//! Times each record of a write that follows a pause without vector instructions.
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use std::time::{Duration, Instant};

fn main() {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    let (source, mut output) = (vec![1u8; 163_750], Vec::new());
    for pause_us in [0, 5, 20, 60, 200, 0] {
        let mut times = [Duration::ZERO; 10];
        for _ in 0..5000 {
            let start = Instant::now();
            while start.elapsed() < Duration::from_micros(pause_us) {}
            output.clear();
            for (record, time) in source.chunks(16_375).zip(&mut times) {
                let (start, nonce) = (Instant::now(), Nonce::assume_unique_for_key([0; 12]));
                key.seal_out_of_place_append(
                    nonce,
                    Aad::from([0; 5]),
                    record,
                    &[0; 10],
                    &mut output,
                )
                .unwrap();
                *time += start.elapsed().min(Duration::from_micros(30));
            }
        }
        println!(
            "after {pause_us} µs: {:?} ns",
            times.map(|time| time.as_nanos() / 5000)
        );
    }
}
