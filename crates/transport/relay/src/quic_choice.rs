//! Decides whether the live parts from one upstream use QUIC.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

/// The pause after the first failure of QUIC. Each further failure multiplies it by [`BACKOFF_FACTOR`].
pub(crate) const MIN_QUIC_DELAY: Duration = Duration::from_millis(100);
/// A firewall may never admit QUIC, or never at the rate of the stream.
pub(crate) const MAX_QUIC_DELAY: Duration = Duration::from_secs(300);
pub(crate) const BACKOFF_FACTOR: u32 = 8;

/// For this long after a failure of QUIC, late parts may be left over from it.
const CATCH_UP_DURATION: Duration = Duration::from_secs(2);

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

    /// Ends the pause if live parts are late on TCP too, so QUIC was not the cause.
    pub(crate) fn record_late_media(&self) {
        if !self.is_selected() {
            (self.pause.lock()).take_if(|(start, _)| start.elapsed() >= CATCH_UP_DURATION);
        }
    }

    /// Selects TCP until the next report of loss.
    pub(crate) fn reset_selection(&self) {
        self.is_selected.send_replace(false);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pause_grows_only_while_tcp_is_on_time() {
        for (is_tcp_late, expected_max_pause_s) in [(false, 52), (true, 2)] {
            let (choice, mut max_pause_s) = (QuicChoice::default(), 0);
            choice.record_packet_loss();
            for _ in 0..3 {
                choice.record_quic_failure();
                let start = Instant::now();
                while !choice.record_packet_loss() {
                    sleep(Duration::from_secs(1)).await;
                    if is_tcp_late {
                        choice.record_late_media();
                    }
                }
                max_pause_s = max_pause_s.max(start.elapsed().as_secs());
            }
            assert_eq!(max_pause_s, expected_max_pause_s);
        }
    }
}
