//! Low-latency DASH manifests, which address the same segments as the HLS playlists.
//!
//! A manifest lists each segment that has begun, at its true time, and no other. The URL in its
//! `Location` is held until the next segment begins, as a blocking reload is in HLS. See
//! `journal/bugs/m2-dash-timeline.md`.

mod adaptation;
mod events;
mod forecast;
mod latency;
mod periods;
mod template;
mod text;

use std::sync::Arc;

use forecast::Recovery;
pub use periods::get_dash_version;
use periods::{Period, Presentation};

use crate::{
    Date, Delivery, Document, StreamListing,
    document::Fragment,
    format::{Seconds, XmlText},
};

/// dash.js and Shaka wait at least this long between two reloads.
const MIN_RELOAD_INTERVAL_US: u64 = 1_000_000;
/// Exceeds the error of a player's clock, and the difference between the starts of audio and video.
const MIN_START_OFFSET_US: i64 = 100_000;
const DVB_NAMESPACE: &str = "urn:dvb:dash:dash-extensions:2014-1";
/// ffmpeg would silently save only the longest period, and an archive has no server that redirects it. It
/// ignores the namespace and the case of an element's name, so it takes this period, and fails with its URL.
const FFMPEG_REFUSAL: &str = " <f:period xmlns:f=\"urn:livetier:ffmpeg\" duration=\"PT2000000000S\">\
    <f:adaptationset contentType=\"video\"><f:representation id=\"0\" bandwidth=\"1\">\
    <f:baseurl>ffmpeg-reads-only-one-period--open-master-m3u8-instead</f:baseurl>\
    </f:representation></f:adaptationset></f:period>\n";
/// The parameter of a reload URL that sets [`DashOptions::duration`].
pub const DASH_DURATION_PARAMETER: &str = "duration";

/// Shaka must get an ended stream's duration in a dynamic manifest before the static one, and dash.js
/// must not. See `journal/bugs/v24-shaka-dash-end.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurationRequest {
    None,
    /// The player gets the duration in a dynamic manifest.
    First,
    /// The player has got it, and gets the same one in the static manifest.
    Repeated,
}

impl DurationRequest {
    /// Parses the value of [`DASH_DURATION_PARAMETER`].
    pub fn parse(value: Option<&str>) -> Self {
        match value {
            None => Self::None,
            Some("known") => Self::Repeated,
            Some(_) => Self::First,
        }
    }
}

/// The parts of a manifest that depend on the request.
#[derive(Clone, Copy, Debug)]
pub struct DashOptions<'a> {
    pub delivery: &'a Delivery,
    /// The URL of the time source, relative to the stream's directory. An archive has none.
    pub time_url: &'a str,
    /// The URL from which the player reloads the manifest, relative to the stream's directory.
    pub reload_url: &'a str,
    /// The player has an earlier version. The static manifest of an ended stream then keeps its
    /// timing; otherwise it starts at time 0.
    pub is_reload: bool,
    /// That version already had the stream's end. Until then a reload stays dynamic, because dash.js
    /// ignores the segments of a manifest that turns static.
    pub has_seen_end: bool,
    pub duration: DurationRequest,
    /// The presentation time of the live edge.
    pub clock_us: i64,
    /// The player can seek in a `SegmentTimeline` that does not start at time 0. GStreamer cannot,
    /// and gets a nominal duration instead. See `journal/bugs/v19-gstreamer-live-dash.md`.
    pub reads_live_timeline: bool,
}

/// The periods of a DASH manifest, which all requests for one listing share.
#[derive(Debug)]
pub(crate) struct RenderedPeriods {
    fragments: Vec<Arc<Fragment>>,
    /// See [`periods::is_continuous`].
    is_continuous: bool,
    count: usize,
    /// The date of the oldest listed segment.
    first_date_us: Option<i64>,
    /// The start of the first period.
    start_us: i64,
    /// The end of the listed segments, of which the last may still grow.
    end_us: i64,
    /// See [`Period::get_common_end_us`].
    common_end_us: i64,
}

/// Renders the manifest. Returns `None` if the stream has no `segment_duration_us` or no media yet,
/// or while the history is still loading.
pub fn render_dash_manifest(stream: &StreamListing, options: DashOptions<'_>) -> Option<Document> {
    let segment_duration_us = stream.definition.segment_duration_us?.into();
    if stream.is_missing_history() {
        return None;
    }
    let is_replay = stream.ended && !options.is_reload;
    let recovery = match options.delivery {
        _ if stream.ended || !options.reads_live_timeline => Recovery::None,
        Delivery::Steered { .. } => Recovery::OtherHost,
        Delivery::Direct { .. } if options.is_reload => Recovery::SameHost,
        Delivery::Direct { .. } => Recovery::None,
    };
    let presentation = match is_replay {
        true => Presentation::Replay,
        false if options.reads_live_timeline => Presentation::Live,
        false => Presentation::LiveWithoutTimeline,
    };
    let writer = ManifestWriter {
        stream,
        options,
        periods: get_periods(stream, presentation, recovery)?,
        segment_duration_us,
        is_static: is_replay
            || (stream.ended && options.has_seen_end && options.duration != DurationRequest::First),
        predicts_segments: recovery != Recovery::None,
    };
    let mut root = String::new();
    writer.write_root(&mut root);
    writer.write_base_urls(&mut root);
    if !writer.is_static {
        writer.write_locations(&mut root);
        writer.write_service_description(&mut root);
    }
    let mut fragments = vec![Fragment::new_stored(root)];
    fragments.extend_from_slice(&writer.periods.fragments);
    fragments.push(Fragment::new_stored(writer.render_trailer()));
    Some(Document::from_fragments(fragments))
}

/// Whether a client that reads one period, up to its first gap, can miss media of `stream`. That is unknown
/// while the history of an ended stream is loading.
pub fn needs_several_periods(stream: &StreamListing) -> Option<bool> {
    match stream.ended {
        true if stream.is_missing_history() => None,
        true => Some(!get_periods(stream, Presentation::Replay, Recovery::None)?.is_continuous),
        false => Some(true),
    }
}

fn get_periods(
    stream: &StreamListing,
    presentation: Presentation,
    recovery: Recovery,
) -> Option<&RenderedPeriods> {
    stream.dash_periods[presentation as usize][recovery as usize]
        .get_or_init(|| render_periods(stream, presentation, recovery))
        .as_ref()
}

fn render_periods(
    stream: &StreamListing,
    presentation: Presentation,
    recovery: Recovery,
) -> Option<RenderedPeriods> {
    let periods = periods::find_periods(stream, presentation);
    let (mut fragments, mut text) = (Vec::new(), String::new());
    if periods.is_empty() {
        let period = periods::find_expired_period(stream)?;
        write_period_start(&mut text, stream, &period, None);
        return Some(RenderedPeriods {
            is_continuous: false,
            count: 1,
            first_date_us: None,
            start_us: period.start_us,
            end_us: period.end_us(),
            common_end_us: period.end_us(),
            fragments: vec![Fragment::new(text + " </Period>\n")],
        });
    }
    let events = stream.list_dated_events(&Vec::from_iter(stream.definition.media_track_ids()));
    for (index, period) in periods.iter().enumerate() {
        let next = periods.get(index + 1);
        let recovery = next.map_or(recovery, |_| Recovery::None);
        write_period_start(&mut text, stream, period, next);
        if recovery != Recovery::None {
            forecast::write_expiry_events(&mut text, period);
        }
        events::write_event_streams(&mut text, stream, &events, &periods, index);
        adaptation::write_adaptation_sets(&mut fragments, &mut text, stream, period, recovery);
        text.push_str(" </Period>\n");
    }
    fragments.push(Fragment::new(text));
    let last = periods.last()?;
    let first_entries =
        (periods[0].tracks.iter()).filter_map(|run| run.listing.get_entry(run.msns.start));
    Some(RenderedPeriods {
        is_continuous: periods::is_continuous(stream, &periods),
        count: periods.len(),
        first_date_us: first_entries.map(|entry| entry.header.date_us).min(),
        start_us: periods[0].start_us,
        end_us: last.end_us(),
        common_end_us: last.get_common_end_us(),
        fragments,
    })
}

fn write_period_start(
    text: &mut String,
    stream: &StreamListing,
    period: &Period,
    next: Option<&Period>,
) {
    let (sequence, msn) = (period.first.discontinuity_sequence, period.first.msn);
    append!(
        text,
        " <Period id=\"{}-{sequence}-{msn}\" start=\"PT{}S\"",
        stream.epoch,
        Seconds(period.start_us as u64)
    );
    if next.is_some() {
        append!(
            text,
            " duration=\"PT{}S\"",
            Seconds(period.duration_us as u64)
        );
    }
    text.push_str(">\n");
}

struct ManifestWriter<'a> {
    stream: &'a StreamListing,
    options: DashOptions<'a>,
    periods: &'a RenderedPeriods,
    segment_duration_us: u64,
    is_static: bool,
    predicts_segments: bool,
}

impl ManifestWriter<'_> {
    fn write_root(&self, text: &mut String) {
        text.push_str(
            "<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<MPD xmlns=\"urn:mpeg:dash:schema:mpd:2011\" \
             profiles=\"urn:mpeg:dash:profile:isoff-live:2011\" minBufferTime=\"PT1S\"",
        );
        if matches!(self.options.delivery, Delivery::Steered { .. }) {
            append!(text, " xmlns:dvb=\"{DVB_NAMESPACE}\"");
        }
        if self.is_static {
            text.push_str(" type=\"static\"");
        } else {
            append!(
                text,
                " type=\"dynamic\" availabilityStartTime=\"1970-01-01T00:00:00Z\" publishTime=\"{}\" \
                 timeShiftBufferDepth=\"PT{}S\" suggestedPresentationDelay=\"PT{}S\"",
                Date(self.get_publish_time_us()),
                Seconds(self.get_buffer_depth_us()),
                Seconds(self.get_presentation_delay_us()),
            );
        }
        // With a duration in a dynamic manifest, a stalled dash.js seeks to the end and back for ever.
        if self.is_static || (self.stream.ended && self.options.duration == DurationRequest::First)
        {
            // dash.js pauses at the duration, and never ends if its media goes on.
            let end_us = match self.options.duration {
                DurationRequest::None => self.periods.end_us,
                _ => self.periods.common_end_us,
            };
            append!(
                text,
                " mediaPresentationDuration=\"PT{}S\"",
                Seconds(end_us as u64)
            );
        }
        if !self.is_static {
            append!(
                text,
                " minimumUpdatePeriod=\"PT{}S\"",
                Seconds(MIN_RELOAD_INTERVAL_US)
            );
        }
        text.push_str(">\n");
    }

    /// Players leave the positions beyond this depth. The window counts media, so outages extend it.
    /// A viewer who starts over at the oldest segment stays behind it by the time that it took to start.
    fn get_buffer_depth_us(&self) -> u64 {
        let definition = &self.stream.definition;
        let now_us = self.options.clock_us.max(self.get_publish_time_us());
        let age_us = (now_us - self.periods.first_date_us.unwrap_or(now_us)).max(0) as u64;
        definition.window_us().max(match self.stream.clip {
            Some(_) => age_us + definition.live_window_us(),
            None => age_us.saturating_sub(definition.max_segment_duration_us()),
        })
    }

    /// The first manifest of a clip has the age of its start, which is where players then begin.
    fn get_presentation_delay_us(&self) -> u64 {
        let clip = self.stream.clip.filter(|_| !self.options.is_reload);
        let latency_us = match clip.and_then(|clip| self.stream.find_clip_start_us(clip)) {
            Some(start_us) => (self.options.clock_us - start_us).max(0) as u64,
            None => self.get_latency_us(),
        };
        // Shaka counts this from the end of the growing segment plus the availability offset.
        latency_us + 2 * self.segment_duration_us
    }

    fn get_publish_time_us(&self) -> i64 {
        let ends_us = self
            .stream
            .tracks
            .iter()
            .filter_map(|track| track.presentation_end_us());
        // The end of the stream changes the manifest without adding media.
        ends_us.max().unwrap_or(self.options.clock_us) + 1000 * i64::from(self.stream.ended)
    }

    /// A player that cannot reload once for each segment learns of some segments late.
    fn get_latency_us(&self) -> u64 {
        let misses_segments = self.segment_duration_us < MIN_RELOAD_INTERVAL_US * 5 / 4;
        (9 * self.stream.definition.part_target_us() / 2).max(1_000_000)
            + MIN_RELOAD_INTERVAL_US * u64::from(misses_segments)
    }

    /// URLs without a host are relative, so that they keep the path prefix of a proxy.
    fn write_base_urls(&self, text: &mut String) {
        let version = (self.predicts_segments)
            .then(|| forecast::format_versioned_location(get_dash_version(self.stream)));
        match (self.options.delivery, version) {
            (Delivery::Direct { base_url }, None) if base_url.is_empty() => {}
            (Delivery::Direct { base_url }, None) => {
                append!(text, " <BaseURL>{}</BaseURL>\n", XmlText(base_url));
            }
            (Delivery::Direct { base_url }, Some(id)) => {
                let url = XmlText(base_url);
                append!(
                    text,
                    " <BaseURL serviceLocation=\"{id}\">./{url}</BaseURL>\n"
                );
            }
            (Delivery::Steered { pathways, .. }, version) => {
                let locations = pathways.iter().map(|pathway| (&pathway.id, pathway));
                // A player without content steering, such as ExoPlayer, takes the lowest priority value.
                for (priority, (id, pathway)) in
                    (1..).zip(locations.chain(version.iter().zip(pathways)))
                {
                    append!(
                        text,
                        " <BaseURL serviceLocation=\"{}\" dvb:priority=\"{priority}\">{}</BaseURL>\n",
                        XmlText(id),
                        XmlText(&pathway.base_url),
                    );
                }
            }
        }
    }

    fn write_locations(&self, text: &mut String) {
        let reload_url = self.options.reload_url;
        if self.stream.ended && self.options.duration != DurationRequest::First {
            // Only dash.js takes the extension, which leads straight to the static manifest.
            self.write_location(text, "next:Location", reload_url);
            let url = format!("{reload_url}&{DASH_DURATION_PARAMETER}=true");
            self.write_location(text, "Location", &url);
        } else if self.stream.ended {
            let url = format!("{reload_url}&{DASH_DURATION_PARAMETER}=known");
            self.write_location(text, "Location", &url);
        } else {
            self.write_location(text, "Location", reload_url);
        }
    }

    /// Writes `element` for each pathway. `reload_url` is relative to the stream's directory.
    fn write_location(&self, text: &mut String, element: &str, reload_url: &str) {
        let declaration = forecast::format_namespace_declaration(element);
        let reload_url = XmlText(reload_url);
        match self.options.delivery {
            Delivery::Direct { base_url } => append!(
                text,
                " <{element}{declaration}>{}{reload_url}</{element}>\n",
                XmlText(base_url)
            ),
            Delivery::Steered { pathways, .. } => {
                for pathway in pathways {
                    let (id, url) = (XmlText(&pathway.id), XmlText(&pathway.base_url));
                    append!(
                        text,
                        " <{element}{declaration} serviceLocation=\"{id}\">{url}{reload_url}</{element}>\n"
                    );
                }
            }
        }
    }

    /// dash.js freezes if it begins exactly at the start of the first period. So a clip that begins there
    /// directs it to just after that. See `journal/bugs/pl13-dash-js-freezes-at-period-start.md`.
    fn find_start_over_latency_ms(&self) -> Option<i64> {
        let start_us = self.periods.start_us + MIN_START_OFFSET_US;
        let is_affected = !self.options.is_reload && self.periods.first_date_us? < start_us;
        Some((self.options.clock_us - start_us) / 1000)
            .filter(|&latency_ms| is_affected && latency_ms > 0)
    }

    fn write_service_description(&self, text: &mut String) {
        // A viewer who has started over has no latency to keep.
        if self.stream.clip.is_some() {
            text.push_str(" <ServiceDescription id=\"0\">\n");
            if let Some(target_ms) = self.find_start_over_latency_ms() {
                append!(text, "  <Latency target=\"{target_ms}\"/>\n");
            }
            return text
                .push_str("  <PlaybackRate min=\"1\" max=\"1\"/>\n </ServiceDescription>\n");
        }
        // Beyond the maximum, dash.js seeks to the live edge by its own clock. After an encoder's stall
        // that position does not exist, so the maximum exceeds the window.
        let target_ms = self.get_latency_us() / 1000;
        append!(
            text,
            " <ServiceDescription id=\"0\">\n  <Latency referenceId=\"{}\" target=\"{target_ms}\" min=\"{}\" max=\"{}\"/>\n  \
             <PlaybackRate min=\"0.95\" max=\"1.1\"/>\n </ServiceDescription>\n",
            latency::REFERENCE_ID,
            target_ms * 2 / 3,
            target_ms.max(self.stream.definition.window_us() / 1000) * 2,
        );
    }

    fn render_trailer(&self) -> String {
        if self.options.time_url.is_empty() {
            let refusal = if self.periods.count > 1 {
                FFMPEG_REFUSAL
            } else {
                ""
            };
            return format!("{refusal}</MPD>\n");
        }
        // dash.js resolves the URL against the page on its first attempt, and then takes the second source.
        let mut text = format!(
            " <UTCTiming schemeIdUri=\"urn:mpeg:dash:utc:http-xsdate:2014\" value=\"{}\"/>\n \
             <UTCTiming schemeIdUri=\"urn:mpeg:dash:utc:direct:2014\" value=\"{}\"/>\n",
            XmlText(self.options.time_url),
            Date(self.options.clock_us),
        );
        if let Delivery::Steered {
            server_uri,
            pathways,
        } = self.options.delivery
            && let Some(first) = pathways.first()
        {
            let (id, uri) = (XmlText(&first.id), XmlText(server_uri));
            append!(
                text,
                " <ContentSteering defaultServiceLocation=\"{id}\">{uri}</ContentSteering>\n"
            );
        }
        text + "</MPD>\n"
    }
}
