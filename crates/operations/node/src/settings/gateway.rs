//! The `[gateway]` table.

use serde::{Deserialize, Serialize};

/// Settings that apply to every gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySettings {
    /// The rewind window of the streams that a gateway creates.
    pub window_s: u32,
    /// The limit on parts that the origins have not acknowledged yet.
    pub spool_limit_mib: u32,
    /// The limit on received media that is not on disk yet.
    pub buffer_limit_mib: u32,
    /// A standby gateway takes over when the active one's next part is overdue by this much.
    pub takeover_delay_ms: u32,
    /// How long a segment waits for a missing one before it. Resuming after a hole takes this long.
    pub reorder_timeout_ms: u32,
    /// The `fairplay_key_uri` of every track.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fairplay_key_uri: Option<String>,
}

impl Default for GatewaySettings {
    fn default() -> Self {
        Self {
            window_s: 7200,
            spool_limit_mib: 4096,
            buffer_limit_mib: 256,
            takeover_delay_ms: 700,
            reorder_timeout_ms: 300,
            fairplay_key_uri: None,
        }
    }
}

impl GatewaySettings {
    /// Checks the values. An error starts with the key, such as `gateway.KEY: CAUSE`.
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        for (key, value, minimum, maximum) in [
            ("window_s", self.window_s, 1, 86_400),
            ("spool_limit_mib", self.spool_limit_mib, 1, 65_536),
            ("buffer_limit_mib", self.buffer_limit_mib, 32, 4095),
            ("takeover_delay_ms", self.takeover_delay_ms, 300, 600_000),
            ("reorder_timeout_ms", self.reorder_timeout_ms, 10, 10_000),
        ] {
            anyhow::ensure!(
                (minimum..=maximum).contains(&value),
                "gateway.{key}: is {value}, but must be from {minimum} to {maximum}"
            );
        }
        (self.fairplay_key_uri.as_deref())
            .map_or(Ok(()), livetier_timeline::validate_key_uri)
            .map_err(|error| anyhow::anyhow!("gateway.fairplay_key_uri: {error}"))
    }
}
