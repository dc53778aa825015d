//! P2b: every playlist of a track, from every edge, must describe one timeline.

use livetier_history::{Listing, Merge, ObjectEvidence, ObjectKey, Position, Predicate};

use super::media::get_init_key;
use super::{Track, Validator};
use crate::exchange::Exchange;
use crate::playlist::{MediaPlaylist, Segment};

/// Playlists may round each duration to milliseconds.
const DURATION_ROUNDING_US: u64 = 500;
/// The base of deltas extends this far beyond the longest playlist, for edges that lag.
const EXTRA_KNOWN_SEGMENTS: usize = 256;

impl Validator {
    /// Returns a closed segment that an earlier playlist of `track` listed.
    pub fn get_known_segment(&self, track: usize, msn: u64) -> Option<&Segment> {
        self.tracks[track].segments.get(&msn)
    }

    /// Completes a new playlist from its base, checks it against all earlier ones, and records it.
    pub(super) fn merge_playlist(
        &mut self,
        track_index: usize,
        playlist: &mut MediaPlaylist,
        exchange: &Exchange,
    ) {
        for (resource, position) in &playlist.reports {
            if let Some(&reported) = self.playlist_tracks.get(resource.get_path()) {
                self.tracks[reported]
                    .evidence
                    .first_reported_us
                    .entry(*position)
                    .or_insert(exchange.end_us);
            }
        }
        let track = &mut self.tracks[track_index];
        track.target_duration_us = Some(playlist.target_duration_us);
        if playlist.is_ended {
            let ends = &mut track.evidence.first_ended_us;
            ends.entry(playlist.get_next_position())
                .or_insert(exchange.end_us);
        }
        track.complete_delta(playlist);
        track.listed.include_playlist(playlist);
        let edge = self.sites.edge_names[exchange.request.site.edge].clone();
        let mut recorder = ListingRecorder {
            conflict: track.find_delta_conflict(playlist),
            track,
            listing: Listing {
                path: String::new(),
                duration_us: 0,
                date_us: None,
                discontinuity: None,
                gap: false,
                first_named_us: exchange.end_us,
                edge,
            },
        };
        recorder.record_playlist(playlist);
        recorder.record_date_ranges(playlist);
        if let Some(conflict) = recorder.conflict {
            let message = format!("{}: {conflict}", recorder.track.id);
            self.report_violation(Predicate::P2b, message, exchange);
        }
    }
}

impl Track {
    /// Compares the stated date of segment `msn` with the nearest earlier one plus the durations.
    fn find_date_conflict(&self, msn: u64) -> Option<String> {
        let stated_us = self.segments.get(&msn)?.date_us?;
        let (mut elapsed_us, mut tolerance_us) = (0, Listing::DATE_TOLERANCE_US);
        for earlier_msn in (0..msn).rev() {
            let earlier = self.segments.get(&earlier_msn)?;
            elapsed_us += earlier.whole.as_ref()?.duration_us;
            tolerance_us += DURATION_ROUNDING_US;
            if let Some(date_us) = earlier.date_us {
                let error_us = stated_us.abs_diff(date_us.saturating_add_unsigned(elapsed_us));
                return (error_us > tolerance_us).then(|| {
                    format!(
                        "the stated and the derived date of segment {msn} differ by {error_us} us"
                    )
                });
            }
        }
        None
    }

    /// Compares the EXT-X-DISCONTINUITY-SEQUENCE of a delta with the count of its first skipped
    /// segment, whose own EXT-X-DISCONTINUITY tag the sequence may leave out.
    fn find_delta_conflict(&self, playlist: &MediaPlaylist) -> Option<String> {
        let (msn, sequence) = (playlist.first_msn, playlist.discontinuity_sequence);
        let is_delta = playlist.first_listed_msn > msn && playlist.head.is_none();
        let first = self.segments.get(&msn).filter(|_| is_delta)?;
        let count = first.discontinuity?;
        (count.wrapping_sub(sequence) > first.starts_discontinuity.into()).then(|| format!("a delta has the discontinuity sequence {sequence}, but segment {msn} has the count {count}"))
    }

    /// Restores the state that the skipped segments of a delta would have set.
    fn complete_delta(&self, playlist: &mut MediaPlaylist) {
        let is_delta = playlist.first_listed_msn > playlist.first_msn;
        let Some(base) = is_delta
            .then(|| self.segments.get(&(playlist.first_listed_msn - 1)))
            .flatten()
        else {
            return;
        };
        let mut discontinuity = base.discontinuity;
        for segment in &mut playlist.segments {
            discontinuity =
                discontinuity.map(|count| count.wrapping_add(segment.starts_discontinuity.into()));
            segment.discontinuity = discontinuity;
            segment.init = segment.init.take().or_else(|| base.init.clone());
        }
    }
}

/// Adds the entries of one playlist to a track's evidence.
struct ListingRecorder<'a> {
    track: &'a mut Track,
    /// The first contradiction found.
    conflict: Option<String>,
    /// The entry being recorded. Most are already known, so its strings are reused.
    listing: Listing,
}

impl ListingRecorder<'_> {
    fn record_playlist(&mut self, playlist: &MediaPlaylist) {
        let mut inits: Vec<_> = playlist
            .segments
            .iter()
            .filter_map(|segment| segment.init.as_ref())
            .collect();
        inits.dedup_by(|next, previous| next.is_same_object(previous));
        for init in inits {
            self.record_listing(get_init_key(init), init.get_path());
        }
        let head = playlist.head.as_ref().map(|(msn, segment)| (*msn, segment));
        for (msn, segment) in head.into_iter().chain(playlist.iter_segments()) {
            self.record_segment(msn, segment);
        }
        let length = playlist.get_next_position().msn - playlist.first_msn;
        self.track.window_length =
            (length as usize).clamp(self.track.window_length, MediaPlaylist::MAX_KNOWN_SEGMENTS);
        while self.track.segments.len() > self.track.window_length + EXTRA_KNOWN_SEGMENTS {
            self.track.segments.pop_first();
        }
    }

    fn record_date_ranges(&mut self, playlist: &MediaPlaylist) {
        let Track {
            segments,
            date_ranges,
            ..
        } = &mut *self.track;
        let first_date_us = (segments.get(&playlist.first_msn)).and_then(|first| first.date_us);
        let conflict = date_ranges.merge_playlist(playlist, first_date_us, &self.listing.edge);
        self.conflict = self.conflict.take().or(conflict);
        if let Some(date_us) = segments.values().next().and_then(|oldest| oldest.date_us) {
            date_ranges.remove_ranges_before(date_us);
        }
    }

    fn record_segment(&mut self, msn: u64, segment: &Segment) {
        let get_part_key = |index: usize| ObjectKey::Part(Position::new(msn, index as u32));
        let parts = segment
            .parts
            .iter()
            .enumerate()
            .map(|(index, part)| (get_part_key(index), part, index == 0));
        self.listing.discontinuity = segment.discontinuity;
        for (key, entry, is_dated) in parts.chain(
            segment
                .whole
                .iter()
                .map(|whole| (ObjectKey::Segment(msn), whole, true)),
        ) {
            (self.listing.duration_us, self.listing.gap) = (entry.duration_us, entry.is_gap);
            self.listing.date_us = segment.date_us.filter(|_| is_dated);
            self.record_listing(key, entry.resource.get_path());
        }
        if segment.whole.is_none() {
            return;
        }
        let part_count = segment.parts.len();
        if part_count > 0
            && (segment.has_missing_parts()
                || self
                    .track
                    .evidence
                    .objects
                    .contains_key(&get_part_key(part_count)))
        {
            self.conflict.get_or_insert_with(|| {
                format!("segment {msn} is longer than the {part_count} parts listed for it")
            });
        }
        let known = self.track.segments.entry(msn).or_insert_with(|| Segment {
            parts: Vec::new(),
            ..segment.clone()
        });
        known.keys = known.keys.or(segment.keys);
        if segment.keys.is_some() && segment.keys != known.keys {
            self.conflict.get_or_insert_with(|| {
                format!("segment {msn} has other EXT-X-KEY tags than in an earlier playlist")
            });
        }
        let was_compared = known.has_derived_date && known.date_us.is_some();
        known.date_us = known.date_us.or(segment.date_us);
        known.has_derived_date |= segment.has_derived_date;
        if known.has_derived_date && !was_compared && self.conflict.is_none() {
            self.conflict = self.track.find_date_conflict(msn);
        }
    }

    fn record_listing(&mut self, key: ObjectKey, path: &str) {
        path.clone_into(&mut self.listing.path);
        let (listing, object) = (
            &self.listing,
            self.track.evidence.objects.entry(key).or_default(),
        );
        let Some(first) = object.listings.first() else {
            object.listings = vec![listing.clone()];
            return;
        };
        if !first.agrees_with(listing) {
            self.conflict.get_or_insert_with(|| {
                format!(
                    "{key} is listed as {}, but {} listed it as {}",
                    describe_listing(listing),
                    first.edge,
                    describe_listing(first)
                )
            });
        } else if first.date_us.is_some() >= listing.date_us.is_some()
            && first.discontinuity >= listing.discontinuity
        {
            return;
        }
        object.merge_from(ObjectEvidence {
            listings: vec![listing.clone()],
            deliveries: Vec::new(),
        });
    }
}

fn describe_listing(listing: &Listing) -> String {
    let date = listing
        .date_us
        .and_then(|date_us| jiff::Timestamp::from_microsecond(date_us).ok());
    let details = [
        Some(format!("{} us", listing.duration_us)),
        date.map(|date| date.to_string()),
        listing
            .discontinuity
            .map(|count| format!("discontinuity {count}")),
        listing.gap.then(|| "gap".to_owned()),
    ];
    format!(
        "{} ({})",
        listing.path,
        details.into_iter().flatten().collect::<Vec<_>>().join(", ")
    )
}
