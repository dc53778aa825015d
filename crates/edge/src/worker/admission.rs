//! Decides which requests an edge without room refuses. The HTTP server decides whether there is room.

use livetier_http::{Applicant, Request, Responder};
use livetier_manifest::TrackFile;

use super::{
    Connection, Worker,
    documents::{is_dash_reload, is_steered},
};
use crate::{
    refusal::Refusal,
    route::{DocumentKind, Resource, Route, find_parameter},
};

/// One viewer can start this many sessions on a connection, by reloading its page or changing streams.
/// A connection with more is a proxy's, and each further one is a new viewer.
const MAX_VIEWER_SESSIONS: u32 = 16;

impl Worker {
    /// Returns whether the connection is admitted. If not, the request may still be served.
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
            Resource::Document(_) if is_steered(request.query) => return Ok(false),
            Resource::Document(DocumentKind::Dash) if is_dash_reload(request) => {
                Applicant::Resuming
            }
            Resource::Document(_) => Applicant::New,
        };
        let was_admitted = responder.get_seniority(request.id).is_some();
        let is_admitted =
            was_admitted || self.admit_connection(connection, request, route, applicant, responder);
        let Resource::Track { file, .. } = route.resource else {
            let is_new_session = applicant == Applicant::New;
            connection.session_count =
                (connection.session_count).saturating_add((is_new_session && is_admitted).into());
            let is_proxied = is_new_session && connection.session_count > MAX_VIEWER_SESSIONS;
            return match is_admitted && !(is_proxied && responder.get_load().is_full) {
                true => Ok(true),
                false => Err(Refusal::Overloaded),
            };
        };
        self.count_viewer(connection, request, route, is_admitted);
        // A playlist may have named any published media, so that is never refused.
        match file {
            TrackFile::Playlist(_) if !is_admitted => Err(Refusal::Overloaded),
            _ => Ok(is_admitted),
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
        if let Some(membership) = connection.membership.take() {
            sessions.remove_connection(membership, true);
        }
        let key = sessions.compute_key(connection.client, request, route);
        let applicant = (sessions.find_seniority(key)).map_or(applicant, Applicant::Sibling);
        let seniority = responder.admit_connection(request.id, applicant);
        connection.membership = seniority.map(|seniority| sessions.add_connection(key, seniority));
        seniority.is_some()
    }

    #[inline]
    fn count_viewer(
        &mut self,
        connection: &mut Connection,
        request: &Request,
        route: &Route,
        is_admitted: bool,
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
            || self.view.get_target_duration(route),
            self.timer_fired_at,
        );
    }
}
