//! One seeded simulation, in virtual time, of encoders and of the real gateway core, sequencer and
//! planner. `docs/sources.md` lists the properties that it asserts.
//!
//! `LIVETIER_SIMULATION_SEEDS=START..END` selects other seeds. A single seed prints its trace.

mod encoder;
mod gateway;
mod history;
mod media;
mod origins;
mod properties;
mod random_planner;
mod report;
mod scenario;
mod scripted;
mod world;

use std::{collections::BTreeMap, ops::Range, panic::catch_unwind};

use properties::{Coverage, Scope, Violation, check_history};
use rayon::prelude::*;
use scenario::Scenario;

const DEFAULT_SEEDS: Range<u64> = 0..250;
const SEEDS_VARIABLE: &str = "LIVETIER_SIMULATION_SEEDS";
/// The number of seeds that the report lists for each kind of violation.
const MAX_LISTED_SEEDS: usize = 32;

#[test]
fn named_runs_keep_all_properties() {
    run_seeds(true, Scope::All);
}

#[test]
fn delayed_request_after_a_gateway_restart_opens_no_source() {
    for seed in [2_002_918, 2_012_114, 2_023_443] {
        let violation = run_seed(seed, true, Scope::All, false).err();
        assert_eq!(violation.map(|violation| violation.message), None, "{seed}");
    }
}

/// `journal/ingest-simulation.md` gives the cause of each.
#[test]
fn seeds_that_have_failed_with_run_names_pass() {
    for seed in [
        10_004_944, 10_013_103, 10_045_435, 10_047_448, 10_048_998, 10_098_333, 10_099_621,
        20_029_176, 30_020_671, 30_030_687, 33_005_666, 34_001_624,
    ] {
        let violation = run_seed(seed, true, Scope::All, false).err();
        assert_eq!(violation.map(|violation| violation.message), None, "{seed}");
    }
}

#[test]
fn runs_without_a_name_lose_no_confirmed_sample() {
    run_seeds(false, Scope::Retrieval);
}

#[test]
#[ignore = "fails for some seeds: see the known issues in README.md"]
fn runs_at_a_fixed_url_keep_all_properties() {
    run_seeds(false, Scope::All);
}

fn run_seeds(has_run_names: bool, scope: Scope) {
    let selection = std::env::var(SEEDS_VARIABLE).ok();
    let seeds = selection.as_deref().map_or(DEFAULT_SEEDS, parse_seeds);
    let is_traced = seeds.end - seeds.start == 1;
    let results = (seeds.clone().into_par_iter())
        .map(|seed| (seed, run_seed(seed, has_run_names, scope, is_traced)));

    let (mut coverage, mut failures) = (Coverage::default(), BTreeMap::<_, Vec<_>>::new());
    for (seed, result) in results.collect::<Vec<_>>() {
        match result {
            Ok(counts) => coverage += counts,
            Err(violation) => {
                let scenario = Scenario::generate(seed, has_run_names);
                let key = (
                    violation.kind,
                    scenario.topology,
                    scenario.has_random_planner,
                );
                let list = failures.entry(key).or_default();
                list.push((scenario.count_faults(), seed, violation.message));
            }
        }
    }
    for ((kind, topology, has_random_planner), list) in &mut failures {
        list.sort();
        let simplest = Vec::from_iter(list.iter().take(MAX_LISTED_SEEDS).map(|entry| entry.1));
        println!(
            "FAILED {kind}, {topology:?}, has_random_planner={has_random_planner}: {} seeds, simplest first {simplest:?}\n    {}",
            list.len(),
            list[0].2
        );
    }
    let failure_count: usize = failures.values().map(Vec::len).sum();
    println!("{failure_count} of the seeds {seeds:?} failed. The others checked {coverage:?}");
    if let Some(((kind, ..), list)) = failures.first_key_value() {
        panic!(
            "seed {} breaks property {kind}; set {SEEDS_VARIABLE} to it for a trace",
            list[0].1
        );
    }
    let is_covered = match scope {
        Scope::Retrieval => coverage.confirmed_samples > 0,
        Scope::All => {
            coverage.required_samples > 0 && coverage.switches > 0 && coverage.resumptions > 0
        }
    };
    assert!(is_covered || selection.is_some(), "a property had no case");
}

fn run_seed(
    seed: u64,
    has_run_names: bool,
    scope: Scope,
    is_traced: bool,
) -> Result<Coverage, Violation> {
    let run = || {
        let scenario = Scenario::generate(seed, has_run_names);
        if is_traced {
            println!("{}", scenario.describe());
        }
        check_history(
            &scenario,
            &world::run_scenario(&scenario, seed, is_traced),
            scope,
        )
    };
    catch_unwind(run).unwrap_or_else(|payload| {
        Err(Violation {
            kind: "0: panic",
            message: payload
                .downcast_ref::<String>()
                .cloned()
                .unwrap_or_default(),
        })
    })
}

fn parse_seeds(text: &str) -> Range<u64> {
    let parse_seed = |text: &str| text.parse().expect("the seeds must be SEED or START..END");
    match text.split_once("..") {
        Some((start, end)) => parse_seed(start)..parse_seed(end),
        None => parse_seed(text)..parse_seed(text) + 1,
    }
}
