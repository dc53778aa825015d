//! The timeline: the only source of numbers, durations, dates and checksums.
//!
//! The origins commit one ordered list of [`Record`]s. Every node that applies the same prefix of
//! that list holds the same [`Timeline`], so two edges cannot disagree about a stream. This crate
//! performs no I/O and makes no decisions; `livetier-sequencer` decides which records exist.

mod dead_tracks;
mod definition;
mod events;
mod excerpt;
mod identifiers;
mod incarnations;
mod keys;
pub mod packing;
mod page;
mod paged_deque;
mod record;
mod signalling;
mod steering;
mod subset;
mod text;
mod timeline;
mod track;

pub use dead_tracks::{DEAD_TRACK_GAP_COUNT, Substitute, is_dead_at};
pub use definition::{
    DefinitionError, MAX_NAME_LENGTH, MAX_TRACKS, StreamDefinition, SupersededTrack,
    TrackDefinition, TrackKind, validate_label, validate_name,
};
pub use events::{
    Event, EventContent, InbandEventStream, ListedEvent, MAX_INBAND_EVENT_STREAMS, Scte35Message,
    SpliceSignal,
};
pub use excerpt::{Excerpt, JoinError};
pub use identifiers::{
    Checksum, ChecksumHasher, Epoch, Incarnation, InitId, PartKey, Position, TrackId,
};
pub use incarnations::{IncarnationEnd, IncarnationStart, Incarnations};
pub use keys::{KEY_ID_PLACEHOLDER, KeyChange, MediaKey, STREAM_PLACEHOLDER, validate_key_uri};
pub use paged_deque::{PackedPages, PagedDeque};
pub use record::{Part, Record, SegmentHeader, TrackChange};
pub use signalling::{CaptionService, Role, VideoRange};
pub use steering::{SHARE_TOTAL, SteeringPolicy, SteeringUpdate};
pub use text::{Cue, MAX_CUE_BYTES, TextFormat};
pub use timeline::{ApplyError, Fork, Stream, Timeline};
pub use track::{PartLookup, Segment, Track};

/// The largest part that an origin accepts.
pub const MAX_PART_BYTES: u32 = 16 << 20;
/// The largest initialization section that an origin accepts.
pub const MAX_INIT_BYTES: usize = 256 << 10;
