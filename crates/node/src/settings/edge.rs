//! The `[edge]` table.

use serde::{Deserialize, Serialize};

/// Settings that apply to every edge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EdgeSettings {
    /// The number of playback worker threads. The default is one per available core.
    pub threads: Option<std::num::NonZeroUsize>,
}

impl EdgeSettings {
    /// Checks the values. An error starts with the key, such as `edge.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        Ok(())
    }
}
