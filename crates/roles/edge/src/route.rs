//! Parses playback paths and query strings.

use std::borrow::Cow;

use livetier_http::Request;
use livetier_manifest::{RaisedLimits, TrackFile, parse_decimal, parse_identifier};
use livetier_timeline::{Epoch, Position};
use percent_encoding::percent_decode_str;

use crate::{refusal::Refusal, rules::Directive};

/// Precedes the parameters of a steered DASH reload. They are in the path, because dash.js drops the
/// query of a `Location` when it follows a pathway clone.
pub const DASH_RELOAD_PREFIX: &str = "manifest.mpd;";

/// A path of the form `[/t/{token}]/live/{stream}/...`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route<'a> {
    /// Relative URIs keep this prefix, so one playlist serves every token.
    pub token: Option<&'a str>,
    pub stream_name: &'a str,
    pub resource: Resource<'a>,
}

/// What a path names within a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource<'a> {
    Document(DocumentKind),
    Track {
        epoch: Epoch,
        track_name: &'a [u8],
        file: TrackFile,
        /// Only a playlist has them.
        limits: Option<RaisedLimits>,
    },
}

/// A document that is rendered for each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentKind {
    Multivariant(Entry),
    Dash,
    /// The time source of DASH players.
    Time,
    Steering,
}

/// Where the media playlists of a multivariant playlist start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// Shortly before the live edge at the time of the request.
    Live,
    /// At the start of the rewind window.
    Dvr,
}

/// The delivery directives of a playlist request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlaylistQuery {
    /// An error applies only to a live stream: `EXT-X-ENDLIST` overrides all directives.
    pub directive: Result<Option<Directive>, Refusal>,
    pub is_delta: bool,
}

impl<'a> Route<'a> {
    pub fn parse(path: &'a str) -> Option<Self> {
        let (token, path) = match path.strip_prefix("/t/") {
            Some(rest) => {
                let index = memchr::memchr(b'/', rest.as_bytes())?;
                (Some(&rest[..index]), &rest[index + 1..])
            }
            None => (None, path.strip_prefix('/')?),
        };
        let (stream_name, rest) = split_component(path.strip_prefix("live/")?)?;
        let resource = match rest {
            "master.m3u8" => Resource::Document(DocumentKind::Multivariant(Entry::Live)),
            "dvr.m3u8" => Resource::Document(DocumentKind::Multivariant(Entry::Dvr)),
            "manifest.mpd" => Resource::Document(DocumentKind::Dash),
            "steering.json" => Resource::Document(DocumentKind::Steering),
            "time" => Resource::Document(DocumentKind::Time),
            _ if rest.starts_with(DASH_RELOAD_PREFIX) => Resource::Document(DocumentKind::Dash),
            _ => {
                let (epoch, rest) = rest.split_at_checked(16)?;
                let (track_name, file_name) = split_component(rest.strip_prefix('/')?)?;
                let (limits, file_name) = RaisedLimits::split_name(file_name)?;
                Resource::Track {
                    limits,
                    epoch: Epoch(parse_identifier(epoch.as_bytes())?),
                    track_name: track_name.as_bytes(),
                    file: TrackFile::parse(file_name.as_bytes())?,
                }
            }
        };
        Some(Self {
            token,
            stream_name,
            resource,
        })
    }

    /// Returns the token in the path, or else the one in `query`.
    pub fn find_token(&self, query: &'a str) -> Option<&'a str> {
        self.token.or_else(|| find_parameter(query, "token"))
    }

    pub fn is_media_playlist(&self) -> bool {
        matches!(
            self.resource,
            Resource::Track {
                file: TrackFile::Playlist(_),
                ..
            }
        )
    }
}

impl PlaylistQuery {
    pub fn parse(query: &str) -> Self {
        let (mut msn, mut part, mut is_delta) = (None, None, false);
        for parameter in
            iter_parameters(query).filter_map(|parameter| parameter.strip_prefix("_HLS_"))
        {
            if let Some(digits) = parameter.strip_prefix("msn=") {
                msn = Some(parse_decimal(digits.as_bytes()));
            } else if let Some(digits) = parameter.strip_prefix("part=") {
                part = Some(parse_decimal(digits.as_bytes()));
            } else {
                is_delta |= matches!(parameter, "skip=YES" | "skip=v2");
            }
        }
        let directive = match (msn, part) {
            (None, None) => Ok(None),
            (Some(Some(msn)), None) => Ok(Some(Directive::Segment(msn))),
            (Some(Some(msn)), Some(Some(part))) => Ok(Some(Directive::Part(Position {
                msn,
                part: part.try_into().unwrap_or(u32::MAX),
            }))),
            _ => Err(Refusal::InvalidDirective),
        };
        Self {
            directive,
            is_delta,
        }
    }
}

/// Returns the value of the query parameter `name`, not percent-decoded.
pub fn find_parameter<'a>(query: &'a str, name: &str) -> Option<&'a str> {
    iter_parameters(query).find_map(|parameter| parameter.strip_prefix(name)?.strip_prefix('='))
}

/// Like `query.split('&')`, but with vector instructions, because a CMCD report is long.
fn iter_parameters(query: &str) -> impl Iterator<Item = &str> {
    let mut start = 0;
    let ends = memchr::memchr_iter(b'&', query.as_bytes()).chain([query.len()]);
    ends.map(move |end| &query[std::mem::replace(&mut start, end + 1)..end])
}

/// Whether `query` asks a stale edge to hold the request instead of refusing it.
#[inline]
pub fn holds_while_stale(query: &str) -> bool {
    !query.is_empty() && find_parameter(query, "hold") == Some("true")
}

/// Returns the CMCD report in the query of `request`, or else the one in its headers.
pub fn decode_cmcd<'a>(request: &Request<'a>) -> Cow<'a, str> {
    match find_parameter(request.query, "CMCD") {
        Some(text) if !text.is_empty() => percent_decode_str(text).decode_utf8_lossy(),
        _ => request.cmcd_headers.into(),
    }
}

/// Splits `path` at its first slash. On short components this is faster than `split_once`.
fn split_component(path: &str) -> Option<(&str, &str)> {
    let index = path.bytes().position(|byte| byte == b'/')?;
    Some((&path[..index], &path[index + 1..]))
}

#[cfg(test)]
mod tests {
    use livetier_manifest::{MediaFile, MediaName};
    use livetier_timeline::Incarnation;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn directives_are_found_among_other_parameters() {
        let query =
            PlaylistQuery::parse("CMCD=bl%3D1&_HLS_part=2&x_HLS_msn=1&_HLS_msn=7&_HLS_skip=v2");
        assert_eq!(
            query.directive,
            Ok(Some(Directive::Part(Position { msn: 7, part: 2 })))
        );
        assert!(query.is_delta);
    }

    #[test]
    fn malformed_directives_are_refused() {
        for query in [
            "_HLS_part=1",
            "_HLS_msn=",
            "_HLS_msn=-1",
            "_HLS_msn=18446744073709551616",
            "_HLS_msn=1&_HLS_part=x",
        ] {
            assert_eq!(
                PlaylistQuery::parse(query).directive,
                Err(Refusal::InvalidDirective),
                "{query}"
            );
        }
    }

    proptest! {
        #![proptest_config(crate::create_proptest_config())]

        #[test]
        fn part_path_round_trips(stream_name in "[a-z._-]{1,20}", track_name in "[a-z0-9]{1,20}", epoch: u64, incarnation: Option<u64>, index: u64) {
            let file = TrackFile::Media(MediaName { incarnation: incarnation.map(Incarnation), file: MediaFile::Part(index), is_webvtt: index % 2 == 0 });
            let path = format!("/t/secret/live/{stream_name}/{}/{track_name}/{file}", Epoch(epoch));
            let resource = Resource::Track { epoch: Epoch(epoch), track_name: track_name.as_bytes(), file, limits: None };
            prop_assert_eq!(Route::parse(&path), Some(Route { token: Some("secret"), stream_name: &stream_name, resource }));
        }

        #[test]
        fn accepted_paths_have_one_stream_component(path in "(/t/\\PC{0,3})?/live/\\PC{0,3}/([0-9a-fé]{15,17}/\\PC{0,3}/)?(dvr.m3u8|p[0-9]{0,22}.m4s|\\PC*)") {
            prop_assert!(Route::parse(&path).is_none_or(|route| !route.stream_name.contains('/')));
        }
    }
}
