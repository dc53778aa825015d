//! HLS multivariant playlists.

use livetier_timeline::{CaptionService, TrackDefinition, TrackId, TrackKind, VideoRange};

use crate::{
    Delivery, Span, StreamListing,
    renditions::{
        Group, OfferedTrack, Rendition, find_groups, get_characteristics, has_same_content,
        list_offered_tracks,
    },
    subtitles::{SUBTITLE_GROUP_ID, SubtitleGroup},
};

const CAPTION_GROUP_ID: &str = "captions";

/// Renders the playlist that lists the renditions of `stream`, once for each pathway.
pub fn render_multivariant_playlist(
    stream: &StreamListing,
    span: Span,
    delivery: &Delivery,
) -> String {
    let mut text = String::from("#EXTM3U\n#EXT-X-VERSION:9\n");
    if stream.has_independent_segments() {
        text.push_str("#EXT-X-INDEPENDENT-SEGMENTS\n");
    }
    let writer = VariantWriter::new(stream, span);
    match delivery {
        Delivery::Direct { base_url } => {
            writer.write_pathway(&mut text, PathwayRef { id: None, base_url })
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
                writer.write_pathway(
                    &mut text,
                    PathwayRef {
                        id: Some(&pathway.id),
                        base_url: &pathway.base_url,
                    },
                );
            }
        }
    }
    text
}

/// Returns the URI of a media playlist. `base_url` is the stream's directory, or empty.
pub(crate) fn format_playlist_uri(
    base_url: &str,
    stream: &StreamListing,
    track: &TrackDefinition,
    span: Span,
) -> String {
    let id = stream.definition.find_track(&track.name);
    let span = id.map_or(span, |id| stream.select_track_span(id, span));
    format!(
        "{base_url}{}/{}/{}",
        stream.epoch,
        track.name,
        stream.format_playlist_name(span)
    )
}

#[derive(Clone, Copy)]
struct PathwayRef<'a> {
    id: Option<&'a str>,
    base_url: &'a str,
}

impl PathwayRef<'_> {
    fn format_group_id(self, group_id: &str) -> String {
        self.id
            .map_or_else(|| group_id.into(), |id| format!("{group_id}-{id}"))
    }
}

struct VariantWriter<'a> {
    stream: &'a StreamListing,
    span: Span,
    tracks: Vec<OfferedTrack<'a>>,
    audio_groups: Vec<Group<'a>>,
    captions: Vec<&'a CaptionService>,
    subtitles: SubtitleGroup<'a>,
}

impl<'a> VariantWriter<'a> {
    fn new(stream: &'a StreamListing, span: Span) -> Self {
        let tracks = list_offered_tracks(stream, span);
        let mut captions: Vec<_> = (tracks.iter())
            .filter(|offered| offered.track.kind == TrackKind::Video)
            .flat_map(|offered| &offered.track.captions)
            .collect();
        captions.sort_by_key(|caption| &caption.instream_id);
        captions.dedup_by_key(|caption| &caption.instream_id);
        let mut audio_groups = find_groups(&tracks);
        // Without video, encodings of one content are only variants.
        let is_same_audio = |offered: &OfferedTrack| {
            offered.track.kind == TrackKind::Audio
                && has_same_content(offered.track, tracks[0].track)
        };
        if tracks.iter().all(is_same_audio) {
            audio_groups.clear();
        }
        Self {
            stream,
            span,
            tracks,
            audio_groups,
            captions,
            subtitles: SubtitleGroup::new(&stream.definition),
        }
    }

    fn write_pathway(&self, text: &mut String, pathway: PathwayRef) {
        for group in self.audio_groups.iter() {
            for rendition in &group.renditions {
                self.write_rendition(text, rendition, &group.id, pathway);
            }
        }
        for (index, track) in self.subtitles.tracks.iter().enumerate() {
            let group_id = pathway.format_group_id(SUBTITLE_GROUP_ID);
            append!(text, "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"{group_id}\"");
            self.subtitles.write_attributes(text, index);
            // The attribute is not standard here. Without it, Shaka finds no pathway for subtitles.
            if let Some(id) = pathway.id {
                append!(text, ",PATHWAY-ID=\"{id}\"");
            }
            self.write_rendition_uri(text, track, pathway);
        }
        for (index, caption) in self.captions.iter().enumerate() {
            append!(
                text,
                "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"{}\",NAME=\"{id}\",DEFAULT=NO,\
                 AUTOSELECT={},LANGUAGE=\"{}\",INSTREAM-ID=\"{id}\"\n",
                pathway.format_group_id(CAPTION_GROUP_ID),
                format_flag(
                    self.captions[..index]
                        .iter()
                        .all(|other| other.language != caption.language)
                ),
                caption.language.as_deref().unwrap_or("und"),
                id = caption.instream_id,
            );
        }
        for index in 0..self.audio_groups.len().max(1) {
            let group = self.audio_groups.get(index);
            for id in self.list_variants(group) {
                self.write_variant(text, id, group, pathway);
            }
        }
    }

    /// Returns the video tracks, or else the audio tracks that stand for `group`.
    fn list_variants(&self, group: Option<&Group>) -> Vec<TrackId> {
        let videos = self
            .tracks
            .iter()
            .filter(|offered| offered.track.kind == TrackKind::Video);
        let video_ids = Vec::from_iter(videos.map(|offered| offered.id));
        match group {
            _ if !video_ids.is_empty() => video_ids,
            Some(group) => vec![group.renditions[0].id],
            None => self.tracks.iter().map(|offered| offered.id).collect(),
        }
    }

    fn write_rendition(
        &self,
        text: &mut String,
        rendition: &Rendition,
        group_id: &str,
        pathway: PathwayRef,
    ) {
        let track = rendition.track;
        append!(
            text,
            "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{}\",NAME=\"{}\",DEFAULT={},AUTOSELECT={}",
            pathway.format_group_id(group_id),
            rendition.name,
            format_flag(rendition.is_default),
            format_flag(rendition.is_autoselected),
        );
        if let Some(language) = &track.language {
            append!(text, ",LANGUAGE=\"{language}\"");
        }
        if let Some(characteristics) = get_characteristics(track) {
            append!(text, ",CHARACTERISTICS=\"{characteristics}\"");
        }
        if let Some(channels) = track.channels {
            append!(text, ",CHANNELS=\"{channels}\"");
        }
        self.write_rendition_uri(text, track, pathway);
    }

    fn write_rendition_uri(&self, text: &mut String, track: &TrackDefinition, pathway: PathwayRef) {
        if pathway.id.is_some() {
            append!(text, ",STABLE-RENDITION-ID=\"{}\"", track.name);
        }
        append!(
            text,
            ",URI=\"{}\"\n",
            format_playlist_uri(pathway.base_url, self.stream, track, self.span)
        );
    }

    fn write_variant(
        &self,
        text: &mut String,
        id: TrackId,
        group: Option<&Group>,
        pathway: PathwayRef,
    ) {
        let members = group.map_or(&[][..], |group| &group.renditions);
        // A player loads one track of each of these lists at a time.
        let mut alternatives: Vec<Vec<_>> = Vec::new();
        if members.iter().all(|member| member.id != id) {
            alternatives.push(self.iter_descriptions(id).collect());
        }
        alternatives.push(
            members
                .iter()
                .flat_map(|member| self.iter_descriptions(member.id))
                .collect(),
        );
        let sum_maxima = |get_rate: fn(&&TrackDefinition) -> u64| -> u64 {
            alternatives
                .iter()
                .filter_map(|tracks| tracks.iter().map(get_rate).max())
                .sum()
        };
        let mut codecs = Vec::new();
        for codec in alternatives
            .iter()
            .flatten()
            .flat_map(|track| track.codecs.split(','))
            .map(str::trim)
            .chain(self.subtitles.get_codecs())
        {
            if !codecs.contains(&codec) {
                codecs.push(codec);
            }
        }
        let average = sum_maxima(|track| track.average_bandwidth.unwrap_or(track.bandwidth));
        append!(
            text,
            "#EXT-X-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={average},CODECS=\"{}\"",
            sum_maxima(|track| track.bandwidth).max(average),
            codecs.join(",")
        );
        let track = alternatives[0][0];
        self.write_video_attributes(text, &alternatives[0]);
        if let Some(group) = group {
            append!(text, ",AUDIO=\"{}\"", pathway.format_group_id(&group.id));
        }
        if !self.subtitles.tracks.is_empty() {
            append!(
                text,
                ",SUBTITLES=\"{}\"",
                pathway.format_group_id(SUBTITLE_GROUP_ID)
            );
        }
        match self.captions.is_empty() {
            // Without this attribute, Shaka fetches three old segments on every join to look for captions.
            true => text.push_str(",CLOSED-CAPTIONS=NONE"),
            false => append!(
                text,
                ",CLOSED-CAPTIONS=\"{}\"",
                pathway.format_group_id(CAPTION_GROUP_ID)
            ),
        }
        if let Some(id) = pathway.id {
            append!(
                text,
                ",PATHWAY-ID=\"{id}\",STABLE-VARIANT-ID=\"{}\"",
                track.name
            );
        }
        append!(
            text,
            "\n{}\n",
            format_playlist_uri(pathway.base_url, self.stream, track, self.span)
        );
    }

    /// `descriptions` starts with the track's current one.
    fn write_video_attributes(&self, text: &mut String, descriptions: &[&TrackDefinition]) {
        let track = descriptions[0];
        if let Some((width, height)) = track.parse_resolution() {
            append!(text, ",RESOLUTION={width}x{height}");
        }
        if let Some(frame_rate) = descriptions
            .iter()
            .filter_map(|track| track.frame_rate)
            .reduce(f64::max)
        {
            append!(text, ",FRAME-RATE={frame_rate:.3}");
        }
        let get_range = |track: &TrackDefinition| track.video_range.unwrap_or_default();
        if self
            .stream
            .definition
            .tracks
            .iter()
            .any(|track| get_range(track) != VideoRange::Sdr)
        {
            text.push_str(match get_range(track) {
                VideoRange::Sdr => ",VIDEO-RANGE=SDR",
                VideoRange::Hlg => ",VIDEO-RANGE=HLG",
                VideoRange::Pq => ",VIDEO-RANGE=PQ",
            });
        }
    }

    /// Iterates over the current description of a track and the earlier ones of its listed segments.
    fn iter_descriptions(
        &self,
        id: TrackId,
    ) -> impl Iterator<Item = &'a TrackDefinition> + use<'a> {
        // This does not depend on how much history the edge has loaded.
        let first_msn = self.span.get_start_msn();
        let earlier = self
            .stream
            .superseded_tracks
            .iter()
            .filter(move |earlier| earlier.track == id && earlier.end_msn > first_msn);
        std::iter::once(&self.stream.definition.tracks[usize::from(id)])
            .chain(earlier.map(|earlier| &earlier.definition))
    }
}

pub(crate) fn format_flag(flag: bool) -> &'static str {
    if flag { "YES" } else { "NO" }
}
