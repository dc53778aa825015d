//! The time at which an upload arrived, in a form that outlives the process.

use serde::{Deserialize, Serialize};

use crate::core::{BootClock, Time};

/// In both methods, `start` is the boot clock's reading at the monotonic time 0.
#[derive(Serialize, Deserialize)]
pub(super) struct Arrival {
    /// The wall clock can jump, so it counts only after a reboot.
    #[serde(rename = "received_at_us")]
    wall_us: i64,
    #[serde(default)]
    boot_time: Option<BootClock>,
}

impl Arrival {
    pub fn new(start: Option<&BootClock>, time: Time) -> Self {
        Self {
            wall_us: time.wall_us,
            boot_time: start.map(|start| BootClock {
                boot_id: start.boot_id.clone(),
                time_us: start.time_us + time.monotonic_us,
            }),
        }
    }

    /// The result is no later than `now`, and negative if an earlier process received the upload.
    pub fn to_monotonic_us(&self, start: Option<&BootClock>, now: Time) -> i64 {
        let monotonic_us = match self.boot_time.as_ref().zip(start) {
            Some((arrival, start)) if arrival.boot_id == start.boot_id => {
                arrival.time_us - start.time_us
            }
            _ => now.monotonic_us - (now.wall_us - self.wall_us),
        };
        monotonic_us.min(now.monotonic_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jump_of_the_wall_clock_counts_only_after_a_reboot() {
        let create_start = |boot_id: &str, time_us| BootClock {
            boot_id: boot_id.into(),
            time_us,
        };
        let create_time = |monotonic_us, wall_us| Time {
            monotonic_us,
            wall_us,
            running_us: 0,
        };
        let arrival = Arrival::new(Some(&create_start("a", 100)), create_time(5, 1000));
        for (boot_id, start_us, expected_us) in [("a", 100, 5), ("a", 130, -25), ("b", 100, -592)] {
            let start = create_start(boot_id, start_us);
            let now = create_time(8, 1600);
            assert_eq!(arrival.to_monotonic_us(Some(&start), now), expected_us);
        }
    }
}
