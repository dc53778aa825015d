//! TLS settings of the playback listener.

use std::net::SocketAddr;
use std::sync::Arc;

use rustls::server::ResolvesServerCert;

/// The TLS listener.
#[derive(Clone)]
pub struct TlsConfig {
    /// The address to bind. Port 0 selects a free port.
    pub address: SocketAddr,
    /// Consulted at each handshake, so a resolver that replaces its key reloads the certificate.
    pub certificate_resolver: Arc<dyn ResolvesServerCert>,
    /// Servers with the same secret resume each other's sessions. It needs at least 128 bits of
    /// entropy. Without one, sessions resume on this server only.
    pub ticket_secret: Option<Vec<u8>>,
}

impl TlsConfig {
    pub(crate) fn build_server_config(&self) -> Result<rustls::ServerConfig, rustls::Error> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self.certificate_resolver.clone());
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(config)
    }
}
