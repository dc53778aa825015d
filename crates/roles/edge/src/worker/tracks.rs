//! Answers, holds and releases the requests for playlists and media: the hot path.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use livetier_http::{HeaderValue, RequestId, Responder};
use livetier_manifest::{
    Encoding, MediaFile, MediaName, NameStatus, PlaylistRequest, RaisedLimits, Span,
};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, TrackId};

use super::{
    deferred::TurnQueue,
    loader::StreamLoader,
    media::{MediaError, MediaStore},
    refusals::Refusals,
    view::{PlaylistError, StreamView, View},
};
use crate::{
    heads::Response,
    range::ByteRange,
    refusal::Refusal,
    rules::{Confirmation, Decision, Directive, MEDIA_START_TIMEOUT},
};

/// The number of released requests whose cache misses overlap.
const PREFETCH_BATCH_LENGTH: usize = 32;

/// A parsed request for a file of a track.
#[derive(Clone, Debug)]
pub struct TrackRequest {
    pub id: RequestId,
    pub arrived_at: Instant,
    pub track: TrackId,
    pub target: Target,
    /// Otherwise it waits for a periodic probe, if it needs one.
    pub may_request_probe: bool,
    /// How long it was held until its media existed.
    pub held_ms: u32,
    /// The `token` parameter of a protected playlist's query, which a redirect must repeat.
    pub query_token: Option<Rc<str>>,
}

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Playlist {
        playlist: PlaylistRequest,
        /// Those in the requested name.
        limits: Option<RaisedLimits>,
        encoding: Encoding,
        directive: Option<Directive>,
        needs_barrier: bool,
    },
    Media {
        name: MediaName,
        range: Option<ByteRange>,
        /// The viewer has no other edge, so a stale edge holds the request instead of refusing it.
        holds_while_stale: bool,
    },
}

/// Carries out the decisions of [`crate::rules`].
pub struct TrackService {
    pub confirmation: Confirmation,
    pub media: MediaStore,
    pub loader: StreamLoader,
    /// The server is serving the connection of the request that is being decided.
    pub has_turn: bool,
    relay: Relay,
    refusals: Refusals,
    turn_waiters: TurnQueue<(Epoch, TrackRequest)>,
    probe_waiters: Vec<(Epoch, TrackRequest)>,
}

impl TrackRequest {
    /// Returns since when the requested media exists for this request. Its start timeout begins then.
    pub fn get_due_time(&self) -> Instant {
        self.arrived_at + Duration::from_millis(self.held_ms.into())
    }
}

impl TrackService {
    pub fn new(relay: Relay, media: MediaStore, refusals: Refusals, now: Instant) -> Self {
        let confirmation = Confirmation::new(now);
        Self {
            confirmation,
            media,
            loader: StreamLoader::new(relay.clone()),
            relay,
            refusals,
            has_turn: false,
            turn_waiters: TurnQueue::default(),
            probe_waiters: Vec::new(),
        }
    }

    pub fn handle_request(
        &mut self,
        stream: &mut StreamView,
        request: TrackRequest,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        match self.try_answer(stream, &request, now, responder) {
            Decision::WaitForMedia => hold_for_media(stream, request, responder),
            Decision::WaitForProbe => match responder.find_arrival_time(request.id) {
                Some(arrived_at) => self.retry_late_request(stream, request, arrived_at, responder),
                None => self.hold_for_probe(stream, request, responder),
            },
            Decision::Serve | Decision::Refuse(_) => {}
        }
    }

    /// Decides again about every request that waits for `track`, in the order of arrival.
    pub fn release_waiters(
        &mut self,
        stream: &mut StreamView,
        track: TrackId,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        let view = &mut stream.tracks[usize::from(track)];
        view.oldest_arrival = None;
        // With a margin, because a full list is searched for cancelled requests.
        let next_waiters = Vec::with_capacity(view.waiters.len() + view.waiters.len() / 4);
        let mut waiters = std::mem::replace(&mut view.waiters, next_waiters);
        // A playlist that is outdated when it leaves would put its viewer too far behind.
        if responder.had_backlog() {
            let is_playlist =
                |request: &TrackRequest| matches!(request.target, Target::Playlist { .. });
            let released = view.released.drain(..).filter(is_playlist);
            waiters.extend(released.filter(|request| responder.withdraw_document(request.id)));
        }
        for (index, request) in waiters.iter().enumerate() {
            if index % PREFETCH_BATCH_LENGTH == 0
                && let Some(batch) = waiters[index..].first_chunk::<PREFETCH_BATCH_LENGTH>()
            {
                responder.prefetch_requests(&batch.each_ref().map(|request| request.id));
            }
            let held_ms = (now - request.arrived_at).as_millis() as u32;
            let request = TrackRequest {
                held_ms,
                ..request.clone()
            };
            self.handle_request(stream, request, now, responder);
        }
        stream.tracks[usize::from(track)].released = waiters;
    }

    /// Lets the requests of a `stream` that has left the view wait for a probe, since it may only be unloaded.
    pub fn take_waiters(&mut self, stream: StreamView) {
        let waiters = stream.tracks.into_iter().flat_map(|track| track.waiters);
        (self.probe_waiters).extend(waiters.map(|request| (stream.listing.epoch, request)));
    }

    /// Decides again about every request that waits for a probe.
    pub fn release_probe_waiters(
        &mut self,
        view: &mut View,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        for waiter in std::mem::take(&mut self.probe_waiters) {
            self.retry_request(view, waiter, now, responder);
        }
    }

    /// Answers the playlist requests that wait for the turn of `connection`, until `deadline`.
    pub fn render_playlists(
        &mut self,
        view: &mut View,
        connection: u64,
        deadline: Instant,
        responder: &mut dyn Responder,
    ) {
        while let Some(waiter) = (self.turn_waiters).pop_request(connection, deadline, responder) {
            self.retry_request(view, waiter, responder.now(), responder);
        }
    }

    /// Refuses the requests that can be held no longer.
    pub fn handle_timeouts(
        &mut self,
        view: &mut View,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        self.loader.handle_timer();
        (self.turn_waiters).retain_requests(|(_, request)| responder.is_open(request.id));
        for stream in view.streams.values_mut() {
            for track in stream.listing.definition.track_ids() {
                let is_stale = stream
                    .get_decision_inputs(track, self.confirmation, now, now)
                    .get_hold_confirmation()
                    .is_stale(now);
                let view = &stream.tracks[usize::from(track)];
                if let Some(arrived_at) = view.oldest_arrival
                    && (is_stale || now >= arrived_at + stream.limits.hold_timeout)
                {
                    self.release_waiters(stream, track, now, responder);
                }
            }
        }
        self.release_probe_waiters(view, now, responder);
        self.media
            .handle_timeouts(self.confirmation.is_stale(now), now, responder);
        // A response can outlast the time for which its request keeps a stream loaded.
        for epoch in self.media.iter_growing_streams() {
            if let Some(stream) = view.streams.get(&epoch) {
                stream.report_demand(&self.relay, now);
            }
        }
    }

    fn retry_request(
        &mut self,
        view: &mut View,
        (epoch, request): (Epoch, TrackRequest),
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        match view.streams.get_mut(&epoch) {
            _ if !responder.is_open(request.id) => {}
            Some(stream) => self.handle_request(stream, request, now, responder),
            None if self.loader.has_stream(epoch) => {
                match (self.loader).request_stream(
                    epoch,
                    self.confirmation,
                    request.arrived_at,
                    now,
                ) {
                    Ok(()) => self.probe_waiters.push((epoch, request)),
                    Err(refusal) => self.refusals.send(refusal, request.id, responder),
                }
            }
            None => self.refusals.send(Refusal::NotFound, request.id, responder),
        }
    }

    /// Sends the response, now or in the turn of its connection, unless the returned decision is to wait.
    fn try_answer(
        &mut self,
        stream: &mut StreamView,
        request: &TrackRequest,
        now: Instant,
        responder: &mut dyn Responder,
    ) -> Decision {
        let &TrackRequest {
            id,
            arrived_at,
            track,
            target,
            ..
        } = request;
        if usize::from(track) >= stream.listing.tracks.len() {
            self.refusals.send(Refusal::NotFound, id, responder);
            return Decision::Refuse(Refusal::NotFound);
        }
        let inputs = stream.get_decision_inputs(track, self.confirmation, arrived_at, now);
        let decision = match target {
            Target::Playlist { .. } if stream.is_superseded => Decision::Refuse(Refusal::NotFound),
            Target::Playlist {
                playlist,
                needs_barrier,
                ..
            } if stream.listing.has_playlist_ended(track, playlist.span) => {
                let extent = stream.listing.find_extent(track, playlist);
                let is_last_reload = playlist.next_position.is_some()
                    && extent.is_some_and(|extent| extent.has_end_tag);
                inputs.decide_ended_playlist(is_last_reload, needs_barrier)
            }
            Target::Playlist {
                directive: None,
                needs_barrier,
                ..
            } if stream.listing.definition.is_text(track) && stream.has_paused(now) => {
                inputs.decide_paused_text(needs_barrier)
            }
            Target::Playlist {
                directive,
                needs_barrier,
                ..
            } => inputs.decide_playlist(directive, needs_barrier),
            // Shaka loads no substitute while its request for the last hint is held.
            Target::Media {
                name:
                    MediaName {
                        file: MediaFile::Part(index),
                        ..
                    },
                ..
            } if index >= inputs.progress.committed_part_end
                && stream.listing.tracks[usize::from(track)].is_substituted() =>
            {
                inputs.refuse_after_barrier(Refusal::DeadTrack)
            }
            Target::Media {
                name,
                holds_while_stale,
                ..
            } => match name.check_incarnation(&stream.listing.incarnations[usize::from(track)]) {
                NameStatus::Valid if holds_while_stale => inputs.decide_held_media(name.file),
                NameStatus::Valid => inputs.decide_media(name.file),
                NameStatus::Cancelled if !stream.is_superseded => {
                    Decision::Refuse(Refusal::CancelledName)
                }
                _ => inputs.refuse_after_barrier(Refusal::NotFound),
            },
        };
        if decision == Decision::Serve
            && let Target::Playlist {
                directive,
                needs_barrier,
                ..
            } = target
            && (directive.is_none() || (needs_barrier && request.held_ms == 0))
        {
            responder.expedite_response(id);
            // A player starts at a fixed distance from the end of its first playlist.
            responder.set_extra_reserve(id, stream.get_listing_age(track, now));
        }
        let decision = match target {
            _ if decision != Decision::Serve => decision,
            // The limits have risen while the request was held, or a recovery has lost their rise.
            Target::Playlist {
                playlist, limits, ..
            } if limits != stream.listing.raised_limits => {
                let token = request.query_token.as_ref();
                let query = token.map_or_else(String::new, |token| format!("token={token}"));
                redirect_playlist(stream, playlist.span, &query, id, responder);
                Decision::Serve
            }
            Target::Playlist {
                playlist,
                encoding,
                directive,
                ..
            } => match stream.get_playlist(
                track,
                playlist,
                encoding,
                directive.is_some(),
                self.has_turn,
            ) {
                Ok(response) => {
                    response.send(id, responder);
                    Decision::Serve
                }
                Err(PlaylistError::NeedsTurn) => {
                    let waiter = (stream.listing.epoch, request.clone());
                    self.turn_waiters.push_request(id, waiter, responder);
                    Decision::Serve
                }
                Err(PlaylistError::NotListed) => {
                    self.loader.request_history(stream.listing.epoch, track);
                    stream
                        .get_decision_inputs(track, self.confirmation, arrived_at, now)
                        .wait_for_media()
                }
            },
            Target::Media { name, range, .. } => match self
                .media
                .serve_file(stream, request, name, range, responder)
            {
                Ok(()) => Decision::Serve,
                Err(MediaError::Gone) => Decision::Refuse(Refusal::NotFound),
                Err(MediaError::Cancelled) => Decision::Refuse(Refusal::CancelledName),
                Err(MediaError::Unknown) => inputs.refuse_after_barrier(Refusal::NotFound),
                Err(MediaError::NotLoaded | MediaError::Backlogged)
                    if now < request.get_due_time() + MEDIA_START_TIMEOUT =>
                {
                    self.loader.request_history(stream.listing.epoch, track);
                    Decision::WaitForProbe
                }
                Err(MediaError::NotLoaded | MediaError::Backlogged) => {
                    Decision::Refuse(Refusal::UpstreamUnavailable)
                }
            },
        };
        if let Decision::Refuse(refusal) = decision {
            self.refusals.send(refusal, id, responder);
        }
        decision
    }

    /// Handles a request that needs a probe, but was already waiting at `arrived_at`. A probe since then is
    /// enough for a playlist, which saves its connection a second turn.
    fn retry_late_request(
        &mut self,
        stream: &mut StreamView,
        mut request: TrackRequest,
        arrived_at: Instant,
        responder: &mut dyn Responder,
    ) {
        let now = responder.now();
        let inputs = stream.get_decision_inputs(request.track, self.confirmation, arrived_at, now);
        if let Target::Playlist { directive, .. } = request.target
            && inputs.decide_playlist(directive, true) == Decision::Serve
        {
            request.arrived_at = arrived_at;
            match self.try_answer(stream, &request, now, responder) {
                Decision::WaitForMedia => return hold_for_media(stream, request, responder),
                Decision::WaitForProbe => {}
                Decision::Serve | Decision::Refuse(_) => return,
            }
        }
        request.may_request_probe = true;
        self.hold_for_probe(stream, request, responder);
    }

    fn hold_for_probe(
        &mut self,
        stream: &StreamView,
        mut request: TrackRequest,
        responder: &dyn Responder,
    ) {
        // One probe is enough: if it fails, the periodic ones follow.
        if std::mem::take(&mut request.may_request_probe) {
            self.relay.request_probe();
        }
        let waiter = (stream.listing.epoch, request);
        push_waiter(&mut self.probe_waiters, waiter, |(_, request)| {
            responder.is_open(request.id)
        });
    }
}

/// Appends `waiter`. Cancelled waiters are removed before the list grows, so its size stays
/// proportional to the number of open requests, at a constant amortized cost.
pub fn push_waiter<T>(waiters: &mut Vec<T>, waiter: T, is_open: impl FnMut(&T) -> bool) {
    if waiters.len() == waiters.capacity() {
        waiters.retain(is_open);
        waiters.reserve(waiters.len());
    }
    waiters.push(waiter);
}

/// Sends the request `id` to the current name of the playlist `span`, with `query` unless that is no
/// valid header value.
#[cold]
pub fn redirect_playlist(
    stream: &StreamView,
    span: Span,
    query: &str,
    id: RequestId,
    responder: &mut dyn Responder,
) {
    let name = stream.listing.format_playlist_name(span);
    let location = (!query.is_empty())
        .then(|| HeaderValue::try_from(format!("{name}?{query}")).ok())
        .flatten()
        .unwrap_or_else(|| HeaderValue::try_from(name.to_string()).expect("the name is ASCII"));
    Response::create_redirect(location).send(id, responder);
}

fn hold_for_media(stream: &mut StreamView, request: TrackRequest, responder: &dyn Responder) {
    let track = &mut stream.tracks[usize::from(request.track)];
    track.oldest_arrival = Some(
        track
            .oldest_arrival
            .unwrap_or(request.arrived_at)
            .min(request.arrived_at),
    );
    push_waiter(&mut track.waiters, request, |request| {
        responder.is_open(request.id)
    });
}
