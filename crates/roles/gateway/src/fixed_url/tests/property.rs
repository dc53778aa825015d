//! Random restarts, second encoders, bursts, delays and repetitions.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::driver::{Encoder, Upload, deliver_uploads, format_outcomes, list_uploads};

/// No request is lost, so each one that another run could have sent meets that run's own.
fn create_uploads(seed: u64) -> Vec<Upload> {
    let mut random = StdRng::seed_from_u64(seed);
    let (has_manifest, fragments_per_segment) =
        (random.random(), [1, 5][random.random_range(0..2)]);
    let mut start_ms = 0;
    let encoders = ['a', 'b', 'c'].map(|name| {
        let segment_count = random.random_range(1..10);
        let burst_ms = if random.random_bool(0.3) {
            random.random_range(0..9000)
        } else {
            0
        };
        let encoder = Encoder {
            has_manifest,
            fragments_per_segment,
            burst_ms,
            ..Encoder::new(name, start_ms, segment_count)
        };
        start_ms += match random.random_bool(0.7) {
            true => 2000 * segment_count + random.random_range(0..3000),
            false => random.random_range(0..2000 * segment_count),
        };
        encoder
    });
    let mut uploads = list_uploads(&encoders);
    for index in 0..uploads.len() {
        let mut upload = uploads[index].clone();
        if upload.segment.is_some() && random.random_bool(0.1) {
            upload.hold_until(upload.get_start_ms() + random.random_range(0..1500));
            match random.random() {
                true => uploads[index] = upload,
                false => uploads.push(upload),
            }
        }
    }
    uploads
}

/// `LIVETIER_SEED_COUNT` sets the number of seeds.
#[test]
fn no_segment_gets_the_section_of_another_encoder() {
    let seed_count = std::env::var("LIVETIER_SEED_COUNT").map_or(500, |text| text.parse().unwrap());
    let (mut failures, mut request_count, mut refusal_count) = (Vec::new(), 0, 0);
    for seed in 0..seed_count {
        let (outcomes, _) = deliver_uploads(create_uploads(seed), 0..0);
        let text = format_outcomes(&outcomes, "video");
        request_count += outcomes.len();
        refusal_count += outcomes
            .iter()
            .filter(|outcome| outcome.result.is_err())
            .count();
        if text.contains('!') {
            failures.push(format!("seed={seed}: {text}"));
        }
    }
    println!("{refusal_count} of {request_count} requests were refused");
    assert!(
        failures.is_empty(),
        "{} of {seed_count} seeds fail:\n{}",
        failures.len(),
        failures.join("\n")
    );
    assert!(10 * refusal_count < request_count);
}
