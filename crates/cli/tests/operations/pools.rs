//! Edges that join and leave a running cluster through a pool.

use std::{collections::BTreeSet, fs, path::PathBuf, process::Command};

use livetier_cluster::{PortAllocator, Process, Signal, testing::wait_until};
use livetier_control::{ControlClient, Health};
use livetier_node::{Config, NodeContext};
use tempfile::TempDir;

use crate::{
    PROGRAM, deployment::spawn_command, parse_output, quic::read_feed, wait_until_playable,
};

const NODES: [&str; 5] = ["origin-1", "origin-2", "origin-3", "shield-1", "edge-1"];
const PORTS_PER_NODE: u16 = 5;

#[tokio::test]
async fn members_join_are_steered_to_and_leave_without_a_change_on_other_hosts() {
    let deployment = Deployment::new();
    let config = deployment.initialize_hosts(true);
    let config_text = fs::read(deployment.get_config_path("")).unwrap();
    let start = |words: &[&str]| spawn_command(words, deployment.get_config_path(""));
    let _nodes = NODES.map(|name| start(&["node", "--name", name]));
    let control = ControlClient::new(config.clone().into()).unwrap();
    wait_until("the cluster is healthy", async || {
        control.collect_report().await.has_healthy_nodes()
    })
    .await;
    let _publisher = start(&["publish", "--demo", "--stream", "final"]);
    let members = [0, 1].map(|index| deployment.start_member(index));
    wait_for_offered_edges(&config, &["b-auto-0", "b-auto-1", "edge-1"]).await;

    let report = control.collect_report().await;
    let member = report.nodes.last().unwrap();
    assert_eq!((&*member.name, member.health), ("b-auto-1", Health::Ready));
    let builder = config.create_client_builder().unwrap();
    let client = builder.resolve("b-auto-1.b.localhost", ([127, 0, 0, 1], 0).into());
    wait_until_playable(
        &client.build().unwrap(),
        member.url.as_ref().unwrap(),
        "final",
    )
    .await;

    let context = NodeContext::load(&deployment.get_config_path("pools/b-auto"), "b-auto-quic");
    read_feed(&context.unwrap(), "shield-1", "shield-1")
        .await
        .unwrap();

    deployment.run_command(&["steer", "--weights", "a=0,b=1"]);
    deployment.run_command(&["drain", "b-auto-1", "--wait", "60"]);
    deployment.run_command(&["drain", "b-auto-1", "--undo"]);
    members[0].send_signal(Signal::KILL).unwrap();
    wait_for_offered_edges(&config, &["b-auto-1", "edge-1"]).await;
    wait_until("the status omits the removed member", async || {
        let report = control.collect_report().await;
        report.nodes.len() == NODES.len() + 1 && report.has_healthy_nodes()
    })
    .await;
    assert!(fs::read(deployment.get_config_path("")).unwrap() == config_text);

    // The member keeps running with its old files, and loses its open connections.
    let member = control.find_running_node("b-auto-1").await.unwrap();
    deployment.initialize_hosts(false);
    wait_until("the member of the removed pool is cut off", async || {
        let status = control.fetch_status(&member).await;
        status.is_ok_and(|status| status.upstreams.iter().all(|upstream| !upstream.healthy))
    })
    .await;
}

#[test]
fn pool_gets_only_its_own_secrets_and_keeps_its_certificates() {
    let deployment = Deployment::new();
    let read_secrets = || {
        deployment.initialize_hosts(true);
        let pool = Config::load(&deployment.get_config_path("pools/b-auto")).unwrap();
        let entries = fs::read_dir(pool.secrets_dir).unwrap().map(Result::unwrap);
        BTreeSet::from_iter(
            entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())),
        )
    };
    let secrets = read_secrets();
    assert_eq!(
        Vec::from_iter(secrets.iter().map(|(name, _)| name)),
        ["b-auto.https.pem", "b-auto.identity.pem", "b.ticket.key"]
    );
    assert!(read_secrets() == secrets);
}

/// Waits until `edge-1` offers a new viewer exactly the edges in `expected`.
async fn wait_for_offered_edges(config: &Config, expected: &[&str]) {
    let client = config.create_client_builder().unwrap().build().unwrap();
    let base_url = config.find_node("edge-1").unwrap().https_url().unwrap();
    let url = format!("{base_url}/live/final/master.m3u8?steering=true");
    wait_until(&format!("steering offers {expected:?}"), async || {
        let text = async { client.get(&url).send().await?.text().await };
        let text = text.await.unwrap_or_default();
        let names = text
            .split("https://")
            .skip(1)
            .flat_map(|url| url.split('.').next());
        BTreeSet::from_iter(names).iter().eq(expected)
    })
    .await;
}

struct Deployment {
    directory: TempDir,
    base_port: u16,
    _ports: PortAllocator,
}

impl Deployment {
    fn new() -> Self {
        let mut ports = PortAllocator::default();
        Self {
            directory: TempDir::new().unwrap(),
            base_port: ports
                .allocate_range(PORTS_PER_NODE * (NODES.len() as u16 + 2))
                .unwrap(),
            _ports: ports,
        }
    }

    fn get_config_path(&self, subdirectory: &str) -> PathBuf {
        let directory = self.directory.path().join("cluster").join(subdirectory);
        directory.join("livetier.toml")
    }

    fn initialize_hosts(&self, has_pool: bool) -> Config {
        let pool = "b-auto-* edge 127.0.0.1 provider=b public_host=*.b.localhost bind=127.0.0.1";
        let nodes = NODES.map(|name| match name.split('-').next().unwrap() {
            "edge" => format!("{name} edge 127.0.0.1 provider=a"),
            role => format!("{name} {role} 127.0.0.1"),
        });
        let lines = nodes.into_iter().chain(has_pool.then(|| pool.to_owned()));
        let ports = (self.base_port..).step_by(PORTS_PER_NODE.into());
        let lines = lines
            .zip(ports)
            .map(|(line, port)| format!("{line} base_port={port}\n"));
        fs::write(
            self.directory.path().join("hosts"),
            String::from_iter(lines),
        )
        .unwrap();
        let mut command = Command::new(PROGRAM);
        command
            .args(["init", "hosts", "--json"])
            .current_dir(&self.directory);
        parse_output(command.output().unwrap());
        Config::load(&self.get_config_path("")).unwrap()
    }

    fn start_member(&self, index: u16) -> Process {
        let (name, offset) = (
            format!("b-auto-{index}"),
            (PORTS_PER_NODE * index).to_string(),
        );
        let words = ["node", "--name", &name, "--port-offset", &offset];
        spawn_command(&words, self.get_config_path("pools/b-auto"))
    }

    fn run_command(&self, words: &[&str]) {
        let mut command = Command::new(PROGRAM);
        command
            .args(words)
            .args(["--json", "--config"])
            .arg(self.get_config_path(""));
        parse_output(command.output().unwrap());
    }
}
