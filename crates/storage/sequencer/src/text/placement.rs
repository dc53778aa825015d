//! Decides which cues the next part of a text track has, and at which times.
//!
//! A cue that arrives after its time is displayed from the first time that is still free, and delays
//! the cues that follow it.

use std::{collections::BTreeSet, ops::Range};

use livetier_timeline::{Checksum, Cue};
use serde::{Deserialize, Serialize};

use super::{
    CueClock, MAX_DELAY_US,
    feed::{ActiveFeed, MAX_LIVE_SPAN_US, count_cue_bytes},
    schedule::Slot,
};

/// A cue may remain delayed by this much more than it is late itself. A longer delay shrinks, even
/// between cues without pauses, by the time that passes divided by `CATCH_UP_DIVISOR`.
pub(super) const MAX_INHERITED_DELAY_US: i64 = 2_500_000;
const CATCH_UP_DIVISOR: i64 = 4;
/// Limits the memory of a track. Further cues wait for the next segment.
pub(super) const MAX_SEGMENT_BYTES: usize = 64 << 10;
/// An upload is refused by its distance from the newest complete segment, which its cues' part follows
/// by fewer than this many segments.
const ACCEPTANCE_MARGIN_SEGMENTS: i64 = 3;

/// The cues that a text track has taken from its feeds. Times are decode times, unless stated.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Placement {
    /// Those that end after the newest part.
    cues: Vec<PlacedCue>,
    /// Senders repeat their cues, so each is remembered until it would be too late anyway.
    recent: Vec<RecentCue>,
    /// The delay of the latest cue, and its delayed end.
    delay_us: i64,
    delayed_until_us: i64,
    /// The original time after which the delay shrinks. Earlier cues are displayed whole.
    catch_up_from_us: i64,
    previous: Option<PartEnd>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PlacedCue {
    cue: Cue,
    is_dated: bool,
    is_published: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RecentCue {
    /// The original end, which is a date if `is_dated`.
    end_us: i64,
    hash: Checksum,
    is_dated: bool,
}

/// The end of a published part.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct PartEnd {
    time_us: i64,
    /// Added to a program date, it gives the decode time.
    date_offset_us: i64,
    discontinuity_sequence: u64,
}

/// A cue whose original start precedes the end of the next part.
struct DueCue {
    cue: Cue,
    is_dated: bool,
    is_prepared: bool,
    /// The delay with which it would begin with that part, or 0 if it can keep its times.
    lateness_us: i64,
    /// It lies between the listed durations of two segments of one period.
    is_between_segments: bool,
}

impl Placement {
    /// Takes the cues of `slot` from `feeds`, and returns those that its segment lacks. `segment_cues`
    /// is `None` if the slot begins the segment. `published_us` is `None` if it begins a timeline.
    pub fn take_cues(
        &mut self,
        slot: &Slot,
        published_us: &mut Option<Range<i64>>,
        feeds: &mut [ActiveFeed],
        segment_cues: Option<&[Cue]>,
    ) -> Vec<Cue> {
        let (start_us, end) = (slot.range_us.start, PartEnd::new(slot));
        let is_new_period = (self.previous)
            .is_some_and(|previous| previous.discontinuity_sequence != slot.discontinuity_sequence);
        published_us.take_if(|range_us| {
            is_new_period && start_us + slot.segment_duration_us < range_us.end
        });
        self.follow_jump(slot, published_us.is_none());
        let published_us = published_us.get_or_insert(start_us..start_us);
        for active in feeds {
            let due = self.take_due_cues(active, slot, published_us);
            self.place_cues(due, active, slot);
        }
        (published_us.end, self.previous) = (slot.range_us.end, Some(end));
        let oldest_us = start_us - compute_max_delay_us(slot);
        (self.recent).retain(|recent| {
            recent.end_us + i64::from(recent.is_dated) * end.date_offset_us >= oldest_us
        });
        self.publish_cues(slot, segment_cues)
    }

    /// Takes over the published cues, their original ends and the delay from the rules of version 3.
    pub fn import_cues(
        &mut self,
        cues: Vec<Cue>,
        recent: Vec<(i64, Checksum)>,
        delay_us: (i64, i64),
    ) {
        if !recent.is_empty() {
            (self.delay_us, self.delayed_until_us) = delay_us;
        }
        self.cues.extend(cues.into_iter().map(|cue| PlacedCue {
            cue,
            is_dated: false,
            is_published: true,
        }));
        (self.recent).extend(recent.into_iter().map(|(end_us, hash)| RecentCue {
            end_us,
            hash,
            is_dated: false,
        }));
    }

    /// Returns the latest original end of a recent cue without a date.
    pub fn find_latest_end_us(&self) -> Option<i64> {
        let undated = self.recent.iter().filter(|recent| !recent.is_dated);
        undated.map(|recent| recent.end_us).max()
    }

    pub fn count_queued_bytes(&self) -> usize {
        let queued = self.cues.iter().filter(|placed| !placed.is_published);
        count_cue_bytes(queued.map(|placed| &placed.cue))
    }

    /// Moves the waiting cues across the times between the previous part and `slot`. Only dated cues
    /// reach a new timeline.
    fn follow_jump(&mut self, slot: &Slot, is_new_timeline: bool) {
        let Some(previous) = self.previous else {
            return;
        };
        let mut jump_us = slot.range_us.start - previous.time_us;
        let mut date_shift_us = 0;
        if previous.discontinuity_sequence == slot.discontinuity_sequence && !is_new_timeline {
            jump_us = jump_us.max(0);
        } else {
            date_shift_us = PartEnd::new(slot).date_offset_us - previous.date_offset_us;
        }
        if is_new_timeline {
            self.cues.retain(|placed| placed.is_dated);
            self.recent.retain(|recent| recent.is_dated);
        }
        for placed in (self.cues.iter_mut()).filter(|placed| placed.is_dated && placed.is_published)
        {
            placed.cue = placed.cue.clone().shift_time(date_shift_us);
        }
        if self.postpone_cues(jump_us) {
            self.delay_us -= i64::from(is_new_timeline) * date_shift_us;
        } else if is_new_timeline {
            (self.delay_us, self.delayed_until_us) = (0, slot.range_us.start);
        }
    }

    /// Moves the unpublished cues by `offset_us`. Returns whether there are any.
    fn postpone_cues(&mut self, offset_us: i64) -> bool {
        let mut has_cues = false;
        for placed in self.cues.iter_mut().filter(|placed| !placed.is_published) {
            (placed.cue, has_cues) = (placed.cue.clone().shift_time(offset_us), true);
        }
        if has_cues {
            self.delay_us += offset_us;
            self.delayed_until_us += offset_us;
            self.catch_up_from_us += offset_us;
        }
        has_cues
    }

    /// Returns the due cues of `active` in their order, without repetitions and those that are too late.
    fn take_due_cues(
        &mut self,
        active: &mut ActiveFeed,
        slot: &Slot,
        published_us: &Range<i64>,
    ) -> Vec<DueCue> {
        let (start_us, mut due) = (slot.range_us.start, Vec::new());
        let pending_cues = active.extract_due_cues(slot, published_us.start);
        if pending_cues.is_empty() {
            return due;
        }
        let mut hashes = BTreeSet::from_iter(self.recent.iter().map(|recent| recent.hash));
        let is_same_period = (self.previous)
            .is_some_and(|previous| previous.discontinuity_sequence == slot.discontinuity_sequence);
        for pending in pending_cues {
            let (is_dated, offset_us) = (
                pending.clock == CueClock::Date,
                pending.compute_offset_us(slot.segment),
            );
            let cue = pending.cue.clone().shift_time(offset_us);
            let previous_end_us = match self.previous.filter(|_| is_dated) {
                Some(previous) => previous.time_us - previous.date_offset_us + offset_us,
                None => published_us.end,
            };
            // An outage that follows a cue's video does not make the cue older.
            let is_published = cue.start_us < previous_end_us;
            let now_us = if is_published {
                previous_end_us.min(start_us)
            } else {
                start_us
            };
            let oldest_us = now_us - compute_max_delay_us(slot);
            if cue.end_us < oldest_us {
                continue;
            }
            let hash = pending.compute_hash();
            if !hashes.insert(hash) {
                continue;
            }
            self.recent.push(RecentCue {
                end_us: if is_dated {
                    pending.cue.end_us
                } else {
                    cue.end_us
                },
                hash,
                is_dated,
            });
            let keeps_times = match is_published {
                true => {
                    let is_earlier = cue.start_us < published_us.start
                        && (cue.end_us > start_us
                            || cue.start_us.midpoint(cue.end_us) < published_us.start);
                    (!is_dated && is_earlier) || (cue.start_us < oldest_us && cue.end_us > start_us)
                }
                false => cue.start_us.midpoint(cue.end_us) >= start_us,
            };
            due.push(DueCue {
                lateness_us: if keeps_times {
                    0
                } else {
                    (start_us - cue.start_us).max(0)
                },
                is_between_segments: is_same_period && !is_published,
                is_prepared: pending.is_prepared,
                is_dated,
                cue,
            });
        }
        due.sort_by_key(|due| due.cue.start_us);
        due
    }

    /// A file that reaches far ahead keeps its times. Its passed cues are displayed only if they fit
    /// before its next one.
    fn place_cues(&mut self, due: Vec<DueCue>, active: &ActiveFeed, slot: &Slot) {
        let prepared = || due.iter().filter(|due| due.is_prepared);
        let pending_us = prepared()
            .next()
            .and_then(|_| active.find_prepared_starts_us(slot.segment));
        let pending_us =
            pending_us.filter(|range_us| range_us.end > slot.range_us.end + MAX_LIVE_SPAN_US);
        let passed = prepared().filter(|due| due.lateness_us > 0);
        let passed_us = passed.fold(0, |sum_us: i64, due| {
            sum_us.saturating_add(due.cue.end_us - due.cue.start_us)
        });
        let starts_us = prepared()
            .map(|due| due.cue.start_us)
            .filter(|&start_us| start_us >= slot.range_us.start);
        let next_us = starts_us
            .chain(pending_us.as_ref().map(|range_us| range_us.start))
            .min();
        let has_room = next_us.is_none_or(|next_us| passed_us <= next_us - slot.range_us.start);
        for due in due {
            let is_movable = !due.is_prepared
                || pending_us.is_none()
                || (due.lateness_us > 0 && (has_room || due.is_between_segments));
            let mut cue = due.cue.clone();
            // A cue that has passed stays so, whatever the delay of others.
            if is_movable && cue.end_us + due.lateness_us > slot.range_us.start {
                let delay_us = self.update_delay_us(&due, slot);
                // The run may have no further video, so a punctual cue rather overlaps a late one.
                let keeps_times = slot.is_newest
                    && !slot.is_exclusive
                    && due.lateness_us == 0
                    && cue.start_us + delay_us >= slot.range_us.end;
                cue = cue.shift_time(if keeps_times { 0 } else { delay_us });
            }
            // An earlier part of the segment must not gain a cue.
            if slot.range_us.start > slot.segment.decode_time_us {
                cue.start_us = cue.start_us.max(slot.range_us.start);
            }
            if cue.end_us > slot.range_us.start.max(cue.start_us) {
                self.cues.push(PlacedCue {
                    cue,
                    is_dated: due.is_dated,
                    is_published: false,
                });
            }
        }
    }

    /// The cues after a delayed one keep their order, and each pause reduces the delay.
    fn update_delay_us(&mut self, due: &DueCue, slot: &Slot) -> i64 {
        let (start_us, lateness_us) = (due.cue.start_us, due.lateness_us);
        let mut inherited_us = self.delayed_until_us - start_us;
        if !slot.is_exclusive || lateness_us == 0 {
            inherited_us = inherited_us.min(self.delay_us);
        }
        if start_us > self.catch_up_from_us {
            let excess_us = (inherited_us - lateness_us - MAX_INHERITED_DELAY_US).max(0);
            inherited_us -= excess_us.min((start_us - self.catch_up_from_us) / CATCH_UP_DIVISOR);
            self.catch_up_from_us = start_us;
        }
        if lateness_us > inherited_us.max(0) {
            self.catch_up_from_us = slot.range_us.start + lateness_us.min(MAX_DELAY_US);
        }
        let max_delay_us = slot.range_us.start + compute_max_delay_us(slot) - start_us;
        self.delay_us = inherited_us.min(max_delay_us).max(lateness_us);
        self.delayed_until_us = due.cue.end_us + self.delay_us;
        self.delay_us
    }

    fn publish_cues(&mut self, slot: &Slot, segment_cues: Option<&[Cue]>) -> Vec<Cue> {
        (self.cues)
            .retain(|placed| !placed.is_published || placed.cue.end_us > slot.range_us.start);
        self.cues.sort_by_key(|placed| placed.cue.start_us);
        let continuing =
            (self.cues.iter()).filter(|placed| placed.is_published && segment_cues.is_none());
        let mut cues = Vec::from_iter(continuing.map(|placed| placed.cue.clone()));
        let mut byte_count = count_cue_bytes(segment_cues.unwrap_or(&cues).iter());
        let mut postponement_us = 0;
        let due = (self.cues.iter_mut())
            .filter(|placed| !placed.is_published && placed.cue.start_us < slot.range_us.end);
        for placed in due {
            if byte_count > MAX_SEGMENT_BYTES {
                postponement_us = slot.range_us.end - placed.cue.start_us;
                break;
            }
            byte_count += count_cue_bytes([&placed.cue].into_iter());
            placed.is_published = true;
            cues.push(placed.cue.clone());
        }
        self.postpone_cues(postponement_us);
        cues
    }
}

impl PartEnd {
    fn new(slot: &Slot) -> Self {
        Self {
            time_us: slot.range_us.end,
            date_offset_us: CueClock::Date.compute_offset_us(0, slot.segment),
            discontinuity_sequence: slot.discontinuity_sequence,
        }
    }
}

fn compute_max_delay_us(slot: &Slot) -> i64 {
    MAX_DELAY_US + ACCEPTANCE_MARGIN_SEGMENTS * slot.segment_duration_us
}
