//! Media that outlives the rewind window: a longer window, and excerpts.

use livetier_timeline::JoinError;

use super::*;

impl Fixture {
    fn find_window_start(&self) -> u64 {
        self.stream().copy_excerpt(None, 1).msns.start
    }
}

#[test]
fn longer_window_lists_no_segment_again_and_keeps_the_later_ones() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..60);
    assert!(fixture.stream().tracks[0].first_msn() < Some(50));
    assert_eq!(fixture.find_window_start(), 50);
    let command = Command::ExtendWindow {
        stream: STREAM.into(),
        window_s: 100,
    };
    assert_eq!(fixture.apply_command(command.clone()), Ok(Outcome::Applied));
    assert_eq!(fixture.apply_command(command), Ok(Outcome::Unchanged));
    assert_eq!(fixture.find_window_start(), 50);
    fixture.publish_segments(&[0, 1], 60..110);
    assert_eq!(fixture.find_window_start(), 60);
}

#[test]
fn joined_excerpts_have_the_segments_of_an_unlimited_window() {
    let [mut fixture, mut unlimited] =
        [20, 7200].map(|window_s| Fixture::with_tracks(&["video"; 2], window_s));
    let mut joined = None::<livetier_timeline::Excerpt>;
    for first_msn in (0..100).step_by(5) {
        for fixture in [&mut fixture, &mut unlimited] {
            fixture.publish_segments(&[0, 1], first_msn..first_msn + 5);
            fixture.insert_discontinuity(None);
        }
        let excerpt = fixture
            .stream()
            .copy_excerpt(joined.as_ref().map(|joined| joined.msns.end - 1), 64);
        match &mut joined {
            Some(joined) => joined.append_excerpt(&excerpt).unwrap(),
            None => joined = Some(excerpt),
        }
    }
    let (joined, expected) = (joined.unwrap(), unlimited.stream().copy_excerpt(None, 100));
    assert_eq!(joined.msns, 0..100);
    for (track, expected) in joined.stream.tracks.iter().zip(&expected.stream.tracks) {
        assert!(track.segments().iter().eq(expected.segments().iter()));
        assert_eq!(track.period_starts(), expected.period_starts());
    }
}

#[test]
fn excerpt_continues_neither_across_expired_segments_nor_with_other_media() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..5);
    let first = fixture.stream().copy_excerpt(None, 3);
    fixture.publish_segments(&[0, 1], 5..60);
    let later = fixture.stream().copy_excerpt(Some(2), 64);
    assert_eq!(
        first.check_continuation(&later),
        Err(JoinError::Expired(3..later.msns.start))
    );

    let mut other = Fixture::new();
    other.publish_segments(&[0, 1], 0..1);
    other.insert_discontinuity(None);
    other.publish_segments(&[0, 1], 1..5);
    let later = other.stream().copy_excerpt(Some(2), 64);
    assert_eq!(first.check_continuation(&later), Err(JoinError::OtherMedia));
}

/// An excerpt that was copied before a text track was added lacks that track.
#[test]
fn track_that_begins_late_gets_gaps_and_shortens_no_excerpt() {
    let mut fixture = Fixture::with_tracks(&["video"], 7200);
    fixture.publish_segments(&[0], 0..400);
    let earlier = fixture.stream().copy_excerpt(None, 1000);
    let description =
        serde_json::json!({"name": "en", "kind": "text", "codecs": "wvtt", "bandwidth": 1000});
    let command = Command::PutTrack {
        stream: STREAM.into(),
        description: serde_json::from_value(description).unwrap(),
        from_msn: None,
        writer: "a".into(),
    };
    fixture.apply_command(command).unwrap();
    fixture.publish_segments(&[0], 400..410);
    assert_eq!(fixture.stream().tracks[1].first_msn(), Some(0));
    for mut joined in [earlier, fixture.stream().copy_excerpt(None, 64)] {
        while joined.msns.end < 409 {
            let later = fixture.stream().copy_excerpt(Some(joined.msns.end - 1), 64);
            joined.append_excerpt(&later).unwrap();
        }
        for track in joined.to_ended_stream().tracks {
            let msns = track.segments().iter().map(|segment| segment.header.msn);
            assert!(msns.eq(0..joined.msns.end));
            assert!(!track.get_segment(405).unwrap().is_gap());
        }
    }
}

/// Continues `joined` as an archive does.
fn continue_excerpt(joined: &mut livetier_timeline::Excerpt, fixture: &Fixture) {
    let later = fixture.stream().copy_excerpt(Some(joined.msns.end - 1), 64);
    for id in joined.find_late_tracks(&later) {
        let source = fixture.stream().copy_excerpt(Some(joined.msns.start), 64);
        joined.backfill_track(id, &source).unwrap();
    }
    joined.append_excerpt(&later).unwrap();
}

fn list_media_msns(track: &livetier_timeline::Track) -> Vec<u64> {
    let segments = track.segments().iter().filter(|segment| !segment.is_gap());
    segments.map(|segment| segment.header.msn).collect()
}

#[test]
fn track_whose_uploads_begin_late_keeps_its_start() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0], 0..2);
    let mut joined = fixture.stream().copy_excerpt(None, 64);
    assert_eq!(joined.msns, 0..2);
    fixture.publish_segments(&[1], 0..2);
    fixture.publish_segments(&[0, 1], 2..4);
    continue_excerpt(&mut joined, &fixture);
    assert_eq!(list_media_msns(&joined.stream.tracks[1]), [0, 1, 2, 3]);
}

#[test]
fn segment_of_a_leading_track_is_joined_before_it_expires() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..3);
    fixture.put_part(0, 3, 0).unwrap();
    let mut joined = fixture.stream().copy_excerpt(None, 64);
    for _ in 0..100 {
        fixture.advance_clock(1);
        continue_excerpt(&mut joined, &fixture);
    }
    assert!(fixture.stream().tracks[0].segments().is_empty());
    fixture.insert_discontinuity(None);
    fixture.publish_segments(&[0, 1], 4..6);
    continue_excerpt(&mut joined, &fixture);
    let msns = Vec::from_iter(joined.stream.tracks.iter().map(list_media_msns));
    assert_eq!(msns, [vec![0, 1, 2, 3, 4, 5], vec![0, 1, 2, 4, 5]]);
    assert_eq!(joined.stream.tracks[1].segments().len(), 6);
}

#[test]
fn leading_gaps_of_an_ended_excerpt_name_another_track() {
    let mut fixture = Fixture::with_tracks(&["video", "video"], 7200);
    fixture.publish_segments(&[0], 0..2);
    fixture.insert_discontinuity(None);
    fixture.publish_segments(&[0, 1], 2..4);
    let stream = fixture.stream().copy_excerpt(None, 64).to_ended_stream();
    let substitutes = (stream.tracks[1].segments().iter())
        .map(|segment| segment.substitute.map(|substitute| substitute.track.0));
    assert_eq!(Vec::from_iter(substitutes), [Some(0), Some(0), None, None]);
}

#[test]
fn events_of_an_ended_excerpt_have_distinct_identifiers() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..1);
    let mut joined = fixture.stream().copy_excerpt(None, 64);
    for first_msn in [1, 61] {
        let request = serde_json::json!({"id": "goal", "program_date_us": null, "content": {}});
        let command = Command::AddEvent {
            stream: STREAM.into(),
            request: serde_json::from_value(request).unwrap(),
        };
        fixture.apply_command(command).unwrap();
        for msn in first_msn..first_msn + 60 {
            fixture.publish_segments(&[0, 1], msn..msn + 1);
            fixture.advance_clock(2);
            continue_excerpt(&mut joined, &fixture);
        }
    }
    let events = joined.to_ended_stream().events;
    let ids = events.iter().map(|listed| &*listed.event.id);
    assert_eq!(Vec::from_iter(ids), ["goal", "goal-2"]);
}
