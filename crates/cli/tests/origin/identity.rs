//! Copies of a request that arrive after the request has been repeated elsewhere.

use std::time::Duration;

use livetier_cluster::Signal;
use livetier_node::{TokenScope, settings::OriginSettings};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::fixture::{NAMES, Origins, STREAM_PATH, create_definition, send_with_retries};

/// The origin that receives the delayed copies.
const SLOW: &str = NAMES[2];
const INIT: &str = "/tracks/v0/init";
const REQUESTS: [(&str, &str); 5] = [
    ("DELETE", ""),
    ("POST", "/end"),
    ("POST", "/discontinuity"),
    ("PUT", INIT),
    ("PUT", "/tracks/v0/parts/9/0?duration_us=5"),
];

async fn start_origins() -> Origins {
    Origins::create(OriginSettings::default())
        .start_nodes()
        .await
}

fn build_request(origins: &Origins, method: Method, suffix: &str) -> RequestBuilder {
    origins.build_request(NAMES[0], method, &format!("{STREAM_PATH}{suffix}"))
}

async fn commit_request(request: RequestBuilder) -> StatusCode {
    send_with_retries(request)
        .await
        .error_for_status()
        .unwrap()
        .status()
}

async fn recreate_stream(origins: &Origins) {
    commit_request(build_request(origins, Method::DELETE, "")).await;
    commit_request(build_request(origins, Method::PUT, "").json(&create_definition(60))).await;
    commit_request(build_request(origins, Method::PUT, INIT).body("new")).await;
}

async fn assert_stream_is_untouched(origins: &Origins) {
    let stream = origins.get_stream(NAMES[0]).await;
    assert!(
        stream["started"] == false && stream["ended"] == false && stream["writer_term"] == 0,
        "{stream}"
    );
    assert_eq!(
        commit_request(build_request(origins, Method::PUT, INIT).body("new")).await,
        StatusCode::OK
    );
}

async fn open_connection(origins: &Origins) -> TcpStream {
    TcpStream::connect(origins.node(SLOW).http.as_ref().unwrap().bind)
        .await
        .unwrap()
}

async fn write_request(
    origins: &Origins,
    socket: &mut TcpStream,
    (method, suffix): (&str, &str),
    body: &str,
) {
    let token = origins.read_token(if method == "DELETE" {
        TokenScope::Admin
    } else {
        TokenScope::Ingest
    });
    let request = format!(
        "{method} {STREAM_PATH}{suffix} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Host: origin\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).await.unwrap();
}

async fn assert_refusal(mut socket: TcpStream) {
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
}

async fn fetch_reason(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (
        response.status().as_u16(),
        response.json::<Value>().await.unwrap()["reason"].take(),
    )
}

#[tokio::test]
async fn request_that_a_partition_held_does_not_reach_the_next_stream() {
    let origins = start_origins().await;
    let sockets = futures::future::join_all(REQUESTS.map(|_| open_connection(&origins))).await;
    let http2 = origins
        .config()
        .create_client_builder()
        .unwrap()
        .build()
        .unwrap();
    let url = origins.node(SLOW).https_url().unwrap() + STREAM_PATH;
    let token = origins.read_token(TokenScope::Ingest);
    commit_request(http2.get(&url).bearer_auth(&token)).await;
    recreate_stream(&origins).await;
    for (mut socket, request) in sockets.into_iter().zip(REQUESTS) {
        write_request(&origins, &mut socket, request, "old").await;
        assert_refusal(socket).await;
    }
    // No reply shows when a later request on an HTTP/2 connection was sent, however old the reply is.
    commit_request(http2.get(&url).bearer_auth(&token)).await;
    sleep(Duration::from_millis(500)).await;
    let end = http2.post(url + "/end").bearer_auth(&token);
    assert_eq!(
        fetch_reason(end.try_clone().unwrap()).await,
        (503, "stale_request".into())
    );
    assert_stream_is_untouched(&origins).await;
    commit_request(end).await;
}

#[tokio::test]
async fn copy_without_an_effect_does_not_admit_the_next_copy() {
    let origins = start_origins().await;
    let http2 = origins
        .config()
        .create_client_builder()
        .unwrap()
        .build()
        .unwrap();
    let url = origins.node(SLOW).https_url().unwrap() + STREAM_PATH;
    let token = origins.read_token(TokenScope::Ingest);
    commit_request(http2.get(&url).bearer_auth(&token)).await;
    for body in ["new", "old", "new"] {
        commit_request(build_request(&origins, Method::PUT, INIT).body(body)).await;
    }
    sleep(Duration::from_millis(500)).await;
    let build_copy = |body| {
        http2
            .put(format!("{url}{INIT}"))
            .bearer_auth(&token)
            .body(body)
    };
    assert_eq!(
        build_copy("new").send().await.unwrap().status(),
        StatusCode::OK
    );
    assert_eq!(
        fetch_reason(build_copy("old")).await,
        (503, "stale_request".into())
    );
    assert_stream_is_untouched(&origins).await;
}

#[tokio::test]
async fn connection_that_waited_for_a_paused_origin_does_not_reach_the_next_stream() {
    let origins = start_origins().await;
    origins.signal_node(SLOW, Signal::STOP).unwrap();
    let mut sockets = Vec::new();
    for request in REQUESTS {
        let socket = sockets.push_mut(open_connection(&origins).await);
        write_request(&origins, socket, request, "old").await;
    }
    recreate_stream(&origins).await;
    origins.signal_node(SLOW, Signal::CONT).unwrap();
    futures::future::join_all(sockets.into_iter().map(assert_refusal)).await;
    assert_stream_is_untouched(&origins).await;
}

#[tokio::test]
async fn delayed_copy_undoes_no_later_request() {
    let origins = start_origins().await;
    let mut sockets = futures::future::join_all((0..3).map(|_| open_connection(&origins))).await;
    sleep(Duration::from_millis(200)).await;
    let steer = |body| {
        origins
            .build_request(NAMES[0], Method::PUT, "/v1/steering")
            .body(body)
    };
    commit_request(steer(r#"{"weights": {"a": 1}}"#)).await;
    commit_request(build_request(&origins, Method::POST, "/discontinuity")).await;
    commit_request(build_request(&origins, Method::PUT, INIT).body("new")).await;
    origins.publish_parts(&NAMES[..1], 0..1).await;
    for (mut socket, request) in sockets.drain(..2).zip(&REQUESTS[2..4]) {
        write_request(&origins, &mut socket, *request, "init").await;
        assert_refusal(socket).await;
    }
    let end = build_request(&origins, Method::POST, "/end").header("Livetier-Revision", 0);
    assert_eq!(fetch_reason(end).await, (503, "stale_request".into()));
    let delayed = steer(r#"{"weights": {"b": 1}}"#).header("Livetier-Revision", 0);
    assert_eq!(fetch_reason(delayed).await, (503, "stale_request".into()));

    commit_request(build_request(&origins, Method::DELETE, "")).await;
    let definition = create_definition(60).to_string();
    write_request(&origins, &mut sockets[0], ("PUT", ""), &definition).await;
    assert_refusal(sockets.remove(0)).await;
}

#[tokio::test]
async fn epoch_header_binds_a_request_to_one_incarnation() {
    let origins = start_origins().await;
    let bind_request = |method, suffix| {
        build_request(&origins, method, suffix).header("Livetier-Epoch", origins.epoch.to_string())
    };
    commit_request(bind_request(Method::DELETE, "")).await;
    let create = bind_request(Method::PUT, "").json(&create_definition(60));
    assert_eq!(fetch_reason(create).await, (404, "stream_deleted".into()));

    commit_request(build_request(&origins, Method::PUT, "").json(&create_definition(60))).await;
    for (method, suffix) in REQUESTS {
        let request = bind_request(method.parse().unwrap(), suffix).body("old");
        assert_eq!(
            fetch_reason(request).await,
            (409, "other_epoch".into()),
            "{method} {suffix}"
        );
    }
    let invalid = build_request(&origins, Method::POST, "/end").header("Livetier-Epoch", "latest");
    assert_eq!(fetch_reason(invalid).await.0, 400);
}
