//! The configuration file. It is the same on every host and holds no token or private key.

mod node;
mod pool;
mod shield_order;
mod validation;

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

pub use self::node::{Listener, NodeConfig, Role};
pub(crate) use self::pool::is_member_name;
use crate::{
    TokenEntry, TokenScope,
    settings::{EdgeSettings, GatewaySettings, OriginSettings, ShieldSettings},
};

/// The name of the configuration file in a state directory or a host directory.
pub const CONFIG_FILE_NAME: &str = "livetier.toml";
/// The format version that this release reads and writes.
pub const CONFIG_VERSION: u32 = 1;
const MAX_TEXT_FILE_BYTES: u64 = 8 << 20;

/// The configuration of a whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Must equal [`CONFIG_VERSION`].
    pub version: u32,
    /// A PEM file with the certificate authorities that the cluster trusts.
    pub ca_certificate: PathBuf,
    /// The directory with this host's private keys and tokens.
    pub secrets_dir: PathBuf,
    /// The hashes of the accepted tokens.
    #[serde(default)]
    pub tokens: Vec<TokenEntry>,
    #[serde(default)]
    pub origin: OriginSettings,
    #[serde(default)]
    pub shield: ShieldSettings,
    #[serde(default)]
    pub edge: EdgeSettings,
    #[serde(default)]
    pub gateway: GatewaySettings,
    /// The entries of edges that register themselves: see [`Config::resolve_node`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pools: Vec<NodeConfig>,
    /// Every other node of the cluster.
    pub nodes: Vec<NodeConfig>,
}

impl Config {
    /// Reads and validates the file at `path`. Relative paths are resolved against its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = Self::load_unresolved(path)?;
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        config.resolve_paths(&directory);
        Ok(config)
    }

    /// Reads and validates the file at `path` for editing: relative paths stay relative.
    pub fn load_unresolved(path: &Path) -> Result<Self> {
        Self::parse(&read_text_file(path)?).with_context(|| path.display().to_string())
    }

    /// Parses and validates `text`, and leaves relative paths as they are.
    pub fn parse(text: &str) -> Result<Self> {
        let describe_error = |error: &toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line = text
                .bytes()
                .take(offset)
                .filter(|&byte| byte == b'\n')
                .count()
                + 1;
            format!("{} (line {line})", error.message())
        };
        let deserializer =
            toml::Deserializer::parse(text).map_err(|error| anyhow!(describe_error(&error)))?;
        let mut config: Self = serde_path_to_error::deserialize(deserializer)
            .map_err(|error| anyhow!("{}: {}", error.path(), describe_error(error.inner())))?;
        config.validate()?;
        config.move_origins_first();
        Ok(config)
    }

    /// Restores the order of the tiers, which the file does not have. Other nodes keep their order.
    pub fn move_origins_first(&mut self) {
        self.nodes.sort_by_key(|node| node.role != Role::Origin);
    }

    /// Returns the node called `name`.
    pub fn find_node(&self, name: &str) -> Result<&NodeConfig> {
        self.nodes
            .iter()
            .find(|node| node.name.eq_ignore_ascii_case(name))
            .with_context(|| format!("the configuration has no node named {name:?}"))
    }

    /// Iterates over the nodes that have `role`, in file order.
    pub fn nodes_with_role(&self, role: Role) -> impl Iterator<Item = &NodeConfig> + Clone {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The PEM file with the certificate and key that identify the node `name` to other nodes.
    pub fn identity_path(&self, name: &str) -> PathBuf {
        let name = self.get_certified_name(name);
        self.secrets_dir.join(format!("{name}.identity.pem"))
    }

    /// The PEM file with the generated certificate and key of the `https` listener of node `name`.
    pub fn https_certificate_path(&self, name: &str) -> PathBuf {
        let name = self.get_certified_name(name);
        self.secrets_dir.join(format!("{name}.https.pem"))
    }

    /// The file with the plaintext token of `scope`.
    pub fn token_path(&self, scope: TokenScope) -> PathBuf {
        self.secrets_dir.join(format!("{scope}.token"))
    }

    /// The file with the secret from which the edges of `provider` derive their TLS ticket keys.
    pub fn ticket_key_path(&self, provider: &str) -> PathBuf {
        self.secrets_dir.join(format!("{provider}.ticket.key"))
    }

    /// The file with the keys of playback tokens.
    pub fn playback_keys_path(&self) -> PathBuf {
        self.secrets_dir.join("playback.keys")
    }

    /// Reads a plaintext token. The operator has both; a gateway has an ingest token.
    pub fn read_token(&self, scope: TokenScope) -> Result<String> {
        Ok(read_text_file(&self.token_path(scope))?.trim().to_owned())
    }

    /// Resolves each relative path against `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        let node_paths = self
            .nodes
            .iter_mut()
            .chain(&mut self.pools)
            .flat_map(|node| {
                [&mut node.data_dir]
                    .into_iter()
                    .chain(&mut node.https_certificate)
                    .chain(&mut node.https_private_key)
            });
        for path in node_paths.chain([&mut self.ca_certificate, &mut self.secrets_dir]) {
            *path = directory.join(&*path);
        }
    }
}

/// Reads a UTF-8 file of at most 8 MiB, and removes its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String> {
    let mut text = String::new();
    File::open(path)
        .and_then(|file| file.take(MAX_TEXT_FILE_BYTES + 1).read_to_string(&mut text))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        text.len() as u64 <= MAX_TEXT_FILE_BYTES,
        "{} is larger than {MAX_TEXT_FILE_BYTES} bytes",
        path.display()
    );
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
