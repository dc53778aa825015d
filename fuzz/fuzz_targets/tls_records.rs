//! The record layer after the handshake. The first byte selects the cipher suite and the key limit.
#![no_main]

use std::sync::{Arc, LazyLock};

use livetier_http::{TlsConfig, fuzzing::run_record_script};
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, RootCertStore};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&mode, script)) = input.split_first() else {
        return;
    };
    let (server, clients) = &*CONFIGS;
    let server = TlsConfig {
        records_per_key: 1 << (mode / 32),
        ..server.clone()
    };
    let client = clients[usize::from(mode) % clients.len()].clone();
    let client = ClientConnection::new(client, "localhost".try_into().unwrap()).unwrap();
    run_record_script(&server, client, script);
});

/// The server, and one client for each cipher suite that its ECDSA key allows.
static CONFIGS: LazyLock<(TlsConfig, Vec<Arc<ClientConfig>>)> = LazyLock::new(|| {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let private_key = identity.signing_key.serialize_der().try_into().unwrap();
    let key = CertifiedKey::from_der(vec![identity.cert.into()], private_key, &default_provider())
        .unwrap();
    let mut suites = default_provider().cipher_suites;
    suites.retain(|suite| !format!("{suite:?}").contains("RSA"));
    let clients = suites.into_iter().map(|suite| {
        let mut provider = default_provider();
        provider.cipher_suites = vec![suite];
        provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap();
        Arc::new(
            builder
                .with_root_certificates(roots.clone())
                .with_no_client_auth(),
        )
    });
    let resolver = Arc::new(SingleCertAndKey::from(key));
    (
        TlsConfig::new(([127, 0, 0, 1], 0).into(), resolver),
        clients.collect(),
    )
});
