//! What other threads have for one worker.
//!
//! Updates are merged instead of queued. However long a worker does not run, its inbox holds at most
//! one entry for each stream and each file being fetched, and its mailbox at most one message.

use std::sync::Arc;

use foldhash::HashSet;
use livetier_http::Mailbox;
use parking_lot::Mutex;

use super::media::MediaKey;
use crate::listing_publisher::Publication;

/// Tells a worker that its [`Inbox`] has updates.
pub struct Message;

/// The updates that a worker has not taken yet. `None` while no [`Message`] is queued.
#[derive(Default)]
pub struct Inbox(Mutex<Option<Updates>>);

#[derive(Default)]
pub struct Updates {
    pub publication: Option<Publication>,
    /// The files whose fills have new bytes.
    pub progressed_files: HashSet<MediaKey>,
}

/// Writes to one worker's inbox, from any thread.
#[derive(Clone)]
pub struct InboxSender {
    pub inbox: Arc<Inbox>,
    pub mailbox: Mailbox<Message>,
}

impl Inbox {
    pub fn take_updates(&self) -> Updates {
        self.0.lock().take().unwrap_or_default()
    }

    /// Returns whether the inbox was empty.
    fn modify_updates(&self, modify: impl FnOnce(&mut Updates)) -> bool {
        let mut updates = self.0.lock();
        let was_empty = updates.is_none();
        modify(updates.get_or_insert_default());
        was_empty
    }
}

impl Updates {
    fn add_publication(&mut self, publication: &Publication) {
        self.publication
            .get_or_insert_default()
            .merge_from(publication);
    }
}

impl InboxSender {
    pub fn send_publication(&self, publication: &Publication) {
        self.send_update(|updates| updates.add_publication(publication));
    }

    pub fn send_progress(&self, key: MediaKey) {
        self.send_update(|updates| updates.progressed_files.extend([key]));
    }

    fn send_update(&self, modify: impl FnOnce(&mut Updates)) {
        if self.inbox.modify_updates(modify) {
            self.mailbox.send(Message);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use livetier_manifest::StreamListing;
    use livetier_relay::testing::build_definition;
    use livetier_timeline::{Epoch, Stream};

    use super::*;
    use crate::listing_publisher::StreamUpdate;

    fn create_change(epoch: Epoch) -> Publication {
        let stream = Stream {
            events: Arc::default(),
            epoch,
            name: "final".into(),
            definition: build_definition(1).into(),
            superseded_tracks: Default::default(),
            has_raised_limits: false,
            tracks: Vec::new(),
            ended: false,
        };
        let update = StreamUpdate {
            is_superseded: false,
            listing: StreamListing::new(&stream, Vec::new()).into(),
            progress: Vec::new(),
        };
        Publication {
            probe_sent_at: Some(Instant::now()),
            changed: [(epoch, update.into())].into(),
            ..Publication::default()
        }
    }

    #[test]
    fn stalled_worker_gets_one_message_with_the_newest_state_of_each_stream() {
        let mut publications =
            Vec::from_iter((0..999).map(|index| create_change(Epoch(index % 3))));
        let newest_update = publications[998].changed[&Epoch(2)].clone();
        let deletion = Publication {
            deleted: [Epoch(0), Epoch(1)].into(),
            ..Publication::default()
        };
        publications.extend([deletion, create_change(Epoch(1))]);
        let inbox = Inbox::default();
        let needs_message = |publication: &&Publication| {
            inbox.modify_updates(|updates| updates.add_publication(publication))
        };
        assert_eq!(publications.iter().filter(needs_message).count(), 1);

        let merged = inbox.take_updates().publication.unwrap();
        assert_eq!(merged.probe_sent_at, publications[1000].probe_sent_at);
        assert_eq!(merged.deleted, [Epoch(0), Epoch(1)].into());
        assert!(merged.changed.keys().eq(&[Epoch(1), Epoch(2)]));
        assert!(Arc::ptr_eq(&merged.changed[&Epoch(2)], &newest_update));
        assert!(needs_message(&&publications[0]));
    }
}
