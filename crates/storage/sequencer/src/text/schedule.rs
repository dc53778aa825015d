//! Decides when the next part of a text track is published.
//!
//! A published part never changes. So the track waits briefly for a sender that has kept up so far.
//!
//! The newest part also waits for the video's next one. When an encoder pauses, the text so advances
//! once more, and a player's blocking reload of it times out later than those of the video and the audio.
//! hls.js stops for good if all three time out together. See `journal/subtitles.md`.

use std::{mem, ops::Range};

use livetier_encoding::is_default;
use livetier_timeline::{Checksum, Cue};
use serde::{Deserialize, Serialize};

use super::{
    feed::{ActiveFeed, SegmentTimes},
    placement::Placement,
};
use crate::RuleVersion;

/// How long a part waits for its text. Shaka stalls if the text trails the video by a segment.
const WAIT_TIMEOUT_US: i64 = 300_000;
/// How long the newest part waits for the video's next one. It exceeds the time of a plain reload, and with
/// the age of the log's time it stays below hls.js's timeout of 0.8 target durations.
const HOLD_TIMEOUT_US: i64 = 500_000;
/// Without appends, the leader renews the log's time at this interval.
const MAX_LOG_TIME_AGE_US: i64 = 400_000;
/// A sender's segments end within this distance of the video's.
const BOUNDARY_TOLERANCE_US: i64 = 100_000;

/// The state of one text track on the timeline of one writer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Schedule {
    /// The decode times that have been published for the current sender.
    pub published_us: Option<Range<i64>>,
    #[serde(skip_serializing_if = "is_default")]
    placement: Placement,
    /// These four fields are what [`RuleVersion::V3`] has instead of `placement`.
    pub displayed: Vec<Cue>,
    pub recent: Vec<(i64, Checksum)>,
    pub delay_us: i64,
    pub delayed_until_us: i64,
    /// The track's senders state how far they have got, so one that has not begun is awaited too.
    expects_coverage: bool,
    /// The decode time of the part that waits, and since when on the cluster clock.
    waiting: Option<(i64, i64)>,
    /// The latest [`Slot::video_end_us`], and since when it has had that value on the cluster clock.
    held: Option<(i64, i64)>,
}

/// The cluster time in the log.
#[derive(Clone, Copy)]
pub(super) struct LogTime {
    pub now_us: i64,
    /// A source's parts bring their time, and a direct writer's do not.
    pub is_exact: bool,
}

/// The next part of a text track.
pub(super) struct Slot {
    pub segment: SegmentTimes,
    pub range_us: Range<i64>,
    pub discontinuity_sequence: u64,
    pub segment_duration_us: i64,
    /// Only one cue is displayed at a time, as in IMSC.
    pub is_exclusive: bool,
    /// The video has no media yet for a later part.
    pub is_newest: bool,
    /// The date at which the newest segment that the text can follow ends.
    pub video_end_us: i64,
}

impl Schedule {
    /// Forgets the times of the previous writer.
    pub fn reset_timeline(&mut self) {
        *self = Self {
            expects_coverage: self.expects_coverage,
            placement: mem::take(&mut self.placement),
            ..Self::default()
        };
    }

    /// The next sender continues the timeline. Its cues count as late only after those of the previous one.
    pub fn change_sender(&mut self, rule_version: RuleVersion) {
        if rule_version < RuleVersion::V4 {
            self.published_us = None;
        } else if let Some(published_us) = &mut self.published_us {
            let end_us = self
                .placement
                .find_latest_end_us()
                .unwrap_or(published_us.end);
            published_us.start = end_us.min(published_us.end);
        }
    }

    /// Whether `slot` is still unpublished at `time`. Both timeouts run concurrently.
    pub fn should_wait(
        &mut self,
        slot: &Slot,
        feeds: &[ActiveFeed],
        time: LogTime,
        rule_version: RuleVersion,
    ) -> bool {
        let awaits_video = rule_version >= RuleVersion::V4 && self.awaits_video(slot, time);
        self.awaits_cues(slot, feeds, time) || awaits_video
    }

    fn awaits_video(&mut self, slot: &Slot, time: LogTime) -> bool {
        (self.held).take_if(|(end_us, _)| *end_us != slot.video_end_us);
        let (_, since_us) = *self.held.get_or_insert((slot.video_end_us, time.now_us));
        let timeout_us = match time.is_exact {
            true => HOLD_TIMEOUT_US.min(slot.segment_duration_us / 4),
            // The next renewal of the log's time can follow at once, so only the second ends the wait.
            false => HOLD_TIMEOUT_US,
        };
        slot.is_newest && time.now_us - since_us < timeout_us
    }

    fn awaits_cues(&mut self, slot: &Slot, feeds: &[ActiveFeed], time: LogTime) -> bool {
        let coverage = (feeds.iter())
            .filter_map(|active| {
                let coverage = active.feed.coverage?;
                (active.arrivals_us.contains(&coverage.arrived_at_us)).then_some(coverage)
            })
            .max_by_key(|coverage| coverage.arrived_at_us);
        self.expects_coverage |= coverage.is_some();
        let first_us =
            (self.published_us.as_ref()).map_or(slot.range_us.start, |range| range.start);
        let covered_us = coverage.and_then(|coverage| {
            let until_us = coverage.until_us?;
            let until_us = until_us + coverage.clock.compute_offset_us(until_us, slot.segment);
            let start_us = slot.segment.decode_time_us;
            Some(match coverage.segment_number {
                Some(_) if until_us > start_us => i64::MAX,
                Some(_) if until_us + slot.segment_duration_us > start_us => start_us,
                _ => until_us,
            })
        });
        let covered_us = covered_us.unwrap_or(first_us).max(first_us);
        // A sender that has been overtaken is not awaited again until it has caught up.
        let awaited_us =
            slot.range_us.start - BOUNDARY_TOLERANCE_US..slot.range_us.end - BOUNDARY_TOLERANCE_US;
        if !self.expects_coverage || !awaited_us.contains(&covered_us) {
            return false;
        }
        self.waiting
            .take_if(|(start_us, _)| *start_us != slot.range_us.start);
        let (_, since_us) = *self
            .waiting
            .get_or_insert((slot.range_us.start, time.now_us));
        time.now_us - since_us
            < WAIT_TIMEOUT_US
                + if time.is_exact {
                    0
                } else {
                    MAX_LOG_TIME_AGE_US
                }
    }

    /// See [`Placement::take_cues`].
    pub fn take_cues(
        &mut self,
        slot: &Slot,
        feeds: &mut [ActiveFeed],
        segment_cues: Option<&[Cue]>,
    ) -> Vec<Cue> {
        self.import_version_3();
        (self.placement).take_cues(slot, &mut self.published_us, feeds, segment_cues)
    }

    /// The size of the cues that have left their feed, and wait for their time.
    pub fn count_queued_bytes(&self) -> usize {
        self.placement.count_queued_bytes()
    }

    fn import_version_3(&mut self) {
        let delay_us = (
            mem::take(&mut self.delay_us),
            mem::take(&mut self.delayed_until_us),
        );
        (self.placement).import_cues(
            mem::take(&mut self.displayed),
            mem::take(&mut self.recent),
            delay_us,
        );
    }
}
