//! The TCP options of every socket between nodes. `journal/packet-loss.md` measures each.

use std::{collections::BTreeMap, io};

use parking_lot::Mutex;
use tokio::net::TcpStream;

use crate::status::NodeStatus;

/// The latest error of each option that the kernel has refused since it last accepted it.
static REFUSED_OPTIONS: Mutex<BTreeMap<OptionalSetting, String>> = Mutex::new(BTreeMap::new());

/// The data segments that a socket has sent so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    pub sent: u32,
    /// The retransmissions that the peer has not reported as duplicates.
    pub lost: u32,
}

/// An option that some kernels lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum OptionalSetting {
    Bbr,
    MinRetransmissionTimeout,
}

/// Sets the options of a connected socket between two nodes, whatever the host's defaults are.
/// [`crate::tls::NodeTls`] calls it before each handshake.
///
/// An option that the kernel lacks is no error. The node's status reports it, unless the peer is
/// on the loopback interface, which loses no packets.
pub fn configure_node_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let is_loopback = socket.peer_addr()?.ip().to_canonical().is_loopback();
        for (setting, result) in linux::set_options(&socket.into())? {
            match result {
                Ok(()) => drop(REFUSED_OPTIONS.lock().remove(&setting)),
                Err(_) if is_loopback => {}
                Err(error) => drop(REFUSED_OPTIONS.lock().insert(setting, error.to_string())),
            }
        }
    }
    Ok(())
}

/// Makes BBR forget its bandwidth estimate and probe the path as at the start. The socket keeps its
/// congestion window. It does nothing while BBR is still probing, or with another congestion control.
pub fn restart_congestion_control(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(socket);
        if socket.tcp_congestion()?.starts_with(b"bbr") && !linux::is_in_bbr_startup(&socket)? {
            // Selecting the current algorithm has no effect. Every kernel has Reno.
            socket.set_tcp_congestion(b"reno")?;
            socket.set_tcp_congestion(b"bbr")?;
        }
    }
    Ok(())
}

/// Returns the counters of `socket`. They stay 0 on other systems than Linux.
pub fn count_segments(socket: &TcpStream) -> io::Result<SegmentCounts> {
    #[cfg(target_os = "linux")]
    return linux::count_segments(&socket.into());
    #[cfg(not(target_os = "linux"))]
    Ok(SegmentCounts::default())
}

/// Adds the options that the kernel has refused to `status`.
pub(crate) fn report_refused_options(status: &mut NodeStatus) {
    for (setting, error) in REFUSED_OPTIONS.lock().iter() {
        setting.report_refusal(error, status);
    }
}

impl OptionalSetting {
    fn report_refusal(self, error: &str, status: &mut NodeStatus) {
        match self {
            Self::Bbr => status.warnings.push(format!(
                "The kernel refuses BBR congestion control: {error}. Packet loss between nodes \
                 can stall viewers. Run `modprobe tcp_bbr`, and restart the node."
            )),
            Self::MinRetransmissionTimeout => status.notes.push(format!(
                "The kernel refuses TCP_RTO_MIN_US, which needs Linux 6.15: {error}. \
                 A retransmission timeout takes at least 200 ms."
            )),
        }
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::{io, mem::offset_of, os::fd::AsRawFd};

    use socket2::SockRef;

    use super::{OptionalSetting, SegmentCounts};

    /// The kernel adds the round trip, and limits the socket's delayed acknowledgements to this.
    const MIN_RETRANSMISSION_TIMEOUT_US: libc::c_int = 20_000;

    pub(super) fn set_options(
        socket: &SockRef,
    ) -> io::Result<[(OptionalSetting, io::Result<()>); 2]> {
        // With fewer than 4 packets in flight, the first 6 timeouts do not double.
        socket.set_tcp_thin_linear_timeouts(true)?;
        Ok([
            // Reno and CUBIC shrink the window at each loss, to less than a long path needs.
            (OptionalSetting::Bbr, socket.set_tcp_congestion(b"bbr")),
            (
                OptionalSetting::MinRetransmissionTimeout,
                set_min_retransmission_timeout(socket),
            ),
        ])
    }

    pub(super) fn is_in_bbr_startup(socket: &SockRef) -> io::Result<bool> {
        // `struct tcp_bbr_info`, whose gains are in units of 1/256, and 0 until the first acknowledgement.
        let [_, _, _, pacing_gain, _] = read_option(socket, libc::TCP_CC_INFO)?;
        Ok(pacing_gain == 0 || pacing_gain > 2 * 256)
    }

    pub(super) fn count_segments(socket: &SockRef) -> io::Result<SegmentCounts> {
        let info: [u32; size_of::<libc::tcp_info>() / 4] = read_option(socket, libc::TCP_INFO)?;
        let retransmitted = info[offset_of!(libc::tcp_info, tcpi_total_retrans) / 4];
        Ok(SegmentCounts {
            sent: info[offset_of!(libc::tcp_info, tcpi_data_segs_out) / 4],
            lost: retransmitted
                .saturating_sub(info[offset_of!(libc::tcp_info, tcpi_dsack_dups) / 4]),
        })
    }

    /// Returns the words of the TCP option `name`. Those that an older kernel lacks are 0.
    #[allow(unsafe_code)]
    fn read_option<const COUNT: usize>(
        socket: &SockRef,
        name: libc::c_int,
    ) -> io::Result<[u32; COUNT]> {
        let mut words = [0u32; COUNT];
        let mut length = size_of_val(&words) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes to `words`, for which any bytes are valid.
        let result = unsafe {
            libc::getsockopt(
                socket.as_raw_fd(),
                libc::IPPROTO_TCP,
                name,
                words.as_mut_ptr().cast(),
                &raw mut length,
            )
        };
        (result == 0)
            .then_some(words)
            .ok_or_else(io::Error::last_os_error)
    }

    #[allow(unsafe_code)]
    fn set_min_retransmission_timeout(socket: &SockRef) -> io::Result<()> {
        const TCP_RTO_MIN_US: libc::c_int = 45;
        // SAFETY: the pointer and the length describe one `c_int`, which outlives the call.
        let result = unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::IPPROTO_TCP,
                TCP_RTO_MIN_US,
                std::ptr::from_ref(&MIN_RETRANSMISSION_TIMEOUT_US).cast(),
                size_of::<libc::c_int>() as _,
            )
        };
        (result == 0)
            .then_some(())
            .ok_or_else(io::Error::last_os_error)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockRef;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn socket_that_starts_with_reno_gets_bbr_where_the_kernel_has_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let stream = TcpStream::connect(address).await.unwrap();
        let socket = SockRef::from(&stream);
        let has_bbr = socket.set_tcp_congestion(b"bbr").is_ok();
        socket.set_tcp_congestion(b"reno").unwrap();
        configure_node_socket(&stream).unwrap();
        assert_eq!(
            socket.tcp_congestion().unwrap().starts_with(b"bbr"),
            has_bbr
        );
        if has_bbr {
            assert!(linux::is_in_bbr_startup(&socket).unwrap());
        }
        assert!(socket.tcp_thin_linear_timeouts().unwrap());
        assert!(socket.tcp_nodelay().unwrap());
    }

    #[test]
    fn refused_bbr_is_a_warning_and_a_refused_timeout_is_a_note() {
        let mut status = NodeStatus::default();
        OptionalSetting::MinRetransmissionTimeout.report_refusal("ENOPROTOOPT", &mut status);
        assert!(status.warnings.is_empty());
        assert!(status.notes.concat().contains("Linux 6.15: ENOPROTOOPT"));
        OptionalSetting::Bbr.report_refusal("ENOENT", &mut status);
        assert!(status.warnings.concat().contains("modprobe tcp_bbr"));
    }
}
