//! Mutual TLS with generated certificates.

use std::{fs, io};

use livetier_cluster::{Authority, Topology, testing::TestCluster};
use livetier_node::{
    Config, Role,
    tls::{Identity, NodeTls},
};
use tokio::net::{TcpListener, TcpStream};

fn create_cluster() -> TestCluster {
    TestCluster::create("", Topology::new(2, 2), |_| {})
}

fn load_tls(config: &Config, name: &str) -> NodeTls {
    NodeTls::load(config, config.find_node(name).unwrap()).unwrap()
}

/// Connects `client` to `server`, which it expects to be shield-1 and which accepts only edges.
async fn connect_to_shield(client: &NodeTls, server: &NodeTls) -> io::Result<Identity> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let client_stream = TcpStream::connect(listener.local_addr()?).await?;
    let (server_stream, _) = listener.accept().await?;
    let shield = Identity {
        name: "shield-1".to_owned(),
        role: Role::Shield,
    };
    let (connected, accepted) = tokio::join!(
        client.connect_peer(client_stream, &shield),
        server.accept_peer(server_stream, &[Role::Edge])
    );
    connected?;
    Ok(accepted?.1)
}

async fn assert_refused(client: &NodeTls, server: &NodeTls, expected: &str) {
    let message = connect_to_shield(client, server)
        .await
        .unwrap_err()
        .to_string();
    assert!(message.contains(expected), "{message}");
}

#[tokio::test]
async fn peers_are_verified_by_name_role_membership_and_authority() {
    let cluster = create_cluster();
    let [edge, shield, gateway, other_shield] = ["edge-1", "shield-1", "gateway-1", "shield-2"]
        .map(|name| load_tls(cluster.config(), name));
    assert_eq!(
        connect_to_shield(&edge, &shield).await.unwrap(),
        cluster.node("edge-1").identity()
    );
    assert_refused(&gateway, &shield, "has role gateway").await;
    assert_refused(&edge, &edge, "not valid for name").await;
    assert_refused(&edge, &other_shield, "not valid for name").await;

    let mut without_edge = cluster.config().clone();
    without_edge.nodes.retain(|node| node.name != "edge-1");
    assert_refused(
        &edge,
        &load_tls(&without_edge, "shield-1"),
        "not in the configuration",
    )
    .await;

    let foreign = create_cluster();
    assert_refused(
        &edge,
        &load_tls(foreign.config(), "shield-1"),
        "UnknownIssuer",
    )
    .await;
    append_authority(&foreign, &cluster);
    assert_refused(
        &load_tls(foreign.config(), "edge-1"),
        &shield,
        "UnknownIssuer",
    )
    .await;
}

#[tokio::test]
async fn two_authorities_can_overlap_during_a_rotation() {
    let (old, new) = (create_cluster(), create_cluster());
    append_authority(&old, &new);
    append_authority(&new, &old);
    Authority::load_or_create(new.config())
        .unwrap()
        .renew_certificates(new.config(), new.node("edge-1"))
        .unwrap();
    for (client, server) in [(&old, &new), (&new, &old)] {
        connect_to_shield(
            &load_tls(client.config(), "edge-1"),
            &load_tls(server.config(), "shield-1"),
        )
        .await
        .unwrap();
    }
}

#[test]
fn a_node_refuses_to_start_with_another_certificate() {
    let cluster = create_cluster();
    let config = cluster.config();
    for (source, expected) in [
        (
            config.identity_path("edge-1"),
            "was not issued to shield shield-1",
        ),
        (config.https_certificate_path("edge-1"), "cannot verify"),
    ] {
        fs::copy(source, config.identity_path("shield-1")).unwrap();
        let message = NodeTls::load(config, cluster.node("shield-1"))
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

fn append_authority(cluster: &TestCluster, trusted: &TestCluster) {
    let bundle =
        [cluster, trusted].map(|cluster| fs::read(&cluster.config().ca_certificate).unwrap());
    fs::write(&cluster.config().ca_certificate, bundle.concat()).unwrap();
}
