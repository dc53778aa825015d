//! Measures the cost of listing, rendering and compressing one playlist update.
//!
//! Run it with `cargo run --release -p livetier-manifest --example update_cost`.

#[expect(dead_code, reason = "only the tests use the rest of the fixture")]
#[path = "../tests/documents/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use livetier_manifest::{Document, Encoding, Span};
use livetier_timeline::TrackId;

const UPDATE_COUNT: u32 = 300;

fn main() {
    println!("window_s delta coding  update_us      bytes | compressed whole: time_us      bytes");
    for window_s in [60, 7200, 86_400] {
        for is_delta in [true, false] {
            for encoding in [Encoding::Gzip, Encoding::Brotli] {
                measure_updates(window_s, is_delta, encoding);
            }
        }
    }
}

fn measure_updates(window_s: u32, is_delta: bool, encoding: Encoding) {
    let mut fixture = fixture::Fixture::new(&["v0"], window_s);
    fixture.publish_parts("v0", window_s as usize);
    let (mut durations, mut lengths) = ([Duration::ZERO; 2], [0; 2]);
    let compress = |document: &Document| {
        document
            .to_chunks(encoding)
            .iter()
            .map(|chunk| chunk.len())
            .sum::<usize>()
    };
    for _ in 0..UPDATE_COUNT {
        fixture.publish_parts("v0", 1);
        let started_at = Instant::now();
        let listing = fixture.extend_listing(0);
        let request = fixture::create_request(Span::Dvr, is_delta);
        let playlist = listing.get_playlist(listing.find_extent(TrackId(0), request).unwrap());
        lengths[0] = compress(&playlist);
        durations[0] += started_at.elapsed();

        let text = String::from_utf8(playlist.to_chunks(Encoding::Identity).concat()).unwrap();
        let started_at = Instant::now();
        lengths[1] = compress(&text.into());
        durations[1] += started_at.elapsed();
    }
    let [update_us, whole_us] = durations.map(|duration| (duration / UPDATE_COUNT).as_micros());
    println!(
        "{window_s:8} {is_delta:5} {:6} {update_us:10} {:10} | {whole_us:25} {:10}",
        encoding.get_name().unwrap_or_default(),
        lengths[0],
        lengths[1]
    );
}
