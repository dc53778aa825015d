//! Switches to a locked encoder without a discontinuity when the selected one stops inside a segment.
//!
//! The other encoder's video needs its own key frame. The time up to that is a gap in the audio too,
//! because players jump a hole in all tracks, and stall at one in the video alone.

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

impl Planner<'_> {
    /// Whether a running track of `source` is about to reach the key frame of another.
    pub(super) fn awaits_rendition(&self, source: &Source, key_frame_us: i64) -> bool {
        source.tracks.values().any(|track| {
            track.parts.back().is_some_and(|newest| {
                let timeout_us = self.inputs.get_track_interval_us(track) + RENDITION_DELAY_US;
                newest.last_sample.time_us < key_frame_us
                    && !self
                        .inputs
                        .has_waited(source, newest.arrived_at_us, timeout_us)
            })
        })
    }

    /// Continues the period with the source `id` at `key_frame_us`, after one gap in each track.
    /// Returns `None` if some track cannot continue so.
    pub(super) fn plan_locked_switch(
        &self,
        grid: Grid,
        (id, source): (&str, &Source),
        key_frame_us: i64,
    ) -> Option<Decision> {
        if self.state.discontinuity_pending {
            return None;
        }
        let mut cursors = Vec::from_iter(grid.publication.cursors.iter());
        // One number means one time in all renditions.
        let videos = (cursors.iter()).filter(|(track, _)| grid.is_attached_video(**track));
        let hole_us = videos.map(|(_, cursor)| cursor.last.end_us).max()?..key_frame_us;
        // Audio follows the boundary that the video sets.
        cursors.sort_by_key(|(track, _)| grid.get_kind(**track) != TrackKind::Video);
        let mut actions = continue_with(grid, id).actions;
        for (&track, cursor) in cursors.into_iter().filter(|(_, cursor)| cursor.is_attached) {
            actions.extend(self.switch_track(grid, (track, cursor), source, &hole_us)?);
        }
        Some(Decision {
            actions,
            track_mask: u64::MAX,
        })
    }

    /// Never declares two gaps in a row, at which dash.js freezes for good.
    fn switch_track(
        &self,
        grid: Grid,
        (track, cursor): (TrackId, &Cursor),
        source: &Source,
        video_hole_us: &Range<i64>,
    ) -> Option<Vec<Action>> {
        let key_frame_us = video_hole_us.end;
        let recording = source.tracks.get(&cursor.source_track)?;
        let (next, _) = cursor.find_next_part(recording)?;
        let is_audio = grid.get_kind(track) == TrackKind::Audio;
        let mut parts = (recording.parts).range(recording.find_index_after(next.start_us - 1)..);
        let part = parts.find(|part| {
            part.independent
                && !cursor.overlaps_part(recording, part)
                && (!is_audio || part.end_us > key_frame_us)
        })?;
        let is_aligned = match is_audio {
            // A run that has begun since then is a restart, all of whose audio is published.
            true => part == next || !next.follows_hole,
            false => part.start_us.abs_diff(key_frame_us) <= FRAME_TOLERANCE_US as u64,
        };
        let next_msn = get_next_msn(self.stream, track);
        // Audio often begins a segment just after the video.
        if next_msn + u64::from(is_audio) < get_next_common_msn(self.stream)
            || !is_aligned
            || part.section != cursor.last.section
            || part.arrived_at_us < grid.publication.min_arrival_us
            || grid.is_too_long(part)
        {
            return None;
        }
        let mut actions = Vec::new();
        // Audio whose next part reaches the key frame has a short segment instead of a gap.
        if !is_audio {
            actions.push(self.create_gap(track, video_hole_us.clone())?);
        } else if cursor.find_next_part(recording) != Some((part, true)) {
            actions.push(self.create_gap(track, cursor.last.end_us..part.start_us)?);
        }
        actions.push(Action::Attach {
            track: self.get_track_name(track),
            source_track: cursor.source_track.clone(),
            start_us: part.start_us,
            msn: next_msn + actions.len() as u64,
        });
        Some(actions)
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
