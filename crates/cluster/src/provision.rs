//! Writes a cluster's configuration, certificates and tokens in one directory.

use std::{fs::DirBuilder, io::Write, os::unix::fs::DirBuilderExt, path::Path};

use anyhow::{Context, Result};
use livetier_node::{CONFIG_FILE_NAME, Config, TokenEntry, TokenScope};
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
