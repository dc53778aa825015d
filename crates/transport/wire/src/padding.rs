//! Turns the retransmission timeouts of a connection into fast retransmissions.
//!
//! TCP notices a lost packet quickly only if a later one arrives. A connection is idle between parts,
//! so the loss of a last packet, or of its acknowledgement, costs a timeout: 200 ms before Linux 6.15.
//! Both ends therefore follow their last write or read with a few empty frames.
//! `journal/packet-loss.md` has the measurements.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

/// An HTTP/2 frame without a payload, of a type that a receiver must ignore (RFC 9113, section 4.1).
const PADDING_FRAME: [u8; 9] = [0, 0, 0, 0xfa, 0, 0, 0, 0, 0];
/// The length and the type of a PING frame.
const PING_PREFIX: [u8; 4] = [0, 0, 8, 6];
const PING_BYTES: usize = 17;
/// From the last write or read.
const PADDING_DELAYS_MS: [u64; 4] = [10, 20, 40, 80];

/// The transport of an HTTP/2 connection, which must flush whenever it has written all of its frames.
pub(crate) struct PaddedTransport<T> {
    transport: T,
    /// Set by the first fetch or feed. The many connections that only carry probes are not padded.
    is_enabled: Arc<AtomicBool>,
    active_at: Instant,
    /// The frames since `active_at`.
    padding_count: usize,
    unwritten_padding: &'static [u8],
    timer: Pin<Box<Sleep>>,
}

/// Whether `bytes`, the result of one read, are only padding and pings.
pub fn is_keepalive(mut bytes: &[u8]) -> bool {
    loop {
        bytes = match bytes.strip_prefix(&PADDING_FRAME) {
            Some(rest) => rest,
            None if bytes.starts_with(&PING_PREFIX) && bytes.len() >= PING_BYTES => {
                &bytes[PING_BYTES..]
            }
            None => return bytes.is_empty(),
        };
    }
}

/// Whether `bytes`, the result of one read, are only the other end's padding.
fn is_padding(bytes: &[u8]) -> bool {
    (bytes.chunks(PADDING_FRAME.len())).all(|frame| frame == PADDING_FRAME)
}

impl<T> PaddedTransport<T> {
    pub(crate) fn new(transport: T, is_enabled: Arc<AtomicBool>) -> Self {
        Self {
            transport,
            is_enabled,
            active_at: Instant::now(),
            padding_count: PADDING_DELAYS_MS.len(),
            unwritten_padding: &[],
            timer: Box::pin(sleep(Duration::ZERO)),
        }
    }

    fn record_activity(&mut self) {
        if self.is_enabled.load(Ordering::Relaxed) {
            (self.active_at, self.padding_count) = (Instant::now(), 0);
        }
    }

    /// Is ready when the next frame is due.
    fn poll_padding_time(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(&delay_ms) = PADDING_DELAYS_MS.get(self.padding_count) else {
            return Poll::Pending;
        };
        let deadline = self.active_at + Duration::from_millis(delay_ms);
        if self.timer.deadline() != deadline {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for PaddedTransport<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.transport).poll_read(context, buffer))?;
        // The two ends would otherwise answer each other's padding for ever. A frame that arrives in
        // pieces is answered, but the answer is not.
        if !is_padding(&buffer.filled()[start..]) {
            self.record_activity();
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for PaddedTransport<T> {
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
        ready!(self.poll_write_padding(context))?;
        self.record_activity();
        Pin::new(&mut self.transport).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    /// A flush is between two frames.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_write_padding(context))?;
            ready!(Pin::new(&mut self.transport).poll_flush(context))?;
            if self.poll_padding_time(context).is_pending() {
                return Poll::Ready(Ok(()));
            }
            self.padding_count += 1;
            self.unwritten_padding = &PADDING_FRAME;
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.padding_count = PADDING_DELAYS_MS.len();
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}

impl<T: AsyncWrite + Unpin> PaddedTransport<T> {
    fn poll_write_padding(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unwritten_padding.is_empty() {
            let transport = Pin::new(&mut self.transport);
            match ready!(transport.poll_write(context, self.unwritten_padding))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.unwritten_padding = &self.unwritten_padding[count..],
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, duplex},
        time::timeout,
    };

    use super::*;

    /// Flushes whenever it is woken, as HTTP/2 does, for one second.
    async fn drive_transport(transport: &mut (impl AsyncWrite + Unpin)) {
        let flushes = std::future::poll_fn(|context| {
            let _ = Pin::new(&mut *transport).poll_flush(context);
            Poll::<()>::Pending
        });
        let _ = timeout(Duration::from_secs(1), flushes).await;
    }

    #[tokio::test(start_paused = true)]
    async fn write_or_read_is_followed_by_four_frames_unless_it_was_padding() {
        for (is_enabled, written, read, expected_count) in [
            (true, &b"frame"[..], &b""[..], 4),
            (true, b"", b"frame", 4),
            (true, b"", &PADDING_FRAME, 0),
            (false, b"frame", b"frame", 0),
        ] {
            // The small buffer splits the frames.
            let (near_end, mut far_end) = duplex(16);
            let mut transport = PaddedTransport::new(near_end, Arc::new(is_enabled.into()));
            far_end.write_all(read).await.unwrap();
            transport.read_exact(&mut read.to_vec()).await.unwrap();
            transport.write_all(written).await.unwrap();
            let mut received = Vec::new();
            let drive = async move { drive_transport(&mut transport).await };
            let (result, ()) = tokio::join!(far_end.read_to_end(&mut received), drive);
            result.unwrap();
            assert_eq!(
                received,
                [written, &PADDING_FRAME.repeat(expected_count)].concat()
            );
        }
    }
}
