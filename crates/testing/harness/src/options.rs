//! Where and how a scenario runs.

use std::path::PathBuf;

/// Where and how a scenario runs.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The `livetier` program of the publisher and the fleet.
    pub program: PathBuf,
    /// The `livetier` program of the nodes.
    pub node_program: PathBuf,
    /// Receives the evidence, the logs and `run.toml`.
    pub output_directory: PathBuf,
    /// The nodes' data and keys are in a temporary directory inside this one.
    pub state_directory: PathBuf,
    /// Divided evenly between the edges. Empty leaves them unpinned.
    pub edge_cpus: Vec<usize>,
    /// The fleet runs one thread for each. Empty leaves it unpinned.
    pub fleet_cpus: Vec<usize>,
    /// Whether the promises alone decide the verdict.
    pub promises_only: bool,
}

impl RunOptions {
    pub(crate) fn evidence_directory(&self) -> PathBuf {
        self.output_directory.join("evidence")
    }

    pub(crate) fn build_log_path(&self, name: &str) -> PathBuf {
        self.output_directory.join(format!("logs/{name}.log"))
    }
}
