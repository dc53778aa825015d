//! Recognizes the sources that several gateways have made of one encoder run without a name.

use super::Planner;
use crate::sources::{Recording, Source, continuation::find_common_sample};

impl Planner<'_> {
    /// Returns the decode time up to which a copy of `source` has published the track `name`.
    pub(super) fn find_copy_published_us(&self, source: &Source, name: &str) -> Option<i64> {
        let copies = (self.recent_sources.values()).filter(|other| self.is_copy(source, other));
        (copies.filter_map(|other| other.tracks.get(name)?.published_until_us)).max()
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
