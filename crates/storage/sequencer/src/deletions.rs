//! The wall times of deletions, by which a writer tells the media of a deleted stream from its successor's.

use std::collections::{BTreeMap, BTreeSet};

use livetier_timeline::Epoch;
use serde::{Deserialize, Serialize};

use crate::{Outcome, Rejection, Sequencer};

const MAX_DELETIONS_PER_NAME: usize = 16;

/// For each name, the original epoch and the time in µs of its latest deletion requests, newest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeletionTimes(BTreeMap<String, Vec<(Epoch, i64)>>);

impl Sequencer {
    /// Returns when the stream of [`Self::get_tombstone`] was deleted, in µs since the Unix epoch.
    pub fn get_deletion_time_us(&self, name: &str) -> Option<i64> {
        let tombstone = self
            .get_tombstone(name)
            .filter(|tombstone| !tombstone.is_expired)?;
        let mut deletions = self.deletion_times.0.get(name)?.iter();
        deletions.find_map(|&(epoch, time_us)| (epoch == tombstone.epoch).then_some(time_us))
    }

    /// Returns the original epochs of the latest streams called `name` that were deleted.
    pub fn list_deleted_epochs(&self, name: &str) -> BTreeSet<Epoch> {
        let deletions = self.deletion_times.0.get(name).into_iter().flatten();
        // A stale request of format version 2 left a time, but deleted nothing.
        deletions
            .map(|(epoch, _)| *epoch)
            .filter(|epoch| self.find_incarnation(name, Some(*epoch)).is_err())
            .chain(self.get_tombstone(name).map(|tombstone| tombstone.epoch))
            .collect()
    }

    /// The `DeleteStream` that follows reports a stream that does not exist.
    pub(crate) fn record_deletion_time(
        &mut self,
        name: &str,
        time_us: i64,
    ) -> Result<Outcome, Rejection> {
        let stream = self.timeline.find_stream(name);
        if let Some(progress) = stream.and_then(|stream| self.get_progress(stream.epoch)) {
            let deletions = self.deletion_times.0.entry(name.into()).or_default();
            deletions.retain(|(epoch, _)| *epoch != progress.original_epoch);
            deletions.insert(0, (progress.original_epoch, time_us));
            deletions.truncate(MAX_DELETIONS_PER_NAME);
        }
        Ok(Outcome::Unchanged)
    }
}
