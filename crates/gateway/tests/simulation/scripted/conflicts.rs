//! Repeated requests, and runs whose name is used again.

use super::*;

fn count_sources(fixture: &Fixture) -> usize {
    fixture.origins.sequencer.list_sources(STREAM_NAME).count()
}

#[test]
fn repetition_is_confirmed_after_a_restart_and_stored_once() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..600).unwrap();
    fixture.restart_gateway();
    fixture.send_video(0..610).unwrap();
    let expected = Vec::from_iter((0..61).map(|index| 10 * index..10 * index + 10));
    assert_eq!(fixture.list_video_parts(), expected);
    assert_eq!((count_sources(&fixture), fixture.reports.len()), (1, 0));
}

#[test]
fn second_encoder_under_one_name_is_refused_even_beyond_the_end_of_the_first() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::start();
        fixture.send_video(0..60).unwrap();
        if is_restarted {
            fixture.restart_gateway();
        }
        for frames in [0..60, 60..120] {
            let reply = fixture.send_file("run=a/video/1.m4s", build_video(1, frames, 10));
            assert_eq!(reply, Err(FailureReason::RunReused));
        }
        assert_eq!(fixture.list_video_parts().len(), 6);
        assert_eq!(count_sources(&fixture), 1);
    }
}

#[test]
fn conflicting_media_that_was_confirmed_gets_a_source_of_its_own() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..60).unwrap();
    fixture.restart_gateway();
    fixture.is_reachable = false;
    (fixture.send_file("run=a/video/1.m4s", build_video(1, 0..120, 10))).unwrap();
    fixture.is_reachable = true;
    fixture.advance_time(1_000_000);
    let sources = fixture.origins.sequencer.list_sources(STREAM_NAME);
    let part_counts = sources.map(|(_, source)| source.tracks["video"].parts.len());
    assert_eq!(Vec::from_iter(part_counts), [6, 12]);
    assert_eq!(fixture.list_media_files(), [""; 0]);
}

#[test]
fn second_section_makes_later_segments_of_its_track_ambiguous() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..60).unwrap();
    let reply = fixture.send_file("run=a/video/init.mp4", [build_section(true, 1)]);
    assert_eq!(reply, Err(FailureReason::RunReused));
    fixture.restart_gateway();
    assert_eq!(fixture.send_video(60..120), Err(FailureReason::RunReused));
}
