use livetier_history::{Delivery, Fingerprint, Listing, ObjectKey, Predicate::*};

use crate::fixture::*;

fn deliver_body(key: ObjectKey, body: Fingerprint) -> Fixture {
    let mut fixture = Fixture::new();
    let delivery = Delivery {
        body,
        count: 1,
        first_end_us: to_time_us(20_000),
        edge: "edge-1".into(),
    };
    fixture
        .track_mut()
        .objects
        .entry(key)
        .or_default()
        .deliveries
        .push(delivery);
    fixture
}

/// Lists part 3, which was sent at 999 ms.
fn list_part(edit: fn(&mut Listing)) -> Fixture {
    let mut fixture = Fixture::new();
    let mut listing = Listing {
        path: fixture.uploads[3].location.clone().unwrap(),
        duration_us: 333_000,
        date_us: None,
        discontinuity: None,
        gap: false,
        first_named_us: to_time_us(1005),
        edge: "edge-1".into(),
    };
    edit(&mut listing);
    fixture
        .track_mut()
        .objects
        .entry(ObjectKey::Part(to_position(3)))
        .or_default()
        .listings
        .push(listing);
    fixture
}

#[test]
fn segment_must_equal_all_its_parts_in_order() {
    let join_parts = |indexes: &[u64]| {
        indexes
            .iter()
            .copied()
            .map(build_body)
            .reduce(Fingerprint::concatenate)
            .unwrap()
    };
    deliver_body(ObjectKey::Segment(0), join_parts(&[0, 1, 2, 3, 4, 5])).assert_broken(&[]);
    deliver_body(ObjectKey::Segment(0), join_parts(&[0, 2, 1, 3, 4, 5])).assert_broken(&[P1a]);
    deliver_body(ObjectKey::Segment(0), join_parts(&[0, 1, 2, 3, 4])).assert_broken(&[P1a, P1b]);
}

#[test]
fn uncertain_upload_may_be_served_but_refused_or_cut_upload_may_not() {
    let mut fixture = deliver_body(ObjectKey::Part(to_position(59)), build_body(59));
    fixture.uploads[59].status = None;
    fixture.assert_broken(&[]);
    fixture.uploads[59].status = Some(409);
    fixture.assert_broken(&[P1a]);
    (fixture.uploads[59].status, fixture.uploads[59].last_byte_us) = (None, None);
    fixture.assert_broken(&[P1a]);
}

#[test]
fn repeated_upload_may_be_acknowledged_only_with_the_same_bytes() {
    let mut fixture = Fixture::new();
    fixture.uploads.push(fixture.uploads[3].clone());
    fixture.assert_broken(&[]);
    fixture.uploads[3].hash ^= 1;
    fixture.assert_broken(&[P1c]);
}

#[test]
fn listing_must_match_the_upload() {
    list_part(|_| {}).assert_broken(&[]);
    list_part(|listing| listing.gap = true).assert_broken(&[P2a]);
    list_part(|listing| listing.duration_us += 2000).assert_broken(&[P2b]);
    list_part(|listing| listing.path = listing.path.replace("p3", "p39")).assert_broken(&[P2b]);
}

#[test]
fn part_may_be_named_early_only_by_the_clock_error() {
    let mut fixture = list_part(|listing| listing.first_named_us = to_time_us(990));
    fixture.assert_broken(&[P3a]);
    fixture.evidence.run.clock_error_ms = 10.0;
    fixture.assert_broken(&[]);
    fixture
        .track_mut()
        .first_reported_us
        .insert(to_position(4), to_time_us(1100));
    fixture.assert_broken(&[P3a]);
}

#[test]
fn playlist_may_end_only_after_the_last_acknowledged_part() {
    for (next_index, expected) in [(59, &[P2c][..]), (60, &[])] {
        let mut fixture = Fixture::new();
        fixture
            .track_mut()
            .first_ended_us
            .insert(to_position(next_index), to_time_us(20_000));
        fixture.assert_broken(expected);
    }
}

#[test]
fn rendition_report_may_name_a_gap_but_no_segment_beyond_the_record() {
    for (index, expected) in [(6, &[][..]), (600, &[P3a])] {
        let mut fixture = Fixture::new();
        fixture.uploads.drain(6..12);
        fixture
            .track_mut()
            .first_reported_us
            .insert(to_position(index), to_time_us(3900));
        fixture.assert_broken(expected);
    }
}
