//! QUIC on the internal listeners of running nodes.

use livetier_cluster::{Topology, testing::TestCluster};
use livetier_node::NodeContext;
use livetier_wire::{FeedMessage, QuicTransport, WireError, client::Connection};

use crate::PROGRAM;

#[tokio::test]
async fn quic_has_the_same_checks_of_identity_as_tcp() {
    let cluster = TestCluster::start(PROGRAM, Topology::new(2, 1)).await;
    for (caller, server, expected_server, is_served) in [
        ("shield-1", "origin-1", "origin-1", true),
        ("edge-1", "shield-1", "shield-1", true),
        ("edge-1", "origin-1", "origin-1", false),
        ("gateway-1", "shield-1", "shield-1", false),
        ("edge-1", "shield-1", "shield-2", false),
    ] {
        let result = read_feed(&cluster.load_context(caller), server, expected_server).await;
        let case = format!("{caller} to {server} as {expected_server}");
        assert_eq!(result.is_ok(), is_served, "{case}: {:?}", result.err());
    }
}

pub async fn read_feed(
    context: &NodeContext,
    server: &str,
    expected_server: &str,
) -> Result<FeedMessage, WireError> {
    let config = context.config();
    let address = config
        .find_node(server)
        .unwrap()
        .internal
        .as_ref()
        .unwrap()
        .bind;
    let identity = config.find_node(expected_server).unwrap().identity();
    let transport = QuicTransport::connect_peer(address, context.tls(), &identity).await?;
    let (connection, driver) = Connection::perform_handshake(transport).await?;
    tokio::spawn(driver);
    connection
        .open_feed(&Default::default())
        .await?
        .read_message()
        .await
}
