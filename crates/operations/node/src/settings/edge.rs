//! The `[edge]` table.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::{NonZeroU32, NonZeroUsize},
    path::PathBuf,
};

use anyhow::ensure;
use http::Uri;
use reqwest::Url;
use serde::{Deserialize, Serialize};

use super::Networks;

/// Settings that apply to every edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EdgeSettings {
    /// The number of playback worker threads. The default is one per available core.
    pub threads: Option<NonZeroUsize>,
    /// The size of the part cache.
    pub cache_mib: u32,
    /// The rate of an edge's link to its viewers. Without it, the edge probes the link.
    pub link_mbit_per_s: Option<NonZeroU32>,
    /// Has no effect. It is accepted because configuration files of version 0.2 may set it.
    #[serde(skip_serializing)]
    pub measure_link: bool,
    /// The longest time for which an edge keeps serving after SIGTERM while its viewers move away.
    pub drain_timeout_s: u32,
    /// The number of requests per second that each worker thread logs. 0 disables the access log.
    pub access_log_rate: u32,
    /// Whether each edge appends usage records to `usage.jsonl` in its data directory. It is off because
    /// that file grows and has viewers' addresses. Turn it on for billing: see `journal/stream-figures.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub usage_log: bool,
    /// The streams that need a playback token: names, or prefixes that end in `*`.
    pub protected_streams: Vec<String>,
    /// The playback tokens that are refused before their expiry, with or without their signatures.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_tokens: BTreeSet<String>,
    /// The proxies whose `X-Forwarded-For` states the viewer's address.
    #[serde(skip_serializing_if = "Networks::is_empty")]
    pub trusted_proxies: Networks,
    /// The load balancers whose connections begin with a header of the PROXY protocol.
    #[serde(skip_serializing_if = "Networks::is_empty")]
    pub proxy_protocol_peers: Networks,
    /// The origins, such as `https://www.example.com`, whose pages may send credentials.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub credential_origins: Vec<String>,
    /// The public origin of a provider, such as `https://a.example.com`, by provider name. Steering
    /// sends that provider's viewers there instead of to single edges.
    pub provider_urls: BTreeMap<String, String>,
    /// A local copy of hls.js for the player page, relative to the configuration file.
    pub hls_js_path: Option<PathBuf>,
}

impl Default for EdgeSettings {
    fn default() -> Self {
        Self {
            threads: None,
            cache_mib: 256,
            link_mbit_per_s: None,
            measure_link: false,
            drain_timeout_s: 5,
            access_log_rate: 1,
            usage_log: false,
            protected_streams: Vec::new(),
            revoked_tokens: BTreeSet::new(),
            trusted_proxies: Networks::default(),
            proxy_protocol_peers: Networks::default(),
            credential_origins: Vec::new(),
            provider_urls: BTreeMap::new(),
            hls_js_path: None,
        }
    }
}

impl EdgeSettings {
    /// Whether playback of the stream `name` needs a token.
    pub fn is_protected(&self, name: &str) -> bool {
        self.protected_streams
            .iter()
            .any(|pattern| match pattern.strip_suffix('*') {
                Some(prefix) => name
                    .get(..prefix.len())
                    .is_some_and(|start| start.eq_ignore_ascii_case(prefix)),
                None => name.eq_ignore_ascii_case(pattern),
            })
    }

    /// Checks the values. An error starts with the key, such as `edge.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.cache_mib >= 16,
            "edge.cache_mib: {} is below the minimum of 16",
            self.cache_mib
        );
        ensure!(
            self.drain_timeout_s <= 50,
            "edge.drain_timeout_s: {} is above the maximum of 50",
            self.drain_timeout_s
        );
        for pattern in &self.protected_streams {
            ensure!(
                !pattern.is_empty() && has_name_bytes(pattern.strip_suffix('*').unwrap_or(pattern)),
                "edge.protected_streams: {pattern:?} must be a stream name, or a prefix followed by *"
            );
        }
        for token in &self.revoked_tokens {
            ensure!(
                is_playback_token(token),
                "edge.revoked_tokens: {token:?} must be a playback token, such as 1.1800000000.viewer"
            );
        }
        for origin in &self.credential_origins {
            ensure!(
                Url::parse(origin).is_ok_and(|url| url.origin().ascii_serialization() == *origin)
                    && !origin.contains('*'),
                "edge.credential_origins: {origin:?} must have the form https://HOST[:PORT], as a browser sends it"
            );
        }
        for (provider, url) in &self.provider_urls {
            ensure!(
                url.parse().is_ok_and(|uri| is_base_url(&uri)),
                "edge.provider_urls.{provider}: {url:?} must have the form https://HOST[:PORT][/PREFIX]"
            );
        }
        Ok(())
    }
}

fn has_name_bytes(text: &str) -> bool {
    (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

/// Whether `text` begins with a token's version and expiry, and has only a token's characters.
fn is_playback_token(text: &str) -> bool {
    let fields = Vec::from_iter(text.splitn(3, '.'));
    has_name_bytes(text)
        && matches!(fields[..], ["1" | "2", expiry_s, _] if expiry_s.parse::<u64>().is_ok())
}

fn is_base_url(uri: &Uri) -> bool {
    matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none()
}
