//! The replies of the ingest API, its limits, and who may use each listener.

use futures::future::join_all;
use livetier_cluster::testing::wait_until;
use livetier_node::{TokenScope, settings::OriginSettings};
use livetier_timeline::{MAX_INIT_BYTES, MAX_PART_BYTES};
use reqwest::{Body, Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::fixture::{
    NAMES, Origins, PART_BYTES, STREAM_PATH, create_definition, create_part_bytes,
    send_with_retries,
};

async fn start_origins() -> Origins {
    Origins::create(OriginSettings::default())
        .start_nodes()
        .await
}

/// Returns the JSON body.
async fn assert_status(request: RequestBuilder, expected_status: u16) -> Value {
    let response = send_with_retries(request).await;
    let (status, url) = (response.status(), response.url().clone());
    let body: Value = response.json().await.unwrap();
    assert_eq!(status, expected_status, "{url}: {body}");
    assert_eq!(
        body["error"].is_string(),
        !status.is_success(),
        "{url}: {body}"
    );
    body
}

/// Writes a whole upload of part 0 before it reads anything, and returns the socket.
async fn write_raw_upload(
    origins: &Origins,
    declared_bytes: usize,
    sent_bytes: usize,
) -> TcpStream {
    let token = origins.read_token(TokenScope::Ingest);
    let head = format!(
        "PUT {STREAM_PATH}/tracks/v0/parts/0/0?duration_us=1 HTTP/1.1\r\nHost: origin\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {declared_bytes}\r\n\r\n"
    );
    let address = origins.node(NAMES[0]).http.as_ref().unwrap().bind;
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket
        .write_all(&[head.into_bytes(), vec![7; sent_bytes]].concat())
        .await
        .unwrap();
    socket
}

#[tokio::test]
async fn repeated_upload_has_the_same_location_and_conflicts_name_the_next_position() {
    let origins = start_origins().await;
    let stream = origins.get_stream(NAMES[0]).await;
    assert_eq!(
        (&stream["started"], &stream["ended"]),
        (&json!(false), &json!(false))
    );
    assert!(!stream.to_string().contains("null"));

    let expected_location = format!("/live/test/{}/v0/p0.m4s", stream["epoch"].as_str().unwrap());
    let first = send_with_retries(origins.build_upload(NAMES[0], 0)).await;
    assert_eq!(first.headers()["location"], expected_location);
    wait_until("a chunked repetition is accepted", async || {
        let chunks = futures::stream::iter([std::io::Result::Ok(create_part_bytes(0))]);
        let response = origins
            .build_upload(NAMES[1], 0)
            .body(Body::wrap_stream(chunks))
            .send()
            .await
            .unwrap();
        response.status() == StatusCode::OK && response.headers()["location"] == expected_location
    })
    .await;

    for (index, reason) in [(0, "other_value"), (2, "position_ahead")] {
        let body = assert_status(origins.build_upload(NAMES[2], index).body("other"), 409).await;
        assert_eq!(
            json!([body["reason"], body["next_msn"], body["next_part"]]),
            json!([reason, 1, 0])
        );
    }
    let encoders = origins.fetch_status(NAMES[2]).await.unwrap().encoders;
    assert!(encoders[0].last_error.as_ref().unwrap().contains("gap"));
}

#[tokio::test]
async fn stream_is_created_continued_ended_and_deleted() {
    let origins = start_origins().await;
    let build =
        |method, suffix| origins.build_request(NAMES[1], method, &format!("{STREAM_PATH}{suffix}"));
    assert_status(
        build(Method::PUT, "").body(format!("\u{feff}{}\r\n", create_definition(7200))),
        200,
    )
    .await;
    assert_status(build(Method::PUT, "").json(&create_definition(600)), 409).await;
    origins.publish_parts(&NAMES, 0..2).await;
    for _ in 0..2 {
        assert_eq!(
            assert_status(build(Method::POST, "/discontinuity?request_id=9"), 200).await["next_msn"],
            2
        );
        origins.publish_parts(&NAMES, 2..3).await;
    }
    assert_status(build(Method::POST, "/end"), 200).await;
    assert_eq!(
        assert_status(origins.build_upload(NAMES[0], 3), 409).await["reason"],
        "stream_ended"
    );
    origins.assert_parts_served(&NAMES, 0..3).await;
    send_with_retries(build(Method::DELETE, "")).await;
    assert_status(build(Method::GET, ""), 404).await;
}

#[tokio::test]
async fn batch_commits_in_order_and_can_be_repeated() {
    let origins = start_origins().await;
    let encode_entry = |index| {
        [
            format!("{index}/0?duration_us=1000000&last=true {PART_BYTES}\n").into(),
            create_part_bytes(index),
        ]
        .concat()
    };
    for (name, part_count) in NAMES.into_iter().zip([3, 3, 5]) {
        let request = origins.build_request(
            name,
            Method::POST,
            &format!("{STREAM_PATH}/tracks/v0/parts"),
        );
        let body: Vec<u8> = (0..part_count).flat_map(encode_entry).collect();
        let reply = assert_status(request.body(body), 200).await;
        assert!(
            reply["locations"][2]
                .as_str()
                .unwrap()
                .ends_with("/v0/p2.m4s")
        );
    }
    origins.assert_parts_served(&NAMES, 0..5).await;
}

#[tokio::test]
async fn racing_uploads_leave_one_value_per_position() {
    let origins = start_origins().await;
    let connections = join_all(NAMES.map(|name| origins.connect_as_shield(name))).await;
    for index in 0..10 {
        let uploads = NAMES.map(|name| {
            send_with_retries(
                origins
                    .build_upload(name, index)
                    .body(format!("{name} {index}")),
            )
        });
        let responses = NAMES.into_iter().zip(join_all(uploads).await);
        let winners: Vec<_> = responses
            .filter(|(_, response)| response.status() != StatusCode::CONFLICT)
            .collect();
        assert!(
            winners.len() == 1 && winners[0].1.status().is_success(),
            "{winners:?}"
        );
        for connection in &connections {
            assert_eq!(
                origins.fetch_part(connection, index).await,
                Ok(format!("{} {index}", winners[0].0).into())
            );
        }
    }
}

#[tokio::test]
async fn invalid_oversized_stalled_and_cut_uploads_commit_nothing() {
    let origins = start_origins().await;
    for (path, body_bytes, expected_status) in [
        ("test/tracks/v0/parts/0/0", 1, 400),
        ("test/tracks/v0/parts/0/0?duration_us=0", 1, 400),
        ("test/tracks/v0/parts/0/0?duration_us=1", 0, 400),
        ("test/tracks/v0/parts/-1/0?duration_us=1", 1, 400),
        ("test/tracks/v9/parts/0/0?duration_us=1", 1, 404),
        ("other/tracks/v0/parts/0/0?duration_us=1", 1, 404),
        ("test/tracks/v0/init", MAX_INIT_BYTES + 1, 413),
        ("test/unknown", 0, 404),
        ("test/end", 0, 405),
        ("other", 10, 400),
    ] {
        let request = origins.build_request(NAMES[0], Method::PUT, &format!("/v1/streams/{path}"));
        assert_status(request.body(vec![b'x'; body_bytes]), expected_status).await;
    }
    let oversized_bytes = MAX_PART_BYTES as usize + 1;
    let mut status_line = [0; 12];
    write_raw_upload(&origins, oversized_bytes, oversized_bytes)
        .await
        .read_exact(&mut status_line)
        .await
        .unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");

    drop(write_raw_upload(&origins, 1000, 999).await);
    let _stalled = join_all((0..8).map(|_| write_raw_upload(&origins, 16 << 20, 1))).await;
    wait_until("the stalled uploads exhaust their memory", async || {
        origins
            .sum_metric(NAMES[0], "livetier_origin_shed_uploads_total")
            .await
            > 0.0
    })
    .await;
    origins.publish_parts(&NAMES, 0..1).await;
    origins.assert_parts_served(&NAMES, 0..1).await;
}

#[tokio::test]
async fn each_token_grants_only_its_scope_and_streams() {
    let origins = start_origins().await;
    let output = origins
        .run_command(&["token", "create", "--stream", "own"])
        .await;
    let scoped = String::from_utf8(output.stdout).unwrap().trim().to_owned();
    let [ingest, admin] =
        [TokenScope::Ingest, TokenScope::Admin].map(|scope| origins.read_token(scope));
    let build = |token: &str, method, path| {
        origins
            .build_anonymous_request(NAMES[0], method, path)
            .bearer_auth(token)
    };
    wait_until("the origin has loaded the new token", async || {
        let request = build(&scoped, Method::PUT, "/v1/streams/own").json(&create_definition(600));
        send_with_retries(request).await.status().is_success()
    })
    .await;
    for (token, method, path) in [
        ("wrong", Method::GET, "/v1/streams"),
        (&scoped, Method::GET, STREAM_PATH),
        (&scoped, Method::PUT, "/v1/streams/test/tracks/v0/init"),
        (&scoped, Method::PUT, "/v1/streams/test/tracks/v0/parts/0/0"),
        (&scoped, Method::POST, "/v1/streams/test/discontinuity"),
        (&scoped, Method::POST, "/v1/streams/test/end"),
        (&ingest, Method::DELETE, STREAM_PATH),
        (&ingest, Method::PUT, "/v1/steering"),
        (&ingest, Method::POST, "/v1/force-recovery"),
        (&admin, Method::PUT, STREAM_PATH),
    ] {
        assert_status(build(token, method, path), 401).await;
    }
    for (token, expected_count) in [(&scoped, 1), (&admin, 2)] {
        let list = assert_status(build(token, Method::GET, "/v1/streams"), 200).await;
        assert_eq!(list["streams"].as_array().unwrap().len(), expected_count);
    }
    assert_status(
        build(&admin, Method::PUT, "/v1/steering").json(&json!({"weights": {"a": 3}})),
        200,
    )
    .await;
    let policy = assert_status(
        origins.build_request(NAMES[1], Method::GET, "/v1/steering"),
        200,
    )
    .await;
    assert_eq!(policy["weights"], json!({"a": 3}));
}

#[tokio::test]
async fn replication_listener_admits_only_origins() {
    let origins = start_origins().await;
    let server = origins.node(NAMES[0]);
    for (client, is_admitted) in [(NAMES[1], true), ("shield-1", false)] {
        let socket = TcpStream::connect(server.replication.as_ref().unwrap().bind)
            .await
            .unwrap();
        let context = origins.load_context(client);
        let mut stream = context
            .tls()
            .connect_peer(socket, &server.identity())
            .await
            .unwrap();
        // An admitted client receives the server's HTTP/2 settings.
        assert_eq!(stream.read_u8().await.is_ok(), is_admitted, "{client}");
    }
}

async fn read_status_line(mut socket: TcpStream) -> String {
    let mut line = [0; 12];
    socket.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line).into()
}

#[tokio::test]
async fn query_of_a_request_without_parameters_is_refused() {
    let origins = start_origins().await;
    let definition = create_definition(7200).to_string();
    for (method, path, body) in [
        (Method::PUT, STREAM_PATH.into(), definition.as_str()),
        (
            Method::POST,
            format!("{STREAM_PATH}/tracks/v0/parts"),
            "0/0?duration_us=1 1\nx",
        ),
        (Method::POST, format!("{STREAM_PATH}/end"), ""),
        (Method::DELETE, STREAM_PATH.into(), ""),
        (Method::PUT, "/v1/steering".into(), "{}"),
    ] {
        let (client, request) = origins
            .build_request(NAMES[0], method, &path)
            .body(body.to_owned())
            .build_split();
        let mut request = request.unwrap();
        request.url_mut().set_query(Some("dry_run=true"));
        let reply = assert_status(RequestBuilder::from_parts(client, request), 400).await;
        assert!(reply["error"].as_str().unwrap().contains("dry_run"));
    }
}

#[tokio::test]
async fn paused_body_gets_a_timeout_status() {
    let origins = start_origins().await;
    let socket = write_raw_upload(&origins, 100, 50).await;
    assert_eq!(read_status_line(socket).await, "HTTP/1.1 408");
}

#[tokio::test]
async fn upload_is_refused_if_its_token_is_revoked_before_its_body_ends() {
    let mut origins = Origins::create(OriginSettings::default());
    let mut config = origins.config().clone();
    origins.cluster.set_node_config(NAMES[0], &config).unwrap();
    let mut origins = origins.start_nodes().await;
    let mut socket = write_raw_upload(&origins, 100, 50).await;
    config.tokens.clear();
    origins.cluster.set_node_config(NAMES[0], &config).unwrap();
    wait_until("the token is revoked", async || {
        let request = origins.build_request(NAMES[0], Method::GET, STREAM_PATH);
        send_with_retries(request).await.status() == StatusCode::UNAUTHORIZED
    })
    .await;
    socket.write_all(&[7; 50]).await.unwrap();
    assert_eq!(read_status_line(socket).await, "HTTP/1.1 401");
    assert_eq!(origins.get_stream(NAMES[1]).await["started"], false);
}

#[tokio::test]
async fn status_reports_only_refused_writes_and_shortens_their_errors() {
    let origins = start_origins().await;
    let fetch_error = async || {
        origins
            .fetch_status(NAMES[0])
            .await
            .unwrap()
            .encoders
            .pop()?
            .last_error
    };
    assert_status(
        origins.build_anonymous_request(NAMES[0], Method::GET, STREAM_PATH),
        401,
    )
    .await;
    assert_eq!(fetch_error().await, None);
    let definition = json!({ "x".repeat(60_000): 1 });
    assert_status(
        origins
            .build_request(NAMES[0], Method::PUT, STREAM_PATH)
            .json(&definition),
        400,
    )
    .await;
    assert_eq!(fetch_error().await.unwrap().len(), 256);
}
