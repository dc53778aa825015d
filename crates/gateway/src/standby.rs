//! Follows another writer through the stream's status: when it has stopped, and up to which time it
//! has published. No I/O.
//!
//! Redundant encoders share no timestamps, so the stream's end date is compared with the arrival
//! times of this gateway's media.

use std::{collections::VecDeque, ops::Range};

use livetier_publisher::api::{StreamStatus, TrackStatus};

use crate::{
    acquisition::{
        compute_claim_us, has_all_tracks, parse_claim, parse_open_claim_us, plan_period,
    },
    batch::Batch,
    completion::{find_published_segment, plan_completion},
    definition,
    discard::DiscardReason,
    forwarder::{ForwarderContext, POLL_INTERVAL_US, RECOVERY_SKEW_US},
    handover::get_pause_duration_us,
    part::SegmentKey,
    spool::{CLOCK_DRIFT_DIVISOR, Spool, SpooledPart, compute_arrival_offset_us},
};

/// The error of a comparison between this gateway's media and the other writer's.
pub(crate) const OVERLAP_TOLERANCE_US: i64 = 200_000;
/// The origins' clock advances in ticks, so `idle_ms` can exceed the true time by this much.
const IDLE_RESOLUTION_US: i64 = 1_000_000;
/// A writer whose delay changes by less than this within a target duration has no backlog.
const STEADY_DELAY_TOLERANCE_US: i64 = 250_000;
/// With slower polls, the origins may delay the writer too, which would look like a clock error.
const MAX_FAST_POLL_INTERVAL_US: i64 = 250_000;
/// A smaller delay is taken for the writer's latency, and not for a difference between the clocks.
const MIN_CLOCK_ERROR_US: i64 = 1_000_000;

/// A poll at which a track had advanced.
struct Advance {
    time_us: i64,
    end_date_us: i64,
    /// The part of `time_us - end_date_us` that is not a date offset, if the writer reports its delay.
    known_delay_us: Option<i64>,
}

pub(crate) struct WriterObserver {
    status: StreamStatus,
    polled_at_us: i64,
    slow_poll_at_us: i64,
    unchanged_since_us: i64,
    /// The latest poll at which the writer had advanced.
    advanced_at_us: Option<i64>,
    /// The recent advances. Polls were uninterrupted since the first.
    advances: VecDeque<Advance>,
    /// For each track of `status`, the time and end date of the first poll with its current position.
    track_advances: Vec<(i64, Option<i64>)>,
    /// A track ends with a gap, or has stopped more than one segment behind another.
    has_skipped_track: bool,
    /// The usual time between the writer's uploads, once it has been measured.
    upload_interval_us: Option<i64>,
    /// The stream's dates minus this gateway's clock, for media that is published without delay.
    pub date_offset_us: i64,
    /// `date_offset_us` was measured in the writer's current period.
    is_offset_measured: bool,
    /// The latest arrival time of this gateway's own input, for each track of `status`.
    input_times_us: Vec<Option<i64>>,
    pub has_advanced: bool,
    /// This gateway's wall clock agrees with the origins'.
    pub is_synchronized: bool,
    /// The upload interval plus the takeover delay.
    timeout_us: i64,
    /// The writer's next upload is overdue by the takeover delay.
    is_overdue: bool,
    /// The time by which the writer's requests have ended, if it shared this gateway's latest outage.
    recovered_at_us: i64,
    /// The tracks that have not advanced since the first status after that outage.
    recovering_tracks: Vec<TrackStatus>,
    /// The latest poll at which this gateway lacked a track.
    incomplete_input_at_us: i64,
    /// That was at least `timeout_us` ago, and `has_skipped_track` is set.
    is_incomplete: bool,
    /// The media sequence number and the key of the segment after the one that this gateway completes.
    /// Present until a track begins that segment.
    completion_end: Option<(u64, SegmentKey)>,
    /// This gateway's newest segment whose bytes the writer was seen to publish.
    published_key: Option<SegmentKey>,
}

impl WriterObserver {
    /// `date_offset_us` is used until polls show a better estimate.
    pub fn new(status: &StreamStatus, now_us: i64, date_offset_us: i64) -> Self {
        Self {
            status: status.clone(),
            polled_at_us: now_us,
            slow_poll_at_us: now_us,
            unchanged_since_us: now_us,
            advanced_at_us: None,
            advances: VecDeque::new(),
            track_advances: Vec::new(),
            has_skipped_track: false,
            upload_interval_us: None,
            date_offset_us,
            is_offset_measured: false,
            input_times_us: Vec::new(),
            has_advanced: false,
            is_synchronized: false,
            timeout_us: 0,
            recovered_at_us: i64::MIN,
            recovering_tracks: Vec::new(),
            is_overdue: false,
            incomplete_input_at_us: i64::MIN,
            is_incomplete: false,
            completion_end: None,
            published_key: None,
        }
    }

    pub fn observe_status(
        &mut self,
        spool: &Spool,
        status: &StreamStatus,
        recovered_at_us: i64,
        context: ForwarderContext,
    ) {
        let (now_us, takeover_delay_us) = (context.now_us, context.takeover_delay_us);
        let part_target_us = status.definition.part_target_us();
        let target_us = i64::from(status.definition.target_duration_s) * 1_000_000;
        let previous = std::mem::replace(&mut self.status, status.clone());
        let is_new_period = previous.writer_term != status.writer_term;
        // A long interval means that the origins were unavailable, perhaps to the writer too.
        if is_new_period || now_us - self.polled_at_us >= part_target_us + takeover_delay_us {
            self.unchanged_since_us = now_us;
            self.advances.clear();
            // The writer's encoder may have run fast meanwhile, which its backlog would hide.
            self.date_offset_us += (now_us - self.polled_at_us) / CLOCK_DRIFT_DIVISOR;
        }
        if now_us - std::mem::replace(&mut self.polled_at_us, now_us) > MAX_FAST_POLL_INTERVAL_US {
            self.slow_poll_at_us = now_us;
        }
        self.is_offset_measured &= !is_new_period;
        self.completion_end.take_if(|(msn, _)| {
            (status.definition.tracks.iter())
                .any(|track| (track.next_msn, track.next_part) > (*msn, 0))
        });
        if let Some(end_date_us) = status.end_date_us {
            if previous.definition.tracks != status.definition.tracks
                && self.completion_end.is_none()
            {
                self.advanced_at_us = Some(now_us);
                let advance_us = end_date_us - previous.end_date_us.unwrap_or(end_date_us);
                let max_drift_us = advance_us.clamp(0, target_us) / CLOCK_DRIFT_DIVISOR;
                (self.unchanged_since_us, self.has_advanced) = (now_us, true);
                let known_delay_us = context
                    .writer_delay_us
                    .map(|delay_us| delay_us + compute_input_delay_us(spool).unwrap_or(0));
                let advance = Advance {
                    time_us: now_us,
                    end_date_us,
                    known_delay_us,
                };
                self.record_advance(advance, target_us, max_drift_us);
            }
            // The writer cannot have published a time later than that of its last commit.
            let committed_at_us =
                now_us - (status.idle_ms as i64 * 1000 - IDLE_RESOLUTION_US).max(0);
            self.date_offset_us = self.date_offset_us.max(end_date_us - committed_at_us);
            self.update_published_key(spool, end_date_us);
        }
        // An encoder may upload only whole segments, so that is assumed until polls show otherwise.
        let interval_us = self
            .upload_interval_us
            .unwrap_or(target_us)
            .min(target_us)
            .max(part_target_us);
        let timeout_us = interval_us + takeover_delay_us;
        let input_times_us = Vec::from_iter(status.definition.tracks.iter().map(|track| {
            Some(
                spool
                    .get_newest_part(&track.definition.name)?
                    .info()
                    .received_at_us,
            )
        }));
        // The writer may share a pause of this gateway's input, so it gets the delay to resume too.
        if (input_times_us.iter().zip(&self.input_times_us))
            .filter_map(|(time_us, previous_us)| time_us.zip(*previous_us))
            .any(|(time_us, previous_us)| time_us - previous_us >= timeout_us)
        {
            self.unchanged_since_us = self.unchanged_since_us.max(now_us - interval_us);
        }
        (self.input_times_us, self.timeout_us) = (input_times_us, timeout_us);
        self.is_overdue = now_us - self.unchanged_since_us >= timeout_us;
        if std::mem::replace(&mut self.recovered_at_us, recovered_at_us) != recovered_at_us {
            self.recovering_tracks.clone_from(&status.definition.tracks);
        }
        self.recovering_tracks
            .retain(|track| status.definition.tracks.contains(track));
        // A trailing track may arrive in whole segments, whatever the upload interval of the others.
        self.detect_skipped_track(&previous, now_us, target_us + takeover_delay_us);
        let has_all_input = (self
            .estimate_input_end_us(spool)
            .zip(self.get_covered_end_us()))
        .is_some_and(|(input_us, covered_us)| covered_us - input_us < timeout_us);
        if !has_all_input {
            self.incomplete_input_at_us = now_us;
        }
        self.is_incomplete =
            self.has_skipped_track && self.incomplete_input_at_us <= now_us - timeout_us;
    }

    /// Equal bytes can also be those of an encoder that has restarted since their publication. So
    /// their run must have begun before `end_date_us`, or before an advance that this gateway saw.
    fn update_published_key(&mut self, spool: &Spool, end_date_us: i64) {
        let published_at_us = self
            .advanced_at_us
            .max(Some(end_date_us - self.date_offset_us));
        let first_part = find_published_segment(spool, &self.status)
            .filter(|part| Some(part.info().get_run_id() as i64) <= published_at_us);
        self.published_key = (self.published_key).max(first_part.map(SpooledPart::get_segment_key));
    }

    /// Whether [`Self::plan_takeover`] can have a result, depending on the spool.
    pub fn is_replaceable(&self) -> bool {
        self.is_overdue || self.has_skipped_track || parse_open_claim_us(&self.status).is_some()
    }

    /// Returns the segment at which this gateway takes over, if it does so now.
    pub fn plan_takeover(&self, spool: &Spool, context: ForwarderContext) -> Option<SegmentKey> {
        let status = &self.status;
        if spool.count_parts() == 0 {
            return self.find_next_segment(spool).filter(|_| self.is_incomplete);
        }
        let key = plan_period(spool, status, context.now_us)?;
        let claim_us = compute_claim_us(spool, status, key, self.date_offset_us)?;
        let pause_us = get_pause_duration_us(status, context.takeover_delay_us);
        let nominal_us = definition::get_durations(status).nominal_us;
        let unchanged_us = context.now_us - self.unchanged_since_us;
        // A writer that may be pausing gets the time to resume, unless this gateway has more media.
        let is_due = match parse_open_claim_us(status) {
            Some(other_us) => {
                // A claim in the future shows that the clocks differ.
                let comparable_us = claim_us + OVERLAP_TOLERANCE_US
                    ..context.now_us + self.date_offset_us + nominal_us;
                comparable_us.contains(&other_us) || unchanged_us >= 2 * pause_us
            }
            None if has_all_tracks(spool, status, key) => {
                (self.is_overdue && !self.may_interrupt_recovery(claim_us, context))
                    || (self.has_skipped_track
                        && has_reached_date(status, claim_us)
                        && spool.list_heads().all(|head| {
                            context.now_us - head.info().received_at_us >= context.takeover_delay_us
                        }))
            }
            None => unchanged_us >= self.timeout_us + pause_us,
        };
        is_due.then_some(key)
    }

    /// Returns the uploads that complete the segment of a writer that has stopped. They are due before
    /// a takeover, or once this gateway's input has stopped too.
    pub fn begin_completion(
        &mut self,
        spool: &Spool,
        is_takeover_due: bool,
        now_us: i64,
    ) -> Vec<Batch> {
        let mut input_times_us = self.input_times_us.iter().flatten();
        let has_input = input_times_us.any(|time_us| now_us - time_us < self.timeout_us);
        if !self.is_overdue || (has_input && !is_takeover_due) {
            return Vec::new();
        }
        self.record_completion(plan_completion(spool, &self.status))
    }

    /// Returns the uploads that close the segment of each stalled track, before a writer that has lost
    /// its input continues at the next one. No part of that writer can follow them in their segment.
    pub fn close_stalled_segments(
        &mut self,
        spool: &Spool,
        context: ForwarderContext,
    ) -> Vec<Batch> {
        let deadline_us = context.now_us - context.takeover_delay_us;
        let unused_msn = (self.status.definition.tracks.iter())
            .map(get_unused_msn)
            .max();
        let mut batches = plan_completion(spool, &self.status);
        batches.retain(|batch| {
            let (first, msn) = (batch.parts[0].0.info(), batch.parts[0].1.msn);
            let mut tracks = (self.status.definition.tracks.iter()).zip(&self.track_advances);
            Some(msn) < unused_msn
                && first.received_at_us <= deadline_us
                && batch.parts.last().is_some_and(|(_, upload)| upload.last)
                && tracks.any(|(track, (time_us, _))| {
                    track.definition.name == first.track && *time_us <= deadline_us
                })
        });
        self.record_completion(batches)
    }

    fn record_completion(&mut self, batches: Vec<Batch>) -> Vec<Batch> {
        for (part, upload) in batches.iter().map(|batch| &batch.parts[0]) {
            let (period, segment) = part.get_segment_key();
            self.completion_end = self
                .completion_end
                .max(Some((upload.msn + 1, (period, segment + 1))));
        }
        batches
    }

    /// Discards each segment that starts at a time which the writer has published.
    pub fn discard_covered_segments(&self, spool: &mut Spool) {
        let Some(covered_until_us) = self.get_covered_end_us() else {
            return;
        };
        // A segment that is shorter than the tolerance may still grow, until the writer is overdue.
        let is_covered = |times_us: Range<i64>| {
            times_us.start < covered_until_us - OVERLAP_TOLERANCE_US
                || (self.is_overdue && times_us.end < covered_until_us + OVERLAP_TOLERANCE_US)
        };
        while let Some(key @ (period, segment)) = spool.find_oldest_segment()
            && self.completion_end.is_none_or(|(_, end_key)| key < end_key)
            && (Some(key) <= self.published_key
                || estimate_capture_times_us(spool, key).is_some_and(is_covered))
        {
            spool.close_segments(None, (period, segment + 1), &DiscardReason::Covered);
        }
    }

    /// Whether a period from `claim_us` on would skip media that the writer may be about to publish,
    /// because its request has outlasted an outage. `idle_ms` excludes the time without a quorum.
    fn may_interrupt_recovery(&self, claim_us: i64, context: ForwarderContext) -> bool {
        let is_aligned = (self.status.definition.tracks.windows(2)).all(|pair| {
            (pair[0].next_msn, pair[0].next_part) == (pair[1].next_msn, pair[1].next_part)
        });
        let is_lossless =
            is_aligned && self.status.end_date_us > Some(claim_us - OVERLAP_TOLERANCE_US);
        !is_lossless
            && !self.recovering_tracks.is_empty()
            && context.now_us < self.recovered_at_us + context.takeover_delay_us
            && (self.status.idle_ms as i64 * 1000) < RECOVERY_SKEW_US + self.timeout_us
    }

    /// Returns the end of the published media, by this gateway's clock.
    fn get_covered_end_us(&self) -> Option<i64> {
        Some(self.status.end_date_us? - self.date_offset_us)
    }

    /// Returns the newest part of each track, if each has one.
    fn list_newest_parts<'a>(&self, spool: &'a Spool) -> Option<Vec<&'a SpooledPart>> {
        (self.status.definition.tracks.iter())
            .map(|track| Some(&**spool.get_newest_part(&track.definition.name)?))
            .collect()
    }

    /// Returns the capture time up to which this gateway has received all tracks.
    fn estimate_input_end_us(&self, spool: &Spool) -> Option<i64> {
        let parts = self.list_newest_parts(spool)?;
        let period = parts.first()?.info().period;
        let offset_us = parts.iter().map(|part| get_clock_offset_us(part)).min()?;
        let end_us = parts
            .iter()
            .map(|part| part.info().start_us + part.info().duration_us)
            .min()?;
        parts
            .iter()
            .all(|part| part.info().period == period)
            .then_some(end_us + offset_us)
    }

    /// Returns the segment that this gateway receives next, if the writer has published up to its
    /// start. A writer that keeps up covers each segment before its first part arrives here, so
    /// this is the only moment at which a takeover skips nothing.
    fn find_next_segment(&self, spool: &Spool) -> Option<SegmentKey> {
        let parts = self.list_newest_parts(spool)?;
        let key @ (period, segment) = parts.first()?.get_segment_key();
        let min_duration_us =
            definition::get_durations(&self.status).nominal_us - OVERLAP_TOLERANCE_US;
        let ends_segment = |part: &&SpooledPart| {
            let info = part.info();
            part.get_segment_key() == key
                && (info.last || i64::from(info.part + 1) * info.duration_us > min_duration_us)
        };
        let is_covered =
            self.estimate_input_end_us(spool)? < self.get_covered_end_us()? + OVERLAP_TOLERANCE_US;
        (is_covered && parts.iter().all(ends_segment)).then_some((period, segment + 1))
    }

    /// Updates `has_skipped_track`. While a trailing track advances, the writer will publish the
    /// segments that a takeover would replace with gaps. It has stopped after `timeout_us`, or once
    /// the stream has advanced by more than a segment without it, which is sooner in a backlog.
    /// A track without a part in the current period has not advanced, so it needs no timeout.
    fn detect_skipped_track(&mut self, previous: &StreamStatus, now_us: i64, timeout_us: i64) {
        let status = &self.status;
        let tracks = &status.definition.tracks;
        self.track_advances = Vec::from_iter(tracks.iter().map(|track| {
            (previous.definition.tracks.iter().zip(&self.track_advances))
                .find(|(previous_track, _)| *previous_track == track)
                .map_or((now_us, status.end_date_us), |(_, advance)| *advance)
        }));
        let nominal_us = definition::get_durations(status).nominal_us;
        let min_date_us = status.end_date_us.map(|date_us| date_us - nominal_us);
        self.has_skipped_track =
            (tracks.iter().zip(&self.track_advances)).any(|(track, &(time_us, date_us))| {
                let has_no_parts =
                    (Some(track.next_msn), track.next_part) == (status.writer_first_msn, 0);
                let is_stopped = now_us - time_us >= timeout_us || date_us < min_date_us;
                is_track_behind(status, track) && (track.in_gap || has_no_parts || is_stopped)
            });
    }

    /// Measures the upload interval and the date offset, so that the gateways' clocks need not agree.
    fn record_advance(&mut self, advance: Advance, target_us: i64, max_drift_us: i64) {
        let (now_us, end_date_us) = (advance.time_us, advance.end_date_us);
        self.advances.push_back(advance);
        while self
            .advances
            .get(1)
            .is_some_and(|advance| now_us - advance.time_us >= 3 * target_us)
        {
            self.advances.pop_front();
        }
        let advances = &*self.advances.make_contiguous();
        let span_us = now_us - advances[0].time_us;
        if span_us >= target_us {
            let intervals_us = advances
                .windows(2)
                .map(|pair| pair[1].time_us - pair[0].time_us);
            self.upload_interval_us = intervals_us
                .max()
                .map(|interval_us| interval_us - POLL_INTERVAL_US);
        }
        if span_us < 2 * target_us || self.slow_poll_at_us > advances[0].time_us {
            return;
        }
        let (earlier, later) = advances.split_at(advances.len() / 2);
        let [earlier_us, later_us] = [earlier, later].map(|half| {
            half.iter()
                .map(|advance| advance.end_date_us - advance.time_us)
                .fold(i64::MIN, i64::max)
        });
        if (earlier_us - later_us).abs() < STEADY_DELAY_TOLERANCE_US {
            // The writer's reports lag, so those in `earlier` may precede the steady interval.
            let known_delay_us = later
                .iter()
                .filter_map(|advance| advance.known_delay_us)
                .min();
            let offset_us = earlier_us.max(later_us) + known_delay_us.unwrap_or(0);
            if std::mem::replace(&mut self.is_offset_measured, true) {
                // A faster change, or one that the writer does not explain, can be a real delay.
                let limit_us = known_delay_us.map_or(0, |_| max_drift_us);
                self.date_offset_us += (offset_us - self.date_offset_us).clamp(-limit_us, limit_us);
                return;
            }
            // Between synchronized clocks, an unreported delay beyond the encoder's drift is a real one.
            let max_error_us = match parse_claim(&self.status) {
                Some((claim_us, true)) if self.is_synchronized && known_delay_us.is_none() => {
                    end_date_us.saturating_sub(claim_us) / CLOCK_DRIFT_DIVISOR
                }
                _ => i64::MAX,
            };
            if (MIN_CLOCK_ERROR_US..max_error_us).contains(&(self.date_offset_us - offset_us)) {
                self.date_offset_us = offset_us;
            }
        }
    }
}

/// Whether `track` ends with a gap, or is more than one segment behind another track of `status`.
fn is_track_behind(status: &StreamStatus, track: &TrackStatus) -> bool {
    let leading_msn = status.definition.tracks.iter().map(get_unused_msn).max();
    track.in_gap || Some(get_unused_msn(track) + 1) < leading_msn
}

/// Returns the media sequence number of the first segment that `track` has not begun.
fn get_unused_msn(track: &TrackStatus) -> u64 {
    track.next_msn + u64::from(track.next_part > 0)
}

/// Returns how long after its estimated capture time this gateway's newest media arrived. That
/// includes each pause of the encoder that this gateway has seen in the current period.
fn compute_input_delay_us(spool: &Spool) -> Option<i64> {
    let part = spool.find_leading_part(spool.find_newest_period()?)?;
    Some(compute_arrival_offset_us(part.info()) - get_clock_offset_us(part))
}

/// Whether the published media ends at `date_us`, or at the last segment boundary before it.
fn has_reached_date(status: &StreamStatus, date_us: i64) -> bool {
    let is_at_boundary = status
        .definition
        .tracks
        .iter()
        .all(|track| track.next_part == 0);
    let distance_us = if is_at_boundary {
        definition::get_durations(status).nominal_us - OVERLAP_TOLERANCE_US
    } else {
        OVERLAP_TOLERANCE_US
    };
    status.end_date_us > Some(date_us - distance_us)
}

fn get_clock_offset_us(part: &SpooledPart) -> i64 {
    part.header
        .clock_offset_us
        .unwrap_or(compute_arrival_offset_us(part.info()))
}

/// Returns the interval in which the encoder captured the spooled parts of segment `key`.
fn estimate_capture_times_us(spool: &Spool, key: SegmentKey) -> Option<Range<i64>> {
    let parts = spool.list_segment_parts(key);
    let offsets_us = parts.clone().map(|part| get_clock_offset_us(part));
    let (offset_us, infos) = (offsets_us.min()?, parts.map(|part| part.info()));
    let start_us = infos.clone().map(|info| info.start_us).min()?;
    let end_us = infos.map(|info| info.start_us + info.duration_us).max()?;
    Some(start_us + offset_us..end_us + offset_us)
}
