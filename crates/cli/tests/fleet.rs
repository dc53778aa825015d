//! `livetier fleet` as a command.

use std::process::Stdio;

use livetier_cluster::Topology;
use livetier_cluster::testing::{TEST_TIMEOUT, TestCluster, wait_until};
use livetier_history::History;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_livetier");

#[tokio::test]
async fn terminated_shards_leave_histories_that_merge() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 2)).await;
    let _publisher = cluster.spawn_command(&["publish", "--stream=final", "--size-scale=0.02"]);
    let url = format!(
        "{}/live/final/master.m3u8",
        cluster.node("edge-1").http_url().unwrap()
    );
    wait_until("the stream exists", async || {
        cluster
            .client()
            .get(&url)
            .send()
            .await
            .is_ok_and(|response| response.status() == 200)
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    let audience = "\u{feff}duration_s = 600\r\n[[groups]]\r\nviewers = 12\r\nsteering = true\r\ncmcd = true\r\ndvr_share = 1\r\n";
    std::fs::write(directory.path().join("audience.toml"), audience).unwrap();

    let play_shard = async |shard: &str| {
        let mut fleet = Command::new(PROGRAM)
            .args([
                "fleet",
                &url,
                "--audience=audience.toml",
                "--output-dir=.",
                "--promises-only",
                "--json",
                shard,
            ])
            .current_dir(directory.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut progress = BufReader::new(fleet.stderr.take().unwrap()).lines();
        while !progress
            .next_line()
            .await
            .unwrap()
            .expect("the fleet ended early")
            .contains(": 6 viewers")
        {}
        let signal_command = format!("kill -TERM {}", fleet.id().unwrap());
        Command::new("sh")
            .args(["-c", &signal_command])
            .status()
            .await
            .unwrap();
        let output = fleet.wait_with_output().await.unwrap();
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let verdict = (output.status.code(), report["verdict"].as_str());
        assert!(
            matches!(verdict, (Some(0), Some("passed")) | (Some(3), Some("void"))),
            "{report:#}"
        );
    };
    let shards = futures::future::join(play_shard("--shard=0/2"), play_shard("--shard=1/2"));
    tokio::time::timeout(TEST_TIMEOUT, shards).await.unwrap();

    let history = History::read_directory(directory.path()).unwrap();
    assert_eq!(
        (
            history.workers.len(),
            history.merge_cohorts(|_| true).joined_viewers
        ),
        (2, 12)
    );
}

#[tokio::test]
async fn usage_and_setup_errors_name_their_cause() {
    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!(
        "http://{}/live/final/master.m3u8",
        silent_server.local_addr().unwrap()
    );
    let cases = [
        ("--viewers=0", "viewers must be between 1"),
        ("--viewers=900000000", "open files"),
        (
            "--set=rewind_share=2",
            "rewind_share must be between 0 and 1, not 2",
        ),
        ("--set=rewind=1", "unknown field `rewind`"),
        ("--shard=2/2", "from 0 to N - 1"),
        ("--start-at=5", "already over"),
        ("--ca-certificate=missing.pem", "missing.pem"),
        ("--duration=600", "cannot play the stream"),
    ];
    for (option, expected_text) in cases {
        let output = Command::new(PROGRAM)
            .args(["fleet", &url, option])
            .output()
            .await
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && message.contains(expected_text),
            "{option}: {message}"
        );
    }
}

#[tokio::test]
async fn audience_file_has_a_setup_timeout() {
    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/master.m3u8", silent_server.local_addr().unwrap());
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "duration_s = 600\n[[groups]]\nviewers = 1\n").unwrap();
    let output = Command::new(PROGRAM)
        .args(["fleet", &url, "--audience"])
        .arg(file.path())
        .kill_on_drop(true)
        .output();
    let output = tokio::time::timeout(TEST_TIMEOUT, output).await.unwrap();
    assert_eq!(output.unwrap().status.code(), Some(2));
}
