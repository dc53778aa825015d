//! The `[shield]` table.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// Settings that apply to every shield.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ShieldSettings {
    /// The limit for complete parts in memory, in MiB.
    pub cache_mib: u32,
    /// The limit for the part files, in MiB. By default they hold the window if the disk has room.
    pub disk_mib: Option<u32>,
}

impl Default for ShieldSettings {
    fn default() -> Self {
        Self {
            cache_mib: 1024,
            disk_mib: None,
        }
    }
}

impl ShieldSettings {
    /// Checks the values. An error starts with the key, such as `shield.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(self.cache_mib > 0, "shield.cache_mib: must be at least 1");
        Ok(())
    }
}
