//! Start-over and clips: a range of whole segments, under the URIs of the live stream.
//!
//! The times of a request are resolved once, to a [`Clip`] that every later URL carries. See
//! `journal/start-over-and-clips.md`.

use std::{fmt, ops::Range, sync::Arc};

use livetier_timeline::{TrackId, TrackKind, is_dead_at};

use crate::{Span, StreamListing, listing::Entry, parse_decimal};

/// Bounds the memory of one listing's DASH periods, because a request can name any clip.
const MAX_CACHED_CLIPS: usize = 32;
/// Playlists round their dates to milliseconds. A time that is copied from one selects that boundary.
const DATE_TOLERANCE_US: i64 = 500;
/// Audio and video segments begin a few frames apart. A scheduled end at their common boundary must
/// exclude the next segment of both.
const SCHEDULE_TOLERANCE_US: i64 = 100_000;
/// Chromium starts up to 1 s before the first sample of a track. Before that, it seeks for ever.
const MAX_AUDIO_DELAY_US: i64 = 900_000;
/// The most segments that the live playlists of a clip list before it.
const MAX_LEAD_IN_SEGMENTS: u64 = 5;

/// The segments from `first_msn` to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Clip {
    pub first_msn: u64,
    pub end: ClipEnd,
}

/// Where a [`Clip`] ends, unless its stream ends earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ClipEnd {
    Open,
    /// Before the segment with this number.
    Msn(u64),
    /// At a program date, in Unix milliseconds, that had no segment yet when the clip was resolved.
    Scheduled(u64),
}

/// Program dates, in microseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeRange {
    pub start_us: i64,
    pub end_us: Option<i64>,
}

/// Why a [`TimeRange`] selects no clip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClipError {
    /// The history is still loading, or the first segment is about to be complete.
    Pending,
    /// The range has expired, lies within an outage, or is in the future.
    NoMedia,
}

impl Clip {
    /// Parses the text of [`Self::fmt`].
    pub fn parse(text: &[u8]) -> Option<Self> {
        let mut fields = (text.strip_prefix(b"clip-")?).splitn(2, |&byte| byte == b'-');
        let first_msn = parse_decimal(fields.next()?)?;
        let end = match fields.next() {
            None => ClipEnd::Open,
            Some([b't', digits @ ..]) => ClipEnd::Scheduled(parse_decimal(digits)?),
            Some(digits) => ClipEnd::Msn(parse_decimal(digits).filter(|&msn| msn > first_msn)?),
        };
        Some(Self { first_msn, end })
    }

    /// No playlist of this clip lists an earlier segment.
    pub(crate) fn get_earliest_msn(self) -> u64 {
        match self.end {
            ClipEnd::Msn(_) => self.first_msn,
            _ => self.first_msn.saturating_sub(MAX_LEAD_IN_SEGMENTS),
        }
    }
}

impl fmt::Display for Clip {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "clip-{}", self.first_msn)?;
        match self.end {
            ClipEnd::Open => Ok(()),
            ClipEnd::Msn(msn) => write!(formatter, "-{msn}"),
            ClipEnd::Scheduled(date_ms) => write!(formatter, "-t{date_ms}"),
        }
    }
}

impl StreamListing {
    /// Returns the segments that overlap `range`. A writer can state a date twice, and then the first
    /// segment with it counts.
    pub fn resolve_clip(&self, range: TimeRange) -> Result<Clip, ClipError> {
        if self.is_missing_history() {
            return Err(ClipError::Pending);
        }
        let windows = (self.definition.track_ids()).map(|track| &self.get_boundaries(track).window);
        let msns = (windows.filter(|window| !window.is_empty()).cloned())
            .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end));
        let msns = match msns {
            Some(msns) => msns,
            None if self.tracks.iter().any(|track| track.has_begun()) => {
                return Err(ClipError::NoMedia);
            }
            None => 0..0,
        };
        let mut entries =
            (msns.start..self.find_open_msn(msns)).filter_map(|msn| self.find_reference_entry(msn));
        let start_us = range.start_us.saturating_add(DATE_TOLERANCE_US);
        // A held request is resolved again for each publication, so this case needs no search.
        let horizon_us = 3 * self.definition.target_duration_us() as i64;
        let is_imminent = entries.clone().next_back().is_none_or(|newest| {
            let lead_us = start_us.saturating_sub(newest.get_program_dates_us().end);
            (0..horizon_us).contains(&lead_us)
        });
        if is_imminent && !self.ended {
            return Err(ClipError::Pending);
        }
        let first = entries.find(|entry| entry.get_program_dates_us().end > start_us);
        let mut first = first.ok_or(ClipError::NoMedia)?;
        // hls.js shows no frame of a finished playlist that begins with a gap in its video.
        let mut candidates = std::iter::once(first)
            .chain(entries.clone())
            .take_while(|entry| {
                (range.end_us).is_none_or(|end_us| {
                    entry.get_program_dates_us().start < end_us.saturating_sub(DATE_TOLERANCE_US)
                })
            });
        if let Some(entry) =
            candidates.find(|entry| self.find_entry(entry.header.msn, true).is_some())
        {
            first = entry;
        }
        let entries = entries.skip_while(|entry| entry.header.msn <= first.header.msn);
        // The documents would otherwise lack the audio or the video that arrives a moment later.
        let is_behind = |track: TrackId| {
            self.definition.tracks[usize::from(track)].kind != TrackKind::Text
                && self.is_running(track)
                && self.get_boundaries(track).window.end <= first.header.msn
        };
        if self.definition.track_ids().any(is_behind) {
            return Err(ClipError::Pending);
        }
        let end = match range.end_us {
            Some(end_us) => self.resolve_end(first, entries, end_us)?,
            None => ClipEnd::Open,
        };
        let first_msn = first.header.msn;
        Ok(Clip { first_msn, end })
    }

    /// Returns the listing from which the DASH manifest of `clip` is rendered. It has ended if the
    /// clip has.
    pub fn get_clip_listing(&self, clip: Clip) -> Arc<Self> {
        let mut listings = self.clip_listings.lock();
        if listings.len() == MAX_CACHED_CLIPS && !listings.contains_key(&clip) {
            listings.clear();
        }
        let create_listing = || Arc::new(self.restrict_to_clip(clip));
        listings.entry(clip).or_insert_with(create_listing).clone()
    }

    /// Whether the last segment of `clip` is complete in every track that has had a segment.
    pub fn has_clip_ended(&self, clip: Clip) -> bool {
        let begun_tracks = (self.definition.track_ids())
            .filter(|&track| self.tracks[usize::from(track)].has_begun());
        let flags = begun_tracks.map(|track| self.find_clip_end(track, clip).is_some());
        flags.min().unwrap_or(self.ended)
    }

    /// Returns the number after the last segment of `clip` in `track`, once that segment is complete.
    pub(crate) fn find_clip_end(&self, track: TrackId, clip: Clip) -> Option<u64> {
        let next = self.tracks[usize::from(track)].next_position();
        let (end_msn, is_final) = self.find_common_end(clip);
        match is_final && next.is_some_and(|next| end_msn <= next.msn) {
            true => Some(end_msn),
            false => (self.has_track_ended(track))
                .then(|| end_msn.min(self.get_boundaries(track).window.end)),
        }
    }

    /// Returns the listed segments of `clip` in `track`.
    pub(crate) fn find_clip_msns(&self, track: TrackId, clip: Clip) -> Range<u64> {
        let window = &self.get_boundaries(track).window;
        let first_msn = clip.first_msn.clamp(window.start, window.end);
        first_msn..self.find_common_end(clip).0.clamp(first_msn, window.end)
    }

    /// Whether the next part of `track` may lie after the end of `clip`.
    pub(crate) fn has_reached_clip_end(&self, track: TrackId, clip: Clip) -> bool {
        matches!(clip.end, ClipEnd::Scheduled(date_ms)
            if self.find_scheduled_end(track, clip.first_msn, date_ms).is_some())
    }

    /// Returns the segment with which the live playlists of `clip` begin. Shaka takes them for a sliding
    /// window, and leaves a position near its start. See `journal/bugs/pl11-late-reload-skips-start.md`.
    ///
    /// The segments before the clip belong to one run, because players differ in what a discontinuity
    /// adds to the offset of `EXT-X-START`.
    pub(crate) fn find_lead_in_msn(&self, track: TrackId, clip: Clip) -> u64 {
        let needs_video = self.find_entry(clip.first_msn, true).is_some();
        // The result must not fall when another track's history arrives.
        let has_media = |msn| {
            self.find_entry(msn, needs_video).is_some()
                || (self.definition.track_ids()).any(|other| self.is_segment_loading(other, msn))
        };
        let listing = &self.tracks[usize::from(track)];
        let find_run = |msn| Some(listing.get_entry(msn)?.header.discontinuity_sequence);
        let msns = (clip.get_earliest_msn()..clip.first_msn).rev();
        let run = msns.clone().next().and_then(find_run);
        let lead_in = msns.take_while(|&msn| find_run(msn) == run && has_media(msn));
        lead_in.last().unwrap_or(clip.first_msn)
    }

    /// Returns the time from the start of the segments `msns` until they have ended in all audio and
    /// video tracks, as far as those differ by a few frames.
    pub(crate) fn find_common_duration_us(&self, msns: Range<u64>) -> u64 {
        let iter_dates_us = |msn| {
            (self.iter_media_tracks())
                .filter_map(move |(_, track)| Some(track.get_entry(msn)?.get_program_dates_us()))
        };
        let start_us = iter_dates_us(msns.start).map(|dates| dates.start).min();
        let end_us = iter_dates_us(msns.end - 1).map(|dates| dates.end).max();
        let references = msns.filter_map(|msn| self.find_reference_entry(msn));
        let reference_us: i64 = references.map(|entry| i64::from(entry.duration_us)).sum();
        let duration_us = end_us.unwrap_or(0) - start_us.unwrap_or(0);
        duration_us.clamp(reference_us, reference_us + SCHEDULE_TOLERANCE_US) as u64
    }

    /// Returns the time in the playlist of `track` from the first segment of `clip` to its first audio, if
    /// hls.js cannot start before that.
    pub(crate) fn find_audio_delay_us(&self, track: TrackId, clip: Clip) -> Option<u64> {
        let video = self.find_entry(clip.first_msn, true)?.header;
        let (_, audio) = (self.iter_media_tracks())
            .filter(|(definition, _)| definition.kind == TrackKind::Audio)
            .filter_map(|(definition, track)| {
                let mut runs = track.iter_runs_from(clip.first_msn);
                let (_, msns) = runs.find(|(start, _)| start.init.is_some())?;
                let audio = track.get_entry(msns.start.max(clip.first_msn))?.header;
                Some(((audio.msn, definition.get_default_rank()), audio))
            })
            .min_by(|(first, _), (second, _)| first.cmp(second))?;
        let is_late = audio.date_us - video.date_us > MAX_AUDIO_DELAY_US
            && audio.discontinuity_sequence == video.discontinuity_sequence
            && audio.msn < self.find_common_end(clip).0;
        let listing = &self.tracks[usize::from(track)];
        let last = listing.get_entry(audio.msn).filter(|_| is_late)?;
        let earlier = (clip.first_msn..audio.msn).filter_map(|msn| listing.get_entry(msn));
        let earlier_us: u64 = earlier.map(|entry| u64::from(entry.duration_us)).sum();
        Some(earlier_us + (audio.date_us - last.header.date_us).max(0) as u64)
    }

    /// Whether `track` has a segment in `clip` that is no gap, or can still get one.
    pub(crate) fn has_media_in_clip(&self, track: TrackId, clip: Clip) -> bool {
        let listing = &self.tracks[usize::from(track)];
        (self.is_running(track) && self.find_clip_end(track, clip).is_none())
            || (self.find_clip_msns(track, clip))
                .any(|msn| listing.get_entry(msn).is_some_and(|entry| !entry.is_gap))
    }

    /// Whether `track` is a dead rendition of the live `clip`, and another one can play all of that. Shaka
    /// cannot load a live playlist that ends in gaps. See `journal/bugs/ac7-start-over-with-removed-rendition.md`.
    pub(crate) fn is_superseded(&self, track: TrackId, clip: Clip) -> bool {
        let get_description = |id: TrackId| &self.definition.tracks[usize::from(id)];
        let own = get_description(track);
        let can_replace = |other: TrackId| {
            let first_msn = clip
                .first_msn
                .max(self.find_leading_end_msn(other, Span::Clip(clip)));
            let mut runs = self.tracks[usize::from(other)].iter_runs_from(first_msn);
            self.is_running(other)
                && get_description(other)
                    .rank_leading_substitute(own)
                    .is_some()
                && runs.all(|(start, _)| start.init.is_some())
        };
        own.kind == TrackKind::Video
            && self.tracks[usize::from(track)].is_dead()
            && !self.has_clip_ended(clip)
            && self.definition.track_ids().any(can_replace)
    }

    /// Whether `track` is dead at the first or the last listed segment of `clip`.
    pub(crate) fn is_dead_in_clip(&self, track: TrackId, clip: Clip) -> bool {
        let period_starts = &self.tracks[usize::from(track)].period_starts;
        let mut msns = self.find_clip_msns(track, clip);
        let mut limits = [msns.next(), msns.next_back()].into_iter().flatten();
        limits.any(|msn| is_dead_at(period_starts, msn))
    }

    /// Returns the date of the first listed segment of `clip` that has media.
    pub(crate) fn find_clip_start_us(&self, clip: Clip) -> Option<i64> {
        let ranges = (self.definition.track_ids()).map(|track| self.find_clip_msns(track, clip));
        let mut msns = (ranges.filter(|msns| !msns.is_empty())).min_by_key(|msns| msns.start)?;
        let entry = msns.find_map(|msn| self.find_reference_entry(msn))?;
        Some(entry.header.date_us)
    }

    /// Returns the number before which the segments of all tracks belong to `clip`, and whether that
    /// is final. A scheduled clip has each segment that any audio or video track needs to reach its end,
    /// so the number never falls, whichever track is listed first.
    fn find_common_end(&self, clip: Clip) -> (u64, bool) {
        let date_ms = match clip.end {
            ClipEnd::Open => return (u64::MAX, false),
            ClipEnd::Msn(msn) => return (msn, true),
            ClipEnd::Scheduled(date_ms) => date_ms,
        };
        let mut end_msn = clip.first_msn.saturating_add(1);
        let (mut is_reached, mut is_pending) = (false, false);
        for track in self.definition.media_track_ids() {
            let track_end = self.find_scheduled_end(track, clip.first_msn, date_ms);
            end_msn = end_msn.max(track_end.unwrap_or(self.get_boundaries(track).window.end));
            is_reached |= track_end.is_some();
            is_pending |= track_end.is_none() && self.is_running(track);
        }
        (end_msn, is_reached && !is_pending)
    }

    /// Returns the number after the segment with which `track` first reaches `date_ms` from `first_msn`
    /// on. Program dates rise within a run, and can fall between two runs.
    fn find_scheduled_end(&self, track: TrackId, first_msn: u64, date_ms: u64) -> Option<u64> {
        let listing = &self.tracks[usize::from(track)];
        let end_us = i64::try_from(date_ms.saturating_mul(1000)).unwrap_or(i64::MAX);
        let limit_us = end_us - SCHEDULE_TOLERANCE_US;
        let is_before = |entry: Entry| entry.get_program_dates_us().end < limit_us;
        let (_, msns) = listing.iter_runs_from(first_msn).find(|(_, msns)| {
            let last = (msns.clone().next_back()).and_then(|msn| listing.get_entry(msn));
            last.is_some_and(|last| last.header.msn >= first_msn && !is_before(last))
        })?;
        let msn = listing.partition_msns(|entry| {
            let msn = entry.header.msn;
            msn < msns.start.max(first_msn) || (msn < msns.end && is_before(entry))
        });
        Some(msn + u64::from(listing.get_entry(msn)?.get_program_dates_us().start < limit_us))
    }

    /// Returns the first of `msns` whose reference segment can still grow, or else their end.
    fn find_open_msn(&self, msns: Range<u64>) -> u64 {
        let next_positions = self.tracks.iter().filter_map(|track| track.next_position());
        (next_positions.map(|next| next.msn))
            .filter(|&msn| (self.find_reference_entry(msn)).is_some_and(|entry| !entry.closed))
            .fold(msns.end, u64::min)
    }

    fn is_running(&self, track: TrackId) -> bool {
        let listing = &self.tracks[usize::from(track)];
        listing.has_begun() && !listing.is_dead() && !self.has_track_ended(track)
    }

    /// `later_entries` are the complete segments after `first`.
    fn resolve_end(
        &self,
        first: Entry,
        mut later_entries: impl Iterator<Item = Entry>,
        end_us: i64,
    ) -> Result<ClipEnd, ClipError> {
        let limit_us = end_us.saturating_sub(DATE_TOLERANCE_US);
        if first.get_program_dates_us().start >= limit_us {
            return Err(ClipError::NoMedia);
        }
        let mut last = first;
        while last.get_program_dates_us().end < limit_us {
            match later_entries.next() {
                Some(next) if next.get_program_dates_us().start < limit_us => last = next,
                None if !self.ended => return Ok(ClipEnd::Scheduled(end_us.max(0) as u64 / 1000)),
                _ => break,
            }
        }
        Ok(ClipEnd::Msn(last.header.msn + 1))
    }

    /// Returns the longest video segment `msn`, or without video the longest of any track.
    fn find_reference_entry(&self, msn: u64) -> Option<Entry> {
        self.find_entry(msn, true)
            .or_else(|| self.find_entry(msn, false))
    }

    fn find_entry(&self, msn: u64, needs_video: bool) -> Option<Entry> {
        (self.definition.tracks.iter().zip(&self.tracks))
            .filter(|(definition, _)| !needs_video || definition.kind == TrackKind::Video)
            .filter_map(|(_, track)| track.get_entry(msn).filter(|entry| !entry.is_gap))
            .max_by_key(|entry| (entry.duration_us, entry.closed))
    }
}

impl Entry {
    /// Returns the dates that an HLS playlist states for this segment.
    fn get_program_dates_us(self) -> Range<i64> {
        let start_us = self.header.date_us + self.header.program_date_offset_us;
        start_us..start_us + i64::from(self.duration_us)
    }
}
