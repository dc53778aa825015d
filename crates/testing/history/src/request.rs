//! Identifiers of tracks and objects, and the record of one request.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Fingerprint;

/// A track, as a player can identify it without interpreting media paths.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TrackId {
    /// The directory of the multivariant playlist, such as `/live/demo`.
    pub stream: String,
    /// Whether the track is a variant, or an audio or subtitle rendition.
    pub kind: MediaKind,
    /// The index among the tracks of this kind, in the order of the multivariant playlist.
    pub index: u16,
}

/// The media type of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MediaKind {
    /// An `EXT-X-STREAM-INF` variant.
    Video,
    /// An `EXT-X-MEDIA` audio rendition, or a variant with only audio codecs.
    Audio,
    /// An `EXT-X-MEDIA` subtitle rendition.
    Subtitles,
}

/// The position of a part in its track.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The media sequence number.
    pub msn: u64,
    /// The index in the segment, or [`Position::LAST_PART`].
    pub part: u32,
}

impl Position {
    /// Stands for the last part of a segment whose parts the playlist does not list.
    pub const LAST_PART: u32 = u32::MAX;

    /// Creates a position.
    pub const fn new(msn: u64, part: u32) -> Self {
        Self { msn, part }
    }
}

/// A media object within a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectKey {
    /// An initialization section, by the CRC-64/NVME of its path and byte range.
    Init(u64),
    /// A whole segment, by media sequence number.
    Segment(u64),
    /// A part.
    Part(Position),
}

/// Why a request was sent, which decides the promises that cover it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RequestClass {
    /// The multivariant playlist.
    Multivariant,
    /// The steering manifest.
    Steering,
    /// A media playlist without `_HLS_msn`.
    PlainReload,
    /// A media playlist with `_HLS_msn`.
    BlockingReload,
    /// A part that was only hinted when the request was sent.
    Hint,
    /// Media that a playlist from the same edge had named.
    Named,
    /// Media that only a playlist from another edge had named.
    NamedElsewhere,
    /// Named media that a viewer requested after seeking back.
    Rewind,
}

/// One request and its response.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestRecord {
    /// The viewer, unique across the shards of a run.
    pub viewer: u64,
    /// The edge's configured name, or else its `host:port`.
    pub edge: String,
    /// Why the request was sent.
    pub class: RequestClass,
    /// The path, delivery directives and byte range, without tokens.
    pub url: String,
    /// When the player issued the request.
    pub sent_us: u64,
    /// When the first byte of the body arrived.
    pub first_byte_us: Option<u64>,
    /// When the response ended, failed or was abandoned.
    pub end_us: u64,
    /// The status, if a response began.
    pub status: Option<u16>,
    /// The Content-Length header.
    pub content_length: Option<u64>,
    /// The Retry-After header, if it was a valid number of seconds.
    pub retry_after_s: Option<u32>,
    /// The body bytes that arrived.
    pub body: Fingerprint,
    /// Whether HTTP framing marked the response as complete.
    pub complete: bool,
    /// For a media playlist, the highest part that it names.
    pub last: Option<Position>,
}

impl fmt::Display for TrackId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?} {}", self.stream, self.kind, self.index)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.part {
            Self::LAST_PART => write!(formatter, "{}.last", self.msn),
            part => write!(formatter, "{}.{part}", self.msn),
        }
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Init(_) => write!(formatter, "initialization section"),
            Self::Segment(msn) => write!(formatter, "segment {msn}"),
            Self::Part(position) => write!(formatter, "part {position}"),
        }
    }
}

impl fmt::Display for RequestRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            viewer,
            edge,
            url,
            body,
            ..
        } = self;
        let sent_s = self.sent_us as f64 / 1e6;
        let elapsed_ms = self.end_us.saturating_sub(self.sent_us) / 1000;
        write!(
            formatter,
            "{sent_s:.3} viewer {viewer} at {edge}: GET {url} -> "
        )?;
        match self.status {
            Some(status) if self.complete => write!(formatter, "{status}, {body}")?,
            Some(status) => write!(formatter, "{status}, incomplete, {body}")?,
            None => write!(formatter, "no response")?,
        }
        if let Some(last) = self.last {
            write!(formatter, ", last part {last}")?;
        }
        write!(formatter, ", after {elapsed_ms} ms")
    }
}
