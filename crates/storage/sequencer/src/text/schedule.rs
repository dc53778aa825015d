//! Decides when the next part of a text track is published, and which cues it has.
//!
//! A published part never changes. So the track waits briefly for a sender that has kept up so far,
//! and a cue that arrives after its time is displayed from the first time that is still free.
//!
//! The newest part also waits for the video's next one. When an encoder pauses, the text so advances
//! once more, and a player's blocking reload of it times out later than those of the video and the audio.
//! hls.js stops for good if all three time out together. See `journal/subtitles.md`.

use std::ops::Range;

use livetier_timeline::{Checksum, Cue};
use serde::{Deserialize, Serialize};

use super::feed::{ActiveFeed, PendingCue, SegmentTimes, count_cue_bytes};

/// A cue that is later than this is dropped.
pub(super) const MAX_DELAY_US: i64 = 30_000_000;
/// How long a part waits for its text. Shaka stalls if the text trails the video by a segment.
const WAIT_TIMEOUT_US: i64 = 300_000;
/// How long the newest part waits for the video's next one. It exceeds the time of a plain reload, and with
/// the age of the log's time it stays below hls.js's timeout of 0.8 target durations.
const HOLD_TIMEOUT_US: i64 = 500_000;
/// Without appends, the leader renews the log's time at this interval.
const MAX_LOG_TIME_AGE_US: i64 = 400_000;
/// A sender's segments end within this distance of the video's.
const BOUNDARY_TOLERANCE_US: i64 = 100_000;
/// A delayed cue delays the next one by at most this much more than that is late itself.
const MAX_INHERITED_DELAY_US: i64 = 2_500_000;
/// Limits the memory of a track. Further cues wait for the next segment.
const MAX_SEGMENT_BYTES: usize = 64 << 10;

/// The state of one text track on the timeline of one writer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Schedule {
    /// The decode times that have been published for the current sender.
    published_us: Option<Range<i64>>,
    /// The published cues that last beyond the newest part.
    displayed: Vec<Cue>,
    /// The original end and a hash of each recently published cue. WebVTT segments repeat their cues.
    recent: Vec<(i64, Checksum)>,
    /// The delay of the latest cue, and its delayed end.
    delay_us: i64,
    delayed_until_us: i64,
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
    pub segment_duration_us: i64,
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
            ..Self::default()
        };
    }

    /// Keeps the earlier cues of the next sender, which continues the timeline, from counting as late.
    pub fn change_sender(&mut self) {
        self.published_us = None;
    }

    /// Whether `slot` is still unpublished at `time`. Both timeouts run concurrently.
    pub fn should_wait(&mut self, slot: &Slot, feeds: &[ActiveFeed], time: LogTime) -> bool {
        let awaits_video = self.awaits_video(slot, time);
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

    /// Takes the cues of `slot` from `feeds`, and returns those that its segment lacks. `segment_cues`
    /// is `None` if the slot begins the segment.
    pub fn take_cues(
        &mut self,
        slot: &Slot,
        feeds: &mut [ActiveFeed],
        segment_cues: Option<&[Cue]>,
    ) -> Vec<Cue> {
        self.displayed
            .retain(|cue| cue.end_us > slot.range_us.start);
        (self.recent).retain(|(end_us, _)| end_us + MAX_DELAY_US >= slot.range_us.start);
        let mut cues = segment_cues.map_or_else(|| self.displayed.clone(), |_| Vec::new());
        let mut byte_count = count_cue_bytes(segment_cues.unwrap_or(&cues).iter());
        for active in feeds {
            let get_offset_us = |pending: &PendingCue| {
                (pending.clock).compute_offset_us(pending.cue.start_us, slot.segment)
            };
            let is_due = |pending: &PendingCue| {
                active.arrivals_us.contains(&pending.arrived_at_us)
                    && pending.cue.start_us + get_offset_us(pending) < slot.range_us.end
            };
            let mut due = Vec::from_iter(active.feed.cues.extract_if(.., |cue| is_due(cue)));
            due.sort_by_key(|pending| pending.cue.start_us + get_offset_us(pending));
            for pending in due {
                if byte_count > MAX_SEGMENT_BYTES {
                    active.feed.cues.push(pending);
                } else if let Some(cue) = self.place_cue(&pending, get_offset_us(&pending), slot) {
                    byte_count += count_cue_bytes([&cue].into_iter());
                    self.displayed.push(cue.clone());
                    cues.push(cue);
                }
            }
        }
        let published_us = self.published_us.get_or_insert(slot.range_us.clone());
        published_us.end = slot.range_us.end;
        cues
    }

    /// Returns `pending` at the time of its display, or `None` if it is a repetition or has passed.
    fn place_cue(&mut self, pending: &PendingCue, offset_us: i64, slot: &Slot) -> Option<Cue> {
        let cue = pending.cue.clone().shift_time(offset_us);
        let (start_us, end_us) = (pending.cue.start_us, pending.cue.end_us);
        let settings = cue.settings.as_deref().unwrap_or_default();
        let identity = format!("{start_us} {end_us} {settings}\n{}", cue.text);
        let hash = Checksum::compute(identity.as_bytes());
        if self.recent.iter().any(|(_, other)| *other == hash) {
            return None;
        }
        let published_us = self.published_us.clone().unwrap_or_default();
        let lateness_us = match published_us.contains(&cue.start_us) {
            true => published_us.end - cue.start_us,
            false => 0,
        };
        // The cues after a delayed one keep their order, and each pause reduces the delay.
        let inherited_us = (self.delay_us.min(self.delayed_until_us - cue.start_us))
            .min(lateness_us + MAX_INHERITED_DELAY_US);
        let delay_us = match pending.is_prepared || lateness_us > MAX_DELAY_US {
            true => 0,
            false => lateness_us.max(inherited_us),
        };
        let original_end_us = cue.end_us;
        let mut cue = cue.shift_time(delay_us);
        // An earlier part of the segment must not gain a cue.
        if slot.range_us.start > slot.segment.decode_time_us {
            cue.start_us = cue.start_us.max(slot.range_us.start);
        }
        if cue.end_us <= slot.range_us.start.max(cue.start_us) {
            return None;
        }
        self.recent.push((original_end_us, hash));
        (self.delay_us, self.delayed_until_us) = (delay_us, cue.end_us);
        Some(cue)
    }
}
