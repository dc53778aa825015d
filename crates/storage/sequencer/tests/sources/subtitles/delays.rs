//! Late cues are displayed whole and once, whatever lies between their time and their arrival.

use super::*;

/// Returns each cue once, in the order of publication.
fn list_cues(fixture: &Fixture) -> Vec<Cue> {
    let mut cues = Vec::new();
    for segment in fixture.get_track("text").segments().iter() {
        let new = Vec::from_iter(segment.cues().iter().filter(|cue| !cues.contains(*cue)));
        cues.extend(new.into_iter().cloned());
    }
    cues
}

/// Cue N lasts from N s for 0.9 s, and arrives at `get_arrival_ms(N)`.
fn list_uploads(
    starts_s: std::ops::Range<i64>,
    get_arrival_ms: impl Fn(i64) -> i64,
) -> Vec<TimedUpload> {
    let uploads = starts_s.map(|start_s| {
        let cue = (start_s * 1000, start_s * 1000 + 900, &*start_s.to_string());
        create_cue("A", get_arrival_ms(start_s), cue)
    });
    let announcement = (0, create_upload("A", &[], TextExtent::Unknown));
    uploads.chain([announcement]).collect()
}

#[track_caller]
fn assert_whole_and_ordered(cues: &[Cue], starts_s: std::ops::Range<i64>) {
    let texts = Vec::from_iter(cues.iter().map(|cue| cue.text.parse::<i64>().unwrap()));
    assert_eq!(texts, Vec::from_iter(starts_s));
    assert!(
        cues.iter().all(|cue| cue.end_us - cue.start_us == 900_000),
        "{cues:?}"
    );
}

#[test]
fn burst_is_displayed_in_sequence_and_its_delay_ends_without_pauses() {
    let uploads = list_uploads(0..60, |start_s| match start_s {
        6..16 => 16_000,
        _ => start_s * 1000 - 500,
    });
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..66_000)]),
        uploads,
        67,
    );
    let cues = list_cues(&fixture);
    assert_whole_and_ordered(&cues, 0..60);
    assert!((cues[..20].array_windows()).all(|[first, second]| first.end_us <= second.start_us));
    assert!(cues[59].offset_us <= 2_500_000);
}

#[test]
fn cues_beyond_the_size_of_a_segment_wait_for_as_long_as_it_takes() {
    let texts = Vec::from_iter((0..75).map(|index| format!("{index:030000}")));
    let cues = Vec::from_iter(texts.iter().map(|text| (1000, 1300, &**text)));
    let uploads = vec![(0, create_upload("A", &cues, TextExtent::Unknown))];
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..60_000)]),
        uploads,
        61,
    );
    assert_eq!(list_cues(&fixture).len(), 75);
}

#[test]
fn late_cues_cross_a_hole_of_their_run() {
    for hole_s in [2, 60] {
        let encoder = create_encoder("A", "g1", 0..(hole_s + 24) * 1000).edit_tracks("", |track| {
            track.holes.push(12 * SECOND..(12 + hole_s) * SECOND)
        });
        let uploads = list_uploads(2..12, |start_s| start_s * 1000 + 5000);
        let fixture = run_with_text(Fixture::new(&[encoder]), uploads, hole_s + 25);
        assert_whole_and_ordered(&list_cues(&fixture), 2..12);
    }
}

#[test]
fn late_dated_cues_cross_a_restart_once() {
    let encoders = [
        create_encoder("A", "g1", 0..12_000),
        create_encoder("B", "g1", 13_000..29_000),
    ];
    let mut uploads = list_uploads(2..12, |start_s| start_s * 1000 + 5000);
    uploads.extend(list_uploads(2..12, |_| 19_000));
    for (_, upload) in uploads
        .iter_mut()
        .filter(|(_, upload)| !upload.cues.is_empty())
    {
        (upload.clock, upload.cues[0]) =
            (CueClock::Date, upload.cues[0].clone().shift_time(ORIGIN_US));
    }
    let fixture = run_with_text(Fixture::new(&encoders), uploads, 30);
    assert_whole_and_ordered(&list_cues(&fixture), 2..12);
}

#[test]
fn new_cues_of_a_growing_file_are_displayed_late() {
    let (mut uploads, mut cues) = (
        list_uploads(2..50, |start_s| start_s * 1000 + 2000),
        Vec::new(),
    );
    for (_, upload) in uploads
        .iter_mut()
        .filter(|(_, upload)| !upload.cues.is_empty())
    {
        cues.append(&mut upload.cues);
        upload.cues.clone_from(&cues);
    }
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..56_000)]),
        uploads,
        57,
    );
    assert_whole_and_ordered(&list_cues(&fixture), 2..50);
}

#[test]
fn late_cue_beside_a_scheduled_one_is_displayed() {
    let cues = [(4000, 5000, "late"), (90_000, 91_000, "scheduled")];
    let uploads = vec![
        create_cue("A", 0, (0, 100, "first")),
        (6900, create_upload("A", &cues, TextExtent::Unknown)),
    ];
    let fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..10_000)]),
        uploads,
        11,
    );
    assert_eq!(describe_cues(&fixture), "first@0-1 late@64-74");
}

#[test]
fn cue_between_two_segments_moves_into_the_next() {
    let encoder = create_encoder("A", "g1", 0..10_000)
        .edit_tracks("v", |track| track.dropouts.push(5_200_000..6 * SECOND));
    let cues = [
        (5400, 5800, "between"),
        (6100, 6500, "next"),
        (90_000, 91_000, "end"),
    ];
    let uploads = vec![(0, create_upload("A", &cues, TextExtent::Unknown))];
    let fixture = run_with_text(Fixture::new(&[encoder]), uploads, 11);
    assert_eq!(describe_cues(&fixture), "between@60-64 next@61-65");
}

#[test]
fn text_waits_for_video_that_trails_the_audio() {
    let mut fixture = Fixture::default();
    let mut upload = create_upload("", &[(2500, 3500, "early")], TextExtent::Unknown);
    upload.sender = TextSender::default();
    let definition = serde_json::json!({"target_duration_s": 2, "part_target_s": 2, "tracks": [
        {"name": "v0", "kind": "video", "bandwidth": 1000, "codecs": "avc1"},
        {"name": "a0", "kind": "audio", "bandwidth": 1000, "codecs": "mp4a.40.2"}, upload.track]});
    let stream = || String::from(STREAM);
    let definition = serde_json::from_value(definition).unwrap();
    fixture.apply_request(Command::CreateStream {
        stream: stream(),
        definition,
        epoch: Epoch(1),
    });
    let send_segments = |fixture: &mut Fixture, track: &str, msns: std::ops::Range<u64>| {
        let (writer, bytes) = (String::new(), "init".into());
        fixture.apply_request(Command::PutInit {
            stream: stream(),
            track: track.into(),
            writer,
            bytes,
        });
        for msn in msns {
            let upload = create_whole_segment(msn);
            fixture.apply_request(Command::PutPart {
                stream: stream(),
                track: track.into(),
                upload,
            });
        }
    };
    send_segments(&mut fixture, "v0", 0..1);
    send_segments(&mut fixture, "a0", 0..4);
    send_text(&mut fixture, upload).unwrap();
    send_segments(&mut fixture, "v0", 1..4);
    assert_eq!(describe_cues(&fixture), "early@25-35");
}

#[test]
fn upgrade_keeps_the_displayed_cues_and_repeats_none() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..12_000)]);
    fixture.sequencer = Sequencer::with_rule_version(RuleVersion::V3);
    let cue = (3000, 7000, "long");
    let mut fixture = run_with_text(fixture, vec![create_cue("A", 0, cue)], 5);
    fixture
        .sequencer
        .upgrade_to_version_4(crate::fixture::ORIGIN_US);
    let fixture = run_with_text(fixture, vec![create_cue("A", 6000, cue)], 13);
    assert_eq!(describe_cues(&fixture), "long@30-70");
    let track = fixture.get_track("text");
    let has_header = |index: usize| {
        let section = track.get_init(track.segments()[index].header.init.unwrap());
        section
            .unwrap()
            .ends_with(b"LOCAL:00:00:00.001,MPEGTS:90\n\n")
    };
    assert_eq!(
        (
            has_header(0),
            has_header(5),
            track.segments()[3].cues().len()
        ),
        (false, true, 1)
    );
}

#[test]
fn long_cue_continues_after_a_hole_of_its_run() {
    let encoder = create_encoder("A", "g1", 0..18_000)
        .edit_tracks("", |track| track.holes.push(6 * SECOND..8 * SECOND));
    let uploads = vec![create_cue("A", 0, (3000, 15_000, "long"))];
    let fixture = run_with_text(Fixture::new(&[encoder]), uploads, 19);
    assert_eq!(describe_cues(&fixture), "long@30-150 | long@30-150");
}
