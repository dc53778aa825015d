//! Mutual TLS with generated certificates.

use std::{fs, io};

use livetier_cluster::{Authority, Topology, parse_host_list, testing::TestCluster};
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
        pool_name: None,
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

/// Returns a cluster with the pools `a-auto` and `b-auto`.
fn create_cluster_with_pools() -> TestCluster {
    TestCluster::create("", Topology::new(2, 2), |config| {
        let lines = "a-auto-* edge *.a.example provider=a\nb-auto-* edge *.b.example provider=b";
        config.pools = parse_host_list(lines, "data".as_ref()).unwrap().pools;
    })
}

fn load_member_tls(config: &Config, name: &str) -> NodeTls {
    NodeTls::load(config, &config.resolve_node(name, 0).unwrap()).unwrap()
}

#[tokio::test]
async fn member_needs_the_certificate_of_a_listed_pool() {
    let cluster = create_cluster_with_pools();
    let (config, shield) = (cluster.config(), load_tls(cluster.config(), "shield-1"));
    let member = load_member_tls(config, "a-auto-7");
    let identity = connect_to_shield(&member, &shield).await.unwrap();
    assert_eq!((&*identity.name, identity.role), ("a-auto-7", Role::Edge));

    let mut without_pool = config.clone();
    without_pool.pools.remove(0);
    let other_shield = load_tls(&without_pool, "shield-1");
    assert_refused(&member, &other_shield, "not in the configuration").await;

    // The stranger trusts this cluster's authority, but its own has issued its certificate.
    let foreign = create_cluster_with_pools();
    let authorities =
        [foreign.config(), config].map(|config| fs::read(&config.ca_certificate).unwrap());
    fs::write(&foreign.config().ca_certificate, authorities.concat()).unwrap();
    let stranger = load_member_tls(foreign.config(), "a-auto-8");
    assert_refused(&stranger, &shield, "UnknownIssuer").await;
}

#[tokio::test]
async fn member_cannot_take_a_name_outside_its_pool() {
    let cluster = create_cluster_with_pools();
    let shield = load_tls(cluster.config(), "shield-1");
    for name in [
        "edge-1",
        "b-auto-1",
        "a-auto",
        "a-auto-",
        "a-auto-1.example",
        "a-automatic-1",
    ] {
        let message = [&[name.len() as u8], name.as_bytes()].concat();
        let certified = cluster.config().pools[0].identity();
        let error = shield
            .read_member_name(certified, &mut &*message)
            .await
            .unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied, "{name}");
    }
}

#[test]
fn pool_needs_a_wildcard_host_and_names_of_its_own() {
    let origins = "o1 origin o1\no2 origin o2\no3 origin o3\ns shield s\n";
    for (lines, expected) in [
        ("p-* edge h provider=a", "pools[0].https.advertise"),
        ("p-* shield *.h", "pools[0].role"),
        (
            "p-* edge *.h provider=a\np-1 edge e provider=b",
            "pools[0].name",
        ),
        (
            "p-* edge *.h provider=a\np-q-* edge *.i provider=b",
            "pools[0].name",
        ),
    ] {
        let config = parse_host_list(&format!("{origins}{lines}"), "data".as_ref()).unwrap();
        let message = config.validate().unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[tokio::test]
async fn member_is_revoked_although_its_name_fits_another_pool() {
    let cluster = create_cluster_with_pools();
    let (config, shield) = (cluster.config(), load_tls(cluster.config(), "shield-1"));
    let member = load_member_tls(config, "a-auto-7");
    let identity = connect_to_shield(&member, &shield).await.unwrap();
    let mut renamed = config.clone();
    renamed.pools[0].name = "a".into();
    for (config, is_revoked) in [(config, false), (&renamed, true)] {
        let shield = load_tls(config, "shield-1");
        let removal = std::pin::pin!(shield.wait_until_removed(&identity));
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert_eq!(removal.poll(&mut context).is_ready(), is_revoked);
    }
}

#[test]
fn unreadable_certificate_delays_no_revocation() {
    let cluster = create_cluster();
    let (config, node) = (cluster.config(), cluster.node("edge-1"));
    let mut without_shield = config.clone();
    without_shield.nodes.retain(|node| node.name != "shield-2");
    let shield = cluster.node("shield-2").identity();
    for path in [
        config.https_certificate_path("edge-1"),
        config.identity_path("edge-1"),
        config.ca_certificate.clone(),
    ] {
        let (edge, original) = (load_tls(config, "edge-1"), fs::read(&path).unwrap());
        fs::write(&path, "").unwrap();
        let message = format!("{:#}", edge.reload(&without_shield, node).unwrap_err());
        assert!(message.contains(path.to_str().unwrap()), "{message}");
        let removal = std::pin::pin!(edge.wait_until_removed(&shield));
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(removal.poll(&mut context).is_ready());
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn first_pool_is_written_before_the_origins() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cluster) = (
        directory.path().join("livetier.toml"),
        create_cluster_with_pools(),
    );
    let mut without_pools = cluster.config().clone();
    without_pools.pools.clear();
    for config in [&without_pools, cluster.config()] {
        livetier_cluster::write_config(&path, config).unwrap();
    }
    let text = fs::read_to_string(path).unwrap();
    assert!(text.rfind("[[pools]]").unwrap() < text.rfind("[[nodes]]").unwrap());
}
