//! A shield between scripted origins and scripted edges.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use livetier_relay::{
    Priority, Relay, RelayOptions, RelayRole, Transport,
    engine::UpstreamSpec,
    testing::{
        ScriptedUpstream, build_definition, build_relay_options, connect_in_memory, wait_until,
    },
};
use livetier_shield::{DiskCache, Shield};
use livetier_timeline::PartKey;
use livetier_wire::{
    CallerRole, FetchError, FetchRequest, Server,
    client::{Connection, PartResponse},
};
use tokio_util::sync::CancellationToken;

pub struct Fixture {
    pub origins: Vec<Arc<ScriptedUpstream>>,
    pub relay: Relay,
    pub server: Arc<Server<Shield>>,
    pub shutdown: CancellationToken,
    /// A part that is older than the live tail, so that the first request for it is a miss.
    pub key: PartKey,
    pub bytes: Bytes,
}

impl Fixture {
    pub async fn start(
        origin_count: usize,
        part_length: usize,
        disk: Option<Arc<DiskCache>>,
    ) -> Self {
        let bytes: Bytes = (0..part_length).map(|index| (index % 251) as u8).collect();
        let origins: Vec<_> = (0..origin_count).map(|_| ScriptedUpstream::new()).collect();
        let mut keys = Vec::new();
        for origin in &origins {
            origin.create_stream("final", build_definition(1));
            keys.push(origin.publish_next_part("final", "v0", bytes.clone()));
            for index in 1..30 {
                origin.publish_next_part("final", "v0", format!("part {index}").into());
            }
        }
        let options = RelayOptions {
            disk: disk.clone().map(|disk| disk as _),
            ..build_relay_options(RelayRole::Shield, &origins)
        };
        let (relay, _) = Relay::start(options);
        wait_until("the shield is warm", || relay.get_state().is_warm).await;
        let shutdown = CancellationToken::new();
        let server = Server::new(Shield::new(relay.clone(), disk, None), shutdown.clone());
        Self {
            origins,
            relay,
            server,
            shutdown,
            key: keys[0],
            bytes,
        }
    }

    /// Starts a second shield, which reaches this one, and the origins if `has_origin`.
    pub async fn start_peer(&self, has_origin: bool) -> Relay {
        let mut options = build_relay_options(RelayRole::Shield, &self.origins);
        options.upstreams.push(UpstreamSpec {
            name: "peer".into(),
            is_peer: true,
            ..options.upstreams[0].clone()
        });
        let (connect_origin, server) = (options.connector, self.server.clone());
        options.connector = Arc::new(move |name| {
            let result = match &*name {
                "peer" => Ok(connect_in_memory(
                    &server,
                    CallerRole::Shield,
                    CancellationToken::new(),
                )),
                _ if has_origin => return connect_origin(name),
                _ => Err(std::io::ErrorKind::ConnectionRefused.into()),
            };
            Box::pin(std::future::ready(result))
        });
        let (relay, _) = Relay::start(options);
        wait_until("the peer is warm", || relay.get_state().is_warm).await;
        relay
    }

    pub async fn connect_edge(&self) -> Connection {
        let transport = connect_in_memory(&self.server, CallerRole::Edge, CancellationToken::new());
        open_connection(transport).await
    }

    /// Requests `self.key` on a new connection.
    pub async fn open_response(&self) -> PartResponse {
        fetch_part(&self.connect_edge().await, self.key, Priority::Live)
            .await
            .unwrap()
    }

    pub fn count_origin_fetches(&self) -> usize {
        self.origins
            .iter()
            .map(|origin| origin.count_fetches(self.key))
            .sum()
    }
}

pub async fn open_connection(transport: Box<dyn Transport>) -> Connection {
    let (connection, driver) = Connection::perform_handshake(transport).await.unwrap();
    tokio::spawn(driver);
    connection
}

pub async fn fetch_part(
    connection: &Connection,
    key: PartKey,
    priority: Priority,
) -> Result<PartResponse, FetchError> {
    connection
        .fetch_part(FetchRequest::new(key, priority))
        .await
        .unwrap()
}

/// Returns the remaining bytes, or `None` if the body does not end cleanly.
pub async fn read_body(response: PartResponse) -> Option<Bytes> {
    Some(
        response
            .chunks
            .try_collect::<Vec<_>>()
            .await
            .ok()?
            .concat()
            .into(),
    )
}

pub async fn read_chunk(response: &mut PartResponse) -> Bytes {
    response.chunks.try_next().await.unwrap().unwrap()
}
