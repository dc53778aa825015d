//! Decides whether clients can accept the certificate of a node's `https` listener.

use std::{net::IpAddr, path::PathBuf, sync::Arc};

use anyhow::{Result, bail, ensure};
use http::Uri;
use rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName},
    sign::CertifiedKey,
};
use x509_parser::{certificate::Validity, parse_x509_certificate, time::ASN1Time};

use crate::{Config, NodeConfig};

/// A loaded certificate chain with its key.
#[derive(Clone, Debug)]
pub(crate) struct HttpsCertificate {
    pub key: Arc<CertifiedKey>,
    path: PathBuf,
    /// Those of the certificate and of its issuer. Clients can replace the rest of a chain.
    validities: Vec<Validity>,
    /// The hosts at which clients reach the node, if the certificate names none of them.
    unmatched_hosts: Option<Vec<String>>,
}

impl HttpsCertificate {
    pub fn new(
        key: Arc<CertifiedKey>,
        path: PathBuf,
        config: &Config,
        node: &NodeConfig,
    ) -> Result<Self> {
        let mut validities = Vec::new();
        for certificate in key.cert.iter().take(2) {
            validities.push(parse_x509_certificate(certificate)?.1.validity().clone());
        }
        let (certificate, hosts) = (key.end_entity_cert()?, list_hosts(config, node));
        let mut has_match = false;
        for host in &hosts {
            has_match |= is_host_in_certificate(host, certificate)?;
        }
        Ok(Self {
            key,
            path,
            validities,
            unmatched_hosts: (!has_match).then_some(hosts),
        })
    }

    /// Returns the end of the validity, in seconds since the Unix epoch.
    pub fn find_expiry_timestamp(&self) -> Option<i64> {
        self.validities
            .iter()
            .map(|validity| validity.not_after.timestamp())
            .min()
    }

    /// Fails if the certificate names none of the node's hosts. It may still name a load balancer.
    pub fn check_name(&self) -> Result<()> {
        if let Some(hosts) = &self.unmatched_hosts {
            bail!(
                "the certificate in {} does not name {}",
                self.path.display(),
                hosts.join(" or ")
            );
        }
        Ok(())
    }

    /// Fails if clients that accept `previous` would refuse this certificate.
    pub fn check_replacement(&self, previous: &Self) -> Result<()> {
        if previous.check_usability().is_err() {
            return Ok(());
        }
        if self.path == previous.path && previous.check_name().is_ok() {
            self.check_name()?;
        }
        self.check_usability()
    }

    /// Fails with the reason for which every client would refuse the certificate now.
    pub fn check_usability(&self) -> Result<()> {
        let (path, now) = (self.path.display(), ASN1Time::now());
        for Validity {
            not_before,
            not_after,
        } in &self.validities
        {
            ensure!(
                now <= *not_after,
                "a certificate in {path} expired on {not_after}"
            );
            ensure!(
                now >= *not_before,
                "a certificate in {path} is not valid before {not_before}"
            );
        }
        Ok(())
    }
}

/// Whether the DER-encoded `certificate` names `host`.
pub fn is_host_in_certificate(host: &str, certificate: &[u8]) -> Result<bool> {
    let encoded = CertificateDer::from(certificate);
    let parsed = (&encoded).try_into()?;
    Ok(ServerName::try_from(host).is_ok_and(|name| verify_server_name(&parsed, &name).is_ok()))
}

/// Returns the advertised host, and those that steering uses in its place.
fn list_hosts(config: &Config, node: &NodeConfig) -> Vec<String> {
    let mut hosts = Vec::from_iter(node.https.iter().map(|listener| listener.advertised_host()));
    let is_loopback = |host: &String| {
        host == "localhost"
            || host
                .parse()
                .is_ok_and(|address: IpAddr| address.is_loopback())
    };
    if hosts.iter().any(is_loopback) {
        hosts.extend(["localhost".to_owned(), format!("{}.localhost", node.name)]);
    }
    let provider_url =
        (node.provider.as_ref()).and_then(|name| config.edge.provider_urls.get(name));
    hosts.extend(provider_url.and_then(|url| {
        Some(
            url.parse::<Uri>()
                .ok()?
                .host()?
                .trim_matches(['[', ']'])
                .to_owned(),
        )
    }));
    hosts.dedup();
    hosts
}
