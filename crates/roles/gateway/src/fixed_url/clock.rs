//! When a sender's media is due, judged by the arrivals of its fragments.

use serde::{Deserialize, Serialize};

/// The usual variation of a request's delay.
pub(super) const JITTER_US: i64 = 300_000;
/// Two arrivals this far apart with the same delay show that the sender runs in real time.
const MIN_STEADY_US: i64 = 500_000;
/// A delay that has lasted this long is the sender's new normal.
const MAX_LATE_US: i64 = 6_000_000;
const MAX_ALTERNATIVES: usize = 8;

/// The end of a fragment in decode time, and its arrival on the cluster clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Arrival {
    pub at_us: i64,
    pub end_us: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Clock {
    /// The arrival with the least delay.
    pub reference: Arrival,
    /// The delays against `reference` of refused requests that the sender may have sent.
    alternatives_us: Vec<i64>,
    /// The latest arrival, and the highest decode time.
    pub latest: Arrival,
    /// The sender runs in real time, so no request of it can be early.
    pub is_steady: bool,
    /// When the least delay last fell by more than the jitter.
    changed_at_us: i64,
    late_since_at_us: Option<i64>,
}

impl Arrival {
    /// Returns how much longer than `other` this fragment took to arrive.
    pub fn measure_delay_us(self, other: Self) -> i64 {
        (self.at_us - other.at_us) - (self.end_us - other.end_us)
    }
}

impl Clock {
    pub fn new(arrival: Arrival) -> Self {
        Self {
            reference: arrival,
            alternatives_us: Vec::new(),
            latest: arrival,
            is_steady: false,
            changed_at_us: arrival.at_us,
            late_since_at_us: None,
        }
    }

    /// Returns how late `arrival` is. That is negative if it is earlier than the sender has ever been.
    pub fn measure_delay_us(&self, arrival: Arrival) -> i64 {
        let delay_us = arrival.measure_delay_us(self.reference);
        let delays_us =
            (self.alternatives_us.iter().chain([&0])).map(|other_us| delay_us - other_us);
        let punctual_us = delays_us
            .clone()
            .find(|delay_us| delay_us.abs() <= JITTER_US);
        punctual_us.or(delays_us.max()).unwrap_or(delay_us)
    }

    /// Whether the sender runs in real time, and its accepted media predicts `arrival`.
    pub fn is_on_schedule(&self, arrival: Arrival) -> bool {
        self.is_steady && arrival.measure_delay_us(self.reference).abs() <= JITTER_US
    }

    /// Whether a request that arrived at `at_us` has preceded the sender's fastest one, so that the two
    /// are not one burst.
    pub fn is_overtaken(&self, at_us: i64) -> bool {
        at_us + JITTER_US / 3 < self.changed_at_us
    }

    /// Records a fragment that the sender has sent.
    pub fn record_fragment(&mut self, arrival: Arrival) {
        let delay_us = arrival.measure_delay_us(self.reference);
        self.record_arrival(arrival, delay_us);
        if delay_us <= JITTER_US {
            (self.alternatives_us, self.late_since_at_us) = (Vec::new(), None);
            if delay_us < 0 {
                self.reference = arrival;
            }
        } else if arrival.at_us - *self.late_since_at_us.get_or_insert(arrival.at_us) > MAX_LATE_US
        {
            *self = Self::new(arrival);
        }
    }

    /// Records a request that the sender may have sent.
    pub fn record_alternative(&mut self, arrival: Arrival, is_only_sender: bool) {
        let delay_us = self.measure_delay_us(arrival);
        if self.is_steady && delay_us.abs() > JITTER_US {
            return;
        }
        if delay_us.abs() > JITTER_US {
            self.alternatives_us.truncate(MAX_ALTERNATIVES - 1);
            (self.alternatives_us).insert(0, arrival.measure_delay_us(self.reference));
        }
        let was_steady = self.is_steady;
        self.record_arrival(arrival, delay_us);
        self.is_steady &= was_steady || is_only_sender;
    }

    /// Records that the sender was at another point of its timeline without sending media.
    pub fn confirm_pace(&mut self, arrival: Arrival) {
        let earliest_us = self
            .alternatives_us
            .iter()
            .fold(0, |min_us, &us| us.min(min_us));
        let delay_us = arrival.measure_delay_us(self.reference) - earliest_us;
        self.is_steady |= (arrival.at_us - self.changed_at_us).abs() >= MIN_STEADY_US
            && 2 * delay_us.abs() <= JITTER_US;
    }

    /// Yields the readings of the cluster clock.
    pub fn list_times_mut(&mut self) -> impl Iterator<Item = &mut i64> {
        let times = [
            &mut self.reference.at_us,
            &mut self.latest.at_us,
            &mut self.changed_at_us,
        ];
        times.into_iter().chain(&mut self.late_since_at_us)
    }

    fn record_arrival(&mut self, arrival: Arrival, delay_us: i64) {
        if delay_us < -JITTER_US {
            (self.is_steady, self.changed_at_us) = (false, arrival.at_us);
        }
        self.confirm_pace(arrival);
        self.latest.at_us = self.latest.at_us.max(arrival.at_us);
        self.latest.end_us = self.latest.end_us.max(arrival.end_us);
    }
}
