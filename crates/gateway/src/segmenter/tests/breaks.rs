//! Holes, restarts and jumps of the timestamps.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    MILLISECOND_US, SECOND_US,
    driver::Gateway,
    encoder::{Delivery, Encoder, convert_to_us},
    output::Output,
};

const TRACKS: [&str; 3] = ["v0", "v1", "a0"];

pub fn serve_encoders(encoders: &[Encoder]) -> Output {
    Gateway::with_definition()
        .serve_uploads(encoders.iter().flat_map(Encoder::list_uploads).collect())
}

/// Each track loses the fragments that start within its range of seconds.
fn serve_with_holes(duration_s: i64, holes: &[(&'static str, Range<i64>)]) -> Output {
    let mut uploads = Vec::new();
    for (track, seconds) in holes {
        for mut upload in Encoder::new(1, &[track], 0..duration_s).list_uploads() {
            upload.items.retain(|item| {
                item.samples.first().is_none_or(|sample| {
                    !seconds.contains(&(convert_to_us(sample.ticks) / SECOND_US))
                })
            });
            uploads.extend((!upload.items.is_empty()).then_some(upload));
        }
    }
    Gateway::with_definition()
        .serve_uploads(uploads)
        .check_samples()
}

/// All tracks run for 40 s, during which `track` restarts from time 0 at `restart_s`.
fn restart_one_track(track: &'static str, restart_s: i64) -> Vec<Encoder> {
    let others = Vec::from_iter(TRACKS.into_iter().filter(|other| *other != track));
    vec![
        Encoder::new(1, &others, 0..40),
        Encoder::new(1, &[track], 0..restart_s),
        Encoder::new(2, &[track], restart_s..40),
    ]
}

#[test]
fn tracks_that_resume_at_different_segments_share_one_period() {
    let output = serve_with_holes(26, &[("v0", 3..20), ("v1", 3..22), ("a0", 3..22)]);
    assert_eq!(output.list_segments("v0"), [vec![0, 1], vec![10, 11, 12]]);
    assert_eq!(output.list_segments("v1"), [vec![0, 1], vec![11, 12]]);
    assert_eq!(output.count_periods(), 2);
}

#[test]
fn hole_in_one_track_costs_no_other_media() {
    let output = serve_with_holes(10, &[("v0", 0..0), ("v1", 3..4)]).check_complete();
    assert_eq!(output.list_segments("v0"), [vec![0, 1, 2], vec![3, 4]]);
    assert_eq!(output.list_segments("v1"), output.list_segments("v0"));
}

#[test]
fn padded_track_rejoins_without_a_new_period() {
    let output = serve_with_holes(18, &[("v0", 0..0), ("v1", 4..13)]);
    assert_eq!(output.list_segments("v1"), [vec![0, 1, 7, 8]]);
    assert_eq!(output.count_periods(), 1);
}

#[test]
fn tracks_that_fall_silent_one_after_another_resume_in_a_new_period() {
    let output = serve_with_holes(32, &[("a0", 8..26), ("v0", 16..28)]).check_complete();
    assert_eq!(
        output.list_segments("a0"),
        [vec![0, 1, 2, 3], vec![13, 14, 15]]
    );
    assert_eq!(output.count_periods(), 2);
}

#[test]
fn track_that_restarts_alone_rejoins_in_sync_with_the_others() {
    for (track, restart_s) in [("v1", 20), ("v1", 21), ("a0", 20), ("a0", 21), ("v1", 3)] {
        let output = serve_encoders(&restart_one_track(track, restart_s)).check_complete();
        let continuous = output.list_segments("v0");
        assert_eq!(
            (continuous.len(), continuous.concat()),
            (2, Vec::from_iter(0..20))
        );
        assert!(output.list_segments(track)[1].starts_with(&continuous[1]));
        assert_eq!(output.list_shifts_ms("v0"), [0]);
        let shifts_ms = output.list_shifts_ms(track);
        // The driver reads its connections every 20 ms.
        assert!(
            shifts_ms.len() == 2 && (shifts_ms[1] - restart_s * 1000).abs() <= 20,
            "{shifts_ms:?}"
        );
    }
}

#[test]
fn restart_of_all_tracks_ends_the_shift_of_a_track() {
    let mut encoders = restart_one_track("v1", 21);
    encoders.push(Encoder::new(3, &TRACKS, 41..45));
    let output = serve_encoders(&encoders).check_complete();
    assert_eq!(output.list_segments("v1")[2], [0, 1]);
    assert_eq!(
        (output.list_shifts_ms("v1")[2], output.count_periods()),
        (0, 3)
    );
}

#[test]
fn tracks_that_start_with_unrelated_timestamps_are_merged() {
    let second = Encoder {
        first_timestamp_us: 1000 * SECOND_US,
        ..Encoder::new(1, &["v1"], 0..20)
    };
    let output = serve_encoders(&[Encoder::new(1, &["v0"], 0..20), second]).check_complete();
    assert_eq!(output.list_segments("v0"), output.list_segments("v1"));
}

#[test]
fn jump_in_one_track_does_not_move_the_others() {
    for (track, jump_s) in [("a0", 600), ("v1", 600), ("a0", -600)] {
        let encoder = Encoder {
            first_timestamp_us: 1000 * SECOND_US,
            ..Encoder::new(1, &["v0"], 0..20)
        };
        let jumping = Encoder {
            tracks: vec![track],
            jump_us: (8 * SECOND_US, jump_s * SECOND_US),
            ..encoder.clone()
        };
        let output = serve_encoders(&[encoder, jumping]).check_complete();
        assert_eq!(output.list_shifts_ms(track), [0, -jump_s * 1000]);
        assert_eq!(
            (output.list_shifts_ms("v0"), output.count_periods()),
            (vec![0], 1)
        );
    }
}

#[test]
fn jump_in_all_tracks_begins_one_period() {
    for delivery in [
        Delivery::ChunkedSegments,
        Delivery::WholeSegments,
        Delivery::LongRequest,
    ] {
        for (time_s, jump_s) in [(7, 90), (8, 90), (7, -90), (8, -90)] {
            let encoder = Encoder {
                first_timestamp_us: 1000 * SECOND_US,
                jump_us: (time_s * SECOND_US, jump_s * SECOND_US),
                delivery,
                ..Encoder::new(1, &TRACKS, 0..20)
            };
            let output = serve_encoders(&[encoder]).check_complete();
            assert_eq!(TRACKS.map(|track| output.list_shifts_ms(track)), [[0]; 3]);
            assert_eq!(output.count_periods(), 2);
        }
    }
}

#[test]
fn wrapped_32_bit_decode_time_continues_the_period() {
    let first_timestamp_us = convert_to_us(1 << 32) - 7 * SECOND_US;
    let audio = Encoder {
        first_timestamp_us,
        ..Encoder::new(1, &["a0"], 0..20)
    };
    let video = Encoder {
        tracks: vec!["v0"],
        has_32_bit_times: true,
        ..audio.clone()
    };
    for encoders in [vec![audio, video.clone()], vec![video]] {
        let output = serve_encoders(&encoders).check_complete();
        assert_eq!(
            (output.list_shifts_ms("v0"), output.count_periods()),
            (vec![0], 1)
        );
    }
}

#[test]
fn run_that_ends_after_one_audio_fragment_shifts_no_later_run() {
    for (delivery, restart_s) in [
        (Delivery::ChunkedSegments, 14),
        (Delivery::LongRequest, 14),
        (Delivery::LongRequest, 12),
    ] {
        let create_encoder = |content, tracks, seconds| Encoder {
            delivery,
            ..Encoder::new(content, tracks, seconds)
        };
        let aborted = Encoder {
            duration_us: 350 * MILLISECOND_US,
            ..create_encoder(2, &["a0"], 10..11)
        };
        let aborted_video = Encoder {
            duration_us: 0,
            ..create_encoder(2, &["v0"], 10..11)
        };
        let mut audio = create_encoder(3, &["a0"], restart_s..30);
        audio.started_at_us += 500 * MILLISECOND_US;
        let encoders = [
            create_encoder(1, &["v0", "a0"], 0..10),
            aborted,
            aborted_video,
            create_encoder(3, &["v0"], restart_s..30),
            audio,
        ];
        let output = serve_encoders(&encoders).check_complete();
        assert_eq!(
            ["v0", "a0"].map(|track| output.list_shifts_ms(track)),
            [[0]; 2]
        );
    }
}

#[test]
fn restart_with_continuing_timestamps_costs_no_key_frame() {
    for hole_ms in [300, 700, 1500] {
        let first = Encoder {
            delivery: Delivery::LongRequest,
            ..Encoder::new(1, &TRACKS, 0..8)
        };
        let start_us = 8 * SECOND_US + hole_ms * MILLISECOND_US;
        let second = Encoder {
            content: 2,
            started_at_us: start_us,
            first_timestamp_us: start_us,
            ..first.clone()
        };
        let output = serve_encoders(&[first, second]).check_complete();
        assert_eq!(
            (output.list_shifts_ms("v0"), output.count_periods()),
            (vec![0], 2)
        );
    }
}

#[test]
fn gateway_restart_keeps_the_shift_of_a_track() {
    let gateway = Gateway {
        downtime_us: 30_150_000..30_250_000,
        ..Gateway::with_definition()
    };
    let uploads = restart_one_track("a0", 10)
        .iter()
        .flat_map(Encoder::list_uploads)
        .collect();
    let output = gateway.serve_uploads(uploads).check_complete();
    assert_eq!(
        (output.list_shifts_ms("a0").len(), output.count_periods()),
        (2, 2)
    );
}

#[test]
fn positions_increase_and_segments_have_no_holes() {
    for seed in 0..1000 {
        let (mut random, mut uploads, mut start_s) = (StdRng::seed_from_u64(seed), Vec::new(), 0);
        for step in 0..random.random_range(1..12) {
            let track_count = if step == 0 {
                3
            } else {
                random.random_range(1..=3)
            };
            let tracks: Vec<_> = TRACKS.sample(&mut random, track_count).copied().collect();
            let end_s = start_s + random.random_range(1..8);
            let (timestamp_s, resends_init) =
                (random.random_range(0..30), step == 0 || random.random());
            for track in tracks {
                // Each run starts and ends on its track's grid of fragments.
                let grid_us = if track == "a0" {
                    1024 * MILLISECOND_US
                } else {
                    SECOND_US
                };
                let encoder = Encoder {
                    first_timestamp_us: timestamp_s * grid_us,
                    duration_us: (end_s - start_s) * grid_us,
                    ..Encoder::new(1, &[track], start_s..end_s)
                };
                let step_uploads = encoder.list_uploads().into_iter();
                uploads
                    .extend(step_uploads.filter(|upload| resends_init || upload.number.is_some()));
            }
            start_s = end_s + 3;
        }
        let output = Gateway::default().serve_uploads(uploads);
        for track in output.tracks.keys() {
            let parts: Vec<_> = output.list_parts(track).collect();
            for [previous, next] in parts.array_windows() {
                let (segment, next_segment) = (
                    (previous.period, previous.segment),
                    (next.period, next.segment),
                );
                let is_contiguous = !previous.last
                    && (next_segment, next.part) == (segment, previous.part + 1)
                    && next.start_us == previous.start_us + previous.duration_us;
                assert!(
                    is_contiguous || next.part == 0 && next_segment > segment,
                    "seed {seed}: {previous:?} precedes {next:?}"
                );
            }
        }
    }
}

#[test]
fn restart_at_the_last_key_frame_of_the_previous_run_loses_nothing() {
    for (overlap_ms, width) in [(40, 320), (100, 320), (100, 640), (400, 640), (1500, 320)] {
        for pause_ms in [50, 300, 1000, 3000] {
            let first = Encoder {
                duration_us: 12 * SECOND_US + overlap_ms * 1000,
                has_marks: true,
                ..Encoder::new(1, &["v0", "a0"], 0..12)
            };
            let second = Encoder {
                content: 2,
                width,
                started_at_us: first.duration_us + pause_ms * 1000,
                first_timestamp_us: 12 * SECOND_US,
                ..first.clone()
            };
            let output = Gateway::with_definition()
                .serve_uploads([first.list_uploads(), second.list_uploads()].concat());
            assert_eq!(output.list_refusals(), [], "{overlap_ms}, {pause_ms} ms");
            output.check_samples();
        }
    }
}
