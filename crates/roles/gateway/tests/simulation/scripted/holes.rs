//! Requests that overtake others, and media that is lost or late.

use livetier_sequencer::sources::plan_stream;

use super::{
    deletions::{apply_plan, create_stream},
    *,
};

fn list_hole_flags(fixture: &Fixture) -> Vec<bool> {
    let parts = fixture.list_parts("a", "video").into_iter();
    parts.skip(1).map(|part| part.follows_hole).collect()
}

/// Returns a gateway whose first fragment has arrived long enough ago for a later one to be due.
fn start_with_one_part() -> Fixture {
    let mut fixture = Fixture::start();
    fixture.send_video(0..10).unwrap();
    fixture.advance_time(2_000_000);
    fixture
}

#[test]
fn hole_is_declared_after_the_reorder_timeout_and_late_media_is_recorded_in_it() {
    let mut fixture = start_with_one_part();
    fixture.open_request("run=a/video/3.m4s", build_video(0, 30..40, 10));
    fixture.advance_time(280_000);
    assert!(list_hole_flags(&fixture).is_empty());
    fixture.advance_time(40_000);
    assert_eq!(list_hole_flags(&fixture), [true]);

    fixture.send_video(20..30).unwrap();
    assert_eq!(list_hole_flags(&fixture), [true, false]);
    fixture.send_video(10..20).unwrap();
    assert_eq!(list_hole_flags(&fixture), [false; 3]);
}

#[test]
fn time_without_the_origins_does_not_count_towards_the_reorder_timeout() {
    let mut fixture = start_with_one_part();
    fixture.is_reachable = false;
    fixture.advance_time(1_000_000);
    fixture.send_video(30..40).unwrap();
    fixture.advance_time(10_000_000);
    fixture.is_reachable = true;
    fixture.advance_time(280_000);
    assert!(list_hole_flags(&fixture).is_empty());
    fixture.advance_time(400_000);
    assert_eq!(list_hole_flags(&fixture), [true]);
}

#[test]
fn all_holes_of_a_backlog_share_one_reorder_timeout() {
    let mut fixture = start_with_one_part();
    fixture.is_reachable = false;
    for start in (30..630).step_by(30) {
        fixture.send_video(start..start + 10).unwrap();
        fixture.advance_time(900_000);
    }
    fixture.is_reachable = true;
    fixture.advance_time(1_000_000);
    assert_eq!(list_hole_flags(&fixture), [true; 20]);
}

#[test]
fn hole_waits_for_an_open_request_that_can_fill_it() {
    let mut fixture = Fixture::start();
    let stalled = fixture.open_request("run=a/video/1.m4s", build_video(0, 0..10, 10));
    fixture.advance_time(2_000_000);
    fixture.send_video(20..30).unwrap();
    fixture.advance_time(2_000_000);
    assert!(list_hole_flags(&fixture).is_empty());
    fixture.send_bytes(stalled, build_video(0, 10..20, 10).remove(0));
    assert_eq!(list_hole_flags(&fixture), [false; 2]);
}

#[test]
fn jump_inside_one_request_is_a_dropout_that_needs_no_wait() {
    let mut fixture = Fixture::start();
    let fragments = [0..10, 50..60].map(|frames| build_video(0, frames, 10).remove(0));
    fixture.open_request("run=a/video/1.m4s", fragments);
    assert_eq!(list_hole_flags(&fixture), [false]);
}

#[test]
fn watermark_stays_before_media_that_waits_behind_a_hole() {
    let mut fixture = start_with_one_part();
    let arrived_at_us = (fixture.origins)
        .read_cluster_time_us(fixture.time.monotonic_us)
        .unwrap();
    fixture.calls.clear();
    fixture.open_request("run=a/video/3.m4s", build_video(0, 30..40, 10));
    fixture.advance_time(280_000);
    assert_eq!(fixture.calls.last().unwrap().complete_at_us, arrived_at_us);
    fixture.advance_time(10_000_000);
    let last = fixture.calls.last().unwrap();
    assert!(last.is_idle && last.complete_at_us == last.sent_at_us);
    assert_eq!(fixture.calls.iter().filter(|call| call.is_idle).count(), 1);
}

#[test]
fn standby_does_not_overtake_the_selected_run_that_waits_at_a_hole() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..180).unwrap();
    create_stream(&mut fixture);
    apply_plan(&mut fixture);
    (fixture.send_file("run=b/video/init.mp4", [build_section(true, 0)])).unwrap();
    fixture.advance_time(300_000);
    fixture.open_request("run=a/video/5.m4s", build_video(0, 240..250, 10));
    fixture.advance_time(100_000);
    fixture.calls.clear();
    fixture.open_request("run=b/video/1.m4s", build_video(1, 0..10, 10));
    fixture.advance_time(1_000_000);
    let appends = (fixture.calls.iter())
        .filter(|call| call.tracks.iter().any(|track| !track.parts.is_empty()));
    assert_eq!(Vec::from_iter(appends.map(|call| &call.source)), ["a", "b"]);
}

#[test]
fn media_that_the_stream_has_replaced_by_gaps_is_refused_and_recorded() {
    let mut fixture = Fixture::start();
    let send_audio = |fixture: &mut Fixture, segment: usize| {
        let fragments = build_audio(segment * 94..(segment + 1) * 94, 16);
        fixture.send_file(&format!("run=a/audio/{segment}.m4s"), fragments)
    };
    for segment in 0..9 {
        let fragments = build_video(0, segment * 60..(segment + 1) * 60, 10);
        (fixture.send_file(&format!("run=a/video/{segment}.m4s"), fragments)).unwrap();
        if segment < 3 {
            send_audio(&mut fixture, segment).unwrap();
        }
        for _ in 0..20 {
            fixture.advance_time(100_000);
            let input = (fixture.origins).create_planner_input(fixture.time.monotonic_us, 1);
            if plan_stream(&fixture.origins.sequencer, STREAM_NAME, &input.unwrap()).is_some() {
                apply_plan(&mut fixture);
            }
        }
    }
    let replies = Vec::from_iter((3..10).map(|segment| send_audio(&mut fixture, segment)));
    assert_eq!(replies[..5], [Err(FailureReason::TimePassed); 5]);
    assert_eq!(replies[6], Ok(()));
    fixture.advance_time(1_000_000);
    let parts = fixture.list_parts("a", "audio");
    assert!(parts[1..].iter().all(|part| !part.follows_hole));
    assert!(parts.last().unwrap().end_us > 20_000_000);
}
