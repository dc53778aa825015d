//! Streams that a gateway of release 0.1.0 or 0.2.0 has published through the parts API.

use livetier_sequencer::{
    Command, PartUpload, RuleVersion, Sequencer,
    sources::{SourceCommand, SourcePart, SourceState},
};
use livetier_timeline::{Epoch, Part, Position};
use serde_json::json;

use crate::{
    encoder::{Encoder, SECOND, create_encoder, create_track},
    fixture::{Fixture, ORIGIN_US, STREAM},
};

const WRITER: &str = "g1.0123abcd.1";

fn create_continuing_encoder(id: &'static str, gateway: &'static str) -> Encoder {
    Encoder {
        continues_stream: true,
        tracks: ["v0", "a0"].map(create_track).into(),
        ..create_encoder(id, gateway, 0..8000)
    }
}

/// Creates the stream, and publishes the first four parts of each track of `encoder` as the gateway `g1`.
fn publish_directly(fixture: &mut Fixture, encoder: &Encoder) {
    let tracks = Vec::from_iter(encoder.tracks.iter().map(|track| &track.description));
    let definition = json!({"target_duration_s": 2, "part_target_s": 0.4, "tracks": tracks});
    let mut commands = vec![
        Command::CreateStream {
            stream: STREAM.into(),
            definition: serde_json::from_value(definition).unwrap(),
            epoch: Epoch(1),
        },
        Command::Discontinuity {
            stream: STREAM.into(),
            request_id: None,
            writer: Some(WRITER.into()),
            explicit_gaps: true,
        },
    ];
    let uploads = encoder.list_uploads(ORIGIN_US);
    for uploads in uploads.chunk_by(|first, second| first.description == second.description) {
        let track = &uploads[0].description.name;
        commands.push(Command::PutInit {
            stream: STREAM.into(),
            track: track.clone(),
            writer: WRITER.into(),
            bytes: uploads[0].section.clone(),
        });
        commands.extend((0..4).zip(uploads).map(|(part, upload)| Command::PutPart {
            stream: STREAM.into(),
            track: track.clone(),
            upload: describe_upload(part, &upload.part),
        }));
    }
    for command in commands {
        fixture.apply(command).unwrap();
    }
}

fn describe_upload(index: u32, part: &SourcePart) -> PartUpload {
    PartUpload {
        position: Position {
            msn: 0,
            part: index,
        },
        part: Part {
            duration_us: part.duration_us() as u32,
            length: part.length,
            checksum: part.checksum,
            independent: part.independent,
            last: false,
        },
        writer: WRITER.into(),
        date_us: None,
        decode_time_us: Some(part.start_us as u64),
        received_at_us: ORIGIN_US,
    }
}

#[test]
fn only_the_run_that_was_published_continues_its_segment() {
    let published = create_continuing_encoder("A", "g1");
    let standby = create_continuing_encoder("B", "g2");
    let copy = create_continuing_encoder("A", "g2");
    let adjoining =
        |encoder: Encoder| encoder.edit_tracks("v", |track| track.holes.push(0..1_600_000));
    // The standby's audio equals the published audio, as silence does.
    let with_same_audio = Encoder {
        content: "A",
        ..standby
            .clone()
            .edit_tracks("v", |track| track.fragment_us = 200_000)
    };
    for (encoder, is_continued) in [
        (adjoining(published.clone()), true),
        (copy, true),
        (adjoining(standby), false),
        (with_same_audio, false),
    ] {
        let mut fixture = Fixture::new(&[encoder]);
        publish_directly(&mut fixture, &published);
        fixture.run_until(9 * SECOND);
        let part_count = fixture.get_track("v0").get_segment(0).unwrap().parts.len();
        assert_eq!(part_count > 4, is_continued, "{part_count} parts");
    }
}

#[test]
fn stream_that_ended_before_the_upgrade_excludes_only_its_own_runs() {
    let mut fixture = Fixture::new(&[]);
    fixture.sequencer = Sequencer::with_rule_version(RuleVersion::V3);
    publish_directly(&mut fixture, &create_continuing_encoder("A", "g1"));
    let stream = String::from(STREAM);
    (fixture.apply(Command::EndStream {
        stream: stream.clone(),
    }))
    .unwrap();
    let encoded = livetier_encoding::encode(&fixture.sequencer);
    let mut state: rmpv::Value = livetier_encoding::decode(&encoded).unwrap();
    if let rmpv::Value::Map(fields) = &mut state {
        fields.retain(|(name, _)| name.as_str() != Some("sources"));
    }
    fixture.sequencer = livetier_encoding::decode(&livetier_encoding::encode(&state)).unwrap();

    (fixture.sequencer).upgrade_to_version_4(ORIGIN_US + 60 * SECOND);
    fixture
        .apply_source_command(SourceCommand::AdvanceClock {
            now_us: ORIGIN_US + 70 * SECOND,
            wall_us: None,
        })
        .unwrap();
    fixture.apply(Command::DeleteStream { stream }).unwrap();
    let states = [0, 30].map(|start_s| {
        (fixture.sequencer).get_source_state(STREAM, "run", ORIGIN_US + start_s * SECOND)
    });
    assert_eq!(states, [SourceState::Deleted, SourceState::Standby]);
}
