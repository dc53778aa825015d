//! One worker thread's copy of the published state.

use std::{
    cell::Cell,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use livetier_manifest::{Encoding, PlaylistVariant, StreamListing};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, TrackId};

use super::tracks::TrackRequest;
use crate::{
    heads::{Caching, PLAYLIST_TYPE, Response},
    lister::StreamUpdate,
    rules::{Confirmation, Situation, StreamLimits, TrackProgress},
};

/// How often a thread tells the relay that a stream is still being requested.
const DEMAND_REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// All streams.
#[derive(Default)]
pub struct View {
    pub streams: HashMap<Epoch, StreamView>,
    epochs: HashMap<Arc<str>, Epoch>,
}

pub struct StreamView {
    pub listing: Arc<StreamListing>,
    pub limits: StreamLimits,
    pub is_protected: bool,
    pub tracks: Vec<TrackView>,
    next_demand_report_at: Cell<Option<Instant>>,
}

#[derive(Default)]
pub struct TrackView {
    pub progress: TrackProgress,
    /// When `progress.last_listed` last changed.
    listed_at: Option<Instant>,
    /// The requests that wait for the track to change.
    pub waiters: Vec<TrackRequest>,
    /// The earliest arrival among `waiters`.
    pub oldest_arrival: Option<Instant>,
    /// The responses for the current listing, by variant, encoding and cacheability.
    playlists: [[[Option<Box<Response>>; 2]; 2]; PlaylistVariant::COUNT],
}

impl View {
    pub fn find_stream(&self, name: &str) -> Option<&StreamView> {
        self.streams.get(self.epochs.get(name)?)
    }

    /// Returns the view of the stream in `listing`, and creates it if the stream is new.
    pub fn get_or_insert(
        &mut self,
        listing: &Arc<StreamListing>,
        is_protected: bool,
    ) -> &mut StreamView {
        self.streams.entry(listing.epoch).or_insert_with(|| {
            self.epochs.insert(listing.name.clone(), listing.epoch);
            StreamView {
                listing: listing.clone(),
                limits: StreamLimits::from(&*listing.definition),
                is_protected,
                next_demand_report_at: Cell::default(),
                tracks: listing
                    .tracks
                    .iter()
                    .map(|_| TrackView::default())
                    .collect(),
            }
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
    /// Applies `update`, and returns whether it can release a waiter.
    pub fn apply_update(&mut self, update: &StreamUpdate, now: Instant) -> bool {
        let is_new_listing = !Arc::ptr_eq(&self.listing, &update.listing);
        let mut has_released = is_new_listing;
        self.listing = update.listing.clone();
        for (track, progress) in self.tracks.iter_mut().zip(&update.progress) {
            has_released |= progress.released_part_end != track.progress.released_part_end;
            if progress.last_listed != track.progress.last_listed {
                track.listed_at = Some(now);
            }
            track.progress = *progress;
            if is_new_listing {
                track.playlists = Default::default();
            }
        }
        has_released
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

    pub fn find_track(&self, name: &[u8]) -> Option<TrackId> {
        let index = self
            .listing
            .definition
            .tracks
            .iter()
            .position(|track| track.name.as_bytes() == name)?;
        Some(TrackId(index as u8))
    }

    /// Returns the age of the last part in the playlists of `track`, in part targets.
    ///
    /// A player starts at a fixed distance from the end of its first playlist. It therefore tolerates
    /// that much more delay than one that joined at the moment of the publication.
    pub fn get_listing_age(&self, track: TrackId, now: Instant) -> f64 {
        let age = now - self.tracks[usize::from(track)].listed_at.unwrap_or(now);
        age.as_micros() as f64 / self.listing.definition.part_target_us() as f64
    }

    pub fn get_situation(
        &self,
        track: TrackId,
        timeline: Confirmation,
        arrived_at: Instant,
        now: Instant,
    ) -> Situation<'_> {
        let progress = &self.tracks[usize::from(track)].progress;
        let probe_sent_at = progress
            .lagging_confirmation
            .unwrap_or(timeline)
            .probe_sent_at;
        Situation {
            limits: &self.limits,
            progress,
            has_ended: self.listing.ended,
            timeline,
            listing: Confirmation {
                probe_sent_at,
                ..timeline
            },
            arrived_at,
            now,
        }
    }

    /// Returns `None` while the listing lacks the media or the history for the playlist.
    pub fn get_playlist(
        &mut self,
        track: TrackId,
        variant: PlaylistVariant,
        encoding: Encoding,
        is_blocking: bool,
    ) -> Option<&Response> {
        let is_cacheable = is_blocking && !self.is_protected;
        let playlists = &mut self.tracks[usize::from(track)].playlists;
        let response =
            &mut playlists[variant.to_index()][encoding as usize][usize::from(is_cacheable)];
        if response.is_none() {
            let document = self.listing.get_playlist(track, variant)?;
            let caching = if is_cacheable {
                Caching::Briefly
            } else {
                Caching::Never
            };
            *response = Some(Box::new(Response::from_document(
                document,
                PLAYLIST_TYPE,
                encoding,
                caching,
            )));
        }
        response.as_deref()
    }
}
