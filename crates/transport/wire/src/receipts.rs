//! Tells a source when its caller has received what a connection has written.
//!
//! A ping is answered only after the bytes before it, wherever on the path those are queued.

use std::{sync::Arc, time::Duration};

use h2::{Ping, PingPong};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};

/// The longest time between two pings, and for the answer to one.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// The pings of one connection. Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct Receipts {
    pings: watch::Sender<PingState>,
    requests: Arc<Notify>,
}

#[derive(Debug, Default)]
struct PingState {
    sent_count: u64,
    answered_count: u64,
    min_round_trip: Option<Duration>,
}

impl Receipts {
    /// Returns `None` until the first ping is answered.
    pub fn get_min_round_trip(&self) -> Option<Duration> {
        self.pings.borrow().min_round_trip
    }

    /// Waits until the caller has received every byte that was written before this call. It never
    /// returns if the connection closes first.
    pub async fn wait_for_receipt(&self) {
        let mut pings = self.pings.subscribe();
        let sent_count = pings.borrow().sent_count;
        self.requests.notify_one();
        let _ = (pings.wait_for(|state| state.answered_count > sent_count)).await;
    }

    /// Returns when a ping fails or gets no answer.
    pub(crate) async fn send_pings(&self, mut ping_pong: PingPong) {
        loop {
            let sent_at = Instant::now();
            self.pings.send_modify(|state| state.sent_count += 1);
            let Ok(Ok(_)) = timeout(KEEPALIVE_INTERVAL, ping_pong.ping(Ping::opaque())).await
            else {
                return;
            };
            let round_trip = sent_at.elapsed();
            self.pings.send_modify(|state| {
                state.answered_count += 1;
                state.min_round_trip =
                    Some(round_trip.min(state.min_round_trip.unwrap_or(round_trip)));
            });
            let _ = timeout(KEEPALIVE_INTERVAL, self.requests.notified()).await;
        }
    }
}
