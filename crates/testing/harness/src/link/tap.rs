//! Terminates the mutual TLS between two nodes, and records their fetches without changing a byte.

use std::{collections::HashMap, io, sync::Arc};

use anyhow::{Context, Result};
use livetier_checker::observation::{
    Observation, PartId, Priority, Traffic, Transfer, TransferOutcome,
};
use livetier_node::{
    Config, NodeConfig, Role,
    tls::{Identity, NodeTls},
};
use livetier_synthetic::get_unix_time_us;
use tokio::net::TcpStream;
use tokio_rustls::{client, server};

use super::{
    Flow,
    frames::{FrameDecoder, StreamEvent},
};
use crate::Recorder;

const FETCH_PREFIX: &str = "/v1/parts/";

/// The keys with which taps impersonate nodes.
pub struct Keyring(HashMap<String, NodeTls>);

/// A tap in front of the `internal` listener of one origin or shield.
pub struct Tap {
    pub server: Identity,
    pub keyring: Arc<Keyring>,
    pub recorder: Recorder,
}

/// Follows the streams of one connection. Dropping it records those that are still open.
pub(super) struct Observer {
    recorder: Recorder,
    request_decoder: FrameDecoder,
    response_decoder: FrameDecoder,
    /// The `end_us` of an open transfer is the time of its latest body byte.
    transfers: HashMap<u32, Transfer>,
    traffic: Traffic,
}

impl Keyring {
    /// Reads the keys of `nodes`.
    pub fn load<'a>(
        config: &Config,
        nodes: impl Iterator<Item = &'a NodeConfig>,
    ) -> Result<Arc<Self>> {
        let keys = nodes.map(|node| Ok((node.name.clone(), NodeTls::load(config, node)?)));
        Ok(Arc::new(Self(keys.collect::<Result<_>>()?)))
    }

    fn find_keys(&self, name: &str) -> io::Result<&NodeTls> {
        self.0
            .get(name)
            .ok_or_else(|| io::Error::other(format!("the tap has no key of {name}")))
    }
}

impl Tap {
    /// Answers the client's handshake as the server, and then the server's as that client.
    pub(super) async fn intercept_connection(
        &self,
        client: TcpStream,
        server: TcpStream,
    ) -> io::Result<(
        server::TlsStream<TcpStream>,
        client::TlsStream<TcpStream>,
        Observer,
    )> {
        let server_keys = self.keyring.find_keys(&self.server.name)?;
        let (client, identity) = server_keys
            .accept_peer(client, &[Role::Origin, Role::Shield, Role::Edge])
            .await?;
        let observer = Observer::new(&identity.name, &self.server.name, self.recorder.clone());
        let server = self
            .keyring
            .find_keys(&identity.name)?
            .connect_peer(server, &self.server)
            .await?;
        Ok((client, server, observer))
    }
}

impl Observer {
    fn new(client: &str, server: &str, recorder: Recorder) -> Self {
        let (client, server) = (client.to_owned(), server.to_owned());
        Self {
            recorder,
            request_decoder: FrameDecoder::new(Flow::ToServer),
            response_decoder: FrameDecoder::new(Flow::ToClient),
            transfers: HashMap::new(),
            traffic: Traffic {
                client,
                server,
                start_us: get_unix_time_us(),
                ..Traffic::default()
            },
        }
    }

    /// Decodes the next bytes of `flow`. An empty slice means that their sender has closed.
    pub fn handle_bytes(&mut self, flow: Flow, bytes: &[u8]) {
        if bytes.is_empty() {
            return self.finish_all(get_reset_outcome(flow));
        }
        self.traffic.total_bytes += bytes.len() as u64;
        if let Err(error) = self.decode_bytes(flow, bytes) {
            let Traffic { client, server, .. } = &self.traffic;
            self.recorder
                .record_error(error.context(format!("cannot tap {client} to {server}")));
        }
    }

    fn decode_bytes(&mut self, flow: Flow, bytes: &[u8]) -> Result<()> {
        let decoder = match flow {
            Flow::ToServer => &mut self.request_decoder,
            Flow::ToClient => &mut self.response_decoder,
        };
        for (stream_id, event) in decoder.decode_bytes(bytes)? {
            match (flow, event) {
                (_, StreamEvent::Reset) => self.finish_transfer(stream_id, get_reset_outcome(flow)),
                (Flow::ToServer, StreamEvent::Headers(headers)) => {
                    self.handle_request(stream_id, &headers)?
                }
                (Flow::ToServer, _) => {}
                (Flow::ToClient, StreamEvent::Headers(headers)) => {
                    self.handle_response(stream_id, &headers)
                }
                (Flow::ToClient, StreamEvent::Data { length }) => {
                    self.handle_data(stream_id, length as u64)
                }
                (Flow::ToClient, StreamEvent::End) => {
                    self.finish_transfer(stream_id, TransferOutcome::Complete)
                }
            }
        }
        Ok(())
    }

    fn handle_request(&mut self, stream_id: u32, headers: &[(Vec<u8>, Vec<u8>)]) -> Result<()> {
        let path = find_header(headers, ":path").unwrap_or_default();
        let Some(fetch) = path.strip_prefix(FETCH_PREFIX) else {
            self.traffic.control_requests += 1;
            return Ok(());
        };
        let (part, priority) =
            parse_fetch(fetch).with_context(|| format!("invalid fetch path {path:?}"))?;
        let transfer = Transfer {
            client: self.traffic.client.clone(),
            server: self.traffic.server.clone(),
            part,
            priority,
            is_resumed: fetch
                .split(['?', '&'])
                .any(|pair| pair.starts_with("offset=") && pair != "offset=0"),
            connection_us: self.traffic.start_us,
            arrival_us: get_unix_time_us(),
            ..Transfer::default()
        };
        self.transfers.insert(stream_id, transfer);
        Ok(())
    }

    fn handle_response(&mut self, stream_id: u32, headers: &[(Vec<u8>, Vec<u8>)]) {
        let Some(transfer) = self.transfers.get_mut(&stream_id) else {
            return;
        };
        let parse_number = |name| find_header(headers, name)?.parse::<u16>().ok();
        transfer.status = transfer.status.or(parse_number(":status"));
        transfer.has_retry_after |= parse_number("retry-after").is_some();
    }

    fn handle_data(&mut self, stream_id: u32, length: u64) {
        let transfer = self.transfers.get_mut(&stream_id);
        let Some(transfer) = transfer.filter(|transfer| matches!(transfer.status, Some(200..300)))
        else {
            return;
        };
        record_progress(transfer);
        transfer.first_byte_us.get_or_insert(transfer.end_us);
        transfer.byte_count += length;
        self.traffic.media_bytes += length;
    }

    fn finish_transfer(&mut self, stream_id: u32, outcome: TransferOutcome) {
        if let Some(mut transfer) = self.transfers.remove(&stream_id) {
            record_progress(&mut transfer);
            self.recorder.record(Observation::Transfer(Transfer {
                outcome,
                ..transfer
            }));
        }
    }

    fn finish_all(&mut self, outcome: TransferOutcome) {
        for stream_id in Vec::from_iter(self.transfers.keys().copied()) {
            self.finish_transfer(stream_id, outcome);
        }
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        self.finish_all(TransferOutcome::Interrupted);
        self.traffic.end_us = get_unix_time_us();
        self.recorder
            .record(Observation::Traffic(std::mem::take(&mut self.traffic)));
    }
}

fn record_progress(transfer: &mut Transfer) {
    let now_us = get_unix_time_us();
    if transfer.first_byte_us.is_some() {
        let pause_us = now_us.saturating_sub(transfer.end_us);
        transfer.longest_pause_us = transfer.longest_pause_us.max(pause_us);
    }
    transfer.end_us = now_us;
}

fn get_reset_outcome(flow: Flow) -> TransferOutcome {
    match flow {
        Flow::ToServer => TransferOutcome::ClientReset,
        Flow::ToClient => TransferOutcome::ServerReset,
    }
}

fn find_header<'a>(headers: &'a [(Vec<u8>, Vec<u8>)], name: &str) -> Option<&'a str> {
    let (_, value) = headers.iter().find(|(other, _)| other == name.as_bytes())?;
    str::from_utf8(value).ok()
}

/// Parses `EPOCH/TRACK/INDEX?priority=PRIORITY`.
fn parse_fetch(text: &str) -> Option<(PartId, Priority)> {
    let (path, query) = text.split_once('?').unwrap_or((text, ""));
    let [epoch, track, index] = path.split('/').collect::<Vec<_>>()[..] else {
        return None;
    };
    let priority = match query
        .split('&')
        .find_map(|pair| pair.strip_prefix("priority="))
    {
        None | Some("live") => Priority::Live,
        Some("join") => Priority::Join,
        Some(_) => Priority::Rewind,
    };
    Some((
        PartId {
            epoch: epoch.to_owned(),
            track: track.parse().ok()?,
            index: index.parse().ok()?,
        },
        priority,
    ))
}
