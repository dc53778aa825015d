//! Selects the segments of a media playlist. Section numbers refer to draft-pantos-hls-rfc8216bis.

use std::ops::Range;

use livetier_timeline::{Position, TrackId};

use crate::{PlaylistVariant, Span, StreamListing};

/// The skip boundary in target durations: the minimum of section 4.4.3.8.
pub(crate) const SKIP_BOUNDARY: u64 = 6;
/// Parts are listed for this many target durations (section 6.2.2).
const PART_WINDOW: u64 = 3;

/// The segments of one media playlist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    /// All segments, including those that `EXT-X-SKIP` replaces.
    pub msns: Range<u64>,
    /// The first segment that `EXT-X-SKIP` does not replace.
    pub first_written_msn: u64,
    pub first_msn_with_parts: u64,
}

/// What a playlist must list for one viewer to continue without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumePoint {
    /// The oldest segment that the viewer may still download.
    pub download_msn: u64,
    /// The oldest segment that the viewer's previous playlist did not show as complete.
    pub incomplete_msn: u64,
    /// The number of parts of `incomplete_msn` that the viewer knows. With any, it must not load that
    /// segment whole.
    pub known_part_count: u32,
}

impl ResumePoint {
    /// hls.js loads parts only if the list of parts starts in a segment before its own.
    fn lacks_parts(self, first_msn_with_parts: u64) -> bool {
        self.known_part_count > 0 && self.incomplete_msn.max(1) <= first_msn_with_parts
    }
}

impl Extent {
    /// Whether this playlist lists everything that a viewer at `point` needs.
    #[inline]
    pub fn covers_point(&self, point: ResumePoint) -> bool {
        self.msns.start <= point.download_msn
            && self.first_written_msn <= point.incomplete_msn
            && !point.lacks_parts(self.first_msn_with_parts)
    }
}

impl StreamListing {
    /// Returns the extent of [`Self::get_playlist`].
    pub fn find_extent(&self, track: TrackId, variant: PlaylistVariant) -> Extent {
        let (definition, listing) = (&self.definition, &self.tracks[usize::from(track)]);
        let msns = listing.find_window(match variant.span {
            Span::Live => definition.live_window_us(),
            Span::Dvr => definition.window_us(),
        });
        let kept_us = SKIP_BOUNDARY * definition.target_duration_us() + listing.open_duration_us();
        let first_written_msn = match variant.is_delta {
            true => listing.find_window(kept_us).start.max(msns.start),
            false => msns.start,
        };
        let first_msn_with_parts = match self.has_unplayable_last_part(track) {
            true => msns.end,
            false => self.find_first_msn_with_parts(track),
        };
        Extent {
            msns,
            first_written_msn,
            first_msn_with_parts,
        }
    }

    /// A part window that begins with a gap is extended to the media before it, up to the skip boundary.
    /// Shaka revises its index only from the first segment with parts. If that is the one after the
    /// gaps, it keeps an earlier hint in its place, and stops. See `journal/v26-shaka-freezes-after-gap.md`.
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
    /// See `journal/v11-hls-js-end.md`.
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
            && (self.definition.track_ids())
                .any(|other| get_kind(other) != get_kind(track) && ends_earlier(other))
    }

    /// Extends [`Self::find_extent`] back to `point`, or as far as the rewind window reaches.
    /// Returns `None` while the history with the viewer's next segment is still loading.
    pub fn find_resumed_extent(
        &self,
        track: TrackId,
        variant: PlaylistVariant,
        point: ResumePoint,
    ) -> Option<Extent> {
        let listing = &self.tracks[usize::from(track)];
        let oldest_msn = listing.find_window(self.definition.window_us()).start;
        if point.incomplete_msn < oldest_msn && listing.is_missing_history {
            return None;
        }
        let extent = self.find_extent(track, variant);
        let first_msn = point.download_msn.clamp(oldest_msn, extent.msns.start);
        // Only the segments of the short playlist have their parts on every edge.
        let recent_msn = listing.find_window(self.definition.live_window_us()).start;
        let next_position = Position {
            msn: point.incomplete_msn,
            part: point.known_part_count,
        };
        let knows_all_parts =
            self.has_track_ended(track) && Some(next_position) > listing.last_position();
        let (first_msn_with_parts, first_needed_msn) = if point
            .lacks_parts(extent.first_msn_with_parts)
            && !knows_all_parts
            && recent_msn <= point.incomplete_msn
        {
            let msn = point.incomplete_msn.saturating_sub(2).max(recent_msn);
            (msn, msn)
        } else {
            (extent.first_msn_with_parts, point.incomplete_msn)
        };
        Some(Extent {
            msns: first_msn..extent.msns.end,
            first_written_msn: match variant.is_delta {
                true => first_needed_msn.clamp(first_msn, extent.first_written_msn),
                false => first_msn,
            },
            first_msn_with_parts,
        })
    }
}
