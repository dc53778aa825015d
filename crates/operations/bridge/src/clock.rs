//! Gives the frames of one run times that do not jump.
//!
//! Each track has an offset from the sender's clock. At a jump, a track takes an offset that is already
//! known if that continues it, so tracks that jump together keep their exact synchronization.

use std::collections::BTreeMap;

use crate::frame::{TICKS_PER_SECOND, Track};

/// A shorter step back is jitter, which ffmpeg evens out.
pub(crate) const MAX_STEP_BACK: i64 = TICKS_PER_SECOND / 2;
/// A step forward is a pause, unless it exceeds the time that has really passed by this much.
const MAX_STEP_FORWARD: i64 = 2 * TICKS_PER_SECOND;
/// Tracks that begin further apart have unrelated clocks.
const MAX_SKEW: i64 = 15 * TICKS_PER_SECOND;
/// The time of a run's first frame. It keeps the times of trailing tracks positive.
pub(crate) const START_TIME: i64 = MAX_SKEW;

#[derive(Default)]
pub(crate) struct Clock {
    tracks: BTreeMap<u16, TrackClock>,
    /// The highest difference between a frame's time and its arrival.
    max_lead: Option<i64>,
    /// The run's time at the first jump after which the tracks had different offsets.
    diverged_at: Option<i64>,
}

#[derive(Clone, Copy)]
struct TrackClock {
    offset: i64,
    previous_offset: i64,
    latest_time: i64,
    frame_duration: i64,
}

impl Clock {
    /// Returns the time in the run of a frame that has `sender_time`, and arrives at `now`.
    pub fn convert_time(&mut self, track: &Track, sender_time: i64, now: i64) -> i64 {
        let live_time = self.max_lead.map_or(START_TIME, |lead| now + lead);
        let mut clock = match self.tracks.get(&track.id) {
            Some(&clock) => clock,
            None => self.start_track(track, sender_time, live_time),
        };
        let max_time = clock.latest_time.max(live_time) + MAX_STEP_FORWARD;
        let step = sender_time + clock.offset - clock.latest_time;
        // A long packet of audio hides a part of the step back that another track has taken.
        let continues_track = |other: &TrackClock| {
            (1..TICKS_PER_SECOND).contains(&(step + other.offset - clock.offset))
        };
        let has_jumped = step < -MAX_STEP_BACK
            || (step < 0 && self.tracks.values().any(continues_track))
            || clock.latest_time + step > max_time;
        if has_jumped {
            tracing::warn!(
                "the timestamps of {} jump by {} ms, so they are shifted",
                track.describe(),
                step * 1000 / TICKS_PER_SECOND
            );
            let offset = self.find_offset(&clock, sender_time);
            clock.previous_offset = std::mem::replace(&mut clock.offset, offset);
        } else if (1..TICKS_PER_SECOND).contains(&step) {
            clock.frame_duration = step;
        }
        let time = sender_time + clock.offset;
        clock.latest_time = clock.latest_time.max(time);
        self.tracks.insert(track.id, clock);
        self.max_lead = self.max_lead.max(Some(time - now));
        if has_jumped {
            let has_diverged = (self.tracks.values()).any(|other| other.offset != clock.offset);
            self.diverged_at = has_diverged.then(|| self.diverged_at.unwrap_or(time));
        }
        time
    }

    /// Whether a jump has left tracks with different offsets, and so perhaps out of synchronization.
    /// A multiplexer can delay one track's jump behind another's.
    pub fn has_diverged(&self) -> bool {
        (self.diverged_at).is_some_and(|time| self.get_latest_time() - time > MAX_STEP_FORWARD)
    }

    pub fn get_latest_time(&self) -> i64 {
        let times = self.tracks.values().map(|clock| clock.latest_time);
        times.max().unwrap_or(START_TIME)
    }

    pub fn find_track_time(&self, track_id: u16) -> Option<i64> {
        Some(self.tracks.get(&track_id)?.latest_time)
    }

    fn start_track(&self, track: &Track, sender_time: i64, live_time: i64) -> TrackClock {
        let latest_time = self.get_latest_time();
        let allowed_times = latest_time - MAX_SKEW..=live_time + MAX_SKEW;
        let mut offsets = self.tracks.values().map(|clock| clock.offset);
        let offset = offsets.find(|offset| allowed_times.contains(&(sender_time + offset)));
        if offset.is_none() && !self.tracks.is_empty() {
            tracing::warn!(
                "the timestamps of {} are far from the others, so it is aligned by its arrival",
                track.describe()
            );
        }
        let offset = offset.unwrap_or(latest_time - sender_time);
        TrackClock {
            offset,
            previous_offset: offset,
            latest_time: sender_time + offset,
            frame_duration: TICKS_PER_SECOND / 50,
        }
    }

    /// Returns the offset with which a frame that has jumped to `sender_time` continues its track.
    fn find_offset(&self, clock: &TrackClock, sender_time: i64) -> i64 {
        let latest_time = self.get_latest_time();
        let next_time = match latest_time - clock.latest_time > MAX_STEP_FORWARD {
            true => latest_time,
            false => clock.latest_time + clock.frame_duration,
        };
        let allowed_times =
            (clock.latest_time + 1).max(next_time - MAX_STEP_FORWARD)..next_time + MAX_STEP_FORWARD;
        (self.tracks.values().map(|other| other.offset))
            .chain([clock.previous_offset])
            .find(|offset| allowed_times.contains(&(sender_time + offset)))
            .unwrap_or(next_time - sender_time)
    }
}
