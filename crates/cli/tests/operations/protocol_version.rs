//! Running nodes whose peer has another version of the protocol between tiers.

use axum::http::{Request, Response, request::Builder};
use bytes::Bytes;
use h2::client::SendRequest;
use livetier_cluster::{
    Topology,
    testing::{TestCluster, wait_until},
};
use livetier_node::{NodeContext, Role};
use tokio::net::{TcpListener, TcpStream};

use crate::PROGRAM;

const HEADER: &str = "livetier-protocol";
const NEWER_SHIELD_REFUSAL: &str = "protocol version 5-6 is supported, but the peer states \"3-4\"";

#[tokio::test]
async fn origin_and_shield_select_a_common_version_or_log_both_ranges() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    for (caller, server) in [("shield-1", "origin-1"), ("edge-1", "shield-1")] {
        let (context, node) = (cluster.load_context(caller), cluster.node(server));
        let address = node.internal.as_ref().unwrap().bind;
        let socket = TcpStream::connect(address).await.unwrap();
        let transport = context.tls().connect_peer(socket, &node.identity()).await;
        let (mut client, driver) = h2::client::handshake(transport.unwrap()).await.unwrap();
        tokio::spawn(driver);
        for (versions, expected) in [
            ("2-9", (200, Some("4"))),
            ("3", (200, Some("3"))),
            ("1-2", (426, None)),
        ] {
            let request = Request::post("https://livetier/v1/probes");
            assert_response(&mut client, request.header(HEADER, versions), expected).await;
        }

        let expected =
            format!(r#"{caller}: protocol version 3-4 is supported, but the peer states \"1-2\""#);
        wait_until(&format!("{server} logs {expected}"), async || {
            cluster
                .spec(server)
                .unwrap()
                .read_log_tail()
                .contains(&expected)
        })
        .await;
    }
}

/// An origin exits at a log entry that it cannot decode, so another version must not get any.
#[tokio::test]
async fn origin_selects_a_common_version_and_refuses_older_peers() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let (context, node) = (cluster.load_context("origin-2"), cluster.node("origin-1"));
    let address = node.replication.as_ref().unwrap().bind;
    let socket = TcpStream::connect(address).await.unwrap();
    let transport = context.tls().connect_peer(socket, &node.identity()).await;
    let (mut client, driver) = h2::client::handshake(transport.unwrap()).await.unwrap();
    tokio::spawn(driver);
    let offer_versions = |versions| Request::get("https://origin/version").header(HEADER, versions);
    for (request, expected) in [
        (offer_versions("3"), (200, Some("3"))),
        (offer_versions("3-9"), (200, Some("4"))),
        (offer_versions("5-9"), (426, Some("3-4"))),
        (Request::post("https://origin/v1/messages"), (426, None)),
        (Request::get("https://origin/v1/snapshot"), (426, None)),
        (Request::get("https://origin/v2"), (426, None)),
        (Request::post("https://origin/v2/messages"), (426, None)),
    ] {
        assert_response(&mut client, request, expected).await;
    }
}

/// `expected` is the status and the value of [`HEADER`].
async fn assert_response(
    client: &mut SendRequest<Bytes>,
    request: Builder,
    expected: (u16, Option<&str>),
) {
    let (response, _body) = client
        .send_request(request.body(()).unwrap(), false)
        .unwrap();
    let response = response.await.unwrap();
    let version = response
        .headers()
        .get(HEADER)
        .map(|value| value.to_str().unwrap());
    assert_eq!((response.status().as_u16(), version), expected);
}

#[tokio::test]
async fn refused_edge_shows_both_versions_in_the_status_and_recovers() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    cluster.kill_node("shield-1").await.unwrap();
    let address = cluster.node("shield-1").internal.as_ref().unwrap().bind;
    let listener = TcpListener::bind(address).await.unwrap();
    let context = cluster.load_context("shield-1");
    let newer_shield = tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(refuse_requests(context.clone(), socket));
        }
    });
    wait_until("the status shows the refusal", async || {
        let output = cluster.run_command(&["status"]).await;
        String::from_utf8_lossy(&output.stdout).contains(NEWER_SHIELD_REFUSAL)
    })
    .await;

    newer_shield.abort();
    newer_shield.await.unwrap_err();
    cluster.restart_node("shield-1").await;
    wait_until("every node is ready", async || {
        cluster
            .run_command(&["status", "--check"])
            .await
            .status
            .success()
    })
    .await;
}

async fn refuse_requests(context: NodeContext, socket: TcpStream) -> anyhow::Result<()> {
    let (transport, _) = context.tls().accept_peer(socket, &[Role::Edge]).await?;
    let mut connection = h2::server::handshake(transport).await?;
    while let Some((_request, mut responder)) = connection.accept().await.transpose()? {
        let response = Response::builder().status(426).body(())?;
        let mut body = responder.send_response(response, false)?;
        body.send_data(NEWER_SHIELD_REFUSAL.into(), true)?;
    }
    Ok(())
}
