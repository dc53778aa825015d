//! Which source a stream publishes, how far each track has got, and what its next part would do.
//!
//! The state machine and the planner both read this, so stored logs depend on it.

use std::{collections::BTreeMap, ops::Range};

use livetier_timeline::{Segment, Stream, TrackId, TrackKind};
use serde::{Deserialize, Serialize};

use super::{
    Recording, SegmentRules, Source, SourcePart, events::PublishedExtent,
    recording::ROUNDING_TOLERANCE_US,
};

/// The key frames of renditions with different frame rates differ by less than this.
pub(super) const FRAME_TOLERANCE_US: i64 = 50_000;
/// A longer time without samples needs a discontinuity.
pub(super) const MAX_DROPPED_FRAMES_US: i64 = 1_000_000;
/// An audio segment is closed early only this close to the expected boundary.
const MAX_BOUNDARY_DISTANCE_US: i64 = 250_000;
const MAX_SEARCHED_SEGMENTS: usize = 64;
/// Covers the rounding of a sample's duration to the ticks of a timescale of 10 kHz or more.
const TICK_TOLERANCE_US: i64 = 100;

/// The latest selection of a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Publication {
    pub(super) source: String,

    /// False after [`super::Action::Deselect`], and once a direct writer has taken the stream.
    pub(crate) is_active: bool,
    pub(super) rules: SegmentRules,
    /// The first segment on this source's timeline, and the decode time at which its media starts.
    pub(super) first_msn: u64,
    pub(super) start_us: i64,
    /// The latest segment boundary that a track has chosen. Later ones are predicted from it.
    pub(super) anchor: Boundary,
    /// Added to a decode time, it gives the date.
    pub(super) date_offset_us: i64,
    pub(super) program_date_offset_us: i64,
    /// Added to a decode time, it gives the arrival time at which the HLS date is true.
    #[serde(default)]
    pub(super) arrival_offset_us: Option<i64>,
    pub(super) cursors: BTreeMap<TrackId, Cursor>,
    /// The latest arrival of a published part, of this source or an earlier one.
    pub(super) published_at_us: i64,
    /// A part that arrived earlier precedes what earlier sources have published.
    pub(super) min_arrival_us: i64,
    /// The stream's part count after the latest part of a source.
    pub(super) part_count: u64,
    /// What `source` has published since it took over. Needs [`crate::RuleVersion::V4`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) extent: Option<PublishedExtent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Boundary {
    pub msn: u64,
    pub time_us: i64,
}

/// The position of one of the stream's tracks in the source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub source_track: String,
    /// The newest published part.
    pub last: SourcePart,
    pub is_attached: bool,
    /// `last` came through the parts API, so only its end and its section are known.
    pub is_inherited: bool,
    /// The encoder changes its key at its marks, so audio segments must begin exactly there.
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub rotates_keys: bool,
    /// Another source continues `last` only within [`TICK_TOLERANCE_US`]. Needs [`crate::RuleVersion::V4`].
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub needs_exact_start: bool,
}

/// What the log does with a track's next part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Continue,
    BeginSegment,
    /// It does not continue the track: after a hole, a long jump or a change of section.
    StopAtBreak,
    /// It exceeds the part target.
    StopAtLongPart,
    /// It has no key frame, and does not fit the open segment.
    StopAtFullSegment,
    /// Other tracks must first show whether it begins a segment.
    StopAtBoundary,
}

/// A stream with its publication.
#[derive(Clone, Copy)]
pub(super) struct Grid<'a> {
    pub stream: &'a Stream,
    pub publication: &'a Publication,
}

impl Publication {
    /// Returns the earliest arrival with which `source` can follow. A run that has published nothing
    /// is not limited by this one, because an encoder's last request can arrive after its restart.
    pub(super) fn get_min_arrival_us(&self, stream: &Stream, id: &str, source: &Source) -> i64 {
        match self.source == id || source.is_unpublished() {
            true => self.min_arrival_us,
            false => self.published_at_us - stream.definition.max_segment_duration_us() as i64,
        }
    }
}

impl Cursor {
    /// Whether `last` comes from another source than `recording`, and has presented the start of its `part`.
    pub fn overlaps_part(&self, recording: &Recording, part: &SourcePart) -> bool {
        let time_us = self.last.last_sample.time_us;
        part.get_presentation_us() <= time_us && recording.published_until_us < Some(time_us)
    }

    /// Returns the part after `last`, and whether it decodes directly after `last`.
    pub fn find_next_part<'a>(&self, recording: &'a Recording) -> Option<(&'a SourcePart, bool)> {
        let time_us =
            (self.last.last_sample.time_us).max(recording.published_until_us.unwrap_or(0));
        let index = recording.find_index_after(time_us);
        let part = recording.parts.get(index)?;
        let follows_last = !part.follows_hole
            && (recording.get_predecessor(index))
                .is_some_and(|previous| previous.last_sample == self.last.last_sample);
        let (start_us, tolerance_us) = match self.needs_exact_start {
            true => (part.get_presentation_us(), TICK_TOLERANCE_US),
            false => (part.start_us, ROUNDING_TOLERANCE_US),
        };
        let meets_last = (start_us - self.last.end_us).abs() <= tolerance_us
            && (part.independent || self.is_inherited);
        let is_continuous = (follows_last || meets_last) && part.section == self.last.section;
        Some((part, is_continuous))
    }
}

impl<'a> Grid<'a> {
    pub fn get_kind(&self, track: TrackId) -> TrackKind {
        self.stream.definition.tracks[usize::from(track)].kind
    }

    /// Iterates over segment `msn` of the video tracks, if that is on the source's timeline.
    pub fn iter_video_segments(self, msn: u64) -> impl Iterator<Item = &'a Segment> {
        (self.stream.iter_tracks())
            .filter(move |(id, _)| {
                self.get_kind(*id) == TrackKind::Video && msn >= self.publication.first_msn
            })
            .filter_map(move |(_, track)| track.get_segment(msn))
    }

    /// Returns the decode time at which a video track has begun segment `msn`.
    pub fn find_video_boundary(&self, msn: u64) -> Option<i64> {
        let segment = self
            .iter_video_segments(msn)
            .find(|segment| !segment.is_gap());
        segment.and_then(get_start_us)
    }

    /// Returns the decode time at which segment `msn` starts, or is expected to.
    pub fn get_boundary(&self, msn: u64) -> i64 {
        self.find_video_boundary(msn).unwrap_or_else(|| {
            let anchor = self.publication.anchor;
            let duration_us = i64::from(self.publication.rules.duration_us);
            let count = msn.wrapping_sub(anchor.msn) as i64;
            // Video that has passed its expected boundary delays all later ones.
            let segments = self
                .iter_video_segments(anchor.msn)
                .filter(|segment| !segment.is_gap());
            let longest_us = segments.map(|segment| i64::from(segment.duration_us)).max();
            let delay_us = longest_us
                .filter(|_| count > 0)
                .map_or(0, |time_us| (time_us - duration_us).max(0));
            (anchor.time_us + delay_us).saturating_add(count.saturating_mul(duration_us))
        })
    }

    /// Returns the decode times of the latest consecutive gaps among the recent segments of `track`,
    /// without those that the adjoining segments have.
    pub fn find_latest_gap_us(&self, track: TrackId) -> Option<Range<i64>> {
        let segments = self.stream.tracks[usize::from(track)].segments().iter();
        let recent = (segments.rev().take(MAX_SEARCHED_SEGMENTS))
            .take_while(|segment| segment.header.msn >= self.publication.first_msn);
        let (mut start_us, mut end_us) = (None, i64::MAX);
        for segment in recent {
            let first_us = get_start_us(segment)?;
            let last_us = first_us.saturating_add(segment.duration_us.into());
            match (segment.is_gap(), start_us) {
                (false, None) => end_us = first_us,
                (false, Some(time_us)) => return Some(last_us.max(time_us)..end_us),
                (true, None) => (start_us, end_us) = (Some(first_us), end_us.min(last_us)),
                (true, Some(_)) => start_us = Some(first_us),
            }
        }
        Some(start_us?..end_us)
    }

    /// Whether `part` exceeds the part target by more than rounding or one long frame.
    pub fn is_too_long(&self, part: &SourcePart) -> bool {
        let part_target_us = self.stream.definition.part_target_us() as i64;
        let has_long_frame = 3 * (part.end_us - part.last_sample.time_us)
            > part.duration_us() + ROUNDING_TOLERANCE_US;
        let end_us = if has_long_frame {
            part.last_sample.time_us
        } else {
            part.end_us
        };
        end_us - part.start_us > part_target_us + ROUNDING_TOLERANCE_US
    }

    /// Returns the next part of the attached `track`, and what happens to it.
    pub fn find_next_step(&self, track: TrackId, source: &Source) -> Option<(SourcePart, Step)> {
        let cursor = (self.publication.cursors.get(&track)).filter(|cursor| cursor.is_attached)?;
        let recording = source.tracks.get(&cursor.source_track)?;
        let (part, is_continuous) = cursor.find_next_part(recording)?;
        let segment = self.stream.tracks[usize::from(track)].get_open_segment();
        let start_us = segment.and_then(get_start_us).unwrap_or(cursor.last.end_us);
        let max_duration_us = self.stream.definition.max_segment_duration_us() as i64;
        let is_full = part.end_us - start_us > max_duration_us;
        let step = if !is_continuous
            || (is_full && part.start_us - cursor.last.end_us > MAX_DROPPED_FRAMES_US)
        {
            Step::StopAtBreak
        } else if self.is_too_long(part) {
            Step::StopAtLongPart
        } else if segment.is_none_or(|open| self.is_boundary(track, open, start_us, part)) {
            Step::BeginSegment
        } else if segment.is_some_and(|open| self.awaits_boundary(track, open, part)) {
            Step::StopAtBoundary
        } else if !is_full && self.is_last_fitting_key_frame(track, start_us, part) {
            match self.is_common_key_frame(source, part) {
                Some(true) => Step::BeginSegment,
                None if recording.parts.back() == Some(part) => Step::StopAtBoundary,
                _ => Step::Continue,
            }
        } else if !is_full {
            Step::Continue
        } else if part.independent || self.publication.rules.splits_long_segments {
            Step::BeginSegment
        } else {
            Step::StopAtFullSegment
        };
        if step == Step::BeginSegment && !part.independent && !self.can_chain(track) {
            return Some((*part, Step::StopAtBreak));
        }
        let is_early = step == Step::BeginSegment
            && self.awaits_video(track, get_next_msn(self.stream, track));
        Some((*part, if is_early { Step::StopAtBoundary } else { step }))
    }

    /// Whether the open segment, which starts at `start_us`, has no room for another key frame
    /// interval after `part`, or is the rest of a split one. An encoder may restart that interval at a
    /// scene cut.
    fn is_last_fitting_key_frame(&self, track: TrackId, start_us: i64, part: &SourcePart) -> bool {
        if !self.publication.rules.follows_scene_cuts
            || self.get_kind(track) != TrackKind::Video
            || !part.independent
        {
            return false;
        }
        let open = self.stream.tracks[usize::from(track)].get_open_segment();
        if self.publication.rules.ends_split_segments && !open.is_some_and(starts_with_key_frame) {
            return true;
        }
        let segments = self.stream.tracks[usize::from(track)]
            .segments()
            .iter()
            .rev()
            .take(2);
        let segments = segments.filter(|segment| segment.header.msn >= self.publication.first_msn);
        let runs = segments.flat_map(|segment| segment.parts.chunk_by(|_, next| !next.independent));
        let interval_us = runs
            .map(|parts| {
                parts
                    .iter()
                    .map(|part| u64::from(part.duration_us))
                    .sum::<u64>()
            })
            .max();
        let end_us = part.start_us
            + interval_us
                .unwrap_or(0)
                .min(self.publication.rules.duration_us.into()) as i64;
        end_us + ROUNDING_TOLERANCE_US - start_us
            > self.stream.definition.max_segment_duration_us() as i64
    }

    /// Whether all attached renditions can begin a segment with `part`. `None` if that is not known yet.
    fn is_common_key_frame(&self, source: &Source, part: &SourcePart) -> Option<bool> {
        let mut result = Some(true);
        for (_, cursor) in
            (self.publication.cursors.iter()).filter(|(track, _)| self.is_attached_video(**track))
        {
            let recording = source.tracks.get(&cursor.source_track)?;
            match recording
                .parts
                .get(recording.find_index_after(part.start_us - FRAME_TOLERANCE_US))
            {
                _ if self.has_passed(cursor, part) => return Some(false),
                Some(other)
                    if other.independent
                        && other.start_us <= part.start_us + FRAME_TOLERANCE_US => {}
                Some(_) => return Some(false),
                None => result = None,
            }
        }
        result
    }

    /// Whether the track of `cursor` has published the time at which `part` starts.
    fn has_passed(&self, cursor: &Cursor, part: &SourcePart) -> bool {
        let end_us = match self.publication.rules.tolerates_overlaps {
            true => cursor.last.last_sample.time_us.midpoint(cursor.last.end_us),
            false => cursor.last.end_us,
        };
        end_us > part.start_us + FRAME_TOLERANCE_US
    }

    /// Whether the next segment of `track` may begin without a key frame. A player resets its decoder
    /// at a gap and at a discontinuity.
    pub fn can_chain(&self, track: TrackId) -> bool {
        let newest = self.stream.tracks[usize::from(track)].segments().back();
        newest.is_some_and(|newest| {
            let (msn, sequence) = (newest.header.msn + 1, newest.header.discontinuity_sequence);
            let mut others = self
                .stream
                .tracks
                .iter()
                .filter_map(|other| other.get_segment(msn));
            !newest.is_gap()
                && msn > self.publication.first_msn
                && others.all(|other| other.header.discontinuity_sequence == sequence)
        })
    }

    /// Whether `part` can follow a hole in the open segment of the attached `track`.
    pub fn can_rejoin(&self, track: TrackId, part: &SourcePart) -> bool {
        let cursor = (self.publication.cursors.get(&track)).filter(|cursor| cursor.is_attached);
        let open = self.stream.tracks[usize::from(track)].get_open_segment();
        let max_duration_us = self.stream.definition.max_segment_duration_us() as i64;
        cursor.zip(open).is_some_and(|(cursor, open)| {
            part.independent
                && part.section == cursor.last.section
                && part.start_us > cursor.last.last_sample.time_us
                && !self.is_too_long(part)
                && open.parts.len() < crate::parts::MAX_PARTS_PER_SEGMENT as usize
                && get_start_us(open)
                    .is_some_and(|start_us| part.end_us - start_us <= max_duration_us)
        })
    }

    /// Whether `track` must not predict the start of segment `msn`.
    fn awaits_video(&self, track: TrackId, msn: u64) -> bool {
        self.publication.rules.awaits_video
            && self.get_kind(track) == TrackKind::Audio
            && msn > self.publication.anchor.msn
            && self.has_attached_video()
    }

    pub fn has_attached_video(&self) -> bool {
        (self.publication.cursors.keys()).any(|&track| self.is_attached_video(track))
    }

    pub fn is_attached_video(&self, track: TrackId) -> bool {
        let cursor = self.publication.cursors.get(&track);
        self.get_kind(track) == TrackKind::Video && cursor.is_some_and(|cursor| cursor.is_attached)
    }

    /// Whether `part` begins the segment after `open`, which starts at `start_us`.
    fn is_boundary(
        &self,
        track: TrackId,
        open: &Segment,
        start_us: i64,
        part: &SourcePart,
    ) -> bool {
        let (rules, next_msn) = (self.publication.rules, open.header.msn + 1);
        let elapsed_us = part.start_us - start_us;
        if open.parts.len() >= crate::parts::MAX_PARTS_PER_SEGMENT as usize {
            return true;
        }
        if self.get_kind(track) == TrackKind::Audio {
            let is_marked = part.starts_segment && 2 * elapsed_us >= rules.duration_us.into();
            let time_us = match (self.rotates_keys(track), part.starts_segment) {
                (false, _) => part.start_us.midpoint(part.end_us),
                (true, true) => part.start_us + MAX_BOUNDARY_DISTANCE_US,
                (true, false) => part.start_us - MAX_BOUNDARY_DISTANCE_US,
            };
            return time_us >= self.get_boundary(next_msn) || (is_marked && !self.has_video());
        }
        // One number means one media time in all renditions, so the first of them decides.
        if let Some(boundary_us) = self.find_video_boundary(next_msn) {
            if self.is_split(next_msn) {
                return part.start_us.midpoint(part.end_us) >= boundary_us;
            }
            let delay_us = match part.independent {
                true => -FRAME_TOLERANCE_US,
                false => i64::from(rules.duration_us) / 2,
            };
            return part.start_us >= boundary_us + delay_us;
        }
        let min_duration_us = match part.starts_segment {
            true => rules.min_marked_duration_us,
            false => rules.min_duration_us,
        };
        let has_passed = |(other, cursor): (&TrackId, &Cursor)| {
            self.get_kind(*other) == TrackKind::Video
                && cursor.is_attached
                && self.has_passed(cursor, part)
        };
        part.independent
            && elapsed_us >= min_duration_us.into()
            && !self.publication.cursors.iter().any(has_passed)
    }

    pub fn rotates_keys(&self, track: TrackId) -> bool {
        (self.publication.cursors.get(&track)).is_some_and(|cursor| cursor.rotates_keys)
    }

    /// Whether the source has published video. Otherwise the audio chooses the boundaries.
    pub fn has_video(&self) -> bool {
        let mut tracks = self.publication.cursors.keys();
        tracks.any(|&track| self.get_kind(track) == TrackKind::Video)
    }

    /// Whether `part` is expected to end segment `msn`, which starts at `start_us`.
    ///
    /// Shaka takes the preload hint of an open segment for one more part of it, and so loads that
    /// part twice unless the segment is closed at once.
    pub fn predict_last(&self, track: TrackId, msn: u64, start_us: i64, part: &SourcePart) -> bool {
        if self.get_kind(track) == TrackKind::Audio {
            let distance_us = (part.duration_us() / 2).min(MAX_BOUNDARY_DISTANCE_US);
            return part.end_us + distance_us >= self.get_boundary(msn + 1)
                && !self.awaits_video(track, msn + 1)
                && !self.rotates_keys(track);
        }
        // A last sample that is declared too long can reach the boundary, although another precedes that.
        let get_sample_us = |part: &SourcePart| part.end_us - part.last_sample.time_us;
        let may_overlap = self.publication.rules.tolerates_overlaps
            && (self.publication.cursors.get(&track))
                .is_some_and(|cursor| 2 * get_sample_us(part) > 3 * get_sample_us(&cursor.last));
        if may_overlap || self.is_continued_after(msn, part) {
            return false;
        }
        let duration_us = i64::from(self.publication.rules.duration_us);
        let is_regular = |start_us: i64, end_us: i64| {
            (end_us - start_us - duration_us).abs() <= 2 * ROUNDING_TOLERANCE_US
        };
        // The two segments before it show whether the key frames come at the expected interval.
        let find_key_frame = |count| {
            let msn = (msn.checked_sub(count)).filter(|&msn| msn >= self.publication.first_msn)?;
            let segment = self.stream.tracks[usize::from(track)].get_segment(msn)?;
            get_start_us(segment).filter(|_| starts_with_key_frame(segment))
        };
        let has_key_frame = match part.start_us == start_us {
            true => part.independent,
            false => find_key_frame(0).is_some(),
        };
        has_key_frame
            && is_regular(start_us, part.end_us)
            && find_key_frame(1).is_some_and(|previous_us| {
                is_regular(previous_us, start_us)
                    && find_key_frame(2).is_some_and(|time_us| is_regular(time_us, previous_us))
            })
    }
}

/// Returns the decode time of the segment's first sample.
pub(super) fn get_start_us(segment: &Segment) -> Option<i64> {
    i64::try_from(segment.header.decode_time_us?).ok()
}

pub(super) fn starts_with_key_frame(segment: &Segment) -> bool {
    segment.parts.first().is_some_and(|part| part.independent)
}

/// Returns the number of the first segment that `track` has not begun.
pub(super) fn get_next_msn(stream: &Stream, track: TrackId) -> u64 {
    let position = crate::get_next_position(stream, track).unwrap_or_default();
    position.msn + u64::from(position.part > 0)
}

/// Returns the number of the first segment that no track has begun.
pub(super) fn get_next_common_msn(stream: &Stream) -> u64 {
    let tracks = stream.tracks.iter();
    let msns = tracks.filter_map(|track| track.next_segment_msn());
    msns.max().unwrap_or(0)
}
