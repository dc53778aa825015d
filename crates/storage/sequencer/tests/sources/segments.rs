//! One encoder: the stream's definition, and its segment boundaries.

use crate::{
    encoder::{Encoder, SECOND, create_encoder, create_track},
    fixture::{Fixture, ORIGIN_US, run_encoders},
};

#[test]
fn run_creates_the_stream_and_is_published_whole() {
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..8000)], 9);
    assert_eq!(fixture.describe_track("v1"), "A0-20 A20-40 A40-60 A60-80");
    assert_eq!(fixture.describe_track("a0"), "A0-20 A20-40 A40-61 A61-78");
    assert_eq!(fixture.count_unpublished(), 0);
    let definition = &fixture.get_stream().definition;
    assert_eq!(
        (definition.target_duration_s, definition.part_target_s),
        (2, 0.4)
    );
    assert_eq!(definition.segment_duration_us, Some(2_000_000));
    assert!(definition.tracks[2].default);
    let segments = fixture.get_track("v0").segments();
    assert_eq!(segments[3].header.date_us, ORIGIN_US + 6 * SECOND);
    assert!(
        segments[3].closed,
        "a regular segment is closed with its last part"
    );
}

#[test]
fn append_that_continues_the_source_is_published_without_a_plan() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..20_000)]);
    fixture.run_until(5 * SECOND);
    fixture.plan_editor = Some(Box::new(|_, plan| {
        assert_eq!(plan, None);
        None
    }));
    fixture.run_until(20 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn short_first_segment_fixes_no_limit() {
    for fragment_us in [400_000, 6 * SECOND] {
        let encoder = create_encoder("A", "g1", 0..32_000).edit_tracks("", |track| {
            track.key_frame_intervals_us = vec![800_000, 6 * SECOND];
            (track.has_marks, track.fragment_us) = (true, fragment_us);
        });
        let fixture = run_encoders(&[encoder], 31);
        let expected = "A0-8 A8-68 A68-128 A128-188 A188-248 A248-308";
        assert_eq!(fixture.describe_track("v0"), expected);
        let audio = fixture.describe_track("a0");
        assert!(audio.ends_with("A188-248 A248-308"), "{audio}");
        let definition = &fixture.get_stream().definition;
        assert_eq!(
            (definition.target_duration_s, definition.segment_duration_us),
            (6, Some(6_000_000))
        );
    }
}

#[test]
fn one_late_key_frame_changes_no_limit() {
    let encoder = create_encoder("A", "g1", 0..18_000).edit_tracks("v", |track| {
        track.key_frame_intervals_us = [2, 2, 2, 2, 2, 4, 2].map(|time_s| time_s * SECOND).into();
    });
    let fixture = run_encoders(&[encoder], 19);
    assert!(
        fixture
            .describe_track("v0")
            .ends_with("A100-120 ~A120-140 A140-160 A160-180")
    );
    assert_eq!(fixture.get_stream().definition.target_duration_s, 2);
}

#[test]
fn longer_segments_of_a_later_run_raise_the_target_duration() {
    let second = create_encoder("B", "g1", 13_000..37_000)
        .edit_tracks("v", |track| track.key_frame_intervals_us = vec![4 * SECOND]);
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..12_000), second], 38);
    let description = fixture.describe_track("v0");
    assert!(
        description.ends_with("B120-160 B160-200 B200-240"),
        "{description}"
    );
    assert_eq!(fixture.get_stream().definition.target_duration_s, 4);
}

#[test]
fn trailing_rendition_is_split_where_the_first_one_was() {
    for (interval_s, delay_ms) in [4, 6]
        .into_iter()
        .flat_map(|interval_s| (0..5).map(move |index| (interval_s, index * 1200)))
    {
        let edit_run = |encoder: Encoder, interval_s: i64| {
            encoder
                .edit_tracks("v", |track| {
                    track.key_frame_intervals_us = vec![interval_s * SECOND]
                })
                .edit_tracks("v1", |track| track.delay_us = delay_ms * 1000)
        };
        let first = create_encoder("A", "g1", 0..12_000);
        let second = edit_run(create_encoder("B", "g1", 13_000..49_000), interval_s);
        let fixture = run_encoders(&[first, second], 56);
        assert_eq!(
            fixture.describe_track("v1"),
            fixture.describe_track("v0"),
            "interval_s {interval_s}, delay_ms {delay_ms}"
        );
        assert_eq!(fixture.count_unpublished(), 0);
    }
}

#[test]
fn key_frame_of_one_rendition_starts_no_segment() {
    let encoder = create_encoder("A", "g1", 0..10_000)
        .edit_tracks("v", |track| track.has_marks = false)
        .edit_tracks("v0", |track| {
            track.key_frame_intervals_us = vec![2 * SECOND, 800_000, 1_200_000, 2 * SECOND];
        });
    let fixture = run_encoders(&[encoder], 11);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 A60-80 A80-100"
    );
    assert_eq!(fixture.describe_track("v1"), fixture.describe_track("v0"));
}

#[test]
fn scene_cuts_that_restart_the_interval_start_segments() {
    let encoder = create_encoder("A", "g1", 0..30_000).edit_tracks("v", |track| {
        let intervals_ds = [20, 20, 20, 20, 20, 12, 20, 20, 20, 12, 20];
        track.key_frame_intervals_us = intervals_ds.map(|time_ds| time_ds * 100_000).into();
        track.has_marks = false;
    });
    let description = run_encoders(&[encoder], 31).describe_track("v0");
    assert!(
        description.contains("A172-184 A184-204 A204-224"),
        "{description}"
    );
    assert!(!description.contains('~'), "{description}");
}

#[test]
fn audio_alone_is_cut_on_a_grid() {
    let mut encoder = create_encoder("A", "g1", 0..100_000);
    encoder.tracks = vec![create_track("a0"), create_track("a1")];
    let fixture = run_encoders(&[encoder], 101);
    assert!(fixture.describe_track("a1").ends_with("A979-999"));
    assert_eq!(fixture.get_track("a0").segments().len(), 50);
}

#[test]
fn trailing_video_keeps_its_numbers() {
    let encoder =
        create_encoder("A", "g1", 0..12_000).edit_tracks("v1", |track| track.delay_us = 3 * SECOND);
    let fixture = run_encoders(&[encoder], 16);
    assert_eq!(fixture.describe_track("v1"), fixture.describe_track("v0"));
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn run_that_stops_in_its_first_segment_gets_default_limits() {
    let fixture = run_encoders(&[create_encoder("A", "g1", 0..900)], 7);
    assert_eq!(fixture.describe_track("v0"), "A0-8");
    assert_eq!(
        fixture.get_stream().definition.segment_duration_us,
        Some(2_000_000)
    );
}

#[test]
fn epoch_timestamps_give_the_dates() {
    for offset_us in [-SECOND, -1000 * SECOND] {
        let mut encoder = create_encoder("A", "g1", 0..6000);
        encoder.first_decode_time_us = ORIGIN_US + offset_us;
        let fixture = run_encoders(&[encoder], 7);
        let header = fixture.get_track("v0").segments()[2].header;
        assert_eq!(
            header.date_us + header.program_date_offset_us,
            ORIGIN_US + offset_us + 4 * SECOND
        );
        assert!(
            header.date_us >= ORIGIN_US,
            "DASH players must find the segment at the live edge"
        );
    }
}

#[test]
fn dates_follow_the_arrivals_of_an_encoder_whose_clock_drifts() {
    for (second_us, duration_s) in [(1_050_000, 40), (1_003_000, 600), (997_000, 600)] {
        let mut encoder = create_encoder("A", "g1", 0..duration_s * 1000);
        encoder.second_us = second_us;
        let fixture = run_encoders(&[encoder], duration_s + 3);
        let segment = fixture.get_track("v0").segments().back().unwrap();
        let end_date_us = segment.end_date_us() + segment.header.program_date_offset_us;
        assert!(
            (end_date_us - ORIGIN_US - duration_s * second_us).abs() < SECOND,
            "{second_us}"
        );
        assert_eq!(segment.header.discontinuity_sequence, 1);
        assert_eq!(fixture.count_unpublished(), 0);
    }
}

#[test]
fn upload_of_a_file_shifts_no_date() {
    let mut encoder = create_encoder("A", "g1", 0..200_000);
    encoder.second_us = SECOND / 4;
    assert!(
        !run_encoders(&[encoder], 51)
            .describe_track("v0")
            .contains('|')
    );
}

#[test]
fn backlog_moves_no_date() {
    // The backlog arrives at once, or drains at twice the encoder's rate.
    for drain_us in [0, 30 * SECOND] {
        let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..80_000)]);
        fixture.delay_uploads(|upload| match upload.part.end_us - 8 * SECOND {
            ..=0 => 0,
            time_us => (30 * SECOND - time_us * 30 * SECOND / (30 * SECOND + drain_us)).max(0),
        });
        fixture.run_until(81 * SECOND);
        assert!(!fixture.describe_track("v0").contains('|'), "{drain_us}");
    }
}

#[test]
#[ignore = "the discontinuity comes a segment late: see LE15 in docs/known-issues.md"]
fn unannounced_section_beside_leading_audio_begins_its_period() {
    let encoder = create_encoder("A", "g1", 0..16_000).edit_tracks("v", |track| {
        (track.delay_us, track.section_change_us) = (400_000, 10 * SECOND)
    });
    let description = run_encoders(&[encoder], 17).describe_track("v0");
    assert!(description.contains("| A100-120"), "{description}");
}
