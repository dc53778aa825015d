//! Finds a revision that had been reached before a request was sent.
//!
//! A client can state one in a header. Otherwise its connection tells: a request was sent after the
//! connection was opened, and after the replies that its sender had received.

use std::{collections::HashMap, sync::Arc, time::Duration};

use http::{Extensions, Method, Version};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Origin;

/// A longer gap between two observations means that the process was paused.
const MAX_OBSERVATION_GAP: Duration = Duration::from_millis(300);
/// The time within which all connections that have waited during a pause are accepted.
const BACKLOG_DURATION: Duration = Duration::from_millis(250);
const MAX_OWN_WRITES: usize = 1024;

/// The local revision at one time.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub revision: u64,
    pub time: Instant,
}

/// The kernel accepts connections for a paused process, so they may be as old as the pause.
pub(crate) struct StallMonitor {
    origin: Arc<Origin>,
    state: Mutex<StallState>,
}

struct StallState {
    latest: Observation,
    before_stall: Observation,
    backlog_ends_at: Instant,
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

impl StallMonitor {
    /// Observes `origin` until the result is dropped.
    pub fn start(origin: Arc<Origin>) -> Arc<Self> {
        let latest = Observation::from_origin(&origin);
        let state = Mutex::new(StallState {
            latest,
            before_stall: latest,
            backlog_ends_at: latest.time,
        });
        let monitor = Arc::new(Self { origin, state });
        let weak = Arc::downgrade(&monitor);
        tokio::spawn(async move {
            while let Some(monitor) = weak.upgrade() {
                monitor.observe_revision();
                drop(monitor);
                sleep(MAX_OBSERVATION_GAP / 6).await;
            }
        });
        monitor
    }

    /// Returns the extensions of a connection that has just been accepted.
    pub fn create_connection_extensions(&self) -> Extensions {
        let mut extensions = Extensions::new();
        extensions.insert(ConnectionHistory::new(self.observe_revision()));
        extensions
    }

    /// Returns an observation from before any connection that is accepted now was opened.
    fn observe_revision(&self) -> Observation {
        let mut state = self.state.lock();
        let current = Observation::from_origin(&self.origin);
        let (previous, time) = (
            std::mem::replace(&mut state.latest, current),
            Instant::now(),
        );
        if time - previous.time > MAX_OBSERVATION_GAP {
            if previous.time >= state.backlog_ends_at {
                state.before_stall = previous;
            }
            state.backlog_ends_at = time + BACKLOG_DURATION;
        }
        if time < state.backlog_ends_at {
            state.before_stall
        } else {
            state.latest
        }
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
