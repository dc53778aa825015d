//! Terminates the mutual TLS between two nodes, and records their fetches without changing a byte.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::Arc,
};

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
    fetches: HashMap<u32, Fetch>,
    traffic: Traffic,
}

/// An open request. Each of its parts is recorded as one transfer.
struct Fetch {
    /// That of the first unfinished part. Its `end_us` is the time of the latest body byte.
    transfer: Transfer,
    /// The number of unfinished parts.
    part_count: usize,
    /// The body bytes of each of those, once the response has listed them.
    lengths: VecDeque<u64>,
    offset: u64,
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
            fetches: HashMap::new(),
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
        let find_number = |name| find_parameter(fetch, name)?.parse::<u64>().ok();
        let offset = find_number("offset").unwrap_or(0);
        let transfer = Transfer {
            client: self.traffic.client.clone(),
            server: self.traffic.server.clone(),
            part,
            priority,
            is_resumed: offset > 0,
            connection_us: self.traffic.start_us,
            arrival_us: get_unix_time_us(),
            ..Transfer::default()
        };
        let fetch = Fetch {
            transfer,
            part_count: find_number("count").unwrap_or(1) as usize,
            lengths: VecDeque::new(),
            offset,
        };
        self.fetches.insert(stream_id, fetch);
        Ok(())
    }

    fn handle_response(&mut self, stream_id: u32, headers: &[(Vec<u8>, Vec<u8>)]) {
        let Some(fetch) = self.fetches.get_mut(&stream_id) else {
            return;
        };
        let parse_number = |name| find_header(headers, name)?.parse::<u16>().ok();
        fetch.transfer.status = fetch.transfer.status.or(parse_number(":status"));
        fetch.transfer.has_retry_after |= parse_number("retry-after").is_some();
        if let Some(parts) = find_header(headers, "livetier-parts") {
            let parse_length = |part: &str| part.split(':').next()?.parse::<u64>().ok();
            let lengths = parts.split(',').filter_map(parse_length);
            fetch.lengths = (lengths
                .map(|length| length.saturating_sub(std::mem::take(&mut fetch.offset))))
            .collect();
            fetch.part_count = fetch.lengths.len();
        }
    }

    fn handle_data(&mut self, stream_id: u32, length: u64) {
        let fetch = self.fetches.get_mut(&stream_id);
        let Some(fetch) = fetch.filter(|fetch| matches!(fetch.transfer.status, Some(200..300)))
        else {
            return;
        };
        let transfer = &mut fetch.transfer;
        record_progress(transfer);
        transfer.first_byte_us.get_or_insert(transfer.end_us);
        transfer.byte_count += length;
        self.traffic.media_bytes += length;
        // The last part ends with its stream.
        while fetch.lengths.len() > 1 && fetch.transfer.byte_count >= fetch.lengths[0] {
            let byte_count = fetch.lengths.pop_front().unwrap_or_default();
            fetch.finish_part(byte_count, TransferOutcome::Complete, &self.recorder);
        }
    }

    fn finish_transfer(&mut self, stream_id: u32, outcome: TransferOutcome) {
        if let Some(mut fetch) = self.fetches.remove(&stream_id) {
            record_progress(&mut fetch.transfer);
            while fetch.part_count > 0 {
                fetch.finish_part(fetch.transfer.byte_count, outcome, &self.recorder);
            }
        }
    }

    fn finish_all(&mut self, outcome: TransferOutcome) {
        for stream_id in Vec::from_iter(self.fetches.keys().copied()) {
            self.finish_transfer(stream_id, outcome);
        }
    }
}

impl Fetch {
    /// Records the first unfinished part with `byte_count` of the bytes that are not recorded yet.
    fn finish_part(&mut self, byte_count: u64, outcome: TransferOutcome, recorder: &Recorder) {
        let transfer = &mut self.transfer;
        recorder.record(Observation::Transfer(Transfer {
            byte_count,
            outcome,
            ..transfer.clone()
        }));
        transfer.part.index += 1;
        transfer.byte_count -= byte_count;
        if transfer.first_byte_us.is_some() {
            transfer.preceded_until_us = transfer.end_us;
        }
        transfer.first_byte_us = (transfer.byte_count > 0).then_some(transfer.end_us);
        (transfer.is_resumed, transfer.longest_pause_us) = (false, 0);
        self.part_count -= 1;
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

fn find_parameter<'a>(target: &'a str, name: &str) -> Option<&'a str> {
    let mut pairs = target.split(['?', '&']);
    pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

/// Parses `EPOCH/TRACK/INDEX?priority=PRIORITY`.
fn parse_fetch(text: &str) -> Option<(PartId, Priority)> {
    let (path, _) = text.split_once('?').unwrap_or((text, ""));
    let [epoch, track, index] = path.split('/').collect::<Vec<_>>()[..] else {
        return None;
    };
    let priority = match find_parameter(text, "priority") {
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
