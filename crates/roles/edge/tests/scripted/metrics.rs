//! What an edge reports about its errors and its viewers.

use livetier_cluster::testing::wait_until;
use reqwest::Version;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::fixture::{TestEdge, create_client, send_request};

test_both_versions!(unsatisfiable_range_has_a_cause_and_a_counter);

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
