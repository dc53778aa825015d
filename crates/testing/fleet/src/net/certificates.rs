//! Verifies each certificate chain once a second instead of once per viewer.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

/// Reuses a successful verification for the same name, chain and second. The signature of every
/// handshake is still verified.
#[derive(Debug)]
pub struct CachingVerifier {
    inner: Arc<WebPkiServerVerifier>,
    verified: Mutex<HashMap<ServerName<'static>, (UnixTime, Vec<CertificateDer<'static>>)>>,
}

impl CachingVerifier {
    pub fn new(inner: Arc<WebPkiServerVerifier>) -> Self {
        Self {
            inner,
            verified: Mutex::default(),
        }
    }
}

impl ServerCertVerifier for CachingVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = [leaf].into_iter().chain(intermediates);
        let entry = (
            now,
            chain
                .map(|certificate| certificate.clone().into_owned())
                .collect(),
        );
        let name = name.to_owned();
        if self.verified.lock().get(&name) != Some(&entry) {
            self.inner
                .verify_server_cert(leaf, intermediates, &name, ocsp_response, now)?;
            self.verified.lock().insert(name, entry);
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn success_is_not_reused_for_another_certificate_name_or_time() {
        let [trusted, untrusted] = [(); 2].map(|()| {
            rcgen::generate_simple_self_signed(["a.localhost".into()])
                .unwrap()
                .cert
                .der()
                .clone()
        });
        let mut roots = rustls::RootCertStore::empty();
        roots.add(trusted.clone()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let builder = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.into());
        let verifier = CachingVerifier::new(builder.build().unwrap());
        let [now, expired] = [1 << 30, 1 << 37]
            .map(|seconds| UnixTime::since_unix_epoch(std::time::Duration::from_secs(seconds)));
        for (certificate, name, time, is_valid) in [
            (&trusted, "a.localhost", now, true),
            (&untrusted, "a.localhost", now, false),
            (&trusted, "b.localhost", now, false),
            (&trusted, "a.localhost", expired, false),
            (&trusted, "a.localhost", now, true),
        ] {
            let result =
                verifier.verify_server_cert(certificate, &[], &name.try_into().unwrap(), &[], time);
            assert_eq!(result.is_ok(), is_valid);
        }
    }
}
