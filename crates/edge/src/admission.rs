//! Decides whether one worker thread takes another viewer. It performs no I/O and reads no clock.

use std::time::{Duration, Instant};

use livetier_http::Load;

/// A connection counts as a viewer for one to two of these periods after its last request.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(3);
const MAX_UTILIZATION: f64 = 0.92;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// The admission state of one thread.
pub struct Admission {
    period: u32,
    period_started_at: Instant,
    /// The viewers whose last request was in the current period, and in the previous one.
    viewer_counts: [u32; 2],
    is_full: bool,
}

/// The admission state of one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket {
    /// The period of the last request. `None` until the connection is admitted.
    period: Option<u32>,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self {
            period: 0,
            period_started_at: now,
            viewer_counts: [0; 2],
            is_full: false,
        }
    }

    pub fn viewer_count(&self) -> u32 {
        self.viewer_counts.iter().sum()
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether the connection with `ticket` may request a playlist or media.
    #[inline]
    pub fn admit_request(&mut self, ticket: &mut Ticket) -> bool {
        if ticket.period == Some(self.period) {
            return true;
        }
        if ticket.period.is_none() && self.is_full {
            return false;
        }
        self.release_ticket(*ticket);
        self.viewer_counts[0] += 1;
        ticket.period = Some(self.period);
        true
    }

    pub fn release_ticket(&mut self, ticket: Ticket) {
        let age = ticket.period.map(|period| (self.period - period) as usize);
        if let Some(count) = age.and_then(|age| self.viewer_counts.get_mut(age)) {
            *count -= 1;
        }
    }

    pub fn handle_load(&mut self, load: Load, now: Instant) {
        if now >= self.period_started_at + ACTIVITY_PERIOD {
            self.period += 1;
            self.period_started_at = now;
            self.viewer_counts = [0, self.viewer_counts[0]];
        }
        self.is_full = load.utilization > MAX_UTILIZATION && load.queue_delay > MAX_QUEUE_DELAY;
    }
}
