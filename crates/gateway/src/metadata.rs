//! What a spool stores besides its parts.

use std::{collections::BTreeMap, io, path::Path};

use livetier_publisher::api::StreamStatus;
use serde::{Deserialize, Serialize};

use crate::{discard::DiscardReason, files, part::SegmentKey};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SpoolMetadata {
    /// The `original_epoch` of the stream to which encoder runs are bound.
    pub epoch: Option<String>,
    pub status: Option<StreamStatus>,
    /// An origin has answered a request for the status, even if the stream did not exist.
    #[serde(default)]
    pub has_lookup_result: bool,
    /// The stream `epoch` had already ended when a forced recovery brought it back.
    #[serde(default)]
    pub is_earlier_stream: bool,
    /// Applies to all tracks.
    pub lower_bound: Option<LowerBound>,
    pub tracks: BTreeMap<String, TrackMetadata>,
    /// Comes from a directory of version 1, whose writer names do not hold the mapping.
    #[serde(skip)]
    pub stored_mapping: Option<StoredMapping>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TrackMetadata {
    pub lower_bound: Option<LowerBound>,
    /// The newest encoder run that had begun while the stream `epoch` existed.
    pub bound_run_id: Option<u64>,
    /// The newest encoder run that had begun before a deletion of the stream.
    pub deleted_run_id: Option<u64>,
    /// The hash of the latest published initialization section, unless another writer followed it.
    pub init_hash: Option<u64>,
}

/// The spool takes no part of a segment before `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LowerBound {
    pub key: SegmentKey,
    pub reason: DiscardReason,
}

/// The content of `current.period`.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct StoredMapping {
    pub writer: String,
    pub period: u64,
    pub first_segment: i64,
    init_hashes: BTreeMap<String, u64>,
}

impl SpoolMetadata {
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let mapping =
            files::load_files(directory, "period", files::read_value::<StoredMapping>)?.pop();
        let stored_mapping = mapping.map(|(_, mapping)| mapping);
        let mut metadata = Self::default();
        if let Some((_, stored)) =
            files::load_files(directory, "metadata", files::read_value)?.pop()
        {
            metadata = stored;
        } else if let Some(mapping) = &stored_mapping {
            for (track, hash) in &mapping.init_hashes {
                metadata.tracks.entry(track.clone()).or_default().init_hash = Some(*hash);
            }
        }
        Ok(Self {
            stored_mapping,
            ..metadata
        })
    }

    /// Whether this gateway began the current period of `status` with a spool of version 1.
    pub fn is_version_1_period(&self, status: &StreamStatus) -> bool {
        (self.stored_mapping.as_ref())
            .is_some_and(|mapping| status.writer.as_ref() == Some(&mapping.writer))
    }

    pub fn store(&self, directory: &Path) -> io::Result<()> {
        files::write_file(&directory.join("spool.metadata"), self, &[])
    }
}

impl LowerBound {
    /// Moves `bound` to `key`, unless it is there or beyond. Returns whether it has moved.
    pub fn raise_bound(bound: &mut Option<Self>, key: SegmentKey, reason: &DiscardReason) -> bool {
        let is_raised = bound.as_ref().is_none_or(|bound| bound.key < key);
        if is_raised {
            *bound = Some(Self {
                key,
                reason: reason.clone(),
            });
        }
        is_raised
    }
}
