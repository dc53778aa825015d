//! Metrics and alert rules, checked with `promtool`.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use livetier_cluster::{Topology, testing::TestCluster};

use crate::{PROGRAM, wait_until_playable};

const RULES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

#[tokio::test]
async fn every_role_exports_valid_metrics_that_cover_the_alert_rules() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let _publisher = cluster.spawn_command(&["publish", "--stream=final", "--demo"]);
    wait_until_playable(
        cluster.client(),
        &cluster.node("edge-1").http_url().unwrap(),
        "final",
    )
    .await;
    let mut all_metrics = String::new();
    for node in &cluster.config().nodes {
        let (path, text) = (
            cluster.directory().join("metrics.txt"),
            cluster.fetch_metrics(&node.name).await,
        );
        assert!(
            text.lines()
                .all(|line| line.starts_with("# ") || line.starts_with("livetier_")),
            "{text}"
        );
        fs::write(&path, &text).unwrap();
        run_promtool(&["check", "metrics"], fs::File::open(path).unwrap().into());
        all_metrics += &text;
    }

    let rules = fs::read_to_string(Path::new(RULES_DIRECTORY).join("alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("livetier_")) {
        let family = name.trim_end_matches("_sum").trim_end_matches("_count");
        assert!(
            all_metrics.contains(&format!("# TYPE {family} ")),
            "no node exports {name}"
        );
    }
}

#[test]
fn the_alert_rules_pass_their_unit_tests() {
    run_promtool(&["check", "rules", "alerts.yml"], Stdio::null());
    run_promtool(&["test", "rules", "alerts.test.yml"], Stdio::null());
}

fn run_promtool(arguments: &[&str], input: Stdio) {
    let output = Command::new("promtool")
        .args(arguments)
        .current_dir(RULES_DIRECTORY)
        .stdin(input)
        .output();
    let output = output.expect("promtool is missing; run scripts/install-dependencies");
    assert!(output.status.success(), "{output:?}");
}
