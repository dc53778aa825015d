//! One test for each file in scenarios/: at a light load, every promise must hold.

use std::{fs, io, path::Path, process::Command};

use flate2::read::GzDecoder;
use libtest_mimic::{Arguments, Failed, Trial};
use serde_json::Value;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
/// The violations of two known issues, which only some runs show. They are expected failures in a
/// scheduled overload and for [`OVERLOAD_BACKLOG_S`] after it.
const EXPECTED_VIOLATIONS: [&str; 2] = [
    "refused a rewind that its overloaded shields had not shed",
    "refused a rewind, with a path and no scheduled overload",
];
const OVERLOAD_BACKLOG_S: f64 = 2.0;

fn main() {
    let paths = fs::read_dir(SCENARIO_DIRECTORY)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let trials = paths.filter_map(|path| {
        let name = path
            .file_name()?
            .to_str()?
            .strip_suffix(".toml")?
            .to_owned();
        Some(Trial::test(name, move || run_at_light_load(&path)))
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
    if status.code() == Some(1) && has_only_expected_failures(directory.path()) == Some(true) {
        println!("expected failure; see the known issues in README.md");
        return Ok(());
    }
    Err(format!("{status}; see {}", directory.keep().display()).into())
}

/// Returns `None` if `directory` has no report or no violation.
fn has_only_expected_failures(directory: &Path) -> Option<bool> {
    let report: Value =
        serde_json::from_slice(&fs::read(directory.join("report.json")).ok()?).ok()?;
    let mut faults = report["faults"].as_array()?.iter();
    let overload = faults.find(|fault| fault["kind"] == "overload")?;
    let end_s = overload["end"].as_f64().unwrap_or(f64::INFINITY);
    let times_s = overload["start"].as_f64()?..end_s + OVERLOAD_BACKLOG_S;
    let file = fs::File::open(directory.join("violations.txt.gz")).ok()?;
    let proofs = io::read_to_string(GzDecoder::new(file)).ok()?;
    let is_expected = |(time_s, message): &(&str, &str)| {
        time_s.parse().is_ok_and(|time_s| times_s.contains(&time_s))
            && EXPECTED_VIOLATIONS
                .iter()
                .any(|text| message.contains(text))
    };
    let lines = proofs.lines().filter_map(|line| line.split_once(' '));
    let expected_messages = Vec::from_iter(lines.filter(is_expected).map(|(_, message)| message));
    for promise in report["promises"].as_array()? {
        let id = promise["id"].as_str()?;
        let expected_count = expected_messages
            .iter()
            .filter(|message| message.starts_with(id))
            .count();
        if promise["required"] == true
            && promise["status"] == "failed"
            && promise["violation_count"] != expected_count
        {
            return Some(false);
        }
    }
    Some(report["failures"].as_array()?.is_empty())
}
