//! Fixed schedules for a region that is 160 ms from the origins.

use std::ops::Range;

use crate::{
    checker::Outcome,
    schedule::{Audience, Fault, FaultKind, ORIGINS, SHIELDS, Schedule},
    world::World,
};

/// Less than the shortest hedge delay, so only a fetch that was already held can meet it.
const MAX_UNNOTICED_DELAY_MS: u64 = 80;
const REMOTE_SHIELDS: Range<usize> = SHIELDS.start + 2..SHIELDS.end;

#[test]
fn stalled_origin_connection_delays_no_part() {
    for origin in ORIGINS {
        let outcome = run_faults(build_stalls(origin..origin + 1, 400));
        assert!(
            outcome.max_delay_ms <= MAX_UNNOTICED_DELAY_MS,
            "origin {origin}: {outcome:?}"
        );
    }
}

#[test]
fn loss_of_the_direct_path_delays_no_part() {
    let outcome = run_faults(vec![Fault {
        kind: FaultKind::CutRegionFromOrigins,
        nodes: REMOTE_SHIELDS,
        interval_ms: 3000..5000,
    }]);
    assert!(
        outcome.max_delay_ms <= MAX_UNNOTICED_DELAY_MS,
        "{outcome:?}"
    );
}

#[test]
fn edge_does_not_hedge_during_one_retransmission_to_its_shields() {
    let outcome = run_faults(build_stalls(ORIGINS.start..REMOTE_SHIELDS.start, 170));
    assert_eq!(
        outcome.edge_live_fetch_count,
        run_faults(Vec::new()).edge_live_fetch_count
    );
}

#[test]
fn slow_start_of_new_connections_causes_no_second_origin_fetch() {
    for start_ms in (200..800).step_by(50) {
        for origin in ORIGINS {
            let build_fault = |kind, nodes| Fault {
                kind,
                nodes,
                interval_ms: start_ms..start_ms + 640,
            };
            run_faults(vec![
                build_fault(FaultKind::StallMedia, ORIGINS.start..REMOTE_SHIELDS.start),
                build_fault(FaultKind::StallAnswers, origin..origin + 1),
            ]);
        }
    }
}

#[test]
fn redundant_peers_do_not_echo_urgent_probes() {
    let count_messages = |remote_delay_ms| {
        let schedule = Schedule {
            seed: 1,
            remote_delay_ms,
            faults: Vec::new(),
            audience: Audience::None,
            channel_count: 0,
            excuses_media_faults: false,
        };
        World::new(schedule, None).run_to_end().message_count
    };
    let (near_count, distant_count) = (count_messages(2), count_messages(40));
    assert!(
        distant_count < 2 * near_count,
        "{distant_count} messages against {near_count}"
    );
}

/// Stalls the media of `nodes` for `duration_ms` at every third publication.
fn build_stalls(nodes: Range<usize>, duration_ms: u64) -> Vec<Fault> {
    let build_fault = |start_ms| Fault {
        kind: FaultKind::StallMedia,
        nodes: nodes.clone(),
        interval_ms: start_ms..start_ms + duration_ms,
    };
    [2998, 3997, 4996, 5995].map(build_fault).into()
}

fn run_faults(faults: Vec<Fault>) -> Outcome {
    let schedule = Schedule {
        seed: 1,
        remote_delay_ms: 80,
        faults,
        audience: Audience::None,
        channel_count: 0,
        excuses_media_faults: false,
    };
    let outcome = World::new(schedule, None).run_to_end();
    assert_eq!(outcome.violations, []);
    outcome
}
