//! What a gateway sends to the origins about one encoder run, and what it gets back.
//!
//! Fields that end in `_at_us` are on the cluster clock. Other times are decode times of the run.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use livetier_encoding::is_default;
use livetier_timeline::{Checksum, InitId, MediaKey, TrackDefinition};
use serde::{Deserialize, Serialize};

use super::{EncoderPosition, Numbering, SourceEvent};

/// The largest number of parts in one [`AppendRequest`].
pub const MAX_APPEND_PARTS: usize = 256;
pub(super) const MAX_DERIVED_PREFIX_LENGTH: usize = 47;

/// The only request of a gateway. Without parts it is a status query and a heartbeat. It may be
/// repeated, delayed and reordered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct AppendRequest {
    pub stream: String,
    /// The run's name, or an identifier that the gateway has generated for it.
    pub source: String,
    /// The name of the run to which `source` belongs, if it has one and the sender remembers it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub run: Option<String>,
    /// Rises by one each time that the timestamps of `run` go back. The first source that is stored has 0.
    #[serde(skip_serializing_if = "is_default")]
    pub generation: i32,
    /// The timestamps of `run` have gone back without a rising number, so its numbers do not order its sources.
    #[serde(skip_serializing_if = "is_default")]
    pub has_restarted_numbers: bool,
    /// The sender's node name.
    pub gateway: String,
    /// The sender's cluster clock.
    pub sent_at_us: i64,
    /// The sender's readings before and after a reply last made its synchronized clock step. The
    /// times up to the first are that much behind those of a gateway that has only had the new time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clock_step_us: Option<Range<i64>>,
    /// No later than the arrival of the run's first request at the sender.
    pub started_at_us: i64,
    /// All media of `stream`, in any source, that reached the sender before this time is either
    /// committed or in this request. It is ignored if an append of this request is not accepted.
    pub complete_at_us: i64,
    /// The sender has no media and no running encoder for `stream`, and stops its heartbeats.
    pub is_idle: bool,
    /// The sender has just received an initialization section for video that `stream` does not use yet.
    #[serde(skip_serializing_if = "is_default")]
    pub has_new_section: bool,
    /// The run's earlier media was published through the parts API.
    pub continues_stream: bool,
    /// An earlier reply had [`SourceState::Selected`]. Only version 3 sends and reads this.
    #[serde(skip_serializing_if = "is_default")]
    pub was_selected: bool,
    /// Requests [`TrackStatus::section`] and [`SourceStatus::derived_sources`].
    pub include_sections: bool,
    pub settings: SourceSettings,
    pub tracks: Vec<TrackAppend>,
}

/// The gateway's configuration that the planner needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SourceSettings {
    /// The window of a stream that this source creates, and of its recording without a stream.
    pub window_s: u32,
    /// How long the selected source may be overdue before this one replaces it.
    pub takeover_delay_ms: u32,
}

/// A compare-and-swap on one track's recording.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TrackAppend {
    pub track: String,
    /// Required with the track's first parts. A later one replaces it.
    pub description: Option<TrackDefinition>,
    /// The initialization sections of `parts` that [`TrackStatus::section_ids`] lacks.
    pub sections: Vec<Bytes>,
    /// The end of the stored range that precedes `parts`, or `None` if none does. The append is
    /// accepted only if that is so, and `parts` end before the next stored range.
    pub previous_end_us: Option<i64>,
    /// If `parts` follow a hole, the sample that preceded them in the encoder's request. An append
    /// that ends with another sample at that time is not accepted.
    #[serde(skip_serializing_if = "is_default")]
    pub previous_sample: Option<Fingerprint>,
    /// The fragment with the first sample of `parts`, if its run has a name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<EncoderPosition>,
    /// In decode order.
    pub parts: Vec<SourcePart>,
    /// The `start_us` and the key of the first encrypted part, and of each that has another key.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<(i64, MediaKey)>,
    /// The events in the `emsg` boxes of `parts`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<SourceEvent>,
    /// The decode time of the oldest sample that the sender still holds. It selects
    /// [`TrackStatus::ranges`] and [`TrackStatus::fingerprints`], and has no other effect.
    pub pending_from_us: Option<i64>,
    /// Requests [`TrackStatus::part`].
    #[serde(skip_serializing_if = "is_default")]
    pub include_part: bool,
}

/// Consecutive samples of one track, as CMAF chunks that can be published unchanged. A
/// snapshot holds every part of the window, so the tags have one letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcePart {
    /// The decode time of the first sample. It exceeds the previous part's `last_sample.time_us`.
    #[serde(rename = "s")]
    pub start_us: i64,
    /// The decode time of the last sample plus its duration.
    #[serde(rename = "e")]
    pub end_us: i64,
    #[serde(rename = "f")]
    pub last_sample: Fingerprint,
    #[serde(rename = "l")]
    pub length: u32,
    #[serde(rename = "c")]
    pub checksum: Checksum,
    #[serde(rename = "n")]
    pub section: InitId,
    /// When the fragment with the last sample had reached the gateway.
    #[serde(rename = "a")]
    pub arrived_at_us: i64,
    /// The longest of the encoder's fragments that have samples in this part.
    #[serde(rename = "d")]
    pub fragment_duration_us: u32,
    /// The first sample is presented this long before `start_us`, as after an overlap has delayed its decoding.
    #[serde(rename = "p", default, skip_serializing_if = "is_default")]
    pub presentation_lead_us: u32,
    /// A decoder can start at the first sample.
    #[serde(rename = "i", default, skip_serializing_if = "is_default")]
    pub independent: bool,
    /// The encoder marked the first sample as the start of a segment.
    #[serde(rename = "m", default, skip_serializing_if = "is_default")]
    pub starts_segment: bool,
    /// Samples are, or may be, missing before this part. Without this flag, a later `start_us` than
    /// the previous part's end means that the encoder produced nothing in between.
    #[serde(rename = "o", default, skip_serializing_if = "is_default")]
    pub follows_hole: bool,
}

/// Identifies a sample, however its run was cut into parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The sample's decode time.
    #[serde(rename = "t")]
    pub time_us: i64,
    /// A hash of the sample's data.
    #[serde(rename = "h")]
    pub hash: u64,
}

/// The state of a source after an [`AppendRequest`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SourceStatus {
    /// The origin's cluster clock.
    pub sent_at_us: i64,
    pub state: SourceState,
    /// The time of the deletion or the end that keeps the source from being published.
    pub deleted_at_us: Option<i64>,
    /// `None` while the stream does not exist.
    pub limits: Option<StreamLimits>,
    /// The decode time of a recent segment boundary. Later ones are expected at multiples of
    /// [`StreamLimits::segment_duration_us`] from it.
    pub boundary_us: Option<i64>,
    /// The initialization section of the newest media in each track of the stream.
    pub published_sections: BTreeMap<String, InitId>,
    /// The initialization sections of each track of the stream, if the request has both `include_sections`
    /// and `continues_stream`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub stream_sections: BTreeMap<String, Vec<Bytes>>,
    /// The sources whose identifier starts with the [`format_derived_prefix`] of this one.
    pub derived_sources: Vec<String>,
    /// Every track of the source that has had a part.
    pub tracks: BTreeMap<String, TrackStatus>,
}

/// What happens to a source's media. It is recorded in every state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceState {
    /// It may be selected.
    #[default]
    Standby,
    /// It is being published.
    Selected,
    /// The stream has ended.
    Ended,
    /// The run did not provably begin after the stream's latest deletion, so it is never published.
    Deleted,
}

/// The durations that parts and segments must fit. They can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamLimits {
    pub target_duration_s: u32,
    pub part_target_us: u32,
    pub segment_duration_us: u32,
}

/// The recording of one track.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TrackStatus {
    /// The stored ranges, which holes separate: from the last one that starts at or before
    /// `pending_from_us`, or else only the newest. The end of the newest is the committed end.
    /// Expired media counts as stored, so the oldest may start at `i64::MIN`.
    pub ranges: Vec<Range<i64>>,
    /// The last samples of up to 16 parts from `pending_from_us` on, and of the newest part.
    pub fingerprints: Vec<Fingerprint>,
    /// The last sample of the part before those of `fingerprints`.
    pub previous_sample: Option<Fingerprint>,
    /// The bytes of the first part whose last sample is not before `pending_from_us`.
    pub part: Option<Bytes>,
    /// The decode time before which the recording has expired or was deleted.
    pub expired_until_us: Option<i64>,
    /// The holes before `expired_until_us` that end after `pending_from_us`. Their samples were
    /// never stored, and only another source can take them.
    pub expired_holes_us: Vec<Range<i64>>,
    pub section_ids: Vec<InitId>,
    /// The initialization section of the newest part.
    pub section: Option<Bytes>,
    pub description: TrackDefinition,
    /// Why the stream cannot take this track.
    pub refusal: Option<String>,
    /// The decode times of the latest gaps in the stream's track, while this source is selected. Media
    /// within them is only recorded.
    pub gap_us: Option<Range<i64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub numbering: Option<Numbering>,
}

/// Returns the start of the identifiers that gateways derive from `source`. It leaves room for a hash.
pub fn format_derived_prefix(source: &str) -> String {
    format!("{source:.MAX_DERIVED_PREFIX_LENGTH$}.")
}

impl Default for SourceSettings {
    fn default() -> Self {
        Self {
            window_s: 7200,
            takeover_delay_ms: 700,
        }
    }
}

impl Fingerprint {
    /// Returns the fingerprint of the sample with decode time `time_us` and the bytes `data`.
    pub fn compute(time_us: i64, data: &[u8]) -> Self {
        let hash = u128::from_le_bytes(Checksum::compute(data).0) as u64;
        Self { time_us, hash }
    }
}

impl SourcePart {
    /// The duration of the part's samples.
    pub fn duration_us(&self) -> i64 {
        self.end_us - self.start_us
    }

    /// The time that the first sample has in an encoder on the same timeline.
    pub(super) fn get_presentation_us(&self) -> i64 {
        self.start_us - i64::from(self.presentation_lead_us)
    }
}
