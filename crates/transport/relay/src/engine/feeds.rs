//! Connects the feeds to the timeline, the selection of streams and the prefetcher.

use livetier_timeline::{Epoch, Record};
use livetier_wire::FeedMessage;

use super::{Engine, UpstreamId, follower::FeedOutcome, subscriber::Coverage};
use crate::Event;

impl Engine {
    pub(super) fn handle_feed_message(&mut self, id: UpstreamId, message: FeedMessage) {
        let cursor = self.follower.get_feed_cursor();
        let may_advance = match &message {
            FeedMessage::Subscribed { .. } | FeedMessage::EarlierStreams { .. } => false,
            FeedMessage::Selection(selection) => {
                cursor.is_none_or(|cursor| cursor.sequence < selection.end_sequence)
            }
            FeedMessage::Tail { .. } | FeedMessage::Records { .. } => true,
        };
        if may_advance {
            self.unload_earlier_streams();
        }
        let outcome = match message {
            FeedMessage::EarlierStreams { cluster, streams } if self.is_isolated() => {
                let missing = &self.subscriber.subscription().missing;
                (self.follower).apply_earlier_streams(cluster, streams, missing, &self.environment)
            }
            FeedMessage::EarlierStreams { .. } => FeedOutcome::Ignored,
            FeedMessage::Subscribed { streams, standby } => {
                let guard = self.environment.shared.timeline.read();
                let timeline = guard.as_ref().map(|(_, timeline)| timeline);
                (self.subscriber).record_feed(id, streams, standby, timeline);
                drop(guard);
                return self.offer_standby();
            }
            FeedMessage::Tail { cluster, timeline } => {
                let is_current_cluster = self.environment.cluster == Some(cluster);
                match self
                    .follower
                    .apply_tail(cluster, *timeline, &self.environment)
                {
                    // The tail has taken the place of the missing streams in this feed.
                    FeedOutcome::Ignored
                        if is_current_cluster
                            && self.subscriber.is_loading()
                            && self.follower.get_feed_cursor().is_some() =>
                    {
                        FeedOutcome::Discontiguous
                    }
                    outcome => outcome,
                }
            }
            FeedMessage::Records { after, records } => {
                (self.follower).apply_records(after, records, &self.environment)
            }
            FeedMessage::Selection(selection) => match self.subscriber.check_coverage(id) {
                Coverage::Complete => {
                    let missing = &self.subscriber.subscription().missing;
                    (self.follower).apply_selection(selection, missing, &self.environment)
                }
                Coverage::Incomplete => FeedOutcome::Discontiguous,
                Coverage::Replaced => FeedOutcome::Ignored,
            },
        };
        self.handle_feed_outcome(id, outcome);
    }

    /// Renews the streams that the edges below a shield watch, and removes the idle ones.
    pub(super) fn sweep_selection(&mut self) {
        let now = self.environment.now;
        for epoch in self
            .environment
            .shared
            .backlog
            .demand()
            .list_watched_streams()
        {
            self.selection.record_request(epoch, now);
        }
        let standby = self.find_standby();
        self.selection.remove_idle_streams(standby, now);
        if self.subscriber.set_isolated(self.is_isolated()) {
            self.upstreams.reopen_feeds(None, &mut self.environment);
        }
    }

    /// Unloads the streams that may lack records. The next update of the subscription loads them again.
    pub(super) fn unload_earlier_streams(&mut self) {
        for stream in self.follower.unload_earlier_streams(&self.environment) {
            self.handle_replaced_stream(stream.epoch);
            self.subscriber.mark_outdated();
        }
    }

    fn is_isolated(&self) -> bool {
        (self.follower).is_isolated(self.started_at, self.environment.now)
    }

    /// Applies the changes of the selection to the prefetcher, and at an edge to the timeline and the feeds.
    pub(super) fn apply_selection_changes(&mut self) {
        for epoch in self.selection.take_changed_streams() {
            self.prefetcher.mark_stream_changed(epoch);
            self.subscriber.mark_outdated();
        }
        if self.environment.policy.has_followers() || !self.subscriber.needs_update() {
            return;
        }
        let shared = self.environment.shared.clone();
        let mut guard = shared.timeline.write();
        let Some((_, timeline)) = guard.as_mut() else {
            return;
        };
        let loaded = timeline.streams().map(|stream| stream.epoch);
        let idle = Vec::from_iter(loaded.filter(|&epoch| !self.selection.contains_stream(epoch)));
        let streams = Vec::from_iter(
            idle.into_iter()
                .filter_map(|epoch| timeline.unload_stream(epoch)),
        );
        let has_changed = (self.subscriber).update_subscription(&self.selection, timeline);
        // A window is freed without the lock.
        drop(guard);
        for stream in streams {
            self.handle_replaced_stream(stream.epoch);
        }
        if has_changed {
            self.upstreams.reopen_feeds(None, &mut self.environment);
        }
    }

    fn find_standby(&self) -> Option<Epoch> {
        let shared = &self.environment.shared;
        match self.environment.policy.has_followers() {
            true => shared.read_timeline(|_, timeline| {
                shared.backlog.demand().find_standby_stream(timeline)
            })?,
            false => (self.subscriber).choose_standby(&self.upstreams, &self.selection),
        }
    }

    fn offer_standby(&mut self) {
        if let Some(epoch) = self.find_standby() {
            self.selection.offer_standby(epoch, self.environment.now);
        }
    }

    /// Handles a stream that was loaded or unloaded.
    fn handle_replaced_stream(&mut self, epoch: Epoch) {
        (self.prefetcher).reset_stream(epoch, &mut self.transfers, &mut self.environment);
        self.history.mark_stream_added();
        self.environment.emit_event(Event::StreamReplaced { epoch });
    }

    fn handle_feed_outcome(&mut self, id: UpstreamId, outcome: FeedOutcome) {
        match outcome {
            FeedOutcome::Ignored => {}
            FeedOutcome::Discontiguous => {
                self.upstreams.reopen_feeds(Some(id), &mut self.environment)
            }
            FeedOutcome::Invalid => self.upstreams.reopen_feeds(None, &mut self.environment),
            FeedOutcome::Applied {
                last_sequence,
                records,
                loaded_streams,
            } => {
                let mut has_stream_changes = !loaded_streams.is_empty();
                for record in &records {
                    self.prefetcher.mark_changed(record);
                    has_stream_changes |= record.find_local_epoch().is_none();
                    if let Record::StreamDeleted { epoch } = record {
                        self.selection.remove_stream(*epoch);
                    }
                }
                self.environment.emit_event(Event::RecordsApplied {
                    last_sequence,
                    records,
                });
                for epoch in loaded_streams {
                    self.handle_replaced_stream(epoch);
                }
                if has_stream_changes {
                    (self.environment.shared).read_timeline(|_, timeline| {
                        self.subscriber.handle_stream_changes(timeline)
                    });
                    self.offer_standby();
                }
            }
            FeedOutcome::Replaced {
                cursor,
                is_new_cluster,
            } => {
                self.environment.cluster = Some(cursor.cluster);
                if is_new_cluster {
                    self.transfers.abort_all_jobs(&mut self.environment);
                    self.prefetcher
                        .remove_all_tracks(&mut self.transfers, &mut self.environment);
                }
                if !self.environment.policy.has_followers() {
                    (self.environment.shared)
                        .read_timeline(|_, timeline| self.subscriber.handle_tail(timeline));
                    // Viewers may already be reading the standby stream that came with the tail.
                    for &epoch in &self.subscriber.subscription().streams {
                        if !self.selection.contains_stream(epoch) {
                            self.selection.retain_stream(epoch, self.environment.now);
                        }
                    }
                }
                self.offer_standby();
                self.prefetcher.mark_all_changed(&self.environment);
                self.history.mark_incomplete(&mut self.environment);
                self.environment
                    .emit_event(Event::TimelineReplaced { cursor });
            }
        }
    }
}
