//! Selects the effect of the commands whose effect differs between releases.

use std::mem;

use livetier_timeline::TrackDefinition;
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

    /// Returns `description` with the default in each field that these rules lack.
    pub(crate) fn restrict_description(self, description: &TrackDefinition) -> TrackDefinition {
        TrackDefinition {
            open_gop: description.open_gop && self >= Self::V4,
            ..description.clone()
        }
    }
}

impl Sequencer {
    /// Applies all later commands by the rules of version 4. `wall_us` is the proposer's wall clock.
    ///
    /// Before this call, the state must equal that of release 0.3.0, with the default value in each
    /// new field: the origins take their snapshots at different entries, and with different programs.
    pub fn upgrade_to_version_4(&mut self, wall_us: i64) -> Outcome {
        if mem::replace(&mut self.rule_version, RuleVersion::V4) == RuleVersion::V4 {
            return Outcome::Unchanged;
        }
        self.restore_end_times(wall_us);
        Outcome::Applied
    }

    /// Releases before 0.3.0 did not store when a stream ended, which separates its runs from the next
    /// stream's. Each run that was published began before the end of the media.
    fn restore_end_times(&mut self, wall_us: i64) {
        let streams = self.timeline.streams();
        for stream in streams.filter(|stream| stream.ended && !self.timeline.is_superseded(stream))
        {
            let state = &self.streams[&stream.epoch];
            // A writer can state any date.
            let latest_us = wall_us - (self.clock_ms - state.updated_at_ms) as i64 * 1000;
            let ended_at_us = state.get_end_date(stream).unwrap_or(0).min(latest_us);
            self.sources.restore_end_time(&stream.name, ended_at_us);
        }
    }
}
