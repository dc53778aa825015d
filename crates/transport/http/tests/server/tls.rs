//! The record layer and the handshake, against the rustls client.

use livetier_http::{SharedTicketer, TicketSecret};
use rustls::crypto::aws_lc_rs::{ALL_CIPHER_SUITES, cipher_suite};
use rustls::{HandshakeKind, SignatureAlgorithm};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::clients::{Client, build_tls_config, connect_tcp, connect_tls, exchange_text};
use crate::fixture::TestServer;

const REQUEST: &str = "GET /echo HTTP/1.0\r\n\r\n";

#[tokio::test]
async fn every_cipher_suite_survives_fragmented_input_and_partial_writes() {
    let server = TestServer::start();
    for suite in ALL_CIPHER_SUITES
        .iter()
        .filter(|suite| suite.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA))
    {
        let mut config = build_tls_config(&[*suite]);
        config.max_fragment_size = Some(40);
        let mut client = Client::from_stream(connect_tls(&server, &config).await, false).await;
        client.assert_pattern("/whole", 3_000_000).await;
        client.assert_pattern("/chunked", 300_000).await;
    }
}

#[tokio::test]
async fn server_selects_aes_128_unless_the_client_lists_chacha_first() {
    let server = TestServer::start();
    let (aes_128, aes_256) = (
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
    );
    let chacha = cipher_suite::TLS13_CHACHA20_POLY1305_SHA256;
    for (suites, expected) in [
        ([aes_256, chacha, aes_128], aes_128),
        ([chacha, aes_128, aes_256], chacha),
    ] {
        let stream = connect_tls(&server, &build_tls_config(&suites)).await;
        assert_eq!(stream.get_ref().1.negotiated_cipher_suite(), Some(expected));
    }
}

#[tokio::test]
async fn session_resumes_only_on_servers_with_the_same_secret() {
    for suite in [
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    ] {
        let client_config = build_tls_config(&[suite]);
        for (secret, expected) in [
            (1, HandshakeKind::Full),
            (1, HandshakeKind::Resumed),
            (2, HandshakeKind::Full),
        ] {
            let server = TestServer::start_with(|config| {
                let ticketer = SharedTicketer::default();
                ticketer.rotate_keys(
                    TicketSecret::from_seed(490_000, &[secret; 32]),
                    std::time::SystemTime::now(),
                );
                config.tls.as_mut().unwrap().ticketer = Some(ticketer.into());
            });
            let mut stream = connect_tls(&server, &client_config).await;
            assert!(exchange_text(&mut stream, REQUEST).await.contains("/echo"));
            assert_eq!(stream.get_ref().1.handshake_kind(), Some(expected));
            server
                .wait_for_statistic(
                    |statistics| statistics.resumed_handshakes,
                    u64::from(expected == HandshakeKind::Resumed),
                )
                .await;
        }
    }
}

#[tokio::test]
async fn connection_survives_key_updates() {
    let server = TestServer::start();
    let mut stream = connect_tls(&server, &build_tls_config(ALL_CIPHER_SUITES)).await;
    for _ in 0..50 {
        stream.get_mut().1.refresh_traffic_keys().unwrap();
        stream
            .write_all(b"GET /echo HTTP/1.1\r\nHost: a\r\n\r\n")
            .await
            .unwrap();
        while stream.read_u8().await.unwrap() != b';' {}
    }
    assert!(exchange_text(stream, REQUEST).await.contains("/echo"));
}

#[tokio::test]
async fn modified_or_replayed_record_closes_the_connection() {
    let edits: [fn(&mut Vec<u8>); 2] = [
        |record| record[10] ^= 1,
        |record| record.extend_from_within(..),
    ];
    for edit_record in edits {
        let server = TestServer::start();
        let (mut socket, mut session) = connect_tls(&server, &build_tls_config(ALL_CIPHER_SUITES))
            .await
            .into_inner();
        std::io::Write::write_all(&mut session.writer(), b"GET /incomplete").unwrap();
        let mut record = Vec::new();
        session.write_tls(&mut record).unwrap();
        edit_record(&mut record);
        socket.write_all(&record).await.unwrap();
        server
            .wait_for_statistic(|statistics| statistics.protocol_errors, 1)
            .await;
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).await.unwrap();
        session.read_tls(&mut reply.as_slice()).unwrap();
        let expected = rustls::Error::AlertReceived(rustls::AlertDescription::BadRecordMac);
        assert_eq!(session.process_new_packets().unwrap_err(), expected);
    }
}

#[tokio::test]
async fn close_notify_is_answered_with_close_notify() {
    let server = TestServer::start();
    let mut stream = connect_tls(&server, &build_tls_config(ALL_CIPHER_SUITES)).await;
    stream.shutdown().await.unwrap();
    assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

#[tokio::test]
async fn failed_handshake_sends_an_alert_that_names_the_cause() {
    let server = TestServer::start();
    let mut config = build_tls_config(ALL_CIPHER_SUITES);
    config.alpn_protocols = vec![b"unknown".to_vec()];
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(config));
    let error = connector
        .connect(
            "localhost".try_into().unwrap(),
            connect_tcp(&server, true).await,
        )
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("NoApplicationProtocol"),
        "{error}"
    );
}

#[tokio::test]
async fn cleartext_request_to_the_tls_port_is_a_protocol_error() {
    let server = TestServer::start();
    assert_eq!(
        exchange_text(connect_tcp(&server, true).await, REQUEST).await,
        ""
    );
    server
        .wait_for_statistic(|statistics| statistics.protocol_errors, 1)
        .await;
}

#[tokio::test]
async fn record_limit_changes_a_tls13_key_and_drains_a_tls12_connection() {
    let server =
        TestServer::start_with(|config| config.tls.as_mut().unwrap().records_per_key = 100);
    let mut config = build_tls_config(&[cipher_suite::TLS13_AES_128_GCM_SHA256]);
    let mut client = Client::from_stream(connect_tls(&server, &config).await, false).await;
    for _ in 0..3 {
        client.assert_pattern("/whole", 2_000_000).await;
    }

    config = build_tls_config(&[cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256]);
    client = Client::from_stream(connect_tls(&server, &config).await, false).await;
    client.assert_pattern("/whole", 2_500_000).await;
    assert!(client.send_request("GET", "/echo", &[]).await.is_err());

    config.alpn_protocols = vec![b"h2".to_vec()];
    let (mut sender, connection) = h2::client::handshake(connect_tls(&server, &config).await)
        .await
        .unwrap();
    let connection = tokio::spawn(connection);
    let build_request = || {
        http::Request::get("https://localhost/whole?2000000")
            .body(())
            .unwrap()
    };
    let mut body = sender
        .send_request(build_request(), true)
        .unwrap()
        .0
        .await
        .unwrap()
        .into_body();
    let mut length = 0;
    while let Some(chunk) = body.data().await {
        let count = chunk.unwrap().len();
        body.flow_control().release_capacity(count).unwrap();
        length += count;
    }
    assert_eq!(length, 2_000_000);
    connection.await.unwrap().unwrap();
    let error = sender.send_request(build_request(), true).unwrap_err();
    assert!(
        error.is_go_away() && error.reason() == Some(h2::Reason::NO_ERROR),
        "{error}"
    );
}
