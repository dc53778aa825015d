//! The code that passes handshake records to rustls. Inputs are XOR masks over a valid ClientHello.
#![no_main]

use std::sync::{Arc, LazyLock};

use livetier_http::{SharedTicketer, TicketSecret, TlsConfig, fuzzing::build_handshake_runner};
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

libfuzzer_sys::fuzz_target!(|mask: &[u8]| {
    let mut input = VALID_INPUT.clone();
    input.resize(input.len().max(mask.len()), 0);
    input
        .iter_mut()
        .zip(mask)
        .for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    RUN_HANDSHAKE(&input);
});

type Runner = Box<dyn Fn(&[u8]) + Send + Sync>;

static RUN_HANDSHAKE: LazyLock<Runner> = LazyLock::new(|| {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let private_key = identity.signing_key.serialize_der().try_into().unwrap();
    let key = CertifiedKey::from_der(vec![identity.cert.into()], private_key, &default_provider())
        .unwrap();
    let (ticketer, secret) = (
        SharedTicketer::default(),
        TicketSecret::from_seed(490_000, &[0; 32]),
    );
    ticketer.rotate_keys(secret, std::time::SystemTime::now());
    let resolver = Arc::new(SingleCertAndKey::from(key));
    Box::new(build_handshake_runner(&TlsConfig {
        ticketer: Some(ticketer.into()),
        ..TlsConfig::new(([127, 0, 0, 1], 0).into(), resolver)
    }))
});

/// The length of each read, and then the ClientHello.
static VALID_INPUT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut provider = default_provider();
    provider.kx_groups = vec![kx_group::X25519];
    let builder = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap();
    let config = builder
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let mut client =
        rustls::ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
    let mut input = vec![u8::MAX];
    client.write_tls(&mut input).unwrap();
    input
});
