//! Assigns the date of each segment.

use std::ops::Range;

use livetier_timeline::{DEAD_TRACK_GAP_COUNT, Segment, SegmentHeader, TrackId, TrackKind};

use crate::{
    PartUpload, RuleVersion,
    editor::{Period, StreamEditor},
};

/// The years 1970 to 8999.
pub(crate) const DATE_RANGE_US: Range<i64> = 0..221_845_392_000_000_000;

/// A browser plays across a hole of two frames, which this is at 80 frames a second.
const MAX_PLAYABLE_HOLE_US: i64 = 25_000;
/// Players keep the audio of up to 0.1 s before a period, and a browser plays across two audio frames.
const MIN_AUDIO_HOLE_US: i64 = 250_000;

impl StreamEditor<'_> {
    /// Returns the date of a new period whose media has `date_us`.
    ///
    /// A period never precedes earlier media, whatever the writer's or the origin's clock says. Nor does
    /// it leave a hole in the video alone: Chromium would play the audio across that, and then stop for
    /// good at a buffered position, from which no player seeks. See `journal/bugs/v30-hole-in-video-only.md`.
    pub fn raise_period_date(&self, date_us: i64) -> i64 {
        let date_us = date_us.max(self.state.get_end_date(self.stream()).unwrap_or(i64::MIN));
        if self.rule_version < RuleVersion::V4 {
            return date_us;
        }
        let find_media_end = |kind| {
            let tracks = self.stream().definition.track_ids();
            let ends_us =
                (tracks.filter(|&track| self.get_kind(track) == kind)).filter_map(|track| {
                    let segments = self.get_track(track).segments().iter().rev();
                    let mut recent = segments.take(DEAD_TRACK_GAP_COUNT as usize + 1);
                    recent
                        .find(|segment| !segment.is_gap())
                        .map(Segment::end_date_us)
                });
            ends_us.max()
        };
        match (
            find_media_end(TrackKind::Video),
            find_media_end(TrackKind::Audio),
        ) {
            (Some(video_us), Some(audio_us)) if date_us - video_us > MAX_PLAYABLE_HOLE_US => {
                date_us.max(audio_us + MIN_AUDIO_HOLE_US)
            }
            _ => date_us,
        }
    }

    /// Returns the current period, or begins one at `upload`.
    pub fn resolve_period(&mut self, upload: &PartUpload) -> Period {
        let is_pending = std::mem::take(&mut self.state.discontinuity_pending);
        let discontinuity_sequence = match self.state.period {
            Some(period) if !is_pending => return period,
            Some(period) => period.discontinuity_sequence + 1,
            None => 0,
        };
        let date_us = self.raise_period_date(upload.date_us.unwrap_or(upload.received_at_us));
        *self.state.period.insert(Period {
            first_msn: upload.position.msn,
            date_us,
            program_date_offset_us: upload.date_us.map_or(0, |stated_us| stated_us - date_us),
            discontinuity_sequence,
        })
    }

    /// Returns the date of the segment that `upload` opens, which is the next one of `track`.
    pub fn assign_date(&self, track: TrackId, upload: &PartUpload, period: Period) -> i64 {
        let (msn, kind) = (upload.position.msn, self.get_kind(track));
        let neighbor = self
            .iter_media_segments(msn)
            .min_by_key(|&(other, _)| other != kind);
        // One number means one media time in all video renditions.
        let mut renditions = neighbor.into_iter().chain(self.iter_segments(msn));
        if kind == TrackKind::Video
            && let Some((_, segment)) = renditions.find(|&(other, _)| other == kind)
        {
            return segment.header.date_us;
        }
        let neighbor = neighbor.map(|(_, segment)| segment);
        let previous = self.get_newest_segment(track);
        let (expected_us, anchor) = match previous {
            _ if msn == period.first_msn => (period.date_us, neighbor),
            Some(segment) if !segment.is_gap() => (self.continue_date(kind, segment), previous),
            _ => {
                let earlier = self
                    .iter_media_segments(msn.wrapping_sub(1))
                    .map(|(_, segment)| segment);
                let earlier = earlier.max_by_key(|segment| segment.end_date_us());
                let date_us = (neighbor.map(|segment| segment.header.date_us))
                    .or(previous.or(earlier).map(Segment::end_date_us));
                (
                    date_us.unwrap_or(upload.received_at_us),
                    neighbor.or(earlier),
                )
            }
        };
        // A larger difference is a wrap or a reset of the decode times, or another track's origin.
        let tolerance_us = self.stream().definition.max_segment_duration_us();
        let earliest_us = match previous {
            Some(segment) if msn == period.first_msn => segment.end_date_us().min(period.date_us),
            Some(segment) => segment.header.date_us + 1,
            None => DATE_RANGE_US.start,
        };
        anchor
            .and_then(|anchor| map_decode_time(anchor.header, upload.decode_time_us?))
            .filter(|date_us| date_us.abs_diff(expected_us) <= tolerance_us)
            .map_or(expected_us, |date_us| date_us.max(earliest_us))
    }

    /// Returns the date that follows `previous`. For video that is the end of the longest rendition,
    /// so that a segment that was cut short in one of them does not move the later dates.
    fn continue_date(&self, kind: TrackKind, previous: &Segment) -> i64 {
        let get_end_date = |track| {
            let segment = self
                .find_segment(track, previous.header.msn)
                .filter(|segment| !segment.is_gap())?;
            let start_us = self
                .find_segment(track, previous.header.msn.wrapping_sub(1))
                .filter(|earlier| {
                    !earlier.is_gap()
                        && earlier.header.discontinuity_sequence
                            == segment.header.discontinuity_sequence
                })
                .map_or(i64::MIN, Segment::end_date_us);
            Some(start_us.max(segment.header.date_us) + i64::from(segment.duration_us))
        };
        (self.stream().definition.track_ids())
            .filter(|&track| [kind, self.get_kind(track)] == [TrackKind::Video; 2])
            .filter_map(get_end_date)
            .fold(previous.end_date_us(), i64::max)
    }

    fn iter_media_segments(&self, msn: u64) -> impl Iterator<Item = (TrackKind, &Segment)> {
        self.iter_segments(msn)
            .filter(|(_, segment)| !segment.is_gap())
    }
}

/// Returns the date of `decode_time_us`, by the date and the decode time of `anchor`.
fn map_decode_time(anchor: SegmentHeader, decode_time_us: u64) -> Option<i64> {
    let offset_us = decode_time_us.checked_signed_diff(anchor.decode_time_us?)?;
    anchor.date_us.checked_add(offset_us)
}
