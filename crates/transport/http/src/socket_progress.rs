//! How much of a socket's output its peer has acknowledged.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The kernel measures [`SocketProgress::input_idle_time`] in ticks of up to 10 ms, and repairs a tick counter
/// that has fallen 5 ticks behind.
pub const MAX_CLOCK_LAG: Duration = Duration::from_millis(60);
/// The value of `tcpi_state` after a reset.
const TCP_CLOSE: u8 = 7;

/// The kernel's counters of one socket.
#[derive(Clone, Copy, Default)]
pub struct SocketProgress {
    /// Only [`SocketProgress::read_with_queue`] sets it.
    pub written_bytes: u64,
    pub acknowledged_bytes: u64,
    pub retransmitted_bytes: u64,
    pub min_round_trip: Duration,
    /// The mean deviation of the round trip.
    pub jitter: Duration,
    pub max_segment_bytes: u64,
    /// In bytes per second.
    pub pacing_rate: u64,
    /// The last sample, in bytes per second.
    pub delivery_rate: u64,
    /// The total time for which the peer's receive window has held back output.
    pub window_limited_time: Duration,
    /// The total time for which the socket has had unacknowledged output.
    pub transfer_time: Duration,
    /// The time since the last bytes of input arrived.
    pub input_idle_time: Duration,
}

impl SocketProgress {
    /// Returns `None` after a reset, and before Linux 4.19.
    #[allow(unsafe_code)]
    pub fn read_from(socket: &impl AsFd) -> Option<Self> {
        let descriptor = socket.as_fd().as_raw_fd();
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, pointer) = (libc::IPPROTO_TCP, (&raw mut info).cast());
            let status =
                libc::getsockopt(descriptor, level, libc::TCP_INFO, pointer, &raw mut length);
            (status, info)
        };
        let is_complete =
            length as usize > std::mem::offset_of!(libc::tcp_info, tcpi_bytes_retrans);
        (status == 0 && is_complete && info.tcpi_state != TCP_CLOSE).then(|| Self {
            written_bytes: 0,
            acknowledged_bytes: info.tcpi_bytes_acked,
            retransmitted_bytes: info.tcpi_bytes_retrans,
            min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            jitter: Duration::from_micros(info.tcpi_rttvar.into()),
            window_limited_time: Duration::from_micros(info.tcpi_rwnd_limited),
            transfer_time: Duration::from_micros(info.tcpi_busy_time),
            input_idle_time: Duration::from_millis(info.tcpi_last_data_recv.into()),
            max_segment_bytes: info.tcpi_snd_mss.into(),
            pacing_rate: info.tcpi_pacing_rate,
            delivery_rate: info.tcpi_delivery_rate,
        })
    }

    /// Like [`Self::read_from`], with a second system call for the length of the send queue.
    #[allow(unsafe_code)]
    pub fn read_with_queue(socket: &impl AsFd) -> Option<Self> {
        let progress = Self::read_from(socket)?;
        let (descriptor, mut queued_bytes) = (socket.as_fd().as_raw_fd(), 0 as libc::c_uint);
        // SAFETY: TIOCOUTQ writes one `int`.
        let status = unsafe { libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut queued_bytes) };
        (status == 0).then(|| Self {
            written_bytes: progress.acknowledged_bytes + u64::from(queued_bytes),
            ..progress
        })
    }
}

/// Returns the bytes per second that the path of `socket` carries. The pacing rate alone is up to 2.9 times
/// that, for as long as BBR has not filled the path.
#[allow(unsafe_code)]
pub fn read_path_rate(socket: &impl AsFd, progress: &SocketProgress) -> u64 {
    // `struct tcp_bbr_info` begins with the low and the high half of BBR's estimate.
    let mut info = [0u32; 5];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (descriptor, pointer) = (socket.as_fd().as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes at `pointer`, which are those of `info`.
    let status = unsafe {
        libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_CC_INFO,
            pointer,
            &raw mut length,
        )
    };
    // The structures of the other congestion controls are shorter.
    let rate = match status == 0 && length as usize == size_of_val(&info) {
        true => u64::from(info[1]) << 32 | u64::from(info[0]),
        false => progress.delivery_rate,
    };
    rate.min(progress.pacing_rate)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    use super::*;

    #[test]
    fn socket_reports_the_bytes_that_its_peer_has_not_taken() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let written_bytes: usize = std::iter::from_fn(|| socket.write(&[0; 65_536]).ok()).sum();
        let progress = SocketProgress::read_with_queue(&socket).unwrap();
        assert!(progress.acknowledged_bytes < progress.written_bytes);
        assert!(progress.written_bytes <= written_bytes as u64);
    }

    #[test]
    fn idle_time_of_the_input_counts_from_its_last_bytes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        let delay = 3 * MAX_CLOCK_LAG;
        for _ in 0..2 {
            let start_time = Instant::now();
            client.write_all(b"a").unwrap();
            socket.read_exact(&mut [0]).unwrap();
            std::thread::sleep(delay);
            let idle_time = SocketProgress::read_from(&socket).unwrap().input_idle_time;
            assert!(idle_time <= start_time.elapsed() + MAX_CLOCK_LAG);
            assert!(idle_time >= delay - MAX_CLOCK_LAG);
        }
    }
}
