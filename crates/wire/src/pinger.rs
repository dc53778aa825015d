//! HTTP/2 pings. They detect a dead caller, and confirm the delivery of the data before them.

use std::{sync::Arc, time::Duration};

use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Batcher;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// After this long without a transfer, the path is measured anew, since its delay may have risen.
const IDLE_DURATION: Duration = Duration::from_millis(100);

pub(crate) struct Pinger {
    /// One run is one ping. Its result is the round-trip time, or `None` after a failure.
    pings: Batcher<Option<Duration>>,
    path: Mutex<PathState>,
}

/// A transfer whose delivery is to be confirmed.
pub(crate) struct Transfer<'a>(&'a Pinger);

struct PathState {
    transfer_count: usize,
    idle_since: Instant,
    min_round_trip: Duration,
}

impl Pinger {
    pub(crate) fn new(ping_pong: PingPong) -> Self {
        let ping_pong = Arc::new(tokio::sync::Mutex::new(ping_pong));
        let pings = Batcher::new(KEEPALIVE_INTERVAL, move || {
            let ping_pong = ping_pong.clone();
            async move {
                let (mut ping_pong, sent_at) = (ping_pong.lock().await, Instant::now());
                ping_pong
                    .ping(Ping::opaque())
                    .await
                    .ok()
                    .map(|_| sent_at.elapsed())
            }
        });
        Self {
            pings,
            path: Mutex::new(PathState {
                transfer_count: 0,
                idle_since: Instant::now(),
                min_round_trip: Duration::MAX,
            }),
        }
    }

    /// Returns the transfer, and a future to poll before its first byte is written.
    pub(crate) fn begin_transfer(&self) -> (Transfer<'_>, impl Future<Output = ()>) {
        let mut path = self.path.lock();
        let was_idle = path.transfer_count == 0 && path.idle_since.elapsed() >= IDLE_DURATION;
        path.transfer_count += 1;
        (Transfer(self), async move {
            if was_idle && let Some(round_trip) = self.pings.join_next_run().await.flatten() {
                self.path.lock().min_round_trip = round_trip;
            }
        })
    }

    pub(crate) async fn wait_for_failure(&self) {
        while let Ok(Some(_)) = timeout(KEEPALIVE_INTERVAL, self.wait_for_delivery()).await {
            sleep(KEEPALIVE_INTERVAL).await;
        }
    }

    /// Waits until the caller has all data so far. Returns the path's round trip without a queue.
    pub(crate) async fn wait_for_delivery(&self) -> Option<Duration> {
        let round_trip = self.pings.join_next_run().await??;
        let mut path = self.path.lock();
        path.min_round_trip = path.min_round_trip.min(round_trip);
        Some(path.min_round_trip)
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let mut path = self.0.path.lock();
        path.transfer_count -= 1;
        path.idle_since = Instant::now();
    }
}
