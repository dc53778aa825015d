//! Text tracks beside the runs of encoders.

mod delays;
mod events;
mod random;
mod runs;

use livetier_sequencer::{
    Command, Outcome, PartUpload, Rejection, RuleVersion, Sequencer,
    sources::{AppendRequest, SourceCommand},
    text::{CueClock, TextExtent, TextSender, TextUpload},
};
use livetier_timeline::{
    Checksum, Cue, Epoch, Part, Position, Segment, TrackDefinition, TrackKind,
};

use crate::{
    encoder::{Encoder, SECOND, create_encoder},
    fixture::{Fixture, ORIGIN_US, STREAM, run_encoders},
};

/// An upload, and its time from the start of the test in milliseconds.
type TimedUpload = (i64, TextUpload);

/// Each cue has its start and its end in milliseconds.
fn create_upload(run: &str, cues: &[(i64, i64, &str)], extent: TextExtent) -> TextUpload {
    let cues = cues.iter().map(|&(start_ms, end_ms, text)| Cue {
        start_us: start_ms * 1000,
        end_us: end_ms * 1000,
        text: text.into(),
        ..Cue::default()
    });
    TextUpload {
        stream: STREAM.into(),
        sender: TextSender::Run(run.into()),
        track: TrackDefinition {
            name: "text".into(),
            kind: TrackKind::Text,
            bandwidth: 1000,
            codecs: "wvtt".into(),
            ..TrackDefinition::default()
        },
        cues: cues.collect(),
        extent,
        ..TextUpload::default()
    }
}

fn create_cue(run: &str, time_ms: i64, cue: (i64, i64, &str)) -> TimedUpload {
    (time_ms, create_upload(run, &[cue], TextExtent::Unknown))
}

/// Returns segments of 2 s with one cue of 1.5 s each, which arrive `delay_ms` after their end.
fn list_segments(encoder: &Encoder, delay_ms: i64) -> Vec<TimedUpload> {
    let uploads = (0..encoder.duration_us / (2 * SECOND)).map(|index| {
        let (start_ms, text) = (2000 * index, format!("{}{index}", encoder.id));
        let extent = TextExtent::Until((start_ms + 2000) * 1000);
        let upload = create_upload(encoder.id, &[(start_ms, start_ms + 1500, &text)], extent);
        (encoder.start_us / 1000 + start_ms + 2000 + delay_ms, upload)
    });
    uploads.collect()
}

fn send_text(fixture: &mut Fixture, upload: TextUpload) -> Result<Outcome, Rejection> {
    let received_at_us = ORIGIN_US + fixture.time_us;
    let upload = Box::new(upload);
    fixture.apply(Command::PutText {
        upload,
        received_at_us,
    })
}

/// Also checks that no published part changes, and that the text never trails the video for long.
fn run_with_text(mut fixture: Fixture, mut uploads: Vec<TimedUpload>, duration_s: i64) -> Fixture {
    uploads.sort_by_key(|(time_ms, _)| -time_ms);
    let (mut parts, mut video_ends_us) = (Vec::new(), Vec::new());
    while fixture.time_us < duration_s * SECOND {
        while let Some((_, upload)) =
            uploads.pop_if(|(time_ms, _)| *time_ms * 1000 <= fixture.time_us)
        {
            send_text(&mut fixture, upload).unwrap();
        }
        fixture.run_until(fixture.time_us + 50_000);
        let stream = fixture.sequencer.timeline().find_stream(STREAM);
        if stream.is_some_and(|stream| stream.definition.find_track("text").is_some()) {
            let next_parts = list_parts(&fixture);
            assert!(next_parts.starts_with(&parts), "a part has changed");
            parts = next_parts;
            video_ends_us.push(fixture.get_track("v0").end_us());
            let earlier_end_us = video_ends_us.iter().rev().nth(16).copied();
            assert!(fixture.get_track("text").end_us() + 200_000 >= earlier_end_us.unwrap_or(0));
        }
    }
    fixture
}

fn list_parts(fixture: &Fixture) -> Vec<Vec<Cue>> {
    let segments = fixture.get_track("text").segments().iter();
    let parts = segments.flat_map(|segment| {
        (segment.iter_part_ranges()).map(|range_us| {
            Vec::from_iter(
                segment
                    .cues()
                    .iter()
                    .filter(|cue| cue.overlaps(&range_us))
                    .cloned(),
            )
        })
    });
    parts.collect()
}

/// Describes each cue by its text and its times in tenths of a second. `|` is a discontinuity.
fn describe_cues(fixture: &Fixture) -> String {
    let segments = Vec::from_iter(fixture.get_track("text").segments().iter());
    let get_sequence = |segment: &Segment| segment.header.discontinuity_sequence;
    let periods = segments.chunk_by(|first, second| get_sequence(first) == get_sequence(second));
    let periods = periods.map(|segments| {
        let cues = segments.iter().flat_map(|segment| segment.cues());
        let mut words = Vec::from_iter(cues.map(|cue| {
            let [start, end] =
                [cue.start_us, cue.end_us].map(|time_us| time_us % ORIGIN_US / 100_000);
            format!("{}@{start}-{end}", cue.text)
        }));
        words.dedup();
        words.join(" ")
    });
    Vec::from_iter(periods).join(" | ")
}

/// Returns a direct writer's segment of 2 s.
fn create_whole_segment(msn: u64) -> PartUpload {
    PartUpload {
        position: Position { msn, part: 0 },
        part: Part {
            duration_us: 2_000_000,
            length: 1,
            checksum: Checksum([0; 16]),
            independent: true,
            last: true,
        },
        writer: String::new(),
        date_us: None,
        decode_time_us: Some(msn * 2_000_000),
        received_at_us: ORIGIN_US,
    }
}

fn create_whole_segment_encoder(times_ms: std::ops::Range<i64>) -> (Encoder, Fixture) {
    let encoder = create_encoder("A", "g1", times_ms);
    let mut fixture = Fixture::new(std::slice::from_ref(&encoder));
    fixture.delay_uploads(|upload| (-upload.part.end_us).rem_euclid(2 * SECOND));
    (encoder, fixture)
}

#[test]
fn subtitles_change_nothing_in_audio_and_video() {
    let create_pair = |second_gateway, second_ms| {
        vec![
            create_encoder("A", "g1", 0..9000),
            create_encoder("B", second_gateway, second_ms),
        ]
    };
    let with_hole = |prefix| {
        vec![
            create_encoder("A", "g1", 0..24_000)
                .edit_tracks(prefix, |track| track.holes.push(4_500_000..17 * SECOND)),
        ]
    };
    for encoders in [
        create_pair("g1", 9500..22_000),
        create_pair("g2", 1000..22_000),
        with_hole("a"),
        with_hole("v1"),
        with_hole(""),
    ] {
        let expected = run_encoders(&encoders, 25);
        // The first run's text is early, late or dead, or only the second run has any.
        for (index, delay_ms, count) in [
            (0, -2500, 99),
            (0, 100, 99),
            (0, 7000, 99),
            (0, 100, 2),
            (1, 100, 99),
        ] {
            let mut uploads = list_segments(&encoders[index % encoders.len()], delay_ms);
            uploads.truncate(count);
            let fixture = run_with_text(Fixture::new(&encoders), uploads, 25);
            for name in ["v0", "v1", "a0"] {
                assert_eq!(fixture.get_track(name), expected.get_track(name));
            }
            assert_eq!(fixture.publication_times_us, expected.publication_times_us);
            let segments = fixture.get_track("text").segments().iter();
            for (text, video) in segments.zip(fixture.get_track("v0").segments().iter()) {
                let describe =
                    |segment: &Segment| (segment.header.msn, segment.header.discontinuity_sequence);
                assert!(!text.is_gap() && describe(text) == describe(video));
            }
        }
    }
}

#[test]
fn text_just_after_its_whole_segment_of_video_keeps_its_times() {
    for has_extent in [true, false] {
        let (encoder, fixture) = create_whole_segment_encoder(0..10_000);
        let mut uploads = list_segments(&encoder, 150);
        for (number, (_, upload)) in (1..).zip(&mut uploads).filter(|_| !has_extent) {
            upload.extent = TextExtent::Segment(number);
        }
        uploads[2].1.cues.clear();
        let fixture = run_with_text(fixture, uploads, 12);
        assert_eq!(
            describe_cues(&fixture),
            "A0@0-15 A1@20-35 A3@60-75 A4@80-95"
        );
    }
}

#[test]
fn late_cues_are_displayed_whole_and_in_order_until_a_pause_ends_the_delay() {
    let uploads = vec![
        create_cue("A", 0, (0, 100, "first")),
        create_cue("A", 6100, (5000, 6000, "late")),
        create_cue("A", 6200, (6000, 7000, "next")),
        create_cue("A", 6300, (7500, 8500, "later")),
        create_cue("A", 6400, (10_000, 11_000, "punctual")),
    ];
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..12_000)]),
        uploads,
        13,
    );
    assert_eq!(
        describe_cues(&fixture),
        "first@0-1 late@56-66 next@66-76 later@76-86 punctual@100-110"
    );
}

#[test]
fn repeated_cue_is_published_once() {
    let uploads =
        [0, 100, 4100, 9000].map(|time_ms| create_cue("A", time_ms, (3000, 7000, "long")));
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..14_000)]),
        uploads.into(),
        15,
    );
    assert_eq!(describe_cues(&fixture), "long@30-70");
    let segments = fixture.get_track("text").segments().iter();
    let counts = Vec::from_iter(segments.map(|segment| segment.cues().len()));
    assert_eq!(counts, [0, 1, 1, 1, 0, 0, 0]);
}

#[test]
fn prepared_file_is_never_moved() {
    let cues = [
        (1000, 2000, "passed"),
        (6000, 8000, "begun"),
        (9000, 9500, "due"),
        (90_000, 91_000, "end"),
    ];
    let uploads = vec![
        create_cue("A", 0, (0, 100, "first")),
        (6900, create_upload("A", &cues, TextExtent::Unknown)),
    ];
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..10_000)]),
        uploads,
        11,
    );
    assert_eq!(describe_cues(&fixture), "first@0-1 begun@64-80 due@90-95");
}

#[test]
fn each_run_has_only_its_own_cues_after_a_restart() {
    let encoders = [
        create_encoder("A", "g1", 0..6000),
        create_encoder("B", "g1", 7000..13_000),
    ];
    for has_run_name in [true, false] {
        let mut uploads = Vec::from_iter(
            encoders
                .iter()
                .flat_map(|encoder| list_segments(encoder, -1900)),
        );
        uploads.push(create_cue("A", 5000, (6200, 6400, "unreached")));
        for (_, upload) in uploads.iter_mut().filter(|_| !has_run_name) {
            upload.sender = TextSender::Gateway("g1".into());
        }
        let fixture = run_with_text(Fixture::new(&encoders), uploads, 15);
        assert_eq!(
            describe_cues(&fixture),
            "A0@0-15 A1@20-35 A2@40-55 | B0@0-15 B1@20-35 B2@40-55"
        );
    }
}

#[test]
fn standby_continues_with_its_cues_from_the_takeover_on() {
    let encoders = [
        create_encoder("A", "g1", 0..7000),
        create_encoder("B", "g2", 1000..13_000),
    ];
    let uploads = encoders
        .iter()
        .flat_map(|encoder| list_segments(encoder, -1900));
    let fixture = run_with_text(Fixture::new(&encoders), uploads.collect(), 15);
    assert_eq!(
        describe_cues(&fixture),
        "A0@0-15 A1@20-35 A2@40-55 | B3@60-75 B4@80-95 B5@100-115"
    );
}

#[test]
fn dated_and_wrapped_cues_find_their_decode_times() {
    let encoder = Encoder {
        first_decode_time_us: ORIGIN_US,
        ..create_encoder("A", "g1", 0..8000)
    };
    let create_upload = |clock, offset_us: i64, cue| {
        let (time_ms, mut upload) = create_cue("A", 0, cue);
        upload.cues[0] = upload.cues[0].clone().shift_time(offset_us);
        (time_ms, TextUpload { clock, ..upload })
    };
    let wrapped_us = (i128::from(ORIGIN_US) * 9 / 100 % (1 << 33) * 100 / 9) as i64;
    let uploads = vec![
        create_upload(CueClock::Date, ORIGIN_US, (3050, 4050, "dated")),
        create_upload(CueClock::Mpeg2, wrapped_us, (5050, 6050, "wrapped")),
    ];
    let fixture = run_with_text(Fixture::new(&[encoder]), uploads, 9);
    assert_eq!(describe_cues(&fixture), "dated@30-40 wrapped@50-60");
}

#[test]
fn end_publishes_the_text_that_waits() {
    let (encoder, fixture) = create_whole_segment_encoder(0..8000);
    let mut fixture = run_with_text(fixture, list_segments(&encoder, 0)[..3].into(), 8);
    assert!(fixture.get_track("text").end_us() < fixture.get_track("v0").end_us());
    fixture.apply_request(Command::EndStream {
        stream: STREAM.into(),
    });
    assert_eq!(
        fixture.get_track("text").end_us(),
        fixture.get_track("v0").end_us()
    );
}

#[test]
fn end_completes_the_text_of_the_last_segment() {
    // The last segment is shorter than half a part, or has only audio.
    for (duration_ms, video_end_us) in [(8100, 9 * SECOND), (8500, 8 * SECOND)] {
        let encoder = create_encoder("A", "g1", 0..duration_ms)
            .edit_tracks("", |track| track.fragment_us = 100_000)
            .edit_tracks("v", |track| track.holes.push(video_end_us..10 * SECOND));
        let cue = create_cue("A", 0, (8000, 8100, "last"));
        let mut fixture = run_with_text(Fixture::new(&[encoder]), vec![cue], 9);
        fixture.apply_request(Command::EndStream {
            stream: STREAM.into(),
        });
        let [text, audio] = ["text", "a0"].map(|name| fixture.get_track(name).next_position());
        assert_eq!(text, audio);
        assert_eq!(describe_cues(&fixture), "last@80-81");
    }
}

#[test]
fn unusable_upload_is_refused_with_its_cause() {
    let uploads = vec![create_cue("A", 0, (0, 100, "first"))];
    let mut fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..40_000)]),
        uploads,
        40,
    );
    let (_, passed) = create_cue("A", 0, (1000, 2000, "passed"));
    let (_, mut other_format) = create_cue("A", 0, (41_000, 42_000, "<tt/>"));
    other_format.track.codecs = "stpp".into();
    let text = "x".repeat(30_000);
    let too_many = create_upload("A", &[(41_000, 42_000, &*text); 200], TextExtent::Unknown);
    for (upload, expected) in [
        (passed, "36 s before the video"),
        (other_format, "has wvtt"),
        (too_many, "unpublished cues"),
    ] {
        let message = send_text(&mut fixture, upload).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn snapshot_keeps_the_pending_cues() {
    let encoder = create_encoder("A", "g1", 0..8000);
    let uploads = list_segments(&encoder, -6000);
    let mut fixture = run_with_text(Fixture::new(&[encoder]), uploads, 5);
    let snapshot: Sequencer =
        livetier_encoding::decode(&livetier_encoding::encode(&fixture.sequencer)).unwrap();
    assert_eq!(snapshot, fixture.sequencer);
    fixture.sequencer = snapshot;
    fixture.run_until(9 * SECOND);
    assert_eq!(
        describe_cues(&fixture),
        "A0@0-15 A1@20-35 A2@40-55 A3@60-75"
    );
}

#[test]
fn late_captions_begin_a_period_and_lose_no_media() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..12_000)]);
    fixture.edit_uploads(|upload| {
        if upload.description.kind == TrackKind::Video && upload.part.start_us >= 5 * SECOND {
            upload.description.captions =
                serde_json::from_str(r#"[{"instream_id": "CC1"}]"#).unwrap();
        }
    });
    fixture.run_until(13 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 | A60-80 A80-100 A100-120"
    );
    assert_eq!(fixture.count_unpublished(), 0);
    assert!((fixture.get_stream().superseded_tracks.iter()).all(|earlier| earlier.end_msn == 3));
}

#[test]
fn renewal_of_the_log_time_does_not_end_the_wait_beside_a_direct_writer() {
    let mut fixture = Fixture::default();
    let mut upload = create_upload("", &[], TextExtent::Until(0));
    upload.sender = TextSender::default();
    let definition = serde_json::json!({"target_duration_s": 2, "part_target_s": 2, "tracks": [
        {"name": "v0", "kind": "video", "bandwidth": 1000, "codecs": "avc1"}, upload.track]});
    let (stream, track, writer) = (String::from(STREAM), String::from("v0"), String::new());
    let advance_clock = |now_us| {
        Command::Source(
            SourceCommand::AdvanceClock {
                now_us,
                wall_us: None,
            }
            .into(),
        )
    };
    let part = create_whole_segment(0);
    for command in [
        advance_clock(ORIGIN_US),
        Command::CreateStream {
            stream: stream.clone(),
            definition: serde_json::from_value(definition).unwrap(),
            epoch: Epoch(1),
        },
        Command::PutInit {
            stream: stream.clone(),
            track: track.clone(),
            writer,
            bytes: "init".into(),
        },
        Command::PutText {
            upload: upload.clone().into(),
            received_at_us: ORIGIN_US,
        },
        Command::PutPart {
            stream,
            track,
            upload: part,
        },
        advance_clock(ORIGIN_US + 450_000),
        Command::Tick { elapsed_ms: 500 },
    ] {
        fixture.apply(command).unwrap();
    }
    let cues = create_upload("", &[(0, 1500, "punctual")], TextExtent::Unknown).cues;
    send_text(
        &mut fixture,
        TextUpload {
            cues,
            extent: TextExtent::Until(2 * SECOND),
            ..upload
        },
    )
    .unwrap();
    fixture.apply(advance_clock(ORIGIN_US + 850_000)).unwrap();
    assert_eq!(describe_cues(&fixture), "punctual@0-15");
}

#[test]
fn track_that_a_later_run_adds_has_no_cues_beside_the_earlier_run() {
    // With parts of 0.1 s, the earlier run's segments take more than one command.
    for (fragment_us, duration_ms) in [(400_000, 6000), (100_000, 220_000)] {
        let encoders = [
            create_encoder("A", "g1", 0..duration_ms),
            create_encoder("B", "g1", duration_ms + 1000..duration_ms + 7000),
        ];
        let encoders =
            encoders.map(|run| run.edit_tracks("", |track| track.fragment_us = fragment_us));
        let mut fixture = Fixture::new(&encoders);
        fixture.run_until(duration_ms * 1000);
        for (_, upload) in list_segments(&encoders[1], 0) {
            send_text(&mut fixture, upload).unwrap();
        }
        fixture.run_until(duration_ms * 1000 + 9 * SECOND);
        assert_eq!(describe_cues(&fixture), " | B0@0-15 B1@20-35 B2@40-55");
    }
}

#[test]
fn track_that_is_added_to_a_long_stream_has_every_segment_of_the_video() {
    for should_end_at_once in [false, true] {
        let encoder = create_encoder("A", "g1", 0..1_800_000);
        let mut fixture =
            Fixture::new(&[encoder.edit_tracks("", |track| track.fragment_us = 400_000)]);
        fixture.run_until(1_800_000_000);
        send_text(&mut fixture, create_upload("A", &[], TextExtent::Unknown)).unwrap();
        if should_end_at_once {
            let stream = STREAM.into();
            fixture.apply(Command::EndStream { stream }).unwrap();
        } else {
            fixture.run_until(1_802_000_000);
        }
        let [text, video] = ["text", "v0"].map(|name| fixture.get_track(name));
        assert_eq!(video.segments().len(), 900);
        assert_eq!((text.first_msn(), text.end_us()), (Some(0), video.end_us()));
    }
}

/// Otherwise a player's blocking reloads of the text, the video and the audio time out together.
#[test]
fn text_advances_once_more_when_the_encoder_pauses() {
    for duration_ms in [4000, 4400, 5600] {
        let encoder = create_encoder("A", "g1", 0..duration_ms);
        let mut fixture =
            Fixture::new(&[encoder.edit_tracks("", |track| track.fragment_us = 400_000)]);
        send_text(&mut fixture, create_upload("A", &[], TextExtent::Unknown)).unwrap();
        fixture.run_until(3 * SECOND);
        while fixture.get_track("v0").end_us() < duration_ms as u64 * 1000 {
            fixture.run_until(fixture.time_us + 10_000);
        }
        let paused_at_us = fixture.time_us;
        let get_lag_us = |fixture: &Fixture| {
            fixture.get_track("v0").end_us() - fixture.get_track("text").end_us()
        };
        fixture.run_until(paused_at_us + 490_000);
        assert_eq!(get_lag_us(&fixture), 400_000);
        fixture.run_until(paused_at_us + 760_000);
        assert_eq!(get_lag_us(&fixture), 0);
    }
}

/// The numbers of a text track's parts are in the URIs that viewers of release 0.3.0 have seen.
#[test]
fn version_3_adds_300_earlier_segments_and_holds_no_part() {
    let encoder = create_encoder("A", "g1", 0..640_000);
    let mut fixture = Fixture::new(&[encoder.edit_tracks("", |track| track.fragment_us = 400_000)]);
    fixture.sequencer = Sequencer::with_rule_version(RuleVersion::V3);
    fixture.run_until(640 * SECOND);
    send_text(&mut fixture, create_upload("A", &[], TextExtent::Unknown)).unwrap();
    let [text, video] = ["text", "v0"].map(|name| fixture.get_track(name));
    assert_eq!((text.first_msn(), text.end_us()), (Some(20), 600_000_000));
    assert_eq!(video.end_us(), 640_000_000);
}

#[test]
fn run_gets_no_cues_of_a_run_whose_name_starts_its_own() {
    let mut fixture = Fixture::new(&[create_encoder("A.b", "g1", 0..6000)]);
    fixture.run_until(SECOND);
    let request = AppendRequest {
        run: Some("A.b".into()),
        ..fixture.create_request("g1", "A.b")
    };
    fixture.send_request(request);
    let uploads = ["A", "A.b"].map(|run| create_cue(run, 1000, (3000, 4000, run)));
    let fixture = run_with_text(fixture, uploads.into(), 7);
    assert_eq!(describe_cues(&fixture), "A.b@30-40");
}
