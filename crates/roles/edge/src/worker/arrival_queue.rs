//! A queue of requests that time out.

use std::{collections::VecDeque, time::Instant};

/// Requests in the order of their arrival at the edge. One that was paced before is older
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
    use std::time::Duration;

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
}
