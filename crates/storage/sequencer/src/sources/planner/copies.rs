//! Recognizes the sources that several gateways have made of one encoder run without a name.

use livetier_timeline::TrackId;

use super::Planner;
use crate::sources::{
    Recording, Source, SourcePart, continuation::find_common_sample, publication::Grid,
};

impl Planner<'_> {
    /// Returns the decode time up to which a copy of `source` has published the track `name`.
    pub(super) fn find_copy_published_us(&self, source: &Source, name: &str) -> Option<i64> {
        let copies = (self.recent_sources.values()).filter(|other| self.is_copy(source, other));
        (copies.filter_map(|other| other.tracks.get(name)?.published_until_us)).max()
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
        let has_same_samples = |(name, recording): (&String, &Recording)| {
            let (part, copy) = find_common_sample(recording, other.tracks.get(name)?)?;
            Some(part.last_sample == copy.last_sample)
        };
        let mut results = source.tracks.iter().filter_map(has_same_samples).peekable();
        let target_us = self.stream.definition.target_duration_us() as i64;
        source.gateways.is_disjoint(&other.gateways)
            && results.peek().is_some()
            && results.all(|is_same| is_same)
            && !source.trails_steadily(other, target_us / 2)
    }
}
