//! The bounds on the work and the memory that valid requests cause.

use bytes::Bytes;

use super::*;

fn create_init_command(stream: &str, track: usize, writer: &str, bytes: Bytes) -> Command {
    Command::PutInit {
        stream: stream.into(),
        track: format!("v{track}"),
        writer: writer.into(),
        bytes,
    }
}

#[test]
fn history_of_one_track_causes_a_bounded_number_of_gaps() {
    for segments_per_period in [100, 5000] {
        let mut sequencer = Fixture::with_tracks(&["video"; 64], 86_400).sequencer;
        let (mut records, mut msn) = (Vec::new(), 0);
        for attempt in 1..=5000 {
            let command = Command::PutPart {
                stream: STREAM.into(),
                track: "v0".into(),
                upload: create_upload(msn, 0),
            };
            match sequencer.apply_command(&command, &mut records) {
                Ok(_) => msn += 1,
                Err(error) => assert!(error.to_string().contains("other tracks"), "{error}"),
            }
            if attempt % segments_per_period == 0 {
                let command = Command::Discontinuity {
                    stream: STREAM.into(),
                    request_id: None,
                    writer: None,
                    explicit_gaps: false,
                };
                sequencer.apply_command(&command, &mut records).unwrap();
            }
        }
        assert!(
            (256 * 63..17_000).contains(&records.len()),
            "{} records",
            records.len()
        );
    }
}

#[test]
fn live_track_is_never_refused_for_its_silent_peers() {
    let mut sequencer = Fixture::with_tracks(&["video"; 64], 20).sequencer;
    for index in 0..4000 {
        let upload = create_upload(index / 2, index as u32 % 2);
        for command in [
            Command::PutPart {
                stream: STREAM.into(),
                track: "v0".into(),
                upload,
            },
            Command::Tick { elapsed_ms: 1000 },
        ] {
            sequencer.apply_command(&command, &mut Vec::new()).unwrap();
        }
    }
}

#[test]
fn further_writers_never_replace_a_writers_initialization_section() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0], 0..1);
    for writer in [String::new()]
        .into_iter()
        .chain((0..40).map(|index| format!("standby-{index}")))
    {
        fixture
            .apply_command(create_init_command(STREAM, 0, &writer, "other".into()))
            .unwrap();
    }
    fixture.publish_segments(&[0], 1..2);
    let inits = fixture.stream().tracks[0].inits();
    assert_eq!(Vec::from_iter(inits.map(|(_, bytes)| bytes)), ["a"]);
    let evicted = PartUpload {
        writer: "b".into(),
        ..create_upload(2, 0)
    };
    assert_eq!(
        fixture.put_upload(0, evicted),
        create_conflict(Conflict::MissingInit, 2, 0)
    );
}

#[test]
fn initialization_sections_are_limited_without_affecting_other_streams() {
    let fixture = Fixture::with_tracks(&["video"; 64], 20);
    let definition = (*fixture.stream().definition).clone();
    let mut sequencer = fixture.sequencer;
    let mut apply_command = |command| sequencer.apply_command(&command, &mut Vec::new());
    let large = Bytes::from(vec![1; livetier_timeline::MAX_INIT_BYTES]);
    let create_command =
        |index: usize| create_init_command(STREAM, index % 64, &format!("w{index}"), large.clone());
    let accepted_count = (0..600)
        .take_while(|&index| apply_command(create_command(index)).is_ok())
        .count();
    assert_eq!(accepted_count, 511);
    assert_eq!(apply_command(create_command(0)), Ok(Outcome::Unchanged));
    for stream in ["second", "third", "fourth"] {
        apply_command(Command::CreateStream {
            stream: stream.into(),
            definition: definition.clone(),
            epoch: Epoch(2),
        })
        .unwrap();
        apply_command(create_init_command(stream, 0, "", large.slice(..100_000))).unwrap();
    }
}
