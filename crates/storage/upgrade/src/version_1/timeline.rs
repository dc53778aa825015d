//! The types of the timeline that differ from those of version 2, and their conversion.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use serde::{Deserialize, Serialize};

use crate::version_2::{
    definition::{self, TrackKind},
    timeline::{self as version_2, InitSection, Timeline},
};

pub type StreamDefinition = definition::StreamDefinition<TrackDefinition>;
pub type Segment = version_2::Segment<SegmentHeader>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub epoch: u64,
    pub name: String,
    pub definition: StreamDefinition,
    pub tracks: Vec<Track>,
    pub ended: bool,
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Track {
    pub first_msn: Option<u64>,
    pub part_indices: Range<u64>,
    pub end_us: u64,
    pub segments: VecDeque<Segment>,
    pub inits: BTreeMap<u64, InitSection>,
    pub period_starts: Vec<SegmentHeader>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SegmentHeader {
    pub msn: u64,
    pub date_us: i64,
    pub discontinuity_sequence: u64,
    pub init: Option<u64>,
    pub decode_time_us: Option<u64>,
}

pub fn convert_timeline(stored: Timeline<Stream>) -> Timeline {
    let convert_stream = |stored: Stream| version_2::Stream {
        epoch: stored.epoch,
        name: stored.name,
        definition: convert_definition(stored.definition),
        tracks: stored.tracks.into_iter().map(convert_track).collect(),
        ended: stored.ended,
        superseded_tracks: Vec::new(),
    };
    let streams = stored.streams.into_iter();
    Timeline {
        sequence: stored.sequence,
        streams: streams
            .map(|(epoch, stream)| (epoch, convert_stream(stream)))
            .collect(),
        epochs: stored.epochs,
        steering: stored.steering,
    }
}

pub fn convert_definition(stored: StreamDefinition) -> definition::StreamDefinition {
    let convert_track = |stored: TrackDefinition| definition::TrackDefinition {
        name: stored.name,
        kind: stored.kind,
        bandwidth: stored.bandwidth,
        codecs: stored.codecs,
        resolution: stored.resolution,
        language: stored.language,
        frame_rate: stored.frame_rate,
        channels: stored.channels,
        ..Default::default()
    };
    definition::StreamDefinition {
        target_duration_s: stored.target_duration_s,
        part_target_s: stored.part_target_s,
        window_s: stored.window_s,
        segment_duration_us: stored.segment_duration_us,
        tracks: stored.tracks.into_iter().map(convert_track).collect(),
    }
}

fn convert_track(stored: Track) -> version_2::Track {
    let convert_segment = |stored: Segment| version_2::Segment {
        header: convert_header(stored.header),
        start_us: stored.start_us,
        duration_us: stored.duration_us,
        first_part_index: stored.first_part_index,
        parts: stored.parts,
        closed: stored.closed,
    };
    let mut track = version_2::Track {
        first_msn: stored.first_msn,
        unlisted_end_msn: 0,
        part_indices: stored.part_indices,
        end_us: stored.end_us,
        segments: stored.segments.into_iter().map(convert_segment).collect(),
        inits: stored.inits,
        period_starts: stored
            .period_starts
            .into_iter()
            .map(convert_header)
            .collect(),
    };
    // Version 1 had no runs of gaps, so the runs of the retained segments are recorded again.
    (track.period_starts).retain(|start| Some(start.msn) < stored.first_msn);
    for index in 0..track.segments.len() {
        let segment = &track.segments[index];
        track.record_period_start(segment.header, segment.is_gap());
    }
    track
}

fn convert_header(stored: SegmentHeader) -> version_2::SegmentHeader {
    version_2::SegmentHeader {
        msn: stored.msn,
        date_us: stored.date_us,
        program_date_offset_us: 0,
        discontinuity_sequence: stored.discontinuity_sequence,
        init: stored.init,
        decode_time_us: stored.decode_time_us,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_gaps_become_runs_of_their_own() {
        let part = version_2::Part {
            duration_us: 1,
            length: 1,
            checksum: [0; 16],
            independent: true,
            last: true,
        };
        let create_segment = |msn, part_count| Segment {
            header: SegmentHeader {
                msn,
                date_us: 0,
                discontinuity_sequence: 0,
                init: Some(1),
                decode_time_us: None,
            },
            start_us: 0,
            duration_us: 1,
            first_part_index: 0,
            parts: vec![part; part_count],
            closed: true,
        };
        let track = convert_track(Track {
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
        let runs = (track.period_starts.iter()).map(|start| (start.msn, start.init.is_some()));
        assert_eq!(Vec::from_iter(runs), [(0, true), (6, false), (7, true)]);
    }
}
