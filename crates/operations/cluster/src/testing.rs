//! A fixture for tests that need a cluster. Its functions panic on errors.

use std::{
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    time::Duration,
};

use livetier_node::{Config, NodeConfig, NodeContext, TokenScope};
use tempfile::TempDir;

use crate::{LocalCluster, PortAllocator, Process, ProcessSpec, Topology, process::POLL_INTERVAL};

/// The limit of every wait. It is generous because tests share busy machines.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A [`LocalCluster`] in a temporary directory, on reserved ports. If the test panics, it prints
/// the end of each node's log.
pub struct TestCluster {
    cluster: LocalCluster,
    program: PathBuf,
    /// Reserves further ports, such as for a proxy.
    pub ports: PortAllocator,
    _directory: TempDir,
}

impl TestCluster {
    /// Starts `topology` and waits until every node is ready. `program` is the `livetier` binary.
    pub async fn start(program: impl AsRef<Path>, topology: Topology) -> Self {
        let cluster = Self::create(program, topology, |_| {});
        cluster.start_all(TEST_TIMEOUT).await.unwrap();
        cluster
    }

    /// Writes the files of `topology`, as edited by `edit_config`, and starts no node.
    pub fn create(
        program: impl AsRef<Path>,
        topology: Topology,
        edit_config: impl FnOnce(&mut Config),
    ) -> Self {
        let directory = TempDir::with_prefix("livetier-test-").unwrap();
        let mut ports = PortAllocator::default();
        let mut config = topology
            .build_local_config(|| ports.allocate_port())
            .unwrap();
        edit_config(&mut config);
        Self {
            cluster: LocalCluster::create(program.as_ref(), directory.path(), config).unwrap(),
            program: program.as_ref().to_owned(),
            ports,
            _directory: directory,
        }
    }

    /// The entry of the node `name`.
    pub fn node(&self, name: &str) -> &NodeConfig {
        self.config().find_node(name).unwrap()
    }

    /// Loads the context of the node `name`, to run a role or to use its certificates in the test.
    pub fn load_context(&self, name: &str) -> NodeContext {
        NodeContext::load(&self.config_path(), name).unwrap()
    }

    /// Reads the plaintext token of `scope`.
    pub fn read_token(&self, scope: TokenScope) -> String {
        self.config().read_token(scope).unwrap()
    }

    /// Starts the stopped node `name` and waits until it is ready.
    pub async fn restart_node(&self, name: &str) {
        self.start_node(name).unwrap();
        self.wait_until_ready(name, TEST_TIMEOUT).await.unwrap();
    }

    /// Starts `livetier ARGUMENTS --config FILE` in the background. Its log is `logs/commands.log`.
    pub fn spawn_command(&self, arguments: &[&str]) -> Process {
        self.build_command_spec(arguments).spawn().unwrap()
    }

    /// Runs `livetier ARGUMENTS --config FILE` to its end.
    pub async fn run_command(&self, arguments: &[&str]) -> std::process::Output {
        let spec = self.build_command_spec(arguments);
        tokio::process::Command::new(spec.program)
            .args(spec.arguments)
            .kill_on_drop(true)
            .output()
            .await
            .unwrap()
    }

    /// Returns the text of `/metrics` of the node `name`.
    pub async fn fetch_metrics(&self, name: &str) -> String {
        let request = self.client().get(self.node(name).admin_url() + "/metrics");
        request.send().await.unwrap().text().await.unwrap()
    }

    /// Sums the samples of `series` on the node `name`. `series` is a metric's full name,
    /// optionally followed by the start of its labels, as in `livetier_x_total{shield="shield-1"`.
    pub async fn sum_metric(&self, name: &str, series: &str) -> f64 {
        let parse_sample = |line: &str| {
            let rest = line.strip_prefix(series)?;
            let is_match = series.contains('{') || rest.starts_with([' ', '{']);
            rest.rsplit(' ')
                .next()
                .filter(|_| is_match)?
                .parse::<f64>()
                .ok()
        };
        self.fetch_metrics(name)
            .await
            .lines()
            .filter_map(parse_sample)
            .sum()
    }

    fn build_command_spec(&self, arguments: &[&str]) -> ProcessSpec {
        let location = ["--config".into(), self.config_path().into()];
        ProcessSpec {
            program: self.program.clone(),
            arguments: arguments.iter().map(Into::into).chain(location).collect(),
            log_path: self.directory().join("logs/commands.log"),
            ..ProcessSpec::default()
        }
    }
}

/// Polls `condition` until it is true. Panics with `description` after [`TEST_TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, poll_condition).await;
    assert!(
        result.is_ok(),
        "timed out after {TEST_TIMEOUT:?} waiting until {description}"
    );
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let specs = self
                .config()
                .nodes
                .iter()
                .filter_map(|node| self.spec(&node.name).ok());
            for spec in specs.chain([&self.build_command_spec(&[])]) {
                eprintln!("--- {}\n{}", spec.log_path.display(), spec.read_log_tail());
            }
        }
    }
}
