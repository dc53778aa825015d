//! Behaviour that is the same for every protocol.

use std::sync::atomic::Ordering;

use http_body_util::BodyExt;
use tokio::task::JoinSet;

use crate::clients::{Client, PROTOCOLS, connect_tcp, read_body};
use crate::fixture::{PATTERN, TestServer, wait_for_counter};

#[tokio::test]
async fn bodies_arrive_intact_at_every_boundary_length() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        let mut client = Client::connect(&server, protocol).await;
        client.assert_pattern("/admitted", 1).await;
        for length in [
            0, 1, 4095, 4096, 16_368, 16_369, 16_384, 16_385, 65_536, 65_537, 262_144, 6_000_000,
        ] {
            for path in ["/whole", "/deferred", "/streamed", "/chunked"] {
                client.assert_pattern(path, length).await;
            }
        }
    }
}

#[tokio::test]
async fn handler_sees_the_same_request_from_every_protocol() {
    let server = TestServer::start();
    let query = "token=aZ09_-&CMCD=br%3D1".repeat(1000);
    for protocol in PROTOCOLS {
        let mut client = Client::connect(&server, protocol).await;
        for (encodings, accepts_gzip) in [
            ("br, GZIP;q=0.5", true),
            ("gzip; q=0.0, br", false),
            ("identity", false),
        ] {
            let headers = [
                ("range", "bytes=1-2"),
                ("accept-encoding", encodings),
                ("cmcd-status", "bs"),
            ];
            let response = client
                .send_request("OPTIONS", &format!("/a%20b?{query}"), &headers)
                .await
                .unwrap();
            let expected =
                format!("Options localhost /a%20b {query} Some(\"bytes=1-2\") {accepts_gzip} bs;");
            assert_eq!(read_body(response).await.unwrap(), expected, "{protocol:?}");
        }
    }
}

#[tokio::test]
async fn head_response_has_a_length_and_a_date_but_no_body() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        let mut client = Client::connect(&server, protocol).await;
        for (target, content_length) in [("/whole?1000", Some("1000")), ("/chunked?1000", None)] {
            let response = client.send_request("HEAD", target, &[]).await.unwrap();
            assert_eq!(
                response
                    .headers()
                    .get("content-length")
                    .map(|value| value.to_str().unwrap()),
                content_length
            );
            httpdate::parse_http_date(response.headers()["date"].to_str().unwrap()).unwrap();
            assert_eq!(read_body(response).await.unwrap(), "");
            client.assert_pattern("/whole", 10).await;
        }
    }
}

#[tokio::test]
async fn body_of_the_wrong_length_never_ends_cleanly() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        for target in ["/too-short?1000", "/too-long?1000", "/too-long?1"] {
            assert!(
                Client::connect(&server, protocol)
                    .await
                    .fetch_body(target)
                    .await
                    .is_err(),
                "{protocol:?} {target}"
            );
        }
    }
}

#[tokio::test]
async fn reset_is_visible_even_after_the_last_declared_byte() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        for target in ["/unfinished?1000", "/unfinished-chunked?1000"] {
            let mut client = Client::connect(&server, protocol).await;
            let mut response = client.send_request("GET", target, &[]).await.unwrap();
            assert!(response.frame().await.unwrap().unwrap().is_data());
            server.release_held(0);
            assert!(read_body(response).await.is_err(), "{protocol:?} {target}");
        }
    }
}

#[tokio::test]
async fn one_message_per_thread_releases_every_held_request() {
    let server = TestServer::start();
    let mut requests = JoinSet::new();
    for protocol in PROTOCOLS.repeat(25) {
        let mut client = Client::connect(&server, protocol).await;
        requests.spawn(async move {
            for _ in 0..10 {
                client.assert_pattern("/whole", 1).await;
            }
            client.assert_pattern("/held", 100_000).await;
        });
    }
    wait_for_counter(&server.counters.held_requests, 100).await;
    server.wait_for_connection_count(100).await;
    assert!(
        server
            .server
            .get_statistics()
            .iter()
            .all(|statistics| statistics.load.connection_count == 50)
    );
    server.release_held(100_000);
    requests.join_all().await;
}

#[tokio::test]
async fn cancelled_request_is_reported_and_its_late_response_reaches_nobody() {
    for protocol in PROTOCOLS {
        let mut server = TestServer::start_with(|config| config.thread_count = 1);
        // On HTTP/1, the end of the input alone does not cancel a request.
        server.has_resetting_clients = !protocol.is_http2;
        let mut client = Client::connect(&server, protocol).await;
        let request = tokio::spawn(async move { client.fetch_body("/held").await });
        wait_for_counter(&server.counters.held_requests, 1).await;
        request.abort();
        wait_for_counter(&server.counters.cancelled_requests, 1).await;
        wait_for_counter(&server.counters.open_connections, 0).await;

        // This response has the slot and the stream number of the cancelled one.
        let mut client = Client::connect(&server, protocol).await;
        let response = client
            .send_request("GET", "/streamed?20000000", &[])
            .await
            .unwrap();
        server.release_held(1);
        assert!(read_body(response).await.unwrap() == PATTERN[..20_000_000]);
    }
}

#[tokio::test]
async fn streamed_body_is_produced_at_the_rate_of_the_reader() {
    for protocol in PROTOCOLS {
        let server = TestServer::start_with(|config| config.thread_count = 1);
        let mut client = Client::connect(&server, protocol).await;
        let response = client
            .send_request("GET", "/streamed?30000000", &[])
            .await
            .unwrap();
        Client::connect(&server, protocol)
            .await
            .assert_pattern("/whole", 30_000_000)
            .await;
        assert!(
            server.counters.streamed_bytes.load(Ordering::SeqCst) < 8_000_000,
            "{protocol:?}"
        );
        assert!(read_body(response).await.unwrap() == PATTERN[..30_000_000]);
    }
}

#[tokio::test]
async fn concurrent_streams_complete_through_small_windows() {
    let server = TestServer::start();
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(5000).header_table_size(0);
    let (mut sender, connection) = builder
        .handshake::<_, bytes::Bytes>(connect_tcp(&server, false).await)
        .await
        .unwrap();
    tokio::spawn(connection);
    let mut requests = JoinSet::new();
    for length in (0..100).map(|index| index * 2003) {
        sender = sender.ready().await.unwrap();
        let request = http::Request::get(format!("http://localhost/chunked?{length}"))
            .body(())
            .unwrap();
        let (response, _) = sender.send_request(request, true).unwrap();
        requests.spawn(async move {
            let (mut body, mut received) = (response.await.unwrap().into_body(), Vec::new());
            while let Some(data) = body.data().await.transpose().unwrap() {
                body.flow_control().release_capacity(data.len()).unwrap();
                received.extend_from_slice(&data);
            }
            assert!(received == PATTERN[..length]);
        });
    }
    requests.join_all().await;
}

#[tokio::test]
async fn window_updates_of_an_established_client_are_served() {
    let server = TestServer::start();
    let (mut sender, connection) = h2::client::Builder::new()
        .initial_window_size(5000)
        .handshake::<_, bytes::Bytes>(connect_tcp(&server, false).await)
        .await
        .unwrap();
    tokio::spawn(connection);
    // After the first 24 requests, nothing but a window update continues each body.
    for _ in 0..40 {
        sender = sender.ready().await.unwrap();
        let request = http::Request::get("http://localhost/whole?12000");
        let (response, _) = sender
            .send_request(request.body(()).unwrap(), true)
            .unwrap();
        let receive_body = async {
            let (mut body, mut received) = (response.await.unwrap().into_body(), Vec::new());
            while let Some(data) = body.data().await.transpose().unwrap() {
                body.flow_control().release_capacity(data.len()).unwrap();
                received.extend_from_slice(&data);
            }
            received
        };
        let received = tokio::time::timeout(std::time::Duration::from_secs(60), receive_body).await;
        assert!(received.expect("the body stalled for 60 s") == PATTERN[..12000]);
    }
}

#[tokio::test]
async fn handler_can_request_a_further_turn_within_a_turn() {
    let server = TestServer::start();
    for protocol in PROTOCOLS {
        let mut client = Client::connect(&server, protocol).await;
        assert_eq!(
            client.fetch_body("/after-two-turns").await.unwrap(),
            "rendered"
        );
    }
}
