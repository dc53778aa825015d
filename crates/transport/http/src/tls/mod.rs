//! TLS: rustls performs the handshake and the key schedule, and its providers the cryptography.
//! Only the framing of records after the handshake is ours, so that no plaintext is copied.

mod cipher;
mod handshake;
mod record;
mod ticket;

use std::net::SocketAddr;
use std::sync::Arc;

pub use handshake::Handshake;
pub use record::{Alert, KeyState, PeerState, RecordLayer};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::server::{NoServerSessionStorage, ResolvesServerCert};
use rustls::{ServerConfig, SupportedCipherSuite};
pub use ticket::{SharedTicketer, TicketSecret};

/// The TLS listener.
#[derive(Clone)]
pub struct TlsConfig {
    /// The address to bind. Port 0 selects a free port.
    pub address: SocketAddr,
    /// Consulted at each handshake, so a resolver that replaces its key reloads the certificate.
    pub certificate_resolver: Arc<dyn ResolvesServerCert>,
    /// Servers whose ticketers have the same secret resume each other's sessions. Without one,
    /// sessions resume on this server only.
    pub ticketer: Option<Arc<SharedTicketer>>,
    /// After this many records, TLS 1.3 changes its key and TLS 1.2 drains its connection. A
    /// TLS 1.2 connection that reaches twice as many is closed.
    pub records_per_key: u32,
}

/// Two configurations that differ only in the order of their cipher suites.
#[derive(Clone)]
pub struct HandshakeConfigs {
    /// AES-128-GCM first, which is the cheapest for the server.
    pub prefer_aes: Arc<ServerConfig>,
    /// For clients that list ChaCha20 first, which shows that they have no AES hardware.
    pub prefer_chacha: Arc<ServerConfig>,
    pub records_per_key: u32,
}

/// The peer broke the TLS protocol, or a record failed authentication.
#[derive(Debug, PartialEq, Eq)]
pub struct TlsError;

/// Half of the AES-GCM limit that rustls applies (RFC 8446, section 5.5).
const DEFAULT_RECORDS_PER_KEY: u32 = 1 << 23;

static AES_128_SUITES: [SupportedCipherSuite; 3] = [
    cipher_suite::TLS13_AES_128_GCM_SHA256,
    cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    cipher_suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
];
static AES_256_SUITES: [SupportedCipherSuite; 3] = [
    cipher_suite::TLS13_AES_256_GCM_SHA384,
    cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
    cipher_suite::TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
];
static CHACHA_SUITES: [SupportedCipherSuite; 3] = [
    cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    cipher_suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
    cipher_suite::TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
];

impl TlsConfig {
    pub fn new(address: SocketAddr, certificate_resolver: Arc<dyn ResolvesServerCert>) -> Self {
        Self {
            address,
            certificate_resolver,
            ticketer: None,
            records_per_key: DEFAULT_RECORDS_PER_KEY,
        }
    }
}

impl HandshakeConfigs {
    pub fn new(tls: &TlsConfig) -> Result<Self, rustls::Error> {
        let ticketer = match &tls.ticketer {
            Some(ticketer) => ticketer.clone(),
            None => rustls::crypto::aws_lc_rs::Ticketer::new()?,
        };
        let build_config = |suites: [[SupportedCipherSuite; 3]; 3]| {
            let provider = CryptoProvider {
                cipher_suites: suites.concat(),
                // rustls prefers P-384 to X25519 if it has both. Clients list P-384 without a key
                // share, so that would cost a round trip and a slower key exchange.
                kx_groups: vec![
                    kx_group::X25519MLKEM768,
                    kx_group::X25519,
                    kx_group::SECP256R1,
                ],
                ..default_provider()
            };
            let mut config = ServerConfig::builder_with_provider(Arc::new(provider))
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(tls.certificate_resolver.clone());
            config.alpn_protocols =
                vec![b"h2".to_vec(), b"http/1.1".to_vec(), b"http/1.0".to_vec()];
            config.ignore_client_order = true;
            config.enable_secret_extraction = true;
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.ticketer = ticketer.clone();
            Ok::<_, rustls::Error>(Arc::new(config))
        };
        Ok(Self {
            prefer_aes: build_config([AES_128_SUITES, AES_256_SUITES, CHACHA_SUITES])?,
            prefer_chacha: build_config([CHACHA_SUITES, AES_128_SUITES, AES_256_SUITES])?,
            records_per_key: tls.records_per_key,
        })
    }
}

impl From<rustls::Error> for TlsError {
    fn from(error: rustls::Error) -> Self {
        tracing::debug!(%error, "TLS connection failed");
        Self
    }
}

impl From<aws_lc_rs::error::Unspecified> for TlsError {
    fn from(_: aws_lc_rs::error::Unspecified) -> Self {
        Self
    }
}
