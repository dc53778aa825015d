//! The state of a whole cluster, as `livetier status --json` prints it.

use std::collections::{BTreeMap, BTreeSet};

use livetier_node::{NodeConfig, Role, status::NodeStatus};
use livetier_timeline::SteeringPolicy;
use serde::{Deserialize, Serialize};

type ChecksumGetter = fn(&NodeStatus) -> Option<&String>;

/// A live stream with lasting errors is stuck once it has had no part for this long.
const MAX_IDLE_MS: u64 = 10_000;

/// The access rules and addresses that must be equal on all nodes that report them.
const ACCESS_CHECKSUMS: [(&str, ChecksumGetter); 3] = [
    ("tokens or protected_streams", |status| {
        // A node of release 0.1.0 reports none.
        Some(&status.access_checksum).filter(|checksum| !checksum.is_empty())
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
    /// `None` if no origin reported a policy.
    pub steering: Option<SteeringPolicy>,
    pub nodes: Vec<NodeReport>,
}

/// One node in a [`ClusterReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub role: Role,
    pub region: String,
    pub provider: Option<String>,
    pub url: Option<String>,
    pub http_url: Option<String>,
    pub health: Health,
    /// Why the node is unreachable, or its warnings and encoder errors.
    pub problems: Vec<String>,
    /// `None` if the node is unreachable.
    pub status: Option<NodeStatus>,
}

/// Whether a node is in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Health {
    Ready,
    /// The operator has drained this edge.
    Drained,
    /// The node answers, but it is starting, catching up, cut off or shutting down.
    Unready,
    Unreachable,
}

impl ClusterReport {
    pub(crate) fn new(mut nodes: Vec<NodeReport>) -> Self {
        report_access_differences(&mut nodes);
        let origins = nodes
            .iter()
            .filter(|node| node.role == Role::Origin)
            .filter_map(|node| node.status.as_ref());
        let newest = origins
            .max_by_key(|status| status.sequence)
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
        Self {
            viewers,
            streams: newest.streams.into_iter().collect(),
            steering,
            nodes,
        }
    }

    /// Whether every node is ready or deliberately drained, all use the same configuration, and no
    /// stream is degraded or stuck.
    pub fn is_healthy(&self) -> bool {
        let statuses = self.nodes.iter().flat_map(|node| &node.status);
        let has_degraded_stream = statuses
            .clone()
            .flat_map(|status| &status.encoders)
            .any(|encoder| encoder.is_degraded);
        let has_equal_access = ACCESS_CHECKSUMS.iter().all(|(_, get_checksum)| {
            let checksums: BTreeSet<_> = statuses.clone().filter_map(get_checksum).collect();
            checksums.len() <= 1
        });
        self.nodes
            .iter()
            .all(|node| matches!(node.health, Health::Ready | Health::Drained))
            && statuses.into_iter().all(|status| !status.has_reload_failed)
            && has_equal_access
            && !has_degraded_stream
            && !self.has_stuck_stream()
    }

    /// Whether some node keeps refusing the encoder of a live stream that does not advance.
    fn has_stuck_stream(&self) -> bool {
        let list_encoders = |role| {
            let nodes = self.nodes.iter().filter(move |node| node.role == role);
            nodes
                .flat_map(|node| &node.status)
                .flat_map(|status| &status.encoders)
        };
        let is_idle = |stream: &String| {
            // Origins report only live streams, and one that has restarted may not know the time.
            let mut reports = list_encoders(Role::Origin)
                .filter(|other| other.stream == *stream)
                .peekable();
            reports.peek().is_some()
                && reports
                    .filter_map(|other| other.idle_ms)
                    .all(|idle_ms| idle_ms >= MAX_IDLE_MS)
        };
        list_encoders(Role::Origin)
            .chain(list_encoders(Role::Gateway))
            .any(|encoder| encoder.has_lasting_errors && is_idle(&encoder.stream))
    }
}

/// Adds a problem to each node whose access rules are not those of most nodes.
fn report_access_differences(nodes: &mut [NodeReport]) {
    for (subject, get_checksum) in ACCESS_CHECKSUMS {
        let mut counts = BTreeMap::<String, usize>::new();
        for checksum in nodes
            .iter()
            .flat_map(|node| &node.status)
            .filter_map(get_checksum)
        {
            *counts.entry(checksum.clone()).or_default() += 1;
        }
        let (expected, _) = counts
            .into_iter()
            .max_by_key(|&(_, count)| count)
            .unwrap_or_default();
        for node in &mut *nodes {
            let checksum = node.status.as_ref().and_then(get_checksum);
            if checksum.is_some_and(|checksum| *checksum != expected) {
                node.problems
                    .push(format!("its {subject} differ from those of other nodes"));
            }
        }
    }
}

impl NodeReport {
    pub(crate) fn new(node: &NodeConfig, status: anyhow::Result<NodeStatus>) -> Self {
        let (health, problems) = match &status {
            Ok(status) if status.ready => (Health::Ready, list_problems(status)),
            Ok(status) => (Health::Unready, list_problems(status)),
            Err(error) => (
                Health::Unreachable,
                vec![format!("unreachable: {}", error.root_cause())],
            ),
        };
        Self {
            name: node.name.clone(),
            role: node.role,
            region: node.region.clone(),
            provider: node.provider.clone(),
            url: node.https_url(),
            http_url: node.http_url(),
            health,
            problems,
            status: status.ok(),
        }
    }
}

fn list_problems(status: &NodeStatus) -> Vec<String> {
    let encoder_errors = status.encoders.iter().filter_map(|encoder| {
        Some(format!(
            "the encoder of stream {:?} is rejected: {}",
            encoder.stream,
            encoder.last_error.as_ref()?
        ))
    });
    status
        .warnings
        .iter()
        .cloned()
        .chain(encoder_errors)
        .collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn drained_edge_that_is_unready_has_a_problem() {
        for (health, expected) in [("ready", &[][..]), ("unready", &["drained and not ready"])] {
            let policy = SteeringPolicy {
                drained: ["edge".into()].into(),
                ..Default::default()
            };
            let nodes = json!([
                {
                    "name": "origin", "role": "origin", "region": "default", "health": "ready",
                    "problems": [], "status": {"steering": policy},
                },
                {
                    "name": "edge", "role": "edge", "region": "default", "provider": "a",
                    "health": health, "problems": [], "status": {},
                },
            ]);
            let report = ClusterReport::new(serde_json::from_value(nodes).unwrap());
            assert_eq!(report.nodes[1].health, Health::Drained);
            assert_eq!(report.nodes[1].problems, expected);
        }
    }

    #[test]
    fn refused_encoder_fails_the_check_only_while_its_live_stream_is_idle() {
        for (live_stream, idle_ms, has_lasting_errors, is_healthy) in [
            ("final", Some(10_000), true, false),
            ("final", None, true, false),
            ("final", Some(300), true, true),
            ("final", Some(10_000), false, true),
            ("other", Some(10_000), true, true),
        ] {
            let nodes = json!([
                {
                    "name": "origin", "role": "origin", "region": "default", "health": "ready",
                    "problems": [],
                    "status": {"encoders": [{"stream": live_stream, "idle_ms": idle_ms}]},
                },
                {
                    "name": "gateway", "role": "gateway", "region": "default", "health": "ready",
                    "problems": [],
                    "status": {
                        "encoders": [{"stream": "final", "has_lasting_errors": has_lasting_errors}],
                    },
                },
            ]);
            let report = ClusterReport::new(serde_json::from_value(nodes.clone()).unwrap());
            assert_eq!(report.is_healthy(), is_healthy, "{nodes}");
        }
    }

    #[test]
    fn node_with_other_tokens_fails_the_check() {
        assert_difference_fails_the_check("access_checksum");
    }

    #[test]
    fn edge_with_other_playback_keys_fails_the_check() {
        assert_difference_fails_the_check("playback_keys_checksum");
    }

    #[test]
    fn node_without_a_checksum_does_not_have_other_tokens() {
        let nodes = ["a", ""].map(|checksum| create_ready_node("access_checksum", checksum));
        assert!(ClusterReport::new(nodes.into()).is_healthy());
    }

    fn create_ready_node(field: &str, checksum: &str) -> NodeReport {
        let node = json!({
            "name": "node", "role": "origin", "region": "default", "health": "ready",
            "problems": [], "status": {field: checksum},
        });
        serde_json::from_value(node).unwrap()
    }

    fn assert_difference_fails_the_check(field: &str) {
        let create_node = |checksum| create_ready_node(field, checksum);
        assert!(ClusterReport::new(["a", "a"].map(create_node).into()).is_healthy());
        let report = ClusterReport::new(["a", "b", "a"].map(create_node).into());
        assert!(!report.is_healthy());
        assert!(
            report
                .nodes
                .iter()
                .map(|node| node.problems.len())
                .eq([0, 1, 0])
        );
    }
}
