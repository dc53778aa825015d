//! Gives a caller's live parts precedence over its rewinds.
//!
//! The two use separate connections, which TCP gives equal shares of a full link. So the connection
//! for rewinds does not write while the socket for live parts is full.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

use crate::Priority;

/// A write waits at most this long, so refusals and pings pass. A socket for live parts that has accepted
/// nothing for this long is stalled, and leaves the link to rewinds.
const MAX_PAUSE: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The time of the last progress of a caller's socket for live parts, while that is full.
pub(crate) type LiveBacklog = Arc<Mutex<Option<Instant>>>;

/// The state of one connection.
pub(crate) struct WriteGate {
    /// Set by the connection's first live or rewind fetch.
    pub(crate) priority: Arc<OnceLock<Priority>>,
    backlog: LiveBacklog,
    /// The end of the present pause at the latest, and the timer of its next check.
    pause: Option<(Instant, Pin<Box<Sleep>>)>,
}

/// A transport whose writes wait for `gate`.
pub(crate) struct GatedTransport<T> {
    pub(crate) transport: T,
    pub(crate) gate: WriteGate,
}

impl WriteGate {
    pub(crate) fn new(backlog: LiveBacklog) -> Self {
        Self {
            priority: Arc::default(),
            backlog,
            pause: None,
        }
    }

    pub(crate) fn record_write(&self, is_blocked: bool) {
        if self.priority.get() == Some(&Priority::Live) {
            let mut progress_at = self.backlog.lock();
            *progress_at = is_blocked.then(|| progress_at.unwrap_or_else(Instant::now));
        }
    }

    pub(crate) fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.priority.get() == Some(&Priority::Rewind)
            && self
                .backlog
                .lock()
                .is_some_and(|progress_at| progress_at.elapsed() < MAX_PAUSE)
        {
            let now = Instant::now();
            let (deadline, timer) = self
                .pause
                .get_or_insert_with(|| (now + MAX_PAUSE, Box::pin(sleep(POLL_INTERVAL))));
            if now >= *deadline {
                break;
            }
            ready!(timer.as_mut().poll(context));
            timer.as_mut().reset(now + POLL_INTERVAL);
        }
        self.pause = None;
        Poll::Ready(())
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for GatedTransport<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for GatedTransport<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.gate.poll_ready(context));
        let result = Pin::new(&mut self.transport).poll_write(context, bytes);
        self.gate.record_write(result.is_pending());
        result
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.gate.poll_ready(context));
        let result = Pin::new(&mut self.transport).poll_write_vectored(context, slices);
        self.gate.record_write(result.is_pending());
        result
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.transport).poll_flush(context);
        self.gate.record_write(result.is_pending());
        result
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}
