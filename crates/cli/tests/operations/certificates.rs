//! Edges whose certificate clients would refuse.

use std::time::{Duration, SystemTime};

use livetier_cluster::{
    Authority, Topology,
    testing::{TEST_TIMEOUT, TestCluster, wait_until},
    write_config, write_private_file,
};
use livetier_node::Config;

use crate::{PROGRAM, create_stream, fetch_status_code};

const DAY: Duration = Duration::from_secs(24 * 3600);

#[tokio::test]
async fn edge_with_an_unusable_certificate_is_unready_and_gets_no_viewers() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 3)).await;
    let token = cluster.read_token(livetier_node::TokenScope::Ingest);
    let origin_url = cluster.node("origin-1").https_url().unwrap();
    assert_eq!(
        create_stream(cluster.client(), &origin_url, "final", &token).await,
        201
    );
    let now = SystemTime::now();
    for (host, not_before, lifetime, expected) in [
        ("other.example", now - DAY, DAY, "does not name 127.0.0.1"),
        ("127.0.0.1", now + DAY, 2 * DAY, "is not valid before"),
        ("127.0.0.1", now - DAY, Duration::from_secs(2), "expired on"),
    ] {
        cluster.kill_node("edge-1").await.unwrap();
        write_certificate(&cluster, host, not_before, SystemTime::now() + lifetime);
        cluster.start_node("edge-1").unwrap();
        let is_usable = host == "other.example";
        wait_for_problem(&cluster, expected, is_usable).await;
        assert_eq!(fetch_readiness(&cluster).await == 200, is_usable);
        wait_until("steering omits edge-1", async || {
            !is_steered_to(&cluster).await
        })
        .await;
    }
    let authority = Authority::load_or_create(cluster.config()).unwrap();
    authority
        .renew_certificates(cluster.config(), cluster.node("edge-1"))
        .unwrap();
    wait_until("steering names edge-1", async || {
        is_steered_to(&cluster).await
    })
    .await;

    write_certificate(&cluster, "127.0.0.1", now - 2 * DAY, now - DAY);
    wait_for_problem(&cluster, "the previous certificate stays in use", false).await;
    let url = cluster.node("edge-1").https_url().unwrap();
    assert_eq!(fetch_status_code(cluster.client().get(url)).await, 200);
    wait_until("edge-1 is ready", async || {
        fetch_readiness(&cluster).await == 200
    })
    .await;
}

#[tokio::test]
async fn status_reports_a_provider_url_whose_certificate_names_another_host() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 2)).await;
    cluster.kill_node("edge-1").await.unwrap();
    let now = SystemTime::now();
    write_certificate(&cluster, "localhost", now - DAY, now + DAY);
    cluster.start_node("edge-1").unwrap();
    cluster
        .wait_until_ready("edge-1", TEST_TIMEOUT)
        .await
        .unwrap();
    let mut config = Config::load_unresolved(&cluster.config_path()).unwrap();
    let urls = ["edge-1", "edge-2"].map(|name| cluster.node(name).https_url().unwrap());
    let providers = ["a", "b"].map(String::from).into_iter();
    config.edge.provider_urls = providers.zip(urls.clone()).collect();
    write_config(&cluster.config_path(), &config).unwrap();
    let [mismatch, other] = urls.map(|url| format!("the certificate at {url},"));
    let expected = format!("{mismatch} from edge.provider_urls, does not name");
    wait_for_problem(&cluster, &expected, true).await;
    let output = cluster.run_command(&["status"]).await;
    assert!(!String::from_utf8_lossy(&output.stdout).contains(&other));
    cluster.kill_node("edge-2").await.unwrap();
    let expected = format!("{other} from edge.provider_urls, cannot be checked");
    wait_for_problem(&cluster, &expected, false).await;
}

fn write_certificate(
    cluster: &TestCluster,
    host: &str,
    not_before: SystemTime,
    not_after: SystemTime,
) {
    let key = rcgen::KeyPair::generate().unwrap();
    let mut parameters = rcgen::CertificateParams::new([host.to_owned()]).unwrap();
    (parameters.not_before, parameters.not_after) = (not_before.into(), not_after.into());
    let text = parameters.self_signed(&key).unwrap().pem() + &key.serialize_pem();
    write_private_file(&cluster.config().https_certificate_path("edge-1"), text).unwrap();
}

async fn wait_for_problem(cluster: &TestCluster, expected: &str, is_healthy: bool) {
    wait_until(
        &format!("`status --check` reports {expected:?}"),
        async || {
            let output = cluster.run_command(&["status", "--check"]).await;
            output.status.code() == Some(i32::from(!is_healthy))
                && String::from_utf8_lossy(&output.stdout).contains(expected)
        },
    )
    .await;
}

async fn fetch_readiness(cluster: &TestCluster) -> u16 {
    fetch_status_code(
        cluster
            .client()
            .get(cluster.node("edge-1").admin_url() + "/readyz"),
    )
    .await
}

/// Whether any of 40 new viewers of `edge-2` gets `edge-1` as a pathway.
async fn is_steered_to(cluster: &TestCluster) -> bool {
    let url = cluster.node("edge-2").https_url().unwrap() + "/live/final/master.m3u8?steering=true";
    let mut playlists = Vec::new();
    wait_until("edge-2 serves the playlist", async || {
        while playlists.len() < 40 {
            match cluster
                .client()
                .get(&url)
                .send()
                .await
                .unwrap()
                .error_for_status()
            {
                Ok(response) => playlists.push(response.text().await.unwrap()),
                Err(_) => return false,
            }
        }
        true
    })
    .await;
    playlists
        .iter()
        .any(|playlist| playlist.contains("//edge-1.localhost"))
}
