//! Starts the publisher and the fleet, with the same command lines that an operator would use.

use std::{ffi::OsString, fs, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use livetier_checker::selector::PUBLISHER;
use livetier_cluster::{Process, ProcessSpec};
use livetier_fleet::{Endpoint, FleetConfig};
use livetier_node::{NodeConfig, Role};
use tokio::time::sleep;

use crate::{RunOptions, scenario::Scenario, testbed::Testbed};

/// The time from the first live part to the start of the players.
pub const LEAD_S: f64 = 2.0;
pub const STREAM_NAME: &str = "final";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The publisher or the fleet.
pub struct Client {
    pub process: Arc<Process>,
    name: &'static str,
    spec: ProcessSpec,
}

impl Client {
    /// Starts `livetier publish`, and waits until it has written the history and is live.
    pub async fn start_publisher(
        testbed: &Testbed,
        scenario: &Scenario,
        options: &RunOptions,
    ) -> Result<Self> {
        let mut arguments: Vec<OsString> = ["publish", "--stream", STREAM_NAME, "--config"]
            .map(Into::into)
            .into();
        arguments.push(testbed.cluster.config_path().into());
        let config = testbed.network.lock().ingest_configs[0].clone();
        let origin_urls = config
            .nodes_with_role(Role::Origin)
            .filter_map(NodeConfig::https_url);
        arguments.extend(origin_urls.map(|url| format!("--origin={url}").into()));
        arguments.extend(
            scenario
                .stream
                .to_arguments(LEAD_S)
                .into_iter()
                .map(Into::into),
        );
        let publisher = Self::spawn(testbed, options, PUBLISHER, arguments, Vec::new())?;
        while !fs::read_to_string(&publisher.spec.log_path)?
            .contains(&format!("live: {STREAM_NAME}"))
        {
            if publisher.process.try_wait()?.is_some() {
                return Err(publisher.describe_exit());
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(publisher)
    }

    /// Starts `livetier fleet`, whose players begin at `start` (Unix seconds).
    pub fn start_fleet(
        testbed: &Testbed,
        scenario: &Scenario,
        options: &RunOptions,
        start: f64,
    ) -> Result<Self> {
        let select_url = match scenario.topology.edge_tls {
            true => NodeConfig::https_url,
            false => NodeConfig::http_url,
        };
        let to_endpoint = |edge: &NodeConfig| Endpoint {
            url: format!(
                "{}/live/{STREAM_NAME}/master.m3u8",
                select_url(edge).unwrap_or_default()
            ),
            name: edge.name.clone(),
            provider: edge.provider.clone().unwrap_or_default(),
            region: edge.region.clone(),
        };
        let config = testbed.network.lock().viewer_config.clone();
        let audience = FleetConfig {
            endpoints: config
                .nodes_with_role(Role::Edge)
                .map(to_endpoint)
                .collect(),
            groups: scenario.audience.clone(),
            duration_s: scenario.duration_s,
            warm_up_s: scenario.warm_up_s,
            start_at: Some(start),
            // A fault may keep the first viewers from playing.
            setup_timeout_s: Some(0.0),
            seed: scenario.seed.into(),
            threads: options.fleet_cpus.len(),
            ca_certificate: Some(config.ca_certificate),
            ..FleetConfig::default()
        };
        let path = testbed.cluster.directory().join("audience.json");
        fs::write(&path, serde_json::to_vec(&audience)?)?;
        let arguments = vec!["fleet".into(), "--audience".into(), path.into()];
        Self::spawn(
            testbed,
            options,
            "fleet",
            arguments,
            options.fleet_cpus.clone(),
        )
    }

    /// Returns the error for a process that exited before its time.
    pub fn describe_exit(&self) -> anyhow::Error {
        let (name, path) = (self.name, self.spec.log_path.display());
        anyhow!(
            "the {name} failed. The end of {path}:\n{}",
            self.spec.read_log_tail()
        )
    }

    fn spawn(
        testbed: &Testbed,
        options: &RunOptions,
        name: &'static str,
        mut arguments: Vec<OsString>,
        cpus: Vec<usize>,
    ) -> Result<Self> {
        arguments.extend(["--output-dir".into(), options.evidence_directory().into()]);
        let (program, log_path) = (options.program.clone(), options.build_log_path(name));
        let spec = ProcessSpec {
            program,
            arguments,
            cpus,
            log_path,
            ..ProcessSpec::default()
        };
        let process = Arc::new(spec.spawn()?);
        testbed.clients.lock().insert(name, process.clone());
        Ok(Self {
            process,
            name,
            spec,
        })
    }
}
