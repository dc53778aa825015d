//! A source's side of one feed.
//!
//! A shield follows all records. An edge subscribes to some streams, and its cursor skips the
//! records of the others. So one cursor still proves that everything at the edge is current.
//! See `journal/stream-subscriptions.md`.

use std::collections::BTreeSet;

use livetier_timeline::{Epoch, Stream, Timeline};

use crate::{
    Backlog, ClusterId, Cursor, FeedMessage, FeedRequest, Selection,
    demand::WatchGuard,
    tails::{TailScope, copy_tail},
};

/// Decides the messages of one feed, without I/O.
pub struct Feed {
    /// Where the last message ended.
    cursor: Option<Cursor>,
    filter: Option<Filter>,
}

pub(crate) enum FeedStep {
    Send(FeedMessage),
    /// The caller sends a tail, and then calls [`Feed::continue_after_tail`].
    SendTail(TailScope),
}

struct Filter {
    streams: BTreeSet<Epoch>,
    /// Those of `streams` whose state is still to be sent.
    missing: BTreeSet<Epoch>,
    /// See [`crate::Subscription::accepts_earlier_streams`]. They are sent once.
    accepts_earlier_streams: bool,
    is_announced: bool,
    sent_standby: Option<Epoch>,
    /// The records from the feed's cursor up to this sequence are all skipped.
    scanned_sequence: u64,
    _watch_guard: WatchGuard,
}

impl Feed {
    pub fn new(request: FeedRequest, backlog: &Backlog) -> Self {
        let filter = request.subscription.map(|subscription| Filter {
            _watch_guard: (backlog.demand()).watch_streams(Vec::from_iter(subscription.watched)),
            streams: subscription.streams,
            missing: subscription.missing,
            accepts_earlier_streams: subscription.accepts_earlier_streams,
            is_announced: false,
            sent_standby: None,
            scanned_sequence: request.cursor.map_or(0, |cursor| cursor.sequence),
        });
        Self {
            cursor: request.cursor,
            filter,
        }
    }

    /// Returns the next message, if there is one yet. The first three parameters are the source's.
    ///
    /// `answered` is the highest cursor in an answer to the follower's probes. Skipped records alone
    /// cause a message only if it needs them, so their rate costs the follower nothing.
    pub fn poll_message(
        &mut self,
        backlog: &Backlog,
        cluster: ClusterId,
        timeline: &Timeline,
        answered: Option<Cursor>,
    ) -> Option<FeedMessage> {
        let scope = match self.poll_step(backlog, cluster, timeline, answered)? {
            FeedStep::Send(message) => return Some(message),
            FeedStep::SendTail(scope) => scope,
        };
        let (sequence, timeline) = (timeline.sequence(), copy_tail(timeline, &scope));
        self.continue_after_tail(Cursor { cluster, sequence });
        Some(FeedMessage::Tail { cluster, timeline })
    }

    /// Like [`Self::poll_message`], but leaves the copy of a tail to the caller.
    pub(crate) fn poll_step(
        &mut self,
        backlog: &Backlog,
        cluster: ClusterId,
        timeline: &Timeline,
        answered: Option<Cursor>,
    ) -> Option<FeedStep> {
        let Some(filter) = &mut self.filter else {
            if let Some(cursor) = (self.cursor.as_mut()).filter(|cursor| cursor.cluster == cluster)
                && let Some(records) = backlog.read_records(cursor.sequence)
            {
                let after = *cursor;
                cursor.sequence += records.len() as u64;
                let has_records = !records.is_empty();
                return has_records
                    .then_some(FeedStep::Send(FeedMessage::Records { after, records }));
            }
            return Some(FeedStep::SendTail(None));
        };
        let standby = backlog.demand().find_standby_stream(timeline);
        if !filter.is_announced || standby != filter.sent_standby {
            // That saves a starting edge a round trip.
            if !filter.is_announced && self.cursor.is_none() && filter.streams.is_empty() {
                filter.streams.extend(standby);
            }
            (filter.is_announced, filter.sent_standby) = (true, standby);
            let streams = filter.streams.clone();
            return Some(FeedStep::Send(FeedMessage::Subscribed { streams, standby }));
        }
        let is_ahead =
            |cursor: Cursor| cursor.cluster == cluster && cursor.sequence > timeline.sequence();
        if self.cursor.is_some_and(is_ahead) && std::mem::take(&mut filter.accepts_earlier_streams)
        {
            let streams = copy_streams(&filter.missing, timeline);
            return Some(FeedStep::Send(FeedMessage::EarlierStreams {
                cluster,
                streams,
            }));
        }
        let is_selected = |epoch| filter.streams.contains(&epoch);
        if let Some(cursor) = self
            .cursor
            .as_mut()
            .filter(|cursor| cursor.cluster == cluster)
            && let Some((records, end_sequence)) =
                backlog.select_records(filter.scanned_sequence, is_selected)
        {
            filter.scanned_sequence = end_sequence;
            let missing = match end_sequence == timeline.sequence() {
                true => std::mem::take(&mut filter.missing),
                false => BTreeSet::new(),
            };
            let streams = copy_streams(&missing, timeline);
            let is_awaited = answered.is_some_and(|answered| {
                answered.cluster == cluster && cursor.sequence < answered.sequence.min(end_sequence)
            });
            if records.is_empty() && streams.is_empty() && !is_awaited {
                return None;
            }
            let after = *cursor;
            cursor.sequence = end_sequence;
            return Some(FeedStep::Send(FeedMessage::Selection(Selection {
                after,
                end_sequence,
                records,
                streams,
            })));
        }
        Some(FeedStep::SendTail(Some(filter.streams.clone())))
    }

    pub(crate) fn continue_after_tail(&mut self, cursor: Cursor) {
        self.cursor = Some(cursor);
        if let Some(filter) = &mut self.filter {
            filter.scanned_sequence = cursor.sequence;
            filter.missing.clear();
        }
    }
}

fn copy_streams(epochs: &BTreeSet<Epoch>, timeline: &Timeline) -> Vec<Stream> {
    let streams = epochs
        .iter()
        .filter_map(|&epoch| timeline.get_stream(epoch));
    streams.map(Stream::to_tail).collect()
}
