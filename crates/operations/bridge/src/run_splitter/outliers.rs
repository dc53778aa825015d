//! Replaces a single wrong timestamp, which looks like a step of the clock until the next one arrives.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    clock::MAX_STEP_BACK,
    frame::{Frame, TICKS_PER_SECOND},
};

/// A frame waits this long for the next one of its track.
const HOLD_TIMEOUT: i64 = MAX_STEP_BACK;
/// At a longer step back in MPEG-TS, ffmpeg delays all tracks for good.
const MAX_STEP_ERROR: i64 = TICKS_PER_SECOND / 10;
/// A track is regular after this many steps forward.
const REGULAR_STEP_COUNT: usize = 8;
/// A track with this many short steps back states presentation times, and is never regular again.
const MIN_REORDER_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct OutlierFilter {
    /// The latest released timestamp of each track.
    readings: BTreeMap<u16, Reading>,
    /// The frames whose timestamps do not continue their tracks, with their arrivals.
    held_frames: BTreeMap<u16, (Frame, i64)>,
}

struct Reading {
    time: i64,
    arrival: i64,
    /// The latest steps, since the last one back or the last replacement.
    steps: VecDeque<i64>,
    reorder_count: usize,
}

impl OutlierFilter {
    /// Returns the frames that are released when `frame` arrives at `now`, each with its arrival.
    pub fn filter_frame(&mut self, frame: Frame, now: i64) -> Vec<(Frame, i64)> {
        let id = frame.track.id;
        if let Some((held, _)) = self.held_frames.get_mut(&id)
            && let (Some(previous), Some(time)) = (self.readings.get_mut(&id), frame.decode_time)
            && previous.is_continued_by(time, now)
            && time > previous.time
            && !(Some(previous.time)..Some(time)).contains(&held.decode_time)
            && !previous.has_stepped_back(held.decode_time.unwrap_or(time), time)
        {
            tracing::warn!(
                "one timestamp of {} is wrong, so it is replaced",
                frame.track.describe()
            );
            held.decode_time = Some(previous.time.midpoint(time));
            previous.steps.clear();
        }
        let mut frames =
            self.release_frames(|other, arrival| other == id || now - arrival > HOLD_TIMEOUT);
        let previous = self.readings.get(&id).zip(frame.decode_time);
        if previous.is_some_and(|(previous, time)| {
            !previous.is_continued_by(time, now)
                || previous.is_irregular_step(time, now, frame.track.is_video)
        }) {
            self.held_frames.insert(id, (frame, now));
        } else {
            self.record_reading(&frame, now);
            frames.push((frame, now));
        }
        frames
    }

    /// Returns the held frames for whose track and arrival `is_due` holds.
    pub fn release_frames(&mut self, is_due: impl Fn(u16, i64) -> bool) -> Vec<(Frame, i64)> {
        let due = (self.held_frames).extract_if(.., |id, (_, arrival)| is_due(*id, *arrival));
        let due = Vec::from_iter(due.map(|(_, held)| held));
        for (frame, arrival) in &due {
            self.record_reading(frame, *arrival);
        }
        due
    }

    fn record_reading(&mut self, frame: &Frame, arrival: i64) {
        let Some(time) = frame.decode_time else {
            return;
        };
        let previous = self.readings.remove(&frame.track.id);
        let reorder_count = previous.as_ref().map_or(0, |previous| {
            let is_reordered = (-MAX_STEP_BACK..0).contains(&(time - previous.time));
            previous.reorder_count + usize::from(is_reordered)
        });
        let mut steps = VecDeque::new();
        if let Some(previous) = previous
            && reorder_count < MIN_REORDER_COUNT
            && time >= previous.time
        {
            steps = previous.steps;
            steps.truncate(REGULAR_STEP_COUNT - 1);
            steps.push_front(time - previous.time);
        }
        let reading = Reading {
            time,
            arrival,
            steps,
            reorder_count,
        };
        self.readings.insert(frame.track.id, reading);
    }
}

impl Reading {
    /// The return from a smaller step forward counts as jitter.
    fn is_continued_by(&self, time: i64, now: i64) -> bool {
        (-MAX_STEP_BACK..=now - self.arrival + MAX_STEP_BACK).contains(&(time - self.time))
    }

    /// Whether `held_time` is early, and `next_time` follows it at a regular distance.
    fn has_stepped_back(&self, held_time: i64, next_time: i64) -> bool {
        held_time < self.time
            && (self.steps.iter()).any(|step| next_time - held_time <= step + MAX_STEP_ERROR)
    }

    /// Whether the track is regular, and neither its latest steps nor the arrival at `now` explain `time`.
    fn is_irregular_step(&self, time: i64, now: i64, is_video: bool) -> bool {
        let (step, mut steps) = (time - self.time, self.steps.iter());
        // A frame that precedes three B-frames is presented four frames after the previous one.
        let may_be_reordered =
            is_video && (steps.clone()).any(|other| (0..=other * 9 / 2).contains(&step));
        self.steps.len() == REGULAR_STEP_COUNT
            && !may_be_reordered
            && match step < 0 {
                true => steps.all(|other| step < other - MAX_STEP_ERROR),
                false => (steps.chain([&(now - self.arrival)]))
                    .all(|other| step > other + MAX_STEP_ERROR),
            }
    }
}
