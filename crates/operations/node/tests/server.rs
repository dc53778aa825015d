//! The limits of the server behind the admin, ingest and gateway listeners.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Bytes,
    routing::{get, put},
};
use livetier_node::{HttpServer, ServerLimits, tls::build_crypto_provider};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Barrier,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::sync::CancellationToken;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nhost: test\r\n\r\n";

/// Limits whose timeouts never expire in a test, so that only the one under test closes a connection.
fn build_limits() -> ServerLimits {
    let long_timeout = 10 * TEST_TIMEOUT;
    ServerLimits {
        first_request_timeout: long_timeout,
        idle_timeout: long_timeout,
        body_idle_timeout: long_timeout,
        ..ServerLimits::default()
    }
}

async fn start_server(limits: ServerLimits, router: Router) -> (SocketAddr, CancellationToken) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, shutdown) = (listener.local_addr().unwrap(), CancellationToken::new());
    let router = router
        .route("/", get(""))
        .route("/upload", put(async |_: Bytes| ""));
    tokio::spawn(
        HttpServer {
            listener,
            tls: None,
            limits,
        }
        .serve(router, shutdown.clone()),
    );
    (address, shutdown)
}

async fn connect_to_tls_server(limits: ServerLimits, router: Router) -> TlsStream<TcpStream> {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let certificate = identity.cert.der().clone();
    let server_config = ServerConfig::builder_with_provider(build_crypto_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], identity.signing_key.into());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let server = HttpServer {
        listener,
        tls: Some(server_config.unwrap().into()),
        limits,
    };
    tokio::spawn(server.serve(router, CancellationToken::new()));
    let mut roots = RootCertStore::empty();
    roots.add(certificate).unwrap();
    let client_config = ClientConfig::builder_with_provider(build_crypto_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(client_config));
    connector
        .connect("localhost".try_into().unwrap(), stream)
        .await
        .unwrap()
}

async fn send_bytes(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    // The server may close the connection before it has read everything.
    let _ = stream.write_all(bytes).await;
    stream
}

/// Reads a response head. `None` means that the server closed the connection instead.
async fn read_status(stream: &mut TcpStream) -> Option<u16> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(
            timeout(TEST_TIMEOUT, stream.read_u8())
                .await
                .expect("no response and no close")
                .ok()?,
        );
    }
    Some(str::from_utf8(&head[9..12]).unwrap().parse().unwrap())
}

#[tokio::test]
async fn malformed_and_oversized_requests_are_refused() {
    let (address, _) = start_server(build_limits(), Router::new()).await;
    assert_eq!(
        read_status(&mut send_bytes(address, b"\x16\x03\x01 \0\r\n\r\n").await).await,
        Some(400)
    );
    let request = format!("GET / HTTP/1.1\r\nx: {}\r\n\r\n", "x".repeat(300 << 10));
    let status = read_status(&mut send_bytes(address, request.as_bytes()).await).await;
    assert!(matches!(status, Some(431) | None), "{status:?}");
}

#[tokio::test]
async fn a_head_that_arrives_byte_by_byte_times_out() {
    let limits = ServerLimits {
        first_request_timeout: SHORT_TIMEOUT,
        ..build_limits()
    };
    let (address, _) = start_server(limits, Router::new()).await;
    let mut stream = send_bytes(address, b"GET / HTTP/1.1\r\nx: ").await;
    let send_slowly = async {
        while stream.write_all(b"x").await.is_ok() {
            sleep(SHORT_TIMEOUT / 10).await;
        }
    };
    timeout(TEST_TIMEOUT, send_slowly).await.unwrap();
}

#[tokio::test]
async fn connections_without_a_request_time_out() {
    let limits = ServerLimits {
        first_request_timeout: SHORT_TIMEOUT,
        ..build_limits()
    };
    let (address, _) = start_server(limits, Router::new()).await;
    for bytes in [&b""[..], b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"] {
        assert_eq!(
            read_status(&mut send_bytes(address, bytes).await).await,
            None
        );
    }
}

#[tokio::test]
async fn an_idle_connection_is_closed() {
    let limits = ServerLimits {
        idle_timeout: SHORT_TIMEOUT,
        ..build_limits()
    };
    let mut stream = send_bytes(start_server(limits, Router::new()).await.0, REQUEST).await;
    assert_eq!(read_status(&mut stream).await, Some(200));
    assert_eq!(read_status(&mut stream).await, None);
}

#[tokio::test]
async fn a_stalled_body_fails_its_request() {
    let limits = ServerLimits {
        body_idle_timeout: SHORT_TIMEOUT,
        ..build_limits()
    };
    let (address, _) = start_server(limits, Router::new()).await;
    let mut stream = send_bytes(
        address,
        b"PUT /upload HTTP/1.1\r\ncontent-length: 9\r\n\r\npart",
    )
    .await;
    assert_eq!(read_status(&mut stream).await, Some(400));
}

#[tokio::test]
async fn a_connection_flood_evicts_only_its_own_connections() {
    let limits = ServerLimits {
        max_connections: 8,
        ..build_limits()
    };
    let (address, _) = start_server(limits, Router::new()).await;
    let mut client = send_bytes(address, REQUEST).await;
    assert_eq!(read_status(&mut client).await, Some(200));
    let mut flood = Vec::new();
    for _ in 0..100 {
        flood.push(send_bytes(address, b"GET").await);
    }
    for stream in &mut flood[..100 - limits.max_connections] {
        assert_eq!(read_status(stream).await, None);
    }
    client.write_all(REQUEST).await.unwrap();
    assert_eq!(read_status(&mut client).await, Some(200));
    assert_eq!(
        read_status(&mut send_bytes(address, REQUEST).await).await,
        Some(200)
    );
}

#[tokio::test]
async fn shutdown_lets_an_open_request_finish() {
    let barrier = Arc::new(Barrier::new(2));
    let handler_barrier = barrier.clone();
    let hold_request = move || async move {
        handler_barrier.wait().await;
        handler_barrier.wait().await;
    };
    let (address, shutdown) = start_server(
        build_limits(),
        Router::new().route("/held", get(hold_request)),
    )
    .await;
    let mut idle = send_bytes(address, REQUEST).await;
    assert_eq!(read_status(&mut idle).await, Some(200));
    let mut held = send_bytes(address, b"GET /held HTTP/1.1\r\n\r\n").await;
    barrier.wait().await;
    shutdown.cancel();
    assert_eq!(read_status(&mut idle).await, None);
    barrier.wait().await;
    assert_eq!(read_status(&mut held).await, Some(200));
}

#[tokio::test]
async fn pipelined_uploads_are_handled_after_their_client_has_closed() {
    let (sender, mut bodies) = tokio::sync::mpsc::unbounded_channel();
    let record_body = move |body: Bytes| async move {
        sleep(SHORT_TIMEOUT / 10).await;
        sender.send(body).unwrap();
    };
    let router = Router::new().route("/segment", put(record_body));
    let (address, _) = start_server(build_limits(), router).await;
    let upload = b"PUT /segment HTTP/1.1\r\ncontent-length: 4\r\n\r\npart";
    // The end of the input cancels the last handler.
    drop(send_bytes(address, &[&upload.repeat(5), REQUEST].concat()).await);
    for _ in 0..5 {
        assert_eq!(
            timeout(TEST_TIMEOUT, bodies.recv()).await.unwrap().unwrap(),
            "part"
        );
    }
}

#[tokio::test]
async fn a_request_behind_an_unread_response_does_not_keep_its_connection() {
    let limits = ServerLimits {
        idle_timeout: SHORT_TIMEOUT,
        ..build_limits()
    };
    // The server reads the next request when a body ends after its response.
    let respond_early = async |body| {
        tokio::spawn(axum::body::to_bytes(body, usize::MAX));
        vec![0u8; 16_000]
    };
    let router = Router::new().route("/large", put(respond_early));
    let mut stream = connect_to_tls_server(limits, router).await;
    let request = b"PUT /large HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n1\r\nc\r\n0\r\n\r\n";
    stream.write_all(&request.repeat(1000)).await.unwrap();
    let wait_until_closed = async {
        while stream.write_all(b"\r\n").await.is_ok() {
            sleep(SHORT_TIMEOUT).await;
        }
    };
    timeout(TEST_TIMEOUT, wait_until_closed).await.unwrap();
}

#[tokio::test]
async fn idle_connections_are_evicted_before_a_running_upload() {
    let limits = ServerLimits {
        max_connections: 4,
        ..build_limits()
    };
    let (address, _) = start_server(limits, Router::new()).await;
    let request = b"PUT /upload HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 4\r\n\r\n";
    let mut upload = send_bytes(address, request).await;
    assert_eq!(read_status(&mut upload).await, Some(100));
    let mut idle_streams = Vec::new();
    for _ in 0..8 {
        let mut stream = send_bytes(address, REQUEST).await;
        assert_eq!(read_status(&mut stream).await, Some(200));
        idle_streams.push(stream);
    }
    upload.write_all(b"part").await.unwrap();
    assert_eq!(read_status(&mut upload).await, Some(200));
}
