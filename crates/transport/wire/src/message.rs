//! The messages of feeds, probes and history requests.

use std::collections::BTreeSet;

use livetier_timeline::{Checksum, Epoch, PartKey, PartLookup, Record, Stream, Timeline, TrackId};
use serde::{Deserialize, Serialize};

use crate::{LoadReport, LoadUpdate};

/// A random number chosen when the origins form a cluster, and again when they may have lost
/// records. Sequences of different clusters are unrelated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// A prefix of one cluster's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub cluster: ClusterId,
    /// The sequence of the last record of the prefix.
    pub sequence: u64,
}

/// The records that a cache has applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppliedPrefix {
    pub cursor: Cursor,
    /// Tells the prefix from one of the same length that was committed after a restore.
    pub newest_part: Option<(PartKey, Checksum)>,
    /// No probe of the cache has succeeded since its start, so it may have these records from a
    /// restored origin. They can then show a loss, but not that there was none.
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub is_unconfirmed: bool,
}

impl AppliedPrefix {
    /// Whether `timeline`, which has every record up to `committed`, lacks some of these records.
    pub fn has_lost_records(&self, committed: Cursor, timeline: &Timeline) -> bool {
        let is_lost = |(key, checksum)| match timeline.find_part(key) {
            Some(PartLookup::Found { part, .. }) => part.checksum != checksum,
            lookup => lookup == Some(PartLookup::Future),
        };
        let Cursor { cluster, sequence } = self.cursor;
        if cluster == committed.cluster {
            return committed.sequence < sequence || self.newest_part.is_some_and(is_lost);
        }
        if let Some(fork) = (timeline.forks().iter()).find(|fork| fork.cluster == cluster.0) {
            return fork.sequence < sequence || self.newest_part.is_some_and(is_lost);
        }
        // The records are of an abandoned branch, or from before a renewal, which ends their epochs.
        let is_live = |key: PartKey| {
            timeline
                .get_stream(key.epoch)
                .is_some_and(|stream| !stream.ended)
        };
        (self.newest_part).is_some_and(|part| is_live(part.0) && is_lost(part))
    }
}

/// The result of a probe: a prefix with every record that was committed before the probe arrived.
pub type Commit = Result<Cursor, ProbeError>;

/// The reason for which a source cannot tell what is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ProbeError {
    /// The origin reaches no leader. During an election every path gives this answer.
    #[error("the origin reaches no leader")]
    NoLeader,
    /// The shield reaches no origin.
    #[error("the shield reaches no origin")]
    NoPath,
    /// The origins have not committed the caller's records, as after a restore of their disks. They
    /// are about to become another cluster.
    #[error("the origins have lost records that the caller has applied")]
    LostRecords,
    /// A majority of the origins has told the shield [`Self::NoLeader`], so nothing is being committed.
    #[error("a majority of the origins has no leader")]
    NoLeaderAtMajority,
}

/// Opens a feed. Each field is a message of its own, and protocol version 3 has only the first.
#[derive(Clone, Debug, Default)]
pub struct FeedRequest {
    /// Without one, the feed begins with a tail.
    pub cursor: Option<Cursor>,
    /// Without one, the feed has all streams.
    pub subscription: Option<Subscription>,
}

/// The streams whose records an edge needs. If it has neither a cursor nor a stream, it gets the standby stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub streams: BTreeSet<Epoch>,
    /// Those of `streams` that the edge has not loaded.
    pub missing: BTreeSet<Epoch>,
    /// Those of `streams` that viewers request, which the source therefore prefetches.
    pub watched: BTreeSet<Epoch>,
    /// The edge has no path to a quorum, so a source that is behind it may not catch up. Such a source
    /// sends [`FeedMessage::EarlierStreams`].
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub accepts_earlier_streams: bool,
}

/// The records of a subscribed feed from `after` up to `end_sequence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Selection {
    pub after: Cursor,
    pub end_sequence: u64,
    /// All but those that are local to other streams, each with its sequence.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub records: Vec<(u64, Record)>,
    /// The tails of the subscription's missing streams, as of `end_sequence`. They are sent once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub streams: Vec<Stream>,
}

/// One message of a feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    /// The result of [`Timeline::to_tail`], for a follower whose cursor is outside the backlog.
    Tail {
        cluster: ClusterId,
        timeline: Box<Timeline>,
    },
    /// The records that directly follow `after`.
    Records { after: Cursor, records: Vec<Record> },
    /// Begins a feed with a subscription, and is repeated when `standby` changes. Tails load only `streams`.
    Subscribed {
        streams: BTreeSet<Epoch>,
        /// See [`crate::Demand::find_standby_stream`].
        standby: Option<Epoch>,
    },
    /// Takes the place of `Records` in a feed with a subscription.
    Selection(Selection),
    /// The tails of the subscription's missing streams, as of a sequence before the follower's cursor.
    EarlierStreams {
        cluster: ClusterId,
        streams: Vec<Stream>,
    },
}

/// Asks what is committed now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub id: u64,
    /// A viewer waits for the answer, so a shield does not defer it to its next periodic probe.
    pub urgent: bool,
    /// The caller's live parts are late, so the server pauses its other fetches until the next probe.
    #[serde(default)]
    pub pauses_rewinds: bool,
    /// What the caller, or a node behind it, has applied.
    pub applied: Option<AppliedPrefix>,
    #[serde(rename = "report", default, skip_serializing_if = "Option::is_none")]
    pub load: Option<LoadReport>,
}

/// The answer to the [`Probe`] with the same `id`. Answers can arrive in any order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeAnswer {
    pub id: u64,
    pub commit: Commit,
    /// The time between the probe's arrival and this answer. The remainder is the link's delay.
    pub held_us: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_update: Option<LoadUpdate>,
}

/// Asks for the segments of one track that end just before `before_msn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryRequest {
    /// That of the requester's timeline. Another may have other segments under the same numbers.
    pub cluster: ClusterId,
    pub epoch: Epoch,
    pub track: TrackId,
    pub before_msn: u64,
}
