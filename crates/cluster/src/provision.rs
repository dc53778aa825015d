//! Writes a cluster's configuration, certificates and tokens in one directory.

use std::{fs::DirBuilder, io::Write, os::unix::fs::DirBuilderExt, path::Path};

use anyhow::{Context, Result, ensure};
use livetier_node::{CONFIG_FILE_NAME, Config, Role, TokenEntry, TokenScope};
use tempfile::NamedTempFile;

use crate::{Authority, write_config};

/// Writes `config` and new node certificates in `directory`, and returns the configuration with
/// absolute paths. An existing authority and existing tokens are kept.
pub fn provision_directory(directory: &Path, mut config: Config) -> Result<Config> {
    config.validate()?;
    let mut resolved = config.clone();
    resolved.resolve_paths(&std::path::absolute(directory)?);
    let authority = Authority::load_or_create(&resolved)?;
    for node in &resolved.nodes {
        authority.issue_certificates(&resolved, node)?;
        let ticket_key_path = node
            .provider
            .as_ref()
            .map(|provider| resolved.ticket_key_path(provider));
        if let Some(path) = ticket_key_path.filter(|path| !path.exists()) {
            write_private_file(&path, generate_token())?;
        }
    }
    for scope in [TokenScope::Ingest, TokenScope::Admin] {
        // A token whose entry the operator removed is revoked, and must not be listed again.
        let is_listed = |token: String| {
            config
                .tokens
                .iter()
                .any(|entry| entry.matches_token(&token))
        };
        if !resolved.token_path(scope).exists() || !is_listed(resolved.read_token(scope)?) {
            let token = generate_token();
            write_private_file(&resolved.token_path(scope), format!("{token}\n"))?;
            config.tokens.push(TokenEntry::new(scope, &token));
        }
    }
    write_config(&directory.join(CONFIG_FILE_NAME), &config)?;
    Ok(Config {
        tokens: config.tokens,
        ..resolved
    })
}

/// Returns the nodes of `config` with the tokens and settings of the configuration that is
/// already in `directory`, if there is one.
pub fn inherit_settings(directory: &Path, config: Config) -> Result<Config> {
    let path = directory.join(CONFIG_FILE_NAME);
    if !path.exists() {
        return Ok(config);
    }
    let existing = Config::load_unresolved(&path)?;
    // Origins that all start with other names or empty directories would form a new, empty cluster.
    let list_origins = |config: &Config| -> Vec<_> {
        config
            .nodes_with_role(Role::Origin)
            .map(|node| format!("{} in {}", node.name, node.data_dir.display()))
            .collect()
    };
    ensure!(
        list_origins(&existing) == list_origins(&config),
        "{} has the origins {}; their names, order and data directories must not change",
        path.display(),
        list_origins(&existing).join(", ")
    );
    Ok(Config {
        nodes: config.nodes,
        ..existing
    })
}

/// Returns 192 random bits in hexadecimal, which needs no escaping in a URL or a shell.
pub fn generate_token() -> String {
    hex::encode(rand::random::<[u8; 24]>())
}

/// Atomically replaces the file at `path` with one of mode 0600. Missing directories get mode 0700.
pub fn write_private_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let write_file = || {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(contents.as_ref())?;
        file.persist(path)?;
        std::io::Result::Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
