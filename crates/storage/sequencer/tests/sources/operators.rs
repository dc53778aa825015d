//! Deletions, ends, discontinuities and direct writers beside sources.

use livetier_sequencer::{
    Command, Conflict, Outcome, PartUpload, Rejection, RuleVersion, Sequencer,
    sources::{SourcePart, SourceState},
};
use livetier_timeline::{Checksum, Epoch, Part, Position};

use crate::{
    encoder::{Encoder, SECOND, create_encoder, create_track},
    fixture::{Fixture, ORIGIN_US, STREAM, run_encoders},
};

fn get_state(fixture: &Fixture, id: &str) -> SourceState {
    fixture.sequencer.get_source_state(STREAM, id, 0)
}

fn create_discontinuity(writer: Option<&str>) -> Command {
    Command::Discontinuity {
        stream: STREAM.into(),
        request_id: None,
        writer: writer.map(String::from),
        explicit_gaps: false,
    }
}

pub fn put_part(
    fixture: &mut Fixture,
    position: Position,
    part: &SourcePart,
) -> Result<Outcome, Rejection> {
    let (stream, track, writer) = (
        String::from(STREAM),
        String::from("v0"),
        String::from("direct"),
    );
    fixture.apply(Command::PutInit {
        stream: stream.clone(),
        track: track.clone(),
        writer: writer.clone(),
        bytes: "v0 false".into(),
    })?;
    let upload = PartUpload {
        position,
        part: Part {
            duration_us: part.duration_us() as u32,
            length: part.length,
            checksum: part.checksum,
            independent: part.independent,
            last: false,
        },
        writer,
        date_us: None,
        decode_time_us: Some(part.start_us as u64),
        received_at_us: ORIGIN_US + fixture.time_us,
    };
    fixture.apply(Command::PutPart {
        stream,
        track,
        upload,
    })
}

#[test]
fn run_that_began_before_a_deletion_is_only_recorded() {
    let encoders = [
        create_encoder("A", "g1", 0..20_000),
        create_encoder("B", "g2", 4000..20_000),
        create_encoder("C", "g3", 14_000..20_000),
    ];
    let mut fixture = Fixture::new(&encoders);
    fixture.outages.push(("g2", 0..10 * SECOND));
    fixture.run_until(6 * SECOND);
    fixture.apply_request(Command::DeleteStream {
        stream: STREAM.into(),
    });
    fixture.run_until(14 * SECOND);
    assert!(fixture.sequencer.timeline().find_stream(STREAM).is_none());
    assert_eq!(
        ["A", "B"].map(|id| get_state(&fixture, id)),
        [SourceState::Deleted; 2]
    );
    let recording = &fixture.sequencer.get_source(STREAM, "A").unwrap().tracks["v0"];
    assert_eq!(recording.parts[0].start_us, 6 * SECOND);
    fixture.run_until(21 * SECOND);
    assert_eq!(fixture.describe_track("v0"), "C0-20 C20-40 C40-60");
}

#[test]
fn end_waits_for_each_gateway_and_for_a_pending_switch() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..6000),
        create_encoder("B", "g1", 6000..6500),
    ]);
    fixture.outages.push(("g1", 4 * SECOND..6_600_000));
    fixture.run_until(6_550_000);
    let find_backlog = |fixture: &Fixture| {
        fixture
            .sequencer
            .find_backlog(STREAM, ORIGIN_US + 6_550_000)
    };
    assert_eq!(
        find_backlog(&fixture).unwrap().gateway.as_deref(),
        Some("g1")
    );
    fixture.run_until(6_800_000);
    assert_eq!(find_backlog(&fixture).unwrap().gateway, None);
    fixture.run_until(8 * SECOND);
    assert_eq!(
        (find_backlog(&fixture), fixture.count_unpublished()),
        (None, 0)
    );
}

#[test]
fn ended_stream_publishes_nothing_and_its_run_opens_no_successor() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..40_000)]);
    fixture.settings.window_s = 6;
    fixture.run_until(4 * SECOND);
    fixture.apply_request(Command::EndStream {
        stream: STREAM.into(),
    });
    fixture.run_until(8 * SECOND);
    assert_eq!(
        (
            fixture.describe_track("v0").as_str(),
            get_state(&fixture, "A")
        ),
        ("A0-20 A20-40", SourceState::Ended)
    );
    fixture.run_until(40 * SECOND);
    assert!(fixture.sequencer.timeline().find_stream(STREAM).is_none());
}

#[test]
fn requested_discontinuity_cuts_no_segment_of_a_running_encoder() {
    let mut fixture = run_encoders(&[create_encoder("A", "g1", 0..10_000)], 5);
    assert_eq!(
        fixture.apply_request(create_discontinuity(None)),
        Outcome::Discontinuity { next_msn: 3 }
    );
    fixture.run_until(11 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-60 | A60-80 A80-100"
    );
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn direct_writer_keeps_the_stream_until_it_is_overdue() {
    let mut fixture = run_encoders(&[create_encoder("A", "g1", 0..20_000)], 5);
    let mut part = create_encoder("D", "g1", 0..400).list_uploads(0)[0].part;
    let result = put_part(&mut fixture, Position { msn: 3, part: 0 }, &part);
    assert!(matches!(
        result,
        Err(Rejection::Conflict {
            conflict: Conflict::OtherWriter,
            ..
        })
    ));
    fixture.apply_request(create_discontinuity(Some("direct")));
    for msn in 3..6 {
        fixture.run_until(fixture.time_us + 2 * SECOND);
        part.checksum = Checksum::compute(&[msn as u8]);
        put_part(&mut fixture, Position { msn, part: 0 }, &part).unwrap();
    }
    fixture.run_until(16 * SECOND);
    assert_eq!(
        fixture.describe_track("v0"),
        "A0-20 A20-40 A40-48 | direct direct direct | A120-140 A140-160"
    );
}

#[test]
fn run_continues_what_it_published_through_the_parts_api() {
    // The spool may or may not still hold the last published part.
    for first_spooled_us in [2_400_000, 2_800_000] {
        let mut encoder = Encoder {
            continues_stream: true,
            ..create_encoder("A", "g1", 0..8000)
        };
        encoder.tracks = vec![create_track("v0")];
        let uploads = encoder.list_uploads(ORIGIN_US);
        encoder.tracks[0].holes.push(0..first_spooled_us);
        let mut fixture = Fixture::new(&[encoder]);
        let definition = serde_json::json!({
            "target_duration_s": 2, "part_target_s": 0.4, "segment_duration_us": 2_000_000,
            "tracks": [uploads[0].description],
        });
        let definition = serde_json::from_value(definition).unwrap();
        fixture
            .apply(Command::CreateStream {
                stream: STREAM.into(),
                definition,
                epoch: Epoch(1),
            })
            .unwrap();
        for (index, upload) in (0..7).zip(&uploads) {
            let position = Position {
                msn: u64::from(index / 5),
                part: index % 5,
            };
            put_part(&mut fixture, position, &upload.part).unwrap();
        }
        fixture.run_until(9 * SECOND);
        let published = fixture
            .get_stream()
            .iter_parts()
            .map(|(_, part)| part.checksum);
        assert!(published.eq(uploads.iter().map(|upload| upload.part.checksum)));
        assert!(
            fixture
                .describe_track("v0")
                .ends_with("direct A40-60 A60-80")
        );
    }
}

#[test]
fn run_that_began_after_the_end_opens_a_stream_when_the_ended_one_is_deleted() {
    let mut fixture = run_encoders(
        &[
            create_encoder("A", "g1", 0..20_000),
            create_encoder("B", "g2", 5000..11_000),
        ],
        4,
    );
    fixture.apply_request(Command::EndStream {
        stream: STREAM.into(),
    });
    fixture.run_until(9 * SECOND);
    fixture.apply_request(Command::DeleteStream {
        stream: STREAM.into(),
    });
    fixture.run_until(20 * SECOND);
    assert_eq!(fixture.describe_track("v0"), "B0-20 B20-40 B40-60");
}

#[test]
fn only_version_3_deletes_an_ended_stream_that_a_recovery_brought_back() {
    for (rule_version, is_recovered, was_selected, is_deleted) in [
        (RuleVersion::V3, true, true, true),
        (RuleVersion::V3, true, false, false),
        (RuleVersion::V3, false, true, false),
        (RuleVersion::V4, true, true, false),
    ] {
        let mut fixture = Fixture::new(&[
            create_encoder("A", "g1", 0..4000),
            create_encoder("B", "g1", 8000..14_000),
        ]);
        fixture.sequencer = Sequencer::with_rule_version(rule_version);
        fixture.run_until(6 * SECOND);
        fixture.apply_request(Command::EndStream {
            stream: STREAM.into(),
        });
        if is_recovered {
            fixture.sequencer.renew_epochs(1);
        }
        fixture.run_until(10 * SECOND);
        let mut request = fixture.create_request("g1", "B");
        request.was_selected = was_selected;
        fixture.send_request(request);
        fixture.run_until(15 * SECOND);
        if !is_deleted {
            assert_eq!(fixture.describe_track("v0"), "A0-20 A20-40");
            fixture.apply_request(Command::DeleteStream {
                stream: STREAM.into(),
            });
            fixture.run_until(20 * SECOND);
        }
        assert_eq!(fixture.describe_track("v0"), "B0-20 B20-40 B40-60");
    }
}

#[test]
fn requested_discontinuity_in_a_stall_drops_no_frame() {
    for has_marks in [true, false] {
        let encoder = create_encoder("A", "g1", 0..14_000)
            .edit_tracks("v", |track| track.has_marks = has_marks);
        let mut fixture = Fixture::new(&[encoder]);
        fixture.delay_uploads(|upload| 12 * SECOND * i64::from(upload.part.end_us > 6_900_000));
        fixture.run_until(17 * SECOND);
        let mut request = fixture.create_request("g1", "A");
        request.is_idle = true;
        fixture.send_request(request);
        fixture.apply_request(create_discontinuity(None));
        assert!(fixture.get_track("v0").get_open_segment().is_none());
        fixture.run_until(27 * SECOND);
        let description = fixture.describe_track("v0");
        assert!(
            description.contains("A60-68 ~A68-80 | A80-100"),
            "{description}"
        );
        assert_eq!(fixture.count_unpublished(), 0);
    }
}

#[test]
fn end_waits_for_the_first_report_of_an_upgraded_gateway() {
    for (writer, gateway, is_awaited) in [
        ("gateway-1.0badf00d.1a.5", "gateway-1", true),
        (
            "gateway-in-the-e.0badf00d.1a.5",
            "gateway-in-the-east",
            true,
        ),
        (
            "gateway-in-the-east.0badf00d.3",
            "gateway-in-the-east",
            true,
        ),
        ("gateway-1.0badf00d.1a.5", "gateway-2", false),
        ("gateway-1.direct", "gateway-1", false),
    ] {
        let mut fixture = Fixture::default();
        crate::ladders::create_history(&mut fixture, 60, 3);
        fixture.apply_request(create_discontinuity(Some(writer)));
        let awaits_report =
            |fixture: &Fixture| fixture.sequencer.awaits_first_report(STREAM, gateway);
        assert_eq!(awaits_report(&fixture), is_awaited, "{writer}");
        let mut request = fixture.create_request(gateway, "none");
        request.is_idle = true;
        fixture.send_request(request);
        fixture.run_until(2 * SECOND);
        assert!(!awaits_report(&fixture));
    }
}
