//! The inputs and outputs of the engine.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use livetier_timeline::{Epoch, PartKey, Segment, TrackId};
use livetier_wire::{
    FeedMessage, FeedRequest, FetchError, FetchRequest, HistoryRequest, LoadReport, PartHeader,
    Priority, Probe, ProbeAnswer,
};

use crate::{Event, Fill, Requester};

/// The connections to one upstream over which live parts are spread. Where jitter exceeds the
/// propagation delay, BBR keeps a window that carries only about 20 Mbit/s.
pub(crate) const LIVE_CONNECTION_COUNT: usize = 4;

/// Returns the index of the connection for the live parts of `track`.
pub(crate) fn select_live_connection(track: TrackId) -> usize {
    usize::from(track.0) % LIVE_CONNECTION_COUNT
}

/// The tier in which a relay runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayRole {
    Shield,
    Edge,
}

/// One configured upstream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpstreamSpec {
    pub name: Arc<str>,
    pub region: Arc<str>,
    /// A change closes the connections, because they lead to a replaced machine.
    pub address: Option<String>,
    /// Another shield, seen from a shield. Every other upstream is a *parent*.
    pub is_peer: bool,
    /// In another region.
    pub is_remote: bool,
}

/// Identifies an upstream for as long as it is configured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UpstreamId(pub(super) u32);

/// Identifies one fetch of one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId {
    pub(super) key: PartKey,
    pub(super) serial: u64,
}

impl AttemptId {
    /// Returns the attempt that is `part_count` parts later in the same request.
    pub fn skip_parts(self, part_count: u16) -> Self {
        Self {
            key: PartKey {
                index: self.key.index + u64::from(part_count),
                ..self.key
            },
            serial: self.serial + u64::from(part_count),
        }
    }
}

/// Something that happened outside the engine.
#[derive(Debug)]
pub enum Input {
    /// All upstreams, in the order of preference.
    UpstreamsChanged(Vec<UpstreamSpec>),
    /// New connections replace any earlier ones.
    Connected(UpstreamId),
    Disconnected(UpstreamId),
    /// Whether one of the upstream's connections for media has stopped delivering bytes.
    MediaSilenceChanged(UpstreamId, bool),
    /// The connection for live parts has read this many further bytes, those of cancelled fetches included.
    LiveBytesRead(UpstreamId, u64),
    FeedReceived(UpstreamId, FeedMessage),
    ProbeAnswered(UpstreamId, ProbeAnswer),
    /// The page is empty if the request failed.
    HistoryReceived(HistoryRequest, Vec<Segment>),
    /// Some bytes of a page have arrived.
    HistoryProgressed(UpstreamId),
    ChunkReceived(AttemptId, PartHeader, Bytes),
    /// The fetch ended before its last byte. `None` is a reset or a lost connection.
    FetchFailed(AttemptId, Option<FetchError>),
    /// The verified bytes, if the disk has them.
    DiskRead(PartKey, PartHeader, Option<Bytes>),
    /// The parts are in the order of their keys.
    PartsRequested {
        fills: Vec<Arc<Fill>>,
        priority: Priority,
        requester: Requester,
    },
    /// A viewer has requested a file of the stream.
    StreamRequested(Epoch),
    /// A downstream node waits for the history of the track.
    HistoryRequested(Epoch, TrackId),
    ProbeRequested,
    LoadReported(LoadReport),
    CacheEvicted,
}

/// Something that the engine's driver must do.
#[derive(Debug)]
pub enum Action {
    /// Connect after the delay, and reconnect after each failure.
    AddUpstream(UpstreamId, Arc<str>, Duration),
    RemoveUpstream(UpstreamId),
    /// While set, try to replace the silent connections with new ones.
    SetReconnecting(UpstreamId, bool),
    /// The upstream answers probes, but its live parts come too late for viewers.
    ReportLateMedia(UpstreamId),
    SendProbe(UpstreamId, Probe),
    /// Replaces any open feed of the upstream.
    OpenFeed(UpstreamId, FeedRequest),
    CloseFeed(UpstreamId),
    FetchHistory(UpstreamId, HistoryRequest),
    /// Ends the fetches of the page from all upstreams.
    CloseHistoryFetches(HistoryRequest),
    /// Starts one attempt for each part of the request: see [`AttemptId::skip_parts`].
    StartFetch(AttemptId, UpstreamId, FetchRequest),
    /// Follows every attempt once, also after it has ended. A request ends with its last attempt.
    CloseFetch(AttemptId),
    ReadDisk(PartKey, PartHeader, Priority),
    WriteDisk(PartHeader, Bytes),
    Emit(Event),
}
