//! The `[shield]` table.

use serde::{Deserialize, Serialize};

/// Settings that apply to every shield.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ShieldSettings {}

impl ShieldSettings {
    /// Checks the values. An error starts with the key, such as `shield.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        Ok(())
    }
}
