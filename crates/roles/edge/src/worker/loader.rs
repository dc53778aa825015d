//! Has the relay load a stream or a track's history that exists, but is not in this thread's view.

use std::{
    cell::RefCell,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashSet;
use livetier_relay::Relay;
use livetier_timeline::{Epoch, Timeline, TrackId};

use crate::{
    refusal::Refusal,
    route::{Resource, Route},
    rules::Confirmation,
};

/// A load takes one round trip to a shield, or several if many streams are requested at once.
const LOAD_TIMEOUT: Duration = Duration::from_secs(3);

pub struct StreamLoader {
    relay: Relay,
    /// Those since the last timer, so that many waiting requests cause one message to the relay.
    requested_streams: RefCell<HashSet<Epoch>>,
    /// The same for history.
    requested_tracks: HashSet<(Epoch, TrackId)>,
}

impl StreamLoader {
    pub fn new(relay: Relay) -> Self {
        Self {
            relay,
            requested_streams: RefCell::default(),
            requested_tracks: HashSet::default(),
        }
    }

    /// Returns the epoch and the name of the stream of `route`, if it exists, loaded or not.
    pub fn find_stream(&self, route: &Route) -> Option<(Epoch, Arc<str>)> {
        self.relay.read_timeline(|_, timeline| {
            let epoch = match route.resource {
                Resource::Track { epoch, .. } => epoch,
                Resource::Document(_) => timeline.find_epoch(route.stream_name)?,
            };
            let name = timeline.find_name(epoch)?;
            (**name == *route.stream_name).then(|| (epoch, name.clone()))
        })?
    }

    /// Whether the stream with `epoch` exists, loaded or not.
    pub fn has_stream(&self, epoch: Epoch) -> bool {
        (self.relay).read_timeline(|_, timeline| timeline.find_name(epoch).is_some()) == Some(true)
    }

    /// Requests the stream with `epoch`. Fails if a request from `arrived_at` can wait for it no longer.
    pub fn request_stream(
        &self,
        epoch: Epoch,
        confirmation: Confirmation,
        arrived_at: Instant,
        now: Instant,
    ) -> Result<(), Refusal> {
        if self.requested_streams.borrow_mut().insert(epoch) {
            self.relay.request_stream(epoch);
        }
        if confirmation.has_timed_out(arrived_at, now) {
            Err(Refusal::Stale)
        } else if now >= arrived_at + LOAD_TIMEOUT {
            Err(Refusal::UpstreamUnavailable)
        } else {
            Ok(())
        }
    }

    /// Has the relay load the history of `track` first, if any is missing.
    #[cold]
    pub fn request_history(&mut self, epoch: Epoch, track: TrackId) {
        let find_missing =
            |_, timeline: &Timeline| timeline.get_track(epoch, track)?.get_missing_history();
        if self.requested_tracks.insert((epoch, track))
            && self.relay.read_timeline(find_missing).flatten().is_some()
        {
            self.relay.request_history(epoch, track);
        }
    }

    pub fn handle_timer(&mut self) {
        self.requested_tracks.clear();
        self.requested_streams.get_mut().clear();
    }
}
