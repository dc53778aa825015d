//! The documents that are rendered for each request: multivariant playlists, DASH manifests and
//! steering manifests.

use std::time::Duration;

use livetier_http::{Request, UserAgent};
use livetier_manifest::{
    Clip, ClipError, DASH_DURATION_PARAMETER, DashOptions, Date, Delivery, Document,
    DurationRequest, Encoding, Span, StreamListing, get_dash_version, needs_several_periods,
    parse_identifier, render_dash_manifest, render_multivariant_playlist,
};

use crate::{
    heads::{Caching, PLAYLIST_TYPE, Response},
    refusal::Refusal,
    route::{DASH_RELOAD_PREFIX, DocumentKind, Entry, find_parameter},
    steering::{Assignment, Directory, UrlContext, parse_span, select_probe_url},
    time_range::parse_time_range,
};

/// The path of the edge's own clock.
pub const TIME_PATH: &str = "/time";

#[derive(Clone, Copy)]
pub struct DocumentRequest<'a> {
    pub stream: &'a StreamListing,
    /// The DASH presentation time of the live edge. `None` while the stream lists no part.
    pub clock_us: Option<i64>,
    /// The time since the request's arrival.
    pub hold_duration: Duration,
    pub directory: &'a Directory,
    pub request: &'a Request<'a>,
    pub is_tls: bool,
    /// The verified token of a protected stream.
    pub token: Option<&'a str>,
}

impl DocumentRequest<'_> {
    /// Whether [`Self::create_response`] would search the window for a time, or render a DASH manifest.
    pub fn needs_turn(&self, kind: DocumentKind) -> bool {
        let has_time_range = || matches!(parse_time_range(self.request.query), Ok(Some(_)));
        match (kind, parse_span(get_parameters(self.request))) {
            (DocumentKind::Time | DocumentKind::Steering, _) => false,
            (DocumentKind::Multivariant(_), _) => has_time_range(),
            (DocumentKind::Dash, Span::Clip(clip)) => !self.should_hold_dash(Some(clip)),
            (DocumentKind::Dash, _) => has_time_range() || !self.should_hold_dash(None),
        }
    }

    /// Returns the longest duration of a segment. See [`Self::should_hold_dash`].
    pub fn get_dash_timeout(&self) -> Duration {
        Duration::from_micros(self.stream.definition.max_segment_duration_us())
    }

    /// Returns `None` if the request has to wait for the stream to change.
    pub fn create_response(&self, kind: DocumentKind) -> Result<Option<Response>, Refusal> {
        if kind == DocumentKind::Dash && self.stream.definition.segment_duration_us.is_none() {
            return Err(Refusal::NotFound);
        }
        let clip = match (kind, parse_span(get_parameters(self.request))) {
            (DocumentKind::Time, _) => None,
            (DocumentKind::Dash | DocumentKind::Steering, Span::Clip(clip)) => Some(clip),
            (DocumentKind::Steering, _) => None,
            _ => match parse_time_range(self.request.query)?
                .map(|range| self.stream.resolve_clip(range))
                .transpose()
            {
                Ok(clip) => clip,
                Err(ClipError::Pending) => return Ok(None),
                Err(ClipError::NoMedia) => return Err(Refusal::OutsideWindow),
            },
        };
        match clip {
            _ if kind == DocumentKind::Dash && self.should_hold_dash(clip) => Ok(None),
            Some(clip) if kind == DocumentKind::Dash => {
                let stream = &self.stream.get_clip_listing(clip);
                DocumentRequest { stream, ..*self }.render_response(kind, Some(clip))
            }
            _ => self.render_response(kind, clip),
        }
    }

    fn render_response(
        &self,
        kind: DocumentKind,
        clip: Option<Clip>,
    ) -> Result<Option<Response>, Refusal> {
        if kind == DocumentKind::Dash
            && let Some(redirect) = self.redirect_ffmpeg()
        {
            return Ok(Some(redirect));
        }
        let stream_path = match self.token {
            Some(token) => format!("/t/{token}/live/{}/", self.stream.name),
            None => format!("/live/{}/", self.stream.name),
        };
        let create_context = |span| UrlContext {
            stream_path: &stream_path,
            is_tls: self.is_tls,
            span,
            has_ended: self.stream.ended
                || clip.is_some_and(|clip| self.stream.has_clip_ended(clip)),
            is_dash_reload: kind == DocumentKind::Dash && is_dash_reload(self.request),
        };
        Ok(match kind {
            DocumentKind::Multivariant(entry) => {
                let span = match (clip, entry) {
                    (Some(clip), _) => Span::Clip(clip),
                    (None, Entry::Live) => self.stream.select_live_span(),
                    (None, Entry::Dvr) => Span::Dvr,
                };
                let span = self.stream.select_replay_span(span);
                let delivery =
                    self.select_delivery(self.assign_pathways().as_ref(), create_context(span));
                let text = render_multivariant_playlist(self.stream, span, &delivery);
                Some(self.encode_document(&Document::from_repeated_text(text), PLAYLIST_TYPE))
            }
            DocumentKind::Dash => (self
                .render_dash(create_context(clip.map_or(Span::Dvr, Span::Clip)))?)
            .map(|document| self.encode_document(&document, "application/dash+xml")),
            DocumentKind::Time => self.read_clock_us().map(create_date_response),
            DocumentKind::Steering => {
                let span = parse_span(self.request.query);
                let (query, context) = (self.request.query, create_context(span));
                if let Some(url) = select_probe_url(self.directory, query, context, rand::random())
                    && let Ok(location) = url.try_into()
                {
                    return Ok(Some(Response::create_redirect(location)));
                }
                let manifest = self.restore_assignment().to_manifest(context);
                Some(create_text_response(
                    manifest.render_json(self.stream, span),
                    "application/json",
                ))
            }
        })
    }

    /// ffmpeg would read only one period, and report success. It recognizes HLS by its content, but
    /// decrypts only DASH.
    fn redirect_ffmpeg(&self) -> Option<Response> {
        let is_affected = self.request.user_agent == UserAgent::Ffmpeg
            && !is_dash_reload(self.request)
            && (self.stream.ended || !self.stream.has_encryption())
            && needs_several_periods(self.stream)?;
        let name = if self.stream.ended { "dvr" } else { "master" };
        let location = is_affected.then(|| format!("{name}.m3u8?{}", self.request.query))?;
        Some(Response::create_redirect(location.try_into().ok()?))
    }

    /// Returns `None` before the first part. Once all media has expired, only the wall clock is left.
    fn read_clock_us(&self) -> Option<i64> {
        let has_begun = || self.stream.tracks.iter().any(|track| track.has_begun());
        (self.clock_us).or_else(|| has_begun().then(|| jiff::Timestamp::now().as_microsecond()))
    }

    fn encode_document(&self, document: &Document, content_type: &'static str) -> Response {
        let encoding = match self.request.accepts_gzip {
            true => Encoding::Gzip,
            false => Encoding::Identity,
        };
        Response::from_document(document, content_type, encoding, Caching::Never)
    }

    fn assign_pathways(&self) -> Option<Assignment<'_>> {
        is_steered(get_parameters(self.request)).then(|| self.restore_assignment())
    }

    fn restore_assignment(&self) -> Assignment<'_> {
        Assignment::revise(self.directory, get_parameters(self.request), rand::random())
            .unwrap_or_else(|| Assignment::create(self.directory, rand::random()))
    }

    fn select_delivery(&self, assignment: Option<&Assignment>, context: UrlContext) -> Delivery {
        let needs_token_prefix =
            self.token.is_some() && !self.request.path.starts_with(context.stream_path);
        match assignment {
            Some(assignment) => assignment.to_delivery(context),
            None if needs_token_prefix => Delivery::Direct {
                base_url: format!("../..{}", context.stream_path),
            },
            None => Delivery::Direct {
                base_url: String::new(),
            },
        }
    }

    fn render_dash(&self, context: UrlContext) -> Result<Option<Document>, Refusal> {
        let (stream, assignment) = (self.stream, self.assign_pathways());
        let reload = format!("reload={}-{}", stream.epoch, get_dash_version(stream));
        let reload_url = match &assignment {
            Some(assignment) => {
                let query = assignment.to_query(context.span);
                format!("{DASH_RELOAD_PREFIX}{reload}&steering=true&{query}")
            }
            None if let Span::Clip(clip) = context.span => {
                format!("manifest.mpd?{reload}&span={clip}&hold=true")
            }
            None => format!("manifest.mpd?{reload}&hold=true"),
        };
        let options = DashOptions {
            delivery: &self.select_delivery(assignment.as_ref(), context),
            time_url: &self.format_time_url(),
            reload_url: &reload_url,
            is_reload: is_dash_reload(self.request),
            has_seen_end: self.parse_dash_version() == Some(get_dash_version(stream)),
            duration: DurationRequest::parse(find_parameter(
                get_parameters(self.request),
                DASH_DURATION_PARAMETER,
            )),
            clock_us: self.read_clock_us().unwrap_or(0),
            reads_live_timeline: self.request.user_agent != UserAgent::GStreamer,
        };
        match render_dash_manifest(stream, options) {
            None if stream.ended && !stream.is_missing_history() => Err(Refusal::NotFound),
            document => Ok(document),
        }
    }

    /// Players resolve this against `BaseURL`, the manifest or their page. It names the stream's clock
    /// in the first two cases, and no other clock in the third.
    fn format_time_url(&self) -> String {
        let reload = is_dash_reload(self.request).then(|| "reload=true".into());
        let token = self.token.map(|token| format!("token={token}"));
        let query = Vec::from_iter(reload.into_iter().chain(token)).join("&");
        let separator = if query.is_empty() { "" } else { "?" };
        format!("../{}/time{separator}{query}", self.stream.name)
    }

    /// Returns the version of this stream's manifest that the player has.
    fn parse_dash_version(&self) -> Option<u128> {
        let (epoch, version) =
            find_parameter(get_parameters(self.request), "reload")?.split_once('-')?;
        let is_same_stream = parse_identifier(epoch.as_bytes())? == self.stream.epoch.0;
        version.parse().ok().filter(|_| is_same_stream)
    }

    /// A first request waits for every track, and a reload for a newer manifest.
    /// After the longest duration of a segment, both get the manifest as it is, unless that is older
    /// than the player's.
    fn should_hold_dash(&self, clip: Option<Clip>) -> bool {
        let timeout = self.get_dash_timeout();
        let (player_version, version) = (
            self.parse_dash_version(),
            Some(get_dash_version(self.stream)),
        );
        let is_incomplete = self
            .stream
            .iter_media_tracks()
            .any(|(_, track)| !track.has_begun());
        let is_waiting = player_version == version || (player_version.is_none() && is_incomplete);
        (player_version > version || (is_waiting && self.hold_duration < timeout))
            && !clip.map_or(self.stream.ended, |clip| self.stream.has_clip_ended(clip))
    }
}

/// Returns the parameters in the path of a steered DASH reload, or else the query.
fn get_parameters<'a>(request: &Request<'a>) -> &'a str {
    let file_name = request.path.rsplit('/').next().unwrap_or_default();
    file_name
        .strip_prefix(DASH_RELOAD_PREFIX)
        .unwrap_or(request.query)
}

/// Whether `request` comes from a DASH player that already has a manifest.
pub fn is_dash_reload(request: &Request) -> bool {
    find_parameter(get_parameters(request), "reload").is_some()
}

/// Whether the `query` of a multivariant playlist or a DASH manifest asks for content steering.
pub fn is_steered(query: &str) -> bool {
    find_parameter(query, "steering")
        .is_some_and(|value| value.eq_ignore_ascii_case("true") || value == "1")
}

/// Creates the answer at [`TIME_PATH`].
pub fn create_time_response() -> Response {
    create_date_response(jiff::Timestamp::now().as_microsecond())
}

fn create_date_response(date_us: i64) -> Response {
    create_text_response(Date(date_us).to_string(), "text/plain")
}

fn create_text_response(text: String, content_type: &'static str) -> Response {
    Response::from_document(
        &text.into(),
        content_type,
        Encoding::Identity,
        Caching::Never,
    )
}
