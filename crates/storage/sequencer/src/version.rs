//! Selects the effect of the commands whose effect differs between releases.

use std::mem;

use serde::{Deserialize, Serialize};

use crate::{Outcome, Sequencer};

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

impl Sequencer {
    /// Applies all later commands by the rules of version 4.
    ///
    /// Before this call, the state must equal that of release 0.3.0, with the default value in each
    /// new field: the origins take their snapshots at different entries, and with different programs.
    pub fn upgrade_to_version_4(&mut self) -> Outcome {
        match mem::replace(&mut self.rule_version, RuleVersion::V4) {
            RuleVersion::V3 => Outcome::Applied,
            RuleVersion::V4 => Outcome::Unchanged,
        }
    }
}
