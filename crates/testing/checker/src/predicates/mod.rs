//! The predicates that need more than one player's view: the publisher's record, faults or taps.

mod audience;
mod cached_parts;
mod cohorts;
mod content;
mod durability;
mod freshness;
mod opaque_links;
mod refusals;
mod requests;
mod shedding;
mod upstream;

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Display,
};

use livetier_history::{Predicate, RequestRecord, Violation, Violations};

pub(crate) use self::{
    freshness::measure_largest_trail, opaque_links::list_opaque_loads,
    upstream::group_origin_fetches,
};
use crate::{
    Evidence,
    availability::Availability,
    observation::{PartId, Transfer},
    publication::{Part, Track},
    run::{FaultKind, Node, Role},
    selector::VIEWERS,
    time::{
        Interval, IntervalSet, MILLISECOND, SECOND, convert_to_microseconds, convert_to_seconds,
    },
};

/// The fair exception after an edge starts or resumes, a path returns or a burst ends.
const GRACE_US: u64 = SECOND;
/// The constant term of `d`.
const DELAY_ALLOWANCE_US: u64 = 50 * MILLISECOND;
/// Bytes that a link fault held back arrive just after the fault's recorded end.
const RELEASE_MARGIN_US: u64 = 100 * MILLISECOND;

/// The evidence, with the indexes that several predicates share.
pub(crate) struct Context<'a> {
    pub evidence: &'a Evidence,
    pub availability: Availability<'a>,
    pub clock_error_us: u64,
    /// The time for which players ran.
    pub span: Interval,
    /// The nodes by name and by address.
    nodes: HashMap<&'a str, &'a Node>,
    parts: HashMap<PartId, PublishedPart<'a>>,
    transfers_by_client: HashMap<&'a str, Vec<&'a Transfer>>,
}

/// An acknowledged part.
pub(crate) struct PublishedPart<'a> {
    pub track: &'a Track,
    pub part: &'a Part,
    pub ack_us: u64,
    pub expiry_us: u64,
}

/// The outcome of all predicates.
#[derive(Default)]
pub(crate) struct Findings {
    /// How many pieces of evidence each predicate was evaluated on.
    pub check_counts: BTreeMap<Predicate, u64>,
    /// Violations that no slowness of the test machine can explain.
    pub violations: Violations,
    /// Missed time limits.
    pub timing_violations: Violations,
}

/// Evaluates every predicate.
pub(crate) fn check_predicates(context: &Context) -> Findings {
    let violations = context.evidence.history.violations.clone();
    let mut findings = Findings {
        violations,
        ..Findings::default()
    };
    content::check_content(context, &mut findings);
    requests::check_requests(context, &mut findings);
    refusals::check_refusals(context, &mut findings);
    freshness::check_freshness(context, &mut findings);
    durability::check_durability(context, &mut findings);
    upstream::check_upstream_load(context, &mut findings);
    opaque_links::check_opaque_links(context, &mut findings);
    shedding::check_shedding(context, &mut findings);
    audience::check_audience(context, &mut findings);
    findings
}

impl<'a> Context<'a> {
    /// Like [`Self::new`], but each measured stall of the machine counts as a pause of every node.
    pub fn with_host_stalls(evidence: &'a Evidence) -> Self {
        let ladder_mbit_per_s = evidence.publication.compute_ladder_mbit_per_s();
        Self {
            availability: Availability::new(&evidence.run, ladder_mbit_per_s, |_| true),
            ..Self::new(evidence)
        }
    }

    pub fn new(evidence: &'a Evidence) -> Self {
        let Evidence {
            run, publication, ..
        } = evidence;
        let mut nodes = HashMap::new();
        for node in &run.nodes {
            let keys = node.addresses.iter().chain([&node.name]);
            nodes.extend(keys.map(|key| (key.as_str(), node)));
        }
        let mut parts = HashMap::new();
        for track in publication.tracks.values() {
            for part in &track.parts {
                if let Some((id, ack_us)) = part.to_part_id(track).zip(part.ack_us) {
                    parts.insert(
                        id,
                        PublishedPart {
                            track,
                            part,
                            ack_us,
                            expiry_us: part.expiry_us,
                        },
                    );
                }
            }
        }
        let mut transfers_by_client = HashMap::<_, Vec<_>>::new();
        for transfer in &evidence.transfers {
            let client = transfer.client.as_str();
            transfers_by_client
                .entry(client)
                .or_default()
                .push(transfer);
        }
        Self {
            evidence,
            transfers_by_client,
            availability: Availability::new(
                run,
                publication.compute_ladder_mbit_per_s(),
                |fault| fault.kind != FaultKind::HostStall,
            ),
            clock_error_us: convert_to_microseconds(run.clock_error_ms / 1e3),
            span: evidence.compute_span(),
            nodes,
            parts,
        }
    }

    /// Returns the node with this name or address.
    pub fn find_node(&self, key: &str) -> Option<&'a Node> {
        self.nodes.get(key).copied()
    }

    /// Returns the name of the node with this name or address.
    pub fn resolve_name<'b>(&'b self, key: &'b str) -> &'b str {
        self.find_node(key).map_or(key, |node| &node.name)
    }

    pub fn has_role(&self, key: &str, role: Role) -> bool {
        self.find_node(key).is_some_and(|node| node.role == role)
    }

    pub fn get_origin_delay_us(&self, key: &str) -> u64 {
        self.find_node(key).map_or(0, |node| {
            convert_to_microseconds(node.origin_delay_ms / 1e3)
        })
    }

    pub fn find_part(&self, id: &PartId) -> Option<&PublishedPart<'a>> {
        self.parts.get(id)
    }

    /// Iterates over the tapped fetches that a node of `role` received.
    pub fn list_transfers_to(&self, role: Role) -> impl Iterator<Item = &'a Transfer> {
        let transfers = self.evidence.transfers.iter();
        transfers.filter(move |transfer| self.has_role(&transfer.server, role))
    }

    /// Returns the tapped fetches that the node called `client` sent.
    fn list_transfers_from(&self, client: &str) -> &[&'a Transfer] {
        (self.transfers_by_client.get(client)).map_or(&[], Vec::as_slice)
    }

    /// Whether time limits apply. Before the run, history is written as fast as the tiers can take it.
    fn is_timed(&self, transfer: &Transfer) -> bool {
        transfer.end_us >= self.span.start_us
    }

    /// Iterates over the requests that a shield refused although their parts existed.
    pub fn list_shed_transfers(&self) -> impl Iterator<Item = &'a Transfer> {
        (self.evidence.transfers.iter()).filter(|transfer| self.is_shed(transfer))
    }

    fn is_shed(&self, transfer: &Transfer) -> bool {
        let exists = |part: &PublishedPart| part.ack_us < transfer.end_us;
        transfer.is_refused()
            && self.has_role(&transfer.server, Role::Shield)
            && self.find_part(&transfer.part).is_some_and(exists)
    }

    /// Unites `intervals`, each widened by the clock error and extended by `after_us`.
    pub fn widen_intervals(
        &self,
        intervals: impl IntoIterator<Item = Interval>,
        after_us: u64,
    ) -> IntervalSet {
        let error_us = self.clock_error_us;
        intervals
            .into_iter()
            .map(|interval| interval.widen(error_us, error_us + after_us))
            .collect()
    }

    /// Returns when `edge` was halted.
    pub fn find_halted_times(&self, edge: &str) -> IntervalSet {
        let edge = self.resolve_name(edge);
        self.availability
            .collect_intervals(|fault| fault.halts(edge))
    }

    /// Returns when the viewers of `edge` read nothing, because their link to it was cut.
    pub fn find_viewer_cut_times(&self, edge: &str) -> IntervalSet {
        let edge = self.resolve_name(edge);
        let cuts = self
            .availability
            .collect_intervals(|fault| fault.cuts_link(edge, VIEWERS));
        self.widen_intervals(cuts.iter(), RELEASE_MARGIN_US)
    }

    /// Returns when `edge` was halted, or its link to its viewers was cut.
    pub fn find_unreachable_times(&self, edge: &str) -> IntervalSet {
        let edge = self.resolve_name(edge);
        self.availability
            .collect_intervals(|fault| fault.halts(edge) || fault.cuts_link(edge, VIEWERS))
    }

    /// Returns when `edge` was unreachable or had no path for live playlists.
    pub fn find_edge_outages(&self, edge: &str) -> IntervalSet {
        let paths = self.availability.get_paths(self.resolve_name(edge));
        let unreachable = self.find_unreachable_times(edge);
        unreachable.iter().chain(paths.no_live_path).collect()
    }

    pub fn list_edges(&self) -> impl Iterator<Item = &'a Node> {
        let nodes = self.evidence.run.nodes.iter();
        nodes.filter(|node| node.role == Role::Edge)
    }

    /// Whether the run file waives the predicate or gate `name`, and the run had a total outage.
    pub fn is_waived(&self, name: impl Display) -> bool {
        self.evidence.run.gates.is_waived(name) && self.find_total_outage_us().is_some()
    }

    /// Returns when a fault first stopped ingest or every edge at once, so that no system could keep
    /// its viewers on time.
    fn find_total_outage_us(&self) -> Option<u64> {
        let serving_times: IntervalSet = self
            .list_edges()
            .flat_map(|edge| self.find_edge_outages(&edge.name).find_gaps(self.span))
            .collect();
        let ingest_outages = self.availability.no_ingest.iter();
        let outages = ingest_outages.filter(|outage| outage.overlaps(self.span));
        let outages = outages.chain(serving_times.find_gaps(self.span));
        outages.map(|outage| outage.start_us).min()
    }

    /// Returns when an overload was scheduled on the node `key`, or on any node of a tier above it.
    pub fn find_overload_times(&self, key: &str) -> IntervalSet {
        let role = self.find_node(key).map_or(Role::Edge, |node| node.role);
        let is_relevant = |target: &String| {
            target == self.resolve_name(key)
                || self.find_node(target).is_some_and(|node| node.role < role)
        };
        self.availability.collect_intervals(|fault| {
            fault.fault.kind == FaultKind::Overload && fault.targets.iter().any(is_relevant)
        })
    }

    /// Describes a transfer on one line of a proof.
    fn describe_transfer(&self, transfer: &Transfer) -> String {
        let Transfer {
            client,
            server,
            byte_count,
            outcome,
            ..
        } = transfer;
        let part = match self.find_part(&transfer.part) {
            Some(published) => format!("{} part {}", published.track.name, published.part.position),
            None => format!("{:?}", transfer.part),
        };
        let status = transfer
            .status
            .map_or("no response".into(), |status| status.to_string());
        let to_ms = |time_us: u64| time_us.saturating_sub(transfer.arrival_us) / MILLISECOND;
        let first_byte = transfer
            .first_byte_us
            .map(|us| format!(" from {} ms", to_ms(us)));
        format!(
            "\n  {:.3} {client} to {server}: {:?} fetch of {part} -> {status}, {byte_count} bytes{}, {outcome:?} after {} ms",
            convert_to_seconds(transfer.arrival_us),
            transfer.priority,
            first_byte.unwrap_or_default(),
            to_ms(transfer.end_us),
        )
    }
}

impl Findings {
    fn count_checks(&mut self, predicate: Predicate, count: u64) {
        *self.check_counts.entry(predicate).or_default() += count;
    }

    fn add_violation(&mut self, predicate: Predicate, time_us: u64, message: String) {
        self.violations
            .record(create_violation(predicate, time_us, message, None));
    }

    fn add_timing_violation(&mut self, predicate: Predicate, time_us: u64, message: String) {
        self.timing_violations
            .record(create_violation(predicate, time_us, message, None));
    }
}

fn create_violation(
    predicate: Predicate,
    time_us: u64,
    message: String,
    request: Option<&RequestRecord>,
) -> Violation {
    Violation {
        predicate,
        time_us,
        message,
        requests: request.into_iter().cloned().collect(),
    }
}
