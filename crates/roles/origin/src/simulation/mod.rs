//! Three real origins in one thread, in virtual time, under seeded fault schedules.
//!
//! Only [`crate::host::Host`] and the two fsync calls are replaced, and other file calls can be
//! made to fail. The ingest handlers, the log, the peers' requests, repair, the scrub, garbage
//! collection and the files are the product's.
//!
//! A blocking job runs at one instant, so races between the threads of one store are not covered.

mod cluster;
mod copies;
mod disk;
mod error_injector;
mod io_errors;
mod network;
mod process;
mod publisher;
mod readiness;
mod requests;
mod restores;
mod schedule;
mod sites;
mod snapshots;
mod system_calls;
mod versions;

use std::{ops::Range, sync::Arc};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rayon::{iter::Either, prelude::*};
use schedule::{
    Defect, Summary, run_late_commit, run_schedule, run_schedule_across_sites,
    run_schedule_with_io_errors,
};

/// The only source of randomness in a run.
type Random = Arc<Mutex<StdRng>>;

const DEFAULT_SEEDS: Range<u64> = 0..64;
const DEFAULT_SITE_SEEDS: Range<u64> = 0..24;
const DEFAULT_IO_ERROR_SEEDS: Range<u64> = 0..16;

fn read_seeds(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("LIVETIER_SIMULATION_SEEDS") else {
        return default_seeds;
    };
    let (start, end) = text.split_once("..").expect("the format is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn seeded_schedules_lose_no_acknowledged_part() {
    let run_seed = |seed| match run_schedule(seed, None) {
        Ok(summary) => Either::Left(summary),
        Err(error) => Either::Right(format!("seed {seed}: {error}")),
    };
    let (summaries, errors): (Vec<_>, Vec<_>) = read_seeds(DEFAULT_SEEDS)
        .into_par_iter()
        .partition_map(run_seed);
    assert!(
        errors.is_empty(),
        "{} schedules failed; {}",
        errors.len(),
        errors.join("\n")
    );
    let compute_mean = |get_count: fn(&Summary) -> usize| {
        summaries.iter().map(get_count).sum::<usize>() / summaries.len()
    };
    let part_count = compute_mean(|summary| summary.part_count);
    let loss_count = compute_mean(|summary| summary.loss_count);
    println!("a schedule has {part_count} parts and {loss_count} disk losses on average");
    assert!(part_count > 0 && loss_count > 0);
}

#[test]
fn seeded_schedules_with_io_errors_lose_no_acknowledged_part() {
    let run_seed = |seed| match run_schedule_with_io_errors(seed) {
        Ok(error_count) => Either::Left(error_count),
        Err(error) => Either::Right(format!("seed {seed}: {error}")),
    };
    let seeds = read_seeds(DEFAULT_IO_ERROR_SEEDS).into_par_iter();
    let (error_counts, failures): (Vec<_>, Vec<_>) = seeds.partition_map(run_seed);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(error_counts.iter().sum::<usize>() > 0);
}

#[test]
fn seeded_schedules_across_sites_lose_no_acknowledged_part() {
    let find_failure = |seed| {
        let error = run_schedule_across_sites(seed).err()?;
        Some(format!("seed {seed}: {error}"))
    };
    let seeds = read_seeds(DEFAULT_SITE_SEEDS).into_par_iter();
    let failures: Vec<_> = seeds.filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn seeded_late_commits_keep_their_bytes() {
    (0..8)
        .into_par_iter()
        .try_for_each(run_late_commit)
        .unwrap();
}

#[test]
fn seed_determines_the_run() {
    assert_eq!(
        run_schedule(1, None).unwrap(),
        run_schedule(1, None).unwrap()
    );
}

#[test]
fn broken_assumptions_are_detected() {
    for defect in [Defect::IneffectivePartFsync, Defect::LossOfAllPartFiles] {
        let error = run_schedule(0, Some(defect)).unwrap_err().to_string();
        assert!(error.contains("synced copies"), "{error}");
    }
}
