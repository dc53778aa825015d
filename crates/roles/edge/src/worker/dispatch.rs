//! Finds the stream of an admitted request. A request for a stream or a track that this edge does
//! not know waits for the read barrier, because it may have been created a moment ago.

use std::{rc::Rc, time::Instant};

use livetier_http::{Request, Responder};
use livetier_manifest::{Encoding, MediaFile, MediaName, PlaylistRequest, RaisedLimits, TrackFile};
use livetier_timeline::TrackId;

use super::{
    Worker,
    deferred::Hold,
    documents::{DocumentRequest, is_dash_reload},
    tracks::{Target, TrackRequest, redirect_playlist},
    view::StreamView,
};
use crate::{
    range::ByteRange,
    refusal::Refusal,
    route::{DocumentKind, PlaylistQuery, Resource, Route, find_parameter, holds_while_stale},
    rules::{Confirmation, Directive},
    steering::awaits_host,
    token::MAX_TOKEN_LENGTH,
};

/// What a request's connection and arrival add to it.
#[derive(Clone, Copy, Debug)]
pub struct RequestContext {
    pub arrived_at: Instant,
    pub is_tls: bool,
    /// The viewer may come from another edge, so even a blocking reload needs the read barrier.
    pub is_first_reload: bool,
    /// See [`Worker::admit_request`].
    pub is_served: bool,
    /// The thread's utilization exceeds [`super::BUSY_UTILIZATION`].
    pub is_thread_busy: bool,
    /// It exceeds [`super::SATURATED_UTILIZATION`].
    pub is_thread_saturated: bool,
}

/// What a request that is not answered waits for.
#[derive(Clone, Copy)]
pub enum Wait {
    Probe,
    Change(Hold),
    Turn,
}

type Dispatch = Result<Option<Wait>, Refusal>;

impl Worker {
    /// Returns `None` if the request is answered, or held by [`super::TrackService`].
    #[inline]
    pub(super) fn dispatch_request(
        &mut self,
        request: &Request,
        route: &Route,
        context: RequestContext,
        now: Instant,
        responder: &mut dyn Responder,
    ) -> Option<Wait> {
        let result = match route.resource {
            Resource::Track {
                epoch,
                track_name,
                file,
                limits,
            } => match self.view.streams.get_mut(&epoch) {
                // The token was checked against the name, so the name must be that of the epoch.
                Some(stream) if *stream.listing.name != *route.stream_name => {
                    Err(Refusal::NotFound)
                }
                Some(stream)
                    if let TrackFile::Playlist(span) = file
                        && limits < stream.listing.raised_limits =>
                {
                    redirect_playlist(stream, span, request.query, request.id, responder);
                    Ok(None)
                }
                Some(stream) if let Some(track) = stream.find_track(track_name) => {
                    parse_track_request(stream, track, (file, limits), request, context).map(
                        |request| {
                            stream.report_demand(&self.shared.relay, now);
                            if is_behind(stream, track, file) {
                                responder.expect_request(request.id);
                            }
                            self.tracks.handle_request(stream, request, now, responder);
                            None
                        },
                    )
                }
                Some(stream) => {
                    let deadline = context.arrived_at + stream.limits.hold_timeout;
                    limit_hold(self.refuse_after_barrier(context, now), deadline, now)
                }
                None => self.wait_for_stream(route, context, now),
            },
            Resource::Document(kind) => {
                self.serve_document(kind, request, route, context, responder)
            }
        };
        result.unwrap_or_else(|refusal| {
            self.refusals.send(refusal, request.id, responder);
            None
        })
    }

    fn serve_document(
        &self,
        kind: DocumentKind,
        request: &Request,
        route: &Route,
        context: RequestContext,
        responder: &mut dyn Responder,
    ) -> Dispatch {
        let now = responder.now();
        let Some(stream) = self.view.find_stream(route.stream_name) else {
            return self.wait_for_stream(route, context, now);
        };
        stream.report_demand(&self.shared.relay, now);
        let timeline = self.tracks.confirmation;
        // These are rendered from the listings, so that of every track must be current.
        let (listing_confirmation, hold_confirmation) = match kind {
            DocumentKind::Dash | DocumentKind::Multivariant(_) => (
                stream.find_oldest_confirmation(timeline, now, |inputs| inputs.listing),
                stream.find_hold_confirmation(timeline, now),
            ),
            _ => (timeline, timeline),
        };
        // Even the name of an ended stream may belong to a new stream by now.
        let is_current =
            listing_confirmation.is_after(context.arrived_at) && !hold_confirmation.is_stale(now);
        let deadline = context.arrived_at + stream.limits.hold_timeout;
        // An edge without a path still steers, and so sends its viewers away.
        let must_wait = match kind {
            DocumentKind::Steering => awaits_host(&self.environment.directory, request.query),
            _ => !is_current,
        };
        if must_wait {
            if holds_while_stale(request.query) && !timeline.is_closing && now < deadline {
                return Ok(Some(Wait::Probe));
            }
            return limit_hold(
                wait_for_probe(hold_confirmation, context, now),
                deadline,
                now,
            );
        }
        let document = DocumentRequest {
            stream: &stream.listing,
            clock_us: stream.read_stream_clock_us(is_dash_reload(request), now),
            hold_duration: now - context.arrived_at,
            directory: &self.environment.directory,
            request,
            is_tls: context.is_tls,
            token: route
                .find_token(request.query)
                .filter(|_| stream.is_protected),
        };
        if !self.tracks.has_turn && document.needs_turn(kind) {
            return Ok(Some(Wait::Turn));
        }
        if let Some(response) = document.create_response(kind)? {
            response.send(request.id, responder);
            return Ok(None);
        }
        let dash_deadline = context.arrived_at + document.get_dash_timeout();
        let hold = Hold {
            epoch: stream.listing.epoch,
            listing_count: stream.listing_count,
            deadline: match now < dash_deadline {
                true => dash_deadline.min(deadline),
                false => deadline,
            },
        };
        limit_hold(Ok(Some(Wait::Change(hold))), deadline, now)
    }

    /// Handles a request for a stream that is not in the view.
    fn wait_for_stream(&self, route: &Route, context: RequestContext, now: Instant) -> Dispatch {
        let loader = &self.tracks.loader;
        let Some((epoch, _)) = loader.find_stream(route) else {
            return self.refuse_after_barrier(context, now);
        };
        loader.request_stream(epoch, self.tracks.confirmation, context.arrived_at, now)?;
        Ok(Some(Wait::Probe))
    }

    fn refuse_after_barrier(&self, context: RequestContext, now: Instant) -> Dispatch {
        if self.tracks.confirmation.is_after(context.arrived_at) {
            return Err(Refusal::NotFound);
        }
        wait_for_probe(self.tracks.confirmation, context, now)
    }
}

/// Whether `file` is a part whose successor is published.
#[inline]
fn is_behind(stream: &StreamView, track: TrackId, file: TrackFile) -> bool {
    matches!(file, TrackFile::Media(MediaName { file: MediaFile::Part(index), .. })
        if stream.has_published(track, MediaFile::Part(index.saturating_add(1))))
}

fn wait_for_probe(confirmation: Confirmation, context: RequestContext, now: Instant) -> Dispatch {
    if confirmation.has_timed_out(context.arrived_at, now) {
        return Err(Refusal::Stale);
    }
    Ok(Some(Wait::Probe))
}

fn limit_hold(dispatch: Dispatch, deadline: Instant, now: Instant) -> Dispatch {
    match dispatch {
        Ok(Some(_)) if now >= deadline => Err(Refusal::HoldTimeout),
        other => other,
    }
}

#[inline]
fn parse_track_request(
    stream: &StreamView,
    track: TrackId,
    (file, limits): (TrackFile, Option<RaisedLimits>),
    request: &Request,
    context: RequestContext,
) -> Result<TrackRequest, Refusal> {
    let target = match file {
        TrackFile::Media(name) if !context.is_served && !stream.has_published(track, name.file) => {
            return Err(Refusal::Overloaded);
        }
        TrackFile::Media(name) => Target::Media {
            name,
            range: request.range.and_then(ByteRange::parse),
            holds_while_stale: holds_while_stale(request.query),
        },
        TrackFile::Playlist(span) => {
            let PlaylistQuery {
                directive,
                is_delta,
            } = PlaylistQuery::parse(request.query);
            let next_position = directive.ok().flatten().map(Directive::to_position);
            let skip_end_msn = match is_delta {
                true => stream.find_skip_end(track, context.arrived_at),
                false => 0,
            };
            let directive = if stream.listing.has_playlist_ended(track, span) {
                None
            } else {
                directive?
            };
            Target::Playlist {
                playlist: PlaylistRequest {
                    span,
                    skip_end_msn,
                    next_position,
                },
                encoding: match (request.accepts_gzip, request.accepts_brotli) {
                    (true, true) => Encoding::Brotli,
                    (true, false) => Encoding::Gzip,
                    (false, _) => Encoding::Identity,
                },
                limits,
                directive,
                needs_barrier: directive.is_none()
                    || context.is_first_reload
                    || limits != stream.listing.raised_limits,
            }
        }
    };
    let is_plain_reload = matches!(
        target,
        Target::Playlist {
            directive: None,
            ..
        }
    );
    let is_periodic_reload = is_plain_reload && !context.is_first_reload;
    Ok(TrackRequest {
        id: request.id,
        arrived_at: context.arrived_at,
        track,
        target,
        may_request_probe: !(context.is_thread_saturated
            || (is_periodic_reload && context.is_thread_busy)),
        held_ms: 0,
        query_token: match target {
            Target::Playlist { .. } if stream.is_protected => {
                find_parameter(request.query, "token")
                    .filter(|token| token.len() <= MAX_TOKEN_LENGTH)
                    .map(Rc::from)
            }
            _ => None,
        },
    })
}
