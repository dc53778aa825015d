//! The messages between replicas. They may be lost, delayed, repeated and reordered.

use std::time::Duration;

use bytes::Bytes;
use livetier_encoding::protocol::VERSION_3;
use serde::{Deserialize, Serialize};

use crate::{Entry, LogId, history::HistorySummary, position::Lineage};

/// The largest encoded [`Envelope`] that the transport must deliver.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// The largest payload of an entry. An entry that fits no message would block all later ones. The
/// remainder of a message holds smaller entries and the sender's branches.
pub const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES - (2 << 20);

/// One of the three replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaId {
    First,
    Second,
    Third,
}

impl ReplicaId {
    /// All replicas, in the order of [`Self::index`].
    pub const ALL: [Self; 3] = [Self::First, Self::Second, Self::Third];

    /// 0, 1 or 2.
    pub fn index(self) -> usize {
        self as usize
    }

    /// The other two replicas.
    pub fn peers(self) -> [Self; 2] {
        [1, 2].map(|offset| Self::ALL[(self.index() + offset) % 3])
    }

    /// Returns the replica that is neither this one nor `peer`.
    pub(crate) fn get_third(self, peer: Self) -> Self {
        Self::ALL[(6 - self.index() - peer.index()) % 3]
    }
}

/// A message with its sender and its final recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) from: ReplicaId,
    pub(crate) to: ReplicaId,
    /// The identity of the sender's cluster, unless it has applied no entry that states it.
    pub(crate) cluster: Option<u64>,
    /// Identifies the sender's process.
    pub(crate) process_id: u64,
    /// The default while the sender is recovering and has announced none.
    pub(crate) lineage: Lineage,
    pub(crate) history: HistorySummary,
    /// The sender's term.
    pub(crate) term: u64,
    /// The highest protocol version of the sender. A replica of version 3 omits it, also when it forwards.
    #[serde(default = "get_unstated_version")]
    pub(crate) version: u16,
    pub(crate) message: Message,
}

fn get_unstated_version() -> u16 {
    VERSION_3
}

/// A `process_id` is that of the replica that asked. It keeps a reply to an earlier process, which
/// may have had another log, from counting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Asks which process receives the messages for a replica.
    IdentityRequest,
    IdentityResponse {
        process_id: u64,
    },
    Ping {
        sent_at: Duration,
    },
    Pong(Pong),
    RecoveryRequest,
    RecoveryResponse {
        process_id: u64,
        lineages: [Lineage; 3],
        /// The sender has not forgotten any lineage that it has reported before.
        is_complete: bool,
        log: LogSummary,
    },
    PreVoteRequest {
        last: LogId,
    },
    PreVoteGranted,
    VoteRequest {
        process_id: u64,
        last: LogId,
    },
    VoteResponse {
        process_id: u64,
        is_granted: bool,
    },
    /// The leader has stepped down, so the followers need not wait for their timeout.
    Resignation,
    /// The leader has stepped down in favour of the recipient, which campaigns without a pre-vote.
    Handover,
    Append(Append),
    AppendAccepted(Acceptance),
    AppendRejected {
        attempt: u64,
        next_index: u64,
    },
    Proposal(Bytes),
    /// Needs protocol version 4.
    Proposals(Vec<Bytes>),
    ReadRequest {
        process_id: u64,
        read_id: u64,
    },
    ReadResponse {
        process_id: u64,
        read_id: u64,
        commit_index: u64,
    },
}

/// The answer to a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pong {
    /// `sent_at` is a time on the clock of this process.
    pub process_id: u64,
    pub sent_at: Duration,
    /// The latest lineage of the recipient that the sender knows.
    pub lineage: Lineage,
    pub sync_time: Duration,
    /// The sender's round trip to the third replica, if it could lead with that one.
    pub alternative_round_trip: Option<Duration>,
    pub placement: PlacementReport,
}

/// What a leader needs to know about a peer to choose a successor.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PlacementReport {
    /// A decaying count of the uploads that the sender has received from clients.
    pub upload_weight: u32,
    pub can_lead: bool,
    /// The sender's median round trip to the third replica, if that link is up.
    pub third_round_trip: Option<Duration>,
}

/// What a recovering replica needs to know about a log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// 0 only on a replica that has no state at all.
    pub term: u64,
    pub last: LogId,
    /// The last entry that an earlier process had synced, if the disk has lost it since.
    pub lost: Option<LogId>,
    /// The last entry that an earlier process knew to be committed, if the disk may have lost it.
    pub lost_commit: Option<LogId>,
    /// Another program has written the disk's files, and `term` does not account for that yet.
    pub is_copy: bool,
    /// The disk has data, but no entry of its log can be read.
    #[serde(default)]
    pub is_unreadable: bool,
    pub proof: ProofState,
}

/// Whether a replica is known to hold every entry that it has confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ProofState {
    #[default]
    Unproven,
    /// The disk reaches its position, which no peer has confirmed yet.
    Pending,
    Proven,
}

/// Entries from the leader. Without entries it is a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    /// Counts the rejections that the leader has acted on, so that it can ignore outdated ones.
    pub attempt: u64,
    /// The last entry that the leader has compacted. A follower without it needs a snapshot.
    pub base: LogId,
    pub last_index: u64,
    pub previous: LogId,
    pub entries: Vec<Entry>,
    pub commit_index: u64,
    /// An entry of this term that the leader has synced, or 0. A follower that syncs it too
    /// completes a quorum.
    pub synced_index: u64,
    /// A follower of protocol version 3 commits up to this index on its own stored quorum index. Only
    /// a leader of that version sets it.
    pub early_commit_index: u64,
    /// The leader's latest read.
    pub read_id: u64,
}

/// A follower's state relative to the leader of the current term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Acceptance {
    /// The follower's log equals the leader's up to this index.
    pub received_index: u64,
    /// The part of that prefix that is on stable storage.
    pub durable_index: u64,
    /// The part of that prefix that the follower's stored quorum index covers.
    pub quorum_index: u64,
    pub read_id: u64,
    /// The `early_commit_index` of the first append that had `read_id`, for a leader of protocol version 3.
    pub read_index: u64,
}
