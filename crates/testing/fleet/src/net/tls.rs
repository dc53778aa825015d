//! TLS through the unbuffered API of rustls, which decrypts in the thread's shared read buffer.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::client::{Resumption, UnbufferedClientConnection, WebPkiServerVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{CipherSuite, ClientConfig, RootCertStore};

use super::certificates::CachingVerifier;
use crate::HttpVersion;

/// A bound on the bytes that TLS adds to each record of at most 16 KiB, or sends in a key update.
const RECORD_OVERHEAD_BYTES: usize = 64;

/// Client configurations that differ in the protocols that they offer.
#[derive(Clone)]
pub struct TlsConfigs {
    auto: Arc<ClientConfig>,
    http1: Arc<ClientConfig>,
    http2: Arc<ClientConfig>,
}

impl TlsConfigs {
    /// Trusts the certificates in the PEM file `ca_certificate`, or else those of the system.
    pub fn load(ca_certificate: Option<&Path>) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = ca_certificate {
            let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect)
                .with_context(|| format!("cannot read the CA certificate {}", path.display()))?;
            roots.add_parsable_certificates(certificates);
            ensure!(
                !roots.is_empty(),
                "{} holds no PEM certificate",
                path.display()
            );
        } else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        // Players prefer AES-128-GCM.
        let mut provider = aws_lc_rs::default_provider();
        provider
            .cipher_suites
            .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);

        let provider = Arc::new(provider);
        let roots = Arc::new(roots);
        let mut config = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_no_client_auth();
        // Without any root this fails, and so does every handshake.
        if let Ok(verifier) = WebPkiServerVerifier::builder_with_provider(roots, provider).build() {
            config
                .dangerous()
                .set_certificate_verifier(Arc::new(CachingVerifier::new(verifier)));
        }
        // Simulated viewers are separate devices, so they must not share sessions.
        config.resumption = Resumption::disabled();
        let offer_protocols = |protocols: &[&str]| {
            let mut config = config.clone();
            config.alpn_protocols = protocols
                .iter()
                .map(|name| name.as_bytes().to_vec())
                .collect();
            Arc::new(config)
        };
        Ok(Self {
            auto: offer_protocols(&["h2", "http/1.1"]),
            http1: offer_protocols(&["http/1.1"]),
            http2: offer_protocols(&["h2"]),
        })
    }

    /// Starts a session with `host`.
    pub fn create_session(&self, host: &str, version: HttpVersion) -> io::Result<TlsSession> {
        let config = match version {
            HttpVersion::Auto => &self.auto,
            HttpVersion::Http1 => &self.http1,
            HttpVersion::Http2 => &self.http2,
        };
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let connection =
            UnbufferedClientConnection::new(config.clone(), name).map_err(io::Error::other)?;
        Ok(TlsSession {
            connection: Box::new(connection),
            is_closed: false,
        })
    }
}

/// The TLS state of one connection.
pub struct TlsSession {
    connection: Box<UnbufferedClientConnection>,
    /// Whether the server sent close_notify.
    pub is_closed: bool,
}

impl TlsSession {
    /// Returns the negotiated HTTP version, once the handshake is complete.
    pub fn get_http_version(&self) -> Option<HttpVersion> {
        match self.connection.alpn_protocol() {
            _ if self.connection.is_handshaking() => None,
            Some(b"h2") => Some(HttpVersion::Http2),
            _ => Some(HttpVersion::Http1),
        }
    }

    /// Decrypts the complete records of `input` into `handle_plaintext`, then appends handshake
    /// messages and the encryption of `plaintext` to `output`. Returns the bytes consumed.
    ///
    /// Returns early when the handshake completes, before it delivers any plaintext.
    pub fn process_records(
        &mut self,
        input: &mut [u8],
        plaintext: &[u8],
        output: &mut Vec<u8>,
        mut handle_plaintext: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        let was_handshaking = self.connection.is_handshaking();
        let (mut consumed, mut is_done) = (0, false);
        while !is_done && was_handshaking == self.connection.is_handshaking() {
            let UnbufferedStatus { mut discard, state } =
                self.connection.process_tls_records(&mut input[consumed..]);
            match state.map_err(io::Error::other)? {
                // In TLS 1.2 the server's last handshake message and its first data may arrive together.
                ConnectionState::ReadTraffic(_) if was_handshaking => is_done = true,
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record() {
                        let record = record.map_err(io::Error::other)?;
                        discard += record.discard;
                        handle_plaintext(record.payload)?;
                    }
                }
                ConnectionState::EncodeTlsData(mut message) => {
                    if let Err(EncodeError::InsufficientSize(size)) = message.encode(&mut []) {
                        append_bytes(output, size.required_size, |space| {
                            message.encode(space).map_err(io::Error::other)
                        })?;
                    }
                }
                ConnectionState::TransmitTlsData(transmission) => transmission.done(),
                ConnectionState::WriteTraffic(mut traffic) if !plaintext.is_empty() => {
                    let size =
                        plaintext.len() + (plaintext.len() / 16_384 + 2) * RECORD_OVERHEAD_BYTES;
                    append_bytes(output, size, |space| {
                        traffic.encrypt(plaintext, space).map_err(io::Error::other)
                    })?;
                    is_done = true;
                }
                ConnectionState::PeerClosed | ConnectionState::Closed => {
                    (self.is_closed, is_done) = (true, true)
                }
                _ => is_done = true,
            }
            consumed += discard;
        }
        Ok(consumed)
    }
}

/// Lets `fill` append up to `max_length` bytes to `output`. `fill` returns how many it wrote.
fn append_bytes(
    output: &mut Vec<u8>,
    max_length: usize,
    fill: impl FnOnce(&mut [u8]) -> io::Result<usize>,
) -> io::Result<()> {
    let start = output.len();
    output.resize(start + max_length, 0);
    let length = fill(&mut output[start..])?;
    output.truncate(start + length);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustls::version::{TLS12, TLS13};
    use rustls::{ServerConfig, ServerConnection};

    use super::*;

    #[test]
    fn plaintext_is_delivered_only_after_the_http_version_is_known() {
        let key = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let ca_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&ca_file, key.cert.pem()).unwrap();
        let configs = TlsConfigs::load(Some(ca_file.path())).unwrap();
        for version in [&TLS12, &TLS13] {
            let server_config =
                ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
                    .with_protocol_versions(&[version])
                    .unwrap()
                    .with_no_client_auth()
                    .with_single_cert(
                        vec![key.cert.der().clone()],
                        key.signing_key.serialize_der().try_into().unwrap(),
                    );
            let mut server = ServerConnection::new(server_config.unwrap().into()).unwrap();
            server.writer().write_all(b"settings").unwrap();
            let mut client = configs
                .create_session("localhost", HttpVersion::Auto)
                .unwrap();
            let (mut input, mut received) = (Vec::new(), Vec::new());
            for _ in 0..8 {
                let (mut output, is_established) =
                    (Vec::new(), client.get_http_version().is_some());
                let consumed = client.process_records(&mut input, &[], &mut output, |bytes| {
                    received.write_all(bytes)
                });
                input.drain(..consumed.unwrap());
                assert!(is_established || received.is_empty());
                if !output.is_empty() {
                    server.read_tls(&mut &output[..]).unwrap();
                    server.process_new_packets().unwrap();
                    server.write_tls(&mut input).unwrap();
                }
            }
            assert_eq!(received, b"settings");
        }
    }
}
