//! Moves evidence out of the validator: periodically what online checks no longer need, and at the end all.

use std::collections::BTreeMap;
use std::mem;

use livetier_history::{Cohort, EdgeFreshness, History, Merge, ObjectKey, Position, TrackEvidence};

use super::{Track, Validator};
use crate::clock::SECOND_US;
use crate::playlist::MediaPlaylist;

/// The seconds that progress reports read.
const RETAINED_SECONDS: u64 = 3;

/// The oldest entries that a track's playlists have listed since its evidence was last taken.
#[derive(Clone, Copy)]
pub(super) struct ListedRange {
    first_segment_msn: u64,
    first_part_msn: u64,
}

impl Default for ListedRange {
    fn default() -> Self {
        Self {
            first_segment_msn: u64::MAX,
            first_part_msn: u64::MAX,
        }
    }
}

impl ListedRange {
    pub fn include_playlist(&mut self, playlist: &MediaPlaylist) {
        let segments = playlist.iter_segments().rev();
        let with_parts = segments.take_while(|(_, segment)| !segment.parts.is_empty());
        let part_msn = with_parts
            .last()
            .map_or(playlist.get_next_position().msn, |(msn, _)| msn);
        self.first_segment_msn = self.first_segment_msn.min(playlist.first_msn);
        self.first_part_msn = self.first_part_msn.min(part_msn);
    }

    fn contains_object(self, key: ObjectKey) -> bool {
        match key {
            ObjectKey::Init(_) => true,
            ObjectKey::Segment(msn) => msn >= self.first_segment_msn,
            ObjectKey::Part(position) => position.msn >= self.first_part_msn,
        }
    }
}

impl Validator {
    /// Takes the evidence about past seconds, and about the objects that no playlist has listed
    /// since the previous call. The checker compares any later response with it.
    pub fn take_old_evidence(&mut self, now_us: u64) -> History {
        let first_second = now_us / SECOND_US - RETAINED_SECONDS;
        let mut history = History {
            failures: mem::take(&mut self.history.failures),
            ..History::default()
        };
        for (key, &index) in &self.cohort_indexes {
            let cohort = &mut self.cohorts[index];
            let old = Cohort {
                seconds: take_before(&mut cohort.seconds, &first_second),
                late_parts: mem::take(&mut cohort.late_parts),
                ..Cohort::default()
            };
            history.cohorts.insert(key.clone(), old);
        }
        let names = &self.sites.edge_names;
        let traffic = self.traffic.iter_mut();
        let traffic = traffic.map(|seconds| take_before(seconds, &first_second));
        history.edges = merge_by_name(traffic.enumerate(), names);
        for track in &mut self.tracks {
            let evidence = track.take_unlisted_evidence(names);
            history.tracks.insert(track.id.clone(), evidence);
        }
        history
    }

    /// Returns everything that [`Self::take_old_evidence`] has not.
    pub fn finish_history(mut self) -> History {
        let names = &self.sites.edge_names;
        for (key, index) in self.cohort_indexes {
            let cohort = mem::take(&mut self.cohorts[index]);
            self.history.cohorts.insert(key, cohort);
        }
        self.history.edges = merge_by_name(self.traffic.into_iter().enumerate(), names);
        for mut track in self.tracks {
            track.evidence.freshness = merge_by_name(track.freshness, names);
            self.history.tracks.insert(track.id, track.evidence);
        }
        self.history
    }
}

impl Track {
    fn take_unlisted_evidence(&mut self, edge_names: &[String]) -> TrackEvidence {
        let listed = mem::take(&mut self.listed);
        let first_part = Position::new(listed.first_part_msn, 0);
        let freshness = self.freshness.iter_mut().map(|(&edge, freshness)| {
            let sent = take_before(&mut freshness.sent, &first_part);
            let waiting = take_before(&mut freshness.waiting, &first_part);
            let refused = take_before(&mut freshness.refused, &first_part);
            let failing = mem::take(&mut freshness.failing);
            (
                edge,
                EdgeFreshness {
                    sent,
                    waiting,
                    refused,
                    failing,
                },
            )
        });
        let objects = &mut self.evidence.objects;
        let objects = objects.extract_if(.., |key, _| !listed.contains_object(*key));
        TrackEvidence {
            objects: objects.collect(),
            fresh_state_count: 0,
            first_ended_us: mem::take(&mut self.evidence.first_ended_us),
            first_reported_us: take_before(&mut self.evidence.first_reported_us, &first_part),
            freshness: merge_by_name(freshness, edge_names),
        }
    }
}

/// Removes and returns the entries of `map` before `key`.
fn take_before<K: Ord, V>(map: &mut BTreeMap<K, V>, key: &K) -> BTreeMap<K, V> {
    let later = map.split_off(key);
    mem::replace(map, later)
}

/// Keys the non-empty `values` by edge name. Two addresses may have the same configured name.
fn merge_by_name<V: Merge + Default + PartialEq>(
    values: impl IntoIterator<Item = (crate::site::EdgeId, V)>,
    edge_names: &[String],
) -> BTreeMap<String, V> {
    let mut merged = BTreeMap::new();
    for (edge, value) in values
        .into_iter()
        .filter(|(_, value)| *value != V::default())
    {
        merged.merge_from(BTreeMap::from([(edge_names[edge].clone(), value)]));
    }
    merged
}
