//! Cues live and die with their run.

use livetier_sequencer::{sources::EventUpload, text::TextSection};

use super::{
    events::{create_event_upload, send_events},
    *,
};

fn create_file(run: &str, track: &str) -> TextUpload {
    let mut upload = create_upload(
        run,
        &[(1000, 2000, run), (9000, 9500, run), (90_000, 91_000, run)],
        TextExtent::Unknown,
    );
    upload.track.name = track.into();
    upload
}

fn remove_name(mut upload: TextUpload) -> TextUpload {
    upload.sender = TextSender::Gateway("g1".into());
    upload
}

#[test]
fn removal_of_a_stream_keeps_only_the_files_of_later_runs() {
    for has_run_name in [true, false] {
        let create_file = |run| match has_run_name {
            true => create_file(run, "text"),
            false => remove_name(create_file(run, "text")),
        };
        let encoders = [
            create_encoder("A", "g1", 0..4000),
            create_encoder("B", "g1", 9000..21_000),
        ];
        let mut fixture = run_with_text(Fixture::new(&encoders), vec![(0, create_file("A"))], 6);
        fixture.apply_request(Command::EndStream {
            stream: STREAM.into(),
        });
        send_text(&mut fixture, create_file("B")).unwrap();
        if has_run_name {
            let message = send_text(&mut fixture, create_file("A"))
                .unwrap_err()
                .to_string();
            assert!(message.contains("use a new run name"), "{message}");
        }
        fixture.apply_request(Command::DeleteStream {
            stream: STREAM.into(),
        });
        fixture.run_until(22 * SECOND);
        assert_eq!(describe_cues(&fixture), "B@10-20 B@90-95");
    }
}

#[test]
fn segments_wait_for_a_run_that_starts_much_later() {
    for has_run_name in [true, false] {
        let encoder = create_encoder("A", "g1", 400_000..404_000);
        let mut fixture = Fixture::new(std::slice::from_ref(&encoder));
        for (_, upload) in list_segments(&encoder, 0) {
            send_text(
                &mut fixture,
                if has_run_name {
                    upload
                } else {
                    remove_name(upload)
                },
            )
            .unwrap();
        }
        fixture.run_until(406 * SECOND);
        assert_eq!(describe_cues(&fixture), "A0@0-15 A1@20-35");
    }
}

#[test]
fn standby_that_keeps_restarting_neither_displaces_nor_blocks_the_published_run() {
    let uploads = vec![(0, create_file("A", "text"))];
    let mut fixture = run_with_text(
        Fixture::new(&[create_encoder("A", "g1", 0..12_000)]),
        uploads,
        4,
    );
    let text = "x".repeat(30_000);
    for index in 0..300 {
        let count = if index < 280 { 1 } else { 100 };
        let cues = Vec::from_iter((0..count).map(|start_s| (start_s * 1000, 200_000, &*text)));
        send_text(
            &mut fixture,
            create_upload(&format!("standby-{index}"), &cues, TextExtent::Unknown),
        )
        .unwrap();
    }
    let cues = Vec::from_iter((100..200).map(|start_s| (start_s * 1000, 200_000, &*text)));
    send_text(&mut fixture, create_upload("A", &cues, TextExtent::Unknown)).unwrap();
    fixture.run_until(13 * SECOND);
    assert_eq!(describe_cues(&fixture), "A@10-20 A@90-95");
}

#[test]
fn repeated_cues_need_no_capacity() {
    let (mut fixture, text) = (Fixture::default(), "x".repeat(30_000));
    for count in [100, 101] {
        let cues = Vec::from_iter((0..count).map(|start_s| (start_s * 1000, 200_000, &*text)));
        send_text(&mut fixture, create_upload("A", &cues, TextExtent::Unknown)).unwrap();
    }
}

#[test]
fn standby_forgets_the_cues_that_the_stream_has_long_passed() {
    let encoders = [
        create_encoder("A", "g1", 0..700_000),
        create_encoder("B", "g2", 1000..700_000),
    ];
    let (mut fixture, text) = (Fixture::new(&encoders), "x".repeat(20_000));
    for start_ms in (0..690_000).step_by(2000) {
        fixture.run_until(start_ms * 1000);
        send_text(
            &mut fixture,
            create_cue("B", 0, (start_ms, start_ms + 1000, &text)).1,
        )
        .unwrap();
    }
}

#[test]
fn spooled_cues_without_a_run_name_stay_with_their_run() {
    let encoders = [
        create_encoder("A", "g1", 0..8000),
        create_encoder("B", "g1", 8300..14_300),
    ];
    let mut fixture = Fixture::new(&encoders);
    fixture.outages.push(("g1", 4 * SECOND..16 * SECOND));
    fixture.run_until(15 * SECOND);
    for (time_ms, upload) in encoders
        .iter()
        .flat_map(|encoder| list_segments(encoder, -1990))
    {
        let age_us = fixture.time_us - time_ms * 1000;
        if time_ms > 4000 {
            send_text(
                &mut fixture,
                TextUpload {
                    age_us,
                    ..remove_name(upload)
                },
            )
            .unwrap();
        }
    }
    fixture.run_until(20 * SECOND);
    assert_eq!(
        describe_cues(&fixture),
        "A2@40-55 A3@60-75 | B0@0-15 B1@20-35 B2@40-55"
    );
}

#[test]
fn cues_ahead_of_a_step_back_wait_for_their_video() {
    for (duration_s, is_numbered) in [(12, true), (12, false), (60, true)] {
        let end_ms = duration_s * 1000;
        let encoders = [
            create_encoder("A", "g1", 0..end_ms),
            create_encoder("A.1", "g1", end_ms..end_ms + 6000),
        ];
        let segments = encoders
            .iter()
            .flat_map(|encoder| list_segments(encoder, -5000));
        let uploads = (0..).zip(segments).map(|(number, (time_ms, mut upload))| {
            upload.sender = TextSender::Run("A".into());
            if is_numbered {
                upload.extent = TextExtent::Segment(number);
            }
            (time_ms, upload)
        });
        let text = describe_cues(&run_with_text(
            Fixture::new(&encoders),
            uploads.collect(),
            duration_s + 8,
        ));
        let last = duration_s / 2 - 1;
        let expected = format!(
            "A{last}@{}-{} | A.10@0-15 A.11@20-35 A.12@40-55",
            20 * last,
            20 * last + 15
        );
        assert!(text.ends_with(&expected), "{text}");
    }
}

/// The timestamps of a run that began at `first_ms` return to 0 after 12 s.
fn assert_cue_follows_step_back(first_ms: i64) {
    for delay_ms in [10, 200, 390] {
        let encoders = [
            Encoder {
                first_decode_time_us: first_ms * 1000,
                ..create_encoder("A", "g1", 0..12_000)
            },
            create_encoder("A.1", "g1", 12_000..18_000),
        ];
        let uploads = vec![create_cue("A", 12_000 + delay_ms, (0, 1000, "after"))];
        let fixture = run_with_text(Fixture::new(&encoders), uploads, 19);
        assert_eq!(describe_cues(&fixture), " | after@0-10");
    }
}

#[test]
fn cue_without_a_segment_number_follows_a_step_back() {
    assert_cue_follows_step_back(10_000);
}

#[test]
#[ignore = "the cue counts as late, and is shown before the step: see G85 in docs/known-issues.md"]
fn cue_without_a_segment_number_follows_a_step_back_into_published_times() {
    assert_cue_follows_step_back(0);
}

#[test]
fn late_cues_are_shown_while_video_is_interrupted() {
    for prefix in ["v", "v0"] {
        let encoder = create_encoder("A", "g1", 0..30_000)
            .edit_tracks(prefix, |track| track.holes.push(6 * SECOND..i64::MAX));
        let mut fixture = Fixture::new(&[encoder]);
        fixture.run_until(20 * SECOND);
        send_text(&mut fixture, create_cue("A", 0, (17_000, 17_500, "late")).1).unwrap();
        fixture.run_until(22 * SECOND);
        send_text(&mut fixture, create_cue("A", 0, (19_000, 19_500, "next")).1).unwrap();
        fixture.run_until(26 * SECOND);
        let text = describe_cues(&fixture);
        assert!(
            text.contains("late@1") && text.contains("next@2"),
            "{prefix}: {text}"
        );
    }
}

#[test]
fn repeated_fragment_is_no_step_back() {
    let encoder = create_encoder("A", "g1", 0..10_000);
    let mut uploads = list_segments(&encoder, -2500);
    uploads.push((5700, uploads[0].1.clone()));
    let fixture = run_with_text(Fixture::new(&[encoder]), uploads, 11);
    assert_eq!(
        describe_cues(&fixture),
        "A0@0-15 A1@20-35 A2@40-55 A3@60-75 A4@80-95"
    );
}

#[test]
fn origins_keep_the_sections_of_a_named_run() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..4000)]);
    let sections = ["scte35/init.mp4", "text/init.mp4"].map(|file| TextSection {
        file: file.into(),
        bytes: "section".into(),
    });
    let [events, text] = sections.clone().map(Some);
    send_events(
        &mut fixture,
        EventUpload {
            section: events,
            ..create_event_upload("A", Vec::new())
        },
    )
    .unwrap();
    send_text(
        &mut fixture,
        TextUpload {
            section: text,
            ..create_upload("A", &[], TextExtent::Announced)
        },
    )
    .unwrap();
    let fixture = run_with_text(fixture, vec![create_cue("A", 0, (0, 100, "first"))], 5);
    assert_eq!(fixture.sequencer.list_run_sections(STREAM, "A"), sections);
    assert_eq!(fixture.sequencer.list_run_sections(STREAM, "B"), []);
}
