//! Clients that read slowly, stop sending, or close only their own side.

use std::time::Duration;

use rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::clients::{
    Client, PROTOCOLS, build_tls_config, connect_tcp, connect_tls, exchange_text, read_body,
};
use crate::fixture::{PATTERN, TestServer, wait_for_counter};

/// The preface, and settings with a stream window of 0.
const HTTP2_START: &str = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0";

#[tokio::test]
async fn unread_documents_of_all_connections_have_one_limit() {
    let server = TestServer::start_with(|config| {
        config.thread_count = 1;
        config.limits.max_document_bytes = 350_000;
    });
    let request = b"\0\0\x14\x01\x05\0\0\0\x01\x82\x86\x04\x10/document?100000";
    let mut sockets = Vec::new();
    for _ in 0..10 {
        let mut socket = connect_tcp(&server, false).await;
        socket
            .write_all(&[HTTP2_START.as_bytes(), request].concat())
            .await
            .unwrap();
        sockets.push(socket);
    }
    server
        .wait_for_statistic(|statistics| statistics.slow_reader_disconnects, 7)
        .await;
    let mut client = Client::connect(&server, PROTOCOLS[0]).await;
    client.assert_pattern("/document", 90_000).await;
}

#[tokio::test]
async fn only_responses_with_revoked_chunks_are_reset() {
    for protocol in PROTOCOLS {
        let server = TestServer::start_with(|config| config.thread_count = 1);
        let mut responses = Vec::new();
        for target in ["/revocable?30000000", "/whole?30000000"] {
            let mut client = Client::connect(&server, protocol).await;
            let response = client.send_request("GET", target, &[]).await.unwrap();
            responses.push((client, response));
        }
        let mut client = Client::connect(&server, protocol).await;
        client.fetch_body("/revoke").await.unwrap();
        for ((_client, response), is_complete) in responses.into_iter().zip([false, true]) {
            assert_eq!(read_body(response).await.is_ok(), is_complete);
        }
    }
}

#[tokio::test]
async fn http2_head_without_its_continuation_times_out() {
    let server =
        TestServer::start_with(|config| config.limits.request_timeout = Duration::from_millis(200));
    let request = format!("{HTTP2_START}\0\0\0\x01\x01\0\0\0\x01");
    exchange_text(connect_tcp(&server, false).await, &request).await;
    server.wait_for_connection_count(0).await;
}

#[tokio::test]
async fn half_closed_client_gets_all_its_responses() {
    let server = TestServer::start();
    assert_half_closed_exchange(&server, connect_tcp(&server, false).await).await;
    let (server, config) = (TestServer::start(), build_tls_config(ALL_CIPHER_SUITES));
    assert_half_closed_exchange(&server, connect_tls(&server, &config).await).await;
}

async fn assert_half_closed_exchange(
    server: &TestServer,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
) {
    let requests =
        b"GET /held HTTP/1.1\r\nHost: a\r\n\r\nGET /whole?9000000 HTTP/1.1\r\nHost: a\r\n\r\n";
    stream.write_all(requests).await.unwrap();
    stream.shutdown().await.unwrap();
    wait_for_counter(&server.counters.held_requests, 1).await;
    server.release_held(10);
    let mut responses = Vec::new();
    stream.read_to_end(&mut responses).await.unwrap();
    assert!(responses.ends_with(&PATTERN[..9_000_000]));
}

#[tokio::test]
async fn closed_clients_with_held_requests_keep_a_bounded_number_of_slots() {
    let server = TestServer::start_with(|config| config.thread_count = 1);
    for _ in 0..100 {
        let mut socket = connect_tcp(&server, false).await;
        socket
            .write_all(b"GET /held HTTP/1.1\r\nHost: a\r\n\r\n")
            .await
            .unwrap();
    }
    wait_for_counter(&server.counters.cancelled_requests, 100 - 64).await;
}
