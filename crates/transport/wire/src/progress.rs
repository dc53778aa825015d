//! Detects a connection that has stopped delivering bytes, as after the loss of one NAT or ECMP
//! flow. Probes cannot, because they travel on only one of the connections to an upstream.

use std::{pin::pin, time::Duration};

use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};

/// A connection in use is pinged after this long without a received byte. It exceeds the usual
/// interval between two parts.
const BUSY_PING_DELAY: Duration = Duration::from_millis(350);
/// The interval between the pings of a connection that sends no request.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(5);
/// A connection is overdue if it receives no byte after a ping for this long, plus two round trips.
const PING_MARGIN: Duration = Duration::from_millis(150);
/// A connection is silent if it receives no byte for this long after a ping.
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a connection delivers bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    /// Its first ping is in transit.
    #[default]
    Unverified,
    Answering,
    /// Its answer takes much longer than recent ones. A busy peer also explains that.
    Overdue,
    Silent,
}

#[derive(Default)]
pub(crate) struct ProgressMonitor {
    pub(crate) progress: watch::Sender<Progress>,
    received_at: Mutex<Option<Instant>>,
    requests: Notify,
}

impl ProgressMonitor {
    pub(crate) fn record_received_bytes(&self) {
        *self.received_at.lock() = Some(Instant::now());
    }

    pub(crate) fn record_request(&self) {
        self.requests.notify_one();
    }

    /// Updates `progress` until the connection fails.
    pub(crate) async fn send_pings(&self, mut ping_pong: PingPong) -> Result<(), h2::Error> {
        // It follows a peak at once, so an overloaded peer is not burdened with new connections.
        let mut round_trip = None::<Duration>;
        loop {
            let (sent_at, mut pong) = (Instant::now(), pin!(ping_pong.ping(Ping::opaque())));
            let overdue_delay = round_trip.map_or(PING_TIMEOUT, |time| {
                PING_TIMEOUT.min(PING_MARGIN + 2 * time)
            });
            let mut check_at = sent_at + overdue_delay;
            while (timeout_at(check_at, &mut pong).await.ok().transpose()?).is_none() {
                // On a saturated link, the pong waits behind the responses.
                let (idle_since, now) = (self.get_idle_start(sent_at), Instant::now());
                let progress;
                (progress, check_at) = match now - idle_since {
                    idle if idle < overdue_delay => {
                        (Progress::Answering, idle_since + overdue_delay)
                    }
                    idle if idle < PING_TIMEOUT => (Progress::Overdue, idle_since + PING_TIMEOUT),
                    _ => (Progress::Silent, now + PING_TIMEOUT),
                };
                self.set_progress(progress);
                check_at = check_at.min(now + PING_MARGIN);
            }
            self.set_progress(Progress::Answering);
            let sample = sent_at.elapsed().min(PING_TIMEOUT);
            round_trip = Some(sample.max(round_trip.unwrap_or_default() * 7 / 8));
            let _ = timeout(IDLE_PING_INTERVAL, self.requests.notified()).await;
            let requested_at = Instant::now();
            while self.get_idle_start(requested_at).elapsed() < BUSY_PING_DELAY {
                sleep_until(self.get_idle_start(requested_at) + BUSY_PING_DELAY).await;
            }
        }
    }

    /// Returns the time of the last received byte, or `earliest` if that is later.
    fn get_idle_start(&self, earliest: Instant) -> Instant {
        (self.received_at.lock()).map_or(earliest, |instant| instant.max(earliest))
    }

    fn set_progress(&self, progress: Progress) {
        self.progress
            .send_if_modified(|current| std::mem::replace(current, progress) != progress);
    }
}
