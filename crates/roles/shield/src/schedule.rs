//! The times by which a fetch below live priority must start, and at which its bytes are due.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_timeline::Part;
use livetier_wire::{Caller, FetchRequest, Priority};

use crate::admission::PermitRequest;

/// The longest wait in all queues together. The remainder of the promised 1.5 s is for the bytes
/// that are already in the socket.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(800);
/// Each queue is given at least this long, so that a free resource never refuses a request. An
/// answer is also sent this long before its caller's deadline.
pub(crate) const MIN_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// This much of a fetch's media is due on arrival. A simultaneous burst is thus admitted as long as
/// the resource can carry it in real time, and by at most 1.6 times beyond that.
const INITIAL_MEDIA_DURATION: Duration = Duration::from_millis(500);

/// One fetch on its way through the queues.
#[derive(Clone)]
pub(crate) struct Schedule {
    caller: Arc<str>,
    pub(crate) priority: Priority,
    arrived_at: Instant,
    /// See [`FetchRequest::timeout_ms`].
    pub(crate) caller_deadline: Option<Instant>,
    /// A request that still waits in a queue at this time is refused.
    pub(crate) queue_deadline: Instant,
    /// The total of the parts.
    pub(crate) length: u64,
    duration: Duration,
}

impl Schedule {
    /// `parts` is not empty. Every timeout is shortened by `refusal_delay`.
    pub(crate) fn new(
        caller: &Caller,
        request: FetchRequest,
        parts: &[Part],
        now: Instant,
        refusal_delay: Duration,
    ) -> Self {
        let start = now - refusal_delay;
        let caller_deadline =
            (request.timeout_ms).map(|ms| start + Duration::from_millis(ms.into()));
        let queue_deadline = start + MAX_QUEUE_DELAY;
        let duration_us = parts.iter().map(|part| u64::from(part.duration_us)).sum();
        Self {
            caller: caller.name.clone(),
            priority: request.priority,
            arrived_at: now,
            caller_deadline,
            queue_deadline: caller_deadline.map_or(queue_deadline, |deadline| {
                queue_deadline.min(deadline - MIN_QUEUE_DELAY)
            }),
            length: parts.iter().map(|part| u64::from(part.length)).sum(),
            duration: Duration::from_micros(duration_us),
        }
    }

    pub(crate) fn compute_byte_rate(&self) -> u64 {
        (self.length as f64 / self.duration.as_secs_f64()) as u64
    }

    /// Returns the bytes that a transfer in real time needs `elapsed` after its start.
    pub(crate) fn count_due_bytes(&self, elapsed: Duration) -> u64 {
        let fraction = (elapsed + INITIAL_MEDIA_DURATION).div_duration_f64(self.duration);
        (self.length as f64 * fraction.min(1.0)) as u64
    }

    /// Requests `cost` for the bytes at `offset` of this fetch.
    pub(crate) fn create_request(&self, cost: u64, offset: u64) -> PermitRequest {
        let media_time = self.duration.mul_f64(offset as f64 / self.length as f64);
        // Among simultaneous arrivals, those that have started go first.
        let tie_breaker = Duration::from_nanos((offset == 0).into());
        PermitRequest {
            caller: self.caller.clone(),
            priority: self.priority,
            cost,
            due_at: self.arrived_at
                + media_time.saturating_sub(INITIAL_MEDIA_DURATION)
                + tie_breaker,
        }
    }
}
