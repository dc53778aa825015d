//! What a command needs to reach a running cluster.

use std::path::Path;

use anyhow::Result;

use crate::{Config, NodeConfig, Role, TokenScope, tls::read_certificates};

/// The addresses, certificate authority and tokens of a cluster.
#[derive(Clone, Debug)]
pub struct ClusterAccess {
    pub config: Config,
}

impl ClusterAccess {
    /// Loads the configuration file at `config_path`.
    pub fn load(config_path: &Path) -> Result<Self> {
        Ok(Self {
            config: Config::load(config_path)?,
        })
    }

    /// The `https` base URLs of the origins.
    pub fn origin_urls(&self) -> Vec<String> {
        self.config
            .nodes_with_role(Role::Origin)
            .filter_map(NodeConfig::https_url)
            .collect()
    }

    /// Reads `LIVETIER_INGEST_TOKEN` or `LIVETIER_ADMIN_TOKEN` if it is set, or else the token file.
    pub fn read_token(&self, scope: TokenScope) -> Result<String> {
        std::env::var(format!("LIVETIER_{scope}_TOKEN").to_uppercase())
            .or_else(|_| self.config.read_token(scope))
    }
}

impl Config {
    /// Starts an HTTP client that uses no proxy and trusts `ca_certificate`. It also trusts the
    /// system's authorities if a node has an `https_certificate` from the operator.
    pub fn create_client_builder(&self) -> Result<reqwest::ClientBuilder> {
        let authorities: Vec<_> = read_certificates(&self.ca_certificate)?
            .iter()
            .map(|certificate| reqwest::Certificate::from_der(certificate))
            .collect::<Result<_, _>>()?;
        let builder = reqwest::Client::builder().no_proxy();
        Ok(
            if self
                .iter_entries()
                .any(|node| node.https_certificate.is_some())
            {
                builder.tls_certs_merge(authorities)
            } else {
                builder.tls_certs_only(authorities)
            },
        )
    }
}
