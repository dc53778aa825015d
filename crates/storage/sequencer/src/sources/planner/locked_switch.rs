//! Switches to a locked encoder without a discontinuity when the selected one stops inside a segment.

use livetier_timeline::TrackKind;

use super::{Decision, Planner, switching::continue_with};
use crate::sources::{
    Action, Source,
    publication::{FRAME_TOLERANCE_US, Grid, get_next_common_msn, get_next_msn},
    recording::ROUNDING_TOLERANCE_US,
};

/// The parts of one decode time arrive within this time in all renditions.
const RENDITION_DELAY_US: i64 = 250_000;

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
    /// that is one short gap in each rendition, and one short segment in each audio track.
    pub(super) fn plan_locked_switch(
        &self,
        grid: Grid,
        id: &str,
        source: &Source,
    ) -> Option<Decision> {
        if self.state.discontinuity_pending {
            return None;
        }
        let gap_msn = get_next_common_msn(self.stream);
        let (mut renditions, mut attachments, mut key_frames_us) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut start_us = 0;
        for track in self.stream.definition.track_ids() {
            let cursor = grid.publication.cursors.get(&track);
            let Some(cursor) = cursor.filter(|cursor| cursor.is_attached) else {
                continue;
            };
            let recording = source.tracks.get(&cursor.source_track)?;
            let (mut part, is_continuous) = cursor.find_next_part(recording)?;
            let (name, is_video) = (
                self.get_track_name(track),
                grid.get_kind(track) == TrackKind::Video,
            );
            if is_video {
                let index = recording.find_index_after(part.start_us - 1);
                part = (recording.parts.range(index..)).find(|part| part.independent)?;
                key_frames_us.push(part.start_us);
                start_us = start_us.max(cursor.last.end_us);
                renditions.push(name.clone());
            }
            let next_msn = get_next_msn(self.stream, track);
            if !(is_video || is_continuous)
                || next_msn + u64::from(!is_video) < gap_msn
                || part.section != cursor.last.section
                || grid.is_too_long(part)
            {
                return None;
            }
            let action = Action::Attach {
                track: name,
                source_track: cursor.source_track.clone(),
                start_us: part.start_us,
                msn: next_msn + u64::from(is_video),
            };
            // Audio follows the boundary that the video sets.
            attachments.insert(if is_video { 0 } else { attachments.len() }, action);
        }
        let (end_us, latest_us) = (*key_frames_us.iter().min()?, *key_frames_us.iter().max()?);
        if latest_us - end_us > FRAME_TOLERANCE_US
            || !(ROUNDING_TOLERANCE_US..=self.inputs.max_segment_us).contains(&(end_us - start_us))
        {
            return None;
        }
        let gaps = Vec::from_iter(renditions.into_iter().map(|track| Action::AppendGap {
            track,
            start_us,
            duration_us: (end_us - start_us) as u32,
        }));
        Some(Decision {
            actions: [continue_with(grid, id).actions, gaps, attachments].concat(),
            track_mask: u64::MAX,
        })
    }
}
