//! Assigns a period and a segment to each piece of a track. Every piece gets one.

use livetier_cmaf::Fragment;
use livetier_publisher::derive::compute_target_duration_s;

use super::{
    run::TIMESTAMP_TOLERANCE_US,
    session::{ROUNDING_TOLERANCE_US, SegmentDurations, Session, TARGET_MARGIN_US, Timing},
};

const MIN_SEGMENT_DURATION_US: i64 = 400_000;
const MAX_TARGET_DURATION_US: i64 = 30_000_000;
/// An encoder that sends no second `styp` box for this long does not mark its segments.
const MAX_MARK_INTERVAL_US: i64 = 10_000_000;
/// Audio is cut inside a fragment only if both of its ends are further than this from the video's boundary.
const MAX_BOUNDARY_DISTANCE_US: i64 = TARGET_MARGIN_US / 2;

/// The end of a track's numbered media.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cursor {
    pub session: u64,
    pub period: u64,
    pub segment: i64,
    /// The segment is closed.
    pub last: bool,
    pub segment_start_us: i64,
    pub end_us: i64,
    pub is_video: bool,
    /// The encoder starts each segment with an `styp` box.
    pub has_segment_marks: bool,
    /// The cursor was restored, so the previous process may have published beyond it.
    pub is_uncertain: bool,
    /// Audio is not cut before this time, up to which the previous process may have published it.
    pub min_boundary_us: i64,
}

impl Cursor {
    /// Starts a segment with the first fragment after a start, a restart, a hole or a changed
    /// initialization section. The result is positioned before `fragment`.
    pub fn resume(
        previous: Option<Self>,
        timing: &mut Timing,
        session_id: u64,
        fragment: &Fragment,
        is_video: bool,
    ) -> Self {
        let SegmentDurations {
            nominal_us,
            target_us,
            ..
        } = timing.get_durations_or_default();
        let session = timing.get_session(session_id);
        // A key frame belongs to the nearest boundary, and other media to the segment around it.
        let is_key_frame = is_video && fragment.independent;
        let span_us = if is_key_frame {
            session.predict_duration(nominal_us)
        } else {
            fragment.duration_us()
        };
        let mut segment =
            session.predict_segment(fragment.start_us + span_us.min(nominal_us) / 2, nominal_us);
        // A segment before the session's first would be a gap in the other tracks.
        let merged_us =
            session.predict_start(1, nominal_us) - fragment.start_us + fragment.duration_us() / 2;
        if segment == -1 && merged_us < target_us + TARGET_MARGIN_US {
            segment = 0;
        }
        let mut min_period = 0;
        if let Some(previous) = previous.filter(|previous| previous.session == session_id) {
            // The origin has padded a track that was absent for this long, and lets it rejoin.
            let was_padded = session
                .newest_end_us
                .min(session.predict_start(session.highest_segment + 1, nominal_us))
                - previous.end_us
                >= 3 * target_us
                && segment > previous.segment
                && segment <= session.highest_segment + 1;
            let is_number_used = previous.is_uncertain
                || segment < previous.segment
                || fragment.start_us
                    < previous.end_us - TIMESTAMP_TOLERANCE_US.min(fragment.duration_us() / 2);
            if previous.period == session.find_newest_period() && (is_number_used || !was_padded) {
                timing.add_period(session_id);
            }
            if is_number_used {
                min_period = timing.get_session(session_id).find_newest_period();
            } else {
                (min_period, segment) = (previous.period, segment.max(previous.segment + 1));
            }
        }
        Self {
            session: session_id,
            period: timing
                .get_session(session_id)
                .find_period(segment)
                .max(min_period),
            segment,
            last: false,
            segment_start_us: fragment.start_us,
            end_us: fragment.start_us,
            is_video,
            has_segment_marks: fragment.starts_segment,
            is_uncertain: false,
            min_boundary_us: i64::MIN,
        }
    }

    /// Whether `fragment`, which continues the track, starts the next segment.
    pub fn is_boundary(&self, timing: &Timing, fragment: &Fragment) -> bool {
        let (durations, session) = (timing.get_durations(), &timing.sessions[&self.session]);
        let nominal_us = timing.get_durations_or_default().nominal_us;
        let target_us = durations.map_or(MAX_TARGET_DURATION_US, |durations| durations.target_us);
        let elapsed_us = self.end_us - self.segment_start_us;
        if self.last || fragment.end_us - self.segment_start_us >= target_us + TARGET_MARGIN_US {
            true
        } else if self.is_video {
            // The encoder's first segment sets the duration, whatever key frames it contains.
            let awaits_mark = durations.is_none() && self.has_segment_marks;
            let limit_us = if awaits_mark {
                MAX_MARK_INTERVAL_US
            } else {
                nominal_us * 19 / 20
            };
            fragment.independent && (fragment.starts_segment || elapsed_us >= limit_us)
        } else if durations.is_none()
            && self.has_segment_marks
            && self.segment >= session.anchor.segment
        {
            let is_within_video = fragment.end_us <= session.video_end_us;
            fragment.starts_segment && elapsed_us >= MIN_SEGMENT_DURATION_US && !is_within_video
        } else {
            let boundary_us = self.predict_boundary(session, nominal_us);
            // Without durations, the first video segment is still open.
            let is_within_video = durations.is_none()
                && self.segment >= session.anchor.segment
                && session.video_end_us > boundary_us + TIMESTAMP_TOLERANCE_US;
            fragment.start_us.midpoint(fragment.end_us) >= boundary_us && !is_within_video
        }
    }

    /// Returns how much of the audio `fragment` fits into the current segment, if the video's boundary
    /// lies inside it. With whole fragments of another duration, the tracks' numbers would diverge.
    pub fn find_audio_cut_us(&self, timing: &Timing, fragment: &Fragment) -> Option<i64> {
        let (durations, session) = (timing.get_durations()?, &timing.sessions[&self.session]);
        let boundary_us = self.predict_boundary(session, durations.nominal_us);
        let limit_us =
            self.segment_start_us + durations.target_us + TARGET_MARGIN_US - ROUNDING_TOLERANCE_US;
        let spans_boundary = boundary_us - fragment.start_us > MAX_BOUNDARY_DISTANCE_US
            && fragment.end_us > limit_us.min(boundary_us + MAX_BOUNDARY_DISTANCE_US);
        (spans_boundary
            && fragment.duration_us() > TARGET_MARGIN_US
            && session.anchor.is_video
            && !self.is_video
            && !self.last)
            .then(|| boundary_us.min(limit_us) - fragment.start_us)
    }

    pub fn start_next_segment(&mut self, timing: &mut Timing) {
        if self.is_video && timing.get_durations().is_none() {
            let nominal_us = (self.end_us - self.segment_start_us).max(MIN_SEGMENT_DURATION_US);
            let target_us = i64::from(compute_target_duration_s(nominal_us)) * 1_000_000;
            timing.measured_durations = Some(SegmentDurations {
                nominal_us,
                target_us,
                part_target_us: None,
            });
        }
        self.segment += 1;
        self.period = timing
            .get_session(self.session)
            .find_period(self.segment)
            .max(self.period);
        (self.segment_start_us, self.last) = (self.end_us, false);
    }

    /// Moves past `fragment`, which belongs to the current segment.
    pub fn advance(&mut self, timing: &mut Timing, fragment: &Fragment) {
        let durations = timing.get_durations();
        let session = timing.get_session(self.session);
        if self.is_video && self.is_at_segment_start() && !fragment.independent {
            session.regular_until_us = session.regular_until_us.min(fragment.start_us);
        }
        self.record_media(session, fragment.start_us, fragment.end_us);
        self.last = durations
            .is_some_and(|durations| self.predict_last(session, durations.nominal_us, fragment));
        self.is_uncertain = false;
    }

    pub fn record_media(&mut self, session: &mut Session, start_us: i64, end_us: i64) {
        session.highest_segment = session.highest_segment.max(self.segment);
        if self.is_video {
            session.video_end_us = session.video_end_us.max(end_us);
            if self.is_at_segment_start() {
                session.move_anchor(self.segment, start_us);
            }
        }
        self.end_us = end_us;
    }

    pub fn is_at_segment_start(&self) -> bool {
        self.end_us == self.segment_start_us
    }

    fn predict_boundary(&self, session: &Session, nominal_us: i64) -> i64 {
        session
            .predict_start(self.segment + 1, nominal_us)
            .max(self.min_boundary_us)
    }

    /// Closes a segment at its expected end, without waiting for the next one. Shaka takes the
    /// preload hint of an open segment for one more part of it, and so loads that part twice.
    fn predict_last(&self, session: &mut Session, nominal_us: i64, fragment: &Fragment) -> bool {
        if !self.is_video {
            let boundary_us = self.predict_boundary(session, nominal_us);
            let mut distance_us = fragment.duration_us() / 2;
            if session.anchor.is_video && fragment.sample_count > 1 {
                distance_us = distance_us.min(MAX_BOUNDARY_DISTANCE_US);
            }
            return fragment.end_us + distance_us >= boundary_us;
        }
        let excess_us = self.end_us - self.segment_start_us - nominal_us;
        if excess_us > ROUNDING_TOLERANCE_US {
            session.regular_until_us = session.regular_until_us.min(fragment.start_us);
        }
        // The first two segments show whether the key frames come at the expected interval.
        self.segment >= 2
            && self.end_us <= session.regular_until_us
            && excess_us.abs() <= ROUNDING_TOLERANCE_US
    }
}
