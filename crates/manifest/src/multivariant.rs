//! HLS multivariant playlists.

use livetier_timeline::{TrackDefinition, TrackKind};

use crate::{Delivery, Span, StreamListing, TrackFile};

/// Renders the playlist that lists the renditions of `stream`, once for each pathway.
pub fn render_multivariant_playlist(
    stream: &StreamListing,
    span: Span,
    delivery: &Delivery,
) -> String {
    let mut text = String::from("#EXTM3U\n#EXT-X-VERSION:9\n");
    match delivery {
        Delivery::Direct { base_url } => {
            VariantWriter {
                stream,
                span,
                base_url,
                pathway_id: None,
            }
            .write_all(&mut text);
        }
        Delivery::Steered {
            server_uri,
            pathways,
        } => {
            append!(text, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"{server_uri}\"");
            if let Some(first) = pathways.first() {
                append!(text, ",PATHWAY-ID=\"{}\"", first.id);
            }
            text.push('\n');
            for pathway in pathways {
                let (base_url, pathway_id) = (&*pathway.base_url, Some(&*pathway.id));
                VariantWriter {
                    stream,
                    span,
                    base_url,
                    pathway_id,
                }
                .write_all(&mut text);
            }
        }
    }
    text
}

/// Whether `track` is a variant stream, rather than a rendition in the audio group.
pub(crate) fn is_variant(stream: &StreamListing, track: &TrackDefinition) -> bool {
    let is_video = |track: &TrackDefinition| track.kind == TrackKind::Video;
    is_video(track) || !stream.definition.tracks.iter().any(is_video)
}

/// Returns the URI of a media playlist. `base_url` is the stream's directory, or empty.
pub(crate) fn format_playlist_uri(
    base_url: &str,
    stream: &StreamListing,
    track: &TrackDefinition,
    span: Span,
) -> String {
    format!(
        "{base_url}{}/{}/{}",
        stream.epoch,
        track.name,
        TrackFile::Playlist(span)
    )
}

struct VariantWriter<'a> {
    stream: &'a StreamListing,
    span: Span,
    base_url: &'a str,
    pathway_id: Option<&'a str>,
}

impl VariantWriter<'_> {
    fn write_all(&self, text: &mut String) {
        let tracks = self.stream.definition.tracks.iter();
        let (variants, renditions): (Vec<_>, Vec<_>) =
            tracks.partition(|track| is_variant(self.stream, track));
        for (index, rendition) in renditions.iter().enumerate() {
            self.write_rendition(text, rendition, &renditions[..index]);
        }
        for variant in variants {
            self.write_variant(text, variant, &renditions);
        }
    }

    fn write_rendition(
        &self,
        text: &mut String,
        track: &TrackDefinition,
        earlier: &[&TrackDefinition],
    ) {
        let format_flag = |flag| if flag { "YES" } else { "NO" };
        append!(
            text,
            "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{}\",NAME=\"{}\",DEFAULT={},AUTOSELECT={}",
            self.format_group_id(),
            track.name,
            format_flag(earlier.is_empty()),
            // Renditions that are selected automatically must differ in language.
            format_flag(earlier.iter().all(|other| other.language != track.language)),
        );
        if let Some(language) = &track.language {
            append!(text, ",LANGUAGE=\"{language}\"");
        }
        if let Some(channels) = track.channels {
            append!(text, ",CHANNELS=\"{channels}\"");
        }
        if self.pathway_id.is_some() {
            append!(text, ",STABLE-RENDITION-ID=\"{}\"", track.name);
        }
        append!(text, ",URI=\"{}\"\n", self.format_uri(track));
    }

    fn write_variant(
        &self,
        text: &mut String,
        track: &TrackDefinition,
        renditions: &[&TrackDefinition],
    ) {
        let audio_bandwidth = renditions.iter().map(|audio| audio.bandwidth).max();
        let mut codecs = Vec::new();
        let members = std::iter::once(&track).chain(renditions);
        for codec in members
            .flat_map(|member| member.codecs.split(','))
            .map(str::trim)
        {
            if !codecs.contains(&codec) {
                codecs.push(codec);
            }
        }
        let bandwidth = track.bandwidth + audio_bandwidth.unwrap_or(0);
        append!(
            text,
            "#EXT-X-STREAM-INF:BANDWIDTH={bandwidth},CODECS=\"{}\"",
            codecs.join(",")
        );
        if let Some((width, height)) = track.parse_resolution() {
            append!(text, ",RESOLUTION={width}x{height}");
        }
        if let Some(frame_rate) = track.frame_rate {
            append!(text, ",FRAME-RATE={frame_rate:.3}");
        }
        if !renditions.is_empty() {
            append!(text, ",AUDIO=\"{}\"", self.format_group_id());
        }
        // Without this attribute, Shaka fetches three old segments on every join to look for captions.
        text.push_str(",CLOSED-CAPTIONS=NONE");
        if let Some(id) = self.pathway_id {
            append!(
                text,
                ",PATHWAY-ID=\"{id}\",STABLE-VARIANT-ID=\"{}\"",
                track.name
            );
        }
        append!(text, "\n{}\n", self.format_uri(track));
    }

    fn format_group_id(&self) -> String {
        self.pathway_id
            .map_or_else(|| "audio".into(), |id| format!("audio-{id}"))
    }

    fn format_uri(&self, track: &TrackDefinition) -> String {
        format_playlist_uri(self.base_url, self.stream, track, self.span)
    }
}
