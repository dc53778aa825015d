//! A video section that changes within a run.

use super::*;

#[test]
fn new_section_has_its_discontinuity_at_its_first_segment() {
    let (chunks, mut fixture) = (plan_chunks(12, [10, 16]), start_gateway(""));
    let failures = send_chunks_with(&mut fixture, "", &chunks, |fixture, time_us| {
        if time_us == 5 * SEGMENT_US + 2 * TICK_US {
            let id = fixture.open_request("video/init.mp4", [build_section(true, 1)]);
            fixture.stream.finish_request(id, Ok(()), fixture.time);
        }
    });
    assert_eq!(failures, []);
    assert_published(&chunks, &list_stored_samples(&fixture));
    let timeline = fixture.origins.sequencer.timeline();
    let tracks = &timeline.find_stream(STREAM_NAME).unwrap().tracks;
    let headers = Vec::from_iter(
        tracks[VIDEO]
            .segments()
            .iter()
            .map(|segment| segment.header),
    );
    let changes = headers.array_windows().filter_map(|[previous, next]| {
        let has_discontinuity = previous.discontinuity_sequence != next.discontinuity_sequence;
        let has_new_section = previous.init != next.init;
        (has_discontinuity || has_new_section).then_some((
            next.msn,
            has_new_section,
            has_discontinuity,
        ))
    });
    assert_eq!(Vec::from_iter(changes), [(5, true, true)]);
}

#[test]
fn repeated_section_of_a_standby_does_not_keep_the_audio_waiting() {
    let (chunks, mut fixture) = (plan_chunks(12, [10, 16]), start_gateway("run=a/"));
    send_chunks_with(&mut fixture, "run=a/", &chunks, |fixture, time_us| {
        if time_us >= 2 * SEGMENT_US && time_us % SEGMENT_US == 0 {
            let id = fixture.open_request("run=b/video/init.mp4", [build_section(true, 1)]);
            fixture.stream.finish_request(id, Ok(()), fixture.time);
        }
    });
    assert!(fixture.calls.iter().any(|call| call.has_new_section));
    assert!(!fixture.calls.last().unwrap().has_new_section);
}
