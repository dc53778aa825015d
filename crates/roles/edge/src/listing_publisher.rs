//! Turns the relay's events into publications: it decides when new parts are listed, and builds
//! one immutable update for all worker threads.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_manifest::{StreamListing, TrackListing};
use livetier_relay::{ClusterId, Event, Relay};
use livetier_timeline::{Epoch, Record, Stream, Timeline, Track, TrackChange};

use crate::rules::{Confirmation, TrackProgress};

/// Requests for a part stream from its fill once it has been committed but not held for this long.
/// A faster fill is released whole, with its playlists. See `journal/edge-release.md`.
const STREAMING_DELAY: Duration = Duration::from_millis(100);

/// Everything that changed since the previous publication.
#[derive(Debug, Default)]
pub struct Publication {
    /// When the newest answered probe was sent.
    pub probe_sent_at: Option<Instant>,
    /// Streams that no longer exist, or are no longer loaded. They are removed before `changed` is applied.
    pub deleted: BTreeSet<Epoch>,
    pub changed: BTreeMap<Epoch, Arc<StreamUpdate>>,
}

/// The new state of one stream.
#[derive(Debug)]
pub struct StreamUpdate {
    pub listing: Arc<StreamListing>,
    /// The stream continues under another epoch, and only its media is still served.
    pub is_superseded: bool,
    /// In the order of the definition.
    pub progress: Vec<TrackProgress>,
}

/// The listings of all streams.
pub struct ListingPublisher {
    relay: Relay,
    /// The cluster of the latest [`Event::TimelineReplaced`].
    cluster: Option<ClusterId>,
    streams: HashMap<Epoch, StreamState>,
    /// The streams that have an unlisted part or an unpublished change.
    active: BTreeSet<Epoch>,
    confirmation: Confirmation,
    published_confirmation: Confirmation,
}

#[derive(Default)]
struct StreamState {
    listing: Option<Arc<StreamListing>>,
    tracks: Vec<TrackState>,
    /// When the first track of the next release became ready.
    batch_started_at: Option<Instant>,
}

#[derive(Clone, Default)]
struct TrackState {
    listing: Arc<TrackListing>,
    unlisted: VecDeque<UnlistedPart>,
    held_end: Option<u64>,
    released_part_end: u64,
    listed_at: Option<Instant>,
    /// The track's records have all its content, so each part is held as soon as it is committed.
    is_text: bool,
}

#[derive(Clone, Copy)]
struct UnlistedPart {
    index: u64,
    committed_at: Instant,
    previous_confirmation: Confirmation,
}

impl Publication {
    /// Makes this publication equivalent to itself followed by `later`.
    pub fn merge_from(&mut self, later: &Self) {
        self.probe_sent_at = later.probe_sent_at;
        for epoch in &later.deleted {
            self.changed.remove(epoch);
            self.deleted.insert(*epoch);
        }
        self.changed.extend(
            later
                .changed
                .iter()
                .map(|(epoch, update)| (*epoch, update.clone())),
        );
    }
}

impl ListingPublisher {
    pub fn new(relay: Relay, now: Instant) -> Self {
        let confirmation = Confirmation::new(now);
        Self {
            relay,
            cluster: None,
            streams: HashMap::new(),
            active: BTreeSet::new(),
            confirmation,
            published_confirmation: confirmation,
        }
    }

    pub fn handle_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::TimelineReplaced { cursor } => {
                // In another cluster, a stream can have fewer parts than are listed.
                if self.cluster.replace(cursor.cluster) != Some(cursor.cluster) {
                    self.active
                        .extend(self.streams.drain().map(|(epoch, _)| epoch));
                }
                self.relay
                    .clone()
                    .read_timeline(|_, timeline| self.handle_new_timeline(timeline, now));
            }
            Event::StreamReplaced { epoch } => {
                self.streams.remove(&epoch);
                self.active.insert(epoch);
            }
            Event::RecordsApplied { records, .. } => {
                self.active.extend(records.iter().filter_map(Record::epoch));
                for record in records.iter() {
                    if let Record::TrackChanged {
                        epoch,
                        track,
                        change: TrackChange::TextAdded { index, .. },
                    } = record
                    {
                        self.add_unlisted_part(*epoch, (*track).into(), *index, now);
                    }
                }
                for (key, _) in records.iter().filter_map(Record::as_part) {
                    self.add_unlisted_part(key.epoch, key.track.into(), key.index, now);
                }
            }
            Event::HeldEndAdvanced { epoch, .. }
            | Event::HistoryExtended { epoch }
            | Event::HistoryLoaded { epoch, .. } => {
                self.active.insert(epoch);
            }
            Event::Confirmed(confirmation) => {
                self.confirmation.probe_sent_at = Some(confirmation.sent_at)
            }
        }
    }

    /// Lists what is ready. A ready track waits up to `batch_timeout` for the tracks that are due
    /// with it, so that a viewer gets its video and its audio in one write.
    pub fn poll_publication(
        &mut self,
        batch_timeout: Duration,
        now: Instant,
    ) -> Option<Publication> {
        let relay = self.relay.clone();
        relay.read_timeline(|cluster, timeline| {
            if self.cluster != Some(cluster) {
                return None;
            }
            let mut has_changed = self.confirmation != self.published_confirmation;
            for &epoch in &self.active {
                has_changed |= timeline.get_stream(epoch).is_none_or(|stream| {
                    self.streams.entry(epoch).or_default().advance(
                        stream,
                        &relay,
                        batch_timeout,
                        now,
                    )
                });
            }
            has_changed.then(|| self.create_publication(timeline))
        })?
    }

    /// Returns the time at which [`Self::poll_publication`] is due without a further event.
    pub fn get_deadline(&self, batch_timeout: Duration) -> Option<Instant> {
        let states = self
            .active
            .iter()
            .filter_map(|epoch| self.streams.get(epoch));
        let deadlines = states.flat_map(|state| {
            let batch_deadline = state
                .batch_started_at
                .map(|started_at| started_at + batch_timeout);
            state
                .tracks
                .iter()
                .filter_map(TrackState::get_streaming_deadline)
                .chain(batch_deadline)
        });
        deadlines.min()
    }

    fn handle_new_timeline(&mut self, timeline: &Timeline, now: Instant) {
        self.active.extend(self.streams.keys());
        for stream in timeline.streams() {
            self.active.insert(stream.epoch);
            for (track_index, track) in stream.tracks.iter().enumerate() {
                if let Some(index) = track.part_indices().next_back() {
                    self.add_unlisted_part(stream.epoch, track_index, index, now);
                }
            }
        }
    }

    fn add_unlisted_part(&mut self, epoch: Epoch, track_index: usize, index: u64, now: Instant) {
        let tracks = &mut self.streams.entry(epoch).or_default().tracks;
        tracks.resize_with(tracks.len().max(track_index + 1), TrackState::default);
        let part = UnlistedPart {
            index,
            committed_at: now,
            previous_confirmation: self.confirmation,
        };
        let unlisted = &mut tracks[track_index].unlisted;
        // A new timeline is read after its event, so later events can repeat its parts.
        if unlisted.back().is_none_or(|last| last.index < index) {
            unlisted.push_back(part);
        }
    }

    fn create_publication(&mut self, timeline: &Timeline) -> Publication {
        self.published_confirmation = self.confirmation;
        let (mut deleted, mut changed) = (BTreeSet::new(), BTreeMap::new());
        self.active.retain(|&epoch| {
            let state = self.streams.get(&epoch);
            let Some(update) = timeline
                .get_stream(epoch)
                .and_then(|stream| state?.to_update(stream, timeline))
            else {
                self.streams.remove(&epoch);
                deleted.insert(epoch);
                return false;
            };
            let is_lagging = update
                .progress
                .iter()
                .any(|progress| progress.lagging_confirmation.is_some());
            changed.insert(epoch, Arc::new(update));
            is_lagging || state.is_some_and(|state| state.batch_started_at.is_some())
        });
        Publication {
            probe_sent_at: self.confirmation.probe_sent_at,
            deleted,
            changed,
        }
    }
}

impl StreamState {
    /// Returns whether any held request may have become answerable.
    fn advance(
        &mut self,
        stream: &Stream,
        relay: &Relay,
        batch_timeout: Duration,
        now: Instant,
    ) -> bool {
        self.tracks
            .resize_with(stream.tracks.len(), TrackState::default);
        for (id, state) in stream.definition.track_ids().zip(&mut self.tracks) {
            state.is_text = stream.definition.is_text(id);
            state.held_end = match state.is_text {
                true => Some(stream.tracks[usize::from(id)].part_indices().end),
                false => relay.get_held_end(stream.epoch, id),
            };
        }
        let mut has_changed =
            self.is_batch_complete(stream, batch_timeout, now) || self.has_other_change(stream);
        if has_changed {
            for (track, state) in stream.tracks.iter().zip(&mut self.tracks) {
                state.extend_listing(track, stream, now);
            }
            let listings = self
                .tracks
                .iter()
                .map(|state| state.listing.clone())
                .collect();
            self.listing = Some(Arc::new(StreamListing::new(stream, listings)));
            self.batch_started_at = None;
        }
        for state in &mut self.tracks {
            has_changed |= state.release_parts(now);
        }
        has_changed
    }

    fn is_batch_complete(
        &mut self,
        stream: &Stream,
        batch_timeout: Duration,
        now: Instant,
    ) -> bool {
        // Text is committed with its video, and is listed with it.
        let is_fetching =
            || (self.tracks.iter()).any(|state| !state.is_text && !state.unlisted.is_empty());
        let begins_batch =
            |state: &TrackState| state.has_new_part() && !(state.is_text && is_fetching());
        if !self.tracks.iter().any(begins_batch) {
            self.batch_started_at = None;
            return false;
        }
        let part_target = Duration::from_micros(stream.definition.part_target_us());
        let is_due = |listed_at| (part_target / 2..part_target * 2).contains(&(now - listed_at));
        let is_expected = |state: &TrackState| {
            !state.is_text && !state.has_new_part() && state.listed_at.is_some_and(is_due)
        };
        !self.tracks.iter().any(is_expected)
            || now >= *self.batch_started_at.get_or_insert(now) + batch_timeout
    }

    /// Whether something other than a new part changes the playlists.
    fn has_other_change(&self, stream: &Stream) -> bool {
        let is_outdated = |(track, state): (&Track, &TrackState)| {
            state.listing.can_extend_without_parts(track)
                || state.listing.needs_rebuild(track, &stream.definition)
        };
        self.listing.as_ref().is_none_or(|listing| {
            listing.ended != stream.ended || !Arc::ptr_eq(&listing.definition, &stream.definition)
        }) || stream.tracks.iter().zip(&self.tracks).any(is_outdated)
    }

    fn to_update(&self, stream: &Stream, timeline: &Timeline) -> Option<StreamUpdate> {
        let progress = stream
            .tracks
            .iter()
            .zip(&self.tracks)
            .map(|(track, state)| TrackProgress {
                last_listed: state.listing.last_position(),
                incomplete_msn: state.listing.next_position().unwrap_or_default().msn,
                released_part_end: state.released_part_end,
                committed_part_end: track.part_indices().end,
                committed_next: track.next_position(),
                lagging_confirmation: state
                    .unlisted
                    .front()
                    .map(|part| part.previous_confirmation),
            });
        Some(StreamUpdate {
            listing: self.listing.clone()?,
            is_superseded: timeline.is_superseded(stream),
            progress: progress.collect(),
        })
    }
}

impl TrackState {
    fn has_new_part(&self) -> bool {
        self.held_end > Some(self.listing.part_end())
    }

    fn extend_listing(&mut self, track: &Track, stream: &Stream, now: Instant) {
        let part_indices = track.part_indices();
        let first_loaded_index = track
            .segments()
            .front()
            .map_or(part_indices.end, |segment| segment.first_part_index);
        // After a long outage, the old listing stays until the new live tail is held.
        let held_end = self.held_end.filter(|&end| end > first_loaded_index);
        let Some(part_end) =
            held_end.or((first_loaded_index == part_indices.end).then_some(part_indices.end))
        else {
            return;
        };
        if part_end > self.listing.part_end() {
            self.listed_at = Some(now);
        }
        Arc::make_mut(&mut self.listing).extend(track, part_end, &stream.definition);
    }

    /// Releases the parts that are listed, or that arrive slowly. Returns whether there were any.
    fn release_parts(&mut self, now: Instant) -> bool {
        let listed_end = self.listing.part_end();
        while self
            .unlisted
            .pop_front_if(|part| part.index < listed_end)
            .is_some()
        {}
        let slow_count = self
            .unlisted
            .partition_point(|part| now >= part.committed_at + STREAMING_DELAY);
        let end = self
            .unlisted
            .range(..slow_count)
            .next_back()
            .map_or(listed_end, |part| part.index + 1);
        let has_advanced = end > self.released_part_end;
        self.released_part_end = end.max(self.released_part_end);
        has_advanced
    }

    fn get_streaming_deadline(&self) -> Option<Instant> {
        let part = self
            .unlisted
            .iter()
            .find(|part| part.index >= self.released_part_end)?;
        Some(part.committed_at + STREAMING_DELAY)
    }
}
