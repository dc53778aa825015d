//! Running nodes whose peer has another version of the protocol between tiers.

use axum::http::{Request, Response};
use livetier_cluster::{
    Topology,
    testing::{TestCluster, wait_until},
};
use livetier_node::{NodeContext, Role};
use tokio::net::{TcpListener, TcpStream};

use crate::PROGRAM;

const NEWER_SHIELD_REFUSAL: &str = "expected protocol version 4, but the request has \"3\"";

#[tokio::test]
async fn origin_and_shield_refuse_another_version_and_log_both_versions() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    for (caller, server) in [("shield-1", "origin-1"), ("edge-1", "shield-1")] {
        let (context, node) = (cluster.load_context(caller), cluster.node(server));
        let address = node.internal.as_ref().unwrap().bind;
        let socket = TcpStream::connect(address).await.unwrap();
        let transport = context.tls().connect_peer(socket, &node.identity()).await;
        let (mut client, driver) = h2::client::handshake(transport.unwrap()).await.unwrap();
        tokio::spawn(driver);
        let request = Request::post("https://livetier/v1/feed").header("livetier-protocol", "1");
        let (response, _) = client
            .send_request(request.body(()).unwrap(), true)
            .unwrap();
        assert_eq!(response.await.unwrap().status(), 426);

        let expected =
            format!(r#"{caller}: expected protocol version 3, but the request has \"1\""#);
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
async fn origin_refuses_the_replication_requests_of_version_1() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(1, 1)).await;
    let (context, node) = (cluster.load_context("origin-2"), cluster.node("origin-1"));
    let address = node.replication.as_ref().unwrap().bind;
    let socket = TcpStream::connect(address).await.unwrap();
    let transport = context.tls().connect_peer(socket, &node.identity()).await;
    let (mut client, driver) = h2::client::handshake(transport.unwrap()).await.unwrap();
    tokio::spawn(driver);
    for request in [
        Request::post("https://origin/v1/messages"),
        Request::get("https://origin/v1/snapshot"),
    ] {
        let (response, _) = client
            .send_request(request.body(()).unwrap(), true)
            .unwrap();
        assert_eq!(response.await.unwrap().status(), 426);
    }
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
