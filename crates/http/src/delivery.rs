//! Measures how long the network takes to deliver media.
//!
//! One written byte in every so many is followed until TCP has acknowledged it. The result covers
//! queues, loss and flow control anywhere on the path, and weighs each connection by its traffic,
//! so it does not depend on the number of players per connection. See `journal/edge-link.md`.

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

/// Long enough to include a key frame.
pub const DELIVERY_WINDOW: Duration = Duration::from_secs(2);
const PROBES_PER_WINDOW: u64 = 800;
const MIN_PROBE_SPACING_BYTES: u64 = 4096;
const MAX_PROBE_COUNT: usize = 1024;
/// A window with fewer acknowledged probes has no result.
const MIN_DELIVERY_COUNT: f64 = 20.0;
/// A connection counts at most this many times as much as the median one.
const MAX_CONNECTION_WEIGHT: f64 = 3.0;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An older probe is discarded, so clients that freeze, trickle or vanish contribute nothing.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A player has stalled by then, in media intervals.
const MAX_DELAY: f64 = 3.0;
/// Longer delays count as this quantile, because a minority of slow clients is normal. It rises by
/// the fraction of retransmitted bytes: a shared queue that overflows delays few clients, but long.
const CAP_QUANTILE: f64 = 0.8;

/// The resolution of the delivery rate: well below the length of a burst on a loaded link.
const RATE_BIN_COUNT: usize = 50;

/// How the network delivered a thread's media over the last [`DELIVERY_WINDOW`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeliveryLoad {
    /// The mean delay of a byte beyond the shortest round trip, in media intervals.
    pub delay: f64,
    /// The same at the 95th percentile.
    pub tail_delay: f64,
    /// The mean delivery rate over the rate within bursts. The link is at most this busy.
    pub duty_cycle: f64,
}

/// The probes of one thread.
pub struct DeliveryMeter {
    probes: Vec<Probe>,
    /// The probes that were acknowledged in the last [`DELIVERY_WINDOW`].
    deliveries: VecDeque<Delivery>,
    /// The values of `written_bytes` at the samples of the last [`DELIVERY_WINDOW`].
    totals: VecDeque<(Instant, u64)>,
    written_bytes: u64,
    next_probe_offset: u64,
    poll_time: Instant,
}

/// Consecutive bytes that a socket has accepted.
#[derive(Clone, Copy)]
pub struct Transmission {
    pub connection_id: u64,
    pub byte_count: u64,
    /// When the bytes were first offered to the socket.
    pub offer_time: Instant,
    /// The unit of the delay.
    pub media_interval: Duration,
}

/// The kernel's counters of one socket.
#[derive(Clone, Copy, Default)]
pub struct SocketProgress {
    written_bytes: u64,
    acknowledged_bytes: u64,
    retransmitted_bytes: u64,
    min_round_trip: Duration,
}

struct Probe {
    transmission: Transmission,
    /// The position of the byte in the connection's output.
    offset: u64,
    /// When the byte was last seen unacknowledged. A late poll therefore adds no delay.
    pending_time: Instant,
    initial_progress: SocketProgress,
    represented_bytes: u64,
}

struct Delivery {
    connection_id: u64,
    time: Instant,
    /// In media intervals.
    delay: f64,
    retransmitted_fraction: f64,
    represented_bytes: u64,
}

impl DeliveryMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            probes: Vec::new(),
            deliveries: VecDeque::new(),
            totals: VecDeque::new(),
            written_bytes: 0,
            next_probe_offset: 0,
            poll_time: now,
        }
    }

    /// Call it right after the write. `read_progress` is called only if a byte is sampled.
    #[inline]
    pub fn record_transmission(
        &mut self,
        transmission: Transmission,
        read_progress: impl FnOnce() -> Option<SocketProgress>,
    ) {
        self.written_bytes += transmission.byte_count;
        if self.next_probe_offset < self.written_bytes {
            self.start_probes(transmission, read_progress());
        }
    }

    /// When [`Self::poll_probes`] has work next.
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.probes.is_empty()).then(|| self.poll_time + POLL_INTERVAL)
    }

    /// `read_progress` takes a connection's identifier, and returns `None` if it has closed.
    pub fn poll_probes(
        &mut self,
        now: Instant,
        read_progress: impl Fn(u64) -> Option<SocketProgress>,
    ) {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.poll_time = now;
        self.probes.retain_mut(|probe| {
            let Some(progress) = read_progress(probe.transmission.connection_id) else {
                return false;
            };
            if progress.acknowledged_bytes > probe.offset {
                self.deliveries.push_back(probe.to_delivery(progress, now));
                return false;
            }
            probe.pending_time = now;
            now < probe.transmission.offer_time + PROBE_TIMEOUT
        });
    }

    pub fn finish_sample(&mut self, now: Instant) -> Option<DeliveryLoad> {
        self.totals
            .retain(|&(time, _)| now < time + DELIVERY_WINDOW);
        self.totals.push_back((now, self.written_bytes));
        self.deliveries
            .retain(|delivery| now < delivery.time + DELIVERY_WINDOW);
        summarize_deliveries(self.weigh_deliveries(), now)
    }

    /// Limits the total weight of each connection, so that one heavy client is a minority too.
    fn weigh_deliveries(&self) -> Vec<(&Delivery, f64)> {
        let mut deliveries: Vec<_> = self.deliveries.iter().collect();
        deliveries.sort_unstable_by_key(|delivery| delivery.connection_id);
        let mut connections: Vec<_> = deliveries
            .chunk_by(|left, right| left.connection_id == right.connection_id)
            .collect();
        connections.sort_unstable_by_key(|connection| connection.len());
        let median_count = connections
            .get(connections.len() / 2)
            .map_or(0, |connection| connection.len());
        let weighted = connections.iter().flat_map(|connection| {
            let weight =
                (MAX_CONNECTION_WEIGHT * median_count as f64 / connection.len() as f64).min(1.0);
            connection.iter().map(move |&delivery| (delivery, weight))
        });
        weighted.collect()
    }

    fn start_probes(&mut self, transmission: Transmission, progress: Option<SocketProgress>) {
        let window_bytes = self.written_bytes - self.totals.front().map_or(0, |&(_, total)| total);
        let spacing_bytes = (window_bytes / PROBES_PER_WINDOW).max(MIN_PROBE_SPACING_BYTES);
        while self.next_probe_offset < self.written_bytes {
            let trailing_bytes = self.written_bytes - self.next_probe_offset;
            self.next_probe_offset += spacing_bytes;
            if let Some(initial_progress) = progress
                && self.probes.len() < MAX_PROBE_COUNT
            {
                self.probes.push(Probe {
                    transmission,
                    offset: initial_progress
                        .written_bytes
                        .saturating_sub(trailing_bytes),
                    pending_time: transmission.offer_time,
                    initial_progress,
                    represented_bytes: spacing_bytes,
                });
            }
        }
    }
}

impl Probe {
    fn to_delivery(&self, progress: SocketProgress, now: Instant) -> Delivery {
        let initial = self.initial_progress;
        let delay = (self.pending_time - self.transmission.offer_time)
            .saturating_sub(progress.min_round_trip);
        let acknowledged_bytes = (progress.acknowledged_bytes - initial.acknowledged_bytes).max(1);
        let retransmitted_bytes = progress.retransmitted_bytes - initial.retransmitted_bytes;
        Delivery {
            connection_id: self.transmission.connection_id,
            time: now,
            represented_bytes: self.represented_bytes,
            delay: delay
                .div_duration_f64(self.transmission.media_interval)
                .min(MAX_DELAY),
            retransmitted_fraction: (retransmitted_bytes as f64 / acknowledged_bytes as f64)
                .min(1.0),
        }
    }
}

impl SocketProgress {
    /// Returns `None` before Linux 4.19.
    #[allow(unsafe_code)]
    pub fn read_from(socket: &impl AsFd) -> Option<Self> {
        let descriptor = socket.as_fd().as_raw_fd();
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        let mut queued_bytes: libc::c_uint = 0;
        // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of
        // it. TIOCOUTQ writes one `int`.
        let (statuses, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, pointer) = (libc::IPPROTO_TCP, (&raw mut info).cast());
            let statuses = [
                libc::getsockopt(descriptor, level, libc::TCP_INFO, pointer, &raw mut length),
                libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut queued_bytes),
            ];
            (statuses, info)
        };
        let is_complete =
            length as usize > std::mem::offset_of!(libc::tcp_info, tcpi_bytes_retrans);
        (statuses == [0, 0] && is_complete).then(|| Self {
            written_bytes: info.tcpi_bytes_acked + u64::from(queued_bytes),
            acknowledged_bytes: info.tcpi_bytes_acked,
            retransmitted_bytes: info.tcpi_bytes_retrans,
            min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        })
    }
}

fn summarize_deliveries(
    mut deliveries: Vec<(&Delivery, f64)>,
    now: Instant,
) -> Option<DeliveryLoad> {
    deliveries.sort_unstable_by(|(left, _), (right, _)| left.delay.total_cmp(&right.delay));
    let total_weight: f64 = deliveries.iter().map(|(_, weight)| weight).sum();
    if total_weight < MIN_DELIVERY_COUNT {
        return None;
    }
    let compute_mean = |get_value: &dyn Fn(&Delivery) -> f64| {
        deliveries
            .iter()
            .map(|(delivery, weight)| weight * get_value(delivery))
            .sum::<f64>()
            / total_weight
    };
    let find_delay_quantile = |quantile: f64| {
        let mut remaining_weight = quantile * total_weight;
        let found = deliveries.iter().find(|(_, weight)| {
            remaining_weight -= weight;
            remaining_weight <= 0.0
        });
        found.map_or(MAX_DELAY, |(delivery, _)| delivery.delay)
    };
    let cap = find_delay_quantile(
        CAP_QUANTILE + compute_mean(&|delivery| delivery.retransmitted_fraction),
    );
    let mut bin_bytes = [0.0; RATE_BIN_COUNT];
    for (delivery, weight) in &deliveries {
        let age = (now - delivery.time).div_duration_f64(DELIVERY_WINDOW);
        bin_bytes[(age * RATE_BIN_COUNT as f64) as usize] +=
            weight * delivery.represented_bytes as f64;
    }
    let square_sum: f64 = bin_bytes.iter().map(|bytes| bytes * bytes).sum();
    Some(DeliveryLoad {
        delay: compute_mean(&|delivery| delivery.delay.min(cap)),
        tail_delay: find_delay_quantile(0.95),
        duty_cycle: bin_bytes.iter().sum::<f64>().powi(2) / square_sum / RATE_BIN_COUNT as f64,
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    const WRITE_BYTES: u64 = MIN_PROBE_SPACING_BYTES;
    const ROUND_TRIP_MS: u64 = 50;

    /// Returns the load, with a media interval of 1 s, after equal writes to 100 connections. Every fifth is
    /// acknowledged after `slow_ms`, and the others after `fast_ms`, plus the round trip.
    fn measure_load(fast_ms: u64, slow_ms: u64, slow_retransmitted_bytes: u64) -> DeliveryLoad {
        let start = Instant::now();
        let mut meter = DeliveryMeter::new(start);
        let read_progress = |connection_id: u64, elapsed_ms: u64| {
            let (delay_ms, retransmitted_bytes) = match connection_id % 5 {
                0 => (slow_ms, slow_retransmitted_bytes),
                _ => (fast_ms, 0),
            };
            let is_delivered = u64::from(elapsed_ms > delay_ms + ROUND_TRIP_MS);
            Some(SocketProgress {
                written_bytes: WRITE_BYTES,
                acknowledged_bytes: is_delivered * WRITE_BYTES,
                retransmitted_bytes: is_delivered * retransmitted_bytes,
                min_round_trip: Duration::from_millis(ROUND_TRIP_MS),
            })
        };
        for connection_id in 0..100 {
            let transmission = Transmission {
                connection_id,
                byte_count: WRITE_BYTES,
                offer_time: start,
                media_interval: Duration::from_secs(1),
            };
            meter.record_transmission(transmission, || read_progress(connection_id, 0));
        }
        for elapsed_ms in (0..1000).step_by(10) {
            let now = start + Duration::from_millis(elapsed_ms);
            meter.poll_probes(now, |id| read_progress(id, elapsed_ms));
        }
        meter.finish_sample(start + Duration::from_secs(1)).unwrap()
    }

    #[test]
    fn slow_minority_hardly_raises_the_duty_cycle() {
        assert_eq!(measure_load(0, 0, 0).duty_cycle, 0.02);
        assert!((0.02..0.03).contains(&measure_load(0, 500, 0).duty_cycle));
    }

    #[test]
    fn slow_minority_counts_only_if_it_loses_packets() {
        let measure_delay = |fast_ms, slow_ms, retransmitted_bytes| {
            (1e3 * measure_load(fast_ms, slow_ms, retransmitted_bytes).delay).round() / 1e3
        };
        assert_eq!(measure_delay(100, 100, 0), 0.1);
        assert_eq!(measure_delay(0, 60_000, 0), 0.0);
        assert_eq!(measure_delay(0, 500, 0), 0.0);
        assert_eq!(measure_delay(0, 500, WRITE_BYTES), 0.1);
    }

    #[test]
    fn one_slow_client_with_most_of_the_traffic_is_a_minority() {
        let now = Instant::now();
        let mut meter = DeliveryMeter::new(now);
        let connection_ids = (1..=80).chain([0; 720]);
        meter
            .deliveries
            .extend(connection_ids.map(|connection_id| Delivery {
                connection_id,
                time: now,
                delay: if connection_id == 0 { MAX_DELAY } else { 0.0 },
                retransmitted_fraction: 0.0,
                represented_bytes: WRITE_BYTES,
            }));
        assert_eq!(meter.finish_sample(now).unwrap().delay, 0.0);
    }

    #[test]
    fn socket_reports_the_bytes_that_its_peer_has_not_taken() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let written_bytes: usize = std::iter::from_fn(|| socket.write(&[0; 65_536]).ok()).sum();
        let progress = SocketProgress::read_from(&socket).unwrap();
        assert!(progress.acknowledged_bytes < progress.written_bytes);
        assert!(progress.written_bytes <= written_bytes as u64);
    }
}
