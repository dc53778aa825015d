//! Preconditions of requests, and epochs after a forced recovery.

use livetier_sequencer::Precondition;

use super::*;

fn apply_request(
    sequencer: &mut Sequencer,
    revision: u64,
    epoch: Option<Epoch>,
    command: Command,
) -> Result<Outcome, Rejection> {
    sequencer.apply_request(
        Precondition {
            revision,
            epoch,
            tolerates_one_change: false,
        },
        &[command],
        &mut Vec::new(),
    )
}

#[test]
fn request_without_an_effect_overrides_an_older_one_in_flight() {
    let mut sequencer = Fixture::new().sequencer;
    for (bytes, expected) in [
        ("a", Ok(Outcome::Unchanged)),
        ("delayed", Err(Rejection::StaleRequest)),
    ] {
        let command = Command::PutInit {
            stream: STREAM.into(),
            track: "v0".into(),
            writer: "a".into(),
            bytes: bytes.into(),
        };
        assert_eq!(apply_request(&mut sequencer, 0, None, command), expected);
    }
}

#[test]
fn renewed_stream_continues_under_new_keys_and_is_deleted_with_its_old_ones() {
    let mut fixture = Fixture::new();
    fixture.put_part(0, 0, 0).unwrap();
    let (original, mut sequencer) = (fixture.stream().epoch, fixture.sequencer);
    sequencer.renew_epochs(9);
    let command = Command::PutPart {
        stream: STREAM.into(),
        track: "v0".into(),
        upload: create_upload(0, 1),
    };
    assert_eq!(
        apply_request(&mut sequencer, 0, Some(original), command.clone()),
        Err(Rejection::StaleRequest)
    );
    let revision = sequencer.revision();
    let Ok(Outcome::PartCommitted(key)) =
        apply_request(&mut sequencer, revision, Some(original), command)
    else {
        panic!("the part was not committed")
    };
    let count_parts = |epoch| {
        sequencer
            .timeline()
            .get_stream(epoch)
            .unwrap()
            .iter_parts()
            .count()
    };
    assert_eq!([original, key.epoch].map(count_parts), [1, 2]);
    assert_eq!(
        sequencer.get_progress(key.epoch).unwrap().original_epoch,
        original
    );
    apply_request(
        &mut sequencer,
        revision,
        None,
        Command::DeleteStream {
            stream: STREAM.into(),
        },
    )
    .unwrap();
    assert_eq!(sequencer.timeline().streams().len(), 0);
}

#[test]
fn superseded_epoch_expires_without_its_successor() {
    let mut fixture = Fixture::new();
    fixture.sequencer.renew_epochs(9);
    fixture.follower = fixture.sequencer.timeline().clone();
    fixture.publish_segments(&[0, 1], 0..20);
    assert_eq!(fixture.follower.streams().len(), 1);
    assert!(!fixture.stream().ended);
}

#[test]
fn lagging_origin_may_miss_a_creation_but_not_the_repetition_before_it() {
    let fixture = Fixture::new();
    let creation = Command::CreateStream {
        stream: STREAM.into(),
        definition: (*fixture.stream().definition).clone(),
        epoch: Epoch(7),
    };
    let deletion = [Command::DeleteStream {
        stream: STREAM.into(),
    }];
    for (mut sequencer, is_repeated, expected) in [
        (Sequencer::default(), false, Ok(Outcome::Applied)),
        (Sequencer::default(), true, Err(Rejection::StaleRequest)),
        (fixture.sequencer, true, Err(Rejection::StaleRequest)),
    ] {
        if is_repeated {
            let _ = apply_request(&mut sequencer, 0, None, deletion[0].clone());
        }
        apply_request(&mut sequencer, 1, None, creation.clone()).unwrap();
        let precondition = Precondition {
            tolerates_one_change: true,
            ..Precondition::default()
        };
        assert_eq!(
            sequencer.apply_request(precondition, &deletion, &mut Vec::new()),
            expected
        );
    }
}

#[test]
fn request_of_the_previous_encoder_does_not_cross_a_discontinuity() {
    let mut sequencer = Fixture::new().sequencer;
    let create_discontinuity = |request_id| Command::Discontinuity {
        stream: STREAM.into(),
        request_id: Some(request_id),
        writer: None,
        explicit_gaps: false,
    };
    let part = Command::PutPart {
        stream: STREAM.into(),
        track: "v0".into(),
        upload: create_upload(0, 0),
    };
    let end = Command::EndStream {
        stream: STREAM.into(),
    };
    for (revision, command, expected) in [
        (0, create_discontinuity(2), None),
        (0, create_discontinuity(2), None),
        (0, create_discontinuity(1), Some(Rejection::StaleRequest)),
        (0, part.clone(), Some(Rejection::StaleRequest)),
        (0, end, Some(Rejection::StaleRequest)),
        (1, part, None),
    ] {
        let precondition = Precondition {
            revision,
            ..Precondition::default()
        };
        let result =
            sequencer.apply_request_in_period(precondition, true, vec![command], &mut Vec::new());
        assert_eq!(result.err(), expected);
    }
}

#[test]
fn history_of_an_added_track_starts_in_the_current_period() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..2);
    fixture.insert_discontinuity(None);
    fixture.publish_segments(&[0, 1], 2..4);
    let mut description = Box::new(fixture.stream().definition.tracks[0].clone());
    description.name = "v2".into();
    let commands = vec![Command::PutTrack {
        stream: STREAM.into(),
        description,
        from_msn: Some(0),
        writer: "a".into(),
    }];
    let mut sequencer = fixture.sequencer;
    sequencer
        .apply_request_in_period(Precondition::default(), false, commands, &mut Vec::new())
        .unwrap();
    let stream = sequencer.timeline().find_stream(STREAM).unwrap();
    assert_eq!(stream.tracks[2].next_segment_msn(), Some(2));
}
