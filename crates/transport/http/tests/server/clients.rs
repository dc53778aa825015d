//! Clients built on hyper, h2 and rustls.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::crypto::aws_lc_rs::kx_group;
use rustls::{ClientConfig, SupportedCipherSuite};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::client::TlsStream;

use crate::fixture::{IDENTITY, PATTERN, TIMEOUT, TestServer};

#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub is_http2: bool,
    pub is_tls: bool,
}

pub const PROTOCOLS: [Protocol; 4] = [
    Protocol {
        is_http2: true,
        is_tls: true,
    },
    Protocol {
        is_http2: true,
        is_tls: false,
    },
    Protocol {
        is_http2: false,
        is_tls: true,
    },
    Protocol {
        is_http2: false,
        is_tls: false,
    },
];

pub enum Client {
    Http1(http1::SendRequest<Empty<Bytes>>),
    Http2(http2::SendRequest<Empty<Bytes>>),
}

impl Client {
    pub async fn connect(server: &TestServer, Protocol { is_http2, is_tls }: Protocol) -> Self {
        if !is_tls {
            return Self::from_stream(connect_tcp(server, false).await, is_http2).await;
        }
        let mut config = build_tls_config(rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES);
        config.alpn_protocols = vec![if is_http2 { "h2" } else { "http/1.1" }.into()];
        Self::from_stream(connect_tls(server, &config).await, is_http2).await
    }

    pub async fn from_stream(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        is_http2: bool,
    ) -> Self {
        if is_http2 {
            let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream))
                .await
                .unwrap();
            tokio::spawn(connection);
            Self::Http2(sender)
        } else {
            let (sender, connection) = http1::handshake(TokioIo::new(stream)).await.unwrap();
            tokio::spawn(connection);
            Self::Http1(sender)
        }
    }

    pub async fn send_request(
        &mut self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
    ) -> hyper::Result<http::Response<Incoming>> {
        let builder = http::Request::builder()
            .method(method)
            .header("host", "localhost");
        let builder = headers.iter().fold(builder, |builder, &(name, value)| {
            builder.header(name, value)
        });
        match self {
            Self::Http1(sender) => {
                sender.ready().await?;
                sender
                    .send_request(builder.uri(target).body(Empty::new()).unwrap())
                    .await
            }
            Self::Http2(sender) => {
                sender
                    .send_request(
                        builder
                            .uri(format!("https://localhost{target}"))
                            .body(Empty::new())
                            .unwrap(),
                    )
                    .await
            }
        }
    }

    pub async fn fetch_body(&mut self, target: &str) -> hyper::Result<Bytes> {
        read_body(self.send_request("GET", target, &[]).await?).await
    }

    pub async fn assert_pattern(&mut self, path: &str, length: usize) {
        let body = self.fetch_body(&format!("{path}?{length}")).await.unwrap();
        assert!(
            body == PATTERN[..length],
            "{path}?{length} returned {} other bytes",
            body.len()
        );
    }
}

pub async fn read_body(response: http::Response<Incoming>) -> hyper::Result<Bytes> {
    Ok(tokio::time::timeout(TIMEOUT, response.collect())
        .await
        .unwrap()?
        .to_bytes())
}

/// Connects with a small receive buffer, so that large responses cause partial writes.
pub async fn connect_tcp(server: &TestServer, is_tls: bool) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 * 1024).unwrap();
    socket.set_nodelay(true).unwrap();
    if server.has_resetting_clients {
        socket.set_zero_linger().unwrap();
    }
    socket.connect(server.get_address(is_tls)).await.unwrap()
}

pub async fn connect_tls(server: &TestServer, config: &ClientConfig) -> TlsStream<TcpStream> {
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config.clone()));
    connector
        .connect(
            "localhost".try_into().unwrap(),
            connect_tcp(server, true).await,
        )
        .await
        .unwrap()
}

pub fn build_tls_config(suites: &[SupportedCipherSuite]) -> ClientConfig {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(IDENTITY.cert.der().clone()).unwrap();
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites = suites.to_vec();
    // The groups of a browser without post-quantum key exchange.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let versions: Vec<_> = suites.iter().map(SupportedCipherSuite::version).collect();
    let builder = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&versions)
        .unwrap();
    builder.with_root_certificates(roots).with_no_client_auth()
}

/// Sends `request`, and returns everything that the server sends before it closes the connection.
pub async fn exchange_text(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    request: &str,
) -> String {
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    let mut response = Vec::new();
    tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut response))
        .await
        .unwrap()
        .unwrap();
    String::from_utf8_lossy(&response).into_owned()
}
