//! The nodes of a run, which selectors choose from.

use serde::{Deserialize, Serialize};

/// One process of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// Its name in the cluster's configuration.
    pub name: String,
    /// Its tier.
    pub role: Role,
    /// Its region.
    #[serde(default)]
    pub region: String,
    /// An edge's provider.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub provider: String,
    /// Each `host:port` under which players or the publisher reach the node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<String>,
    /// The configured one-way delay from the origins to the node.
    #[serde(default)]
    pub origin_delay_ms: f64,
}

/// A tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Origin,
    Shield,
    Edge,
}

impl Role {
    /// Returns the role's name in lower case.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Origin => "origin",
            Self::Shield => "shield",
            Self::Edge => "edge",
        }
    }
}
