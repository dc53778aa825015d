//! What the encoders and the viewers have observed in one simulation.

use std::collections::BTreeMap;

use bytes::Bytes;
use livetier_gateway::core::Failure;
use livetier_timeline::{Epoch, Part, SegmentHeader, Stream};

use crate::encoder::Content;

#[derive(Default)]
pub struct History {
    /// In the order of time, as are the other lists.
    pub arrivals: Vec<Arrival>,
    /// By the index of the upload.
    pub replies: BTreeMap<usize, Reply>,
    /// Uploads that a gateway accepted and never answered, although it kept running.
    pub unanswered_uploads: Vec<usize>,
    /// By the stream's original epoch and the track's name.
    pub timelines: BTreeMap<(Epoch, String), Vec<Entry>>,
    pub operations: Vec<Operation>,
    /// Each part that any recording has had.
    pub appends: Vec<RecordedPart>,
    /// The parts that a recovery has removed from `appends`.
    pub lost_appends: Vec<RecordedPart>,
    /// The parts of all recordings at the end.
    pub recordings: Vec<RecordedPart>,
    /// The largest that the stream has had.
    pub target_duration_us: i64,
    /// When the origins first had the cue and the event with each label.
    pub signal_times_us: BTreeMap<String, i64>,
    /// The stream at the end.
    pub stream: Option<Stream>,
    /// Broken rules that were noticed during the simulation.
    pub errors: Vec<String>,
}

/// A gateway has read one chunk of an upload.
pub struct Arrival {
    pub upload: usize,
    pub content: Content,
    pub time_us: i64,
}

pub struct Reply {
    pub time_us: i64,
    pub result: Result<(), Failure>,
}

/// A part or a gap in a track of the stream.
pub struct Entry {
    pub time_us: i64,
    pub header: SegmentHeader,
    /// `None` for a gap.
    pub media: Option<PublishedPart>,
}

pub struct PublishedPart {
    pub part: Part,
    pub section: Bytes,
    pub bytes: Bytes,
}

pub struct RecordedPart {
    /// When it was committed, and when a tick first found it removed.
    pub time_us: i64,
    pub removed_at_us: Option<i64>,
    /// The name of the gateway that has appended it.
    pub gateway: String,
    pub source: String,
    pub track: String,
    pub start_us: i64,
    pub section: Bytes,
    pub bytes: Bytes,
}

/// An operator's request that has taken effect.
#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub kind: OperationKind,
    pub requested_at_us: i64,
    pub committed_at_us: i64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OperationKind {
    Discontinuity,
    End,
    Delete,
}
