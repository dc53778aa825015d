//! The changes that version 1 made to one track.

use super::timeline::{Segment, SegmentHeader, Track};
use crate::version_2::timeline::{Part, Position};

pub(super) fn get_segment(track: &Track, msn: u64) -> Option<&Segment> {
    let offset = msn.checked_sub(track.first_msn?)?;
    track.segments.get(offset.try_into().ok()?)
}

pub(super) fn get_media_segment(track: &Track, msn: u64) -> Option<&Segment> {
    get_segment(track, msn).filter(|segment| !segment.parts.is_empty())
}

pub(super) fn get_next_msn(track: &Track) -> Option<u64> {
    Some(track.first_msn? + track.segments.len() as u64)
}

pub(super) fn get_next_position(track: &Track) -> Option<Position> {
    match track.segments.back() {
        Some(newest) if !newest.closed => Some((newest.header.msn, newest.parts.len() as u32)),
        _ => Some((get_next_msn(track)?, 0)),
    }
}

pub(super) fn get_end_date_us(segment: &Segment) -> i64 {
    segment.header.date_us + i64::from(segment.duration_us)
}

/// Returns whether a segment was open.
pub(super) fn close_segment(track: &mut Track) -> bool {
    let newest = track.segments.back_mut();
    newest.is_some_and(|segment| !std::mem::replace(&mut segment.closed, true))
}

/// Appends a gap if `gap_duration_us` is given, and otherwise an open segment.
pub(super) fn append_segment(
    track: &mut Track,
    header: SegmentHeader,
    gap_duration_us: Option<u32>,
) {
    close_segment(track);
    track.first_msn.get_or_insert(header.msn);
    if let Some(init) = header.init.and_then(|id| track.inits.get_mut(&id)) {
        init.last_msn = header.msn;
    }
    if track.period_starts.last().is_none_or(|start| {
        start.discontinuity_sequence != header.discontinuity_sequence || start.init != header.init
    }) {
        track.period_starts.push(header);
    }
    let duration_us = gap_duration_us.unwrap_or(0);
    track.segments.push_back(Segment {
        header,
        start_us: track.end_us,
        duration_us,
        first_part_index: track.part_indices.end,
        parts: Vec::new(),
        closed: gap_duration_us.is_some(),
    });
    track.end_us += u64::from(duration_us);
}

pub(super) fn append_part(track: &mut Track, part: Part) -> Option<()> {
    let segment = track.segments.back_mut()?;
    segment.parts.push(part);
    segment.duration_us = segment.duration_us.saturating_add(part.duration_us);
    segment.closed = part.last;
    track.end_us += u64::from(part.duration_us);
    track.part_indices.end += 1;
    Some(())
}

/// Removes the oldest `count` segments. Returns `None` if that is 0.
pub(super) fn expire_segments(track: &mut Track, count: usize) -> Option<()> {
    let last = track.segments.drain(..count).next_back()?;
    let first_msn = last.header.msn + 1;
    let starts = &mut track.period_starts;
    let begun_count = starts.partition_point(|start| start.msn <= first_msn);
    starts.drain(..begun_count.saturating_sub(track.segments.len().min(1)));
    track.inits.retain(|_, init| init.last_msn >= first_msn);
    track.first_msn = Some(first_msn);
    track.part_indices.start = last.first_part_index + last.parts.len() as u64;
    Some(())
}
