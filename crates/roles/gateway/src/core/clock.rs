//! A stream's view of the cluster clock, and the time for which the origins have been reachable.

use std::ops::Range;

use livetier_sequencer::sources::ClusterClock;
use serde::{Deserialize, Serialize};

use super::types::{BootClock, Settings, Time};

/// The origins count as reachable for this long after a reply. It exceeds the heartbeat interval.
const REACHABLE_US: i64 = 400_000;

/// The time in a slower reply may be that much too early, as after a pause of the gateway.
const MAX_ROUND_TRIP_US: i64 = 400_000;
const MAX_STORED_SHIFTS: usize = 8;
/// No delay of a reply explains a larger correction of a synchronized clock.
const MIN_STEP_US: i64 = 2 * MAX_ROUND_TRIP_US;

/// For consecutive processes that have had no reply: the first reading of each, and for how long the
/// gateway was down before it. The newest is last, and unused entries are 0.
type Downtimes = [(i64, i64); 4];

/// Until an origin has answered, the clock continues from its highest stored value. That is a lower
/// bound, which the first reply corrects by a [`TimeShift`].
pub(crate) struct StreamClock {
    clock: ClusterClock,
    /// The first reading that no reply has corrected.
    estimated_from_us: Option<i64>,
    /// The first reading that earlier processes have left uncorrected, and for how long the wall
    /// clock says that the gateway was down after them.
    inherited_estimate: Option<(i64, i64)>,
    earlier_downtimes: Downtimes,
    /// The readings before and after the latest step of the cluster clock.
    pub step_us: Option<Range<i64>>,
    /// A reply was too slow to correct the estimates. The next one does, however slow.
    has_slow_reply: bool,
    shifts: Vec<TimeShift>,
    replied_at_running_us: Option<i64>,
    /// The reachable time up to the latest reply.
    reachable_us: i64,
}

/// What the next process needs to continue the clock, and cannot learn from the origins.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct StoredClock {
    pub time_us: i64,
    wall_us: i64,
    estimated_from_us: Option<i64>,
    downtimes: Downtimes,
    /// The latest corrections, which the spool's earlier files lack.
    pub shifts: Vec<TimeShift>,
    /// The source that was published last. Restored origins have forgotten it.
    pub selected_source: Option<String>,
}

/// Corrects the readings from `from_us` on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TimeShift {
    pub from_us: i64,
    /// The last reading before the correction.
    until_us: i64,
    pub delta_us: i64,
    inherited_estimate: Option<(i64, i64)>,
    #[serde(default)]
    earlier_downtimes: Downtimes,
}

impl StreamClock {
    /// `latest_us` is the highest reading in any other file.
    pub fn new(stored: &StoredClock, latest_us: i64, time: Time) -> Self {
        let start_us = latest_us.max(stored.time_us) + 1;
        let downtime_us = time.wall_us - stored.wall_us - (start_us - stored.time_us);
        let mut clock = ClusterClock::default();
        clock.raise(time.monotonic_us, start_us);
        Self {
            clock,
            estimated_from_us: Some(start_us),
            inherited_estimate: stored.estimated_from_us.zip(Some(downtime_us.max(0))),
            earlier_downtimes: stored.downtimes,
            step_us: None,
            has_slow_reply: false,
            shifts: stored.shifts.clone(),
            replied_at_running_us: None,
            reachable_us: 0,
        }
    }

    pub fn to_stored(&self, time: Time, selected_source: Option<String>) -> StoredClock {
        let inherited_from_us = self.inherited_estimate.map(|(from_us, _)| from_us);
        let mut downtimes = Downtimes::default();
        if let Some(((_, downtime_us), from_us)) =
            self.inherited_estimate.zip(self.estimated_from_us)
        {
            let [oldest, second, third, newest] = self.earlier_downtimes;
            downtimes = [
                (second.0, oldest.1 + second.1),
                third,
                newest,
                (from_us, downtime_us),
            ];
        }
        StoredClock {
            downtimes,
            time_us: self.get_time_us(time),
            wall_us: time.wall_us,
            estimated_from_us: inherited_from_us.or(self.estimated_from_us),
            shifts: self.shifts.clone(),
            selected_source,
        }
    }

    pub fn get_time_us(&self, time: Time) -> i64 {
        (self.clock.get_time_us(time.monotonic_us)).expect("the constructor raises the clock")
    }

    /// Returns the time of the boot clock at which this clock, at its present offset, was 0.
    pub fn find_zero_time(&self, settings: &Settings, time: Time) -> Option<BootClock> {
        let mut zero = settings.boot_clock.clone()?;
        zero.time_us += time.monotonic_us - self.get_time_us(time);
        Some(zero)
    }

    pub fn get_estimated_from_us(&self) -> Option<i64> {
        self.estimated_from_us
    }

    pub fn is_synchronized(&self) -> bool {
        self.estimated_from_us.is_none()
    }

    /// Makes later readings estimates, because the clock drifts while no reply raises it.
    pub fn expire_synchronization(&mut self, time: Time) {
        let now_us = self.get_time_us(time);
        self.estimated_from_us.get_or_insert(now_us);
    }

    pub fn get_reachable_us(&self, time: Time) -> i64 {
        let since_reply_us =
            (self.replied_at_running_us).map_or(0, |at_us| time.running_us - at_us);
        self.reachable_us + since_reply_us.min(REACHABLE_US)
    }

    /// Applies an origin's clock. Returns the correction of the estimated readings, if there are any.
    pub fn record_reply(
        &mut self,
        called_at_us: i64,
        sent_at_us: i64,
        time: Time,
    ) -> Option<TimeShift> {
        self.reachable_us = self.get_reachable_us(time);
        self.replied_at_running_us = Some(time.running_us);
        let previous_us = self.get_time_us(time);
        self.has_slow_reply = !self.is_synchronized()
            && !self.has_slow_reply
            && previous_us - called_at_us > MAX_ROUND_TRIP_US;
        if self.has_slow_reply {
            return None;
        }
        self.clock.raise(time.monotonic_us, sent_at_us);
        if self.is_synchronized() && sent_at_us - previous_us >= MIN_STEP_US {
            self.step_us = Some(previous_us..sent_at_us);
        }
        let shift = TimeShift {
            from_us: self.estimated_from_us.take()?,
            until_us: previous_us,
            delta_us: self.get_time_us(time) - previous_us,
            inherited_estimate: self.inherited_estimate.take(),
            earlier_downtimes: std::mem::take(&mut self.earlier_downtimes),
        };
        if self.shifts.len() == MAX_STORED_SHIFTS {
            self.shifts.remove(0);
        }
        self.shifts.push(shift);
        Some(shift)
    }
}

impl TimeShift {
    /// Whether the uncorrected reading `time_us` is one of those that this shift corrects.
    pub fn covers(self, time_us: i64) -> bool {
        let from_us = self
            .inherited_estimate
            .map_or(self.from_us, |(from_us, _)| from_us);
        (from_us..=self.until_us).contains(&time_us)
    }

    /// Also corrects an arrival that an earlier process has estimated. Its lower bound can be years
    /// too early, and gives the media its date. A wrong wall clock still leaves the result between
    /// that bound and this process's start.
    pub fn apply_to_arrival(self, time_us: &mut i64) {
        match self.inherited_estimate {
            Some((from_us, downtime_us)) if (from_us..self.from_us).contains(time_us) => {
                let later =
                    (self.earlier_downtimes.iter()).filter(|(start_us, _)| *time_us < *start_us);
                let downtime_us =
                    downtime_us + later.map(|(_, duration_us)| duration_us).sum::<i64>();
                *time_us += (self.delta_us - downtime_us).max(0);
            }
            _ => self.apply_to(time_us),
        }
    }

    pub fn apply_to(self, time_us: &mut i64) {
        if *time_us >= self.from_us {
            *time_us += self.delta_us;
        }
    }
}
