//! The HTTP client, whose sockets have the same TCP options as all others between nodes.

use std::{
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::BoxFuture;
use hyper::Uri;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use livetier_node::{
    Config, configure_node_socket,
    tls::{build_crypto_provider, read_certificates, read_root_store},
};
use rustls::ClientConfig;
use rustls_platform_verifier::Verifier;
use tokio::{net::TcpStream, time::timeout};
use tower_service::Service;

/// For TCP and TLS together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type HttpClient = Client<NodeConnector, reqwest::Body>;

#[derive(Clone)]
pub(crate) struct NodeConnector(HttpsConnector<HttpConnector>);

/// Returns a client with the trust anchors of [`Config::create_client_builder`], whose own client
/// does not expose its sockets.
pub(crate) fn build_http_client(config: &Config) -> anyhow::Result<HttpClient> {
    let provider = build_crypto_provider();
    let tls = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?;
    let tls = if (config.nodes.iter()).any(|node| node.https_certificate.is_some()) {
        let authorities = read_certificates(&config.ca_certificate)?;
        let verifier = Verifier::new_with_extra_roots(authorities, provider)?;
        tls.dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
    } else {
        tls.with_root_certificates(read_root_store(&config.ca_certificate)?)
    };
    Ok(Client::builder(TokioExecutor::new())
        .timer(TokioTimer::new())
        .pool_idle_timeout(None)
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(PING_TIMEOUT)
        .http2_keep_alive_while_idle(true)
        .build(NodeConnector::new(tls.with_no_client_auth())))
}

impl NodeConnector {
    fn new(tls: ClientConfig) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls);
        Self(
            builder
                .https_or_http()
                .enable_all_versions()
                .wrap_connector(tcp),
        )
    }
}

impl Service<Uri> for NodeConnector {
    type Response = MaybeHttpsStream<TokioIo<TcpStream>>;
    type Error = Box<dyn std::error::Error + Send + Sync>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = timeout(CONNECT_TIMEOUT, self.0.call(uri));
        Box::pin(async move {
            let stream = connecting.await.map_err(io::Error::from)??;
            configure_node_socket(get_socket(&stream))?;
            Ok(stream)
        })
    }
}

fn get_socket(stream: &MaybeHttpsStream<TokioIo<TcpStream>>) -> &TcpStream {
    match stream {
        MaybeHttpsStream::Http(stream) => stream.inner(),
        MaybeHttpsStream::Https(stream) => stream.inner().get_ref().0.inner().inner(),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustls::RootCertStore;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn socket_has_the_options_of_a_node() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let uri = format!("http://{}", listener.local_addr().unwrap());
        let tls = ClientConfig::builder_with_provider(build_crypto_provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        let stream = NodeConnector::new(tls)
            .call(uri.parse().unwrap())
            .await
            .unwrap();
        let socket = socket2::SockRef::from(get_socket(&stream));
        assert!(socket.tcp_thin_linear_timeouts().unwrap());
    }
}
