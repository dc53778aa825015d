//! Recognizes that a thread can no longer serve the viewers that it has admitted, because its
//! processor has slowed down or their bitrates have risen. See `journal/edge-shedding.md`.
//!
//! Without shedding, all of them would stall for as long as that lasts.

use std::time::{Duration, Instant};

use livetier_http::Load;

use super::LOAD_WINDOW;

/// On a thread with more idle time, a delay has another cause.
const MIN_UTILIZATION: f64 = 0.98;
/// Below this, the thread is busy with joins and refusals, which shedding would only multiply.
const MIN_ESTABLISHED_UTILIZATION: f64 = 0.6;
/// In media intervals. With the next key frame, a scan that trails by this much stalls its players.
const MAX_STANDING_DELAY: f64 = 1.5;
/// The standing delay can rise by less than this through the key frames alone.
const MIN_EXCESS: f64 = 0.1;
/// In media intervals. This is the whole buffer of a low-latency player.
const MAX_LIVE_DELAY: f64 = 3.0;
/// Longer than one stall of the host stays in the maxima of [`Load`].
const MIN_LATE_DURATION: Duration = LOAD_WINDOW.saturating_add(Duration::from_millis(200));
/// Until then, the growth of the standing delay includes the viewers that were shed.
const SHEDDING_INTERVAL: Duration = LOAD_WINDOW.saturating_mul(2);
/// Shed beyond the measured excess, so that the remaining viewers can catch up.
const SPARE_FRACTION: f64 = 0.2;
const MAX_SHED_FRACTION: f64 = 0.5;

#[derive(Default)]
pub struct SheddingPolicy {
    /// Since when single waits have been too long.
    live_late_since: Option<Instant>,
    shed_at: Option<Instant>,
}

impl SheddingPolicy {
    /// Returns the fraction of the viewers to shed now. `earlier_delay` is the standing delay of one
    /// [`LOAD_WINDOW`] ago.
    pub fn handle_load(
        &mut self,
        load: Load,
        earlier_delay: Duration,
        media_interval: Duration,
        now: Instant,
    ) -> Option<f64> {
        let is_saturated = load.utilization >= MIN_UTILIZATION
            && load.established_utilization >= MIN_ESTABLISHED_UTILIZATION;
        let is_late = load.live_delay.div_duration_f64(media_interval) > MAX_LIVE_DELAY;
        self.live_late_since =
            (is_saturated && is_late).then(|| self.live_late_since.unwrap_or(now));
        // A scan that loses this share of each second has that share of its viewers too many.
        let excess = load
            .standing_delay
            .saturating_sub(earlier_delay)
            .div_duration_f64(LOAD_WINDOW);
        // One stall of the host raises the delay in a single step, so both ends must be high.
        let is_falling_behind = is_saturated
            && excess > MIN_EXCESS
            && earlier_delay.div_duration_f64(media_interval) > MAX_STANDING_DELAY;
        let has_stayed_late = self
            .live_late_since
            .is_some_and(|since| now >= since + MIN_LATE_DURATION);
        let is_allowed = self
            .shed_at
            .is_none_or(|time| now >= time + SHEDDING_INTERVAL);
        (is_allowed && (is_falling_behind || has_stayed_late)).then(|| {
            self.shed_at = Some(now);
            (excess + SPARE_FRACTION).min(MAX_SHED_FRACTION)
        })
    }
}
