//! A cluster from `livetier init`, with each node on its own loopback address and host directory.

use std::{
    fs,
    path::PathBuf,
    process::{Command, Output},
};

use livetier_cluster::{PortAllocator, Process, ProcessSpec, testing::wait_until};
use livetier_control::ControlClient;
use livetier_node::{Config, TokenScope, tls::NodeTls};
use tempfile::TempDir;

use crate::{PROGRAM, assert_usage_error, parse_output, wait_until_playable};

const NAMES: [&str; 7] = [
    "origin-1", "origin-2", "origin-3", "shield-1", "edge-1", "shield-2", "edge-2",
];

#[test]
fn an_edge_host_gets_only_its_own_secrets() {
    let deployment = Deployment::new();
    let config = deployment.initialize_hosts(&NAMES);
    let host = Config::load(&deployment.host_config_path("edge-1")).unwrap();
    let mut paths: Vec<_> = fs::read_dir(&host.secrets_dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    assert_eq!(
        paths,
        [
            host.ticket_key_path("a"),
            host.https_certificate_path("edge-1"),
            host.identity_path("edge-1")
        ]
    );
    let text = fs::read_to_string(deployment.host_config_path("edge-1")).unwrap();
    for scope in [TokenScope::Ingest, TokenScope::Admin] {
        assert!(!text.contains(&config.read_token(scope).unwrap()));
    }
    assert_usage_error(deployment.run_init(&NAMES[1..]), "exactly 3 origins, not 2");
    assert_usage_error(
        deployment.run_init(&["origin-2", "origin-1", "origin-3"]),
        "must not change",
    );

    let verification = Command::new("openssl")
        .args([
            "verify",
            "-x509_strict",
            "-purpose",
            "sslserver",
            "-verify_hostname",
            "edge-1.localhost",
            "-CAfile",
        ])
        .args([&host.ca_certificate, &paths[1]])
        .output()
        .unwrap();
    assert!(verification.status.success(), "{verification:?}");
}

#[tokio::test]
async fn shields_and_edges_join_and_leave_without_restarts() {
    let deployment = Deployment::new();
    deployment.initialize_hosts(&NAMES[..5]);
    let mut processes = Vec::from_iter(NAMES[..5].iter().map(|name| deployment.start_node(name)));
    deployment.assert_delivery("before", &["edge-1"]).await;

    deployment.initialize_hosts(&NAMES);
    processes.extend(NAMES[5..].iter().map(|name| deployment.start_node(name)));
    drop(processes.remove(3));
    deployment
        .assert_delivery("after", &["edge-1", "edge-2"])
        .await;

    // edge-1 keeps running with its old files, and loses its open connections.
    let config = Config::load(&deployment.config_path()).unwrap();
    let control = ControlClient::new(config.clone().into()).unwrap();
    deployment.initialize_hosts(&[&NAMES[..3], &NAMES[5..]].concat());
    wait_until("the removed edge is cut off", async || {
        let status = control
            .fetch_status(config.find_node("edge-1").unwrap())
            .await;
        status.is_ok_and(|status| status.upstreams.iter().all(|upstream| !upstream.healthy))
    })
    .await;
}

#[test]
fn init_refuses_a_host_list_that_predates_the_replacement_of_an_origin() {
    let deployment = Deployment::new();
    let config = deployment.initialize_hosts(&NAMES);
    let https = config.find_node("origin-2").unwrap().https.as_ref();
    let base_port = https.unwrap().bind.port();
    let output = Command::new(PROGRAM)
        .args([
            "replace-origin",
            "origin-2",
            "127.0.9.99",
            "--force",
            "--config",
        ])
        .arg(deployment.config_path())
        .output()
        .unwrap();
    let expected_line =
        format!("origin-2 origin 127.0.9.99 region=default base_port={base_port}\n");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains(&expected_line),
        "{output:?}"
    );
    assert_usage_error(deployment.run_init(&NAMES), "has origin-2 on 127.0.9.99");
}

#[test]
fn certificates_are_kept_until_the_authority_changes_or_renewal_is_requested() {
    let (deployment, next) = (Deployment::new(), Deployment::new());
    let config = deployment.initialize_hosts(&NAMES);
    let host = Config::load(&deployment.host_config_path("edge-1")).unwrap();
    let read_identity = || fs::read(host.identity_path("edge-1")).unwrap();
    let original = read_identity();
    deployment.initialize_hosts(&NAMES[..5]);
    assert!(read_identity() == original);
    let mut renewal = Command::new(PROGRAM);
    parse_output(
        renewal
            .args(["init", "hosts", "--json", "--renew"])
            .current_dir(&deployment.directory)
            .output()
            .unwrap(),
    );
    assert!(read_identity() != original);

    let next_config = next.initialize_hosts(&NAMES);
    fs::copy(next_config.ca_certificate, config.ca_certificate).unwrap();
    assert_usage_error(
        deployment.run_init(&NAMES),
        "is not the key of the first certificate",
    );
    fs::copy(
        next_config.secrets_dir.join("ca.key"),
        config.secrets_dir.join("ca.key"),
    )
    .unwrap();
    deployment.initialize_hosts(&NAMES);
    NodeTls::load(&host, host.find_node("edge-1").unwrap()).unwrap();
}

struct Deployment {
    directory: TempDir,
    base_ports: [u16; NAMES.len()],
    _ports: PortAllocator,
}

impl Deployment {
    fn new() -> Self {
        let mut ports = PortAllocator::default();
        Self {
            directory: TempDir::new().unwrap(),
            base_ports: NAMES.map(|_| ports.allocate_range(5).unwrap()),
            _ports: ports,
        }
    }

    fn config_path(&self) -> PathBuf {
        self.directory.path().join("cluster/livetier.toml")
    }

    fn host_config_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(format!(
            "cluster/hosts/127.0.9.1{}/livetier.toml",
            find_index(name)
        ))
    }

    fn run_init(&self, names: &[&str]) -> Output {
        let format_line = |name: &&str| {
            let (index, role) = (find_index(name), name.split('-').next().unwrap());
            let provider = if role == "edge" { "provider=a" } else { "" };
            format!(
                "{name} {role} 127.0.9.1{index} base_port={} {provider}\n",
                self.base_ports[index]
            )
        };
        fs::write(
            self.directory.path().join("hosts"),
            names.iter().map(format_line).collect::<String>(),
        )
        .unwrap();
        Command::new(PROGRAM)
            .args(["init", "hosts", "--json"])
            .current_dir(&self.directory)
            .output()
            .unwrap()
    }

    fn initialize_hosts(&self, names: &[&str]) -> Config {
        assert_eq!(
            parse_output(self.run_init(names))["hosts"]
                .as_object()
                .unwrap()
                .len(),
            names.len()
        );
        Config::load(&self.config_path()).unwrap()
    }

    fn start_node(&self, name: &str) -> Process {
        spawn_command(&["node", "--name", name], self.host_config_path(name))
    }

    async fn assert_delivery(&self, stream: &str, edges: &[&str]) {
        let config = Config::load(&self.config_path()).unwrap();
        let control = ControlClient::new(config.clone().into()).unwrap();
        wait_until("an origin is ready", async || {
            control
                .fetch_status(&config.nodes[0])
                .await
                .is_ok_and(|status| status.ready)
        })
        .await;
        let _publisher = spawn_command(
            &["publish", "--demo", "--stream", stream],
            self.config_path(),
        );
        let client = config.create_client_builder().unwrap().build().unwrap();
        for edge in edges {
            wait_until_playable(
                &client,
                &config.find_node(edge).unwrap().https_url().unwrap(),
                stream,
            )
            .await;
        }
    }
}

pub fn spawn_command(words: &[&str], config_path: PathBuf) -> Process {
    let arguments = words
        .iter()
        .map(Into::into)
        .chain(["--config".into(), config_path.into()])
        .collect();
    ProcessSpec {
        program: PROGRAM.into(),
        arguments,
        log_path: "/dev/stderr".into(),
        ..ProcessSpec::default()
    }
    .spawn()
    .unwrap()
}

fn find_index(name: &str) -> usize {
    NAMES
        .iter()
        .position(|candidate| *candidate == name)
        .unwrap()
}
