//! The keys and the events that sources bring to the timeline.

use livetier_sequencer::sources::{EventUpload, SourceCommand, SourceEvent, TrackAppend};
use livetier_timeline::{EventContent, MediaKey, Scte35Message, SpliceSignal};

use crate::{
    encoder::{SECOND, Upload, create_encoder},
    fixture::{Fixture, ORIGIN_US, STREAM},
};

/// Each run changes its key every 4 s, and puts `pssh` only in a period's first part.
fn add_key(upload: &Upload, append: &mut TrackAppend) {
    let (start_us, run) = (upload.part.start_us, upload.encoder.id.as_bytes()[0]);
    let mut key = MediaKey {
        init: upload.part.section,
        key_id: [run; 16],
        pssh: Default::default(),
    };
    key.key_id[1] = (start_us / (4 * SECOND)) as u8;
    if start_us % (4 * SECOND) == 0 {
        key.pssh = key.key_id.to_vec().into();
    }
    append.keys.push((start_us, key));
}

/// Break N starts 10 N s after the start of the test. Every part of the 4 s before it announces it.
fn add_event(upload: &Upload, append: &mut TrackAppend) {
    let number = upload.captured_at_us / (10 * SECOND) + 1;
    let lead_us = number * 10 * SECOND - upload.captured_at_us;
    let message = Scte35Message {
        signal: SpliceSignal::Out(number as u32),
        section: upload.encoder.id.into(),
    };
    append
        .events
        .extend((lead_us <= 4 * SECOND).then(|| SourceEvent {
            announced_us: upload.part.start_us,
            time_us: upload.part.start_us + lead_us,
            content: EventContent {
                scte35: Some(message),
                ..EventContent::default()
            },
        }));
}

/// The standby `b` takes over at 27 s.
fn create_takeover(edit_append: fn(&Upload, &mut TrackAppend)) -> Fixture {
    let mut fixture = Fixture::new(&[
        create_encoder("a", "first", 0..27_000),
        create_encoder("b", "second", 700..200_000),
    ]);
    fixture.append_editor = Some(edit_append);
    fixture
}

#[test]
fn each_segment_has_the_key_of_its_first_part_and_old_keys_expire() {
    let mut fixture = create_takeover(add_key);
    fixture.settings.window_s = 30;
    for end_s in [40, 150] {
        fixture.run_until(end_s * SECOND);
        let track = fixture.get_track("v0");
        for segment in track.segments().iter() {
            let (upload, mut expected) = (
                &fixture.uploads[&segment.parts[0].checksum],
                TrackAppend::default(),
            );
            add_key(upload, &mut expected);
            let mut changes = track.key_changes().iter();
            let key = &changes
                .rfind(|change| change.msn <= segment.header.msn)
                .unwrap()
                .key;
            assert_eq!(key.key_id, expected.keys[0].1.key_id);
            assert_eq!(key.pssh, key.key_id[..]);
        }
        assert!(track.key_changes().len() <= track.segments().len() / 2 + 2);
    }
}

#[test]
fn audio_segment_begins_with_its_new_key() {
    // The last part of each of the encoder's segments lasts 80 ms.
    let encoder = create_encoder("a", "first", 0..20_000).edit_tracks("a", |track| {
        (track.has_marks, track.fragment_us) = (true, 320_000)
    });
    let mut fixture = Fixture::new(&[encoder]);
    fixture.append_editor = Some(add_key);
    fixture.run_until(21 * SECOND);
    let segments = fixture.get_track("a0").segments().iter();
    let starts_us = segments.map(|segment| segment.header.decode_time_us.unwrap() as i64);
    assert_eq!(
        Vec::from_iter(starts_us),
        Vec::from_iter((0..10).map(|index| 2 * index * SECOND))
    );
}

#[test]
fn event_is_published_once_whichever_encoders_and_tracks_announce_it() {
    let mut fixture = create_takeover(add_event);
    fixture.run_until(45 * SECOND);
    let first_date_us = fixture.get_track("v0").segments()[0].header.date_us;
    let events = fixture.get_stream().events.iter().map(|listed| {
        let run = &listed.event.content.scte35.as_ref().unwrap().section[..];
        (
            run,
            (listed.event.date_us - first_date_us + SECOND / 4) / (SECOND / 2),
        )
    });
    let expected = [(&b"a"[..], 20), (b"a", 40), (b"a", 60), (b"b", 80)];
    assert_eq!(Vec::from_iter(events), expected);
}

#[test]
fn spooled_event_belongs_to_the_run_during_which_it_arrived() {
    // The last of these arrivals follows the last media of the first run.
    for (run, arrival_ms) in [
        (Some("a"), 5000),
        (None, 5000),
        (Some("a"), 8200),
        (None, 8200),
    ] {
        let mut fixture = Fixture::new(&[
            create_encoder("a", "first", 0..8000),
            create_encoder("b", "first", 11_000..19_000),
        ]);
        fixture.outages.push(("first", 4 * SECOND..22 * SECOND));
        fixture.run_until(21 * SECOND);
        let first_header = fixture.get_track("v0").segments()[0].header;
        let time_us = first_header.decode_time_us.unwrap() as i64 + 7 * SECOND;
        let upload = EventUpload {
            stream: STREAM.into(),
            gateway: "first".into(),
            run: run.map(String::from),
            events: vec![SourceEvent {
                announced_us: time_us + 900_000,
                time_us,
                content: EventContent::default(),
            }],
            age_us: fixture.time_us - arrival_ms * 1000,
            arrived_at_us: None,
            section: None,
        };
        let command = SourceCommand::AddEvents {
            upload,
            received_at_us: ORIGIN_US + fixture.time_us,
        };
        fixture.apply_source_command(command).unwrap();
        fixture.run_until(30 * SECOND);
        let events = fixture.get_stream().events.iter();
        let offsets_us = events.map(|listed| listed.event.date_us - first_header.date_us);
        assert_eq!(
            Vec::from_iter(offsets_us),
            [7 * SECOND],
            "{run:?} at {arrival_ms} ms"
        );
    }
}
