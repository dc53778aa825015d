//! Selects the segments of a media playlist. Section numbers refer to draft-pantos-hls-rfc8216bis.

use std::ops::Range;

use livetier_timeline::{Position, TrackId, TrackKind};

use crate::{
    Clip, StreamListing, TrackListing,
    listing::{BLOCK_LENGTH, GROUP_LENGTH},
};

/// The skip boundary in target durations: the minimum of section 4.4.3.8.
pub const SKIP_BOUNDARY: u64 = 6;
/// Parts are listed for this many target durations (section 6.2.2).
pub const PART_WINDOW: u64 = 3;
/// New viewers share a playlist for this many segments. A lower value shortens their playlists, and
/// gives edges and caches more documents. See `journal/stateless-playlists.md`.
const START_INTERVAL: u64 = 256;
/// A playlist spans this long even if its start is ahead of its track. Unlike the live window, this
/// does not grow with the target duration, which would move the start back.
const MIN_SPAN_US: u64 = 30_000_000;

/// Where a media playlist starts. It is part of the playlist's URL, so the start never falls and
/// never passes a viewer who is inside the rewind window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Span {
    /// At the segment with this number, until that leaves the rewind window.
    From(u64),
    /// At the start of the rewind window.
    Dvr,
    /// At the clip's first segment, until that leaves the rewind window. Players start there too.
    Clip(Clip),
}

/// What a request for a media playlist states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlaylistRequest {
    pub span: Span,
    /// `EXT-X-SKIP` may replace the segments before this number. It is 0 for a full playlist.
    pub skip_end_msn: u64,
    /// The first part that the viewer lacks, if it says so.
    pub next_position: Option<Position>,
}

/// Identifies the text of a media playlist within one listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Extent {
    pub track: TrackId,
    pub span: Span,
    pub first_msn: u64,
    /// The first segment that `EXT-X-SKIP` does not replace.
    pub first_written_msn: u64,
    pub first_msn_with_parts: u64,
    /// The playlist has `EXT-X-ENDLIST`.
    pub has_end_tag: bool,
}

/// The segment numbers from which every [`Extent`] of one track follows in constant time.
#[derive(Clone, Debug)]
pub(crate) struct Boundaries {
    /// The loaded segments of the rewind window.
    pub window: Range<u64>,
    /// The first segment of the live window. Every edge has the parts from here on.
    live_msn: u64,
    /// The highest start of a playlist.
    max_first_msn: u64,
    /// The first segment inside the skip boundary.
    unskippable_msn: u64,
    first_msn_with_parts: u64,
}

impl StreamListing {
    /// Returns the span of a new viewer's playlists. It includes the live window of each running track.
    pub fn select_live_span(&self) -> Span {
        let tracks = || (self.definition.track_ids()).map(|track| self.get_boundaries(track));
        let newest_msn = tracks().map(|track| track.live_msn).max().unwrap_or(0);
        let running_tracks = tracks().filter(|track| track.window.end > newest_msn);
        let live_msn = running_tracks.map(|track| track.live_msn).min();
        let live_msn = live_msn.unwrap_or(newest_msn);
        // A new viewer does not wait for history.
        let loaded_msn = (tracks().zip(&self.tracks))
            .filter_map(|(track, listing)| listing.is_missing_history.then_some(track.window.start))
            .fold(0, u64::max);
        Span::From((live_msn - live_msn % START_INTERVAL).max(loaded_msn))
    }

    /// Returns the span for `track` of a new viewer of `span`. A track that trails far behind the others
    /// keeps the start that its playlist has now, which would otherwise pass the viewer when it catches up.
    pub(crate) fn select_track_span(&self, track: TrackId, span: Span) -> Span {
        let boundaries = self.get_boundaries(track);
        let may_continue =
            self.tracks[usize::from(track)].has_begun() && !self.has_track_ended(track);
        match span {
            Span::From(msn) if may_continue && msn > boundaries.unskippable_msn => {
                Span::From(msn.min(boundaries.max_first_msn))
            }
            _ => span,
        }
    }

    /// Returns `None` while the track has had no segment, or while the history that the playlist
    /// spans is still loading.
    #[inline]
    pub fn find_extent(&self, track: TrackId, request: PlaylistRequest) -> Option<Extent> {
        let listing = self.tracks.get(usize::from(track))?;
        let boundaries = self.get_boundaries(track);
        let has_ended = self.has_playlist_ended(track, request.span);
        let start_msn = request.span.get_start_msn();
        let needed_msn = match request.span {
            Span::Clip(clip) => clip.get_earliest_msn(),
            _ => start_msn,
        };
        if self.is_segment_loading(track, needed_msn) || !(listing.has_begun() || has_ended) {
            return None;
        }
        let mut first_msn = start_msn.clamp(boundaries.window.start, boundaries.max_first_msn);
        if self.awaits_substitute_history(track, first_msn) {
            return None;
        }
        let mut end_msn = boundaries.window.end;
        if let Span::Clip(clip) = request.span {
            first_msn = self.find_clip_msns(track, clip).start;
            end_msn = self.find_clip_end_msn(track, clip);
            // The requested part is listed, but another track decides whether the clip has it.
            let is_undecided = end_msn < boundaries.window.end
                && (end_msn <= first_msn
                    || !self.lists_any_media()
                    || (request.next_position)
                        .is_some_and(|next| !listing.lists_part(next, end_msn)));
            if !has_ended && (is_undecided || listing.next_position()?.msn <= clip.first_msn) {
                return None;
            }
        }
        // hls.js loads no further part of a segment once it has the end tag, so the last parts come first.
        let has_end_tag = has_ended
            && !request.next_position.is_some_and(|next| {
                next.msn >= boundaries.live_msn.max(first_msn) && listing.lists_part(next, end_msn)
            });
        if let Span::Clip(clip) = request.span
            && !has_end_tag
        {
            first_msn =
                (self.find_lead_in_msn(track, clip)).clamp(boundaries.window.start, first_msn);
        }
        let mut first_msn_with_parts = boundaries.first_msn_with_parts;
        let mut skip_end_msn = if has_ended { 0 } else { request.skip_end_msn };
        if has_end_tag {
            // The tracks of a clip need not end together.
            if matches!(request.span, Span::Clip(_)) || self.has_unplayable_last_part(track) {
                first_msn_with_parts = end_msn;
            }
        } else if let Some(next) = request.next_position {
            // A viewer inside a segment must not load it whole, and hls.js loads parts only if their
            // list starts in a segment before its own.
            if next.part > 0 && (boundaries.live_msn..=first_msn_with_parts).contains(&next.msn) {
                first_msn_with_parts = next.msn.saturating_sub(2).max(boundaries.live_msn);
            }
            skip_end_msn = skip_end_msn.min(next.msn).min(first_msn_with_parts);
        }
        Some(Extent {
            track,
            span: request.span,
            first_msn,
            first_written_msn: skip_end_msn
                .min(boundaries.unskippable_msn.min(end_msn))
                .max(first_msn),
            first_msn_with_parts,
            has_end_tag,
        })
    }

    /// An edge lists text at once, but audio and video only when it holds their parts.
    fn lists_any_media(&self) -> bool {
        (self.definition.media_track_ids()).any(|id| self.tracks[usize::from(id)].has_begun())
    }

    #[inline]
    pub(crate) fn is_segment_loading(&self, track: TrackId, msn: u64) -> bool {
        self.tracks[usize::from(track)].is_missing_history
            && msn < self.get_boundaries(track).window.start
    }

    /// Whether the playlist of `track` with `span` gets no further part.
    #[inline]
    pub fn has_playlist_ended(&self, track: TrackId, span: Span) -> bool {
        match span {
            Span::Clip(clip) => (self.find_clip_end(track, clip)).is_some_and(|end_msn| {
                self.find_undecided_msn(track, span)
                    .is_none_or(|msn| end_msn <= msn)
            }),
            _ => self.has_track_ended(track),
        }
    }

    /// Returns the number after the last segment of the playlist of `extent`.
    #[inline]
    pub(crate) fn find_end_msn(&self, extent: Extent) -> u64 {
        match extent.span {
            Span::Clip(clip) => self.find_clip_end_msn(extent.track, clip),
            _ => self.get_boundaries(extent.track).window.end,
        }
    }

    fn find_clip_end_msn(&self, track: TrackId, clip: Clip) -> u64 {
        let msns = self.find_clip_msns(track, clip);
        (self.find_undecided_msn(track, Span::Clip(clip)))
            .map_or(msns.end, |msn| msn.clamp(msns.start, msns.end))
    }

    /// Whether most of the playlist is text that is compressed only once.
    #[inline]
    pub fn is_long_playlist(&self, extent: Extent) -> bool {
        let written_count = self.find_end_msn(extent) - extent.first_written_msn;
        written_count >= (GROUP_LENGTH * BLOCK_LENGTH) as u64
    }

    pub(crate) fn compute_boundaries(&self, track: TrackId) -> Boundaries {
        let (definition, listing) = (&self.definition, &self.tracks[usize::from(track)]);
        let mut window = listing.find_window(definition.window_us());
        if definition.tracks[usize::from(track)].kind == TrackKind::Audio {
            window.start = self.skip_expired_substitutes(listing, window.clone());
        }
        let kept_us = SKIP_BOUNDARY * definition.target_duration_us() + listing.open_duration_us();
        Boundaries {
            live_msn: listing.find_window(definition.live_window_us()).start,
            max_first_msn: listing.find_window(MIN_SPAN_US).start.max(window.start),
            unskippable_msn: listing.find_window(kept_us).start,
            first_msn_with_parts: self.find_first_msn_with_parts(track),
            window,
        }
    }

    /// Whether a substitute from segment `first_msn` of `track` on may have expired, and this edge cannot
    /// tell yet. Its own track's window is ahead by about as much as that track's end.
    #[inline]
    fn awaits_substitute_history(&self, track: TrackId, first_msn: u64) -> bool {
        let listing = &self.tracks[usize::from(track)];
        let window = &self.get_boundaries(track).window;
        let is_awaited = |other: TrackId| {
            let lead_count = (self.get_boundaries(other).window.end).saturating_sub(window.end);
            (first_msn..window.end.min(window.start + lead_count + 2)).any(|msn| {
                let substitute = listing.get_entry(msn).and_then(|entry| entry.substitute);
                substitute.is_some_and(|substitute| substitute.track == other)
                    && self.is_segment_loading(other, msn)
            })
        };
        !listing.is_missing_history
            && self.is_missing_history()
            && self.definition.track_ids().any(is_awaited)
    }

    /// Returns the segment of `window` after the last one whose substitute has left its own track's
    /// window. That moves ahead of the window of a track that trails.
    fn skip_expired_substitutes(&self, listing: &TrackListing, window: Range<u64>) -> u64 {
        let find_start_msn = |track: &TrackListing| {
            (!track.is_missing_history)
                .then(|| track.find_window(self.definition.window_us()).start)
        };
        let start_msns = Vec::from_iter(self.tracks.iter().map(|track| find_start_msn(track)));
        let end_msn = start_msns.iter().flatten().copied().fold(0, u64::max);
        let has_expired = |&msn: &u64| {
            let substitute = listing.get_entry(msn).and_then(|entry| entry.substitute);
            substitute.is_some_and(|other| Some(msn) < start_msns[usize::from(other.track)])
        };
        let last_msn = (window.start..end_msn.min(window.end)).rfind(has_expired);
        last_msn.map_or(window.start, |msn| msn + 1)
    }

    /// A part window that begins with a gap is extended to the media before it, up to the skip boundary.
    /// Shaka revises its index only from the first segment with parts. If that is the one after the
    /// gaps, it keeps an earlier hint in its place, and stops. See `journal/bugs/v26-shaka-freezes-after-gap.md`.
    fn find_first_msn_with_parts(&self, track: TrackId) -> u64 {
        let listing = &self.tracks[usize::from(track)];
        let [oldest_msn, first_msn] = [SKIP_BOUNDARY, PART_WINDOW].map(|count| {
            let duration_us = count * self.definition.target_duration_us();
            listing.find_window(duration_us).start
        });
        (oldest_msn..=first_msn)
            .rfind(|&msn| listing.get_entry(msn).is_some_and(|entry| !entry.is_gap))
            .unwrap_or(first_msn)
    }

    /// Whether `track` has ended, and a track of the other kind has ended before the middle of its last part.
    /// If parts are listed, hls.js ends only when both kinds have buffered that time.
    /// See `journal/bugs/v11-hls-js-end.md`.
    fn has_unplayable_last_part(&self, track: TrackId) -> bool {
        let listing = &self.tracks[usize::from(track)];
        let find_midpoint_us = || {
            let segment = listing.get_recent_segment(listing.last_position()?.msn)?;
            Some(listing.presentation_end_us()? - i64::from(segment.parts.last()?.duration_us / 2))
        };
        let get_kind = |id| self.definition.tracks[usize::from(id)].kind;
        let ends_earlier = |other| {
            let end_us = self.tracks[usize::from(other)].presentation_end_us();
            self.has_track_ended(other) && end_us.is_some() && end_us <= find_midpoint_us()
        };
        self.has_track_ended(track)
            && !self.definition.is_text(track)
            && (self.definition.media_track_ids())
                .any(|other| get_kind(other) != get_kind(track) && ends_earlier(other))
    }
}

impl Span {
    /// No playlist of this span lists an earlier segment, unless it is within [`MIN_SPAN_US`] of the end.
    pub(crate) fn get_start_msn(self) -> u64 {
        match self {
            Self::From(msn) => msn,
            Self::Dvr => 0,
            Self::Clip(clip) => clip.first_msn,
        }
    }
}
