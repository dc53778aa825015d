//! The protocol between origins: HTTP/2 over mutual TLS. `docs/origin.md` lists its requests.

mod client;
mod connection;
mod rotation;
pub(crate) mod server;
mod transfer;
mod versions;

use std::{io, sync::Arc};

use anyhow::{Context, Result, ensure};
pub(crate) use client::{Peer, Urgency};
pub(crate) use connection::{Connection, TlsConnection};
use livetier_consensus::ReplicaId;
use livetier_node::{NodeContext, Role};
pub(crate) use server::serve_peers;
use tokio::net::TcpStream;
pub(crate) use versions::{describe_upgrade, is_upgrade_due};

use crate::{Origin, host::Host};

/// The first request on each connection, which selects the protocol version.
const VERSION_PATH: &str = "/version";
const MESSAGES_PATH: &str = "/v3/messages";
const SNAPSHOT_PATH: &str = "/v3/snapshot";
const PARTS_PATH: &str = "/v3/parts";
/// Takes the writes of parts in place of [`PARTS_PATH`], with another body.
const PART_BATCHES_PATH: &str = "/v4/parts";
const CACHED_PARTS_PATH: &str = "/v3/cached-parts";
const PROPOSALS_PATH: &str = "/v3/proposals";
const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
const MAX_UNSENT_BYTES: u32 = 128 << 10;
const MAX_FRAME_BYTES: u32 = 64 << 10;

/// The three origins, ordered by name. The entry of this origin never connects.
pub(crate) struct Peers {
    pub local_id: ReplicaId,
    origins: Vec<Peer>,
}

impl Peers {
    pub fn new(context: &NodeContext, host: &dyn Host) -> Result<Self> {
        let config = context.config();
        let mut names: Vec<_> = config
            .nodes_with_role(Role::Origin)
            .map(|node| &node.name)
            .collect();
        ensure!(
            names.len() == 3,
            "the configuration has {} origins, but must have 3",
            names.len()
        );
        names.sort();
        let index = names.iter().position(|&name| *name == context.node().name);
        Ok(Self {
            local_id: ReplicaId::ALL[index.context("this node is not an origin")?],
            origins: names
                .into_iter()
                .map(|name| Peer::new(name.clone(), host))
                .collect(),
        })
    }

    pub fn get_peer(&self, id: ReplicaId) -> &Peer {
        &self.origins[id.index()]
    }

    pub fn get_name(&self, id: ReplicaId) -> &str {
        &self.get_peer(id).name
    }
}

/// Sends the log's messages to both peers.
pub(crate) async fn stream_messages(origin: Arc<Origin>) {
    let peers = origin.peers.local_id.peers();
    futures::future::join_all(peers.map(|id| origin.peers.get_peer(id).stream_messages())).await;
}

/// On a slow link, a keep-alive ping would time out behind megabytes of parts in the socket.
fn limit_unsent_bytes(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    Ok(())
}
