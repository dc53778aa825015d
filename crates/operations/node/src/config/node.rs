//! One `[[nodes]]` entry.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};

const LISTEN_BACKLOG: u32 = 4096;

/// The tier of a node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "lowercase", try_from = "String")]
#[strum(serialize_all = "lowercase", ascii_case_insensitive)]
pub enum Role {
    Origin,
    Shield,
    Edge,
    Gateway,
}

/// The name, location and listeners of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// A lowercase DNS label that is unique in the cluster.
    pub name: String,
    pub role: Role,
    pub region: String,
    /// The provider of an edge. Other roles have none.
    pub provider: Option<String>,
    /// Selects an edge's first shield, modulo the number of shields. `livetier init` sets it to keep
    /// that shield when other edges are added or removed.
    pub shield_index: Option<usize>,
    /// The directory of the node's stored state. The node creates it.
    pub data_dir: PathBuf,
    /// The operator's certificate chain for `https`, in place of the generated one.
    pub https_certificate: Option<PathBuf>,
    /// The key of `https_certificate`, if that file does not contain it.
    pub https_private_key: Option<PathBuf>,
    /// Health, metrics and status, in cleartext.
    pub admin: Listener,
    /// Mutual TLS between tiers: feed, probe and fetch. Required on origins and shields.
    pub internal: Option<Listener>,
    /// Mutual TLS between origins: consensus and part replication. Required on origins.
    pub replication: Option<Listener>,
    /// Ingest or playback over TLS. Required on every role but shields.
    pub https: Option<Listener>,
    /// The same service as `https`, in cleartext.
    pub http: Option<Listener>,
}

/// A listening socket and the address at which others reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listener {
    pub bind: SocketAddr,
    /// `HOST:PORT`, when it differs from `bind`.
    pub advertise: Option<String>,
}

impl NodeConfig {
    /// The advertised base URL of the `https` listener, without a trailing slash.
    pub fn https_url(&self) -> Option<String> {
        Some(format!(
            "https://{}",
            self.https.as_ref()?.advertised_address()
        ))
    }

    /// The advertised base URL of the `http` listener, without a trailing slash.
    pub fn http_url(&self) -> Option<String> {
        Some(format!(
            "http://{}",
            self.http.as_ref()?.advertised_address()
        ))
    }

    /// The advertised base URL of the `admin` listener, without a trailing slash.
    pub fn admin_url(&self) -> String {
        format!("http://{}", self.admin.advertised_address())
    }

    /// Iterates over the configured listeners, each with its key.
    pub fn listeners(&self) -> impl Iterator<Item = (&'static str, &Listener)> {
        [
            ("admin", Some(&self.admin)),
            ("internal", self.internal.as_ref()),
            ("replication", self.replication.as_ref()),
            ("https", self.https.as_ref()),
            ("http", self.http.as_ref()),
        ]
        .into_iter()
        .filter_map(|(key, listener)| Some((key, listener?)))
    }
}

impl Listener {
    /// The `HOST:PORT` to which others connect.
    pub fn advertised_address(&self) -> String {
        self.advertise
            .clone()
            .unwrap_or_else(|| self.bind.to_string())
    }

    /// The host of [`Listener::advertised_address`], without the brackets of an IPv6 address.
    pub fn advertised_host(&self) -> String {
        let address = self.advertised_address();
        let (host, _) = address.rsplit_once(':').unwrap_or_default();
        host.trim_matches(['[', ']']).to_owned()
    }

    /// Opens the listening socket.
    pub fn bind_socket(&self) -> Result<TcpListener> {
        let socket = match self.bind {
            SocketAddr::V4(_) => TcpSocket::new_v4(),
            SocketAddr::V6(_) => TcpSocket::new_v6(),
        }?;
        socket.set_reuseaddr(true)?;
        socket
            .bind(self.bind)
            .and_then(|()| socket.listen(LISTEN_BACKLOG))
            .with_context(|| format!("cannot listen on {}", self.bind))
    }
}

impl From<SocketAddr> for Listener {
    fn from(bind: SocketAddr) -> Self {
        Self {
            bind,
            advertise: None,
        }
    }
}

impl TryFrom<String> for Role {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
            .map_err(|_| format!("unknown role {text:?}, expected origin, shield, edge or gateway"))
    }
}
