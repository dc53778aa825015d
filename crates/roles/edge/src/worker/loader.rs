//! Has the relay load a stream that exists, but is not in this thread's view.

use std::{
    cell::RefCell,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashSet;
use livetier_relay::Relay;
use livetier_timeline::Epoch;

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
}

impl StreamLoader {
    pub fn new(relay: Relay) -> Self {
        Self {
            relay,
            requested_streams: RefCell::default(),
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

    pub fn handle_timer(&mut self) {
        self.requested_streams.get_mut().clear();
    }
}
