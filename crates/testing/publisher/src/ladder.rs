//! Synthetic media for a bitrate ladder.

use anyhow::{Result, ensure};
use bytes::Bytes;
use livetier_cmaf::MAX_FRAGMENT_BYTES;
use livetier_synthetic::PayloadHeader;

use crate::{
    PublishOptions,
    api::{StreamDefinition, TrackDefinition, TrackKind},
    options::convert_to_us,
    source::{MediaSource, PartLayout},
};

const INIT_BYTES: u32 = 800;
/// The size of a key-frame part over that of any other. With 6 parts it gives 2.0 and 0.8 times
/// the mean.
const KEY_FRAME_WEIGHT: f64 = 2.5;

pub(crate) struct Ladder {
    tracks: Vec<TrackDefinition>,
    segment_duration_us: u64,
    parts_per_segment: u64,
}

impl Ladder {
    pub fn new(options: &PublishOptions) -> Self {
        let video = options
            .video_kbps
            .iter()
            .filter(|&&kbps| kbps > 0)
            .enumerate();
        let video = video.map(|(index, &kbps)| TrackDefinition {
            name: format!("v{index}"),
            bandwidth: u64::from(kbps) * 1000,
            codecs: "avc1.64002a".into(),
            resolution: Some(select_resolution(kbps).into()),
            ..TrackDefinition::default()
        });
        let audio = options
            .audio_kbps
            .iter()
            .filter(|&&kbps| kbps > 0)
            .enumerate();
        let audio = audio.map(|(index, &kbps)| TrackDefinition {
            name: format!("a{index}"),
            kind: TrackKind::Audio,
            bandwidth: u64::from(kbps) * 1000,
            codecs: "mp4a.40.2".into(),
            language: Some("en".into()),
            ..TrackDefinition::default()
        });
        Self {
            tracks: video.chain(audio).collect(),
            segment_duration_us: convert_to_us(options.segment_duration),
            parts_per_segment: options.parts_per_segment.into(),
        }
    }

    fn compute_part_bytes(&self, track: &TrackDefinition, part: u16) -> f64 {
        let segment_bytes = track.bandwidth as f64 * self.segment_duration_us as f64 / 8e6;
        let first_weight = if track.kind == TrackKind::Video {
            KEY_FRAME_WEIGHT
        } else {
            1.0
        };
        let weight = if part == 0 { first_weight } else { 1.0 };
        segment_bytes * weight / (first_weight + (self.parts_per_segment - 1) as f64)
    }
}

impl MediaSource for Ladder {
    fn create_definition(&self, window_s: u32) -> StreamDefinition {
        let part_target_ms = self
            .segment_duration_us
            .div_ceil(self.parts_per_segment * 1000);
        StreamDefinition {
            target_duration_s: self.segment_duration_us.div_ceil(1_000_000) as u32,
            part_target_s: part_target_ms as f64 / 1000.0,
            window_s,
            segment_duration_us: None,
            tracks: self.tracks.clone(),
        }
    }

    fn describe_part(&self, track: usize, ordinal: u64) -> PartLayout {
        let part = ordinal % self.parts_per_segment;
        PartLayout {
            segment: ordinal / self.parts_per_segment,
            part: part as u16,
            start_us: ordinal * self.segment_duration_us / self.parts_per_segment,
            end_us: (ordinal + 1) * self.segment_duration_us / self.parts_per_segment,
            independent: part == 0 || self.tracks[track].kind == TrackKind::Audio,
            last: part + 1 == self.parts_per_segment,
            decode_time_us: None,
        }
    }

    fn create_bytes(&self, header: PayloadHeader, _: u64, size_scale: f64) -> Result<Bytes> {
        let track = &self.tracks[usize::from(header.track)];
        let length = (self.compute_part_bytes(track, header.part) * size_scale).round();
        ensure!(
            length <= MAX_FRAGMENT_BYTES as f64,
            "a part of track {} would have {length} bytes, but the limit is {MAX_FRAGMENT_BYTES}",
            track.name
        );
        let length = if header.init {
            INIT_BYTES
        } else {
            length as u32
        };
        Ok(PayloadHeader { length, ..header }.generate_payload().into())
    }
}

fn select_resolution(kbps: u32) -> &'static str {
    match kbps {
        ..600 => "640x360",
        600..1200 => "768x432",
        1200..2400 => "960x540",
        2400..4000 => "1280x720",
        4000..6500 => "1600x900",
        6500.. => "1920x1080",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_ladder_is_the_reference_stream() {
        let ladder = Ladder::new(&PublishOptions::new("final"));
        let definition = ladder.create_definition(7200);
        assert_eq!(
            (definition.target_duration_s, definition.part_target_s),
            (2, 0.334)
        );
        let compute_sizes = |track: usize| {
            [0, 1].map(|part| {
                ladder
                    .compute_part_bytes(&definition.tracks[track], part)
                    .round()
            })
        };
        assert_eq!(compute_sizes(3), [250_000.0, 100_000.0]);
        assert_eq!(compute_sizes(6), [5333.0; 2]);
        let layout = ladder.describe_part(0, 11);
        assert_eq!(
            (layout.segment, layout.part, layout.end_us, layout.last),
            (1, 5, 4_000_000, true)
        );
    }
}
