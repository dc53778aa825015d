use serde_json::{Value, json};

use super::*;

const ORIGIN_INDICES: [usize; 3] = [0, 1, 2];
const EDGE_INDICES: [usize; 2] = [3, 4];
const GATEWAY_INDEX: usize = 5;

/// Returns the report of a healthy cluster, after `change` has edited the JSON of its nodes.
fn create_report(change: impl FnOnce(&mut [Value])) -> ClusterReport {
    let roles = ["origin", "origin", "origin", "edge", "edge", "gateway"];
    let mut nodes = Vec::from_iter(roles.iter().enumerate().map(|(index, &role)| {
        json!({
            "name": format!("{role}-{index}"), "role": role, "region": "default",
            "provider": (role == "edge").then_some("a"), "admin_url": "", "health": "ready",
            "problems": [],
            "status": {"replication": (role == "origin").then(|| json!({"has_quorum": true}))},
        })
    }));
    change(&mut nodes);
    ClusterReport::new(serde_json::from_value(nodes.into()).unwrap(), None)
}

fn set_origin_field(nodes: &mut [Value], field: &str, value: Value) {
    for index in ORIGIN_INDICES {
        nodes[index]["status"][field] = value.clone();
    }
}

fn drain_edges(nodes: &mut [Value], names: &[&str]) {
    let policy = SteeringPolicy {
        drained: names.iter().map(|&name| name.into()).collect(),
        ..Default::default()
    };
    set_origin_field(nodes, "steering", json!(policy));
}

#[test]
fn drained_edge_that_is_unready_has_a_problem() {
    for (health, expected) in [("ready", &[][..]), ("unready", &["drained and not ready"])] {
        let report = create_report(|nodes| {
            drain_edges(nodes, &["edge-3"]);
            nodes[EDGE_INDICES[0]]["health"] = health.into();
        });
        assert_eq!(report.nodes[EDGE_INDICES[0]].health, Health::Drained);
        assert_eq!(report.nodes[EDGE_INDICES[0]].problems, expected);
        assert!(report.is_healthy());
    }
}

#[test]
fn cluster_without_an_edge_in_service_has_an_outage() {
    let report = create_report(|nodes| drain_edges(nodes, &["edge-3", "edge-4"]));
    assert_eq!(report.outages, ["Every edge is drained."]);
    assert!(!report.is_healthy() && report.has_healthy_nodes());

    let report = create_report(|nodes| {
        drain_edges(nodes, &["edge-3"]);
        nodes[EDGE_INDICES[1]]["health"] = "unready".into();
    });
    assert_eq!(report.outages, ["No edge takes new viewers."]);
}

#[test]
fn share_of_a_provider_without_a_ready_edge_goes_to_the_others() {
    for (drained, expected_shares) in [(&[][..], [0.0, 1.0]), (&["edge-4"], [1.0, 0.0])] {
        let report = create_report(|nodes| {
            nodes[EDGE_INDICES[1]]["provider"] = "b".into();
            let policy = json!({"weights": {"b": 1}, "shares": {"b": 10_000}, "drained": drained});
            set_origin_field(nodes, "steering", policy);
        });
        assert!(report.effective_shares.values().eq(&expected_shares));
        assert_eq!(report.warnings.len(), drained.len());
        assert!(report.is_healthy());
    }
}

#[test]
fn only_the_loss_of_two_origins_is_an_outage() {
    for (lost_count, expected_count) in [(1, 0), (2, 1)] {
        let report = create_report(|nodes| {
            for node in &mut nodes[..lost_count] {
                node["status"]["replication"]["has_quorum"] = false.into();
            }
        });
        assert_eq!(report.outages.len(), expected_count);
    }
    assert!(create_report(|_| {}).has_quorum);
    let lose_quorum = |nodes: &mut _| set_origin_field(nodes, "replication", json!({}));
    assert!(!create_report(lose_quorum).has_quorum);
}

#[test]
fn overdue_stream_fails_the_check_if_it_had_parts_or_is_refused() {
    for (idle_ms, has_parts, refused_stream, is_healthy) in [
        (10_000, true, "other", false),
        (10_000, true, "final", false),
        (10_000, false, "final", false),
        (10_000, false, "other", true),
        (9_999, true, "final", true),
    ] {
        let stream = json!({
            "name": "final", "idle_ms": idle_ms, "max_idle_ms": 10_000, "has_parts": has_parts,
        });
        let report = create_report(|nodes| {
            set_origin_field(nodes, "live_streams", json!([stream]));
            nodes[GATEWAY_INDEX]["status"]["encoders"] =
                json!([{"stream": refused_stream, "last_error": "invalid token"}]);
        });
        assert_eq!(report.is_healthy(), is_healthy, "{stream} {refused_stream}");
        assert!(report.has_healthy_nodes());
    }
}

#[test]
fn storage_error_is_not_described_as_a_refusal() {
    let stream =
        json!({"name": "final", "idle_ms": 10_000, "max_idle_ms": 10_000, "has_parts": true});
    let report = create_report(|nodes| {
        set_origin_field(nodes, "live_streams", json!([stream]));
        nodes[GATEWAY_INDEX]["status"]["encoders"] =
            json!([{"stream": "final", "last_error": "the disk is full", "has_stopped": true}]);
    });
    let gateway = &report.nodes[GATEWAY_INDEX];
    assert!(report.outages[0].ends_with(&format!("{} has an error.", gateway.name)));
}

#[test]
fn node_with_other_tokens_or_playback_keys_fails_the_check() {
    for field in ["access_checksum", "playback_keys_checksum"] {
        let report = create_report(|nodes| {
            for (index, node) in nodes.iter_mut().enumerate() {
                node["status"][field] = if index == 1 { "b" } else { "a" }.into();
            }
        });
        assert!(!report.has_healthy_nodes() && !report.is_healthy());
        let problem_counts = report.nodes.iter().map(|node| node.problems.len());
        assert!(problem_counts.eq([0, 1, 0, 0, 0, 0]));
    }
}

#[test]
fn nodes_that_all_lack_the_operators_rules_fail_the_check() {
    let nodes = create_report(|_| {}).nodes;
    for (access_checksum, is_healthy) in [("", true), ("revoked", false)] {
        let expected = NodeStatus {
            access_checksum: access_checksum.into(),
            ..NodeStatus::default()
        };
        let report = ClusterReport::new(nodes.clone(), Some(&expected));
        assert_eq!(report.has_healthy_nodes(), is_healthy);
        assert!((report.nodes.iter()).all(|node| node.problems.is_empty() == is_healthy));
    }
}
