//! Decides which requests an edge without room refuses. The HTTP server decides whether there is room.

use livetier_http::{Applicant, Request, Responder};
use livetier_manifest::TrackFile;

use super::{
    Connection, Worker,
    documents::{is_dash_reload, is_steered},
    metering::Meter,
};
use crate::{
    audience::Usage,
    refusal::Refusal,
    route::{DocumentKind, Resource, Route, find_parameter},
    sessions::Membership,
};

/// One viewer can start this many sessions on a connection, by reloading its page or changing streams.
/// A connection with more is a proxy's, and each further one is a new viewer.
const MAX_VIEWER_SESSIONS: u32 = 16;

impl Connection {
    /// Counts a new viewer. Returns whether it is behind a proxy, and the thread has no room for it.
    fn exceeds_session_limit(&mut self, responder: &dyn Responder) -> bool {
        self.session_count = self.session_count.saturating_add(1);
        self.session_count > MAX_VIEWER_SESSIONS && responder.get_load().is_full
    }
}

impl Worker {
    /// Returns whether the viewer is admitted or was shed. If not, only published media is served.
    ///
    /// A viewer that was shed has had one refusal from the server, which moves a player that has another
    /// edge. One that stays gets its playlists, because a second refusal would end the playback of
    /// stock hls.js and Shaka for good.
    #[inline]
    pub(super) fn admit_request(
        &mut self,
        connection: &mut Connection,
        request: &Request,
        route: &Route,
        responder: &mut dyn Responder,
    ) -> Result<bool, Refusal> {
        let applicant = match route.resource {
            // The first request of a viewer that comes from another edge, or that was shed.
            Resource::Track { .. } => Applicant::Resuming,
            Resource::Document(DocumentKind::Time) => return Ok(false),
            // These are always served, because they send the viewer to an edge that has room.
            Resource::Document(DocumentKind::Steering) => return Ok(false),
            Resource::Document(_) if is_steered(request.query) => {
                // The viewer's next request looks like that of one who resumes, and would use up their margin.
                let has_no_room = !is_dash_reload(request)
                    && !self.environment.has_spare_edge
                    && responder.get_load().is_full;
                return if has_no_room {
                    Err(Refusal::Overloaded)
                } else {
                    Ok(false)
                };
            }
            Resource::Document(DocumentKind::Dash) if is_dash_reload(request) => {
                Applicant::Resuming
            }
            Resource::Document(_) => Applicant::New,
        };
        let is_admitted = responder.get_seniority(request.id).is_some()
            || self.admit_connection(connection, request, route, applicant, responder);
        let is_served =
            is_admitted || responder.was_shed(request.id) || connection.membership.is_some();
        let is_refused = match route.resource {
            Resource::Track { file, .. } => {
                self.count_viewer(connection, request, route, is_admitted, responder);
                // A playlist may have named any published media.
                matches!(file, TrackFile::Playlist(_)) && !is_served
            }
            Resource::Document(_) if applicant == Applicant::Resuming => !is_served,
            Resource::Document(_) => !is_admitted || connection.exceeds_session_limit(responder),
        };
        match is_refused {
            true => Err(Refusal::Overloaded),
            false => Ok(is_served),
        }
    }

    /// All connections of an HTTP/1.1 viewer get the seniority of its first.
    fn admit_connection(
        &self,
        connection: &mut Connection,
        request: &Request,
        route: &Route,
        applicant: Applicant,
        responder: &mut dyn Responder,
    ) -> bool {
        if !connection.is_http1 {
            return responder.admit_connection(request.id, applicant).is_some();
        }
        let sessions = &self.shared.sessions;
        if connection.membership.is_none() {
            let key = sessions.compute_key(connection.client, request, route);
            connection.membership = sessions.find_session(key);
        }
        let known_seniority =
            (connection.membership.as_mut()).and_then(Membership::record_no_admission);
        let applicant = known_seniority.map_or(applicant, Applicant::Sibling);
        let seniority = responder.admit_connection(request.id, applicant);
        if let Some(seniority) = seniority {
            let membership = connection.membership.get_or_insert_with(|| {
                sessions.add_connection(sessions.compute_key(connection.client, request, route))
            });
            membership.record_admission(seniority);
        }
        seniority.is_some()
    }

    #[inline]
    fn count_viewer(
        &mut self,
        connection: &mut Connection,
        request: &Request,
        route: &Route,
        is_admitted: bool,
        responder: &dyn Responder,
    ) {
        let (audience, activity) = (&self.shared.audience, &mut connection.activity);
        if !is_admitted {
            return (self.active_connections).remove_connection(audience, std::mem::take(activity));
        }
        if !activity.is_low_latency && route.is_media_playlist() {
            activity.is_low_latency = find_parameter(request.query, "_HLS_part").is_some();
        }
        let compute_key = || (self.shared.sessions).compute_key(connection.client, request, route);
        self.active_connections.record_request(
            audience,
            activity,
            request.id.connection,
            || connection.is_http1.then(compute_key),
            || {
                let stream_name = connection.meter.as_ref().map(Meter::get_stream_name);
                Usage {
                    stream_name: stream_name.cloned(),
                    target_duration: self.view.get_target_duration(route),
                    viewer_count: responder.count_clients(request.id) as u32,
                }
            },
            self.timer_fired_at,
        );
    }
}
