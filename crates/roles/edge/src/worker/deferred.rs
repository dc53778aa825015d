//! Keeps the requests that wait for a probe, for their stream to change or for their connection's turn.
//!
//! A document that is rendered for one viewer waits for the turn. The server's order of service and its
//! admission then apply to that work, and one event cannot hold the thread for all such viewers.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use livetier_http::{Method, Request, RequestId, Responder, UserAgent};
use livetier_timeline::Epoch;

use super::{
    Worker,
    dispatch::{RequestContext, Wait},
    tracks::push_waiter,
};
use crate::{refusal::Refusal, route::Route};

/// The copies of one thread's requests. Beyond it, the connections that have the most get 503.
const MAX_DEFERRED_BYTES: usize = 32 << 20;
/// A connection's further documents wait for its next turn once this time has passed.
const MAX_RENDER_DURATION: Duration = Duration::from_millis(1);

/// A copy of a request that could not be answered yet.
struct DeferredRequest {
    id: RequestId,
    path: String,
    query: String,
    authority: String,
    range: Option<String>,
    accepts_gzip: bool,
    accepts_brotli: bool,
    user_agent: UserAgent,
    context: RequestContext,
}

#[derive(Default)]
pub struct DeferredRequests {
    waiters: Vec<(DeferredRequest, Option<Hold>)>,
    ready: TurnQueue<DeferredRequest>,
    /// The size of the requests since the last check of [`MAX_DEFERRED_BYTES`].
    new_bytes: usize,
}

/// A request needs no new decision while its stream is confirmed and has the same listing, until `deadline`.
#[derive(Clone, Copy)]
pub struct Hold {
    pub epoch: Epoch,
    pub listing_count: u64,
    pub deadline: Instant,
}

/// Requests by the connection for whose turn they wait.
pub struct TurnQueue<T>(HashMap<u64, VecDeque<T>>);

impl<T> Default for TurnQueue<T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<T> TurnQueue<T> {
    pub fn push_request(&mut self, id: RequestId, request: T, responder: &mut dyn Responder) {
        if responder.is_open(id) {
            responder.request_turn(id.connection);
            self.0.entry(id.connection).or_default().push_back(request);
        }
    }

    /// Returns `None` once `deadline` has passed, and then requests another turn for those that remain.
    pub fn pop_request(
        &mut self,
        connection: u64,
        deadline: Instant,
        responder: &mut dyn Responder,
    ) -> Option<T> {
        let requests = self.0.get_mut(&connection)?;
        if responder.now() >= deadline {
            responder.request_turn(connection);
            return None;
        }
        let request = requests.pop_front();
        if requests.is_empty() {
            self.0.remove(&connection);
        }
        request
    }

    pub fn retain_requests(&mut self, mut is_open: impl FnMut(&T) -> bool) {
        self.0.retain(|_, requests| {
            requests.retain(&mut is_open);
            !requests.is_empty()
        });
    }
}

impl DeferredRequest {
    fn count_bytes(&self) -> usize {
        let lengths = [&self.path, &self.query, &self.authority].map(String::len);
        size_of::<(Self, Option<Hold>)>()
            + lengths.iter().sum::<usize>()
            + self.range.as_ref().map_or(0, String::len)
    }
}

impl DeferredRequests {
    pub fn remove_cancelled(&mut self, responder: &dyn Responder) {
        (self.ready).retain_requests(|request| responder.is_open(request.id));
    }

    fn push_request(
        &mut self,
        request: DeferredRequest,
        wait: Wait,
        responder: &mut dyn Responder,
    ) {
        let hold = match wait {
            Wait::Turn => return self.ready.push_request(request.id, request, responder),
            Wait::Probe => None,
            Wait::Change(hold) => Some(hold),
        };
        push_waiter(&mut self.waiters, (request, hold), |(request, _)| {
            responder.is_open(request.id)
        });
    }
}

impl Worker {
    #[inline]
    pub(super) fn dispatch_or_defer(
        &mut self,
        request: &Request,
        route: &Route,
        context: RequestContext,
        responder: &mut dyn Responder,
    ) {
        let now = context.arrived_at;
        let Some(wait) = self.dispatch_request(request, route, context, now, responder) else {
            return;
        };
        if !context.is_thread_saturated {
            self.shared.relay.request_probe();
        }
        let deferred = DeferredRequest {
            id: request.id,
            path: request.path.to_owned(),
            query: request.query.to_owned(),
            authority: request.authority.to_owned(),
            range: request.range.map(str::to_owned),
            accepts_gzip: request.accepts_gzip,
            accepts_brotli: request.accepts_brotli,
            user_agent: request.user_agent,
            context,
        };
        self.deferred.new_bytes += deferred.count_bytes();
        self.deferred.push_request(deferred, wait, responder);
        if self.deferred.new_bytes >= MAX_DEFERRED_BYTES / 8 {
            self.limit_deferred_bytes(responder);
        }
    }

    pub(super) fn retry_deferred(&mut self, now: Instant, responder: &mut dyn Responder) {
        let (view, timeline) = (&self.view, self.tracks.confirmation);
        let is_due = |(_, hold): &mut (_, Option<Hold>)| {
            let is_held = |hold: Hold| {
                view.streams.get(&hold.epoch).is_some_and(|stream| {
                    now < hold.deadline
                        && stream.listing_count == hold.listing_count
                        && !stream.is_superseded
                        && !stream.find_hold_confirmation(timeline, now).is_stale(now)
                })
            };
            !hold.is_some_and(is_held)
        };
        let requests = Vec::from_iter(self.deferred.waiters.extract_if(.., is_due));
        for (request, _) in requests {
            self.retry_request(request, now, responder);
        }
    }

    /// Answers the requests that wait for the turn of `connection`.
    pub(super) fn render_documents(&mut self, connection: u64, responder: &mut dyn Responder) {
        let deadline = responder.now() + MAX_RENDER_DURATION;
        self.tracks.has_turn = true;
        (self.tracks).render_playlists(&mut self.view, connection, deadline, responder);
        while let Some(request) = (self.deferred.ready).pop_request(connection, deadline, responder)
        {
            self.retry_request(request, responder.now(), responder);
        }
        self.tracks.has_turn = false;
    }

    fn retry_request(
        &mut self,
        deferred: DeferredRequest,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        let request = Request {
            id: deferred.id,
            method: Method::Get,
            path: &deferred.path,
            query: &deferred.query,
            authority: &deferred.authority,
            range: deferred.range.as_deref(),
            accepts_gzip: deferred.accepts_gzip,
            accepts_brotli: deferred.accepts_brotli,
            user_agent: deferred.user_agent,
            cmcd_headers: "",
            extra_headers: Default::default(),
        };
        if responder.is_open(request.id)
            && let Some(route) = Route::parse(request.path)
            && let Some(wait) =
                self.dispatch_request(&request, &route, deferred.context, now, responder)
        {
            self.deferred.push_request(deferred, wait, responder);
        }
    }

    #[cold]
    fn limit_deferred_bytes(&mut self, responder: &mut dyn Responder) {
        let DeferredRequests { waiters, ready, .. } = &self.deferred;
        let mut connections = HashMap::<u64, (usize, Vec<RequestId>)>::default();
        let waiting = waiters.iter().map(|(request, _)| request);
        for request in waiting.chain(ready.0.values().flatten()) {
            if responder.is_open(request.id) {
                let (byte_count, ids) = connections.entry(request.id.connection).or_default();
                *byte_count += request.count_bytes();
                ids.push(request.id);
            }
        }
        let mut connections = Vec::from_iter(connections.into_values());
        connections.sort_unstable();
        let mut total_bytes = 0;
        for (byte_count, ids) in connections {
            total_bytes += byte_count;
            for id in ids.into_iter().filter(|_| total_bytes > MAX_DEFERRED_BYTES) {
                self.refusals.send(Refusal::Overloaded, id, responder);
            }
        }
        (self.deferred.waiters).retain(|(request, _)| responder.is_open(request.id));
        self.deferred.remove_cancelled(responder);
        self.deferred.new_bytes = 0;
    }
}
