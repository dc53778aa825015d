//! The `[origin]` table.

use serde::{Deserialize, Serialize};

/// Settings that apply to every origin.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OriginSettings {
    /// Limits the size of the part files. Without it, only the file system does.
    pub max_disk_bytes: Option<u64>,
    /// The highest rate at which missing parts are copied from peers.
    pub repair_bytes_per_s: u64,
    /// The rate at which stored parts are read and verified in the background.
    pub scrub_bytes_per_s: u64,
    /// The growth of the replicated log after which a snapshot replaces it.
    pub snapshot_log_bytes: u64,
    /// While the running streams have this many parts a second, a new stream is refused.
    pub max_parts_per_s: u64,
    /// The same for the sum of their measured bitrates.
    pub max_ingest_mbps: u64,
}

impl Default for OriginSettings {
    fn default() -> Self {
        Self {
            max_disk_bytes: None,
            repair_bytes_per_s: 250_000_000,
            scrub_bytes_per_s: 16_000_000,
            snapshot_log_bytes: 4 << 20,
            max_parts_per_s: 6300,
            max_ingest_mbps: 2000,
        }
    }
}

impl OriginSettings {
    /// Checks the values. An error starts with the key, such as `origin.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        for (key, value) in [
            ("max_disk_bytes", self.max_disk_bytes.unwrap_or(u64::MAX)),
            ("repair_bytes_per_s", self.repair_bytes_per_s),
            ("scrub_bytes_per_s", self.scrub_bytes_per_s),
            ("snapshot_log_bytes", self.snapshot_log_bytes),
        ] {
            anyhow::ensure!(
                value >= 1024,
                "origin.{key}: is {value}, but must be at least 1024"
            );
        }
        for (key, value) in [
            ("max_parts_per_s", self.max_parts_per_s),
            ("max_ingest_mbps", self.max_ingest_mbps),
        ] {
            anyhow::ensure!(value > 0, "origin.{key}: must be at least 1");
        }
        Ok(())
    }
}
