//! Follows another writer through the stream's status: when it has stopped, and up to which time it
//! has published. No I/O.
//!
//! Redundant encoders share no timestamps, so the stream's end date is compared with the arrival
//! times of this gateway's media.

use std::{collections::VecDeque, ops::Range};

use livetier_publisher::api::StreamStatus;

use crate::{
    discard::DiscardReason,
    forwarder::POLL_INTERVAL_US,
    part::SegmentKey,
    spool::{CLOCK_DRIFT_DIVISOR, Spool, compute_arrival_offset_us},
};

/// The error of a comparison between this gateway's media and the other writer's.
const OVERLAP_TOLERANCE_US: i64 = 200_000;
/// The origins' clock advances in ticks, so `idle_ms` can exceed the true time by this much.
pub(crate) const IDLE_RESOLUTION_US: i64 = 1_000_000;
/// A writer whose delay changes by less than this within a target duration has no backlog.
const STEADY_DELAY_TOLERANCE_US: i64 = 250_000;
/// With slower polls, the origins may delay the writer too, which would look like a clock error.
const MAX_FAST_POLL_INTERVAL_US: i64 = 250_000;
/// A smaller delay is taken for the writer's latency, and not for a difference between the clocks.
const MIN_CLOCK_ERROR_US: i64 = 1_000_000;

pub(crate) struct WriterObserver {
    status: StreamStatus,
    polled_at_us: i64,
    slow_poll_at_us: i64,
    unchanged_since_us: i64,
    /// The time and end date at each recent advance. Polls were uninterrupted since the first.
    advances: VecDeque<(i64, i64)>,
    /// The usual time between the writer's uploads, once it has been measured.
    upload_interval_us: Option<i64>,
    /// The stream's dates minus this gateway's clock, for media that is published without delay.
    date_offset_us: i64,
    /// `date_offset_us` was measured in the writer's current period.
    is_offset_measured: bool,
    /// The latest arrival time of this gateway's own input.
    input_at_us: Option<i64>,
    pub has_advanced: bool,
    /// The writer's next upload is overdue by the takeover delay.
    pub is_overdue: bool,
}

impl WriterObserver {
    /// `date_offset_us` is used until polls show a better estimate.
    pub fn new(status: &StreamStatus, now_us: i64, date_offset_us: i64) -> Self {
        Self {
            status: status.clone(),
            polled_at_us: now_us,
            slow_poll_at_us: now_us,
            unchanged_since_us: now_us,
            advances: VecDeque::new(),
            upload_interval_us: None,
            date_offset_us,
            is_offset_measured: false,
            input_at_us: None,
            has_advanced: false,
            is_overdue: false,
        }
    }

    pub fn observe_status(
        &mut self,
        spool: &Spool,
        status: &StreamStatus,
        now_us: i64,
        takeover_delay_us: i64,
    ) {
        let part_target_us = status.definition.part_target_us();
        let target_us = i64::from(status.definition.target_duration_s) * 1_000_000;
        let previous = std::mem::replace(&mut self.status, status.clone());
        let is_new_period = previous.writer_term != status.writer_term;
        // A long interval means that the origins were unavailable, perhaps to the writer too.
        if is_new_period || now_us - self.polled_at_us >= part_target_us + takeover_delay_us {
            self.unchanged_since_us = now_us;
            self.advances.clear();
        }
        if now_us - std::mem::replace(&mut self.polled_at_us, now_us) > MAX_FAST_POLL_INTERVAL_US {
            self.slow_poll_at_us = now_us;
        }
        self.is_offset_measured &= !is_new_period;
        if let Some(end_date_us) = status.end_date_us {
            if previous.definition.tracks != status.definition.tracks {
                let advance_us = end_date_us - previous.end_date_us.unwrap_or(end_date_us);
                self.date_offset_us += advance_us.clamp(0, target_us) / CLOCK_DRIFT_DIVISOR;
                (self.unchanged_since_us, self.has_advanced) = (now_us, true);
                self.record_advance(now_us, end_date_us, target_us);
            }
            // The writer cannot have published a time later than that of its last commit.
            let committed_at_us =
                now_us - (status.idle_ms as i64 * 1000 - IDLE_RESOLUTION_US).max(0);
            self.date_offset_us = self.date_offset_us.max(end_date_us - committed_at_us);
        }
        // An encoder may upload only whole segments, so that is assumed until polls show otherwise.
        let interval_us = self
            .upload_interval_us
            .unwrap_or(target_us)
            .min(target_us)
            .max(part_target_us);
        let timeout_us = interval_us + takeover_delay_us;
        let newest_parts = status
            .definition
            .tracks
            .iter()
            .filter_map(|track| spool.get_newest_part(&track.definition.name));
        let input_at_us = newest_parts.map(|part| part.info().received_at_us).max();
        // The writer may share a pause of this gateway's input, so it gets the delay to resume too.
        if input_at_us
            .zip(self.input_at_us)
            .is_some_and(|(time_us, previous_us)| time_us - previous_us >= timeout_us)
        {
            self.unchanged_since_us = self.unchanged_since_us.max(now_us - interval_us);
        }
        self.input_at_us = input_at_us;
        self.is_overdue = now_us - self.unchanged_since_us >= timeout_us;
    }

    /// Discards each segment that starts at a time which the writer has published.
    pub fn discard_covered_segments(&self, spool: &mut Spool) {
        let Some(end_date_us) = self.status.end_date_us else {
            return;
        };
        let covered_until_us = end_date_us - self.date_offset_us;
        // A segment that is shorter than the tolerance may still grow, until the writer is overdue.
        let is_covered = |times_us: Range<i64>| {
            times_us.start < covered_until_us - OVERLAP_TOLERANCE_US
                || (self.is_overdue && times_us.end < covered_until_us + OVERLAP_TOLERANCE_US)
        };
        while let Some(key @ (period, segment)) = spool.find_oldest_segment()
            && estimate_capture_times_us(spool, key).is_some_and(is_covered)
        {
            spool.close_segments(None, (period, segment + 1), &DiscardReason::Covered);
        }
    }

    /// Measures the upload interval and the date offset, so that the gateways' clocks need not agree.
    fn record_advance(&mut self, now_us: i64, end_date_us: i64, target_us: i64) {
        self.advances.push_back((now_us, end_date_us));
        while self
            .advances
            .get(1)
            .is_some_and(|(time_us, _)| now_us - time_us >= 3 * target_us)
        {
            self.advances.pop_front();
        }
        let advances = &*self.advances.make_contiguous();
        let span_us = now_us - advances[0].0;
        if span_us >= target_us {
            let intervals_us = advances.windows(2).map(|pair| pair[1].0 - pair[0].0);
            self.upload_interval_us = intervals_us
                .max()
                .map(|interval_us| interval_us - POLL_INTERVAL_US);
        }
        if self.is_offset_measured
            || span_us < 2 * target_us
            || self.slow_poll_at_us > advances[0].0
        {
            return;
        }
        let (earlier, later) = advances.split_at(advances.len() / 2);
        let [earlier_us, later_us] = [earlier, later].map(|half| {
            half.iter()
                .map(|(time_us, date_us)| date_us - time_us)
                .fold(i64::MIN, i64::max)
        });
        if (earlier_us - later_us).abs() < STEADY_DELAY_TOLERANCE_US {
            self.is_offset_measured = true;
            let offset_us = earlier_us.max(later_us);
            if self.date_offset_us - offset_us >= MIN_CLOCK_ERROR_US {
                self.date_offset_us = offset_us;
            }
        }
    }
}

/// Returns the interval in which the encoder captured the spooled parts of segment `key`.
fn estimate_capture_times_us(spool: &Spool, key: SegmentKey) -> Option<Range<i64>> {
    let parts = spool.list_segment_parts(key);
    let offsets_us = parts.clone().map(|part| {
        part.header
            .clock_offset_us
            .unwrap_or(compute_arrival_offset_us(part.info()))
    });
    let (offset_us, infos) = (offsets_us.min()?, parts.map(|part| part.info()));
    let start_us = infos.clone().map(|info| info.start_us).min()?;
    let end_us = infos.map(|info| info.start_us + info.duration_us).max()?;
    Some(start_us + offset_us..end_us + offset_us)
}
