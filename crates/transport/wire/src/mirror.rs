//! Serves an edge's subscriptions from a source of protocol version 3, whose feed has all streams.

use livetier_timeline::Timeline;

use crate::{
    Backlog, ClusterId, Cursor, Feed, FeedMessage, FeedRequest, WireError, framing::MessageReader,
};

/// A copy of the source's timeline. It outlasts the feeds of a connection, so a changed subscription
/// needs no new tail.
pub(crate) struct Mirror {
    reader: MessageReader<FeedMessage>,
    backlog: Backlog,
    timeline: Option<(ClusterId, Timeline)>,
}

impl Mirror {
    /// `reader` must begin with a tail.
    pub fn new(reader: MessageReader<FeedMessage>) -> Self {
        Self {
            reader,
            backlog: Backlog::default(),
            timeline: None,
        }
    }

    pub fn open_feed(&self, request: FeedRequest) -> Feed {
        Feed::new(request, &self.backlog)
    }

    /// Returns the next message of `feed`. Cancellation loses no message.
    pub async fn read_message(&mut self, feed: &mut Feed) -> Result<FeedMessage, WireError> {
        loop {
            if let Some((cluster, timeline)) = &self.timeline {
                // The answer to any probe may await the skipped records.
                let answered = Cursor {
                    cluster: *cluster,
                    sequence: timeline.sequence(),
                };
                if let Some(message) =
                    feed.poll_message(&self.backlog, *cluster, timeline, Some(answered))
                {
                    return Ok(message);
                }
            }
            let message = self.reader.read_message().await?;
            self.apply_message(message)?;
        }
    }

    fn apply_message(&mut self, message: FeedMessage) -> Result<(), WireError> {
        match (message, &mut self.timeline) {
            (FeedMessage::Tail { cluster, timeline }, _) => {
                self.backlog.reset_to(timeline.sequence());
                self.timeline = Some((cluster, *timeline));
            }
            (FeedMessage::Records { records, .. }, Some((_, timeline))) => {
                (records
                    .iter()
                    .try_for_each(|record| timeline.apply_record(record)))
                .map_err(|error| WireError::Encoding(error.to_string()))?;
                self.backlog.append_records(timeline.sequence(), &records);
            }
            _ => {
                let message = "a feed of version 3 must have a tail, and then tails or records";
                return Err(WireError::Encoding(message.into()));
            }
        }
        Ok(())
    }
}
