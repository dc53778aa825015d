//! Measures how long the network takes to deliver media.
//!
//! One written byte in every so many is followed until TCP has acknowledged it. The result covers
//! queues, loss and flow control anywhere on the path, and weighs each connection by its traffic,
//! so it does not depend on the number of players per connection. See `journal/edge-link.md`.

mod window;

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

pub use window::{DELIVERY_WINDOW, DeliveryLoad};
use window::{Delivery, DeliveryWindow};

const PROBES_PER_WINDOW: u64 = 800;
const MIN_PROBE_SPACING_BYTES: u64 = 4096;
const MAX_PROBE_COUNT: usize = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An older probe is discarded, so clients that freeze, trickle or vanish contribute nothing.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The probes of one thread.
pub struct DeliveryMeter {
    probes: Vec<Probe>,
    window: DeliveryWindow,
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
    pub is_expedited: bool,
}

/// The kernel's counters of one socket.
#[derive(Clone, Copy, Default)]
pub struct SocketProgress {
    written_bytes: u64,
    pub acknowledged_bytes: u64,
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

impl DeliveryMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            probes: Vec::new(),
            window: DeliveryWindow::default(),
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
                self.window
                    .record_delivery(probe.to_delivery(progress, now));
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
        self.window.summarize_deliveries(now)
    }

    pub fn forget_connection(&mut self, connection_id: u64) {
        self.window.forget_connection(connection_id);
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
            is_expedited: self.transmission.is_expedited,
            represented_bytes: self.represented_bytes,
            delay: delay.div_duration_f64(self.transmission.media_interval),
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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn delay_ends_at_the_acknowledgement_and_omits_the_round_trip_and_frozen_clients() {
        let start = Instant::now();
        let mut meter = DeliveryMeter::new(start);
        let read_progress = |connection_id: u64, elapsed_ms: u64| {
            let is_delivered = elapsed_ms > 150 && !connection_id.is_multiple_of(5);
            Some(SocketProgress {
                written_bytes: MIN_PROBE_SPACING_BYTES,
                acknowledged_bytes: u64::from(is_delivered) * MIN_PROBE_SPACING_BYTES,
                retransmitted_bytes: 0,
                min_round_trip: Duration::from_millis(50),
            })
        };
        for connection_id in 0..100 {
            let transmission = Transmission {
                connection_id,
                byte_count: MIN_PROBE_SPACING_BYTES,
                offer_time: start,
                media_interval: Duration::from_secs(1),
                is_expedited: false,
            };
            meter.record_transmission(transmission, || read_progress(connection_id, 0));
        }
        for elapsed_ms in (0..1000).step_by(10) {
            let now = start + Duration::from_millis(elapsed_ms);
            meter.poll_probes(now, |id| read_progress(id, elapsed_ms));
        }
        let load = meter.finish_sample(start + Duration::from_secs(1)).unwrap();
        assert_eq!((load.tail_delay, load.duty_cycle), (0.1, 0.02));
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
