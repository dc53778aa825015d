//! Decides when to send one request to which origin. No I/O.

use std::time::Duration;

use tokio::time::Instant;

use crate::proximity::ProbeHistory;

/// With a 250 ms failover budget, this leaves time for a second and a third origin.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(60);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Also the timeout of a probe.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const LATENCY_SAMPLE_COUNT: usize = 64;

/// What earlier requests have shown about the origins.
#[derive(Debug)]
pub(crate) struct OriginHistory {
    /// The origin that has most recently overtaken another one.
    pub preferred: usize,
    latencies: [Duration; LATENCY_SAMPLE_COUNT],
    next_probe_time: Option<Instant>,
    probes: ProbeHistory,
}

/// The attempts of one request. Each origin has at most one in progress.
#[derive(Debug)]
pub(crate) struct HedgeSchedule {
    /// Each origin without an attempt in progress, and the earliest time for its next one.
    idle_origins: Vec<(usize, Instant)>,
    start_time: Instant,
    hedge_time: Instant,
    pub hedge_delay: Duration,
}

impl OriginHistory {
    pub fn new() -> Self {
        Self {
            preferred: 0,
            latencies: [Duration::ZERO; LATENCY_SAMPLE_COUNT],
            next_probe_time: None,
            probes: ProbeHistory::default(),
        }
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.latencies.rotate_right(1);
        self.latencies[0] = latency;
    }

    /// Returns whether the origins should be compared now. Where replies are fast, none is much nearer.
    pub fn start_probe(&mut self, now: Instant) -> bool {
        let is_due =
            self.next_probe_time <= Some(now) && self.get_median_latency() > MIN_HEDGE_DELAY;
        if is_due {
            self.next_probe_time = Some(now + PROBE_INTERVAL);
        }
        is_due
    }

    /// Takes each origin's latency in one round of probes, and prefers a faster origin if there is one.
    pub fn record_probes(&mut self, latencies: Vec<Option<Duration>>) {
        self.probes.record_round(latencies);
        self.preferred = (self.probes.find_faster_origin(self.preferred)).unwrap_or(self.preferred);
    }

    fn get_median_latency(&self) -> Duration {
        let mut latencies = self.latencies;
        *latencies.select_nth_unstable(LATENCY_SAMPLE_COUNT / 2).1
    }

    /// The hedge delay follows the median latency, so that a slow disk or uplink does not triple
    /// the load, while the few slow replies of a failover do not raise it.
    pub fn create_schedule(&self, origin_count: usize, now: Instant) -> HedgeSchedule {
        let median = self.get_median_latency();
        let origins = (0..origin_count).map(|offset| (self.preferred + offset) % origin_count);
        HedgeSchedule {
            idle_origins: origins.map(|origin| (origin, now)).collect(),
            start_time: now,
            hedge_time: now,
            hedge_delay: (3 * median).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY),
        }
    }
}

impl HedgeSchedule {
    /// When the next attempt is due. `None` while every origin has one in progress.
    pub fn next_attempt_time(&self) -> Option<Instant> {
        Some(self.idle_origins.first()?.1.max(self.hedge_time))
    }

    /// Returns the origin of the attempt that is due.
    pub fn start_attempt(&mut self, now: Instant) -> usize {
        self.hedge_time = now + self.hedge_delay;
        self.idle_origins.remove(0).0
    }

    /// Makes the next origin due at once, and `origin` again after a delay that grows with the age
    /// of the request.
    pub fn handle_failure(&mut self, origin: usize, now: Instant) {
        let delay = ((now - self.start_time) / 8).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.idle_origins.push((origin, now + delay));
        self.hedge_time = now;
    }

    /// Makes the next origin due at once, after an attempt whose origin is not tried again.
    pub fn skip_hedge_delay(&mut self, now: Instant) {
        self.hedge_time = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_origins_are_hedged_in_turn_from_the_last_that_replied() {
        let (mut history, mut now) = (OriginHistory::new(), Instant::now());
        history.preferred = 2;
        history.record_latency(Duration::from_secs(3));
        let mut schedule = history.create_schedule(3, now);
        for expected_origin in [2, 0, 1] {
            assert_eq!(schedule.next_attempt_time(), Some(now));
            assert_eq!(schedule.start_attempt(now), expected_origin);
            now += MIN_HEDGE_DELAY;
        }
        assert_eq!(schedule.next_attempt_time(), None);
    }

    #[test]
    fn failure_moves_on_at_once_until_all_origins_have_failed() {
        let now = Instant::now();
        let mut schedule = OriginHistory::new().create_schedule(3, now);
        for _ in 0..3 {
            assert_eq!(schedule.next_attempt_time(), Some(now));
            let origin = schedule.start_attempt(now);
            schedule.handle_failure(origin, now);
        }
        assert_eq!(schedule.next_attempt_time(), Some(now + MIN_RETRY_DELAY));
    }

    #[test]
    fn hedge_delay_grows_when_most_replies_are_slow() {
        let (mut history, now) = (OriginHistory::new(), Instant::now());
        for _ in 0..LATENCY_SAMPLE_COUNT {
            history.record_latency(Duration::from_millis(200));
        }
        assert_eq!(
            history.create_schedule(3, now).hedge_delay,
            Duration::from_millis(600)
        );
    }
}
