use livetier_checker::{
    observation::{Priority, Traffic, TransferOutcome},
    run::FaultKind,
    selector::Selector,
};
use livetier_history::Predicate::*;

use crate::fixture::*;

#[test]
fn second_origin_fetch_needs_a_restart_or_an_interrupted_transfer() {
    let cases = [
        (FaultKind::Evict, "shield-1", [3000, 3000], &[P5a][..]),
        (FaultKind::Pause, "shield-1", [3000, 4000], &[P5a]),
        (FaultKind::Kill, "shield-1", [3000, 4000], &[]),
        (FaultKind::Kill, "origin-1", [1015, 4000], &[]),
        (FaultKind::Kill, "origin-3", [1015, 4000], &[P5a]),
    ];
    for (kind, target, times_ms, expected) in cases {
        let mut fixture = Fixture::new();
        fixture.add_transfer("shield-1", "origin-1", [700, 1010, 1020]);
        fixture.add_transfer("shield-1", "origin-2", [8000, 8010, 8020]);
        fixture.add_fault(kind, target, times_ms);
        fixture.assert_broken(expected);
    }
}

#[test]
fn packet_loss_allows_no_second_fetch() {
    let mut fixture = Fixture::new();
    fixture.add_transfer("shield-1", "origin-1", [700, 1010, 1500]);
    fixture.add_transfer("shield-1", "origin-2", [8000, 8010, 8020]);
    fixture.add_fault(FaultKind::Loss, "shield-1", [0, 9000]);
    fixture.assert_broken(&[P5a]);
}

#[test]
fn opaque_links_limit_the_bytes_of_each_shield_from_all_origins() {
    const PART_LENGTH: u32 = 1_000_000;
    for (second_client, percent, expected) in [
        ("shield-1", 9, &[][..]),
        ("shield-1", 15, &[P5a]),
        ("shield-2", 100, &[]),
    ] {
        let mut fixture = Fixture::new();
        for upload in &mut fixture.uploads {
            upload.length = PART_LENGTH;
        }
        let media_bytes = fixture.uploads.len() as u64 * u64::from(PART_LENGTH);
        for (client, server, total_bytes) in [
            ("shield-1", "origin-1", media_bytes),
            (second_client, "origin-2", media_bytes * percent / 100),
        ] {
            fixture.evidence.traffic.push(Traffic {
                client: client.into(),
                server: server.into(),
                total_bytes,
                is_opaque: true,
                ..Traffic::default()
            });
        }
        fixture.assert_broken(expected);
    }
}

#[test]
fn request_that_a_drop_held_back_allows_a_retry() {
    for (arrival_ms, expected) in [(4500, &[][..]), (5100, &[P5a])] {
        let mut fixture = Fixture::new();
        fixture.cut_link("shield-1", "origins", [3000, 4000]);
        for origin in ["origin-1", "origin-2"] {
            fixture
                .add_transfer("shield-1", origin, [arrival_ms; 3])
                .connection_us = to_time_us(0);
        }
        fixture.assert_broken(expected);
    }
}

#[test]
fn queueing_counts_from_the_acknowledgement() {
    for (first_byte_ms, expected) in [(1009 + 1500, &[][..]), (1009 + 1501, &[P5b])] {
        let mut fixture = Fixture::new();
        fixture.add_transfer("edge-1", "shield-1", [0, first_byte_ms, first_byte_ms]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn shedding_is_a_503_with_retry_after_in_an_overload() {
    let mut fixture = Fixture::new();
    fixture.add_refusal();
    fixture.assert_broken(&[P5b]);
    fixture.add_fault(FaultKind::Overload, "shield-1", [4000, 6000]);
    fixture.assert_broken(&[]);
    fixture.evidence.transfers[0].has_retry_after = false;
    fixture.assert_broken(&[P5b]);
    let transfer = &mut fixture.evidence.transfers[0];
    (transfer.status, transfer.outcome) = (None, TransferOutcome::ServerReset);
    fixture.assert_broken(&[P5b]);
}

#[test]
fn fetch_held_through_a_loss_of_quorum_may_be_refused_until_its_part_can_arrive() {
    for (origins, ack_ms, expected) in [
        ("origin-1, origin-2", 4950, &[][..]),
        ("origin-1, origin-2", 4949, &[P5b]),
        ("origin-1", 4950, &[P5b]),
    ] {
        let mut fixture = Fixture::new();
        fixture.uploads[14].reply_us = Some(to_time_us(ack_ms));
        let transfer = fixture.add_refusal();
        (transfer.part.index, transfer.arrival_us) = (14, to_time_us(4000));
        fixture.add_fault(FaultKind::Pause, origins, [4600, 4900]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn rewinds_are_shed_before_live_requests() {
    for (priority, expected) in [(Priority::Rewind, &[][..]), (Priority::Live, &[P5b])] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::Overload, "shield-1", [4000, 6000]);
        fixture.add_refusal().priority = priority;
        for time_ms in [4900, 5100] {
            fixture
                .add_transfer("edge-2", "shield-1", [time_ms; 3])
                .priority = Priority::Rewind;
        }
        fixture.assert_broken(expected);
    }
}

#[test]
fn body_must_keep_making_progress() {
    let mut fixture = Fixture::new();
    fixture
        .add_transfer("edge-1", "shield-1", [2000, 2000, 4000])
        .longest_pause_us = 1_600_000;
    fixture.assert_broken(&[P5b]);
}

#[test]
fn edge_may_hedge_under_a_fault_but_not_after_an_eviction() {
    for (kind, expected) in [(FaultKind::SlowDisk, &[][..]), (FaultKind::Evict, &[D1])] {
        let mut fixture = Fixture::new();
        fixture.add_transfer("edge-1", "shield-1", [2000, 2000, 2150]);
        fixture.add_transfer("edge-1", "shield-2", [2010, 2010, 2150]);
        fixture.add_fault(kind, "shield-1", [1900, 2000]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn shield_may_refuse_a_peer_only_without_a_direct_path_to_the_part() {
    let cases = [
        (FaultKind::Drop, "origins", 4010, "shield-2", &[][..]),
        (FaultKind::Drop, "origins", 3990, "shield-2", &[P5b]),
        (FaultKind::Drop, "origins", 6000, "edge-1", &[P5b]),
        (
            FaultKind::Drop,
            "origin-1, origin-2",
            6000,
            "shield-2",
            &[P5b],
        ),
        (FaultKind::FullDisk, "", 1100, "shield-2", &[]),
        (FaultKind::FullDisk, "", 900, "shield-2", &[P5b]),
        (FaultKind::FullDisk, "", 1100, "edge-1", &[P5b]),
    ];
    for (kind, peers, end_ms, client, expected) in cases {
        let mut fixture = Fixture::new();
        fixture.add_refusal().client = client.into();
        fixture.add_fault(kind, "shield-1", [500, end_ms]).peers = Selector::new(peers);
        fixture.assert_broken(expected);
    }
}

#[test]
fn complete_fetch_allows_another_only_if_a_fault_delayed_it() {
    let cases = [
        (FaultKind::SlowDisk, [0, 9000], 1049, &[P5a][..]),
        (FaultKind::SlowDisk, [0, 9000], 1050, &[]),
        // The part is sent at 999 ms.
        (FaultKind::Pause, [750, 990], 1300, &[P5a]),
        (FaultKind::Pause, [750, 1290], 1300, &[]),
        (FaultKind::Pause, [1030, 3000], 1020, &[P5a]),
        (FaultKind::Kill, [1069, 3000], 1020, &[]),
        (FaultKind::Kill, [1071, 3000], 1020, &[P5a]),
    ];
    for (kind, times_ms, end_ms, expected) in cases {
        let mut fixture = Fixture::new();
        fixture.add_transfer("shield-1", "origin-1", [700, end_ms, end_ms]);
        fixture.add_transfer("shield-1", "origin-2", [9500; 3]);
        fixture.add_fault(kind, "origin-1", times_ms);
        fixture.assert_broken(expected);
    }
}

#[test]
fn slow_fetch_from_an_origin_that_lost_data_allows_another_until_it_is_ready() {
    for (ready_ms, expected) in [(3010, &[][..]), (2990, &[P5a])] {
        let mut fixture = Fixture::new();
        fixture.add_transfer("shield-1", "origin-1", [3000, 3140, 3140]);
        fixture.add_transfer("shield-1", "origin-2", [3130; 3]);
        fixture
            .add_fault(FaultKind::CorruptFile, "origin-1", [1500, 1600])
            .ready = Some(to_time_us(ready_ms) as f64 / 1e6);
        fixture.assert_broken(expected);
    }
}

#[test]
fn shield_must_not_refuse_a_request_that_arrives_after_the_overload() {
    for (end_ms, expected) in [(5001, &[][..]), (4999, &[P5b])] {
        let mut fixture = Fixture::new();
        fixture.add_refusal();
        fixture.add_fault(FaultKind::Overload, "shield-1", [4000, end_ms]);
        fixture.assert_broken(expected);
    }
}

#[test]
fn loss_of_quorum_does_not_excuse_refusing_a_stored_part_to_a_peer() {
    let mut fixture = Fixture::new();
    fixture.uploads.truncate(10);
    fixture.add_refusal().client = "shield-2".into();
    fixture.add_fault(FaultKind::Pause, "origin-1, origin-2", [4000, 6000]);
    fixture.assert_broken(&[P5b]);
}
