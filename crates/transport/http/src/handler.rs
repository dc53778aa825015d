//! The contract between a worker thread and the application.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use crate::{Chunk, HeadRewrite, Request, RequestId, ResponseHead};

/// For this long after its admission, a new client fills its buffer, so nothing of it is deferred.
pub const STARTUP_DURATION: Duration = Duration::from_secs(1);

/// The application logic of one worker thread. No method may block.
///
/// Responses produced by one call, and by all messages that were queued together, leave in one
/// write per connection.
pub trait Handler: 'static {
    /// What other threads send through a [`Mailbox`](crate::Mailbox).
    type Message: Send + 'static;
    /// State that the server stores with each connection.
    type Connection: 'static;

    /// Whether a new connection may come from a client that is admitted on another one. It then precedes
    /// those of a surge.
    fn expects_connection(&self, _peer_address: SocketAddr) -> bool {
        false
    }

    /// Whether a new connection must begin with a header of the PROXY protocol. The source in that
    /// header becomes its [`ConnectionInfo::peer_address`].
    fn expects_proxy_header(&self, _peer_address: SocketAddr) -> bool {
        false
    }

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

    /// Called after `byte_count` bytes, framing included, were written to the socket of `connection`.
    fn record_sent_bytes(&mut self, _connection: &mut Self::Connection, _byte_count: u64) {}

    /// Handles a message. Messages from one sender arrive in order.
    fn handle_message(&mut self, message: Self::Message, responder: &mut dyn Responder);

    /// Called once when the thread starts, and then when the deadline of
    /// [`Responder::set_timer`] has passed.
    fn handle_timer(&mut self, _responder: &mut dyn Responder) {}

    /// Called in the turn of `connection` after [`Responder::request_turn`], before its write.
    fn handle_turn(&mut self, _connection: u64, _responder: &mut dyn Responder) {}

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

    /// Schedules [`Handler::handle_turn`] as if this [`RequestId::connection`] had a response. The time of
    /// that call counts as the connection's own, so build costly responses there.
    fn request_turn(&mut self, connection: u64);

    /// Applies `rewrite` to the head that `id` will get, instead of any earlier one.
    fn rewrite_head(&mut self, _id: RequestId, _rewrite: &HeadRewrite) {}

    /// Queues a reference to `chunk`, however much is queued already.
    fn send_chunk(&mut self, id: RequestId, chunk: &Chunk) -> SendState;

    /// Ends a streamed response cleanly, after its queued chunks.
    fn finish_response(&mut self, id: RequestId);

    /// Aborts a response so that the client sees a failure: RST_STREAM on HTTP/2, and a closed
    /// connection with an incomplete body on HTTP/1.1.
    fn reset_response(&mut self, id: RequestId);

    /// Resets every response that holds a [revoked](Chunk::is_revoked) chunk, even a finished one, after
    /// this call of [`Handler::handle_timer`]. It gets no [`Handler::handle_cancel`].
    fn reset_revoked_responses(&mut self) {}

    /// Whether `id` still waits for the handler to start, continue or finish its response.
    fn is_open(&self, id: RequestId) -> bool;

    /// Whether `id` has started without a length for an HTTP/1.0 client, which gets nothing until it is
    /// finished. A reset then causes 503.
    fn is_head_withheld(&self, id: RequestId) -> bool;

    /// Whether the connection with this [`RequestId::connection`] has a request that is not fully answered.
    fn has_request(&self, connection: u64) -> bool;

    /// Estimates the clients that share the connection of `id` from its open requests. It is at least 1.
    fn count_clients(&self, id: RequestId) -> usize;

    /// Returns the body bytes that wait on the HTTP/2 connection of `id`, and otherwise 0.
    fn count_queued_bytes(&self, id: RequestId) -> usize;

    /// Makes the other responses that the HTTP/2 connection of `id` has not sent yet add their body
    /// bytes to `counter`, unless they have one. Each keeps a reference to it until it ends.
    fn count_earlier_responses(&mut self, _id: RequestId, _counter: &Arc<AtomicU64>) {}

    /// Closes the connection of `id` once its current requests are answered (GOAWAY or
    /// `Connection: close`). Call it before answering `id`.
    fn drain_connection(&mut self, id: RequestId);

    /// Returns `None` unless the connection of `id` is admitted. It loses that when it is shed. The
    /// server then replaces the next documents with 503, once, so that the client can move.
    fn get_seniority(&self, id: RequestId) -> Option<Seniority>;

    /// Admits the connection of `id`, unless the thread has no room for `applicant`. Admitted connections
    /// are served first, and in a shortage by seniority. Large bodies on any other connection wait for idle time, and
    /// until then advance by a few kilobytes at a time.
    fn admit_connection(&mut self, id: RequestId, applicant: Applicant) -> Option<Seniority>;

    /// Whether the connection of `id` has ever been shed, and should still be answered, because its client may
    /// give up at a further refusal. That is false while answering costs the thread nearly as much as serving.
    fn was_shed(&self, id: RequestId) -> bool;

    /// Assigns the responses that follow in this call of the handler to `round`. Call it when an event
    /// answers the held requests of many clients.
    fn start_round(&mut self, round: Round);

    /// Whether responses were still waiting for their turn when the latest round started.
    fn had_backlog(&self) -> bool;

    /// Withdraws the response of `id`, if it is a document of which nothing has been sent, so that the
    /// handler can answer with a newer one. Returns whether `id` is open again.
    fn withdraw_document(&mut self, id: RequestId) -> bool;

    /// Returns a past time by which `id` had arrived, if it has just been read after a long wait.
    fn find_arrival_time(&self, id: RequestId) -> Option<Instant>;

    /// Serves the connection of `id` without waiting for a round. Call it before answering a request
    /// that was held only briefly, so that its wait counts from its arrival.
    fn expedite_response(&mut self, id: RequestId);

    /// Announces that the client of `id` can wait for each round `reserve` longer than the two intervals that
    /// every client can. It has an effect only within [`STARTUP_DURATION`] of the admission of a new client.
    fn set_extra_reserve(&mut self, id: RequestId, reserve: Duration);

    /// Announces that the client of `id` is behind, and follows this response with a request that can be
    /// answered at once. Input that follows a large body otherwise waits for the next round.
    fn expect_request(&mut self, id: RequestId);

    /// Makes all but the first 64 KiB of the body of `id` wait for idle time. Without any, half of it is
    /// sent every 600 ms. Call it before answering a client that has a long reserve. It has no effect
    /// while the client loads its first reserve.
    fn defer_body(&mut self, id: RequestId);

    /// Sets whether clients that are refused can be served elsewhere. A connection is then shed as soon
    /// as it is late or the thread cannot sustain it, so that its client moves before its reserve ends.
    /// Otherwise it is shed when it is late twice in a row.
    fn set_spare_server(&mut self, has_spare_server: bool);

    /// Sets the payload rate of the link that all threads share. Without one, each thread probes it.
    fn set_link_rate(&mut self, bytes_per_s: Option<f64>);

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

/// A client that asks for admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applicant {
    /// It has nothing to lose by waiting.
    New,
    /// It was being served before, here or by another server. It precedes new clients.
    Resuming,
    /// It is admitted on another connection. It is never refused.
    Sibling(Seniority),
}

/// The order of service among admitted connections, of which the lowest is served first. It is valid on
/// every thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seniority(pub Instant);

/// Responses that one event releases, and that recur at a regular interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// The time until the next round. A connection that waits for two intervals is late.
    pub interval: Duration,
    /// The time since the previous round for the same clients. It is short if that round was late.
    pub spacing: Duration,
    /// The time from its start until its end on a full thread.
    pub max_duration: Duration,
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
    /// The part of `utilization` in which the work waited for the link.
    pub link_utilization: f64,
    /// The longest time that an admitted connection waited for the thread.
    pub queue_delay: Duration,
    /// Open connections, including those in a handshake.
    pub connection_count: usize,
    /// The admitted connections that were active within the last seconds. A proxy's counts for each of its clients.
    pub admitted_count: usize,
    /// The `admitted_count` at which new clients are refused. It is unknown on a nearly idle thread.
    pub admission_limit: Option<usize>,
    /// Whether the thread has no room for a new client, even on an admitted connection.
    pub is_full: bool,
}
