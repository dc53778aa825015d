use livetier_checker::publication::Publication;
use livetier_history::History;
use livetier_synthetic::{Upload, UploadEvent, UploadRecorder};

use crate::fixture::*;

#[test]
fn pending_upload_is_uncertain_unless_it_was_refused() {
    let mut fixture = Fixture::new();
    let upload = fixture.uploads.pop().unwrap();
    let mut events = fixture.list_events();
    let list_bodies = |events: &[UploadEvent]| {
        Publication::from_events(events).tracks[&build_track_id()].parts[59]
            .list_valid_bodies()
            .to_vec()
    };
    events.push(UploadEvent::Pending(Upload {
        status: None,
        last_byte_us: None,
        ..upload.clone()
    }));
    assert_eq!(list_bodies(&events), [build_body(59)]);
    events.push(UploadEvent::Upload(Upload {
        status: Some(409),
        ..upload
    }));
    assert_eq!(list_bodies(&events), []);
}

#[test]
fn record_of_a_recreated_stream_is_refused() {
    let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let recorder = UploadRecorder::create(directory.path()).unwrap();
    for (epoch, is_valid) in [
        ("00000000000000ab", true),
        ("00000000000000ab", true),
        ("00000000000000cd", false),
    ] {
        fixture.uploads[0].location = Some(format!("/live/final/{epoch}/v0/p0.m4s"));
        for event in fixture.list_events() {
            recorder.append_event(&event).unwrap();
        }
        assert_eq!(
            Publication::read_directory(directory.path()).is_ok(),
            is_valid
        );
    }
}

#[test]
fn second_history_of_a_shard_does_not_replace_the_first() {
    let directory = tempfile::tempdir().unwrap();
    for _ in 0..3 {
        Fixture::new()
            .evidence
            .history
            .write_to_directory(directory.path())
            .unwrap();
    }
    assert_eq!(
        History::read_directory(directory.path())
            .unwrap()
            .workers
            .len(),
        3
    );
}
