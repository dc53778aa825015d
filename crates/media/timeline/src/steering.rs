//! The operator's steering policy, which reaches the edges through the timeline.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// The sum of [`SteeringPolicy::shares`], apart from rounding.
pub const SHARE_TOTAL: u32 = 10_000;

/// How viewers are divided between providers and edges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SteeringPolicy {
    /// The weights that the operator last set, by provider.
    pub weights: BTreeMap<String, u32>,
    /// Each provider's present share of [`SHARE_TOTAL`]. It approaches `weights` during a gradual
    /// move. When the map is empty all providers are equal; otherwise an absent provider has 0.
    pub shares: BTreeMap<String, u32>,
    /// The edges from which viewers are steered away.
    pub drained: BTreeSet<String>,
}

/// A change to the policy: the body of `PUT /v1/steering`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SteeringUpdate {
    /// Replaces all weights.
    pub weights: Option<BTreeMap<String, u32>>,
    /// The time over which the shares move to the new weights. 0 moves them at once.
    pub duration_s: u32,
    /// Edges to drain.
    pub drain: BTreeSet<String>,
    /// Edges to return to service.
    pub undrain: BTreeSet<String>,
}
