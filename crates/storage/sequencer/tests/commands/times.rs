//! The dates and durations of segments and gaps.

use super::*;

fn list_times(fixture: &Fixture, track: usize) -> Vec<(i64, u32)> {
    let segments = fixture.stream().tracks[track].segments().iter();
    segments
        .map(|segment| (segment.header.date_us, segment.duration_us))
        .collect()
}

fn get_date(fixture: &Fixture, track: usize, msn: u64) -> i64 {
    fixture.stream().tracks[track]
        .get_segment(msn)
        .unwrap()
        .header
        .date_us
}

#[test]
fn gaps_match_the_video_that_trails_the_audio() {
    for lag_parts in 1..6 {
        let mut fixture = Fixture::with_tracks(&["video", "video", "audio"], 7200);
        fixture.publish_segments(&[0, 1, 2], 0..1);
        for index in 2..30 {
            let mut audio = create_upload(index / 2, index as u32 % 2);
            audio.part.duration_us = 990_000;
            fixture.put_upload(2, audio).unwrap();
            if let Some(index) = index.checked_sub(lag_parts) {
                fixture.put_part(0, index / 2, index as u32 % 2).unwrap();
            }
            fixture.advance_clock(1);
        }
        let padded = list_times(&fixture, 1);
        assert!(padded.len() > 10);
        assert_eq!(padded, list_times(&fixture, 0)[..padded.len()]);
    }
}

#[test]
fn declared_gap_does_not_end_with_an_open_segment() {
    let mut fixture = Fixture::with_tracks(&["video", "video", "audio"], 7200);
    fixture
        .apply_command(Command::Discontinuity {
            stream: STREAM.into(),
            request_id: None,
            writer: Some("a".into()),
            explicit_gaps: true,
        })
        .unwrap();
    fixture.put_part(0, 0, 0).unwrap();
    fixture.publish_segments(&[2], 0..9);
    assert_eq!(fixture.count_gaps(1), 0);
    for (next_msn, writer, expected) in [
        (10, "a", create_conflict(Conflict::PositionAhead, 0, 0)),
        (9, "b", create_conflict(Conflict::OtherWriter, 0, 0)),
        (9, "a", Ok(Outcome::Applied)),
        (9, "a", Ok(Outcome::Unchanged)),
    ] {
        let command = Command::InsertGaps {
            stream: STREAM.into(),
            track: "v1".into(),
            next_msn,
            writer: writer.into(),
        };
        assert_eq!(fixture.apply_command(command), expected);
    }
    assert_eq!(list_times(&fixture, 1), list_times(&fixture, 2));
}

#[test]
fn renditions_share_dates_after_a_pause_of_any_length() {
    for pause_s in [0, 35, 200] {
        let mut fixture = Fixture::new();
        fixture.publish_segments(&[0, 1], 0..3);
        fixture.put_part(1, 3, 0).unwrap();
        fixture.advance_clock(pause_s);
        for (track, msn, part) in [(0, 3, 0), (1, 4, 0), (0, 3, 1), (0, 4, 0)] {
            fixture.put_part(track, msn, part).unwrap();
        }
        assert_eq!(get_date(&fixture, 0, 4), get_date(&fixture, 1, 4));
        assert!(get_date(&fixture, 0, 4) > get_date(&fixture, 0, 3));
        assert_eq!(get_date(&fixture, 0, 3), 6_000_005);
    }
}

#[test]
fn period_never_precedes_earlier_media_but_keeps_its_stated_date() {
    for (date_us, expected_us) in [(1_000_000, 4_000_005), (9_000_000, 9_000_000)] {
        let mut fixture = Fixture::new();
        fixture.publish_segments(&[0, 1], 0..2);
        fixture.insert_discontinuity(None);
        let upload = PartUpload {
            date_us: Some(date_us),
            ..create_upload(2, 0)
        };
        fixture.put_upload(0, upload).unwrap();
        let header = fixture.stream().tracks[0].get_segment(2).unwrap().header;
        assert_eq!(header.date_us, expected_us);
        assert_eq!(header.date_us + header.program_date_offset_us, date_us);
    }
}

#[test]
fn dates_follow_decode_times_unless_those_jump() {
    let mut fixture = Fixture::with_tracks(&["video", "audio"], 7200);
    for (track, msn, decode_time_us, expected_us) in [
        (0, 0, 50_000_000, 5),
        (1, 0, 50_800_000, 800_005),
        (1, 1, 52_000_000, 2_000_005),
        (1, 2, 0, 3_000_005),
        (1, 3, u64::MAX, 4_000_005),
    ] {
        let upload = PartUpload {
            decode_time_us: Some(decode_time_us),
            ..create_upload(msn, 0)
        };
        fixture.put_upload(track, upload).unwrap();
        assert_eq!(get_date(&fixture, track.into(), msn), expected_us);
    }
}

/// Returns two video tracks and an audio track, which starts 0.8 s later and leads by a segment.
fn create_leading_audio(kinds: &[&str]) -> Fixture {
    let mut fixture = Fixture::with_tracks(kinds, 7200);
    let audio = kinds.len() as u8 - 1;
    for (track, msn) in (0..=audio).map(|track| (track, 0)).chain([(audio, 1)]) {
        put_timed_segment(
            &mut fixture,
            track,
            msn,
            if track == audio { 800_000 } else { 0 },
        );
    }
    fixture
}

fn put_timed_segment(fixture: &mut Fixture, track: u8, msn: u64, offset_us: u64) {
    for part in 0..2 {
        let decode_time_us = Some(msn * 2_000_000 + offset_us);
        let upload = PartUpload {
            decode_time_us,
            ..create_upload(msn, part)
        };
        fixture.put_upload(track, upload).unwrap();
    }
}

fn declare_gaps(fixture: &mut Fixture, track: &str, next_msn: u64) {
    let command = Command::InsertGaps {
        stream: STREAM.into(),
        track: track.into(),
        next_msn,
        writer: "a".into(),
    };
    assert_eq!(fixture.apply_command(command), Ok(Outcome::Applied));
}

#[test]
fn early_video_gap_gets_the_times_of_the_other_rendition() {
    let mut fixture = create_leading_audio(&["video", "video", "audio"]);
    declare_gaps(&mut fixture, "v1", 2);
    put_timed_segment(&mut fixture, 0, 1, 0);
    assert_eq!(
        list_times(&fixture, 1),
        [(5, 2_000_000), (2_000_005, 2_000_000)]
    );
    assert_eq!(list_times(&fixture, 0), list_times(&fixture, 1));
}

#[test]
fn gap_that_all_renditions_declare_is_added_at_once() {
    let mut fixture = create_leading_audio(&["video", "video", "audio"]);
    declare_gaps(&mut fixture, "v1", 2);
    declare_gaps(&mut fixture, "v0", 2);
    assert_eq!([0, 1].map(|track| fixture.count_gaps(track)), [1, 1]);
}

#[test]
fn rendition_may_resume_before_its_gap_is_added() {
    let mut fixture = create_leading_audio(&["video", "video", "audio"]);
    declare_gaps(&mut fixture, "v1", 2);
    put_timed_segment(&mut fixture, 1, 2, 0);
    (1..3).for_each(|msn| put_timed_segment(&mut fixture, 0, msn, 0));
    assert_eq!(list_times(&fixture, 0), list_times(&fixture, 1));
}

#[test]
fn added_video_track_gets_the_times_of_the_video_that_trails_the_audio() {
    let mut fixture = create_leading_audio(&["video", "audio"]);
    let mut description = fixture.stream().definition.tracks[0].clone();
    description.name = "v2".into();
    let command = Command::PutTrack {
        stream: STREAM.into(),
        description: description.into(),
        from_msn: None,
        writer: "a".into(),
    };
    fixture.apply_command(command).unwrap();
    put_timed_segment(&mut fixture, 0, 1, 0);
    assert_eq!(
        list_times(&fixture, 2),
        [(5, 2_000_000), (2_000_005, 2_000_000)]
    );
    assert_eq!(list_times(&fixture, 2), list_times(&fixture, 0));
}
