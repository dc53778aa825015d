//! Lets a standby take over before the writer skips media. No I/O.
//!
//! The timeline only grows at its end, so nobody can publish media that a writer has skipped. A
//! standby may have confirmed that media. The writer therefore pauses before each hole, and before
//! each segment that one of its tracks lacks, for as long as a takeover needs.

use livetier_publisher::api::StreamStatus;

use crate::{definition, forwarder::ForwarderContext};

/// The time for a standby's poll and for its discontinuity request.
const TAKEOVER_MARGIN_US: i64 = 1_000_000;
/// Bounds a pause while requests to the origins keep failing.
const MAX_EXTENSIONS: u32 = 3;

#[derive(Default)]
pub(crate) struct HandoverPause {
    /// The start and the end, once the pause has begun.
    interval_us: Option<(i64, i64)>,
    extension_count: u32,
}

/// Returns the longest time that a standby needs for a takeover, if it can reach the origins.
pub(crate) fn get_pause_duration_us(status: &StreamStatus, takeover_delay_us: i64) -> i64 {
    definition::get_durations(status).target_us + takeover_delay_us + TAKEOVER_MARGIN_US
}

impl HandoverPause {
    /// Returns a pause that has ended at `now_us`, unless an outage extends it.
    pub fn ended_at(now_us: i64) -> Self {
        Self {
            interval_us: Some((now_us, now_us)),
            extension_count: 0,
        }
    }

    /// Begins or continues the pause, and returns whether it has ended. The time before
    /// `recovered_at_us` does not count, because a standby may have had no reply until then.
    pub fn poll_end(
        &mut self,
        status: &StreamStatus,
        recovered_at_us: i64,
        context: ForwarderContext,
    ) -> bool {
        let duration_us = get_pause_duration_us(status, context.takeover_delay_us);
        let (_, end_us) = self
            .interval_us
            .get_or_insert((context.now_us, context.now_us + duration_us));
        if recovered_at_us + duration_us > *end_us && self.extension_count < MAX_EXTENSIONS {
            *end_us = recovered_at_us + duration_us;
            self.extension_count += 1;
        }
        context.now_us >= *end_us
    }

    /// Whether the pause has lasted long enough for a standby to have taken over.
    pub fn allows_takeover(&self, context: ForwarderContext) -> bool {
        self.interval_us
            .is_some_and(|(start_us, _)| context.now_us - start_us >= context.takeover_delay_us)
    }
}
