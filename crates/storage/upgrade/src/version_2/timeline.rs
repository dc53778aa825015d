//! The timeline, and the changes that records made to one track.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    definition::{StreamDefinition, TrackDefinition},
    steering::SteeringPolicy,
};

/// A media sequence number, and the index of a part in that segment.
pub type Position = (u64, u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline<S = Stream> {
    /// Counts the records that the old release emitted.
    pub sequence: u64,
    pub streams: BTreeMap<u64, S>,
    pub epochs: BTreeMap<String, u64>,
    pub steering: SteeringPolicy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub epoch: u64,
    pub name: String,
    pub definition: StreamDefinition,
    pub tracks: Vec<Track>,
    pub ended: bool,
    pub superseded_tracks: Vec<SupersededTrack>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SupersededTrack {
    pub track: u8,
    pub end_msn: u64,
    pub definition: TrackDefinition,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Track {
    pub first_msn: Option<u64>,
    pub unlisted_end_msn: u64,
    pub part_indices: Range<u64>,
    pub end_us: u64,
    pub segments: VecDeque<Segment>,
    pub inits: BTreeMap<u64, InitSection>,
    pub period_starts: Vec<SegmentHeader>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InitSection {
    pub bytes: Bytes,
    pub last_msn: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment<H = SegmentHeader> {
    #[serde(rename = "h")]
    pub header: H,
    #[serde(rename = "s")]
    pub start_us: u64,
    #[serde(rename = "d")]
    pub duration_us: u32,
    #[serde(rename = "i")]
    pub first_part_index: u64,
    #[serde(rename = "p")]
    pub parts: Vec<Part>,
    #[serde(rename = "c")]
    pub closed: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SegmentHeader {
    #[serde(rename = "m")]
    pub msn: u64,
    #[serde(rename = "d")]
    pub date_us: i64,
    #[serde(rename = "o")]
    pub program_date_offset_us: i64,
    #[serde(rename = "s")]
    pub discontinuity_sequence: u64,
    #[serde(rename = "i")]
    pub init: Option<u64>,
    #[serde(rename = "t")]
    pub decode_time_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    #[serde(rename = "d")]
    pub duration_us: u32,
    #[serde(rename = "l")]
    pub length: u32,
    #[serde(rename = "c")]
    pub checksum: [u8; 16],
    #[serde(rename = "i")]
    pub independent: bool,
    #[serde(rename = "e")]
    pub last: bool,
}

impl<S> Default for Timeline<S> {
    fn default() -> Self {
        Self {
            sequence: 0,
            streams: BTreeMap::new(),
            epochs: BTreeMap::new(),
            steering: SteeringPolicy::default(),
        }
    }
}

impl Segment {
    pub fn is_gap(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn end_date_us(&self) -> i64 {
        self.header.date_us + i64::from(self.duration_us)
    }
}

impl SegmentHeader {
    pub fn move_to_date(&mut self, date_us: i64) {
        let shift_us = date_us.saturating_sub(std::mem::replace(&mut self.date_us, date_us));
        self.decode_time_us =
            (self.decode_time_us).map(|time_us| time_us.saturating_add_signed(shift_us));
    }

    pub fn infer_decode_time(&mut self, earlier: &Self) {
        let elapsed_us = self.date_us.saturating_sub(earlier.date_us);
        let time_us = earlier.decode_time_us.unwrap_or(0);
        self.decode_time_us
            .get_or_insert(time_us.saturating_add_signed(elapsed_us));
    }
}

impl Track {
    pub fn get_segment(&self, msn: u64) -> Option<&Segment> {
        let offset = msn.checked_sub(self.first_msn?)?;
        self.segments.get(offset.try_into().ok()?)
    }

    pub fn get_open_segment(&self) -> Option<&Segment> {
        self.segments.back().filter(|segment| !segment.closed)
    }

    pub fn next_msn(&self) -> Option<u64> {
        Some(self.first_msn? + self.segments.len() as u64)
    }

    pub fn next_position(&self) -> Option<Position> {
        let open = self.get_open_segment();
        (open.map(|open| (open.header.msn, open.parts.len() as u32)))
            .or(self.next_msn().zip(Some(0)))
    }

    pub fn is_in_final_gap(&self, msn: u64) -> bool {
        (self.get_segment(msn))
            .is_some_and(|segment| segment.first_part_index == self.part_indices.end)
    }

    /// Returns whether a segment was open.
    pub fn close_segment(&mut self) -> bool {
        let newest = self.segments.back_mut();
        newest.is_some_and(|segment| !std::mem::replace(&mut segment.closed, true))
    }

    pub fn append_part(&mut self, part: Part) -> Option<()> {
        let segment = self.segments.back_mut()?;
        segment.parts.push(part);
        segment.duration_us = segment.duration_us.saturating_add(part.duration_us);
        segment.closed = part.last;
        self.end_us += u64::from(part.duration_us);
        self.part_indices.end += 1;
        Some(())
    }

    /// Appends a gap if `gap_duration_us` is given, and otherwise an open segment.
    pub fn append_segment(&mut self, header: SegmentHeader, gap_duration_us: Option<u32>) {
        self.close_segment();
        self.first_msn.get_or_insert(header.msn);
        if let Some(init) = header.init.and_then(|id| self.inits.get_mut(&id)) {
            init.last_msn = header.msn;
        }
        self.record_period_start(header, gap_duration_us.is_some());
        let duration_us = gap_duration_us.unwrap_or(0);
        self.segments.push_back(Segment {
            header,
            start_us: self.end_us,
            duration_us,
            first_part_index: self.part_indices.end,
            parts: Vec::new(),
            closed: gap_duration_us.is_some(),
        });
        self.end_us += u64::from(duration_us);
    }

    pub fn record_period_start(&mut self, mut start: SegmentHeader, is_gap: bool) {
        start.init.take_if(|_| is_gap);
        if let Some(previous) = self.period_starts.last()
            && previous.discontinuity_sequence == start.discontinuity_sequence
            && !self.segments.is_empty()
        {
            if previous.init == start.init {
                return;
            }
            start.infer_decode_time(previous);
        }
        self.period_starts.push(start);
    }

    /// Removes the oldest `count` segments, and returns the last of them.
    pub fn expire_segments(&mut self, count: usize) -> Option<Segment> {
        let last = self.segments.drain(..count).next_back()?;
        let first_msn = last.header.msn + 1;
        let begun_count = (self.period_starts).partition_point(|start| start.msn <= first_msn);
        let begun = &self.period_starts[..begun_count];
        let sequence = begun.last().map(|start| start.discontinuity_sequence);
        let retained_count = (begun.iter().rev().take(4))
            .take_while(|start| Some(start.discontinuity_sequence) == sequence)
            .count();
        self.period_starts.drain(..begun_count - retained_count);
        self.inits.retain(|_, init| init.last_msn >= first_msn);
        self.first_msn = Some(first_msn);
        self.part_indices.start = last.first_part_index + last.parts.len() as u64;
        Some(last)
    }
}
