//! Keeps the names of a track's media files unique when the origins may have lost records.
//!
//! After such a loss, part indices and media sequence numbers repeat. So the files that follow it have
//! a random [`Incarnation`] in their names. A track's first files have none, because its epoch is random.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// The incarnations of one track, oldest first. A clone shares them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnations(Arc<[IncarnationStart]>);

/// The first files whose names have `id`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IncarnationStart {
    pub id: Incarnation,
    pub part_index: u64,
    /// The first segment that was not complete.
    pub msn: u64,
}

/// The result of [`Incarnations::find_end`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum IncarnationEnd {
    /// It is the latest.
    Open,
    /// It names only the files before this start.
    Before(IncarnationStart),
    Unknown,
}

impl Incarnations {
    /// Whether no file has an incarnation in its name.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the incarnation under which the part with `index` is published.
    pub fn find_for_part(&self, index: u64) -> Option<Incarnation> {
        Some(self.0.iter().rfind(|start| start.part_index <= index)?.id)
    }

    /// Returns the incarnation under which segment `msn` is published.
    pub fn find_for_segment(&self, msn: u64) -> Option<Incarnation> {
        Some(self.0.iter().rfind(|start| start.msn <= msn)?.id)
    }

    /// Returns up to where `id` names files. It also names all those before its own start, which its
    /// history includes, so that one DASH template can span several incarnations.
    #[inline]
    pub fn find_end(&self, id: Option<Incarnation>) -> IncarnationEnd {
        let next_index = match id {
            None => Some(0),
            Some(id) => (self.0.iter().rposition(|start| start.id == id)).map(|index| index + 1),
        };
        match next_index.map(|index| self.0.get(index)) {
            None => IncarnationEnd::Unknown,
            Some(None) => IncarnationEnd::Open,
            Some(Some(&start)) => IncarnationEnd::Before(start),
        }
    }

    /// Appends `start`, or moves its incarnation back to it. No earlier incarnation then starts later.
    pub(crate) fn insert_start(&mut self, start: IncarnationStart) {
        let mut starts = self.0.to_vec();
        let index = starts.iter().position(|other| other.id == start.id);
        let index = index.unwrap_or_else(|| {
            starts.push(start);
            starts.len() - 1
        });
        for earlier in &mut starts[..=index] {
            earlier.part_index = earlier.part_index.min(start.part_index);
            earlier.msn = earlier.msn.min(start.msn);
        }
        self.0 = starts.into();
    }

    /// Returns those of a track that is added now. Lost records may have added it too.
    pub(crate) fn for_added_track(&self) -> Self {
        let latest = self.0.last().map(|start| IncarnationStart {
            id: start.id,
            part_index: 0,
            msn: 0,
        });
        Self(latest.into_iter().collect())
    }

    /// Forgets the incarnations that name no segment from `first_msn` on, and none of its parts.
    pub(crate) fn expire_before(&mut self, first_msn: u64) {
        let begun_count = self.0.partition_point(|start| start.msn < first_msn);
        if begun_count > 1 {
            self.0 = self.0[begun_count - 1..].into();
        }
    }
}
