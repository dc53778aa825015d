//! Limits the disk reads and the upstream fetches that misses below live priority start.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use livetier_relay::{Fill, read_clock};
use livetier_timeline::Part;
use tokio::time::{sleep, timeout, timeout_at};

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
const COST_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The bytes whose fetches start in one [`PACING_INTERVAL`]. A timer fires only once the tasks before
/// it have run, so a shortage of CPU lowers this rate until the runtime keeps up.
const PACING_WINDOW_BYTES: u64 = 384 << 10;
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// A fill that lasts longer than this is stalled, and no longer occupies its resource.
const FILL_PERMIT_LIFETIME: Duration = Duration::from_secs(30);

pub(crate) struct MissQueues {
    disk: Arc<Gate>,
    upstream: Arc<Gate>,
    pacing: Arc<Gate>,
}

/// The right to start the fills of a request.
pub(crate) struct MissPermit {
    permit: Permit,
    /// For an upstream fetch, with the length of the missing parts.
    pacing: Option<(Permit, u64)>,
}

impl MissQueues {
    pub(crate) fn new() -> Self {
        Self {
            // One further read waits for each thread, so that the disk is never idle.
            disk: Gate::new(2 * MAX_CONCURRENT_READS as u64),
            upstream: Gate::with_window_per_priority(UPSTREAM_WINDOW_BYTES),
            pacing: Gate::new(PACING_WINDOW_BYTES),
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
        let acquire_permit = async |gate: &Arc<Gate>, cost| {
            let deadline = deadline.max(read_clock() + MIN_QUEUE_DELAY);
            let permit = gate.acquire_permit(schedule.create_request(cost, 0));
            timeout_at(deadline.into(), permit).await.ok()
        };
        if is_on_disk {
            let permit = acquire_permit(&self.disk, missing_parts.len() as u64).await?;
            return Some(MissPermit {
                permit,
                pacing: None,
            });
        }
        let costs = missing_parts
            .iter()
            .map(|part| u64::from(part.length) + PART_OVERHEAD_BYTES);
        let initial_cost = costs.clone().map(|cost| cost.min(FRAME_BYTES)).sum();
        let (permit, length) = (
            acquire_permit(&self.upstream, initial_cost).await?,
            costs.sum(),
        );
        let pacing = Some((acquire_permit(&self.pacing, length).await?, length));
        Some(MissPermit { permit, pacing })
    }
}

impl MissPermit {
    /// Occupies the resource until `fills` have ended, even if their requester cancels.
    pub(crate) fn hold_for_fills(self, fills: Vec<Arc<Fill>>, schedule: Schedule) {
        let Self { permit, pacing } = self;
        tokio::spawn(timeout(FILL_PERMIT_LIFETIME, async move {
            // The last fill normally ends last, so the others cause no wakeup.
            let wait_for_fills = async {
                for fill in fills.iter().rev() {
                    let _ = fill.wait_for_result().await;
                }
            };
            let Some((pacing_permit, length)) = pacing else {
                return wait_for_fills.await;
            };
            for _ in 0..length.div_ceil(PACING_WINDOW_BYTES) {
                sleep(PACING_INTERVAL).await;
            }
            drop(pacing_permit);
            tokio::select! {
                biased;
                () = wait_for_fills => {}
                () = update_fetch_cost(&permit, &fills, &schedule) => {}
            }
        }));
    }
}

/// Runs until it is dropped.
async fn update_fetch_cost(permit: &Permit, fills: &[Arc<Fill>], schedule: &Schedule) {
    if let Some(fill) = fills.iter().find(|fill| fill.get_result().is_none()) {
        let _ = fill.create_reader().read_chunk().await;
    }
    let first_byte_at = read_clock();
    loop {
        let byte_count = fills.iter().map(|fill| fill.count_bytes() as u64).sum();
        let due_bytes = schedule.count_due_bytes(read_clock() - first_byte_at);
        permit.set_cost(due_bytes.saturating_sub(byte_count).max(FRAME_BYTES));
        sleep(COST_UPDATE_INTERVAL).await;
    }
}
