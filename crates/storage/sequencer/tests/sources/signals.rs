//! The keys and the events that sources bring to the timeline.

use livetier_sequencer::sources::{SourceEvent, TrackAppend};
use livetier_timeline::{EventContent, MediaKey, Scte35Message, SpliceSignal};

use crate::{
    encoder::{SECOND, Upload, create_encoder},
    fixture::Fixture,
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
