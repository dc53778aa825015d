//! The time between a segment's last playlist entry and its expiry.

use std::collections::BTreeSet;

use super::*;

/// Runs `advance` until segment 0 has expired. Returns the numbers of the steps after which it had
/// left the live playlist, and after which it had expired.
fn measure_expiry(fixture: &mut Fixture, advance: impl Fn(&mut Fixture, u64)) -> (u64, u64) {
    let mut unlisted_step = None;
    for step in 1..200 {
        advance(fixture, step);
        let track = &fixture.stream().tracks[0];
        let oldest = track
            .get_window(fixture.stream().definition.live_window_us())
            .next();
        if track.first_listed_msn() > Some(0) || oldest.is_none_or(|segment| segment.header.msn > 0)
        {
            unlisted_step.get_or_insert(step);
        }
        if track.get_segment(0).is_none() {
            return (unlisted_step.unwrap(), step);
        }
    }
    panic!("segment 0 has not expired")
}

#[test]
fn segment_outlives_its_entry_by_the_duration_of_the_live_playlist() {
    for (window_s, is_idle) in [(6, false), (30, false), (40, false), (30, true)] {
        let mut fixture = Fixture::with_tracks(&["video"], window_s);
        fixture.publish_segments(&[0], 0..1);
        let (unlisted_step, expired_step) =
            measure_expiry(&mut fixture, |fixture, msn| match is_idle {
                true => fixture.advance_clock(2),
                false => fixture.publish_segments(&[0], msn..msn + 1),
            });
        let playlist_s = u64::from(window_s.min(30)) + 2;
        assert!(
            2 * (expired_step - unlisted_step) >= playlist_s + 2,
            "window_s {window_s}: {unlisted_step}, {expired_step}"
        );
    }
}

#[test]
fn ended_stream_is_unlisted_before_it_is_deleted() {
    let mut fixture = Fixture::new();
    fixture.publish_segments(&[0, 1], 0..2);
    fixture
        .apply_command(Command::EndStream {
            stream: STREAM.into(),
        })
        .unwrap();
    fixture.advance_clock(29);
    let track = &fixture.stream().tracks[0];
    assert_eq!(
        (track.first_msn(), track.first_listed_msn()),
        (Some(0), Some(2))
    );
}

#[test]
fn full_disks_expire_segments_by_the_clock_alone_but_not_within_the_window() {
    let mut fixture = Fixture::with_tracks(&["video"], 40);
    fixture.publish_segments(&[0], 0..15);
    let (unlisted_step, expired_step) = measure_expiry(&mut fixture, |fixture, _| {
        fixture.apply_command(Command::ReportFullDisks).unwrap();
        fixture.advance_clock(1);
    });
    // Segment 0 was 29 s old at step 0.
    assert_eq!((29 + unlisted_step, 29 + expired_step), (43, 45));
    assert_eq!(fixture.stream().tracks[0].first_msn(), Some(1));
    fixture.publish_segments(&[0], 15..16);
}

#[test]
fn segments_of_superseded_epochs_expire_with_those_of_the_current_one() {
    let mut fixture = Fixture::with_tracks(&["video"], 60);
    fixture.publish_segments(&[0], 0..50);
    let (original, window_count) = (
        fixture.stream().epoch,
        fixture.stream().tracks[0].segments().len(),
    );
    for msn in 50..80 {
        if [50, 55].contains(&msn) {
            fixture.sequencer.renew_epochs(msn);
            fixture.follower = fixture.sequencer.timeline().clone();
        }
        fixture.publish_segments(&[0], msn..msn + 1);
        let parts = fixture.follower.streams().flat_map(Stream::iter_parts);
        let checksums = BTreeSet::from_iter(parts.map(|(_, part)| part.checksum.0));
        assert!(checksums.len() <= 2 * (window_count + 1), "{msn}");
        let original_track = &fixture.follower.get_stream(original).unwrap().tracks[0];
        assert!(
            original_track.first_msn().unwrap() <= fixture.stream().tracks[0].first_msn().unwrap()
        );
    }
}
