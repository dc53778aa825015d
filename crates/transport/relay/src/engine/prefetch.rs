//! Keeps the live tail of each selected stream in memory, and a held fetch open for each next part.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    time::{Duration, Instant},
};

use livetier_timeline::{
    Epoch, PartKey, PartLookup, Record, Stream, StreamDefinition, Track, TrackId,
};
use livetier_wire::{PartHeader, Priority};

use super::{
    Environment, burst::BurstDetector, history::iter_track_keys, selection::StreamSelection,
    transfers::Transfers, upstreams::Upstreams,
};
use crate::{
    Event,
    cache::{Cache, TrackKey, build_key, build_key_range},
};

const MIN_HELD_FETCHES: u64 = 2;
const MAX_HELD_FETCHES: u64 = 16;
/// A track backfills one part at a time, and one more for each this much of the round trip. So many
/// nodes that start together build no long queue.
const ROUND_TRIP_PER_BACKFILL: Duration = Duration::from_millis(12);
const MAX_TAIL_PARTS: usize = 128;
/// A track starts no prefetch while this many of its live fetches are already older than the live
/// tail. A node that falls behind therefore skips parts, and fetches them only on request.
const MAX_OUTDATED_FETCHES: usize = 4;
/// This many consecutive failures of a track's live fills are repeated at once, and later ones at the next sweep.
const MAX_PROMPT_RETRIES: u8 = 3;
/// A live tail delays readiness and the first listing for this long after one of its fills has failed. The part may be lost.
const FAILED_TAIL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Prefetcher {
    tracks: BTreeMap<TrackKey, TrackState>,
    changed_tracks: BTreeSet<TrackKey>,
    /// Tracks in a burst or with a failed fill. They are updated at the next sweep.
    deferred_tracks: BTreeSet<TrackKey>,
}

#[derive(Default)]
struct TrackState {
    /// The live tail and the held fetches after it.
    indices: Range<u64>,
    /// A shield lets these fetches finish. Cancelling one that is held at an origin could race with its
    /// bytes, and the part would then be fetched twice.
    last_selected_indices: Range<u64>,
    /// The live tail was complete after prefetching last began.
    is_backfilled: bool,
    /// When a fill of the live tail first failed.
    first_failure_at: Option<Instant>,
    /// The fills that have failed since one was complete.
    failure_count: u8,
    /// Parts are listed as soon as they are committed, and fetched only on request.
    is_suspended: bool,
    /// The index of the newest part when the backfill began.
    first_live_index: Option<u64>,
    /// Parts of the live tail that were complete once. A cache that is smaller than the tail evicts
    /// them, and they are then fetched only on request.
    obtained_indices: BTreeSet<u64>,
    burst: BurstDetector,
}

/// The order is the order of fetching: the newest parts of all tracks come first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    distance_from_newest: u64,
    key: PartKey,
    priority: Priority,
}

impl Prefetcher {
    pub(super) fn mark_changed(&mut self, record: &Record) {
        match record {
            Record::TrackChanged { epoch, track, .. } => {
                self.changed_tracks.insert((*epoch, *track));
            }
            Record::StreamCreated {
                epoch, definition, ..
            }
            | Record::DefinitionChanged {
                epoch, definition, ..
            } => {
                self.changed_tracks
                    .extend(definition.track_ids().map(|track| (*epoch, track)));
            }
            Record::StreamEnded { epoch } | Record::StreamDeleted { epoch } => {
                self.mark_stream_changed(*epoch);
            }
            Record::SteeringChanged(_)
            | Record::EventAdded { .. }
            | Record::EventsExpired { .. } => {}
        }
    }

    pub(super) fn mark_all_changed(&mut self, environment: &Environment) {
        self.changed_tracks.extend(self.tracks.keys());
        environment.shared.read_timeline(|_, timeline| {
            self.changed_tracks
                .extend(timeline.streams().flat_map(iter_track_keys))
        });
    }

    pub(super) fn mark_stream_changed(&mut self, epoch: Epoch) {
        let tracks = self.tracks.range(build_track_range(epoch));
        self.changed_tracks.extend(tracks.map(|(key, _)| *key));
    }

    /// Handles a stream that was loaded or unloaded. An unloaded one is removed at once, because it
    /// could be loaded again before the next update.
    pub(super) fn reset_stream(
        &mut self,
        epoch: Epoch,
        transfers: &mut Transfers,
        environment: &mut Environment,
    ) {
        let keys = Vec::from_iter(
            self.tracks
                .range(build_track_range(epoch))
                .map(|(key, _)| *key),
        );
        for key in keys {
            transfers.abort_track_jobs(key, environment);
            self.remove_track(key, transfers, environment);
        }
        environment.shared.read_timeline(|_, timeline| {
            let stream = timeline.get_stream(epoch);
            self.changed_tracks
                .extend(stream.into_iter().flat_map(iter_track_keys));
        });
    }

    /// Retries the deferred tracks.
    pub(super) fn sweep_tracks(&mut self) {
        self.changed_tracks.append(&mut self.deferred_tracks);
    }

    /// After an eviction, fetches each track's newest part again. Requests and time refill the rest.
    pub(super) fn refetch_newest_parts(
        &self,
        transfers: &mut Transfers,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        for (&track, state) in &self.tracks {
            let held_end = environment.shared.cache.lock().get_held_end(track);
            if let Some(index) = (state.indices.start..held_end.unwrap_or(0)).next_back() {
                transfers.start_prefetch(
                    build_key(track, index),
                    Priority::Live,
                    upstreams,
                    environment,
                );
            }
        }
    }

    pub(super) fn remove_all_tracks(
        &mut self,
        transfers: &mut Transfers,
        environment: &mut Environment,
    ) {
        while let Some((&key, _)) = self.tracks.first_key_value() {
            self.remove_track(key, transfers, environment);
        }
    }

    pub(super) fn contains_key(&self, key: PartKey) -> bool {
        self.tracks
            .get(&(key.epoch, key.track))
            .is_some_and(|state| {
                state.indices.contains(&key.index)
                    || state.last_selected_indices.contains(&key.index)
            })
    }

    /// Whether the live tail of every track is held, or cannot be fetched.
    pub(super) fn has_backfill_ended(&self, now: Instant) -> bool {
        (self.tracks.values()).all(|state| state.is_backfilled || state.has_tail_timed_out(now))
    }

    /// Updates every track whose records or fills have changed.
    pub(super) fn update_tracks(
        &mut self,
        selection: &StreamSelection,
        transfers: &mut Transfers,
        upstreams: &Upstreams,
        environment: &mut Environment,
    ) {
        for (key, priority, is_complete) in transfers.take_finished_keys() {
            let track = (key.epoch, key.track);
            let Some(state) = (self.tracks.get_mut(&track))
                .filter(|state| priority == Priority::Live || state.indices.contains(&key.index))
            else {
                continue;
            };
            if is_complete {
                state.obtained_indices.insert(key.index);
                state.failure_count = 0;
            } else {
                state.first_failure_at.get_or_insert(environment.now);
                state.failure_count = state.failure_count.saturating_add(1);
            }
            match is_complete
                || (priority == Priority::Live && state.failure_count <= MAX_PROMPT_RETRIES)
            {
                true => self.changed_tracks.insert(track),
                false => self.deferred_tracks.insert(track),
            };
        }
        if self.changed_tracks.is_empty() {
            return;
        }
        let round_trip = upstreams.estimate_round_trip();
        let mut candidates = Vec::new();
        environment.shared.clone().read_timeline(|_, timeline| {
            for key in std::mem::take(&mut self.changed_tracks) {
                let Some((stream, track)) = timeline
                    .get_stream(key.0)
                    .zip(timeline.get_track(key.0, key.1))
                else {
                    if timeline.is_unloaded(key.0) {
                        transfers.abort_track_jobs(key, environment);
                    }
                    self.remove_track(key, transfers, environment);
                    continue;
                };
                // The records of a text track have all its content.
                if stream.definition.is_text(key.1) {
                    continue;
                }
                transfers.apply_track(key, track, stream.ended, upstreams, environment);
                let state = self.tracks.entry(key).or_default();
                let is_selected = selection.contains_stream(stream.epoch);
                if !is_selected && !state.is_suspended && environment.policy.has_followers() {
                    state.last_selected_indices = state.indices.clone();
                }
                state.update_indices(stream, track, is_selected, round_trip, environment.now);
                if state.burst.is_bursting() || state.is_awaiting_tail_timeout(environment.now) {
                    self.deferred_tracks.insert(key);
                }
                let missing_start = state.advance_held_end(key, track, transfers, environment);
                if transfers
                    .jobs()
                    .iter_keys(build_key_range(key, 0..state.indices.start), Priority::Live)
                    .count()
                    < MAX_OUTDATED_FETCHES
                {
                    state.collect_candidates(key, track, missing_start, &mut candidates);
                }
            }
        });
        candidates.sort_unstable();
        let max_backfill_count = 1 + round_trip.div_duration_f64(ROUND_TRIP_PER_BACKFILL) as usize;
        for Candidate { key, priority, .. } in candidates {
            let track_keys = build_key_range((key.epoch, key.track), 0..u64::MAX);
            if priority == Priority::Live
                || transfers
                    .jobs()
                    .iter_keys(track_keys, Priority::Join)
                    .filter(|key| self.contains_key(*key))
                    .count()
                    < max_backfill_count
            {
                transfers.start_prefetch(key, priority, upstreams, environment);
            }
        }
    }

    fn remove_track(
        &mut self,
        key: TrackKey,
        transfers: &mut Transfers,
        environment: &mut Environment,
    ) {
        self.tracks.remove(&key);
        transfers.remove_parts(key, 0..u64::MAX, environment);
        environment.shared.cache.lock().remove_track(key);
    }
}

impl TrackState {
    fn has_tail_timed_out(&self, now: Instant) -> bool {
        (self.first_failure_at).is_some_and(|time| now >= time + FAILED_TAIL_TIMEOUT)
    }

    fn is_awaiting_tail_timeout(&self, now: Instant) -> bool {
        !self.is_backfilled && self.first_failure_at.is_some() && !self.has_tail_timed_out(now)
    }

    /// Selects the live tail, and enough further indices that a fetch is always upstream before its
    /// part is committed. Nothing is prefetched in a burst, which would crowd out other streams.
    fn update_indices(
        &mut self,
        stream: &Stream,
        track: &Track,
        is_selected: bool,
        round_trip: Duration,
        now: Instant,
    ) {
        let (end, was_suspended) = (track.part_indices().end, self.is_suspended);
        self.burst.record_track_end(track.end_us(), now);
        self.is_suspended = !is_selected || stream.ended || self.burst.is_bursting();
        if self.is_suspended {
            self.indices = end..end;
            return;
        }
        if was_suspended {
            (self.is_backfilled, self.first_live_index) = (false, Some(self.indices.end));
        }
        let definition = &stream.definition;
        let held_count =
            MIN_HELD_FETCHES + round_trip.as_micros() as u64 / definition.part_target_us().max(1);
        self.indices =
            end - count_tail_parts(definition, track)..end + held_count.min(MAX_HELD_FETCHES);
    }

    /// Publishes the track's held end. Returns the first index that may need a fetch.
    fn advance_held_end(
        &mut self,
        key: TrackKey,
        track: &Track,
        transfers: &Transfers,
        environment: &mut Environment,
    ) -> u64 {
        let end = track.part_indices().end;
        let mut cache = environment.shared.cache.lock();
        cache.set_tail_start(key, self.indices.start);
        let previous = cache.get_held_end(key);
        self.obtained_indices
            .extract_if(..self.indices.start, |_| true)
            .for_each(drop);
        // A cold node lists its parts as soon as it holds the newest, while the backfill continues.
        let cold_start = self.first_live_index.unwrap_or(end.saturating_sub(1));
        let start = self.indices.start.max(previous.unwrap_or(cold_start));
        let first_missing = self.find_first_missing(&mut cache, key, track, start..end);
        let held_end = if self.is_suspended {
            let mut arriving_keys = transfers.jobs().iter_keys(
                build_key_range(key, previous.unwrap_or(end)..end),
                Priority::Live,
            );
            Some(arriving_keys.next().map_or(end, |key| key.index))
        } else if previous.is_none() && self.has_tail_timed_out(environment.now) {
            // A lost newest part must not hide the window before it.
            Some(end)
        } else {
            let min_end = *self.first_live_index.get_or_insert(end.saturating_sub(1)) + 1;
            (first_missing == end || first_missing >= min_end.max(start + 1))
                .then_some(first_missing)
        };
        let mut missing_start = first_missing;
        if !self.is_backfilled {
            missing_start =
                self.find_first_missing(&mut cache, key, track, self.indices.start..first_missing);
            self.is_backfilled = missing_start == first_missing && held_end.or(previous).is_some();
        }
        if let Some(end) = held_end.filter(|_| held_end > previous) {
            cache.set_held_end(key, end);
            drop(cache);
            environment.emit_event(Event::HeldEndAdvanced {
                epoch: key.0,
                track: key.1,
                end,
            });
        }
        missing_start
    }

    /// Returns the first index in `indices` whose part was not held with its committed checksum.
    fn find_first_missing(
        &mut self,
        cache: &mut Cache,
        key: TrackKey,
        track: &Track,
        indices: Range<u64>,
    ) -> u64 {
        let end = indices.end;
        for index in indices {
            let PartLookup::Found { part, .. } = track.find_part(index) else {
                continue;
            };
            match cache.get_header(build_key(key, index)) {
                Some(header) if header == PartHeader::from(part) => {}
                None if self.obtained_indices.contains(&index) => {}
                _ => {
                    // Bytes that arrived before their record were verified against the upstream's header only.
                    cache.remove_parts(key, index..index + 1);
                    self.obtained_indices.remove(&index);
                    return index;
                }
            }
        }
        end
    }

    fn collect_candidates(
        &self,
        key: TrackKey,
        track: &Track,
        missing_start: u64,
        candidates: &mut Vec<Candidate>,
    ) {
        let newest = track.part_indices().end.saturating_sub(1);
        let indices = (missing_start..self.indices.end)
            .filter(|index| !self.obtained_indices.contains(index));
        candidates.extend(indices.map(|index| Candidate {
            distance_from_newest: index.abs_diff(newest),
            key: build_key(key, index),
            // A backfill on many nodes at once must not delay the live parts of the others.
            priority: if Some(index) < self.first_live_index {
                Priority::Join
            } else {
                Priority::Live
            },
        }));
    }
}

fn build_track_range(epoch: Epoch) -> RangeInclusive<TrackKey> {
    (epoch, TrackId(0))..=(epoch, TrackId(u8::MAX))
}

/// The live tail is what a joining player loads: back to an independent part that is not the
/// newest one and precedes the hold-back. It spans at most two target durations beyond that.
fn count_tail_parts(definition: &StreamDefinition, track: &Track) -> u64 {
    let min_duration_us = 4 * definition.part_target_us();
    let max_duration_us = min_duration_us + 2 * definition.target_duration_us();
    let (mut part_count, mut independent_count, mut duration_us) = (0, 0, 0);
    let parts = track
        .get_window(max_duration_us)
        .flat_map(|segment| &segment.parts);
    for part in parts.rev().take(MAX_TAIL_PARTS) {
        part_count += 1;
        independent_count += u32::from(part.independent);
        duration_us += u64::from(part.duration_us);
        if part.independent && independent_count >= 2 && duration_us >= min_duration_us {
            break;
        }
    }
    part_count
}
