//! The parts in memory: fills in progress, and complete parts within a byte limit.
//!
//! Eviction is a segmented LRU. A part starts in probation and is protected once it is requested
//! again, so a scan of the window displaces only other probationary parts. The live tail is pinned,
//! and is evicted only if it exceeds the limit by itself.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Instant};

use bytes::Bytes;
use foldhash::HashMap;
use livetier_timeline::{Epoch, PartKey, TrackId};
use livetier_wire::{PartHeader, Priority};

use crate::{Fill, FillError, Requester, memory::MemoryBudget, metrics::Metrics, read_clock};

/// The bookkeeping memory that is charged to each part.
const ENTRY_OVERHEAD_BYTES: u64 = 320;
/// Protected parts are evicted while probation holds less than the limit divided by this.
const PROBATION_DIVISOR: u64 = 4;
/// What a miss reserves for a part whose record is not loaded, until its first bytes.
const ASSUMED_PART_BYTES: u32 = 128 << 10;
/// Rewind misses fail beyond this, which is within an upstream's limit of open requests.
const MAX_PENDING_FILLS: usize = 1 << 17;

pub(crate) type TrackKey = (Epoch, TrackId);

pub(crate) fn build_key((epoch, track): TrackKey, index: u64) -> PartKey {
    PartKey {
        epoch,
        track,
        index,
    }
}

pub(crate) fn build_key_range(track: TrackKey, indices: Range<u64>) -> Range<PartKey> {
    build_key(track, indices.start.min(indices.end))..build_key(track, indices.end)
}

pub(crate) struct Cache {
    pub(crate) capacity_bytes: u64,
    budget: MemoryBudget,
    pending: HashMap<PartKey, PendingFill>,
    entries: BTreeMap<PartKey, Entry>,
    /// Indexed by [`Class`].
    queues: [Queue; 3],
    use_count: u64,
    tracks: HashMap<TrackKey, TrackState>,
    metrics: Metrics,
}

struct PendingFill {
    fill: Arc<Fill>,
    /// The kinds of request of which the engine was told.
    demands: Vec<(Priority, Requester)>,
}

struct Entry {
    fill: Arc<Fill>,
    header: PartHeader,
    class: Class,
    last_use: u64,
    /// The key in its queue. It catches up with `last_use` only when the entry would be evicted.
    queued_use: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Probation,
    Protected,
    Pinned,
}

#[derive(Default)]
struct Queue {
    keys_by_use: BTreeMap<u64, PartKey>,
    byte_count: u64,
}

#[derive(Default)]
struct TrackState {
    tail_start: u64,
    held_end: Option<u64>,
}

impl Cache {
    pub(crate) fn new(capacity_bytes: u64, metrics: Metrics) -> Self {
        Self {
            capacity_bytes,
            budget: MemoryBudget::new(),
            pending: HashMap::default(),
            entries: BTreeMap::new(),
            queues: Default::default(),
            use_count: 0,
            tracks: HashMap::default(),
            metrics,
        }
    }

    /// Looks `part_count` parts from `key` on up for a request. Returns their fills, and those of which
    /// the engine must be told. The misses reserve their memory together, or all fail.
    pub(crate) fn open_fills(
        &mut self,
        key: PartKey,
        part_count: usize,
        priority: Priority,
        requester: Requester,
        find_length: impl Fn(PartKey) -> Option<u32>,
    ) -> (Vec<Arc<Fill>>, Vec<Arc<Fill>>) {
        let find_length = |index| match priority {
            Priority::Live => 0,
            _ => find_length(PartKey { index, ..key }).unwrap_or(ASSUMED_PART_BYTES),
        };
        let (mut has_room, mut changed_fills) = (None, Vec::new());
        let fills = Vec::from_iter((0..part_count).map(|offset| {
            let index = key.index + offset as u64;
            let key = PartKey { index, ..key };
            if let Some(fill) = self.record_hit(key) {
                return fill;
            }
            let can_fetch = || {
                let indices = self.list_missing_indices(key, part_count - offset);
                let lengths = indices.into_iter().map(find_length).map(u64::from);
                (priority != Priority::Rewind || self.pending.len() < MAX_PENDING_FILLS)
                    && (self.budget).has_room(lengths.sum(), priority, self.capacity_bytes)
            };
            let pending = if self.pending.contains_key(&key) {
                self.metrics.collapsed_lookups.inc();
                self.get_or_insert_pending(key, 0)
            } else if *has_room.get_or_insert_with(can_fetch) {
                self.metrics.missed_lookups.inc();
                self.get_or_insert_pending(key, find_length(index))
            } else {
                self.metrics.failed_fills.inc();
                let fill = Fill::new(key, self.budget.allocate_part(0));
                fill.set_result(Err(FillError::Unavailable));
                return fill;
            };
            if !pending.demands.contains(&(priority, requester)) {
                pending.demands.push((priority, requester));
                changed_fills.push(pending.fill.clone());
            }
            pending.fill.clone()
        }));
        (fills, changed_fills)
    }

    /// Returns the fill that a prefetch of `key` must supply, unless the part is complete.
    pub(crate) fn open_prefetch(&mut self, key: PartKey) -> Option<Arc<Fill>> {
        (!self.entries.contains_key(&key)).then(|| self.get_or_insert_pending(key, 0).fill.clone())
    }

    pub(crate) fn get_complete_part(&mut self, key: PartKey) -> Option<Bytes> {
        self.record_hit(key)?.get_result()?.ok()
    }

    pub(crate) fn find_fill(&self, key: PartKey) -> Option<Arc<Fill>> {
        let pending = self.pending.get(&key).map(|pending| &pending.fill);
        pending
            .or_else(|| Some(&self.entries.get(&key)?.fill))
            .cloned()
    }

    /// See [`crate::Shared::list_missing_indices`].
    pub(crate) fn list_missing_indices(&self, key: PartKey, part_count: usize) -> Vec<u64> {
        let (track, indices) = (
            (key.epoch, key.track),
            key.index..key.index.saturating_add(part_count as u64),
        );
        let mut entries = self
            .entries
            .range(build_key_range(track, indices.clone()))
            .peekable();
        let is_missing = |index: &u64| {
            entries.next_if(|(key, _)| key.index == *index).is_none()
                && !self.pending.contains_key(&build_key(track, *index))
        };
        indices.filter(is_missing).collect()
    }

    pub(crate) fn get_header(&self, key: PartKey) -> Option<PartHeader> {
        Some(self.entries.get(&key)?.header)
    }

    /// Removes the pending fill of `key`, and stores it if it is complete with `header`.
    pub(crate) fn finish_fill(&mut self, key: PartKey, header: Option<PartHeader>) {
        let Some(PendingFill { fill, .. }) = self.pending.remove(&key) else {
            return;
        };
        let Some(header) = header else {
            return self.release_fill(fill);
        };
        let track = self.tracks.get(&(key.epoch, key.track));
        let is_pinned = track.is_some_and(|track| key.index >= track.tail_start);
        self.insert_entry(
            fill,
            header,
            if is_pinned {
                Class::Pinned
            } else {
                Class::Probation
            },
        );
        self.evict_to_capacity();
    }

    /// Removes the pending `fill` if only the cache and the caller refer to it.
    pub(crate) fn remove_unread_fill(&mut self, fill: &Arc<Fill>) -> bool {
        let is_unread = Arc::strong_count(fill) <= 2 && self.pending.contains_key(&fill.key());
        if is_unread {
            self.finish_fill(fill.key(), None);
        }
        is_unread
    }

    /// Pins the track's parts from `tail_start` on, and unpins the earlier ones.
    pub(crate) fn set_tail_start(&mut self, track: TrackKey, tail_start: u64) {
        let previous = std::mem::replace(
            &mut self.tracks.entry(track).or_default().tail_start,
            tail_start,
        );
        for entry in self.remove_range(build_key_range(track, previous..tail_start)) {
            self.insert_entry(entry.fill, entry.header, Class::Probation);
        }
    }

    pub(crate) fn get_held_end(&self, track: TrackKey) -> Option<u64> {
        self.tracks.get(&track)?.held_end
    }

    pub(crate) fn set_held_end(&mut self, track: TrackKey, held_end: u64) {
        self.tracks.entry(track).or_default().held_end = Some(held_end);
    }

    pub(crate) fn remove_parts(&mut self, track: TrackKey, indices: Range<u64>) {
        for entry in self.remove_range(build_key_range(track, indices)) {
            self.release_fill(entry.fill);
        }
    }

    pub(crate) fn remove_track(&mut self, track: TrackKey) {
        self.tracks.remove(&track);
        self.remove_parts(track, 0..u64::MAX);
    }

    pub(crate) fn evict_all(&mut self) {
        self.metrics.evictions.inc_by(self.entries.len() as u64);
        self.metrics.cache_bytes.set(0);
        for entry in std::mem::take(&mut self.entries).into_values() {
            self.release_fill(entry.fill);
        }
        self.queues = Default::default();
    }

    /// See [`crate::Shared::revoke_evicted_parts`].
    pub(crate) fn revoke_evicted_parts(&mut self, now: Instant) -> bool {
        self.budget.revoke_evicted_parts(self.capacity_bytes, now)
    }

    /// Drops a fill that has left the cache, and records its memory if others still hold that.
    fn release_fill(&mut self, fill: Arc<Fill>) {
        let allocation = fill.allocation.clone();
        drop(fill);
        if Arc::strong_count(&allocation) > 1 {
            self.budget.record_eviction(&allocation, read_clock());
        }
    }

    fn get_or_insert_pending(&mut self, key: PartKey, reserved_bytes: u32) -> &mut PendingFill {
        self.pending.entry(key).or_insert_with(|| PendingFill {
            fill: Fill::new(key, self.budget.allocate_part(reserved_bytes)),
            demands: Vec::new(),
        })
    }

    fn record_hit(&mut self, key: PartKey) -> Option<Arc<Fill>> {
        let entry = self.entries.get_mut(&key)?;
        if entry.class != Class::Pinned {
            self.use_count += 1;
            entry.last_use = self.use_count;
        }
        if entry.class == Class::Probation {
            entry.requeue(key, Class::Protected, &mut self.queues);
        }
        self.metrics.hit_lookups.inc();
        Some(entry.fill.clone())
    }

    fn insert_entry(&mut self, fill: Arc<Fill>, header: PartHeader, class: Class) {
        let key = fill.key();
        self.remove_entry(key);
        self.use_count += 1;
        let entry = Entry {
            fill,
            header,
            class,
            last_use: self.use_count,
            queued_use: self.use_count,
        };
        let queue = &mut self.queues[class as usize];
        queue.keys_by_use.insert(entry.last_use, key);
        queue.byte_count += entry.get_size();
        self.metrics.cache_bytes.inc_by(entry.get_size() as i64);
        self.entries.insert(key, entry);
    }

    fn remove_entry(&mut self, key: PartKey) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        let queue = &mut self.queues[entry.class as usize];
        queue.keys_by_use.remove(&entry.queued_use);
        queue.byte_count -= entry.get_size();
        self.metrics.cache_bytes.dec_by(entry.get_size() as i64);
        Some(entry)
    }

    fn remove_range(&mut self, range: Range<PartKey>) -> Vec<Entry> {
        let keys: Vec<_> = self.entries.range(range).map(|(key, _)| *key).collect();
        keys.into_iter()
            .filter_map(|key| self.remove_entry(key))
            .collect()
    }

    fn evict_to_capacity(&mut self) {
        while self
            .queues
            .iter()
            .map(|queue| queue.byte_count)
            .sum::<u64>()
            > self.capacity_bytes
        {
            let mut order = [Class::Probation, Class::Protected, Class::Pinned];
            if self.queues[Class::Probation as usize].byte_count
                < self.capacity_bytes / PROBATION_DIVISOR
            {
                order.swap(0, 1);
            }
            let oldest = order
                .iter()
                .find_map(|&class| self.queues[class as usize].keys_by_use.values().next());
            let Some(&key) = oldest else { return };
            match self.entries.get_mut(&key) {
                Some(entry) if entry.queued_use < entry.last_use => {
                    entry.requeue(key, entry.class, &mut self.queues)
                }
                _ => {
                    if let Some(entry) = self.remove_entry(key) {
                        self.release_fill(entry.fill);
                    }
                    self.metrics.evictions.inc();
                }
            }
        }
    }
}

impl Entry {
    /// Moves the entry to the position of its last use in the queue of `class`.
    fn requeue(&mut self, key: PartKey, class: Class, queues: &mut [Queue; 3]) {
        let queue = &mut queues[self.class as usize];
        queue.keys_by_use.remove(&self.queued_use);
        queue.byte_count -= self.get_size();
        (self.class, self.queued_use) = (class, self.last_use);
        let queue = &mut queues[class as usize];
        queue.keys_by_use.insert(self.queued_use, key);
        queue.byte_count += self.get_size();
    }

    fn get_size(&self) -> u64 {
        u64::from(self.header.length) + ENTRY_OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering},
        time::Duration,
    };

    use livetier_timeline::Checksum;

    use super::*;

    const TRACK: TrackKey = (Epoch(1), TrackId(0));
    const PART_BYTES: u64 = 1000;

    fn create_cache(part_capacity: u64) -> Cache {
        let mut cache = Cache::new(
            part_capacity * (PART_BYTES + ENTRY_OVERHEAD_BYTES),
            Metrics::default(),
        );
        cache.set_tail_start(TRACK, 10_000);
        cache
    }

    fn request_parts(cache: &mut Cache, indices: Range<u64>) {
        let header = PartHeader {
            length: PART_BYTES as u32,
            checksum: Checksum([0; 16]),
        };
        for key in indices.map(|index| build_key(TRACK, index)) {
            open_fills(cache, key.index, 1, Priority::Rewind, header.length);
            cache.finish_fill(key, Some(header));
        }
    }

    fn open_fills(
        cache: &mut Cache,
        index: u64,
        part_count: usize,
        priority: Priority,
        length: u32,
    ) -> Vec<Arc<Fill>> {
        let (key, requester) = (build_key(TRACK, index), Requester::Downstream);
        (cache.open_fills(key, part_count, priority, requester, |_| Some(length))).0
    }

    /// Returns the bytes and the revocation flag of a part of 1 MiB, unless its fill fails.
    fn read_part(
        cache: &mut Cache,
        index: u64,
        priority: Priority,
    ) -> Option<(Bytes, Arc<AtomicBool>)> {
        static BYTES: [u8; 1 << 20] = [0; 1 << 20];
        let header = PartHeader {
            length: 1 << 20,
            checksum: Checksum([0; 16]),
        };
        let fill = open_fills(cache, index, 1, priority, header.length).remove(0);
        fill.set_result(Ok((header, Bytes::from_static(&BYTES))));
        cache.finish_fill(fill.key(), Some(header));
        Some((fill.get_result()?.ok()?, fill.get_revocation_flag()))
    }

    fn count_parts(cache: &Cache, indices: Range<u64>) -> usize {
        cache.entries.range(build_key_range(TRACK, indices)).count()
    }

    #[test]
    fn scan_evicts_neither_the_live_tail_nor_hot_parts() {
        let mut cache = create_cache(100);
        for indices in [10_000..10_020, 0..30, 0..30, 100..5000] {
            request_parts(&mut cache, indices);
        }
        assert_eq!(count_parts(&cache, 10_000..10_020), 20);
        assert_eq!(count_parts(&cache, 0..30), 30);
        assert_eq!(count_parts(&cache, 0..u64::MAX), 100);
    }

    #[test]
    fn protected_parts_are_evicted_in_the_order_of_their_last_use() {
        let mut cache = create_cache(8);
        for indices in [0..8, 0..8, 0..1, 10..11] {
            request_parts(&mut cache, indices);
        }
        assert_eq!(cache.list_missing_indices(build_key(TRACK, 0), 8), [1]);
    }

    #[test]
    fn evicted_parts_that_readers_still_hold_stop_rewind_misses() {
        let mut cache = create_cache(10);
        let responses: Vec<_> = (0..2000)
            .map_while(|index| read_part(&mut cache, index, Priority::Rewind))
            .collect();
        assert_eq!(responses.len(), 896);
        let joins = (2000..4000).map_while(|index| read_part(&mut cache, index, Priority::Join));
        let joins = Vec::from_iter(joins);
        assert_eq!(joins.len(), 64);
        assert!(read_part(&mut cache, 10_000, Priority::Live).is_some());
        drop((responses, joins));
        assert!(read_part(&mut cache, 2000, Priority::Rewind).is_some());
    }

    #[test]
    fn streamed_chunks_that_readers_still_hold_stop_rewind_misses() {
        let mut cache = create_cache(10);
        let header = PartHeader {
            length: 2 << 20,
            checksum: Checksum([0; 16]),
        };
        let read_chunk = |index| {
            let fill = open_fills(&mut cache, index, 1, Priority::Rewind, header.length).remove(0);
            fill.append_chunk(header, Bytes::from_static(b"first"));
            cache.finish_fill(fill.key(), None);
            futures::FutureExt::now_or_never(fill.create_reader().read_chunk())?.ok()?
        };
        let responses: Vec<_> = (0..2000).map_while(read_chunk).collect();
        assert_eq!(responses.len(), 448);
    }

    #[test]
    fn segments_reserve_all_their_parts_before_any_byte_arrives() {
        let mut cache = create_cache(10);
        let segments = Vec::from_iter(
            (0..100).map(|msn| open_fills(&mut cache, 5 * msn, 5, Priority::Rewind, 3 << 20)),
        );
        let count_pending = |fills: &Vec<Arc<Fill>>| {
            let results = fills.iter().map(|fill| fill.get_result());
            results.filter(Option::is_none).count()
        };
        let pending_counts = Vec::from_iter(segments.iter().map(count_pending));
        assert_eq!(pending_counts, [vec![5; 59], vec![0; 41]].concat());
    }

    #[test]
    fn streamed_chunks_share_the_buffer_of_the_complete_part() {
        let mut cache = create_cache(10);
        let header = PartHeader {
            length: 6,
            checksum: Checksum::compute(b"abcdef"),
        };
        let fill = open_fills(&mut cache, 0, 1, Priority::Rewind, header.length).remove(0);
        fill.append_chunk(header, Bytes::from_static(b"abc"));
        let chunk = futures::FutureExt::now_or_never(fill.create_reader().read_chunk());
        fill.append_chunk(header, Bytes::from_static(b"def"));
        let part = fill.get_result().unwrap().unwrap();
        assert_eq!(part, "abcdef");
        assert_eq!(chunk.unwrap().unwrap().unwrap().as_ptr(), part.as_ptr());
    }

    #[test]
    fn live_parts_revoke_the_oldest_evicted_ones_at_the_limit() {
        let (mut cache, start) = (create_cache(10), read_clock());
        let mut responses = Vec::new();
        for index in 0..2000 {
            responses
                .extend(read_part(&mut cache, index, Priority::Live).map(|part| (index, part)));
            assert_eq!(cache.revoke_evicted_parts(start), index >= 960);
            responses.retain(|(_, (_, is_revoked))| !is_revoked.load(Ordering::Relaxed));
        }
        assert_eq!((responses[0].0, responses.len()), (1040, 960));

        assert!(read_part(&mut cache, 2000, Priority::Rewind).is_none());
        assert!(cache.revoke_evicted_parts(read_clock() + Duration::from_secs(30)));
        responses.retain(|(_, (_, is_revoked))| !is_revoked.load(Ordering::Relaxed));
        assert_eq!(responses.len(), 768);
        assert!(read_part(&mut cache, 2000, Priority::Rewind).is_some());
    }

    #[test]
    fn live_tail_above_the_limit_loses_its_oldest_parts() {
        let mut cache = create_cache(10);
        request_parts(&mut cache, 10_000..10_050);
        assert_eq!(count_parts(&cache, 0..10_040), 0);
        assert_eq!(count_parts(&cache, 10_040..10_050), 10);
    }

    #[test]
    fn parts_that_leave_the_live_tail_become_evictable() {
        let mut cache = create_cache(30);
        request_parts(&mut cache, 10_000..10_020);
        cache.set_tail_start(TRACK, 10_015);
        request_parts(&mut cache, 0..100);
        assert_eq!(count_parts(&cache, 10_000..10_020), 5);
    }
}
