//! The stored parts of one encoder run.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use livetier_timeline::{InitId, PagedDeque, TrackDefinition, TrackKind};
use serde::{Deserialize, Serialize};

use super::{
    Fingerprint, Numbering, SourceEvent, SourcePart, SourceSettings, TrackAppend, TrackStatus,
    keys::RecordedKeys,
};
use crate::RuleVersion;

/// Two decode times within this distance are equal but for rounding.
pub(super) const ROUNDING_TOLERANCE_US: i64 = 1000;
const MAX_FINGERPRINTS: usize = 16;
const MAX_REMOVED_HOLES: usize = 64;
const MAX_RECENT_PARTS: usize = 64;
/// Parts that are appended within this fraction of the retention time expire together.
const EXPIRY_STEP_COUNT: u64 = 256;

/// One encoder run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Source {
    /// The earliest start that a gateway has reported.
    pub started_at_us: i64,
    /// See [`super::AppendRequest::run`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) run: Option<String>,
    /// See [`super::AppendRequest::generation`].
    #[serde(skip_serializing_if = "livetier_encoding::is_default")]
    pub(super) generation: i32,
    /// See [`super::AppendRequest::has_restarted_numbers`].
    #[serde(skip_serializing_if = "livetier_encoding::is_default")]
    pub(super) has_restarted_numbers: bool,
    pub settings: SourceSettings,
    pub continues_stream: bool,
    /// The gateways that have appended to it.
    pub gateways: BTreeSet<String>,
    /// When the latest append was received.
    pub appended_at_us: i64,
    /// The same on the replicated clock.
    pub(super) appended_at_ms: u64,
    /// The latest arrival of any part.
    pub(super) indexed_at_us: i64,
    pub tracks: BTreeMap<String, Recording>,
    /// The events that have not been published.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) events: Vec<SourceEvent>,
}

/// One track of a [`Source`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Recording {
    pub description: TrackDefinition,
    /// In decode order.
    pub parts: PagedDeque<SourcePart>,
    /// The decode time of the newest sample that has been published.
    pub published_until_us: Option<i64>,
    sections: BTreeMap<InitId, Section>,
    /// The start of each part that has `follows_hole`.
    range_starts_us: BTreeSet<i64>,
    /// The [`TrackAppend::previous_sample`] of such parts, by their start.
    missing_samples: BTreeMap<i64, Fingerprint>,
    /// The newest part that has expired or was deleted.
    last_removed: Option<SourcePart>,
    /// The holes before `last_removed`, oldest first. The oldest may span several.
    removed_holes_us: VecDeque<Range<i64>>,
    /// Oldest first.
    expiry_steps: VecDeque<ExpiryStep>,
    #[serde(skip_serializing_if = "livetier_encoding::is_default")]
    pub(super) keys: RecordedKeys,
    /// The parts before this decode time have another kind or codec than `description`.
    #[serde(skip_serializing_if = "livetier_encoding::is_default")]
    pub(super) codec_start_us: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) numbering: Option<Numbering>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Section {
    bytes: Bytes,
    /// The end of the newest part that uses it.
    end_us: i64,
}

/// All parts up to `end_us` were appended before `clock_ms` on the replicated clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ExpiryStep {
    clock_ms: u64,
    end_us: i64,
}

impl Source {
    /// Whether this source, whose identifier is `id`, has media of the run called `name`.
    pub(crate) fn belongs_to_run(&self, id: &str, name: &str) -> bool {
        match &self.run {
            Some(run) => run == name,
            None => id == name || id.starts_with(&super::format_derived_prefix(name)),
        }
    }

    pub(super) fn is_unpublished(&self) -> bool {
        (self.tracks.values()).all(|track| track.published_until_us.is_none())
    }

    /// Returns the first video track, or else the first track.
    pub(super) fn find_leading_track(&self) -> Option<(&String, &Recording)> {
        (self.tracks.iter()).min_by_key(|(_, track)| track.description.kind != TrackKind::Video)
    }

    /// Returns the decode time of a recent video key frame, preferably one that starts a segment.
    pub(super) fn find_key_frame_us(&self) -> Option<i64> {
        let (_, recording) = self.find_leading_track()?;
        let parts = recording.parts.iter().rev().take(MAX_RECENT_PARTS);
        let key_frames =
            parts.filter(|part| part.independent && recording.description.kind == TrackKind::Video);
        Some(key_frames.min_by_key(|part| !part.starts_segment)?.start_us)
    }

    /// Whether `recording` is of the kind that chooses the segment boundaries.
    pub(super) fn is_leading_track(&self, recording: &Recording) -> bool {
        (self.find_leading_track())
            .is_some_and(|(_, leading)| leading.description.kind == recording.description.kind)
    }
}

impl Recording {
    /// Returns an initialization section that a stored part uses.
    pub fn get_section(&self, id: InitId) -> Option<&Bytes> {
        self.sections.get(&id).map(|section| &section.bytes)
    }

    /// Returns the index of the first part that starts after `time_us`.
    pub fn find_index_after(&self, time_us: i64) -> usize {
        self.parts.partition_point(|part| part.start_us <= time_us)
    }

    /// Returns the part before the one at `index`, even if it has just expired.
    pub(super) fn get_predecessor(&self, index: usize) -> Option<&SourcePart> {
        match index.checked_sub(1) {
            Some(index) => self.parts.get(index),
            None => self.last_removed.as_ref(),
        }
    }

    /// Returns the decode time of the newest sample that has expired or was deleted.
    pub(super) fn get_removed_us(&self) -> Option<i64> {
        self.last_removed.map(|part| part.last_sample.time_us)
    }

    /// Whether media is missing between two stored parts.
    pub(super) fn has_hole(&self) -> bool {
        self.range_starts_us.last() > self.parts.front().map(|part| &part.start_us)
    }

    pub(super) fn count_section_bytes(&self) -> usize {
        let sections = self.sections.values();
        sections.map(|section| section.bytes.len()).sum()
    }

    /// Stores the parts of `append`, of which there is at least one. Returns false, and changes
    /// nothing, if the compare-and-swap fails, a section is missing, or the next stored part continues
    /// another encoder's sample.
    pub(super) fn insert_parts(
        &mut self,
        append: &TrackAppend,
        clock_ms: u64,
        retention_ms: u64,
        rule_version: RuleVersion,
    ) -> bool {
        let (first, last) = (&append.parts[0], &append.parts[append.parts.len() - 1]);
        let index = self.find_index_after(first.start_us);
        let (previous, next) = (self.get_predecessor(index), self.parts.get(index));
        let sent_sections = BTreeMap::from_iter(
            (append.sections.iter()).map(|bytes| (InitId::compute(bytes), bytes)),
        );
        let has_section = |id| self.sections.contains_key(id) || sent_sections.contains_key(id);
        let expected_sample = (next.and_then(|next| self.missing_samples.get(&next.start_us)))
            .filter(|sample| sample.time_us <= last.last_sample.time_us);
        if previous.map(|part| part.end_us) != append.previous_end_us
            || previous.is_some_and(|previous| !is_in_order(previous, first))
            || next.is_some_and(|next| !next.follows_hole || !is_in_order(last, next))
            || expected_sample.is_some_and(|sample| *sample != last.last_sample)
            || !append.parts.iter().all(|part| has_section(&part.section))
        {
            return false;
        }

        (self.missing_samples).extend(
            append
                .previous_sample
                .map(|sample| (first.start_us, sample)),
        );
        let later_parts = Vec::from_iter(self.parts.range(index..).copied());
        self.parts.truncate(index);
        for mut part in append.parts.iter().chain(&later_parts).copied() {
            if rule_version < RuleVersion::V4 {
                part.presentation_lead_us = 0;
            }
            self.push_part(part);
        }
        for part in &append.parts {
            let section = self
                .sections
                .entry(part.section)
                .or_insert_with(|| Section {
                    bytes: Bytes::copy_from_slice(sent_sections[&part.section]),
                    end_us: part.end_us,
                });
            section.end_us = section.end_us.max(part.end_us);
        }
        self.keys.insert_keys(append);
        let end_us = later_parts.last().unwrap_or(last).end_us;
        let steps = &mut self.expiry_steps;
        while (steps.pop_back_if(|step| step.end_us >= first.end_us)).is_some() {}
        match steps.back_mut().filter(|step| step.clock_ms >= clock_ms) {
            Some(step) => step.end_us = end_us,
            None => steps.push_back(ExpiryStep {
                clock_ms: clock_ms + retention_ms / EXPIRY_STEP_COUNT,
                end_us,
            }),
        }
        true
    }

    /// Notes where the kind or the codec changes, if the description of the stored `append` does that.
    pub(super) fn record_codec_change(&mut self, append: &TrackAppend) {
        let newest = (append.parts.chunk_by(|a, b| a.section == b.section)).next_back();
        if let Some((description, [first, ..])) = append.description.as_ref().zip(newest)
            && !is_same_codec(&self.description, description)
        {
            self.codec_start_us = first.start_us;
        }
    }

    fn push_part(&mut self, mut part: SourcePart) {
        part.follows_hole = self
            .get_predecessor(self.parts.len())
            .is_none_or(|previous| {
                part.follows_hole && part.start_us > previous.end_us + ROUNDING_TOLERANCE_US
            });
        if part.follows_hole {
            self.range_starts_us.insert(part.start_us);
        } else {
            self.range_starts_us.remove(&part.start_us);
            self.missing_samples.remove(&part.start_us);
        }
        self.parts.push_back(part);
    }

    /// Removes the parts that were appended before `clock_ms`.
    pub(super) fn remove_parts_before(&mut self, clock_ms: u64) {
        while let Some(step) = (self.expiry_steps).pop_front_if(|step| step.clock_ms < clock_ms) {
            let count = self
                .parts
                .partition_point(|part| part.end_us <= step.end_us);
            for index in 0..count {
                self.record_removed_hole(index);
            }
            self.last_removed = self.get_predecessor(count).copied();
            self.parts.remove_front(count);
            let first_us = self.parts.front().map_or(i64::MAX, |part| part.start_us);
            self.range_starts_us = self.range_starts_us.split_off(&first_us);
            self.missing_samples = self.missing_samples.split_off(&first_us);
            self.keys.remove_keys_before(first_us);
            // A paused encoder continues with the newest section.
            let newest = self.last_removed.map(|part| part.section);
            (self.sections)
                .retain(|id, section| section.end_us > step.end_us || Some(*id) == newest);
        }
    }

    fn record_removed_hole(&mut self, index: usize) {
        let part = self.parts[index];
        if part.follows_hole {
            let start_us = (self.get_predecessor(index)).map_or(0, |previous| previous.end_us);
            let holes_us = &mut self.removed_holes_us;
            holes_us.push_back(start_us..part.start_us);
            if holes_us.len() > MAX_REMOVED_HOLES {
                holes_us[1].start = holes_us[0].start;
                holes_us.pop_front();
            }
        }
    }

    pub(super) fn get_status(
        &self,
        pending_from_us: Option<i64>,
        has_section: bool,
    ) -> TrackStatus {
        let from_us = pending_from_us.unwrap_or(i64::MAX);
        let newest = self.get_predecessor(self.parts.len());
        let first_index = (self.parts).partition_point(|part| part.last_sample.time_us < from_us);
        let parts = self.parts.range(first_index..).take(MAX_FINGERPRINTS);
        let mut fingerprints = Vec::from_iter(parts.chain(newest).map(|part| part.last_sample));
        fingerprints.dedup();
        let section = newest.and_then(|part| self.get_section(part.section));
        TrackStatus {
            ranges: self.list_ranges(from_us),
            fingerprints,
            previous_sample: (self.get_predecessor(first_index)).map(|part| part.last_sample),
            part: None,
            expired_until_us: self.last_removed.map(|part| part.end_us),
            expired_holes_us: (self.removed_holes_us.iter())
                .filter(|hole_us| hole_us.end > from_us)
                .cloned()
                .collect(),
            section_ids: self.sections.keys().copied().collect(),
            section: section.filter(|_| has_section).cloned(),
            description: self.description.clone(),
            refusal: None,
            gap_us: None,
            numbering: self.numbering,
        }
    }

    fn list_ranges(&self, from_us: i64) -> Vec<Range<i64>> {
        let first_us = self.range_starts_us.range(..=from_us).next_back().copied();
        let removed_us = (first_us.is_none() && self.last_removed.is_some()).then_some(i64::MIN);
        let later_us = self.range_starts_us.range(first_us.unwrap_or(i64::MIN)..);
        let starts_us = Vec::from_iter(removed_us.into_iter().chain(later_us.copied()));
        let next_starts_us = starts_us.iter().skip(1).chain(&[i64::MAX]);
        (starts_us.iter().zip(next_starts_us))
            .filter_map(|(&start_us, next_us)| {
                Some(
                    start_us
                        ..self
                            .get_predecessor(self.find_index_after(next_us - 1))?
                            .end_us,
                )
            })
            .collect()
    }
}

/// An encoder estimates the duration of a fragment's last sample, so two parts may overlap by less
/// than that sample.
pub(super) fn is_in_order(earlier: &SourcePart, later: &SourcePart) -> bool {
    later.start_us > earlier.last_sample.time_us && later.end_us > earlier.end_us
}

/// Profile, level and resolution may change.
pub(super) fn is_same_codec(old: &TrackDefinition, new: &TrackDefinition) -> bool {
    old.kind == new.kind && old.codecs.split('.').next() == new.codecs.split('.').next()
}
