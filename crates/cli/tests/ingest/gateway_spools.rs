//! Requests to the origins while a gateway has confirmed media that it has not published.

use std::{fs, process::Command};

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

async fn insert_discontinuity(fixture: &Fixture) {
    wait_until("the discontinuity is committed", async || {
        let client = &fixture.ingest;
        client.get_stream(STREAM).await.is_ok()
            && (client.insert_discontinuity(STREAM, 1, None).await).is_ok()
    })
    .await;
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
async fn backlog_of_a_gateway_that_has_never_reported_is_recorded_after_the_end() {
    let fixture = Fixture::start().await;
    let definition = json!({
        "target_duration_s": 2, "part_target_s": 0.5, "window_s": 60,
        "tracks": [{ "name": "stream2", "kind": "audio", "bandwidth": 1000, "codecs": "mp4a.40.2" }],
    });
    let definition = serde_json::from_value(definition).unwrap();
    wait_until("the stream exists", async || {
        (fixture.ingest.create_stream(STREAM, &definition).await).is_ok()
    })
    .await;
    signal_two_origins(&fixture, Signal::STOP);
    let encoder = ScriptedEncoder::with_run(&fixture, GATEWAY, "late");
    let file = encoder.create_file(2, 0..2);
    assert_eq!(encoder.send_file("stream2.mp4", file.clone()).await.0, 200);
    fixture.kill_node(GATEWAY).await.unwrap();
    signal_two_origins(&fixture, Signal::CONT);
    wait_until("the stream ends", async || {
        send_action(&fixture, "end?force=true").await.0 == 200
    })
    .await;
    fixture.restart_node(GATEWAY).await;
    fixture.wait_for_empty_spool(GATEWAY, STREAM).await;
    assert!(fixture.download_recordings(STREAM, "stream2").await == [file]);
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
        .arg(directory.join("0.media"))
        .status();
    assert!(status.unwrap().success());
    fixture.start_node(GATEWAY).unwrap();
    wait_for_refused_end(&fixture, "gateway-1 may have spooled media").await;
    fixture.kill_node(GATEWAY).await.unwrap();
}

#[tokio::test]
async fn discontinuity_beside_a_backlog_loses_no_media() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    signal_two_origins(&fixture, Signal::STOP);
    encoder.send_segments(ALL_TRACKS, 2..12).await;
    signal_two_origins(&fixture, Signal::CONT);
    insert_discontinuity(&fixture).await;
    encoder.send_segments(ALL_TRACKS, 12..13).await;
    let renditions = fixture.finish_stream(STREAM).await;
    let expected = Vec::from_iter((0..13).map(|number| 2 * number));
    let discontinuities = renditions[0].list_discontinuities();
    assert_timeline(&renditions, &expected, &discontinuities[..1]);
}

#[tokio::test]
async fn discontinuity_inside_a_segment_takes_effect_at_the_next_one() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    encoder.send_parts(ALL_TRACKS, 2, 3).await;
    fixture.wait_for_position(STREAM, (2, 3)).await;
    insert_discontinuity(&fixture).await;
    encoder.send_segments(ALL_TRACKS, 2..4).await;
    let renditions = fixture.finish_stream(STREAM).await;
    assert_timeline(&renditions, &[0, 2, 4, 6], &[3]);
    assert!(renditions[0].segments[2].bytes == encoder.create_parts(0, 2).concat());
}

#[tokio::test]
async fn restarted_gateway_at_its_stream_limit_replaces_the_least_recently_used_stream() {
    let fixture = Fixture::start().await;
    let section = ScriptedEncoder::new(&fixture, GATEWAY).get_init(0);
    let upload_section = async |stream: &str| {
        let url = fixture.build_cmaf_url(GATEWAY, stream) + "/run=a/video/init.mp4";
        let request = fixture.client().put(url).body(section.clone());
        let request = request.bearer_auth(fixture.read_token(TokenScope::Ingest));
        assert_eq!(request.send().await.unwrap().status(), 200);
    };
    upload_section("template").await;
    let directory = fixture.node(GATEWAY).data_dir.join("streams");
    let clock_path = directory.join("template/cluster.clock");
    wait_until("the clock is stored", async || clock_path.exists()).await;
    fixture.kill_node(GATEWAY).await.unwrap();
    // Each of these streams has no run, and reports to the origins after a start.
    for index in 0..255 {
        let copy = directory.join(format!("unused-{index}"));
        fs::create_dir(&copy).unwrap();
        fs::copy(&clock_path, copy.join("cluster.clock")).unwrap();
    }
    signal_two_origins(&fixture, Signal::STOP);
    fixture.restart_node(GATEWAY).await;
    upload_section("new").await;
    assert!(clock_path.exists());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 256);
    signal_two_origins(&fixture, Signal::CONT);
}
