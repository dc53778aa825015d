//! Steps that the log refuses, or that change nothing.

use bytes::Bytes;
use livetier_sequencer::{
    Command, MAX_STREAMS,
    sources::{Action, Plan, SourceCommand, SourceState, TrackAppend},
};
use livetier_timeline::{Epoch, InitId, MAX_INIT_BYTES};

use crate::{
    encoder::{SECOND, create_encoder},
    fixture::{Fixture, ORIGIN_US, STREAM, run_encoders},
};

/// Returns a stream whose track `v0` has no room for another large section, although the runs up to
/// `R17` have one each. The run `B` from 60 s on has the first section again.
fn create_stream_with_full_sections() -> Fixture {
    let runs = (0..18).map(|index| {
        let end_ms = if index < 17 {
            index * 3000 + 2000
        } else {
            59_000
        };
        create_encoder(format!("R{index}").leak(), "g1", index * 3000..end_ms)
    });
    let mut encoders = Vec::from_iter(runs);
    encoders.push(create_encoder("B", "g1", 60_000..66_000));
    let mut fixture = Fixture::new(&encoders);
    fixture.allows_rejections = true;
    fixture.edit_uploads(|upload| {
        if upload.description.name == "v0" {
            let index = upload.encoder.id[1..].parse().unwrap_or(0);
            upload.section = Bytes::from(vec![index; MAX_INIT_BYTES]);
            upload.part.section = InitId::compute(&upload.section);
        }
    });
    fixture
}

#[test]
fn refused_track_blocks_neither_other_tracks_nor_later_runs() {
    let mut fixture = create_stream_with_full_sections();
    fixture.run_until(58 * SECOND);
    let failure = fixture.sequencer.describe_plan_failure(STREAM).unwrap();
    assert!(
        failure.starts_with(r#"the origins cannot resume track "v0" (run "R17"): the total size"#),
        "{failure}"
    );
    fixture.run_until(80 * SECOND);
    assert!((fixture.describe_track("v1")).ends_with("R1760-80 | B0-20 B20-40 B40-60"));
    assert!((fixture.describe_track("v0")).ends_with("- | B0-20 B20-40 B40-60"));
    assert_eq!(fixture.sequencer.describe_plan_failure(STREAM), None);
    assert!(fixture.plan_count < 200, "{}", fixture.plan_count);
}

#[test]
fn selection_that_publishes_nothing_blocks_no_standby() {
    let mut fixture = Fixture::new(&[
        create_encoder("A", "g1", 0..20_000),
        create_encoder("B", "g2", 500..20_500),
    ]);
    // No track of the run `A` is ever attached.
    fixture.plan_editor = Some(Box::new(|sequencer, mut plan| {
        let state = sequencer.get_source_state(STREAM, "A", 0);
        if state == SourceState::Selected {
            for action in plan.iter_mut().flat_map(|plan| &mut plan.actions) {
                if let Action::Attach { msn, .. } = action {
                    *msn = u64::MAX;
                }
            }
        }
        plan
    }));
    fixture.run_until(21 * SECOND);
    assert!(fixture.describe_track("v0").ends_with("B160-180 B180-200"));
}

#[test]
fn refused_creation_is_reported_and_is_no_progress_of_an_end() {
    let mut fixture = Fixture::new(&[create_encoder("A", "g1", 0..30_000)]);
    fixture.allows_rejections = true;
    let other = run_encoders(&[create_encoder("A", "g1", 0..4000)], 4);
    for index in 0..MAX_STREAMS {
        let creation = Command::CreateStream {
            stream: format!("s{index}"),
            definition: (*other.get_stream().definition).clone(),
            epoch: Epoch(index as u64),
        };
        fixture.apply(creation).unwrap();
    }
    let requested_at_us = ORIGIN_US + 4 * SECOND;
    let backlogs = [5, 9].map(|time_s| {
        fixture.run_until(time_s * SECOND);
        let backlog = fixture.sequencer.find_backlog(STREAM, requested_at_us);
        backlog.unwrap()
    });
    assert_eq!(backlogs[0], backlogs[1]);
    let failure = fixture.sequencer.describe_plan_failure(STREAM).unwrap();
    assert!(failure.contains("limit of 1024 streams"), "{failure}");
    assert!(fixture.plan_count < 10, "{}", fixture.plan_count);
    fixture.apply_request(Command::DeleteStream {
        stream: "s0".into(),
    });
    fixture.run_until(31 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
}

#[test]
fn end_waits_for_a_backlog_that_one_command_cannot_publish() {
    let mut fixture = run_encoders(&[create_encoder("A", "g1", 0..300_000)], 4);
    let plan = Plan {
        stream: STREAM.into(),
        condition: fixture.sequencer.get_plan_condition(STREAM),
        actions: vec![Action::Deselect],
    };
    let command = SourceCommand::Plan(plan);
    fixture.apply_source_command(command).unwrap();
    fixture.plan_editor = Some(Box::new(|_, _| None));
    fixture.run_until(301 * SECOND);
    fixture.plan_editor = None;
    fixture.run_planner();
    assert!(fixture.count_unpublished() > 0);
    let requested_at_us = ORIGIN_US + 300_500_000;
    let backlog = fixture.sequencer.find_backlog(STREAM, requested_at_us);
    assert_eq!(backlog.map(|backlog| backlog.gateway), Some(None));
}

#[test]
fn deleted_streams_leave_room_for_a_new_one() {
    let encoder = create_encoder("A", "g1", 0..4000);
    let upload = encoder.list_uploads(ORIGIN_US).remove(0);
    let definition = run_encoders(std::slice::from_ref(&encoder), 4)
        .get_stream()
        .definition
        .clone();
    let mut fixture = Fixture::new(&[encoder]);
    for index in 0..MAX_STREAMS {
        let stream = format!("s{index}");
        let mut request = fixture.create_request("g1", "A");
        request.stream.clone_from(&stream);
        request.tracks.push(TrackAppend {
            track: "v0".into(),
            description: Some(upload.description.clone()),
            sections: vec![upload.section.clone()],
            parts: vec![upload.part],
            ..Default::default()
        });
        fixture.send_request(request);
        fixture.apply_request(Command::CreateStream {
            stream: stream.clone(),
            definition: (*definition).clone(),
            epoch: Epoch(1),
        });
        fixture.apply_request(Command::DeleteStream { stream });
    }
    fixture.run_until(5 * SECOND);
    assert_eq!(fixture.count_unpublished(), 0);
}
