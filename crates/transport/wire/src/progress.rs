//! Detects a connection that has stopped delivering bytes, as after the loss of one NAT or ECMP
//! flow. Probes cannot, because they travel on only one of the connections to an upstream.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use h2::{Ping, PingPong};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

/// A connection in use is pinged after this long without a received byte. It exceeds the usual
/// interval between two parts.
const BUSY_PING_DELAY: Duration = Duration::from_millis(400);
/// The interval between the pings of a connection that sends no request.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(5);
/// A connection is silent if it receives no byte for this long after a ping.
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a connection delivers bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Progress {
    /// Its first ping is in transit.
    #[default]
    Unverified,
    Answering,
    Silent,
}

#[derive(Default)]
pub(crate) struct ProgressMonitor {
    pub(crate) progress: watch::Sender<Progress>,
    has_received: AtomicBool,
    requests: Notify,
}

impl ProgressMonitor {
    pub(crate) fn record_received_bytes(&self) {
        self.has_received.store(true, Ordering::Relaxed);
    }

    pub(crate) fn record_request(&self) {
        self.requests.notify_one();
    }

    /// Updates `progress` until the connection fails.
    pub(crate) async fn send_pings(&self, mut ping_pong: PingPong) -> Result<(), h2::Error> {
        let take_has_received = || self.has_received.swap(false, Ordering::Relaxed);
        loop {
            let mut pong = pin!(ping_pong.ping(Ping::opaque()));
            while timeout(PING_TIMEOUT, &mut pong)
                .await
                .ok()
                .transpose()?
                .is_none()
            {
                // On a saturated link, the pong waits behind the responses.
                self.set_progress(match take_has_received() {
                    true => Progress::Answering,
                    false => Progress::Silent,
                });
            }
            self.set_progress(Progress::Answering);
            take_has_received();
            let _ = timeout(IDLE_PING_INTERVAL, self.requests.notified()).await;
            sleep(BUSY_PING_DELAY).await;
            while take_has_received() {
                sleep(BUSY_PING_DELAY).await;
            }
        }
    }

    fn set_progress(&self, progress: Progress) {
        self.progress
            .send_if_modified(|current| std::mem::replace(current, progress) != progress);
    }
}
