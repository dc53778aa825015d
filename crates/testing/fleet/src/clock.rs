//! Time in microseconds since the Unix epoch.

use std::cell::Cell;

/// One second, in microseconds.
pub const SECOND_US: u64 = 1_000_000;

thread_local! {
    static LATEST_TIME_US: Cell<u64> = const { Cell::new(0) };
}

/// Reads the system's clock, which the publisher and the taps read too, so that their records stay
/// comparable when it is stepped. After a backward step, the time of a thread stays constant until
/// the system's clock has reached it again.
pub fn get_time_us() -> u64 {
    advance_time_us(livetier_synthetic::get_unix_time_us())
}

fn advance_time_us(system_time_us: u64) -> u64 {
    let time_us = LATEST_TIME_US.get().max(system_time_us);
    LATEST_TIME_US.set(time_us);
    time_us
}

/// Converts seconds to microseconds.
pub fn to_microseconds(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

/// Draws the time to the next event of a Poisson process, capped at about 30 years.
pub fn draw_interval_us(rng: &mut fastrand::Rng, mean_s: f64) -> u64 {
    to_microseconds((-mean_s * (1.0 - rng.f64()).ln()).min(1e9))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_follows_forward_steps_and_never_decreases() {
        let times_us = [10, 500, 200, 499, 501].map(advance_time_us);
        assert_eq!(times_us, [10, 500, 500, 500, 501]);
    }
}
