//! What a relay tells its owner.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_timeline::{Epoch, Record, TrackId};
use livetier_wire::{Cursor, LoadEntry};

/// A change, in the order in which it happened. The relay's state may already be further on when
/// the event is received.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A tail replaced the timeline: at start-up, after a long outage, or because the origins are
    /// a new cluster. History is loaded again. Within one cluster the sequence never decreases.
    TimelineReplaced { cursor: Cursor },
    /// An edge has loaded or unloaded the stream. A loaded one may be listed up to its last record.
    StreamReplaced { epoch: Epoch },
    /// The timeline advanced to `last_sequence` by `records`, and by those that are local to unloaded streams.
    RecordsApplied {
        last_sequence: u64,
        records: Vec<Record>,
    },
    /// [`crate::Shared::get_held_end`] of the track rose to `end`.
    HeldEndAdvanced {
        epoch: Epoch,
        track: TrackId,
        end: u64,
    },
    /// A track for whose history a request waits may have gained some, and still lacks more.
    HistoryExtended { epoch: Epoch },
    /// The track has no missing history any more.
    HistoryLoaded { epoch: Epoch, track: TrackId },
    /// A probe was answered and its records are applied. `sent_at` never decreases.
    Confirmed(Confirmation),
}

/// Every record that was committed before `sent_at` is within `cursor`, and is applied here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// When this node sent the probe.
    pub sent_at: Instant,
    pub cursor: Cursor,
}

/// Whether probes reach a quorum of origins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PathState {
    Available,
    /// A majority of the origins reaches no leader, so no other node can have a newer record.
    NoLeaderAtMajority,
    /// Origins answer, but none reaches a leader.
    NoLeader,
    #[default]
    NoPath,
}

/// The result of the probes on a set of upstreams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Freshness {
    pub path: PathState,
    /// The confirmation with the newest `sent_at`.
    pub confirmation: Option<Confirmation>,
}

/// The current summary of a relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayState {
    /// Over all upstreams.
    pub freshness: Freshness,
    /// Without peer shields. A shield answers its peers from this, which limits a relay to one hop.
    pub direct_freshness: Freshness,
    /// The timeline was confirmed and the live tail of every track was held or could not be fetched.
    /// It stays set.
    pub is_warm: bool,
    /// Every connected upstream has a silent connection for media, which could not be replaced yet.
    pub is_media_silent: bool,
    /// The propagation delay to the best upstream and back.
    pub upstream_round_trip: Duration,
}

/// The newest load reports of the edges in this edge's region, this edge included.
#[derive(Clone, Debug)]
pub struct LoadTable {
    /// When a shield last confirmed `entries`.
    pub received_at: Instant,
    pub entries: Arc<[LoadEntry]>,
}

impl Freshness {
    /// Returns the confirmed cursor if its probe was sent after `instant`.
    pub fn get_cursor_after(&self, instant: Instant) -> Option<Cursor> {
        let confirmation = self.confirmation?;
        (confirmation.sent_at > instant).then_some(confirmation.cursor)
    }
}
