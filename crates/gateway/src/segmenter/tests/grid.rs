//! Segment boundaries and part durations.

use super::{
    SECOND_US,
    driver::Gateway,
    encoder::{Delivery, Encoder},
    output::Output,
};
use crate::segmenter::SegmentDurations;

fn create_gateway(nominal_us: i64, target_s: i64) -> Gateway {
    let durations = SegmentDurations {
        nominal_us,
        target_us: target_s * SECOND_US,
        part_target_us: None,
    };
    Gateway {
        durations: Some(durations),
        ..Gateway::default()
    }
}

fn list_boundaries_ms(output: &Output, track: &str) -> Vec<i64> {
    let starts = output.list_parts(track).filter(|part| part.part == 0);
    starts.map(|part| part.start_us / 1000).collect()
}

fn assert_part_durations(output: &Output, track: &str) {
    for [part, next] in Vec::from_iter(output.list_parts(track)).array_windows() {
        let minimum_us = if next.part == 0 || part.independent {
            0
        } else {
            342_000 * 85 / 100
        };
        assert!(
            (minimum_us..=342_000).contains(&part.duration_us),
            "{part:?}"
        );
    }
}

#[test]
fn audio_segments_follow_the_video_for_an_hour() {
    for (frame_ticks, segment_frames, duration_us) in [
        (8000, 60, 2_000_000),
        (8008, 60, 2_002_000),
        (9600, 48, 1_920_000),
        (8000, 180, 6_000_000),
    ] {
        let encoder = Encoder {
            frame_ticks,
            segment_frames,
            delivery: Delivery::LongRequest,
            ..Encoder::new(1, &["v0"], 0..3600)
        };
        let audio = Encoder {
            tracks: vec!["a0"],
            segment_frames: 1 << 30,
            ..encoder.clone()
        };
        let output = Gateway::default()
            .serve_uploads([encoder.list_uploads(), audio.list_uploads()].concat())
            .check_complete();
        assert_eq!(
            (output.list_parts("a0").count(), output.count_periods()),
            (10_547, 1)
        );
        for part in output.list_parts("a0").filter(|part| part.part == 0) {
            assert!(
                (part.start_us - part.segment * duration_us).abs() <= 341_333 / 2 + 1,
                "{part:?}"
            );
        }
    }
}

#[test]
fn audio_requests_shorter_than_the_first_video_segment_do_not_cut_it() {
    let video = Encoder {
        segment_frames: 240,
        ..Encoder::new(1, &["v0"], 0..20)
    };
    let uploads = [
        video.list_uploads(),
        Encoder::new(1, &["a0"], 0..20).list_uploads(),
    ];
    let output = Gateway::default()
        .serve_uploads(uploads.concat())
        .check_complete();
    assert_eq!(output.list_segments("a0"), [vec![0, 1, 2]]);
}

#[test]
fn audio_follows_segments_that_are_longer_than_the_first() {
    let output = create_gateway(1_480_000, 2)
        .serve_uploads(Encoder::new(1, &["v0", "a0"], 0..20).list_uploads());
    let [video, audio] = ["v0", "a0"].map(|track| list_boundaries_ms(&output, track));
    assert!(
        (4..10).all(|index| (video[index] - audio[index]).abs() <= 171),
        "{audio:?}"
    );
}

#[test]
fn segment_is_cut_before_it_exceeds_the_target_duration() {
    let encoder = Encoder {
        segment_frames: 90,
        fragment_us: 500_000,
        ..Encoder::new(1, &["v0"], 0..12)
    };
    let output = create_gateway(2 * SECOND_US, 2).serve_uploads(encoder.list_uploads());
    assert_eq!(output.list_parts("v0").count(), 24);
    assert_eq!(output.list_parts("v0").map(|part| part.part).max(), Some(3));
}

#[test]
fn segments_are_closed_early_only_while_key_frames_are_regular() {
    for (segment_frames, expected) in [(60, vec![2, 3, 4, 5]), (90, vec![])] {
        let encoder = Encoder {
            segment_frames,
            ..Encoder::new(1, &["v0"], 0..12)
        };
        let output = create_gateway(2 * SECOND_US, 3).serve_uploads(encoder.list_uploads());
        let closed = output.list_parts("v0").filter(|part| part.last);
        assert_eq!(Vec::from_iter(closed.map(|part| part.segment)), expected);
        assert!(
            output
                .list_parts("v0")
                .all(|part| part.independent == (part.part == 0))
        );
    }
}

#[test]
fn regular_fragments_are_published_unchanged() {
    let uploads = Encoder::new(1, &["v0", "a0"], 0..9).list_uploads();
    let output = Gateway::with_definition().serve_uploads(uploads.clone());
    for (track, parts) in &output.tracks {
        let segments = uploads
            .iter()
            .filter(|upload| upload.track == track && upload.number.is_some());
        let fragments = segments
            .flat_map(|upload| &upload.items)
            .map(|item| &item.bytes);
        assert!(fragments.eq(parts.iter().map(|part| &part.bytes)));
    }
}

#[test]
fn fragments_of_one_frame_are_joined() {
    for gateway in [Gateway::default(), Gateway::with_definition()] {
        let encoder = Encoder {
            fragment_us: 1,
            ..Encoder::new(1, &["v0", "a0"], 0..9)
        };
        let output = gateway
            .serve_uploads(encoder.list_uploads())
            .check_complete();
        assert_part_durations(&output, "v0");
        assert!(output.list_parts("a0").count() < 40);
    }
}

#[test]
fn fragment_with_dropped_frames_is_cut_to_the_part_target() {
    let encoder = Encoder {
        dropped_frames: 189..193,
        ..Encoder::new(1, &["v0", "a0"], 0..12)
    };
    let output = Gateway::with_definition()
        .serve_uploads(encoder.list_uploads())
        .check_complete();
    assert!(
        output
            .list_parts("v0")
            .all(|part| part.duration_us <= 342_000)
    );
    assert_eq!(output.count_periods(), 1);
}

/// An open bug: the part before a frame of 0.3 s is too short without it, and too long with it.
#[test]
#[should_panic(expected = "duration_us: 166")]
fn part_before_a_long_frame_has_most_of_the_part_target() {
    let encoder = Encoder {
        dropped_frames: 196..204,
        ..Encoder::new(1, &["v0"], 0..12)
    };
    let output = Gateway::with_definition()
        .serve_uploads(encoder.list_uploads())
        .check_complete();
    assert_part_durations(&output, "v0");
}

#[test]
fn fragments_below_the_part_target_are_filled_from_the_next() {
    let encoder = Encoder {
        fragment_us: 230_000,
        ..Encoder::new(1, &["v0"], 0..9)
    };
    let output = Gateway::with_definition()
        .serve_uploads(encoder.list_uploads())
        .check_complete();
    assert_part_durations(&output, "v0");
}

#[test]
fn extra_key_frame_of_all_renditions_starts_a_segment() {
    let encoder = Encoder {
        extra_key_frames: vec![225],
        ..Encoder::new(1, &["v0", "v1", "a0"], 0..13)
    };
    let output = Gateway::with_definition()
        .serve_uploads(encoder.list_uploads())
        .check_complete();
    for track in ["v0", "v1"] {
        assert_eq!(
            list_boundaries_ms(&output, track),
            [0, 2000, 4000, 6000, 7500, 9500, 11_500]
        );
    }
}

#[test]
fn extra_key_frame_of_one_rendition_starts_no_segment() {
    let encoder = Encoder {
        extra_key_frames: vec![225, 240],
        ..Encoder::new(1, &["v0"], 0..12)
    };
    let uploads = [
        encoder.list_uploads(),
        Encoder::new(1, &["v1"], 0..12).list_uploads(),
    ];
    let output = Gateway::with_definition()
        .serve_uploads(uploads.concat())
        .check_complete();
    assert_eq!(
        list_boundaries_ms(&output, "v0"),
        list_boundaries_ms(&output, "v1")
    );
}

#[test]
fn marked_segments_with_several_key_frames_stay_whole() {
    for (delivery, segment_s) in [(Delivery::WholeSegments, 6), (Delivery::ChunkedSegments, 3)] {
        let encoder = Encoder {
            delivery,
            segment_frames: 30 * segment_s,
            extra_key_frames: (0..24).map(|second| 30 * second).collect(),
            has_marks: true,
            ..Encoder::new(1, &["a0", "v0"], 0..4 * segment_s)
        };
        let output = Gateway::default()
            .serve_uploads(encoder.list_uploads())
            .check_complete();
        assert_eq!(
            list_boundaries_ms(&output, "v0"),
            [0, 1, 2, 3].map(|index| index * segment_s * 1000)
        );
        assert_eq!(output.list_segments("a0"), output.list_segments("v0"));
    }
}

#[test]
fn short_remainder_of_an_audio_fragment_is_no_part_of_its_own() {
    let encoder = Encoder {
        fragment_us: 360_000,
        ..Encoder::new(1, &["a0"], 0..2)
    };
    let output = Gateway::with_definition()
        .serve_uploads(encoder.list_uploads())
        .check_complete();
    assert_part_durations(&output, "a0");
}

#[test]
fn silent_rendition_has_no_vote_on_an_extra_key_frame() {
    let encoder = Encoder {
        extra_key_frames: vec![225],
        ..Encoder::new(1, &["v0"], 0..11)
    };
    let uploads = [
        encoder.list_uploads(),
        Encoder::new(1, &["v1"], 0..2).list_uploads(),
    ];
    let output = Gateway::with_definition()
        .serve_uploads(uploads.concat())
        .check_complete();
    assert_eq!(
        list_boundaries_ms(&output, "v0"),
        [0, 2000, 4000, 6000, 7500, 9500]
    );
}

#[test]
fn audio_that_starts_just_before_the_video_shares_its_first_segment() {
    for gateway in [Gateway::default(), Gateway::with_definition()] {
        for (fragment_us, lead_us) in [(1, 21_000), (1, 400_000), (333_000, 250_000)] {
            let video = Encoder {
                first_timestamp_us: SECOND_US,
                fragment_us,
                has_marks: true,
                ..Encoder::new(1, &["v0"], 0..6)
            };
            let audio = Encoder {
                tracks: vec!["a0"],
                started_at_us: 40_000,
                first_timestamp_us: SECOND_US - lead_us,
                ..video.clone()
            };
            let output = gateway
                .serve_uploads([video.list_uploads(), audio.list_uploads()].concat())
                .check_complete();
            assert_eq!(output.list_segments("a0"), [vec![0, 1, 2]], "{lead_us}");
            assert_eq!(output.list_segments("v0"), [vec![0, 1, 2]]);
        }
    }
}

#[test]
fn sample_that_spans_a_dropout_leaves_the_tracks_aligned() {
    for (tracks, others) in [
        (&["a0"][..], &["v0"][..]),
        (&["v0"], &["a0"]),
        (&["v0", "a0"], &[]),
    ] {
        for dropout_s in [2, 5, 9, 40] {
            let encoder = Encoder {
                dropout_us: 6_500_000..6_500_000 + dropout_s * SECOND_US,
                delivery: Delivery::LongRequest,
                ..Encoder::new(1, tracks, 0..60)
            };
            let uploads = [
                encoder.list_uploads(),
                Encoder::new(1, others, 0..60).list_uploads(),
            ];
            let output = Gateway::with_definition()
                .serve_uploads(uploads.concat())
                .check_complete();
            for track in ["v0", "a0"] {
                assert_eq!(output.list_shifts_ms(track), [0]);
                for part in output.list_parts(track) {
                    let offset_us = part.start_us - part.segment * 2 * SECOND_US;
                    assert!(
                        part.duration_us <= 342_000 && (-342_000..2_500_000).contains(&offset_us),
                        "{tracks:?} {dropout_s}: {part:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn long_audio_fragments_are_cut_at_the_boundaries_of_the_video() {
    for (video_frames, audio_frames) in [(75, 60), (74, 60), (61, 60), (180, 150), (60, 45)] {
        let create_uploads = |track, segment_frames| {
            let encoder = Encoder {
                segment_frames,
                fragment_us: 60 * SECOND_US,
                delivery: Delivery::WholeSegments,
                ..Encoder::new(1, &[track], 0..300)
            };
            encoder.list_uploads()
        };
        let uploads = [
            create_uploads("v0", video_frames),
            create_uploads("a0", audio_frames),
        ];
        let output = Gateway::default()
            .serve_uploads(uploads.concat())
            .check_complete();
        let [video, audio] =
            ["v0", "a0"].map(|track| output.list_parts(track).filter(|part| part.part == 0));
        // The first audio segments are numbered before the video has shown its duration.
        for (video, audio) in video.zip(audio).skip(40) {
            assert_eq!(video.segment, audio.segment);
            let distance_us = audio.start_us - video.start_us;
            assert!(
                distance_us.abs() <= 300_000,
                "{video_frames} frames: segment {} is {distance_us} µs apart",
                video.segment
            );
        }
        assert_eq!(output.count_periods(), 1);
    }
}

#[test]
fn audio_ends_its_segment_where_a_later_video_begins_before_the_durations_are_known() {
    let video = Encoder {
        first_timestamp_us: 2 * SECOND_US,
        segment_frames: 300,
        has_marks: true,
        ..Encoder::new(1, &["v0"], 2..22)
    };
    let audio = Encoder {
        started_at_us: 400_000,
        has_marks: true,
        ..Encoder::new(1, &["a0"], 0..22)
    };
    let output = Gateway::default()
        .serve_uploads([video.list_uploads(), audio.list_uploads()].concat())
        .check_complete();
    assert_eq!(output.list_segments("v0"), [vec![1, 2]]);
    let audio_start_ms = list_boundaries_ms(&output, "a0")[1];
    assert!((1900..2100).contains(&audio_start_ms), "{audio_start_ms}");
}
