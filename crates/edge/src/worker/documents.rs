//! The documents that are rendered for each request: multivariant playlists, DASH manifests and
//! steering manifests.

use livetier_http::Request;
use livetier_manifest::{
    DashOptions, Date, Delivery, Encoding, Span, StreamListing, render_dash_manifest,
    render_multivariant_playlist,
};

use crate::{
    heads::{Caching, PLAYLIST_TYPE, Response},
    route::{DocumentKind, find_parameter},
    steering::{Assignment, Directory, UrlContext},
};

/// The path of the time source of DASH players.
pub const TIME_PATH: &str = "/time";

pub struct DocumentRequest<'a> {
    pub stream: &'a StreamListing,
    pub directory: &'a Directory,
    pub request: &'a Request<'a>,
    pub is_tls: bool,
    /// The verified token of a protected stream.
    pub token: Option<&'a str>,
}

impl DocumentRequest<'_> {
    /// Returns `None` if the stream has no such document. These documents are not compressed:
    /// they are small, and compression would cost more than the rest of the request.
    pub fn create_response(&self, kind: DocumentKind) -> Option<Response> {
        let stream_path = match self.token {
            Some(token) => format!("/t/{token}/live/{}/", self.stream.name),
            None => format!("/live/{}/", self.stream.name),
        };
        let create_context = |span| UrlContext {
            stream_path: &stream_path,
            is_tls: self.is_tls,
            span,
        };
        let (content_type, text) = match kind {
            DocumentKind::Multivariant(span) => {
                let delivery =
                    self.select_delivery(self.assign_pathways().as_ref(), create_context(span));
                (
                    PLAYLIST_TYPE,
                    render_multivariant_playlist(self.stream, span, &delivery),
                )
            }
            DocumentKind::Dash => (
                "application/dash+xml",
                self.render_dash(create_context(Span::Dvr))?,
            ),
            DocumentKind::Steering => {
                let is_dvr = find_parameter(self.request.query, "span") == Some("dvr");
                let span = if is_dvr { Span::Dvr } else { Span::Live };
                let mut assignment = self.restore_assignment();
                assignment.probed_host = self.directory.select_probed_host(rand::random());
                let manifest = assignment.to_manifest(create_context(span));
                ("application/json", manifest.render_json(self.stream, span))
            }
        };
        Some(create_text_response(text, content_type))
    }

    fn assign_pathways(&self) -> Option<Assignment<'_>> {
        is_steered(self.request.query).then(|| self.restore_assignment())
    }

    fn restore_assignment(&self) -> Assignment<'_> {
        Assignment::revise(self.directory, self.request.query, rand::random())
            .unwrap_or_else(|| Assignment::create(self.directory, rand::random()))
    }

    fn select_delivery(&self, assignment: Option<&Assignment>, context: UrlContext) -> Delivery {
        let needs_token_prefix =
            self.token.is_some() && !self.request.path.starts_with(context.stream_path);
        match assignment {
            Some(assignment) => assignment.to_delivery(context),
            None if needs_token_prefix => Delivery::Direct {
                base_url: context.stream_path.to_owned(),
            },
            None => Delivery::Direct {
                base_url: String::new(),
            },
        }
    }

    fn render_dash(&self, context: UrlContext) -> Option<String> {
        let assignment = self.assign_pathways();
        let delivery = self.select_delivery(assignment.as_ref(), context);
        let reload_url = match (&delivery, assignment) {
            (Delivery::Steered { pathways, .. }, Some(assignment)) => {
                let (base_url, query) = (
                    &pathways.first()?.base_url,
                    assignment.to_query(context.span),
                );
                format!("{base_url}manifest.mpd?reload=true&steering=true&{query}")
            }
            _ => format!("{}manifest.mpd?reload=true", context.stream_path),
        };
        let is_reload = find_parameter(self.request.query, "reload").is_some();
        // dash.js resolves a relative time source against the page, not against the manifest.
        let scheme = if self.is_tls { "https" } else { "http" };
        let time_url = format!("{scheme}://{}{TIME_PATH}", self.request.authority);
        render_dash_manifest(
            self.stream,
            DashOptions {
                delivery: &delivery,
                time_url: &time_url,
                reload_url: &reload_url,
                is_reload,
            },
        )
    }
}

/// Whether the `query` of a multivariant playlist or a DASH manifest asks for content steering.
pub fn is_steered(query: &str) -> bool {
    find_parameter(query, "steering")
        .is_some_and(|value| value.eq_ignore_ascii_case("true") || value == "1")
}

/// Creates the answer of the time source.
pub fn create_time_response() -> Response {
    create_text_response(
        Date(jiff::Timestamp::now().as_microsecond()).to_string(),
        "text/plain",
    )
}

fn create_text_response(text: String, content_type: &'static str) -> Response {
    Response::from_document(
        &text.into(),
        content_type,
        Encoding::Identity,
        Caching::Never,
    )
}
