//! One worker thread's copy of the published state.

use std::{
    cell::Cell,
    collections::hash_map::Entry,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use livetier_http::Round;
use livetier_manifest::{
    Encoding, Extent, MAX_CACHED_PLAYLISTS, MediaFile, PlaylistRequest, Span, StreamListing,
};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, TrackId};

use super::{completions::CompletionLog, tracks::TrackRequest};
use crate::{
    heads::{Caching, PLAYLIST_TYPE, Response},
    listing_publisher::StreamUpdate,
    route::{Resource, Route},
    rules::{Confirmation, DecisionInputs, StreamLimits, TrackProgress},
};

/// How often a thread tells the relay that a stream is still being requested.
const DEMAND_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The DASH clock runs on for this long after the newest part, or for two part targets if longer.
const MIN_CLOCK_EXTRAPOLATION_US: u64 = 1_500_000;
/// Further playlists of one listing are rendered in their connections' turns, as those of clips always are.
const MAX_EAGER_PLAYLISTS: usize = 256;

/// The reason for which a playlist is not returned now.
pub enum PlaylistError {
    /// The listing lacks the media or the history.
    NotListed,
    NeedsTurn,
}

/// All streams.
#[derive(Default)]
pub struct View {
    pub streams: HashMap<Epoch, StreamView>,
    epochs: HashMap<Arc<str>, Epoch>,
}

pub struct StreamView {
    pub listing: Arc<StreamListing>,
    /// Grows with each new `listing`.
    pub listing_count: u64,
    pub limits: StreamLimits,
    pub is_protected: bool,
    pub is_superseded: bool,
    /// Includes the tracks that a restore has removed from `listing`, for which requests may wait.
    pub tracks: Vec<TrackView>,
    next_demand_report_at: Cell<Option<Instant>>,
    /// The responses for `listing`.
    playlists: HashMap<(Extent, Encoding, Caching), Response>,
}

#[derive(Default)]
pub struct TrackView {
    pub progress: TrackProgress,
    /// When `progress.last_listed` last changed.
    listed_at: Option<Instant>,
    /// When `progress.released_part_end` last changed.
    released_at: Option<Instant>,
    /// The requests that wait for the track to change.
    pub waiters: Vec<TrackRequest>,
    /// The previous `waiters`, whose responses may still be waiting for their turn.
    pub released: Vec<TrackRequest>,
    /// The earliest arrival among `waiters`.
    pub oldest_arrival: Option<Instant>,
    completions: CompletionLog,
}

impl View {
    pub fn find_stream(&self, name: &str) -> Option<&StreamView> {
        self.streams.get(self.epochs.get(name)?)
    }

    /// Returns the target duration of the stream of `route`, or zero if it is unknown.
    pub fn get_target_duration(&self, route: &Route) -> Duration {
        let stream = match route.resource {
            Resource::Track { epoch, .. } => self.streams.get(&epoch),
            Resource::Document(_) => self.find_stream(route.stream_name),
        };
        Duration::from_micros(
            stream.map_or(0, |stream| stream.listing.definition.target_duration_us()),
        )
    }

    /// Returns the view of the stream in `update`, and creates it if the stream is new.
    pub fn get_or_insert(&mut self, update: &StreamUpdate, is_protected: bool) -> &mut StreamView {
        let listing = &update.listing;
        // A restore can return the name to an epoch that has a view already.
        if !update.is_superseded {
            self.epochs.insert(listing.name.clone(), listing.epoch);
        } else if self.epochs.get(&listing.name) == Some(&listing.epoch) {
            self.epochs.remove(&listing.name);
        }
        self.streams
            .entry(listing.epoch)
            .or_insert_with(|| StreamView {
                listing: listing.clone(),
                listing_count: 0,
                limits: StreamLimits::from(&*listing.definition),
                is_protected,
                is_superseded: update.is_superseded,
                next_demand_report_at: Cell::default(),
                playlists: HashMap::default(),
                tracks: listing
                    .tracks
                    .iter()
                    .map(|_| TrackView::default())
                    .collect(),
            })
    }

    pub fn remove_stream(&mut self, epoch: Epoch) -> Option<StreamView> {
        let stream = self.streams.remove(&epoch)?;
        // The successor of a deleted stream can be published first.
        if self.epochs.get(&stream.listing.name) == Some(&epoch) {
            self.epochs.remove(&stream.listing.name);
        }
        Some(stream)
    }
}

impl StreamView {
    /// Applies `update`, and describes its responses if it can release a waiter.
    pub fn apply_update(&mut self, update: &StreamUpdate, now: Instant) -> Option<Round> {
        let is_new_listing = !Arc::ptr_eq(&self.listing, &update.listing);
        let mut min_spacing = is_new_listing.then_some(Duration::MAX);
        self.listing = update.listing.clone();
        self.limits = StreamLimits::from(&*self.listing.definition);
        self.is_superseded = update.is_superseded;
        let track_count = self.tracks.len().max(self.listing.tracks.len());
        self.tracks.resize_with(track_count, TrackView::default);
        for (track, progress) in self.tracks.iter_mut().zip(&update.progress) {
            if progress.released_part_end != track.progress.released_part_end {
                let spacing =
                    (track.released_at.replace(now)).map_or(Duration::MAX, |time| now - time);
                min_spacing = Some(spacing.min(min_spacing.unwrap_or(spacing)));
            }
            if progress.last_listed != track.progress.last_listed {
                track.listed_at = Some(now);
            }
            track.progress = *progress;
            (track.completions).record_progress(progress.incomplete_msn, &self.limits, now);
        }
        if is_new_listing {
            self.listing_count += 1;
            self.playlists.clear();
        }
        min_spacing.map(|spacing| self.describe_round(spacing))
    }

    /// Makes `relay` prefetch the stream, for which a request arrived at `now`.
    #[inline]
    pub fn report_demand(&self, relay: &Relay, now: Instant) {
        if Some(now) >= self.next_demand_report_at.get() {
            self.next_demand_report_at
                .set(Some(now + DEMAND_REPORT_INTERVAL));
            relay.request_stream(self.listing.epoch);
        }
    }

    /// Returns the DASH presentation time of the live edge. It follows the media and the monotonic
    /// clock, so edges agree on it whatever their wall clocks say. For a new player it stops soon
    /// after the media does, so that playback starts in media that exists. For one that `is_playing` it
    /// runs on, because the period after an encoder's outage starts that much later.
    pub fn read_stream_clock_us(&self, is_playing: bool, now: Instant) -> Option<i64> {
        let max_age_us =
            MIN_CLOCK_EXTRAPOLATION_US.max(2 * self.listing.definition.part_target_us()) as i64;
        let times_us =
            (self.listing.tracks.iter().zip(&self.tracks)).filter_map(|(track, view)| {
                let age = now - view.listed_at?;
                Some((track.presentation_end_us()?, age.as_micros() as i64))
            });
        times_us.max().map(|(end_us, age_us)| {
            end_us
                + if is_playing {
                    age_us
                } else {
                    age_us.min(max_age_us)
                }
        })
    }

    pub fn find_track(&self, name: &[u8]) -> Option<TrackId> {
        let index = self
            .listing
            .definition
            .tracks
            .iter()
            .position(|track| track.name.as_bytes() == name)?;
        Some(TrackId(index as u8))
    }

    /// Returns the time since the last part of `track` was listed, up to one part target.
    pub fn get_listing_age(&self, track: TrackId, now: Instant) -> Duration {
        let listed_at = self.tracks[usize::from(track)].listed_at;
        (now - listed_at.unwrap_or(now)).min(self.limits.part_target)
    }

    /// Whether no part of audio or video has been listed for two part targets.
    pub fn has_paused(&self, now: Instant) -> bool {
        let definition = &self.listing.definition;
        let is_recent = |listed_at| now - listed_at < 2 * self.limits.part_target;
        (definition.track_ids().zip(&self.tracks))
            .all(|(id, view)| definition.is_text(id) || !view.listed_at.is_some_and(is_recent))
    }

    /// Describes the responses that the newest part of any track releases.
    fn describe_round(&self, spacing: Duration) -> Round {
        let positions = self.tracks.iter().map(|track| track.progress.last_listed);
        (self.limits).describe_round(positions.max().flatten().unwrap_or_default(), spacing)
    }

    /// Whether `file` is complete, so that a playlist may have named it.
    pub fn has_published(&self, track: TrackId, file: MediaFile) -> bool {
        let progress = &self.tracks[usize::from(track)].progress;
        match file {
            MediaFile::Part(index) => index < progress.committed_part_end,
            MediaFile::Segment(msn) => msn < progress.incomplete_msn,
            MediaFile::Init(_) => true,
        }
    }

    pub fn get_decision_inputs(
        &self,
        track: TrackId,
        timeline: Confirmation,
        arrived_at: Instant,
        now: Instant,
    ) -> DecisionInputs<'_> {
        let progress = &self.tracks[usize::from(track)].progress;
        let probe_sent_at = progress
            .lagging_confirmation
            .unwrap_or(timeline)
            .probe_sent_at;
        DecisionInputs {
            limits: &self.limits,
            progress,
            has_ended: self.listing.has_track_ended(track),
            timeline,
            listing: Confirmation {
                probe_sent_at,
                ..timeline
            },
            arrived_at,
            now,
        }
    }

    /// Returns the oldest of `timeline` and the confirmations that `select` takes from each live track.
    pub fn find_oldest_confirmation(
        &self,
        timeline: Confirmation,
        now: Instant,
        select: fn(DecisionInputs) -> Confirmation,
    ) -> Confirmation {
        let tracks = self.listing.definition.track_ids();
        let all_inputs = tracks.map(|track| self.get_decision_inputs(track, timeline, now, now));
        all_inputs
            .filter(|inputs| !inputs.has_ended)
            .map(select)
            .fold(timeline, |oldest, next| {
                std::cmp::min_by_key(oldest, next, |confirmation| confirmation.probe_sent_at)
            })
    }

    /// Returns the confirmation whose staleness ends the hold of a document that lists every track.
    pub fn find_hold_confirmation(&self, timeline: Confirmation, now: Instant) -> Confirmation {
        self.find_oldest_confirmation(timeline, now, |inputs| inputs.get_hold_confirmation())
    }

    /// Returns the first segment that the delta for a request from `arrived_at` must list.
    #[inline]
    pub fn find_skip_end(&self, track: TrackId, arrived_at: Instant) -> u64 {
        (self.tracks[usize::from(track)].completions).find_skip_end(&self.limits, arrived_at)
    }

    /// `has_turn` says that the server is serving the request's connection.
    pub fn get_playlist(
        &mut self,
        track: TrackId,
        request: PlaylistRequest,
        encoding: Encoding,
        is_blocking: bool,
        has_turn: bool,
    ) -> Result<&Response, PlaylistError> {
        let extent = (self.listing.find_extent(track, request)).ok_or(PlaylistError::NotListed)?;
        // Brotli gains nothing on a short playlist, and costs more time than gzip.
        let encoding = match encoding {
            Encoding::Brotli if !self.listing.is_long_playlist(extent) => Encoding::Gzip,
            _ => encoding,
        };
        let caching = match is_blocking && !self.is_protected {
            true => Caching::Briefly,
            false => Caching::Never,
        };
        if self.playlists.len() == MAX_CACHED_PLAYLISTS {
            self.playlists.clear();
        }
        let is_eager =
            self.playlists.len() < MAX_EAGER_PLAYLISTS && !matches!(extent.span, Span::Clip(_));
        match self.playlists.entry((extent, encoding, caching)) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(_) if !is_eager && !has_turn => Err(PlaylistError::NeedsTurn),
            Entry::Vacant(entry) => {
                let document = self.listing.get_playlist(extent);
                let response = Response::from_document(&document, PLAYLIST_TYPE, encoding, caching);
                Ok(entry.insert(response))
            }
        }
    }
}
