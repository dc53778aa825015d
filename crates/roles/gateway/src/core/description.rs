//! Derives a track's description from its media.

use std::sync::Arc;

use livetier_cmaf::{CaptionServices, InitSection};
use livetier_ingest_client::derive::TrackSample;
use livetier_timeline::{
    CaptionService, InbandEventStream, TrackDefinition, TrackKind, VideoRange,
};

use super::{cutter::Part, signals::record_inband_events};
use crate::declarations::{Declaration, parse_roles};

/// Rates are measured between two key frames at least this far apart, as HLS does for the peak.
const MIN_WINDOW_US: i64 = 1_000_000;
/// The average bit rate is corrected only by a measurement of this length.
const MIN_AVERAGE_US: i64 = 10_000_000;
const MAX_BANDWIDTH: u64 = 10_000_000_000;

/// Measures a track's parts, and keeps its description on the origins true.
#[derive(Default)]
pub(crate) struct Describer {
    measurement: Option<Measurement>,
    /// The end of the newest measured part. An upload can be repeated.
    measured_until_us: Option<i64>,
    /// A description that this describer has made from less than one window. Its key frame
    /// overstates the rates, so the first complete window replaces it.
    provisional: Option<TrackDefinition>,
    inband_events: Vec<InbandEventStream>,
    has_reported_open_gop: bool,
    pub fairplay_key_uri: Option<String>,
}

/// The measurements of the media that uses one initialization section.
struct Measurement {
    init: Arc<InitSection>,
    total: Totals,
    window: Totals,
    /// The highest bit rate and sample rate of a complete window.
    peaks: Option<(u64, f64)>,
    captions: u16,
    has_open_gop: bool,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    byte_count: usize,
    sample_count: u64,
    duration_us: i64,
}

impl Describer {
    pub fn record_part(&mut self, part: &Part) {
        if Some(part.get_end_us()) <= self.measured_until_us {
            return;
        }
        self.measured_until_us = Some(part.get_end_us());
        record_inband_events(&mut self.inband_events, part);
        (self.measurement).take_if(|measurement| measurement.init != part.init);
        let measurement =
            (self.measurement).get_or_insert_with(|| Measurement::new(part.init.clone()));
        for piece in &part.pieces {
            measurement.captions |= piece.find_captions(&part.init).0;
        }
        measurement.has_open_gop |= part.init.is_video()
            && livetier_cmaf::has_leading_pictures(
                part.pieces.iter().flat_map(|piece| &piece.samples),
            );
        let totals = Totals {
            byte_count: part.count_bytes(),
            sample_count: part.pieces.iter().map(|piece| piece.sample_count).sum(),
            duration_us: part.get_duration_us(),
        };
        measurement.record_totals(totals, part.pieces[0].independent);
    }

    /// Returns the description that must replace `stored`, if that is no longer true within the
    /// tolerances of HLS.
    pub fn update_description(
        &mut self,
        name: &str,
        declaration: Option<&Declaration>,
        stored: Option<&TrackDefinition>,
    ) -> Option<TrackDefinition> {
        let measurement = self.measurement.as_ref()?;
        let is_replaced = measurement.peaks.is_some() && stored == self.provisional.as_ref();
        let basis = stored.filter(|_| !is_replaced);
        let description = TrackDefinition {
            inband_events: self.inband_events.clone(),
            fairplay_key_uri: self.fairplay_key_uri.clone(),
            ..measurement.describe_track(name, declaration, basis)
        };
        if description.open_gop
            && description.codecs.starts_with("avc")
            && !self.has_reported_open_gop
        {
            self.has_reported_open_gop = true;
            tracing::warn!(
                track = name,
                "the H.264 video has open GOPs, at which Chromium may be unable to start; set the encoder to closed GOPs"
            );
        }
        if measurement.peaks.is_none() && (stored.is_none() || stored == self.provisional.as_ref())
        {
            self.provisional = Some(description.clone());
        }
        Some(description).filter(|description| Some(description) != stored)
    }
}

impl Measurement {
    fn new(init: Arc<InitSection>) -> Self {
        Self {
            init,
            total: Totals::default(),
            window: Totals::default(),
            peaks: None,
            captions: 0,
            has_open_gop: false,
        }
    }

    fn record_totals(&mut self, part: Totals, is_independent: bool) {
        if is_independent && self.window.duration_us >= MIN_WINDOW_US {
            let window = std::mem::take(&mut self.window);
            let (bit_rate, sample_rate) = window.compute_rates();
            let (peak_bit_rate, peak_sample_rate) = self.peaks.unwrap_or_default();
            // Players choose by the average, so a slate before the programme must not lower it.
            if bit_rate > 2 * peak_bit_rate {
                self.total = window;
            }
            self.peaks = Some((
                peak_bit_rate.max(bit_rate),
                peak_sample_rate.max(sample_rate),
            ));
        }
        for totals in [&mut self.total, &mut self.window] {
            totals.byte_count += part.byte_count;
            totals.sample_count += part.sample_count;
            totals.duration_us += part.duration_us;
        }
    }

    /// Returns the description of the track's next segments. It keeps from `stored` what is still
    /// true, and what the encoder no longer states.
    fn describe_track(
        &self,
        name: &str,
        declaration: Option<&Declaration>,
        stored: Option<&TrackDefinition>,
    ) -> TrackDefinition {
        let (mut sample, total) = (TrackSample::new(name, (*self.init).clone()), self.total);
        sample.add_fragment(total.byte_count, total.duration_us, total.sample_count);
        let mut track = sample.derive_definition();
        if let Some(bitrate) = self.init.bitrate.filter(|_| self.peaks.is_none()) {
            track.bandwidth = bitrate.into();
        }
        let declaration = declaration.cloned().unwrap_or_default();
        if track.kind == TrackKind::Audio {
            track.language = declaration.language.or(track.language);
            track.label = declaration.label;
            track.roles = declaration.roles;
            if track.roles.is_empty() {
                track.roles = parse_roles(self.init.roles.iter().map(String::as_str));
            }
        }
        track.video_range = match self.init.transfer_characteristics {
            Some(16) => Some(VideoRange::Pq),
            Some(18) => Some(VideoRange::Hlg),
            _ => None,
        };
        track.open_gop = self.has_open_gop;
        track.average_bandwidth = Some(total.compute_rates().0.clamp(1, track.bandwidth));
        if let Some(stored) = stored {
            self.inherit_properties(&mut track, stored);
        }
        for instream_id in CaptionServices(self.captions).list_names() {
            if !(track.captions.iter()).any(|service| service.instream_id == instream_id) {
                track.captions.push(CaptionService {
                    instream_id,
                    language: None,
                });
            }
        }
        self.correct_rates(&mut track);
        track
    }

    fn inherit_properties(&self, track: &mut TrackDefinition, stored: &TrackDefinition) {
        track.language = track.language.take().or(stored.language.clone());
        track.label = track.label.take().or(stored.label.clone());
        track.captions.clone_from(&stored.captions);
        if track.roles.is_empty() {
            track.roles.clone_from(&stored.roles);
        }
        let has_same_format = (&track.codecs, &track.resolution, track.channels)
            == (&stored.codecs, &stored.resolution, stored.channels);
        if has_same_format {
            (track.bandwidth, track.average_bandwidth) =
                (stored.bandwidth, stored.average_bandwidth);
            track.frame_rate = stored.frame_rate;
        } else {
            // The first part has a key frame, so its rate says little.
            track.bandwidth = self.init.bitrate.map_or(stored.bandwidth, u64::from);
            track.average_bandwidth = Some(track.bandwidth);
        }
    }

    /// Apple's rules for live streams allow a peak of 25% over the declared one, and an average that
    /// is off by 10%. The peak only rises, with a margin, so that corrections stay rare.
    fn correct_rates(&self, track: &mut TrackDefinition) {
        let Some((peak, frame_rate)) = self.peaks else {
            return;
        };
        if peak > track.bandwidth + track.bandwidth / 4 {
            track.bandwidth = (peak + peak / 10).min(MAX_BANDWIDTH);
            track.average_bandwidth = None;
        }
        let average = self.total.compute_rates().0.clamp(1, track.bandwidth);
        if track.average_bandwidth.is_none_or(|declared| {
            self.total.duration_us >= MIN_AVERAGE_US && declared.abs_diff(average) > average / 10
        }) {
            track.average_bandwidth = Some(average);
        }
        if track
            .frame_rate
            .is_some_and(|declared| (declared - frame_rate).abs() > frame_rate / 50.0)
        {
            track.frame_rate = Some(((frame_rate * 1000.0).round() / 1000.0).clamp(0.1, 1000.0));
        }
    }
}

impl Totals {
    /// Returns the bits and the samples per second.
    fn compute_rates(self) -> (u64, f64) {
        let duration_s = self.duration_us.max(1) as f64 / 1e6;
        let bit_rate = (self.byte_count as f64 * 8.0 / duration_s) as u64;
        (
            bit_rate.min(MAX_BANDWIDTH),
            self.sample_count as f64 / duration_s,
        )
    }
}

#[cfg(test)]
mod tests {
    use livetier_cmaf::{Item, Splitter};

    use super::*;

    fn create_measurement(file: &[u8]) -> Measurement {
        let (Item::Init(bytes) | Item::Fragment(bytes)) =
            Splitter::split_bytes(file).unwrap().remove(0);
        let mut init = InitSection::parse(&bytes).unwrap();
        init.bitrate = None;
        Measurement::new(init.into())
    }

    fn record_segment(
        measurement: &mut Measurement,
        bit_rate: usize,
        frame_rate: u64,
        published: Option<&TrackDefinition>,
    ) -> TrackDefinition {
        let totals = Totals {
            byte_count: bit_rate / 4,
            sample_count: 2 * frame_rate,
            duration_us: 2_000_000,
        };
        measurement.record_totals(totals, true);
        measurement.describe_track("track", None, published)
    }

    #[test]
    fn bandwidth_follows_the_media_after_a_slate_with_few_corrections() {
        let mut measurement =
            create_measurement(include_bytes!("../../../../media/cmaf/demo/video-180p.mp4"));
        let mut descriptions = vec![record_segment(&mut measurement, 8000, 30, None)];
        for index in 1..1000 {
            let bit_rate = if index < 300 {
                8000
            } else {
                2_800_000 + index % 3 * 200_000
            };
            descriptions.push(record_segment(
                &mut measurement,
                bit_rate,
                30,
                descriptions.last(),
            ));
        }
        for description in &descriptions[302..] {
            assert!(
                description.bandwidth * 5 / 4 >= 3_200_000
                    && description.average_bandwidth >= Some(2_700_000),
                "{description:?}"
            );
        }
        descriptions.dedup();
        assert!(descriptions.len() <= 3, "{descriptions:?}");
    }

    #[test]
    fn restart_with_another_size_and_frame_rate_is_described_at_once() {
        let mut measurement =
            create_measurement(include_bytes!("../../../../media/cmaf/demo/video-180p.mp4"));
        let published = record_segment(&mut measurement, 100_000, 30, None);
        let mut measurement =
            create_measurement(include_bytes!("../../../../media/cmaf/demo/video-360p.mp4"));
        let description = record_segment(&mut measurement, 100_000, 25, Some(&published));
        assert_eq!(
            (description.resolution.as_deref(), description.frame_rate),
            (Some("640x360"), Some(25.0))
        );
    }
}
