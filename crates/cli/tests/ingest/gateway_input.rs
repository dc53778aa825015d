//! Input that a gateway must refuse, and how an operator learns of it.

use livetier_node::TokenScope;

use crate::{
    encoder::{ALL_TRACKS, STREAM, ScriptedEncoder},
    fixture::{Fixture, GATEWAY},
};

#[tokio::test]
async fn invalid_input_is_refused_with_its_cause_and_harms_no_stream() {
    let fixture = Fixture::start().await;
    let encoder = ScriptedEncoder::start(&fixture, GATEWAY).await;
    let part = encoder.create_parts(0, 2).remove(0);
    let long_path = "x".repeat(65);
    let cases: [(&str, &[u8], u16, &str); 6] = [
        (
            "video.ts",
            b"\x47\x40\x11\x10\x00\x42\xf0\x25",
            400,
            "not fragmented MP4",
        ),
        ("chunk-stream0-00003.m4s", &part[..200], 400, "ends inside"),
        (
            "chunk-stream0-00003.m4s",
            b"\x7f\0\0\0moof",
            413,
            "16777216 bytes",
        ),
        (
            "chunk-stream9-00003.m4s",
            &part,
            412,
            "no initialization section",
        ),
        ("init-stream0.m4s", b"\0\0\0\x08moov", 400, "0 tracks"),
        (&long_path, &encoder.get_init(0), 400, "1 to 64"),
    ];
    for (path, body, expected_status, expected_message) in cases {
        let (status, message) = encoder.send_file(path, body.into()).await;
        assert!(
            status == expected_status && message.contains(expected_message),
            "{path}: {status} {message}"
        );
        fixture.wait_for_error(STREAM, expected_message).await;
    }
    let request = fixture
        .client()
        .put(fixture.build_cmaf_url(GATEWAY, "..%2Fx/init.mp4"));
    let response = request
        .bearer_auth(fixture.read_token(TokenScope::Ingest))
        .send()
        .await
        .unwrap();
    assert_eq!(response.status(), 400);

    encoder
        .send_file("extra.mp4", [&encoder.get_init(0), &part[..]].concat())
        .await;
    fixture
        .wait_for_error(STREAM, "not among the stream's first tracks")
        .await;

    encoder.send_segments(ALL_TRACKS, 2..3).await;
    for rendition in fixture.finish_stream(STREAM).await {
        assert_eq!(
            (
                rendition.list_start_times(),
                rendition.list_discontinuities()
            ),
            (vec![0, 2, 4], vec![])
        );
    }
}

#[tokio::test]
async fn wrong_token_shows_in_the_status_the_metrics_and_the_log() {
    let fixture = Fixture::start().await;
    let url = fixture.build_cmaf_url(GATEWAY, STREAM) + "/manifest.mpd";
    let response = fixture
        .client()
        .put(url)
        .basic_auth("encoder", Some("mistyped-secret"))
        .send()
        .await
        .unwrap();
    assert_eq!(response.status(), 401);
    fixture.wait_for_error(STREAM, "token").await;
    let series = "livetier_gateway_failures_total{reason=\"invalid_token\"";
    assert_eq!(fixture.sum_metric(GATEWAY, series).await, 1.0);
    let spec = fixture.spec(GATEWAY).unwrap();
    livetier_cluster::testing::wait_until("the log has the failure", async || {
        spec.read_log_tail().contains("invalid_token")
    })
    .await;
    assert!(!spec.read_log_tail().contains("mistyped-secret"));
}
