//! Hands the stream from a running source to one with more tracks, at a key frame of that one.

use livetier_timeline::TrackKind;

use super::{Decision, Planner, switching::continue_with};
use crate::sources::{
    Action, Recording, Source, StreamLimits,
    publication::{FRAME_TOLERANCE_US, Grid},
    recording::ROUNDING_TOLERANCE_US,
};

/// The next key frame is expected after one of this many recent intervals, which scene cuts vary.
const KEY_FRAME_INTERVAL_COUNT: usize = 3;
const MAX_SEARCHED_PARTS: usize = 1024;

impl Planner<'_> {
    /// Stops `selected` just before a key frame of `better`, which neither repeats nor skips media. If a
    /// predicted one does not come, `selected` continues.
    pub(super) fn plan_handover(
        &self,
        grid: Grid,
        selected: &Source,
        (id, better): (&str, &Source),
    ) -> Option<Decision> {
        let is_locked = self.is_interchangeable(selected, better);
        let can_continue = is_locked && self.can_continue(grid, id, better);
        if can_continue && (!grid.has_attached_video() || self.is_copy(better, selected)) {
            return Some(continue_with(grid, id));
        }
        let Some(video) = better.find_leading_video() else {
            return Some(Action::Deselect.into());
        };
        if !is_locked {
            let captured_at_us = video.estimate_end_capture(video.parts.len())?;
            let elapsed_us = (self.inputs.clocks.now_us - captured_at_us).max(0);
            let is_due = self.is_key_frame_near(better, elapsed_us + FRAME_TOLERANCE_US);
            return is_due.then(|| Action::Deselect.into());
        }
        // On one timeline, either source can be ahead.
        let cursors = (grid.publication.cursors.iter()).filter(|(track, cursor)| {
            cursor.is_attached && (grid.is_attached_video(**track) || !grid.has_attached_video())
        });
        let last = (cursors.map(|(_, cursor)| cursor.last)).max_by_key(|part| part.end_us)?;
        let from_us = last.end_us - ROUNDING_TOLERANCE_US;
        let stored_us = (video.iter_key_frames_us()).take_while(|&time_us| time_us >= from_us);
        let stored_us = stored_us.last();
        let key_frame_us = stored_us.or_else(|| {
            let latest_us = video.iter_key_frames_us().next()?;
            let interval_us = better.measure_key_frame_intervals().into_iter().max()?;
            let count = (from_us - latest_us + interval_us - 1) / interval_us;
            (self.is_key_frame_near(better, self.inputs.max_segment_us))
                .then_some(latest_us + count * interval_us)
        })?;
        match key_frame_us - last.end_us {
            ..=ROUNDING_TOLERANCE_US if can_continue => Some(continue_with(grid, id)),
            distance_us => (distance_us + ROUNDING_TOLERANCE_US
                < self.inputs.get_interval_us(selected))
            .then(|| Action::Deselect.into()),
        }
    }

    /// Whether the next key frame of `source` is expected within `duration_us` of its newest part, and is
    /// not overdue. Until two intervals are measured, the stream's segment duration counts as one.
    pub(super) fn is_key_frame_near(&self, source: &Source, duration_us: i64) -> bool {
        let Some(video) = source.find_leading_video() else {
            return true;
        };
        let Some((newest, key_frame_us)) =
            video.parts.back().zip(video.iter_key_frames_us().next())
        else {
            return false;
        };
        let mut intervals_us = source.measure_key_frame_intervals();
        if intervals_us.len() < 2 {
            let limits = StreamLimits::from(&*self.stream.definition);
            intervals_us.push(limits.segment_duration_us.into());
        }
        // The last sample can be declared too long.
        let earliest_us = newest
            .last_sample
            .time_us
            .min(newest.end_us - FRAME_TOLERANCE_US);
        let range_us =
            earliest_us + 1..=newest.end_us + duration_us.min(self.inputs.max_segment_us);
        (intervals_us.iter()).any(|interval_us| range_us.contains(&(key_frame_us + interval_us)))
    }
}

impl Source {
    pub(super) fn find_leading_video(&self) -> Option<&Recording> {
        let (_, recording) = self.find_leading_track()?;
        (recording.description.kind == TrackKind::Video).then_some(recording)
    }

    /// Returns the times between the latest key frames of the first video track, without those that span a hole.
    pub(super) fn measure_key_frame_intervals(&self) -> Vec<i64> {
        let parts = (self.find_leading_video().into_iter())
            .flat_map(|video| video.parts.iter().rev().take(MAX_SEARCHED_PARTS));
        let mut later_us = None;
        let intervals_us = parts.filter_map(|part| {
            let next_us = part.independent.then(|| later_us.replace(part.start_us));
            later_us.take_if(|_| part.follows_hole);
            Some(next_us?? - part.start_us)
        });
        intervals_us.take(KEY_FRAME_INTERVAL_COUNT).collect()
    }
}

impl Recording {
    /// Iterates over the decode times of the recent key frames, newest first.
    fn iter_key_frames_us(&self) -> impl Iterator<Item = i64> {
        let parts = self.parts.iter().rev().take(MAX_SEARCHED_PARTS);
        (parts.filter(|part| part.independent)).map(|part| part.start_us)
    }
}
