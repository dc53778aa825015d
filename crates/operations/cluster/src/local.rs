//! Runs the nodes of a cluster as processes on this machine.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use livetier_node::{CONFIG_FILE_NAME, Config, DRAINED_BODY};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::{Process, ProcessSpec, process::POLL_INTERVAL, provision_directory, write_config};

const READINESS_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the time after which a draining node exits by itself.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(70);

/// A provisioned directory and the processes of its nodes. Dropping it kills them.
pub struct LocalCluster {
    directory: PathBuf,
    config: Config,
    client: reqwest::Client,
    specs: HashMap<String, ProcessSpec>,
    processes: Mutex<HashMap<String, Arc<Process>>>,
}

impl LocalCluster {
    /// Provisions `directory` with `config`. Its nodes will run `program`; none is started yet.
    pub fn create(program: &Path, directory: &Path, config: Config) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        let config = provision_directory(&directory, config)?;
        let build_spec = |name: &String| ProcessSpec {
            program: program.to_owned(),
            arguments: vec![
                "node".into(),
                "--config".into(),
                directory.join(CONFIG_FILE_NAME).into(),
                "--name".into(),
                name.into(),
            ],
            log_path: directory.join("logs").join(format!("{name}.log")),
            ..ProcessSpec::default()
        };
        Ok(Self {
            specs: config
                .nodes
                .iter()
                .map(|node| (node.name.clone(), build_spec(&node.name)))
                .collect(),
            client: config.create_client_builder()?.build()?,
            processes: Mutex::default(),
            directory,
            config,
        })
    }

    /// The state directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The shared configuration, with absolute paths.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The path of the shared configuration file.
    pub fn config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    /// An HTTP client that trusts the cluster's certificate authority.
    pub fn client(&self) -> &reqwest::Client {
        &self.client
    }

    /// How the node `name` is started.
    pub fn spec(&self, name: &str) -> Result<&ProcessSpec> {
        Ok(&self.specs[&self.config.find_node(name)?.name])
    }

    /// Gives access to the CPUs and the environment of later starts of the node `name`.
    pub fn spec_mut(&mut self, name: &str) -> Result<&mut ProcessSpec> {
        Ok(self
            .specs
            .entry(self.config.find_node(name)?.name.clone())
            .or_default())
    }

    /// Makes later starts of the node `name` use its own file with `config`, which is an edited
    /// clone of [`LocalCluster::config`].
    pub fn set_node_config(&mut self, name: &str, config: &Config) -> Result<()> {
        let (shared_path, path) = (
            self.config_path(),
            self.directory.join(format!("{name}.node.toml")),
        );
        write_config(&path, config)?;
        if let Some(argument) = self
            .spec_mut(name)?
            .arguments
            .iter_mut()
            .find(|word| **word == shared_path)
        {
            *argument = path.into();
        }
        Ok(())
    }

    /// The latest process of the node `name`, which may have exited.
    pub fn process(&self, name: &str) -> Result<Arc<Process>> {
        self.processes
            .lock()
            .get(name)
            .cloned()
            .with_context(|| format!("node {name:?} was never started"))
    }

    /// Starts the node `name`, which must not be running.
    pub fn start_node(&self, name: &str) -> Result<()> {
        self.start_node_with(name, || self.spec(name)?.spawn())
    }

    /// Like [`Self::start_node`], for a process that may come from [`ProcessSpec::spawn_suspended`].
    pub fn start_node_with(
        &self,
        name: &str,
        get_process: impl FnOnce() -> Result<Process>,
    ) -> Result<()> {
        if let Ok(process) = self.process(name)
            && process.try_wait()?.is_none()
        {
            bail!("{name} is already running");
        }
        let process = Arc::new(get_process()?);
        process.release()?;
        self.processes.lock().insert(name.to_owned(), process);
        Ok(())
    }

    /// Starts every node and waits until all are ready.
    pub async fn start_all(&self, timeout: Duration) -> Result<()> {
        let nodes = &self.config.nodes;
        nodes
            .iter()
            .try_for_each(|node| self.start_node(&node.name))?;
        try_join_all(
            nodes
                .iter()
                .map(|node| self.wait_until_ready(&node.name, timeout)),
        )
        .await?;
        Ok(())
    }

    /// Waits until the node `name` can serve, even if it is drained. Fails at once if its process exits.
    pub async fn wait_until_ready(&self, name: &str, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        let url = self.config.find_node(name)?.admin_url() + "/readyz";
        let cause = loop {
            let reply = self
                .client
                .get(&url)
                .timeout(READINESS_REQUEST_TIMEOUT)
                .send()
                .await;
            let is_ready = match reply {
                Ok(reply) if reply.status().is_success() => true,
                Ok(reply) => reply.text().await.is_ok_and(|body| body == DRAINED_BODY),
                Err(_) => false,
            };
            if let Some(status) = self.process(name)?.try_wait()? {
                break format!("exited with {status}");
            } else if is_ready {
                return Ok(());
            } else if start.elapsed() > timeout {
                break format!("is not ready after {timeout:?}");
            }
            sleep((start.elapsed() / 10).clamp(POLL_INTERVAL, 10 * POLL_INTERVAL)).await;
        };
        let spec = self.spec(name)?;
        bail!(
            "{name} {cause}. The end of {}:\n{}",
            spec.log_path.display(),
            spec.read_log_tail()
        )
    }

    /// Sends `signal` to the node `name`.
    pub fn signal_node(&self, name: &str, signal: Signal) -> Result<()> {
        self.process(name)?.send_signal(signal)
    }

    /// Sends SIGKILL to the node `name` and waits until it has exited.
    pub async fn kill_node(&self, name: &str) -> Result<()> {
        self.signal_node(name, Signal::KILL)?;
        self.process(name)?.wait().await.map(drop)
    }

    /// Sends SIGTERM to the node `name` and waits until it has drained and exited.
    pub async fn stop_node(&self, name: &str) -> Result<ExitStatus> {
        self.process(name)?.terminate(DRAIN_TIMEOUT).await
    }

    /// Empties the `data_dir` of the stopped node `name`.
    pub fn wipe_data(&self, name: &str) -> Result<()> {
        let directory = &self.config.find_node(name)?.data_dir;
        fs::remove_dir_all(directory)
            .and_then(|()| fs::create_dir(directory))
            .with_context(|| format!("cannot empty {}", directory.display()))
    }

    /// Sends SIGTERM to every node, and SIGKILL to those that still run after `timeout`.
    ///
    /// This includes nodes that another program restarted with the same configuration file.
    pub async fn stop_all(&self, timeout: Duration) -> Result<()> {
        for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
            let deadline = Instant::now() + timeout;
            for pid in self.find_node_pids()? {
                // A process may exit between the search and the signal.
                let _ = signals
                    .iter()
                    .try_for_each(|&signal| kill_process(pid, signal));
            }
            while Instant::now() < deadline && !self.find_node_pids()?.is_empty() {
                sleep(POLL_INTERVAL).await;
            }
        }
        let processes: Vec<_> = self.processes.lock().values().cloned().collect();
        try_join_all(processes.iter().map(|process| process.terminate(timeout)))
            .await
            .map(drop)
    }

    fn find_node_pids(&self) -> Result<Vec<Pid>> {
        let working_directory = std::env::current_dir()?;
        let config_paths: HashSet<_> = self
            .specs
            .values()
            .filter_map(|spec| {
                find_config_path(&spec.command_line().join("\0"), &working_directory)
            })
            .collect();
        let match_process = |entry: fs::DirEntry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
            let config_path = find_config_path(&command_line, &entry.path().join("cwd"))?;
            config_paths.contains(&config_path).then_some(pid)
        };
        Ok(fs::read_dir("/proc")?
            .flatten()
            .filter_map(match_process)
            .collect())
    }
}

/// Returns the canonical `--config` of a `livetier node` command, whose words NUL separates.
fn find_config_path(command_line: &str, working_directory: &Path) -> Option<PathBuf> {
    let (_, arguments) = command_line.split_once('\0')?;
    let (_, remainder) = arguments.strip_prefix("node\0")?.split_once("--config")?;
    let path = remainder.strip_prefix(['=', '\0'])?.split('\0').next()?;
    working_directory.join(path).canonicalize().ok()
}

impl Drop for LocalCluster {
    /// Signals all processes first, so that they exit in parallel before each is reaped.
    fn drop(&mut self) {
        for process in self.processes.get_mut().values() {
            let _ = process.send_signal(Signal::KILL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn program_that_only_started_a_node_is_not_a_node() {
        let find_path =
            |command: &str| find_config_path(&command.replace(' ', "\0"), Path::new("/"));
        assert_eq!(
            find_path("livetier node --config dev/null"),
            Some("/dev/null".into())
        );
        assert_eq!(find_path("tmux new livetier node --config dev/null"), None);
    }
}
