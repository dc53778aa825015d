//! The clock of arrival times. Their differences decide which parts are discarded, so it does not
//! follow jumps of the wall clock.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, Instant},
};

use livetier_synthetic::get_unix_time_us;
use parking_lot::Mutex;

const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The part of a longer interval between two ticks is not running time.
const MAX_TICK_US: i64 = 50_000;

/// A reading of both clocks, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Time {
    /// By [`get_time_us`].
    pub wall_us: i64,
    /// Excludes the time in which the process was paused or too busy to read its connections. A
    /// wait for input uses this clock, since the input may have arrived in such a time.
    pub running_us: i64,
}

/// The elapsed time and the running time at the latest tick.
static LATEST_TICK: Mutex<(i64, i64)> = Mutex::new((0, 0));

/// The instant of the first reading, and the clock's value at that instant.
static BASE: LazyLock<(Instant, AtomicI64)> =
    LazyLock::new(|| (Instant::now(), AtomicI64::new(get_unix_time_us() as i64)));

/// Returns a monotonic time in microseconds, which starts at the wall clock's.
pub(crate) fn get_time_us() -> i64 {
    BASE.1.load(Ordering::Relaxed) + get_elapsed_us()
}

impl Time {
    /// Returns the time since `earlier` by the clock that gives the higher result.
    pub fn measure_since(self, earlier: Self) -> i64 {
        (self.wall_us - earlier.wall_us).max(self.running_us - earlier.running_us)
    }
}

/// The running time advances only while [`count_running_time`] runs.
pub(crate) fn get_time() -> Time {
    Time {
        wall_us: get_time_us(),
        running_us: compute_tick(*LATEST_TICK.lock()).1,
    }
}

/// Must run on the runtime that serves the requests.
pub(crate) async fn count_running_time() {
    loop {
        tokio::time::sleep(TICK_INTERVAL).await;
        let mut tick = LATEST_TICK.lock();
        *tick = compute_tick(*tick);
    }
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

fn compute_tick((previous_us, running_us): (i64, i64)) -> (i64, i64) {
    let elapsed_us = get_elapsed_us();
    (
        elapsed_us,
        running_us + (elapsed_us - previous_us).min(MAX_TICK_US),
    )
}

fn get_elapsed_us() -> i64 {
    BASE.0.elapsed().as_micros() as i64
}
