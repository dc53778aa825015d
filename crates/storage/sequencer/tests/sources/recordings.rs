//! The compare-and-swap, holes and expiry of recordings.

use livetier_sequencer::{
    Rejection, Sequencer,
    sources::{AppendRequest, SourceCommand, TrackAppend},
};

use crate::{
    encoder::{SECOND, create_encoder},
    fixture::{Fixture, ORIGIN_US, STREAM},
};

#[test]
fn late_parts_fill_holes_and_repetitions_change_nothing() {
    let uploads = create_encoder("A", "g1", 0..2000).list_uploads(ORIGIN_US);
    let mut fixture = Fixture::default();
    let mut send_part = |index: usize| {
        let mut upload = uploads[index].clone();
        upload.part.follows_hole = true;
        let status = fixture.send_upload(&upload);
        let ranges = status.tracks["v0"].ranges.iter();
        Vec::from_iter(ranges.map(|range| (range.start / 100_000, range.end / 100_000)))
    };
    assert_eq!(send_part(1), [(4, 8)]);
    assert_eq!(send_part(4), [(16, 20)]);
    assert_eq!(send_part(0), [(0, 8), (16, 20)]);
    assert_eq!(send_part(1), [(0, 8), (16, 20)]);
    assert_eq!(send_part(3), [(12, 20)]);
    assert_eq!(send_part(2), [(0, 20)]);
    let recording = &fixture.sequencer.get_source(STREAM, "A").unwrap().tracks["v0"];
    let checksums = uploads[..5].iter().map(|upload| upload.part.checksum);
    assert!(
        recording
            .parts
            .iter()
            .map(|part| part.checksum)
            .eq(checksums)
    );
}

#[test]
fn failed_swap_stores_nothing_and_does_not_advance_the_watermark() {
    let uploads = create_encoder("A", "g1", 0..2000).list_uploads(ORIGIN_US);
    let mut fixture = Fixture::default();
    fixture.send_upload(&uploads[0]);
    fixture.time_us = SECOND;
    let status = fixture.send_request(AppendRequest {
        tracks: vec![TrackAppend {
            track: "v0".into(),
            parts: vec![uploads[2].part],
            ..TrackAppend::default()
        }],
        ..fixture.create_request("g1", "A")
    });
    assert_eq!(
        status.tracks["v0"].fingerprints,
        [uploads[0].part.last_sample]
    );
    let (_, report) = fixture.sequencer.list_backlogs(STREAM).next().unwrap();
    assert_eq!(report.complete_at_us, ORIGIN_US);
}

#[test]
fn parts_out_of_order_are_invalid() {
    let uploads = create_encoder("A", "g1", 0..2000).list_uploads(ORIGIN_US);
    let mut fixture = Fixture::default();
    let parts = vec![uploads[1].part, uploads[0].part];
    let request = AppendRequest {
        tracks: vec![TrackAppend {
            track: "v0".into(),
            parts,
            ..TrackAppend::default()
        }],
        ..fixture.create_request("g1", "A")
    };
    let result = fixture.apply_source_command(SourceCommand::Append {
        request,
        received_at_us: 0,
    });
    assert!(matches!(result, Err(Rejection::Invalid(message)) if message.contains("start_us 0")));
}

#[test]
fn recordings_last_for_the_window_and_then_leave_nothing() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..60_000),
        create_encoder("B", "g2", 1000..31_000),
    ]);
    fixture.settings.window_s = 10;
    fixture.run_until(30 * SECOND);
    let recording = &fixture.sequencer.get_source(STREAM, "B").unwrap().tracks["v0"];
    let age_us = ORIGIN_US + fixture.time_us - recording.parts[0].arrived_at_us;
    assert!((10 * SECOND..14 * SECOND).contains(&age_us), "{age_us}");
    let status = fixture.send_request(fixture.create_request("g2", "B"));
    assert_eq!(
        status.tracks["v0"].ranges.first(),
        Some(&(i64::MIN..28_800_000))
    );
    fixture.run_until(50 * SECOND);
    assert_eq!(
        Vec::from_iter(fixture.sequencer.list_sources(STREAM).map(|(id, _)| id)),
        ["A"]
    );
}

#[test]
fn snapshot_restores_the_sources_and_the_selection() {
    let encoders = [
        create_encoder("A", "g1", 0..9000),
        create_encoder("B", "g2", 700..20_000),
    ];
    let mut fixture = Fixture::new(&encoders);
    for time_s in 1..20 {
        fixture.run_until(time_s * SECOND);
        let snapshot = livetier_encoding::encode(&fixture.sequencer);
        assert_eq!(
            livetier_encoding::decode::<Sequencer>(&snapshot).unwrap(),
            fixture.sequencer
        );
    }
}
