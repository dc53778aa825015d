//! Restarts, standbys and interchangeable runs.

use std::ops::Range;

use crate::{
    encoder::{Encoder, SECOND, create_encoder},
    fixture::{Fixture, ORIGIN_US, STREAM, run_encoders},
};

/// Checks that no capture time is published twice, and returns the longest that is skipped.
pub fn measure_skip_us(fixture: &Fixture, track: &str) -> i64 {
    let published = fixture.list_published(track);
    let skips_us = published.array_windows().map(|[earlier, later]| {
        later.captured_at_us - earlier.captured_at_us - earlier.part.duration_us()
    });
    assert!(
        skips_us.clone().all(|skip_us| skip_us >= -100_000),
        "{track} repeats media"
    );
    skips_us.max().unwrap()
}

#[test]
fn restart_loses_nothing() {
    for pause_ms in [0, 300, 5000] {
        let second = create_encoder("B", "g1", 5000 + pause_ms..9000 + pause_ms);
        let fixture = run_encoders(&[create_encoder("A", "g1", 0..5000), second], 15);
        assert_eq!(
            fixture.describe_track("v0"),
            "A0-20 A20-40 A40-48 | B0-20 B20-40"
        );
        assert_eq!(fixture.count_unpublished(), 0);
    }
}

#[test]
fn identical_restart_is_published_again() {
    let second = Encoder {
        content: "A",
        ..create_encoder("B", "g1", 2500..8500)
    };
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..2400), second], 9);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-24 | B0-20 B20-40 B40-60"
    );
}

#[test]
fn late_video_of_a_restart_loses_nothing() {
    let second = create_encoder("B", "g1", 7000..15_000)
        .edit_tracks("v", |track| track.delay_us = 1_500_000);
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..6000), second], 17);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 | B0-20 B20-40 B40-60 B60-80"
    );
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn standby_continues_at_its_next_key_frame() {
    for (phase_ms, is_gateway_killed) in (100..2100)
        .step_by(200)
        .zip([false, true].into_iter().cycle())
    {
        let standby = create_encoder("B", "g2", phase_ms..20_000);
        let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..9000), standby]);
        fixture
            .outages
            .extend(is_gateway_killed.then_some(("g1", 9 * SECOND..i64::MAX)));
        fixture.run_until(20 * SECOND);
        assert_eq!(fixture.describe_track("v0").matches('|').count(), 1);
        assert!(measure_skip_us(&fixture, "v0") < 2_200_000, "{phase_ms}");
        assert!(measure_skip_us(&fixture, "a0") < 2_600_000, "{phase_ms}");
        assert!(fixture.get_longest_pause_us() <= 2_600_000, "{phase_ms}");
    }
}

#[test]
fn standby_that_has_just_started_repeats_nothing() {
    let encoders = [
        create_encoder("A", "g1", 0..9000),
        create_encoder("B", "g2", 8000..16_000),
    ];
    let fixture = run_encoders(&encoders, 17);
    assert!(
        fixture
            .describe_track("v0")
            .ends_with("A80-88 | B20-40 B40-60 B60-80")
    );
}

#[test]
fn returning_gateway_becomes_the_standby() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..30_000),
        create_encoder("B", "g2", 500..20_500),
    ]);
    fixture.outages.push(("g1", 7 * SECOND..15 * SECOND));
    fixture.run_until(31 * SECOND);
    let description = fixture.describe_track("v0");
    assert!(
        description.contains("A60-68 | B80-100") && description.contains("B180-200 | A220-240"),
        "{description}"
    );
    measure_skip_us(&fixture, "a0");
}

#[test]
fn outage_of_the_origins_causes_no_switch() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..20_000),
        create_encoder("B", "g2", 500..20_000),
    ]);
    fixture.outages = vec![
        ("g1", 7 * SECOND..14 * SECOND),
        ("g2", 7 * SECOND..12 * SECOND),
    ];
    fixture.run_until(20 * SECOND);
    assert!(!fixture.describe_track("v0").contains('B'));
}

#[test]
fn standby_replaces_a_source_that_lacks_a_track() {
    let active = create_encoder("A", "g1", 0..20_000).edit_tracks("a0", |track| {
        track.holes.push(6 * SECOND..i64::MAX);
    });
    let fixture = run_encoders(&[active, create_encoder("B", "g2", 700..20_000)], 20);
    let description = fixture.describe_track("v0");
    assert!(
        description.ends_with("| B80-100 B100-120 B120-140 B140-160 B160-180 B180-192"),
        "{description}"
    );
    assert!(measure_skip_us(&fixture, "v0") <= 400_000);
}

#[test]
fn copy_of_the_run_on_another_gateway_continues_inside_a_segment() {
    let copy = Encoder {
        content: "A",
        ..create_encoder("B", "g2", 20..12_020)
    };
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..12_000), copy]);
    fixture.outages.push(("g1", 7 * SECOND..i64::MAX));
    fixture.run_until(13 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 A60-80 B80-100 B100-120"
    );
    assert!(fixture.get_longest_pause_us() < 700_000);
    assert!(measure_skip_us(&fixture, "a0") <= 20_000);
}

#[test]
fn replacement_that_resends_two_segments_publishes_them_once() {
    for (first_us, content) in [(0, "A"), (ORIGIN_US, "B")] {
        let edit_track = |track: &mut crate::encoder::EncoderTrack| track.has_marks = true;
        let first = Encoder {
            first_decode_time_us: first_us,
            ..create_encoder("A", "g1", 0..8000)
        };
        let second = Encoder {
            content,
            first_decode_time_us: first_us + 4 * SECOND,
            ..create_encoder("B", "g1", 9000..17_000)
        };
        let fixture = run_encoders(
            &[first, second].map(|encoder| encoder.edit_tracks("", edit_track)),
            18,
        );
        for track in ["v0", "a0"] {
            assert_eq!(
                fixture.describe_track(track),
                "A0-20 A20-40 A40-60 A60-80 B80-100 B100-120"
            );
        }
    }
}

#[test]
fn locked_encoder_needs_its_own_key_frame() {
    let encoders = [
        create_encoder("A", "g1", 0..7000),
        create_encoder("B", "g2", 0..12_000),
    ];
    let fixture = run_encoders(
        &encoders.map(|encoder| Encoder {
            first_decode_time_us: ORIGIN_US,
            ..encoder
        }),
        13,
    );
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 A60-68 - B80-100 B100-120"
    );
    let gap = fixture.get_track("v1").get_segment(4).unwrap();
    assert_eq!(
        (gap.header.decode_time_us, gap.duration_us),
        (Some(ORIGIN_US as u64 + 6_800_000), 1_200_000)
    );
    assert_eq!(
        fixture.describe_track("a0"),
        "A0-20 A20-40 A40-61 A61-68 - B78-98 B98-119"
    );
}

#[test]
fn encoders_that_upload_whole_segments_do_not_alternate() {
    let encoders = [
        create_encoder("A", "g1", 0..20_000),
        create_encoder("B", "g2", 900..20_000),
    ];
    let mut fixture = Fixture::new(&encoders);
    fixture.delay_uploads(|upload| {
        (upload.part.end_us - 1) / (2 * SECOND) * 2 * SECOND + 2 * SECOND - upload.part.end_us
    });
    fixture.run_until(21 * SECOND);
    assert!(!fixture.describe_track("v0").contains('B'));
}

#[test]
fn late_request_of_the_previous_run_costs_the_restart_nothing() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..6000),
        create_encoder("B", "g1", 6100..12_100),
    ]);
    fixture.delay_uploads(|upload| match (upload.encoder.id, upload.part.end_us) {
        ("A", 5_500_000..) => 700_000,
        ("A", 5_100_000..) => 300_000,
        _ => 0,
    });
    fixture.run_until(13 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn second_encoder_on_the_same_gateway_repeats_nothing() {
    let encoders = [
        create_encoder("A", "g1", 0..9000),
        create_encoder("B", "g1", 8000..16_000),
    ];
    assert!(
        run_encoders(&encoders, 17)
            .describe_track("v0")
            .ends_with("A80-88 | B20-40 B40-60 B60-80")
    );
}

#[test]
fn identical_restart_whose_first_segment_is_lost_is_no_replacement() {
    let second = Encoder {
        content: "A",
        ..create_encoder("B", "g1", 21_000..27_000)
    };
    let second = second.edit_tracks("", |track| track.holes.push(0..2 * SECOND));
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..20_000), second], 28);
    assert!(
        fixture
            .describe_track("v0")
            .ends_with("A180-200 | B20-40 B40-60")
    );
}

#[test]
fn standby_replaces_a_source_whose_gateway_falls_behind() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..40_000),
        create_encoder("B", "g2", 500..40_500),
    ]);
    fixture.run_until(5 * SECOND);
    // Two parts a second keep the source from being overdue.
    fixture.upload_interval_us = Some(("g1", SECOND / 2));
    fixture.run_until(20 * SECOND);
    assert!(fixture.describe_track("v0").ends_with("B160-180 B180-192"));
    assert!(measure_skip_us(&fixture, "v0") < 2_400_000);
}

/// Returns an encoder with epoch timestamps, whose clock is `offset_s` ahead.
pub fn create_locked_encoder(
    id: &'static str,
    gateway: &'static str,
    times_ms: Range<i64>,
    offset_s: i64,
) -> Encoder {
    Encoder {
        first_decode_time_us: ORIGIN_US + times_ms.start * 1000 + offset_s * SECOND,
        ..create_encoder(id, gateway, times_ms)
    }
}

#[test]
fn restart_with_a_corrected_clock_is_published() {
    let encoders = [
        create_locked_encoder("A", "g1", 0..8000, 60),
        create_locked_encoder("B", "g1", 10_000..16_000, 0),
    ];
    let fixture = run_encoders(&encoders, 17);
    assert!(
        fixture
            .describe_track("v0")
            .ends_with("A660-680 | B100-120 B120-140 B140-160")
    );
}

#[test]
fn stopped_standby_whose_clock_was_ahead_is_not_selected() {
    let active = create_locked_encoder("A", "g1", 0..20_000, 0)
        .edit_tracks("", |track| track.holes.push(12 * SECOND..14 * SECOND));
    let fixture = run_encoders(
        &[active, create_locked_encoder("B", "g2", 2000..8000, 60)],
        21,
    );
    let description = fixture.describe_track("v0");
    assert!(
        !description.contains('B') && description.ends_with("A140-160 A160-180 A180-200"),
        "{description}"
    );
}

#[test]
fn backlog_of_many_runs_is_published_in_order() {
    let ids = Vec::from_iter((0..200).map(|index| &*format!("R{index}-").leak()));
    let runs = (ids.iter().zip(0..))
        .map(|(id, index)| create_encoder(id, "g1", index * 500..index * 500 + 400));
    let mut fixture = Fixture::new(&Vec::from_iter(runs));
    fixture.outages.push(("g1", 0..15 * SECOND));
    fixture.outages.push(("g1", 50 * SECOND..65 * SECOND));
    fixture.run_until(110 * SECOND);
    assert!(
        fixture
            .list_published("v0")
            .iter()
            .map(|upload| upload.encoder.id)
            .eq(ids)
    );
}

#[test]
fn dates_do_not_go_back_after_an_encoder_whose_clock_was_ahead() {
    let restarts = [
        create_locked_encoder("B", "g1", 10_000..16_000, 0),
        create_encoder("B", "g1", 10_000..16_000),
    ];
    for restart in restarts {
        let fixture = run_encoders(
            &[create_locked_encoder("A", "g1", 0..8000, 60), restart],
            17,
        );
        let segments = fixture.get_track("v0").segments().iter();
        let dates_us = Vec::from_iter(
            segments.map(|segment| segment.header.date_us + segment.header.program_date_offset_us),
        );
        assert!(dates_us.len() == 7 && dates_us.is_sorted(), "{dates_us:?}");
    }
}

#[test]
fn copy_that_arrives_in_bursts_on_another_gateway_repeats_nothing() {
    let copy = Encoder {
        content: "A",
        ..create_encoder("B", "g2", 20..12_020)
    };
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..4400), copy]);
    fixture.delay_uploads(|upload| match upload.encoder.id {
        "A" => 4_600_000 - upload.part.end_us,
        _ => (5 * SECOND - upload.part.end_us).max(0),
    });
    fixture.run_until(13 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 B60-80 B80-100 B100-120"
    );
}

#[test]
fn standby_without_video_repeats_none_of_its_first_parts() {
    let encoders = [
        create_encoder("A", "g1", 0..6800),
        create_encoder("B", "g2", 6400..12_000),
    ];
    let encoders = encoders.map(|mut encoder| {
        encoder
            .tracks
            .retain(|track| track.description.name == "a0");
        encoder
    });
    let fixture = run_encoders(&encoders, 13);
    assert!(fixture.describe_track("a0").contains("| B3-"));
    measure_skip_us(&fixture, "a0");
}

#[test]
fn standby_on_the_same_gateway_is_no_restart_after_a_long_burst() {
    let encoders = [
        create_encoder("A", "g1", 0..16_000),
        create_encoder("B", "g1", 3000..24_000),
    ];
    let mut fixture = Fixture::new(&encoders);
    // The gateway is paused from 7 s to 18 s.
    fixture.outages.push(("g1", 7 * SECOND..18 * SECOND));
    fixture.delay_uploads(|upload| match upload.part.arrived_at_us - ORIGIN_US {
        time_us @ 7_000_000..18_000_000 => 18 * SECOND - time_us,
        _ => 0,
    });
    fixture.run_until(25 * SECOND);
    let description = fixture.describe_track("v0");
    assert!(description.contains("A140-160 | B1"), "{description}");
    measure_skip_us(&fixture, "v0");
}

#[test]
fn media_between_two_holes_of_a_backlog_precedes_the_next_period() {
    let encoder = create_encoder("A", "g1", 0..14_000)
        .edit_tracks("", |track| track.holes.push(8_400_000..10 * SECOND))
        .edit_tracks("v0", |track| track.holes.push(2 * SECOND..4 * SECOND));
    let mut fixture = Fixture::new(&[encoder]);
    // The whole backlog is in the log before the first plan.
    fixture.plan_editor = Some(Box::new(|_, _| None));
    fixture.run_until(15 * SECOND);
    fixture.plan_editor = None;
    fixture.run_until(17 * SECOND);
    assert_eq!(
        fixture.count_unpublished(),
        0,
        "{}",
        fixture.describe_track("v0")
    );
}

#[test]
fn locked_encoder_that_cuts_its_audio_differently_follows_a_gap_in_all_tracks() {
    let partner = create_locked_encoder("B", "g2", 0..12_000, 0)
        .edit_tracks("a0", |track| track.fragment_us = 300_000);
    let fixture = run_encoders(&[create_locked_encoder("A", "g1", 0..7000, 0), partner], 13);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 A60-68 - B80-100 B100-120"
    );
    assert_eq!(
        fixture.describe_track("a0"),
        "A0-20 A20-40 A40-61 A61-68 - B78-99 B99-120"
    );
}

#[test]
fn late_run_does_not_interrupt_its_stalled_successor() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..1600),
        create_encoder("B", "g1", 2000..16_000),
    ]);
    fixture.delay_uploads(|upload| {
        match (upload.encoder.id, upload.part.arrived_at_us - ORIGIN_US) {
            ("A", time_us) => 10 * SECOND - time_us,
            (_, time_us @ 7_000_000..12_000_000) => 12 * SECOND - time_us,
            _ => 0,
        }
    });
    fixture.run_until(17 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "B0-20 B20-40 B40-60 B60-80 B80-100 B100-120 B120-140"
    );
}

#[test]
fn track_that_returns_before_the_switch_loses_nothing() {
    let standby = create_encoder("B", "g2", 1700..20_000).edit_tracks("v", |track| {
        track.fragment_us = 2 * SECOND;
    });
    let first = create_encoder("A", "g1", 0..20_000).edit_tracks("v", |track| {
        track.fragment_us = 2 * SECOND;
    });
    let mut fixture = Fixture::new(&[first, standby]);
    fixture.delay_uploads(|upload| {
        match (
            upload.encoder.id,
            &*upload.description.name,
            upload.part.arrived_at_us - ORIGIN_US,
        ) {
            ("A", "a0", time_us @ 8_000_000..12_500_000) => 12_500_000 - time_us,
            _ => 0,
        }
    });
    fixture.run_until(21 * SECOND);
    assert!(!fixture.describe_track("v0").contains('|'));
    assert_eq!(measure_skip_us(&fixture, "a0"), 0);
}

#[test]
fn late_requests_of_the_previous_run_do_not_delay_its_restart() {
    let [first, second] = [("A", 0..14_000), ("B", 15_000..25_000)].map(|(id, times_ms)| {
        let mut encoder = create_encoder(id, "g1", times_ms);
        encoder.tracks.truncate(1);
        encoder.edit_tracks("v", |track| track.fragment_us = 2 * SECOND)
    });
    let mut overtaken = first.list_uploads(ORIGIN_US).swap_remove(3);
    overtaken.part.arrived_at_us = ORIGIN_US + 17 * SECOND;
    let first = first.edit_tracks("v", |track| track.holes.push(6 * SECOND..8 * SECOND));
    let mut fixture = Fixture::new(&[first, second]);
    fixture.delay_uploads(
        |upload| match (upload.encoder.id, upload.part.end_us / SECOND) {
            ("A", end_s @ (12 | 14)) => (17 - end_s) * SECOND,
            _ => 0,
        },
    );
    fixture.run_until(17 * SECOND);
    fixture.send_upload(&overtaken);
    fixture.run_until(21 * SECOND);
    let description = fixture.describe_track("v0");
    assert!(
        description.ends_with("| B0-20 B20-40 B40-60"),
        "{description}"
    );
}

#[test]
fn takeover_leaves_no_hole_in_the_video_alone() {
    let mut hole_count = 0;
    for standby_start_ms in (0..2000).step_by(100) {
        let fixture = run_encoders(
            &[
                create_encoder("A", "g1", 0..9000)
                    .edit_tracks("v", |track| track.holes.push(8_800_000..9 * SECOND))
                    .edit_tracks("a", |track| track.fragment_us = 100_000),
                create_encoder("B", "g2", 1000 + standby_start_ms..20_000),
            ],
            20,
        );
        let split_periods = |name| {
            let segments = fixture.get_track(name).segments().iter();
            (segments.filter(|segment| !segment.is_gap()))
                .partition::<Vec<_>, _>(|segment| segment.header.discontinuity_sequence == 0)
        };
        let ((old_video, new_video), (old_audio, _)) = (split_periods("v0"), split_periods("a0"));
        let [video_hole_us, audio_hole_us] = [old_video, old_audio]
            .map(|segments| new_video[0].header.date_us - segments.last().unwrap().end_date_us());
        hole_count += usize::from(video_hole_us > 0);
        assert!(
            video_hole_us == 0 || audio_hole_us >= 250_000,
            "standby from {standby_start_ms} ms: holes of {video_hole_us} and {audio_hole_us} us"
        );
    }
    assert_eq!(hole_count, 20);
}

/// Makes `encoder` upload whole segments of `duration_s`.
fn use_whole_segments(encoder: Encoder, duration_s: i64) -> Encoder {
    encoder.edit_tracks("", |track| {
        (track.has_marks, track.fragment_us) = (true, duration_s * SECOND);
        track.key_frame_intervals_us = vec![duration_s * SECOND];
    })
}

#[test]
fn standby_on_the_gateway_of_a_slow_encoder_repeats_nothing() {
    let slow = Encoder {
        second_us: 1_180_000,
        ..use_whole_segments(create_encoder("A", "g1", 0..20_000), 2)
    };
    let fixture = run_encoders(&[slow, create_encoder("B", "g1", 4000..36_000)], 37);
    let description = fixture.describe_track("v0");
    assert!(description.contains("A180-200 | B200-220"), "{description}");
}

#[test]
fn earlier_encoder_starts_a_stream_although_its_second_segment_is_late() {
    for delay_ms in (0..3750).step_by(250) {
        let encoders = [("A", "g1", 0), ("B", "g2", 3000)].map(|(id, gateway, start_ms)| {
            use_whole_segments(create_encoder(id, gateway, start_ms..20_000), 4)
        });
        let mut fixture = Fixture::new(&encoders);
        // The video's second segment creates the stream, just before the audio's arrives.
        fixture.delay_uploads(|upload| {
            let is_late = upload.encoder.id == "A" && upload.part.start_us == 4 * SECOND;
            let audio_delay_ms = 100 * i64::from(upload.description.name == "a0");
            (delay_ms + audio_delay_ms) * 1000 * i64::from(is_late)
        });
        fixture.run_until(21 * SECOND);
        let description = fixture.describe_track("v0");
        assert!(
            description.starts_with("A0-40"),
            "{delay_ms}: {description}"
        );
    }
}

#[test]
fn copies_on_two_gateways_fill_each_others_holes() {
    for (lag_ms, hole_us) in [30, 400].into_iter().flat_map(|lag_ms| {
        [8 * SECOND..10 * SECOND, 8_300_000..9_100_000].map(|hole_us| (lag_ms, hole_us))
    }) {
        let [first, copy] = [("A", "g1", 0, "v0"), ("B", "g2", lag_ms, "a0")].map(
            |(id, gateway, start_ms, prefix)| {
                let encoder = create_encoder(id, gateway, start_ms..start_ms + 16_000);
                Encoder {
                    content: "A",
                    ..encoder.edit_tracks(prefix, |track| track.holes.push(hole_us.clone()))
                }
            },
        );
        let fixture = run_encoders(&[first, copy], 18);
        for track in ["v0", "v1", "a0"] {
            let published = fixture.list_published(track);
            let mut pairs = published.array_windows();
            assert!(
                pairs.all(|[earlier, later]| earlier.part.end_us == later.part.start_us),
                "{lag_ms} ms, {hole_us:?}: {}",
                fixture.describe_track(track)
            );
        }
    }
}

#[test]
fn standby_continues_inside_a_backlog_that_both_encoders_have_held() {
    for standby_delay_us in [-300_000, 0, 300_000] {
        let mut fixture = Fixture::new(&[
            create_encoder("A", "g1", 0..14_000),
            create_encoder("B", "g1", 4000..36_000),
        ]);
        fixture.delay_uploads(|upload| {
            let end_us = 26 * SECOND + standby_delay_us * i64::from(upload.encoder.id == "B");
            match upload.part.arrived_at_us - ORIGIN_US {
                time_us @ 10_000_000.. => (end_us - time_us).max(0),
                _ => 0,
            }
        });
        fixture.run_until(37 * SECOND);
        let description = fixture.describe_track("v0");
        assert!(
            measure_skip_us(&fixture, "v0") < 2 * SECOND,
            "{description}"
        );
    }
}

#[test]
fn gateway_without_an_encoder_or_reports_is_not_active() {
    let encoders = ["g1", "g2", "g3"].map(|name| create_encoder(name, name, 0..20_000));
    let mut fixture = Fixture::new(&encoders);
    fixture.outages.push(("g3", 5 * SECOND..i64::MAX));
    let counts = [4, 12].map(|time_s| {
        fixture.run_until(time_s * SECOND);
        fixture.sequencer.count_active_gateways(STREAM)
    });
    let mut request = fixture.create_request("g2", "g2");
    request.is_idle = true;
    fixture.send_request(request);
    assert_eq!(
        (counts, fixture.sequencer.count_active_gateways(STREAM)),
        ([3, 2], 1)
    );
}
