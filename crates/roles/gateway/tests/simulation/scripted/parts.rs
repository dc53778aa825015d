//! Where parts begin and end.

use livetier_cmaf::shift_decode_time;
use livetier_timeline::Checksum;

use super::*;

#[test]
fn fitting_fragment_is_uploaded_at_once_with_its_bytes_unchanged() {
    let mut fixture = Fixture::start();
    let fragments = build_video(0, 0..20, 10);
    fixture.open_request("run=a/video/1.m4s", fragments.clone());
    let checksums = fixture
        .list_parts("a", "video")
        .into_iter()
        .map(|part| part.checksum);
    assert!(checksums.eq(fragments.iter().map(|bytes| Checksum::compute(bytes))));
    fixture.advance_time(1_000_000);
    assert_eq!(fixture.list_media_files(), [""; 0]);
}

#[test]
fn fragments_of_one_frame_are_joined_and_a_key_frame_starts_a_part() {
    let mut fixture = Fixture::start();
    let id = fixture.open_request("run=a/video/1.m4s", build_video(0, 0..5, 1));
    assert!(fixture.list_video_parts().is_empty());
    fixture.finish_request(id).unwrap();
    fixture.open_request("run=a/video/2.m4s", build_video(0, 5..75, 1));
    let starts = [0, 5, 15, 25, 35, 45, 55, 60, 70];
    let expected = Vec::from_iter(starts.array_windows().map(|&[start, end]| start..end));
    assert_eq!(fixture.list_video_parts(), expected);
    // The encoder pauses.
    fixture.advance_time(1_000_000);
    assert_eq!(fixture.list_video_parts().last(), Some(&(70..75)));
}

#[test]
fn long_fragment_is_cut_only_once_the_stream_has_a_part_target() {
    let mut fixture = Fixture::start();
    fixture.limits = None;
    fixture.advance_time(500_000);
    let id = fixture.open_request("run=a/video/1.m4s", build_video(0, 0..120, 120));
    fixture.limits = Some(LIMITS);
    fixture.advance_time(500_000);
    fixture.send_bytes(id, build_video(0, 120..150, 30).remove(0));
    let expected = [0..60, 60..120, 120..130, 130..140, 140..150];
    assert_eq!(fixture.list_video_parts(), expected);
}

#[test]
fn short_dependent_fragment_is_filled_unless_it_ends_a_segment() {
    let mut fixture = Fixture::start();
    let fragments = [0..10, 10..16, 16..26, 26..36, 36..46, 46..56, 56..60]
        .map(|frames| build_video(0, frames, 10).remove(0));
    fixture.open_request("run=a/video/1.m4s", fragments);
    let expected = [0..10, 10..20, 20..30, 30..40, 40..50, 50..60];
    assert_eq!(fixture.list_video_parts(), expected);

    fixture.open_request("run=a/video/2.m4s", build_video(0, 60..120, 9));
    assert_eq!(fixture.list_video_parts().last(), Some(&(114..120)));
}

#[test]
fn short_part_takes_the_long_frame_that_follows_it() {
    let mut fixture = Fixture::start();
    // Frame 15 lasts as long as 9 frames, because the next 8 were dropped.
    let mut long_frame = build_fragments(0, 1..2, 1, 9 * FRAME_TICKS).remove(0);
    long_frame = shift_decode_time(&long_frame, 6 * FRAME_TICKS as u64)
        .unwrap()
        .into();
    let fragments = [
        build_video(0, 0..15, 10),
        vec![long_frame],
        build_video(0, 24..34, 10),
    ];
    fixture.open_request("run=a/video/1.m4s", fragments.concat());
    assert_eq!(fixture.list_video_parts(), [0..10, 10..24, 24..34]);
}

#[test]
fn long_audio_fragment_is_cut_at_the_boundary_of_the_video() {
    let mut fixture = Fixture::start();
    fixture.limits = Some(StreamLimits {
        part_target_us: 2_000_000,
        ..LIMITS
    });
    fixture.advance_time(500_000);
    (fixture.send_file("run=a/audio/1.m4s", build_audio(0..140, 70))).unwrap();
    let ends_ms = fixture
        .list_parts("a", "audio")
        .into_iter()
        .map(|part| part.end_us / 1000);
    assert_eq!(Vec::from_iter(ends_ms), [1493, 2005, 2986]);
}

#[test]
fn description_from_the_first_part_is_replaced_after_the_first_key_frame_interval() {
    let mut fixture = Fixture::start();
    let get_bandwidth = |fixture: &Fixture| {
        let source = fixture.origins.sequencer.get_source(STREAM_NAME, "a");
        source.unwrap().tracks["video"].description.bandwidth
    };
    // The boxes of one fragment for each frame quadruple the rate.
    let id = fixture.open_request("run=a/video/1.m4s", build_video(0, 0..10, 1));
    let first_bandwidth = get_bandwidth(&fixture);
    for bytes in build_video(0, 10..70, 10) {
        fixture.send_bytes(id, bytes);
    }
    assert!(2 * get_bandwidth(&fixture) < first_bandwidth);
}
