//! Switches to a locked encoder without a discontinuity when the selected one stops inside a segment.

use std::ops::Range;

use livetier_timeline::{TrackId, TrackKind};

use super::{Decision, Planner, switching::continue_with};
use crate::sources::{
    Action, Source,
    publication::{Cursor, FRAME_TOLERANCE_US, Grid, get_next_common_msn, get_next_msn},
    recording::ROUNDING_TOLERANCE_US,
};

/// The parts of one decode time arrive within this time in all renditions.
const RENDITION_DELAY_US: i64 = 250_000;

/// Where a track continues in the other source.
struct ResumptionPoint {
    track: TrackId,
    next_msn: u64,
    /// From the end of the published media to the other source's first part that decodes alone.
    hole_us: Range<i64>,
    is_continuous: bool,
}

impl Planner<'_> {
    /// Whether a running rendition of `source` is about to reach the key frame of another.
    pub(super) fn awaits_rendition(&self, source: &Source, key_frame_us: i64) -> bool {
        let mut videos =
            (source.tracks.values()).filter(|track| track.description.kind == TrackKind::Video);
        videos.any(|track| {
            track.parts.back().is_some_and(|newest| {
                let timeout_us = self.inputs.get_track_interval_us(track) + RENDITION_DELAY_US;
                newest.last_sample.time_us < key_frame_us
                    && !self
                        .inputs
                        .has_waited(source, newest.arrived_at_us, timeout_us)
            })
        })
    }

    /// Continues the period with the source `id`, whose video needs its own key frame. The time up to
    /// that is a gap in each rendition, beside a short segment in each audio track. Audio that the two
    /// encoders have cut at different times needs a gap first, and the video then has two.
    pub(super) fn plan_locked_switch(
        &self,
        grid: Grid,
        id: &str,
        source: &Source,
    ) -> Option<Decision> {
        let cursors = (grid.publication.cursors.iter()).filter(|(_, cursor)| cursor.is_attached);
        let tracks =
            cursors.map(|(&track, cursor)| self.find_resumption_point(grid, track, cursor, source));
        let (videos, audios): (Vec<_>, Vec<_>) = (tracks.collect::<Option<Vec<_>>>()?.into_iter())
            .partition(|point| grid.get_kind(point.track) == TrackKind::Video);
        let key_frames_us = videos.iter().map(|point| point.hole_us.end);
        let video_hole_us =
            videos.iter().map(|point| point.hole_us.start).max()?..key_frames_us.clone().min()?;
        if self.state.discontinuity_pending
            || key_frames_us.max()? - video_hole_us.end > FRAME_TOLERANCE_US
        {
            return None;
        }
        let gap_msn = get_next_common_msn(self.stream);
        let split_us = (audios.iter())
            .filter(|point| point.get_audio_msn() > gap_msn)
            .map(|point| {
                point
                    .hole_us
                    .end
                    .max(video_hole_us.start + ROUNDING_TOLERANCE_US)
            })
            .find(|&time_us| time_us < video_hole_us.end - FRAME_TOLERANCE_US);
        let times_us = [Some(video_hole_us.start), split_us, Some(video_hole_us.end)];
        let times_us = Vec::from_iter(times_us.into_iter().flatten());
        let mut actions = continue_with(grid, id).actions;
        for point in &videos {
            for &[start_us, end_us] in times_us.array_windows() {
                actions.push(self.create_gap(point.track, start_us..end_us)?);
            }
        }
        for point in audios.iter().filter(|point| !point.is_continuous) {
            actions.push(self.create_gap(point.track, point.hole_us.clone())?);
        }
        // Audio follows the boundary that the video sets.
        let key_frame_msn = gap_msn + times_us.len() as u64 - 1;
        let starts = (videos.iter().map(|point| (point, key_frame_msn)))
            .chain(audios.iter().map(|point| (point, point.get_audio_msn())));
        actions.extend(starts.map(|(point, msn)| Action::Attach {
            track: self.get_track_name(point.track),
            source_track: grid.publication.cursors[&point.track].source_track.clone(),
            start_us: point.hole_us.end,
            msn,
        }));
        Some(Decision {
            actions,
            track_mask: u64::MAX,
        })
    }

    /// Returns `None` if `source` cannot continue `track` within the period.
    fn find_resumption_point(
        &self,
        grid: Grid,
        track: TrackId,
        cursor: &Cursor,
        source: &Source,
    ) -> Option<ResumptionPoint> {
        let recording = source.tracks.get(&cursor.source_track)?;
        let (next, is_continuous) = cursor.find_next_part(recording)?;
        let index = recording.find_index_after(next.start_us - 1);
        let part = (recording.parts.range(index..)).find(|part| part.independent)?;
        let next_msn = get_next_msn(self.stream, track);
        // Audio often begins a segment just after the video.
        let max_lag = u64::from(grid.get_kind(track) == TrackKind::Audio);
        (next_msn + max_lag >= get_next_common_msn(self.stream)
            && part.section == cursor.last.section
            && part.arrived_at_us >= grid.publication.min_arrival_us
            && !grid.is_too_long(part))
        .then_some(ResumptionPoint {
            track,
            next_msn,
            hole_us: cursor.last.end_us..part.start_us,
            is_continuous: is_continuous && part == next,
        })
    }

    /// Returns `None` if `times_us` is empty, or too long for one segment.
    fn create_gap(&self, track: TrackId, times_us: Range<i64>) -> Option<Action> {
        let duration_us = times_us.end - times_us.start;
        (ROUNDING_TOLERANCE_US..=self.inputs.max_segment_us)
            .contains(&duration_us)
            .then(|| Action::AppendGap {
                track: self.get_track_name(track),
                start_us: times_us.start,
                duration_us: duration_us as u32,
            })
    }
}

impl ResumptionPoint {
    fn get_audio_msn(&self) -> u64 {
        self.next_msn + u64::from(!self.is_continuous)
    }
}
