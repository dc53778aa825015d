//! `livetier replace-origin`.

use std::{net::IpAddr, path::Path};

use anyhow::{Context, Result, ensure};
use livetier_cluster::{
    HOSTS_DIRECTORY_NAME, export_host_directories, list_host_options, lock_configuration,
    parse_host_list, provision_directory,
};
use livetier_control::ControlClient;
use livetier_node::{CONFIG_FILE_NAME, Config, NodeConfig, Role};
use serde_json::json;

use super::Outcome;
use crate::{
    location::ClusterLocation,
    output::{print_json, print_line},
};

/// Move an origin to a new machine, which then copies the data from the other two
#[derive(clap::Args)]
pub struct Arguments {
    /// The origin's name, which the new machine takes over
    name: String,
    /// The new machine's address
    host: String,
    /// The keys of the origin's line in the host list that change: see `livetier init --help`
    #[arg(value_name = "KEY=VALUE")]
    options: Vec<String>,
    /// Proceed although another origin is not ready, as after the loss of two
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    location: ClusterLocation,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> Result<Outcome> {
    let config = arguments.location.load_access()?.config;
    let NodeConfig { name, role, .. } = config.find_node(&arguments.name)?;
    ensure!(*role == Role::Origin, "{name} has role {role}, not origin");
    if !arguments.force {
        check_peers(&config, name).await?;
    }
    let path = std::path::absolute(arguments.location.config_path())?;
    ensure!(
        path.ends_with(CONFIG_FILE_NAME),
        "--config must name the {CONFIG_FILE_NAME} that `livetier init` wrote"
    );
    let options = merge_options(
        Config::load_unresolved(&path)?.find_node(name)?,
        arguments.options,
    )?;
    let line = format!("{name} origin {} {}", arguments.host, options.join(" "));
    let host = replace_entry(&path, &line)?;
    let hosts_directory = path.with_file_name(HOSTS_DIRECTORY_NAME);
    if arguments.json {
        print_json(&json!({ "name": name, "host": host, "hosts_directory": hosts_directory }))?;
    } else {
        print_line(format_args!(
            "{name} is now configured on {host}. Put this line in your host list too: {line}

1. Stop the old {name}, if it still runs.
2. Copy the content of {}/HOST to each host, the new one included.
   Running nodes reload it. Do not restart the other origins.
3. On {host}, with an empty data_dir: livetier node --config {CONFIG_FILE_NAME} --name {name}
4. `livetier status` shows {name} as ready once it has copied every part.",
            hosts_directory.display(),
        ))?;
    }
    Ok(Outcome::Success)
}

/// Returns `options`, followed by those of `previous` whose keys they lack.
fn merge_options(previous: &NodeConfig, mut options: Vec<String>) -> Result<Vec<String>> {
    for (key, value) in list_host_options(previous) {
        let prefix = format!("{key}=");
        if (options.iter()).any(|option| option.to_lowercase().starts_with(&prefix)) {
            continue;
        }
        ensure!(
            !(value.parse()).is_ok_and(|address: IpAddr| !address.is_unspecified()),
            "{} has {key}={value}, which is an address of the old machine: add {key}=ADDRESS",
            previous.name
        );
        options.push(prefix + &value);
    }
    Ok(options)
}

/// Discarding an origin's disk is safe only while the other two have everything.
async fn check_peers(config: &Config, name: &str) -> Result<()> {
    let client = ControlClient::new(config.clone().into())?;
    for peer in config
        .nodes_with_role(Role::Origin)
        .filter(|node| node.name != name)
    {
        ensure!(
            client
                .fetch_status(peer)
                .await
                .is_ok_and(|status| status.ready),
            "{} is not ready, so {name} may hold the only copy of a part; --force overrides this",
            peer.name
        );
    }
    Ok(())
}

/// Writes the node of the host list's `line` and its certificates, and returns its host.
fn replace_entry(config_path: &Path, line: &str) -> Result<String> {
    let replacement = parse_host_list(line, Path::new(""))?
        .nodes
        .pop()
        .context("HOST is empty")?;
    let _lock = lock_configuration(config_path)?;
    let mut config = Config::load_unresolved(config_path)?;
    let list_addresses = |node: &NodeConfig| -> Vec<_> {
        let ports = node.listeners().map(|(_, listener)| listener.bind.port());
        ports
            .map(|port| format!("port {port} of {}", node.admin.advertised_host()))
            .collect()
    };
    let addresses = list_addresses(&replacement);
    for node in config
        .nodes
        .iter()
        .filter(|node| node.name != replacement.name)
    {
        for address in list_addresses(node) {
            ensure!(
                !addresses.contains(&address),
                "{} already uses {address}; set another base_port",
                node.name
            );
        }
    }
    for node in config
        .nodes
        .iter_mut()
        .filter(|node| node.name == replacement.name)
    {
        *node = NodeConfig {
            data_dir: node.data_dir.clone(),
            ..replacement.clone()
        };
    }
    let directory = config_path.with_file_name("");
    provision_directory(&directory, config)?;
    export_host_directories(&directory)?;
    Ok(replacement.admin.advertised_host())
}
