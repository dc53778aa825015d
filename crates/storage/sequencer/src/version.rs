//! Selects the effect of the commands whose effect differs between releases.

use serde::{Deserialize, Serialize};

/// The rules by which a [`crate::Sequencer`] applies commands. A stored log must replay to the
/// timeline that viewers saw, so the rules of a released version never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RuleVersion {
    V3,
    #[default]
    V4,
}

impl RuleVersion {
    /// The version of a snapshot that states none.
    pub(crate) fn get_unstated() -> Self {
        Self::V3
    }
}
