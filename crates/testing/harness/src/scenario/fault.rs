//! One `[[fault]]` table.

use std::collections::BTreeMap;

use livetier_checker::{
    document::{KeyError, require, require_range},
    run::{FaultKind, Node, Role},
    selector::{PUBLISHER, Selector, VIEWERS},
};
use serde::Deserialize;

use super::{MAX_SECONDS, Scenario};

/// The resolution of the timer, as a share of the period.
pub(super) const MIN_CPU_SHARE: f64 = 0.02;

/// The terms of a selector that are resolved when the fault starts, with their candidates.
pub const RUN_TIME_TERMS: [(&str, &str); 4] = [
    ("leader", "origin"),
    ("follower", "origin"),
    ("busiest", "node"),
    ("random", "node"),
];

/// A fault or an operator's action, before its targets are chosen.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    pub kind: FaultKind,
    pub at_s: f64,
    /// Without it, the fault lasts until the end of the run.
    pub duration_s: Option<f64>,
    #[serde(default)]
    pub target: Selector,
    /// How many nodes `random`, `busiest` or `follower` picks. The default is 1.
    pub count: Option<usize>,
    /// How many times the fault occurs. The default is once.
    pub repeat: Option<u32>,
    /// The time from the start of one occurrence to the start of the next.
    pub every_s: Option<f64>,
    /// The other ends of the affected links. The default is all other nodes and the publisher.
    pub peers: Option<Selector>,
    /// The default is both.
    pub direction: Option<Direction>,
    /// The one-way delay of a link, or the delay of each fsync.
    pub delay_ms: Option<f64>,
    /// The delay of each read from a slow disk.
    pub read_delay_ms: Option<f64>,
    /// The rate that all affected links of one target share, in each direction.
    pub mbit_per_s: Option<f64>,
    /// The share of the packets that each affected link loses, in each direction.
    pub loss_percent: Option<f64>,
    /// The fraction of the time for which a CPU-limited node runs.
    pub cpu_share: Option<f64>,
    /// Instead, the CPU time per second that the node may use.
    pub cpu_cores: Option<f64>,
    /// How long before the fault the old disk's snapshot is taken.
    pub age_s: Option<f64>,
    /// The killed origins lose their position files, as they do when their machines reboot.
    #[serde(default)]
    pub reboot: bool,
    /// The providers' new weights.
    pub weights: Option<BTreeMap<String, u32>>,
}

/// The direction of the affected bytes, as seen from the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    Both,
    Inbound,
    Outbound,
}

/// Returns a selector for every node that `selector` could pick at run time.
pub fn list_candidates(selector: &Selector) -> Selector {
    let replace_term = |term: &str| {
        let entry = RUN_TIME_TERMS
            .iter()
            .find(|(name, _)| name.eq_ignore_ascii_case(term));
        entry.map_or(term, |entry| entry.1).to_owned()
    };
    let join_terms = |terms: Vec<&str>| {
        terms
            .into_iter()
            .map(replace_term)
            .collect::<Vec<_>>()
            .join(" ")
    };
    Selector::from_names(
        &selector
            .split_alternatives()
            .map(join_terms)
            .collect::<Vec<_>>(),
    )
}

impl FaultSpec {
    /// Returns a fault with no optional key.
    pub fn new(kind: FaultKind, at_s: f64, target: &str) -> Self {
        Self {
            kind,
            at_s,
            duration_s: None,
            target: Selector::new(target),
            count: None,
            repeat: None,
            every_s: None,
            peers: None,
            direction: None,
            delay_ms: None,
            read_delay_ms: None,
            mbit_per_s: None,
            loss_percent: None,
            cpu_share: None,
            cpu_cores: None,
            age_s: None,
            reboot: false,
            weights: None,
        }
    }

    /// Whether the fault needs proxies between the players and the edges.
    pub(crate) fn affects_viewer_links(&self) -> bool {
        self.peers
            .iter()
            .chain([&self.target])
            .any(|selector| selector.has_term(VIEWERS))
    }

    /// Whether the target is chosen when the fault starts.
    pub(crate) fn has_run_time_target(&self) -> bool {
        RUN_TIME_TERMS
            .iter()
            .any(|(term, _)| self.target.has_term(term))
    }

    /// Describes each key that is particular to the fault's kind.
    pub(crate) fn describe_parameters(&self) -> impl Iterator<Item = String> {
        let weights = self
            .weights
            .iter()
            .flatten()
            .map(|(name, weight)| format!("{name}={weight}"));
        let descriptions = [
            self.direction
                .map(|direction| format!("{direction:?}").to_lowercase()),
            self.delay_ms.map(|delay| format!("{delay} ms")),
            self.read_delay_ms
                .map(|delay| format!("{delay} ms per read")),
            self.mbit_per_s.map(|rate| format!("{rate:.2} Mbit/s")),
            self.loss_percent.map(|percent| format!("{percent}% lost")),
            self.cpu_share.map(|share| format!("{share} of the time")),
            self.cpu_cores.map(|count| format!("{count} cores")),
            self.age_s.map(|age| format!("{age} s old")),
            self.reboot.then(|| "with a reboot".into()),
        ];
        descriptions.into_iter().flatten().chain(weights)
    }

    pub(super) fn expand_repetitions(&self) -> Vec<Self> {
        let offsets = (0..self.repeat.unwrap_or(1))
            .map(|index| f64::from(index) * self.every_s.unwrap_or(0.0));
        offsets
            .map(|offset_s| Self {
                at_s: self.at_s + offset_s,
                ..self.clone()
            })
            .collect()
    }

    /// Checks the table. The keys in errors are relative to it.
    pub(super) fn validate(&self, scenario: &Scenario, nodes: &[Node]) -> Result<(), KeyError> {
        require(
            self.kind != FaultKind::HostStall,
            "kind",
            "host-stall is measured, not injected",
        )?;
        require_range("at_s", self.at_s, 0.0..=scenario.duration_s)?;
        require_range("duration_s", self.duration_s, 0.0..=MAX_SECONDS)?;
        require_range("count", self.count.map(|count| count as f64), 1.0..=1e4)?;
        require_range("repeat", self.repeat.map(f64::from), 1.0..=1e5)?;
        require_range(
            "every_s",
            self.every_s,
            self.duration_s.unwrap_or(0.0)..=MAX_SECONDS,
        )?;
        require(
            self.repeat.is_some() == self.every_s.is_some(),
            "repeat",
            "`repeat` and `every_s` go together",
        )?;
        let last_s =
            self.at_s + f64::from(self.repeat.unwrap_or(1) - 1) * self.every_s.unwrap_or(0.0);
        require(
            last_s < scenario.duration_s,
            if self.repeat.is_some() {
                "repeat"
            } else {
                "at_s"
            },
            format!(
                "a fault at {last_s} s does not start before the end of the run, at {} s",
                scenario.duration_s
            ),
        )?;
        require_range("delay_ms", self.delay_ms, 0.0..=60_000.0)?;
        require_range("read_delay_ms", self.read_delay_ms, 0.0..=60_000.0)?;
        require_range("mbit_per_s", self.mbit_per_s, 0.001..=1e6)?;
        require_range("loss_percent", self.loss_percent, 0.001..=100.0)?;
        require_range("cpu_share", self.cpu_share, MIN_CPU_SHARE..=1.0)?;
        require_range("cpu_cores", self.cpu_cores, 0.02..=1024.0)?;
        require_range("age_s", self.age_s, 0.0..=self.at_s)?;
        for provider in self.weights.iter().flat_map(BTreeMap::keys) {
            let exists = nodes
                .iter()
                .any(|node| node.role == Role::Edge && node.provider == *provider);
            require(
                exists,
                "weights",
                format!("no edge has the provider {provider:?}"),
            )?;
        }
        self.validate_presence()?;
        self.validate_link_type(scenario)?;
        self.validate_selectors(scenario, nodes)
    }

    /// Checks that the links that the fault acts on can inject it.
    fn validate_link_type(&self, scenario: &Scenario) -> Result<(), KeyError> {
        let has_packets = scenario.topology.packets.is_some();
        let (is_supported, message) = match self.kind {
            FaultKind::Loss => (
                has_packets && !self.affects_viewer_links(),
                "needs [topology.packets], and does not apply to `viewers`",
            ),
            FaultKind::Reset | FaultKind::Delay | FaultKind::RateCap => (
                !has_packets || self.affects_only_viewer_links(),
                "applies only to `viewers` with [topology.packets]",
            ),
            _ => return Ok(()),
        };
        require(
            is_supported,
            "kind",
            format!("a {} fault {message}", self.kind),
        )
    }

    fn affects_only_viewer_links(&self) -> bool {
        let mut selectors = self.peers.iter().chain([&self.target]);
        selectors.any(|selector| {
            selector
                .split_alternatives()
                .all(|terms| terms == [VIEWERS])
        })
    }

    /// Checks that the table has the keys that its kind needs, and none that it would ignore.
    fn validate_presence(&self) -> Result<(), KeyError> {
        let kind = self.kind;
        for (key, is_present, is_required, is_optional) in self.list_key_rules() {
            require(
                is_present || !is_required,
                key,
                format!("this {kind} fault needs it"),
            )?;
            require(
                !is_present || is_required || is_optional,
                key,
                format!("does not apply to this {kind} fault"),
            )?;
        }
        Ok(())
    }

    /// Each key, whether it is present, whether it is required, and whether it is optional.
    fn list_key_rules(&self) -> impl IntoIterator<Item = (&'static str, bool, bool, bool)> {
        let kind = self.kind;
        let is_slow_disk = kind == FaultKind::SlowDisk;
        let needs_delay =
            kind == FaultKind::Delay || (is_slow_disk && self.read_delay_ms.is_none());
        let needs_duration = self.repeat.is_some() && !kind.is_instantaneous();
        let has_duration = !matches!(kind, FaultKind::Evict | FaultKind::Restart);
        [
            (
                "target",
                !self.target.is_empty(),
                kind.needs_target(),
                false,
            ),
            (
                "duration_s",
                self.duration_s.is_some(),
                needs_duration,
                has_duration,
            ),
            (
                "count",
                self.count.is_some(),
                false,
                self.has_run_time_target(),
            ),
            ("peers", self.peers.is_some(), false, kind.affects_links()),
            (
                "direction",
                self.direction.is_some(),
                false,
                kind.affects_links(),
            ),
            (
                "delay_ms",
                self.delay_ms.is_some(),
                needs_delay,
                is_slow_disk,
            ),
            (
                "read_delay_ms",
                self.read_delay_ms.is_some(),
                false,
                is_slow_disk,
            ),
            (
                "mbit_per_s",
                self.mbit_per_s.is_some(),
                kind == FaultKind::RateCap,
                false,
            ),
            (
                "loss_percent",
                self.loss_percent.is_some(),
                kind == FaultKind::Loss,
                false,
            ),
            (
                "cpu_share",
                self.cpu_share.is_some(),
                kind == FaultKind::CpuLimit && self.cpu_cores.is_none(),
                false,
            ),
            (
                "cpu_cores",
                self.cpu_cores.is_some(),
                false,
                kind == FaultKind::CpuLimit,
            ),
            ("reboot", self.reboot, false, kind == FaultKind::Kill),
            (
                "age_s",
                self.age_s.is_some(),
                kind == FaultKind::OldDisk,
                false,
            ),
            (
                "weights",
                self.weights.is_some(),
                kind == FaultKind::Steer,
                false,
            ),
        ]
    }

    fn validate_selectors(&self, scenario: &Scenario, nodes: &[Node]) -> Result<(), KeyError> {
        let all_nodes = Selector::new("nodes");
        for (key, selector) in [
            ("target", &self.target),
            ("peers", self.peers.as_ref().unwrap_or(&all_nodes)),
        ] {
            for (term, _) in RUN_TIME_TERMS {
                let message = format!(
                    "`{term}` cannot be negated; `follower` with count = 2 selects the origins that do not lead"
                );
                require(!selector.has_term(&format!("!{term}")), key, message)?;
            }
        }
        let [targets, peers] =
            [&self.target, self.peers.as_ref().unwrap_or(&all_nodes)].map(list_candidates);
        for (key, selector) in [("target", &targets), ("peers", &peers)] {
            if let Some(terms) = selector.find_unmatched(nodes) {
                let examples =
                    "edge-1, shields, provider=a, region=NAME, leader, busiest and random";
                require(
                    false,
                    key,
                    format!("{terms:?} selects no node; terms look like {examples}"),
                )?;
            }
            let names_client = selector.has_term(VIEWERS) || selector.has_term(PUBLISHER);
            let message = "only a link fault can name `viewers` or `publisher`";
            require(!names_client || self.kind.affects_links(), key, message)?;
        }
        let [targets, peers] = [targets, peers].map(|selector| selector.select_names(nodes));
        let has_role = |names: &[String], role| {
            nodes
                .iter()
                .any(|node| node.role == role && names.contains(&node.name))
        };
        let direct_edges = scenario.topology.list_direct_edges();
        let has_direct_link = |edges: &[String], shields: &[String]| {
            edges.iter().any(|name| direct_edges.contains(name)) && has_role(shields, Role::Shield)
        };
        let lacks_proxy = has_direct_link(&targets, &peers) || has_direct_link(&peers, &targets);
        let message = "some of its links have no proxy: raise topology.proxied_edges";
        require(
            !self.kind.affects_links() || !lacks_proxy,
            "target",
            message,
        )?;
        let has_origin = has_role(&targets, Role::Origin);
        require(
            self.kind != FaultKind::Evict || !has_origin,
            "target",
            "origins have no cache",
        )?;
        let has_only_edges = !has_origin && !has_role(&targets, Role::Shield);
        require(
            self.kind != FaultKind::Drain || has_only_edges,
            "target",
            "only edges can be drained",
        )
    }
}
