//! Runs and media that reach a restarted gateway on either side of a stream's deletion.

use livetier_sequencer::sources::SourceState;

use super::{deletions::delete_stream, *};

#[test]
fn start_of_a_run_is_ordered_against_a_deletion_after_a_restart_without_the_origins() {
    // After a reboot, nothing shows for how long the gateway was down.
    let cases = [
        ("run=b/video.mp4", true, "boot", SourceState::Standby),
        ("run=b/video.mp4", false, "boot", SourceState::Deleted),
        ("run=b/video.mp4", true, "reboot", SourceState::Deleted),
        ("video.mp4", true, "boot", SourceState::Standby),
        ("video.mp4", false, "boot", SourceState::Deleted),
    ];
    for (path, is_later, boot_id, expected) in cases {
        let mut fixture = Fixture::start();
        fixture.send_video(0..180).unwrap();
        fixture.is_reachable = false;
        fixture.disk = TestDisk::default();
        fixture.restart_gateway();
        if is_later {
            delete_stream(&mut fixture);
        }
        fixture.advance_time(1_000_000);
        let items = [vec![build_section(true, 0)], build_video(1, 0..60, 10)];
        fixture.send_file(path, items.concat()).unwrap();
        if !is_later {
            delete_stream(&mut fixture);
        }
        fixture.time.monotonic_us += 5_000_000;
        fixture.restart_gateway();
        let boot_clock = fixture.stream.settings.boot_clock.as_mut();
        boot_clock.unwrap().boot_id = boot_id.into();
        fixture.is_reachable = true;
        fixture.advance_time(2_000_000);
        let sequencer = &fixture.origins.sequencer;
        let (id, _) = (sequencer
            .list_sources(STREAM_NAME)
            .find(|(id, _)| *id != "a"))
        .unwrap();
        assert_eq!(fixture.list_parts(id, "video").len(), 6);
        let state = sequencer.get_source_state(STREAM_NAME, id, 0);
        assert_eq!(state, expected, "{path}");
        let items = [vec![build_section(true, 0)], build_video(1, 60..120, 10)];
        let reply = fixture.send_file("run=b/video.mp4", items.concat());
        let is_refused = path.starts_with("run=") && expected == SourceState::Deleted;
        assert_eq!(
            reply.err(),
            is_refused.then_some(FailureReason::StreamDeleted)
        );
    }
}

#[test]
fn media_that_is_confirmed_after_a_deletion_is_recorded_at_deleted_times_too() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..180).unwrap();
    delete_stream(&mut fixture);
    fixture.is_reachable = false;
    fixture.restart_gateway();
    fixture.advance_time(1_000_000);
    (fixture.send_file("run=a/video/1.m4s", build_video(1, 0..60, 10))).unwrap();
    fixture.is_reachable = true;
    fixture.advance_time(2_000_000);
    let sources = fixture.origins.sequencer.list_sources(STREAM_NAME);
    let part_counts = sources.map(|(_, source)| source.tracks["video"].parts.len());
    assert_eq!(Vec::from_iter(part_counts), [0, 6]);
}
