//! Decides whether the live parts from one upstream use QUIC.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

/// The pause after the first failure of QUIC. Each further failure multiplies it by [`BACKOFF_FACTOR`].
pub(crate) const MIN_QUIC_DELAY: Duration = Duration::from_millis(100);
/// A firewall may never admit QUIC, or never at the rate of the stream.
pub(crate) const MAX_QUIC_DELAY: Duration = Duration::from_secs(300);
pub(crate) const BACKOFF_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct QuicChoice {
    is_selected: watch::Sender<bool>,
    /// The start and the length of the newest pause.
    pause: Mutex<Option<(Instant, Duration)>>,
}

impl QuicChoice {
    pub(crate) fn is_selected(&self) -> bool {
        *self.is_selected.borrow()
    }

    pub(crate) async fn wait_for_selection(&self, is_selected: bool) {
        let mut selections = self.is_selected.subscribe();
        let _ = selections.wait_for(|value| *value == is_selected).await;
    }

    /// Selects QUIC unless it has recently failed. Returns whether that is a change.
    pub(crate) fn record_packet_loss(&self) -> bool {
        let is_paused = (*self.pause.lock()).is_some_and(|(start, delay)| start.elapsed() < delay);
        !is_paused && !self.is_selected.send_replace(true)
    }

    /// Selects TCP until the first report of loss after a pause.
    pub(crate) fn record_quic_failure(&self) {
        if self.is_selected.send_replace(false) {
            let mut pause = self.pause.lock();
            let previous = pause.filter(|(start, delay)| start.elapsed() < *delay + MAX_QUIC_DELAY);
            let delay = previous.map_or(MIN_QUIC_DELAY, |(_, delay)| delay) * BACKOFF_FACTOR;
            *pause = Some((Instant::now(), delay.min(MAX_QUIC_DELAY)));
        }
    }

    /// Selects TCP until the next report of loss.
    pub(crate) fn reset_selection(&self) {
        self.is_selected.send_replace(false);
    }
}
