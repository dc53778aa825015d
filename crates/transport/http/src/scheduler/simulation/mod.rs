//! Runs the scheduler against seeded audiences in virtual time.

mod client;
mod world;

use std::ops::Range;
use std::time::Duration;

use self::client::{Player, Profile};
use self::world::{CAPACITY, CLIENT_BYTES_PER_S, Group, Outcome, Setup, simulate};

const SEEDS: Range<u64> = 0..3;
/// A part of audio at 128 kbit/s.
const SMALL_PART_LENGTH: usize = 5333;
const MIXED_PROFILES: &[Profile] = {
    use Profile::{Hints as H, NoHints as N, WholeSegments as W};
    &[H, H, H, H, H, N, N, N, N, W]
};

fn create_group(capacity_share: f64, arrival_s: Range<f64>) -> Group {
    Group {
        count: (capacity_share * CAPACITY as f64) as usize,
        arrival_s,
        profiles: MIXED_PROFILES,
        is_moved: false,
        jitter_share: 0.0,
        slow_link_share: 0.0,
        is_steered: false,
        is_sibling: false,
    }
}

/// The oldest and the newest half of an audience that has arrived after 12 s, and then `later_groups`.
fn create_setup(capacity_share: f64, later_groups: &[Group]) -> Setup {
    let halves = [0.0..5.0, 5.0..12.0].map(|times| create_group(capacity_share / 2.0, times));
    Setup {
        groups: [&halves, later_groups].concat(),
        duration_s: 36.0,
        ..Setup::default()
    }
}

fn use_whole_segments(mut setup: Setup) -> Setup {
    (setup.groups.iter_mut()).for_each(|group| group.profiles = &[Profile::WholeSegments]);
    setup
}

fn steer_to_spare_server(mut setup: Setup) -> Setup {
    (setup.groups.iter_mut()).for_each(|group| group.is_steered = true);
    Setup {
        has_spare_server: true,
        ..setup
    }
}

/// Simulates `setup` with every seed and each kind of slowdown, and checks the promises and then
/// `check_outcome`.
fn check_setup(setup: &Setup, check_outcome: impl Fn(&Outcome)) {
    let has_slowdown = setup.speeds.iter().any(|&(_, speed)| speed > 0.0);
    let runs = SEEDS.flat_map(|seed| [(seed, false), (seed, true)]);
    for (seed, has_quota) in runs.filter(|&(_, has_quota)| has_slowdown || !has_quota) {
        let outcome = simulate(
            &Setup {
                has_quota,
                ..setup.clone()
            },
            seed,
        );
        let counts = outcome.groups.iter().map(|players| {
            let count = |predicate: fn(&&Player) -> bool| players.iter().filter(predicate).count();
            (
                count(|player| player.has_stalled),
                count(|player| player.was_refused),
            )
        });
        println!(
            "seed={seed}, has_quota={has_quota}: (stalled, refused)={:?}, shed_count={}, admitted_counts={:?}",
            Vec::from_iter(counts),
            outcome.shed_count,
            outcome.admitted_counts
        );
        assert!(outcome.max_start_delay < Duration::from_secs(1));
        assert!(outcome.max_body_pause < Duration::from_millis(1500));
        assert!(outcome.max_trail_count <= 3);
        check_outcome(&outcome);
    }
}

fn compute_percent(players: &[Player], predicate: fn(&Player) -> bool) -> usize {
    100 * players.iter().filter(|player| predicate(player)).count() / players.len()
}

#[track_caller]
fn assert_undisturbed(groups: &[Vec<Player>]) {
    let is_undisturbed =
        |player: &Player| player.has_joined() && !player.has_stalled && !player.was_refused;
    for players in groups {
        assert_eq!(compute_percent(players, is_undisturbed), 100);
    }
}

#[track_caller]
fn assert_admitted_share(outcome: &Outcome, seconds: Range<usize>, min_capacity_share: f64) {
    let min_count = *outcome.admitted_counts[seconds].iter().min().unwrap();
    assert!(
        min_count as f64 >= min_capacity_share * CAPACITY as f64,
        "min_count={min_count}"
    );
}

#[test]
fn load_that_just_fits_disturbs_nobody() {
    let setup = create_setup(0.9, &[]);
    let spare_setup = Setup {
        has_spare_server: true,
        ..setup.clone()
    };
    for setup in [setup.clone(), spare_setup, steer_to_spare_server(setup)] {
        check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups));
    }
}

#[test]
fn pause_or_short_slowdown_of_the_host_sheds_nobody() {
    let speeds = vec![(20.0..21.0, 0.8), (25.0..25.15, 0.0), (30.0..30.3, 0.5)];
    let setup = Setup {
        speeds,
        ..create_setup(0.8, &[])
    };
    check_setup(&setup, |outcome| assert_eq!(outcome.shed_count, 0));
}

#[test]
fn loss_of_half_the_processor_sheds_only_the_newest_until_it_returns() {
    let setup = Setup {
        speeds: vec![(16.0..30.0, 0.5)],
        ..create_setup(0.8, &[])
    };
    let spare_setup = Setup {
        has_spare_server: true,
        ..setup.clone()
    };
    for setup in [setup.clone(), spare_setup, use_whole_segments(setup)] {
        check_setup(&setup, |outcome| {
            assert_undisturbed(&outcome.groups[..1]);
            assert!(outcome.shed_count > 0);
            assert_admitted_share(outcome, 18..30, 0.85 * 0.5);
            assert_admitted_share(outcome, 35..36, 0.8);
        });
    }
}

#[test]
fn steered_clients_that_do_not_fit_are_shed_before_they_are_late() {
    let setup = Setup {
        speeds: vec![(16.0..30.0, 0.5)],
        ..create_setup(0.8, &[])
    };
    check_setup(&steer_to_spare_server(setup), |outcome| {
        assert_undisturbed(&outcome.groups[..1]);
        assert!(outcome.admitted_counts[17] < 600);
    });
}

#[test]
fn new_clients_are_admitted_soon_after_the_processor_returns() {
    let later_groups = [
        create_group(0.02, 16.0..30.0),
        create_group(0.01, 32.5..35.0),
    ];
    let setup = Setup {
        speeds: vec![(16.0..30.0, 0.5)],
        ..create_setup(0.78, &later_groups)
    };
    check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups[3..]));
}

#[test]
fn surge_to_three_times_the_capacity_disturbs_no_established_client() {
    let fast_setup = create_setup(0.8, &[create_group(2.2, 16.0..18.0)]);
    let slow_setup = create_setup(0.8, &[create_group(2.2, 16.0..36.0)]);
    for setup in [
        fast_setup.clone(),
        slow_setup,
        use_whole_segments(fast_setup),
    ] {
        check_setup(&setup, |outcome| {
            assert_undisturbed(&outcome.groups[..2]);
            assert_admitted_share(outcome, 32..36, 0.85);
        });
    }
}

#[test]
fn surge_ends_in_a_steady_audience() {
    let setup = Setup {
        speed_noise: 0.1,
        ..create_setup(0.8, &[create_group(2.2, 16.0..36.0)])
    };
    check_setup(&setup, |outcome| {
        assert_undisturbed(&outcome.groups[..2]);
        assert!(outcome.shed_count < CAPACITY as u64 / 5);
        assert_admitted_share(outcome, 23..36, 0.85);
    });
}

/// A slowdown without a precedent can still stall the newest clients, so the test judges the mean of its seeds.
#[test]
fn audience_beyond_a_varying_capacity_is_refused_before_it_stalls() {
    for is_steered in [false, true] {
        let setup = Setup {
            groups: vec![Group {
                is_steered,
                ..create_group(1.25, 0.0..20.0)
            }],
            duration_s: 40.0,
            speed_noise: 0.15,
            ..Setup::default()
        };
        let outcomes = Vec::from_iter((0..8).map(|seed| simulate(&setup, seed)));
        (outcomes.iter()).for_each(|outcome| assert_admitted_share(outcome, 20..40, 0.75));
        let players = outcomes.iter().flat_map(|outcome| &outcome.groups[0]);
        let admitted = Vec::from_iter(players.filter(|player| player.has_joined()).cloned());
        assert!(compute_percent(&admitted, |player| !player.has_stalled) >= 99);
    }
}

#[test]
fn edge_that_refuses_clients_absorbs_a_slowdown_like_any_other() {
    let setup = Setup {
        speeds: vec![(24.0..25.5, 0.87)],
        duration_s: 30.0,
        ..create_setup(0.8, &[create_group(0.4, 14.0..18.0)])
    };
    check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups[..2]));
}

#[test]
fn failover_beyond_the_capacity_stalls_few_established_clients() {
    let moved = Group {
        is_moved: true,
        ..create_group(0.8, 16.0..16.01)
    };
    check_setup(&create_setup(0.8, &[moved]), |outcome| {
        for players in &outcome.groups[..2] {
            assert!(compute_percent(players, |player| !player.has_stalled) >= 97);
        }
    });
}

#[test]
fn further_connection_of_an_admitted_client_is_answered_during_a_surge() {
    let siblings = Group {
        profiles: &[Profile::WholeSegments],
        is_moved: true,
        is_sibling: true,
        ..create_group(0.02, 16.5..30.0)
    };
    let setup = create_setup(0.8, &[create_group(2.2, 16.0..18.0), siblings]);
    check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups[3..]));
}

#[test]
fn clients_with_slow_links_outlast_a_pause_during_a_surge() {
    let mut setup = create_setup(0.8, &[create_group(2.2, 16.0..18.0)]);
    setup.speeds = vec![(20.0..20.3, 0.0)];
    setup.groups[0].slow_link_share = 0.2;
    check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups[..1]));
}

#[test]
fn burst_of_joins_that_fit_is_not_refused() {
    let setup = create_setup(0.6, &[create_group(0.25, 16.0..19.0)]);
    check_setup(&setup, |outcome| {
        assert_undisturbed(&outcome.groups);
        let durations = outcome.groups[2].iter().map(|player| player.join_duration);
        assert!(durations.max().flatten() < Some(Duration::from_secs(1)));
    });
}

#[test]
fn fast_ramp_to_a_load_that_fits_is_not_refused() {
    let setup = Setup {
        groups: vec![create_group(0.92, 0.0..12.0)],
        duration_s: 20.0,
        ..Setup::default()
    };
    check_setup(&setup, |outcome| {
        assert_undisturbed(&outcome.groups);
        let durations = outcome.groups[0].iter().map(|player| player.join_duration);
        assert!(durations.max().flatten() < Some(Duration::from_secs(2)));
    });
}

#[test]
fn slowdown_that_the_reserves_can_absorb_delays_no_part_too_long() {
    let mut setup = Setup {
        speeds: vec![(16.0..19.0, 0.8)],
        duration_s: 24.0,
        ..create_setup(0.86, &[])
    };
    (setup.groups.iter_mut()).for_each(|group| group.slow_link_share = 0.1);
    check_setup(&setup, |outcome| {
        assert_undisturbed(&outcome.groups);
        assert!((outcome.groups.iter().flatten()).all(|player| player.late_part_count == 0));
    });
}

#[test]
fn slowdown_that_the_reserves_can_absorb_sends_nobody_to_a_spare_server() {
    for (capacity_share, speeds) in [(0.86, (16.0..19.0, 0.8)), (0.78, (16.0..16.8, 0.65))] {
        let setup = Setup {
            speeds: vec![speeds],
            duration_s: 24.0,
            has_spare_server: true,
            ..create_setup(capacity_share, &[])
        };
        for setup in [setup.clone(), steer_to_spare_server(setup)] {
            check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups));
        }
    }
}

#[test]
fn spare_server_stalls_no_further_client_that_cannot_move() {
    let setup = Setup {
        speeds: vec![(16.0..17.5, 0.66)],
        duration_s: 22.0,
        ..create_setup(0.85, &[])
    };
    let [alone_count, spare_count] = [false, true].map(|has_spare_server| {
        let outcomes = SEEDS.map(|seed| {
            simulate(
                &Setup {
                    has_spare_server,
                    ..setup.clone()
                },
                seed,
            )
        });
        let players = outcomes.flat_map(|outcome| outcome.groups).flatten();
        players.filter(|player| player.has_stalled).count()
    });
    assert_eq!(spare_count, alone_count);
}

#[test]
fn oldest_clients_keep_playing_when_late_turns_take_most_of_the_thread() {
    let setup = Setup {
        groups: vec![create_group(0.04, 0.0..2.0), create_group(0.76, 2.0..12.0)],
        speeds: vec![(16.0..26.0, 0.2)],
        duration_s: 26.0,
        has_quota: true,
        ..Setup::default()
    };
    for setup in [setup.clone(), use_whole_segments(setup)] {
        SEEDS.for_each(|seed| assert_undisturbed(&simulate(&setup, seed).groups[..1]));
    }
}

#[test]
fn slight_slowdown_refuses_no_client_that_fits() {
    let setup = Setup {
        speeds: vec![(16.0..30.0, 0.9)],
        ..create_setup(0.86, &[create_group(0.01, 22.0..30.0)])
    };
    check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups[2..]));
}

#[test]
fn clients_of_a_failed_server_are_admitted_at_once() {
    let moved = Group {
        is_moved: true,
        ..create_group(0.3, 16.0..16.01)
    };
    check_setup(&create_setup(0.4, &[moved]), |outcome| {
        assert_undisturbed(&outcome.groups[..2]);
        assert!(compute_percent(&outcome.groups[2], |player| !player.has_stalled) >= 99);
        assert!(outcome.groups[2].iter().all(|player| !player.was_refused));
    });
}

#[test]
fn client_of_a_failed_server_precedes_waiting_new_ones() {
    let moved = Group {
        is_moved: true,
        ..create_group(0.02, 30.0..31.0)
    };
    let setup = create_setup(0.8, &[create_group(0.4, 12.0..22.0), moved]);
    check_setup(&setup, |outcome| {
        assert!(compute_percent(&outcome.groups[2], Player::has_joined) < 60);
        assert_eq!(
            compute_percent(&outcome.groups[3], |player| !player.was_refused),
            100
        );
    });
}

#[test]
fn full_link_disturbs_no_established_client_and_keeps_its_queue_short() {
    for (is_link_rate_known, max_delay_ms) in [(true, 25), (false, 100)] {
        let setup = Setup {
            link_bytes_per_s: Some(0.25 * CAPACITY as f64 * CLIENT_BYTES_PER_S),
            is_link_rate_known,
            ..create_setup(0.2, &[create_group(0.5, 16.0..26.0)])
        };
        check_setup(&setup, |outcome| {
            assert_undisturbed(&outcome.groups[..2]);
            assert_admitted_share(outcome, 26..36, 0.85 * 0.25);
            assert!(outcome.max_link_delay < Duration::from_millis(max_delay_ms));
        });
    }
}

#[test]
fn link_that_small_responses_fill_refuses_the_excess_and_keeps_its_queue_short() {
    let setup = Setup {
        part_length: Some(SMALL_PART_LENGTH),
        link_bytes_per_s: Some(10e6),
        ..create_setup(0.3, &[create_group(0.6, 16.0..26.0)])
    };
    check_setup(&setup, |outcome| {
        for players in &outcome.groups[..2] {
            assert!(compute_percent(players, |player| !player.has_stalled) >= 98);
        }
        assert!(compute_percent(&outcome.groups[2], |player| player.was_refused) > 50);
        assert_admitted_share(outcome, 26..36, 0.4);
        assert!(outcome.max_link_delay < Duration::from_millis(100));
    });
}

#[test]
fn jitter_of_the_clients_own_paths_is_no_full_link() {
    for (part_length, capacity_share) in [(None, 0.8), (Some(SMALL_PART_LENGTH), 1.5)] {
        let mut setup = Setup {
            part_length,
            ..create_setup(capacity_share, &[])
        };
        (setup.groups.iter_mut()).for_each(|group| group.jitter_share = 1.0);
        check_setup(&setup, |outcome| assert_undisturbed(&outcome.groups));
    }
}
