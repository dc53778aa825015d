//! Timeouts, connection limits and draining.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::clients::{Client, PROTOCOLS, build_tls_config, connect_tcp, exchange_text};
use crate::fixture::{TIMEOUT, TestServer, wait_for_counter};

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

#[tokio::test]
async fn request_sent_one_byte_at_a_time_times_out() {
    let http2_start =
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\x3f\xff\x01\x04\0\0\0\x01";
    let cases: [(bool, &[u8]); 3] = [
        (false, b"GET /"),
        (false, http2_start),
        (true, b"\x16\x03\x01\x3f\xff"),
    ];
    for (is_tls, start) in cases {
        let server = TestServer::start_with(|config| config.limits.request_timeout = SHORT_TIMEOUT);
        let mut socket = connect_tcp(&server, is_tls).await;
        let (mut bytes, mut write_count) = (start, 0);
        while socket.write_all(bytes).await.is_ok() {
            assert!(
                write_count < 3000,
                "the server did not close the connection"
            );
            (bytes, write_count) = (b"a", write_count + 1);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn idle_connection_times_out_and_a_held_request_does_not() {
    let server =
        TestServer::start_with(|config| config.limits.idle_timeout = Duration::from_secs(4));
    let mut client = Client::connect(&server, PROTOCOLS[0]).await;
    let request = tokio::spawn(async move { client.assert_pattern("/held", 10).await });
    wait_for_counter(&server.counters.held_requests, 1).await;
    assert_eq!(
        exchange_text(connect_tcp(&server, false).await, "").await,
        ""
    );
    server.release_held(10);
    request.await.unwrap();
}

#[tokio::test]
async fn connection_is_served_before_and_after_its_admission() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        let mut client = Client::connect(&server, protocol).await;
        for path in ["/whole", "/deferred", "/admitted", "/whole", "/deferred"] {
            client.assert_pattern(path, 3_000_000).await;
        }
    }
}

#[tokio::test]
async fn client_hello_that_waits_for_the_server_is_answered_however_late() {
    const CLIENT_COUNT: u64 = 100;
    let server = TestServer::start_with(|config| config.thread_count = 1);
    let (config, mut client_hello) = (build_tls_config(ALL_CIPHER_SUITES), Vec::new());
    rustls::ClientConnection::new(config.into(), "localhost".try_into().unwrap())
        .unwrap()
        .write_tls(&mut client_hello)
        .unwrap();
    let mut first_blocker = connect_tcp(&server, false).await;
    let mut second_blocker = connect_tcp(&server, false).await;
    let mut clients = Vec::new();
    for _ in 0..CLIENT_COUNT {
        clients.push(connect_tcp(&server, true).await);
    }
    server.wait_for_connection_count(CLIENT_COUNT + 2).await;

    // The first request makes the thread find the second one and every ClientHello in one turn.
    let request = b"GET /block-until-counter-reset HTTP/1.1\r\nHost: a\r\n\r\n";
    first_blocker.write_all(request).await.unwrap();
    wait_for_counter(&server.counters.held_requests, 1).await;
    let request = b"GET /block-ms?3100 HTTP/1.1\r\nHost: a\r\n\r\n";
    second_blocker.write_all(request).await.unwrap();
    for client in &mut clients {
        client.write_all(&client_hello).await.unwrap();
    }
    server.counters.held_requests.store(0, Ordering::SeqCst);

    for client in &mut clients {
        client.read_u8().await.unwrap();
    }
}

#[tokio::test]
async fn client_that_stops_reading_is_disconnected() {
    let server = TestServer::start_with(|config| config.limits.send_timeout = SHORT_TIMEOUT);
    let mut socket = connect_tcp(&server, false).await;
    socket
        .write_all(b"GET /streamed?30000000 HTTP/1.1\r\nHost: a\r\n\r\n")
        .await
        .unwrap();
    server
        .wait_for_statistic(|statistics| statistics.slow_reader_disconnects, 1)
        .await;
    wait_for_counter(&server.counters.cancelled_requests, 1).await;
    assert!(socket.read_to_end(&mut Vec::new()).await.is_err());
}

#[tokio::test]
async fn connections_over_the_limit_are_closed_until_one_leaves() {
    let server = TestServer::start_with(|config| config.limits.max_connections = 1);
    let mut client = Client::connect(&server, PROTOCOLS[0]).await;
    assert_eq!(
        exchange_text(connect_tcp(&server, false).await, "").await,
        ""
    );
    server
        .wait_for_statistic(|statistics| statistics.refused_connections, 1)
        .await;
    server.wait_for_connection_count(1).await;
    client.assert_pattern("/whole", 10).await;
    drop(client);
    server.wait_for_connection_count(0).await;
    Client::connect(&server, PROTOCOLS[0])
        .await
        .assert_pattern("/whole", 10)
        .await;
}

#[tokio::test]
async fn drain_completes_held_requests_and_then_closes_every_connection() {
    let server = TestServer::start();
    let (mut requests, mut idle_clients) = (tokio::task::JoinSet::new(), Vec::new());
    let _handshaking_socket = connect_tcp(&server, true).await;
    for protocol in PROTOCOLS {
        idle_clients.push(Client::connect(&server, protocol).await);
        let mut client = Client::connect(&server, protocol).await;
        requests.spawn(async move {
            client.assert_pattern("/held", 2_000_000).await;
            client
        });
    }
    wait_for_counter(&server.counters.held_requests, 4).await;
    server.wait_for_connection_count(9).await;
    server.server.start_drain();
    server.wait_for_connection_count(4).await;
    server.release_held(2_000_000);
    let _clients = requests.join_all().await;
    server.wait_for_connection_count(0).await;
    assert!(!server.server.has_failed());
}

#[tokio::test]
async fn handler_can_drain_one_connection() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        let mut client = Client::connect(&server, protocol).await;
        client.assert_pattern("/last", 1_000_000).await;
        wait_for_counter(&server.counters.open_connections, 0).await;
        assert!(client.fetch_body("/whole").await.is_err());
    }
}

#[tokio::test]
async fn hung_thread_is_reported_and_gets_no_connection_until_it_runs_again() {
    let server = TestServer::start();
    let mut socket = connect_tcp(&server, false).await;
    let request = b"GET /block-until-counter-reset HTTP/1.1\r\nHost: a\r\n\r\n";
    socket.write_all(request).await.unwrap();
    wait_for_counter(&server.counters.held_requests, 1).await;
    server.server.advance_watchdog(Duration::from_secs(3));
    server
        .wait_for_statistic(|thread| thread.is_hung.into(), 1)
        .await;
    let mut clients = Vec::new();
    for _ in 0..4 {
        let mut client = Client::connect(&server, PROTOCOLS[0]).await;
        client.assert_pattern("/whole", 10).await;
        clients.push(client);
    }
    server.counters.held_requests.store(0, Ordering::SeqCst);
    server
        .wait_for_statistic(|thread| thread.is_hung.into(), 0)
        .await;
}

#[tokio::test]
async fn server_with_a_hung_thread_stops() {
    let server = TestServer::start();
    let mut socket = connect_tcp(&server, false).await;
    let request = b"GET /block-until-counter-reset HTTP/1.1\r\nHost: a\r\n\r\n";
    socket.write_all(request).await.unwrap();
    let counters = server.counters.clone();
    wait_for_counter(&counters.held_requests, 1).await;
    let result = tokio::time::timeout(TIMEOUT, tokio::task::spawn_blocking(|| drop(server))).await;
    counters.held_requests.store(0, Ordering::SeqCst);
    result.unwrap().unwrap();
}
