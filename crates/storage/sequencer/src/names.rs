//! The revisions at which each stream name, and what belongs to its stream, last changed.

use std::collections::BTreeMap;

use livetier_encoding::is_default;
use serde::{Deserialize, Serialize};

use crate::{RuleVersion, Tombstone, derive_identifier};

/// Beyond this, the oldest write of a section is forgotten. Tracks keep fewer sections than that.
const MAX_WRITES_PER_STREAM: usize = 2048;
/// More than the requests that a forced recovery can lose.
const GENERATION_REVISION_STEP: u64 = 1 << 40;
/// A generation starts at a random offset below this, so that two recoveries of one backup do not
/// issue the same revisions.
const MAX_GENERATION_OFFSET: u64 = GENERATION_REVISION_STEP / 4;
/// Limit what invalid revisions can do between two recoveries: see [`NameTable::skip_past_revision`].
const MAX_SKIP_COUNT: u8 = 8;
const MAX_SKIP_OFFSET: u64 = GENERATION_REVISION_STEP / 32;
const MAX_SKIPPED_REVISION: u64 = GENERATION_REVISION_STEP / 4 * 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NameTable {
    pub revision: u64,
    /// The revision of the latest forced recovery, or of the conversion of an older format.
    pub generation_start: u64,
    /// How often [`Self::skip_past_revision`] has had an effect since the latest recovery.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skip_count: u8,
    /// None is ever removed, because a request can be delayed for any time. The steering policy has
    /// the empty name.
    entries: BTreeMap<String, NameEntry>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NameEntry {
    /// The revision of the latest creation or deletion.
    pub changed_at: u64,
    /// The latest deleted stream.
    pub deletion: Option<Tombstone>,
    /// An end or a deletion was requested before the name's first stream.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_early_removal: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    writes: BTreeMap<Target, Write>,
}

/// Something that a command overwrites.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Target {
    /// What a discontinuity replaces.
    Writer,
    Section {
        track: String,
        writer: String,
    },
    Description(String),
    Steering,
}

/// The revisions of the latest writes to one [`Target`], or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Write {
    /// A request that confirms the current value counts, because it overrides older ones in flight.
    pub written_at: u64,
    pub replaced_at: u64,
}

impl NameTable {
    pub fn get_entry(&self, name: &str) -> &NameEntry {
        static UNUSED: NameEntry = NameEntry {
            changed_at: 0,
            deletion: None,
            has_early_removal: false,
            writes: BTreeMap::new(),
        };
        self.entries.get(name).unwrap_or(&UNUSED)
    }

    /// Makes all revisions stale that were read before a forced recovery.
    pub fn begin_generation(&mut self, seed: u64, rule_version: RuleVersion) {
        self.revision = match rule_version {
            RuleVersion::V3 => self.revision + GENERATION_REVISION_STEP,
            RuleVersion::V4 => {
                (self.revision + 1).next_multiple_of(GENERATION_REVISION_STEP)
                    + derive_identifier(self.revision, seed) % MAX_GENERATION_OFFSET
            }
        };
        self.generation_start = self.revision;
    }

    /// Continues above `revision`, which a lost history has issued, and makes all earlier ones stale. Its
    /// client sends the highest revision that it has seen, so all its requests would otherwise be stale.
    ///
    /// The generation never changes, because clients recognize replaced origins by a lower one.
    pub fn skip_past_revision(&mut self, revision: u64, seed: u64) {
        let generation_base = self.revision - self.revision % GENERATION_REVISION_STEP;
        if self.skip_count < MAX_SKIP_COUNT && revision - generation_base <= MAX_SKIPPED_REVISION {
            self.revision = revision + 1 + derive_identifier(revision, seed) % MAX_SKIP_OFFSET;
            (self.generation_start, self.skip_count) = (self.revision, self.skip_count + 1);
        }
    }

    pub fn record_creation(&mut self, name: &str) {
        self.record_change(name);
    }

    pub fn record_deletion(&mut self, name: &str, tombstone: Tombstone) {
        let entry = self.record_change(name);
        (entry.deletion, entry.writes) = (Some(tombstone), BTreeMap::new());
    }

    pub fn record_early_removal(&mut self, name: &str) {
        self.entries
            .entry(name.into())
            .or_default()
            .has_early_removal = true;
    }

    pub fn record_write(&mut self, name: &str, target: Target, is_replacement: bool) {
        let writes = &mut self.entries.entry(name.into()).or_default().writes;
        let write = writes.entry(target).or_default();
        write.written_at = self.revision;
        if is_replacement {
            write.replaced_at = self.revision;
        }
        if writes.len() > MAX_WRITES_PER_STREAM {
            let sections =
                (writes.iter()).filter(|(target, _)| matches!(target, Target::Section { .. }));
            if let Some((oldest, _)) = sections.min_by_key(|(_, write)| write.written_at) {
                writes.remove(&oldest.clone());
            }
        }
    }

    /// Counts as a revision of its own, because expiry and gateways change names without a request.
    fn record_change(&mut self, name: &str) -> &mut NameEntry {
        self.revision += 1;
        let entry = self.entries.entry(name.into()).or_default();
        entry.changed_at = self.revision;
        entry
    }
}

impl NameEntry {
    pub fn get_write(&self, target: &Target) -> Write {
        self.writes.get(target).copied().unwrap_or_default()
    }
}
