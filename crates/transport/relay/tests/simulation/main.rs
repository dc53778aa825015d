//! Runs the real relays, admission and playback logic of 4 shields and 2 edges under a virtual
//! clock and network, with faults drawn from a seed.
//!
//! `LIVETIER_SIMULATION_SEEDS=17..18` replays a range of seeds, and `LIVETIER_SIMULATION_TRACE=1` prints every action.

mod checker;
mod edge_node;
mod long_paths;
mod network;
mod overlaps;
mod playback;
mod relay_node;
mod schedule;
mod server;
mod shedding;
mod subscriptions;
mod viewers;
mod world;

use std::{collections::BTreeMap, ops::Range};

use checker::{Outcome, Rule};
use schedule::Schedule;
use world::{Defect, World};

/// The share of the schedules that may be late because a media fault overlaps another fault: KB74 in
/// docs/known-issues.md.
const MAX_LATE_PERCENT: usize = 2;
/// The delay of a part in such a schedule. An edge refuses reloads beyond it.
const MAX_LATE_DELAY_MS: u64 = 1200;

#[test]
fn single_fault_delays_no_part_beyond_the_hold_back() {
    check_schedules(0..1200, 1);
}

#[test]
fn overlapping_faults_break_no_invariant() {
    check_schedules(10_000..10_800, 5);
}

#[test]
#[ignore = "these seeds are late despite a path: see KB74 in docs/known-issues.md"]
fn known_failures_with_overlapping_faults_pass() {
    for seed in [10_058, 10_136, 10_372, 10_420, 10_549] {
        let outcome = World::new(Schedule::draw(seed, 5), None).run_to_end();
        assert_eq!(outcome.violations, [], "seed {seed}");
    }
}

#[test]
fn corrupt_shield_does_not_spoil_the_fetches_from_other_shields() {
    for seed in [10_398, 10_030] {
        let outcome = World::new(Schedule::draw(seed, 5), None).run_to_end();
        assert_eq!(outcome.violations, [], "seed {seed}");
    }
}

#[test]
fn no_part_is_transferred_twice_without_a_fault() {
    check_schedules(20_000..20_050, 0);
}

#[test]
fn seed_replays_the_same_run() {
    let run_seed = |seed| World::new(Schedule::draw(seed, 5), None).run_to_end();
    assert_eq!(run_seed(7), run_seed(7));
    assert_ne!(run_seed(7), run_seed(8));
}

#[test]
fn injected_defects_are_detected() {
    for (defect, expected_rule) in [
        (Defect::StaleProbeAnswers, Rule::ConfirmationCoversCommits),
        (Defect::UnverifiedDiskReads, Rule::BytesAreIdentical),
        (Defect::DroppedDiskWrites, Rule::OneFetch),
        (Defect::DroppedHedges, Rule::PartIsOnTime),
        (Defect::AlteredRecords, Rule::TimelineIsAPrefix),
    ] {
        let draw_schedule = |seed| Schedule::draw(seed, 1);
        assert!(
            is_detected(defect, expected_rule, draw_schedule),
            "no schedule detects {defect:?}"
        );
    }
}

fn is_detected(
    defect: Defect,
    expected_rule: Rule,
    draw_schedule: impl Fn(u64) -> Schedule,
) -> bool {
    (0..300).any(|seed| {
        let outcome = World::new(draw_schedule(seed), Some(defect)).run_to_end();
        outcome
            .violations
            .iter()
            .any(|(rule, _)| *rule == expected_rule)
    })
}

fn check_schedules(default_seeds: Range<u64>, fault_count: usize) {
    check_drawn_schedules(default_seeds, |seed| Schedule::draw(seed, fault_count));
}

/// Also prints, for each kind of first fault, the worst delay and the ratio of bytes transferred.
fn check_drawn_schedules(default_seeds: Range<u64>, draw_schedule: impl Fn(u64) -> Schedule) {
    let (mut outcomes, mut failures) = (BTreeMap::<_, Vec<Outcome>>::new(), Vec::new());
    let (seeds, mut late_seeds) = (read_seeds().unwrap_or(default_seeds), Vec::new());
    for seed in seeds.clone() {
        let mut schedule = draw_schedule(seed);
        let mut outcome = World::new(schedule.clone(), None).run_to_end();
        if let Some(violation) = outcome.violations.first()
            && schedule.faults.len() > 1
            && outcome.max_delay_ms <= MAX_LATE_DELAY_MS
        {
            late_seeds.push(format!("{violation:?} in {schedule:?}"));
            schedule.excuses_media_faults = true;
            outcome = World::new(schedule.clone(), None).run_to_end();
        }
        failures.extend(
            outcome
                .violations
                .first()
                .map(|violation| format!("{violation:?} in {schedule:?}")),
        );
        outcomes
            .entry(schedule.faults.first().map(|fault| fault.kind))
            .or_default()
            .push(outcome);
    }
    for (kind, outcomes) in outcomes {
        let max_delay_ms = outcomes
            .iter()
            .map(|outcome| outcome.max_delay_ms)
            .max()
            .unwrap();
        let byte_ratio = outcomes
            .iter()
            .map(|outcome| outcome.live_byte_ratio)
            .sum::<f64>()
            / outcomes.len() as f64;
        println!(
            "{kind:?}: {} runs, max delay {max_delay_ms} ms, live bytes x{byte_ratio:.2}",
            outcomes.len()
        );
    }
    assert!(
        failures.is_empty(),
        "{} schedules fail:\n{}",
        failures.len(),
        failures[..failures.len().min(20)].join("\n")
    );
    assert!(
        100 * late_seeds.len() <= MAX_LATE_PERCENT * seeds.count(),
        "{} schedules are late despite a path:\n{}",
        late_seeds.len(),
        late_seeds[..late_seeds.len().min(20)].join("\n")
    );
}

fn read_seeds() -> Option<Range<u64>> {
    let text = std::env::var("LIVETIER_SIMULATION_SEEDS").ok()?;
    let (start, end) = text
        .split_once("..")
        .expect("LIVETIER_SIMULATION_SEEDS must be START..END");
    Some(start.parse().unwrap()..end.parse().unwrap())
}
