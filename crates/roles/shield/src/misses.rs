//! Limits the disk reads and the upstream fetches that misses below live priority start.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_relay::{Fill, read_clock};
use livetier_timeline::Part;
use tokio::time::{timeout, timeout_at};

use crate::{
    disk::MAX_CONCURRENT_READS,
    gate::{Gate, Permit},
    schedule::{MIN_QUEUE_DELAY, Schedule},
};

/// A fetch counts as one frame for each part until its first byte, so a long path holds many. It then
/// counts as the bytes by which it is behind real time, so a slow link holds only as many as it can
/// carry. This is about the largest window that TCP reaches by default.
const UPSTREAM_WINDOW_BYTES: u64 = 3 << 20;
const FRAME_BYTES: u64 = 16 << 10;
/// The fixed cost of a part, as the bytes that take as long.
const PART_OVERHEAD_BYTES: u64 = 256;
const COST_UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// A fill that lasts longer than this is stalled, and no longer occupies its resource.
const FILL_PERMIT_LIFETIME: Duration = Duration::from_secs(30);

pub(crate) struct MissQueues {
    disk: Arc<Gate>,
    upstream: Arc<Gate>,
}

/// The right to start the fills of a request.
pub(crate) struct MissPermit {
    permit: Permit,
    is_on_disk: bool,
}

impl MissQueues {
    pub(crate) fn new() -> Self {
        Self {
            // One further read waits for each thread, so that the disk is never idle.
            disk: Gate::new(2 * MAX_CONCURRENT_READS as u64),
            upstream: Gate::new(UPSTREAM_WINDOW_BYTES),
        }
    }

    /// Waits until `deadline` for the disk or the upstreams to take `missing_parts`.
    pub(crate) async fn acquire_permit(
        &self,
        schedule: &Schedule,
        missing_parts: &[Part],
        is_on_disk: bool,
        deadline: Instant,
    ) -> Option<MissPermit> {
        let compute_cost =
            |part: &Part| FRAME_BYTES.min(u64::from(part.length) + PART_OVERHEAD_BYTES);
        let (gate, cost) = match is_on_disk {
            true => (&self.disk, missing_parts.len() as u64),
            false => (&self.upstream, missing_parts.iter().map(compute_cost).sum()),
        };
        let deadline = deadline.max(read_clock() + MIN_QUEUE_DELAY);
        let permit = gate.acquire_permit(schedule.create_request(cost, 0));
        let permit = timeout_at(deadline.into(), permit).await.ok()?;
        Some(MissPermit { permit, is_on_disk })
    }
}

impl MissPermit {
    /// Occupies the resource until `fills` have ended, even if their requester cancels.
    pub(crate) fn hold_for_fills(self, fills: Vec<Arc<Fill>>, schedule: Schedule) {
        tokio::spawn(timeout(FILL_PERMIT_LIFETIME, async move {
            let count_bytes = || {
                fills
                    .iter()
                    .map(|fill| fill.count_bytes() as u64)
                    .sum::<u64>()
            };
            let (cached_bytes, mut first_byte_at) = (count_bytes(), None);
            // The last fill normally ends last, so the others cause no wakeup.
            for fill in fills.iter().rev() {
                while timeout(COST_UPDATE_INTERVAL, fill.wait_for_result())
                    .await
                    .is_err()
                {
                    let (byte_count, now) = (count_bytes(), read_clock());
                    if !self.is_on_disk && byte_count > cached_bytes {
                        let due_bytes =
                            schedule.count_due_bytes(now - *first_byte_at.get_or_insert(now));
                        self.permit
                            .set_cost(due_bytes.saturating_sub(byte_count).max(FRAME_BYTES));
                    }
                }
            }
        }));
    }
}
