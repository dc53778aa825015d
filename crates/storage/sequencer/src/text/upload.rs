//! What a gateway or a direct writer sends for a text track.

use bytes::Bytes;
use livetier_timeline::{Cue, MAX_CUE_BYTES, TrackDefinition, TrackKind, validate_name};
use serde::{Deserialize, Serialize};

use super::{feed::count_cue_bytes, retention::MAX_FEED_BYTES};
use crate::{
    Rejection,
    dates::DATE_RANGE_US,
    parts::{validate_size, validate_writer},
};

/// Cues for one text track. It may be repeated, delayed and reordered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TextUpload {
    pub stream: String,
    pub sender: TextSender,
    /// With its name, and with the codec of `cues`. Only a gateway's description is ever applied.
    pub track: TrackDefinition,
    /// The `STYLE` and `REGION` blocks of WebVTT. Empty if the previous ones still apply.
    pub definitions: String,
    pub clock: CueClock,
    pub cues: Vec<Cue>,
    pub extent: TextExtent,
    /// For how long the sender has held the upload.
    pub age_us: i64,
    /// When a gateway received the upload, on the cluster clock. Any delay of the request outdates
    /// `age_us`, so the proposer derives that from this. The state machine does not read it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arrived_at_us: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub section: Option<TextSection>,
}

/// The initialization section of a named run's text or event track. The origins keep it for a gateway that
/// has lost its disk, or to which the run moves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextSection {
    /// The path to which the encoder uploaded it.
    pub file: String,
    pub bytes: Bytes,
}

impl TextSection {
    pub(super) fn count_bytes(&self) -> usize {
        self.file.len() + self.bytes.len()
    }
}

/// Whose timeline the cues of an upload belong to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TextSender {
    /// The current writer's or source's. The name is empty if the request stated none.
    Writer(String),
    /// That of the encoder run with this name.
    Run(String),
    /// That of the newest run on the gateway with this name.
    Gateway(String),
}

/// What the times of a cue count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CueClock {
    /// The decode time of the audio and video.
    #[default]
    Media,
    /// The same, modulo 2^33 ticks of 90 kHz.
    Mpeg2,
    /// The program date, so the cue belongs to no particular run.
    Date,
}

/// Up to which time the sender has no further cues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TextExtent {
    /// It may send cues for any time.
    #[default]
    Unknown,
    /// The upload is an initialization section, which fragments will follow.
    Announced,
    /// Up to this decode time.
    Until(i64),
    /// The upload is the WebVTT segment with this number, which states no end.
    Segment(u64),
}

impl Default for TextSender {
    fn default() -> Self {
        Self::Writer(String::new())
    }
}

impl TextUpload {
    /// Whether it comes from a direct writer, whose stream and track must exist.
    pub fn is_direct(&self) -> bool {
        matches!(self.sender, TextSender::Writer(_))
    }

    /// Checks everything that does not depend on the log's state.
    pub fn validate(&self) -> Result<(), Rejection> {
        validate_name("stream name", &self.stream)?;
        self.track.validate()?;
        if self.track.kind != TrackKind::Text {
            return Err(Rejection::Invalid(format!(
                "the kind of track {:?} must be \"text\"",
                self.track.name
            )));
        }
        match &self.sender {
            TextSender::Writer(name) => validate_writer(name)?,
            TextSender::Run(name) => validate_name("run name", name)?,
            TextSender::Gateway(name) => {
                validate_size("the length of gateway", name.len() as u64, 256)?;
            }
        }
        let lengths = self.cues.iter().map(Cue::count_bytes);
        validate_size(
            "the size in bytes of a cue or of the WebVTT header",
            lengths.fold(self.definitions.len().max(1), usize::max) as u64,
            MAX_CUE_BYTES as u64,
        )?;
        let end_us = match self.extent {
            TextExtent::Until(time_us) => time_us,
            _ => 0,
        };
        let times_us = (self.cues.iter()).flat_map(|cue| [cue.start_us, cue.end_us, cue.offset_us]);
        let range_us = -DATE_RANGE_US.end..DATE_RANGE_US.end;
        match (times_us.chain([end_us, self.age_us])).find(|time_us| !range_us.contains(time_us)) {
            Some(time_us) => Err(Rejection::Invalid(format!(
                "a cue has the time {time_us} microseconds, which is out of range"
            ))),
            None => Ok(()),
        }
    }

    /// Refuses an upload for which not even an empty feed has room. An origin calls this before it
    /// proposes the upload.
    pub fn validate_total_size(&self) -> Result<(), Rejection> {
        let section_bytes = self.section.as_ref().map_or(0, TextSection::count_bytes);
        validate_size(
            "the size in bytes of the request's cues",
            (count_cue_bytes(self.cues.iter()) + section_bytes).max(1) as u64,
            MAX_FEED_BYTES as u64,
        )
    }
}

impl CueClock {
    /// Returns the clock of an encoder's timestamps.
    pub fn for_timestamps(is_mpeg2: bool) -> Self {
        if is_mpeg2 { Self::Mpeg2 } else { Self::Media }
    }
}
