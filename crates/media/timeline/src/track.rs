//! The segments of one track.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ApplyError, Cue, Incarnation, IncarnationStart, Incarnations, InitId, KeyChange, PagedDeque,
    Part, Position, SegmentHeader, Substitute, TrackChange,
};

/// Whether a run of media begins a DASH period depends on the two runs before it, and that period
/// can last through the gaps after it. So this many expired runs of the same discontinuity are kept.
const RETAINED_EXPIRED_RUNS: usize = 3;

/// The retained segments of one track.
///
/// A cold node first loads only the newest segments. Until [`Track::prepend_history`] has supplied
/// the others, it knows that they exist but not what they contain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Track {
    /// The oldest retained segment, loaded or not. `None` before the first segment.
    pub(crate) first_msn: Option<u64>,
    /// No playlist names a segment before this number.
    pub(crate) unlisted_end_msn: u64,
    /// The indices of the retained parts, loaded or not.
    pub(crate) part_indices: Range<u64>,
    /// The total duration of all segments so far, expired ones included.
    pub(crate) end_us: u64,
    pub(crate) segments: PagedDeque<Segment>,
    pub(crate) inits: BTreeMap<InitId, InitSection>,
    pub(crate) period_starts: Vec<SegmentHeader>,
    #[serde(default, skip_serializing_if = "Incarnations::is_empty")]
    pub(crate) incarnations: Incarnations,
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub(crate) key_changes: Arc<[KeyChange]>,
}

/// One segment, complete or growing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    #[serde(rename = "h")]
    pub header: SegmentHeader,
    /// The total duration of the track's earlier segments. Unlike the date, it never jumps.
    #[serde(rename = "s")]
    pub start_us: u64,
    /// The total duration of `parts`, or the duration of the gap.
    #[serde(rename = "d")]
    pub duration_us: u32,
    #[serde(rename = "i")]
    pub first_part_index: u64,
    /// Empty only in a gap.
    #[serde(rename = "p")]
    pub parts: Vec<Part>,
    /// No further part will be added.
    #[serde(rename = "c")]
    pub closed: bool,
    /// What HLS players load instead, if this is a gap of a dead audio track.
    #[serde(rename = "u", default, skip_serializing_if = "Option::is_none")]
    pub substitute: Option<Substitute>,
    /// See [`Self::cues`].
    #[serde(rename = "x", default, skip_serializing_if = "Option::is_none")]
    pub(crate) cues: Option<Arc<Vec<Cue>>>,
}

/// The result of [`Track::find_part`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PartLookup<'a> {
    Found {
        position: Position,
        part: &'a Part,
    },
    /// Not committed as of this timeline's sequence.
    Future,
    /// Retained, but in history that this node has not loaded yet.
    NotLoaded,
    Expired,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct InitSection {
    pub(crate) bytes: Bytes,
    /// The newest segment that refers to this section.
    pub(crate) last_msn: u64,
}

impl Segment {
    /// Whether this is a declared gap.
    pub fn is_gap(&self) -> bool {
        self.parts.is_empty()
    }

    /// The indices of the segment's parts so far.
    pub fn part_indices(&self) -> Range<u64> {
        self.first_part_index..self.first_part_index + self.parts.len() as u64
    }

    /// The size of the segment's parts so far, in bytes.
    pub fn length(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.length)).sum()
    }

    /// The track time at which the segment's media ends so far.
    pub fn end_us(&self) -> u64 {
        self.start_us + u64::from(self.duration_us)
    }

    /// The program date at which the segment's media ends so far.
    pub fn end_date_us(&self) -> i64 {
        self.header.date_us + i64::from(self.duration_us)
    }
}

impl Track {
    /// The loaded segments, oldest first. Their numbers are contiguous.
    pub fn segments(&self) -> &PagedDeque<Segment> {
        &self.segments
    }

    /// The number of the oldest retained segment, loaded or not.
    pub fn first_msn(&self) -> Option<u64> {
        self.first_msn
    }

    /// The number of the oldest retained segment that a playlist may name.
    pub fn first_listed_msn(&self) -> Option<u64> {
        Some(self.first_msn?.max(self.unlisted_end_msn))
    }

    /// The indices of the retained parts, loaded or not. The end is the index of the next part.
    pub fn part_indices(&self) -> Range<u64> {
        self.part_indices.clone()
    }

    /// The total duration of all segments so far, expired ones included.
    pub fn end_us(&self) -> u64 {
        self.end_us
    }

    /// The first segment of each retained run that has one discontinuity sequence and one
    /// initialization section, loaded or not. The oldest runs may have expired, partly or wholly.
    /// Gaps form runs of their own, whose `init` is `None` here. An audio run has the start time
    /// of the video segment with its first number.
    pub fn period_starts(&self) -> &[SegmentHeader] {
        &self.period_starts
    }

    /// The incarnations in the names of the retained files, loaded or not.
    pub fn incarnations(&self) -> &Incarnations {
        &self.incarnations
    }

    /// The key changes that apply to a retained segment, loaded or not, oldest first.
    pub fn key_changes(&self) -> &Arc<[KeyChange]> {
        &self.key_changes
    }

    /// The newest segment, if it can still grow.
    pub fn get_open_segment(&self) -> Option<&Segment> {
        self.segments.back().filter(|segment| !segment.closed)
    }

    /// The number of the first segment that has not begun. `None` before the first segment.
    pub fn next_segment_msn(&self) -> Option<u64> {
        self.segments
            .back()
            .map(|segment| segment.header.msn + 1)
            .or(self.first_msn)
    }

    /// The lowest position that is still free. `None` before the first segment.
    pub fn next_position(&self) -> Option<Position> {
        match self.get_open_segment() {
            Some(segment) => Some(Position {
                msn: segment.header.msn,
                part: segment.parts.len() as u32,
            }),
            None => self.next_segment_msn().map(|msn| Position { msn, part: 0 }),
        }
    }

    /// Returns segment `msn`, if it is loaded.
    pub fn get_segment(&self, msn: u64) -> Option<&Segment> {
        let offset = msn.checked_sub(self.segments.front()?.header.msn)?;
        self.segments.get(usize::try_from(offset).ok()?)
    }

    /// Returns the part with `index`, or the reason for its absence.
    pub fn find_part(&self, index: u64) -> PartLookup<'_> {
        if index >= self.part_indices.end {
            return PartLookup::Future;
        }
        if index < self.part_indices.start {
            return PartLookup::Expired;
        }
        let offset = self
            .segments
            .partition_point(|segment| segment.part_indices().end <= index);
        match self.segments.get(offset) {
            Some(segment) if segment.part_indices().contains(&index) => {
                let part = (index - segment.first_part_index) as u32;
                let position = Position {
                    msn: segment.header.msn,
                    part,
                };
                PartLookup::Found {
                    position,
                    part: &segment.parts[part as usize],
                }
            }
            _ => PartLookup::NotLoaded,
        }
    }

    /// Returns an initialization section to which a retained segment refers.
    pub fn get_init(&self, id: InitId) -> Option<&Bytes> {
        self.inits.get(&id).map(|init| &init.bytes)
    }

    /// All retained initialization sections.
    pub fn inits(&self) -> impl Iterator<Item = (InitId, &Bytes)> {
        self.inits.iter().map(|(id, init)| (*id, &init.bytes))
    }

    /// Returns the loaded segments that overlap the last `duration_us` of media.
    pub fn get_window(
        &self,
        duration_us: u64,
    ) -> impl DoubleEndedIterator<Item = &Segment> + ExactSizeIterator + Clone {
        let start_us = self.end_us.saturating_sub(duration_us);
        let offset = self
            .segments
            .partition_point(|segment| segment.end_us() <= start_us);
        self.segments.range(offset..)
    }

    /// Returns the numbers of the segments that are retained but not loaded, if there are any.
    pub fn get_missing_history(&self) -> Option<Range<u64>> {
        let missing = self.first_msn?..self.segments.front()?.header.msn;
        (!missing.is_empty()).then_some(missing)
    }

    /// Returns up to `max_count` loaded segments that end just before `before_msn`, oldest first.
    pub fn get_history(&self, before_msn: u64, max_count: usize) -> Vec<Segment> {
        let end = self
            .segments
            .partition_point(|segment| segment.header.msn < before_msn);
        self.segments
            .range(end.saturating_sub(max_count)..end)
            .cloned()
            .collect()
    }

    /// Adds a page from another node's [`Track::get_history`], and returns the number of segments
    /// added. Segments that are loaded, have expired or do not adjoin the loaded ones are ignored,
    /// so the other node may be at any sequence.
    pub fn prepend_history(&mut self, page: Vec<Segment>) -> usize {
        let previous_count = self.segments.len();
        for segment in page.into_iter().rev() {
            let is_next = self
                .get_missing_history()
                .and_then(|mut missing| missing.next_back())
                == Some(segment.header.msn);
            if is_next && segment.closed {
                self.segments.push_front(segment);
            }
        }
        self.segments.len() - previous_count
    }

    pub(crate) fn to_tail(&self, duration_us: u64) -> Self {
        Self {
            first_msn: self.first_msn,
            unlisted_end_msn: self.unlisted_end_msn,
            part_indices: self.part_indices(),
            end_us: self.end_us,
            segments: self.get_window(duration_us).cloned().collect(),
            inits: self.inits.clone(),
            period_starts: self.period_starts.clone(),
            incarnations: self.incarnations.clone(),
            key_changes: self.key_changes.clone(),
        }
    }

    pub(crate) fn apply_change(&mut self, change: &TrackChange) -> Result<(), ApplyError> {
        match change {
            TrackChange::InitAdded(bytes) => {
                // A slice would keep its whole receive buffer alive for the length of the window.
                let init = InitSection {
                    bytes: Bytes::copy_from_slice(bytes),
                    last_msn: u64::MAX,
                };
                self.inits.insert(InitId::compute(bytes), init);
            }
            TrackChange::KeyChanged(change) => {
                self.key_changes = self
                    .key_changes
                    .iter()
                    .chain([&**change])
                    .cloned()
                    .collect();
            }
            TrackChange::PartAdded {
                index,
                header,
                part,
            } => self.append_part(*index, *header, *part)?,
            TrackChange::TextAdded {
                index,
                header,
                part,
                cues,
            } => {
                self.append_part(*index, *header, *part)?;
                if let Some(segment) = self.segments.back_mut().filter(|_| !cues.is_empty()) {
                    segment.cues = Some(Arc::new([segment.cues(), cues].concat()));
                }
            }
            TrackChange::SegmentClosed => self.close_segment(),
            TrackChange::GapAdded {
                header,
                duration_us,
            } => {
                self.append_segment(*header, Some(*duration_us))?;
                self.close_segment();
            }
            TrackChange::Expired {
                first_msn,
                first_part_index,
            } => self.expire_segments(*first_msn, *first_part_index),
            TrackChange::Unlisted { first_msn } => self.unlisted_end_msn = *first_msn,
        }
        Ok(())
    }

    /// Returns the start of an incarnation `id` that would begin now.
    pub fn get_next_start(&self, id: Incarnation) -> IncarnationStart {
        IncarnationStart {
            id,
            part_index: self.part_indices.end,
            msn: self.next_position().map_or(0, |position| position.msn),
        }
    }

    /// Puts the incarnation of `start` in the names of the files from `start` on, and cancels their
    /// earlier names. The files of later incarnations keep theirs.
    pub fn begin_incarnation(&mut self, start: IncarnationStart) {
        self.incarnations.insert_start(start);
    }

    pub(crate) fn close_segment(&mut self) {
        if let Some(segment) = self.segments.back_mut() {
            segment.closed = true;
            segment.parts.shrink_to_fit();
        }
    }

    fn append_part(
        &mut self,
        index: u64,
        header: Option<SegmentHeader>,
        part: Part,
    ) -> Result<(), ApplyError> {
        let expected = self.part_indices.end;
        if index != expected {
            return Err(ApplyError::UnexpectedPartIndex {
                expected,
                actual: index,
            });
        }
        if let Some(header) = header {
            self.append_segment(header, None)?;
        }
        let open_segment = self.segments.back_mut().filter(|segment| !segment.closed);
        let segment = open_segment.ok_or(ApplyError::NoOpenSegment { index })?;
        segment.parts.push(part);
        segment.duration_us = segment.duration_us.saturating_add(part.duration_us);
        self.end_us += u64::from(part.duration_us);
        self.part_indices.end += 1;
        if part.last {
            self.close_segment();
        }
        Ok(())
    }

    fn append_segment(
        &mut self,
        header: SegmentHeader,
        gap_duration_us: Option<u32>,
    ) -> Result<(), ApplyError> {
        let expected = self.next_segment_msn().unwrap_or(header.msn);
        if header.msn != expected {
            return Err(ApplyError::UnexpectedMsn {
                expected,
                actual: header.msn,
            });
        }
        self.close_segment();
        self.first_msn.get_or_insert(header.msn);
        if let Some(init) = header.init.and_then(|id| self.inits.get_mut(&id)) {
            init.last_msn = header.msn;
        }
        let init = header.init.filter(|_| gap_duration_us.is_none());
        self.record_period_start(SegmentHeader { init, ..header });
        let duration_us = gap_duration_us.unwrap_or(0);
        self.segments.push_back(Segment {
            header,
            start_us: self.end_us,
            duration_us,
            first_part_index: self.part_indices.end,
            parts: Vec::new(),
            closed: false,
            substitute: None,
            cues: None,
        });
        self.end_us += u64::from(duration_us);
        Ok(())
    }

    /// Begins a run at `start`, the header of the next segment, unless that continues the last run.
    fn record_period_start(&mut self, mut start: SegmentHeader) {
        if let Some(previous) = self.period_starts.last()
            && previous.discontinuity_sequence == start.discontinuity_sequence
            && !self.segments.is_empty()
        {
            if previous.init == start.init {
                return;
            }
            // Unstated decode times count from the discontinuity, whose run expires before this one.
            infer_decode_time(&mut start, previous);
        }
        self.period_starts.push(start);
    }

    /// Sets the date of the run that begins with segment `msn`, if any.
    pub(crate) fn move_period_start(&mut self, msn: u64, date_us: i64) {
        if let Ok(index) = (self.period_starts).binary_search_by_key(&msn, |start| start.msn) {
            self.period_starts[index].move_to_date(date_us);
        }
    }

    fn expire_segments(&mut self, first_msn: u64, first_part_index: u64) {
        let count = self
            .segments
            .partition_point(|segment| segment.header.msn < first_msn);
        self.segments.remove_front(count);
        let begun_count = self
            .period_starts
            .partition_point(|start| start.msn <= first_msn);
        let begun = &self.period_starts[..begun_count];
        let sequence = begun.last().map(|start| start.discontinuity_sequence);
        let retained_count = (begun.iter().rev().take(1 + RETAINED_EXPIRED_RUNS))
            .take_while(|start| Some(start.discontinuity_sequence) == sequence)
            .count();
        self.period_starts.drain(..begun_count - retained_count);
        self.inits.retain(|_, init| init.last_msn >= first_msn);
        let begun_count = (self.key_changes).partition_point(|change| change.msn <= first_msn);
        if begun_count > 1 {
            self.key_changes = self.key_changes[begun_count - 1..].into();
        }
        self.incarnations.expire_before(first_msn);
        self.first_msn = Some(first_msn);
        self.part_indices.start = first_part_index;
    }
}

/// Sets an unstated decode time of `start` from `earlier`, a run start of the same discontinuity.
pub(crate) fn infer_decode_time(start: &mut SegmentHeader, earlier: &SegmentHeader) {
    let elapsed_us = start.date_us.saturating_sub(earlier.date_us);
    let time_us = earlier
        .decode_time_us
        .unwrap_or(0)
        .saturating_add_signed(elapsed_us);
    start.decode_time_us.get_or_insert(time_us);
}
