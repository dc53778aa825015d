//! Low-latency DASH manifests, which address the same segments as the HLS playlists.

use std::ops::Range;

use livetier_timeline::{InitId, TrackDefinition, TrackKind};

use crate::{Date, Delivery, MediaFile, StreamListing, TrackListing, format::Seconds};

/// The parts of a manifest that depend on the request.
#[derive(Clone, Copy, Debug)]
pub struct DashOptions<'a> {
    pub delivery: &'a Delivery,
    /// The URL that answers with the current time in ISO 8601 form.
    pub time_url: &'a str,
    /// The URL from which the player reloads the manifest.
    pub reload_url: &'a str,
    /// The player has an earlier version. The manifest of an ended stream then keeps its timing;
    /// otherwise it is static and starts at time 0.
    pub is_reload: bool,
}

/// Renders the manifest. Returns `None` if the stream has no `segment_duration_us` or no media yet,
/// or if the manifest is static, and so never reloaded, and the history is still loading.
pub fn render_dash_manifest(stream: &StreamListing, options: DashOptions<'_>) -> Option<String> {
    let writer = ManifestWriter {
        stream,
        options,
        segment_duration_us: stream.definition.segment_duration_us?.into(),
        is_static: stream.ended && !options.is_reload,
    };
    if writer.is_static && stream.is_missing_history() {
        return None;
    }
    let periods = writer.find_periods();
    let mut text = String::new();
    writer.write_root(&mut text, periods.last()?)?;
    writer.write_locations(&mut text);
    for period in &periods {
        writer.write_period(&mut text, period);
    }
    let time_url = escape_xml(options.time_url);
    append!(
        text,
        " <UTCTiming schemeIdUri=\"urn:mpeg:dash:utc:http-iso:2014\" value=\"{time_url}\"/>\n</MPD>\n"
    );
    Some(text)
}

/// A run of segments with continuous timestamps and one initialization section per track.
struct Period {
    id: String,
    msns: Range<u64>,
    /// The presentation time of the first segment. In a dynamic manifest this is its date.
    start_us: u64,
    decode_time_us: u64,
}

struct ManifestWriter<'a> {
    stream: &'a StreamListing,
    options: DashOptions<'a>,
    segment_duration_us: u64,
    is_static: bool,
}

impl ManifestWriter<'_> {
    /// The track whose segments define the periods: the first video track, if there is one.
    fn get_reference_track(&self) -> &TrackListing {
        let mut tracks = self.stream.definition.tracks.iter();
        &self.stream.tracks[tracks
            .position(|track| track.kind == TrackKind::Video)
            .unwrap_or(0)]
    }

    /// In a dynamic manifest, a period keeps its attributes when its first segments expire.
    fn find_periods(&self) -> Vec<Period> {
        let track = self.get_reference_track();
        let window = track.find_window(self.stream.definition.window_us());
        let ends = track.period_starts.iter().skip(1).map(|start| start.msn);
        let mut periods: Vec<Period> = Vec::new();
        for (&start, end_msn) in track.period_starts.iter().zip(ends.chain([window.end])) {
            let has_expired = end_msn <= window.start && !self.stream.is_missing_history();
            if has_expired || start.init.is_none() {
                continue;
            }
            let (first, start_us) = match track.get_entry(start.msn.max(window.start)) {
                Some(first) if self.is_static => (
                    first.header,
                    periods
                        .last()
                        .map_or(0, |previous| self.get_end_us(previous)),
                ),
                _ => (start, start.date_us.max(0) as u64 / 1000 * 1000),
            };
            periods.push(Period {
                id: format!("{}-{}", first.discontinuity_sequence, first.msn),
                msns: first.msn..end_msn,
                start_us,
                decode_time_us: first.decode_time_us.unwrap_or(0),
            });
        }
        periods
    }

    fn get_end_us(&self, period: &Period) -> u64 {
        let last_msn = period.msns.end - 1;
        let last = self.get_reference_track().get_entry(last_msn);
        let last_duration_us = last.map_or(0, |last| u64::from(last.duration_us));
        period.start_us
            + (last_msn - period.msns.start) * self.segment_duration_us
            + last_duration_us.min(self.segment_duration_us)
    }

    fn write_root(&self, text: &mut String, last_period: &Period) -> Option<()> {
        let newest = self
            .get_reference_track()
            .get_entry(last_period.msns.end - 1)?;
        text.push_str(
            "<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<MPD xmlns=\"urn:mpeg:dash:schema:mpd:2011\" \
             profiles=\"urn:mpeg:dash:profile:isoff-live:2011\" minBufferTime=\"PT1S\"",
        );
        if self.is_static {
            text.push_str(" type=\"static\"");
        } else {
            // The end of the stream changes the manifest without adding media.
            let end_offset_us = 1000 * i64::from(self.stream.ended);
            append!(
                text,
                " type=\"dynamic\" availabilityStartTime=\"1970-01-01T00:00:00Z\" publishTime=\"{}\" \
                 timeShiftBufferDepth=\"PT{}S\"",
                Date(newest.header.date_us + i64::from(newest.duration_us) + end_offset_us),
                Seconds(self.stream.definition.window_us()),
            );
        }
        match self.stream.ended {
            true => append!(
                text,
                " mediaPresentationDuration=\"PT{}S\">\n",
                Seconds(self.get_end_us(last_period))
            ),
            false => append!(
                text,
                " minimumUpdatePeriod=\"PT{}S\">\n",
                Seconds(self.segment_duration_us)
            ),
        }
        Some(())
    }

    fn write_locations(&self, text: &mut String) {
        match self.options.delivery {
            Delivery::Direct { base_url } if base_url.is_empty() => {}
            Delivery::Direct { base_url } => {
                append!(text, " <BaseURL>{}</BaseURL>\n", escape_xml(base_url))
            }
            Delivery::Steered { pathways, .. } => {
                for pathway in pathways {
                    let (id, url) = (escape_xml(&pathway.id), escape_xml(&pathway.base_url));
                    append!(text, " <BaseURL serviceLocation=\"{id}\">{url}</BaseURL>\n");
                }
            }
        }
        if !self.stream.ended {
            let target_ms = (9 * self.stream.definition.part_target_us() / 2000).max(1000);
            append!(
                text,
                " <Location>{}</Location>\n <ServiceDescription id=\"0\">\n  \
                 <Latency target=\"{target_ms}\" min=\"{}\" max=\"{}\"/>\n  \
                 <PlaybackRate min=\"0.95\" max=\"1.1\"/>\n </ServiceDescription>\n",
                escape_xml(self.options.reload_url),
                target_ms * 2 / 3,
                target_ms * 4,
            );
        }
        if let Delivery::Steered {
            server_uri,
            pathways,
        } = self.options.delivery
            && let Some(first) = pathways.first()
        {
            let (id, uri) = (escape_xml(&first.id), escape_xml(server_uri));
            append!(
                text,
                " <ContentSteering defaultServiceLocation=\"{id}\">{uri}</ContentSteering>\n"
            );
        }
    }

    fn write_period(&self, text: &mut String, period: &Period) {
        append!(
            text,
            " <Period id=\"{}\" start=\"PT{}S\">\n",
            period.id,
            Seconds(period.start_us)
        );
        let tracks = &self.stream.definition.tracks;
        for (index, first) in tracks.iter().enumerate() {
            if tracks[..index].iter().any(|other| can_switch(first, other)) {
                continue;
            }
            let members: Vec<_> = (tracks.iter().zip(&self.stream.tracks))
                .filter(|(track, _)| can_switch(first, track))
                .filter_map(|(track, listing)| Some((track, find_init(listing, period)?)))
                .collect();
            self.write_adaptation_set(text, index, &members, period);
        }
        text.push_str(" </Period>\n");
    }

    fn write_adaptation_set(
        &self,
        text: &mut String,
        id: usize,
        members: &[(&TrackDefinition, InitId)],
        period: &Period,
    ) {
        let Some((first, _)) = members.first() else {
            return;
        };
        let kind = match first.kind {
            TrackKind::Video => "video",
            TrackKind::Audio => "audio",
        };
        append!(
            text,
            "  <AdaptationSet id=\"{id}\" contentType=\"{kind}\" mimeType=\"{kind}/mp4\" \
             segmentAlignment=\"true\" startWithSAP=\"1\""
        );
        if let Some(language) = &first.language {
            append!(text, " lang=\"{language}\"");
        }
        text.push_str(">\n");
        for (track, init) in members {
            write_representation_start(text, track);
            self.write_segment_template(text, track, *init, period);
            text.push_str("   </Representation>\n");
        }
        text.push_str("  </AdaptationSet>\n");
    }

    fn write_segment_template(
        &self,
        text: &mut String,
        track: &TrackDefinition,
        init: InitId,
        period: &Period,
    ) {
        let directory = format!("{}/{}", self.stream.epoch, track.name);
        append!(
            text,
            "    <SegmentTemplate timescale=\"1000000\" duration=\"{}\" startNumber=\"{}\" \
             presentationTimeOffset=\"{}\" initialization=\"{directory}/{}\" media=\"{directory}/s$Number$.m4s\"",
            self.segment_duration_us,
            period.msns.start,
            period.decode_time_us,
            MediaFile::Init(init),
        );
        if !self.is_static {
            let offset = Seconds(
                self.segment_duration_us
                    .saturating_sub(self.stream.definition.part_target_us()),
            );
            append!(
                text,
                " availabilityTimeOffset=\"{offset}\" availabilityTimeComplete=\"false\""
            );
        }
        text.push_str("/>\n");
    }
}

fn write_representation_start(text: &mut String, track: &TrackDefinition) {
    append!(
        text,
        "   <Representation id=\"{}\" bandwidth=\"{}\" codecs=\"{}\"",
        track.name,
        track.bandwidth,
        track.codecs
    );
    if let Some((width, height)) = track.parse_resolution() {
        append!(text, " width=\"{width}\" height=\"{height}\"");
    }
    if let Some(frame_rate) = track.frame_rate {
        append!(text, " frameRate=\"{:.0}/1000\"", frame_rate * 1000.0);
    }
    text.push_str(">\n");
    if let Some(channels) = track.channels {
        append!(
            text,
            "    <AudioChannelConfiguration \
             schemeIdUri=\"urn:mpeg:dash:23003:3:audio_channel_configuration:2011\" value=\"{channels}\"/>\n"
        );
    }
}

/// Whether two tracks belong in one adaptation set.
fn can_switch(first: &TrackDefinition, second: &TrackDefinition) -> bool {
    first.kind == second.kind
        && first.language == second.language
        && first.codecs.split('.').next() == second.codecs.split('.').next()
}

fn find_init(listing: &TrackListing, period: &Period) -> Option<InitId> {
    let mut starts = listing.period_starts.iter();
    starts.rfind(|start| start.msn < period.msns.end)?.init
}

fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
        .replace('"', "&quot;")
}
