//! Recognizes the sources that several gateways have made of one encoder run without a name.

use livetier_timeline::TrackId;

use super::Planner;
use crate::sources::{
    Recording, Source, SourcePart, continuation::find_common_sample, publication::Grid,
    run_order::find_run_position_us,
};

/// One encoder's first requests reach two gateways within this time.
const MAX_TWIN_DISTANCE_US: u64 = 100_000;

impl Planner<'_> {
    /// Returns the decode time up to which a copy of the source `id`, or its run, has published the track `name`.
    pub(super) fn find_copy_published_us(
        &self,
        id: &str,
        source: &Source,
        name: &str,
    ) -> Option<i64> {
        let end_us = source.tracks.get(name)?.parts.back()?.end_us;
        let times_us = self.recent_sources.values().filter_map(|other| {
            let published_us = other.tracks.get(name)?.published_until_us?;
            // A wrong clock can make a copy seem to trail. Within a segment of the end, it cannot delay a switch.
            let is_near = end_us + self.inputs.max_segment_us >= published_us;
            (self.is_copy(source, other)
                || is_twin(source, other)
                || (is_near && has_same_samples(source, other)))
            .then_some(published_us)
        });
        times_us
            .max()
            .max(find_run_position_us(&self.inputs.entry.sources, id, name))
    }

    /// Whether a copy of `source` has published what would follow the cursor of an attached track.
    pub(super) fn would_repeat_copy(&self, grid: Grid, id: &str, source: &Source) -> bool {
        grid.publication.cursors.values().any(|cursor| {
            let published_us = self.find_copy_published_us(id, source, &cursor.source_track);
            cursor.is_attached && published_us > Some(cursor.last.last_sample.time_us)
        })
    }

    /// Whether `other` is a copy of `selected` that continues a track which has stopped at a hole. The
    /// stream returns to `selected` at the holes of `other`.
    pub(super) fn fills_hole(&self, grid: Grid, selected: &Source, other: &Source) -> bool {
        let is_filled = grid.publication.cursors.values().any(|cursor| {
            let [own, copy] = [selected, other].map(|source| {
                Some(
                    cursor
                        .find_next_part(source.tracks.get(&cursor.source_track)?)?
                        .1,
                )
            });
            cursor.is_attached && (own, copy) == (Some(false), Some(true))
        });
        is_filled && self.is_copy(other, selected)
    }

    /// Whether a running copy of `selected` may still deliver what `track` lacks before `part`.
    pub(super) fn awaits_copied_source(
        &self,
        grid: Grid,
        track: TrackId,
        selected: &Source,
        part: &SourcePart,
    ) -> bool {
        let (inputs, cursor) = (&self.inputs, &grid.publication.cursors[&track]);
        self.recent_sources.values().any(|other| {
            (other.tracks.get(&cursor.source_track))
                .is_some_and(|recording| cursor.find_next_part(recording).is_none())
                && self.is_copy(other, selected)
                && inputs.is_running(other)
                && !inputs.has_waited(
                    other,
                    part.arrived_at_us,
                    inputs.get_timeout_us(other, other),
                )
        })
    }

    /// Whether `source` has the samples of `other` from another gateway. A second encoder with the same
    /// test pattern or silence has them too, and shows itself by trailing `other` at a steady pace.
    pub(super) fn is_copy(&self, source: &Source, other: &Source) -> bool {
        let target_us = self.stream.definition.target_duration_us() as i64;
        has_same_samples(source, other) && !source.trails_steadily(other, target_us / 2)
    }
}

fn has_same_samples(source: &Source, other: &Source) -> bool {
    let mut results = compare_samples(source, other).peekable();
    source.gateways.is_disjoint(&other.gateways)
        && results.peek().is_some()
        && results.all(|is_same| is_same)
}

/// Whether two gateways saw the runs begin together, without two names, with one section, overlapping times and no different
/// sample. Two copies need not have a part that ends with the same sample.
fn is_twin(source: &Source, other: &Source) -> bool {
    let has_common_time = |(name, recording): (&String, &Recording)| {
        let copy = other.tracks.get(name)?;
        let (first, first_copy) = recording.parts.front().zip(copy.parts.front())?;
        let (last, last_copy) = recording.parts.back().zip(copy.parts.back())?;
        (first.section == first_copy.section
            && first.start_us.max(first_copy.start_us) < last.end_us.min(last_copy.end_us))
        .then_some(())
    };
    let names = source.run.as_ref().zip(other.run.as_ref());
    source.gateways.is_disjoint(&other.gateways)
        && names.is_none_or(|(name, other_name)| name == other_name)
        && source.started_at_us.abs_diff(other.started_at_us) <= MAX_TWIN_DISTANCE_US
        && source.tracks.iter().find_map(has_common_time).is_some()
        && compare_samples(source, other).all(|is_same| is_same)
}

/// Yields, for each track in which both have a part that ends at one time, whether its last sample is the same.
fn compare_samples(source: &Source, other: &Source) -> impl Iterator<Item = bool> {
    source.tracks.iter().filter_map(|(name, recording)| {
        let (part, copy) = find_common_sample(recording, other.tracks.get(name)?)?;
        Some(part.last_sample == copy.last_sample)
    })
}
