//! The authority of an edge's secrets, and invalid input on every listener.

use std::{fs, net::SocketAddr, time::Duration};

use futures::future::join_all;
use livetier_cluster::{
    Topology,
    testing::{TEST_TIMEOUT, TestCluster},
};
use livetier_node::{Listener, TokenScope};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{PROGRAM, fetch_status_code, wait_until_playable};

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const FLOOD_CONNECTIONS_PER_LISTENER: usize = 300;
/// An edge treats a silent cleartext connection as idle.
const EDGE_IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const MEMORY_CAP_KIB: u64 = 256 << 10;

#[tokio::test]
async fn the_secrets_of_an_edge_cannot_publish_vote_steer_or_act_as_a_shield() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let (origin, shield) = (cluster.node("origin-1"), cluster.node("shield-1"));
    for (client, server, listener, is_accepted) in [
        ("edge-1", origin, &origin.replication, false),
        ("shield-1", origin, &origin.replication, false),
        ("origin-2", origin, &origin.replication, true),
        ("edge-1", origin, &origin.internal, false),
        ("shield-1", origin, &origin.internal, true),
        ("gateway-1", shield, &shield.internal, false),
        ("edge-1", shield, &shield.internal, true),
    ] {
        let socket = TcpStream::connect(listener.as_ref().unwrap().bind)
            .await
            .unwrap();
        let mut stream = cluster
            .load_context(client)
            .tls()
            .connect_peer(socket, &server.identity())
            .await
            .unwrap();
        let _ = stream.write_all(HTTP2_PREFACE).await;
        let first_byte = timeout(TEST_TIMEOUT, stream.read_u8()).await.unwrap();
        assert_eq!(first_byte.is_ok(), is_accepted, "{client} to {listener:?}");
    }

    let config = cluster.config();
    let identity =
        reqwest::Identity::from_pem(&fs::read(config.identity_path("edge-1")).unwrap()).unwrap();
    let client = config
        .create_client_builder()
        .unwrap()
        .identity(identity)
        .build()
        .unwrap();
    let hashes = Vec::from_iter(
        config
            .tokens
            .iter()
            .map(|entry| json!(entry)["sha256"].clone()),
    );
    for url in [
        origin.https_url().unwrap() + "/v1/streams/final",
        origin.https_url().unwrap() + "/v1/steering",
        origin.admin_url() + "/dashboard/steering",
        cluster.node("gateway-1").https_url().unwrap() + "/v1/cmaf/final/manifest.mpd",
    ] {
        assert_eq!(fetch_status_code(client.put(&url)).await, 401, "{url}");
        for hash in &hashes {
            assert_eq!(
                fetch_status_code(client.put(&url).bearer_auth(hash.as_str().unwrap())).await,
                401,
                "{url}"
            );
        }
    }
    let steering = client.put(origin.https_url().unwrap() + "/v1/steering");
    assert_eq!(
        fetch_status_code(steering.bearer_auth(cluster.read_token(TokenScope::Ingest))).await,
        401
    );
}

#[tokio::test]
async fn every_listener_closes_malformed_oversized_and_stalled_connections() {
    livetier_node::raise_open_file_limit().unwrap();
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let nodes = ["origin-1", "gateway-1", "shield-1", "edge-1"].map(|name| cluster.node(name));
    let listeners = Vec::from_iter(nodes.iter().flat_map(|node| node.listeners()));

    let random_bytes: Vec<u8> = StdRng::seed_from_u64(1)
        .random_iter()
        .take(1 << 20)
        .collect();
    let build_head = |size| [b"GET / HTTP/1.1\r\nx: ".to_vec(), vec![b'x'; size]].concat();
    let inputs = [
        [HTTP2_PREFACE, &random_bytes].concat(),
        random_bytes,
        build_head(64 << 20),
    ];
    let stalled_inputs = [
        Vec::new(),
        build_head(4 << 10),
        b"\x16\x03\x01\x40\x00".to_vec(),
    ];
    let mut connections = Vec::new();
    for (_, Listener { bind, .. }) in listeners {
        for input in inputs.iter().chain(
            stalled_inputs
                .iter()
                .cycle()
                .take(FLOOD_CONNECTIONS_PER_LISTENER),
        ) {
            let is_idle =
                input.is_empty() && *bind == cluster.node("edge-1").http.as_ref().unwrap().bind;
            let idle_timeout = if is_idle {
                EDGE_IDLE_TIMEOUT
            } else {
                Duration::ZERO
            };
            connections.push((send_bytes(*bind, input).await, idle_timeout));
        }
    }

    let _publisher = cluster.spawn_command(&["publish", "--stream=final", "--demo"]);
    wait_until_playable(
        cluster.client(),
        &cluster.node("edge-1").https_url().unwrap(),
        "final",
    )
    .await;
    join_all(
        connections
            .into_iter()
            .map(async |((address, mut stream), idle_timeout)| {
                let closure = timeout(
                    idle_timeout + TEST_TIMEOUT,
                    stream.read_to_end(&mut Vec::new()),
                )
                .await;
                assert!(closure.is_ok(), "{address} kept a connection open");
            }),
    )
    .await;
    for node in nodes {
        let peak_kib = read_peak_memory_kib(cluster.process(&node.name).unwrap().pid());
        println!("{}: peak resident memory {peak_kib} KiB", node.name);
        assert!(peak_kib < MEMORY_CAP_KIB);
    }
}

async fn send_bytes(address: SocketAddr, bytes: &[u8]) -> (SocketAddr, TcpStream) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    // The server may close the connection before it has read everything.
    let _ = timeout(TEST_TIMEOUT, stream.write_all(bytes))
        .await
        .expect("the server neither read nor closed");
    (address, stream)
}

fn read_peak_memory_kib(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status
        .lines()
        .find(|line| line.starts_with("VmHWM:"))
        .expect("the node has exited");
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
