//! What an edge reports about its errors and its viewers.

use livetier_cluster::testing::wait_until;
use livetier_edge::PlaybackKeys;
use livetier_relay::testing::build_definition;
use reqwest::Version;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::fixture::{PART_LENGTH, PROTECTED_STREAM, TestEdge, create_client, send_request};

test_both_versions!(
    unsatisfiable_range_has_a_cause_and_a_counter,
    usage_counts_for_its_stream_and_viewer
);

async fn wait_until_counted(edge: &TestEdge, reason: &str) {
    let expected = format!("edge_refusals_total{{reason=\"{reason}\"}} 1\n");
    wait_until(&expected, async || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &edge.context.lock_registry())
            .unwrap();
        text.contains(&expected)
    })
    .await;
}

async fn wait_for_viewer_count(edge: &TestEdge, expected: u64) {
    wait_until(&format!("viewers={expected}"), async || {
        edge.context.collect_status().viewers == Some(expected)
    })
    .await;
}

async fn unsatisfiable_range_has_a_cause_and_a_counter(version: Version) {
    let edge = TestEdge::start(version, 6).await;
    let response = send_request(edge.build_request("p0.m4s").header("range", "bytes=9000-")).await;
    assert_eq!(response.status(), 416);
    assert_eq!(
        response.text().await.unwrap(),
        "Range selects no byte of the file\n"
    );
    wait_until_counted(&edge, "range_not_satisfiable").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parser_errors_have_a_cause_and_a_counter() {
    let edge = TestEdge::start(Version::HTTP_11, 6).await;
    let long_path = "a".repeat(32 * 1024 - "GET /".len());
    for (suffix, cause, reason) in [
        (
            "é HTTP/1.1\r\nHost: a\r\n\r\n",
            "malformed",
            "malformed_request",
        ),
        (&long_path, "32 KiB", "head_too_large"),
    ] {
        let address = edge
            .origin
            .trim_start_matches("http://")
            .rsplit_once(':')
            .unwrap();
        let mut socket = TcpStream::connect(format!("127.0.0.1:{}", address.1))
            .await
            .unwrap();
        socket
            .write_all(format!("GET /{suffix}").as_bytes())
            .await
            .unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.contains(cause), "{response}");
        wait_until_counted(&edge, reason).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn player_that_closes_each_connection_is_a_viewer_until_it_stops() {
    let edge = TestEdge::start(Version::HTTP_11, 6).await;
    wait_until("viewers=3", async || {
        for session in ["a", "b", "c"] {
            let request = edge.build_request(&format!("p0.m4s?CMCD=sid%3D%22{session}%22"));
            let response = send_request(request.header("connection", "close")).await;
            response.bytes().await.unwrap();
        }
        edge.context.collect_status().viewers == Some(3)
    })
    .await;
    wait_for_viewer_count(&edge, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn http1_player_with_four_connections_is_one_viewer() {
    let edge = TestEdge::start(Version::HTTP_11, 6).await;
    let clients = [(); 4].map(|()| create_client(&edge.context));
    let mut has_opened_all = false;
    wait_until("viewers=1", async || {
        let status = edge.context.collect_status();
        let is_counted_once = has_opened_all && status.viewers == Some(1);
        has_opened_all = status.requests >= 8;
        for client in &clients {
            let response = send_request(client.get(edge.format_url("p0.m4s"))).await;
            response.bytes().await.unwrap();
        }
        is_counted_once
    })
    .await;
    drop(clients);
    wait_for_viewer_count(&edge, 0).await;
}

/// One connection changes its stream and its token, as that of a proxy does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_requests_of_a_connection_do_not_take_the_bytes_of_an_open_response() {
    let edge = TestEdge::start(Version::HTTP_2, 6).await;
    let epoch = (edge.upstream).create_stream("other", build_definition(1));
    (edge.upstream).publish_next_part("other", "v0", "first".into());
    edge.fetch_text(&format!("/live/other/{epoch}/v0/p0.m4s"))
        .await;
    // This also requests a stream that does not exist.
    let held = edge
        .hold_request(&format!("/live/other/{epoch}/v0/p1.m4s"))
        .await;
    edge.fetch_text("live.m3u8").await;
    (edge.upstream).publish_next_part("other", "v0", vec![0; 100_000].into());
    assert_eq!(held.await.unwrap().bytes().await.unwrap().len(), 100_000);
    wait_until("the part counts for its stream", async || {
        let figures = edge.context.collect_status().stream_figures;
        (figures.get("other")).is_some_and(|figures| figures.sent_bytes >= 100_000)
    })
    .await;
}

async fn usage_counts_for_its_stream_and_viewer(version: Version) {
    let mut edge =
        TestEdge::start_with_config(version, 6, |config| config.edge.usage_log = true).await;
    let epoch = (edge.upstream).create_stream(PROTECTED_STREAM, build_definition(1));
    (edge.upstream).publish_next_part(PROTECTED_STREAM, "v0", vec![0; 100_000].into());
    let keys = PlaybackKeys::load(&edge.context.config().playback_keys_path()).unwrap();
    let fetch_paid_part = async |viewer: &str, query: &str| {
        let token = keys.create_token("paid", viewer, u64::MAX).unwrap();
        (edge.fetch_text(&format!("/t/{token}/live/paid/{epoch}/v0/p0.m4s{query}"))).await;
    };
    edge.fetch_text(&format!(
        "/live/paid/master.m3u8?token={}",
        keys.create_token("paid", "a.1", u64::MAX).unwrap()
    ))
    .await;
    fetch_paid_part("a.1", "?CMCD=bl%3D0%2Cbs%2Cot%3Dv").await;
    fetch_paid_part("b", "?CMCD=cid%3D%22bs%22").await;
    fetch_paid_part("a.1", "").await;
    let request = edge
        .build_request("p0.m4s")
        .header("CMCD-Status", "bs,rtp=100");
    send_request(request).await.bytes().await.unwrap();
    assert_eq!(
        edge.fetch_status("/live/absent/master.m3u8?CMCD=bs").await,
        404
    );

    let is_near =
        |count: u64, body_bytes: usize| (body_bytes..body_bytes + 4000).contains(&(count as usize));
    wait_until("the figures are complete", async || {
        edge.fetch_text("live.m3u8").await;
        let streams = edge.context.collect_status().stream_figures;
        let summaries = streams
            .iter()
            .map(|(name, figures)| (name.as_str(), figures.viewers, figures.stalls));
        summaries.eq([("final", 1, 1), ("paid", 0, 1)])
            && is_near(streams["paid"].sent_bytes, 300_000)
    })
    .await;

    edge.context.shutdown_token().cancel();
    (&mut edge.task).await.unwrap().unwrap();
    let text = std::fs::read_to_string(edge.context.node().data_dir.join("usage.jsonl")).unwrap();
    let sum_bytes = |stream: &str, viewer: Option<&str>| -> u64 {
        let records = text
            .lines()
            .map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let selected = records
            .filter(|record| record["stream"] == stream && record["viewer"].as_str() == viewer);
        selected
            .map(|record| record["bytes"].as_u64().unwrap())
            .sum()
    };
    assert!(is_near(sum_bytes("paid", Some("a.1")), 200_000), "{text}");
    assert!(is_near(sum_bytes("paid", Some("b")), 100_000), "{text}");
    assert!(sum_bytes("final", None) > PART_LENGTH as u64, "{text}");
}
