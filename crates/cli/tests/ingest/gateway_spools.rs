//! Requests to the origins while a gateway has confirmed media that it has not published.

use std::{cell::Cell, fs, process::Command, time::Duration};

use livetier_cluster::{Signal, testing::wait_until};
use livetier_node::TokenScope;
use serde_json::json;

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
    gateway_faults::{assert_timeline, signal_two_origins},
};

/// Sends `POST /v1/streams/STREAM/ACTION`, and returns the status and the body.
async fn send_action(fixture: &Fixture, action: &str) -> (u16, String) {
    let url = fixture.node("origin-3").http_url().unwrap();
    let request = fixture
        .client()
        .post(format!("{url}/v1/streams/{STREAM}/{action}"));
    let request = request.bearer_auth(fixture.read_token(TokenScope::Ingest));
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

async fn wait_for_refused_end(fixture: &Fixture, cause: &str) {
    wait_until("the refusal names its cause", async || {
        let (status, body) = send_action(fixture, "end").await;
        assert_eq!(status, 503, "{body}");
        body.contains(cause)
    })
    .await;
}

#[tokio::test]
async fn end_of_a_stream_without_a_writer_needs_every_gateway() {
    let fixture = Fixture::start().await;
    let definition = json!({
        "target_duration_s": 2, "part_target_s": 0.5, "window_s": 60,
        "tracks": [{ "name": "audio", "kind": "audio", "bandwidth": 1000, "codecs": "mp4a.40.2" }],
    });
    let definition = serde_json::from_value(definition).unwrap();
    wait_until("the stream exists", async || {
        fixture
            .ingest
            .create_stream(STREAM, &definition)
            .await
            .is_ok()
    })
    .await;
    fixture.kill_node(GATEWAY).await.unwrap();
    wait_for_refused_end(&fixture, "gateway-1 may have spooled parts").await;
}

#[tokio::test]
async fn end_is_refused_while_a_gateway_loads_its_spool() {
    let fixture = Fixture::start().await;
    ScriptedEncoder::start(&fixture, GATEWAY).await;
    fixture.kill_node(GATEWAY).await.unwrap();
    // Opening a FIFO without a writer blocks.
    let directory = fixture.node(GATEWAY).data_dir.join("streams").join(STREAM);
    fs::create_dir_all(&directory).unwrap();
    let status = Command::new("mkfifo")
        .arg(directory.join("0.part"))
        .status();
    assert!(status.unwrap().success());
    fixture.start_node(GATEWAY).unwrap();
    wait_for_refused_end(&fixture, "it is starting").await;
    fixture.kill_node(GATEWAY).await.unwrap();
}

#[tokio::test]
async fn discontinuity_without_a_writer_waits_for_the_backlog() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    signal_two_origins(&fixture, Signal::STOP);
    // A backlog is paced by its arrival times.
    for number in 2..12 {
        encoder.send_segments(ALL_TRACKS, number..number + 1).await;
        tokio::time::sleep(Duration::from_millis(700)).await;
    }
    signal_two_origins(&fixture, Signal::CONT);
    wait_until("the discontinuity is committed", async || {
        let (status, body) = send_action(&fixture, "discontinuity").await;
        assert!(status == 503 || body == r#"{"next_msn":12}"#, "{body}");
        status == 200
    })
    .await;
    let expected = Vec::from_iter((0..12).map(|number| 2 * number));
    assert_timeline(&fixture.finish_stream(STREAM).await, &expected, &[]);
}

#[tokio::test]
async fn discontinuity_without_a_writer_is_refused_while_the_encoder_may_be_running() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let next_number = Cell::new(2);
    wait_until("the refusal names the encoder's input", async || {
        let number = next_number.replace(next_number.get() + 1);
        encoder.send_segments(ALL_TRACKS, number..number + 1).await;
        let (status, body) = send_action(&fixture, "discontinuity").await;
        status == 503 && body.contains("gateway-1 has received its media")
    })
    .await;
    fixture.kill_node(GATEWAY).await.unwrap();
    let (status, body) = send_action(&fixture, "discontinuity").await;
    assert_eq!(status, 503, "{body}");
}
