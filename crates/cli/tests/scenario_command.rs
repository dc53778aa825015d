//! The life cycle and the output of `livetier scenario`.

use std::{fs, path::Path};

use livetier_cluster::{Process, ProcessSpec, Signal, testing::wait_until};
use rustix::process::{Pid, kill_process};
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
        wait_for_log(directory.path(), "pause shield-1").await;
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

#[tokio::test]
async fn fleet_that_stops_before_a_fault_fails_the_run() {
    let directory = tempfile::tempdir().unwrap();
    let keys = "duration_s = 600\nfault = [{ kind = 'evict', target = 'edge-1', at_s = 1, repeat = 2, every_s = 500 }]";
    let harness = start_scenario(directory.path(), keys);
    wait_for_log(directory.path(), "evict edge-1").await;
    signal_child(&harness, "fleet", Signal::TERM);
    assert_eq!(harness.wait().await.unwrap().code(), Some(1));
    let failures = read_report(&directory.path().join("output"))["failures"].to_string();
    for expected_text in ["The fleet stopped after", "evict"] {
        assert!(failures.contains(expected_text), "{failures}");
    }
}

#[tokio::test]
async fn gateway_that_no_fault_killed_ends_the_run_with_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let keys = "duration_s = 600\nstream = { prefill_s = 0, video_kbps = [200] }\ningest.encoders = 2\nfault = [{ kind = 'evict', target = 'edge-1', at_s = 1 }]";
    let harness = spawn_harness(directory.path(), keys);
    wait_for_log(directory.path(), "evict edge-1").await;
    signal_child(&harness, "gateway-2", Signal::KILL);
    signal_child(&harness, "fleet", Signal::TERM);
    assert_eq!(harness.wait().await.unwrap().code(), Some(2));
    wait_for_log(directory.path(), "the gateway has exited").await;
}

async fn wait_for_log(directory: &Path, expected_text: &str) {
    wait_until(&format!("the log has {expected_text:?}"), async || {
        let log = fs::read_to_string(directory.join("log")).unwrap();
        log.contains(expected_text)
    })
    .await;
}

/// Sends `signal` to the child of `harness` whose command line has `argument`.
fn signal_child(harness: &Process, argument: &str, signal: Signal) {
    let threads = fs::read_dir(format!("/proc/{}/task", harness.pid())).unwrap();
    let children: String = threads
        .filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("children")).ok())
        .collect();
    let has_argument = |pid: &&str| {
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command.split('\0').any(|word| word == argument)
    };
    let pid = children.split_whitespace().find(has_argument).unwrap();
    kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).unwrap();
}

/// Starts a thin scenario with the top-level `keys`. Its files are all in `directory`.
fn start_scenario(directory: &Path, keys: &str) -> Process {
    spawn_harness(directory, &format!("{keys}\nstream.size_scale = 0.01"))
}

fn spawn_harness(directory: &Path, keys: &str) -> Process {
    let path = directory.join("test.toml");
    fs::write(&path, format!("{keys}\n[[audience]]\nviewers = 4\n")).unwrap();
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
