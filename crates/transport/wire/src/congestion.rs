//! Detects packet loss on a TCP connection, and repairs a bandwidth estimate that it has made far too low.
//!
//! On a connection that is mostly idle, BBR can take the retransmission of a small packet for the
//! path's capacity. It then needs up to 20 s to return to the stream's bitrate. So a socket that is
//! full measures its path again. `journal/packet-loss.md` has the measurements.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use livetier_node::{SegmentCounts, count_segments, restart_congestion_control};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};
use tokio_rustls::server::TlsStream;

/// Longer than a measurement takes at a round trip of 160 ms.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(2);
/// A path is lossy once it has lost this many of [`LOSS_WINDOW_SEGMENTS`].
const MIN_LOST_SEGMENTS: u32 = 5;
const LOSS_WINDOW_SEGMENTS: u32 = 1000;
const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The server's end of a connection.
pub(crate) struct RestartingTransport {
    stream: TlsStream<TcpStream>,
    started_at: Instant,
    is_lossy: Arc<AtomicBool>,
    /// The counters at the start of the current window.
    window_start: SegmentCounts,
    checked_at: Instant,
}

impl RestartingTransport {
    /// Sets `is_lossy` while the current or the previous window has lost packets.
    pub(crate) fn new(stream: TlsStream<TcpStream>, is_lossy: Arc<AtomicBool>) -> Self {
        Self {
            stream,
            started_at: Instant::now(),
            is_lossy,
            window_start: SegmentCounts::default(),
            checked_at: Instant::now(),
        }
    }

    fn check_loss(&mut self) -> io::Result<()> {
        if self.checked_at.elapsed() < LOSS_CHECK_INTERVAL {
            return Ok(());
        }
        self.checked_at = Instant::now();
        let counts = count_segments(self.stream.get_ref().0)?;
        let sent_count = counts.sent.wrapping_sub(self.window_start.sent);
        let lost_count = counts.lost.saturating_sub(self.window_start.lost);
        let is_lossy = lost_count >= MIN_LOST_SEGMENTS * (sent_count / LOSS_WINDOW_SEGMENTS).max(1);
        self.is_lossy.fetch_or(is_lossy, Ordering::Relaxed);
        if sent_count >= LOSS_WINDOW_SEGMENTS {
            self.is_lossy.store(is_lossy, Ordering::Relaxed);
            self.window_start = counts;
        }
        Ok(())
    }

    fn inspect_write<T>(&mut self, result: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if result.is_pending() && self.started_at.elapsed() >= MIN_RESTART_INTERVAL {
            self.started_at = Instant::now();
            restart_congestion_control(self.stream.get_ref().0)?;
        }
        result
    }
}

impl AsyncRead for RestartingTransport {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for RestartingTransport {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_loss()?;
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.inspect_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        self.inspect_write(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
