//! Definitions, and the definitions and names that versions 1 and 2 accepted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamDefinition<T = TrackDefinition> {
    pub target_duration_s: u32,
    pub part_target_s: f64,
    pub window_s: u32,
    pub segment_duration_us: Option<u32>,
    pub tracks: Vec<T>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrackDefinition {
    pub name: String,
    pub kind: TrackKind,
    pub bandwidth: u64,
    pub codecs: String,
    pub resolution: Option<String>,
    pub language: Option<String>,
    pub frame_rate: Option<f64>,
    pub channels: Option<u16>,
    pub average_bandwidth: Option<u64>,
    pub roles: Vec<Role>,
    pub default: bool,
    pub video_range: Option<VideoRange>,
    pub captions: Vec<CaptionService>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TrackKind {
    #[default]
    Video,
    Audio,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Main,
    Alternate,
    Commentary,
    Dub,
    Description,
    Sign,
    Emergency,
    Supplementary,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VideoRange {
    Sdr,
    Hlg,
    Pq,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CaptionService {
    instream_id: String,
    language: Option<String>,
}

impl<T> StreamDefinition<T> {
    pub fn target_us(&self) -> u64 {
        u64::from(self.target_duration_s) * 1_000_000
    }

    pub fn max_segment_us(&self) -> u64 {
        self.target_us() + 499_999
    }

    pub fn part_target_us(&self) -> u64 {
        (self.part_target_s * 1e6).round() as u64
    }

    pub fn window_us(&self) -> u64 {
        (u64::from(self.window_s) * 1_000_000).max(3 * self.target_us())
    }
}

pub fn is_valid(definition: &StreamDefinition) -> bool {
    let target_s = definition.target_duration_s;
    let names = BTreeSet::from_iter(definition.tracks.iter().map(|track| &track.name));
    (1..=30).contains(&target_s)
        && (0.02..=target_s.into()).contains(&definition.part_target_s)
        && (1..=86_400).contains(&definition.window_s)
        && (100_000..target_s * 1_000_000 + 500_000)
            .contains(&definition.segment_duration_us.unwrap_or(100_000))
        && (1..=64).contains(&names.len())
        && names.len() == definition.tracks.len()
        && definition.tracks.iter().all(is_valid_track)
}

pub fn is_valid_name(name: &str) -> bool {
    is_valid_text(name, 64, "-_.") && !name.starts_with('.')
}

fn is_valid_track(track: &TrackDefinition) -> bool {
    let is_positive = |text: &str| text.parse().is_ok_and(|number: u32| number > 0);
    let resolution = track.resolution.as_deref().unwrap_or("1x1");
    is_valid_name(&track.name)
        && (1..=10_000_000_000).contains(&track.bandwidth)
        && is_valid_text(&track.codecs, 128, ".,-+_ ")
        && resolution
            .split_once(['x', 'X'])
            .is_some_and(|(width, height)| is_positive(width) && is_positive(height))
        && is_valid_text(track.language.as_deref().unwrap_or("und"), 35, "-")
        && (0.1..=1000.0).contains(&track.frame_rate.unwrap_or(1.0))
        && (1..=64).contains(&track.channels.unwrap_or(1))
        && (1..=10_000_000_000).contains(&track.average_bandwidth.unwrap_or(1))
        && track.roles.len() <= 8
        && track.captions.len() <= 67
        && track.captions.iter().all(is_valid_caption)
}

fn is_valid_caption(service: &CaptionService) -> bool {
    let is_in_range = |prefix, maximum: u8| {
        (1..=maximum).any(|number| service.instream_id == format!("{prefix}{number}"))
    };
    (is_in_range("CC", 4) || is_in_range("SERVICE", 63))
        && is_valid_text(service.language.as_deref().unwrap_or("und"), 35, "-")
}

fn is_valid_text(text: &str, max_length: usize, punctuation: &str) -> bool {
    (1..=max_length).contains(&text.len())
        && text
            .chars()
            .all(|character| character.is_ascii_alphanumeric() || punctuation.contains(character))
}
