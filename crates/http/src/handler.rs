//! The contract between a worker thread and the application.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::{Chunk, DeliveryLoad, Request, RequestId, ResponseHead};

/// The time in which a new viewer loads its first media.
pub const JOIN_DURATION: Duration = Duration::from_secs(1);

/// The application logic of one worker thread. No method may block.
///
/// Responses produced by one call, and by all messages that were queued together, leave in one
/// write per connection.
pub trait Handler: 'static {
    /// What other threads send through a [`Mailbox`](crate::Mailbox).
    type Message: Send + 'static;
    /// State that the server stores with each connection.
    type Connection: 'static;

    /// Called before a connection's first request, and after its TLS handshake if it has one.
    fn open_connection(&mut self, info: &ConnectionInfo) -> Self::Connection;

    /// Called once for each opened connection.
    fn close_connection(&mut self, _connection: Self::Connection) {}

    /// Handles a request. The handler must answer or reset `request.id`, now or later: the server
    /// puts no time limit on a held request.
    fn handle_request(
        &mut self,
        connection: &mut Self::Connection,
        request: &Request<'_>,
        responder: &mut dyn Responder,
    );

    /// Handles a message. Messages from one sender arrive in order.
    fn handle_message(&mut self, message: Self::Message, responder: &mut dyn Responder);

    /// Called once when the thread starts, and then when the deadline of
    /// [`Responder::set_timer`] has passed.
    fn handle_timer(&mut self, _responder: &mut dyn Responder) {}

    /// Returns how often a client needs a large response. It gets one in each pass of the fan-out scan.
    fn get_scan_interval(&self) -> Duration {
        Duration::MAX
    }

    /// A request that the handler had not finished or reset was cancelled, or its connection
    /// closed. Answering a stale `id` is harmless, so a handler may ignore this call.
    fn handle_cancel(&mut self, _id: RequestId, _responder: &mut dyn Responder) {}

    /// A response for which [`Responder::send_chunk`] returned [`SendState::Full`] has drained.
    fn handle_writable(&mut self, _id: RequestId, _responder: &mut dyn Responder) {}
}

/// What a [`Handler`] can do. Calls with a stale [`RequestId`] have no effect.
///
/// The server discards the body of a response to HEAD. A body whose length differs from the
/// head's `content_length` is reset, never ended cleanly.
pub trait Responder {
    /// Sends a whole response. Returns false if `id` is stale or its response has started.
    fn respond(&mut self, id: RequestId, head: &ResponseHead, body: &[Chunk]) -> bool {
        if !self.start_response(id, head) {
            return false;
        }
        for chunk in body {
            self.send_chunk(id, chunk);
        }
        self.finish_response(id);
        true
    }

    /// Sends the head of a streamed response. Returns false if `id` is stale or its response has
    /// started.
    fn start_response(&mut self, id: RequestId, head: &ResponseHead) -> bool;

    /// Queues a reference to `chunk`, however much is queued already.
    fn send_chunk(&mut self, id: RequestId, chunk: &Chunk) -> SendState;

    /// Ends a streamed response cleanly, after its queued chunks.
    fn finish_response(&mut self, id: RequestId);

    /// Aborts a response so that the client sees a failure: RST_STREAM on HTTP/2, and a closed
    /// connection with an incomplete body on HTTP/1.1.
    fn reset_response(&mut self, id: RequestId);

    /// Whether `id` still waits for the handler to start, continue or finish its response.
    fn is_open(&self, id: RequestId) -> bool;

    /// Whether the connection with this [`RequestId::connection`] has a request that is not fully answered.
    fn has_request(&self, connection: u64) -> bool;

    /// Returns the body bytes that wait on the HTTP/2 connection of `id`, and otherwise 0.
    fn count_queued_bytes(&self, id: RequestId) -> usize;

    /// Closes the connection of `id` once its current requests are answered (GOAWAY or
    /// `Connection: close`). Call it before answering `id`.
    fn drain_connection(&mut self, id: RequestId);

    /// Makes the next requests on the connection of `id` wait for idle time, for up to 700 ms.
    /// Call it with a refusal, so that retries do not delay the answers to new clients.
    fn defer_retry(&mut self, id: RequestId);

    /// Leaves the next [`JOIN_DURATION`] of the connection of `id` out of [`Load::established_utilization`].
    /// Call it for each request of a client that is not playing yet.
    fn record_join(&mut self, id: RequestId);

    /// Like [`Self::record_join`], for a client that refills its buffer. [`Self::defer_body`] still applies.
    fn record_seek(&mut self, id: RequestId);

    /// States that the client of `id` needs new media once per `interval`. Only such connections
    /// count in [`Load::delivery`].
    fn set_media_interval(&mut self, id: RequestId, interval: Duration);

    /// Sets when the connection of `id` is served among those that one event releases: first at
    /// `position` 0, which is the default, and last at 1 or more. Call it before answering `id`.
    fn set_scan_position(&mut self, id: RequestId, position: f64);

    /// Serves the connection of `id` without waiting for the fan-out scan. Call it before answering a
    /// request that was held only briefly, since it may have waited for one pass already.
    fn expedite_response(&mut self, id: RequestId);

    /// Makes all but the first 64 KiB of the body of `id` yield to other responses. Such bodies are
    /// sent in the order of these calls. Call it before answering a client that has media in reserve.
    /// It has no effect during a join.
    fn defer_body(&mut self, id: RequestId);

    /// Loads the state of `ids` into the processor's cache, which makes answering them faster.
    fn prefetch_requests(&mut self, ids: &[RequestId]);

    /// Reads the monotonic clock. The value is never cached.
    fn now(&self) -> Instant;

    /// Schedules [`Handler::handle_timer`]. A thread has one timer, and the earlier of `deadline`
    /// and a pending deadline applies.
    fn set_timer(&mut self, deadline: Instant);

    /// The recent load of this thread.
    fn get_load(&self) -> Load;

    /// While `is_accepting` is false, this thread gets no new connections. If no thread accepts,
    /// they are closed before any TLS work.
    fn set_accepting(&mut self, is_accepting: bool);
}

/// The outcome of [`Responder::send_chunk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendState {
    /// The chunk is queued, and the response can take more.
    Ready,
    /// The chunk is queued. Wait for [`Handler::handle_writable`] before producing more.
    Full,
    /// The request is gone, or needs no body.
    Closed,
}

/// A new connection.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionInfo {
    /// The client's address.
    pub peer_address: SocketAddr,
    /// Whether the connection uses TLS.
    pub is_tls: bool,
    /// Whether the connection carries one request at a time.
    pub is_http1: bool,
}

/// The load of one worker thread over about the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    /// The fraction of wall time in which the thread had work, from 0 to 1.
    pub utilization: f64,
    /// `utilization` without the part that new, joining, seeking and refused connections took.
    pub established_utilization: f64,
    /// The longest time that a connection with input or a ready response waited for the thread.
    /// The first second of a deferred body's wait does not count.
    pub queue_delay: Duration,
    /// The same without deferred bodies.
    pub live_delay: Duration,
    /// The shortest time by which the fan-out scan trailed one pass per [`Handler::get_scan_interval`].
    /// It grows for as long as the thread is overloaded, which `queue_delay` does not. It is at least
    /// the wait that some connection had in every 100 ms.
    pub standing_delay: Duration,
    /// New clients have waited long for idle time. They are served sooner once the handler refuses one.
    pub are_joins_starved: bool,
    /// Open connections, including those in a handshake.
    pub connection_count: usize,
    /// Connections whose ClientHello waits for the thread.
    pub queued_handshake_count: usize,
    /// The mean time that the thread spent on each of the last ClientHellos.
    pub handshake_cost: Duration,
    /// `None` with too little traffic.
    pub delivery: Option<DeliveryLoad>,
}
