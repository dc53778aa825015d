//! The commands that concern sources, and the planner's proposals.

use livetier_timeline::{Epoch, StreamDefinition, TrackDefinition};
use serde::{Deserialize, Serialize};

use super::{AppendRequest, EventUpload, StreamLimits};

/// The payload of [`crate::Command::Source`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceCommand {
    /// Must be proposed only after the bytes of the request's parts are synced on a quorum.
    Append {
        request: AppendRequest,
        /// The proposer's cluster clock, or a lower bound of it.
        received_at_us: i64,
    },
    /// Keeps the log's time current. It also precedes a deletion, an end or a discontinuity in its
    /// request, which then has this time.
    AdvanceClock {
        now_us: i64,
        /// The leader's wall clock at `now_us`.
        #[serde(default)]
        wall_us: Option<i64>,
    },
    Plan(Plan),
    AddEvents {
        upload: EventUpload,
        /// The proposer's cluster clock.
        received_at_us: i64,
    },
}

/// Actions on one stream, which apply in order. One that would be unsafe is skipped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub stream: String,
    /// The whole plan is rejected unless this is still the stream's condition.
    pub condition: PlanCondition,
    pub actions: Vec<Action>,
}

/// The state that a plan has read. See [`crate::Sequencer::get_plan_condition`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanCondition {
    pub epoch: Option<Epoch>,
    /// Counts the plans, deletions and requested discontinuities.
    pub version: u64,
    /// One bit for each track in which a further part makes the plan stale.
    pub track_mask: u64,
    /// The number of parts that those tracks have had.
    pub part_count: u64,
}

/// One decision of the planner. `track` is a name in the stream's definition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    CreateStream {
        definition: StreamDefinition,
        epoch: Epoch,
    },
    /// The target duration and the part target cannot fall.
    SetLimits(StreamLimits),
    /// Adds a track with gaps up to `from_msn`, or replaces its description.
    PutTrack {
        description: TrackDefinition,
        from_msn: Option<u64>,
    },
    /// Closes all segments, and begins a period of `source` in which no track is attached yet.
    Select {
        source: String,
        start: PeriodStart,
        rules: SegmentRules,
    },
    /// Replaces the selected source by an interchangeable one, within the period. Without a selected
    /// source, `source` continues what its run has published through the parts API, or what it had
    /// published before [`Self::Deselect`] or a requested discontinuity.
    Continue {
        source: String,
        rules: SegmentRules,
    },
    /// Stops all tracks, until the next [`Self::Select`] or [`Self::Continue`].
    Deselect,
    /// Publishes `source_track` from its part at `start_us`, which begins segment `msn`. The
    /// segments before that become gaps.
    Attach {
        track: String,
        source_track: String,
        start_us: i64,
        msn: u64,
    },
    /// Continues the open segment of the attached `track` after a hole, with its key frame at `start_us`.
    /// The first segment that no track has begun starts a period. Needs [`crate::RuleVersion::V4`].
    Rejoin {
        track: String,
        start_us: i64,
    },
    /// Closes the track's segment and stops the track, until the next [`Self::Attach`].
    Detach {
        track: String,
        /// The first segment that no track has begun starts a period, on the same timeline.
        has_discontinuity: bool,
    },
    /// Detaches the track, and declares its segments before `next_msn` as gaps.
    InsertGaps {
        track: String,
        next_msn: u64,
    },
    /// Detaches the track, and declares `duration_us` from the decode time `start_us` as one gap.
    AppendGap {
        track: String,
        start_us: i64,
        duration_us: u32,
    },
    SetRules(SegmentRules),
    /// The first segment that no track has begun starts a period, whose HLS dates are shifted.
    ShiftDates {
        offset_us: i64,
    },
}

/// The times at which a source's period begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodStart {
    /// The decode time of the earliest media.
    pub start_us: i64,
    /// The decode time from which the first segment's duration counts.
    pub boundary_us: i64,
    /// The date of `start_us`. It is raised to the end of earlier media.
    pub date_us: i64,
    /// The date that the encoder states for `start_us`.
    pub stated_date_us: Option<i64>,
    /// The cluster time at `date_us`. Without it, the dates are never shifted.
    #[serde(default)]
    pub captured_at_us: Option<i64>,
    /// The period is on the timeline of the previous one, so no track may go back in decode time.
    #[serde(default)]
    pub is_same_timeline: bool,
}

/// How the log groups the selected source's parts into segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentRules {
    /// The expected duration of a segment.
    pub duration_us: u32,
    /// A key frame starts a segment once the open one has this duration.
    pub min_duration_us: u32,
    /// The same for a key frame that the encoder has marked as the start of a segment.
    pub min_marked_duration_us: u32,
    /// A part without a key frame starts a segment if the open one is full. Otherwise it waits.
    pub splits_long_segments: bool,
    /// Audio begins a segment only after the video has, because `duration_us` is uncertain.
    pub awaits_video: bool,
    /// A key frame that all renditions have starts a segment if the next one might not fit.
    #[serde(default)]
    pub follows_scene_cuts: bool,
    /// A rendition ends each segment where another one has, even if the limits or these rules have
    /// changed in between.
    #[serde(default)]
    pub aligns_renditions: bool,
    /// A segment that began without a key frame ends at the first one that all renditions have. Needs
    /// [`crate::RuleVersion::V4`].
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub ends_split_segments: bool,
    /// A rendition has not passed a key frame just because its last sample is declared too long. Needs
    /// [`crate::RuleVersion::V4`].
    #[serde(default, skip_serializing_if = "livetier_encoding::is_default")]
    pub tolerates_overlaps: bool,
}
