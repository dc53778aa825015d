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

/// A restart with a burst, or a second encoder, on a machine that stalls the gateway and slows each encoder.
fn create_overloaded_uploads(seed: u64) -> Vec<Upload> {
    let mut random = StdRng::seed_from_u64(seed);
    let (has_manifest, is_restart) = (random.random(), random.random());
    let (first, second) = match is_restart {
        true => (
            Encoder::new('a', 0, 2),
            Encoder {
                burst_ms: random.random_range(4000..5000),
                ..Encoder::new('b', 4200, 8)
            },
        ),
        false => (
            Encoder::new('a', 0, 16),
            Encoder::new('b', random.random_range(3000..6000), 12),
        ),
    };
    let mut uploads = Vec::new();
    for encoder in [first, second] {
        // The encoder falls behind by up to a half of its running time, and then catches up.
        let (start_ms, slow_ms) = (encoder.start_ms, random.random_range(2000..10_000));
        let slowdown = if is_restart {
            0.0
        } else {
            random.random_range(0.0..0.5)
        };
        let mut own = Encoder {
            has_manifest,
            ..encoder
        }
        .list_uploads();
        for (time_ms, _) in own.iter_mut().flat_map(|upload| &mut upload.items) {
            let behind_ms = slow_ms - (*time_ms - start_ms - slow_ms).abs();
            *time_ms += (behind_ms.max(0) as f64 * slowdown) as i64;
        }
        uploads.extend(own);
    }
    let mut stall_ends_ms = vec![0];
    while let Some(&end_ms @ ..60_000) = stall_ends_ms.last() {
        stall_ends_ms.push(end_ms + random.random_range(20..900));
    }
    for (time_ms, _) in uploads.iter_mut().flat_map(|upload| &mut upload.items) {
        *time_ms = stall_ends_ms[stall_ends_ms.partition_point(|end_ms| end_ms < time_ms)];
    }
    uploads
}

#[test]
fn overloaded_machine_gives_no_segment_the_section_of_another_encoder() {
    let seed_count = std::env::var("LIVETIER_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    let texts = (0..seed_count).map(|seed| {
        let (outcomes, _) = deliver_uploads(create_overloaded_uploads(seed), 0..0);
        format!("seed={seed}: {}", format_outcomes(&outcomes, "video"))
    });
    let failures = Vec::from_iter(texts.filter(|text| text.contains('!')));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
