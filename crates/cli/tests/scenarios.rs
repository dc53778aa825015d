//! One test for each file in scenarios/: at a light load, every promise must hold.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, process::Command};

use flate2::read::GzDecoder;
use libtest_mimic::{Arguments, Failed, Trial};
use livetier_checker::document::Document;
use livetier_harness::scenario::Scenario;
use serde_json::Value;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
/// The violations of two known issues, which only some runs show. In the scenarios with this prefix,
/// they are expected failures during the overload and for [`OVERLOAD_BACKLOG_S`] after it.
const EXPECTED_FAILURE_PREFIX: &str = "shield-overload";
const EXPECTED_VIOLATIONS: [&str; 2] = [
    "refused a rewind that its overloaded shields had not shed",
    "refused a rewind, with a path and no scheduled overload",
];
const OVERLOAD_BACKLOG_S: f64 = 2.0;
/// A stall of the machine voids these, but a predicate's status cannot say so beside an expected failure.
const MISSED_TIME_LIMITS: [&str; 4] = ["took over 1 s", " 1.5 s", "refused", "shed a live request"];
/// A request that a stall of the machine has delayed ends within this time after it.
const STALL_BACKLOG_S: f64 = 2.5;

fn main() {
    let is_root = fs::metadata("/proc/self").unwrap().uid() == 0;
    let paths = fs::read_dir(SCENARIO_DIRECTORY)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let trials = paths.filter_map(|path| {
        let name = path
            .file_name()?
            .to_str()?
            .strip_suffix(".toml")?
            .to_owned();
        let needs_root = Scenario::load(&path).unwrap().topology.packets.is_some();
        let trial = Trial::test(name, move || run_at_light_load(&path));
        Some(trial.with_ignored_flag(needs_root && !is_root))
    });
    // cargo-nextest runs several of these processes, as the cores allow.
    let arguments = Arguments {
        test_threads: Some(1),
        ..Arguments::from_args()
    };
    libtest_mimic::run(&arguments, trials.collect()).exit();
}

/// Keeps the output directory of a failed run.
fn run_at_light_load(path: &Path) -> Result<(), Failed> {
    let directory = tempfile::tempdir()?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_livetier"));
    command
        .arg("scenario")
        .arg(path)
        .args(["--light", "--output-dir"])
        .arg(directory.path());
    let status = command.status()?;
    // A void run has no wrong answer, and only missed time limits while the machine fell behind.
    if matches!(status.code(), Some(0 | 3)) {
        return Ok(());
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if status.code() == Some(1)
        && name.starts_with(EXPECTED_FAILURE_PREFIX)
        && has_only_expected_failures(directory.path()) == Some(true)
    {
        println!("expected failure; see the known issues in README.md");
        return Ok(());
    }
    Err(format!("{status}; see {}", directory.keep().display()).into())
}

/// Returns `None` if `directory` has no report or no violation.
fn has_only_expected_failures(directory: &Path) -> Option<bool> {
    let report: Value =
        serde_json::from_slice(&fs::read(directory.join("report.json")).ok()?).ok()?;
    let file = fs::File::open(directory.join("violations.txt.gz")).ok()?;
    let proofs = io::read_to_string(GzDecoder::new(file)).ok()?;
    let is_during = |kind: &str, backlog_s: f64, time_s: f64| {
        let mut faults = report["faults"].as_array().into_iter().flatten();
        faults.any(|fault| {
            fault["kind"] == kind
                && fault["start"].as_f64() <= Some(time_s)
                && fault["end"]
                    .as_f64()
                    .is_none_or(|end_s| time_s < end_s + backlog_s)
        })
    };
    let is_expected = |&(time_s, message): &(f64, &str)| {
        is_during("overload", OVERLOAD_BACKLOG_S, time_s)
            && EXPECTED_VIOLATIONS
                .iter()
                .any(|text| message.contains(text))
    };
    let is_void = |&(time_s, message): &(f64, &str)| {
        is_during("host-stall", STALL_BACKLOG_S, time_s)
            && MISSED_TIME_LIMITS.iter().any(|text| message.contains(text))
    };
    let promises = report["promises"].as_array()?.iter();
    for promise in
        promises.filter(|promise| promise["required"] == true && promise["status"] == "failed")
    {
        let id = promise["id"].as_str()?;
        let violations = Vec::from_iter(proofs.lines().filter_map(|line| {
            let (time_s, message) = line.split_once(' ')?;
            message
                .starts_with(id)
                .then_some((time_s.parse().ok()?, message))
        }));
        if !violations.iter().any(is_expected)
            || !violations
                .iter()
                .all(|violation| is_expected(violation) || is_void(violation))
        {
            return Some(false);
        }
    }
    Some(report["failures"].as_array()?.is_empty())
}
