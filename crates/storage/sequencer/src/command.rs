//! The entries of the replicated log, and their results.

use std::collections::BTreeSet;

use bytes::Bytes;
use livetier_timeline::{
    DefinitionError, Epoch, Incarnation, Part, PartKey, Position, SteeringUpdate, StreamDefinition,
    TrackDefinition,
};
use serde::{Deserialize, Serialize};

use crate::{EventRequest, sources::SourceCommand, text::TextUpload};

/// One entry of the replicated log. The proposer supplies every random number and clock reading.
///
/// Stored logs are replayed, so the effect of a released variant must never change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    CreateStream {
        stream: String,
        definition: StreamDefinition,
        epoch: Epoch,
    },
    /// `writer` is empty if the request named none.
    PutInit {
        stream: String,
        track: String,
        writer: String,
        bytes: Bytes,
    },
    /// Must be proposed only after the part's bytes are synced on a quorum.
    PutPart {
        stream: String,
        track: String,
        upload: PartUpload,
    },
    /// A request that repeats a recent `request_id` has no further effect, even after later parts.
    /// A `writer` becomes the only one that may add parts, until the next discontinuity.
    /// With `explicit_gaps`, silent tracks are not padded until then.
    Discontinuity {
        stream: String,
        request_id: Option<u64>,
        writer: Option<String>,
        explicit_gaps: bool,
    },
    EndStream {
        stream: String,
    },
    DeleteStream {
        stream: String,
    },
    /// `providers` are those of the configuration, which have equal shares until the first update.
    Steer {
        update: SteeringUpdate,
        providers: BTreeSet<String>,
    },
    /// Advances the replicated clock, which drives expiry, gap padding and gradual steering.
    ///
    /// The leader proposes one about every 500 ms with the monotonic time since its previous tick
    /// or its election, and never proposes the same interval twice. So the replicated clock never
    /// runs ahead of real time, and a jump of a wall clock deletes nothing.
    Tick {
        elapsed_ms: u32,
    },
    /// Stops the padding of a track whose upload for segment `msn` has met a gap, so that a track
    /// that trails the others reaches its next position.
    ResumeTrack {
        stream: String,
        track: String,
        msn: u64,
    },
    /// Pads a track up to segment `next_msn`. Another track must have completed those before it.
    InsertGaps {
        stream: String,
        track: String,
        next_msn: u64,
        writer: String,
    },
    /// An upload has found too few origins with disk space. For the next minute, segments expire
    /// as soon as their window has passed by the clock.
    ReportFullDisks,
    /// Adds a track, or replaces its description. Earlier segments keep the previous description,
    /// unless only measurements change and `from_msn` is `None`.
    PutTrack {
        stream: String,
        description: Box<TrackDefinition>,
        from_msn: Option<u64>,
        writer: String,
    },
    /// Has no effect, but is rejected unless the stream's media ends at `end_date_us`, which is 0
    /// before the first part. The later commands of its request then have none either.
    CheckEndDate {
        stream: String,
        end_date_us: i64,
    },
    /// Precedes `DeleteStream`, and records the wall clock of the origin that received that request.
    RecordDeletionTime {
        stream: String,
        time_us: i64,
    },
    Source(Box<SourceCommand>),
    ExtendWindow {
        stream: String,
        window_s: u32,
    },
    PutLabel {
        stream: String,
        track: String,
        label: String,
    },
    PutText {
        upload: Box<TextUpload>,
        /// The proposer's cluster clock.
        received_at_us: i64,
    },
    AddEvent {
        stream: String,
        request: Box<EventRequest>,
    },
    /// A cache that has run since before `incarnation` began has no record that the origins lack.
    /// See [`crate::Sequencer::get_unconfirmed_incarnation`].
    ConfirmIncarnation {
        incarnation: Incarnation,
    },
}

impl Command {
    /// The name of the stream that this command is about.
    pub fn get_stream_name(&self) -> Option<&str> {
        match self {
            Self::CreateStream { stream, .. }
            | Self::PutInit { stream, .. }
            | Self::PutTrack { stream, .. }
            | Self::PutLabel { stream, .. }
            | Self::AddEvent { stream, .. }
            | Self::ExtendWindow { stream, .. }
            | Self::PutPart { stream, .. }
            | Self::Discontinuity { stream, .. }
            | Self::EndStream { stream }
            | Self::DeleteStream { stream }
            | Self::ResumeTrack { stream, .. }
            | Self::CheckEndDate { stream, .. }
            | Self::RecordDeletionTime { stream, .. }
            | Self::InsertGaps { stream, .. } => Some(stream),
            Self::PutText { upload, .. } => upload.is_direct().then_some(&upload.stream),
            Self::ConfirmIncarnation { .. }
            | Self::Steer { .. }
            | Self::ReportFullDisks
            | Self::Tick { .. }
            | Self::Source(_) => None,
        }
    }
}

/// The parameters of one part upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartUpload {
    pub position: Position,
    pub part: Part,
    /// Empty if the request named no writer.
    pub writer: String,
    /// The `date` parameter, in microseconds since the Unix epoch.
    pub date_us: Option<i64>,
    /// The `decode_time_us` parameter. Only that of a segment's first part is kept.
    pub decode_time_us: Option<u64>,
    /// The wall clock of the origin that received the upload: the default for `date_us`.
    pub received_at_us: i64,
}

/// The result of an accepted command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The command took effect.
    Applied,
    /// The state was already as the command requested.
    Unchanged,
    PartCommitted(PartKey),
    /// The same bytes, duration and flags were already committed at the position.
    PartDuplicate(PartKey),
    /// All tracks continue at part 0 of `next_msn`. It is 0 if the stream has no part yet.
    Discontinuity {
        next_msn: u64,
    },
}

/// The reason for which a command had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// A parameter is invalid, or a stated limit is reached.
    #[error("{0}")]
    Invalid(String),
    #[error("stream {0:?} does not exist")]
    UnknownStream(String),
    #[error("track {0:?} is not in the stream's definition")]
    UnknownTrack(String),
    #[error("stream {0:?} exists with another definition")]
    DefinitionConflict(String),
    #[error("event {0:?} exists with another start_date or other fields")]
    EventConflict(String),
    #[error("stream {0:?} does not exist: it {1}")]
    DeletedStream(String, Tombstone),
    #[error("stream {0:?} has been deleted and created again, with epoch {1}")]
    OtherEpoch(String, Epoch),
    #[error(
        "the request may be a delayed copy, because its target has changed since the revision in \
         Livetier-Revision; to apply it, send it again with that header of this reply"
    )]
    StaleRequest,
    #[error(
        "the request could be a delayed copy that was meant for an earlier {0}; to apply it, send \
         the header Livetier-Revision with its value in this or any later reply"
    )]
    PreconditionRequired(Predecessor),
    /// `next` is the track's lowest free position.
    #[error("{conflict}; the next position is {next}")]
    Conflict { conflict: Conflict, next: Position },
}

/// What a request without a precondition could have been meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Predecessor {
    #[error("stream of this name")]
    Stream,
    #[error("writer")]
    Writer,
    #[error("initialization section")]
    Section,
    #[error("description of this track")]
    Description,
    #[error("steering policy")]
    SteeringPolicy,
}

/// What remains of a stream after its deletion or expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("has {}", if *.is_expired { "expired" } else { "been deleted" })]
pub struct Tombstone {
    /// The epoch with which the stream was created.
    pub epoch: Epoch,
    pub is_expired: bool,
}

/// The reason for which a position cannot take an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Conflict {
    #[error("other bytes, another duration or other flags are committed at this position")]
    OtherValue,
    #[error("this position is in a closed segment, in a gap or before the window")]
    PositionPassed,
    #[error("this position would leave a gap")]
    PositionAhead,
    #[error("another writer owns this segment")]
    OtherWriter,
    #[error("this writer has not sent an initialization section for the track")]
    MissingInit,
    #[error("the stream has ended")]
    StreamEnded,
    #[error("the stream's media does not end at end_date_us")]
    OtherEndDate,
}

impl From<DefinitionError> for Rejection {
    fn from(error: DefinitionError) -> Self {
        Self::Invalid(error.to_string())
    }
}
