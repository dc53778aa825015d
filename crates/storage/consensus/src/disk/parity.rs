//! The last frame of a snapshot's file, from which one corrupt range of that file can be restored.
//!
//! The frames and the parity block together are divided into stripes of the block's length, whose XOR
//! is zero. After a corruption, that XOR is the error. The frames' checksums show where it belongs.

use livetier_encoding::{append_frame, take_frame};

use super::scrub::has_valid_frames;

/// Begins the body of the parity frame.
const MAGIC: &[u8] = b"parity.v4";
/// The frame's length and checksum, and [`MAGIC`].
const HEADER_BYTES: usize = 16 + MAGIC.len();
/// A corrupt range can have half the length of the parity block, and so at least one sector of 4 KiB.
const MIN_PARITY_BYTES: usize = 8 << 10;
/// The bytes of a large file's frames for each byte of parity.
const STRIPE_COUNT: usize = 16;

/// Returns the size of a file with `frame_bytes` and their parity.
pub(super) fn compute_stored_bytes(frame_bytes: usize) -> usize {
    frame_bytes + HEADER_BYTES + compute_parity_bytes(frame_bytes)
}

pub(super) fn append_parity(mut frames: Vec<u8>) -> Vec<u8> {
    let length = compute_parity_bytes(frames.len());
    let mut parity = fold_stripes(&frames, length);
    parity.rotate_left(frames.len() % length);
    append_frame(&[MAGIC, &parity].concat(), &mut frames);
    frames
}

/// Returns the frames of `stored` without the parity. A file that has none, or that cannot be
/// restored, is returned as it is.
pub(super) fn restore_frames(mut stored: Vec<u8>) -> Vec<u8> {
    let coded_bytes = stored.len().saturating_sub(HEADER_BYTES);
    let length = MIN_PARITY_BYTES.max(coded_bytes / (STRIPE_COUNT + 1));
    let Some(frame_bytes) = coded_bytes.checked_sub(length) else {
        return stored;
    };
    if has_valid_frames(&stored) {
        if take_frame(&mut &stored[frame_bytes..]).is_some_and(|body| body.starts_with(MAGIC)) {
            stored.truncate(frame_bytes);
        }
        return stored;
    }
    let mut coded = [&stored[..frame_bytes], &stored[stored.len() - length..]].concat();
    let error = fold_stripes(&coded, length);
    for start in (0..=frame_bytes).step_by(length / 2).chain([frame_bytes]) {
        let toggle_error = |coded: &mut [u8]| {
            (start..start + length).for_each(|offset| coded[offset] ^= error[offset % length]);
        };
        toggle_error(&mut coded);
        if has_valid_frames(&coded[..frame_bytes]) {
            tracing::warn!("a file of the snapshot is corrupt, and is restored from its parity");
            coded.truncate(frame_bytes);
            return coded;
        }
        toggle_error(&mut coded);
    }
    stored
}

fn compute_parity_bytes(frame_bytes: usize) -> usize {
    MIN_PARITY_BYTES.max(frame_bytes / STRIPE_COUNT)
}

/// Returns the XOR of the stripes of `bytes`.
fn fold_stripes(bytes: &[u8], stripe_bytes: usize) -> Vec<u8> {
    let mut sum = vec![0; stripe_bytes];
    for stripe in bytes.chunks(stripe_bytes) {
        (sum.iter_mut().zip(stripe)).for_each(|(sum, byte)| *sum ^= byte);
    }
    sum
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_range_of_one_sector_is_restored(
            lengths in prop::collection::vec(prop_oneof![0..100usize, 0..100_000usize], 1..6),
            start: Index,
            corrupt_bytes in prop::collection::vec(any::<u8>(), 0..=4096),
        ) {
            let mut frames = Vec::new();
            for length in lengths {
                append_frame(&Vec::from_iter((0..length).map(|index| (index % 251) as u8)), &mut frames);
            }
            prop_assert!(restore_frames(frames.clone()) == frames);
            let mut stored = append_parity(frames.clone());
            prop_assert_eq!(stored.len(), compute_stored_bytes(frames.len()));
            let start = start.index(stored.len());
            (stored[start..].iter_mut().zip(corrupt_bytes)).for_each(|(byte, corrupt)| *byte = corrupt);
            prop_assert!(restore_frames(stored) == frames);
        }
    }
}
