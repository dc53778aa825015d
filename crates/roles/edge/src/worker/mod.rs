//! The playback logic of one worker thread. It is the same for HTTP/1.1 and HTTP/2.

mod access;
mod admission;
mod assembly;
mod completions;
mod deferred;
mod dispatch;
mod documents;
mod forwarding;
mod inbox;
mod loader;
mod media;
mod metering;
mod refusals;
mod rewrites;
mod text;
mod tracks;
mod view;

use std::{
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use livetier_http::{ConnectionInfo, Handler, Mailbox, Method, Request, Responder, StatusCode};
use livetier_node::Config;
use livetier_relay::{PathState, Relay};
use livetier_timeline::TrackId;
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::inbox::{Inbox, InboxSender, Message};
use self::{
    access::{ACCESS_PREFIX, Authorizer, Grant},
    deferred::DeferredRequests,
    dispatch::RequestContext,
    media::MediaStore,
    metering::{Meter, StreamCounters, StreamTotals},
    refusals::Refusals,
    rewrites::Rewrites,
    tracks::TrackService,
    view::View,
};
use crate::{
    access_log::{self, Sampler},
    audience::{ActiveConnections, Activity, Audience},
    heads::{Caching, Response},
    listing_publisher::Publication,
    metrics::Metrics,
    player::PlayerFiles,
    refusal::Refusal,
    round_trip::RoundTripEstimator,
    route::{DocumentKind, Resource, Route},
    sessions::{LingeringSessions, Membership, Sessions},
    steering::Directory,
    token::PlaybackKeys,
    usage::UsageLedger,
};

/// The resolution of all timeouts.
const TIMER_INTERVAL: Duration = Duration::from_millis(50);
/// A thread that did not run for this long was paused, and gives its probes time to recover.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(800);
/// On a busier thread, the reloads of whole-segment players wait about 50 ms for a periodic probe.
/// Probes of their own would cost the edge up to 200 more a second. See `journal/match-workload.md`.
const BUSY_UTILIZATION: f64 = 0.5;
/// The same for all requests. Joins then wait for the thread in any case.
const SATURATED_UTILIZATION: f64 = 0.85;
/// A full Ethernet frame takes 1,538 bytes of the link for 1,448 of payload.
const PAYLOAD_BYTES_PER_MBIT: f64 = 125_000.0 * 1448.0 / 1538.0;

/// What all threads of an edge share. An admitted connection's requests take none of these locks.
pub struct Shared {
    pub relay: Relay,
    pub metrics: Metrics,
    pub player: PlayerFiles,
    pub access_log: mpsc::Sender<access_log::Entry>,
    pub environment: Mutex<Arc<Environment>>,
    /// One for each worker thread.
    pub reports: Vec<Mutex<WorkerReport>>,
    /// One for each worker thread.
    pub inboxes: Vec<Arc<Inbox>>,
    pub sessions: Sessions,
    pub audience: Audience,
    pub stream_totals: StreamTotals,
    pub usage_ledger: Arc<UsageLedger>,
    /// See [`crate::rules::Confirmation::is_closing`].
    pub is_closing: AtomicBool,
}

/// The state that changes slowly. Each worker copies it on its timer.
#[derive(Default)]
pub struct Environment {
    pub config: Arc<Config>,
    pub keys: Arc<PlaybackKeys>,
    pub directory: Arc<Directory>,
    /// Another edge accepts viewers.
    pub has_spare_edge: bool,
    /// The status and the body of the reply to `/readyz`.
    pub readiness: (StatusCode, &'static str),
}

/// A worker's report about itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerReport {
    /// The requests for a stream since the start, and those of them for a steering manifest.
    pub playback_request_total: u64,
    pub steering_request_total: u64,
}

pub struct Worker {
    index: usize,
    shared: Arc<Shared>,
    environment: Arc<Environment>,
    view: View,
    tracks: TrackService,
    /// Requests for documents and for unknown streams.
    deferred: DeferredRequests,
    lingering_sessions: LingeringSessions,
    active_connections: ActiveConnections,
    report: WorkerReport,
    stream_counters: StreamCounters,
    authorizer: Authorizer,
    sampler: Sampler,
    refusals: Refusals,
    rewrites: Rewrites,
    preflight: Response,
    timer_fired_at: Instant,
    utilization: f64,
    round_trip_estimator: RoundTripEstimator,
}

pub struct Connection {
    /// The viewer of the latest request.
    client: IpAddr,
    /// The peer, if it is one of `edge.trusted_proxies`.
    proxy: Option<IpAddr>,
    is_tls: bool,
    has_reloaded: bool,
    is_http1: bool,
    /// The players that have started on it while it was admitted.
    session_count: u32,
    activity: Activity,
    membership: Option<Membership>,
    grant: Option<Grant>,
    meter: Option<Meter>,
}

impl Worker {
    pub fn new(index: usize, shared: Arc<Shared>, mailbox: Mailbox<Message>, now: Instant) -> Self {
        let refusals = Refusals::new(&shared.metrics);
        let inbox = shared.inboxes[index].clone();
        let sender = InboxSender { inbox, mailbox };
        let media = MediaStore::new(shared.relay.clone(), sender, refusals.clone());
        let environment = shared.environment.lock().clone();
        Self {
            index,
            rewrites: Rewrites::new(&environment.config.edge.credential_origins),
            environment,
            view: View::default(),
            tracks: TrackService::new(shared.relay.clone(), media, refusals.clone(), now),
            deferred: DeferredRequests::default(),
            lingering_sessions: LingeringSessions::default(),
            active_connections: ActiveConnections::default(),
            report: WorkerReport::default(),
            stream_counters: StreamCounters::default(),
            authorizer: Authorizer::default(),
            sampler: Sampler::new(shared.access_log.clone(), now),
            refusals,
            preflight: Response::create_preflight(),
            timer_fired_at: now,
            utilization: 0.0,
            round_trip_estimator: RoundTripEstimator::default(),
            shared,
        }
    }

    fn handle_get(
        &mut self,
        connection: &mut Connection,
        request: &Request,
        responder: &mut dyn Responder,
    ) -> Result<(), Refusal> {
        let Some(route) = Route::parse(request.path) else {
            let response = match request.path {
                "/readyz" => {
                    let (status, message) = self.environment.readiness;
                    Response::from_message(status, message)
                }
                documents::TIME_PATH => documents::create_time_response(),
                path if let Some(stream_name) = path.strip_prefix(ACCESS_PREFIX) => {
                    self.create_access_response(connection, request, stream_name)?
                }
                path => self
                    .shared
                    .player
                    .create_response(path)
                    .ok_or(Refusal::NotFound)?,
            };
            response.send(request.id, responder);
            return Ok(());
        };
        let (now, settings) = (responder.now(), &self.environment.config.edge);
        self.sampler.record_request(
            settings.access_log_rate,
            request,
            &route,
            connection.client,
            now,
        );
        if settings.is_protected(route.stream_name) {
            self.authorize_request(connection, request, &route, responder)?;
        }
        self.meter_request(connection, request, &route, responder);
        self.report.playback_request_total += 1;
        self.report.steering_request_total += u64::from(matches!(
            route.resource,
            Resource::Document(DocumentKind::Steering)
        ));
        let is_served = self.admit_request(connection, request, &route, responder)?;
        let is_first_reload = route.is_media_playlist() && !connection.has_reloaded;
        connection.has_reloaded |= is_first_reload;
        let context = RequestContext {
            arrived_at: now,
            is_tls: connection.is_tls,
            is_first_reload,
            is_served,
            is_thread_busy: self.utilization > BUSY_UTILIZATION,
            is_thread_saturated: self.utilization > SATURATED_UTILIZATION,
        };
        self.dispatch_or_defer(request, &route, context, responder);
        Ok(())
    }

    fn apply_publication(&mut self, publication: &Publication, responder: &mut dyn Responder) {
        let now = responder.now();
        self.detect_pause(now);
        let confirmation = &mut self.tracks.confirmation;
        if let Some(sent_at) = publication.probe_sent_at
            && Some(sent_at) > confirmation.probe_sent_at
        {
            confirmation.round_trip = self.round_trip_estimator.record_answer(sent_at, now);
        }
        confirmation.probe_sent_at = publication.probe_sent_at;
        for stream in publication
            .deleted
            .iter()
            .filter_map(|&epoch| self.view.remove_stream(epoch))
        {
            self.tracks.take_waiters(stream);
        }
        for update in publication.changed.values() {
            let is_protected = self
                .environment
                .config
                .edge
                .is_protected(&update.listing.name);
            let stream = self.view.get_or_insert(update, is_protected);
            if let Some(round) = stream.apply_update(update, now) {
                responder.start_round(round);
                self.tracks.media.extend_segments(stream, responder);
                for track in (0..stream.tracks.len()).map(|index| TrackId(index as u8)) {
                    self.tracks.release_waiters(stream, track, now, responder);
                }
            }
        }
        self.tracks
            .release_probe_waiters(&mut self.view, now, responder);
        self.retry_deferred(now, responder);
    }

    fn detect_pause(&mut self, now: Instant) {
        if now > self.timer_fired_at + PAUSE_THRESHOLD {
            self.tracks.confirmation.running_since = now;
        }
    }

    fn update_environment(&mut self) {
        let environment = self.shared.environment.lock().clone();
        if !Arc::ptr_eq(&environment.config, &self.environment.config) {
            self.rewrites = Rewrites::new(&environment.config.edge.credential_origins);
            for stream in self.view.streams.values_mut() {
                stream.is_protected = environment.config.edge.is_protected(&stream.listing.name);
            }
        }
        self.authorizer
            .update(&environment.keys, &environment.config);
        self.environment = environment;
    }
}

impl Handler for Worker {
    type Message = Message;
    type Connection = Connection;

    fn expects_connection(&self, peer_address: SocketAddr) -> bool {
        self.shared.sessions.has_client(peer_address.ip())
    }

    fn expects_proxy_header(&self, peer_address: SocketAddr) -> bool {
        (self.environment.config.edge.proxy_protocol_peers).contains_address(peer_address.ip())
    }

    fn open_connection(&mut self, info: &ConnectionInfo) -> Connection {
        let (client, settings) = (info.peer_address.ip(), &self.environment.config.edge);
        Connection {
            client,
            proxy: settings
                .trusted_proxies
                .contains_address(client)
                .then_some(client),
            is_tls: info.is_tls,
            has_reloaded: false,
            is_http1: info.is_http1,
            session_count: 0,
            activity: Activity::default(),
            membership: None,
            grant: None,
            meter: None,
        }
    }

    fn close_connection(&mut self, connection: Connection) {
        self.active_connections
            .remove_connection(&self.shared.audience, connection.activity);
        if let Some(membership) = connection.membership {
            self.lingering_sessions.close_connection(
                &self.shared.sessions,
                membership,
                self.timer_fired_at,
            );
        }
    }

    fn handle_request(
        &mut self,
        connection: &mut Connection,
        request: &Request<'_>,
        responder: &mut dyn Responder,
    ) {
        if let Some(proxy) = connection.proxy {
            connection.client =
                forwarding::find_client(&self.environment.config.edge, proxy, request);
        }
        if self.rewrites.has_origins() {
            self.rewrites.apply(request, Caching::Never, responder);
        }
        let result = match request.method {
            Method::Get | Method::Head => self.handle_get(connection, request, responder),
            Method::Options => {
                self.preflight.send(request.id, responder);
                Ok(())
            }
            Method::Other => Err(Refusal::MethodNotAllowed),
        };
        if let Err(refusal) = result {
            self.refusals.send(refusal, request.id, responder);
        }
    }

    #[inline]
    fn record_sent_bytes(&mut self, connection: &mut Connection, sent_bytes: u64) {
        if let Some(meter) = &mut connection.meter {
            meter.add_sent_bytes(sent_bytes, self.timer_fired_at);
        }
    }

    fn handle_message(&mut self, _: Message, responder: &mut dyn Responder) {
        let updates = self.shared.inboxes[self.index].take_updates();
        if let Some(publication) = updates.publication {
            self.apply_publication(&publication, responder);
        }
        for key in updates.progressed_files {
            self.tracks.media.handle_progress(key, responder);
        }
    }

    fn handle_turn(&mut self, connection: u64, responder: &mut dyn Responder) {
        self.render_documents(connection, responder);
    }

    fn handle_timer(&mut self, responder: &mut dyn Responder) {
        let now = responder.now();
        self.detect_pause(now);
        self.timer_fired_at = now;
        self.tracks.confirmation.is_closing = self.shared.is_closing.load(Ordering::Relaxed);
        let (path, confirmation) = (
            self.shared.relay.get_state().freshness.path,
            &mut self.tracks.confirmation,
        );
        if path == PathState::NoLeaderAtMajority {
            confirmation.majority_leaderless_at = Some(now);
        }
        if matches!(path, PathState::NoLeader | PathState::NoLeaderAtMajority) {
            confirmation.leaderless_at = Some(now);
        }
        self.lingering_sessions
            .remove_expired(&self.shared.sessions, now);
        let has_request = |connection_id| responder.has_request(connection_id);
        self.active_connections
            .remove_expired(&self.shared.audience, has_request, now);
        self.utilization = responder.get_load().utilization;
        responder.set_timer(now + TIMER_INTERVAL);
        self.update_environment();
        responder.set_spare_server(self.environment.has_spare_edge);
        let link_mbit_per_s = self.environment.config.edge.link_mbit_per_s;
        responder.set_link_rate(
            link_mbit_per_s.map(|rate| PAYLOAD_BYTES_PER_MBIT * f64::from(rate.get())),
        );
        self.tracks.handle_timeouts(&mut self.view, now, responder);
        self.retry_deferred(now, responder);
        self.deferred.remove_cancelled(responder);
        self.stream_counters.flush_usage(&self.shared.stream_totals);
        *self.shared.reports[self.index].lock() = self.report;
    }
}
