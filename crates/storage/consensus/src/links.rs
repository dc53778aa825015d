//! Measures the link to one peer.

use std::time::Duration;

use crate::{
    HEARTBEAT_INTERVAL,
    message::{PlacementReport, Pong},
};

/// Up to this round trip, saving one is not worth further messages or a change of leader.
pub(crate) const MAX_LOCAL_ROUND_TRIP: Duration = HEARTBEAT_INTERVAL;

/// The number of heartbeat intervals over which round trips are remembered.
const SAMPLE_COUNT: usize = 64;
/// A peer that resumes after a pause answers all its queued pings at once. Ignoring the slowest
/// intervals keeps that burst from delaying the next failover.
const IGNORED_SAMPLE_COUNT: usize = 2;

#[derive(Debug)]
pub(crate) struct Link {
    /// The slowest round trip that ended in each recent interval, newest first.
    samples: [Duration; SAMPLE_COUNT],
    last_pong_at: Duration,
    /// Includes the time for which either replica waited for a CPU.
    pub round_trip: Duration,
    /// The peer's own estimate of its fsync time.
    pub sync_time: Duration,
    /// Of the recent intervals in which a round trip ended.
    pub median_round_trip: Duration,
    /// Of the same intervals.
    pub min_round_trip: Duration,
    alternative_round_trip: Option<Duration>,
    pub placement: PlacementReport,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            samples: [Duration::ZERO; SAMPLE_COUNT],
            last_pong_at: Duration::ZERO,
            round_trip: Duration::ZERO,
            sync_time: Duration::ZERO,
            median_round_trip: Duration::ZERO,
            min_round_trip: Duration::ZERO,
            alternative_round_trip: None,
            placement: PlacementReport::default(),
        }
    }
}

impl Link {
    pub fn record_pong(&mut self, pong: Pong, now: Duration) {
        self.samples[0] = self.samples[0].max(now.saturating_sub(pong.sent_at));
        self.last_pong_at = now;
        self.sync_time = pong.sync_time;
        self.alternative_round_trip = pong.alternative_round_trip;
        self.placement = pong.placement;
    }

    pub fn is_distant(&self) -> bool {
        self.median_round_trip > MAX_LOCAL_ROUND_TRIP
    }

    /// Returns for how long a healthy peer can seem silent. Heartbeats are pipelined, so the path's
    /// delay counts only for one retransmission, and its variation three times.
    pub fn estimate_max_silence(&self) -> Duration {
        3 * self.round_trip - self.median_round_trip.min(self.round_trip) * 3 / 2
    }

    /// Whether the peer could lead, and needs `margin` less for four round trips to the third
    /// replica than this link needs for one.
    pub fn has_faster_alternative(&self, margin: Duration) -> bool {
        self.alternative_round_trip
            .is_some_and(|alternative| self.median_round_trip > margin + 4 * alternative)
    }

    pub fn finish_interval(&mut self) {
        let mut samples = self.samples;
        samples.sort_unstable();
        self.round_trip = samples[SAMPLE_COUNT - 1 - IGNORED_SAMPLE_COUNT];
        let empty_count = samples.partition_point(Duration::is_zero);
        self.median_round_trip = samples[(empty_count + SAMPLE_COUNT - 1) / 2];
        self.min_round_trip = samples.get(empty_count).copied().unwrap_or_default();
        self.samples.rotate_right(1);
        self.samples[0] = Duration::ZERO;
    }

    /// The threshold is below the election timeout, so that a detour begins before an election.
    pub fn is_up(&self, now: Duration) -> bool {
        now - self.last_pong_at <= 3 * HEARTBEAT_INTERVAL + self.round_trip
    }
}
