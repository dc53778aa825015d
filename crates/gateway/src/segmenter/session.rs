//! The segment grid and the periods that the tracks of one stream share.

use std::collections::VecDeque;

pub(crate) const DEFAULT_SEGMENT_DURATION_US: i64 = 2_000_000;
/// Tracks that start within this time of each other belong to the same encoder run.
pub(crate) const JOIN_WINDOW_US: i64 = 5_000_000;
/// The estimate of an encoder's clock offset rises by at most the elapsed time divided by this.
const CLOCK_SLEW_DIVISOR: i64 = 20;
const MAX_SESSIONS: usize = 4;
/// A track that lags by more periods than this has its parts discarded as late.
const MAX_LATER_PERIODS: usize = 64;

/// The durations in a stream's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SegmentDurations {
    pub nominal_us: i64,
    pub target_us: i64,
}

/// The state that tracks share.
#[derive(Debug, Default)]
pub(crate) struct Timing {
    pub sessions: VecDeque<Session>,
    next_period: u64,
    defined_durations: Option<SegmentDurations>,
    /// Those of the first video segment, until the stream has a definition.
    pub measured_durations: Option<SegmentDurations>,
}

/// Media whose timestamps come from one clock. An encoder restart begins a new session.
#[derive(Debug)]
pub(crate) struct Session {
    /// The identifier of the session's first period.
    pub id: u64,
    pub created_at_us: i64,
    pub updated_at_us: i64,
    /// The wall clock minus the media time, from the recent fragments with the least delay.
    clock_offset_us: i64,
    /// The media time of the first fragment.
    pub start_us: i64,
    /// Tracks of another encoder run have joined, so key frames need not be aligned.
    pub has_merged_tracks: bool,
    /// The highest end time and segment number among the tracks.
    pub newest_end_us: i64,
    pub highest_segment: i64,
    /// The highest end time among the video tracks.
    pub video_end_us: i64,
    pub anchor: Anchor,
    /// Up to this media time, every video segment has ended within the nominal duration.
    pub regular_until_us: i64,
    /// The first segment and the identifier of each period after the first.
    later_periods: Vec<(i64, u64)>,
}

/// Moves the tracks of the session `source` to the session `target`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Merge {
    pub source: u64,
    pub target: u64,
    /// Converts a media time of `source` to one of `target`.
    pub offset_us: i64,
}

/// The latest known segment boundary, from which the others are extrapolated.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Anchor {
    pub segment: i64,
    pub start_us: i64,
    pub is_video: bool,
}

impl Timing {
    pub fn new(next_period: u64) -> Self {
        Self {
            next_period,
            ..Self::default()
        }
    }

    pub fn set_durations(&mut self, durations: Option<SegmentDurations>) {
        if self.defined_durations != durations {
            self.defined_durations = durations;
            self.measured_durations = None;
        }
    }

    pub fn get_durations(&self) -> Option<SegmentDurations> {
        self.defined_durations.or(self.measured_durations)
    }

    pub fn get_durations_or_default(&self) -> SegmentDurations {
        let default_us = DEFAULT_SEGMENT_DURATION_US;
        self.get_durations().unwrap_or(SegmentDurations {
            nominal_us: default_us,
            target_us: default_us,
        })
    }

    pub fn find_session(&mut self, id: u64) -> Option<&mut Session> {
        self.sessions.iter_mut().find(|session| session.id == id)
    }

    /// Period identifiers increase, but need not be contiguous.
    pub fn allocate_period(&mut self) -> u64 {
        self.next_period += 1;
        self.next_period - 1
    }

    pub fn add_session(&mut self, anchor: Anchor, now_us: i64) -> u64 {
        if self.sessions.len() == MAX_SESSIONS {
            // The session that stopped first may not be the oldest: one track can keep restarting.
            let stopped_first =
                (0..MAX_SESSIONS).min_by_key(|&index| self.sessions[index].updated_at_us);
            self.sessions.remove(stopped_first.unwrap_or(0));
        }
        let id = self.allocate_period();
        self.sessions.push_back(Session::new(id, anchor, now_us));
        id
    }

    /// Removes the session `id` if an earlier one is still active after the join window, and begins
    /// a period in that one.
    pub fn merge_session(&mut self, id: u64, now_us: i64) -> Option<Merge> {
        let index = self.sessions.iter().position(|session| session.id == id)?;
        let source = &self.sessions[index];
        let active_after_us = (source.created_at_us + JOIN_WINDOW_US)
            .max(now_us - self.get_durations_or_default().target_us);
        let target = self
            .sessions
            .range(..index)
            .find(|session| session.updated_at_us > active_after_us)?;
        let merge = Merge {
            source: id,
            target: target.id,
            offset_us: source.clock_offset_us - target.clock_offset_us,
        };
        self.sessions.remove(index);
        let period = self.allocate_period();
        let target = self.find_session(merge.target)?;
        target.add_period(period);
        target.has_merged_tracks = true;
        Some(merge)
    }
}

impl Session {
    pub fn new(id: u64, anchor: Anchor, now_us: i64) -> Self {
        Self {
            id,
            created_at_us: now_us,
            updated_at_us: now_us,
            clock_offset_us: now_us - anchor.start_us,
            start_us: anchor.start_us,
            has_merged_tracks: false,
            newest_end_us: anchor.start_us,
            highest_segment: anchor.segment,
            video_end_us: i64::MIN,
            anchor,
            regular_until_us: i64::MAX,
            later_periods: Vec::new(),
        }
    }

    /// Records that a fragment that ends at the media time `end_us` arrived at `now_us`.
    pub fn record_arrival(&mut self, end_us: i64, now_us: i64) {
        let slew_us = (now_us - self.updated_at_us).max(0) / CLOCK_SLEW_DIVISOR;
        self.clock_offset_us = (self.clock_offset_us + slew_us).min(now_us - end_us);
        self.updated_at_us = now_us;
        self.newest_end_us = self.newest_end_us.max(end_us);
    }

    pub fn find_period(&self, segment: i64) -> u64 {
        let period = self
            .later_periods
            .iter()
            .rfind(|(first_segment, _)| *first_segment <= segment);
        period.map_or(self.id, |(_, id)| *id)
    }

    pub fn find_newest_period(&self) -> u64 {
        self.find_period(i64::MAX)
    }

    /// Begins the period `id` at the first segment that no track has begun.
    pub fn add_period(&mut self, id: u64) {
        if self.later_periods.len() == MAX_LATER_PERIODS {
            self.later_periods.remove(0);
        }
        self.later_periods.push((self.highest_segment + 1, id));
    }

    /// Records that a video track has begun `segment` at `start_us`.
    pub fn move_anchor(&mut self, segment: i64, start_us: i64) {
        if segment > self.anchor.segment || !self.anchor.is_video {
            self.anchor = Anchor {
                segment,
                start_us,
                is_video: true,
            };
        }
    }
}

impl Anchor {
    /// Returns the expected start of `segment`.
    pub fn predict_start(&self, segment: i64, segment_duration_us: i64) -> i64 {
        self.start_us
            .saturating_add((segment - self.segment).saturating_mul(segment_duration_us))
    }

    /// Returns the segment whose expected start is nearest to `time_us`.
    pub fn find_nearest_segment(&self, time_us: i64, segment_duration_us: i64) -> i64 {
        self.segment
            + (time_us - self.start_us + segment_duration_us / 2).div_euclid(segment_duration_us)
    }
}
