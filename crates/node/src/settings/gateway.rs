//! The `[gateway]` table.

use serde::{Deserialize, Serialize};

/// Settings that apply to every gateway.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySettings {}

impl GatewaySettings {
    /// Checks the values. An error starts with the key, such as `gateway.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        Ok(())
    }
}
