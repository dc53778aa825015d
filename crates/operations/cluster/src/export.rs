//! Writes the directory that the operator copies to each host.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use livetier_node::{CONFIG_FILE_NAME, Config, NodeConfig, Role, TokenScope};

use crate::files::write_derived_file;

/// The subdirectory with one directory per host.
pub const HOSTS_DIRECTORY_NAME: &str = "hosts";
/// The subdirectory with one directory per pool, which each of its members needs.
pub const POOLS_DIRECTORY_NAME: &str = "pools";

/// Copies from the provisioned `directory` to `hosts/HOST` the configuration, the authority's
/// certificate and the secrets of that host's nodes, and likewise to `pools/POOL`.
/// Returns the node names of each host.
pub fn export_host_directories(directory: &Path) -> Result<BTreeMap<String, Vec<String>>> {
    let config = Config::load_unresolved(&directory.join(CONFIG_FILE_NAME))?;
    for (key, path) in [
        ("ca_certificate", &config.ca_certificate),
        ("secrets_dir", &config.secrets_dir),
    ] {
        ensure!(
            path.file_name() == Some(path.as_os_str()),
            "{key}: host directories need a name without a directory part, not {}",
            path.display()
        );
    }
    let mut hosts: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for node in &config.nodes {
        hosts
            .entry(node.admin.advertised_host())
            .or_default()
            .push(node.name.clone());
    }
    for (host, names) in &hosts {
        let nodes = config
            .nodes
            .iter()
            .filter(|node| names.contains(&node.name));
        export_files(
            &config,
            nodes,
            directory,
            &Path::new(HOSTS_DIRECTORY_NAME).join(host),
        )?;
    }
    for pool in &config.pools {
        let path = Path::new(POOLS_DIRECTORY_NAME).join(&pool.name);
        export_files(&config, [pool].into_iter(), directory, &path)?;
    }
    Ok(hosts)
}

/// Copies the files that `entries` need from `directory` to its `subdirectory`.
fn export_files<'a>(
    config: &Config,
    entries: impl Iterator<Item = &'a NodeConfig>,
    directory: &Path,
    subdirectory: &Path,
) -> Result<()> {
    let paths = entries
        .flat_map(|entry| list_secrets(config, entry))
        .chain([CONFIG_FILE_NAME.into(), config.ca_certificate.clone()])
        .filter(|path| directory.join(path).exists())
        .collect();
    let destination = directory.join(subdirectory);
    copy_files(&paths, directory, &destination)
        .and_then(|()| remove_other_secrets(&paths, &config.secrets_dir, &destination))
        .with_context(|| format!("cannot write {}", destination.display()))
}

fn list_secrets(config: &Config, node: &NodeConfig) -> Vec<PathBuf> {
    let mut paths = vec![
        config.identity_path(&node.name),
        config.https_certificate_path(&node.name),
    ];
    paths.extend(
        node.provider
            .as_ref()
            .map(|provider| config.ticket_key_path(provider)),
    );
    match node.role {
        Role::Gateway => paths.push(config.token_path(TokenScope::Ingest)),
        Role::Edge => paths.push(config.playback_keys_path()),
        Role::Origin | Role::Shield => {}
    }
    paths
}

fn copy_files(paths: &BTreeSet<PathBuf>, source: &Path, destination: &Path) -> Result<()> {
    paths.iter().try_for_each(|path| {
        write_derived_file(&destination.join(path), fs::read(source.join(path))?)
    })
}

/// Removes the secrets of nodes that have left the host.
fn remove_other_secrets(
    paths: &BTreeSet<PathBuf>,
    secrets_dir: &Path,
    host_directory: &Path,
) -> Result<()> {
    for entry in fs::read_dir(host_directory.join(secrets_dir))? {
        let entry = entry?;
        if !paths.contains(&secrets_dir.join(entry.file_name())) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
