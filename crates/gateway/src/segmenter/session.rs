//! The segment grid and the periods that the tracks of one stream share.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::key_frames::KeyFrameVote;
use crate::clock::Time;

const DEFAULT_SEGMENT_DURATION_US: i64 = 2_000_000;
/// The limit on joined fragments while the stream has no part target.
const DEFAULT_PART_TARGET_US: i64 = 334_000;
/// The origin refuses a segment that exceeds the target duration by this much.
pub(super) const TARGET_MARGIN_US: i64 = 500_000;
/// Covers timestamps that were rounded to milliseconds before the encoder.
pub(super) const ROUNDING_TOLERANCE_US: i64 = 2000;
/// A session's clock follows a lasting delay quickly, since a restarted track is aligned to it.
const CLOCK_SLEW_DIVISOR: i64 = 20;
const MAX_LATER_PERIODS: usize = 64;

/// The durations in a stream's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentDurations {
    pub nominal_us: i64,
    pub target_us: i64,
    /// `None` until the stream exists on the origins.
    pub part_target_us: Option<i64>,
}

/// The state that tracks share.
#[derive(Debug, Default)]
pub(super) struct Timing {
    pub sessions: BTreeMap<u64, Session>,
    pub next_period: u64,
    defined_durations: Option<SegmentDurations>,
    /// Those of the first video segment, until the stream has a definition.
    pub measured_durations: Option<SegmentDurations>,
    /// The tracks were stored in format version 1, and no origin has described the stream since.
    pub has_version_1_tracks: bool,
}

/// Media whose timestamps come from one clock. An encoder restart begins a new session.
#[derive(Debug)]
pub(super) struct Session {
    /// The identifier of the session's first period.
    pub id: u64,
    /// In running time.
    pub created_at_us: i64,
    pub clock: EncoderClock,
    /// The media time of the first fragment.
    pub start_us: i64,
    /// The highest end time and segment number among the tracks.
    pub newest_end_us: i64,
    pub highest_segment: i64,
    /// The highest end time among the video tracks.
    pub video_end_us: i64,
    pub anchor: Anchor,
    /// Up to this media time, every video segment has ended within the nominal duration.
    pub regular_until_us: i64,
    pub key_frame_votes: VecDeque<KeyFrameVote>,
    /// The duration of the latest video segment, and the latest that equalled its predecessor's.
    latest_duration_us: i64,
    steady_duration_us: Option<i64>,
    /// The first segment of each period after the first.
    later_periods: BTreeMap<u64, i64>,
}

/// The latest known segment boundary, from which the others are extrapolated.
#[derive(Clone, Copy, Debug)]
pub(super) struct Anchor {
    pub segment: i64,
    pub start_us: i64,
    pub is_video: bool,
}

/// Relates media time to the gateway's clock, by the recent fragments with the least delay.
#[derive(Clone, Copy, Debug)]
pub(super) struct EncoderClock {
    /// The gateway's time minus the media time.
    offset_us: i64,
    updated_at_us: i64,
}

impl Timing {
    pub fn set_durations(&mut self, durations: Option<SegmentDurations>) {
        self.has_version_1_tracks = false;
        if self.defined_durations != durations {
            self.defined_durations = durations;
            self.measured_durations = None;
        }
    }

    pub fn get_durations(&self) -> Option<SegmentDurations> {
        self.defined_durations.or(self.measured_durations)
    }

    pub fn get_durations_or_default(&self) -> SegmentDurations {
        self.get_durations().unwrap_or(SegmentDurations {
            nominal_us: DEFAULT_SEGMENT_DURATION_US,
            target_us: DEFAULT_SEGMENT_DURATION_US,
            part_target_us: None,
        })
    }

    /// Returns the longest part that fragments may be joined to. Release 0.1.0 joined none, so the
    /// unknown part target of its stream can be as short as one fragment.
    pub fn get_join_limit_us(&self) -> i64 {
        let default_us = if self.has_version_1_tracks {
            0
        } else {
            DEFAULT_PART_TARGET_US
        };
        (self.get_durations_or_default().part_target_us).unwrap_or(default_us)
    }

    /// A session exists for as long as a track refers to it.
    pub fn get_session(&mut self, id: u64) -> &mut Session {
        self.sessions
            .get_mut(&id)
            .expect("a track's session is retained")
    }

    pub fn get_newest_session(&self) -> Option<&Session> {
        self.sessions.values().next_back()
    }

    /// Period identifiers increase, but need not be contiguous.
    pub fn allocate_period(&mut self) -> u64 {
        self.next_period += 1;
        self.next_period - 1
    }

    /// Begins a period of the session `id` at the first segment that no track has begun.
    pub fn add_period(&mut self, id: u64) {
        let period = self.allocate_period();
        let session = self.get_session(id);
        session.record_period(period, session.highest_segment + 1);
    }
}

impl Session {
    pub fn new(id: u64, anchor: Anchor, now: Time) -> Self {
        Self {
            id,
            created_at_us: now.running_us,
            clock: EncoderClock::new(anchor.start_us, now.wall_us),
            start_us: anchor.start_us,
            newest_end_us: anchor.start_us,
            highest_segment: anchor.segment,
            video_end_us: i64::MIN,
            anchor,
            regular_until_us: i64::MAX,
            key_frame_votes: VecDeque::new(),
            latest_duration_us: 0,
            steady_duration_us: None,
            later_periods: BTreeMap::new(),
        }
    }

    /// Records that a fragment that ends at the media time `end_us` arrived at `time_us`.
    pub fn record_arrival(&mut self, end_us: i64, time_us: i64) {
        self.clock
            .record_arrival(end_us, time_us, CLOCK_SLEW_DIVISOR);
        self.newest_end_us = self.newest_end_us.max(end_us);
    }

    pub fn find_period(&self, segment: i64) -> u64 {
        let mut periods = self.later_periods.iter();
        let period = periods.rfind(|(_, first_segment)| **first_segment <= segment);
        period.map_or(self.id, |(id, _)| *id)
    }

    pub fn find_newest_period(&self) -> u64 {
        self.find_period(i64::MAX)
    }

    /// Records that the period `id` begins at `segment` or earlier.
    pub fn record_period(&mut self, id: u64, segment: i64) {
        let first_segment = self.later_periods.entry(id).or_insert(segment);
        *first_segment = segment.min(*first_segment);
        if self.later_periods.len() > MAX_LATER_PERIODS {
            self.later_periods.pop_first();
        }
    }

    /// Records that a video track has begun `segment` at `start_us`.
    pub fn move_anchor(&mut self, segment: i64, start_us: i64) {
        if self.anchor.is_video && segment == self.anchor.segment + 1 {
            let duration_us = start_us - self.anchor.start_us;
            if duration_us > ROUNDING_TOLERANCE_US
                && (duration_us - self.latest_duration_us).abs() <= ROUNDING_TOLERANCE_US
            {
                self.steady_duration_us = Some(duration_us);
            }
            self.latest_duration_us = duration_us;
        }
        if segment > self.anchor.segment || !self.anchor.is_video {
            self.anchor = Anchor {
                segment,
                start_us,
                is_video: true,
            };
        }
    }

    /// Returns the expected duration of a segment. `nominal_us` is only that of the stream's first.
    pub fn predict_duration(&self, nominal_us: i64) -> i64 {
        self.steady_duration_us.unwrap_or(nominal_us)
    }

    /// Returns the expected start of `segment`.
    pub fn predict_start(&self, segment: i64, nominal_us: i64) -> i64 {
        let distance_us =
            (segment - self.anchor.segment).saturating_mul(self.predict_duration(nominal_us));
        self.anchor.start_us.saturating_add(distance_us)
    }

    /// Returns the segment that is expected to contain `time_us`.
    pub fn predict_segment(&self, time_us: i64, nominal_us: i64) -> i64 {
        self.anchor.segment
            + (time_us - self.anchor.start_us).div_euclid(self.predict_duration(nominal_us))
    }
}

impl EncoderClock {
    pub fn new(media_time_us: i64, time_us: i64) -> Self {
        Self {
            offset_us: time_us - media_time_us,
            updated_at_us: time_us,
        }
    }

    /// The offset rises by at most the elapsed time divided by `slew_divisor`.
    pub fn record_arrival(&mut self, media_time_us: i64, time_us: i64, slew_divisor: i64) {
        let slew_us = (time_us - self.updated_at_us).max(0) / slew_divisor;
        self.offset_us = (self.offset_us + slew_us).min(time_us - media_time_us);
        self.updated_at_us = self.updated_at_us.max(time_us);
    }

    /// Returns the end of the media that the encoder had produced at `time_us`.
    pub fn estimate_media_time(&self, time_us: i64) -> i64 {
        time_us - self.offset_us
    }
}
