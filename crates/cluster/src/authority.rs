//! The cluster's certificate authority.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use livetier_node::{Config, NodeConfig, read_text_file};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::write_private_file;

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME_DAYS: u32 = 3650;
/// Apple's clients refuse server certificates that are valid for more than 825 days.
const NODE_LIFETIME_DAYS: u32 = 730;

/// Issues the certificates of nodes.
pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// Loads the authority of `config`, and first creates it if `ca_certificate` does not exist.
    pub fn load_or_create(config: &Config) -> Result<Self> {
        let key_path = config.secrets_dir.join("ca.key");
        if !config.ca_certificate.exists() {
            let key = KeyPair::generate()?;
            let name = format!("livetier authority {:08x}", rand::random::<u32>());
            let mut parameters = build_parameters(&name, Vec::new(), AUTHORITY_LIFETIME_DAYS)?;
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
            write_private_file(&key_path, key.serialize_pem())?;
            write_private_file(&config.ca_certificate, parameters.self_signed(&key)?.pem())?;
        }
        let key = KeyPair::from_pem(&read_text_file(&key_path)?)
            .with_context(|| key_path.display().to_string())?;
        Issuer::from_ca_cert_pem(&read_text_file(&config.ca_certificate)?, key)
            .map(Self)
            .with_context(|| config.ca_certificate.display().to_string())
    }

    /// Writes new keys and certificates for `node` in `secrets_dir`.
    pub fn issue_certificates(&self, config: &Config, node: &NodeConfig) -> Result<()> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let identity = self.issue_pem(
            node,
            vec![node.identity().to_dns_name()],
            vec![ServerAuth, ClientAuth],
        )?;
        write_private_file(&config.identity_path(&node.name), identity)?;
        let Some(listener) = &node.https else {
            return Ok(());
        };
        let hosts = BTreeSet::from([
            listener.advertised_host(),
            "127.0.0.1".to_owned(),
            "localhost".to_owned(),
            format!("{}.localhost", node.name),
        ]);
        let https = self.issue_pem(node, hosts.into_iter().collect(), vec![ServerAuth])?;
        write_private_file(&config.https_certificate_path(&node.name), https)
    }

    /// The certificate and its key share a file, so that one rename rotates both.
    fn issue_pem(
        &self,
        node: &NodeConfig,
        hosts: Vec<String>,
        usages: Vec<ExtendedKeyUsagePurpose>,
    ) -> Result<String> {
        let key = KeyPair::generate()?;
        let mut parameters = build_parameters(&node.name, hosts, NODE_LIFETIME_DAYS)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        Ok(parameters.signed_by(&key, &self.0)?.pem() + &key.serialize_pem())
    }
}

fn build_parameters(
    common_name: &str,
    hosts: Vec<String>,
    lifetime_days: u32,
) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    // The early start tolerates clock skew between hosts.
    parameters.not_before = (SystemTime::now() - 7 * DAY).into();
    parameters.not_after = (SystemTime::now() + lifetime_days * DAY).into();
    Ok(parameters)
}
