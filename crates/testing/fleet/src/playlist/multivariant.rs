//! Multivariant playlists.

use std::rc::Rc;

use livetier_history::MediaKind;

use super::{Attributes, parse_lines};
use crate::site::{Resolver, Resource, Site};

const AUDIO_CODECS: [&str; 6] = ["mp4a", "ac-3", "ec-3", "ac-4", "opus", "flac"];
const PATHWAY_ATTRIBUTES: [&str; 4] = ["GROUP-ID", "PATHWAY-ID", "STABLE-RENDITION-ID", "URI"];

/// The pathways and variants of a stream. Both are empty if the text was a media playlist.
#[derive(Default)]
pub struct Multivariant {
    /// One route for each pathway, best first.
    pub routes: Vec<Route>,
    /// The variants of each pathway, in the playlist's order.
    pub pathways: Vec<Vec<Variant>>,
    /// The steering manifest.
    pub steering: Option<(Rc<Site>, Resource)>,
}

/// One way to reach a stream: a site, and the pathway whose paths it serves.
#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    pub id: Rc<str>,
    pub site: Rc<Site>,
    /// An index into [`Multivariant::pathways`].
    pub pathway: usize,
}

/// One EXT-X-STREAM-INF entry.
pub struct Variant {
    pub playlist: Resource,
    pub bandwidth: u32,
    pub kind: MediaKind,
    /// The default audio rendition: its index in its group, and its playlist.
    pub audio: Option<(usize, Resource)>,
    /// Each subtitle rendition: its playlist, and its attributes that all pathways share.
    pub subtitles: Vec<(Resource, String)>,
}

impl Multivariant {
    /// Parses `text`. Redundant variants, which differ only in their URIs, become pathways.
    pub fn parse(text: &str, resolver: &mut Resolver) -> anyhow::Result<Self> {
        let (mut renditions, mut variants, mut pending, mut steering) =
            (Vec::new(), Vec::new(), None, None);
        parse_lines(text, |name, value| {
            let attributes = Attributes(value);
            match name {
                "" => variants.extend(pending.take().map(|attributes| (attributes, value))),
                "#EXT-X-STREAM-INF" => pending = Some(attributes),
                "#EXT-X-MEDIA" => renditions.push(attributes),
                "#EXT-X-CONTENT-STEERING" => steering = Some(attributes),
                _ => {}
            }
            Ok(())
        })?;
        let mut multivariant = Self::default();
        for (attributes, uri) in variants {
            multivariant.add_variant(attributes, uri, &renditions, resolver)?;
        }
        if let Some(attributes) = steering {
            multivariant.steering =
                Some(resolver.split_uri(attributes.require_text("SERVER-URI")?)?);
            multivariant
                .routes
                .sort_by_key(|route| attributes.get_text("PATHWAY-ID") != Some(&route.id));
        }
        Ok(multivariant)
    }

    fn add_variant(
        &mut self,
        attributes: Attributes,
        uri: &str,
        renditions: &[Attributes],
        resolver: &mut Resolver,
    ) -> anyhow::Result<()> {
        let id = attributes.get_text("PATHWAY-ID").unwrap_or(".");
        let bandwidth = attributes
            .get_integer::<u64>("BANDWIDTH")?
            .unwrap_or(0)
            .min(u32::MAX.into()) as u32;
        let (site, _) = resolver.split_uri(uri)?;
        let belongs_to = |route: &Route| {
            let is_redundant = self.pathways[route.pathway]
                .iter()
                .any(|variant| variant.bandwidth == bandwidth);
            *route.id == *id && (route.site == site || !is_redundant)
        };
        let pathway = self
            .routes
            .iter()
            .position(belongs_to)
            .unwrap_or(self.routes.len());
        if pathway == self.routes.len() {
            self.routes.push(Route {
                id: id.into(),
                site,
                pathway,
            });
            self.pathways.push(Vec::new());
        }
        let mut resolve_playlist = |uri| {
            let (site, resource) = resolver.split_uri(uri)?;
            anyhow::Ok(Resource {
                site: Some(site).filter(|site| *site != self.routes[pathway].site),
                ..resource
            })
        };
        let iter_group = |kind| {
            renditions.iter().filter(move |rendition| {
                rendition.get_text("TYPE") == Some(kind)
                    && rendition.get_text("GROUP-ID") == attributes.get_text(kind)
            })
        };
        let mut subtitles = Vec::new();
        for rendition in iter_group("SUBTITLES") {
            let pairs = rendition
                .iter_pairs()
                .filter(|(key, _)| !PATHWAY_ATTRIBUTES.contains(key));
            let text = Vec::from_iter(pairs.map(|(key, value)| format!("{key}={value}"))).join(",");
            subtitles.push((resolve_playlist(rendition.require_text("URI")?)?, text));
        }
        let default = iter_group("AUDIO")
            .enumerate()
            .min_by_key(|(_, rendition)| !rendition.has_flag("DEFAULT"));
        let audio = match default
            .and_then(|(index, rendition)| Some((index, rendition.get_text("URI")?)))
        {
            Some((index, uri)) => Some((index, resolve_playlist(uri)?)),
            None => None,
        };
        let is_audio = |codec: &str| {
            AUDIO_CODECS
                .iter()
                .any(|name| codec.trim().to_ascii_lowercase().starts_with(name))
        };
        let kind = match attributes.get_text("CODECS") {
            Some(codecs)
                if (codecs.split(','))
                    .all(|codec| is_audio(codec) || codec.starts_with("stpp")) =>
            {
                MediaKind::Audio
            }
            _ => MediaKind::Video,
        };
        self.pathways[pathway].push(Variant {
            playlist: resolve_playlist(uri)?,
            bandwidth,
            kind,
            audio,
            subtitles,
        });
        Ok(())
    }
}
