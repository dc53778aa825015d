//! The reply to `GET /v1/status` on the admin listener, which `livetier status` and the dashboard
//! display. Counters are totals since the process started.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A node's report about itself. A role fills in the fields that apply to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub name: String,
    pub version: String,
    pub pid: u32,
    pub ready: bool,
    /// The node's files are invalid, so it uses an earlier configuration or certificate.
    pub has_reload_failed: bool,
    /// Equal on nodes that accept the same tokens and protect the same streams.
    pub access_checksum: String,
    /// The admin URLs of the origins in the node's configuration, sorted and separated by spaces.
    pub origin_addresses: Option<String>,
    /// Equal on edges that accept the same playback tokens.
    pub playback_keys_checksum: Option<String>,
    pub uptime_ms: u64,
    /// The sequence number of the newest timeline record that the node has applied.
    pub sequence: Option<u64>,
    /// The time since the node was last confirmed to be at the live edge.
    pub lag_ms: Option<u64>,
    /// The names of the streams in the node's timeline.
    pub streams: Vec<String>,
    /// An origin's streams that have not ended.
    pub live_streams: Vec<LiveStreamStatus>,
    /// The viewers that an edge is serving now.
    pub viewers: Option<u64>,
    /// An edge's figures for each stream that it has served, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub stream_figures: BTreeMap<String, StreamFigures>,
    /// The viewers at which an edge refuses new ones. It is absent while the edge is too idle to tell.
    pub viewer_limit: Option<u64>,
    /// The connections that an edge has admitted and then shed, since it started.
    pub shed_viewers: Option<u64>,
    /// The share of time in which an edge's busiest thread works or waits for the link.
    pub utilization_percent: Option<u32>,
    /// Requests from viewers, downstream nodes or publishers.
    pub requests: u64,
    /// Requests and connections refused because of overload.
    pub shed_requests: u64,
    /// Bytes sent to viewers or downstream nodes.
    pub sent_bytes: u64,
    pub cache: Option<CacheStatus>,
    pub upstreams: Vec<UpstreamStatus>,
    /// The members of pools that report to a shield, each with its port offset.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub pool_members: BTreeMap<String, u16>,
    pub replication: Option<ReplicationStatus>,
    /// An origin's steering policy, as `GET /v1/steering` returns it.
    pub steering: Option<serde_json::Value>,
    pub encoders: Vec<EncoderStatus>,
    /// Conditions that need an operator, such as a full disk. One sentence each.
    pub warnings: Vec<String>,
    /// Limits of the host that the node works around, and that do not fail `status --check`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
}

/// The audience of one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StreamFigures {
    pub viewers: u64,
    pub sent_bytes: u64,
    /// The stalls that players have reported by CMCD.
    pub stalls: u64,
}

/// Whether a stream that has not ended advances.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LiveStreamStatus {
    pub name: String,
    /// The time since the last part, or else since the creation, by the origins' replicated clock.
    pub idle_ms: u64,
    /// The value of `idle_ms` from which the stream is overdue.
    pub max_idle_ms: u64,
    pub has_parts: bool,
    /// The gateways that are receiving the stream from an encoder, or forwarding it.
    pub gateway_count: u64,
}

impl LiveStreamStatus {
    /// Whether the stream has been idle for longer than a running encoder explains.
    pub fn is_overdue(&self) -> bool {
        self.idle_ms >= self.max_idle_ms
    }

    /// Whether the stream had parts, and is overdue. One may be created long before its encoder starts.
    pub fn has_stopped(&self) -> bool {
        self.has_parts && self.is_overdue()
    }
}

/// The part cache of a shield or an edge. Each lookup is a hit, a collapsed miss or a fill.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CacheStatus {
    /// Lookups that found the complete part.
    pub hits: u64,
    /// Lookups that joined a fill in progress.
    pub collapsed: u64,
    /// Lookups that started a fill.
    pub fills: u64,
    pub used_bytes: u64,
}

/// The link to one upstream node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct UpstreamStatus {
    pub name: String,
    pub healthy: bool,
    /// Whether the node follows this upstream now.
    pub active: bool,
    pub round_trip_ms: Option<f64>,
}

/// An origin's consensus and repair state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicationStatus {
    /// For example `leader`, `follower` or `catching_up`.
    pub state: String,
    pub leader: Option<String>,
    /// Whether the origin has recently completed a read through the leader.
    pub has_quorum: bool,
    /// Committed parts whose bytes this origin still has to copy from a peer.
    pub missing_parts: u64,
    pub repaired_parts: u64,
    pub stored_bytes: u64,
}

/// The encoder of one stream, as a gateway or an origin sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct EncoderStatus {
    pub stream: String,
    /// The time since the last accepted part.
    pub idle_ms: Option<u64>,
    /// The gateway has had no input for three target durations, and has no backlog.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_stopped: bool,
    /// The origins publish none of the gateway's running encoders.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_standby: bool,
    /// Parts that are spooled and not yet acknowledged.
    pub pending_parts: u64,
    /// The time since the arrival of the oldest of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pending_age_ms: Option<u64>,
    pub rejected_requests: u64,
    /// The cause of the latest rejection, until the encoder recovers.
    pub last_error: Option<String>,
    /// Errors have continued for 10 s, and the latest is less than 10 s old.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_lasting_errors: bool,
    /// A gateway's spool does not advance, or one track is silent while others continue.
    pub is_degraded: bool,
    /// `last_error` only reports that the origins were unavailable. The gateway has spooled the media.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_outage: bool,
}
