//! The definitions and names that version 1 accepted.

use std::collections::BTreeSet;

use livetier_timeline::version_1::{StreamDefinition, TrackDefinition};

pub(super) fn is_valid(definition: &StreamDefinition) -> bool {
    let target_s = definition.target_duration_s;
    let names = BTreeSet::from_iter(definition.tracks.iter().map(|track| &track.name));
    (1..=30).contains(&target_s)
        && (0.02..=target_s.into()).contains(&definition.part_target_s)
        && (1..=86_400).contains(&definition.window_s)
        && (100_000..target_s * 1_000_000 + 500_000)
            .contains(&definition.segment_duration_us.unwrap_or(100_000))
        && (1..=64).contains(&names.len())
        && names.len() == definition.tracks.len()
        && definition.tracks.iter().all(is_valid_track)
}

pub(super) fn is_valid_name(name: &str) -> bool {
    is_valid_text(name, 64, "-_.") && !name.starts_with('.')
}

fn is_valid_track(track: &TrackDefinition) -> bool {
    let is_positive = |text: &str| text.parse().is_ok_and(|number: u32| number > 0);
    let resolution = track.resolution.as_deref().unwrap_or("1x1");
    is_valid_name(&track.name)
        && (1..=10_000_000_000).contains(&track.bandwidth)
        && is_valid_text(&track.codecs, 128, ".,-+_ ")
        && resolution
            .split_once(['x', 'X'])
            .is_some_and(|(width, height)| is_positive(width) && is_positive(height))
        && is_valid_text(track.language.as_deref().unwrap_or("und"), 35, "-")
        && (0.1..=1000.0).contains(&track.frame_rate.unwrap_or(1.0))
        && (1..=64).contains(&track.channels.unwrap_or(1))
}

fn is_valid_text(text: &str, max_length: usize, punctuation: &str) -> bool {
    (1..=max_length).contains(&text.len())
        && text
            .chars()
            .all(|character| character.is_ascii_alphanumeric() || punctuation.contains(character))
}
