//! Decides when the selected source is left.

use std::{cmp::Ordering, collections::BTreeMap};

use livetier_timeline::{TrackDefinition, TrackKind};

use super::{
    Decision, Planner, TRACK_DISCOVERY_US, Target, map_tracks, mapping::has_same_format,
    timing::STUCK_BACKLOG_US,
};
use crate::sources::{
    Action, Source,
    continuation::{Overlap, find_overlap},
    publication::{FRAME_TOLERANCE_US, Grid, Step},
};

/// An interchangeable source replaces the selected one once that is late by this much.
const CONTINUATION_DELAY_US: i64 = 250_000;
/// DASH-IF recommends that a replacement encoder sends two segments again.
const MAX_RESENT_SEGMENTS: i64 = 3;

impl<'a> Planner<'a> {
    /// Replaces the selected source by an interchangeable one that has what it lacks, if that
    /// continues every track without a loss.
    pub(super) fn plan_continuation(&self, grid: Grid, selected: &Source) -> Option<Decision> {
        let mut others = self
            .list_recent_sources()
            .filter(|(id, _)| *id != grid.publication.source);
        let (id, _) = others.find(|(id, other)| {
            (self.fills_hole(grid, selected, other)
                || (self.continues_better(grid, selected, other)
                    && !self.has_more_tracks(selected, other)))
                && self.can_continue(grid, id, other)
                && self.is_interchangeable(selected, other)
        })?;
        Some(continue_with(grid, id))
    }

    /// Whether the attached tracks can stay attached when the interchangeable `source` takes over.
    pub(super) fn can_continue(&self, grid: Grid, id: &str, source: &Source) -> bool {
        self.keeps_attached_tracks(grid, source)
            && !self.has_continuation_failed(id)
            && !self.would_repeat_copy(grid, id, source)
    }

    pub(super) fn has_continuation_failed(&self, id: &str) -> bool {
        (self.list_failed_actions(id)).any(|action| matches!(action, Action::Continue { .. }))
    }

    fn continues_better(&self, grid: Grid, selected: &Source, other: &Source) -> bool {
        let mut is_better = false;
        for (&track, cursor) in
            (grid.publication.cursors.iter()).filter(|(_, cursor)| cursor.is_attached)
        {
            let [Some(own), Some(copy)] =
                [selected, other].map(|source| source.tracks.get(&cursor.source_track))
            else {
                return false;
            };
            let timeout_us = self.inputs.get_track_interval_us(own) + CONTINUATION_DELAY_US;
            let is_late = self.inputs.clocks.now_us - cursor.last.arrived_at_us > timeout_us;
            match (
                cursor.find_next_part(copy),
                grid.find_next_step(track, selected),
            ) {
                (Some((_, true)), Some((_, Step::StopAtBreak))) => {
                    is_better |= cursor
                        .find_next_part(own)
                        .is_some_and(|(_, is_continuous)| !is_continuous);
                }
                (Some((_, true)), None) => is_better |= is_late,
                (Some((_, true)), Some(_)) | (_, Some((_, Step::StopAtBreak))) => {}
                (Some((_, false)), _) => return false,
                (None, _) => {
                    let newest = copy.parts.back();
                    if newest.is_none_or(|part| part.last_sample != cursor.last.last_sample) {
                        return false;
                    }
                }
            }
        }
        is_better
    }

    /// Identical samples prove one timeline, unless an encoder with a test pattern or a file as its
    /// input has started again from the same decode time. Epoch timestamps do, unless a clock is wrong.
    pub(super) fn is_interchangeable(&self, selected: &Source, other: &Source) -> bool {
        match find_overlap(selected, other) {
            None => false,
            Some(Overlap::Epoch) => {
                let limit_us = MAX_RESENT_SEGMENTS * self.inputs.max_segment_us;
                [(selected, other), (other, selected)]
                    .into_iter()
                    .all(|(late, early)| {
                        !late.trails_steadily(
                            early,
                            limit_us + self.inputs.measure_clock_step_us(early, late),
                        )
                    })
            }
            Some(Overlap::Sample(part, copy)) => {
                let target_us = self.stream.definition.target_duration_us();
                let is_restart = !selected.gateways.is_disjoint(&other.gateways)
                    && (other.is_restart_of(selected) || selected.is_restart_of(other));
                let is_concurrent =
                    !is_restart && part.arrived_at_us.abs_diff(copy.arrived_at_us) <= target_us;
                is_concurrent
                    || (self.is_copy(other, selected) && self.is_copy(selected, other))
                    || self.is_replacement(other, selected)
                    || self.is_replacement(selected, other)
            }
        }
    }

    /// Whether `source` began a few segments before the decode time that `earlier` had then reached.
    fn is_replacement(&self, source: &Source, earlier: &Source) -> bool {
        let is_near_end = || {
            let (name, recording) = source.find_leading_track()?;
            let (first, old) = (recording.parts.front()?, earlier.tracks.get(name)?);
            let count = old
                .parts
                .partition_point(|part| part.arrived_at_us <= first.arrived_at_us);
            let old_start_us = old.get_removed_us().unwrap_or(old.parts.front()?.start_us);
            let min_start_us = old.get_predecessor(count)?.end_us
                - MAX_RESENT_SEGMENTS * self.inputs.max_segment_us;
            Some(first.start_us > min_start_us.max(old_start_us + FRAME_TOLERANCE_US))
        };
        is_near_end() == Some(true)
    }

    /// Leaves the selected source once it is overdue, or lacks a track that another has.
    pub(super) fn plan_switch(&self, grid: Grid, selected: &'a Source) -> Option<Decision> {
        let is_other = |source: &Source| !std::ptr::eq(source, selected);
        let successors = (self.list_recent_sources().map(|(_, source)| source))
            .filter(|source| is_other(source) && self.is_overdue(selected, source));
        let successors = Vec::from_iter(successors);
        // A run does not overtake its predecessor just because it waits less for the selected one.
        let is_successor = |source: &Source| {
            successors.iter().any(|&successor| {
                std::ptr::eq(source, successor)
                    || (is_other(source)
                        && source.is_unpublished()
                        && (source.started_at_us < successor.started_at_us
                            || source.compare_generations(successor) == Some(Ordering::Less))
                        && !source.gateways.is_disjoint(&successor.gateways))
            })
        };
        if let Some(decision) = self.plan_selection(&is_successor) {
            return Some(decision);
        }
        let mut better_sources = (self.list_recent_sources())
            .filter(|(_, other)| is_other(other) && self.has_more_tracks(other, selected));
        better_sources.find_map(|better| self.plan_handover(grid, selected, better))
    }

    /// Whether `selected` has been silent for so long, or is so far behind, that `successor` should replace it.
    fn is_overdue(&self, selected: &Source, successor: &Source) -> bool {
        let inputs = &self.inputs;
        // Two stalls look like bursts of several segments, which a steadier successor need not await.
        let limit_us = (inputs.get_interval_us(successor))
            .max(inputs.max_segment_us)
            .max(selected.measure_regular_pause_us());
        let timeout_us =
            inputs.get_interval_us(selected).min(limit_us) + successor.get_takeover_delay_us();
        let silence_us =
            inputs.get_watermark_us(selected) - selected.get_last_arrival_us().unwrap_or(0);
        // A gateway that forwards both runs reports the backlog of the earlier one.
        let is_forwarded_together = selected.gateways.is_subset(&successor.gateways)
            && (inputs.has_reporting_gateway(selected) || !inputs.has_reporting_gateway(successor));
        let append_timeout_us = match is_forwarded_together {
            true => STUCK_BACKLOG_US,
            // A gateway joins fragments up to the part target before it appends them.
            false if inputs.has_reporting_gateway(selected) => timeout_us.max(
                self.stream.definition.part_target_us() as i64 + successor.get_takeover_delay_us(),
            ),
            false => timeout_us,
        };
        let is_slow = inputs.get_watermark_us(successor) - inputs.get_watermark_us(selected)
            > append_timeout_us.max(3 * self.stream.definition.target_duration_us() as i64);
        let is_cut_off = inputs.clocks.now_us - selected.appended_at_us > append_timeout_us;
        // Whatever keeps the selected source's media from being published must not stop the stream.
        let publication = self.state.publication.as_ref();
        let published_at_us =
            (publication.map(|old| old.published_at_us)).max(selected.get_first_arrival_us());
        let is_blocked = self.get_forwarded_us(selected) - published_at_us.unwrap_or(0)
            > timeout_us.max(2 * self.stream.definition.target_duration_us() as i64);
        silence_us > timeout_us
            || ((is_slow || is_cut_off || is_blocked) && !inputs.is_reconnecting())
    }

    /// Whether `other` runs beside `source`, and has every track that `source` still delivers and more, or
    /// both video and audio where `source` lacks one of them.
    pub(super) fn has_more_tracks(&self, other: &Source, source: &Source) -> bool {
        // All tracks of a run have begun by its second upload.
        let starting_us = (self.inputs.get_interval_us(source) * 3 / 4).max(TRACK_DISCOVERY_US);
        let is_starting =
            source.get_first_arrival_us() > Some(self.get_forwarded_us(source) - starting_us);
        if !self.inputs.is_running(other)
            || is_starting
            || other.is_restart_of(source)
            || (!source.gateways.is_disjoint(&other.gateways) && source.is_restart_of(other))
        {
            return false;
        }
        let [more, fewer] = [other, source].map(|source| self.list_live_tracks(source));
        // Without any audio or video, a player freezes. Without one rendition, it takes another.
        let [more_kinds, fewer_kinds] = [&more, &fewer].map(|tracks| {
            [TrackKind::Video, TrackKind::Audio]
                .map(|kind| tracks.values().any(|own| own.kind == kind))
        });
        // Ladders whose tracks are named by index can put one format into two of the stream's tracks.
        let mut spares = Vec::from_iter(
            more.iter()
                .filter(|(target, _)| !fewer.contains_key(target)),
        );
        let has_equivalent = |(target, own): (&Target, &&TrackDefinition)| {
            let index = spares
                .iter()
                .position(|(_, spare)| has_same_format(own, spare));
            more.contains_key(target) || index.map(|index| spares.swap_remove(index)).is_some()
        };
        (more_kinds == [true; 2] && fewer_kinds != [true; 2])
            || (more.len() > fewer.len() && fewer.iter().all(has_equivalent))
    }

    /// Returns the latest arrival of `source` before which the log has all its media.
    fn get_forwarded_us(&self, source: &Source) -> i64 {
        (self.inputs.get_watermark_us(source)).min(source.get_last_arrival_us().unwrap_or(0))
    }

    /// Lists where `source` has delivered a part about as recently as in its other tracks.
    fn list_live_tracks<'s>(&self, source: &'s Source) -> BTreeMap<Target, &'s TrackDefinition> {
        let since_us = self.get_forwarded_us(source) - self.inputs.get_timeout_us(source, source);
        let targets = map_tracks(self.stream, source, None).into_iter();
        let live_targets = targets.filter(|(name, target)| {
            !matches!(target, Target::Refused(_))
                && (source.tracks[*name].parts.back())
                    .is_some_and(|part| part.arrived_at_us >= since_us)
        });
        (live_targets.map(|(name, target)| (target, &source.tracks[name].description))).collect()
    }
}

pub(super) fn continue_with(grid: Grid, id: &str) -> Decision {
    Action::Continue {
        source: id.into(),
        rules: grid.publication.rules,
    }
    .into()
}
