//! The `[origin]` table.

use serde::{Deserialize, Serialize};

/// Settings that apply to every origin.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OriginSettings {}

impl OriginSettings {
    /// Checks the values. An error starts with the key, such as `origin.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        Ok(())
    }
}
