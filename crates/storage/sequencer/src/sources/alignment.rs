//! Makes a rendition end its segments where an earlier one has. Stored logs depend on this module.
//!
//! Renditions reach a boundary at different times, in a backlog many segments apart. The limits and
//! the rules can change in between, so a later rendition must not decide by them again.

use livetier_timeline::{Segment, TrackId, TrackKind};

use super::{
    SourcePart,
    publication::{FRAME_TOLERANCE_US, Grid, get_start_us, starts_with_key_frame},
};

impl Grid<'_> {
    /// Whether a rendition has begun segment `msn` without a key frame.
    pub(super) fn is_split(&self, msn: u64) -> bool {
        self.publication.rules.aligns_renditions
            && (self.iter_video_segments(msn))
                .any(|segment| !segment.is_gap() && !starts_with_key_frame(segment))
    }

    /// Whether another rendition has completed `open` before `part`, and has yet to begin the next
    /// segment, which shows whether that is split.
    pub(super) fn awaits_boundary(
        &self,
        track: TrackId,
        open: &Segment,
        part: &SourcePart,
    ) -> bool {
        let (rules, msn) = (self.publication.rules, open.header.msn);
        rules.aligns_renditions
            && rules.follows_scene_cuts
            && self.get_kind(track) == TrackKind::Video
            && self.find_video_boundary(msn + 1).is_none()
            && (self.find_completed_end(msn))
                .is_some_and(|end_us| part.start_us.abs_diff(end_us) <= FRAME_TOLERANCE_US as u64)
    }

    /// Whether a rendition has continued segment `msn` beyond the end of `part`.
    pub(super) fn is_continued_after(&self, msn: u64, part: &SourcePart) -> bool {
        self.publication.rules.aligns_renditions
            && self.iter_video_segments(msn).any(|segment| {
                !segment.is_gap() && find_end_us(segment) > Some(part.end_us + FRAME_TOLERANCE_US)
            })
    }

    /// Returns the end of segment `msn` in a rendition that has closed it with its last part.
    fn find_completed_end(&self, msn: u64) -> Option<i64> {
        let is_completed = |segment: &&Segment| segment.parts.last().is_some_and(|part| part.last);
        find_end_us(self.iter_video_segments(msn).find(is_completed)?)
    }
}

fn find_end_us(segment: &Segment) -> Option<i64> {
    Some(get_start_us(segment)? + i64::from(segment.duration_us))
}
