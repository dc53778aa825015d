//! Keeps each track's newest covered segments readable, because their writer may not complete them.

use std::{collections::BTreeMap, sync::Arc};

use prometheus_client::metrics::gauge::Gauge;

use crate::part::SpooledPart;

/// For all streams together.
const MAX_RETAINED_BYTES: i64 = 128 << 20;

pub(crate) struct RetainedParts {
    tracks: BTreeMap<String, Vec<Arc<SpooledPart>>>,
    /// Shared by all streams.
    used_bytes: Gauge,
}

impl RetainedParts {
    pub fn new(used_bytes: Gauge) -> Self {
        Self {
            tracks: BTreeMap::new(),
            used_bytes,
        }
    }

    /// Confirms `part`, which has left its queue. Its track keeps the preceding segment too, since the
    /// writer can stop while only some tracks have begun the newest.
    pub fn insert_part(&mut self, part: &Arc<SpooledPart>) {
        let (period, segment) = part.get_segment_key();
        let parts = self.tracks.entry(part.info().track.clone()).or_default();
        for expired in parts.extract_if(.., |other| other.get_segment_key() < (period, segment - 1))
        {
            release_part(&expired, &self.used_bytes);
        }
        if self.used_bytes.get() + part.count_accounted_bytes() > MAX_RETAINED_BYTES {
            return part.mark_removed(Ok(()));
        }
        self.used_bytes.inc_by(part.count_accounted_bytes());
        part.mark_retained();
        parts.push(part.clone());
    }

    /// Returns the parts of `track`, oldest first.
    pub fn get_parts(&self, track: &str) -> &[Arc<SpooledPart>] {
        self.tracks.get(track).map_or(&[], Vec::as_slice)
    }

    pub fn clear_parts(&mut self) {
        for part in std::mem::take(&mut self.tracks).values().flatten() {
            release_part(part, &self.used_bytes);
        }
    }
}

fn release_part(part: &SpooledPart, used_bytes: &Gauge) {
    part.mark_removed(Ok(()));
    used_bytes.dec_by(part.count_accounted_bytes());
}
