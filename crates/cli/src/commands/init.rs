//! `livetier init`.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use livetier_cluster::{
    Authority, HOSTS_DIRECTORY_NAME, POOLS_DIRECTORY_NAME, export_host_directories,
    inherit_settings, lock_configuration, parse_host_list, provision_directory,
};
use livetier_edge::{PlaybackKeys, advance_ticket_keys};
use livetier_node::{CONFIG_FILE_NAME, Config, read_text_file};
use serde_json::json;

use super::Outcome;
use crate::output::{print_json, print_line};

const HOST_LIST_HELP: &str = "\
The host list has one line per node: NAME ROLE HOST [KEY=VALUE]...

  origin-1   origin   10.0.0.1
  origin-2   origin   10.0.0.2
  origin-3   origin   10.0.0.3
  gateway-1  gateway  10.0.0.4
  shield-1   shield   10.0.1.1
  shield-2   shield   10.0.1.2
  edge-1     edge     10.0.2.1  provider=a public_host=edge-1.example.com
  edge-2     edge     10.0.2.2  provider=b public_host=edge-2.example.com
  b-auto-*   edge     *.b.example.com  provider=b

The last line is a pool. Any edge that has the files in pools/b-auto joins it under a name such as
b-auto-7, and is reached at b-auto-7.b.example.com. No other host needs a change.

Keys:
  region=NAME        The node's region [default: default]
  provider=NAME      Required for an edge
  public_host=HOST   The host that viewers or encoders use [default: HOST]
  bind=IP            The address to listen on, such as 0.0.0.0 behind a NAT
  base_port=N        https is N, http N+1, internal N+2, replication N+3 and admin N+4
                     [default: origin 8400, gateway 8410, shield 8420, edge 8430]
  https_port=N       Another port for https, such as 443
  cleartext=true     Serve http beyond loopback
  certificate=FILE   Your certificate chain for https, as a path on the host
  private_key=FILE   Its key

A later run keeps the secrets and settings, and renews certificates that expire within 18 months.";

/// Write the configuration, certificates and tokens for a list of hosts
#[derive(clap::Args)]
#[command(after_help = HOST_LIST_HELP)]
pub struct Arguments {
    /// The host list
    #[arg(value_name = "FILE")]
    hosts: PathBuf,
    /// The operator's directory, in which hosts/HOST gets the files of each host
    #[arg(long, value_name = "DIRECTORY", default_value = "cluster")]
    output_dir: PathBuf,
    /// The parent of the data directories on each host, absolute or relative to the configuration
    #[arg(long, value_name = "DIRECTORY", default_value = "data")]
    data_dir: PathBuf,
    /// Replace the keys and certificates of all nodes
    #[arg(long)]
    renew: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<Outcome> {
    let config = parse_config(&read_text_file(&arguments.hosts)?, &arguments.data_dir)
        .with_context(|| arguments.hosts.display().to_string())?;
    let directory = &arguments.output_dir;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let _lock = lock_configuration(&directory.join(CONFIG_FILE_NAME))?;
    let config = inherit_settings(directory, config)?;
    let mut resolved = config.clone();
    resolved.resolve_paths(directory);
    PlaybackKeys::load_required(&resolved)?;
    let config = provision_directory(directory, config)?;
    if arguments.renew {
        let authority = Authority::load_or_create(&config)?;
        for node in config.iter_entries() {
            authority.renew_certificates(&config, node)?;
        }
    }
    advance_ticket_keys(&config)?;
    let hosts = export_host_directories(directory)?;
    let (config_path, hosts_directory) = (
        directory.join(CONFIG_FILE_NAME),
        directory.join(HOSTS_DIRECTORY_NAME),
    );
    if arguments.json {
        print_json(
            &json!({ "config": config_path, "hosts_directory": hosts_directory, "hosts": hosts }),
        )?;
    } else {
        print_line(format_args!(
            "Wrote {node_count} nodes on {host_count} hosts.

1. Copy the content of {hosts_directory}/HOST to /etc/livetier on each host.
2. Start each node there: livetier node --config /etc/livetier/{CONFIG_FILE_NAME} --name NAME
3. Check the cluster: livetier status --config {config_path}

Keep all of {directory} private and backed up: it has the authority, the tokens and the settings.",
            node_count = config.nodes.len(),
            host_count = hosts.len(),
            hosts_directory = hosts_directory.display(),
            config_path = config_path.display(),
            directory = directory.display(),
        ))?;
        for pool in &config.pools {
            print_line(format_args!(
                "Edges named {}-SUFFIX join with the content of {}.",
                pool.name,
                directory
                    .join(POOLS_DIRECTORY_NAME)
                    .join(&pool.name)
                    .display()
            ))?;
        }
    }
    Ok(Outcome::Success)
}

fn parse_config(host_list: &str, data_directory: &Path) -> Result<Config> {
    let config = parse_host_list(host_list, data_directory)?;
    config.validate()?;
    Ok(config)
}
