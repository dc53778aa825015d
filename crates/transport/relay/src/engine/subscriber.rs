//! Keeps the loaded streams of an edge's timeline equal to the selected ones.
//!
//! To add a stream, the edge opens its feeds again with a larger subscription. The first one that is
//! level with its source sends the stream's state. Until then the cursor advances only by those
//! feeds, so the state arrives at exactly the timeline's sequence.

use std::collections::{BTreeMap, BTreeSet};

use livetier_timeline::{Epoch, Timeline};
use livetier_wire::Subscription;

use super::{UpstreamId, selection::StreamSelection, upstreams::Upstreams};

/// About 700 kB of the reference stream, behind which the records of other streams wait.
const MAX_MISSING_STREAMS: usize = 16;

#[derive(Default)]
pub(super) struct Subscriber {
    /// What a feed that opens now subscribes to.
    subscription: Subscription,
    feeds: BTreeMap<UpstreamId, FeedState>,
    /// The selection or the timeline's set of streams has changed since the last update.
    is_outdated: bool,
}

/// From the newest [`livetier_wire::FeedMessage::Subscribed`] of an upstream.
struct FeedState {
    /// `None` while the feed is being replaced.
    streams: Option<BTreeSet<Epoch>>,
    standby: Option<Epoch>,
    /// `streams` has every loaded stream.
    is_complete: bool,
}

/// Whether the records of a feed may advance the cursor.
pub(super) enum Coverage {
    Complete,
    /// The feed skips the records of a loaded stream, and must be opened again.
    Incomplete,
    /// [`Self::Incomplete`] was already returned for it.
    Replaced,
}

impl Subscriber {
    pub(super) fn subscription(&self) -> &Subscription {
        &self.subscription
    }

    /// Whether the feeds have been asked for the state of a stream, which has not arrived.
    pub(super) fn is_loading(&self) -> bool {
        !self.subscription.missing.is_empty()
    }

    /// Sets [`Subscription::accepts_earlier_streams`]. Returns whether the feeds must be opened again.
    pub(super) fn set_isolated(&mut self, is_isolated: bool) -> bool {
        let was_isolated =
            std::mem::replace(&mut self.subscription.accepts_earlier_streams, is_isolated);
        is_isolated && !was_isolated && self.is_loading()
    }

    pub(super) fn mark_outdated(&mut self) {
        self.is_outdated = true;
    }

    pub(super) fn record_feed(
        &mut self,
        id: UpstreamId,
        streams: BTreeSet<Epoch>,
        standby: Option<Epoch>,
        timeline: Option<&Timeline>,
    ) {
        let feed = FeedState {
            is_complete: timeline.is_none_or(|timeline| has_loaded_streams(&streams, timeline)),
            streams: Some(streams),
            standby,
        };
        self.feeds.insert(id, feed);
    }

    pub(super) fn check_coverage(&mut self, id: UpstreamId) -> Coverage {
        match self.feeds.get_mut(&id) {
            Some(feed) if feed.is_complete => Coverage::Complete,
            Some(feed) if feed.streams.is_some() => {
                feed.streams = None;
                Coverage::Incomplete
            }
            _ => Coverage::Replaced,
        }
    }

    /// Returns the standby stream that a followed upstream proposes. One that is selected already
    /// is preferred, because the upstreams can disagree.
    pub(super) fn choose_standby(
        &self,
        upstreams: &Upstreams,
        selection: &StreamSelection,
    ) -> Option<Epoch> {
        let followed = upstreams
            .iter_ranked()
            .filter(|(_, upstream)| upstream.is_followed);
        let proposals = followed.filter_map(|(id, _)| self.feeds.get(&id)?.standby);
        proposals.min_by_key(|&epoch| !selection.contains_stream(epoch))
    }

    /// Handles a tail, whose streams are those of the feed that sent it.
    pub(super) fn handle_tail(&mut self, timeline: &Timeline) {
        self.subscription.streams = timeline.streams().map(|stream| stream.epoch).collect();
        self.handle_stream_changes(timeline);
    }

    /// Handles streams that were loaded, created or deleted.
    pub(super) fn handle_stream_changes(&mut self, timeline: &Timeline) {
        let Subscription {
            streams,
            missing,
            watched,
            ..
        } = &mut self.subscription;
        streams.retain(|&epoch| timeline.find_name(epoch).is_some());
        missing.retain(|&epoch| streams.contains(&epoch) && timeline.is_unloaded(epoch));
        watched.retain(|epoch| streams.contains(epoch));
        self.update_coverage(timeline);
        self.is_outdated = true;
    }

    pub(super) fn needs_update(&self) -> bool {
        // A stream that no reachable shield has must not block the others.
        self.is_outdated && (!self.is_loading() || self.subscription.accepts_earlier_streams)
    }

    /// Subscribes to `selection`, or to a part of it if much is missing. Returns whether the feeds
    /// must be opened again. `timeline` must have no loaded stream outside `selection`.
    pub(super) fn update_subscription(
        &mut self,
        selection: &StreamSelection,
        timeline: &Timeline,
    ) -> bool {
        let unloaded = selection
            .iter_streams()
            .filter(|&epoch| timeline.is_unloaded(epoch));
        let missing = BTreeSet::from_iter(unloaded.take(MAX_MISSING_STREAMS));
        let loaded = timeline.streams().map(|stream| stream.epoch);
        let streams = BTreeSet::from_iter(loaded.chain(missing.iter().copied()));
        let watched = streams
            .iter()
            .copied()
            .filter(|&epoch| selection.is_watched(epoch));
        let subscription = Subscription {
            watched: watched.collect(),
            streams,
            missing,
            accepts_earlier_streams: self.subscription.accepts_earlier_streams,
        };
        self.update_coverage(timeline);
        self.is_outdated = false;
        std::mem::replace(&mut self.subscription, subscription) != self.subscription
    }

    fn update_coverage(&mut self, timeline: &Timeline) {
        for feed in self.feeds.values_mut() {
            feed.is_complete = (feed.streams.as_ref())
                .is_some_and(|streams| has_loaded_streams(streams, timeline));
        }
    }
}

fn has_loaded_streams(streams: &BTreeSet<Epoch>, timeline: &Timeline) -> bool {
    (timeline.streams()).all(|stream| streams.contains(&stream.epoch))
}
