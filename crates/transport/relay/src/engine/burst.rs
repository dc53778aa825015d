//! Detects a track that is published much faster than real time, as by a prefill or a long backlog.

use std::time::{Duration, Instant};

use super::SWEEP_INTERVAL;

/// A track is in a burst once it is [`MAX_LEAD`] ahead of this multiple of real time.
const MAX_SPEED: u32 = 4;
const MAX_LEAD: Duration = Duration::from_secs(60);

/// A leaky bucket of media time.
#[derive(Default)]
pub(super) struct BurstDetector {
    /// The time and the track's end, in microseconds, at the previous call.
    previous: Option<(Instant, u64)>,
    lead: Duration,
}

impl BurstDetector {
    pub(super) fn is_bursting(&self) -> bool {
        self.lead > MAX_LEAD
    }

    pub(super) fn record_track_end(&mut self, end_us: u64, now: Instant) {
        if let Some((previous_at, previous_end_us)) = self.previous.replace((now, end_us)) {
            let added = Duration::from_micros(end_us.saturating_sub(previous_end_us));
            let lead = self.lead.saturating_sub((now - previous_at) * MAX_SPEED) + added;
            // A burst ends at the first sweep without a part.
            self.lead = lead.min(MAX_LEAD + SWEEP_INTERVAL * MAX_SPEED);
        }
    }
}
