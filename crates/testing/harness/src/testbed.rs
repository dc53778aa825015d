//! The running cluster, with everything that faults act on and the record of those faults.

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result};
use livetier_checker::{
    run::{Fault, FaultKind, Node, RUN_VERSION, Role, Run},
    time::convert_to_seconds,
};
use livetier_cluster::{LocalCluster, PortAllocator, Process, apply_overrides};
use livetier_synthetic::get_unix_time_us;
use parking_lot::Mutex;

use crate::{Recorder, RunOptions, disk::DiskControl, network::Network, scenario::Scenario};

/// What the faults, the monitors and the runner share.
pub struct Testbed {
    pub cluster: LocalCluster,
    pub nodes: Vec<Node>,
    pub network: Mutex<Network>,
    /// Empty unless the scenario has a fault that needs it.
    pub disks: HashMap<String, DiskControl>,
    pub recorder: Recorder,
    /// The publisher and the fleet, once started.
    pub clients: Mutex<HashMap<&'static str, Arc<Process>>>,
    /// When the players start, in Unix seconds.
    pub start: OnceLock<f64>,
    /// How long the players run.
    pub duration_s: f64,
    pub run: Mutex<Run>,
    /// A suspended process for the first restart of each node.
    successors: Mutex<HashMap<String, Process>>,
    holds: Mutex<HashMap<(String, Hold), usize>>,
    _ports: PortAllocator,
}

/// A state of a process that lasts until the last of several overlapping faults has ended.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Hold {
    Stopped,
    Paused,
    /// Its disk fails, so it may exit by itself.
    MayExit,
}

impl Testbed {
    /// Provisions the cluster in `state_directory` and starts its proxies, but no node.
    pub fn create(
        scenario: &Scenario,
        options: &RunOptions,
        state_directory: &Path,
    ) -> Result<Self> {
        let mut ports = PortAllocator::default();
        let config = scenario
            .topology
            .build_config(scenario.ingest.as_ref(), || ports.allocate_port())?;
        let config = apply_overrides(&config, &scenario.config)?;
        let mut cluster = LocalCluster::create(&options.node_program, state_directory, config)?;
        let recorder = Recorder::create(&options.evidence_directory(), "harness")?;
        let network = Network::start(scenario, &mut cluster, &recorder)?;
        let nodes = scenario.topology.list_nodes();
        let has_disk_faults = scenario.build_schedule().iter().flatten().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::SlowDisk | FaultKind::FullDisk | FaultKind::FailingFsync
            )
        });
        let mut disks = HashMap::new();
        for Node { name, .. } in &nodes {
            cluster.spec_mut(name)?.log_path = options.build_log_path(name);
            if has_disk_faults {
                let disk = DiskControl::create(cluster.directory(), name)?;
                cluster.spec_mut(name)?.environment = disk.build_environment();
                disks.insert(name.clone(), disk);
            }
        }
        let edges: Vec<_> = nodes
            .iter()
            .filter(|node| node.role == Role::Edge)
            .collect();
        let cpu_sets = options
            .edge_cpus
            .chunks_exact((options.edge_cpus.len() / edges.len()).max(1));
        for (edge, cpus) in edges.into_iter().zip(cpu_sets.cycle()) {
            cluster.spec_mut(&edge.name)?.cpus = cpus.to_vec();
        }
        Ok(Self {
            successors: Mutex::default(),
            run: Mutex::new(create_run(scenario, options)),
            network: Mutex::new(network),
            cluster,
            nodes,
            disks,
            recorder,
            clients: Mutex::default(),
            start: OnceLock::new(),
            duration_s: scenario.duration_s,
            holds: Mutex::default(),
            _ports: ports,
        })
    }

    /// Forks before any traffic flows: 120 forks during a run stall the proxies for seconds.
    pub fn spawn_successors(&self, scenario: &Scenario) -> Result<()> {
        let has_restarts = (scenario.faults.iter()).any(|fault| fault.kind.ends_process());
        for node in self.cluster.config().nodes.iter().filter(|_| has_restarts) {
            let process = self.cluster.spec(&node.name)?.spawn_suspended()?;
            self.successors.lock().insert(node.name.clone(), process);
        }
        Ok(())
    }

    /// Returns the latest process of a node, the publisher or the fleet.
    pub fn find_process(&self, name: &str) -> Result<Arc<Process>> {
        let client = self.clients.lock().get(name).cloned();
        client.map_or_else(|| self.cluster.process(name), Ok)
    }

    /// Starts the node `name`, which must not be running. A pause in force applies to the new process.
    pub fn restart_node(&self, name: &str) -> Result<()> {
        let successor = self.successors.lock().remove(name);
        match successor {
            Some(process) => self.cluster.start_node_with(name, || Ok(process)),
            None => self.cluster.start_node(name),
        }?;
        if self.has_hold(name, &[Hold::Paused]) {
            self.cluster
                .signal_node(name, livetier_cluster::Signal::STOP)?;
        }
        Ok(())
    }

    /// Returns the names of the nodes that have `role`.
    pub fn list_names(&self, role: Role) -> Vec<String> {
        self.nodes
            .iter()
            .filter(|node| node.role == role)
            .map(|node| node.name.clone())
            .collect()
    }

    /// Returns the data directory of the node `name`.
    pub fn find_data_directory(&self, name: &str) -> Result<std::path::PathBuf> {
        Ok(self.cluster.config().find_node(name)?.data_dir.clone())
    }

    /// Returns the disk of the node `name`.
    pub fn find_disk(&self, name: &str) -> Result<&DiskControl> {
        self.disks
            .get(name)
            .with_context(|| format!("{name} has no disk control"))
    }

    /// Adds a hold on `name`.
    pub fn acquire_hold(&self, name: &str, hold: Hold) {
        *self
            .holds
            .lock()
            .entry((name.to_owned(), hold))
            .or_default() += 1;
    }

    /// Removes a hold that the caller added.
    pub fn release_hold(&self, name: &str, hold: Hold) {
        self.holds
            .lock()
            .entry((name.to_owned(), hold))
            .and_modify(|count| *count -= 1);
    }

    /// Whether the caller's hold on `name` is the only one of its kind.
    pub fn is_last_hold(&self, name: &str, hold: Hold) -> bool {
        self.holds.lock().get(&(name.to_owned(), hold)) == Some(&1)
    }

    /// Whether any of `holds` is on `name`.
    pub fn has_hold(&self, name: &str, holds: &[Hold]) -> bool {
        let counts = self.holds.lock();
        holds.iter().any(|&hold| {
            counts
                .get(&(name.to_owned(), hold))
                .is_some_and(|&count| count > 0)
        })
    }

    /// Records `fault`, and returns its identifier.
    pub fn record_fault(&self, fault: Fault) -> usize {
        let elapsed_s = fault.start - self.start.get().unwrap_or(&fault.start);
        let target: String = fault.target.to_string().chars().take(80).collect();
        tracing::info!(
            "{elapsed_s:7.2} s: {} {target} {}",
            fault.kind,
            fault.detail
        );
        let faults = &mut self.run.lock().faults;
        faults.push(fault);
        faults.len() - 1
    }

    /// Edits the record of the fault `fault_id`.
    pub fn update_fault(&self, fault_id: usize, edit: impl FnOnce(&mut Fault)) {
        edit(&mut self.run.lock().faults[fault_id]);
    }

    /// Fails the run with `message`, but lets it continue.
    pub fn record_failure(&self, message: String) {
        tracing::error!("{message}");
        self.run.lock().failures.push(message);
    }
}

/// Returns the current time in Unix seconds.
pub fn get_unix_time_s() -> f64 {
    convert_to_seconds(get_unix_time_us())
}

fn create_run(scenario: &Scenario, options: &RunOptions) -> Run {
    Run {
        version: Some(RUN_VERSION),
        name: scenario.name.clone(),
        description: scenario.description.clone(),
        seed: Some(scenario.seed.into()),
        promises_only: options.promises_only,
        gates: scenario.gates.clone(),
        nodes: scenario.topology.list_nodes(),
        ..Run::default()
    }
}
