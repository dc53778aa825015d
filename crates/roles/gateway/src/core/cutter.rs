//! Cuts a track's fragments into parts.
//!
//! A fragment that fits the part target is one part, with its bytes unchanged. Short fragments are
//! joined, and a long one is cut between its samples.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection, MAX_FRAGMENT_BYTES, MAX_OVERLAP_US};
use livetier_sequencer::sources::{Fingerprint, SourcePart, StreamLimits};
use livetier_timeline::{Checksum, InitId};

use super::spool::{FragmentInfo, Media};

/// Shorter fragments are joined, since players stall with a hold-back of three such parts.
pub(crate) const MIN_FRAGMENT_US: i64 = 150_000;
/// A segment is shorter than the target duration and this.
pub(crate) const TARGET_MARGIN_US: i64 = 500_000;
/// The limit on joined fragments while the stream has no part target.
const DEFAULT_PART_TARGET_US: i64 = 334_000;
/// HLS requires this share of the part target, except of independent and last parts.
const MIN_PART_PERCENT: i64 = 85;
/// A frame spans dropped ones if it lasts over this many times as long as those before it.
const MIN_LONG_FRAME_RATIO: i64 = 2;
/// Audio is cut inside a fragment only if both of its ends are further than this from a boundary.
const MAX_BOUNDARY_DISTANCE_US: i64 = 250_000;
/// Covers timestamps that were rounded to milliseconds before the encoder.
const ROUNDING_TOLERANCE_US: i64 = 2000;
/// After a part that exceeds the part target by more, the next ones are cut shorter.
const MAX_UNLISTED_US: i64 = 200_000;

/// What the origins have said about the durations of parts and segments.
#[derive(Clone, Copy, Default)]
pub(crate) struct Grid {
    pub limits: Option<StreamLimits>,
    /// The decode time of a recent segment boundary.
    pub boundary_us: Option<i64>,
}

/// Consecutive samples of one track.
pub(crate) struct Part {
    pub init: Arc<InitSection>,
    /// At least one.
    pub pieces: Vec<Fragment>,
    pub arrived_at_us: i64,
    /// That of the longest fragment with samples in the part.
    fragment_duration_us: i64,
    /// The decode time of the latest key frame.
    key_frame_us: Option<i64>,
}

/// How much of a video segment a playlist lacks, because no part may be listed above the part target.
#[derive(Clone, Copy, Default)]
pub(crate) struct Listing {
    end_us: i64,
    unlisted_us: i64,
}

pub(crate) struct Cutter {
    grid: Grid,
    open_part: Option<Part>,
    listing: Listing,
    pub parts: Vec<Part>,
}

impl Cutter {
    /// `listing` is that after the track's previous part.
    pub fn new(grid: Grid, listing: Listing) -> Self {
        Self {
            grid,
            open_part: None,
            listing,
            parts: Vec::new(),
        }
    }

    /// Adds the samples of `media` whose decode time is in `times_us`, until
    /// there are `max_parts` parts. No sample may be missing between them and the previous ones.
    pub fn push_fragment(
        &mut self,
        info: &FragmentInfo,
        media: &Media,
        times_us: Range<i64>,
        max_parts: usize,
    ) {
        let mut index = media.find_sample(times_us.start);
        let end_index = media.find_sample(times_us.end);
        while index < end_index {
            if self.must_start_part(info, media, index) {
                self.finish_part();
            }
            if self.parts.len() >= max_parts {
                return;
            }
            let break_index = self.find_break(info, media, index).min(end_index);
            let piece_end = self.fit_samples(info, media, index, break_index);
            if piece_end > index {
                index = self.append_piece(info, media, index, piece_end);
            }
            if index < media.fragment.samples.len() || self.is_complete(info, media) {
                self.finish_part();
            }
        }
    }

    /// Finishes the part that waits for further samples, if there is one.
    pub fn finish_part(&mut self) {
        if let Some(part) = self.open_part.take() {
            self.listing = self.listing.add_part(&part, self.grid);
            self.parts.push(part);
        }
    }

    /// Returns the time that a part with the first sample `index` of `media`, or else the open one, lists for
    /// earlier parts. It must be that much shorter.
    fn get_unlisted_us(&self, media: &Media, index: usize) -> i64 {
        match &self.open_part {
            Some(part) => (self.listing).get_unlisted_us(
                part.get_start_us(),
                part.pieces[0].independent,
                self.grid,
            ),
            None => (self.listing).get_unlisted_us(
                media.get_time_us(index),
                media.is_key_frame(index),
                self.grid,
            ),
        }
    }

    fn must_start_part(&self, info: &FragmentInfo, media: &Media, index: usize) -> bool {
        let Some(part) = self
            .open_part
            .as_ref()
            .filter(|_| info.part_end_us.is_none())
        else {
            return false;
        };
        let start_us = media.get_time_us(index);
        part.init != media.init
            || start_us - part.get_end_us() > ROUNDING_TOLERANCE_US
            || (index == 0 && media.fragment.starts_segment)
            || (media.is_key_frame(index) && is_separate_key_frame(part.key_frame_us, start_us))
            || part.count_bytes() + media.fragment.bytes.len() > MAX_FRAGMENT_BYTES
    }

    /// Returns the index of the first sample after `index` that must start a part, or else the count.
    fn find_break(&self, info: &FragmentInfo, media: &Media, index: usize) -> usize {
        let (fragment, start_us) = (&media.fragment, media.get_time_us(index));
        let sample_count = fragment.samples.len();
        if info.part_end_us.is_some() {
            return sample_count;
        }
        if !media.init.is_video() {
            let boundary_us = self.grid.find_boundary(start_us + MAX_BOUNDARY_DISTANCE_US);
            return boundary_us
                .filter(|boundary_us| fragment.end_us - boundary_us > MAX_BOUNDARY_DISTANCE_US)
                .map_or(sample_count, |boundary_us| media.find_sample(boundary_us));
        }
        let is_marked = info.has_marks && fragment.duration_us() <= self.grid.get_part_limit_us();
        let mut key_frame_us = self.open_part.as_ref().and_then(|part| part.key_frame_us);
        let mut key_frames = (index..sample_count).filter(|&index| media.is_key_frame(index));
        let separate = key_frames.find(|&candidate| {
            let time_us = media.get_time_us(candidate);
            is_separate_key_frame(key_frame_us.replace(time_us), time_us)
                && candidate > index
                && (!is_marked
                    || self
                        .grid
                        .is_last_fitting_key_frame(time_us, info.key_frame_interval_us))
        });
        separate.unwrap_or(sample_count)
    }

    /// Returns the end of those of the samples `index..end_index` that the open or a new part takes.
    fn fit_samples(&self, info: &FragmentInfo, media: &Media, index: usize, end: usize) -> usize {
        let (start_us, limit_us) = match &self.open_part {
            Some(part) => (part.get_start_us(), self.grid.get_join_limit_us()),
            None => (media.get_time_us(index), self.grid.get_part_limit_us()),
        };
        let unlisted_us = self.get_unlisted_us(media, index);
        if unlisted_us > 0 && info.part_end_us.is_none() {
            let end_us = start_us + limit_us - unlisted_us;
            let min_end = index + usize::from(self.open_part.is_none());
            return (media.find_sample(end_us + 1).saturating_sub(1)).clamp(min_end, end);
        }
        let fits = |end_index: &usize| media.get_time_us(*end_index) - start_us <= limit_us;
        if info.part_end_us.is_some() || fits(&end) {
            return end;
        }
        let fitting_end = (index + 1..end).take_while(fits).last().unwrap_or(index);
        let is_independent = match &self.open_part {
            Some(part) if !self.is_too_short(part) => return index,
            Some(part) => part.pieces[0].independent,
            None if fitting_end == index => return index + 1,
            None => media.fragment.samples[index].is_independent,
        };
        // No cut beside a frame that spans dropped ones meets both limits. The origins list a part
        // that ends with such a frame with the part target, and its excess in the next parts.
        let duration_us = media.get_time_us(fitting_end) - start_us;
        let sample_count = (self.open_part.iter().flat_map(|part| &part.pieces))
            .map(|piece| piece.samples.len())
            .sum::<usize>()
            + (fitting_end - index);
        let frame_us = media.get_time_us(fitting_end + 1) - media.get_time_us(fitting_end);
        let is_long_frame = frame_us * sample_count as i64 > MIN_LONG_FRAME_RATIO * duration_us;
        fitting_end
            + usize::from(is_long_frame && self.grid.is_too_short(duration_us, is_independent))
    }

    /// Adds at least the samples `index..end` to the open part, and returns the end of those added.
    fn append_piece(
        &mut self,
        info: &FragmentInfo,
        media: &Media,
        index: usize,
        end: usize,
    ) -> usize {
        let Media { init, fragment } = media;
        // A piece needs a duration, which samples that last 0 µs do not give it.
        let end = media.extend_samples(end);
        let piece = fragment.slice_samples(index..end, init);
        let part = self.open_part.get_or_insert_with(|| Part {
            init: init.clone(),
            pieces: Vec::new(),
            arrived_at_us: info.arrived_at_us,
            fragment_duration_us: 0,
            key_frame_us: None,
        });
        (part.pieces).push(piece.unwrap_or_else(|_| Fragment::clone(fragment)));
        part.arrived_at_us = part.arrived_at_us.max(info.arrived_at_us);
        part.fragment_duration_us = part.fragment_duration_us.max(fragment.duration_us());
        let key_frame = (index..end).rfind(|&index| media.is_key_frame(index));
        part.key_frame_us = (key_frame.map(|index| media.get_time_us(index))).or(part.key_frame_us);
        end
    }

    /// Whether the open part, which ends with `media`, need not wait for the next fragment.
    fn is_complete(&self, info: &FragmentInfo, media: &Media) -> bool {
        let Some(part) = &self.open_part else {
            return false;
        };
        if let Some(end_us) = info.part_end_us {
            return part.get_end_us() >= end_us;
        }
        let fragment_us = media.fragment.duration_us();
        let tolerance_us = match media.init.is_video() {
            true => ROUNDING_TOLERANCE_US,
            false if info.has_marks => 0,
            false => fragment_us / 2,
        };
        let ends_segment = (self.grid.find_boundary(part.get_end_us() - tolerance_us))
            .is_some_and(|boundary_us| boundary_us <= part.get_end_us() + tolerance_us);
        let has_room = fragment_us < MIN_FRAGMENT_US
            && part.get_duration_us() + fragment_us <= self.grid.get_join_limit_us();
        ends_segment || !(has_room || self.is_too_short(part))
    }

    fn is_too_short(&self, part: &Part) -> bool {
        (self.grid).is_too_short(part.get_duration_us(), part.pieces[0].independent)
    }
}

/// Whether a key frame is far enough from the previous one to start a part.
fn is_separate_key_frame(previous_us: Option<i64>, time_us: i64) -> bool {
    previous_us.is_none_or(|previous_us| time_us - previous_us >= MIN_FRAGMENT_US)
}

impl Grid {
    /// Returns the longest part that fragments are joined to.
    pub fn get_join_limit_us(&self) -> i64 {
        (self.limits).map_or(DEFAULT_PART_TARGET_US, |limits| {
            limits.part_target_us.into()
        })
    }

    fn is_too_short(&self, duration_us: i64, is_independent: bool) -> bool {
        (!is_independent || duration_us < MIN_FRAGMENT_US)
            && self.limits.is_some_and(|limits| {
                100 * duration_us < MIN_PART_PERCENT * i64::from(limits.part_target_us)
            })
    }

    fn get_part_limit_us(&self) -> i64 {
        (self.limits).map_or(i64::MAX, |limits| limits.part_target_us.into())
    }

    /// Whether the segment has no room for `interval_us` after a key frame at `time_us`. The origins
    /// then start a segment there, because an encoder may restart its interval at a scene cut.
    fn is_last_fitting_key_frame(&self, time_us: i64, interval_us: i64) -> bool {
        (self.limits.zip(self.find_boundary(time_us))).is_some_and(|(limits, boundary_us)| {
            let duration_us = i64::from(limits.segment_duration_us);
            let end_us = time_us - (boundary_us - duration_us) + interval_us.min(duration_us);
            end_us + ROUNDING_TOLERANCE_US / 2
                >= i64::from(limits.target_duration_s) * 1_000_000 + TARGET_MARGIN_US
        })
    }

    /// Returns the first expected segment boundary after `time_us`.
    fn find_boundary(&self, time_us: i64) -> Option<i64> {
        let duration_us = i64::from(self.limits?.segment_duration_us).max(1);
        Some(time_us + duration_us - (time_us - self.boundary_us?).rem_euclid(duration_us))
    }
}

impl Listing {
    /// Returns the listing after the next `part`.
    pub fn add_part(self, part: &Part, grid: Grid) -> Self {
        let earlier_us =
            self.get_unlisted_us(part.get_start_us(), part.pieces[0].independent, grid);
        let excess_us =
            (earlier_us + part.get_duration_us()).saturating_sub(grid.get_part_limit_us());
        Self {
            end_us: part.get_end_us(),
            unlisted_us: match part.init.is_video()
                && (earlier_us > 0 || excess_us > MAX_UNLISTED_US)
            {
                true => excess_us.max(0),
                false => 0,
            },
        }
    }

    /// Returns the unlisted time before a part at `start_us`, which is 0 unless that continues the segment.
    fn get_unlisted_us(self, start_us: i64, is_key_frame: bool, grid: Grid) -> i64 {
        let starts_segment = is_key_frame
            && (grid.find_boundary(start_us - MAX_BOUNDARY_DISTANCE_US))
                .is_none_or(|boundary_us| boundary_us <= start_us + MAX_BOUNDARY_DISTANCE_US);
        match start_us == self.end_us && !starts_segment {
            true => self.unlisted_us,
            false => 0,
        }
    }
}

impl Part {
    pub fn get_start_us(&self) -> i64 {
        self.pieces[0].start_us
    }

    pub fn get_end_us(&self) -> i64 {
        self.pieces[self.pieces.len() - 1].end_us
    }

    pub fn get_duration_us(&self) -> i64 {
        self.get_end_us() - self.get_start_us()
    }

    pub fn count_bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.bytes.len()).sum()
    }

    /// Returns the part's description for the origins, and its bytes. With `has_section_copy`, they
    /// start with the initialization section.
    pub fn encode(&self, has_section_copy: bool) -> (SourcePart, Bytes) {
        let (first, last) = (&self.pieces[0], &self.pieces[self.pieces.len() - 1]);
        let section = Some(&self.init.bytes[..]).filter(|_| has_section_copy);
        let bytes = match (section, &self.pieces[..]) {
            (None, [piece]) => piece.bytes.clone(),
            (_, pieces) => {
                let chunks = pieces.iter().map(|piece| &piece.bytes[..]);
                Vec::from_iter(section.into_iter().chain(chunks))
                    .concat()
                    .into()
            }
        };
        let sample = &last.samples[last.samples.len() - 1];
        let offset = i64::from(first.samples[0].composition_offset) * i64::from(first.independent);
        let lead_us = first.start_us - self.init.convert_to_us(first.start_ticks + offset);
        let part = SourcePart {
            start_us: first.start_us,
            end_us: last.end_us,
            last_sample: Fingerprint::compute(
                self.init.convert_to_us(sample.decode_time),
                &sample.data,
            ),
            length: bytes.len() as u32,
            checksum: Checksum::compute(&bytes),
            section: InitId::compute(&self.init.bytes),
            arrived_at_us: self.arrived_at_us,
            fragment_duration_us: self.fragment_duration_us as u32,
            presentation_lead_us: lead_us.clamp(0, MAX_OVERLAP_US) as u32,
            independent: first.independent,
            starts_segment: first.starts_segment,
            follows_hole: false,
        };
        (part, bytes)
    }
}

impl Media {
    /// Returns the decode time of the sample `index`, or the fragment's end after the last one.
    pub fn get_time_us(&self, index: usize) -> i64 {
        (self.fragment.samples.get(index)).map_or(self.fragment.end_us, |sample| {
            self.init.convert_to_us(sample.decode_time)
        })
    }

    /// Returns the index of the first sample at or after the decode time `time_us`.
    pub fn find_sample(&self, time_us: i64) -> usize {
        (self.fragment.samples)
            .partition_point(|sample| self.init.convert_to_us(sample.decode_time) < time_us)
    }

    fn is_key_frame(&self, index: usize) -> bool {
        self.init.is_video() && self.fragment.samples[index].is_independent
    }

    /// Returns the first index from `end` on at which a cut separates two decode times, and leaves
    /// a duration to the remaining samples.
    fn extend_samples(&self, end: usize) -> usize {
        let end = self.find_sample(self.get_time_us(end - 1) + 1);
        match self.get_time_us(end) == self.fragment.end_us {
            true => self.fragment.samples.len(),
            false => end,
        }
    }
}
