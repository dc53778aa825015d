//! Replaces a single wrong timestamp, which looks like a step of the clock until the next one arrives.

use std::collections::BTreeMap;

use crate::{clock::MAX_STEP_BACK, frame::Frame};

/// A frame waits this long for the next one of its track.
const HOLD_TIMEOUT: i64 = MAX_STEP_BACK;

#[derive(Default)]
pub(super) struct OutlierFilter {
    /// The latest released timestamp of each track.
    readings: BTreeMap<u16, Reading>,
    /// The frames whose timestamps do not continue their tracks, with their arrivals.
    held_frames: BTreeMap<u16, (Frame, i64)>,
}

#[derive(Clone, Copy)]
struct Reading {
    time: i64,
    arrival: i64,
}

impl OutlierFilter {
    /// Returns the frames that are released when `frame` arrives at `now`, each with its arrival.
    pub fn filter_frame(&mut self, frame: Frame, now: i64) -> Vec<(Frame, i64)> {
        let id = frame.track.id;
        if let Some((held, _)) = self.held_frames.get_mut(&id)
            && let (Some(previous), Some(time)) = (self.readings.get(&id), frame.decode_time)
            && previous.is_continued_by(time, now)
            && time > previous.time
            && !(Some(previous.time)..Some(time)).contains(&held.decode_time)
        {
            tracing::warn!(
                "one timestamp of {} is wrong, so it is replaced",
                frame.track.describe()
            );
            held.decode_time = Some(previous.time.midpoint(time));
        }
        let mut frames =
            self.release_frames(|other, arrival| other == id || now - arrival > HOLD_TIMEOUT);
        let previous = self.readings.get(&id).zip(frame.decode_time);
        if previous.is_some_and(|(previous, time)| !previous.is_continued_by(time, now)) {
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
        if let Some(time) = frame.decode_time {
            self.readings
                .insert(frame.track.id, Reading { time, arrival });
        }
    }
}

impl Reading {
    /// The return from a smaller step forward counts as jitter.
    fn is_continued_by(self, time: i64, now: i64) -> bool {
        (-MAX_STEP_BACK..=now - self.arrival + MAX_STEP_BACK).contains(&(time - self.time))
    }
}
