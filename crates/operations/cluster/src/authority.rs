//! The cluster's certificate authority.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use livetier_node::{
    Config, NodeConfig, read_text_file,
    tls::{read_certificates, read_certified_key},
};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use rustls::{client::verify_server_name, pki_types::CertificateDer};
use x509_parser::parse_x509_certificate;

use crate::{files::write_derived_file, write_private_file};

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFETIME_DAYS: u32 = 3650;
/// Apple's clients refuse server certificates that are valid for more than 825 days.
const NODE_LIFETIME_DAYS: u32 = 730;
/// After any run, each certificate outlasts the next yearly run by half a year.
const RENEWAL_DAYS: u32 = 548;
/// Every handshake has one signature by an edge and two verifications by its client. The default
/// P-384 takes several times as long.
const KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

/// Issues the certificates of nodes.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
}

impl Authority {
    /// Loads the authority of `config`, and first creates it if neither of its files exists.
    pub fn load_or_create(config: &Config) -> Result<Self> {
        let key_path = get_key_path(config);
        if !config.ca_certificate.try_exists()? {
            ensure!(
                !key_path.try_exists()?,
                "{} exists, but its certificate {} is missing; restore it from a backup or from any host",
                key_path.display(),
                config.ca_certificate.display()
            );
            let key = KeyPair::generate_for(KEY_ALGORITHM)?;
            let name = format!("livetier authority {:08x}", rand::random::<u32>());
            let mut parameters = build_parameters(&name, Vec::new(), AUTHORITY_LIFETIME_DAYS)?;
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
            write_private_file(&key_path, key.serialize_pem())?;
            write_private_file(&config.ca_certificate, parameters.self_signed(&key)?.pem())?;
        }
        let key = KeyPair::from_pem(&read_text_file(&key_path)?)
            .with_context(|| key_path.display().to_string())?;
        let certificate = read_certificates(&config.ca_certificate)?.swap_remove(0);
        ensure!(
            parse_x509_certificate(&certificate)
                .is_ok_and(|(_, parsed)| parsed.public_key().raw == key.subject_public_key_info()),
            "{} is not the key of the first certificate in {}",
            key_path.display(),
            config.ca_certificate.display()
        );
        Ok(Self {
            issuer: Issuer::from_ca_cert_der(&certificate, key)?,
            certificate,
        })
    }

    /// Issues each certificate of `node` that is missing, is for other hosts, is from another
    /// authority or expires within 18 months.
    pub fn update_certificates(&self, config: &Config, node: &NodeConfig) -> Result<()> {
        let mut outdated =
            list_certificates(config, node).filter(|spec| self.check_certificate(spec).is_err());
        outdated.try_for_each(|spec| self.issue_certificate(node, spec))
    }

    /// Replaces all keys and certificates of `node`.
    pub fn renew_certificates(&self, config: &Config, node: &NodeConfig) -> Result<()> {
        list_certificates(config, node).try_for_each(|spec| self.issue_certificate(node, spec))
    }

    /// The certificate and its key share a file, so that one rename rotates both.
    fn issue_certificate(&self, node: &NodeConfig, spec: CertificateSpec) -> Result<()> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let mut parameters = build_parameters(&node.name, spec.hosts, NODE_LIFETIME_DAYS)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = spec.usages;
        write_derived_file(
            &spec.path,
            parameters.signed_by(&key, &self.issuer)?.pem() + &key.serialize_pem(),
        )
    }

    fn check_certificate(&self, spec: &CertificateSpec) -> Result<()> {
        let key = read_certified_key(&spec.path, &spec.path)?;
        let certificate = key.end_entity_cert()?;
        for host in &spec.hosts {
            // A pool's wildcard is checked with the name of a member.
            let host = host.replace('*', "member");
            verify_server_name(&certificate.try_into()?, &host.try_into()?)?;
        }
        let (_, certificate) = parse_x509_certificate(certificate)?;
        let (_, authority) = parse_x509_certificate(&self.certificate)?;
        ensure!(certificate.issuer() == authority.subject());
        ensure!(
            certificate.validity().not_after.to_datetime() > SystemTime::now() + RENEWAL_DAYS * DAY
        );
        Ok(())
    }
}

pub(crate) fn get_key_path(config: &Config) -> PathBuf {
    config.secrets_dir.join("ca.key")
}

struct CertificateSpec {
    path: PathBuf,
    hosts: Vec<String>,
    usages: Vec<ExtendedKeyUsagePurpose>,
}

fn list_certificates(config: &Config, node: &NodeConfig) -> impl Iterator<Item = CertificateSpec> {
    use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    let identity = CertificateSpec {
        path: config.identity_path(&node.name),
        hosts: vec![node.identity().to_dns_name()],
        usages: vec![ServerAuth, ClientAuth],
    };
    let https = node.https.as_ref().map(|listener| CertificateSpec {
        path: config.https_certificate_path(&node.name),
        hosts: Vec::from_iter(BTreeSet::from([
            listener.advertised_host(),
            "127.0.0.1".to_owned(),
            "localhost".to_owned(),
            format!("{}.localhost", node.name),
        ])),
        usages: vec![ServerAuth],
    });
    [identity].into_iter().chain(https)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Topology, provision_directory};

    #[test]
    fn certificate_that_barely_outlasts_the_next_yearly_run_is_renewed() {
        let (directory, mut ports) = (tempfile::tempdir().unwrap(), 1..);
        let config = Topology::new(0, 0).build_local_config(|| ports.next().context("no port"));
        let config = provision_directory(directory.path(), config.unwrap()).unwrap();
        let authority = Authority::load_or_create(&config).unwrap();
        let spec = list_certificates(&config, &config.nodes[0]).next().unwrap();
        for (remaining_days, is_kept) in [(366, false), (700, true)] {
            let key = KeyPair::generate_for(KEY_ALGORITHM).unwrap();
            let parameters = build_parameters("node", spec.hosts.clone(), remaining_days).unwrap();
            let certificate = parameters.signed_by(&key, &authority.issuer).unwrap();
            write_derived_file(&spec.path, certificate.pem() + &key.serialize_pem()).unwrap();
            assert_eq!(authority.check_certificate(&spec).is_ok(), is_kept);
        }
    }
}
