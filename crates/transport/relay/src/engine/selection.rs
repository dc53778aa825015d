//! Selects the streams that a node prefetches, and that an edge loads.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use livetier_timeline::Epoch;

/// A stream stays selected for this long after it was last requested or was the standby.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Idle streams leave together, at most this often, because each change makes an edge open its feeds again.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StreamSelection {
    next_removal_at: Option<Instant>,
    renewals: BTreeMap<Epoch, Renewal>,
    /// The streams that were added, removed, or have begun or ceased to be watched.
    changed_streams: Vec<Epoch>,
}

struct Renewal {
    selected_until: Instant,
    /// `None` for a stream that is only the standby.
    watched_until: Option<Instant>,
}

impl StreamSelection {
    pub(super) fn contains_stream(&self, epoch: Epoch) -> bool {
        self.renewals.contains_key(&epoch)
    }

    pub(super) fn is_watched(&self, epoch: Epoch) -> bool {
        (self.renewals.get(&epoch)).is_some_and(|renewal| renewal.watched_until.is_some())
    }

    pub(super) fn iter_streams(&self) -> impl Iterator<Item = Epoch> {
        self.renewals.keys().copied()
    }

    pub(super) fn take_changed_streams(&mut self) -> Vec<Epoch> {
        std::mem::take(&mut self.changed_streams)
    }

    /// Handles a request for `epoch` by a viewer, or at a shield by an edge that has one.
    pub(super) fn record_request(&mut self, epoch: Epoch, now: Instant) {
        self.changed_streams
            .extend((!self.is_watched(epoch)).then_some(epoch));
        let renewal = Renewal {
            selected_until: now + IDLE_TIMEOUT,
            watched_until: Some(now + IDLE_TIMEOUT),
        };
        self.renewals.insert(epoch, renewal);
    }

    /// Selects `epoch` unless a stream is watched. So a standby node is warm at the cost of one stream.
    pub(super) fn offer_standby(&mut self, epoch: Epoch, now: Instant) {
        if (self.renewals.values()).all(|renewal| renewal.watched_until.is_none()) {
            self.retain_stream(epoch, now);
        }
    }

    /// Selects `epoch` for the next [`IDLE_TIMEOUT`], without making it watched.
    pub(super) fn retain_stream(&mut self, epoch: Epoch, now: Instant) {
        let renewal = self.renewals.entry(epoch).or_insert_with(|| {
            self.changed_streams.push(epoch);
            Renewal {
                selected_until: now,
                watched_until: None,
            }
        });
        renewal.selected_until = now + IDLE_TIMEOUT;
    }

    pub(super) fn remove_stream(&mut self, epoch: Epoch) {
        self.changed_streams
            .extend(self.renewals.remove(&epoch).map(|_| epoch));
    }

    /// Removes the idle streams. `standby` is offered first, so it stays after its last viewer.
    pub(super) fn remove_idle_streams(&mut self, standby: Option<Epoch>, now: Instant) {
        let (may_remove, change_count) = (
            Some(now) >= self.next_removal_at,
            self.changed_streams.len(),
        );
        let is_due = |time: Instant| may_remove && now >= time;
        for (&epoch, renewal) in &mut self.renewals {
            if renewal
                .watched_until
                .take_if(|time| is_due(*time))
                .is_some()
            {
                self.changed_streams.push(epoch);
            }
        }
        if let Some(epoch) = standby {
            self.offer_standby(epoch, now);
        }
        let idle = (self.renewals).extract_if(.., |_, renewal| is_due(renewal.selected_until));
        self.changed_streams.extend(idle.map(|(epoch, _)| epoch));
        if may_remove && self.changed_streams.len() > change_count {
            self.next_removal_at = Some(now + REMOVAL_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_that_go_idle_one_after_another_leave_in_few_changes() {
        let (mut selection, start) = (StreamSelection::default(), Instant::now());
        let get_time = |step: u32| start + step * Duration::from_millis(250);
        for step in 0..40 {
            selection.record_request(Epoch(step.into()), get_time(step));
        }
        selection.take_changed_streams();
        let changes = (40..200).filter(|&step| {
            selection.remove_idle_streams(None, get_time(step));
            !selection.take_changed_streams().is_empty()
        });
        assert_eq!(changes.count(), 2);
        assert_eq!(selection.iter_streams().count(), 0);
    }
}
