//! Start-over and clips: a range of whole segments, under the URIs of the live stream.
//!
//! The times of a request are resolved once, to a [`Clip`] that every later URL carries. See
//! `journal/start-over-and-clips.md`.

use std::{fmt, ops::Range, sync::Arc};

use livetier_timeline::{TrackId, TrackKind, is_dead_at};

use crate::{StreamListing, listing::Entry, parse_decimal};

/// Bounds the memory of one listing's DASH periods, because a request can name any clip.
const MAX_CACHED_CLIPS: usize = 32;
/// Playlists round their dates to milliseconds. A time that is copied from one selects that boundary.
const DATE_TOLERANCE_US: i64 = 500;
/// Audio and video segments begin a few frames apart. A scheduled end at their common boundary must
/// exclude the next segment of both.
const SCHEDULE_TOLERANCE_US: i64 = 100_000;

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
    /// At a date that had no segment yet when the clip was resolved, in Unix milliseconds of
    /// [`livetier_timeline::SegmentHeader::date_us`].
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
        let mut entries = (msns.unwrap_or_default())
            .filter_map(|msn| self.find_reference_entry(msn))
            .filter(|entry| entry.closed);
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
        let listing = &self.tracks[usize::from(track)];
        let window = &self.get_boundaries(track).window;
        let incomplete_msn = listing.next_position().map(|position| position.msn);
        let end_msn = match clip.end {
            ClipEnd::Open => None,
            ClipEnd::Msn(msn) => Some(msn).filter(|&msn| Some(msn) <= incomplete_msn),
            ClipEnd::Scheduled(date_ms) => {
                let end_us = i64::try_from(date_ms.saturating_mul(1000)).unwrap_or(i64::MAX);
                let end_us = end_us - SCHEDULE_TOLERANCE_US;
                let msn = listing.partition_msns(|entry| entry.header.date_us < end_us);
                let reaches_end = |last: Entry| {
                    last.closed && last.header.date_us + i64::from(last.duration_us) >= end_us
                };
                let last = msn.checked_sub(1).and_then(|msn| listing.get_entry(msn));
                (msn < window.end || last.is_some_and(reaches_end))
                    .then(|| msn.max(clip.first_msn.saturating_add(1)))
                    .filter(|&msn| Some(msn) <= incomplete_msn)
            }
        };
        end_msn.or_else(|| self.has_track_ended(track).then_some(window.end))
    }

    /// Returns the listed segments of `clip` in `track`.
    pub(crate) fn find_clip_msns(&self, track: TrackId, clip: Clip) -> Range<u64> {
        let window = &self.get_boundaries(track).window;
        let end_msn = self.find_clip_end(track, clip).unwrap_or(window.end);
        let first_msn = clip.first_msn.clamp(window.start, window.end);
        first_msn..end_msn.max(first_msn)
    }

    /// Whether `track` has a segment in `clip` that is no gap, or can still get one.
    pub(crate) fn has_media_in_clip(&self, track: TrackId, clip: Clip) -> bool {
        let listing = &self.tracks[usize::from(track)];
        (self.is_running(track) && self.find_clip_end(track, clip).is_none())
            || (self.find_clip_msns(track, clip))
                .any(|msn| listing.get_entry(msn).is_some_and(|entry| !entry.is_gap))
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
                None if !self.ended => {
                    let date_us = end_us.saturating_sub(last.header.program_date_offset_us);
                    return Ok(ClipEnd::Scheduled(date_us.max(0) as u64 / 1000));
                }
                _ => break,
            }
        }
        Ok(ClipEnd::Msn(last.header.msn + 1))
    }

    /// Returns segment `msn` of the first track with media there, and prefers video.
    fn find_reference_entry(&self, msn: u64) -> Option<Entry> {
        self.find_entry(msn, true)
            .or_else(|| self.find_entry(msn, false))
    }

    fn find_entry(&self, msn: u64, needs_video: bool) -> Option<Entry> {
        (self.definition.tracks.iter().zip(&self.tracks))
            .filter(|(definition, _)| !needs_video || definition.kind == TrackKind::Video)
            .find_map(|(_, track)| track.get_entry(msn).filter(|entry| !entry.is_gap))
    }
}

impl Entry {
    /// Returns the dates that an HLS playlist states for this segment.
    fn get_program_dates_us(self) -> Range<i64> {
        let start_us = self.header.date_us + self.header.program_date_offset_us;
        start_us..start_us + i64::from(self.duration_us)
    }
}
