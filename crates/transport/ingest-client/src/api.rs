//! The documents of the ingest API.

use bytes::Bytes;
pub use livetier_timeline::{CaptionService, Role, TrackDefinition, TrackKind, VideoRange};
use serde::{Deserialize, Serialize};

/// The body of `PUT /v1/streams/{stream}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamDefinition<Track = TrackDefinition> {
    pub target_duration_s: u32,
    pub part_target_s: f64,
    pub window_s: u32,
    /// The nominal segment duration of a CMAF stream.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub segment_duration_us: Option<u32>,
    pub tracks: Vec<Track>,
}

/// The reply to `GET /v1/streams/{stream}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamStatus {
    #[serde(flatten)]
    pub definition: StreamDefinition<TrackStatus>,
    /// The stream has had a part.
    pub started: bool,
    pub ended: bool,
    /// The only writer that may add parts, if the latest discontinuity named one.
    pub writer: Option<String>,
    /// The number of discontinuity requests so far.
    pub writer_term: u64,
    /// The `next_msn` that the latest discontinuity returned.
    pub writer_first_msn: Option<u64>,
    /// The epoch with which the stream was created. A forced recovery does not change it.
    pub original_epoch: String,
    /// The latest date at which a track's media ends, in microseconds since the Unix epoch.
    pub end_date_us: Option<i64>,
    /// The time since the stream's creation, last part or end, while the origins had a quorum.
    pub idle_ms: u64,
}

/// A track and its lowest free position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrackStatus {
    #[serde(flatten)]
    pub definition: TrackDefinition,
    pub next_msn: u64,
    pub next_part: u32,
    /// The track's newest segment is a gap.
    #[serde(default)]
    pub in_gap: bool,
}

/// One part and the parameters of its upload.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartUpload {
    pub stream: String,
    pub track: String,
    pub msn: u64,
    pub part: u32,
    pub duration_us: u32,
    pub independent: bool,
    pub last: bool,
    pub writer: Option<String>,
    /// Microseconds since the Unix epoch. The origin uses it only in the first segment of the
    /// stream, and in the first after a discontinuity.
    pub date_us: Option<i64>,
    /// The media timestamp of a CMAF part.
    pub decode_time_us: Option<u64>,
    pub bytes: Bytes,
}

/// The `reason` in the body of a 409 reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictReason {
    OtherValue,
    PositionPassed,
    PositionAhead,
    OtherWriter,
    MissingInit,
    StreamEnded,
    OtherEpoch,
    /// Comes with 503. The client repeats such a request by itself.
    StaleRequest,
    /// Comes with 503 from an origin that serves older streams first, or with 403.
    OverCapacity,
    #[default]
    #[serde(other)]
    Unspecified,
}

impl<Track> StreamDefinition<Track> {
    /// The longest part that the origin accepts.
    pub fn part_target_us(&self) -> i64 {
        (self.part_target_s * 1e6).round() as i64
    }
}

/// A forced recovery adds this to the revision of the state from which it starts, which may be an old backup.
pub(crate) const GENERATION_REVISIONS: u64 = 1 << 40;

/// Checks the name of a stream, track or writer. A valid name needs no escaping in a URL or a file
/// path. `field` labels the name in the error.
pub fn validate_name(field: &str, name: &str) -> anyhow::Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    anyhow::ensure!(
        (1..=64).contains(&name.len()) && !name.starts_with('.') && name.bytes().all(is_allowed),
        "{field} {:?} must have 1 to 64 ASCII letters, digits, '-', '_' or '.', and must not start with '.'",
        &name[..name.floor_char_boundary(80)]
    );
    Ok(())
}
