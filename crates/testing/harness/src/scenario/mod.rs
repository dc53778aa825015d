//! The scenario file. docs/scenarios.md is its reference.

mod fault;
mod ingest;
mod random;
mod stream;
mod topology;

use std::collections::BTreeSet;

use livetier_checker::{
    document::{Document, KeyError, require, require_range},
    gates::Gates,
    run::Role,
    selector::Selector,
};
use livetier_cluster::apply_overrides;
use livetier_fleet::{Endpoint, Group};
use serde::Deserialize;

pub(crate) use self::fault::{RUN_TIME_TERMS, list_candidates};
pub use self::{
    fault::{Direction, FaultSpec},
    ingest::{IngestFault, IngestFaultKind, IngestSpec},
    random::RandomFaults,
    stream::{BitrateStep, Stream},
    topology::{PacketSpec, Region, Topology},
};

/// The limit of every time in a scenario: a week.
const MAX_SECONDS: f64 = 604_800.0;

/// One rehearsal: a cluster, a stream, an audience, faults and gates.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The title of the report. The default is the file's name.
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub description: String,
    /// Seeds the audience, the random faults and the choice of targets.
    #[serde(default)]
    pub seed: u32,
    /// How long players run. All times count from their start.
    pub duration_s: f64,
    /// The initial period that rates and lag percentiles leave out.
    #[serde(default)]
    pub warm_up_s: f64,
    /// The most parts that the final audit reads.
    #[serde(default = "get_default_audit_parts")]
    pub audit_parts: usize,
    #[serde(default)]
    pub topology: Topology,
    #[serde(default)]
    pub stream: Stream,
    pub ingest: Option<IngestSpec>,
    pub audience: Vec<Group>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultSpec>,
    pub random: Option<RandomFaults>,
    #[serde(default)]
    pub gates: Gates,
    /// Keys that replace those of the generated cluster configuration.
    #[serde(default)]
    pub config: toml::Table,
    #[serde(default)]
    pub light: LightLoad,
}

/// The upper limits that `--light` puts on a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LightLoad {
    pub viewers: u32,
    pub size_scale: f64,
    pub prefill_s: f64,
    pub duration_s: f64,
    pub edges_per_region: usize,
}

impl Scenario {
    /// Scales every group so that all of them total about `viewer_count`.
    pub fn set_viewer_count(&mut self, viewer_count: u32) {
        let factor = f64::from(viewer_count) / self.count_viewers() as f64;
        for group in &mut self.audience {
            group.viewers = ((group.viewers as f64 * factor).round() as u64).max(1);
        }
    }

    /// Changes the length of the run. Later faults and audience groups are left out.
    pub fn set_duration(&mut self, duration_s: f64) {
        self.duration_s = duration_s;
        self.warm_up_s = self.warm_up_s.min(duration_s / 2.0);
        self.faults.retain(|fault| fault.at_s < duration_s);
        for fault in self
            .faults
            .iter_mut()
            .filter(|fault| fault.repeat.is_some())
        {
            let occurrences = fault.expand_repetitions();
            fault.repeat =
                Some(occurrences.partition_point(|fault| fault.at_s < duration_s) as u32);
        }
        if let Some(ingest) = &mut self.ingest {
            ingest.faults.retain(|fault| fault.at_s < duration_s);
        }
        self.audience.retain(|group| group.start_s < duration_s);
        self.gates
            .group
            .retain(|name, _| self.audience.iter().any(|group| group.name == *name));
    }

    /// Applies [`Self::light`]. Rate caps shrink with the media, so that they bind as before.
    /// A light load would never reach a CPU quota, so that becomes the lowest share of the time.
    pub fn reduce_load(&mut self) {
        let light = self.light.clone();
        self.set_duration(self.duration_s.min(light.duration_s));
        if self.count_viewers() > light.viewers.into() {
            self.set_viewer_count(light.viewers);
        }
        let factor = (light.size_scale / self.stream.size_scale).min(1.0);
        self.stream.size_scale *= factor;
        self.stream.prefill_s = self.stream.prefill_s.min(light.prefill_s);
        self.stream.prefill_size_scale = self
            .stream
            .prefill_size_scale
            .map(|scale| scale.min(light.size_scale));
        let fault_rates = self
            .faults
            .iter_mut()
            .filter_map(|fault| fault.mbit_per_s.as_mut());
        let viewer_rates = self
            .audience
            .iter_mut()
            .filter_map(|group| group.link_kbit_s.as_mut());
        fault_rates
            .chain(viewer_rates)
            .for_each(|rate| *rate *= factor);
        for fault in &mut self.faults {
            if fault.cpu_cores.take().is_some() {
                fault.cpu_share = Some(fault::MIN_CPU_SHARE);
            }
        }
        self.limit_edges(light.edges_per_region);
    }

    /// Lists the size of the run and its faults in order of time, random ones included.
    pub fn describe_schedule(&self) -> String {
        let (node_count, viewer_count) = (self.topology.list_nodes().len(), self.count_viewers());
        let mut lines = vec![format!(
            "{node_count} nodes, {viewer_count} viewers, {} s",
            self.duration_s
        )];
        let mut faults = self.build_schedule().concat();
        faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        for fault in faults {
            let FaultSpec {
                at_s, kind, target, ..
            } = &fault;
            let words = [
                Some(
                    format!("{at_s:8.2} s: {kind} {target}")
                        .trim_end()
                        .to_owned(),
                ),
                fault.peers.as_ref().map(|peers| format!("peers {peers}")),
                fault
                    .duration_s
                    .map(|duration_s| format!("for {duration_s} s")),
            ];
            lines.push(
                words
                    .into_iter()
                    .flatten()
                    .chain(fault.describe_parameters())
                    .collect::<Vec<_>>()
                    .join("; "),
            );
        }
        let ingest_faults = self.ingest.iter().flat_map(|ingest| &ingest.faults);
        lines.extend(
            ingest_faults.map(|fault| format!("{:8.2} s: ingest: {}", fault.at_s, fault.kind)),
        );
        lines.join("\n")
    }

    /// Returns the faults as sequences that run side by side. A fault starts at its time, or when
    /// its predecessor's nodes are ready again if that is later.
    pub(crate) fn build_schedule(&self) -> Vec<Vec<FaultSpec>> {
        let random = self
            .random
            .iter()
            .flat_map(|random| random.draw_sequences(self.seed, self.duration_s));
        self.faults
            .iter()
            .map(FaultSpec::expand_repetitions)
            .chain(random)
            .collect()
    }

    /// Also removes the edges that no longer exist from audiences and from the exclusions of faults.
    fn limit_edges(&mut self, edges_per_region: usize) {
        let mut removed_nodes = self.topology.list_nodes();
        for region in &mut self.topology.regions {
            region.edges = region.edges.min(edges_per_region);
        }
        removed_nodes.drain(..self.topology.list_nodes().len());
        let is_kept = |name: &str| removed_nodes.iter().all(|node| node.name != name);
        for group in &mut self.audience {
            group.edges.retain(|label| is_kept(label));
        }
        for fault in &mut self.faults {
            let target = fault.target.to_string();
            let terms = target
                .split(' ')
                .filter(|term| term.strip_prefix('!').is_none_or(is_kept));
            fault.target = Selector::new(terms.collect::<Vec<_>>().join(" "));
        }
    }

    fn count_viewers(&self) -> u64 {
        self.audience.iter().map(|group| group.viewers).sum()
    }

    fn validate_audience(&self) -> Result<(), KeyError> {
        require(
            !self.audience.is_empty(),
            "audience",
            "at least one group is required",
        )?;
        let edges = self
            .topology
            .list_nodes()
            .into_iter()
            .filter(|node| node.role == Role::Edge);
        let endpoints: Vec<_> = edges
            .map(|node| Endpoint {
                url: String::new(),
                name: node.name,
                provider: node.provider,
                region: node.region,
            })
            .collect();
        let has_edge = |group: &Group| endpoints.iter().any(|endpoint| group.starts_at(endpoint));
        let mut names = BTreeSet::new();
        for (index, group) in self.audience.iter().enumerate() {
            let key = |name: &str| format!("audience[{index}].{name}");
            if let Err(error) = group.validate() {
                let message = format!("{error:#}");
                let mut words = message.split([' ', ',']);
                let field = words.find(|word| word.contains('_') || *word == "viewers");
                return Err(KeyError {
                    key: key(field.unwrap_or("name")),
                    message,
                });
            }
            let message = format!("{:?} is the name of an earlier group", group.name);
            require(names.insert(&group.name), key("name"), message)?;
            require_range(key("start_s"), group.start_s, 0.0..=self.duration_s)?;
            require(
                has_edge(&Group {
                    edges: Vec::new(),
                    ..group.clone()
                }),
                key("region"),
                "is not the name of a region with an edge",
            )?;
            for label in &group.edges {
                let message = format!("{label:?} is not the name, provider or region of an edge");
                require(
                    has_edge(&Group {
                        edges: vec![label.clone()],
                        ..group.clone()
                    }),
                    key("edges"),
                    message,
                )?;
            }
        }
        self.gates.group.keys().try_for_each(|name| {
            require(
                names.contains(name),
                format!("gates.group.{name}"),
                "no audience group has this name",
            )
        })
    }
}

impl Document for Scenario {
    fn validate(&self) -> Result<(), KeyError> {
        require_range("duration_s", self.duration_s, 1.0..=MAX_SECONDS)?;
        require_range("warm_up_s", self.warm_up_s, 0.0..=self.duration_s)?;
        require_range("audit_parts", self.audit_parts as f64, 1.0..=1e9)?;
        require_range("light.size_scale", self.light.size_scale, 1e-4..=100.0)?;
        require_range("light.prefill_s", self.light.prefill_s, 0.0..=MAX_SECONDS)?;
        require_range("light.duration_s", self.light.duration_s, 1.0..=MAX_SECONDS)?;
        self.topology.validate()?;
        self.stream.validate()?;
        self.ingest
            .iter()
            .try_for_each(|ingest| ingest.validate(self))?;
        self.validate_audience()?;
        let nodes = self.topology.list_nodes();
        for (index, fault) in self.faults.iter().enumerate() {
            fault
                .validate(self, &nodes)
                .map_err(|KeyError { key, message }| KeyError {
                    key: format!("fault[{index}].{key}"),
                    message,
                })?;
        }
        self.random.iter().try_for_each(RandomFaults::validate)?;
        require(
            self.random.is_none() || self.topology.packets.is_none(),
            "random",
            "cannot be combined with [topology.packets]",
        )?;
        let mut ports = 1..u16::MAX;
        let config = self.topology.build_config(self.ingest.as_ref(), || {
            Ok(ports.next().unwrap_or_default())
        });
        if let Err(error) = config.and_then(|config| apply_overrides(&config, &self.config)) {
            // The message starts with its key, and may end with a line of the generated file.
            let message = format!("{error:#}");
            let (key, message) = message.split_once(": ").unwrap_or(("", &message));
            require(
                false,
                format!("config.{key}"),
                message.split(" (line ").next().unwrap_or(message),
            )?;
        }
        self.gates.validate()
    }
}

impl Default for LightLoad {
    fn default() -> Self {
        Self {
            viewers: 24,
            size_scale: 0.05,
            prefill_s: 60.0,
            duration_s: 30.0,
            edges_per_region: 4,
        }
    }
}

fn get_default_audit_parts() -> usize {
    10_000
}
