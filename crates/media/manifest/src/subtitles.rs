//! The subtitle renditions of a multivariant playlist.

use livetier_timeline::{Role, StreamDefinition, TextFormat, TrackDefinition, TrackKind};

use crate::renditions::{format_rendition_name, iter_tracks};

pub(crate) const SUBTITLE_GROUP_ID: &str = "subtitles";
const ACCESSIBILITY_CHARACTERISTICS: &str =
    "public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound";

/// The text tracks of a stream, in the order of the definition.
pub(crate) struct SubtitleGroup<'a> {
    pub tracks: Vec<&'a TrackDefinition>,
    names: Vec<String>,
}

impl<'a> SubtitleGroup<'a> {
    pub fn new(definition: &'a StreamDefinition) -> Self {
        let tracks =
            Vec::from_iter(iter_tracks(definition, TrackKind::Text).map(|(_, track)| track));
        let mut names: Vec<String> = Vec::new();
        for track in &tracks {
            names.push(format_rendition_name(track, |name| {
                names.iter().any(|other| other == name)
            }));
        }
        Self { tracks, names }
    }

    /// Returns what the variants add to their `CODECS`. WebVTT is implied, and hls.js takes every
    /// rendition for IMSC if that is named.
    pub fn get_codecs(&self) -> Option<&'static str> {
        let mut formats = self.tracks.iter().map(|track| track.get_text_format());
        (!self.tracks.is_empty() && formats.all(|format| format == Some(TextFormat::Imsc)))
            .then_some(TextFormat::Imsc.to_codecs())
    }

    /// Writes the attributes of `EXT-X-MEDIA` that describe the track with `index`.
    pub fn write_attributes(&self, text: &mut String, index: usize) {
        let track = self.tracks[index];
        // Renditions that are selected automatically must differ in what they are selected by.
        let get_criteria = |track: &'a TrackDefinition| {
            let roles =
                [Role::Caption, Role::ForcedSubtitle].map(|role| track.roles.contains(&role));
            (&track.language, roles)
        };
        let default_index = self.tracks.iter().position(|track| track.default);
        let mut rivals =
            (self.tracks[..index].iter()).chain(default_index.map(|index| &self.tracks[index]));
        let is_default = default_index == Some(index);
        let is_autoselected =
            is_default || rivals.all(|other| get_criteria(other) != get_criteria(track));
        let format_flag = crate::multivariant::format_flag;
        append!(
            text,
            ",NAME=\"{}\",DEFAULT={},AUTOSELECT={},FORCED={},LANGUAGE=\"{}\"",
            self.names[index],
            format_flag(is_default),
            format_flag(is_autoselected),
            format_flag(track.roles.contains(&Role::ForcedSubtitle)),
            track.language.as_deref().unwrap_or("und"),
        );
        // The attribute is not standard. Shaka reads it, and would otherwise parse IMSC as WebVTT.
        if track.get_text_format() == Some(TextFormat::Imsc) && self.get_codecs().is_none() {
            append!(text, ",CODECS=\"{}\"", TextFormat::Imsc.to_codecs());
        }
        if track.roles.contains(&Role::Caption) {
            append!(text, ",CHARACTERISTICS=\"{ACCESSIBILITY_CHARACTERISTICS}\"");
        }
    }
}
