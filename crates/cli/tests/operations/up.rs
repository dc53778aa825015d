//! `livetier up` and `cluster.json`.

use std::{
    fs,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use livetier_cluster::{
    ClusterDescriptor, NodeDescriptor, PortAllocator, Process, ProcessSpec, Signal, Topology,
    testing::{TestCluster, wait_until},
};
use reqwest::{Certificate, Client};
use tempfile::TempDir;

use crate::{PROGRAM, assert_usage_error, create_stream, fetch_status_code, wait_until_playable};

/// The number of ports of the default topology.
const PORT_COUNT: u16 = 34;

#[tokio::test]
async fn the_descriptor_leads_to_every_node_and_to_the_demo() {
    let fixture = Fixture::new();
    let (up, descriptor, client) = fixture.start_up(&[]).await;
    assert_eq!(
        fixture
            .descriptor_path()
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o600
    );
    let providers: Vec<_> = descriptor
        .nodes
        .iter()
        .filter_map(|node| node.provider.as_deref())
        .collect();
    assert_eq!(
        (descriptor.nodes.len(), providers),
        (10, vec!["a", "b", "a", "b"])
    );
    for node in &descriptor.nodes {
        assert!(node.data_dir.is_absolute() && node.data_dir.is_dir());
        assert_eq!(
            node.url.is_none() && node.http_url.is_none(),
            node.name.starts_with("shield")
        );
        assert_eq!(
            fetch_status_code(client.get(format!("{}/healthz", node.admin_url))).await,
            200
        );
    }
    wait_until_playable(
        &client,
        find_node(&descriptor, "edge-4").url.as_ref().unwrap(),
        "demo",
    )
    .await;
    let player_url = format!(
        "{}/?stream=demo&steering&dvr",
        find_node(&descriptor, "edge-1").http_url.as_ref().unwrap()
    );
    wait_until("the player's URL is printed", async || {
        fixture
            .build_spec(&[])
            .read_log_tail()
            .contains(&player_url)
    })
    .await;
    assert_eq!(fetch_status_code(client.get(player_url)).await, 200);

    assert_usage_error(fixture.run_up(), "another `livetier up` uses");
    assert!(fixture.descriptor_path().exists());
    stop_up(&up, Signal::INT).await;
    assert!(!descriptor.nodes.iter().any(is_running));
}

#[tokio::test]
async fn a_dead_node_restarts_from_its_command_and_a_second_run_keeps_the_streams() {
    let fixture = Fixture::new();
    let (up, descriptor, client) = fixture.start_up(&["--no-demo", "--edges=1"]).await;
    let origin_url = find_node(&descriptor, "origin-1").url.as_ref().unwrap();
    wait_until("the stream is created", async || {
        matches!(
            create_stream(&client, origin_url, "kept", &descriptor.ingest_token).await,
            200 | 201
        )
    })
    .await;

    let edge = find_node(&descriptor, "edge-1");
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -KILL {}", edge.pid)])
            .status()
            .unwrap()
            .success()
    );
    wait_until("the edge is reaped", async || !is_running(edge)).await;
    fs::remove_dir_all(&edge.data_dir).unwrap();
    let spec = ProcessSpec {
        program: edge.command[0].clone().into(),
        arguments: edge.command[1..].iter().map(Into::into).collect(),
        ..fixture.build_spec(&[])
    };
    let restarted = spec.spawn().unwrap();
    let readiness_url = format!("{}/readyz", edge.admin_url);
    wait_until("the edge is ready", async || {
        fetch_status_code(client.get(&readiness_url)).await == 200
    })
    .await;
    stop_up(&up, Signal::TERM).await;
    wait_until("the restarted edge exits", async || {
        restarted.try_wait().unwrap().is_some()
    })
    .await;

    let (up, ..) = fixture.start_up(&["--no-demo", "--edges=2"]).await;
    let stream_url = format!("{origin_url}/v1/streams/kept");
    wait_until("the old token and authority reach the stream", async || {
        fetch_status_code(
            client
                .get(&stream_url)
                .bearer_auth(&descriptor.ingest_token),
        )
        .await
            == 200
    })
    .await;
    stop_up(&up, Signal::TERM).await;
}

#[tokio::test]
async fn sighup_stops_the_cluster_unless_the_parent_ignores_it() {
    for (option, is_ignored) in [
        ("--default-signal=HUP", false),
        ("--ignore-signal=HUP", true),
    ] {
        let fixture = Fixture::new();
        let mut spec = fixture.build_spec(&["--no-demo", "--edges=1"]);
        spec.program = "env".into();
        spec.arguments.splice(..0, [option.into(), PROGRAM.into()]);
        let (up, descriptor, _) = fixture.start_spec(spec).await;
        if is_ignored {
            up.send_signal(Signal::HUP).unwrap();
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            assert!(descriptor.nodes.iter().all(is_running));
        }
        stop_up(
            &up,
            if is_ignored {
                Signal::TERM
            } else {
                Signal::HUP
            },
        )
        .await;
        assert!(!fixture.descriptor_path().exists());
        assert!(!descriptor.nodes.iter().any(is_running));
    }
}

#[test]
fn a_port_in_use_is_a_set_up_error() {
    let fixture = Fixture::new();
    let listener = TcpListener::bind(("127.0.0.1", fixture.base_port + 4)).unwrap();
    let expected = format!(
        "cannot bind {} for the admin listener of origin-1",
        listener.local_addr().unwrap()
    );
    assert_usage_error(fixture.run_up(), &expected);
}

struct Fixture {
    directory: TempDir,
    base_port: u16,
    _ports: PortAllocator,
}

impl Fixture {
    fn new() -> Self {
        let mut ports = PortAllocator::default();
        Self {
            directory: TempDir::new().unwrap(),
            base_port: ports.allocate_range(PORT_COUNT).unwrap(),
            _ports: ports,
        }
    }

    fn descriptor_path(&self) -> PathBuf {
        self.directory.path().join("cluster.json")
    }

    fn build_spec(&self, flags: &[&str]) -> ProcessSpec {
        let words = [
            "up",
            "--edge-threads=1",
            "--state-dir",
            self.directory.path().to_str().unwrap(),
            "--base-port",
            &self.base_port.to_string(),
        ];
        ProcessSpec {
            program: PROGRAM.into(),
            arguments: words.iter().chain(flags).map(Into::into).collect(),
            log_path: self.directory.path().join("up.log"),
            ..ProcessSpec::default()
        }
    }

    fn run_up(&self) -> Output {
        Command::new(PROGRAM)
            .args(self.build_spec(&[]).arguments)
            .output()
            .unwrap()
    }

    async fn start_up(&self, flags: &[&str]) -> (Process, ClusterDescriptor, Client) {
        self.start_spec(self.build_spec(flags)).await
    }

    async fn start_spec(&self, spec: ProcessSpec) -> (Process, ClusterDescriptor, Client) {
        let up = spec.spawn().unwrap();
        wait_until("cluster.json exists", async || {
            assert!(up.try_wait().unwrap().is_none(), "{}", spec.read_log_tail());
            self.descriptor_path().exists()
        })
        .await;
        let descriptor: ClusterDescriptor =
            serde_json::from_slice(&fs::read(self.descriptor_path()).unwrap()).unwrap();
        let authority =
            Certificate::from_pem(&fs::read(&descriptor.ca_certificate).unwrap()).unwrap();
        (
            up,
            descriptor,
            Client::builder()
                .no_proxy()
                .tls_certs_only([authority])
                .build()
                .unwrap(),
        )
    }
}

async fn stop_up(up: &Process, signal: Signal) {
    up.send_signal(signal).unwrap();
    assert!(up.wait().await.unwrap().success());
}

fn find_node<'a>(descriptor: &'a ClusterDescriptor, name: &str) -> &'a NodeDescriptor {
    descriptor
        .nodes
        .iter()
        .find(|node| node.name == name)
        .unwrap()
}

fn is_running(node: &NodeDescriptor) -> bool {
    Path::new("/proc").join(node.pid.to_string()).exists()
}

#[tokio::test]
async fn stop_includes_a_node_that_was_restarted_with_a_relative_path() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(0, 0)).await;
    cluster.kill_node("origin-1").await.unwrap();
    let mut node = tokio::process::Command::new(PROGRAM)
        .args(["node", "--name=origin-1", "--config=./livetier.toml"])
        .current_dir(cluster.directory())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let url = cluster.node("origin-1").admin_url() + "/readyz";
    wait_until("origin-1 answers", async || {
        cluster.client().get(&url).send().await.is_ok()
    })
    .await;
    cluster
        .stop_all(std::time::Duration::from_secs(5))
        .await
        .unwrap();
    wait_until("origin-1 has exited", async || {
        node.try_wait().unwrap().is_some()
    })
    .await;
}
