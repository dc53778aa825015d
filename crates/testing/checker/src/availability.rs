//! Derives from the injected faults which nodes, links, paths and quorums worked, and when.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    run::{Fault, FaultKind, Role, Run},
    selector::{PUBLISHER, Selector},
    time::{Interval, IntervalSet, convert_to_microseconds},
};

/// The consequences of a run's faults.
pub struct Availability<'a> {
    faults: Vec<ResolvedFault<'a>>,
    paths: BTreeMap<&'a str, PathHistory>,
    /// When no two origins could talk to each other.
    pub no_quorum: IntervalSet,
    /// When the publisher could not reach two connected origins with working disks.
    pub no_ingest: IntervalSet,
}

/// A fault with its selectors expanded.
pub struct ResolvedFault<'a> {
    pub fault: &'a Fault,
    pub interval: Interval,
    pub targets: BTreeSet<String>,
    peers: BTreeSet<String>,
    /// Whether it is a rate cap that cannot carry the ladder.
    is_too_slow: bool,
}

/// `path(e, t)` for one edge or shield.
#[derive(Clone, Default)]
pub struct PathHistory {
    /// When the node was halted or reached no origin.
    pub no_media_path: Vec<Interval>,
    /// When the node was halted or reached no origin of a quorum.
    pub no_live_path: Vec<Interval>,
    /// When a shield had no link of its own to an origin that holds the data.
    pub no_direct_path: Vec<Interval>,
    /// The one-way delay that faults added to its fastest live path.
    pub injected_delays: Vec<(Interval, u64)>,
}

/// The faults in force between two consecutive changes.
#[derive(Clone)]
struct Snapshot<'a> {
    run: &'a Run,
    active: Vec<&'a ResolvedFault<'a>>,
    /// Origins that have restarted without their data and are not refilled yet.
    refilling: BTreeSet<&'a str>,
    /// Origins that have rebooted, and have not run together with both peers since.
    unproven: BTreeSet<&'a str>,
}

/// The injected delay of the fastest working path to each node that has one.
type Delays<'a> = BTreeMap<&'a str, u64>;

impl<'a> Availability<'a> {
    /// Evaluates the faults of `run` that pass `filter`, for tracks that total `ladder_mbit_per_s`.
    pub fn new(run: &'a Run, ladder_mbit_per_s: f64, filter: fn(&&Fault) -> bool) -> Self {
        let resolve = |fault| ResolvedFault::new(fault, run, ladder_mbit_per_s);
        // TCP repairs packet loss, so it excuses nothing.
        let faults = (run.faults.iter()).filter(|fault| fault.kind != FaultKind::Loss);
        let faults: Vec<_> = faults.filter(filter).map(resolve).collect();
        let change_times: BTreeSet<u64> = faults
            .iter()
            .flat_map(|fault| {
                [
                    fault.interval.start_us,
                    fault.interval.end_us,
                    fault.refill_end_us(),
                ]
            })
            .collect();
        let mut paths: BTreeMap<&str, PathHistory> = BTreeMap::new();
        let (mut no_quorum, mut no_ingest) = (Vec::new(), Vec::new());
        for (&start_us, &end_us) in change_times.iter().zip(change_times.iter().skip(1)) {
            let interval = Interval::new(start_us, end_us);
            let snapshot = Snapshot::new(run, &faults, start_us);
            no_quorum.extend(snapshot.certainly_lacks_quorum().then_some(interval));
            no_ingest.extend((!snapshot.can_ingest()).then_some(interval));
            let [media_delays, live_delays, media_links] = snapshot.find_paths();
            for node in run.nodes.iter().filter(|node| node.role != Role::Origin) {
                let name = node.name.as_str();
                let history = paths.entry(name).or_default();
                history
                    .no_media_path
                    .extend((!media_delays.contains_key(name)).then_some(interval));
                history
                    .no_direct_path
                    .extend((!media_links.contains_key(name)).then_some(interval));
                match live_delays.get(name) {
                    None => history.no_live_path.push(interval),
                    Some(0) => {}
                    Some(&delay_us) => history.injected_delays.push((interval, delay_us)),
                }
            }
        }
        let (no_quorum, no_ingest) = (
            no_quorum.into_iter().collect(),
            no_ingest.into_iter().collect(),
        );
        Self {
            faults,
            paths,
            no_quorum,
            no_ingest,
        }
    }

    /// Returns the paths of the edge or shield `name`.
    pub fn get_paths(&self, name: &str) -> PathHistory {
        self.paths.get(name).cloned().unwrap_or_default()
    }

    /// Iterates over the faults.
    pub fn list_faults(&self) -> impl Iterator<Item = &ResolvedFault<'a>> {
        self.faults.iter()
    }

    /// Returns the times of the faults that pass `filter`.
    pub fn collect_intervals(&self, filter: impl Fn(&ResolvedFault) -> bool) -> IntervalSet {
        self.faults
            .iter()
            .filter(|fault| filter(fault))
            .map(|fault| fault.interval)
            .collect()
    }
}

impl<'a> ResolvedFault<'a> {
    /// Whether the node `name` did no work during the fault.
    pub fn halts(&self, name: &str) -> bool {
        self.fault.kind.halts_node() && self.targets.contains(name)
    }

    /// Whether the fault is of `kind` and has the target `name`.
    pub fn is_kind_on(&self, kind: FaultKind, name: &str) -> bool {
        self.fault.kind == kind && self.targets.contains(name)
    }

    /// Whether no request could be answered between the two. One silent direction is enough.
    pub fn cuts_link(&self, left: &str, right: &str) -> bool {
        matches!(self.fault.kind, FaultKind::Reset | FaultKind::Drop)
            && self.affects_link(left, right)
    }

    /// Whether the link was cut, or too slow for the ladder.
    pub fn blocks_link(&self, left: &str, right: &str) -> bool {
        self.cuts_link(left, right) || (self.is_too_slow && self.affects_link(left, right))
    }

    /// Whether the fault acts on the link between the two, in either direction.
    pub fn affects_link(&self, left: &str, right: &str) -> bool {
        let joins = |target, peer| self.targets.contains(target) && self.peers.contains(peer);
        self.fault.kind.affects_links() && (joins(left, right) || joins(right, left))
    }

    fn new(fault: &'a Fault, run: &Run, ladder_mbit_per_s: f64) -> Self {
        let select = |selector: &Selector| BTreeSet::from_iter(selector.select_names(&run.nodes));
        let targets = select(&fault.target);
        let peers = if fault.peers.is_empty() {
            &select(&Selector::new("nodes, publisher")) - &targets
        } else {
            select(&fault.peers)
        };
        let is_too_slow = fault
            .mbit_per_s
            .is_some_and(|rate| rate < ladder_mbit_per_s);
        Self {
            fault,
            interval: fault.to_interval(),
            targets,
            peers,
            is_too_slow,
        }
    }

    /// Returns when the target had its data again, or else the end of the fault.
    pub fn refill_end_us(&self) -> u64 {
        let ready = self.fault.ready.filter(|_| self.fault.kind.destroys_data());
        ready.map_or(self.interval.end_us, convert_to_microseconds)
    }
}

impl<'a> Snapshot<'a> {
    fn new(run: &'a Run, faults: &'a [ResolvedFault<'a>], time_us: u64) -> Self {
        let started = faults
            .iter()
            .filter(|fault| fault.interval.start_us <= time_us);
        let (active, ended): (Vec<_>, Vec<_>) =
            started.partition(|fault| time_us < fault.interval.end_us);
        let are_all_origins_running = |time_us| {
            let is_halted = |name| {
                (faults.iter()).any(|fault| {
                    fault.halts(name)
                        && (fault.interval.start_us..fault.interval.end_us).contains(&time_us)
                })
            };
            !(run.nodes.iter()).any(|node| node.role == Role::Origin && is_halted(&node.name))
        };
        let last_complete_us = (ended.iter().map(|fault| fault.interval.end_us))
            .filter(|&end_us| are_all_origins_running(end_us))
            .max();
        let unproven = (ended.iter())
            .filter(|fault| fault.fault.reboot && Some(fault.interval.end_us) > last_complete_us)
            .flat_map(|fault| fault.targets.iter().map(String::as_str))
            .collect();
        let refilling = ended
            .into_iter()
            .filter(|fault| time_us < fault.refill_end_us());
        let refilling = refilling
            .flat_map(|fault| &fault.targets)
            .map(String::as_str)
            .collect();
        Self {
            run,
            active,
            refilling,
            unproven,
        }
    }

    /// Returns the paths to any origin that holds the data, those to an origin of a quorum, and
    /// the shields' direct links to the former.
    fn find_paths(&self) -> [Delays<'a>; 3] {
        let holds_data = |origin: &str| !self.refilling.contains(origin);
        let mut origins = self.list_running(Role::Origin);
        origins.retain(|origin| holds_data(origin));
        let [media_links, live_links] = [origins, self.find_quorum(holds_data)].map(|origins| {
            let origins = origins.into_iter().map(|origin| (origin, 0)).collect();
            self.extend_paths(&origins, Role::Shield)
        });
        [
            self.find_paths_from(&media_links),
            self.find_paths_from(&live_links),
            media_links,
        ]
    }

    fn find_paths_from(&self, first_shields: &Delays) -> Delays<'a> {
        // A shield's link to itself always works, so this keeps the paths through one shield.
        let mut paths = self.extend_paths(first_shields, Role::Shield);
        paths.extend(self.extend_paths(&paths, Role::Edge));
        paths
    }

    fn extend_paths(&self, upstreams: &Delays, role: Role) -> Delays<'a> {
        let find_fastest = |name| {
            let delays = upstreams.iter().filter_map(|(upstream, delay_us)| {
                Some(delay_us + self.compute_link_delay(upstream, name)?)
            });
            Some((name, delays.min()?))
        };
        self.list_running(role)
            .into_iter()
            .filter_map(find_fastest)
            .collect()
    }

    /// Returns the delay that faults add to a link, or `None` if it cannot carry the ladder.
    fn compute_link_delay(&self, left: &str, right: &str) -> Option<u64> {
        let faults = self
            .active
            .iter()
            .filter(|fault| left != right && fault.affects_link(left, right));
        faults
            .map(|fault| (!fault.blocks_link(left, right)).then(|| fault.fault.delay_us()))
            .sum()
    }

    /// Returns the eligible, running origins that can talk to another one.
    fn find_quorum(&self, is_eligible: impl Fn(&str) -> bool) -> Vec<&'a str> {
        let mut origins = self.list_running(Role::Origin);
        origins.retain(|origin| is_eligible(origin) && !self.unproven.contains(origin));
        let has_peer = |origin: &&str| {
            origins
                .iter()
                .any(|peer| peer != origin && self.is_connected(origin, peer))
        };
        origins.iter().copied().filter(has_peer).collect()
    }

    /// Origins may keep working during a planned stop or a measured stall.
    fn certainly_lacks_quorum(&self) -> bool {
        let mut certain = self.clone();
        certain
            .active
            .retain(|fault| !matches!(fault.fault.kind, FaultKind::Stop | FaultKind::HostStall));
        certain.find_quorum(|_| true).is_empty()
    }

    fn can_ingest(&self) -> bool {
        let can_store = |origin: &str| {
            let has_fault = |kind| {
                self.active
                    .iter()
                    .any(|fault| fault.is_kind_on(kind, origin))
            };
            !(self.refilling.contains(origin)
                || has_fault(FaultKind::FullDisk)
                || has_fault(FaultKind::FailingFsync))
        };
        let is_encoder_faulty = self.active.iter().any(|fault| {
            matches!(
                fault.fault.kind,
                FaultKind::EncoderStall | FaultKind::EncoderRetry
            )
        });
        let quorum = self.find_quorum(can_store);
        !is_encoder_faulty
            && quorum
                .iter()
                .any(|origin| self.is_connected(PUBLISHER, origin))
    }

    fn is_connected(&self, left: &str, right: &str) -> bool {
        !self.active.iter().any(|fault| fault.cuts_link(left, right))
    }

    fn list_running(&self, role: Role) -> Vec<&'a str> {
        let nodes = self.run.nodes.iter().filter(|node| node.role == role);
        let names = nodes.map(|node| node.name.as_str());
        names
            .filter(|name| !self.active.iter().any(|fault| fault.halts(name)))
            .collect()
    }
}
