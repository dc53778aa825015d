//! Selects the streams that a node prefetches. Parts of other streams are fetched on request.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use livetier_timeline::Epoch;

use super::Environment;

/// An edge stops prefetching a stream this long after the last request for it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Unrequested streams fill an edge's selection up to this count, which keeps a standby edge warm
/// at a bounded cost.
const MIN_STREAM_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct StreamSelection {
    /// The selected streams, each with the time of its last request or renewal.
    renewal_times: BTreeMap<Epoch, Instant>,
}

impl StreamSelection {
    pub(super) fn contains_stream(&self, epoch: Epoch) -> bool {
        self.renewal_times.contains_key(&epoch)
    }

    pub(super) fn iter_streams(&self) -> impl Iterator<Item = Epoch> {
        self.renewal_times.keys().copied()
    }

    /// Returns whether `epoch` is newly selected.
    pub(super) fn record_request(&mut self, epoch: Epoch, now: Instant) -> bool {
        self.renewal_times.insert(epoch, now).is_none()
    }

    /// Handles a new record of `epoch`, and returns whether it is newly selected. A shield selects
    /// every stream that is being published, so that an edge's first request for it is a hit.
    pub(super) fn record_publication(&mut self, epoch: Epoch, environment: &Environment) -> bool {
        match environment.policy.has_followers() {
            true => self.record_request(epoch, environment.now),
            false => self.offer_stream(epoch, environment.now),
        }
    }

    /// Selects `epoch` if that keeps the count within [`MIN_STREAM_COUNT`]. Returns whether it is
    /// newly selected.
    pub(super) fn offer_stream(&mut self, epoch: Epoch, now: Instant) -> bool {
        let other_count = self.renewal_times.len() - usize::from(self.contains_stream(epoch));
        other_count < MIN_STREAM_COUNT && self.record_request(epoch, now)
    }

    pub(super) fn remove_stream(&mut self, epoch: Epoch) {
        self.renewal_times.remove(&epoch);
    }

    /// A shield keeps its streams: cancelling a fetch that is held at an origin could race with
    /// its bytes, and the part would then be fetched twice.
    pub(super) fn remove_idle_streams(&mut self, environment: &Environment) -> Vec<Epoch> {
        if environment.policy.has_followers() {
            return Vec::new();
        }
        self.renewal_times
            .extract_if(.., |_, time| environment.now >= *time + IDLE_TIMEOUT)
            .map(|(epoch, _)| epoch)
            .collect()
    }
}
