//! The state of a whole cluster, as `livetier status --json` prints it.

use std::collections::{BTreeMap, BTreeSet};

use livetier_node::{
    Role,
    status::{LiveStreamStatus, NodeStatus, StreamFigures},
};
use livetier_timeline::SteeringPolicy;
use serde::{Deserialize, Serialize};

use crate::{Health, NodeReport, outages::list_outages};

type ChecksumGetter = fn(&NodeStatus) -> Option<&String>;

/// The access rules and addresses that must be equal on all nodes that report them.
const ACCESS_CHECKSUMS: [(&str, ChecksumGetter); 3] = [
    ("tokens or protected_streams", |status| {
        Some(&status.access_checksum)
    }),
    ("addresses of the origins", |status| {
        status.origin_addresses.as_ref()
    }),
    ("playback keys", |status| {
        status.playback_keys_checksum.as_ref()
    }),
];

/// One poll of every node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterReport {
    /// The number of viewers, by provider and then by region.
    pub viewers: BTreeMap<String, BTreeMap<String, u64>>,
    pub streams: BTreeSet<String>,
    /// The sums over the edges that answered, for each of `streams`.
    #[serde(default)]
    pub stream_figures: BTreeMap<String, StreamFigures>,
    /// `None` if no origin reported a policy.
    pub steering: Option<SteeringPolicy>,
    /// Each provider's fraction of the steered viewers. It differs from that of `steering` while a
    /// provider has no ready edge. It is empty if `steering` is `None`.
    #[serde(default)]
    pub effective_shares: BTreeMap<String, f64>,
    /// Whether the origin that reported `live_streams` has a quorum. Otherwise their `idle_ms` stands still.
    #[serde(default)]
    pub has_quorum: bool,
    /// The streams that have not ended, as the most current origin reports them.
    pub live_streams: Vec<LiveStreamStatus>,
    /// What keeps viewers from playing now. One sentence each.
    pub outages: Vec<String>,
    /// What is out of service without an outage. One sentence each.
    #[serde(default)]
    pub warnings: Vec<String>,
    pub nodes: Vec<NodeReport>,
}

impl ClusterReport {
    /// `expected` has the checksums of the operator's own files, if the nodes must have those.
    pub(crate) fn new(mut nodes: Vec<NodeReport>, expected: Option<&NodeStatus>) -> Self {
        report_access_differences(&mut nodes, expected);
        let origins = nodes
            .iter()
            .filter(|node| node.role == Role::Origin)
            .filter_map(|node| node.status.as_ref());
        let newest = origins
            // The replicated clock of an origin outside the quorum stands still.
            .max_by_key(|status| (status.sequence, status.ready))
            .cloned()
            .unwrap_or_default();
        let steering: Option<SteeringPolicy> = newest
            .steering
            .and_then(|policy| serde_json::from_value(policy).ok());
        let mut viewers: BTreeMap<_, BTreeMap<_, u64>> = BTreeMap::new();
        for node in &mut nodes {
            let Some(provider) = &node.provider else {
                continue;
            };
            let total = viewers
                .entry(provider.clone())
                .or_default()
                .entry(node.region.clone())
                .or_default();
            let Some(status) = &node.status else { continue };
            *total = total.saturating_add(status.viewers.unwrap_or(0));
            if steering
                .as_ref()
                .is_some_and(|policy| policy.drained.contains(&node.name))
            {
                if node.health == Health::Unready {
                    node.problems.insert(0, "drained and not ready".into());
                }
                node.health = Health::Drained;
            }
        }
        let is_in_service = |provider: &&String| {
            (nodes.iter()).any(|node| {
                node.provider.as_ref() == Some(provider) && node.health == Health::Ready
            })
        };
        let (available, unavailable): (Vec<_>, Vec<_>) = viewers.keys().partition(is_in_service);
        let warnings = (unavailable.iter().filter(|_| !available.is_empty())).map(|provider| {
            format!("Provider {provider} has no edge in service, so its share goes to the others.")
        });
        Self {
            warnings: warnings.collect(),
            effective_shares: (steering.iter())
                .flat_map(|policy| compute_shares(policy, &available))
                .chain(
                    (unavailable.iter().filter(|_| steering.is_some()))
                        .map(|&name| (name.clone(), 0.0)),
                )
                .collect(),
            has_quorum: (newest.replication).is_some_and(|replication| replication.has_quorum),
            viewers,
            stream_figures: (newest.streams.iter())
                .map(|name| (name.clone(), sum_stream_figures(&nodes, name)))
                .collect(),
            streams: newest.streams.into_iter().collect(),
            steering,
            outages: list_outages(&nodes, &newest.live_streams),
            live_streams: newest.live_streams,
            nodes,
        }
    }

    /// Whether the nodes are healthy, there is no outage, and no stream is degraded.
    pub fn is_healthy(&self) -> bool {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let mut encoders = statuses.flat_map(|status| &status.encoders);
        self.has_healthy_nodes()
            && self.outages.is_empty()
            && !encoders.any(|encoder| encoder.is_degraded)
    }

    /// Whether every node is ready or deliberately drained, and all use the same configuration.
    pub fn has_healthy_nodes(&self) -> bool {
        self.nodes.iter().all(|node| {
            matches!(node.health, Health::Ready | Health::Drained)
                && !node.has_other_configuration
                && node.status.iter().all(|status| !status.has_reload_failed)
        })
    }
}

/// Divides the viewers between `providers`. They are equal if `policy` gives none of them a share.
fn compute_shares(policy: &SteeringPolicy, providers: &[&String]) -> Vec<(String, f64)> {
    let get_share = |name: &String| f64::from(policy.shares.get(name).copied().unwrap_or(0));
    let total: f64 = providers.iter().copied().map(get_share).sum();
    let compute_share = |name| match total > 0.0 {
        true => get_share(name) / total,
        false => 1.0 / providers.len() as f64,
    };
    Vec::from_iter((providers.iter()).map(|&name| (name.clone(), compute_share(name))))
}

fn sum_stream_figures(nodes: &[NodeReport], stream_name: &str) -> StreamFigures {
    let statuses = nodes.iter().flat_map(|node| &node.status);
    let figures = statuses.filter_map(|status| status.stream_figures.get(stream_name));
    figures.fold(StreamFigures::default(), |sum, next| StreamFigures {
        viewers: sum.viewers.saturating_add(next.viewers),
        sent_bytes: sum.sent_bytes.saturating_add(next.sent_bytes),
        stalls: sum.stalls.saturating_add(next.stalls),
    })
}

/// Adds a problem to each node whose access rules are not those of `expected`, or else of most nodes.
fn report_access_differences(nodes: &mut [NodeReport], expected: Option<&NodeStatus>) {
    for (subject, get_checksum) in ACCESS_CHECKSUMS {
        let mut counts = BTreeMap::<String, usize>::new();
        for checksum in nodes
            .iter()
            .flat_map(|node| &node.status)
            .filter_map(get_checksum)
        {
            *counts.entry(checksum.clone()).or_default() += 1;
        }
        let (most_common, _) = counts
            .into_iter()
            .max_by_key(|&(_, count)| count)
            .unwrap_or_default();
        let (expected, source) = match expected.and_then(get_checksum) {
            Some(checksum) => (checksum, "this command's files; distribute those"),
            None => (&most_common, "other nodes"),
        };
        for node in &mut *nodes {
            let checksum = node.status.as_ref().and_then(get_checksum);
            if checksum.is_some_and(|checksum| checksum != expected) {
                node.has_other_configuration = true;
                node.problems
                    .push(format!("its {subject} differ from those of {source}"));
            }
        }
    }
}

#[cfg(test)]
mod tests;
