//! HTTP/1.x on the wire.

use crate::clients::{connect_tcp, exchange_text};
use crate::fixture::TestServer;

async fn send_text(request: &str) -> String {
    let server = TestServer::start();
    exchange_text(connect_tcp(&server, false).await, request).await
}

#[tokio::test]
async fn pipelined_requests_beyond_the_input_limit_are_answered_in_order() {
    let padding = "a".repeat(1000);
    let requests: String = (0..200)
        .map(|index| format!("GET /{index} HTTP/1.1\r\nHost: a\r\nCookie: {padding}\r\n\r\n"))
        .collect();
    let response = send_text(&format!(
        "{requests}GET /200 HTTP/1.1\r\nHOST: a\r\nConnection: Close\r\n\r\n"
    ))
    .await;
    let paths = response
        .split("Get a /")
        .skip(1)
        .map(|rest| rest.split(' ').next().unwrap().parse::<u32>().unwrap());
    assert!(paths.eq(0..=200));
}

#[tokio::test]
async fn invalid_requests_get_an_error_with_cors_and_a_closed_connection() {
    let oversized = format!(
        "GET / HTTP/1.1\r\nHost: a\r\nCookie: {}\r\n\r\n",
        "a".repeat(40_000)
    );
    let cases = [
        ("\x16\x03\x01 not HTTP", 400),
        ("GET / HTTP/1.1\r\n\r\n", 400),
        ("GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n", 400),
        ("GET / HTTP/1.1\r\nHost: a\"b\r\n\r\n", 400),
        (
            "GET / HTTP/1.1\r\nHost: a\r\nContent-Length : 5\r\n\r\n",
            400,
        ),
        ("GET relative HTTP/1.1\r\nHost: a\r\n\r\n", 400),
        ("GET /é HTTP/1.1\r\nHost: a\r\n\r\n", 400),
        (&oversized, 431),
    ];
    for (request, status) in cases {
        let response = send_text(request).await;
        assert!(
            response.starts_with(&format!("HTTP/1.1 {status} ")),
            "{request:.60}: {response}"
        );
        assert!(response.contains("access-control-allow-origin: *"));
    }
}

#[tokio::test]
async fn request_body_is_never_parsed_as_a_request() {
    for framing in [
        "Content-Length: 35",
        "Transfer-Encoding: chunked",
        "Content-Length: 0\r\nContent-Length: 35",
    ] {
        let response = send_text(&format!("POST / HTTP/1.1\r\nHost: a\r\n{framing}\r\n\r\nGET /smuggled HTTP/1.1\r\nHost: a\r\n\r\n")).await;
        assert!(
            response.contains("connection: close")
                && response.contains("Other a /")
                && !response.contains("smuggled"),
            "{response}"
        );
    }
}

#[tokio::test]
async fn http10_gets_a_content_length_instead_of_chunks() {
    let response = send_text("GET /chunked?1000000 HTTP/1.0\r\n\r\n").await;
    let (head, _) = response.split_once("\r\n\r\n").unwrap();
    assert!(
        head.contains("content-length: 1000000") && !head.contains("chunked"),
        "{head}"
    );
}

#[tokio::test]
async fn http10_keep_alive_and_absolute_targets_work() {
    let response = send_text(
        "GET /a HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\nGET http://edge:80/b?c HTTP/1.0\r\n\r\n",
    )
    .await;
    assert!(
        response.contains("connection: keep-alive")
            && response.ends_with("Get edge:80 /b c None false ;"),
        "{response}"
    );
}

#[tokio::test]
async fn http10_response_of_unknown_length_is_refused_when_it_fails() {
    let response = send_text("GET /reset HTTP/1.0\r\n\r\n").await;
    assert!(
        response.starts_with("HTTP/1.1 503") && response.contains("retry-after: 1"),
        "{response}"
    );
}
