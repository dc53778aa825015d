//! `run.toml`: the nodes, faults and gates of one run.
//!
//! `livetier scenario` writes it. For a run across machines the operator writes it by hand.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use crate::node::{Node, Role};
use crate::{
    document::{Document, KeyError, require, require_range},
    gates::Gates,
    selector::Selector,
    time::{Interval, convert_to_microseconds},
};

/// The name of the file in a run's directory.
pub const RUN_FILE_NAME: &str = "run.toml";
/// The version of the format.
pub const RUN_VERSION: u32 = 1;

/// What the checker must know about a run, besides the evidence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Run {
    /// [`RUN_VERSION`], if given.
    pub version: Option<u32>,
    /// The title of the report.
    pub name: String,
    /// A paragraph for the report.
    pub description: String,
    /// The scenario's seed.
    pub seed: Option<u64>,
    /// The largest difference between the clocks of two machines. It widens every time bound.
    pub clock_error_ms: f64,
    /// Whether gates are only measured, and the promises alone decide the verdict.
    pub promises_only: bool,
    /// Events that fail the run by themselves, such as a node's crash.
    pub failures: Vec<String>,
    /// Why the test machine, not the product, may have caused missed time limits.
    pub void_reasons: Vec<String>,
    /// The limits of the gates.
    pub gates: Gates,
    /// Every origin, shield and edge.
    #[serde(rename = "node")]
    pub nodes: Vec<Node>,
    /// Every injected fault.
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
}

/// One injected fault or operator action.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What was done.
    pub kind: FaultKind,
    /// Its start, in Unix seconds.
    pub start: f64,
    /// Its end, in Unix seconds: for a stopped node, the start of the next process. Without it
    /// the fault lasts until the end of the run.
    pub end: Option<f64>,
    /// When the restarted node reported ready, in Unix seconds.
    pub ready: Option<f64>,
    /// The affected nodes.
    #[serde(default, skip_serializing_if = "Selector::is_empty")]
    pub target: Selector,
    /// The other ends of the affected links. If empty, all other nodes.
    #[serde(default, skip_serializing_if = "Selector::is_empty")]
    pub peers: Selector,
    /// The one-way delay that a `delay` fault adds.
    pub delay_ms: Option<f64>,
    /// The limit of a `rate-cap` fault.
    pub mbit_per_s: Option<f64>,
    /// A `kill` of origins has erased their positions, so they vote only once all three have run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reboot: bool,
    /// A remark for the report.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub detail: String,
}

/// The kinds of fault. docs/scenarios.md describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    Kill,
    Stop,
    Restart,
    Pause,
    CpuLimit,
    EmptyDisk,
    OldDisk,
    CorruptFile,
    SlowDisk,
    FullDisk,
    FailingFsync,
    Reset,
    Drop,
    Loss,
    Delay,
    RateCap,
    Evict,
    Steer,
    Drain,
    EncoderStall,
    EncoderRetry,
    Overload,
    HostStall,
}

impl Run {
    /// Returns the node called `name`.
    pub fn find_node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name == name)
    }
}

impl Document for Run {
    fn validate(&self) -> Result<(), KeyError> {
        let is_supported = self.version.is_none_or(|version| version == RUN_VERSION);
        require(
            is_supported,
            "version",
            format!("only version {RUN_VERSION} is supported"),
        )?;
        require_range("clock_error_ms", self.clock_error_ms, 0.0..=60_000.0)?;
        let mut names = BTreeSet::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let message = format!("{:?} is the name of an earlier node", node.name);
            require(
                names.insert(&node.name),
                format!("node[{index}].name"),
                message,
            )?;
        }
        let count_role = |role| self.nodes.iter().filter(|node| node.role == role).count();
        let has_tiers = count_role(Role::Origin) >= 3 && count_role(Role::Shield) > 0;
        require(
            has_tiers || self.faults.is_empty(),
            "node",
            "must list the three origins and the shields, or the paths are unknown",
        )?;
        for (index, fault) in self.faults.iter().enumerate() {
            let key = |name: &str| format!("fault[{index}].{name}");
            let message = format!("{} is not a time in Unix seconds", fault.start);
            require((1e9..1e10).contains(&fault.start), key("start"), message)?;
            let is_ordered = fault
                .end
                .is_none_or(|end| (fault.start..1e10).contains(&end));
            require(
                is_ordered,
                key("end"),
                "must be in Unix seconds, and not before `start`",
            )?;
            let has_target = !fault.target.is_empty() || !fault.kind.needs_target();
            require(
                has_target,
                key("target"),
                format!("a {} fault needs it", fault.kind),
            )?;
            for (name, selector) in [("target", &fault.target), ("peers", &fault.peers)] {
                if let Some(terms) = selector.find_unmatched(&self.nodes) {
                    require(false, key(name), format!("{terms:?} selects no node"))?;
                }
            }
        }
        self.gates.validate()
    }
}

impl Fault {
    /// Returns a fault that starts at `start` (Unix seconds) and has not ended.
    pub fn new(kind: FaultKind, target: Selector, start: f64) -> Self {
        Self {
            kind,
            start,
            end: None,
            ready: None,
            target,
            peers: Selector::default(),
            delay_ms: None,
            mbit_per_s: None,
            reboot: false,
            detail: String::new(),
        }
    }

    /// Returns the one-way delay that the fault adds.
    pub fn delay_us(&self) -> u64 {
        convert_to_microseconds(self.delay_ms.unwrap_or(0.0) / 1e3)
    }

    /// Returns the time for which the fault was in force.
    pub fn to_interval(&self) -> Interval {
        let start_us = convert_to_microseconds(self.start);
        let default_end_us = if self.kind.is_instantaneous() {
            start_us
        } else {
            u64::MAX
        };
        Interval::new(
            start_us,
            self.end.map_or(default_end_us, convert_to_microseconds),
        )
    }
}

impl FaultKind {
    /// Whether the fault ends the target's process, so that a new lifetime follows.
    pub fn ends_process(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::Stop | Self::Restart | Self::EmptyDisk | Self::OldDisk
        )
    }

    /// Whether the target does no work during the fault.
    pub fn halts_node(self) -> bool {
        self.ends_process() || matches!(self, Self::Pause | Self::HostStall)
    }

    /// Whether the fault acts on links.
    pub fn affects_links(self) -> bool {
        matches!(
            self,
            Self::Reset | Self::Drop | Self::Loss | Self::Delay | Self::RateCap
        )
    }

    /// Whether the fault destroys data that the target has stored.
    pub fn destroys_data(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::CorruptFile)
    }

    /// Whether the fault must name its target.
    pub fn needs_target(self) -> bool {
        !matches!(self, Self::Steer | Self::EncoderStall | Self::EncoderRetry)
    }

    /// Whether a fault with no end is an instant.
    pub fn is_instantaneous(self) -> bool {
        matches!(
            self,
            Self::Evict | Self::Steer | Self::CorruptFile | Self::Restart
        )
    }
}

impl std::fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
