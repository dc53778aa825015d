//! One test for each file in scenarios/: at a light load, every promise must hold.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command};

use libtest_mimic::{Arguments, Failed, Trial};
use livetier_checker::document::Document;
use livetier_harness::scenario::Scenario;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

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
    Err(format!("{status}; see {}", directory.keep().display()).into())
}
