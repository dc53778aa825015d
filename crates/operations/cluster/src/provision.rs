//! Writes a cluster's configuration, certificates and tokens in one directory.

use std::path::Path;

use anyhow::{Result, ensure};
use livetier_node::{CONFIG_FILE_NAME, Config, NodeConfig, Role, TokenEntry, TokenScope};

use crate::{
    Authority, HOSTS_DIRECTORY_NAME, authority::get_key_path, write_config, write_private_file,
};

/// Writes `config` and its secrets in `directory`, and returns the configuration with
/// absolute paths. Existing secrets are kept while they are valid.
pub fn provision_directory(directory: &Path, mut config: Config) -> Result<Config> {
    config.validate()?;
    let mut resolved = config.clone();
    resolved.resolve_paths(&std::path::absolute(directory)?);
    let config_path = directory.join(CONFIG_FILE_NAME);
    let secret_paths = [
        get_key_path(&resolved),
        resolved.token_path(TokenScope::Ingest),
        resolved.token_path(TokenScope::Admin),
    ];
    // A new configuration would revoke every token, and leave every stream unprotected.
    ensure!(
        config_path.try_exists()? || !secret_paths.iter().any(|path| path.exists()),
        "{} has the secrets of a cluster, but {} is missing; restore it and ca.pem from a backup or from any host, or remove the secrets to create a new cluster",
        resolved.secrets_dir.display(),
        config_path.display()
    );
    let authority = Authority::load_or_create(&resolved)?;
    for node in resolved.iter_entries() {
        authority.update_certificates(&resolved, node)?;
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
        if !resolved.token_path(scope).try_exists()? || !is_listed(resolved.read_token(scope)?) {
            let token = generate_token();
            write_private_file(&resolved.token_path(scope), format!("{token}\n"))?;
            config.tokens.push(TokenEntry::new(scope, &token));
        }
    }
    write_config(&config_path, &config)?;
    Ok(Config {
        tokens: config.tokens,
        ..resolved
    })
}

/// Returns the nodes of `config` with the tokens and settings of the configuration that is
/// already in `directory`, if there is one.
pub fn inherit_settings(directory: &Path, mut config: Config) -> Result<Config> {
    let path = directory.join(CONFIG_FILE_NAME);
    if !path.try_exists()? {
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
    // A host list that predates `replace-origin` would move the origin back to its lost machine.
    for node in config.nodes_with_role(Role::Origin) {
        let (name, host) = (&node.name, node.admin.advertised_host());
        let existing_host = existing.find_node(name)?.admin.advertised_host();
        ensure!(
            host == existing_host,
            "{} has {name} on {existing_host}, not on {host}; correct the host list, or move it with `livetier replace-origin`",
            path.display()
        );
        // Other nodes would connect to the new ports while the origin still listens on the old ones.
        let list_ports = |node: &NodeConfig| {
            [&node.internal, &node.replication].map(|listener| Some(listener.as_ref()?.bind.port()))
        };
        ensure!(
            !directory.join(HOSTS_DIRECTORY_NAME).exists()
                || list_ports(node) == list_ports(existing.find_node(name)?),
            "{} has another base_port for {name}; correct the host list, or change it with `livetier replace-origin`",
            path.display()
        );
    }
    config.inherit_shield_indices(&existing);
    Ok(Config {
        pools: config.pools,
        nodes: config.nodes,
        ..existing
    })
}

/// Returns 192 random bits in hexadecimal, which needs no escaping in a URL or a shell.
pub fn generate_token() -> String {
    hex::encode(rand::random::<[u8; 24]>())
}
