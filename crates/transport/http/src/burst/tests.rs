use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixDatagram;

use proptest::prelude::*;
use socket2::{Domain, SockRef, Socket, Type};

use super::*;

const SEGMENT_BYTES: u64 = 1448;
const BYTES_PER_MBIT: u64 = 125_000;

/// A connection that sends 300 kB between two updates.
struct SimulatedPath {
    sizer: BurstSizer,
    progress: SocketProgress,
    bytes_per_s: u64,
}

impl SimulatedPath {
    fn new(rate_mbit: u64) -> Self {
        let mut path = Self {
            sizer: BurstSizer::new(Instant::now()),
            progress: SocketProgress {
                max_segment_bytes: SEGMENT_BYTES,
                ..SocketProgress::default()
            },
            bytes_per_s: rate_mbit * BYTES_PER_MBIT,
        };
        path.sizer.update_size(&path.progress, path.bytes_per_s);
        path
    }

    /// Returns the new burst size.
    fn run_update(&mut self, lost_bytes: u64) -> u64 {
        self.progress.acknowledged_bytes += 300_000;
        self.progress.retransmitted_bytes += lost_bytes;
        self.sizer.update_size(&self.progress, self.bytes_per_s);
        self.sizer.max_bytes.unwrap_or(MAX_BURST_BYTES).into()
    }
}

#[test]
fn first_bursts_follow_the_rate_in_whole_segments() {
    let sizes = [0, 1, 10, 25, 200].map(|rate_mbit| SimulatedPath::new(rate_mbit).sizer.max_bytes);
    let expected = [Some(2), Some(2), Some(5), Some(12), None];
    assert_eq!(
        sizes,
        expected.map(|count| count.map(|count| count * SEGMENT_BYTES as u32))
    );
}

#[test]
fn bursts_grow_without_loss_up_to_the_longest_duration() {
    for (rate_mbit, expected_bytes) in [(5, 13 * SEGMENT_BYTES), (25, MAX_BURST_BYTES.into())] {
        let mut path = SimulatedPath::new(rate_mbit);
        // A probe for a late acknowledgement is no loss.
        let sizes = Vec::from_iter((0..10).map(|_| path.run_update(SEGMENT_BYTES)));
        assert!(sizes.is_sorted(), "sizes={sizes:?}");
        assert_eq!(sizes.last(), Some(&expected_bytes));
    }
}

#[test]
fn bursts_do_not_grow_while_nothing_tests_them() {
    let mut path = SimulatedPath::new(10);
    let initial_bytes = path.sizer.max_bytes;
    for _ in 0..10 {
        path.progress.acknowledged_bytes += 3000;
        path.sizer.update_size(&path.progress, path.bytes_per_s);
    }
    assert_eq!(path.sizer.max_bytes, initial_bytes);
}

#[test]
fn bursts_rarely_exceed_a_short_queue() {
    let queue_bytes = 12_000;
    let mut path = SimulatedPath::new(10);
    let (mut burst_bytes, mut overflow_count, mut total_bytes) = (0u64, 0, 0);
    for _ in 0..1000 {
        let excess_bytes = burst_bytes.saturating_sub(queue_bytes);
        overflow_count += u32::from(excess_bytes > 0);
        burst_bytes = path.run_update(excess_bytes * 300_000 / burst_bytes.max(1));
        total_bytes += burst_bytes;
        assert!(
            burst_bytes < queue_bytes * 3 / 2,
            "burst_bytes={burst_bytes}"
        );
    }
    assert!(overflow_count <= 30, "overflow_count={overflow_count}");
    assert!(
        total_bytes / 1000 >= queue_bytes / 3,
        "total_bytes={total_bytes}"
    );
}

#[test]
fn one_loss_halves_a_burst_that_had_no_limit() {
    let mut path = SimulatedPath::new(200);
    assert!(path.run_update(30_000) < MAX_BURST_BYTES.into());
}

#[test]
fn lasting_loss_restores_the_default_burst_of_the_kernel() {
    let mut path = SimulatedPath::new(100);
    let last_bytes = (0..4).map(|_| path.run_update(30_000)).last();
    assert_eq!(last_bytes, Some(8 * SEGMENT_BYTES));
}

#[test]
fn falling_rate_shortens_the_bursts_at_once() {
    let mut path = SimulatedPath::new(200);
    path.run_update(0);
    path.bytes_per_s = 10 * BYTES_PER_MBIT;
    assert_eq!(path.run_update(0), 5 * SEGMENT_BYTES);
}

#[test]
fn counters_beyond_32_bits_show_no_loss() {
    let mut path = SimulatedPath::new(25);
    path.progress.retransmitted_bytes = 1 << 32;
    path.progress.acknowledged_bytes = (1 << 32) - 400_000;
    assert!(path.run_update(0) < path.run_update(0));
}

/// Returns the server's end, which does not block, and the client's.
fn connect_sockets(max_segment_bytes: u32) -> (TcpStream, Socket) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    client.set_tcp_mss(max_segment_bytes).unwrap();
    client.set_recv_buffer_size(16_384).unwrap();
    client
        .connect(&listener.local_addr().unwrap().into())
        .unwrap();
    let (server, _) = listener.accept().unwrap();
    server.set_nonblocking(true).unwrap();
    server.set_nodelay(true).unwrap();
    SockRef::from(&server).set_send_buffer_size(40_000).unwrap();
    (server, client)
}

#[test]
#[allow(unsafe_code)]
fn paced_socket_gets_short_bursts() {
    let (mut socket, _client) = connect_sockets(1000);
    let bytes_per_s = 100_000u32;
    let (descriptor, pointer) = (
        std::os::fd::AsRawFd::as_raw_fd(&socket),
        (&raw const bytes_per_s).cast(),
    );
    // SAFETY: the kernel reads the 4 bytes of `bytes_per_s`.
    let status = unsafe {
        libc::setsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_MAX_PACING_RATE,
            pointer,
            4,
        )
    };
    assert_eq!(status, 0);
    let (socket, sizer) = (&mut socket, &mut BurstSizer::new(Instant::now()));
    BurstSocket { socket, sizer }
        .write_all(&[0; 10_000])
        .unwrap();
    let segment_bytes = SocketProgress::read_from(socket).unwrap().max_segment_bytes;
    assert_eq!(sizer.max_bytes, Some(3 * segment_bytes as u32));
}

#[test]
fn reader_that_stalls_gets_every_byte_in_order() {
    let (socket, mut client) = connect_sockets(1000);
    let expected = Vec::from_iter((0..1_000_000).map(|offset| (offset % 251) as u8));
    let (mut sent_bytes, mut actual, mut buffer) = (0, Vec::new(), [0; 30_000]);
    let mut short_write_count = 0;
    for max_bytes in [2900, 7001, 30_000].into_iter().cycle() {
        // The reader continues only when the socket is full, or has taken everything.
        while sent_bytes < expected.len() {
            let slices = Vec::from_iter(
                expected[sent_bytes..]
                    .chunks(4099)
                    .take(50)
                    .map(IoSlice::new),
            );
            match send_bursts(&socket, &slices, max_bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                result => sent_bytes += result.unwrap(),
            }
            short_write_count += u32::from(sent_bytes < expected.len());
        }
        if actual.len() == expected.len() {
            break;
        }
        if actual.len() < sent_bytes {
            let count = client.read(&mut buffer).unwrap();
            actual.extend_from_slice(&buffer[..count]);
        }
    }
    assert!(actual == expected);
    assert!(
        short_write_count > 10,
        "short_write_count={short_write_count}"
    );
}

proptest! {
    #![proptest_config(crate::testing::build_proptest_config())]

    /// A datagram socket shows the boundaries of the messages.
    #[test]
    fn every_message_but_the_last_has_the_burst_size(
        lengths in prop::collection::vec(prop_oneof![0..20usize, 0..3000usize], 1..8),
        max_bytes in 2400..5000usize,
    ) {
        let expected = Vec::from_iter((0..lengths.iter().sum()).map(|offset: usize| (offset % 251) as u8));
        let mut rest = expected.as_slice();
        let slices = Vec::from_iter(lengths.iter().map(|&length| IoSlice::new(rest.split_off(..length).unwrap())));
        let (sender, receiver) = UnixDatagram::pair().unwrap();
        prop_assert_eq!(send_bursts(&sender, &slices, max_bytes).unwrap(), expected.len());
        for message in expected.chunks(max_bytes) {
            let mut buffer = [0; 6000];
            let count = receiver.recv(&mut buffer).unwrap();
            prop_assert!(&buffer[..count] == message);
        }
    }
}
