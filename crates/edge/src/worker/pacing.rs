//! Keeps bursts of whole playlists and of rewinds from filling the network queue ahead of a live part.
//! See `journal/cup-final.md`.

use std::time::{Duration, Instant};

/// A delta or a 30 s playlist is shorter.
const MIN_PACED_PLAYLIST_BYTES: u64 = 4 << 10;
/// A thread sends this much of longer playlists at once per timer interval: 500 joins a second.
const PLAYLIST_BYTES_PER_TICK: u64 = 512 << 10;
/// The excess is spread over this time, which leaves a player that has failed over half of its 1 s.
const PLAYLIST_SPREAD_DURATION: Duration = Duration::from_millis(500);

/// The delayed requests of one thread.
pub struct Pacer<T> {
    playlist_bytes: u64,
    /// Each stays for at most [`PLAYLIST_SPREAD_DURATION`] and one timer interval.
    requests: Vec<(Instant, T)>,
}

impl<T> Pacer<T> {
    pub fn new() -> Self {
        Self {
            playlist_bytes: 0,
            requests: Vec::new(),
        }
    }

    /// Counts a plain reload of `length` bytes. Returns its delay after arrival, if it is in a burst.
    pub fn compute_playlist_delay(&mut self, length: u64) -> Option<Duration> {
        if length < MIN_PACED_PLAYLIST_BYTES {
            return None;
        }
        let is_in_burst = self.playlist_bytes >= PLAYLIST_BYTES_PER_TICK;
        self.playlist_bytes += length;
        is_in_burst.then(|| PLAYLIST_SPREAD_DURATION.mul_f64(rand::random()))
    }

    pub fn delay_request(&mut self, request: T, due_at: Instant) {
        self.requests.push((due_at, request));
    }

    /// Starts a timer interval, and removes the requests that are due.
    pub fn take_due_requests(&mut self, now: Instant) -> Vec<T> {
        self.playlist_bytes = 0;
        let due_requests = self.requests.extract_if(.., |(due_at, _)| *due_at <= now);
        due_requests.map(|(_, request)| request).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_of_long_playlists_is_spread() {
        let (mut pacer, start) = (Pacer::new(), Instant::now());
        for index in 0..3000 {
            let delay = pacer.compute_playlist_delay(8 << 10);
            assert_eq!(delay.is_some(), index >= 64);
            assert_eq!(pacer.compute_playlist_delay(500), None);
            pacer.delay_request(index, start + delay.unwrap_or_default());
        }
        let early_count = pacer
            .take_due_requests(start + PLAYLIST_SPREAD_DURATION / 2)
            .len();
        assert!((1200..1800).contains(&early_count), "{early_count}");
        assert_eq!(
            pacer
                .take_due_requests(start + PLAYLIST_SPREAD_DURATION)
                .len(),
            3000 - early_count
        );
        assert_eq!(pacer.compute_playlist_delay(8 << 10), None);
    }
}
