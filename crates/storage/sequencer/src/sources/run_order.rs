//! Publishes each sample of a named run once and in order, in whichever sources its gateways have put it.
//!
//! Gateways that miss a step back of the timestamps, or get its two sides in different orders, can store one
//! fragment in several sources. The encoder's numbers order those. Stored logs depend on this module.

use std::collections::BTreeMap;

use super::{
    Recording, Source, continuation::find_common_sample, protocol::MAX_DERIVED_PREFIX_LENGTH,
};

/// Lists the sources of the run called `run`, with their identifiers.
pub(super) fn list_run_sources<'a>(
    sources: &'a BTreeMap<String, Source>,
    run: &'a str,
) -> impl Iterator<Item = (&'a String, &'a Source)> + Clone {
    let prefix = &run[..run.floor_char_boundary(MAX_DERIVED_PREFIX_LENGTH)];
    (sources.range(prefix.to_owned()..))
        .take_while(move |(id, _)| id.starts_with(prefix))
        .filter(move |(id, source)| source.belongs_to_run(id, run))
}

/// Returns the decode time up to which the run's other sources have passed the track `name` of the source `id`.
pub(super) fn find_run_position_us(
    sources: &BTreeMap<String, Source>,
    id: &str,
    name: &str,
) -> Option<i64> {
    let source = sources.get(id)?;
    let recording = (source.tracks.get(name)).filter(|own| own.numbering.is_some())?;
    // A fork does not state its run. Its identifier starts with that of the source which it has left.
    let run = (source.run.as_deref()).or_else(|| {
        let mut parents = id.rmatch_indices('.').map(|(index, _)| &id[..index]);
        parents.find_map(|parent| sources.get(parent)?.run.as_deref())
    })?;
    let siblings = list_run_sources(sources, run);
    if (siblings.clone()).any(|(_, other)| other.has_restarted_numbers) {
        return None;
    }
    let others = siblings.filter(|(other_id, _)| *other_id != id);
    let times_us =
        others.filter_map(|(_, other)| find_passed_us(recording, other.tracks.get(name)?));
    times_us.max()
}

/// Returns the decode time of `recording` that corresponds to the newest published sample of `other`.
fn find_passed_us(recording: &Recording, other: &Recording) -> Option<i64> {
    let published_us = other.published_until_us?;
    let (own, theirs) = (recording.numbering.zip(other.numbering))
        .filter(|(own, theirs)| !own.is_unordered && !theirs.is_unordered)?;
    let is_same_sample = find_common_sample(recording, other)
        .map(|(part, copy)| part.last_sample == copy.last_sample);
    let has_one_timeline = if own.last.get_numbers() < theirs.first.get_numbers() {
        if own.last.start_us >= theirs.first.start_us {
            return Some(recording.parts.back()?.last_sample.time_us);
        }
        true
    } else if theirs.last.get_numbers() < own.first.get_numbers() {
        // The numbers are those of the first fragment of an append, which later ones can follow.
        own.first.start_us > theirs.last.start_us && is_same_sample == Some(true)
    } else {
        // Other samples with the same numbers come from a second encoder under the run's name.
        is_same_sample != Some(false)
    };
    has_one_timeline.then_some(published_us - theirs.last.shift_us + own.last.shift_us)
}
