//! The timeline as format version 1 stored it, and its conversion to the current types.
//!
//! The encoding is positional, so these types never change. Only the conversions do.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Checksum, Epoch, InitId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    pub sequence: u64,
    pub streams: BTreeMap<Epoch, Stream>,
    pub epochs: BTreeMap<Arc<str>, Epoch>,
    pub steering: SteeringPolicy,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub epoch: Epoch,
    pub name: Arc<str>,
    pub definition: StreamDefinition,
    pub tracks: Vec<Track>,
    pub ended: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamDefinition {
    pub target_duration_s: u32,
    pub part_target_s: f64,
    pub window_s: u32,
    pub segment_duration_us: Option<u32>,
    pub tracks: Vec<TrackDefinition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrackDefinition {
    pub name: String,
    pub kind: TrackKind,
    pub bandwidth: u64,
    pub codecs: String,
    pub resolution: Option<String>,
    pub language: Option<String>,
    pub frame_rate: Option<f64>,
    pub channels: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TrackKind {
    Video,
    Audio,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Track {
    pub first_msn: Option<u64>,
    pub part_indices: Range<u64>,
    pub end_us: u64,
    pub segments: VecDeque<Segment>,
    /// Each section with the number of the newest segment that refers to it.
    pub inits: BTreeMap<InitId, (Bytes, u64)>,
    pub period_starts: Vec<SegmentHeader>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub header: SegmentHeader,
    pub start_us: u64,
    pub duration_us: u32,
    pub first_part_index: u64,
    pub parts: Vec<Part>,
    pub closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentHeader {
    pub msn: u64,
    pub date_us: i64,
    pub discontinuity_sequence: u64,
    pub init: Option<InitId>,
    pub decode_time_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub duration_us: u32,
    pub length: u32,
    pub checksum: Checksum,
    pub independent: bool,
    pub last: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SteeringPolicy {
    pub weights: BTreeMap<String, u32>,
    pub shares: BTreeMap<String, u32>,
    pub drained: BTreeSet<String>,
}

impl From<Timeline> for crate::Timeline {
    fn from(stored: Timeline) -> Self {
        let streams = stored.streams.into_iter();
        Self {
            sequence: stored.sequence,
            streams: streams
                .map(|(epoch, stream)| (epoch, stream.into()))
                .collect(),
            epochs: stored.epochs,
            steering: crate::SteeringPolicy {
                weights: stored.steering.weights,
                shares: stored.steering.shares,
                drained: stored.steering.drained,
            },
        }
    }
}

impl From<Stream> for crate::Stream {
    fn from(stored: Stream) -> Self {
        Self {
            epoch: stored.epoch,
            name: stored.name,
            definition: Arc::new(stored.definition.into()),
            tracks: stored.tracks.into_iter().map(Into::into).collect(),
            ended: stored.ended,
            superseded_tracks: Arc::default(),
        }
    }
}

impl From<StreamDefinition> for crate::StreamDefinition {
    fn from(stored: StreamDefinition) -> Self {
        Self {
            target_duration_s: stored.target_duration_s,
            part_target_s: stored.part_target_s,
            window_s: stored.window_s,
            segment_duration_us: stored.segment_duration_us,
            tracks: stored.tracks.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<TrackDefinition> for crate::TrackDefinition {
    fn from(stored: TrackDefinition) -> Self {
        Self {
            name: stored.name,
            kind: match stored.kind {
                TrackKind::Video => crate::TrackKind::Video,
                TrackKind::Audio => crate::TrackKind::Audio,
            },
            bandwidth: stored.bandwidth,
            codecs: stored.codecs,
            resolution: stored.resolution,
            language: stored.language,
            frame_rate: stored.frame_rate,
            channels: stored.channels,
            ..Self::default()
        }
    }
}

impl From<Track> for crate::Track {
    fn from(stored: Track) -> Self {
        let inits = stored.inits.into_iter();
        let mut track = Self {
            first_msn: stored.first_msn,
            unlisted_end_msn: 0,
            part_indices: stored.part_indices,
            end_us: stored.end_us,
            segments: stored.segments.into_iter().map(Into::into).collect(),
            inits: inits
                .map(|(id, (bytes, last_msn))| (id, crate::track::InitSection { bytes, last_msn }))
                .collect(),
            period_starts: stored.period_starts.into_iter().map(Into::into).collect(),
        };
        track.rebuild_period_starts();
        track
    }
}

impl From<Segment> for crate::Segment {
    fn from(stored: Segment) -> Self {
        Self {
            header: stored.header.into(),
            start_us: stored.start_us,
            duration_us: stored.duration_us,
            first_part_index: stored.first_part_index,
            parts: stored.parts.into_iter().map(Into::into).collect(),
            closed: stored.closed,
        }
    }
}

impl From<SegmentHeader> for crate::SegmentHeader {
    fn from(stored: SegmentHeader) -> Self {
        Self {
            msn: stored.msn,
            date_us: stored.date_us,
            program_date_offset_us: 0,
            discontinuity_sequence: stored.discontinuity_sequence,
            init: stored.init,
            decode_time_us: stored.decode_time_us,
        }
    }
}

impl From<Part> for crate::Part {
    fn from(stored: Part) -> Self {
        Self {
            duration_us: stored.duration_us,
            length: stored.length,
            checksum: stored.checksum,
            independent: stored.independent,
            last: stored.last,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_gaps_become_runs_of_their_own() {
        let create_segment = |msn, part_count| Segment {
            header: SegmentHeader {
                msn,
                date_us: 0,
                discontinuity_sequence: 0,
                init: Some(InitId(1)),
                decode_time_us: None,
            },
            start_us: 0,
            duration_us: 1,
            first_part_index: 0,
            parts: vec![
                Part {
                    duration_us: 1,
                    length: 1,
                    checksum: Checksum([0; 16]),
                    independent: true,
                    last: true
                };
                part_count
            ],
            closed: true,
        };
        let track = crate::Track::from(Track {
            first_msn: Some(5),
            segments: [
                create_segment(5, 1),
                create_segment(6, 0),
                create_segment(7, 1),
            ]
            .into(),
            period_starts: vec![create_segment(0, 1).header],
            ..Track::default()
        });
        let runs = track
            .period_starts()
            .iter()
            .map(|start| (start.msn, start.init.is_some()));
        assert_eq!(Vec::from_iter(runs), [(0, true), (6, false), (7, true)]);
    }
}
