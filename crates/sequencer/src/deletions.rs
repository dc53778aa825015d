//! The times of deletions, by which a gateway tells the media of a deleted stream from its successor's.

use std::collections::BTreeMap;

use livetier_timeline::Epoch;
use serde::{Deserialize, Serialize};

use crate::{Outcome, Rejection, Sequencer};

/// For each name, the original epoch of its stream and the time in µs at the latest deletion request.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeletionTimes(BTreeMap<String, (Epoch, i64)>);

impl Sequencer {
    /// Returns when the stream of [`Self::get_tombstone`] was deleted, in µs since the Unix epoch.
    pub fn get_deletion_time_us(&self, name: &str) -> Option<i64> {
        let (tombstone, &(epoch, time_us)) =
            (self.get_tombstone(name)?, self.deletion_times.0.get(name)?);
        (tombstone.epoch == epoch && !tombstone.is_expired).then_some(time_us)
    }

    /// The `DeleteStream` that follows reports a stream that does not exist.
    pub(crate) fn record_deletion_time(
        &mut self,
        name: &str,
        time_us: i64,
    ) -> Result<Outcome, Rejection> {
        let stream = self.timeline.find_stream(name);
        if let Some(progress) = stream.and_then(|stream| self.get_progress(stream.epoch)) {
            let times = &mut self.deletion_times.0;
            times.retain(|other, _| self.names.contains_name(other));
            times.insert(name.into(), (progress.original_epoch, time_us));
        }
        Ok(Outcome::Unchanged)
    }
}
