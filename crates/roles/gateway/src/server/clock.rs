//! Reads the clocks that the core takes as input.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use crate::core::{BootClock, Time};

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The rest of a longer interval between two ticks is not running time.
const MAX_TICK_US: i64 = 50_000;

pub(crate) struct Clock {
    started_at: Instant,
    /// Its reading at `started_at`. `None` on a system without `/proc`.
    pub boot_clock: Option<BootClock>,
    latest_tick: Mutex<Time>,
}

impl Clock {
    pub fn new() -> Self {
        Self {
            started_at: Instant::now(),
            boot_clock: read_boot_clock(),
            latest_tick: Mutex::default(),
        }
    }

    pub fn get_time(&self) -> Time {
        self.compute_time(&self.latest_tick.lock())
    }

    /// Must be called every [`TICK_INTERVAL`], on the runtime that serves the requests.
    pub fn record_tick(&self) {
        let mut tick = self.latest_tick.lock();
        *tick = self.compute_time(&tick);
    }

    fn compute_time(&self, tick: &Time) -> Time {
        let monotonic_us = self.started_at.elapsed().as_micros() as i64;
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Time {
            monotonic_us,
            wall_us: wall_time.as_micros() as i64,
            running_us: tick.running_us + (monotonic_us - tick.monotonic_us).min(MAX_TICK_US),
        }
    }
}

fn read_boot_clock() -> Option<BootClock> {
    let uptime = std::fs::read_to_string("/proc/uptime").ok()?;
    Some(BootClock {
        boot_id: std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?,
        time_us: (uptime.split(' ').next()?.parse::<f64>().ok()? * 1e6) as i64,
    })
}
