//! Operating a running cluster: `up`, `init`, the control commands, rotation and security.

mod certificates;
mod control;
mod deployment;
mod monitoring;
mod pools;
mod protocol_version;
mod provisioning;
mod quic;
mod rotation;
mod security;
mod up;

use std::{
    fs::File,
    process::{Command, Output},
};

use livetier_cluster::testing::wait_until;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_livetier");

/// Returns the status of the response to `request`, or 0 if there is none.
async fn fetch_status_code(request: RequestBuilder) -> u16 {
    request
        .send()
        .await
        .map_or(0, |response| response.status().as_u16())
}

/// Creates `stream` at the origin `url` and returns the response's status.
async fn create_stream(client: &Client, url: &str, stream: &str, token: &str) -> u16 {
    let track = json!({"name": "a0", "kind": "audio", "bandwidth": 128_000, "codecs": "mp4a.40.2"});
    let definition = json!({"target_duration_s": 2, "part_target_s": 0.334, "window_s": 7200, "tracks": [track]});
    fetch_status_code(
        client
            .put(format!("{url}/v1/streams/{stream}"))
            .bearer_auth(token)
            .json(&definition),
    )
    .await
}

async fn wait_until_playable(client: &Client, edge_url: &str, stream: &str) {
    let url = format!("{edge_url}/live/{stream}/master.m3u8");
    wait_until(&format!("{url} is served"), async || {
        fetch_status_code(client.get(&url)).await == 200
    })
    .await;
}

/// Asserts that a command succeeded, and parses its output.
fn parse_output(output: Output) -> Value {
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn failing_standard_error_does_not_change_the_exit_status() {
    let mut command = Command::new(PROGRAM);
    command.args([
        "archive",
        "final",
        "--output",
        "unused",
        "--config",
        "/dev/null/absent",
    ]);
    let status = command.stderr(File::create("/dev/full").unwrap()).status();
    assert_eq!(status.unwrap().code(), Some(2));
}

fn assert_usage_error(output: Output, expected: &str) {
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(expected),
        "{output:?}"
    );
}
