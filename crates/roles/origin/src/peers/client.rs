//! The requests that an origin sends to one peer.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt;
use http::Method;
use livetier_consensus::{Envelope, HEARTBEAT_INTERVAL};
use livetier_encoding::{Blob, protocol::VERSION_3};
use livetier_timeline::{Checksum, MAX_PART_BYTES};
use parking_lot::Mutex;
use tokio::{
    sync::broadcast::{self, error::RecvError},
    time::{Instant, sleep, timeout},
};

use super::{
    CACHED_PARTS_PATH, MESSAGES_PATH, PART_BATCHES_PATH, PARTS_PATH, PROPOSALS_PATH, SNAPSHOT_PATH,
    connection::Connection, rotation::Rotation, transfer::encode_parts,
};
use crate::{
    host::Host,
    log::MAX_QUORUM_TIMEOUT,
    parts::{DelegatedProposal, StagedParts, WriteBudget, WritePermit},
};

/// Beyond this, the oldest unsent messages are dropped.
const MESSAGE_QUEUE_LENGTH: usize = 512;
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// Every 10 s, BBR limits a busy connection to four packets for 200 ms, to measure the round trip
/// without its own queue. The log's messages cause no queue, and a restart postpones that measurement.
const CONGESTION_RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// A slow peer is asked second for this long. Trying it first again costs one hedge delay.
const SLOW_PEER_DURATION: Duration = Duration::from_secs(10);

/// Which connection and which disk queue a read uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub(crate) enum Urgency {
    Live,
    Rewind,
    /// Repair.
    Bulk,
}

/// Separate connections keep heartbeats from queueing behind media, and viewers' media behind repair.
pub(crate) struct Peer {
    pub name: String,
    messages: broadcast::Sender<Bytes>,
    control: Box<dyn Connection>,
    live: Rotation,
    rewind: Box<dyn Connection>,
    bulk: Box<dyn Connection>,
    write_budget: WriteBudget,
    slow_until: Mutex<Option<Instant>>,
}

impl Peer {
    pub(super) fn new(name: String, host: &dyn Host) -> Self {
        Self {
            messages: broadcast::Sender::new(MESSAGE_QUEUE_LENGTH),
            control: host.open_connection(&name),
            live: Rotation::new([(); 2].map(|()| host.open_connection(&name))),
            rewind: host.open_connection(&name),
            bulk: host.open_connection(&name),
            write_budget: WriteBudget::default(),
            slow_until: Mutex::default(),
            name,
        }
    }

    /// Queues a consensus message. It is dropped if the peer is not connected.
    pub fn send_message(&self, envelope: &Envelope) {
        let encoded = livetier_encoding::encode(envelope);
        let length = (encoded.len() as u32).to_be_bytes();
        let _ = self.messages.send([&length, &encoded[..]].concat().into());
    }

    /// Waits until the peer is connected and has room for `staged`.
    pub async fn reserve_write(&self, staged: &StagedParts) -> WritePermit {
        self.live.get_first().wait_until_open().await;
        self.write_budget.reserve_write(staged).await
    }

    /// Returns when the peer has synced `staged`.
    pub async fn write_parts(
        &self,
        staged: StagedParts,
        _permit: WritePermit,
        is_distant: bool,
    ) -> io::Result<()> {
        let connection = self.live.select_connection(is_distant);
        let (prefix, body) = match connection.get_version() {
            VERSION_3 => (PARTS_PATH, livetier_encoding::encode(&staged.parts).into()),
            _ => (PART_BATCHES_PATH, encode_parts(&staged.parts)),
        };
        let path = format!(
            "{prefix}/{}?pinned_until_ms={}",
            staged.parts[0].0, staged.pinned_until_ms
        );
        drop(staged);
        let request = connection.send_request(Method::PUT, &path, body);
        timeout(MAX_QUORUM_TIMEOUT, request).await?.map(drop)
    }

    /// Like [`Self::write_parts`], but sends only the checksums. Fails if the peer lacks the bytes.
    pub async fn write_cached_parts(&self, staged: &StagedParts) -> io::Result<()> {
        let path = format!(
            "{CACHED_PARTS_PATH}?pinned_until_ms={}",
            staged.pinned_until_ms
        );
        let body = livetier_encoding::encode(&staged.list_checksums());
        let request = self.control.send_request(Method::PUT, &path, body.into());
        timeout(MAX_QUORUM_TIMEOUT, request).await?.map(drop)
    }

    /// Has the peer pass `proposal` to its log once it has synced the parts.
    pub async fn delegate_proposal(&self, proposal: &DelegatedProposal) -> io::Result<()> {
        let body = livetier_encoding::encode(proposal);
        let request = self
            .control
            .send_request(Method::PUT, PROPOSALS_PATH, body.into());
        timeout(MAX_QUORUM_TIMEOUT, request).await?.map(drop)
    }

    /// The caller must verify the bytes. A peer without them gives [`io::ErrorKind::NotFound`].
    pub async fn fetch_part(&self, checksum: Checksum, urgency: Urgency) -> io::Result<Bytes> {
        let connection = match urgency {
            Urgency::Live => self.live.get_first(),
            Urgency::Rewind => &*self.rewind,
            Urgency::Bulk => &*self.bulk,
        };
        let path = format!("{PARTS_PATH}/{checksum}?urgency={urgency:?}");
        timeout(
            FETCH_TIMEOUT,
            connection.send_request(Method::GET, &path, Body::empty()),
        )
        .await?
    }

    /// Records that the other peer has returned a part sooner, although it was asked later.
    pub fn mark_slow(&self) {
        *self.slow_until.lock() = Some(Instant::now() + SLOW_PEER_DURATION);
    }

    pub fn is_slow(&self) -> bool {
        *self.slow_until.lock() > Some(Instant::now())
    }

    /// A snapshot can have any size, so the timeout applies to each chunk.
    /// The peer omits the bytes of `known_pages`.
    pub async fn fetch_snapshot(&self, known_pages: &[Arc<Blob>]) -> io::Result<Vec<u8>> {
        let ids = known_pages.iter().flat_map(|page| page.id);
        let ids = Vec::from_iter(ids.take(MAX_PART_BYTES as usize));
        let request = self
            .bulk
            .open_response(Method::GET, SNAPSHOT_PATH, ids.into());
        let mut chunks = timeout(FETCH_TIMEOUT, request).await??.into_data_stream();
        let mut encoded = Vec::new();
        while let Some(chunk) = timeout(FETCH_TIMEOUT, chunks.next()).await? {
            encoded.extend_from_slice(&chunk.map_err(io::Error::other)?);
        }
        Ok(encoded)
    }

    pub fn get_connection_error(&self) -> Option<String> {
        self.control.get_error()
    }

    pub(super) async fn stream_messages(&self) {
        let keep_window = async {
            loop {
                sleep(CONGESTION_RESTART_INTERVAL).await;
                self.control.restart_congestion_control();
            }
        };
        tokio::join!(self.send_queued_messages(), keep_window);
    }

    async fn send_queued_messages(&self) {
        loop {
            self.control.wait_until_open().await;
            let frames = futures::stream::unfold(self.messages.subscribe(), receive_frame);
            let _ = self
                .control
                .send_request(Method::POST, MESSAGES_PATH, Body::from_stream(frames))
                .await;
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}

async fn receive_frame(
    mut receiver: broadcast::Receiver<Bytes>,
) -> Option<(Result<Bytes, Infallible>, broadcast::Receiver<Bytes>)> {
    loop {
        match receiver.recv().await {
            Ok(frame) => return Some((Ok(frame), receiver)),
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return None,
        }
    }
}
