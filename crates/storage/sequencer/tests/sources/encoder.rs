//! A model of an encoder behind a gateway, which yields each part at its arrival time.

use std::ops::Range;

use bytes::Bytes;
use livetier_sequencer::sources::{Fingerprint, SourcePart};
use livetier_timeline::{Checksum, InitId, TrackDefinition, TrackKind};

pub const SECOND: i64 = 1_000_000;
const FRAME_US: i64 = 20_000;

/// Times count from the encoder's start, unless their names say otherwise.
#[derive(Clone)]
pub struct Encoder {
    pub id: &'static str,
    pub gateway: &'static str,
    /// Encoders with equal content produce identical samples at equal decode times.
    pub content: &'static str,
    /// From the start of the test.
    pub start_us: i64,
    pub duration_us: i64,
    pub first_decode_time_us: i64,
    pub continues_stream: bool,
    /// The real time that passes in one second of the encoder's clock.
    pub second_us: i64,
    pub tracks: Vec<EncoderTrack>,
}

#[derive(Clone)]
pub struct EncoderTrack {
    pub description: TrackDefinition,
    pub fragment_us: i64,
    /// The last one repeats.
    pub key_frame_intervals_us: Vec<i64>,
    pub has_marks: bool,
    pub delay_us: i64,
    /// Parts that start in these ranges are lost, or never produced.
    pub holes: Vec<Range<i64>>,
    pub dropouts: Vec<Range<i64>>,
    pub section_change_us: i64,
}

/// A part at its gateway.
#[derive(Clone)]
pub struct Upload {
    pub encoder: Encoder,
    pub description: TrackDefinition,
    pub section: Bytes,
    pub part: SourcePart,
    /// The decode time of the part before it in the encoder's output.
    pub previous_us: Option<i64>,
    /// From the start of the test.
    pub captured_at_us: i64,
}

pub fn create_track(name: &str) -> EncoderTrack {
    let is_video = name.starts_with('v');
    EncoderTrack {
        description: TrackDefinition {
            name: name.into(),
            kind: if is_video {
                TrackKind::Video
            } else {
                TrackKind::Audio
            },
            bandwidth: 100_000,
            codecs: if is_video { "avc1.64001e" } else { "mp4a.40.2" }.into(),
            ..TrackDefinition::default()
        },
        fragment_us: if is_video { 400_000 } else { 340_000 },
        key_frame_intervals_us: vec![2 * SECOND],
        has_marks: is_video,
        delay_us: 0,
        holes: Vec::new(),
        dropouts: Vec::new(),
        section_change_us: i64::MAX,
    }
}

/// Returns an encoder with the tracks `v0`, `v1` and `a0`, which runs during `times_ms`.
pub fn create_encoder(id: &'static str, gateway: &'static str, times_ms: Range<i64>) -> Encoder {
    Encoder {
        id,
        gateway,
        content: id,
        start_us: times_ms.start * 1000,
        duration_us: (times_ms.end - times_ms.start) * 1000,
        first_decode_time_us: 0,
        continues_stream: false,
        second_us: SECOND,
        tracks: ["v0", "v1", "a0"].map(create_track).into(),
    }
}

impl Encoder {
    pub fn edit_tracks(mut self, prefix: &str, edit: impl Fn(&mut EncoderTrack)) -> Self {
        let tracks = self.tracks.iter_mut();
        tracks
            .filter(|track| track.description.name.starts_with(prefix))
            .for_each(edit);
        self
    }

    /// `origin_us` is the cluster time at the start of the test.
    pub fn list_uploads(&self, origin_us: i64) -> Vec<Upload> {
        let tracks = self.tracks.iter();
        tracks
            .flat_map(|track| self.list_track_uploads(track, origin_us))
            .collect()
    }

    fn list_track_uploads(&self, track: &EncoderTrack, origin_us: i64) -> Vec<Upload> {
        let (name, is_video) = (
            &track.description.name,
            track.description.kind == TrackKind::Video,
        );
        let mut intervals_us = track.key_frame_intervals_us.iter().copied();
        let last_interval_us = intervals_us.clone().next_back().unwrap();
        let (mut uploads, mut time_us, mut key_frame_us) = (Vec::new(), 0, 0);
        let (mut previous_us, mut follows_hole) = (None, false);
        loop {
            let is_key_frame = time_us == key_frame_us;
            if is_key_frame {
                key_frame_us += intervals_us.next().unwrap_or(last_interval_us);
            }
            let limit_us = if is_video || track.has_marks {
                key_frame_us
            } else {
                i64::MAX
            };
            let range_us = time_us..limit_us.min(time_us + track.fragment_us);
            time_us = range_us.end;
            if range_us.end > self.duration_us {
                return uploads;
            }
            let contains_part =
                |ranges: &[Range<i64>]| ranges.iter().any(|range| range.contains(&range_us.start));
            if contains_part(&track.dropouts) {
                continue;
            }
            let [start_us, end_us] =
                [range_us.start, range_us.end].map(|time_us| time_us + self.first_decode_time_us);
            let previous_us = previous_us.replace(start_us);
            if contains_part(&track.holes) {
                follows_hole = true;
                continue;
            }
            let section = Bytes::from(format!(
                "{name} {}",
                range_us.start >= track.section_change_us
            ));
            let data = format!("{} {name} {start_us}", self.content);
            let part = SourcePart {
                start_us,
                end_us,
                last_sample: Fingerprint::compute(end_us - FRAME_US, data.as_bytes()),
                length: 1000,
                checksum: Checksum::compute(format!("{} {data}", self.id).as_bytes()),
                section: InitId::compute(&section),
                arrived_at_us: origin_us
                    + self.start_us
                    + range_us.end * self.second_us / SECOND
                    + track.delay_us,
                fragment_duration_us: (end_us - start_us) as u32,
                presentation_lead_us: 0,
                independent: is_key_frame || !is_video,
                starts_segment: is_key_frame && track.has_marks,
                follows_hole: std::mem::take(&mut follows_hole),
            };
            uploads.push(Upload {
                encoder: self.clone(),
                description: track.description.clone(),
                section,
                part,
                previous_us,
                captured_at_us: self.start_us + range_us.start,
            });
        }
    }
}
