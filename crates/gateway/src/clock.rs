//! The clock of arrival times. Their differences decide which parts are discarded, so it does not
//! follow jumps of the wall clock.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicI64, Ordering},
    },
    time::Instant,
};

use livetier_synthetic::get_unix_time_us;

/// The instant of the first reading, and the clock's value at that instant.
static BASE: LazyLock<(Instant, AtomicI64)> =
    LazyLock::new(|| (Instant::now(), AtomicI64::new(get_unix_time_us() as i64)));

/// Returns a monotonic time in microseconds, which starts at the wall clock's.
pub(crate) fn get_time_us() -> i64 {
    BASE.1.load(Ordering::Relaxed) + get_elapsed_us()
}

/// Keeps later readings from preceding `time_us`, which an earlier process has stored.
pub(crate) fn advance_time_to(time_us: i64) {
    BASE.1
        .fetch_max(time_us - get_elapsed_us(), Ordering::Relaxed);
}

/// Converts `time_us` to microseconds since the Unix epoch, by the wall clock as it is now.
pub(crate) fn convert_to_date_us(time_us: i64) -> i64 {
    time_us + get_unix_time_us() as i64 - get_time_us()
}

fn get_elapsed_us() -> i64 {
    BASE.0.elapsed().as_micros() as i64
}
