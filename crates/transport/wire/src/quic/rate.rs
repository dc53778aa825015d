//! The congestion control of QUIC connections.
//!
//! Live parts are bursts on an otherwise idle connection. BBR takes the size of a burst per round trip
//! for the path's capacity, and so spreads a key frame over 250 ms on each hop. This controller
//! paces at a rate that only heavy loss lowers. The average load is that of the streams in any case.

use std::{
    any::Any,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use super::duplication::DuplicateBytes;

/// 100 Mbit/s, at which a key frame of the reference ladder takes about 50 ms.
const INITIAL_BYTES_PER_S: f64 = 12.5e6;
const MIN_BYTES_PER_S: f64 = 125e3;
/// The rate grows beyond the initial one while it is below this multiple of the throughput.
const BURST_FACTOR: f64 = 4.0;
/// A larger share of lost bytes in a round is taken for congestion.
const MAX_LOSS_RATIO: f64 = 0.15;
/// The factor by which one round changes the rate.
const RATE_STEP: f64 = 1.5;
/// A round lasts for this long and for a round trip.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
/// A round also needs this many bytes, so that random loss rarely reaches [`MAX_LOSS_RATIO`].
const MIN_ROUND_BYTES: u64 = 128 << 10;
/// The window does not grow with a longer queue, so acknowledgements then limit the rate.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(25);
const MIN_WINDOW_BYTES: u64 = 16 << 10;

pub(super) struct RateControllerFactory(pub(super) DuplicateBytes);

#[derive(Clone)]
struct RateController {
    bytes_per_s: f64,
    /// Without the queue beyond [`MAX_QUEUE_DELAY`].
    round_trip: Duration,
    round_started_at: Instant,
    /// Packets from before this instant had a higher rate, so their loss does not lower it again.
    lowered_at: Instant,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// The arrival of the latest acknowledgement, and the bytes of it that the round has counted.
    latest_acknowledgement: (Instant, u64),
    duplicate_bytes: DuplicateBytes,
}

impl ControllerFactory for RateControllerFactory {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(RateController::new(self.0.clone(), now))
    }
}

impl RateController {
    fn new(duplicate_bytes: DuplicateBytes, now: Instant) -> Self {
        Self {
            bytes_per_s: INITIAL_BYTES_PER_S,
            round_trip: Duration::ZERO,
            round_started_at: now,
            lowered_at: now,
            acknowledged_bytes: 0,
            lost_bytes: 0,
            latest_acknowledgement: (now, 0),
            duplicate_bytes,
        }
    }

    fn record_packets(&mut self, sent_at: Instant, acknowledged: u64, lost: u64, now: Instant) {
        if sent_at < self.lowered_at {
            return;
        }
        let (time, earlier_bytes) = self.latest_acknowledgement;
        self.latest_acknowledgement = (now, acknowledged + earlier_bytes * u64::from(time == now));
        self.acknowledged_bytes += acknowledged;
        self.lost_bytes += lost;
        let (duration, byte_count) = (
            now - self.round_started_at,
            self.acknowledged_bytes + self.lost_bytes,
        );
        if duration < MIN_ROUND_DURATION.max(self.round_trip) || byte_count < MIN_ROUND_BYTES {
            return;
        }
        let throughput = self.acknowledged_bytes as f64 / duration.as_secs_f64();
        if self.lost_bytes as f64 > byte_count as f64 * MAX_LOSS_RATIO {
            self.bytes_per_s = MIN_BYTES_PER_S.max(self.bytes_per_s / RATE_STEP);
            self.lowered_at = now;
        } else {
            let target = INITIAL_BYTES_PER_S.max(throughput * BURST_FACTOR);
            self.bytes_per_s = target.clamp(self.bytes_per_s, self.bytes_per_s * RATE_STEP.sqrt());
        }
        (
            self.round_started_at,
            self.acknowledged_bytes,
            self.lost_bytes,
        ) = (now, 0, 0);
    }
}

impl Controller for RateController {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.round_trip = rtt.get().min(rtt.min() + MAX_QUEUE_DELAY);
        self.record_packets(sent, bytes, 0, now);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        // Without lost bytes, the latest acknowledgement has reported a queue's ECN mark. It counts as lost.
        if lost_bytes == 0 {
            let marked_bytes =
                std::mem::take(&mut self.latest_acknowledgement.1).min(self.acknowledged_bytes);
            self.acknowledged_bytes -= marked_bytes;
            return self.record_packets(sent, 0, marked_bytes, now);
        }
        self.record_packets(sent, 0, lost_bytes, now);
        // Duplicates would add to a congestion, and a longer run of losses is an outage.
        if self.bytes_per_s >= INITIAL_BYTES_PER_S && lost_bytes <= MIN_WINDOW_BYTES {
            (self.duplicate_bytes).fetch_add(lost_bytes as usize, Ordering::Relaxed);
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    /// The library spreads one window over each round trip.
    fn window(&self) -> u64 {
        MIN_WINDOW_BYTES.max((self.bytes_per_s * self.round_trip.as_secs_f64()) as u64)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        MIN_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends `offered` bytes a second, or the controller's rate if that is less, for 30 s. The path
    /// loses `loss_ratio`, and everything above `capacity`. Returns the rates of the last 10 s.
    fn list_rates(offered: f64, capacity: f64, loss_ratio: f64) -> Vec<f64> {
        let (start, step) = (Instant::now(), Duration::from_millis(10));
        let mut controller = RateController::new(DuplicateBytes::default(), start);
        let rates = (0..3000).map(|index| {
            let sent = offered.min(controller.bytes_per_s) * step.as_secs_f64();
            let delivered = sent.min(capacity * step.as_secs_f64()) * (1.0 - loss_ratio);
            let now = start + step * index;
            controller.record_packets(now, delivered as u64, (sent - delivered) as u64, now);
            controller.bytes_per_s
        });
        Vec::from_iter(rates).split_off(2000)
    }

    #[test]
    fn random_loss_does_not_lower_the_rate() {
        let rates = list_rates(1e6, f64::MAX, 0.1);
        assert!(rates.iter().all(|rate| *rate == INITIAL_BYTES_PER_S));
    }

    #[test]
    fn only_frequent_ecn_marks_lower_the_rate() {
        for (mark_interval, is_lowered) in [(2, true), (20, false)] {
            let start = Instant::now();
            let mut controller = RateController::new(DuplicateBytes::default(), start);
            for index in 1..1000 {
                let now = start + Duration::from_millis(index);
                controller.record_packets(now, 2400, 0, now);
                if index % mark_interval == 0 {
                    controller.on_congestion_event(now, now, false, 0);
                }
            }
            assert_eq!(controller.bytes_per_s < INITIAL_BYTES_PER_S, is_lowered);
        }
    }

    #[test]
    fn rate_grows_to_a_multiple_of_the_throughput() {
        let rates = list_rates(50e6, f64::MAX, 0.0);
        assert!(rates.iter().all(|rate| (199e6..=201e6).contains(rate)));
    }

    #[test]
    fn rate_stays_near_the_capacity_of_a_full_link() {
        for capacity in [0.5e6, 5e6, 50e6] {
            let rates = list_rates(f64::MAX, capacity, 0.0);
            let range = 0.75 * capacity..1.5 * capacity;
            assert!(rates.iter().all(|rate| range.contains(rate)), "{capacity}");
        }
    }
}
