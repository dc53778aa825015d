//! Identifies a body without keeping its bytes.

use std::fmt;

use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::{Deserialize, Serialize};

/// The length and CRC-64/NVME of a byte string. The default is that of the empty string.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Fingerprint {
    /// The length in bytes.
    pub length: u64,
    /// The CRC-64/NVME.
    pub checksum: u64,
}

impl Fingerprint {
    /// Computes the fingerprint of `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self {
            length: bytes.len() as u64,
            checksum: crc_fast::checksum(Crc64Nvme, bytes),
        }
    }

    /// Extends the string by `bytes`.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        // CRC-64/NVME inverts its state to produce the checksum.
        let mut digest = crc_fast::Digest::new_with_init_state(Crc64Nvme, !self.checksum);
        digest.update(bytes);
        self.checksum = digest.finalize();
        self.length += bytes.len() as u64;
    }

    /// Returns the fingerprint of this string followed by `next`.
    pub fn concatenate(self, next: Self) -> Self {
        Self {
            length: self.length + next.length,
            checksum: crc_fast::checksum_combine(
                Crc64Nvme,
                self.checksum,
                next.checksum,
                next.length,
            ),
        }
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} bytes with CRC {:016x}",
            self.length, self.checksum
        )
    }
}
