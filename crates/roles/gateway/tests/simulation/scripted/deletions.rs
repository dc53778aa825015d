//! Media that reaches a gateway around the deletion of its stream.

use livetier_sequencer::{
    Command,
    sources::{SourceCommand, SourceState, plan_stream},
};

use super::*;
use crate::history::OperationKind;

/// Creates the stream from what is recorded.
pub fn create_stream(fixture: &mut Fixture) {
    fixture.advance_time(6_000_000);
    apply_plan(fixture);
}

/// Applies the planner's next plan, which must exist.
pub fn apply_plan(fixture: &mut Fixture) {
    let (origins, now_us) = (&mut fixture.origins, fixture.time.monotonic_us);
    let input = origins.create_planner_input(now_us, 1).unwrap();
    let plan = plan_stream(&origins.sequencer, STREAM_NAME, &input).unwrap();
    let (command, history) = (
        Command::Source(Box::new(SourceCommand::Plan(plan))),
        &mut History::default(),
    );
    origins.commit_command(&command, now_us, history).unwrap();
}

/// Creates the stream from what is recorded, and deletes it.
pub fn delete_stream(fixture: &mut Fixture) {
    create_stream(fixture);
    let (now_us, history) = (fixture.time.monotonic_us, &mut History::default());
    assert!((fixture.origins).commit_operation(OperationKind::Delete, now_us, history));
}

fn list_states(fixture: &Fixture) -> Vec<SourceState> {
    let sequencer = &fixture.origins.sequencer;
    let sources = sequencer.list_sources(STREAM_NAME);
    Vec::from_iter(sources.map(|(id, _)| sequencer.get_source_state(STREAM_NAME, id, 0)))
}

#[test]
fn confirmed_media_of_a_hole_in_a_deleted_recording_is_recorded() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..60).unwrap();
    fixture.send_video(120..180).unwrap();
    delete_stream(&mut fixture);
    fixture.is_reachable = false;
    fixture.restart_gateway();
    fixture.send_video(0..120).unwrap();
    fixture.is_reachable = true;
    fixture.advance_time(4_000_000);
    let parts = fixture.origins.list_recorded_parts();
    let starts_us = parts.iter().map(|part| part.start_us);
    assert_eq!(
        (starts_us.clone().min(), starts_us.count()),
        (Some(2_000_000), 6)
    );
    assert_eq!(list_states(&fixture), [SourceState::Deleted; 2]);
}

#[test]
fn segment_that_precedes_a_deletion_and_its_section_is_not_published() {
    let mut fixture = Fixture::start();
    fixture.send_video(0..180).unwrap();
    fixture.is_reachable = false;
    fixture.advance_time(1_000_000);
    let segment = fixture.open_request("run=b/video/1.m4s", build_video(1, 0..60, 10));
    delete_stream(&mut fixture);
    fixture.advance_time(100_000);
    (fixture.send_file("run=b/video/init.mp4", [build_section(true, 0)])).unwrap();
    fixture.is_reachable = true;
    fixture.finish_request(segment).ok();
    fixture.advance_time(1_000_000);
    assert_eq!(list_states(&fixture), [SourceState::Deleted; 2]);
}

#[test]
fn published_run_is_recorded_and_reported_while_a_restored_stream_has_its_name() {
    check_run_behind_restored_stream(Restart::Never);
}

#[test]
fn restarted_gateway_reports_its_published_run_behind_a_restored_stream() {
    check_run_behind_restored_stream(Restart::BeforeRestore);
    check_run_behind_restored_stream(Restart::AfterRestore);
}

#[test]
#[ignore = "the encoder gets 409: see AO8 in docs/known-issues.md"]
fn gateway_that_restarts_at_the_publication_reports_its_run_behind_a_restored_stream() {
    check_run_behind_restored_stream(Restart::AtPublication);
}

#[derive(PartialEq)]
enum Restart {
    Never,
    AtPublication,
    BeforeRestore,
    AfterRestore,
}

fn check_run_behind_restored_stream(restart: Restart) {
    let mut fixture = Fixture::start();
    let apply_operation = |fixture: &mut Fixture, kind| {
        let (now_us, history) = (fixture.time.monotonic_us, &mut History::default());
        assert!(fixture.origins.commit_operation(kind, now_us, history));
        fixture.advance_time(1_000_000);
    };
    let send_later_run = |fixture: &mut Fixture, frames| {
        fixture.send_file("run=b/video/1.m4s", build_video(1, frames, 10))
    };
    fixture.send_video(0..180).unwrap();
    create_stream(&mut fixture);
    apply_operation(&mut fixture, OperationKind::End);
    let backup = fixture.origins.sequencer.clone();
    apply_operation(&mut fixture, OperationKind::Delete);
    (fixture.send_file("run=b/video/init.mp4", [build_section(true, 1)])).unwrap();
    send_later_run(&mut fixture, 0..180).unwrap();
    create_stream(&mut fixture);
    apply_plan(&mut fixture);
    send_later_run(&mut fixture, 180..240).unwrap();
    assert_eq!(list_states(&fixture)[1], SourceState::Selected);

    if restart == Restart::AtPublication {
        fixture.restart_gateway();
    }
    if restart == Restart::BeforeRestore {
        fixture.advance_time(10_000_000);
        fixture.restart_gateway();
    }
    fixture.origins.sequencer = backup;
    fixture.origins.sequencer.renew_epochs(1);
    if restart == Restart::AfterRestore {
        fixture.advance_time(500_000);
        fixture.restart_gateway();
    }
    for frames in [240..300, 300..360] {
        send_later_run(&mut fixture, frames).unwrap();
        fixture.advance_time(1_000_000);
    }
    assert_eq!(list_states(&fixture), [SourceState::Ended; 2]);
    assert_eq!(fixture.list_parts("b", "video").len(), 12);
    assert!(fixture.stream.get_status(fixture.time).is_degraded);
    let message = &fixture.reports.last().unwrap().message;
    assert!(message.contains("livetier stream delete"), "{message}");

    apply_operation(&mut fixture, OperationKind::Delete);
    create_stream(&mut fixture);
    apply_plan(&mut fixture);
    send_later_run(&mut fixture, 360..420).unwrap();
    assert_eq!(
        list_states(&fixture),
        [SourceState::Deleted, SourceState::Selected]
    );
    assert!(!fixture.stream.get_status(fixture.time).is_degraded);
}
