//! The records from which every node builds its timeline.
//!
//! What is sent or stored for each part has one-letter tags, and omits default values.

use std::sync::Arc;

use bytes::Bytes;
use livetier_encoding::is_default;
use serde::{Deserialize, Serialize};

use crate::{
    Checksum, Cue, Epoch, Event, InitId, KeyChange, PartKey, SteeringPolicy, StreamDefinition,
    SupersededTrack, TrackId,
};

/// One committed change. The cluster's records are numbered contiguously from 1; that number is
/// the record's *sequence*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    StreamCreated {
        epoch: Epoch,
        name: Arc<str>,
        definition: Arc<StreamDefinition>,
    },
    /// Closes every open segment. No part follows.
    StreamEnded {
        epoch: Epoch,
    },
    /// The stream was deleted, or has ended and expired.
    StreamDeleted {
        epoch: Epoch,
    },
    #[serde(rename = "T")]
    TrackChanged {
        #[serde(rename = "e")]
        epoch: Epoch,
        #[serde(rename = "t")]
        track: TrackId,
        #[serde(rename = "c")]
        change: TrackChange,
    },
    SteeringChanged(SteeringPolicy),
    /// Replaces the definition, which may have more tracks than before, and the earlier descriptions.
    DefinitionChanged {
        epoch: Epoch,
        definition: Arc<StreamDefinition>,
        superseded_tracks: Arc<[SupersededTrack]>,
    },
    EventAdded {
        epoch: Epoch,
        event: Arc<Event>,
    },
    /// Removes every event that ends before `first_date_us`.
    EventsExpired {
        epoch: Epoch,
        first_date_us: i64,
    },
}

/// A change to one track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TrackChange {
    /// Adds an initialization section, just before the first segment that refers to it.
    InitAdded(Bytes),
    /// Sets the key, just before the first segment that uses it.
    KeyChanged(Box<KeyChange>),
    /// Appends a part. With `header`, it closes the open segment and is part 0 of a new one.
    #[serde(rename = "P")]
    PartAdded {
        #[serde(rename = "i")]
        index: u64,
        #[serde(rename = "h", default, skip_serializing_if = "is_default")]
        header: Option<SegmentHeader>,
        #[serde(rename = "p")]
        part: Part,
    },
    /// Like `PartAdded`, in a text track. `cues` are those of the part that its segment lacks.
    #[serde(rename = "X")]
    TextAdded {
        #[serde(rename = "i")]
        index: u64,
        #[serde(rename = "h", default, skip_serializing_if = "is_default")]
        header: Option<SegmentHeader>,
        #[serde(rename = "p")]
        part: Part,
        #[serde(rename = "c", default, skip_serializing_if = "is_default")]
        cues: Vec<Cue>,
    },
    /// Closes the open segment, whose last part was not marked as such.
    SegmentClosed,
    /// Closes the open segment and appends a whole segment without media.
    GapAdded {
        header: SegmentHeader,
        duration_us: u32,
    },
    /// Removes every segment before `first_msn`, and so every part before `first_part_index`.
    Expired {
        first_msn: u64,
        first_part_index: u64,
    },
    /// Removes every segment before `first_msn` from the playlists. They stay fetchable.
    Unlisted { first_msn: u64 },
}

/// The committed description of one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    #[serde(rename = "d")]
    pub duration_us: u32,
    /// The size in bytes, at least 1. A part of a text track has no stored bytes, and no checksum.
    #[serde(rename = "l")]
    pub length: u32,
    #[serde(rename = "c")]
    pub checksum: Checksum,
    /// A decoder can start at this part.
    #[serde(rename = "i", default, skip_serializing_if = "is_default")]
    pub independent: bool,
    /// The encoder marked this part as the end of its segment.
    #[serde(rename = "e", default, skip_serializing_if = "is_default")]
    pub last: bool,
}

/// The properties of a segment that are fixed by its first part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentHeader {
    #[serde(rename = "m")]
    pub msn: u64,
    /// The date of the first sample, in microseconds since the Unix epoch. No period starts before
    /// the end of the previous one.
    #[serde(rename = "d")]
    pub date_us: i64,
    /// What HLS playlists add to `date_us`. It is negative if the writer stated an earlier date.
    #[serde(rename = "o", default, skip_serializing_if = "is_default")]
    pub program_date_offset_us: i64,
    /// The number of discontinuities before this segment's media. It is equal in all tracks.
    #[serde(rename = "s", default, skip_serializing_if = "is_default")]
    pub discontinuity_sequence: u64,
    /// Absent only for a gap in a track that has not had a part yet.
    #[serde(rename = "i", default, skip_serializing_if = "is_default")]
    pub init: Option<InitId>,
    /// The decode time of the first sample, if the publisher stated it. DASH periods need it.
    #[serde(rename = "t", default, skip_serializing_if = "is_default")]
    pub decode_time_us: Option<u64>,
}

impl SegmentHeader {
    /// Sets the date, and shifts the decode time by the same amount.
    pub fn move_to_date(&mut self, date_us: i64) {
        let shift_us = date_us.saturating_sub(std::mem::replace(&mut self.date_us, date_us));
        self.decode_time_us =
            (self.decode_time_us).map(|time_us| time_us.saturating_add_signed(shift_us));
    }
}

impl Record {
    /// The stream that this record changes.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::StreamCreated { epoch, .. }
            | Self::DefinitionChanged { epoch, .. }
            | Self::EventAdded { epoch, .. }
            | Self::EventsExpired { epoch, .. }
            | Self::StreamEnded { epoch }
            | Self::StreamDeleted { epoch }
            | Self::TrackChanged { epoch, .. } => Some(*epoch),
            Self::SteeringChanged(_) => None,
        }
    }

    /// The stored part that this record adds.
    pub fn as_part(&self) -> Option<(PartKey, &Part)> {
        match self {
            Self::TrackChanged {
                epoch,
                track,
                change: TrackChange::PartAdded { index, part, .. },
            } => Some((
                PartKey {
                    epoch: *epoch,
                    track: *track,
                    index: *index,
                },
                part,
            )),
            _ => None,
        }
    }
}
