//! `status`, `steer` and `drain`.

use livetier_cluster::{
    Signal, Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
};
use livetier_control::{ClusterReport, Health};
use serde_json::json;

use crate::{PROGRAM, assert_usage_error, parse_output};

#[tokio::test]
async fn node_that_missed_the_replacement_of_an_origin_fails_the_check() {
    let mut cluster = TestCluster::create(PROGRAM, Topology::new(0, 0), |_| {});
    let mut config = cluster.config().clone();
    config.nodes[0].admin.bind.set_ip([127, 0, 0, 2].into());
    cluster.set_node_config("gateway-1", &config).unwrap();
    cluster.start_all(TEST_TIMEOUT).await.unwrap();
    wait_for_report(&cluster, |report| {
        let mut problems = report.nodes.iter().flat_map(|node| &node.problems);
        (report.nodes.iter()).all(|node| node.health == Health::Ready)
            && problems.any(|problem| problem.contains("addresses of the origins differ"))
            && !report.is_healthy()
    })
    .await;
}

#[tokio::test]
async fn steering_and_draining_work_with_one_origin_paused() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 2)).await;
    cluster.signal_node("origin-1", Signal::STOP).unwrap();
    let output = parse_output(
        cluster
            .run_command(&["steer", "--weights", "A=0, b=100", "--json"])
            .await,
    );
    assert_eq!(output["weights"], json!({"a": 0, "b": 100}));
    let output = parse_output(
        cluster
            .run_command(&["drain", "edge-1", "--wait=60", "--json"])
            .await,
    );
    assert_eq!(
        output,
        json!({"name": "edge-1", "drained": true, "viewers": 0})
    );

    cluster.kill_node("origin-1").await.unwrap();
    wait_for_report(&cluster, |report| {
        get_share(report) == Some(0) && get_health(report, "edge-1") == Health::Drained
    })
    .await;
    let output = cluster.run_command(&["status", "--check"]).await;
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        text.contains("Provider b: share 100%")
            && text.contains("Problem on origin-1: unreachable"),
        "{text}"
    );

    parse_output(
        cluster
            .run_command(&["drain", "edge-1", "--undo", "--json"])
            .await,
    );
    parse_output(
        cluster
            .run_command(&["steer", "--weights=a=1", "--duration=600", "--json"])
            .await,
    );
    wait_for_report(&cluster, |report| {
        matches!(get_share(report), Some(1..5000)) && get_health(report, "edge-1") == Health::Ready
    })
    .await;
}

#[tokio::test]
async fn stopped_stream_is_an_outage_also_after_a_restart_of_the_origins() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let publisher = cluster.spawn_command(&["publish", "--stream=final", "--demo"]);
    wait_for_report(&cluster, |report| {
        report.live_streams.iter().any(|stream| stream.has_parts)
    })
    .await;
    drop(publisher);
    for name in ["origin-1", "origin-2", "origin-3"] {
        cluster.kill_node(name).await.unwrap();
        cluster.restart_node(name).await;
    }
    wait_for_report(&cluster, |report| {
        let is_stopped = |outage: &String| outage.starts_with("Stream \"final\" has had no part");
        report.has_healthy_nodes() && report.outages.iter().any(is_stopped)
    })
    .await;
    let check = cluster.run_command(&["status", "--check"]).await;
    assert_eq!(check.status.code(), Some(1));
    wait_until("the metrics report the stream", async || {
        let metrics = cluster.fetch_metrics("origin-2").await;
        metrics.contains("livetier_stream_stopped{stream=\"final\"} 1")
            && metrics.contains("livetier_stream_idle_seconds{stream=\"final\"}")
    })
    .await;
}

#[tokio::test]
async fn drained_edge_fails_its_readiness_check_and_still_starts() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 2)).await;
    let edge = cluster.node("edge-1");
    let wait_for_status = async |expected| {
        for base_url in [edge.admin_url(), edge.https_url().unwrap()] {
            wait_until("/readyz follows the drain", async || {
                let request = cluster.client().get(format!("{base_url}/readyz"));
                crate::fetch_status_code(request).await == expected
            })
            .await
        }
    };
    parse_output(cluster.run_command(&["drain", "edge-1", "--json"]).await);
    wait_for_status(503).await;
    cluster.kill_node("edge-1").await.unwrap();
    cluster.restart_node("edge-1").await;
    let arguments = ["drain", "edge-1", "--undo", "--json"];
    parse_output(cluster.run_command(&arguments).await);
    wait_for_status(200).await;
}

#[tokio::test]
async fn mistakes_are_usage_errors_that_name_the_cause() {
    let cluster = TestCluster::create(PROGRAM, Topology::new(1, 2), |_| {});
    for (command, expected) in [
        ("steer --weights=c=1", "no edge of provider \"c\""),
        ("steer --weights=a=0,b=0", "at least one weight above 0"),
        ("steer --weights=a=1,a=2", "names a provider twice"),
        ("steer --weights=a=-1", "must be an integer"),
        ("steer --weights=a=1", "no origin confirmed the request"),
        ("drain shield-1", "only an edge can be drained"),
        ("drain edge-9", "no node named \"edge-9\""),
        ("node --name=edge-9", "no node named \"edge-9\""),
        (
            "token create --scope=admin --stream=final",
            "only an ingest token",
        ),
        ("token revoke 0123", "no token with the identifier"),
        ("status", "is reachable"),
    ] {
        assert_usage_error(
            cluster
                .run_command(&Vec::from_iter(command.split(' ')))
                .await,
            expected,
        );
    }
}

async fn wait_for_report(cluster: &TestCluster, condition: impl Fn(&ClusterReport) -> bool) {
    wait_until("`status` reports the change", async || {
        condition(
            &serde_json::from_value(parse_output(
                cluster.run_command(&["status", "--json"]).await,
            ))
            .unwrap(),
        )
    })
    .await;
}

fn get_health(report: &ClusterReport, name: &str) -> Health {
    report
        .nodes
        .iter()
        .find(|node| node.name == name)
        .unwrap()
        .health
}

/// The share of provider `a`.
fn get_share(report: &ClusterReport) -> Option<u32> {
    report.steering.as_ref()?.shares.get("a").copied()
}

#[tokio::test]
async fn removed_edge_can_be_undrained() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    parse_output(cluster.run_command(&["drain", "edge-1", "--json"]).await);
    let mut config = livetier_node::Config::load_unresolved(&cluster.config_path()).unwrap();
    config.nodes.retain(|node| node.name != "edge-1");
    livetier_cluster::write_config(&cluster.config_path(), &config).unwrap();
    parse_output(
        cluster
            .run_command(&["drain", "edge-1", "--undo", "--json"])
            .await,
    );
}

#[tokio::test]
async fn shield_starts_without_its_cache_volume() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    cluster.kill_node("shield-1").await.unwrap();
    let shield = cluster.node("shield-1");
    std::fs::remove_dir_all(&shield.data_dir).unwrap();
    std::os::unix::fs::symlink("absent/volume", &shield.data_dir).unwrap();
    cluster.start_node("shield-1").unwrap();
    livetier_cluster::testing::wait_until("shield-1 is ready", async || {
        crate::fetch_status_code(cluster.client().get(shield.admin_url() + "/readyz")).await == 200
    })
    .await;
}
