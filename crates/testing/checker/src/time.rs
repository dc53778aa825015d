//! Instants and intervals in Unix microseconds.

pub use livetier_history::{Interval, IntervalSet};

/// Microseconds in a millisecond.
pub const MILLISECOND: u64 = 1_000;
/// Microseconds in a second.
pub const SECOND: u64 = 1_000_000;

/// Converts seconds to microseconds, saturating far enough below the maximum to be added to.
pub fn convert_to_microseconds(seconds: f64) -> u64 {
    ((seconds * 1e6).round() as u64).min(1 << 56)
}

/// Converts microseconds to seconds.
pub fn convert_to_seconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1e6
}
