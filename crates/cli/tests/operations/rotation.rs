//! Tokens and certificates change while the nodes run.

use std::fs;

use livetier_cluster::{
    Authority, Topology,
    testing::{TestCluster, wait_until},
    write_config, write_private_file,
};
use livetier_node::{Config, TokenScope, tls::read_certificates};
use reqwest::tls::TlsInfo;

use crate::{PROGRAM, assert_usage_error, create_stream, parse_output};

#[tokio::test]
async fn tokens_are_added_limited_and_revoked() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(0, 0)).await;
    let old_token = cluster.read_token(TokenScope::Ingest);
    let revocation = [
        "token",
        "revoke",
        &cluster.config().tokens[0].id(),
        "--json",
    ];

    let limited = parse_output(
        cluster
            .run_command(&["token", "create", "--stream=final", "--json"])
            .await,
    );
    let limited = limited["token"].as_str().unwrap();
    wait_for_access(&cluster, "final", limited, true).await;
    wait_for_access(&cluster, "other", limited, false).await;

    assert_usage_error(cluster.run_command(&revocation).await, "first replace it");
    parse_output(
        cluster
            .run_command(&["token", "create", "--save", "--json"])
            .await,
    );
    wait_for_access(
        &cluster,
        "other",
        &cluster.read_token(TokenScope::Ingest),
        true,
    )
    .await;
    wait_for_access(&cluster, "other", &old_token, true).await;
    parse_output(cluster.run_command(&revocation).await);
    wait_for_access(&cluster, "other", &old_token, false).await;
}

#[tokio::test]
async fn invalid_files_are_reported_and_a_renewed_certificate_is_served() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let config = cluster.config();
    for path in [cluster.config_path(), config.identity_path("origin-1")] {
        let original = fs::read(&path).unwrap();
        for (contents, failure_count) in [(&b"[truncated"[..], 1.0), (&original, 0.0)] {
            write_private_file(&path, contents).unwrap();
            wait_until("the reload is reported", async || {
                cluster
                    .sum_metric("origin-1", "livetier_config_reload_failed")
                    .await
                    == failure_count
            })
            .await;
            wait_for_access(
                &cluster,
                "final",
                &cluster.read_token(TokenScope::Ingest),
                true,
            )
            .await;
        }
    }

    for node in ["origin-1", "gateway-1", "edge-1"].map(|name| cluster.node(name)) {
        Authority::load_or_create(config)
            .unwrap()
            .renew_certificates(config, node)
            .unwrap();
        let renewed = read_certificates(&config.https_certificate_path(&node.name)).unwrap();
        wait_until("the renewed certificate is served", async || {
            let client = config
                .create_client_builder()
                .unwrap()
                .tls_info(true)
                .build()
                .unwrap();
            let response = client.get(node.https_url().unwrap()).send().await.unwrap();
            response
                .extensions()
                .get::<TlsInfo>()
                .unwrap()
                .peer_certificate()
                == Some(&renewed[0])
        })
        .await;
    }
}

#[tokio::test]
async fn missing_file_is_reported_until_it_arrives() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let wait_for_failure_count = async |expected: f64| {
        wait_until("the reload is reported", async || {
            cluster
                .sum_metric("edge-1", "livetier_config_reload_failed")
                .await
                == expected
        })
        .await
    };
    let mut config = Config::load_unresolved(&cluster.config_path()).unwrap();
    let path = cluster.directory().join("public.pem");
    let edge = config
        .nodes
        .iter_mut()
        .find(|node| node.name == "edge-1")
        .unwrap();
    (edge.https_certificate, edge.https_private_key) = (Some(path.clone()), Some(path.clone()));
    write_config(&cluster.config_path(), &config).unwrap();
    wait_for_failure_count(1.0).await;
    fs::copy(cluster.config().https_certificate_path("edge-1"), path).unwrap();
    wait_for_failure_count(0.0).await;

    config.edge.protected_streams = vec!["final".into()];
    write_config(&cluster.config_path(), &config).unwrap();
    wait_for_failure_count(1.0).await;
    cluster.run_command(&["playback-token", "add-key"]).await;
    wait_for_failure_count(0.0).await;
}

async fn wait_for_access(cluster: &TestCluster, stream: &str, token: &str, is_allowed: bool) {
    let url = cluster.node("origin-1").https_url().unwrap();
    let expected: &[u16] = if is_allowed { &[200, 201] } else { &[401] };
    wait_until(
        &format!("creating {stream} gives {expected:?}"),
        async || expected.contains(&create_stream(cluster.client(), &url, stream, token).await),
    )
    .await;
}
