//! Time in microseconds since the Unix epoch.

use std::time::Instant;

/// One second, in microseconds.
pub const SECOND_US: u64 = 1_000_000;

/// A monotonic clock, aligned with the system's clock once.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    origin_us: u64,
}

impl Clock {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            origin_us: livetier_synthetic::get_unix_time_us(),
        }
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin_us + self.origin.elapsed().as_micros() as u64
    }
}

/// Converts seconds to microseconds.
pub fn to_microseconds(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

/// Draws the time to the next event of a Poisson process, capped at about 30 years.
pub fn draw_interval_us(rng: &mut fastrand::Rng, mean_s: f64) -> u64 {
    to_microseconds((-mean_s * (1.0 - rng.f64()).ln()).min(1e9))
}
