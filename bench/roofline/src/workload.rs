//! The response sizes and the record format that server and client share.

use std::{net::TcpStream, time::Duration};

use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};

pub const PART_INTERVAL: Duration = Duration::from_micros(333_333);
pub const PARTS_PER_SEGMENT: usize = 6;
/// Four compressed HTTP/2 requests.
pub const REQUEST_BYTES: usize = 256;
pub const RECORD_BYTES: usize = 16 << 10;
pub const TAG_BYTES: usize = 16;

/// The video bitrates of 20 viewers of the reference audience, in kbit/s.
const VIDEO_KBITS: [u32; 20] = [
    400, 800, 800, 1600, 1600, 1600, 3000, 3000, 3000, 3000, 3000, 3000, 5000, 5000, 5000, 5000,
    5000, 8000, 8000, 8000,
];
const AUDIO_KBITS: f64 = 128.0;
/// Two compressed delta playlists.
const PLAYLIST_BYTES: usize = 1200;

/// One end of a viewer's connection.
pub struct Viewer {
    pub socket: TcpStream,
    pub key: LessSafeKey,
    record_count: u64,
    response_sizes: [usize; PARTS_PER_SEGMENT],
}

impl Viewer {
    pub fn new(socket: TcpStream, index: usize, size_scale: f64) -> Self {
        // The second term gives every thread the same mix, whatever the number of threads.
        let video_kbits = VIDEO_KBITS[(index + index / VIDEO_KBITS.len()) % VIDEO_KBITS.len()];
        let response_sizes = std::array::from_fn(|part| {
            let kbits = f64::from(video_kbits) * if part == 0 { 2.0 } else { 0.8 } + AUDIO_KBITS;
            (kbits * 125.0 * PART_INTERVAL.as_secs_f64() * size_scale) as usize + PLAYLIST_BYTES
        });
        let key = UnboundKey::new(&AES_128_GCM, &(index as u128).to_le_bytes())
            .expect("the key has 16 bytes");
        Self {
            socket,
            key: LessSafeKey::new(key),
            record_count: 0,
            response_sizes,
        }
    }

    /// Returns the plaintext bytes that the viewer is owed in part interval `interval`.
    pub fn get_response_size(&self, interval: usize) -> usize {
        self.response_sizes[interval % PARTS_PER_SEGMENT]
    }

    pub fn advance_nonce(&mut self) -> Nonce {
        self.record_count += 1;
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.record_count.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}
