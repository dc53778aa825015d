//! Late tracks, and corrected descriptions.

use livetier_timeline::{TrackDefinition, TrackKind};

use super::*;

fn put_track(
    fixture: &mut Fixture,
    from_msn: Option<u64>,
    edit: fn(&mut TrackDefinition),
) -> Result<Outcome, Rejection> {
    let mut description = Box::new(fixture.stream().definition.tracks[0].clone());
    edit(&mut description);
    fixture.apply_command(Command::PutTrack {
        stream: STREAM.into(),
        description,
        from_msn,
        writer: "a".into(),
    })
}

#[test]
fn late_track_has_gaps_with_the_numbers_and_dates_of_the_others() {
    let mut fixture = Fixture::new();
    let definition = (*fixture.stream().definition).clone();
    fixture.publish_segments(&[0, 1], 5..7);
    fixture.insert_discontinuity(None);
    fixture.publish_segments(&[0, 1], 7..8);
    put_track(&mut fixture, None, |track| track.name = "v2".into()).unwrap();
    let [first, late] = [0, 2].map(|track| {
        let headers = fixture.stream().tracks[track]
            .segments()
            .iter()
            .map(|segment| segment.header);
        Vec::from_iter(
            headers.map(|header| (header.msn, header.date_us, header.discontinuity_sequence)),
        )
    });
    assert_eq!((late, fixture.count_gaps(2)), (first, 3));
    let creation = Command::CreateStream {
        stream: STREAM.into(),
        definition,
        epoch: Epoch(1),
    };
    assert_eq!(fixture.apply_command(creation), Ok(Outcome::Unchanged));
}

#[test]
fn earlier_segments_keep_their_format_but_not_their_measurements() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..2);
    put_track(&mut fixture, None, |track| track.bandwidth = 9).unwrap();
    assert!(fixture.stream().superseded_tracks.is_empty());
    put_track(&mut fixture, None, |track| track.kind = TrackKind::Audio).unwrap_err();
    put_track(&mut fixture, None, |track| track.codecs = "\"".into()).unwrap_err();
    let resize = |track: &mut TrackDefinition| track.resolution = Some("4x3".into());
    assert_eq!(
        put_track(&mut fixture, Some(1), resize),
        create_conflict(Conflict::PositionPassed, 2, 0)
    );
    assert_eq!(
        put_track(&mut fixture, Some(2), resize),
        Ok(Outcome::Applied)
    );
    assert_eq!(
        put_track(&mut fixture, Some(2), resize),
        Ok(Outcome::Unchanged)
    );
    let [earlier] = &fixture.stream().superseded_tracks[..] else {
        panic!("expected one earlier description")
    };
    assert_eq!(
        (
            earlier.end_msn,
            earlier.definition.bandwidth,
            &earlier.definition.resolution
        ),
        (2, 9, &None)
    );
}
