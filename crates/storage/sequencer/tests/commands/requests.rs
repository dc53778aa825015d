//! Epochs after a forced recovery, and the period of an added track.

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
            revision: Some(revision),
            epoch,
        },
        &[command],
        &mut Vec::new(),
    )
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
        .apply_request(
            Precondition {
                revision: Some(0),
                epoch: None,
            },
            &commands,
            &mut Vec::new(),
        )
        .unwrap();
    let stream = sequencer.timeline().find_stream(STREAM).unwrap();
    assert_eq!(stream.tracks[2].next_segment_msn(), Some(2));
}

#[test]
fn creation_that_commits_again_after_a_loss_gets_another_epoch() {
    let command = Command::CreateStream {
        stream: STREAM.into(),
        definition: (*Fixture::new().stream().definition).clone(),
        epoch: Epoch(7),
    };
    let mut sequencers = [(); 3].map(|()| Sequencer::default());
    sequencers[1].begin_incarnation(livetier_timeline::Incarnation(100), 1, false);
    sequencers[2].renew_epochs(200);
    let [lost, incarnated, renewed] = sequencers.map(|mut sequencer| {
        sequencer.apply_command(&command, &mut Vec::new()).unwrap();
        sequencer.timeline().find_stream(STREAM).unwrap().epoch
    });
    assert!(lost != incarnated && lost != renewed);
}
