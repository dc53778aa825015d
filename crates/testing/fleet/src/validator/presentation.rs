//! A viewer's multivariant playlist, with its media playlists shared across the thread.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use livetier_history::{MediaKind, Predicate, TrackId};

use super::reloads::CachedPlaylist;
use super::{Track, Validator, decode_document};
use crate::exchange::Exchange;
use crate::playlist::{KnownRun, Multivariant, Route, SteeringManifest, Variant};
use crate::site::{Resolver, Resource, Site};

/// An edge links playlists that start at multiples of this number of segments.
const START_INTERVAL: u64 = 256;

/// Covers the live and the 2-hour playlists of sessions that began over two hours.
const SHARED_LADDER_COUNT: usize = 32;

/// What one viewer can play.
pub struct Presentation {
    /// At least one route, best first.
    pub routes: Vec<Route>,
    /// The steering manifest.
    pub steering: Option<(Rc<Site>, Resource)>,
    /// For each pathway, at least one rendition, in ascending order of bandwidth. Viewers share it.
    ladders: Rc<[Vec<Rendition>]>,
}

/// A variant with its separate audio and its subtitles, if it has any.
#[derive(PartialEq)]
pub struct Rendition {
    pub main: Rc<Source>,
    pub audio: Option<Rc<Source>>,
    pub subtitles: Vec<Rc<Source>>,
}

/// A media playlist, on whichever edge.
pub struct Source {
    pub resource: Resource,
    /// The index of its track in the validator.
    pub track: usize,
    /// The variant's BANDWIDTH; 0 if there is none.
    pub bandwidth: u64,
    /// Playback does not wait for it, and its parts do not count for the gates.
    pub is_subtitles: bool,
    /// The latest distinct bodies, newest first.
    pub(super) cache: RefCell<VecDeque<CachedPlaylist>>,
    /// Shared by the playlists of one track and directory, which differ only in their first segment.
    pub(super) known_run: Rc<RefCell<Option<KnownRun>>>,
}

/// The validator has one source for each playlist.
impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Presentation {
    /// Returns the renditions on `route`, in ascending order of bandwidth.
    pub fn get_ladder(&self, route: &Route) -> &[Rendition] {
        &self.ladders[route.pathway]
    }
}

impl Rendition {
    /// Iterates over the variant and its audio.
    pub fn iter_sources(&self) -> impl Iterator<Item = &Rc<Source>> {
        std::iter::once(&self.main).chain(&self.audio)
    }
}

impl Validator {
    /// Parses the playlist with which a viewer opens `stream`: multivariant, or else media.
    pub fn parse_presentation(
        &mut self,
        exchange: &Exchange,
        stream: &str,
    ) -> anyhow::Result<Presentation> {
        let request = &exchange.request;
        let Multivariant {
            mut routes,
            mut pathways,
            steering,
        } = self.parse_document(exchange, "playlist", |text, resolver| {
            Multivariant::parse(
                &backdate_links(text, request.viewer.session_age_segments),
                resolver,
            )
        })?;
        let path = request.resource.get_path();
        if !self.first_opened_us.contains_key(path) {
            self.first_opened_us
                .insert(path.to_owned(), exchange.end_us);
        }
        // Two media playlists in one directory are different tracks.
        let stream = if routes.is_empty() {
            request.viewer.get_entry_resource().get_path()
        } else {
            stream
        };
        if routes.is_empty() {
            routes.push(Route {
                id: ".".into(),
                site: request.site.clone(),
                pathway: 0,
            });
            pathways.push(vec![Variant {
                playlist: request.resource.clone(),
                bandwidth: 0,
                kind: MediaKind::Video,
                audio: None,
                subtitles: Vec::new(),
            }]);
        }
        let variant = pathways.iter().flatten().next();
        for (index, (_, tag)) in
            (0..).zip(variant.into_iter().flat_map(|variant| &variant.subtitles))
        {
            let track = self.intern_track(TrackId {
                stream: stream.to_owned(),
                kind: MediaKind::Subtitles,
                index,
            });
            self.check_subtitle_tag(track, tag, exchange);
        }
        let ladders = pathways
            .into_iter()
            .map(|variants| self.build_ladder(variants, stream))
            .collect();
        Ok(Presentation {
            routes,
            steering,
            ladders: self.intern_ladders(ladders),
        })
    }

    /// Parses a steering manifest for a viewer of `presentation`.
    pub fn parse_steering(
        &mut self,
        exchange: &Exchange,
        presentation: &Presentation,
    ) -> anyhow::Result<SteeringManifest> {
        self.parse_document(exchange, "steering manifest", |text, resolver| {
            SteeringManifest::parse(text, &presentation.routes, resolver)
        })
    }

    /// Parses the body of `exchange`, and reports a violation of P2d if it is invalid.
    fn parse_document<T>(
        &mut self,
        exchange: &Exchange,
        description: &str,
        parse_text: impl FnOnce(&str, &mut Resolver) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let result = decode_document(exchange)
            .and_then(|text| parse_text(&text, &mut self.create_resolver(exchange)?));
        result.inspect_err(|error| {
            let message = format!("the response is not a valid {description}: {error:#}");
            self.report_violation(Predicate::P2d, message, exchange);
        })
    }

    /// Creates the resolver for the URIs in the response of `exchange`.
    pub fn create_resolver(&mut self, exchange: &Exchange) -> anyhow::Result<Resolver<'_>> {
        Resolver::new(
            &mut self.sites,
            &exchange.request.site,
            &exchange.request.resource.target,
        )
    }

    fn build_ladder(&mut self, mut variants: Vec<Variant>, stream: &str) -> Vec<Rendition> {
        if variants
            .iter()
            .any(|variant| variant.kind == MediaKind::Video)
        {
            variants.retain(|variant| variant.kind == MediaKind::Video);
        }
        let mut intern = |kind, index: usize, resource, bandwidth| {
            self.intern_source(
                TrackId {
                    stream: stream.to_owned(),
                    kind,
                    index: index as u16,
                },
                resource,
                bandwidth,
            )
        };
        let mut ladder = Vec::with_capacity(variants.len());
        for (index, variant) in variants.into_iter().enumerate() {
            ladder.push(Rendition {
                main: intern(
                    variant.kind,
                    index,
                    variant.playlist,
                    variant.bandwidth.into(),
                ),
                audio: variant
                    .audio
                    .map(|(index, playlist)| intern(MediaKind::Audio, index, playlist, 0)),
                subtitles: (variant.subtitles.into_iter().enumerate())
                    .map(|(index, (playlist, _))| intern(MediaKind::Subtitles, index, playlist, 0))
                    .collect(),
            });
        }
        ladder.sort_by_key(|rendition| rendition.main.bandwidth);
        ladder
    }

    fn intern_ladders(&mut self, ladders: Vec<Vec<Rendition>>) -> Rc<[Vec<Rendition>]> {
        if let Some(known) = self.ladders.iter().find(|known| ***known == ladders) {
            return known.clone();
        }
        self.ladders.truncate(SHARED_LADDER_COUNT - 1);
        self.ladders.push_front(ladders.into());
        self.ladders[0].clone()
    }

    fn intern_track(&mut self, id: TrackId) -> usize {
        (self.tracks.iter().position(|track| track.id == id)).unwrap_or_else(|| {
            self.tracks.push(Track::new(id));
            self.tracks.len() - 1
        })
    }

    fn intern_source(&mut self, id: TrackId, resource: Resource, bandwidth: u64) -> Rc<Source> {
        let (is_subtitles, track) = (id.kind == MediaKind::Subtitles, self.intern_track(id));
        let key = (
            track,
            resource.site.as_ref().map(|site| site.index),
            resource.target.clone(),
        );
        if let Some(source) = self.sources.get(&key) {
            return source.clone();
        }
        self.playlist_tracks
            .insert(resource.get_path().to_owned(), track);
        let sibling = self.sources.values().find(|source| {
            source.track == track && get_directory(&source.resource) == get_directory(&resource)
        });
        let source = Rc::new(Source {
            known_run: sibling.map_or_else(Rc::default, |sibling| sibling.known_run.clone()),
            resource,
            track,
            bandwidth,
            is_subtitles,
            cache: RefCell::default(),
        });
        self.sources.insert(key, source.clone());
        source
    }
}

fn get_directory(resource: &Resource) -> Option<&str> {
    Some(resource.get_path().rsplit_once('/')?.0)
}

/// Replaces `live-N.m3u8` in a multivariant playlist with what it linked `age_segments` earlier.
fn backdate_links(text: &str, age_segments: u64) -> Cow<'_, str> {
    let parse_start = |rest: &str| rest.split_once(".m3u8")?.0.parse::<u64>().ok();
    let offset = age_segments / START_INTERVAL * START_INTERVAL;
    let Some(start) = (offset > 0)
        .then(|| text.split("/live-").find_map(parse_start))
        .flatten()
    else {
        return text.into();
    };
    let [old, new] = [start, start.saturating_sub(offset)].map(|msn| match msn {
        0 => "/live.m3u8".to_owned(),
        _ => format!("/live-{msn}.m3u8"),
    });
    text.replace(&old, &new).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_of_an_older_session_start_earlier() {
        let text = "e/v0/live-512.m3u8?a=1\ne/v1/live-512.m3u8\n";
        for (age_segments, name) in [(255, "live-512"), (300, "live-256"), (9000, "live")] {
            assert_eq!(
                backdate_links(text, age_segments),
                text.replace("live-512", name)
            );
        }
    }
}
