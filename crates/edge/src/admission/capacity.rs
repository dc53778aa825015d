//! Predicts how many viewers fit on one worker thread, from the CPU time of its established ones.
//!
//! A join costs as much as 4 s of playback, so the total utilization during a burst of joins says
//! little about the capacity. See `journal/edge-admission.md`.

use std::time::Duration;

/// Longer than a key-frame interval.
const SMOOTHING_TIME: Duration = Duration::from_secs(3);
/// Below this, too much of the utilization is independent of the audience for a prediction.
const MIN_UTILIZATION: f64 = 0.1;

/// Moving averages over [`SMOOTHING_TIME`].
#[derive(Default)]
pub struct CapacityModel {
    viewer_count: f64,
    utilization: f64,
}

impl CapacityModel {
    /// Records that `viewer_count` established viewers caused `utilization` for `elapsed`.
    pub fn record_sample(&mut self, viewer_count: f64, utilization: f64, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(SMOOTHING_TIME).min(1.0);
        self.viewer_count += weight * (viewer_count - self.viewer_count);
        self.utilization += weight * (utilization - self.utilization);
    }

    /// Replaces the averages, which lag, as if `viewer_count` viewers filled the thread. Later samples raise
    /// the prediction once the thread has caught up.
    pub fn record_saturation(&mut self, viewer_count: f64) {
        (self.viewer_count, self.utilization) = (viewer_count, 1.0);
    }

    /// Returns the audience that would cause `utilization`. It is infinite on a nearly idle thread.
    pub fn predict_viewer_count(&self, utilization: f64) -> f64 {
        if self.utilization < MIN_UTILIZATION {
            return f64::INFINITY;
        }
        self.viewer_count * utilization / self.utilization
    }
}
