use livetier_checker::{observation::Priority, report::Status, run::FaultKind};
use livetier_history::{FailureKind, Listing, ObjectKey, Predicate::*, RequestClass};

use crate::fixture::*;

/// Part 14 is acknowledged at 4672 ms, so a playlist that ends at part 10 is stale from this time.
const STALE_MS: u64 = 4672 + 50;

fn wait_at_part_ten(until_ms: u64) -> Fixture {
    let mut fixture = Fixture::new();
    let waiting = &mut fixture
        .track_mut()
        .freshness
        .entry("edge-1".into())
        .or_default()
        .waiting;
    waiting
        .entry(to_position(10))
        .or_default()
        .insert(to_time_us(3400), to_time_us(until_ms), 0);
    fixture
}

#[test]
fn viewer_may_trail_by_three_parts_but_not_four() {
    wait_at_part_ten(STALE_MS - 1).assert_broken(&[]);
    wait_at_part_ten(STALE_MS).assert_broken(&[P3b]);
}

#[test]
fn only_delay_on_every_path_extends_the_limit() {
    let mut fixture = wait_at_part_ten(STALE_MS + 79);
    fixture
        .add_fault(FaultKind::Delay, "shield-1", [0, 9000])
        .delay_ms = Some(80.0);
    fixture.assert_broken(&[P3b]);
    fixture
        .add_fault(FaultKind::Delay, "edge-1", [0, 9000])
        .delay_ms = Some(80.0);
    fixture.assert_broken(&[]);
}

#[test]
fn delay_does_not_excuse_the_time_before_it() {
    let mut fixture = wait_at_part_ten(STALE_MS + 79);
    fixture
        .add_fault(FaultKind::Delay, "edge-1", [STALE_MS + 10, 9000])
        .delay_ms = Some(80.0);
    fixture.assert_broken(&[P3b]);
}

#[test]
fn refusal_between_two_excused_ones_is_reported_when_tracks_are_merged() {
    let mut fixture = Fixture::new();
    fixture.add_failure(RequestClass::Named, FailureKind::Refused, 3);
    let all_failures = &mut fixture.evidence.history.failures;
    for _ in 0..2 {
        let (mut key, mut failures) = all_failures.clone().pop_last().unwrap();
        key.track.as_mut().unwrap().index += 1;
        failures.last_sent_us += 400_000;
        failures.first_end_us += 400_000;
        failures.example.sent_us = failures.last_sent_us;
        failures.example.end_us = failures.first_end_us;
        all_failures.insert(key, failures);
    }
    fixture.add_fault(FaultKind::Kill, "shields", [4000, 4100]);
    fixture.add_fault(FaultKind::Kill, "shields", [5700, 5900]);
    fixture.assert_broken(&[P3a]);
}

#[test]
fn path_may_pass_two_shields_but_not_three() {
    let mut fixture = wait_at_part_ten(5000);
    fixture.cut_link("edge-1", "shield-2, shield-3", [3000, 6000]);
    fixture.cut_link("shield-1, shield-2", "origins", [3000, 6000]);
    fixture.assert_broken(&[P3b]);
    fixture.cut_link("shield-1", "shield-3", [3000, 6000]);
    fixture.assert_broken(&[]);
}

#[test]
fn exception_ends_one_second_after_the_path_returns() {
    for (until_ms, expected) in [(5990, &[][..]), (6010, &[P3b])] {
        let mut fixture = wait_at_part_ten(until_ms);
        fixture.add_fault(FaultKind::Pause, "shields", [3000, 5000]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn rate_cap_removes_the_path_only_below_the_rate_of_the_ladder() {
    for (mbit_per_s, expected) in [(0.02, &[][..]), (0.03, &[P3b])] {
        let mut fixture = wait_at_part_ten(5000);
        fixture
            .add_fault(FaultKind::RateCap, "edge-1", [3000, 6000])
            .mbit_per_s = Some(mbit_per_s);
        fixture.assert_broken(expected);
    }
}

#[test]
fn catch_up_burst_excuses_one_second() {
    for (until_ms, expected) in [(5990, &[][..]), (6100, &[P3b])] {
        let mut fixture = wait_at_part_ten(until_ms);
        fixture.uploads[11..=15]
            .iter_mut()
            .for_each(|upload| upload.reply_us = Some(to_time_us(5010)));
        fixture.assert_broken(expected);
    }
}

#[test]
fn edge_without_a_path_must_not_serve_a_stale_playlist() {
    let mut fixture = Fixture::new();
    let sent = &mut fixture
        .track_mut()
        .freshness
        .entry("edge-1".into())
        .or_default()
        .sent;
    sent.entry(to_position(10))
        .or_default()
        .insert(to_time_us(5000), to_time_us(5000), 0);
    fixture.add_fault(FaultKind::Kill, "shields", [3000, 9000]);
    fixture.assert_broken(&[P3b]);
}

#[test]
fn refusal_of_named_media_that_no_shield_shed_needs_a_lost_path() {
    let cases = [
        (FaultKind::Kill, "shield-1", &[P3a][..]),
        (FaultKind::Kill, "origin-1, origin-2", &[P3a]),
        (FaultKind::Kill, "shields", &[]),
        (FaultKind::Overload, "edge-2", &[P3a]),
        (FaultKind::Overload, "edge-1", &[P3a]),
        (FaultKind::Overload, "shield-1", &[P3a]),
    ];
    for (kind, target, expected) in cases {
        let mut fixture = Fixture::new();
        fixture.add_transfer("edge-1", "shield-1", [1010; 3]);
        fixture.add_failure(RequestClass::Named, FailureKind::Refused, 3);
        fixture.add_fault(kind, target, [4950, 5050]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn status_is_judged_by_the_true_live_edge() {
    let cases = [
        (
            RequestClass::BlockingReload,
            FailureKind::Status(400),
            16,
            &[P2d][..],
        ),
        (
            RequestClass::BlockingReload,
            FailureKind::Status(400),
            40,
            &[],
        ),
        (RequestClass::Hint, FailureKind::Status(404), 16, &[P2d]),
        (RequestClass::Rewind, FailureKind::Status(410), 1, &[P2d]),
        (
            RequestClass::Hint,
            FailureKind::ResetBeforeHeaders,
            16,
            &[P2d],
        ),
        (RequestClass::Hint, FailureKind::HeldTooLong, 16, &[P3b]),
    ];
    for (class, kind, index, expected) in cases {
        let mut fixture = Fixture::new();
        fixture.add_failure(class, kind, index);
        fixture.assert_broken(expected);
    }
}

#[test]
fn freshness_is_judged_after_a_part_whose_reply_was_lost() {
    for (until_ms, expected) in [(STALE_MS - 1, &[][..]), (STALE_MS, &[P3b])] {
        let mut fixture = wait_at_part_ten(until_ms);
        fixture.uploads[2].status = None;
        fixture.add_fault(FaultKind::EncoderRetry, "", [0, 20_000]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn multivariant_playlist_may_be_missing_only_for_an_unpublished_stream() {
    for (stream, expected) in [("final", &[P2d][..]), ("other", &[])] {
        let mut fixture = Fixture::new();
        fixture.add_failure(RequestClass::Multivariant, FailureKind::Status(404), 0);
        let (mut key, mut failures) = fixture.evidence.history.failures.pop_first().unwrap();
        (key.track, failures.example.url) = (None, format!("/live/{stream}/master.m3u8"));
        fixture.evidence.history.failures.insert(key, failures);
        fixture.assert_broken(expected);
    }
}

#[test]
fn rate_cap_on_viewers_is_no_excuse() {
    for mbit_per_s in [0.02, 0.03] {
        let mut fixture = wait_at_part_ten(5000);
        fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
        fixture.add_failure(RequestClass::Named, FailureKind::ResetBeforeHeaders, 3);
        fixture.cap_viewer_link(mbit_per_s);
        fixture.assert_broken(&[P2d, P3a, P3b]);
    }
}

#[test]
fn edge_with_a_path_may_fail_every_reload_for_three_parts_or_in_an_overload() {
    let cases = [
        (STALE_MS - 1, FaultKind::Kill, "shield-1", &[][..]),
        (STALE_MS, FaultKind::Kill, "shield-1", &[P3b]),
        (STALE_MS, FaultKind::Kill, "shields", &[]),
        (STALE_MS, FaultKind::Overload, "edge-1", &[]),
        (STALE_MS, FaultKind::Overload, "edge-2", &[P3b]),
    ];
    for (until_ms, kind, target, expected) in cases {
        let mut fixture = wait_at_part_ten(until_ms);
        let freshness = fixture.track_mut().freshness.get_mut("edge-1").unwrap();
        (_, freshness.failing) = freshness.waiting.pop_first().unwrap();
        fixture.add_fault(kind, target, [3000, 6000]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn overload_excuses_a_stale_viewer_only_if_that_viewer_was_refused_in_it() {
    for (was_refused, end_ms, expected) in [
        (true, 5510, &[][..]),
        (true, 5490, &[P3b]),
        (false, 5510, &[P3b]),
    ] {
        let mut fixture = wait_at_part_ten(5500);
        fixture.add_failure(RequestClass::BlockingReload, FailureKind::Refused, 11);
        fixture.add_fault(FaultKind::Overload, "edge-1", [3000, end_ms]);
        if was_refused {
            let freshness = fixture.track_mut().freshness.get_mut("edge-1").unwrap();
            freshness.refused = std::mem::take(&mut freshness.waiting);
        }
        fixture.assert_broken(expected);
    }
}

#[test]
fn edge_may_refuse_only_what_an_overloaded_shield_has_told_it_to_retry() {
    let cases = [
        (
            "edge-1",
            4000,
            Priority::Rewind,
            RequestClass::Rewind,
            &[][..],
        ),
        (
            "edge-1",
            3999,
            Priority::Rewind,
            RequestClass::Rewind,
            &[P3a],
        ),
        ("edge-1", 5010, Priority::Rewind, RequestClass::Rewind, &[]),
        (
            "edge-1",
            5011,
            Priority::Rewind,
            RequestClass::Rewind,
            &[P3a],
        ),
        (
            "edge-2",
            5000,
            Priority::Rewind,
            RequestClass::Rewind,
            &[P3a],
        ),
        (
            "edge-1",
            5000,
            Priority::Rewind,
            RequestClass::Named,
            &[P3a],
        ),
        ("edge-1", 5000, Priority::Join, RequestClass::Named, &[]),
    ];
    for (client, time_ms, priority, class, expected) in cases {
        for kind in [FailureKind::Refused, FailureKind::ResetAfterHeaders] {
            let mut fixture = Fixture::new();
            fixture.add_fault(FaultKind::Overload, "shields", [3000, 6000]);
            fixture.add_transfer("edge-1", "shield-1", [1010; 3]);
            let refusal = fixture.add_refusal();
            (refusal.client, refusal.priority) = (client.into(), priority);
            (refusal.arrival_us, refusal.end_us) = (to_time_us(time_ms), to_time_us(time_ms));
            fixture.add_failure(class, kind, 3);
            fixture.assert_broken(expected);
        }
    }
}

#[test]
fn refusal_by_an_untapped_edge_in_an_overload_leaves_p3a_not_checked() {
    let mut fixture = create_refusal_of_listed_part();
    fixture.add_fault(FaultKind::Overload, "shields", [3000, 6000]);
    let promises = fixture.build_report().promises;
    let promise = promises.iter().find(|promise| promise.id == P3a).unwrap();
    assert_eq!(promise.status, Status::NotChecked);
}

#[test]
fn edge_without_a_path_must_serve_the_media_that_it_holds() {
    for (transfer_ms, evicted_edge, expected) in [
        (2940, "edge-2", &[P3a][..]),
        (2960, "edge-2", &[]),
        (2940, "edge-1", &[]),
    ] {
        let mut fixture = create_refusal_of_listed_part();
        fixture.add_transfer("edge-1", "shield-1", [transfer_ms; 3]);
        fixture.add_fault(FaultKind::Kill, "shields", [3000, 6000]);
        fixture.add_fault(FaultKind::Evict, evicted_edge, [4000, 4000]);
        fixture.assert_broken(expected);
    }
}

fn create_refusal_of_listed_part() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_failure(RequestClass::Named, FailureKind::Refused, 3);
    let path = fixture.uploads[3].location.clone().unwrap();
    for failures in fixture.evidence.history.failures.values_mut() {
        failures.example.url = path.clone();
    }
    let objects = &mut fixture.track_mut().objects;
    let object = objects.entry(ObjectKey::Part(to_position(3))).or_default();
    object.listings.push(Listing {
        path,
        duration_us: 333_000,
        date_us: None,
        discontinuity: None,
        gap: false,
        first_named_us: to_time_us(1020),
        edge: "edge-1".into(),
    });
    fixture
}

#[test]
fn cut_viewer_link_excuses_a_wait_only_until_its_bytes_are_released() {
    for (until_ms, expected) in [(5090, &[][..]), (5110, &[P3b])] {
        let mut fixture = wait_at_part_ten(until_ms);
        fixture.add_failure(RequestClass::Named, FailureKind::SlowStart, 3);
        fixture.cut_link("edge-1", "viewers", [3000, 5000]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn cut_viewer_link_excuses_no_answer_of_the_edge() {
    let mut fixture = wait_at_part_ten(5000);
    let freshness = fixture.track_mut().freshness.get_mut("edge-1").unwrap();
    freshness.sent = std::mem::take(&mut freshness.waiting);
    fixture.add_failure(RequestClass::Named, FailureKind::Refused, 3);
    fixture.add_failure(RequestClass::Named, FailureKind::ResetBeforeHeaders, 3);
    fixture.cut_link("edge-1", "viewers", [3000, 6000]);
    fixture.assert_broken(&[P2d, P3a, P3b, D5]);
}

#[test]
fn edge_that_has_just_started_may_refuse_but_not_reset() {
    for (kind, expected) in [
        (FailureKind::Refused, &[][..]),
        (FailureKind::ResetBeforeHeaders, &[P2d]),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::Kill, "edge-1", [3000, 4500]);
        fixture.add_failure(RequestClass::Named, kind, 3);
        fixture.assert_broken(expected);
    }
}

#[test]
fn stalled_body_of_named_media_needs_a_lost_path() {
    for (kind, expected) in [(FaultKind::Overload, &[P3a][..]), (FaultKind::Kill, &[])] {
        let mut fixture = Fixture::new();
        fixture.add_failure(RequestClass::Named, FailureKind::StalledBody, 3);
        fixture.add_fault(kind, "shields", [4000, 6000]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn edge_with_a_path_refuses_no_hint_or_join_and_a_moved_viewer_for_at_most_three_seconds() {
    for (class, predicate, allowed_count) in [
        (RequestClass::Hint, P3a, 0),
        (RequestClass::NamedElsewhere, P3a, 4),
        (RequestClass::Multivariant, P3b, 0),
    ] {
        for (second_count, kind, target, expected) in [
            (allowed_count, FaultKind::Kill, "shield-1", &[][..]),
            (allowed_count + 1, FaultKind::Kill, "shield-1", &[predicate]),
            (5, FaultKind::Kill, "shields", &[]),
            (5, FaultKind::Overload, "edge-1", &[]),
        ] {
            if second_count == 0 {
                continue;
            }
            let mut fixture = Fixture::new();
            fixture.add_failure(class, FailureKind::Refused, 16);
            let all_failures = &mut fixture.evidence.history.failures;
            for _ in 1..second_count {
                let (mut key, mut failures) = all_failures.clone().pop_last().unwrap();
                key.second += 1;
                failures.example.sent_us += 1_000_000;
                failures.example.end_us += 1_000_000;
                failures.first_end_us += 1_000_000;
                failures.last_sent_us += 1_000_000;
                all_failures.insert(key, failures);
            }
            fixture.add_fault(kind, target, [4000, 10_000]);
            fixture.assert_broken(expected);
        }
    }
}

#[test]
fn reboot_of_an_origin_can_cancel_a_hint_but_a_crash_cannot() {
    for (reboot, expected) in [(true, &[][..]), (false, &[P3a])] {
        let mut fixture = Fixture::new();
        fixture.add_failure(RequestClass::Hint, FailureKind::Refused, 16);
        fixture
            .add_fault(FaultKind::Kill, "origin-1", [2000, 3000])
            .reboot = reboot;
        fixture.assert_broken(expected);
    }
}

#[test]
fn held_hint_may_be_refused_only_before_its_part_can_arrive() {
    for (index, expected) in [(10, &[P3a][..]), (20, &[])] {
        let mut fixture = Fixture::new();
        fixture.add_failure(RequestClass::Hint, FailureKind::Refused, index);
        let failures = fixture.evidence.history.failures.values_mut().next();
        let request = &mut failures.unwrap().example;
        request.sent_us = to_time_us(3000);
        request.url = fixture.uploads[index as usize].location.clone().unwrap();
        fixture.assert_broken(expected);
    }
}

#[test]
fn segment_number_has_one_media_time_in_all_video_renditions() {
    for (offset_us, expected) in [(0, &[][..]), (33_333, &[P2b])] {
        let mut fixture = Fixture::new();
        fixture.uploads[6].decode_time_us = Some(2_000_000);
        let mut other = fixture.uploads[6].clone();
        other.track = "v1".into();
        other.location = other.location.map(|path| path.replace("/v0/", "/v1/"));
        other.decode_time_us = Some(2_000_000 + offset_us);
        fixture.uploads.push(other);
        fixture.assert_broken(expected);
    }
}
