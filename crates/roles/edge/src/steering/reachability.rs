//! Detects that viewers cannot reach an edge that is otherwise healthy.
//!
//! Silence alone proves nothing, because the edge may have no viewers. So the other edges direct a
//! few steering polls to each silent edge, which knows their rate and notices if none arrives.

use std::time::{Duration, Instant};

/// An edge without a playback request for this long reports that it is silent.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(500);
/// The time from that report to the first probe: its propagation, and one steering TTL.
const PROBE_LATENCY: Duration = Duration::from_millis(1500);
/// A reachable edge misses this many by chance once in 3,000 silences.
const MAX_MISSED_PROBE_COUNT: f64 = 8.0;

pub struct Reachability {
    request_total: u64,
    requested_at: Instant,
    updated_at: Instant,
    probed_since: Option<Instant>,
    missed_probe_count: f64,
}

impl Reachability {
    pub fn new(now: Instant) -> Self {
        Self {
            request_total: 0,
            requested_at: now,
            updated_at: now,
            probed_since: None,
            missed_probe_count: 0.0,
        }
    }

    /// `probe_rate` is the number of polls per second that the region now directs to this edge.
    pub fn record_sample(&mut self, request_total: u64, probe_rate: f64, now: Instant) {
        if request_total != self.request_total {
            *self = Self {
                request_total,
                ..Self::new(now)
            };
        }
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        if probe_rate == 0.0 {
            (self.probed_since, self.missed_probe_count) = (None, 0.0);
        } else if now >= *self.probed_since.get_or_insert(now) + PROBE_LATENCY {
            self.missed_probe_count += probe_rate * elapsed.as_secs_f64();
        }
    }

    pub fn is_silent(&self) -> bool {
        self.updated_at >= self.requested_at + SILENCE_THRESHOLD
    }

    pub fn is_unreachable(&self) -> bool {
        self.missed_probe_count >= MAX_MISSED_PROBE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_edge_is_unreachable_only_while_it_misses_probes() {
        let mut now = Instant::now();
        let mut reachability = Reachability::new(now);
        let mut simulate = |seconds, request_total, probe_rate| {
            for _ in 0..20 * seconds {
                now += Duration::from_millis(50);
                reachability.record_sample(request_total, probe_rate, now);
            }
            reachability.is_unreachable()
        };
        assert!(!simulate(60, 0, 0.0));
        assert!(!simulate(3, 0, 5.0));
        assert!(simulate(1, 0, 5.0));
        assert!(!simulate(1, 1, 5.0));
        assert!(simulate(3, 1, 5.0));
        assert!(!simulate(1, 1, 0.0));
    }
}
