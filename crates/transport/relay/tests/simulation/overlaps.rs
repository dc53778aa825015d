//! Fixed schedules in which a fault that probes do not show overlaps another fault.

use std::ops::Range;

use crate::{
    schedule::{Audience, Fault, FaultKind, FaultKind::*, Schedule},
    world::World,
};

#[test]
fn edge_leaves_a_region_whose_last_shield_is_slow_in_time() {
    check_faults(80, &[(RateCap, 3, 2950..5433), (Kill, 4, 2625..4676)]);
}

#[test]
fn shield_asks_a_remote_peer_in_time_when_its_origin_is_slow() {
    check_faults(
        80,
        &[(RateCap, 1, 3064..5232), (CutFromOrigins, 3, 2578..5127)],
    );
}

#[test]
fn shield_asks_a_second_origin_in_time_when_its_peers_wait_for_the_same_slow_one() {
    check_faults(
        2,
        &[
            (Kill, 0, 2000..3000),
            (Kill, 1, 2000..3000),
            (RateCap, 2, 3100..6500),
        ],
    );
}

#[test]
fn corrupt_parts_of_all_tracks_are_fetched_again_at_once() {
    check_faults(
        80,
        &[
            (Corrupt, 4, 2844..3536),
            (DropOutbound, 3, 2901..5335),
            (DropInbound, 5, 3277..5713),
        ],
    );
}

/// Runs `faults`, each with its node and its interval, with several seeds for the jitter.
fn check_faults(remote_delay_ms: u64, faults: &[(FaultKind, usize, Range<u64>)]) {
    let build_fault = |(kind, node, interval_ms)| Fault {
        kind,
        nodes: node..node + 1,
        interval_ms,
    };
    for seed in 0..10 {
        let schedule = Schedule {
            remote_delay_ms,
            faults: faults.iter().cloned().map(build_fault).collect(),
            audience: Audience::Steady,
            ..Schedule::draw(seed, 0)
        };
        let outcome = World::new(schedule, None).run_to_end();
        assert_eq!(outcome.violations, [], "seed {seed}");
    }
}
