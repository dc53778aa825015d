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
fn conflicting_fragments_that_are_shorter_than_a_stored_part_are_all_kept() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..60).unwrap();
    fixture.restart_gateway();
    fixture.is_reachable = false;
    (fixture.send_file("run=a/video/1.m4s", build_video(1, 0..60, 1))).unwrap();
    fixture.is_reachable = true;
    fixture.advance_time(1_000_000);
    let sources = fixture.origins.sequencer.list_sources(STREAM_NAME);
    let starts_us = sources.map(|(id, _)| fixture.list_parts(id, "video")[0].start_us);
    assert_eq!(Vec::from_iter(starts_us), [0, 0]);
}

#[test]
fn fragment_inside_a_stored_part_is_compared_with_its_bytes() {
    for (run, expected_sources) in [(0, 1), (1, 2)] {
        let mut fixture = Fixture::start();
        fixture.send_video(0..60).unwrap();
        fixture.restart_gateway();
        fixture.is_reachable = false;
        (fixture.send_file("run=a/video/1.m4s", build_video(run, 0..5, 5))).unwrap();
        fixture.is_reachable = true;
        fixture.advance_time(1_000_000);
        assert_eq!(count_sources(&fixture), expected_sources);
        assert_eq!(fixture.list_media_files(), [""; 0]);
    }
}

#[test]
fn second_encoder_does_not_continue_the_first_between_key_frames_after_a_restart() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..30).unwrap();
    fixture.is_reachable = false;
    fixture.restart_gateway();
    let fragments = build_video(1, 20..40, 10);
    let id = fixture.open_request("run=a/video/1.m4s", [fragments[0].clone()]);
    fixture.advance_time(1_000_000);
    fixture.send_bytes(id, fragments[1].clone());
    fixture.advance_time(1_000_000);
    // A crash has removed the first file, and left the second.
    let name = fixture.list_media_files().remove(0);
    fixture.disk.remove_file(&name).unwrap();
    fixture.restart_gateway();
    fixture.is_reachable = true;
    fixture.advance_time(4_000_000);
    assert_eq!(fixture.list_video_parts(), [0..10, 10..20, 20..30]);
    assert_eq!(count_sources(&fixture), 2);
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

/// Returns the start of each part of `track` in whole seconds, for each source in the order of names.
fn list_start_times(fixture: &Fixture, track: &str) -> Vec<Vec<i64>> {
    let sources = fixture.origins.sequencer.list_sources(STREAM_NAME);
    let list_starts = |(id, _)| {
        let parts = fixture.list_parts(id, track).into_iter();
        Vec::from_iter(parts.map(|part| part.start_us / 1_000_000))
    };
    sources.map(list_starts).collect()
}

#[test]
fn timestamps_that_go_back_in_a_later_segment_open_a_new_source() {
    let mut fixture = Fixture::start();
    for (number, run, second) in [(1, 0, 900), (3, 0, 10), (2, 0, 902), (4, 0, 12), (5, 1, 10)] {
        let fragments = build_video(run, 30 * second..30 * second + 10, 10);
        let path = format!("run=a/video/{number}.m4s");
        fixture.send_file(&path, fragments).unwrap();
        fixture.advance_time(4_000_000);
    }
    let mut start_times = list_start_times(&fixture, "video");
    start_times.sort();
    assert_eq!(start_times, [vec![10], vec![10, 12], vec![900, 902]]);
}

#[test]
fn timestamps_that_go_back_across_a_restart_open_a_new_source() {
    let mut fixture = Fixture::start();
    fixture.is_reachable = false;
    for (number, second) in [(1u32, 900), (2, 10)] {
        let fragment = build_numbered_fragment(second, number);
        let path = format!("run=a/video/{number}.m4s");
        fixture.send_file(&path, [fragment]).unwrap();
        fixture.restart_gateway();
    }
    fixture.is_reachable = true;
    fixture.advance_time(4_000_000);
    let mut start_times = list_start_times(&fixture, "video");
    start_times.sort();
    assert_eq!(start_times, [[10], [900]]);
}

#[test]
fn run_continues_its_newest_source_after_steps_back_and_the_loss_of_the_disk() {
    let mut fixture = Fixture::start();
    for (number, second) in [(1, 900), (2, 500), (3, 10), (4, 12)] {
        if number == 4 {
            fixture.disk = TestDisk::default();
            fixture.restart_gateway();
        }
        let fragments = build_video(0, 30 * second..30 * second + 10, 10);
        let path = format!("run=a/video/{number}.m4s");
        fixture.send_file(&path, fragments).unwrap();
        fixture.advance_time(4_000_000);
    }
    let mut start_times = list_start_times(&fixture, "video");
    start_times.sort();
    assert_eq!(start_times, [vec![10, 12], vec![500], vec![900]]);
}

#[test]
fn refused_segment_beyond_the_recording_is_refused_again_in_any_order() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..60).unwrap();
    for frames in [0..60, 60..120, 120..180, 60..120, 180..240] {
        let reply = fixture.send_file("run=a/video/1.m4s", build_video(1, frames, 10));
        assert_eq!(reply, Err(FailureReason::RunReused));
    }
    assert_eq!(fixture.list_video_parts().len(), 6);
}

#[test]
fn hole_is_not_filled_before_a_part_that_continues_another_encoder() {
    for (run, expected_reply) in [(0, Ok(())), (1, Err(FailureReason::RunReused))] {
        let mut fixture = Fixture::start();
        fixture.send_video(0..60).unwrap();
        // The spool is full for the key frame, so the recording resumes at frame 70.
        fixture.stream.settings.spool_limit_bytes = 0;
        let id = fixture.open_request("run=a/video/1.m4s", build_video(0, 60..70, 10));
        fixture.stream.settings.spool_limit_bytes = usize::MAX;
        fixture.send_bytes(id, build_video(0, 70..80, 10).remove(0));
        fixture.advance_time(4_000_000);
        fixture.restart_gateway();
        fixture.origins.restart_origin();
        let reply = fixture.send_file("run=a/video/1.m4s", build_video(run, 60..70, 10));
        assert_eq!(reply, expected_reply);
        assert_eq!(fixture.list_video_parts().contains(&(60..70)), run == 0);
    }
}

#[test]
fn request_between_key_frames_is_refused_once_the_name_has_had_two_encoders() {
    // The first conflict shows in the gateway's memory, or only in the recording.
    for is_restarted_early in [false, true] {
        let mut fixture = Fixture::start();
        fixture.send_video(0..20).unwrap();
        fixture.send_video(20..30).unwrap();
        if is_restarted_early {
            fixture.restart_gateway();
        }
        for frames in [0..10, 30..40] {
            let reply = fixture.send_file("run=a/video/1.m4s", build_video(1, frames, 10));
            assert_eq!(reply, Err(FailureReason::RunReused));
            fixture.restart_gateway();
        }
        assert_eq!(fixture.send_video(60..70), Ok(()));
        fixture.advance_time(4_000_000);
        assert_eq!(fixture.list_video_parts(), [0..10, 10..20, 20..30, 60..70]);
    }
}

/// Returns 10 frames from `second` on, with `sequence_number` in their `mfhd` box.
fn build_numbered_fragment(second: usize, sequence_number: u32) -> Bytes {
    let mut fragment = build_video(0, 30 * second..30 * second + 10, 10)[0].to_vec();
    let mut names = fragment.windows(4);
    let offset = 8 + names.position(|name| name == b"mfhd").unwrap();
    fragment[offset..offset + 4].copy_from_slice(&sequence_number.to_be_bytes());
    fragment.into()
}

/// Sends a fragment for each segment number, `mfhd` number and second, with a restart before the last.
/// Returns the start times in each source.
fn send_with_restart(requests: &[(u64, u32, usize)]) -> Vec<Vec<i64>> {
    let mut fixture = Fixture::start();
    for (index, &(segment_number, sequence_number, second)) in requests.iter().enumerate() {
        if index == requests.len() - 1 {
            fixture.restart_gateway();
        }
        let path = format!("run=a/video/{segment_number}.m4s");
        let fragment = build_numbered_fragment(second, sequence_number);
        fixture.send_file(&path, [fragment]).unwrap();
        fixture.advance_time(4_000_000);
    }
    let mut start_times = list_start_times(&fixture, "video");
    start_times.sort();
    start_times
}

#[test]
fn either_number_shows_a_step_back_across_a_restart_with_an_empty_spool() {
    for request in [(5, 1, 10), (1, 30, 10)] {
        let start_times = send_with_restart(&[(1, 1, 900), (2, 7, 902), request]);
        assert_eq!(start_times, [vec![10], vec![900, 902]]);
    }
}

#[test]
fn late_request_after_a_restart_is_no_step_back() {
    let ordered = [(1, 1, 900), (3, 13, 904), (2, 7, 902)];
    // The encoder's `mfhd` numbers have restarted with its third segment.
    let unordered = [(1, 50, 900), (3, 1, 904), (2, 56, 902)];
    for requests in [ordered, unordered] {
        assert_eq!(send_with_restart(&requests), [[900, 902, 904]]);
    }
}

#[test]
fn run_that_stays_behind_its_recording_is_refused_with_the_cause() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::start();
        let seconds = [60, 10, 12, 14, 16, 62, 18];
        let replies = seconds.map(|second| {
            // Both numbers follow from the time, so the requests equal late ones.
            let path = format!("run=a/video/{}.m4s", second / 2);
            let fragments = build_video(0, 30 * second..30 * second + 60, 10);
            let reply = fixture.send_file(&path, fragments);
            fixture.advance_time(2_000_000);
            if is_restarted && second == 60 {
                fixture.restart_gateway();
            }
            reply.err()
        });
        let passed = Some(FailureReason::TimePassed);
        assert_eq!(replies, [None, None, None, passed, passed, None, None]);
        assert_eq!(fixture.list_video_parts().len(), 6 * seconds.len());
    }
}
