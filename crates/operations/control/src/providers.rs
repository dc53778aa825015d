//! Checks the certificates at the addresses in `edge.provider_urls`.
//!
//! The configuration does not show whether such an address leads to an edge or to a cache that has a
//! certificate of its own. Only a connection does.

use anyhow::{Context, Result};
use futures::future::join_all;
use livetier_node::is_host_in_certificate;
use reqwest::{Url, redirect::Policy, tls::TlsInfo};

use crate::{ClusterReport, ControlClient, client::STATUS_TIMEOUT};

impl ControlClient {
    /// Like [`Self::collect_report`], with a problem on the edges of each provider whose address has a
    /// certificate for another host, or does not answer.
    pub async fn collect_report_with_providers(&self) -> ClusterReport {
        let urls = &self.config.edge.provider_urls;
        let checks = join_all(urls.values().map(|url| self.has_matching_certificate(url)));
        let (mut report, results) = tokio::join!(self.collect_report(), checks);
        for ((provider, url), result) in urls.iter().zip(results) {
            let subject = format!("the certificate at {url}, from edge.provider_urls,");
            let problem = match result {
                Ok(true) => continue,
                Ok(false) => format!("{subject} does not name that host"),
                Err(error) => format!("{subject} cannot be checked: {}", error.root_cause()),
            };
            for node in &mut report.nodes {
                if node.provider.as_ref() == Some(provider) {
                    node.problems.push(problem.clone());
                }
            }
        }
        report
    }

    async fn has_matching_certificate(&self, url: &str) -> Result<bool> {
        let url = Url::parse(url)?;
        let Some(host) = url.host_str().filter(|_| url.scheme() == "https") else {
            return Ok(true);
        };
        let mut builder = self.config.create_client_builder()?;
        // Browsers resolve these names themselves (RFC 6761), and the system may not.
        if host.ends_with(".localhost") {
            builder = builder.resolve(host, ([127, 0, 0, 1], 0).into());
        }
        // The viewers' authorities are unknown here, and the request has no secret.
        let client = builder
            .tls_danger_accept_invalid_certs(true)
            .tls_info(true)
            .redirect(Policy::none())
            .timeout(STATUS_TIMEOUT)
            .build()?;
        let response = client.head(url.clone()).send().await?;
        let certificate = (response.extensions().get())
            .and_then(TlsInfo::peer_certificate)
            .context("the server sent no certificate")?;
        is_host_in_certificate(host.trim_matches(['[', ']']), certificate)
    }
}
