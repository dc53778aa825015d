//! Decides whether a track's next fragment continues a segment, starts one, or follows a break.

use std::collections::VecDeque;

use bytes::Bytes;
use livetier_cmaf::{Fragment, InitSection, shift_decode_time};
use livetier_publisher::derive::compute_target_duration_s;
use livetier_synthetic::compute_hash;

use super::{
    PartInfo,
    session::{
        Anchor, DEFAULT_SEGMENT_DURATION_US, JOIN_WINDOW_US, Merge, SegmentDurations, Session,
        Timing,
    },
};

const MIN_SEGMENT_DURATION_US: i64 = 400_000;
const MAX_TARGET_DURATION_US: i64 = 30_000_000;
/// A smaller jump of the timestamps is absorbed into the next part's duration.
const TIMESTAMP_TOLERANCE_US: i64 = 50_000;
/// Covers timestamps that were rounded to milliseconds before the encoder.
const ROUNDING_TOLERANCE_US: i64 = 2000;
/// The segment of a merged track until its first part in the new session.
const NO_SEGMENT: i64 = i64::MIN;
const RECENT_FRAGMENT_COUNT: usize = 128;
/// Limits on the audio that waits for the first video segment to end.
const MAX_HELD_FRAGMENTS: usize = 100;
const MAX_HELD_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct Track {
    pub name: String,
    pub init: InitSection,
    init_state: InitState,
    cursor: Option<Cursor>,
    /// Added to the timestamps of an encoder run that was merged into an earlier session.
    offset_us: i64,
    /// The encoder starts each segment with an `styp` box.
    has_segment_marks: bool,
    /// The time range and hash of the latest fragments, oldest first.
    recent_fragments: VecDeque<(std::ops::Range<i64>, u64)>,
    pub held_fragments: Vec<(Fragment, i64)>,
    pub updated_at_us: i64,
}

/// What has happened to the initialization section since the track's last part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum InitState {
    Unchanged,
    Resent,
    Changed,
}

/// The position of a track's last part.
#[derive(Clone, Copy, Debug)]
struct Cursor {
    session: u64,
    period: u64,
    segment: i64,
    part: u32,
    last: bool,
    session_start_us: i64,
    segment_start_us: i64,
    end_us: i64,
}

impl Track {
    pub fn new(name: &str, init: InitSection) -> Self {
        Self {
            name: name.into(),
            init,
            init_state: InitState::Unchanged,
            cursor: None,
            offset_us: 0,
            has_segment_marks: false,
            recent_fragments: VecDeque::new(),
            held_fragments: Vec::new(),
            updated_at_us: 0,
        }
    }

    pub fn handle_init(&mut self, init: InitSection, now_us: i64) {
        let state = if self.init == init {
            InitState::Resent
        } else {
            InitState::Changed
        };
        self.init_state = self.init_state.max(state);
        self.init = init;
        self.updated_at_us = now_us;
    }

    pub fn is_next_fragment(&self, start_us: i64) -> bool {
        let is_near = |expected_us: i64| (start_us - expected_us).abs() <= TIMESTAMP_TOLERANCE_US;
        self.cursor
            .is_some_and(|cursor| is_near(cursor.end_us - self.offset_us))
            || (self.init_state != InitState::Unchanged && is_near(0))
    }

    /// Audio cannot be aligned with the video before the segment duration is known.
    pub fn needs_video_boundary(&self) -> bool {
        let fragments = self.held_fragments.iter().map(|(fragment, _)| fragment);
        !self.init.is_video()
            && fragments.len() < MAX_HELD_FRAGMENTS
            && fragments
                .map(|fragment| fragment.bytes.len())
                .sum::<usize>()
                < MAX_HELD_BYTES
    }

    pub fn release_fragments(&mut self, timing: &mut Timing) -> Vec<(PartInfo, Bytes)> {
        let fragments = std::mem::take(&mut self.held_fragments).into_iter();
        fragments
            .filter_map(|(fragment, now_us)| {
                let fragment = self.shift_fragment(timing, fragment)?;
                Some((
                    self.assign_position(timing, &fragment, now_us)?,
                    fragment.bytes,
                ))
            })
            .collect()
    }

    pub fn get_session(&self) -> Option<u64> {
        Some(self.cursor?.session)
    }

    /// Makes the next fragment resume in the target session, as after a hole.
    pub fn apply_merge(&mut self, merge: Merge) {
        self.offset_us += merge.offset_us;
        self.recent_fragments.clear();
        self.cursor = self.cursor.map(|cursor| Cursor {
            session: merge.target,
            segment: NO_SEGMENT,
            end_us: cursor.end_us + merge.offset_us,
            ..cursor
        });
    }

    /// Applies `offset_us`, or resets it if `fragment` begins another encoder run. Returns `None`
    /// if the shifted time does not fit the fragment's `tfdt` box.
    fn shift_fragment(&mut self, timing: &mut Timing, fragment: Fragment) -> Option<Fragment> {
        let Some(cursor) = self.cursor.filter(|_| self.offset_us != 0) else {
            return Some(fragment);
        };
        let ticks = i128::from(self.offset_us) * i128::from(self.init.timescale) / 1_000_000;
        let shifted = shift_decode_time(&fragment.bytes, ticks as u64)
            .ok()
            .map(|bytes| Fragment {
                bytes: bytes.into(),
                start_us: fragment.start_us + self.offset_us,
                end_us: fragment.end_us + self.offset_us,
                ..fragment
            });
        let is_same_run = timing.find_session(cursor.session).is_some_and(|session| {
            let expected_us =
                cursor.end_us - TIMESTAMP_TOLERANCE_US..session.newest_end_us + JOIN_WINDOW_US;
            shifted
                .as_ref()
                .map_or(self.init_state == InitState::Unchanged, |shifted| {
                    expected_us.contains(&shifted.start_us)
                        || (self.init_state == InitState::Unchanged
                            && shifted.start_us > cursor.end_us)
                        || self.is_repeated_or_late(cursor, shifted, compute_hash(&shifted.bytes))
                })
        });
        if is_same_run {
            return shifted;
        }
        self.offset_us = 0;
        Some(fragment)
    }

    fn assign_position(
        &mut self,
        timing: &mut Timing,
        fragment: &Fragment,
        now_us: i64,
    ) -> Option<PartInfo> {
        let hash = compute_hash(&fragment.bytes);
        let previous = self
            .cursor
            .filter(|cursor| timing.find_session(cursor.session).is_some());
        let (mut cursor, start_us) = match previous {
            Some(previous) if self.is_continuous(previous, fragment) => (
                self.advance_cursor(timing, previous, fragment)?,
                previous.end_us,
            ),
            Some(previous) if self.is_repeated_or_late(previous, fragment, hash) => return None,
            _ => (
                self.resume_track(timing, previous, fragment, now_us)?,
                fragment.start_us,
            ),
        };
        let durations = timing.get_durations();
        let session = timing.find_session(cursor.session)?;
        cursor.last = durations.is_some_and(|durations| {
            self.predict_last(session, durations.nominal_us, cursor, fragment)
        });
        self.updated_at_us = now_us;
        session.record_arrival(cursor.end_us, now_us);
        session.highest_segment = session.highest_segment.max(cursor.segment);
        if self.init.is_video() {
            session.video_end_us = session.video_end_us.max(cursor.end_us);
            if cursor.part == 0 {
                session.move_anchor(cursor.segment, fragment.start_us);
            }
        }
        if previous.is_none_or(|previous| previous.session != cursor.session) {
            self.recent_fragments.clear();
        } else if self.recent_fragments.len() == RECENT_FRAGMENT_COUNT {
            self.recent_fragments.pop_front();
        }
        self.recent_fragments
            .push_back((fragment.start_us..fragment.end_us, hash));
        (self.cursor, self.init_state) = (Some(cursor), InitState::Unchanged);
        Some(PartInfo {
            track: self.name.clone(),
            period: cursor.period,
            segment: cursor.segment,
            part: cursor.part,
            start_us: fragment.start_us,
            duration_us: fragment.end_us - start_us,
            sample_count: fragment.sample_count,
            independent: fragment.independent,
            last: cursor.last,
            received_at_us: now_us,
            init: (cursor.part == 0).then(|| self.init.bytes.clone()),
        })
    }

    fn is_continuous(&self, previous: Cursor, fragment: &Fragment) -> bool {
        self.init_state != InitState::Changed
            && previous.segment != NO_SEGMENT
            && fragment.end_us > previous.end_us
            && (fragment.start_us - previous.end_us).abs() <= TIMESTAMP_TOLERANCE_US
    }

    /// Tells a retransmission, and a fragment of a hole that was already skipped, from a restart.
    fn is_repeated_or_late(&self, previous: Cursor, fragment: &Fragment, hash: u64) -> bool {
        let is_recent = self.recent_fragments.front().is_some_and(|(oldest, _)| {
            (oldest.start..previous.end_us).contains(&fragment.start_us)
        });
        let original = self
            .recent_fragments
            .iter()
            .find(|(range, _)| range.contains(&fragment.start_us));
        let has_same_bytes = original.map(|(_, original_hash)| *original_hash == hash);
        is_recent
            && match self.init_state {
                InitState::Unchanged => has_same_bytes != Some(false),
                // An encoder that restarts on the same file repeats its first bytes exactly.
                InitState::Resent => {
                    has_same_bytes == Some(true) && fragment.start_us != previous.session_start_us
                }
                InitState::Changed => false,
            }
    }

    fn advance_cursor(
        &self,
        timing: &mut Timing,
        previous: Cursor,
        fragment: &Fragment,
    ) -> Option<Cursor> {
        let (durations, end_us) = (timing.get_durations(), fragment.end_us);
        let session = timing.find_session(previous.session)?;
        if !self.starts_segment(durations, session, previous, fragment) {
            return Some(Cursor {
                part: previous.part + 1,
                end_us,
                ..previous
            });
        }
        let segment = previous.segment + 1;
        let period = session.find_period(segment);
        if self.init.is_video() && durations.is_none() {
            let nominal_us =
                (previous.end_us - previous.segment_start_us).max(MIN_SEGMENT_DURATION_US);
            let target_us = i64::from(compute_target_duration_s(nominal_us)) * 1_000_000;
            timing.measured_durations = Some(SegmentDurations {
                nominal_us,
                target_us,
            });
        }
        Some(Cursor {
            period,
            segment,
            part: 0,
            segment_start_us: previous.end_us,
            end_us,
            ..previous
        })
    }

    fn starts_segment(
        &self,
        durations: Option<SegmentDurations>,
        session: &Session,
        previous: Cursor,
        fragment: &Fragment,
    ) -> bool {
        let nominal_us = durations.map_or(DEFAULT_SEGMENT_DURATION_US, |durations| {
            durations.nominal_us
        });
        let target_us = durations.map_or(MAX_TARGET_DURATION_US, |durations| durations.target_us);
        let elapsed_us = previous.end_us - previous.segment_start_us;
        // The origin refuses a segment that would not round to the target duration.
        if previous.last || fragment.end_us - previous.segment_start_us >= target_us + 500_000 {
            true
        } else if self.init.is_video() {
            fragment.independent && (fragment.starts_segment || elapsed_us >= nominal_us * 19 / 20)
        } else if durations.is_none() && self.has_segment_marks {
            let is_within_video = fragment.end_us <= session.video_end_us;
            fragment.starts_segment && elapsed_us >= MIN_SEGMENT_DURATION_US && !is_within_video
        } else {
            let boundary_us = session
                .anchor
                .predict_start(previous.segment + 1, nominal_us);
            // Without durations, the first video segment is still open.
            let is_within_video =
                durations.is_none() && session.video_end_us > boundary_us + TIMESTAMP_TOLERANCE_US;
            fragment.start_us.midpoint(fragment.end_us) >= boundary_us && !is_within_video
        }
    }

    /// Closes a segment at its expected end, without waiting for the next one. Shaka takes the
    /// preload hint of an open segment for one more part of it, and so loads that part twice.
    fn predict_last(
        &self,
        session: &mut Session,
        nominal_us: i64,
        cursor: Cursor,
        fragment: &Fragment,
    ) -> bool {
        if !self.init.is_video() {
            let boundary_us = session.anchor.predict_start(cursor.segment + 1, nominal_us);
            return fragment.end_us + fragment.duration_us() / 2 >= boundary_us;
        }
        let excess_us = cursor.end_us - cursor.segment_start_us - nominal_us;
        if excess_us > ROUNDING_TOLERANCE_US || (cursor.part == 0 && !fragment.independent) {
            session.regular_until_us = session.regular_until_us.min(fragment.start_us);
        }
        // The first two segments show whether the key frames come at the expected interval.
        cursor.segment >= 2
            && cursor.end_us <= session.regular_until_us
            && excess_us.abs() <= ROUNDING_TOLERANCE_US
    }

    /// Positions the first fragment after a start, a restart, a hole or a changed initialization
    /// section. Returns `None` until a fragment can start a segment.
    fn resume_track(
        &mut self,
        timing: &mut Timing,
        previous: Option<Cursor>,
        fragment: &Fragment,
        now_us: i64,
    ) -> Option<Cursor> {
        if !fragment.independent {
            return None;
        }
        self.has_segment_marks = fragment.starts_segment;
        let SegmentDurations {
            nominal_us,
            target_us,
        } = timing.get_durations_or_default();
        let session_id = self.select_session(timing, previous, fragment, now_us);
        let previous = previous.filter(|previous| previous.session == session_id);
        let period_id = timing.allocate_period();
        let session = timing.find_session(session_id)?;
        let mut segment = self.find_boundary(session, nominal_us, fragment)?;
        if let Some(previous) = previous {
            segment = segment.max(previous.segment + 1);
            // The origin has padded a track that was absent for this long, and lets it rejoin.
            let was_padded = session.newest_end_us - previous.end_us >= 3 * target_us;
            if previous.period == session.find_newest_period() && !was_padded {
                session.add_period(period_id);
            }
            if session.find_period(segment) != session.find_newest_period() {
                return None;
            }
        }
        Some(Cursor {
            session: session_id,
            period: session.find_period(segment),
            segment,
            part: 0,
            last: false,
            session_start_us: previous
                .map_or(fragment.start_us, |previous| previous.session_start_us),
            segment_start_us: fragment.start_us,
            end_us: fragment.end_us,
        })
    }

    fn select_session(
        &self,
        timing: &mut Timing,
        previous: Option<Cursor>,
        fragment: &Fragment,
        now_us: i64,
    ) -> u64 {
        let (start_us, nominal_us) = (
            fragment.start_us,
            timing.get_durations_or_default().nominal_us,
        );
        let own_id = previous.map(|previous| previous.session);
        let is_forward =
            previous.is_some_and(|previous| start_us >= previous.end_us - TIMESTAMP_TOLERANCE_US);
        let is_same_run = is_forward && self.init_state == InitState::Unchanged;
        if let Some(newest) = timing
            .sessions
            .back()
            .filter(|newest| self.cursor.is_none_or(|cursor| cursor.period < newest.id))
        {
            let has_just_started = now_us - newest.created_at_us <= JOIN_WINDOW_US;
            let same_clock_us =
                newest.start_us - JOIN_WINDOW_US..=newest.newest_end_us + JOIN_WINDOW_US;
            if (start_us - newest.newest_end_us).abs() <= 2 * nominal_us
                || (has_just_started && !is_same_run && same_clock_us.contains(&start_us))
            {
                return newest.id;
            }
        }
        // An encoder that reconnects sends the section again, and is in step with its other tracks.
        if let Some(own) = own_id.and_then(|id| timing.find_session(id))
            && (is_same_run || (is_forward && start_us <= own.newest_end_us + nominal_us))
        {
            return own.id;
        }
        timing.add_session(
            Anchor {
                segment: 0,
                start_us,
                is_video: self.init.is_video(),
            },
            now_us,
        )
    }

    /// Returns the segment that `fragment` can start.
    fn find_boundary(
        &self,
        session: &Session,
        nominal_us: i64,
        fragment: &Fragment,
    ) -> Option<i64> {
        let anchor = session.anchor;
        let nearest = anchor.find_nearest_segment(fragment.start_us, nominal_us);
        let distance_us = (fragment.start_us - anchor.predict_start(nearest, nominal_us)).abs();
        let is_boundary = if session.has_merged_tracks {
            self.init.is_video()
        } else {
            fragment.starts_segment
        };
        if is_boundary || distance_us <= fragment.duration_us() / 2 {
            return Some(nearest);
        }
        let has_live_video =
            anchor.is_video && fragment.start_us < anchor.start_us + 2 * nominal_us;
        (self.init.is_video() && !has_live_video).then_some(session.highest_segment + 1)
    }
}
