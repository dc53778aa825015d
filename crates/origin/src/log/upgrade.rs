//! Carries a state of format version 1 or 2 up to the first branch, which only this version writes.
//!
//! Origins stop at different entries, and an old entry can commit after the upgrade. So the old
//! rules apply to all entries before that one, and each origin converts its state there. Until
//! then `cluster` is `None` and `sequencer` is empty, so the origin serves and deletes nothing.

use anyhow::{Context, Result};
use livetier_consensus::{Entry, LogId, Snapshot};
use livetier_upgrade::OldState;

use super::ReplicatedState;

impl ReplicatedState {
    pub(super) fn from_old_snapshot(snapshot: &Snapshot) -> Result<Self> {
        let old = OldState::decode(&snapshot.state).context("its version is not 1, 2 or 3")?;
        Ok(Self::wrap_old_state(old, snapshot.last))
    }

    /// Returns whether the old rules have applied the entry. If not, the state is of this version.
    pub(super) fn replay_old_entry(&mut self, id: LogId, entry: &Entry) -> Result<bool> {
        let payload = &entry.payload[..];
        let is_old = OldState::has_old_version(payload);
        let mut old = match self.old.take() {
            Some(old) if is_old || (payload.is_empty() && entry.branch.is_none()) => old,
            Some(old) => {
                *self = livetier_encoding::decode(&old.convert())?;
                return Ok(false);
            }
            None if is_old && self.cluster.is_none() => {
                OldState::create_empty(self.applied.term, self.applied.index)
            }
            None => return Ok(false),
        };
        (old.replay_entry(id.term, id.index, payload)).context("the payload is invalid")?;
        *self = Self::wrap_old_state(old, id);
        Ok(true)
    }

    /// Returns `identity`, or the one that an upgrade after the `unapplied` entries will set.
    pub fn predict_identity<'a>(&self, unapplied: impl Iterator<Item = &'a Entry>) -> Option<u64> {
        let payloads = unapplied.map(|entry| &entry.payload[..]);
        let empty = OldState::default();
        (self.identity).or_else(|| {
            self.old
                .as_ref()
                .unwrap_or(&empty)
                .predict_identity(payloads)
        })
    }

    fn wrap_old_state(old: OldState, applied: LogId) -> Self {
        let mut state = Self::default();
        (state.applied, state.identity, state.clock_ms) = (applied, old.identity(), old.clock_ms());
        state.old = Some(old);
        state
    }
}
