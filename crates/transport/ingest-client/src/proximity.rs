//! Finds the origin that answers soonest, for a cluster whose origins are in several sites. No I/O.

use std::{collections::VecDeque, time::Duration};

/// Another origin must be this much faster than the preferred one, so that equals do not take turns.
const MIN_GAIN: Duration = Duration::from_millis(30);
/// Packet loss delays single probes by a round trip or more, so origins are compared by their fastest.
const MAX_ROUND_COUNT: usize = 16;
const MIN_ROUND_COUNT: usize = 3;

/// The recent rounds of probes, newest first. Each has every origin's latency, or `None` for a failure.
#[derive(Debug, Default)]
pub(crate) struct ProbeHistory(VecDeque<Vec<Option<Duration>>>);

impl ProbeHistory {
    pub fn record_round(&mut self, latencies: Vec<Option<Duration>>) {
        self.0.retain(|round| round.len() == latencies.len());
        self.0.truncate(MAX_ROUND_COUNT - 1);
        self.0.push_front(latencies);
    }

    /// Returns an origin that has answered its latest probe, and is clearly faster than `preferred`.
    /// Leaving an origin that has become slow or silent is the job of hedging.
    pub fn find_faster_origin(&self, preferred: usize) -> Option<usize> {
        let latest = self.0.front().filter(|_| self.0.len() >= MIN_ROUND_COUNT)?;
        let (latency, origin) = (0..latest.len())
            .filter(|&origin| latest[origin].is_some())
            .filter_map(|origin| Some((self.get_min_latency(origin)?, origin)))
            .min()?;
        (latency + MIN_GAIN < self.get_min_latency(preferred)?).then_some(origin)
    }

    /// Whether `origin` has answered its latest probe, and is about as fast as `preferred`.
    pub fn is_equally_near(&self, origin: usize, preferred: usize) -> bool {
        let has_answered =
            (self.0.front()).is_some_and(|round| matches!(round.get(origin), Some(Some(_))));
        let latencies = self
            .get_min_latency(origin)
            .zip(self.get_min_latency(preferred));
        has_answered
            && latencies.is_some_and(|(latency, reference)| latency < reference + MIN_GAIN / 2)
    }

    fn get_min_latency(&self, origin: usize) -> Option<Duration> {
        self.0.iter().filter_map(|round| *round.get(origin)?).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A latency of 0 stands for a failure. The first origin is the preferred one.
    fn find_faster_origin(rounds_ms: &[[u64; 3]]) -> Option<usize> {
        let mut history = ProbeHistory::default();
        for round_ms in rounds_ms {
            let to_latency = |time_ms| (time_ms > 0).then(|| Duration::from_millis(time_ms));
            history.record_round(round_ms.map(to_latency).into());
        }
        history.find_faster_origin(0)
    }

    #[test]
    fn only_a_clearly_faster_origin_with_a_quorum_replaces_the_preferred_one() {
        assert_eq!(find_faster_origin(&[[240, 160, 80]; 3]), Some(2));
        assert_eq!(find_faster_origin(&[[240, 160, 80]; 2]), None);
        assert_eq!(find_faster_origin(&[[100, 160, 80]; 3]), None);
        assert_eq!(find_faster_origin(&[[0; 3]; 3]), None);
        let rounds_ms = [[240, 160, 80], [240, 160, 80], [240, 160, 0]];
        assert_eq!(find_faster_origin(&rounds_ms), Some(1));
    }

    #[test]
    fn retransmissions_do_not_move_the_uploads_to_a_distant_origin() {
        let rounds_ms = [[80, 160, 320], [210, 160, 320], [290, 160, 320]];
        assert_eq!(find_faster_origin(&rounds_ms), None);
    }
}
