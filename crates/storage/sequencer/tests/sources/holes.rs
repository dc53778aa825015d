//! Lost and dropped media of the only encoder.

use std::ops::Range;

use livetier_sequencer::sources::SourceCommand;

use crate::{
    encoder::{SECOND, create_encoder, create_track},
    fixture::{Fixture, ORIGIN_US, run_encoders},
};

fn convert_range(range_ms: Range<i64>) -> Vec<Range<i64>> {
    std::iter::once(range_ms.start * 1000..range_ms.end * 1000).collect()
}

fn run_with_hole(prefix: &str, range_ms: Range<i64>, duration_s: i64) -> Fixture {
    let encoder = create_encoder("A", "g1", 0..duration_s * 1000);
    let holes = convert_range(range_ms);
    run_encoders(
        &[encoder.edit_tracks(prefix, |track| track.holes = holes.clone())],
        duration_s + 1,
    )
}

#[test]
fn lost_segment_of_one_rendition_is_a_gap() {
    let fixture = run_with_hole("v1", 4000..6000, 10);
    assert_eq!(
        fixture.describe_track("v1"),
        "A0-20 A20-40 - A60-80 A80-100"
    );
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn hole_inside_a_segment_is_followed_by_a_discontinuity() {
    let fixture = run_with_hole("v1", 4400..4800, 10);
    assert_eq!(
        fixture.describe_track("v1"),
        "A0-20 A20-40 A40-44 | A60-80 A80-100"
    );
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 | A60-80 A80-100"
    );
}

#[test]
fn audio_after_a_hole_is_published() {
    let fixture = run_with_hole("a0", 4700..5000, 12);
    assert_eq!(fixture.count_unpublished(), 0);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 | A60-80 A80-100 A100-120"
    );
    assert_eq!(fixture.get_track("a0").segments().len(), 6);
}

#[test]
fn hole_in_all_tracks_is_one_discontinuity() {
    let fixture = run_with_hole("", 4000..10_000, 14);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 | A100-120 A120-140"
    );
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn silent_track_gets_gaps_and_rejoins() {
    for name in ["v1", "v", "a0"] {
        let mut encoder = create_encoder("A", "g1", 0..24_000);
        encoder = encoder.edit_tracks(name, |track| track.holes = convert_range(4000..20_000));
        let mut fixture = Fixture::new(&[encoder]);
        let name = if name == "v" { "v0" } else { name };
        fixture.run_until(15 * SECOND);
        assert!(
            fixture.describe_track(name).ends_with("-40 - - - - -"),
            "{name}"
        );
        fixture.run_until(25 * SECOND);
        assert_eq!(fixture.get_track(name).segments().len(), 12);
        assert!(!fixture.describe_track(name).contains('|'));
        assert_eq!(fixture.count_unpublished(), 0);
    }
}

#[test]
fn gap_of_dead_audio_waits_for_its_trailing_substitute() {
    let mut encoder = create_encoder("A", "g1", 0..30_000);
    encoder.tracks.push(create_track("a1"));
    let encoder = encoder
        .edit_tracks("a0", |track| track.holes = convert_range(4000..30_000))
        .edit_tracks("a1", |track| {
            (track.has_marks, track.fragment_us, track.delay_us) = (true, 2 * SECOND, SECOND)
        });
    let mut fixture = Fixture::new(&[encoder]);
    fixture.run_until(29 * SECOND);
    let gaps = (fixture.get_track("a0").segments().iter()).filter(|segment| segment.is_gap());
    let flags = Vec::from_iter(gaps.skip(2).map(|gap| gap.substitute.is_some()));
    assert!(flags.len() >= 8 && !flags.contains(&false), "{flags:?}");
}

#[test]
fn frames_after_a_dropout_are_published_and_start_no_period() {
    for (range_ms, expected) in [
        (4400..5200, "A0-20 A20-40 A40-60 A60-80 A80-100 A100-120"),
        (4400..5600, "A0-20 A20-40 A40-60 | A60-80 A80-100 A100-120"),
    ] {
        let encoder = create_encoder("A", "g1", 0..12_000).edit_tracks("v", |track| {
            track.dropouts = convert_range(range_ms.clone())
        });
        let fixture = run_encoders(&[encoder], 13);
        assert_eq!(fixture.describe_track("v0"), expected);
        assert_eq!(fixture.count_unpublished(), 0);
    }
}

#[test]
fn change_of_section_loses_nothing() {
    let encoder = create_encoder("A", "g1", 0..12_000)
        .edit_tracks("v0", |track| track.section_change_us = 6 * SECOND);
    let fixture = run_encoders(&[encoder], 13);
    assert_eq!(fixture.count_unpublished(), 0);
    assert_eq!(fixture.describe_track("v0").matches('|').count(), 1);
}

#[test]
fn backlog_of_an_outage_is_published_with_its_restarts() {
    let times_ms = [0..6000, 6500..9500, 10_000..14_000];
    let encoders = (["A", "B", "C"].into_iter().zip(times_ms))
        .map(|(id, times)| create_encoder(id, "g1", times));
    let mut fixture = Fixture::new(&Vec::from_iter(encoders));
    fixture.outages.push(("g1", 3 * SECOND..20 * SECOND));
    fixture.run_until(21 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 | B0-20 B20-28 | C0-20 C20-40"
    );
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn frames_after_a_dropout_follow_no_gap() {
    let encoder = create_encoder("A", "g1", 0..12_000).edit_tracks("v", |track| {
        track.dropouts = convert_range(4400..8400);
    });
    let description = run_encoders(&[encoder], 13).describe_track("v0");
    assert!(
        !description.contains('~') && description.ends_with("A100-120"),
        "{description}"
    );
}

#[test]
fn track_that_is_added_in_a_backlog_precedes_the_next_run() {
    let first = create_encoder("A", "g1", 0..8000)
        .edit_tracks("a0", |track| track.holes = convert_range(0..6000));
    let mut fixture = Fixture::new(&[first, create_encoder("B", "g1", 9000..13_000)]);
    fixture.run_until(5 * SECOND);
    fixture.plan_editor = Some(Box::new(|_, _| None));
    fixture.run_until(14 * SECOND);
    fixture.plan_editor = None;
    fixture.run_until(15 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn dropout_that_delays_the_key_frame_loses_nothing() {
    let encoder = create_encoder("A", "g1", 0..16_000).edit_tracks("v", |track| {
        track.key_frame_intervals_us = [20, 20, 20, 20, 32, 20]
            .map(|time_ds| time_ds * 100_000)
            .into();
        (track.dropouts, track.delay_us) = (convert_range(8400..9600), 200_000);
    });
    let fixture = run_encoders(&[encoder], 17);
    let description = fixture.describe_track("v0");
    assert!(
        description.contains("A80-100 ~A100-112 | A112-132"),
        "{description}"
    );
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn audio_that_resumes_long_before_the_key_frame_gets_its_own_segment() {
    let encoder = create_encoder("A", "g1", 0..40_000)
        .edit_tracks("", |track| track.holes = convert_range(16_000..18_000))
        .edit_tracks("v", |track| {
            track.key_frame_intervals_us = vec![10 * SECOND]
        });
    // In a backlog, the video can be uploaded before the audio that arrived earlier.
    for has_backlog in [false, true] {
        let mut fixture = Fixture::new(std::slice::from_ref(&encoder));
        if has_backlog {
            fixture.run_until(17 * SECOND);
            fixture.time_us = 21 * SECOND;
            let uploads = encoder.list_uploads(ORIGIN_US).into_iter();
            let uploads = uploads.filter(|upload| {
                upload.description.name != "a0"
                    && (18 * SECOND..=20 * SECOND).contains(&upload.part.start_us)
            });
            for upload in uploads {
                fixture.send_upload(&upload);
                fixture.run_planner();
            }
        }
        fixture.run_until(41 * SECOND);
        let [video, audio] =
            ["v0", "a0"].map(|name| fixture.get_track(name).segments().back().unwrap().header);
        assert!(video.msn == audio.msn && video.date_us.abs_diff(audio.date_us) < 300_000);
        assert_eq!(fixture.list_published("a0").len(), 112);
    }
}

#[test]
fn video_does_not_resume_before_audio_whose_earlier_hole_may_still_be_filled() {
    let encoder = create_encoder("A", "g1", 0..40_000)
        .edit_tracks("", |track| track.holes = convert_range(16_000..18_000))
        .edit_tracks("v", |track| {
            track.key_frame_intervals_us = vec![10 * SECOND];
            track.holes = convert_range(16_000..20_000);
        });
    let mut fixture = Fixture::new(&[encoder]);
    // Only the audio after the hole has waited for long enough to await another gateway.
    fixture.outages.push(("g1", 15 * SECOND..21 * SECOND));
    for time_us in (0..=41 * SECOND).step_by(250_000) {
        fixture.run_until(time_us);
        let (now_us, wall_us) = (ORIGIN_US + time_us, None);
        (fixture.apply_source_command(SourceCommand::AdvanceClock { now_us, wall_us })).unwrap();
    }
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-100 A100-160 | - A200-300 A300-400"
    );
}

#[test]
fn returning_audio_that_arrives_just_after_the_video_gets_no_gap() {
    let encoder = create_encoder("A", "g1", 0..24_000)
        .edit_tracks("", |track| {
            (track.has_marks, track.fragment_us) = (true, 2 * SECOND)
        })
        .edit_tracks("a0", |track| {
            (track.holes, track.delay_us) = (convert_range(4000..16_000), 50_000)
        });
    assert_eq!(run_encoders(&[encoder], 25).count_unpublished(), 0);
}

#[test]
fn returning_video_that_trails_the_audio_gets_no_gap() {
    for prefix in ["v1", "v"] {
        let encoder = create_encoder("A", "g1", 0..24_000)
            .edit_tracks("", |track| {
                (track.has_marks, track.fragment_us) = (true, 2 * SECOND)
            })
            .edit_tracks("v0", |track| track.delay_us = 600_000)
            .edit_tracks("v1", |track| track.delay_us = 650_000)
            .edit_tracks(prefix, |track| track.holes = convert_range(4000..16_000));
        let fixture = run_encoders(&[encoder], 26);
        assert_eq!(
            fixture.count_unpublished(),
            0,
            "{}",
            fixture.describe_track("v1")
        );
    }
}

#[test]
fn rendition_rejoins_its_segment_at_a_key_frame() {
    for (hole_ms, expected_count) in [(13_000..14_000, 0), (13_400..13_600, 1)] {
        let encoder = create_encoder("A", "g1", 0..30_000)
            .edit_tracks("v", |track| track.key_frame_intervals_us = vec![SECOND])
            .edit_tracks("v1", |track| track.holes = convert_range(hole_ms.clone()));
        let mut fixture = Fixture::new(&[encoder]);
        fixture.edit_uploads(|upload| {
            upload.part.starts_segment &= upload.part.start_us % (6 * SECOND) == 0
        });
        fixture.run_until(31 * SECOND);
        assert_eq!(
            fixture.describe_track("v1"),
            "A0-60 A60-120 A120-180 | A180-240 A240-300"
        );
        assert_eq!(fixture.count_unpublished(), expected_count);
    }
}

#[test]
fn track_that_trails_long_bursts_gets_no_gaps() {
    for burst_s in [4, 6, 8, 10] {
        let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..48_000)]);
        fixture.delay_uploads(|upload| {
            let burst_us = burst_s * SECOND;
            let is_video = upload.description.name != "a0";
            (burst_us - upload.part.end_us % burst_us) % burst_us
                + 600_000 * i64::from(is_video)
                + (upload.part.end_us - 1) % burst_us / 1000
        });
        fixture.run_until(52 * SECOND);
        assert_eq!(
            fixture.count_unpublished(),
            0,
            "{burst_s}: {}",
            fixture.describe_track("v0")
        );
    }
}

#[test]
fn long_backlog_of_the_first_gateway_of_a_run_is_awaited() {
    let [first, second] =
        [("g1", 100 * SECOND..i64::MAX), ("g2", 0..100 * SECOND)].map(|(gateway, hole_us)| {
            create_encoder("A", gateway, 0..140_000)
                .edit_tracks("", |track| track.holes.push(hole_us.clone()))
        });
    let mut fixture = Fixture::new(&[first, second]);
    fixture.outages = vec![("g1", 6 * SECOND..135 * SECOND), ("g2", 0..135 * SECOND)];
    fixture.upload_interval_us = Some(("g1", 30_000));
    fixture.run_until(170 * SECOND);
    assert_eq!(
        fixture.count_unpublished(),
        0,
        "{}",
        fixture.describe_track("v0")
    );
}
