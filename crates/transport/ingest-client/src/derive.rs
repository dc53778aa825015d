//! Derives a stream's definition from its CMAF tracks.

use livetier_cmaf::{InitSection, MediaFormat};

use crate::api::{StreamDefinition, TrackDefinition, TrackKind};

/// A track's initialization section, with measurements of some of its fragments.
#[derive(Clone, Debug)]
pub struct TrackSample {
    name: String,
    init: InitSection,
    total_bytes: u64,
    total_duration_us: i64,
    sample_count: u64,
    max_part_duration_us: i64,
}

/// Returns the definition of a stream with `tracks`, in that order.
pub fn derive_definition(
    tracks: &[TrackSample],
    segment_duration_us: i64,
    window_s: u32,
) -> StreamDefinition {
    let part_duration_us = tracks
        .iter()
        .map(|track| track.max_part_duration_us)
        .max()
        .unwrap_or(0);
    let part_target_s = (part_duration_us as f64 / 1000.0).ceil().max(20.0) / 1000.0;
    StreamDefinition {
        target_duration_s: compute_target_duration_s(segment_duration_us)
            .max(part_target_s.ceil() as u32),
        part_target_s,
        window_s,
        segment_duration_us: Some(segment_duration_us.clamp(100_000, 30_000_000) as u32),
        tracks: tracks.iter().map(TrackSample::derive_definition).collect(),
    }
}

/// Returns the target duration for segments of about `segment_duration_us`. It leaves room for one
/// more audio part, and is at least 2 s so that a short first segment does not limit later ones.
pub fn compute_target_duration_s(segment_duration_us: i64) -> u32 {
    ((segment_duration_us + 900_000) / 1_000_000).clamp(2, 30) as u32
}

impl TrackSample {
    /// Starts a sample without fragments.
    pub fn new(name: &str, init: InitSection) -> Self {
        Self {
            name: name.into(),
            init,
            total_bytes: 0,
            total_duration_us: 0,
            sample_count: 0,
            max_part_duration_us: 0,
        }
    }

    /// Adds the measurements of one fragment.
    pub fn add_fragment(&mut self, length: usize, duration_us: i64, sample_count: u64) {
        self.total_bytes += length as u64;
        self.total_duration_us += duration_us;
        self.sample_count = self.sample_count.saturating_add(sample_count);
        self.max_part_duration_us = self.max_part_duration_us.max(duration_us);
    }

    /// Returns the track's description.
    pub fn derive_definition(&self) -> TrackDefinition {
        let duration_s = self.total_duration_us.max(1) as f64 / 1e6;
        let measured_bitrate = (self.total_bytes as f64 * 8.0 / duration_s) as u64;
        // A constant-quality encoder declares no rate, or a default that it does not follow.
        let declared_bitrate = self
            .init
            .bitrate
            .map(u64::from)
            .filter(|bitrate| 2 * bitrate >= measured_bitrate);
        let mut track = TrackDefinition {
            name: self.name.clone(),
            bandwidth: declared_bitrate
                .unwrap_or(measured_bitrate)
                .clamp(1, 10_000_000_000),
            codecs: self.init.codecs.clone(),
            ..TrackDefinition::default()
        };
        match self.init.format {
            MediaFormat::Video { width, height } => {
                let frame_rate = (self.sample_count as f64 / duration_s * 1000.0).round() / 1000.0;
                track.resolution = (width > 0 && height > 0).then(|| format!("{width}x{height}"));
                track.frame_rate = (0.1..=1000.0).contains(&frame_rate).then_some(frame_rate);
            }
            MediaFormat::Audio { channels } => {
                track.kind = TrackKind::Audio;
                track.language = self.init.language.clone();
                track.channels = (1..=64).contains(&channels).then_some(channels);
            }
            MediaFormat::Text => track.kind = TrackKind::Text,
        }
        track
    }
}
