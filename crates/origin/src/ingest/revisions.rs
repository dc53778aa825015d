//! Finds a revision that had been reached before a request was sent.
//!
//! A client can state one in a header. Otherwise its connection tells: a request was sent after the
//! connection was opened, and after the replies that its sender had received.

use std::{collections::HashMap, sync::Arc};

use http::{Extensions, Method, Version};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Origin;

const MAX_OWN_WRITES: usize = 1024;

/// The local revision at one time.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub revision: u64,
    pub time: Instant,
}

/// What the client of one connection has been told.
pub(super) struct ConnectionHistory(Mutex<History>);

struct History {
    received: Observation,
    /// The revision after this connection's own latest write to each target.
    own_writes: HashMap<Target, u64>,
    has_replied: bool,
}

/// A method with a path. Without a method, it stands for every request under a stream's path.
type Target = (Option<Method>, String);

impl Observation {
    pub fn from_origin(origin: &Origin) -> Self {
        let time = Instant::now();
        let revision = origin.log.read_state().sequencer.revision();
        Self { revision, time }
    }
}

/// Returns a function that creates the extensions of a connection that is opened after this call.
pub(crate) fn prepare_connections(origin: &Origin) -> impl Fn() -> Extensions + use<> {
    let observation = Observation::from_origin(origin);
    move || {
        let mut extensions = Extensions::new();
        extensions.insert(ConnectionHistory::new(observation));
        extensions
    }
}

impl ConnectionHistory {
    pub fn new(opened_after: Observation) -> Arc<Self> {
        Arc::new(Self(Mutex::new(History {
            received: opened_after,
            own_writes: HashMap::new(),
            has_replied: false,
        })))
    }

    /// Returns an observation from before the request that arrives now was sent, and whether the
    /// connection has had a reply.
    pub fn observe_request(&self, method: &Method, path: &str) -> (Observation, bool) {
        let history = self.0.lock();
        let mut observation = history.received;
        if !history.own_writes.is_empty() {
            let stream_end = path
                .match_indices('/')
                .nth(3)
                .map_or(path.len(), |(offset, _)| offset);
            let targets = [
                (Some(method.clone()), path.into()),
                (None, path[..stream_end].into()),
            ];
            let revisions = targets
                .iter()
                .filter_map(|target| history.own_writes.get(target));
            observation.revision = revisions.copied().fold(observation.revision, u64::max);
        }
        (observation, history.has_replied)
    }

    /// An HTTP/1 client waits for each reply. On HTTP/2, any number of older requests may still be on
    /// their way, so a reply shows nothing about them.
    pub fn record_reply(&self, version: Version, observation: Observation) {
        let mut history = self.0.lock();
        history.has_replied = true;
        if version < Version::HTTP_2 {
            history.received = observation;
        }
    }

    /// Records a request that has changed its target, and so was no delayed copy. A copy can succeed
    /// without an effect, so success alone proves nothing about the requests behind it.
    pub fn record_write(&self, method: &Method, path: &str, revision: u64) {
        if path.split('/').nth(6) == Some("parts") {
            return;
        }
        let is_stream = path.matches('/').count() == 3;
        let method = match *method {
            Method::PUT if is_stream => None,
            Method::DELETE => Some(Method::PUT),
            _ => Some(method.clone()),
        };
        let mut history = self.0.lock();
        if history.own_writes.len() >= MAX_OWN_WRITES {
            history.own_writes.clear();
        }
        history.own_writes.insert((method, path.into()), revision);
    }
}
