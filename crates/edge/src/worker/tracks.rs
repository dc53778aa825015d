//! Answers, holds and releases the requests for playlists and media: the hot path.

use std::time::Instant;

use livetier_http::{RequestId, Responder};
use livetier_manifest::{Encoding, MediaFile, PlaylistVariant};
use livetier_relay::Relay;
use livetier_timeline::{Epoch, TrackId};

use super::{
    media::{MediaError, MediaStore},
    refusals::Refusals,
    view::{StreamView, View},
};
use crate::{
    range::ByteRange,
    refusal::Refusal,
    rules::{Confirmation, Decision, Directive, MEDIA_START_TIMEOUT},
};

/// A parsed request for a file of a track.
#[derive(Clone, Copy, Debug)]
pub struct TrackRequest {
    pub id: RequestId,
    pub arrived_at: Instant,
    pub track: TrackId,
    pub target: Target,
}

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Playlist {
        variant: PlaylistVariant,
        encoding: Encoding,
        directive: Option<Directive>,
        needs_barrier: bool,
    },
    Media {
        file: MediaFile,
        range: Option<ByteRange>,
    },
}

/// Carries out the decisions of [`crate::rules`].
pub struct TrackService {
    pub confirmation: Confirmation,
    pub media: MediaStore,
    relay: Relay,
    refusals: Refusals,
    probe_waiters: Vec<(Epoch, TrackRequest)>,
}

impl TrackService {
    pub fn new(relay: Relay, media: MediaStore, refusals: Refusals, now: Instant) -> Self {
        let confirmation = Confirmation {
            probe_sent_at: None,
            running_since: now,
        };
        Self {
            confirmation,
            media,
            relay,
            refusals,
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
            Decision::WaitForProbe => self.hold_for_probe(stream, request, responder),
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
        let mut waiters = std::mem::take(&mut stream.tracks[usize::from(track)].waiters);
        waiters.retain(|request| {
            let decision = self.try_answer(stream, request, now, responder);
            if decision == Decision::WaitForProbe {
                self.hold_for_probe(stream, *request, responder);
            }
            decision == Decision::WaitForMedia
        });
        let view = &mut stream.tracks[usize::from(track)];
        view.oldest_arrival = waiters.iter().map(|request| request.arrived_at).min();
        view.waiters = waiters;
    }

    /// Decides again about every request that waits for a probe.
    pub fn release_probe_waiters(
        &mut self,
        view: &mut View,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        let mut waiters = std::mem::take(&mut self.probe_waiters);
        waiters.retain(|(epoch, request)| {
            let Some(stream) = view.streams.get_mut(epoch) else {
                self.refusals.send(Refusal::NotFound, request.id, responder);
                return false;
            };
            let decision = self.try_answer(stream, request, now, responder);
            if decision == Decision::WaitForMedia {
                hold_for_media(stream, *request, responder);
            }
            decision == Decision::WaitForProbe
        });
        self.probe_waiters = waiters;
    }

    /// Refuses the requests that can be held no longer.
    pub fn handle_timeouts(
        &mut self,
        view: &mut View,
        now: Instant,
        responder: &mut dyn Responder,
    ) {
        for stream in view.streams.values_mut() {
            for track in stream.listing.definition.track_ids() {
                let Some(arrived_at) = stream.tracks[usize::from(track)].oldest_arrival else {
                    continue;
                };
                let listing = stream
                    .get_situation(track, self.confirmation, arrived_at, now)
                    .listing;
                if listing.is_stale(now) || now >= arrived_at + stream.limits.hold_timeout {
                    self.release_waiters(stream, track, now, responder);
                }
            }
        }
        self.release_probe_waiters(view, now, responder);
        self.media
            .handle_timeouts(self.confirmation.is_stale(now), now, responder);
    }

    /// Sends the response unless the returned decision is to wait.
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
        } = request;
        let situation = stream.get_situation(track, self.confirmation, arrived_at, now);
        let decision = match target {
            Target::Playlist {
                directive,
                needs_barrier,
                ..
            } => situation.decide_playlist(directive, needs_barrier),
            Target::Media { file, .. } => situation.decide_media(file),
        };
        let decision = match target {
            _ if decision != Decision::Serve => decision,
            Target::Playlist {
                variant,
                encoding,
                directive,
                ..
            } => match stream.get_playlist(track, variant, encoding, directive.is_some()) {
                Some(response) => {
                    response.send(id, responder);
                    Decision::Serve
                }
                None => stream
                    .get_situation(track, self.confirmation, arrived_at, now)
                    .wait_for_media(),
            },
            Target::Media { file, range } => match self
                .media
                .serve_file(stream, request, file, range, responder)
            {
                Ok(()) => Decision::Serve,
                Err(MediaError::Gone) => Decision::Refuse(Refusal::NotFound),
                Err(MediaError::Unknown) => situation.refuse_after_barrier(Refusal::NotFound),
                Err(MediaError::Busy) if now < arrived_at + MEDIA_START_TIMEOUT => {
                    Decision::WaitForProbe
                }
                Err(MediaError::Busy) => Decision::Refuse(Refusal::UpstreamUnavailable),
            },
        };
        if let Decision::Refuse(refusal) = decision {
            self.refusals.send(refusal, id, responder);
        }
        decision
    }

    fn hold_for_probe(
        &mut self,
        stream: &StreamView,
        request: TrackRequest,
        responder: &dyn Responder,
    ) {
        self.relay.request_probe();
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
