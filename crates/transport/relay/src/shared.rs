//! The state that the engine writes and that any thread reads.
//!
//! The lock order is `timeline`, `cache`, then a fill or `detached_pages`.

pub(crate) mod detached_pages;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use bytes::Bytes;
use livetier_timeline::{Epoch, PartKey, PartLookup, Segment, Timeline, TrackId};
use livetier_wire::{AppliedPrefix, Backlog, ClusterId, Cursor, Priority};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use self::detached_pages::DetachedPages;
use crate::{
    Fill,
    cache::Cache,
    engine::{Input, RelayRole},
    metrics::Metrics,
};

/// A relay's timeline and cache.
pub struct Shared {
    pub(crate) role: RelayRole,
    pub(crate) timeline: RwLock<Option<(ClusterId, Timeline)>>,
    /// The last part that a record has added. It is written under the lock of `timeline`.
    pub(crate) newest_key: Mutex<Option<PartKey>>,
    /// With the cluster that lacks it.
    lost_prefix: Mutex<Option<(ClusterId, AppliedPrefix)>>,
    /// See [`Self::record_caller_prefix`].
    caller_prefix: Mutex<Option<AppliedPrefix>>,
    /// The timeline has included the cursor of a probe's answer since the start.
    pub(crate) is_confirmed: AtomicBool,
    pub(crate) backlog: Backlog,
    pub(crate) cache: Mutex<Cache>,
    pub(crate) detached_pages: Mutex<DetachedPages>,
    pub(crate) metrics: Metrics,
    /// Notified after each page of history.
    pub(crate) history_changes: Notify,
}

/// On whose behalf a part is requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requester {
    /// A viewer, an edge, a peer without an origin, or this node's prefetch.
    Downstream,
    /// A peer shield. Its request is never passed to another peer, so fetches form no cycle.
    Peer,
}

impl Shared {
    /// Creates the state of a node without a timeline, whose cache holds up to `cache_bytes`.
    pub fn new(role: RelayRole, cache_bytes: u64) -> Self {
        let metrics = Metrics::default();
        Self {
            role,
            timeline: RwLock::default(),
            newest_key: Mutex::default(),
            lost_prefix: Mutex::default(),
            caller_prefix: Mutex::default(),
            is_confirmed: AtomicBool::default(),
            backlog: Backlog::default(),
            cache: Mutex::new(Cache::new(cache_bytes, metrics.clone())),
            detached_pages: Mutex::default(),
            metrics,
            history_changes: Notify::new(),
        }
    }

    /// Calls `read` under the timeline's read lock, which delays new records, so keep it short and
    /// do not nest it. The other methods may be called inside, except those that open fills.
    /// `None` before the first tail.
    pub fn read_timeline<T>(&self, read: impl FnOnce(ClusterId, &Timeline) -> T) -> Option<T> {
        let guard = self.timeline.read();
        guard
            .as_ref()
            .map(|(cluster, timeline)| read(*cluster, timeline))
    }

    /// Has this node's probes tell the origins of `applied`, which a caller has and `cluster` lacks.
    pub fn report_lost_records(&self, cluster: ClusterId, applied: AppliedPrefix) {
        *self.lost_prefix.lock() = Some((cluster, applied));
    }

    /// Until this node is confirmed itself, its probes state the longest confirmed prefix of a caller.
    /// So an edge that has kept running shows the origins what they had, although the shields restarted.
    pub fn record_caller_prefix(&self, applied: AppliedPrefix) {
        let mut longest = self.caller_prefix.lock();
        if !applied.is_unconfirmed
            && longest.is_none_or(|other| other.cursor.sequence <= applied.cursor.sequence)
        {
            *longest = Some(applied);
        }
    }

    /// Returns the value of [`livetier_wire::Probe::applied`].
    pub(crate) fn get_applied_prefix(&self) -> Option<AppliedPrefix> {
        let is_unconfirmed = !self.is_confirmed.load(Ordering::Relaxed);
        if is_unconfirmed && let Some(prefix) = *self.caller_prefix.lock() {
            return Some(prefix);
        }
        let lost_prefix = *self.lost_prefix.lock();
        self.read_timeline(|cluster, timeline| {
            let find_checksum = |key| match timeline.find_part(key)? {
                PartLookup::Found { part, .. } => Some((key, part.checksum)),
                _ => None,
            };
            let sequence = timeline.sequence();
            lost_prefix
                .and_then(|(lacking, prefix)| (lacking == cluster).then_some(prefix))
                .unwrap_or(AppliedPrefix {
                    cursor: Cursor { cluster, sequence },
                    newest_part: self.newest_key.lock().and_then(find_checksum),
                    is_unconfirmed,
                })
        })
    }

    /// Returns the segment `msn` of the track's missing history. After `None`, its page is fetched
    /// without waiting for the newer ones.
    pub fn find_unloaded_segment(&self, epoch: Epoch, track: TrackId, msn: u64) -> Option<Segment> {
        let mut pages = self.detached_pages.lock();
        pages.find_segment((epoch, track), msn).cloned()
    }

    /// Returns the part if it is complete in memory. Starts no fill.
    pub fn get_complete_part(&self, key: PartKey) -> Option<Bytes> {
        self.cache.lock().get_complete_part(key)
    }

    /// Returns the part's fill if it is complete or in progress. Starts no fill.
    pub fn find_fill(&self, key: PartKey) -> Option<Arc<Fill>> {
        self.cache.lock().find_fill(key)
    }

    /// Returns the indices of those of `part_count` parts from `key` on that are neither complete nor
    /// in progress. Starts no fill.
    pub fn list_missing_indices(&self, key: PartKey, part_count: usize) -> Vec<u64> {
        self.cache.lock().list_missing_indices(key, part_count)
    }

    /// Whether the part is complete in memory. It does not count as a use of the part.
    pub fn contains_part(&self, key: PartKey) -> bool {
        self.cache.lock().get_header(key).is_some()
    }

    /// Returns the index below which the track's parts may be listed: each has its record, and
    /// was held complete unless it was older than the live tail or not prefetched. It never decreases.
    /// `None` until the track's live tail has been held once.
    pub fn get_held_end(&self, epoch: Epoch, track: TrackId) -> Option<u64> {
        self.cache.lock().get_held_end((epoch, track))
    }

    /// Near the memory limit, sets the [flags](Fill::get_revocation_flag) of the parts that have been
    /// evicted for longest and are still held. Returns whether any such part is in memory, in which
    /// case the caller must reset its responses.
    pub fn revoke_evicted_parts(&self, now: Instant) -> bool {
        self.cache.lock().revoke_evicted_parts(now)
    }

    /// The recent records. Only a shield keeps them.
    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// Drops every complete part, and returns the input that tells the engine so.
    #[must_use]
    pub fn evict_all(&self) -> Input {
        self.cache.lock().evict_all();
        Input::CacheEvicted
    }

    /// Returns the fills of `part_count` parts from `key` on, and the input that the engine needs if
    /// this request changes some of them. Below live priority it reads the timeline.
    pub fn open_fills(
        &self,
        key: PartKey,
        part_count: usize,
        priority: Priority,
        requester: Requester,
    ) -> (Vec<Arc<Fill>>, Option<Input>) {
        let timeline = (priority != Priority::Live).then(|| self.timeline.read());
        let find_length = |key| match timeline.as_ref()?.as_ref()?.1.find_part(key)? {
            PartLookup::Found { part, .. } => Some(part.length),
            PartLookup::NotLoaded => self.detached_pages.lock().find_part_length(key),
            _ => None,
        };
        let (fills, changed_fills) =
            (self.cache.lock()).open_fills(key, part_count, priority, requester, find_length);
        let input = (!changed_fills.is_empty()).then_some(Input::PartsRequested {
            fills: changed_fills,
            priority,
            requester,
        });
        (fills, input)
    }
}
