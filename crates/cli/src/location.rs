//! The `--state-dir` and `--config` flags, through which a command finds its cluster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use livetier_node::{CONFIG_FILE_NAME, ClusterAccess};

/// The state directory of `up` and of the other commands when no flag names one.
pub const DEFAULT_STATE_DIRECTORY: &str = ".livetier";

#[derive(clap::Args, Clone, Debug)]
pub struct ClusterLocation {
    /// The state directory of `livetier up`
    #[arg(long, global = true, value_name = "DIRECTORY", default_value = DEFAULT_STATE_DIRECTORY)]
    state_dir: PathBuf,
    /// The cluster's configuration file
    #[arg(long, global = true, value_name = "FILE", conflicts_with = "state_dir")]
    config: Option<PathBuf>,
}

impl ClusterLocation {
    /// The path of the configuration file that the flags select.
    pub fn config_path(&self) -> PathBuf {
        self.config
            .clone()
            .unwrap_or_else(|| self.state_dir.join(CONFIG_FILE_NAME))
    }

    /// Loads the cluster's addresses, certificate authority and token paths.
    pub fn load_access(&self) -> Result<ClusterAccess> {
        let path = self.config_path();
        ensure!(
            path.exists(),
            "{} does not exist: run `livetier up`, or select a cluster with --state-dir or --config",
            path.display()
        );
        ClusterAccess::load(&path)
    }
}
