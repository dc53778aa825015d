//! Renders an archive's playlists and DASH manifest as those of a finished clip.

use std::sync::Arc;

use bytes::Bytes;
use livetier_manifest::{
    Clip, ClipEnd, DashOptions, Delivery, Document, DurationRequest, Encoding, PlaylistRequest,
    Span, StreamListing, TrackListing, render_dash_manifest, render_multivariant_playlist,
};
use livetier_timeline::{Excerpt, Stream, Track, TrackId, TrackKind};

pub(crate) const MULTIVARIANT_PATH: &str = "master.m3u8";
pub(crate) const DASH_PATH: &str = "manifest.mpd";
const PLAYLIST_TYPE: &str = "application/vnd.apple.mpegurl";

pub(crate) struct Manifest {
    pub path: String,
    pub content_type: &'static str,
    pub bytes: Bytes,
}

/// Returns each manifest after those that it links. A stream of opaque parts has no DASH manifest.
pub(crate) fn render_manifests(archived: &Excerpt) -> Vec<Manifest> {
    let stream = archived.to_ended_stream();
    let list_track = |track: &Track| {
        let mut listing = TrackListing::default();
        listing.extend(track, track.part_indices().end, &stream.definition);
        Arc::new(listing)
    };
    let listing = StreamListing::new(&stream, stream.tracks.iter().map(list_track).collect());
    let clip = Clip {
        first_msn: find_first_video_msn(&stream).unwrap_or(archived.msns.start),
        end: ClipEnd::Open,
    };
    let (span, delivery) = (
        Span::Clip(clip),
        Delivery::Direct {
            base_url: String::new(),
        },
    );
    let render_playlist = |id| {
        let end = find_playlist_end(&stream, id, clip.first_msn);
        let request = PlaylistRequest {
            span: Span::Clip(Clip { end, ..clip }),
            skip_end_msn: 0,
            next_position: None,
        };
        let playlist = listing.get_playlist(listing.find_extent(id, request)?);
        let track_name = &stream.definition.tracks[usize::from(id)].name;
        let path = format!(
            "{}/{track_name}/{}",
            stream.epoch,
            listing.format_playlist_name(span)
        );
        Some(Manifest::new(path, PLAYLIST_TYPE, &playlist))
    };
    let mut manifests = Vec::from_iter(stream.definition.track_ids().filter_map(render_playlist));
    let options = DashOptions {
        delivery: &delivery,
        time_url: "",
        reload_url: "",
        is_reload: false,
        has_seen_end: true,
        duration: DurationRequest::None,
        clock_us: 0,
        reads_live_timeline: true,
    };
    if let Some(document) = render_dash_manifest(&listing.get_clip_listing(clip), options) {
        manifests.push(Manifest::new(
            DASH_PATH.into(),
            "application/dash+xml",
            &document,
        ));
    }
    let multivariant = render_multivariant_playlist(&listing, span, &delivery).into();
    manifests.push(Manifest::new(
        MULTIVARIANT_PATH.into(),
        PLAYLIST_TYPE,
        &multivariant,
    ));
    manifests
}

/// hls.js plays nothing of a finished playlist whose video begins with a gap.
fn find_first_video_msn(stream: &Stream) -> Option<u64> {
    let tracks = stream.definition.tracks.iter().zip(&stream.tracks);
    (tracks.filter(|(definition, _)| definition.kind == TrackKind::Video))
        .filter_map(|(_, track)| track.segments().iter().find(|segment| !segment.is_gap()))
        .map(|segment| segment.header.msn)
        .min()
}

/// hls.js and Shaka freeze in a playlist that ends with gaps, and never report its end. So those are
/// left out, unless another track of that kind has media there, to which a player can switch.
fn find_playlist_end(stream: &Stream, id: TrackId, first_msn: u64) -> ClipEnd {
    let kind = stream.definition.tracks[usize::from(id)].kind;
    let tracks = stream.definition.tracks.iter().zip(&stream.tracks);
    (tracks.filter(|(definition, _)| definition.kind == kind && kind != TrackKind::Text))
        .filter_map(|(_, track)| track.segments().iter().rfind(|segment| !segment.is_gap()))
        .map(|segment| segment.header.msn)
        .max()
        .filter(|&last_msn| last_msn >= first_msn)
        .map_or(ClipEnd::Open, |last_msn| ClipEnd::Msn(last_msn + 1))
}

impl Manifest {
    fn new(path: String, content_type: &'static str, document: &Document) -> Self {
        let bytes = document.to_chunks(Encoding::Identity).concat().into();
        Self {
            path,
            content_type,
            bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use livetier_relay::testing::{ScriptedUpstream, build_definition};

    use super::*;

    #[test]
    fn lost_segment_is_a_gap_in_both_formats() {
        let upstream = ScriptedUpstream::new();
        let mut definition = build_definition(1);
        definition.segment_duration_us = Some(2_000_000);
        upstream.create_stream("final", definition);
        for _ in 0..30 {
            upstream.publish_next_part("final", "v0", "part".into());
        }
        let state = upstream.copy_state();
        let archived = (state.timeline().find_stream("final").unwrap()).copy_excerpt(None, 64);
        let lost_segments = [1, 2].map(|msn| (TrackId(0), msn));
        let manifests =
            render_manifests(&archived.clone().replace_with_gaps(&lost_segments.into()));
        let [playlist, mpd] = [0, 1].map(|index| str::from_utf8(&manifests[index].bytes).unwrap());
        let counts = ["#EXT-X-GAP", "#EXTINF"].map(|tag| playlist.matches(tag).count());
        assert_eq!(counts, [2, 5], "{playlist}");
        // ffmpeg would read only one of the two periods.
        assert_eq!(mpd.matches("<Period").count(), 2);
        assert!(mpd.ends_with("</f:period>\n</MPD>\n"), "{mpd}");
        let whole = render_manifests(&archived).remove(1).bytes;
        assert!(whole.ends_with(b"</Period>\n</MPD>\n"));
        let runs = Vec::from_iter(mpd.split("startNumber=\"").skip(1));
        assert!(
            matches!(runs[..], [first, second]
            if first.starts_with('0') && !first.contains(" r=") && second.starts_with('3')),
            "{mpd}"
        );
    }

    #[test]
    fn playlist_ends_with_a_gap_only_if_another_rendition_continues() {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(2));
        for track in ["v0", "v1"].repeat(30) {
            upstream.publish_next_part("final", track, "part".into());
        }
        let state = upstream.copy_state();
        let archived = (state.timeline().find_stream("final").unwrap()).copy_excerpt(None, 64);
        let lost_segments = [(0, 3), (0, 4), (1, 4)].map(|(id, msn)| (TrackId(id), msn));
        let manifests = render_manifests(&archived.replace_with_gaps(&lost_segments.into()));
        for (manifest, gap_count) in manifests.iter().zip([1, 0]) {
            let playlist = str::from_utf8(&manifest.bytes).unwrap();
            let tags = ["#EXT-X-GAP", "#EXTINF", "#EXT-X-ENDLIST"];
            let counts = tags.map(|tag| playlist.matches(tag).count());
            assert_eq!(counts, [gap_count, 4, 1], "{playlist}");
        }
    }

    #[test]
    fn archive_of_raised_limits_has_the_playlists_that_it_links() {
        let upstream = ScriptedUpstream::new();
        upstream.create_stream("final", build_definition(1));
        for _ in 0..12 {
            upstream.publish_next_part("final", "v0", "part".into());
        }
        let state = upstream.copy_state();
        let mut archived = (state.timeline().find_stream("final").unwrap()).copy_excerpt(None, 64);
        archived.stream.has_raised_limits = true;
        let manifests = render_manifests(&archived);
        let text = str::from_utf8(&manifests.last().unwrap().bytes).unwrap();
        assert_eq!(text.lines().last(), Some(&*manifests[0].path));
    }
}
