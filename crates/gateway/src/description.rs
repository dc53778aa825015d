//! Derives a track's description from its media. No I/O.

use livetier_cmaf::{CaptionServices, InitSection};
use livetier_publisher::{
    api::{CaptionService, Role, TrackDefinition, TrackKind, VideoRange},
    derive::{TrackSample, derive_definition},
};

use crate::{
    declarations::{Declarations, parse_roles},
    segmenter::PartInfo,
};

/// A shorter segment is measured together with the next, as HLS does for the peak bit rate.
const MIN_WINDOW_US: i64 = 1_000_000;
/// The average bit rate is corrected only by a measurement of this length.
const MIN_AVERAGE_US: i64 = 10_000_000;
const MAX_BANDWIDTH: u64 = 10_000_000_000;

/// The measurements of the media that uses one initialization section.
pub(crate) struct TrackDescriber {
    name: String,
    pub init: InitSection,
    total: Totals,
    window: Totals,
    /// The highest bit rate and sample rate of a complete window.
    peaks: Option<(u64, f64)>,
    captions: u16,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    byte_count: usize,
    sample_count: u64,
    duration_us: i64,
}

impl TrackDescriber {
    pub fn new(name: &str, init: InitSection) -> Self {
        Self {
            name: name.into(),
            init,
            total: Totals::default(),
            window: Totals::default(),
            peaks: None,
            captions: 0,
        }
    }

    pub fn record_part(&mut self, part: &PartInfo, length: usize) {
        if part.part == 0 && self.window.duration_us >= MIN_WINDOW_US {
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
            totals.byte_count += length;
            totals.sample_count = totals.sample_count.saturating_add(part.sample_count);
            totals.duration_us += part.duration_us;
        }
        self.captions |= part.source.captions;
    }

    /// Returns the description of the track's next segments. It equals `published` while that is
    /// true within the tolerances of HLS, and keeps from it what the encoder no longer states.
    pub fn describe_track(
        &self,
        declarations: &Declarations,
        published: Option<&TrackDefinition>,
    ) -> TrackDefinition {
        let mut sample = TrackSample::new(&self.name, self.init.clone());
        sample.add_fragment(
            self.total.byte_count,
            self.total.duration_us,
            self.total.sample_count,
        );
        let mut track = derive_definition(&[sample], 0, 0).tracks.remove(0);
        let declaration = declarations.get(&self.name).cloned().unwrap_or_default();
        if track.kind == TrackKind::Audio {
            track.language = declaration.language.or(track.language);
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
        track.average_bandwidth = Some(self.total.compute_rates().0.clamp(1, track.bandwidth));
        if let Some(published) = published {
            self.inherit_properties(&mut track, published);
        }
        for instream_id in CaptionServices(self.captions).list_names() {
            if !track
                .captions
                .iter()
                .any(|service| service.instream_id == instream_id)
            {
                track.captions.push(CaptionService {
                    instream_id,
                    language: None,
                });
            }
        }
        self.correct_rates(&mut track);
        track
    }

    fn inherit_properties(&self, track: &mut TrackDefinition, published: &TrackDefinition) {
        track.language = track.language.take().or(published.language.clone());
        (track.captions, track.default) = (published.captions.clone(), published.default);
        if track.roles.is_empty() {
            track.roles.clone_from(&published.roles);
        }
        let has_same_format = (&track.codecs, &track.resolution, track.channels)
            == (&published.codecs, &published.resolution, published.channels);
        if has_same_format {
            (track.bandwidth, track.average_bandwidth) =
                (published.bandwidth, published.average_bandwidth);
            track.frame_rate = published.frame_rate;
        } else {
            // The first part has a key frame, so its rate says little.
            track.bandwidth = self.init.bitrate.map_or(published.bandwidth, u64::from);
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

/// Makes the main audio track the default, or else the first without a special role.
pub(crate) fn choose_default_audio(tracks: &mut [TrackDefinition]) {
    let audio = tracks
        .iter_mut()
        .filter(|track| track.kind == TrackKind::Audio);
    if let Some(track) =
        audio.min_by_key(|track| (!track.roles.contains(&Role::Main), !track.roles.is_empty()))
    {
        track.default = true;
    }
}

#[cfg(test)]
mod tests {
    use livetier_cmaf::{Item, Splitter};

    use super::*;

    fn create_describer(file: &[u8]) -> TrackDescriber {
        let (Item::Init(bytes) | Item::Fragment(bytes)) =
            Splitter::split_bytes(file).unwrap().remove(0);
        let mut init = InitSection::parse(&bytes).unwrap();
        init.bitrate = None;
        TrackDescriber::new("track", init)
    }

    fn record_segment(
        describer: &mut TrackDescriber,
        bit_rate: usize,
        frame_rate: u64,
        published: Option<&TrackDefinition>,
    ) -> TrackDefinition {
        let part = PartInfo {
            duration_us: 2_000_000,
            sample_count: 2 * frame_rate,
            ..PartInfo::default()
        };
        describer.record_part(&part, bit_rate / 4);
        describer.describe_track(&Declarations::new(), published)
    }

    #[test]
    fn bandwidth_follows_the_media_after_a_slate_with_few_corrections() {
        let mut describer = create_describer(include_bytes!("../../publisher/demo/video-180p.mp4"));
        let mut descriptions = vec![record_segment(&mut describer, 8000, 30, None)];
        for index in 1..1000 {
            let bit_rate = if index < 300 {
                8000
            } else {
                2_800_000 + index % 3 * 200_000
            };
            descriptions.push(record_segment(
                &mut describer,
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
        let mut describer = create_describer(include_bytes!("../../publisher/demo/video-180p.mp4"));
        let published = record_segment(&mut describer, 100_000, 30, None);
        let mut describer = create_describer(include_bytes!("../../publisher/demo/video-360p.mp4"));
        let description = record_segment(&mut describer, 100_000, 25, Some(&published));
        assert_eq!(
            (description.resolution.as_deref(), description.frame_rate),
            (Some("640x360"), Some(25.0))
        );
    }

    #[test]
    fn audio_description_is_not_the_default() {
        let mut tracks = [vec![Role::Description], vec![]].map(|roles| TrackDefinition {
            kind: TrackKind::Audio,
            roles,
            ..TrackDefinition::default()
        });
        choose_default_audio(&mut tracks);
        assert_eq!(tracks.map(|track| track.default), [false, true]);
    }
}
