//! Decides when handshakes yield to admitted viewers. See `journal/match-workload.md`.
//!
//! A handshake is followed by a join, which costs as much as ten parts, or by a cheap refusal.

use std::time::{Duration, Instant};

/// On a thread that has room or is refusing, handshakes yield only to a scan with this queue delay.
const LENIENT_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// A busy thread that admits viewers is strict: handshakes yield to all other work, so that its
/// audience cannot outgrow it. Below this queue delay, viewers are far from a stall.
const STRICT_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// While handshakes yield, they get one time slice in each of these intervals.
const LENIENT_SLICE_INTERVAL: Duration = Duration::from_millis(10);
const STRICT_SLICE_INTERVAL: Duration = Duration::from_millis(50);
/// Of established viewers only, so that the burst after a provider's failure does not throttle itself.
const BUSY_UTILIZATION: f64 = 0.8;
/// In scan intervals. With this standing delay, joins take time that established viewers need, and
/// so make their utilization look low.
const MAX_STANDING_DELAY: f64 = 0.6;
const SMOOTHING_TIME: Duration = Duration::from_secs(1);
/// A ClientHello that waits this long on a strict thread shows that it has no idle time.
pub const STARVATION_DELAY: Duration = Duration::from_millis(800);

/// The other work of a thread.
#[derive(Clone, Copy, Default)]
pub struct ThreadState {
    pub queue_delay: Duration,
    pub is_scanning: bool,
    pub has_interactive_work: bool,
    pub is_refusing: bool,
}

#[derive(Default)]
pub struct HandshakeThrottle {
    smoothed_utilization: f64,
    is_behind: bool,
    slice_time: Option<Instant>,
}

impl HandshakeThrottle {
    pub fn record_utilization(&mut self, utilization: f64, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(SMOOTHING_TIME).min(1.0);
        self.smoothed_utilization += weight * (utilization - self.smoothed_utilization);
    }

    pub fn record_standing_delay(&mut self, delay: Duration, scan_interval: Duration) {
        self.is_behind = delay.div_duration_f64(scan_interval) > MAX_STANDING_DELAY;
    }

    pub fn is_strict(&self, is_refusing: bool) -> bool {
        !is_refusing && (self.is_behind || self.smoothed_utilization > BUSY_UTILIZATION)
    }

    /// Whether handshakes may use a time slice now.
    pub fn claim_slice(&mut self, state: ThreadState, now: Instant) -> bool {
        let (has_other_work, max_queue_delay, interval) = match self.is_strict(state.is_refusing) {
            true => (
                state.is_scanning || state.has_interactive_work,
                STRICT_QUEUE_DELAY,
                STRICT_SLICE_INTERVAL,
            ),
            false => (
                state.is_scanning,
                LENIENT_QUEUE_DELAY,
                LENIENT_SLICE_INTERVAL,
            ),
        };
        let is_throttled = has_other_work
            && state.queue_delay > max_queue_delay
            && self.slice_time.is_some_and(|time| now - time < interval);
        if !is_throttled {
            self.slice_time = Some(now);
        }
        !is_throttled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standing_delay_makes_the_throttle_strict_at_any_utilization() {
        let (mut throttle, interval) = (HandshakeThrottle::default(), Duration::from_millis(333));
        for (delay, is_strict) in [(interval, true), (interval / 2, false)] {
            throttle.record_standing_delay(delay, interval);
            assert_eq!(throttle.is_strict(false), is_strict);
        }
    }

    #[test]
    fn joins_yield_to_all_work_only_on_a_thread_that_stays_busy_and_admits() {
        let (mut throttle, now) = (HandshakeThrottle::default(), Instant::now());
        let idle = ThreadState {
            queue_delay: Duration::from_millis(300),
            ..ThreadState::default()
        };
        let busy = ThreadState {
            has_interactive_work: true,
            ..idle
        };
        let refusing = ThreadState {
            is_scanning: true,
            is_refusing: true,
            ..busy
        };
        let late = ThreadState {
            queue_delay: Duration::from_millis(600),
            ..refusing
        };
        for is_granted in [true, true, false] {
            assert_eq!(throttle.claim_slice(busy, now), is_granted);
            assert!(throttle.claim_slice(refusing, now));
            assert!(throttle.claim_slice(idle, now));
            assert!(!throttle.claim_slice(late, now));
            (0..10).for_each(|_| throttle.record_utilization(1.0, Duration::from_millis(100)));
        }
    }
}
