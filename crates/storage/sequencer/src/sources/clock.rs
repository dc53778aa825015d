//! The clock by which origins and gateways order arrivals and deletions.

/// Advances with a process's monotonic clock, and is raised to each value that another node sends.
/// So it never goes back, and an event that causally follows another has a later time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterClock {
    offset_us: Option<i64>,
}

impl ClusterClock {
    /// Returns the cluster time at `monotonic_us`, or `None` before the first [`Self::raise`].
    pub fn get_time_us(&self, monotonic_us: i64) -> Option<i64> {
        Some(self.offset_us?.saturating_add(monotonic_us))
    }

    /// Ensures that the cluster time at `monotonic_us` is at least `time_us`.
    pub fn raise(&mut self, monotonic_us: i64, time_us: i64) {
        self.offset_us = (self.offset_us).max(Some(time_us.saturating_sub(monotonic_us)));
    }
}
