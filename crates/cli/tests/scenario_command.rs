//! The life cycle and the output of `livetier scenario`.

use std::{fs, path::Path};

use livetier_cluster::{Process, ProcessSpec, Signal, testing::wait_until};
use serde_json::Value;
use tokio::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_livetier");

#[tokio::test]
async fn missed_gate_fails_the_run_and_check_gives_the_same_report() {
    let directory = tempfile::tempdir().unwrap();
    let harness = start_scenario(
        directory.path(),
        "duration_s = 5\ngates.limits.joined_viewers = 1000",
    );
    let exit_code = harness.wait().await.unwrap().code();
    let output_directory = directory.path().join("output");
    let expected = read_report(&output_directory);
    let is_void = expected["verdict"] == "void";
    assert_eq!(exit_code, Some(if is_void { 3 } else { 1 }));
    let gates = expected["gates"].as_array().unwrap();
    assert!(
        gates
            .iter()
            .any(|gate| gate["metric"] == "joined_viewers" && gate["status"] == "failed")
    );
    assert!(!has_processes(directory.path()));

    fs::remove_file(output_directory.join("report.json")).unwrap();
    let output = Command::new(PROGRAM)
        .arg("check")
        .arg(&output_directory)
        .output()
        .await
        .unwrap();
    assert_eq!(output.status.code(), exit_code);
    assert_eq!(read_report(&output_directory), expected);
}

#[tokio::test]
async fn no_process_outlives_an_interrupted_or_killed_harness() {
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let keys = "duration_s = 600\nfault = [{ kind = 'pause', target = 'shield-1', at_s = 1 }]";
        let harness = start_scenario(directory.path(), keys);
        let read_log = || fs::read_to_string(directory.path().join("log")).unwrap();
        wait_until("the shield is paused", async || {
            read_log().contains("pause shield-1")
        })
        .await;
        assert!(has_processes(directory.path()));
        harness.send_signal(signal).unwrap();
        assert!(!harness.wait().await.unwrap().success());
        wait_until("every process has exited", async || {
            !has_processes(directory.path())
        })
        .await;
        if signal == Signal::INT {
            let failures = read_report(&directory.path().join("output"))["failures"].to_string();
            assert!(failures.contains("The run was interrupted."), "{failures}");
        }
    }
}

#[tokio::test]
async fn foreign_files_in_the_output_directory_are_kept() {
    let directory = tempfile::tempdir().unwrap();
    let logs = directory.path().join("output/logs");
    fs::create_dir_all(&logs).unwrap();
    let harness = start_scenario(directory.path(), "duration_s = 5");
    assert_eq!(harness.wait().await.unwrap().code(), Some(2));
    assert!(logs.exists());
}

#[tokio::test]
async fn process_that_starts_during_a_pause_is_paused() {
    let directory = tempfile::tempdir().unwrap();
    let keys = "duration_s = 6\nfault = [{ kind = 'pause', target = 'shield-1', at_s = 1, duration_s = 3 }, { kind = 'restart', target = 'shield-1', at_s = 2 }]";
    start_scenario(directory.path(), keys).wait().await.unwrap();
    let report = read_report(&directory.path().join("output"));
    let faults = report["faults"].as_array().unwrap();
    let find_fault = |kind| faults.iter().find(|fault| fault["kind"] == kind).unwrap();
    assert!(
        find_fault("restart")["ready"].as_f64() > find_fault("pause")["end"].as_f64(),
        "{faults:?}"
    );
}

/// Starts a thin scenario with the top-level `keys`. Its files are all in `directory`.
fn start_scenario(directory: &Path, keys: &str) -> Process {
    let path = directory.join("test.toml");
    fs::write(
        &path,
        format!("{keys}\nstream.size_scale = 0.01\n[[audience]]\nviewers = 4\n"),
    )
    .unwrap();
    let spec = ProcessSpec {
        program: PROGRAM.into(),
        arguments: vec![
            "scenario".into(),
            path.into(),
            "--output-dir".into(),
            directory.join("output").into(),
        ],
        log_path: directory.join("log"),
        ..ProcessSpec::default()
    };
    spec.spawn().unwrap()
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

/// Whether the command line of any process names `directory`.
fn has_processes(directory: &Path) -> bool {
    let read_command = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
    let mut commands = fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(read_command);
    commands.any(|command| command.contains(directory.to_str().unwrap()))
}
