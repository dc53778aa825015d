//! An edge without threads, sockets or a clock, for simulations.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

pub use livetier_http::RequestId;
use livetier_http::{
    Applicant, Chunk, ConnectionInfo, Handler, Load, Mailbox, Method, Request, Responder,
    ResponseHead, Round, SendState, Seniority,
};
use livetier_relay::{Event, Relay};

use crate::{
    listing_publisher::ListingPublisher,
    worker::{Connection, InboxSender, Message, Shared, Worker},
};

const BATCH_TIMEOUT: Duration = Duration::from_millis(20);

/// The real listing publisher and one real worker, which the caller drives.
pub struct ManualEdge {
    /// Whether the next connections use HTTP/1.1.
    pub uses_http1: bool,
    /// Whether a connection gets a requested turn only from [`Self::serve_turn`].
    pub holds_turns: bool,
    listing_publisher: ListingPublisher,
    worker: Worker,
    shared: Arc<Shared>,
    sender: InboxSender,
    receive_message: Box<dyn FnMut() -> Option<Message>>,
    connections: BTreeMap<u64, Connection>,
    server: ManualServer,
}

/// A response that has ended.
#[derive(Debug, Default)]
pub struct ManualResponse {
    /// `None` if the response was reset.
    pub status: Option<u16>,
    pub body: Vec<u8>,
}

struct ManualServer {
    now: Instant,
    timer: Option<Instant>,
    is_full: bool,
    turn_delay: Option<Duration>,
    shed_connections: Vec<u64>,
    turn_requests: BTreeSet<u64>,
    http10_connections: BTreeSet<u64>,
    /// By connection.
    seniorities: BTreeMap<u64, Seniority>,
    queued_bytes: BTreeMap<u64, usize>,
    open: BTreeMap<RequestId, ManualResponse>,
    ended: BTreeMap<RequestId, ManualResponse>,
}

impl ManualEdge {
    /// Creates an edge with the default configuration.
    pub fn new(relay: Relay, now: Instant) -> Self {
        let (mailbox, receive_message) =
            Mailbox::create_detached().expect("a file descriptor is available");
        let shared = Arc::new(Shared {
            relay: relay.clone(),
            metrics: Default::default(),
            player: Default::default(),
            is_closing: Default::default(),
            audience: Default::default(),
            sessions: Default::default(),
            stream_totals: Default::default(),
            usage_ledger: Default::default(),
            access_log: tokio::sync::mpsc::channel(1).0,
            environment: Default::default(),
            reports: vec![Default::default()],
            inboxes: vec![Default::default()],
        });
        let inbox = shared.inboxes[0].clone();
        Self {
            uses_http1: false,
            holds_turns: false,
            listing_publisher: ListingPublisher::new(relay, now),
            worker: Worker::new(0, shared.clone(), mailbox.clone(), now),
            shared,
            sender: InboxSender { inbox, mailbox },
            receive_message: Box::new(receive_message),
            connections: BTreeMap::new(),
            server: ManualServer {
                now,
                timer: Some(now),
                is_full: false,
                turn_delay: None,
                shed_connections: Vec::new(),
                turn_requests: BTreeSet::new(),
                http10_connections: BTreeSet::new(),
                seniorities: BTreeMap::new(),
                queued_bytes: BTreeMap::new(),
                open: BTreeMap::new(),
                ended: BTreeMap::new(),
            },
        }
    }

    /// Takes an event of the relay.
    pub fn handle_event(&mut self, event: Event, now: Instant) {
        self.listing_publisher.handle_event(event, now);
    }

    /// Sets whether the server refuses to admit further viewers.
    pub fn set_full(&mut self, is_full: bool) {
        self.server.is_full = is_full;
    }

    /// Makes another edge accept viewers, from the worker's next timer on.
    pub fn add_spare_edge(&mut self) {
        *self.shared.environment.lock() = Arc::new(crate::worker::Environment {
            has_spare_edge: true,
            ..Default::default()
        });
    }

    /// Sets how long requests have waited to be read. With a delay, responses are unsent until they are polled.
    pub fn set_turn_delay(&mut self, delay: Option<Duration>) {
        self.server.turn_delay = delay;
    }

    /// Takes the admission of `connection` away, and retains it.
    pub fn shed_connection(&mut self, connection: u64) {
        self.server.shed_connections.push(connection);
        self.server.seniorities.remove(&connection);
    }

    /// Makes `connection` withhold the heads of its streamed responses.
    pub fn use_http10(&mut self, connection: u64) {
        self.server.http10_connections.insert(connection);
    }

    /// Sets the unsent bytes of `connection`.
    pub fn set_queued_bytes(&mut self, connection: u64, byte_count: usize) {
        self.server.queued_bytes.insert(connection, byte_count);
    }

    /// Does all work that is due, and returns the time of the next.
    pub fn advance_to(&mut self, now: Instant) -> Option<Instant> {
        self.server.now = now;
        if let Some(publication) = self.listing_publisher.poll_publication(BATCH_TIMEOUT, now) {
            self.sender.send_publication(&publication);
        }
        if self
            .server
            .timer
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            self.worker.handle_timer(&mut self.server);
        }
        while let Some(message) = (self.receive_message)() {
            self.worker.handle_message(message, &mut self.server);
        }
        while !self.holds_turns && self.serve_turn() {}
        self.listing_publisher
            .get_deadline(BATCH_TIMEOUT)
            .into_iter()
            .chain(self.server.timer)
            .min()
    }

    /// Sends a GET for `target`. The first request of a connection opens it.
    pub fn send_request(&mut self, id: RequestId, target: &str, now: Instant) {
        let info = ConnectionInfo {
            peer_address: ([127, 0, 0, 1], 1).into(),
            is_tls: true,
            is_http1: self.uses_http1,
        };
        let connection = self.connections.entry(id.connection);
        let connection = connection.or_insert_with(|| self.worker.open_connection(&info));
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let request = Request {
            id,
            method: Method::Get,
            path,
            query,
            authority: "edge",
            range: None,
            accepts_gzip: false,
            accepts_brotli: false,
            user_agent: Default::default(),
            cmcd_headers: "",
            extra_headers: Default::default(),
        };
        self.server.now = now;
        self.server.open.insert(id, ManualResponse::default());
        self.worker
            .handle_request(connection, &request, &mut self.server);
        while !self.holds_turns && self.serve_turn() {}
    }

    /// Gives the lowest connection that has requested a turn that turn. Returns false if there is none.
    pub fn serve_turn(&mut self) -> bool {
        let connection = self.server.turn_requests.pop_first();
        connection
            .inspect(|&connection| self.worker.handle_turn(connection, &mut self.server))
            .is_some()
    }

    pub fn close_connection(&mut self, connection: u64) {
        self.server.open.retain(|id, _| id.connection != connection);
        self.server.seniorities.remove(&connection);
        if let Some(connection) = self.connections.remove(&connection) {
            self.worker.close_connection(connection);
        }
    }

    /// Takes a response that has ended.
    pub fn poll_response(&mut self) -> Option<(RequestId, ManualResponse)> {
        self.server.ended.pop_first()
    }
}

impl Responder for ManualServer {
    fn start_response(&mut self, id: RequestId, head: &ResponseHead) -> bool {
        let response = self
            .open
            .get_mut(&id)
            .filter(|response| response.status.is_none());
        response
            .map(|response| response.status = Some(head.status().as_u16()))
            .is_some()
    }

    fn request_turn(&mut self, connection: u64) {
        self.turn_requests.insert(connection);
    }

    fn send_chunk(&mut self, id: RequestId, chunk: &Chunk) -> SendState {
        self.open
            .get_mut(&id)
            .map_or(SendState::Closed, |response| {
                response.body.extend_from_slice(chunk);
                SendState::Ready
            })
    }

    fn finish_response(&mut self, id: RequestId) {
        self.ended.extend(self.open.remove_entry(&id));
    }

    fn reset_response(&mut self, id: RequestId) {
        self.open
            .entry(id)
            .and_modify(|response| response.status = None);
        self.finish_response(id);
    }

    fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    fn is_head_withheld(&self, id: RequestId) -> bool {
        self.http10_connections.contains(&id.connection)
    }

    fn has_request(&self, connection: u64) -> bool {
        let mut ids = self.open.range(
            RequestId {
                connection,
                stream: 0,
            }..,
        );
        ids.next()
            .is_some_and(|(id, _)| id.connection == connection)
    }

    fn now(&self) -> Instant {
        self.now
    }

    fn set_timer(&mut self, deadline: Instant) {
        self.timer = Some(self.timer.map_or(deadline, |pending| pending.min(deadline)));
    }

    fn get_load(&self) -> Load {
        Load {
            is_full: self.is_full,
            ..Load::default()
        }
    }

    fn count_clients(&self, _: RequestId) -> usize {
        1
    }

    fn count_queued_bytes(&self, id: RequestId) -> usize {
        *self.queued_bytes.get(&id.connection).unwrap_or(&0)
    }

    fn drain_connection(&mut self, _: RequestId) {}

    fn get_seniority(&self, id: RequestId) -> Option<Seniority> {
        self.seniorities.get(&id.connection).copied()
    }

    fn admit_connection(&mut self, id: RequestId, applicant: Applicant) -> Option<Seniority> {
        let seniority = match applicant {
            Applicant::Sibling(seniority) => seniority,
            _ if self.is_full => return None,
            _ => Seniority(self.now),
        };
        Some(*self.seniorities.entry(id.connection).or_insert(seniority))
    }

    fn was_shed(&self, id: RequestId) -> bool {
        self.shed_connections.contains(&id.connection)
    }

    fn start_round(&mut self, _: Round) {}

    fn had_backlog(&self) -> bool {
        self.turn_delay.is_some()
    }

    fn withdraw_document(&mut self, id: RequestId) -> bool {
        let is_unsent = self.ended.remove(&id).is_some();
        (self.open).extend(is_unsent.then(|| (id, ManualResponse::default())));
        is_unsent
    }

    fn find_arrival_time(&self, _: RequestId) -> Option<Instant> {
        self.turn_delay.map(|delay| self.now - delay)
    }

    fn set_spare_server(&mut self, _: bool) {}

    fn set_link_rate(&mut self, _: Option<f64>) {}

    fn expedite_response(&mut self, _: RequestId) {}

    fn set_extra_reserve(&mut self, _: RequestId, _: Duration) {}

    fn expect_request(&mut self, _: RequestId) {}

    fn defer_body(&mut self, _: RequestId) {}

    fn prefetch_requests(&mut self, _: &[RequestId]) {}

    fn set_accepting(&mut self, _: bool) {}
}

#[cfg(test)]
mod tests {
    use livetier_manifest::StreamListing;
    use livetier_relay::{
        RelayRole,
        testing::{ScriptedUpstream, build_definition, build_relay_options},
    };
    use livetier_timeline::{Epoch, Stream};

    use super::*;
    use crate::listing_publisher::{Publication, StreamUpdate};

    const EPOCH: Epoch = Epoch(1);

    fn publish_tracks(
        edge: &mut ManualEdge,
        track_count: usize,
        is_superseded: bool,
        now: Instant,
    ) {
        let stream = Stream {
            events: Arc::default(),
            epoch: EPOCH,
            name: "final".into(),
            definition: build_definition(track_count).into(),
            superseded_tracks: Default::default(),
            has_raised_limits: false,
            tracks: vec![Default::default(); track_count],
            ended: false,
        };
        let update = StreamUpdate {
            is_superseded,
            listing: StreamListing::new(&stream, vec![Arc::default(); track_count]).into(),
            progress: vec![Default::default(); track_count],
        };
        edge.sender.send_publication(&Publication {
            changed: [(EPOCH, update.into())].into(),
            ..Publication::default()
        });
        edge.advance_to(now);
    }

    fn create_edge(now: Instant) -> ManualEdge {
        let options = build_relay_options(RelayRole::Edge, &[ScriptedUpstream::new()]);
        ManualEdge::new(Relay::start(options).0, now)
    }

    #[tokio::test]
    async fn superseded_stream_regains_its_name_after_a_restore() {
        let now = Instant::now();
        let mut edge = create_edge(now);
        publish_tracks(&mut edge, 1, true, now);
        publish_tracks(&mut edge, 1, false, now);
        let id = RequestId {
            connection: 0,
            stream: 1,
        };
        edge.send_request(id, "/live/final/steering.json", now);
        assert_eq!(edge.poll_response().unwrap().1.status, Some(200));
    }

    #[tokio::test]
    async fn requests_that_wait_for_a_lost_track_are_denied() {
        let now = Instant::now();
        let mut edge = create_edge(now);
        publish_tracks(&mut edge, 2, false, now);
        // The first waits for media, and the second for a probe.
        for (stream, file) in [(1, "p0.m4s"), (3, "p999.m4s")] {
            let id = RequestId {
                connection: 0,
                stream,
            };
            edge.send_request(id, &format!("/live/final/{EPOCH}/v1/{file}"), now);
        }
        assert!(edge.poll_response().is_none());
        publish_tracks(&mut edge, 1, false, now);
        let statuses = std::iter::from_fn(|| edge.poll_response()?.1.status);
        assert_eq!(Vec::from_iter(statuses), [404, 404]);
    }
}
