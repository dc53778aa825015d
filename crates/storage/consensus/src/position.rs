//! What a replica keeps outside its disk, to tell whether that disk is current after a restart.

use livetier_encoding::{decode_frame, encode_frame};
use livetier_upgrade::files::convert_position;
use serde::{Deserialize, Serialize};

use crate::LogId;

/// The term and the last entry that a replica has on stable storage, and so may have confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskPosition {
    pub(crate) cluster: Option<u64>,
    pub(crate) term: u64,
    pub(crate) last: LogId,
    /// The identifier of the branch of `last`.
    pub(crate) branch_id: Option<u64>,
    /// The last entry that the replica knew to be committed.
    #[serde(default)]
    pub(crate) committed: LogId,
    /// The latest known lineage of each replica, by [`crate::ReplicaId::index`]. If the replica's
    /// own is the default, it may have confirmed more than this position.
    pub(crate) lineages: [Lineage; 3],
}

/// Names the processes of one replica from a recovery to the next. The default is older than all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Orders the lineages of one replica.
    pub number: u64,
    /// That of the process that recovered. It identifies the lineage.
    pub process_id: u64,
}

impl DiskPosition {
    /// The length of the result of [`Self::encode`]. It exceeds that of the longest frame.
    pub const ENCODED_BYTES: usize = 1024;

    /// Orders the positions of one replica within one history.
    pub fn get_progress(&self) -> (u64, LogId) {
        (self.term, self.last)
    }

    /// Returns a position that can still show a disk to be old, but no longer to be current.
    pub fn without_proof(self) -> Self {
        Self {
            lineages: Default::default(),
            ..self
        }
    }

    /// Returns the stored form.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        encode_frame(self, &mut encoded);
        assert!(encoded.len() <= Self::ENCODED_BYTES);
        encoded.resize(Self::ENCODED_BYTES, 0);
        encoded
    }

    /// Returns `None` if `encoded` is truncated or corrupt.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        decode_frame(&mut &encoded[..])
            .or_else(|| decode_frame(&mut &convert_position(encoded)[..]))
    }
}
