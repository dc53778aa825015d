//! Keeps bursts of whole playlists and of rewinds from filling the network queue ahead of a live part.
//! See `journal/cup-final.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A delta or a new viewer's playlist is shorter.
const MIN_PACED_PLAYLIST_BYTES: u64 = 4 << 10;
const MAX_DELAYED_REQUESTS: usize = 16_384;
/// A playlist waits this long for the budget, so that its answer arrives before the player's timeout.
pub const PLAYLIST_QUEUE_TIMEOUT: Duration = Duration::from_millis(500);

/// The requests of one thread that wait for its timer, and its budget for long playlists.
pub struct Pacer<T> {
    /// The bytes left in this timer interval. It is negative after a playlist that exceeded them.
    playlist_budget: f64,
    requests: Vec<T>,
}

impl<T> Pacer<T> {
    pub fn new() -> Self {
        Self {
            playlist_budget: f64::INFINITY,
            requests: Vec::new(),
        }
    }

    /// Whether a plain reload of `length` bytes may be answered now.
    pub fn admit_playlist(&mut self, length: u64) -> bool {
        if length < MIN_PACED_PLAYLIST_BYTES {
            return true;
        }
        let is_admitted = self.playlist_budget > 0.0;
        if is_admitted {
            self.playlist_budget -= length as f64;
        }
        is_admitted
    }

    pub fn has_capacity(&self) -> bool {
        self.requests.len() < MAX_DELAYED_REQUESTS
    }

    pub fn delay_request(&mut self, request: T) {
        self.requests.push(request);
    }

    /// Starts a timer interval with `budget_bytes`, and removes the waiting requests, oldest first.
    pub fn start_interval(&mut self, budget_bytes: f64) -> Vec<T> {
        self.playlist_budget = self.playlist_budget.min(0.0) + budget_bytes;
        std::mem::take(&mut self.requests)
    }
}

/// Requests in the order of their arrival at the edge. One that returns from the [`Pacer`] is older
/// than others in the queue, and must not wait for their timeouts.
pub struct ArrivalQueue<T>(VecDeque<(Instant, T)>);

impl<T> ArrivalQueue<T> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn count_requests(&self) -> usize {
        self.0.len()
    }

    pub fn insert_request(&mut self, request: T, arrived_at: Instant) {
        let index = self.0.partition_point(|entry| entry.0 <= arrived_at);
        self.0.insert(index, (arrived_at, request));
    }

    /// Removes the oldest request if `is_due` accepts its arrival time.
    pub fn pop_oldest_if(&mut self, is_due: impl FnOnce(Instant) -> bool) -> Option<T> {
        Some(self.0.pop_front_if(|entry| is_due(entry.0))?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_request_expires_although_newer_ones_were_queued_before_it() {
        let (mut queue, start) = (ArrivalQueue::new(), Instant::now());
        let to_instant = |time_ms| start + Duration::from_millis(time_ms);
        for time_ms in [450, 460, 20, 10] {
            queue.insert_request(time_ms, to_instant(time_ms));
        }
        let expired = std::iter::from_fn(|| queue.pop_oldest_if(|time| time < to_instant(100)));
        assert_eq!(Vec::from_iter(expired), [10, 20]);
        assert_eq!(queue.count_requests(), 2);
    }

    #[test]
    fn long_playlists_keep_to_the_budget_and_short_ones_never_wait() {
        let (mut pacer, mut admitted_count) = (Pacer::<()>::new(), 0);
        assert!((0..1000).all(|_| pacer.admit_playlist(1 << 20)));
        for _ in 0..30 {
            pacer.start_interval(10_000.0);
            admitted_count += (0..100).filter(|_| pacer.admit_playlist(30_000)).count();
            assert!(pacer.admit_playlist(500));
        }
        assert_eq!(admitted_count, 10);
    }
}
