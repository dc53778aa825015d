//! Carries the key identifiers of encrypted parts from a recording to the timeline.

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_timeline::{KeyChange, MediaKey, TrackChange, TrackId};
use serde::{Deserialize, Serialize};

use super::{SourcePart, TrackAppend, publisher::Publisher};
use crate::RuleVersion;

/// Limits the `pssh` boxes of a track's key changes within the window, which every cold node loads.
/// Beyond it, a change has only its key identifier.
const MAX_RETAINED_PSSH_BYTES: usize = 4 << 20;

/// The key of a recording's parts, by the decode time from which it applies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RecordedKeys(BTreeMap<i64, MediaKey>);

impl RecordedKeys {
    pub fn insert_keys(&mut self, append: &TrackAppend) {
        for (start_us, key) in &append.keys {
            let previous = self.find_key(*start_us);
            let key = previous.filter(|old| key.repeats(old)).unwrap_or(key);
            // The media that later fills a hole can have another key.
            let follows_hole = (append.parts.first())
                .is_some_and(|part| part.follows_hole && part.start_us == *start_us);
            if previous != Some(key) || follows_hole {
                self.0.insert(*start_us, key.clone());
            }
        }
    }

    /// Removes the keys that no part from the decode time `first_us` on uses.
    pub fn remove_keys_before(&mut self, first_us: i64) {
        if let Some((&start_us, _)) = self.0.range(..=first_us).next_back() {
            self.0 = self.0.split_off(&start_us);
        }
    }

    fn find_key(&self, time_us: i64) -> Option<&MediaKey> {
        Some(self.0.range(..=time_us).next_back()?.1)
    }
}

impl Publisher<'_, '_> {
    /// Whether the track, whose newest part is `part`, has marks and keys that change. A `pssh` box in a
    /// fragment announces that before the first change.
    pub(super) fn is_rotating_keys(
        &self,
        (track, source_track): (TrackId, &str),
        part: &SourcePart,
    ) -> bool {
        let has_rotation = |RecordedKeys(keys): &RecordedKeys| {
            keys.len() > 1 || keys.values().any(|key| !key.pssh.is_empty())
        };
        self.get_grid().rotates_keys(track)
            || (self.editor.rule_version >= RuleVersion::V4
                && part.starts_segment
                && (self.source.tracks.get(source_track))
                    .is_some_and(|recording| has_rotation(&recording.keys)))
    }

    /// Records the key of segment `msn`, which is about to begin with `part`, if that is a new one.
    pub(super) fn publish_key(
        &mut self,
        (track, source_track): (TrackId, &str),
        part: &SourcePart,
        msn: u64,
    ) {
        let key = self.source.tracks[source_track]
            .keys
            .find_key(part.start_us);
        let changes = self.editor.get_track(track).key_changes();
        let is_new = |key: &&MediaKey| {
            key.init == part.section && changes.last().is_none_or(|last| !key.repeats(&last.key))
        };
        let Some(mut key) = key.filter(is_new).cloned() else {
            return;
        };
        let retained_bytes: usize = changes.iter().map(|change| change.key.pssh.len()).sum();
        if retained_bytes + key.pssh.len() > MAX_RETAINED_PSSH_BYTES {
            key.pssh = Bytes::new();
            if !is_new(&&key) {
                return;
            }
        }
        let change = TrackChange::KeyChanged(Box::new(KeyChange { msn, key }));
        self.editor.emit_change(track, change);
    }
}
